use attestlog_types::MAX_ENVELOPE_OPERATIONS;
use attestlog_types::wire::Refusal;

use super::cluster::{Client, Cluster, LIMITS, UNIT_WEIGHT};

/// Spends the whole credit of `client`, which claims an endless backlog.
fn spend_credit(cluster: &mut Cluster, client: &mut Client) {
    for _ in 0..client.get_unused_credit() / UNIT_WEIGHT {
        client.submit_envelope(&cluster.sign_transfers(1), u32::MAX).unwrap();
    }
}

#[test]
fn envelope_beyond_the_credit_is_refused_until_receipts_renew_it() {
    let mut cluster = Cluster::new();
    let mut client = cluster.connect_client(1, 0);
    spend_credit(&mut cluster, &mut client);
    let (admitted_count, excess) = (client.submissions.len(), cluster.sign_transfers(1));
    assert_eq!(admitted_count * UNIT_WEIGHT, LIMITS.get_spare_credit(1));
    assert_eq!(client.submit_envelope(&excess, 0), Err(Refusal::ExceedsCredit));
    assert_eq!(cluster.commit_block(1000).len(), admitted_count);
    assert!(client.get_unused_credit() >= admitted_count * UNIT_WEIGHT);
    assert_eq!(client.submit_envelope(&excess, 0), Ok(()));
}

#[test]
fn idle_connection_may_send_one_envelope_of_any_legal_size() {
    let mut cluster = Cluster::new();
    let mut client = cluster.connect_client(2, 0);
    for _ in 0..2 {
        assert_eq!(client.submit_envelope(&cluster.sign_transfers(MAX_ENVELOPE_OPERATIONS), 0), Ok(()));
        assert_eq!(client.submit_envelope(&cluster.sign_transfers(1), 0), Err(Refusal::ExceedsCredit));
        assert_eq!(cluster.commit_block(LIMITS.block_operations).len(), MAX_ENVELOPE_OPERATIONS);
    }
    assert_eq!(client.list_answers(&cluster.final_blocks), [(0, Ok(1)), (2, Ok(2))]);
}

#[test]
fn credit_is_divided_by_token_and_then_by_connection() {
    // Each connection's token, and the number that divides the total credit into its share.
    for connections in [&[(0, 1)][..], &[(0, 2), (1, 4), (1, 4)]] {
        let mut cluster = Cluster::new();
        let mut clients =
            Vec::from_iter(connections.iter().map(|(token, _)| cluster.connect_client(1, *token)));
        for _ in 0..10 {
            clients.iter_mut().for_each(|client| spend_credit(&mut cluster, client));
            cluster.run_step();
        }
        for (client, (_, divisor)) in clients.iter().zip(connections) {
            let share = cluster.lock_intake(1).get_total_credit() / divisor;
            // A grant of less than half the unanswered weight is withheld.
            let weight = client.submissions.len() * UNIT_WEIGHT;
            assert!((2 * share / 3..=share).contains(&weight), "{weight} of {share} for {connections:?}");
        }
    }
}

#[test]
fn reconnecting_exhausts_the_limit_of_the_own_token_only() {
    let mut cluster = Cluster::new();
    let envelope = cluster.sign_transfers(MAX_ENVELOPE_OPERATIONS);
    let is_admitted = |token| {
        let mut client = cluster.connect_client(1, token);
        let result = client.submit_envelope(&envelope, 0);
        client.close_connection();
        result.is_ok()
    };
    let admitted_count = (0..20).filter(|_| is_admitted(0)).count();
    assert_eq!(admitted_count, LIMITS.get_max_token_weight().div_ceil(envelope.get_weight()));
    assert!(is_admitted(1));
}

#[test]
fn held_stream_collects_its_backlog_in_the_queue_until_its_term() {
    let size = LIMITS.get_initial_window();
    // In 200 ms, the first origin executes 2.5 windows, and the second 1.
    for (execution_us, expected_size) in [(80_000, size * 5 / 2), (200_000, size)] {
        let mut cluster = Cluster::new();
        cluster.set_leader(2);
        let mut client = cluster.connect_client(1, 0);
        cluster.advance_time(2_000);
        cluster.get_replica(1).record_execution_time(size, execution_us);
        for step in 0..200 {
            spend_credit(&mut cluster, &mut client);
            cluster.advance_time(10_000);
            assert!(step >= 50 || cluster.lock_intake(1).own_stream.get_term_window() == size, "step {step}");
        }
        let statistics = cluster.lock_intake(1).get_statistics();
        assert!(statistics.stream_weight < statistics.window_weight + UNIT_WEIGHT, "{statistics:?}");
        assert!(statistics.window_weight < 2 * size, "{statistics:?}");
        cluster.set_leader(1);
        (0..20).for_each(|_| cluster.advance_time(1_000));
        let weight = cluster.lock_intake(1).get_statistics().stream_weight;
        assert!(
            (expected_size..expected_size + UNIT_WEIGHT).contains(&weight),
            "{weight}, not {expected_size}"
        );
        cluster.commit_block(LIMITS.block_operations / 2);
        cluster.set_leader(2);
        cluster.commit_block(LIMITS.block_operations / 2);
        (0..20).for_each(|_| cluster.advance_time(1_000));
        let later_weight = cluster.lock_intake(1).get_statistics().stream_weight;
        assert!(later_weight < size.max(weight - size / 4) + UNIT_WEIGHT, "{later_weight} after the term");
    }
}

#[test]
fn idle_client_is_told_each_change_of_availability_and_a_slow_sequencer_still_serves_it() {
    use attestlog_types::wire::Availability::{Normal, Slow, Unavailable};
    let mut cluster = Cluster::new();
    let mut client = cluster.connect_client(2, 0);
    for availability in [Normal, Normal, Slow] {
        cluster.lock_intake(2).set_availability(availability);
        cluster.run_step();
    }
    assert_eq!(client.list_availabilities(), [Unavailable, Normal, Slow]);
    assert_eq!(cluster.connect_client(2, 0).list_availabilities(), [Slow]);
    client.submit_envelope(&cluster.sign_transfers(1), 0).unwrap();
    assert_eq!(cluster.commit_block(1000).len(), 1);
}

#[test]
fn leader_with_a_full_stream_is_busy_until_its_term_ends() {
    use attestlog_types::wire::Availability::{Busy, Normal};
    let mut cluster = Cluster::new();
    cluster.set_leader(1);
    let mut clients = [1, 2].map(|node| {
        cluster.lock_intake(node).set_availability(Normal);
        cluster.connect_client(node, 0)
    });
    for _ in 0..10 {
        clients.iter_mut().for_each(|client| spend_credit(&mut cluster, client));
        cluster.advance_time(1_000);
    }
    while !cluster.commit_block(LIMITS.block_operations).is_empty() {
        cluster.advance_time(1_000);
    }
    assert_eq!(clients.each_ref().map(|it| it.list_availabilities()), [vec![Normal, Busy], vec![Normal]]);
    cluster.set_leader(2);
    cluster.run_step();
    assert_eq!(clients[0].list_availabilities(), [Normal, Busy, Normal]);
}
