//! `Query::Accounts` on a replica that lags behind its client.

use attestlog_ledger::ExecutionPath;
use attestlog_types::wire::{Answer, MAX_ACCOUNT_IDS, Query, QueryError};
use attestlog_types::{Certificate, Hash, Phase, Vote};

use crate::cluster::Cluster;

/// Returns the height at which node 0 proves account 1, and whether it sends a finality proof.
fn query_account(cluster: &Cluster, certificate: Option<Certificate>) -> Result<(u64, bool), QueryError> {
    let query = Query::Accounts { ids: vec![u64::MAX, 1], certificate: certificate.map(Box::new) };
    let reply = cluster.nodes[0].replica.answer_query(&query, 0)?;
    let Answer::Accounts { proof, finality } = reply.answer else { panic!("unexpected answer") };
    let header = cluster.blocks[reply.height as usize - 1].0.get_header();
    assert!(finality.as_ref().is_none_or(|finality| finality.header == *header));
    let accounts = proof.unwrap().check_inclusion(header).unwrap();
    assert_eq!(accounts.iter_accounts().map(|account| account.id).collect::<Vec<_>>(), [1]);
    Ok((reply.height, finality.is_some()))
}

/// Node 0 has published two blocks and executed two more.
fn create_lagging_cluster() -> Cluster {
    let cluster = Cluster::new(2, 3);
    for (block, _) in &cluster.blocks[2..4] {
        let mut ledger = cluster.nodes[0].replica.ledger.write();
        ledger.as_mut().unwrap().execute_block(block, ExecutionPath::Tuned).unwrap();
    }
    cluster
}

#[test]
fn state_above_the_head_is_served_for_the_certificate_of_an_executed_block() {
    let cluster = create_lagging_cluster();
    let certify = |height: usize| cluster.keys.certify_header(cluster.blocks[height - 1].0.get_header());
    let certify_other_block = |height| {
        let vote = Vote { block_hash: Hash::ZERO, ..certify(height).vote };
        cluster.keys.sign_certificate(vote, cluster.keys.committee.get_verifiers())
    };
    let make_height_error = |min_height| Err(QueryError::HeightNotReached { min_height, height: 2 });

    assert_eq!(query_account(&cluster, None), Ok((2, true)));
    assert_eq!(query_account(&cluster, Some(certify(1))), Ok((2, true)));
    assert_eq!(query_account(&cluster, Some(certify(2))), Ok((2, false)));
    assert_eq!(query_account(&cluster, Some(certify(3))), Ok((3, false)));
    assert_eq!(query_account(&cluster, Some(certify(5))), make_height_error(5));
    assert_eq!(query_account(&cluster, Some(certify_other_block(3))), make_height_error(3));
    assert!(matches!(query_account(&cluster, Some(certify_other_block(2))), Err(QueryError::Invalid(_))));
}

#[test]
fn executed_block_is_not_served_without_a_valid_finality_certificate() {
    let cluster = create_lagging_cluster();
    let (keys, verifiers) = (&cluster.keys, cluster.keys.committee.get_verifiers());
    let earlier_certificate = keys.certify_header(cluster.blocks[2].0.get_header());
    assert_eq!(query_account(&cluster, Some(earlier_certificate.clone())), Ok((3, false)));
    let vote = keys.certify_header(cluster.blocks[3].0.get_header()).vote;
    for certificate in [
        Certificate::new(vote, []),
        Certificate::new(vote, earlier_certificate.get_signatures().to_vec()),
        keys.sign_certificate(vote, [0]),
        keys.sign_certificate(Vote { phase: Phase::Attest, ..vote }, verifiers),
    ] {
        let result = query_account(&cluster, Some(certificate));
        assert!(matches!(result, Err(QueryError::Invalid(_))), "{result:?}");
    }
}

#[test]
fn too_many_account_ids_are_refused() {
    let query = Query::Accounts { ids: vec![1; MAX_ACCOUNT_IDS + 1], certificate: None };
    let error = Cluster::new(1, 0).nodes[0].replica.answer_query(&query, 0).unwrap_err();
    assert_eq!(error.to_string(), "a query takes 256 account ids, not 257");
}
