//! Follows the file that `attestlog accept-loss` writes, so that the command needs no restart. Adds to it what the node
//! discarded before it had archives.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use attestlog_config::files;
use attestlog_types::holdings::subtract_ranges;
use attestlog_types::record::DiskCondition;

use crate::shared::Shared;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// In the data directory. While it is absent, the log may have been pruned without an archive.
const ARCHIVING_MARKER_NAME: &str = "has-archives";

/// Returns the height up to which the node may have discarded blocks, if this is its first start with archives.
fn find_discarded_height(shared: &Shared, has_archives: bool, disk: DiskCondition) -> Result<Option<u64>> {
    let path = shared.data_directory.join(ARCHIVING_MARKER_NAME);
    let has_marker = path.try_exists()?;
    if has_marker && !has_archives {
        std::fs::remove_file(&path)?;
    }
    // A restored log begins where its source did, whose archives this node may not know.
    let height = if disk == DiskCondition::Restored {
        0
    } else {
        shared.replica.chain.get_reader().get_pruned_height()
    };
    Ok((has_archives && !has_marker).then_some(height))
}

/// Accepts the loss of the heights up to `discarded_height` that precede the archives, as far as no member holds them.
/// Returns false while some are neither accepted nor archived.
fn record_discarded_heights(shared: &Shared, name: &str, discarded_height: u64) -> Result<bool> {
    let reader = shared.replica.chain.get_reader();
    let archived = reader.get_archived_heights();
    if discarded_height > 0 && !archived.is_complete {
        return Ok(false);
    }
    let first_archived_height = archived.stored.first().map_or(u64::MAX, |heights| *heights.start());
    let unarchived = 1..=discarded_height.min(first_archived_height.saturating_sub(1));
    let open_ranges = subtract_ranges([unarchived], reader.get_accepted_losses());
    let held_ranges = subtract_ranges(open_ranges.clone(), reader.get_gap_assessment().unobtainable_ranges);
    for heights in subtract_ranges(open_ranges, held_ranges.clone()) {
        tracing::warn!(?heights, "accepting the loss of blocks that this node pruned before it had archives");
        shared.directory.add_automatic_loss(name, heights, reader.get_final_header().timestamp_us)?;
    }
    if held_ranges.is_empty() {
        files::write_file(&shared.data_directory.join(ARCHIVING_MARKER_NAME), "")?;
    }
    Ok(held_ranges.is_empty())
}

/// Fails if the file is invalid now. A later invalid version is reported once and ignored.
pub fn watch_accepted_losses(
    shared: &Arc<Shared>,
    name: &str,
    has_archives: bool,
    disk: DiskCondition,
) -> Result<()> {
    let (name, mut discarded_height) = (name.to_owned(), find_discarded_height(shared, has_archives, disk)?);
    let mut apply_losses = move |shared: &Shared| {
        if let Some(height) = discarded_height {
            let result = record_discarded_heights(shared, &name, height);
            discarded_height.take_if(|_| matches!(result, Ok(true)));
            let cause = result.err().map(|error| format!("{error:#}"));
            shared
                .replica
                .chain
                .get_reader()
                .set_maintenance_problem("recording the discarded heights", cause);
        }
        let reader = shared.replica.chain.get_reader();
        // A writer may still be copying an older archive that this node cannot see.
        shared.directory.withdraw_automatic_losses(&name, &reader.get_archived_heights().stored)?;
        // After a failed read, the next poll compares again.
        let find_height =
            |height, timestamp_us| reader.find_last_common_height(height, timestamp_us).unwrap_or(height);
        shared
            .directory
            .load_accepted_losses(&name, find_height)
            .map(|losses| reader.set_accepted_losses(losses))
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
