//! Concurrent balance reads that share queries.

use std::sync::Arc;

use attestlog_client::Reader;
use attestlog_types::Certificate;
use attestlog_types::wire::Query;
use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::cluster::*;

type QueryLog = Arc<Mutex<Vec<Option<Box<Certificate>>>>>;

fn record_known_blocks(cluster: &MockCluster) -> QueryLog {
    let log = QueryLog::default();
    let queries = log.clone();
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
        if let Query::Accounts { certificate, .. } = query {
            queries.lock().push(certificate.clone());
        }
        Some(chain.answer_query(node, query))
    });
    log
}

/// Checks that each proof is complete by itself.
async fn read_balances(reader: &Reader, ids: impl IntoIterator<Item = u64>) -> Vec<Option<i128>> {
    let read_balance = async |id| {
        let proof = reader.read_account(id).await.unwrap().build_proof()?;
        let account = proof.verify(reader.get_genesis().get_first_committee()).unwrap();
        assert_eq!(account.id, id);
        Some(account.balance)
    };
    join_all(ids.into_iter().map(read_balance)).await
}

#[tokio::test]
async fn concurrent_reads_get_their_own_accounts_despite_omitted_proofs() {
    let cluster = MockCluster::start();
    cluster.commit_operations(vec![create_transfer(5)]);
    cluster.set_query_handler(cluster.iter_untrusted_nodes(), |chain, node, query| {
        let mut query = query.clone();
        if let Query::Accounts { ids, .. } = &mut query {
            ids.remove(0);
        }
        Some(chain.answer_query(node, &query))
    });
    let reader = cluster.create_reader();
    for _ in 0..ROTATION_LENGTH {
        let expected = [Some(1_000_000), Some(1_000_005), None, Some(999_995), Some(1_000_005), None];
        assert_eq!(read_balances(&reader, [3, 2, 99, 1, 2, 99]).await, expected);
    }
}

#[tokio::test]
async fn query_names_the_latest_verified_block_unless_min_height_is_above_it() {
    let cluster = MockCluster::start();
    cluster.commit_operations(vec![create_transfer(5)]);
    let (queries, reader) = (record_known_blocks(&cluster), cluster.create_reader().with_min_height(0));
    let get_last_known_block = || queries.lock().last().unwrap().clone();
    let get_block = |height| Box::new(cluster.lock_chain().prove_finality(height).certificate.unwrap());

    assert_eq!(read_balances(&reader, [1]).await, [Some(999_995)]);
    assert_eq!(get_last_known_block(), Some(get_block(2)));

    cluster.commit_operations(vec![create_transfer(5)]);
    assert_eq!(read_balances(&reader.with_min_height(3), [1]).await, [Some(999_990)]);
    assert_eq!(get_last_known_block(), None);

    cluster.commit_operations(vec![create_transfer(5)]);
    assert_eq!(read_balances(&reader, [1]).await, [Some(999_985)]);
    assert_eq!(get_last_known_block(), Some(get_block(3)));
}
