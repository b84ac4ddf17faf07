//! Holds and statements, which rest on what verifiers say.

use std::time::Duration;

use attestlog_client::generate_id;
use attestlog_types::statement::{Fact, Subject};
use attestlog_types::wire::{Answer, Query, QueryError};
use attestlog_types::{Action, Operation, TransferId};

use crate::cluster::*;

/// Returns a cluster in which account 1 has a hold of 30, and the hold's id.
fn start_with_hold() -> (MockCluster, TransferId) {
    let (cluster, id) = (MockCluster::start(), generate_id());
    let action = Action::Hold { debit: 1, credit: 2, amount: 30, timeout_seconds: 3600 };
    cluster.commit_operations(vec![Operation::new(id, action)]);
    (cluster, id)
}

/// Makes the minority deny every account and hold, with valid signatures.
fn deny_facts(cluster: &MockCluster) {
    cluster.tamper_with_replies(|chain, node, reply| {
        let Answer::Fact { claim, signature } = &mut reply.answer else { return };
        match &mut claim.fact {
            Fact::Account { state, .. } => *state = None,
            Fact::Hold { hold, .. } => *hold = None,
            Fact::Key { position, .. } => *position = None,
            Fact::BatchRecords { .. } => {}
        }
        *signature = signature.map(|_| chain.sign_claim(node, claim));
    });
}

#[tokio::test]
async fn minority_can_neither_alter_nor_block_a_hold_or_a_statement() {
    let (cluster, id) = start_with_hold();
    deny_facts(&cluster);
    let reader = cluster.create_reader();
    for _ in 0..ROTATION_LENGTH {
        assert_eq!(reader.read_hold(id).await.unwrap().hold.unwrap().amount, 30);
        let statement = reader.read_statement(Subject::Account(1)).await.unwrap();
        let claim = statement.verify(cluster.keys.genesis.get_first_committee()).unwrap();
        assert!(matches!(claim.fact, Fact::Account { state: Some(state), .. } if state.terms.held == 30));
    }

    cluster.set_query_handler(MAJORITY, |_, _, _| None);
    let reader = reader.with_min_height(0).with_timeout(Duration::from_millis(300));
    assert!(reader.read_hold(id).await.is_err());
    assert!(reader.read_statement(Subject::Account(1)).await.is_err());
}

#[tokio::test]
async fn read_moves_on_from_a_height_that_the_nodes_have_released() {
    let (cluster, id) = start_with_hold();
    let reader = cluster.create_reader().with_min_height(2);
    cluster.commit_operations(vec![Operation::new(generate_id(), Action::Void { hold_id: id })]);
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), |chain, node, query| match query {
        Query::Fact { height: Some(2), .. } => Some(Err(QueryError::Unavailable("released".into()))),
        _ => Some(chain.answer_query(node, query)),
    });
    let read = reader.read_hold(id).await.unwrap();
    assert_eq!((read.height, read.hold), (3, None));
}

#[tokio::test]
async fn terms_proof_is_for_one_account_even_if_reads_share_a_query() {
    let reader = start_with_hold().0.create_reader();
    let ((read, terms_proof), _) =
        tokio::try_join!(reader.read_account_with_terms_proof(1), reader.read_account(2)).unwrap();
    let terms = terms_proof.unwrap().verify_terms(&[read.build_proof().unwrap().account.slot]);
    assert_eq!(terms.unwrap()[0].held, 30);
}
