//! Which envelopes a leader puts into a block. The other sequencers check each block as a verifier does.

use attestlog_consensus::MAX_BLOCK_ENVELOPES;
use attestlog_types::{Operation, TransferId};

use super::cluster::{Cluster, create_update};

#[test]
fn envelope_enters_a_block_only_if_some_id_can_get_an_outcome() {
    let mut cluster = Cluster::new();
    let now_ms = cluster.keys.genesis.timestamp_us / 1000;
    let [logged, new, past, future] = [now_ms, now_ms + 1, now_ms - 100_000, now_ms + 100_000]
        .map(|time_ms| Operation::new_transfer(TransferId::new(time_ms, 0), 1, 2, 5));
    for (number, (operations, expected_count)) in (0..).zip([
        (vec![logged], 1),
        (vec![past], 0),
        (vec![future], 0),
        (vec![past, logged, future], 0),
        (vec![past, logged, future, new], 4),
    ]) {
        let envelope = cluster.keys.sign_envelope(operations);
        cluster.deliver_message(2, 1, &create_update(7, number, &[envelope]));
        let block = cluster.propose_block(100);
        assert_eq!(block.get_results().len(), expected_count, "envelope {number}");
        cluster.finalize_block(&block);
    }
}

#[test]
fn required_envelopes_count_towards_the_block_limits() {
    for (required_count, max_operations, expected_count) in
        [(1, 11, 11), (1, 10, 1), (MAX_BLOCK_ENVELOPES + 1, 65_536, MAX_BLOCK_ENVELOPES)]
    {
        let mut cluster = Cluster::new();
        let streamed = cluster.sign_transfers(10);
        cluster.deliver_message(2, 1, &create_update(7, 0, &[streamed]));
        let required = (0..required_count).map(|_| cluster.sign_transfers(1)).collect();
        assert_eq!(
            cluster.propose_with_required(max_operations, required).get_results().len(),
            expected_count
        );
    }
}

#[test]
fn expired_envelopes_take_no_space_in_a_block() {
    let mut cluster = Cluster::new();
    let [streamed, required] = [0, 1].map(|index| {
        let id = TransferId::new(cluster.keys.genesis.timestamp_us / 1000 - 100_000, index);
        cluster.keys.sign_envelope(vec![Operation::new_transfer(id, 1, 2, 5)])
    });
    let current = cluster.sign_transfers(1);
    cluster.deliver_message(2, 1, &create_update(7, 0, &[streamed, current]));
    assert_eq!(cluster.propose_with_required(1, vec![required]).get_results().len(), 1);
}

#[test]
fn expired_envelope_does_not_block_its_stream() {
    let mut cluster = Cluster::new();
    let id = TransferId::new(cluster.keys.genesis.timestamp_us / 1000 - 100_000, 0);
    let expired = cluster.keys.sign_envelope(vec![Operation::new_transfer(id, 1, 2, 5)]);
    let current = cluster.sign_transfers(1);
    cluster.deliver_message(2, 1, &create_update(7, 0, &[expired, current.clone()]));
    assert_eq!([(); 2].map(|()| cluster.commit_block(1)).concat(), current.get_operations());
}
