//! Passes what the archivers have found to storage, the status and the metrics.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_archive::{ArchiveStatus, Condition};
use attestlog_storage::ArchivedHeights;

use super::snapshots::SnapshotSlot;
use crate::shared::Shared;

/// A writer's backfill of expired blocks waits while about this much of them is on its data disk.
const MAX_PASSING_BYTES: u64 = 4 << 20;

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

        let backfill_limit_bytes = Some(Self::find_backfill_limit(shared, &statuses));
        log.set_archived_heights(ArchivedHeights { backfill_limit_bytes, ..heights });

        let disk_duration =
            shared.archives.get_settings().retention.and_then(|_| shared.estimate_disk_duration());
        statuses.iter().for_each(|status| shared.metrics.archives.record_status(status));
        shared.status.lock().archive_problems = self.report_conditions(&statuses, disk_duration);
    }

    /// Returns how many bytes of expired blocks the data disk may hold before their backfill waits. A node that cannot
    /// archive them itself keeps them for as long as they take less space than remains free.
    fn find_backfill_limit(shared: &Shared, statuses: &[ArchiveStatus]) -> u64 {
        let is_working = |status: &ArchiveStatus| {
            status.conditions.keys().all(|it| matches!(it, Condition::Incomplete | Condition::Behind))
        };
        let archives = &shared.archives.get_settings().archives;
        if archives.iter().all(|archive| archive.is_written) && statuses.iter().all(is_working) {
            return MAX_PASSING_BYTES;
        }
        rustix::fs::statvfs(&shared.data_directory).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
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
