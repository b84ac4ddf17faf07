//! Verifier 0 catches up. The other three verifiers and the sequencer follow a growing log and serve it.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_catchup::{
    CatchUp, CatchUpConfig, Output, SyncMessage, SyncReply, SyncRequest, answer_request,
};
use attestlog_consensus::{Input, StateSyncReason};
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_storage::{CrashMode, MemoryFileSystem};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::state::{CHUNK_ACCOUNTS, generate_accounts};
use attestlog_types::testing::TestCluster;
use attestlog_types::wire::{Answer, LookupAnswer, Query, QueryError};
use attestlog_types::{Block, Certificate, NodeIndex, Operation, ResultCode, TransferId};

use crate::node::Node;

pub const SECOND_US: u64 = 1_000_000;
pub const CHUNK_COUNT: u64 = 4;
const BLOCK_INTERVAL_US: u64 = 100_000;
const ROUND_TRIP_US: u64 = 10_000;

/// Replaces or drops a peer's reply.
pub type ReplyFilter = Box<dyn FnMut(NodeIndex, SyncRequest, SyncReply) -> Option<SyncReply>>;

pub struct Cluster {
    pub keys: TestCluster,
    pub nodes: Vec<Node>,
    pub catch_up: CatchUp,
    pub filter: ReplyFilter,
    pub now_us: u64,
    /// The block at index `i` has height `i + 1`.
    pub blocks: Vec<(Arc<Block>, Certificate)>,
    /// Each block changes this many chunks, from the first. With zero, no block is produced as time passes.
    pub active_chunk_count: u64,
    /// Without the periodic requests for holdings.
    pub sent_requests: Vec<(NodeIndex, SyncRequest)>,
    pub is_state_installed: bool,
    pub is_history_checked: bool,
    pub fork_height: Option<u64>,
    sequencer_ledger: Ledger,
    replies: Vec<(NodeIndex, SyncRequest, SyncReply)>,
}

impl Cluster {
    /// Verifier 0 has the first `shared_count` blocks, and lacks the `missed_count` after them. The id window
    /// spans 20 blocks.
    pub fn new(shared_count: usize, missed_count: usize) -> Self {
        let account_count = (CHUNK_COUNT - 1) * CHUNK_ACCOUNTS as u64 + 100;
        let keys = TestCluster::with_changes(&[1; 4], 1, account_count, |genesis| {
            (genesis.id_window_before_ms, genesis.id_window_after_ms, genesis.max_clock_skew_ms) =
                (500, 1_500, 100);
        });
        let start_node = |index: NodeIndex| Node::start(&keys, index, MemoryFileSystem::new(index.into()));
        let nodes: Vec<_> = keys.committee.get_nodes().map(start_node).collect();
        let accounts = generate_accounts(account_count);
        let mut cluster = Self {
            catch_up: nodes[0].create_catch_up(CatchUpConfig::default(), LedgerConfig::default()),
            sequencer_ledger: Ledger::from_accounts(keys.genesis.clone(), LedgerConfig::default(), accounts)
                .unwrap(),
            keys,
            nodes,
            filter: Box::new(|_, _, reply| Some(reply)),
            now_us: 0,
            blocks: Vec::new(),
            active_chunk_count: CHUNK_COUNT,
            sent_requests: Vec::new(),
            is_state_installed: false,
            is_history_checked: false,
            fork_height: None,
            replies: Vec::new(),
        };
        (0..shared_count).for_each(|_| cluster.produce_block());
        cluster.replay_blocks();
        (0..missed_count).for_each(|_| cluster.produce_block());
        cluster
    }

    /// Each block also repeats a transfer of the block 10 heights below, which only the id window rejects.
    pub fn produce_block(&mut self) {
        let parent = self.sequencer_ledger.get_tip();
        let timestamp_us = parent.timestamp_us + BLOCK_INTERVAL_US;
        let create_transfer = |chunk_index: u64| {
            let (id, debit) = (
                TransferId::new(timestamp_us / 1000, chunk_index.into()),
                chunk_index * CHUNK_ACCOUNTS as u64 + 1,
            );
            Operation::new_transfer(id, debit, debit + 1, 1)
        };
        let repeated = (parent.height >= 10).then(|| self.get_first_operation(parent.height - 9));
        let operations = (0..self.active_chunk_count).map(create_transfer).chain(repeated).collect();
        let envelopes = [self.keys.sign_envelope(operations)];
        let block = self.sequencer_ledger.build_block(
            parent.compute_hash(),
            timestamp_us,
            &envelopes,
            ExecutionPath::Tuned,
        );
        let block = Arc::new(block.unwrap());
        assert_eq!(block.get_results().last() == Some(&ResultCode::Duplicate), repeated.is_some());
        let committee = self.nodes[1].replica.get_committee();
        let certificate = TestKeys::new(&self.keys).certify_header(&committee, block.get_header());
        self.nodes[1..].iter_mut().for_each(|node| node.apply_block(&block, &certificate));
        self.blocks.push((block, certificate));
    }

    pub fn get_first_operation(&self, height: u64) -> Operation {
        self.blocks[height as usize - 1].0.get_body().get_operations()[0]
    }

    pub fn get_height(&self) -> u64 {
        self.nodes[0].replica.chain.get_head().height
    }

    /// Executes on verifier 0 every block above its head, which checks its state and its id window.
    pub fn replay_blocks(&mut self) {
        let height = self.get_height() as usize;
        self.blocks[height..]
            .iter()
            .for_each(|(block, certificate)| self.nodes[0].apply_block(block, certificate));
    }

    pub fn restart_node(&mut self, index: NodeIndex, mode: CrashMode) {
        let disk = self.nodes[usize::from(index)].disk.clone();
        disk.crash(mode);
        self.replace_disk(index, disk);
    }

    pub fn replace_disk(&mut self, index: NodeIndex, disk: MemoryFileSystem) {
        self.nodes[usize::from(index)] = Node::start(&self.keys, index, disk);
        if index == 0 {
            self.restart_catch_up(CatchUpConfig::default());
        }
    }

    pub fn restart_catch_up(&mut self, config: CatchUpConfig) {
        self.catch_up = self.nodes[0].create_catch_up(config, LedgerConfig::default());
        (self.is_history_checked, self.fork_height) = (false, None);
        self.replies.clear();
    }

    pub fn start_state_sync(&mut self) {
        self.is_state_installed = false;
        self.catch_up.start_state_sync(StateSyncReason::Behind, 0, self.now_us);
    }

    /// Runs a state sync to its end, then checks the result by replay. Returns the virtual duration.
    pub fn sync_state(&mut self) -> u64 {
        self.start_state_sync();
        self.finish_state_sync()
    }

    pub fn finish_state_sync(&mut self) -> u64 {
        let start_us = self.now_us;
        self.run_until(|cluster| cluster.is_state_installed);
        if self.active_chunk_count > 0 {
            self.produce_block();
        }
        self.replay_blocks();
        self.now_us - start_us
    }

    pub fn run_until(&mut self, mut condition: impl FnMut(&Self) -> bool) {
        let deadline_us = self.now_us + 60 * SECOND_US;
        while !condition(self) {
            assert!(
                self.now_us < deadline_us,
                "timeout at {:?}",
                self.catch_up.compute_progress(self.now_us)
            );
            self.run_round_trip();
        }
    }

    pub fn run_for(&mut self, duration_us: u64) {
        let end_us = self.now_us + duration_us;
        self.run_until(|cluster| cluster.now_us >= end_us);
    }

    fn run_round_trip(&mut self) {
        self.now_us += ROUND_TRIP_US;
        if self.active_chunk_count > 0 && self.now_us.is_multiple_of(BLOCK_INTERVAL_US) {
            self.produce_block();
        }
        for (peer, request, reply) in std::mem::take(&mut self.replies) {
            self.catch_up.handle_reply(peer, request, reply, self.now_us);
        }
        let mut outputs = Vec::new();
        while self.catch_up.run_step(self.now_us, &mut outputs) <= self.now_us {}
        outputs.into_iter().for_each(|output| self.perform_output(output));
    }

    fn perform_output(&mut self, output: Output) {
        match output {
            Output::Request { to, request } => {
                if !matches!(request, SyncRequest::Holdings { .. }) {
                    self.sent_requests.push((to, request));
                }
                let reply = answer_request(&self.nodes[usize::from(to)].replica, 0, &request, self.now_us);
                let Some(reply) = (self.filter)(to, request, reply) else { return };
                let Ok(SyncMessage::Reply(request, reply)) = SyncMessage::decode(
                    &attestlog_types::wire::encode_frame(&SyncMessage::Reply(request, reply)),
                ) else {
                    panic!("the reply to {request:?} does not decode");
                };
                self.replies.push((to, request, reply));
            }
            Output::GenesisLoaded => self.is_state_installed = true,
            Output::HistoryChecked => self.is_history_checked = true,
            Output::ForkDetected { height } => self.fork_height = Some(height),
            Output::Checkpoint(record) => {
                let writer = &mut self.nodes[0].store.writer;
                if writer.append(&[record]).and_then(|()| writer.sync()).is_ok() {
                    let input = self.catch_up.finish_state_sync(self.now_us);
                    self.is_state_installed = matches!(input, Some(Input::StateInstalled { .. }));
                }
            }
        }
    }

    /// Returns how many of the requests that match `predicate` each peer got.
    pub fn count_requests(&self, predicate: impl Fn(&SyncRequest) -> bool) -> BTreeMap<NodeIndex, usize> {
        let mut counts = BTreeMap::new();
        for (peer, _) in self.sent_requests.iter().filter(|(_, request)| predicate(request)) {
            *counts.entry(*peer).or_default() += 1;
        }
        counts
    }

    pub fn look_up_id(&self, id: TransferId) -> Result<LookupAnswer, QueryError> {
        match self.nodes[0].replica.answer_query(&Query::Lookup { ids: vec![id] }, self.now_us)?.answer {
            Answer::Lookup(answer) => Ok(answer),
            answer => panic!("a lookup was answered with {answer:?}"),
        }
    }

    pub fn is_log_complete(&self) -> bool {
        let reader = &self.nodes[0].store.reader;
        reader.list_missing_ranges().is_empty() && reader.list_damaged_ranges().is_empty()
    }

    /// Checks every block of verifier 0, and a proof of each.
    pub fn check_log(&self) {
        let reader = &self.nodes[0].store.reader;
        for (block, _) in &self.blocks[..self.get_height() as usize] {
            assert_eq!(reader.read_block(block.get_height()).unwrap(), *block);
            reader
                .get_epochs()
                .verify_finality(&reader.read_finality_proof(block.get_height()).unwrap())
                .unwrap();
        }
    }
}

pub fn is_chunk_request(request: &SyncRequest) -> bool {
    matches!(request, SyncRequest::Chunk { .. })
}

pub fn is_blocks_request(request: &SyncRequest) -> bool {
    matches!(request, SyncRequest::Blocks { .. })
}
