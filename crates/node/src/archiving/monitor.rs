//! Passes what the archivers have found to storage, the status and the metrics.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_archive::{ArchiveStatus, Condition};
use attestlog_storage::ArchivedHeights;

use super::snapshots::SnapshotSlot;
use crate::shared::Shared;

/// A writer's backfill of expired blocks waits while about this much of them is on its data disk.
const MAX_PASSING_BYTES: u64 = 16 << 20;
/// Below this free share of the data disk, no node backfills expired blocks.
const MIN_AVAILABLE_RATIO: f64 = 0.2;

pub struct Monitor {
    slots: Vec<Arc<SnapshotSlot>>,
    logged_conditions: BTreeSet<(String, Condition)>,
}

impl Monitor {
    pub fn new(slots: Vec<Arc<SnapshotSlot>>) -> Self {
        Self { slots, logged_conditions: BTreeSet::new() }
    }

    pub fn publish_findings(&mut self, shared: &Shared) {
        let log = shared.replica.chain.get_reader();
        let (heights, statuses) =
            (shared.archives.compute_archived_heights(log), shared.archives.list_statuses(log));
        self.slots.iter().for_each(|slot| slot.release_old_pin());

        let disk = rustix::fs::statvfs(&shared.data_directory).ok();
        let is_disk_low =
            disk.as_ref().is_some_and(|it| (it.f_bavail as f64) < MIN_AVAILABLE_RATIO * it.f_blocks as f64);
        let is_backfill_paused = is_disk_low || self.is_writer_busy(shared, &statuses);
        log.set_archived_heights(ArchivedHeights { is_backfill_paused, ..heights });

        let disk_duration =
            shared.archives.get_settings().retention.and_then(|_| shared.estimate_disk_duration());
        statuses.iter().for_each(|status| shared.metrics.archives.record_status(status));
        shared.status.lock().archive_problems = self.report_conditions(&statuses, disk_duration);
    }

    /// Returns whether expired blocks above a gap wait to be archived and pruned, and soon will be.
    fn is_writer_busy(&self, shared: &Shared, statuses: &[ArchiveStatus]) -> bool {
        let (log, settings) = (shared.replica.chain.get_reader(), shared.archives.get_settings());
        let is_working = |status: &ArchiveStatus| {
            status.conditions.keys().all(|it| matches!(it, Condition::Incomplete | Condition::Behind))
        };
        if !settings.archives.iter().all(|archive| archive.is_written) || !statuses.iter().all(is_working) {
            return false;
        }
        let Some(gap) = log.list_missing_ranges().pop() else { return false };
        log.estimate_prunable_bytes(gap.end() + 1) > MAX_PASSING_BYTES
    }

    /// Logs each new condition, and returns a message for each current one.
    fn report_conditions(
        &mut self,
        statuses: &[ArchiveStatus],
        disk_duration: Option<Duration>,
    ) -> Vec<String> {
        let consequence = disk_duration.map_or(String::new(), |duration| {
            format!(
                "; if pruning stops, the data disk lasts about {:.1} days",
                duration.as_secs_f64() / 86_400.0
            )
        });
        let (previous, mut messages) = (std::mem::take(&mut self.logged_conditions), Vec::new());
        for ArchiveStatus { location, conditions, .. } in statuses {
            for (condition, cause) in conditions {
                let message = format!("archive {location} is {}: {cause}{consequence}", condition.get_name());
                let key = (location.clone(), *condition);
                if !previous.contains(&key) {
                    tracing::warn!("{message}");
                }
                self.logged_conditions.insert(key);
                messages.push(message);
            }
        }
        messages
    }
}
