//! Asks every node which blocks it holds.

use std::collections::BTreeMap;

use attestlog_client::Reader;
use attestlog_types::NodeIndex;
use attestlog_types::holdings::Holdings;
use attestlog_types::wire::{Answer, Query};
use futures_util::future::join_all;

/// Omits the nodes that give no well-formed answer. A node answers even if it is not ready.
pub async fn read_all_holdings(reader: &Reader) -> BTreeMap<NodeIndex, Holdings> {
    let read_holdings = |node| async move {
        match reader.query_node(node, Query::Holdings).await.ok()?.answer {
            Answer::Holdings(holdings) if holdings.is_well_formed() => Some((node, *holdings)),
            _ => None,
        }
    };
    join_all(reader.search_epochs().await.get_latest().get_nodes().map(read_holdings))
        .await
        .into_iter()
        .flatten()
        .collect()
}
