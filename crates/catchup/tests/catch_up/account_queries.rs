//! `Query::Accounts` on a replica that lags behind its client.

use attestlog_ledger::ExecutionPath;
use attestlog_types::Hash;
use attestlog_types::wire::{Answer, KnownBlock, MAX_ACCOUNT_IDS, Query, QueryError};

use crate::cluster::Cluster;

/// Returns the height at which node 0 proves account 1, and whether it sends a finality proof.
fn query_account(cluster: &Cluster, known_block: Option<KnownBlock>) -> Result<(u64, bool), QueryError> {
    let query = Query::Accounts { ids: vec![u64::MAX, 1], known_block };
    let reply = cluster.nodes[0].replica.answer_query(&query, 0)?;
    let Answer::Accounts { proof, finality } = reply.answer else { panic!("unexpected answer") };
    let header = cluster.blocks[reply.height as usize - 1].0.get_header();
    assert!(finality.as_ref().is_none_or(|finality| finality.header == *header));
    let accounts = proof.unwrap().check_inclusion(header).unwrap();
    assert_eq!(accounts.iter_accounts().map(|account| account.id).collect::<Vec<_>>(), [1]);
    Ok((reply.height, finality.is_some()))
}

#[test]
fn state_above_the_head_is_served_only_for_the_hash_of_an_executed_block() {
    let cluster = Cluster::new(2, 3);
    for (block, _) in &cluster.blocks[2..4] {
        let mut ledger = cluster.nodes[0].replica.ledger.write();
        ledger.as_mut().unwrap().execute_block(block, ExecutionPath::Tuned).unwrap();
    }
    let get_block = |height: usize| KnownBlock::from_header(cluster.blocks[height - 1].0.get_header());
    let make_height_error = |min_height| Err(QueryError::HeightNotReached { min_height, height: 2 });

    assert_eq!(query_account(&cluster, None), Ok((2, true)));
    assert_eq!(query_account(&cluster, Some(get_block(1))), Ok((2, true)));
    assert_eq!(query_account(&cluster, Some(get_block(2))), Ok((2, false)));
    assert_eq!(query_account(&cluster, Some(get_block(3))), Ok((3, false)));
    assert_eq!(query_account(&cluster, Some(get_block(5))), make_height_error(5));
    assert_eq!(
        query_account(&cluster, Some(KnownBlock { height: 3, hash: Hash::ZERO })),
        make_height_error(3)
    );
    let other_block = KnownBlock { height: 2, hash: Hash::ZERO };
    assert!(matches!(query_account(&cluster, Some(other_block)), Err(QueryError::Invalid(_))));
}

#[test]
fn too_many_account_ids_are_refused() {
    let query = Query::Accounts { ids: vec![1; MAX_ACCOUNT_IDS + 1], known_block: None };
    let error = Cluster::new(1, 0).nodes[0].replica.answer_query(&query, 0).unwrap_err();
    assert_eq!(error.to_string(), "a query takes 256 account ids, not 257");
}
