//! A blocking set makes a history complete, and one honest observer that of a pruned period.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use attestlog_client::{HistoryOrder, HistoryPage, HistoryQuery, ReadError, Reader, generate_id};
use attestlog_types::wire::{LoggedEntry, Query, QueryError};
use attestlog_types::{Action, NodeIndex, Operation, OperationKind, ResultCode};

use crate::cluster::*;

const PAGE_LIMIT: u32 = 2;

type Tamper = fn(&mut Vec<LoggedEntry>, &mut Option<u64>, &mut u64);

async fn read_whole_history(reader: &Reader) -> Vec<LoggedEntry> {
    let (mut entries, mut next_position) = (Vec::new(), Some(0));
    while let Some(position) = next_position {
        let page = reader.read_account_history(2, 0..u64::MAX, position, PAGE_LIMIT).await.unwrap();
        assert!(page.entries.len() <= PAGE_LIMIT as usize);
        entries.extend(page.entries);
        next_position = page.next_position;
    }
    entries
}

const TAMPERS: [Tamper; 10] = [
    |entries, _, _| entries.retain(|logged| logged.position != 1),
    |entries, next_position, _| (*entries, *next_position) = (Vec::new(), None),
    |_, next_position, _| *next_position = None,
    |_, next_position, _| *next_position = Some(u64::MAX),
    |entries, _, _| entries[0].entry.operation.amount += 1,
    |entries, _, _| entries[0].entry.result = ResultCode::Duplicate,
    |entries, next_position, height| (*entries, *next_position, *height) = (Vec::new(), None, 0),
    |entries, next_position, _| (*next_position, *entries) = (Some(entries[0].position + 1), Vec::new()),
    |entries, next_position, _| *next_position = Some(entries[0].position),
    |entries, _, _| {
        let mut invented = *entries.last().unwrap();
        (invented.position, invented.entry.result) = (invented.position + 1, ResultCode::Duplicate);
        *entries = vec![invented];
    },
];

/// Logs five transfers. `liars` alter their pages with `tamper`, and `pruned_nodes` have none.
fn start_cluster(tamper: Tamper, liars: Vec<NodeIndex>, pruned_nodes: Vec<NodeIndex>) -> MockCluster {
    let cluster = MockCluster::start_with_observers(2);
    (1..=5).for_each(|amount| cluster.commit_operations(vec![create_transfer(amount)]));
    for node in 0..=OBSERVER + 1 {
        let (is_liar, is_pruned) = (liars.contains(&node), pruned_nodes.contains(&node));
        cluster.set_query_handler([node], move |chain, node, query| {
            let Query::AccountHistory(query) = *query else {
                return Some(chain.answer_query(node, query));
            };
            if is_pruned {
                return Some(Err(QueryError::Pruned("pruned".into())));
            }
            let mut all_entries = chain.list_entries();
            let mut height = all_entries.last().unwrap().height;
            all_entries.sort_by_key(|logged| query.order.rank_position(logged.position));
            let mut remaining = all_entries.into_iter().filter(|logged| query.selects_entry(logged));
            let mut entries: Vec<_> = remaining.by_ref().take(query.limit as usize).collect();
            let mut next_position = remaining.next().map(|logged| logged.position);
            if is_liar {
                tamper(&mut entries, &mut next_position, &mut height);
            }
            let balances = Some(vec![is_liar.into(); entries.len()]);
            Some(Ok(HistoryPage { height, entries, balances, next_position }.into_reply()))
        });
    }
    cluster
}

async fn check_each_tamper(liars: &[NodeIndex], pruned_nodes: &[NodeIndex]) {
    for (index, tamper) in TAMPERS.into_iter().enumerate() {
        let cluster = start_cluster(tamper, liars.to_vec(), pruned_nodes.to_vec());
        let expected = cluster.lock_chain().list_entries();
        for _ in 0..ROTATION_LENGTH {
            assert_eq!(read_whole_history(&cluster.create_reader()).await, expected, "tamper {index}");
        }
    }
}

#[tokio::test]
async fn all_observers_and_a_minority_cannot_omit_or_alter_an_entry() {
    check_each_tamper(&[&MINORITY[..], &[OBSERVER, OBSERVER + 1]].concat(), &[]).await;
}

#[tokio::test]
async fn minority_that_claims_pruning_does_not_hand_the_history_to_the_observers() {
    check_each_tamper(&[OBSERVER, OBSERVER + 1], &MINORITY).await;
}

#[tokio::test]
async fn faulty_observer_cannot_omit_or_alter_an_outcome_of_a_pruned_period() {
    check_each_tamper(&[OBSERVER], &[&MINORITY[..], &MAJORITY].concat()).await;
}

#[tokio::test]
async fn descending_pages_are_complete_and_have_balances_only_from_a_blocking_set() {
    let verifiers = [&MINORITY[..], &MAJORITY].concat();
    for (index, tamper) in TAMPERS.into_iter().chain([(|_, _, _| {}) as Tamper]).enumerate() {
        for (liars, pruned_nodes) in [(MINORITY.to_vec(), Vec::new()), (vec![OBSERVER], verifiers.clone())] {
            let has_balances = pruned_nodes.is_empty();
            let cluster = start_cluster(tamper, liars, pruned_nodes);
            let (reader, mut expected) = (cluster.create_reader(), cluster.lock_chain().list_entries());
            let mut query = Some(HistoryQuery::new(2, HistoryOrder::Descending, PAGE_LIMIT));
            while let Some(page_query) = query {
                let page = reader.read_history_page(page_query).await.unwrap();
                assert_eq!(
                    page.balances,
                    has_balances.then(|| vec![0; page.entries.len()]),
                    "tamper {index}"
                );
                page.entries
                    .iter()
                    .for_each(|logged| assert_eq!(Some(*logged), expected.pop(), "tamper {index}"));
                query = page.next_position.map(|from_position| HistoryQuery { from_position, ..page_query });
            }
            assert_eq!(expected, [], "tamper {index}");
        }
    }
}

#[tokio::test]
async fn history_of_a_pruned_period_waits_for_the_honest_observer() {
    let cluster = start_cluster(TAMPERS[0], vec![OBSERVER], [&MINORITY[..], &MAJORITY].concat());
    let is_silent = Arc::new(AtomicBool::new(true));
    let silence = is_silent.clone();
    cluster.set_query_handler([OBSERVER + 1], move |chain, node, query| {
        (!silence.load(Ordering::SeqCst)).then(|| chain.answer_query(node, query))
    });
    let reader = cluster.create_reader();
    let bounded_reader = reader.with_timeout(Duration::from_secs(3));
    // On a busy machine, an earlier step may reach the timeout.
    let wait_for_named_error = async {
        let read_page = || bounded_reader.read_account_history(2, 0..u64::MAX, 0, 10);
        while !matches!(read_page().await.unwrap_err(), ReadError::Node { node, .. } if node == "observer-1")
        {
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, wait_for_named_error).await.unwrap();

    is_silent.store(false, Ordering::SeqCst);
    let page = reader.read_account_history(2, 0..u64::MAX, 0, 10).await.unwrap();
    assert_eq!(page.entries, cluster.lock_chain().list_entries());
}

#[tokio::test]
async fn observer_that_lacks_a_period_does_not_fail_its_history() {
    let cluster = start_cluster(TAMPERS[0], Vec::new(), [&MINORITY[..], &MAJORITY, &[OBSERVER]].concat());
    let expected = cluster.lock_chain().list_entries();
    assert_eq!(read_whole_history(&cluster.create_reader()).await, expected);
}

#[tokio::test]
async fn history_of_a_pruned_period_holds_captures_and_voids() {
    let cluster = start_cluster(TAMPERS[0], Vec::new(), [&MINORITY[..], &MAJORITY].concat());
    let Operation { debit, credit, .. } = create_transfer(1);
    let hold = Action::Hold { debit, credit, amount: 1, timeout_seconds: 86_400 };
    let hold_ids = [generate_id(), generate_id()];
    cluster.commit_operations(hold_ids.map(|id| Operation::new(id, hold)).into());
    let resolutions =
        [Action::Capture { hold_id: hold_ids[0], amount: None }, Action::Void { hold_id: hold_ids[1] }];
    cluster.commit_operations(resolutions.map(|action| Operation::new(generate_id(), action)).into());
    let expected = cluster.lock_chain().list_entries();
    assert!(expected.iter().all(|logged| logged.entry.result == ResultCode::Committed));
    assert_eq!(expected.last().unwrap().entry.operation.kind, OperationKind::Void);
    assert_eq!(read_whole_history(&cluster.create_reader()).await, expected);
}

#[tokio::test]
async fn history_of_a_pruned_period_does_not_wait_for_a_silent_verifier() {
    let cluster = start_cluster(TAMPERS[0], Vec::new(), [&MINORITY[..], &MAJORITY].concat());
    cluster.set_query_handler([MINORITY[0]], |_, _, _| None);
    let (reader, expected) = (cluster.create_reader(), cluster.lock_chain().list_entries());
    assert_eq!(tokio::time::timeout(LONG_TIMEOUT / 2, read_whole_history(&reader)).await, Ok(expected));
}

#[tokio::test]
async fn observers_cannot_omit_an_entry_that_one_verifier_still_holds() {
    let cluster =
        start_cluster(TAMPERS[0], vec![OBSERVER, OBSERVER + 1], [&MINORITY[1..], &MAJORITY].concat());
    let expected = cluster.lock_chain().list_entries();
    assert_eq!(read_whole_history(&cluster.create_reader()).await, expected);
}

/// A known issue: requiring that verifier's page would let any silent one fail the history.
#[tokio::test]
#[should_panic(expected = "an entry was omitted")]
async fn observers_cannot_omit_an_entry_that_a_silent_verifier_holds() {
    let cluster =
        start_cluster(TAMPERS[0], vec![OBSERVER, OBSERVER + 1], [&MINORITY[1..], &MAJORITY].concat());
    cluster.set_query_handler([MINORITY[0]], |_, _, _| None);
    let expected = cluster.lock_chain().list_entries();
    let page = cluster.create_reader().read_account_history(2, 0..u64::MAX, 0, 10).await;
    assert!(page.ok().is_none_or(|page| page.entries == expected), "an entry was omitted");
}
