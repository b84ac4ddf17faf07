use std::task::Waker;

use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block};
use attestlog_types::{FinalityProof, MAX_ENVELOPE_OPERATIONS, Operation, TransferId};
use bytes::Bytes;
use parking_lot::Mutex;

use super::*;

const LEADER: NodeIndex = 1;
const STANDBY: NodeIndex = 2;
const OTHER_STANDBY: NodeIndex = 3;

/// Records each write as one line of text.
#[derive(Default)]
struct RecordingSink(Mutex<Vec<String>>);

impl ClientSink for RecordingSink {
    fn send_frames(&self, frames: Vec<Bytes>) {
        let describe_frame = |frame: &Bytes| match borsh::from_slice(frame).unwrap() {
            ServerMessage::Finality(_) => "Finality".into(),
            ServerMessage::Receipt { request_id, first_index, .. } => {
                format!("{request_id} at {first_index}")
            }
            ServerMessage::Refused { request_id, refusal } => format!("{request_id} {refusal:?}"),
            message => format!("{message:?}"),
        };
        self.0.lock().push(frames.iter().map(describe_frame).collect::<Vec<_>>().join(", "));
    }
}

/// A leader, and a standby that forwards to it and has clients 1 and 2.
struct Fixture {
    cluster: TestCluster,
    leader: Submissions,
    standby: Submissions,
    sink: Arc<RecordingSink>,
}

impl Fixture {
    fn new(pool_capacity: usize) -> Self {
        let (mut leader, mut standby) = (Submissions::new(pool_capacity), Submissions::new(pool_capacity));
        leader.set_accepting(true);
        standby.set_can_forward(true);
        standby.set_forwarding_offer(true);
        standby.set_forwarding_target(Some(LEADER));
        let sink = Arc::new(RecordingSink::default());
        assert_eq!([(); 2].map(|()| standby.add_client(sink.clone())), [1, 2]);
        let fixture = Self { cluster: TestCluster::new(&[1], 3, 0), leader, standby, sink };
        assert_eq!(fixture.take_writes(), ["Forwarding(true), Accepting(false)"; 2]);
        fixture
    }

    fn create_envelope(&self, debit: u64, operation_count: usize) -> PooledEnvelope {
        let operation = Operation::new_transfer(TransferId::new(1, 1), debit, 0, 1);
        let envelope = self.cluster.sign_envelope(vec![operation; operation_count]);
        PooledEnvelope::new(envelope)
    }

    /// Submits to the standby. `request_id` is also the debit account.
    fn submit_transfer(&mut self, client: ClientId, request_id: u64) -> Result<bool, Refusal> {
        self.standby.submit_or_forward_envelope(client, request_id, self.create_envelope(request_id, 1))
    }

    fn exchange_batches(&mut self) -> BatchAdmission {
        let admission = self.leader.admit_batch(STANDBY, take_batch(&mut self.standby, LEADER));
        self.standby.admit_batch(LEADER, take_batch(&mut self.leader, STANDBY));
        admission
    }

    /// Finalizes a block of the leader's pool on both sequencers, and returns its debit accounts.
    fn finalize_pool(&mut self) -> Vec<u64> {
        let envelopes: Vec<_> =
            self.leader.take_block(&[], usize::MAX, 0).into_iter().map(|pooled| pooled.envelope).collect();
        let block =
            build_unexecuted_block(self.cluster.genesis.get_header(), GENESIS_TIMESTAMP_US + 1, &envelopes);
        let proof = FinalityProof { header: *block.get_header(), descendants: Vec::new(), certificate: None };
        for submissions in [&mut self.leader, &mut self.standby] {
            let shared = Mutex::new(std::mem::replace(submissions, Submissions::new(0)));
            send_receipts(&shared, &block, || proof.clone());
            *submissions = shared.into_inner();
        }
        envelopes.iter().map(|envelope| envelope.get_operations()[0].debit).collect()
    }

    fn take_writes(&self) -> Vec<String> {
        std::mem::take(&mut self.sink.0.lock())
    }
}

/// Returns the batch for `to` as its recipient decodes it.
fn take_batch(submissions: &mut Submissions, to: NodeIndex) -> ForwardedBatch {
    let batch = match submissions.poll_batches(&Context::from_waker(Waker::noop())) {
        Poll::Ready(mut batches) => batches.remove(&to),
        Poll::Pending => None,
    };
    ForwardedBatch::decode(&encode_frame(&batch.unwrap_or_default())).unwrap()
}

#[test]
fn standby_answers_each_client_in_one_write_and_leader_keeps_their_shares() {
    let mut fixture = Fixture::new(1000);
    for (client, request_id) in [(1, 10), (1, 11), (1, 12), (2, 20)] {
        assert_eq!(fixture.submit_transfer(client, request_id), Ok(false));
    }
    assert!(fixture.exchange_batches().has_pool_grown);
    assert_eq!(fixture.finalize_pool(), [10, 20, 11, 12]);
    assert_eq!(fixture.take_writes(), ["Finality, 10 at 0, 11 at 2, 12 at 3", "Finality, 20 at 1"]);
    assert!(fixture.leader.pending.is_empty() && fixture.standby.forwarded.is_empty());
    assert!(fixture.leader.poll_batches(&Context::from_waker(Waker::noop())).is_pending());
}

#[test]
fn refusals_of_the_recipient_reach_the_client_and_others_are_ignored() {
    let mut fixture = Fixture::new(16);
    fixture.submit_transfer(1, 10).unwrap();
    fixture.submit_transfer(1, 11).unwrap();
    assert_eq!(fixture.exchange_batches().overloaded_count, 1);
    assert_eq!(fixture.take_writes(), [format!("11 {OVERLOADED:?}")]);

    let refusals = vec![(fixture.create_envelope(10, 1).hash, Refusal::Quarantined)];
    fixture.standby.admit_batch(OTHER_STANDBY, ForwardedBatch { envelopes: Vec::new(), refusals });
    fixture.leader.set_accepting(false);
    fixture.exchange_batches();
    assert_eq!(fixture.take_writes(), ["10 NotSequencer"]);
}

#[test]
fn envelope_that_misses_a_term_goes_to_the_next_leader_without_its_client() {
    let mut fixture = Fixture::new(1000);
    fixture.submit_transfer(1, 10).unwrap();
    fixture.leader.set_accepting(false);
    fixture.standby.set_forwarding_target(Some(OTHER_STANDBY));
    fixture.exchange_batches();
    let (client, pooled) = take_batch(&mut fixture.standby, OTHER_STANDBY).envelopes.remove(0);
    assert_eq!((client, pooled.hash), (1, fixture.create_envelope(10, 1).hash));

    fixture.standby.set_forwarding_target(None);
    fixture.standby.set_accepting(true);
    let batch =
        ForwardedBatch { envelopes: Vec::new(), refusals: vec![(pooled.hash, Refusal::NotSequencer)] };
    assert!(fixture.standby.admit_batch(OTHER_STANDBY, batch).has_pool_grown);
    assert_eq!(fixture.take_writes(), ["Accepting(true)"; 2]);
}

#[test]
fn scheduled_handover_is_announced_at_once_only_to_direct_clients() {
    let mut fixture = Fixture::new(1000);
    fixture.standby.add_client(fixture.sink.clone());
    for request_id in 0..4 {
        fixture.standby.submit_envelope(2, request_id, fixture.create_envelope(10, 1)).unwrap_err();
    }
    fixture.take_writes();
    fixture.standby.change_accepting(true, true);
    assert_eq!(fixture.take_writes(), ["Accepting(true)"]);
    for expected_count in [1, 1, 0] {
        let poll = fixture.standby.poll_batches(&Context::from_waker(Waker::noop()));
        assert_eq!((poll.is_ready(), fixture.take_writes().len()), (expected_count > 0, expected_count));
    }
    fixture.standby.change_accepting(false, false);
    assert_eq!(fixture.take_writes(), ["Accepting(false)"; 3]);
}

#[test]
fn envelope_is_never_forwarded_twice() {
    let mut fixture = Fixture::new(1000);
    fixture.leader.set_accepting(false);
    fixture.leader.set_can_forward(true);
    fixture.leader.set_forwarding_target(Some(STANDBY));
    fixture.submit_transfer(1, 10).unwrap();
    assert_eq!(fixture.submit_transfer(2, 10), Err(Refusal::NotSequencer));
    fixture.exchange_batches();
    assert_eq!(fixture.take_writes(), ["10 NotSequencer"]);
    assert!(fixture.leader.forwarded.is_empty());
}

#[test]
fn standby_forwards_only_on_request_and_while_it_is_caught_up_and_has_a_target() {
    let mut fixture = Fixture::new(1000);
    let direct = fixture.create_envelope(10, 1);
    assert_eq!(fixture.standby.submit_envelope(1, 10, direct), Err(Refusal::NotSequencer));
    for (can_forward, target) in [(true, None), (false, Some(LEADER))] {
        fixture.standby.set_can_forward(can_forward);
        fixture.standby.set_forwarding_target(target);
        assert_eq!(fixture.submit_transfer(1, 11), Err(Refusal::NotSequencer));
    }
}

#[test]
fn standby_forwards_the_largest_envelope_without_an_offer() {
    let mut fixture = Fixture::new(1000);
    fixture.standby.set_forwarding_offer(false);
    assert_eq!(fixture.take_writes(), ["Forwarding(false)"; 2]);
    let largest = fixture.create_envelope(10, MAX_ENVELOPE_OPERATIONS);
    assert_eq!(fixture.standby.submit_or_forward_envelope(1, 10, largest), Ok(false));
    fixture.exchange_batches();
    assert_eq!(fixture.finalize_pool(), [10]);
    assert_eq!(fixture.take_writes(), ["Finality, 10 at 0"]);
}

#[test]
fn lost_envelopes_are_refused_on_disconnect_or_expiry() {
    let mut fixture = Fixture::new(1000);
    fixture.submit_transfer(1, 10).unwrap();
    fixture.standby.set_forwarding_target(Some(OTHER_STANDBY));
    fixture.submit_transfer(1, 11).unwrap();
    fixture.standby.handle_disconnect(LEADER);
    fixture.standby.expire_forwarded();
    assert_eq!(fixture.take_writes(), ["10 NotSequencer"]);
    fixture.submit_transfer(1, 12).unwrap();
    fixture.standby.expire_forwarded();
    assert_eq!(fixture.take_writes(), ["11 NotSequencer"]);
}

#[test]
fn envelope_that_the_leader_dropped_is_pooled_when_the_standby_accepts() {
    let mut fixture = Fixture::new(1000);
    fixture.submit_transfer(1, 10).unwrap();
    fixture.standby.set_accepting(true);
    assert_eq!(fixture.submit_transfer(1, 10), Ok(true));
}

#[test]
fn faulty_standby_cannot_exclude_a_direct_client() {
    let mut fixture = Fixture::new(1024);
    let envelopes = (0..200).map(|client| (client, fixture.create_envelope(client, 16))).collect();
    let admission = fixture.leader.admit_batch(STANDBY, ForwardedBatch { envelopes, refusals: Vec::new() });
    assert_eq!((fixture.leader.get_pending_operation_count(), admission.overloaded_count), (1536, 104));

    let repeated = fixture.create_envelope(0, 16);
    let envelopes = vec![(0, repeated.clone()); 2 * MAX_WAITERS_PER_ENVELOPE];
    fixture.leader.admit_batch(STANDBY, ForwardedBatch { envelopes, refusals: Vec::new() });
    let client = fixture.leader.add_client(fixture.sink.clone());
    assert_eq!(fixture.leader.submit_envelope(client, 0, repeated), Ok(false));
    assert_eq!(fixture.leader.submit_envelope(client, 1, fixture.create_envelope(500, 1)), Ok(false));
    assert_eq!(fixture.finalize_pool()[..3], [0, 1, 500]);
}

#[test]
fn faulty_standby_that_invents_connections_gets_one_share_of_each_block() {
    const BLOCK_OPERATIONS: usize = 1024;
    let mut fixture = Fixture::new(4 * BLOCK_OPERATIONS);
    let client = fixture.leader.add_client(fixture.sink.clone());
    let mut debits = 0..;
    for _ in 0..4 {
        let mut create_batch = |envelope_count, connection_count| {
            let debits = debits.by_ref().take(envelope_count);
            let envelopes =
                debits.map(|debit| (debit % connection_count, fixture.create_envelope(debit, 16)));
            ForwardedBatch { envelopes: envelopes.collect(), refusals: Vec::new() }
        };
        let (flood, honest, direct) = (create_batch(512, 512), create_batch(16, 1), create_batch(16, 1));
        let hashes = honest.envelopes.iter().chain(&direct.envelopes).map(|(_, pooled)| pooled.hash);
        let expected_hashes: Vec<_> = hashes.collect();
        fixture.leader.admit_batch(STANDBY, flood);
        fixture.leader.admit_batch(OTHER_STANDBY, honest);
        for (_, pooled) in direct.envelopes {
            let _ = fixture.leader.submit_envelope(client, 0, pooled);
        }
        let block = fixture.leader.take_block(&[], BLOCK_OPERATIONS, 0);
        let honest_count = block.iter().filter(|pooled| expected_hashes.contains(&pooled.hash)).count();
        assert_eq!((honest_count, block.len()), (32, 64));
    }
}

#[test]
fn envelope_behind_the_backlog_of_a_faulty_standby_moves_when_it_is_sent_directly() {
    let mut fixture = Fixture::new(1000);
    let envelopes = (0..10).map(|debit| (0, fixture.create_envelope(debit, 1))).collect();
    fixture.leader.admit_batch(STANDBY, ForwardedBatch { envelopes, refusals: Vec::new() });
    let client = fixture.leader.add_client(fixture.sink.clone());
    assert_eq!(fixture.leader.submit_envelope(client, 70, fixture.create_envelope(9, 1)), Ok(false));
    assert_eq!(fixture.finalize_pool(), [9, 0, 1, 2, 3, 4, 5, 6, 7, 8]);
    assert_eq!(fixture.take_writes(), ["Accepting(true)", "Finality, 70 at 0"]);
}

#[test]
fn moving_envelopes_does_not_bypass_the_pool_limit() {
    let mut fixture = Fixture::new(64);
    let client = fixture.leader.add_client(fixture.sink.clone());
    for debit in 0..20 {
        let pooled = fixture.create_envelope(debit, 16);
        let envelopes = vec![(0, pooled.clone())];
        fixture.leader.admit_batch(STANDBY, ForwardedBatch { envelopes, refusals: Vec::new() });
        let _ = fixture.leader.submit_envelope(client, debit, pooled);
    }
    assert!(fixture.leader.get_pending_operation_count() <= 2 * 64);
}

#[test]
fn full_batch_refuses_with_overload_and_still_decodes() {
    for operation_count in [1, 32, MAX_ENVELOPE_OPERATIONS] {
        let mut fixture = Fixture::new(1000);
        let mut submit_envelope = |debit| {
            fixture.standby.submit_or_forward_envelope(
                1,
                debit,
                fixture.create_envelope(debit, operation_count),
            )
        };
        let refused = (0..).find_map(|debit| submit_envelope(debit).err().map(|refusal| (debit, refusal)));
        let mut batch = take_batch(&mut fixture.standby, LEADER);
        assert_eq!(refused, Some((batch.envelopes.len() as u64, OVERLOADED)));
        batch.envelopes.extend_from_within(..);
        batch.envelopes.extend_from_within(..);
        assert!(ForwardedBatch::decode(&encode_frame(&batch)).is_err());
    }
}

#[test]
fn malformed_batch_does_not_decode() {
    let envelopes = vec![(1, Fixture::new(1).create_envelope(1, 1)); 8193];
    let oversized = encode_frame(&ForwardedBatch { envelopes, refusals: Vec::new() });
    let empty = encode_frame(&ForwardedBatch::default());
    for frame in [&oversized[..], &empty[1..], &empty[..empty.len() - 1], &[]] {
        assert!(ForwardedBatch::decode(frame).is_err());
    }
}

#[test]
fn request_that_is_repeated_in_every_term_is_not_refused_as_overload() {
    let mut fixture = Fixture::new(1000);
    let client = fixture.leader.add_client(fixture.sink.clone());
    for _ in 0..2 * MAX_WAITERS_PER_ENVELOPE {
        assert!(fixture.leader.submit_envelope(client, 7, fixture.create_envelope(7, 1)).is_ok());
    }
    fixture.take_writes();
    fixture.finalize_pool();
    assert_eq!(fixture.take_writes(), ["Finality, 7 at 0"]);
}
