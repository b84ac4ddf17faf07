//! Groups with an idempotency key.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_client::{Outcome, PendingCause, SubmitterConfig, generate_id, get_unix_time_us};
use attestlog_types::wire::{Answer, Query, QueryError, Refusal};
use attestlog_types::{Action, KeyHash, Operation, ResultCode, TransferId};
use parking_lot::Mutex;

use crate::cluster::*;
use crate::failover::create_refusal;

fn add_key(operation: Operation) -> Operation {
    Operation { idempotency_key: Some(KeyHash::new("default", "order-17").unwrap()), ..operation }
}

/// Returns a payment and its fee with new ids.
fn create_attempt() -> Vec<Operation> {
    vec![add_key(link(create_transfer(5))), create_transfer(1)]
}

fn list_positions(outcomes: &[Outcome]) -> Vec<u64> {
    outcomes.iter().map(|outcome| outcome.get_receipt().unwrap().get_position()).collect()
}

fn count_payments(cluster: &MockCluster) -> usize {
    cluster.lock_chain().list_entries().iter().filter(|logged| logged.entry.get_movement().is_some()).count()
}

#[tokio::test]
async fn retry_returns_the_first_outcomes_whatever_a_minority_serves() {
    let cluster = MockCluster::start();
    cluster.commit_operations(vec![create_transfer(7), create_transfer(8)]);
    let submitter = cluster.start_submitter().await;
    let first_positions = list_positions(&submitter.submit(create_attempt()).await.unwrap());
    cluster.tamper_with_replies(|chain, node, reply| {
        let Answer::Entries(receipt) = &mut reply.answer else { return };
        let read_entries =
            |position, count| chain.answer_query(node, &Query::Entries { position, count }).unwrap();
        match node % 4 {
            0 => *receipt = None,
            1 => receipt
                .iter_mut()
                .for_each(|receipt| receipt.entries[0].result = ResultCode::InsufficientFunds),
            // Valid receipts, of another group and of too few members.
            2 => *reply = read_entries(0, 2),
            _ => *reply = read_entries(2, 1),
        }
    });
    for _ in 0..ROTATION_LENGTH {
        // Each reader starts without demoted nodes.
        let outcomes = cluster.start_submitter().await.submit(create_attempt()).await.unwrap();
        assert_eq!(describe_outcomes(&outcomes), ["committed"; 2]);
        assert_eq!(list_positions(&outcomes), first_positions);
    }
    assert_eq!(count_payments(&cluster), 4);
}

#[tokio::test]
async fn retry_that_repeats_only_some_ids_returns_the_first_outcomes() {
    let cluster = MockCluster::start();
    let (submitter, first) = (cluster.start_submitter().await, create_attempt());
    let first_positions = list_positions(&submitter.submit(first.clone()).await.unwrap());
    for kept_index in 0..2 {
        let mut retry = create_attempt();
        retry[kept_index] = Operation { origin: 9, ..first[kept_index] };
        let outcomes = submitter.submit(retry).await.unwrap();
        assert_eq!(describe_outcomes(&outcomes), ["committed"; 2]);
        assert_eq!(list_positions(&outcomes), first_positions);
    }
}

#[tokio::test]
async fn id_of_another_request_is_a_conflict_and_binds_no_key() {
    let (cluster, transfer) = (MockCluster::start(), create_transfer(5));
    let submitter = cluster.start_submitter().await;
    submitter.submit(vec![transfer]).await.unwrap();
    assert_eq!(describe_outcomes(&submitter.submit(vec![add_key(transfer)]).await.unwrap()), ["conflict"]);
    assert_eq!(describe_outcomes(&submitter.submit(create_attempt()).await.unwrap()), ["committed"; 2]);
}

#[tokio::test]
async fn unread_first_attempt_is_pending_and_a_pruned_one_is_unknown() {
    let cluster = MockCluster::start();
    cluster.commit_operations(create_attempt());
    let set_answer = |answer: Result<Answer, QueryError>| {
        cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
            let reply = chain.answer_query(node, query);
            let Query::Entries { .. } = query else { return Some(reply) };
            Some(answer.clone().map(|answer| attestlog_types::wire::QueryReply { answer, ..reply.unwrap() }))
        })
    };
    set_answer(Err(QueryError::Unavailable("a gap".into())));
    let config = SubmitterConfig { timeout: Duration::from_millis(500), ..Default::default() };
    let outcomes = cluster.start_submitter_with(config).await.submit(create_attempt()).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["pending"; 2]);

    set_answer(Ok(Answer::Entries(None)));
    let outcomes = cluster.start_submitter().await.submit(create_attempt()).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["history_pruned"; 2]);
    assert_eq!(count_payments(&cluster), 2);
}

#[tokio::test]
async fn expired_ids_are_replaced_unless_the_envelope_is_signed() {
    let (cluster, old_transfer) = (MockCluster::start(), add_key(create_dated_transfer(-1_800_000)));
    let submitter = cluster.start_submitter().await;
    let outcomes = submitter.submit_envelope(cluster.keys.sign_envelope(vec![old_transfer])).await.unwrap();
    assert!(matches!(outcomes[..], [Outcome::Pending(PendingCause::UnusableIds)]), "{outcomes:?}");

    let unkeyed = create_dated_transfer(-1_800_000);
    for _ in 0..2 {
        let outcomes = submitter.submit(vec![unkeyed, old_transfer]).await.unwrap();
        assert_eq!(describe_outcomes(&outcomes), ["expired", "committed"]);
    }
    assert_eq!(count_payments(&cluster), 1);
}

#[tokio::test]
async fn concurrent_retries_get_their_own_first_attempts_across_blocks() {
    let cluster = MockCluster::start();
    let create_group = |index: u64| {
        let idempotency_key = Some(KeyHash::new("default", &index.to_string()).unwrap());
        let mut group = Vec::from_iter((0..=index % 3).map(|_| link(create_transfer(index + 1))));
        group[0].idempotency_key = idempotency_key;
        group.last_mut().unwrap().linked = false;
        group
    };
    for block_index in 0..5 {
        cluster
            .commit_operations((block_index * 30..(block_index + 1) * 30).flat_map(create_group).collect());
    }
    // Group `3 * n` begins at position `6 * n`.
    let indexes = [147, 0, 3, 3, 27, 30, 33, 90];
    let operations = indexes.iter().flat_map(|index| [*index, index + 2]).flat_map(create_group).collect();
    let outcomes = cluster.start_submitter().await.submit(operations).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"; 32]);
    let expected_positions = indexes.iter().flat_map(|index| [0, 3, 4, 5].map(|offset| 2 * index + offset));
    assert_eq!(list_positions(&outcomes), Vec::from_iter(expected_positions));
}

/// The first attempt may be delayed and pay later, so a final rejection would invite a second payment under a new key.
#[tokio::test]
async fn group_is_pending_while_the_capacity_for_keys_is_full() {
    let cluster = MockCluster::start();
    cluster.lock_chain().end_epoch(|config| config.limits.max_keys = 1);
    let other_key = Some(KeyHash::new("default", "order-16").unwrap());
    cluster.commit_operations(vec![Operation { idempotency_key: other_key, ..create_transfer(7) }]);
    let submitter = cluster.start_submitter().await;
    let outcomes = submitter.submit(create_attempt()).await.unwrap();
    let is_pending =
        |outcome: &Outcome| matches!(outcome, Outcome::Pending(PendingCause::KeyCapacityExceeded));
    assert!(outcomes.iter().all(is_pending), "{outcomes:?}");

    cluster.lock_chain().end_epoch(|config| config.limits.max_keys = 100);
    assert_eq!(describe_outcomes(&submitter.submit(create_attempt()).await.unwrap()), ["committed"; 2]);
    assert_eq!(count_payments(&cluster), 3);
}

#[tokio::test]
async fn new_key_is_pending_only_if_every_sequencer_refuses_it_and_delays_no_other_group() {
    for full_sequencers in [&[FIRST_SEQUENCER][..], &[FIRST_SEQUENCER, SECOND_SEQUENCER]] {
        let cluster = MockCluster::start();
        cluster.set_accepting(SECOND_SEQUENCER, true);
        for sequencer in full_sequencers {
            cluster.set_submit_handler(*sequencer, |chain, request_id, envelope| {
                let operations = envelope.get_operations().iter();
                let is_affected = Vec::from_iter(operations.map(|it| it.idempotency_key.is_some()));
                match is_affected.contains(&true) {
                    true => create_refusal(request_id, Refusal::KeyCapacityFull { is_affected }),
                    false => chain.include_envelope(request_id, envelope),
                }
            });
        }
        let submitter = cluster.start_submitter().await;
        wait_until(|| submitter.get_statistics().accepting_sequencers.len() == 2).await;
        let call = submitter.submit(vec![create_transfer(1), add_key(create_transfer(2))]);
        let outcomes =
            tokio::time::timeout(LONG_TIMEOUT / 2, call).await.expect("no deadline ends it").unwrap();
        let is_pending = matches!(outcomes[1], Outcome::Pending(PendingCause::KeyCapacityExceeded));
        assert!(matches!(outcomes[0], Outcome::Committed(_)), "{outcomes:?}");
        assert_eq!(is_pending, full_sequencers.len() == 2, "{outcomes:?}");
        assert_eq!(count_payments(&cluster), 3 - full_sequencers.len());
    }
}

#[tokio::test]
async fn only_connected_sequencer_cannot_end_a_payment_by_claiming_a_full_capacity() {
    for transfer in [create_transfer(1), add_key(create_transfer(2))] {
        let mut cluster = MockCluster::start();
        cluster.set_submit_handler(FIRST_SEQUENCER, |_, request_id, _| {
            create_refusal(request_id, Refusal::KeyCapacityFull { is_affected: vec![true] })
        });
        let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let name = &cluster.keys.committee.get_node(SECOND_SEQUENCER).name;
        cluster.addresses.nodes.get_mut(name).unwrap().client =
            silent_listener.local_addr().unwrap().to_string();
        let submitter = cluster.start_submitter().await;
        let call = submitter.submit(vec![transfer]);
        let wait_for_refusal = async {
            wait_until(|| submitter.get_statistics().refused_count > 0).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        };
        tokio::select! {
            biased;
            outcomes = call => panic!("the refusal ended the call: {outcomes:?}"),
            () = wait_for_refusal => {}
        }
    }
}

#[tokio::test]
async fn rejection_for_another_capacity_is_final() {
    let cluster = MockCluster::start();
    cluster.lock_chain().end_epoch(|config| config.limits.max_holds = 1);
    let create_hold = || {
        Operation::new(generate_id(), Action::Hold { debit: 1, credit: 2, amount: 5, timeout_seconds: 900 })
    };
    cluster.commit_operations(vec![create_hold()]);
    let outcomes = cluster.start_submitter().await.submit(vec![add_key(create_hold())]).await.unwrap();
    assert!(
        matches!(outcomes[..], [Outcome::Rejected { reason: ResultCode::CapacityExceeded, .. }]),
        "{outcomes:?}"
    );
}

/// A gateway gives a member without an id another one in each attempt, so the logged group differs from the retry.
#[tokio::test]
async fn retry_pays_after_an_interrupted_attempt_that_failed_only_for_a_stale_id() {
    let cluster = MockCluster::start();
    let stale_id = TransferId::new(generate_id().get_time_ms() - 300_000, 1);
    let (first, last) = (add_key(link(Operation { id: stale_id, ..create_transfer(5) })), create_transfer(1));
    let create_attempt = || vec![first, link(create_transfer(2)), last];
    cluster.commit_operations(create_attempt());
    let outcomes = cluster.start_submitter().await.submit(create_attempt()).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"; 3]);
    assert_eq!(count_payments(&cluster), 3);
}

/// A member that was logged beside an id outside its window has a rejection of its own, but bound no key.
#[tokio::test]
async fn rejection_that_bound_no_key_is_not_final() {
    let cluster = MockCluster::start();
    let unfunded = Operation { debit: 3, amount: 1_000_001, ..create_dated_transfer(-30_000) };
    let group = vec![add_key(link(unfunded)), create_transfer(1)];
    let early_time_us = unfunded.id.get_time_ms() * 1000;
    cluster.lock_chain().append_block_at(early_time_us, &[cluster.keys.sign_envelope(group.clone())]);
    cluster.commit_operations(group.clone());
    cluster.commit_operations(vec![Operation::new_transfer(generate_id(), 4, 3, 1)]);
    let outcomes = cluster.start_submitter().await.submit(group).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"; 2]);
}

const HOUR_MS: i64 = 3_600_000;

#[tokio::test]
async fn ids_beyond_half_a_key_period_only_look_their_key_up() {
    let cluster = MockCluster::start();
    let submitter = cluster.start_submitter().await;
    let submit_at = async |hours: i64| {
        let transfer = add_key(create_dated_transfer(hours * HOUR_MS));
        let relayed = submitter.submit_envelope(cluster.keys.sign_envelope(vec![transfer])).await.unwrap();
        describe_outcomes(&[relayed, submitter.submit(vec![transfer]).await.unwrap()].concat())
    };
    assert_eq!(submit_at(-13).await, ["id_too_old"; 2]);
    assert_eq!(submit_at(12).await, ["pending"; 2]);
    assert_eq!(count_payments(&cluster), 0);
    assert_eq!(submit_at(-11).await, ["pending", "committed"]);
    // Older ids may have paid under the key before it was bound again.
    for (hours, expected) in
        [(-1000, "id_too_old"), (-13, "id_too_old"), (-11, "committed"), (11, "committed")]
    {
        assert_eq!(submit_at(hours).await, [expected; 2], "{hours} hours");
    }
    // These ids can still pay after any deadline that the key can get now.
    assert_eq!(submit_at(12).await, ["pending"; 2]);
    assert_eq!(count_payments(&cluster), 1);
}

#[tokio::test]
async fn every_id_of_a_group_bounds_the_replacement_ids() {
    let cluster = MockCluster::start();
    let submitter = cluster.start_submitter().await;
    for (hours, expected) in [([0, -13], "id_too_old"), ([-13, 0], "id_too_old"), ([0, 13], "pending")] {
        let [first, last] = hours.map(|hours| create_dated_transfer(hours * HOUR_MS));
        let outcomes = submitter.submit(vec![add_key(link(first)), last]).await.unwrap();
        assert_eq!(describe_outcomes(&outcomes), [expected; 2], "{hours:?} hours");
    }
    assert_eq!(count_payments(&cluster), 0);
}

/// Its first id has an outcome and its second has expired, so no entry of this attempt names the first attempt.
#[tokio::test]
async fn retry_with_some_other_ids_gets_the_first_outcomes_after_their_window() {
    let cluster = MockCluster::start();
    let create_member = || create_dated_transfer(-300_000);
    let first = add_key(link(create_member()));
    let envelope = cluster.keys.sign_envelope(vec![first, create_member()]);
    cluster.lock_chain().append_block_at(first.id.get_time_ms() * 1000, &[envelope]);
    cluster.commit_operations(vec![create_transfer(7)]);
    let outcomes = cluster.start_submitter().await.submit(vec![first, create_member()]).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"; 2]);
    assert_eq!(list_positions(&outcomes), [0, 1]);
}

/// A gateway's share for each token counts the operations of the requests, so later attempts must fit in them.
#[tokio::test]
async fn replacement_ids_use_the_capacity_of_their_call() {
    let cluster = MockCluster::start();
    let sent_ids = Arc::new(Mutex::new(HashSet::new()));
    for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
        let sent_ids = sent_ids.clone();
        cluster.set_submit_handler(sequencer, move |_, _, envelope| {
            sent_ids.lock().extend(envelope.get_operations().iter().map(|operation| operation.id));
            Vec::new()
        });
    }
    let config = SubmitterConfig { max_in_flight_operations: 3, timeout: LONG_TIMEOUT, ..Default::default() };
    let submitter = cluster.start_submitter_with(config).await;
    let operations = vec![create_transfer(1), add_key(create_dated_transfer(-1_800_000))];
    submitter.submit_with_callback(operations, |_, _| {}).unwrap();
    wait_until(|| sent_ids.lock().len() == 2).await;
    assert_eq!(submitter.get_in_flight_count(), 2);
    submitter.submit_with_callback(vec![create_transfer(2)], |_, _| {}).unwrap();
}

#[tokio::test]
async fn keyed_call_holds_its_capacity_until_it_has_its_outcomes() {
    let cluster = MockCluster::start();
    cluster.commit_operations(create_attempt());
    let read_count = Arc::new(Mutex::new(0));
    let handler_read_count = read_count.clone();
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
        let Query::Entries { .. } = query else { return Some(chain.answer_query(node, query)) };
        *handler_read_count.lock() += 1;
        Some(Err(QueryError::Unavailable("a gap".into())))
    });
    let submitter = cluster.start_submitter().await;
    let (outcomes, ()) = tokio::join!(submitter.submit(create_attempt()), async {
        wait_until(|| *read_count.lock() > 0).await;
        assert_eq!(submitter.get_in_flight_count(), 2);
        cluster.tamper_with_replies(|_, _, _| {});
    });
    assert_eq!(describe_outcomes(&outcomes.unwrap()), ["committed"; 2]);
    assert_eq!(submitter.get_in_flight_count(), 0);
}

/// Submits `group` while the log advances, so that it has an answer even if its ids expire before they are sent.
async fn submit_to_live_log(cluster: &MockCluster, group: Vec<Operation>) -> Vec<Outcome> {
    let submitter = cluster.start_submitter().await;
    // A mock node announces no epoch, and an absence of an unknown epoch is invalid.
    submitter.get_reader().search_epochs().await;
    let mut submission = std::pin::pin!(submitter.submit(group));
    loop {
        match tokio::time::timeout(Duration::from_millis(200), &mut submission).await {
            Ok(outcomes) => return outcomes.unwrap(),
            Err(_) => cluster.lock_chain().append_block(&[]),
        }
    }
}

#[tokio::test]
async fn id_whose_neighbor_expires_on_the_way_pays() {
    let cluster = MockCluster::start();
    cluster.lock_chain().end_epoch(|config| config.protocol_version = 3);
    let group = vec![add_key(link(create_dated_transfer(-30_000))), create_transfer(1)];
    let late_time_us = group[0].id.get_time_ms() * 1000 + 61_000_000;
    for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
        cluster.set_submit_handler(sequencer, move |chain, request_id, envelope| {
            chain.append_block_at(late_time_us, &[envelope]);
            chain.create_receipt_messages(request_id)
        });
    }
    let outcomes = submit_to_live_log(&cluster, group.clone()).await;
    assert_eq!(describe_outcomes(&outcomes), ["committed"; 2]);
    assert_eq!([cluster.count_commits(group[1].id), count_payments(&cluster)], [1, 2]);
}

#[tokio::test]
async fn group_whose_ids_expire_one_after_another_pays() {
    let cluster = MockCluster::start();
    cluster.lock_chain().end_epoch(|config| config.protocol_version = 3);
    let group = vec![add_key(link(create_dated_transfer(-59_000))), create_dated_transfer(-58_000)];
    let mut times_us = Vec::from_iter(group.iter().rev().map(|it| (it.id.get_time_ms() + 60_001) * 1000));
    let get_time_us = Arc::new(Mutex::new(move || times_us.pop().unwrap_or_else(get_unix_time_us)));
    for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
        let get_time_us = get_time_us.clone();
        cluster.set_submit_handler(sequencer, move |chain, request_id, envelope| {
            chain.append_block_at(get_time_us.lock()(), &[envelope]);
            chain.create_receipt_messages(request_id)
        });
    }
    let outcomes = submit_to_live_log(&cluster, group).await;
    assert_eq!((describe_outcomes(&outcomes), count_payments(&cluster)), (vec!["committed"; 2], 2));
}

#[tokio::test]
async fn retry_whose_logged_id_expires_beside_a_new_one_gets_the_first_outcomes() {
    for (amount, expected) in [(5, ["committed"; 2]), (u64::MAX, ["insufficient_funds", "linked_failed"])] {
        let cluster = MockCluster::start();
        cluster.lock_chain().end_epoch(|config| config.protocol_version = 3);
        let first = add_key(link(Operation { amount, ..create_dated_transfer(-58_000) }));
        let envelope = cluster.keys.sign_envelope(vec![first, create_transfer(1)]);
        cluster.lock_chain().append_block_at(0, &[envelope]);
        let late_time_us = (first.id.get_time_ms() + 60_001) * 1000;
        for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
            cluster.set_submit_handler(sequencer, move |chain, request_id, envelope| {
                chain.append_block_at(late_time_us, &[envelope]);
                chain.create_receipt_messages(request_id)
            });
        }
        let retry = vec![first, create_transfer(1)];
        assert_eq!(describe_outcomes(&submit_to_live_log(&cluster, retry).await), expected);
    }
}
