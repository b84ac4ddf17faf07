//! Asks every node which blocks it holds.

use std::collections::BTreeMap;

use attestlog_client::Reader;
use attestlog_types::NodeIndex;
use attestlog_types::holdings::Holdings;
use futures_util::future::join_all;

/// Omits the nodes that give no well-formed answer. A node answers even if it is not ready.
pub async fn read_all_holdings(reader: &Reader) -> BTreeMap<NodeIndex, Holdings> {
    let read_holdings = |node| async move { Some((node, reader.read_holdings(node).await.ok()?)) };
    join_all(reader.search_epochs().await.get_latest().get_nodes().map(read_holdings))
        .await
        .into_iter()
        .flatten()
        .collect()
}
