//! Follows the file that `attestlog accept-loss` writes, so that the command needs no restart.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use attestlog_config::ClusterDirectory;

use crate::shared::Shared;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Fails if the file is invalid now. A later invalid version is reported once and ignored.
pub fn watch_accepted_losses(shared: &Arc<Shared>, directory: &ClusterDirectory, name: &str) -> Result<()> {
    let (directory, name) = (directory.clone(), name.to_owned());
    let apply_losses = move |shared: &Shared| {
        let reader = shared.replica.chain.get_reader();
        // After a failed read, the next poll compares again.
        let find_height =
            |height, timestamp_us| reader.find_last_common_height(height, timestamp_us).unwrap_or(height);
        directory.load_accepted_losses(&name, find_height).map(|losses| reader.set_accepted_losses(losses))
    };
    apply_losses(shared)?;
    Ok(shared.spawn_thread("losses", move |shared| {
        let mut was_valid = true;
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let result = apply_losses(shared);
            if let (true, Err(error)) = (was_valid, &result) {
                tracing::error!("keeping the previous accepted losses: {error:#}");
            }
            was_valid = result.is_ok();
        }
    })?)
}
