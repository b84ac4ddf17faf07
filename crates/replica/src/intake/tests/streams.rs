//! What a leader receives of the other sequencers' streams.

use attestlog_types::wire::encode_frame;

use super::cluster::{Cluster, LIMITS, UNIT_WEIGHT, create_update};
use crate::intake::limits::{REPAIR_INTERVAL_US, STALL_US, STREAM_TIMEOUT_US};
use crate::intake::message::MAX_REQUESTED_BATCHES;
use crate::intake::{StreamMessage, StreamPosition};

#[test]
fn lost_batch_is_repaired_within_three_intervals_even_if_it_is_the_last() {
    for lost_index in 0..3 {
        let mut cluster = Cluster::new();
        let mut client = cluster.connect_client(2, 0);
        for index in 0..3 {
            client.submit_envelope(&cluster.sign_transfers(1), 0).unwrap();
            for (sender, recipient, message) in cluster.run_step().iter().filter(|_| index != lost_index) {
                cluster.deliver_message(*sender, *recipient, message);
            }
        }
        assert_eq!(cluster.commit_block(1000).len(), 2, "batch {lost_index} is lost");
        cluster.advance_time(3 * REPAIR_INTERVAL_US);
        assert_eq!(cluster.commit_block(1000), client.submissions[lost_index].0.get_operations());
    }
}

#[test]
fn next_leader_gets_the_envelopes_of_an_abandoned_block() {
    let mut cluster = Cluster::new();
    let (mut client, envelope) = (cluster.connect_client(2, 0), cluster.sign_transfers(1));
    client.submit_envelope(&envelope, 0).unwrap();
    cluster.advance_time(1_000);
    assert_eq!(cluster.propose_block(1000).get_results().len(), 1);
    cluster.set_leader(3);
    assert_eq!(cluster.commit_block(1000), envelope.get_operations());
    assert_eq!(client.list_answers(&cluster.final_blocks), [(0, Ok(1))]);
}

#[test]
fn successor_is_sent_the_stream_only_while_the_leader_is_stalled() {
    let mut cluster = Cluster::new();
    cluster.set_builders(&[1], Some(3));
    let mut client = cluster.connect_client(2, 0);
    client.submit_envelope(&cluster.sign_transfers(1), 0).unwrap();
    cluster.advance_time(1_000);
    let block = cluster.propose_block(1000);
    cluster.advance_time(STALL_US - 1_000);
    assert_eq!(cluster.get_replica(3).get_untaken_weight(), 0);
    cluster.advance_time(1_000);
    assert_eq!(cluster.get_replica(3).get_untaken_weight(), UNIT_WEIGHT);
    cluster.finalize_block(&block);
    client.submit_envelope(&cluster.sign_transfers(1), 0).unwrap();
    assert!(matches!(cluster.run_step()[..], [(2, 1, _)]));
}

#[test]
fn orderly_handover_omits_the_batches_of_a_block_and_repairs_them_if_it_is_abandoned() {
    let mut cluster = Cluster::new();
    let (mut client, envelopes) = (cluster.connect_client(2, 0), [(); 2].map(|()| cluster.sign_transfers(1)));
    client.submit_envelope(&envelopes[0], 0).unwrap();
    cluster.advance_time(1_000);
    cluster.propose_block(1000);
    client.submit_envelope(&envelopes[1], 0).unwrap();
    cluster.set_builders(&[1, 3], None);
    cluster.advance_time(1_000);
    assert_eq!(cluster.get_replica(3).get_untaken_weight(), UNIT_WEIGHT);
    cluster.set_leader(3);
    assert_eq!(cluster.commit_block(1000), envelopes[1].get_operations());
    cluster.advance_time(3 * REPAIR_INTERVAL_US);
    assert_eq!(cluster.commit_block(1000), envelopes[0].get_operations());
}

#[test]
fn new_session_replaces_the_window_and_reuses_its_numbers() {
    let mut cluster = Cluster::new();
    let envelopes = [(); 4].map(|()| [cluster.sign_transfers(1)]);
    for (session, number, envelope_index) in [(7, 0, 0), (7, 1, 1), (8, 0, 2), (8, 0, 3)] {
        cluster.deliver_message(2, 1, &create_update(session, number, &envelopes[envelope_index]));
    }
    assert_eq!(cluster.commit_block(1000), envelopes[2][0].get_operations());
}

#[test]
fn receiver_keeps_a_bounded_window_and_drops_it_when_the_origin_is_silent() {
    let mut cluster = Cluster::new();
    let envelopes = [cluster.sign_transfers(100)];
    for number in (0..1000).map(|index| u64::MAX - 1 - index * 1_000_003) {
        cluster.deliver_message(2, 1, &create_update(7, number, &envelopes));
    }
    let (limit, weight) = (LIMITS.get_max_received_weight(), envelopes[0].get_weight());
    assert_eq!(cluster.get_replica(1).get_untaken_weight(), limit / weight * weight);
    let messages: Vec<_> = (0..=REPAIR_INTERVAL_US / 1000).flat_map(|_| cluster.run_step()).collect();
    let [(1, 2, StreamMessage::Request { numbers, .. })] = &messages[..] else { panic!("{messages:?}") };
    assert_eq!(numbers.len(), MAX_REQUESTED_BATCHES);
    cluster.advance_time(STREAM_TIMEOUT_US);
    assert_eq!(cluster.get_replica(1).get_untaken_weight(), 0);
}

#[test]
fn origin_sends_a_batch_once_for_a_burst_of_requests() {
    let mut cluster = Cluster::new();
    cluster.connect_client(2, 0).submit_envelope(&cluster.sign_transfers(1), 0).unwrap();
    cluster.advance_time(1_000);
    for _ in 0..10 {
        cluster.deliver_message(
            3,
            2,
            &StreamMessage::Request { session: 1, numbers: vec![0, 0, 1, u64::MAX] },
        );
    }
    assert!(matches!(cluster.run_step()[..], [(2, 3, StreamMessage::Update { batch: Some(_), .. })]));
}

#[test]
fn empty_batch_unnumbered_batch_and_long_request_do_not_decode() {
    let StreamMessage::Update { batch, .. } = create_update(1, 0, &[Cluster::new().sign_transfers(1)]) else {
        unreachable!()
    };
    for message in [
        create_update(1, 0, &[]),
        StreamMessage::Update { position: StreamPosition::default(), batch },
        StreamMessage::Request { session: 1, numbers: vec![0; MAX_REQUESTED_BATCHES + 1] },
    ] {
        assert!(StreamMessage::decode(&encode_frame(&message)).is_err(), "{message:?}");
    }
}

#[test]
fn forgery_stays_out_of_the_block_and_suspends_only_its_origin() {
    let mut cluster = Cluster::new();
    let [first, second, third, fourth] = [(); 4].map(|()| cluster.sign_transfers(1));
    cluster.deliver_message(2, 1, &create_update(7, 0, &[cluster.forge_envelope(&first), second.clone()]));
    assert_eq!(cluster.commit_block(1000), second.get_operations());
    cluster.deliver_message(2, 1, &create_update(8, 0, &[third]));
    cluster.deliver_message(3, 1, &create_update(7, 0, std::slice::from_ref(&fourth)));
    assert_eq!(cluster.commit_block(1000), fourth.get_operations());
}

#[test]
fn forgery_with_the_ids_of_a_valid_envelope_delays_that_by_at_most_one_block() {
    let mut cluster = Cluster::new();
    let (mut client, envelope) = (cluster.connect_client(3, 0), cluster.sign_transfers(100));
    client.submit_envelope(&envelope, 0).unwrap();
    cluster.deliver_message(2, 1, &create_update(7, 0, &[cluster.forge_envelope(&envelope)]));
    let operations = [(); 2].map(|()| cluster.commit_block(1000)).concat();
    assert!(operations == envelope.get_operations(), "{} operations are final", operations.len());
}

#[test]
fn lag_is_reported_later_in_a_new_view() {
    for (lag_ms, view_age_ms, expected_count) in [(390, 300, 0), (410, 300, 1), (690, 290, 0), (710, 290, 1)]
    {
        let mut cluster = Cluster::new();
        cluster.connect_client(2, 0).submit_envelope(&cluster.sign_transfers(1), 0).unwrap();
        cluster.advance_time(lag_ms * 1000);
        let view_start_us = cluster.now_us - view_age_ms * 1000;
        assert_eq!(cluster.count_overdue_streams(view_start_us), expected_count, "a lag of {lag_ms} ms");
    }
}
