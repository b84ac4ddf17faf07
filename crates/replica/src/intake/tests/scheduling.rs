//! The order in which envelopes leave the fair queue and the streams.

use std::sync::Arc;

use attestlog_types::NodeIndex;

use super::cluster::{Cluster, LIMITS, UNIT_WEIGHT};
use crate::intake::queue::{FairQueue, MAX_OVERTAKING_WEIGHT};
use crate::intake::streams::{BlockSpace, Streams};
use crate::intake::{HashedEnvelope, StreamPosition};

fn create_envelope(operation_count: usize, is_bulk: bool) -> Arc<HashedEnvelope> {
    let mut hashed = HashedEnvelope::new(Cluster::new().sign_transfers(operation_count));
    Arc::make_mut(&mut hashed).is_bulk = is_bulk;
    hashed
}

/// Token 1 has a backlog of small envelopes. Token 0 starts with `queued_count` large ones, and replaces each that leaves.
fn measure_served_weights(queued_count: usize) -> [usize; 2] {
    let (mut queue, large, small) =
        (FairQueue::default(), create_envelope(145, false), create_envelope(1, true));
    (0..2000).for_each(|_| _ = queue.push_envelope(1, small.clone()));
    (0..queued_count).for_each(|_| _ = queue.push_envelope(0, large.clone()));
    let mut weights = [0; 2];
    for _ in 0..1100 {
        let hashed = queue.pop_envelope().unwrap();
        weights[usize::from(hashed.is_bulk)] += hashed.get_weight();
        if !hashed.is_bulk {
            queue.push_envelope(0, hashed);
        }
    }
    weights
}

#[test]
fn tokens_leave_the_queue_in_equal_shares_of_weight() {
    assert_eq!(measure_served_weights(100), [16_000, 16_000]);
}

#[test]
fn token_gains_no_share_by_queueing_one_envelope_at_a_time() {
    assert_eq!(measure_served_weights(1), [16_000, 16_000]);
}

#[test]
fn envelopes_overtake_a_bulk_envelope_up_to_the_bound() {
    let (mut queue, sparse) = (FairQueue::default(), create_envelope(1, false));
    queue.push_envelope(0, create_envelope(1, true));
    (0..10_000).for_each(|_| _ = queue.push_envelope(0, sparse.clone()));
    let overtaking_count = std::iter::from_fn(|| queue.pop_envelope()).take_while(|it| !it.is_bulk).count();
    assert_eq!((overtaking_count + 1) * UNIT_WEIGHT, MAX_OVERTAKING_WEIGHT as usize);
}

#[test]
fn envelope_of_an_idle_connection_overtakes_a_backlog_whose_end_stays_in_order() {
    let mut cluster = Cluster::new();
    let (mut busy, mut idle) = (cluster.connect_client(2, 0), cluster.connect_client(2, 0));
    let envelopes = [(); 4].map(|()| cluster.sign_transfers(1));
    busy.submit_envelope(&envelopes[1], u32::MAX).unwrap();
    busy.submit_envelope(&envelopes[2], u32::MAX).unwrap();
    cluster.advance_time(1_000);
    busy.submit_envelope(&envelopes[3], 0).unwrap();
    idle.submit_envelope(&envelopes[0], 0).unwrap();
    assert_eq!(cluster.commit_block(1000), envelopes.map(|envelope| envelope.get_operations()[0]));
}

/// Origin `index` has `envelope_counts[index]` distinct envelopes of one operation.
fn create_streams(envelope_counts: [usize; 3]) -> Streams {
    let (mut cluster, mut streams) = (Cluster::new(), Streams::new(LIMITS));
    for (origin, count) in (0..).zip(envelope_counts) {
        let batch = Arc::new((0..count).map(|_| HashedEnvelope::new(cluster.sign_transfers(1))).collect());
        let position = StreamPosition { end_number: 1, ..Default::default() };
        streams.advance_position(origin, position, 0);
        streams.add_batch(origin, position, &batch);
    }
    streams
}

fn count_taken(
    streams: &mut Streams,
    max_operations: usize,
    preferred_origin: Option<NodeIndex>,
) -> [usize; 3] {
    let taken = streams.take_envelopes(BlockSpace::new(max_operations), preferred_origin, |_| true);
    [0, 1, 2].map(|origin| taken.iter().filter(|it| it.0 == origin).count())
}

#[test]
fn leader_takes_equal_shares_and_passes_an_unused_share_on() {
    let mut streams = create_streams([100, 12, 50]);
    assert_eq!(count_taken(&mut streams, 30, None), [10, 10, 10]);
    assert_eq!(count_taken(&mut streams, 30, None), [14, 2, 14]);
    assert_eq!(count_taken(&mut streams, 1000, None), [76, 0, 26]);
    assert_eq!(streams.get_untaken_weight(), 0);
}

#[test]
fn shares_carry_over_between_blocks_that_hold_one_envelope() {
    let mut streams = create_streams([5, 5, 5]);
    assert_eq!([(); 3].map(|()| count_taken(&mut streams, 1, None)), [[1, 0, 0], [0, 1, 0], [0, 0, 1]]);
}

#[test]
fn preferred_origin_is_served_first() {
    assert_eq!(count_taken(&mut create_streams([50, 50, 20]), 30, Some(2)), [5, 5, 20]);
}
