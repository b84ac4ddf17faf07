//! Three sequencers with ledgers, the links between them, and their clients.

use std::path::Path;
use std::sync::Arc;

use attestlog_consensus::{BuildParent, ExecutionOutcome, ExecutionRequest, ExecutionResult, OverdueSearch};
use attestlog_ledger::{Ledger, LedgerConfig};
use attestlog_storage::{MemoryFileSystem, StorageConfig, open_store};
use attestlog_types::state::generate_accounts;
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::wire::{Availability, Refusal, ServerMessage, encode_frame};
use attestlog_types::{Block, ENVELOPE_WEIGHT, Envelope, Membership, NodeIndex, Operation, TransferId};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::intake::limits::BATCH_INTERVAL_US;
use crate::intake::*;
use crate::{Executor, Replica};

/// The first window is 1,024, and the first total credit 1,280.
pub const LIMITS: IntakeLimits = IntakeLimits { block_operations: 1024 };
pub const SEQUENCERS: [NodeIndex; 3] = [1, 2, 3];
/// The weight of an envelope with one operation.
pub const UNIT_WEIGHT: usize = ENVELOPE_WEIGHT + 1;

#[derive(Default)]
struct RecordingSink(Mutex<Vec<ServerMessage>>);

impl ClientSink for RecordingSink {
    fn send_frames(&self, frames: Vec<Bytes>) {
        self.0.lock().extend(frames.iter().map(|frame| borsh::from_slice(frame).unwrap()));
    }
}

pub struct Client {
    replica: Arc<Replica>,
    id: ClientId,
    sink: Arc<RecordingSink>,
    /// By request id, with whether each was admitted.
    pub submissions: Vec<(Envelope, bool)>,
}

impl Client {
    pub fn submit_envelope(&mut self, envelope: &Envelope, backlog_weight: u32) -> Result<(), Refusal> {
        let (request_id, hashed) = (self.submissions.len() as u64, HashedEnvelope::new(envelope.clone()));
        let result = self.replica.intake.lock().submit_envelope(self.id, request_id, backlog_weight, hashed);
        self.submissions.push((envelope.clone(), result.is_ok()));
        result
    }

    pub fn close_connection(&self) {
        self.replica.intake.lock().remove_client(self.id);
    }

    pub fn get_unused_credit(&self) -> usize {
        let credit = self.sink.0.lock().iter().fold(0, |previous, message| match *message {
            ServerMessage::Credit(credit) if credit <= previous => panic!("credit {credit} after {previous}"),
            ServerMessage::Credit(credit) => credit,
            _ => previous,
        });
        (credit as usize).saturating_sub(self.submissions.iter().map(|(it, _)| it.get_weight()).sum())
    }

    pub fn list_availabilities(&self) -> Vec<Availability> {
        let find_availability = |message: &ServerMessage| match message {
            ServerMessage::Availability(availability) => Some(*availability),
            _ => None,
        };
        self.sink.0.lock().iter().filter_map(find_availability).collect()
    }

    /// Returns each answer's request id with the height of its block, or its refusal. Panics unless a receipt names
    /// the position of its envelope in the one of `blocks` that the preceding `Finality` proves.
    pub fn list_answers(&self, blocks: &[Arc<Block>]) -> Vec<(u64, Result<u64, Refusal>)> {
        let (mut answers, mut proven_block) = (Vec::new(), None);
        for message in self.sink.0.lock().iter() {
            match message {
                ServerMessage::Finality(proof) => {
                    proven_block = blocks.iter().find(|block| *block.get_header() == proof.header);
                }
                ServerMessage::Receipt { request_id, first_index, results, .. } => {
                    let block = proven_block.expect("the proof of a final block precedes a receipt");
                    let operations = &block.get_body().get_operations()[*first_index as usize..];
                    let (envelope, _) = &self.submissions[*request_id as usize];
                    assert_eq!(&operations[..results.len()], envelope.get_operations());
                    answers.push((*request_id, Ok(block.get_height())));
                }
                ServerMessage::Refused { request_id, refusal } => {
                    answers.push((*request_id, Err(refusal.clone())));
                }
                _ => {}
            }
        }
        answers
    }
}

pub struct Cluster {
    pub keys: TestCluster,
    /// In the order of `SEQUENCERS`.
    executors: Vec<Executor>,
    leader: NodeIndex,
    pub now_us: u64,
    operation_count: u128,
    pub final_blocks: Vec<Arc<Block>>,
}

impl Cluster {
    /// Sequencer 1 leads.
    pub fn new() -> Self {
        let keys = TestCluster::new(&[1], SEQUENCERS.len(), 10);
        let start_executor = |node: NodeIndex| {
            let (genesis, disk) = (keys.genesis.clone(), Arc::new(MemoryFileSystem::new(0)));
            let store =
                open_store(disk, Path::new("/data"), genesis.clone(), StorageConfig::new_small(0)).unwrap();
            let key = keys.node_keys[usize::from(node)].clone();
            let membership = Membership::from_genesis(genesis.clone(), node, key);
            let replica = Replica::new(membership, store.reader.clone(), &store.recovered);
            *replica.ledger.write() =
                Some(Ledger::from_accounts(genesis, LedgerConfig::default(), generate_accounts(10)).unwrap());
            replica.configure_intake(LIMITS, 1);
            Executor::new(Arc::new(replica), None)
        };
        let executors = SEQUENCERS.map(start_executor).into();
        let mut cluster =
            Self { keys, executors, leader: 1, now_us: 0, operation_count: 0, final_blocks: Vec::new() };
        cluster.set_leader(1);
        cluster
    }

    pub fn get_replica(&self, node: NodeIndex) -> &Arc<Replica> {
        &self.executors[usize::from(node) - 1].replica
    }

    pub fn lock_intake(&self, node: NodeIndex) -> MutexGuard<'_, Intake> {
        self.get_replica(node).intake.lock()
    }

    pub fn set_leader(&mut self, leader: NodeIndex) {
        self.leader = leader;
        self.set_builders(&[leader], None);
    }

    pub fn set_builders(&self, builders: &[NodeIndex], successor: Option<NodeIndex>) {
        SEQUENCERS
            .into_iter()
            .for_each(|node| self.get_replica(node).set_builders(builders.into(), successor));
    }

    pub fn connect_client(&self, node: NodeIndex, token: TokenId) -> Client {
        let sink = Arc::new(RecordingSink::default());
        let id = self.lock_intake(node).add_client(sink.clone(), token);
        Client { replica: self.get_replica(node).clone(), id, sink, submissions: Vec::new() }
    }

    pub fn sign_transfers(&mut self, operation_count: usize) -> Envelope {
        let time_ms = self.keys.genesis.timestamp_us / 1000;
        let operations = (0..operation_count).map(|_| {
            self.operation_count += 1;
            Operation::new_transfer(TransferId::new(time_ms, self.operation_count), 1, 2, 1)
        });
        let operations = operations.collect();
        self.keys.sign_envelope(operations)
    }

    /// Returns `envelope` with the signature of another key.
    pub fn forge_envelope(&self, envelope: &Envelope) -> Envelope {
        let operations = envelope.get_operations().to_vec();
        Envelope::sign(&self.keys.genesis, 0, &derive_test_key("forger"), operations).unwrap()
    }

    pub fn deliver_message(&self, sender: NodeIndex, recipient: NodeIndex, message: &StreamMessage) {
        let message = StreamMessage::decode(&encode_frame(message)).unwrap();
        self.get_replica(recipient).handle_stream_message(sender, message, || {});
    }

    /// Advances the time by `BATCH_INTERVAL_US`. Returns each message with its sender and its recipient, undelivered.
    pub fn run_step(&mut self) -> Vec<(NodeIndex, NodeIndex, StreamMessage)> {
        self.now_us += BATCH_INTERVAL_US;
        let run_node = |node| {
            let messages = self.get_replica(node).run_intake_step(self.now_us, None).messages;
            messages.into_iter().map(move |(recipient, message)| (node, recipient, message))
        };
        SEQUENCERS.into_iter().flat_map(run_node).collect()
    }

    /// Runs steps for `duration_us`, and delivers every message.
    pub fn advance_time(&mut self, duration_us: u64) {
        for _ in 0..duration_us / BATCH_INTERVAL_US {
            for (sender, recipient, message) in self.run_step() {
                self.deliver_message(sender, recipient, &message);
            }
        }
    }

    /// Has each executor review its open envelopes.
    pub fn review_envelopes(&mut self) {
        self.count_overdue_streams(0);
    }

    pub fn count_overdue_streams(&mut self, view_start_us: u64) -> usize {
        let search = OverdueSearch {
            starvation_us: 1_000_000,
            now_us: self.now_us,
            timestamps_us: 0..=u64::MAX,
            timeout_us: 0,
            block_interval_us: 0,
            view_start_us,
            sequencer_count: SEQUENCERS.len(),
            quarantined_envelopes: Vec::new(),
        };
        self.executors
            .iter_mut()
            .filter_map(|executor| executor.find_overdue_envelope(search.clone()))
            .count()
    }

    pub fn review_new_envelopes(&mut self) {
        self.executors.iter_mut().for_each(Executor::review_new_envelopes);
    }

    /// The leader builds a child of the final block, and the others execute it.
    pub fn propose_block(&mut self, max_operations: usize) -> Arc<Block> {
        self.propose_with_required(max_operations, Vec::new())
    }

    /// Like `propose_block`, with envelopes that the builder considers before those of the streams.
    pub fn propose_with_required(
        &mut self,
        max_operations: usize,
        required_envelopes: Vec<Envelope>,
    ) -> Arc<Block> {
        let head = self.get_replica(self.leader).chain.get_head();
        let request = ExecutionRequest::Build {
            parent: BuildParent::Block(head.compute_hash()),
            use_plain_path: false,
            timestamp_us: (self.keys.genesis.timestamp_us + self.now_us).max(head.timestamp_us + 1),
            max_operations,
            quarantined_envelopes: Vec::new(),
            required_envelopes,
        };
        let result = self.executors[usize::from(self.leader) - 1].handle_request(request);
        let ExecutionResult::Built(Some(block)) = result else { panic!("{result:?}") };
        for executor in self.executors.iter_mut().filter(|it| it.replica.node != self.leader) {
            let request = ExecutionRequest::Execute {
                block: block.clone(),
                check_signatures: true,
                check_admission: true,
            };
            let result = executor.handle_request(request);
            assert!(matches!(result, ExecutionResult::Executed(ExecutionOutcome::Matched)), "{result:?}");
        }
        block
    }

    pub fn finalize_block(&mut self, block: &Arc<Block>) {
        let certificate = self.keys.certify_header(block.get_header());
        for executor in &mut self.executors {
            executor.replica.publish_blocks(std::slice::from_ref(block), &certificate);
            executor.finalize_height(block.get_height());
        }
        self.final_blocks.push(block.clone());
    }

    /// Runs a step before and after a new final block. Returns its operations.
    pub fn commit_block(&mut self, max_operations: usize) -> Vec<Operation> {
        self.advance_time(BATCH_INTERVAL_US);
        let block = self.propose_block(max_operations);
        self.finalize_block(&block);
        self.advance_time(BATCH_INTERVAL_US);
        block.get_body().get_operations().to_vec()
    }
}

/// Returns batch `number` of a stream whose batches are all open.
pub fn create_update(session: u64, number: u64, envelopes: &[Envelope]) -> StreamMessage {
    let batch = Some(Arc::new(envelopes.iter().cloned().map(HashedEnvelope::new).collect()));
    let position = StreamPosition { session, first_open_number: 0, end_number: number + 1 };
    StreamMessage::Update { position, batch }
}
