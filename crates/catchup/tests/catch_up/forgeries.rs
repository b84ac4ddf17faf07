//! Forged envelopes and `AddSigner` operations, from their arrival at a sequencer to their verification in a block.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use attestlog_consensus::{BuildParent, EnvelopeState, ExecutionOutcome, ExecutionRequest, ExecutionResult};
use attestlog_replica::{ClientSink, Executor, HashedEnvelope, Replica, StreamMessage, StreamPosition};
use attestlog_storage::MemoryFileSystem;
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{Block, Domain, Envelope, Operation, Permissions, ResultCode, Signer, TransferId};

use crate::node::Node;

const STANDBY: u16 = 2;
const SECOND_US: u64 = 1_000_000;

#[derive(Default)]
struct InvalidEnvelopeCounter(AtomicUsize);

impl ClientSink for InvalidEnvelopeCounter {
    fn send_frames(&self, _: Vec<bytes::Bytes>) {}

    fn record_invalid_envelope(&self) {
        self.0.fetch_add(1, Relaxed);
    }
}

/// A leading sequencer. Signer 0 is an administrator, and signer 1 may only transfer.
struct Fixture {
    keys: TestCluster,
    node: Node,
    next_id: u128,
    batch_count: u64,
    now_us: u64,
}

impl Fixture {
    fn new() -> Self {
        let keys = TestCluster::with_changes(&[1], 2, 10, |genesis| {
            let public_key = derive_test_key("signer-1").get_public_key();
            genesis.signers.push(Signer { public_key, permissions: Permissions::TRANSFER, revoked: false });
            let accounts = attestlog_types::state::generate_accounts(10);
            genesis.state_root =
                attestlog_ledger::compute_manifest(accounts, &genesis.signers).unwrap().compute_state_root();
        });
        let node = Node::start(&keys, 1, MemoryFileSystem::new(0));
        node.replica.set_builders(vec![1], None);
        Self { keys, node, next_id: 0, batch_count: 0, now_us: 0 }
    }

    fn get_replica(&self) -> &Arc<Replica> {
        &self.node.replica
    }

    fn create_id(&mut self) -> TransferId {
        self.next_id += 1;
        TransferId::new(self.keys.genesis.timestamp_us / 1000, self.next_id)
    }

    /// The envelope names signer 0.
    fn sign_transfer(&mut self, key_name: &str) -> Envelope {
        let operations = vec![Operation::new_transfer(self.create_id(), 1, 2, 1)];
        Envelope::sign(&self.keys.genesis, 0, &derive_test_key(key_name), operations).unwrap()
    }

    /// Without `has_valid_keys`, each key is the identity, for which anybody can sign.
    fn sign_add_signers(&mut self, signer: u16, count: u16, has_valid_keys: bool) -> Envelope {
        let mut bytes = [signer.to_le_bytes(), count.to_le_bytes()].concat();
        for _ in 0..count {
            let mut key = derive_test_key(&self.next_id.to_string()).get_public_key();
            if !has_valid_keys {
                key.0 = std::array::from_fn(|index| u8::from(index == 0));
            }
            Operation::new_add_signer(self.create_id(), key, Permissions::TRANSFER).encode(&mut bytes);
        }
        let digest = self.keys.genesis.compute_signing_digest(&Domain::ENVELOPE, &bytes);
        bytes.extend(derive_test_key(&format!("signer-{signer}")).sign_digest(&digest).0);
        assert_eq!(Envelope::decode(bytes.clone().into()).is_ok(), has_valid_keys);
        Envelope::decode_without_key_checks(bytes.into()).unwrap()
    }

    /// Closes the earlier batches of `STANDBY`. Returns whether the builder will examine this one.
    fn receive_batch(&mut self, envelopes: &[Envelope]) -> bool {
        let batch = Some(Arc::new(envelopes.iter().cloned().map(HashedEnvelope::new).collect()));
        let position = StreamPosition {
            session: 1,
            first_open_number: self.batch_count,
            end_number: self.batch_count + 1,
        };
        self.batch_count += 1;
        self.get_replica().handle_stream_message(STANDBY, StreamMessage::Update { position, batch }, || {});
        self.get_replica().get_untaken_weight() > 0
    }

    /// Submits `envelopes` as a client. Returns how many are refused as invalid.
    fn submit_envelopes(&mut self, envelopes: &[Envelope]) -> usize {
        let sink = Arc::new(InvalidEnvelopeCounter::default());
        let client = self.get_replica().intake.lock().add_client(sink.clone(), 0);
        for (request_id, hashed) in (0..).zip(envelopes.iter().cloned().map(HashedEnvelope::new)) {
            self.get_replica().intake.lock().submit_envelope(client, request_id, 0, hashed).unwrap();
        }
        // The first step verifies, and the second answers.
        self.run_steps(2);
        sink.0.load(Relaxed)
    }

    /// The steps are a second apart.
    fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.now_us += SECOND_US;
            self.get_replica().run_intake_step(self.now_us, None);
        }
    }

    fn run_request(&self, request: ExecutionRequest) -> ExecutionResult {
        Executor::new(self.get_replica().clone(), None).handle_request(request)
    }

    fn publish_block(&self) -> Arc<Block> {
        let head = self.get_replica().chain.get_head();
        let ExecutionResult::Built(Some(block)) = self.run_request(ExecutionRequest::Build {
            parent: BuildParent::Block(head.compute_hash()),
            timestamp_us: head.timestamp_us + 1,
            max_operations: 1000,
            quarantined_envelopes: Vec::new(),
            required_envelopes: Vec::new(),
            use_plain_path: false,
        }) else {
            panic!("no block was built")
        };
        self.get_replica()
            .publish_blocks(std::slice::from_ref(&block), &self.keys.certify_header(block.get_header()));
        block
    }
}

#[test]
fn forgeries_of_a_standby_reach_the_builder_once_per_stream_timeout() {
    let mut fixture = Fixture::new();
    let examined = [(); 7].map(|()| {
        let envelopes = ["forger", "signer-0", "forger"].map(|key_name| fixture.sign_transfer(key_name));
        let is_examined = fixture.receive_batch(&envelopes);
        assert_eq!(fixture.publish_block().get_results(), vec![ResultCode::Committed; is_examined.into()]);
        fixture.run_steps(1);
        is_examined
    });
    assert_eq!(examined, [true, false, false, false, false, true, false]);
}

#[test]
fn forgeries_of_a_client_or_a_standby_stay_out_of_the_block() {
    for is_from_client in [true, false] {
        let mut fixture = Fixture::new();
        let key_names = ["signer-0", "forger", "signer-0"].repeat(20);
        let envelopes: Vec<_> = key_names.iter().map(|key_name| fixture.sign_transfer(key_name)).collect();
        if is_from_client {
            assert_eq!(fixture.submit_envelopes(&envelopes), 20);
        } else {
            assert!(fixture.receive_batch(&envelopes));
        }
        let expected = envelopes.iter().zip(key_names).filter(|(_, key_name)| *key_name != "forger");
        let expected: Vec<_> = expected.map(|(envelope, _)| envelope.get_operations()[0]).collect();
        assert_eq!(fixture.publish_block().get_body().get_operations(), expected);
    }
}

#[test]
fn builder_and_verifiers_agree_on_which_add_signer_envelopes_a_block_must_hold() {
    let mut fixture = Fixture::new();
    for (signer, count, has_valid_keys, expected_results) in [
        (0, 5, true, vec![ResultCode::Committed; 5]),
        (1, 4, true, vec![ResultCode::Unauthorized; 4]),
        (1, 5, true, Vec::new()),
        (0, 1, false, Vec::new()),
        (1, 1, false, Vec::new()),
    ] {
        let envelope = fixture.sign_add_signers(signer, count, has_valid_keys);
        let checked = fixture.run_request(ExecutionRequest::CheckEnvelope {
            envelope: envelope.clone(),
            timestamps_us: 0..=u64::MAX,
        });
        let is_admissible = matches!(checked, ExecutionResult::Checked(_, EnvelopeState::Admissible));
        assert_eq!(is_admissible, !expected_results.is_empty());
        fixture.submit_envelopes(&[envelope]);
        assert_eq!(fixture.publish_block().get_results(), expected_results);
    }
}

#[test]
fn block_with_an_invalid_key_decodes_from_a_peer_and_fails_its_verification() {
    let mut fixture = Fixture::new();
    let (envelopes, parent) = ([fixture.sign_add_signers(1, 1, false)], *fixture.keys.genesis.get_header());
    let built = {
        let mut ledger = fixture.get_replica().ledger.write();
        let path = attestlog_ledger::ExecutionPath::Plain;
        ledger
            .as_mut()
            .unwrap()
            .build_block(parent.compute_hash(), parent.timestamp_us + 1, &envelopes, path)
            .unwrap()
    };
    assert!(Block::decode(built.as_bytes().clone()).is_err());
    let block = Arc::new(borsh::from_slice(&borsh::to_vec(&built).unwrap()).unwrap());
    let result = fixture.run_request(ExecutionRequest::Execute {
        block,
        check_signatures: true,
        check_admission: false,
    });
    let ExecutionResult::Executed(ExecutionOutcome::Invalid { reason }) = result else {
        panic!("{result:?}")
    };
    assert!(reason.contains("add_signer operation"), "{reason}");
}
