//! Runs the `StateProbe` before the node joins the mesh, where the others would wait for it while it loads its state.

use std::time::Duration;

use anyhow::Result;
use attestlog_catchup::SyncReply;
use attestlog_driver::{NodeSettings, StateProbe};
use attestlog_network::{PeerQuery, query_peer};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::runtime::Builder;
use tokio::time::timeout;

use crate::shared::Shared;

pub fn should_load_state(shared: &Shared, settings: &NodeSettings) -> Result<bool> {
    let replica = &shared.replica;
    let Some(mut probe) = StateProbe::new(replica, settings, shared.read_clocks().wall_us) else {
        return Ok(true);
    };
    let membership = replica.get_membership();
    let addresses = shared.directory.load_peer_config(&membership)?.peer_addresses;
    let query_head = async |peer| {
        let cluster_id = replica.genesis.get_cluster_id();
        let reply = query_peer(addresses.get(&peer)?, cluster_id, &membership.key, PeerQuery::Head).await;
        Some((peer, borsh::from_slice::<SyncReply>(&reply.ok()?).ok()?))
    };
    let mut replies = FuturesUnordered::from_iter(probe.list_peers().into_iter().map(query_head));
    let decide = async {
        loop {
            if let Some((peer, reply)) = replies.next().await?
                && let Some(should_load) = probe.handle_reply(replica, peer, &reply)
            {
                return Some(should_load);
            }
        }
    };
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let verdict =
        runtime.block_on(async { timeout(Duration::from_micros(settings.probe.timeout_us), decide).await });
    // A name may still be resolving.
    runtime.shutdown_background();
    Ok(verdict.ok().flatten().unwrap_or(true))
}
