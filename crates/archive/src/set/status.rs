//! What a node concludes from its archives: the heights that it may prune, and each archive's conditions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use attestlog_storage::{ArchivedHeights, LogReader, format_heights};
use attestlog_types::holdings::subtract_ranges;

use super::record::Defect;
use super::{ArchiveSet, Heights, Member, intersect_heights};
use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::store::RequestCounts;

/// The largest usual object needs 16 Mbit/s for this.
const MAX_CALL_DURATION: Duration = Duration::from_secs(20);
/// What a writer may need beyond an object's duration and the polls, as for a snapshot.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(30);
/// The polls of a standby's wait, of its write, and of this node's listing, twice over.
const MAX_DELAY_POLL_COUNT: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// It cannot be listed or read, or its location holds no archive.
    Unreachable,
    /// A call has no answer yet.
    Slow,
    /// It is full, or refuses writes for another reason.
    Unwritable,
    /// It lacks blocks below its end, or epoch proofs.
    Incomplete,
    /// An object fails its verification, and no other has its blocks.
    Damaged,
    /// It holds another log, another cluster or other files.
    Foreign,
    /// No writer extends it.
    Behind,
}

impl Condition {
    pub const ALL: [Self; 7] = {
        use Condition::*;
        [Unreachable, Slow, Unwritable, Incomplete, Damaged, Foreign, Behind]
    };

    pub fn get_name(self) -> &'static str {
        ["unreachable", "slow", "unwritable", "incomplete", "damaged", "foreign", "behind"][self as usize]
    }

    pub(super) fn from_error(error: &ArchiveError) -> Option<Self> {
        use ArchiveError::*;
        Some(match error {
            Unavailable { action: "write" | "create", .. } | InvalidSource { .. } => Self::Unwritable,
            Unavailable { .. } | NoArchive { .. } | Vanished { .. } | InvalidSettings(_) => Self::Unreachable,
            NotEmpty { .. } | WrongCluster { .. } | UnsupportedVersion { .. } => Self::Foreign,
            MissingObject { .. } | MissingBlock { .. } => Self::Incomplete,
            // The log reports its own damage, and links count as missing only once a writer has had time for them.
            Source(_) | MissingLinks { .. } => return None,
            _ => Self::Damaged,
        })
    }
}

pub struct ArchiveStatus {
    pub location: String,
    /// Each with its cause.
    pub conditions: BTreeMap<Condition, String>,
    /// The last stored height, or 0.
    pub last_height: u64,
    /// The age of the first block above it.
    pub lag: Duration,
    /// `None` while the archive is not open. They begin anew when it is opened again.
    pub request_counts: Option<RequestCounts>,
}

impl ArchiveSet {
    /// Never waits for an archive.
    pub fn compute_archived_heights(&self, log: &LogReader) -> ArchivedHeights {
        let states = Vec::from_iter(self.members.iter().map(|member| member.state.lock().clone()));
        let checked = states
            .iter()
            .map(|state| if state.has_links == Some(true) { state.checked.clone() } else { Vec::new() });
        let checked = checked.reduce(|left, right| intersect_heights(&left, &right)).unwrap_or_default();
        // The backfill of a hole verifies by the block above it, and the hole's last object ends at the next certificate.
        let anchors = self.list_holes(log).into_iter().map(|hole| {
            let (height, proof) = (hole.end() + 1, log.read_finality_proof(hole.end() + 1));
            height..=proof.map_or(height, |proof| proof.get_certified_header().height)
        });
        ArchivedHeights {
            has_archives: !self.is_empty(),
            is_complete: !self.is_empty() && states.iter().all(|state| state.stored.is_some()),
            stored: subtract_ranges(states.into_iter().flat_map(|state| state.stored).flatten(), []),
            prunable: subtract_ranges(checked, anchors),
            backfill_limit_bytes: None,
        }
    }

    /// Returns the heights below a stored one that no archive has, unless their loss is accepted.
    pub fn list_holes(&self, log: &LogReader) -> Heights {
        let stored = self.list_stored_heights();
        let last_height = stored.last().map_or(0, |heights| *heights.end());
        subtract_ranges([1..=last_height], stored.into_iter().chain(log.get_accepted_losses()))
    }

    /// Never waits for an archive.
    pub fn list_statuses(&self, log: &LogReader) -> Vec<ArchiveStatus> {
        let max_delay = MAX_WRITE_DELAY + self.settings.get_poll_interval() * MAX_DELAY_POLL_COUNT;
        let max_lag =
            Duration::from_micros(self.settings.limits.duration_us.get()).min(self.settings.get_period());
        Vec::from_iter(
            self.members.iter().map(|member| member.compute_status(log, max_delay, max_lag + max_delay)),
        )
    }
}

fn compute_age(log: &LogReader, timestamp_us: u64) -> Duration {
    Duration::from_micros(log.get_final_header().timestamp_us.saturating_sub(timestamp_us))
}

/// Returns the age of the first block of the log above `height`.
fn compute_lag(log: &LogReader, height: u64) -> Duration {
    let range = log.get_ranges().into_iter().find(|range| range.last_height > height);
    let header = range.and_then(|range| log.read_header(range.first_height.max(height + 1)).ok());
    header.map_or(Duration::ZERO, |header| compute_age(log, header.timestamp_us))
}

impl Member {
    pub(super) fn find_foreign_defect(&self) -> Option<Defect> {
        self.record.list_defects().into_iter().map(|(_, defect)| defect).find(|defect| defect.is_foreign)
    }

    pub(super) fn list_unreplaced_defects(&self, stored: &Heights) -> Vec<(ObjectName, Defect)> {
        let mut defects = self.record.list_defects();
        defects.retain(|(name, _)| !subtract_ranges([name.get_own_heights()], stored.clone()).is_empty());
        defects
    }

    /// Returns the conditions that need no comparison with the log.
    fn list_failures(&self) -> BTreeMap<Condition, String> {
        let mut failures = self.state.lock().failures.clone();
        if let Some(age) = self.pending_calls.find_oldest_age().filter(|age| *age > MAX_CALL_DURATION) {
            failures.insert(Condition::Slow, format!("a call has had no answer for {} s", age.as_secs()));
        }
        failures.extend(self.find_foreign_defect().map(|defect| (Condition::Foreign, defect.reason)));
        failures
    }

    /// Fails at once if a read would wait in vain, or get another log.
    pub(super) fn get_usable_archive(&self) -> Result<Arc<Archive>> {
        use Condition::{Foreign, Slow, Unreachable};
        let failure = self.list_failures().into_keys().find(|it| matches!(it, Unreachable | Slow | Foreign));
        let archive = self.state.lock().archive.clone().filter(|_| failure.is_none());
        archive.ok_or_else(|| {
            let state = failure.map_or("not open yet", Condition::get_name);
            ArchiveError::Unusable(format!("the archive {} is {state}", self.location))
        })
    }

    fn compute_status(&self, log: &LogReader, max_delay: Duration, max_lag: Duration) -> ArchiveStatus {
        let mut conditions = self.list_failures();
        let state = self.state.lock().clone();
        let last_height = state.stored.iter().flatten().last().map_or(0, |heights| *heights.end());
        let lag = compute_lag(log, last_height);
        if let Some(stored) = &state.stored {
            let settled = [stored.clone(), log.get_accepted_losses()].concat();
            let defects = self.list_unreplaced_defects(&settled);
            conditions.extend(defects.first().map(|(_, defect)| (Condition::Damaged, defect.reason.clone())));
            let excluded = settled.into_iter().chain(defects.iter().map(|(name, _)| name.get_own_heights()));
            let missing = subtract_ranges([1..=last_height.max(log.get_expired_height())], excluded);
            let epoch = log.get_epochs().get_latest().clone();
            if !missing.is_empty() {
                conditions.insert(Condition::Incomplete, format!("it lacks {}", format_heights(&missing)));
            } else if state.has_links == Some(false)
                && compute_lag(log, epoch.get_base_header().height) > max_delay
            {
                conditions
                    .insert(Condition::Incomplete, format!("it lacks the proofs of epoch {}", epoch.epoch));
            }
            if lag > max_lag {
                let cause =
                    format!("it has lacked the blocks above height {last_height} for {} s", lag.as_secs());
                conditions.insert(Condition::Behind, cause);
            }
        }
        let request_counts = state.archive.map(|archive| archive.store.get_request_counts());
        ArchiveStatus { location: self.location.to_string(), conditions, last_height, lag, request_counts }
    }
}
