//! Envelopes that mix logged ids with new ones, and large lookups.

use std::collections::BTreeSet;

use attestlog_client::LookupResult;
use attestlog_types::wire::{Answer, MIN_RETURNED_OPERATIONS, Refusal, ServerMessage};
use attestlog_types::{Operation, ResultCode};

use crate::cluster::*;

/// Appends new transfers, so that a sequencer may return the envelope.
fn add_padding(mut operations: Vec<Operation>) -> Vec<Operation> {
    operations.extend((0..MIN_RETURNED_OPERATIONS).map(|_| create_transfer(1)));
    operations
}

/// The sequencer returns one envelope with each of `flags`, and includes the later ones.
fn return_envelopes(cluster: &MockCluster, flags: Vec<Vec<bool>>) {
    let mut flags = flags.into_iter();
    cluster.set_submit_handler(FIRST_SEQUENCER, move |chain, request_id, envelope| match flags.next() {
        Some(mut is_logged) => {
            is_logged.extend([is_logged.iter().all(|flag| *flag); MIN_RETURNED_OPERATIONS]);
            vec![ServerMessage::Refused { request_id, refusal: Refusal::PartlyLogged { is_logged } }]
        }
        None => chain.include_envelope(request_id, envelope),
    });
}

/// Skips the empty blocks that the mock adds once its head is old.
fn get_last_operations(cluster: &MockCluster) -> Vec<Operation> {
    let chain = cluster.lock_chain();
    let mut bodies = chain.blocks.iter().map(|block| block.get_body().get_operations());
    bodies.rfind(|operations| !operations.is_empty()).unwrap().to_vec()
}

#[tokio::test]
async fn logged_groups_are_removed_and_a_partly_logged_group_stays_whole() {
    let cluster = MockCluster::start();
    let [first, second, third] = [5, 0, 7].map(create_transfer);
    cluster.commit_operations(vec![first, second, third]);
    let (new, linked) = (create_transfer(1), link(create_transfer(2)));
    return_envelopes(&cluster, vec![vec![true, false, false, true, false], vec![false, false, true, true]]);

    let operations = add_padding(vec![first, new, linked, third, second]);
    let mut outcomes = cluster.start_submitter().await.submit(operations.clone()).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes.split_off(5)), ["committed"; MIN_RETURNED_OPERATIONS]);
    assert_eq!(
        describe_outcomes(&outcomes),
        ["committed", "committed", "group_conflict", "group_conflict", "zero_amount"]
    );
    let positions: Vec<_> =
        outcomes.iter().map(|outcome| outcome.get_receipt().unwrap().get_position()).collect();
    assert_eq!(positions, [0, 3, 4, 2, 1]);
    assert_eq!(get_last_operations(&cluster), [&[new, linked, third], &operations[5..]].concat());
}

#[tokio::test]
async fn false_or_malformed_flags_change_no_outcome() {
    for is_logged in
        [vec![true, false], vec![true, true], vec![false, false], vec![true], vec![true, false, true]]
    {
        let cluster = MockCluster::start();
        return_envelopes(&cluster, vec![is_logged.clone()]);
        let operations = add_padding(vec![create_transfer(1), create_transfer(2)]);
        let outcomes = cluster.start_submitter().await.submit(operations.clone()).await.unwrap();
        assert_eq!(describe_outcomes(&outcomes), ["committed"; 2 + MIN_RETURNED_OPERATIONS], "{is_logged:?}");
        assert!(operations.iter().all(|operation| cluster.count_commits(operation.id) == 1));
    }
}

#[tokio::test]
async fn small_envelope_is_not_split_by_false_flags() {
    let cluster = MockCluster::start();
    let mut flags = Some(vec![true, false]);
    cluster.set_submit_handler(FIRST_SEQUENCER, move |chain, request_id, envelope| match flags.take() {
        Some(is_logged) => {
            vec![ServerMessage::Refused { request_id, refusal: Refusal::PartlyLogged { is_logged } }]
        }
        None => chain.include_envelope(request_id, envelope),
    });
    let operations = vec![create_transfer(1), create_transfer(2)];
    cluster.start_submitter().await.submit(operations.clone()).await.unwrap();
    assert_eq!(get_last_operations(&cluster), operations);
}

/// A replacement discards the receipt of the envelope that it replaces, so unlimited ones would delay every outcome.
#[tokio::test]
async fn sequencer_that_always_flags_one_id_causes_few_replacements() {
    let cluster = MockCluster::start();
    let operations: Vec<_> = (0..100).map(|_| create_transfer(1)).collect();
    cluster.commit_operations(operations.clone());
    let mut returned_hashes = BTreeSet::new();
    cluster.set_submit_handler(FIRST_SEQUENCER, move |chain, request_id, envelope| {
        if !returned_hashes.insert(envelope.compute_hash()) {
            return chain.include_envelope(request_id, envelope);
        }
        let is_logged = (0..envelope.get_operations().len()).map(|index| index == 0).collect();
        vec![ServerMessage::Refused { request_id, refusal: Refusal::PartlyLogged { is_logged } }]
    });
    let outcomes = cluster.start_submitter().await.submit(operations).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"; 100]);
    assert_eq!(get_last_operations(&cluster).len(), 96);
}

#[tokio::test]
async fn envelope_signed_elsewhere_is_resent_unchanged() {
    let cluster = MockCluster::start();
    let operations = add_padding(vec![create_transfer(1), create_transfer(2)]);
    cluster.commit_operations(vec![operations[0]]);
    return_envelopes(&cluster, vec![vec![true, false]]);
    let envelope = cluster.keys.sign_envelope(operations.clone());
    let outcomes = cluster.start_submitter().await.submit_envelope(envelope).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"; 2 + MIN_RETURNED_OPERATIONS]);
    assert_eq!(get_last_operations(&cluster), operations);
}

#[tokio::test]
async fn large_lookup_keeps_its_order_while_a_minority_hides_or_alters_receipts() {
    let cluster = MockCluster::start();
    // The ids span 8 s, so every verifier and observer is the first choice for some.
    let logged: Vec<_> = (0..80).map(|index| create_dated_transfer(-100 * index)).collect();
    logged.chunks(30).for_each(|operations| cluster.commit_operations(operations.to_vec()));
    cluster.tamper_with_replies(|_, node, reply| {
        let Answer::Lookup(answer) = &mut reply.answer else { return };
        if node.is_multiple_of(2) {
            answer.receipts.clear();
        }
        answer.receipts.iter_mut().for_each(|receipt| receipt.entries[0].result = ResultCode::Overflow);
    });
    let mut ids: Vec<_> = logged.iter().map(|operation| operation.id).collect();
    ids.extend([logged[7].id, create_transfer(1).id, create_dated_transfer(-120_000).id]);

    let results = cluster.create_reader().lookup_ids(&ids).await.unwrap();
    for (result, position) in results.iter().zip((0..80).chain([7])) {
        let LookupResult::Found(receipt) = result else { panic!("{result:?} for position {position}") };
        assert_eq!((receipt.get_position(), receipt.get_entry().result), (position, ResultCode::Committed));
    }
    assert!(matches!(results[81..], [LookupResult::Pending, LookupResult::Expired]), "{:?}", &results[81..]);
}
