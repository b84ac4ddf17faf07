//! Remembers how long each peer keeps blocks, so that a peer's removal can be judged while it is silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use attestlog_config::files;
use attestlog_types::NodeIndex;

use crate::shared::Shared;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The file lies outside the data directory, so that it outlasts a wipe. It maps node ids to milliseconds.
pub fn record_peer_lifetimes(shared: &Arc<Shared>) -> std::io::Result<()> {
    let directory = shared.directory.get_node_directory(&shared.replica.get_membership().own.name);
    let path = directory.join("peer-lifetimes.toml");
    let mut stored: BTreeMap<String, u64> = files::read_optional_toml(&path)
        .inspect_err(|error| tracing::warn!("ignoring the peers' stored lifetimes: {error:#}"))
        .unwrap_or_default();
    let entries =
        stored.iter().filter_map(|(node, lifetime_ms)| Some((node.parse::<NodeIndex>().ok()?, *lifetime_ms)));
    shared.status.lock().peer_lifetimes_ms = entries.collect();
    shared.spawn_thread("lifetimes", move |shared| {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let current = {
                let board = &mut *shared.status.lock();
                board
                    .peer_lifetimes_ms
                    .extend(board.holdings_survey.iter().flat_map(|survey| &survey.lifetimes_ms));
                board
                    .peer_lifetimes_ms
                    .iter()
                    .map(|(node, lifetime_ms)| (node.to_string(), *lifetime_ms))
                    .collect()
            };
            if stored != current {
                let result = files::write_toml(&path, &current).map(|()| stored = current);
                let cause = result.err().map(|error| format!("{error:#}"));
                shared
                    .replica
                    .chain
                    .get_reader()
                    .set_maintenance_problem("recording the peers' retention", cause);
            }
        }
    })
}
