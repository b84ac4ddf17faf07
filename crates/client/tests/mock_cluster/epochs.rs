//! A client follows epochs, and believes nothing that only retired keys have signed.

use std::sync::Arc;
use std::time::Duration;

use attestlog_client::{
    LookupResult, Outcome, ReadError, Reader, Submitter, SubmitterConfig, generate_id, get_unix_time_us,
};
use attestlog_types::statement::Fact;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};
use attestlog_types::{Action, NodeIndex, Operation};

use crate::chain::Chain;
use crate::cluster::*;
use crate::timers::discount_stalls;

/// Holds 1 of the 7 stake of epoch 1.
const FAULTY_VERIFIER: NodeIndex = 0;
const HONEST_VERIFIERS: [NodeIndex; 2] = [1, 2];

/// Removes `MAJORITY`, which was a quorum, after `block_count` more blocks.
fn retire_majority(cluster: &MockCluster, block_count: usize) {
    let mut chain = cluster.lock_chain();
    (0..block_count).for_each(|_| chain.append_block(&[]));
    chain.end_epoch(|config| {
        config.nodes.retain(|node| !MAJORITY.contains(&node.id));
        HONEST_VERIFIERS.iter().for_each(|node| config.nodes[usize::from(*node)].stake = 3);
    });
    chain.append_block(&[]);
}

/// Makes every node but the honest verifiers answer lookups, or all queries, from `second_history`.
fn serve_second_history(cluster: &MockCluster, second_history: Chain, is_for_all_queries: bool) {
    let second_history = Arc::new(second_history);
    let nodes =
        cluster.keys.genesis.get_first_committee().get_nodes().filter(|it| !HONEST_VERIFIERS.contains(it));
    cluster.set_query_handler(nodes, move |chain, node, query| {
        let is_false = is_for_all_queries || matches!(query, Query::Lookup { .. });
        Some(if is_false { &second_history } else { chain }.answer_query(node, query))
    });
}

/// In the real log, `paid` has moved money and `unpaid` was never sent. The second history says the opposite.
fn create_histories() -> (MockCluster, Chain, [Operation; 2]) {
    let (cluster, [paid, unpaid]) = (MockCluster::start(), [-100_000, -100_000].map(create_dated_transfer));
    let mut second_history = Chain::new(cluster.keys.clone());
    let time_us = get_unix_time_us() - 100_000_000;
    cluster.lock_chain().append_block_at(time_us, &[cluster.keys.sign_envelope(vec![paid])]);
    second_history.append_block_at(time_us, &[cluster.keys.sign_envelope(vec![unpaid])]);
    second_history.append_block(&[]);
    retire_majority(&cluster, 100);
    (cluster, second_history, [paid, unpaid])
}

async fn check_lookups(reader: &Reader, [paid, unpaid]: [Operation; 2]) {
    for _ in 0..ROTATION_LENGTH {
        assert!(matches!(reader.lookup_id(paid.id).await, Ok(LookupResult::Found(_))));
        assert!(matches!(reader.lookup_id(unpaid.id).await, Ok(LookupResult::Expired)));
    }
}

#[tokio::test]
async fn retired_keys_give_a_client_of_a_later_epoch_no_false_receipt_or_expiry() {
    let (cluster, second_history, transfers) = create_histories();
    let reader = cluster.create_reader();
    reader.confirm_fresh_height().await.unwrap();
    assert_eq!(reader.get_committee().epoch, 1);
    serve_second_history(&cluster, second_history, false);
    check_lookups(&reader, transfers).await;
    let pinned_result = reader.with_pinned_node(FAULTY_VERIFIER).lookup_id(transfers[1].id).await;
    assert!(pinned_result.is_err(), "{pinned_result:?}");
}

#[tokio::test]
async fn checkpoint_protects_a_client_that_has_only_the_genesis() {
    let _timers = discount_stalls();
    let (cluster, second_history, transfers) = create_histories();
    serve_second_history(&cluster, second_history, true);
    let unprotected = cluster.create_reader().with_min_height(0).with_pinned_node(MAJORITY[0]);
    assert!(matches!(unprotected.lookup_id(transfers[1].id).await, Ok(LookupResult::Found(_))));

    let checkpoint = cluster.lock_chain().epochs.get_checkpoint();
    let create_reader = || {
        let reader = cluster.create_reader().with_min_height(0);
        reader.require_checkpoint(checkpoint).map(|()| reader).unwrap()
    };
    check_lookups(&create_reader(), transfers).await;
    cluster.set_query_handler(HONEST_VERIFIERS, |_, _, _| Some(Err(QueryError::NotReady)));
    let result = create_reader().lookup_id(transfers[1].id).await;
    assert!(matches!(result, Err(ReadError::CheckpointNotReached(_))), "{result:?}");
}

#[tokio::test]
async fn old_block_counts_with_a_link_to_its_boundary_or_with_a_blocking_set() {
    let (cluster, _, [paid, _]) = create_histories();
    let Ok(LookupResult::Found(receipt)) = cluster.create_reader().lookup_id(paid.id).await else { panic!() };
    let finality = receipt.to_portable().finality;
    assert_eq!(cluster.lock_chain().epochs.verify_anchored_finality(&finality), Ok(()));

    let nodes = cluster.keys.genesis.get_first_committee().get_nodes();
    cluster.set_query_handler(nodes, |chain, node, query| match query {
        Query::BoundaryLink { .. } => Some(Err(QueryError::Unavailable("no skip links".into()))),
        _ => Some(chain.answer_query(node, query)),
    });
    assert!(matches!(cluster.create_reader().lookup_id(paid.id).await, Ok(LookupResult::Found(_))));
}

#[tokio::test]
async fn quorum_of_an_ended_epoch_confirms_no_read() {
    let cluster = MockCluster::start();
    let reader = cluster.create_reader();
    reader.confirm_fresh_height().await.unwrap();
    retire_majority(&cluster, 0);
    // These nodes have stopped at the boundary, and the current verifiers are silent.
    let boundary_height = cluster.lock_chain().get_height() - 1;
    let stopped_nodes = MAJORITY.into_iter().chain([FIRST_SEQUENCER, SECOND_SEQUENCER, OBSERVER]);
    cluster.set_query_handler(stopped_nodes, move |chain, node, query| {
        Some(chain.answer_query_at(node, boundary_height, query))
    });
    cluster.set_query_handler(MINORITY, |_, _, _| None);
    let result = reader.with_timeout(Duration::from_secs(1)).read_finality(BlockSelector::Latest).await;
    assert!(matches!(result, Err(ReadError::NotFresh(_))), "{result:?}");

    cluster.set_query_handler(MINORITY, |chain, node, query| Some(chain.answer_query(node, query)));
    assert_eq!(reader.read_finality(BlockSelector::Latest).await.unwrap().header.height, boundary_height + 1);
}

#[tokio::test]
async fn submitter_learns_an_epoch_from_a_receipt() {
    let cluster = MockCluster::start();
    let (reader, config) =
        (cluster.create_reader(), SubmitterConfig { timeout: LONG_TIMEOUT, ..Default::default() });
    let submitter = Submitter::start(&reader, cluster.keys.signer_key.clone(), config).await.unwrap();
    submitter.wait_until_accepting().await;
    retire_majority(&cluster, 0);
    let outcomes = submitter.submit(vec![create_transfer(5)]).await.unwrap();
    assert!(matches!(outcomes[..], [Outcome::Committed(_)]));
    assert_eq!(reader.get_committee().epoch, 1);
}

#[tokio::test]
async fn fresh_read_covers_the_boundary_that_the_new_verifiers_have_not_signed() {
    let _timers = discount_stalls();
    let cluster = MockCluster::start();
    cluster.lock_chain().end_epoch(|config| config.nodes.retain(|node| !MAJORITY.contains(&node.id)));
    let boundary_height = cluster.lock_chain().get_height();
    cluster.set_query_handler(MINORITY, move |chain, node, query| {
        let is_lagging = matches!(query, Query::CommitHeight);
        Some(chain.answer_query_at(node, boundary_height - u64::from(is_lagging), query))
    });
    let reader = cluster.create_reader();
    assert_eq!(reader.search_epochs().await.get_latest().epoch, 1);
    for _ in 0..2 {
        assert_eq!(reader.confirm_fresh_height().await.unwrap(), boundary_height);
    }
}

/// The current members are silent, so the reader never hears of epoch 1.
#[tokio::test]
async fn third_of_a_past_epoch_gives_no_false_expiry_without_a_quorum() {
    let _timers = discount_stalls();
    let (cluster, second_history, [paid, _]) = create_histories();
    let committee = cluster.keys.genesis.get_first_committee().clone();
    let liar = MAJORITY[1];
    let stake = committee.get_stake(liar);
    assert!(committee.is_blocking(stake) && !committee.is_quorum(stake));
    let second_history = Arc::new(second_history);
    cluster.set_query_handler(committee.get_nodes(), move |_, node, query| {
        Some(if node == liar { second_history.answer_query(node, query) } else { Err(QueryError::NotReady) })
    });
    let reader = cluster.create_reader().with_min_height(0).with_timeout(Duration::from_secs(1));
    let result = reader.lookup_id(paid.id).await;
    assert!(matches!(result, Ok(LookupResult::Pending)), "{result:?}");
}

#[tokio::test]
async fn lying_nodes_neither_change_nor_prevent_a_renewal() {
    for is_pruned in [false, true] {
        let (cluster, second_history, _) = create_histories();
        let forged = second_history.prove_finality(2).header;
        let expected = cluster.lock_chain().prove_finality(2).header;
        cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
            let mut reply = chain.answer_query(node, query);
            match (query, &mut reply) {
                (Query::RenewalSignature { .. }, Ok(reply)) if node == FAULTY_VERIFIER => {
                    reply.answer = chain.sign_renewal(node, forged);
                }
                (Query::RenewalSignature { proof: None, .. }, _) if is_pruned => {
                    reply = Err(QueryError::Pruned("pruned".into()));
                }
                (_, Ok(QueryReply { answer: Answer::HeaderPath(path), .. })) if node != OBSERVER => {
                    match node % 3 {
                        0 => path.header = forged,
                        1 => (path.header, path.descendants) = (forged, Vec::new()),
                        _ => (path.header, path.descendants) = (*path.get_last_header(), Vec::new()),
                    }
                }
                _ => {}
            }
            Some(reply)
        });
        for _ in 0..ROTATION_LENGTH {
            let renewed = cluster.create_reader().renew_header(2).await.unwrap();
            assert_eq!(renewed.header, expected);
            assert_eq!(renewed.renewal.verify_header(&cluster.lock_chain().epochs, &expected), Ok(()));
        }
    }
}

#[tokio::test]
async fn renewal_fails_without_a_quorum() {
    let (cluster, ..) = create_histories();
    cluster.set_query_handler([HONEST_VERIFIERS[0]], |chain, node, query| match query {
        Query::RenewalSignature { .. } => Some(Err(QueryError::Unavailable("refused".into()))),
        _ => Some(chain.answer_query(node, query)),
    });
    assert_eq!(cluster.create_reader().renew_header(2).await, Err(ReadError::NoRenewal { height: 2 }));
}

/// Returns whether a reader that knows only epoch 0 believes a third of its keys that an open hold does not exist.
async fn is_hold_denied_by_retired_keys(is_isolated: bool) -> bool {
    let cluster = MockCluster::start();
    let hold =
        Operation::new(generate_id(), Action::Hold { debit: 1, credit: 2, amount: 5, timeout_seconds: 900 });
    cluster
        .lock_chain()
        .append_block_at(get_unix_time_us() - 10_000_000, &[cluster.keys.sign_envelope(vec![hold])]);
    let old_log = Arc::new(cluster.lock_chain().copy_log());
    retire_majority(&cluster, 0);
    let is_reached = move |query: &Query| !is_isolated && matches!(query, Query::EpochProofs { .. });
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
        if node != MAJORITY[1] {
            return Some(if is_reached(query) {
                chain.answer_query(node, query)
            } else {
                Err(QueryError::NotReady)
            });
        }
        let mut reply = old_log.answer_query(node, query);
        if let Ok(QueryReply { answer: Answer::Fact { claim, .. }, .. }) = &mut reply {
            claim.fact = Fact::Hold { id: hold.id, hold: None };
        }
        Some(reply)
    });
    let reader = cluster.create_reader().with_min_height(2).with_timeout(Duration::from_secs(2));
    reader.read_hold(hold.id).await.is_ok_and(|read| read.hold.is_none())
}

#[tokio::test]
async fn third_of_a_past_epoch_denies_no_hold_while_a_current_node_is_reachable() {
    let _timers = discount_stalls();
    assert!(!is_hold_denied_by_retired_keys(false).await);
}

#[tokio::test]
async fn third_of_a_past_epoch_denies_no_hold_to_an_isolated_reader() {
    let _timers = discount_stalls();
    assert!(!is_hold_denied_by_retired_keys(true).await, "the hold was denied");
}

#[tokio::test]
async fn renewal_waits_for_the_only_holder_of_a_header_while_it_is_overloaded() {
    let (cluster, ..) = create_histories();
    let mut refusals = 0..3;
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
        Some(match query {
            Query::HeaderPath { .. } if node == OBSERVER && refusals.next().is_some() => {
                Err(QueryError::Overloaded)
            }
            Query::HeaderPath { .. } if node == OBSERVER => chain.answer_query(node, query),
            Query::HeaderPath { .. } | Query::RenewalSignature { proof: None, .. } => {
                Err(QueryError::Pruned("pruned".into()))
            }
            _ => chain.answer_query(node, query),
        })
    });
    let renewed = cluster.create_reader().renew_header(2).await.unwrap();
    assert_eq!(renewed.header, cluster.lock_chain().prove_finality(2).header);
}
