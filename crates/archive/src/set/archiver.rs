//! The work on one archive, in passes: list it, write what it lacks, read back what will be pruned, and scrub.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_storage::{HeldRange, LogReader};
use attestlog_types::IncarnationId;
use attestlog_types::epoch::EpochChain;
use attestlog_types::holdings::subtract_ranges;
use rayon::prelude::*;

use super::inventory::{Inventory, is_candidate};
use super::{ArchiveSet, Condition, Heights, Member, MemberState, intersect_heights};
use crate::archive::Archive;
use crate::catalog::Catalog;
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::reader::ArchiveReader;

/// A block is read back this share of the retention before it expires. That is late, so that the result is still true
/// when the block is pruned, and leaves time to replace a damaged object.
const READ_BACK_LEAD_DIVISOR: u32 = 10;
/// Reads skip an unreachable archive until a pass has succeeded.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(3);
pub(super) const MAX_BATCH_LENGTH: usize = 32;
const MIN_BATCH_BYTES: u64 = 8 << 20;
/// For the links and the earlier states.
const RARE_CHECK_PASS_COUNT: u64 = 20;
const SCRUB_BYTES_PER_SECOND: u64 = 1 << 20;
/// The charge for the requests of an object.
const SCRUB_OVERHEAD_BYTES: u64 = 64 << 10;

pub struct Archiver {
    pub(super) set: Arc<ArchiveSet>,
    index: usize,
    inventory: Inventory,
    /// The incarnation and the epoch of the latest pass.
    last_epoch: Option<(IncarnationId, u64)>,
    pass_count: u64,
    /// Another writer has extended the archive since this one last did.
    pub(super) is_standby: bool,
    /// Another archive may have a state below this one's first.
    lacks_earlier_state: bool,
    /// No state from this height on is copied, since the source's is unusable.
    pub(super) skipped_snapshot_height: u64,
    /// The scrubber continues above this height. `None` before its first object.
    scrubbed_height: Option<u64>,
    scrub_time: Instant,
}

/// What the steps of one pass share.
pub(super) struct Pass<'a> {
    pub set: &'a ArchiveSet,
    pub member: &'a Member,
    pub log: &'a LogReader,
    pub reader: ArchiveReader<'a>,
    pub held: Heights,
    pub stored: Heights,
    pub checked: Heights,
    /// An expiry has deleted the blocks up to this height, so they are not written again.
    pub expired_height: u64,
    /// The blocks up to this height expire soon.
    pub due_height: u64,
}

impl Archiver {
    pub(super) fn new(set: Arc<ArchiveSet>, index: usize) -> Self {
        Self {
            set,
            index,
            inventory: Inventory::default(),
            last_epoch: None,
            pass_count: 0,
            is_standby: false,
            lacks_earlier_state: false,
            skipped_snapshot_height: u64::MAX,
            scrubbed_height: None,
            scrub_time: Instant::now(),
        }
    }

    fn get_member(&self) -> &Member {
        &self.set.members[self.index]
    }

    pub fn is_writer(&self) -> bool {
        self.get_member().is_written
    }

    /// Returns how long to wait after a pass without progress.
    pub fn get_pause(&self) -> Duration {
        let is_unreachable = self.get_member().state.lock().failures.contains_key(&Condition::Unreachable);
        self.set.settings.get_poll_interval().min(if is_unreachable {
            MAX_RETRY_PAUSE
        } else {
            Duration::MAX
        })
    }

    /// Does a bounded amount of work, and returns whether it has made progress, so that more may be waiting. Failures become
    /// the archive's conditions. A writer also calls `write_state`, which may archive a snapshot.
    pub fn run_pass(
        &mut self,
        log: &LogReader,
        write_state: impl FnOnce(&Archive, &ArchiveReader) -> Result<()>,
    ) -> bool {
        let mut errors = Vec::new();
        let result = self.run_steps(log, write_state, &mut errors);
        let mut state = self.get_member().state.lock();
        match &result {
            Ok(_) => {}
            // The blocks were there at the last listing.
            Err(ArchiveError::Unavailable { .. }) => state.checked.clear(),
            Err(_) => *state = MemberState::default(),
        }
        let has_progress = result.unwrap_or_else(|error| {
            errors.push(error);
            false
        });
        let failures =
            errors.iter().filter_map(|error| Some((Condition::from_error(error)?, error.to_string())));
        state.failures = BTreeMap::from_iter(failures);
        has_progress
    }

    /// An error is returned if the archive cannot be listed. Those of the other steps go to `errors`.
    fn run_steps(
        &mut self,
        log: &LogReader,
        write_state: impl FnOnce(&Archive, &ArchiveReader) -> Result<()>,
        errors: &mut Vec<ArchiveError>,
    ) -> Result<bool> {
        let (set, epochs) = (self.set.clone(), log.get_epochs());
        let member = &set.members[self.index];
        let was_open = member.state.lock().archive.is_some();
        let archive = member.open_archive(&set, &epochs)?;
        let epoch = (epochs.get_incarnation(), epochs.get_latest().epoch);
        let last_epoch = self.last_epoch.replace(epoch);
        if !was_open || last_epoch.is_some_and(|(incarnation, _)| incarnation != epoch.0) {
            self.inventory = Inventory::default();
        }
        member.state.lock().has_links.take_if(|_| last_epoch != Some(epoch));
        self.pass_count += 1;

        let get_last_height = |stored: &Heights| stored.last().map(|heights| *heights.end());
        let previous_height = member.state.lock().stored.as_ref().map(get_last_height);
        let pass = self.begin_pass(&set, log, &archive, &epochs)?;
        self.is_standby |= previous_height.is_some_and(|height| height < get_last_height(&pass.stored));
        if log.get_fork_height().is_some() {
            return Ok(false);
        }
        pass.compare_with_log()?;
        if member.find_foreign_defect().is_none() {
            errors.extend(self.check_links(&pass).err());
            errors.extend(pass.retry_defect(self.pass_count).err());
            // No object may precede its links.
            if member.is_written && member.state.lock().has_links == Some(true) {
                errors.extend(self.write_objects(&pass).err());
                errors.extend(pass.copy_objects().err());
                errors.extend(write_state(&archive, &pass.reader).err());
                if self.lacks_earlier_state || self.pass_count.is_multiple_of(RARE_CHECK_PASS_COUNT) {
                    errors.extend(
                        self.copy_earlier_state(&pass)
                            .map(|has_more| self.lacks_earlier_state = has_more)
                            .err(),
                    );
                }
                errors.extend(self.scrub_objects(&pass).err());
            }
            errors.extend(pass.read_back_due_objects().err());
        }
        if !member.record.has_changes() {
            return Ok(false);
        }
        let next = self.begin_pass(&set, log, &archive, &epochs)?;
        Ok((next.stored, next.checked) != (pass.stored, pass.checked))
    }

    /// Lists the archive, and publishes the result.
    fn begin_pass<'a>(
        &mut self,
        set: &'a ArchiveSet,
        log: &'a LogReader,
        archive: &'a Archive,
        epochs: &EpochChain,
    ) -> Result<Pass<'a>> {
        let (member, reader) = (&set.members[self.index], ArchiveReader::new(archive, epochs.clone())?);
        self.inventory.update(
            &archive.store,
            &reader.catalog,
            epochs.get_lineage(),
            &member.record,
            log.get_expired_height(),
        )?;
        let expired_height = if member.is_written { archive.read_expired_height()? } else { 0 };
        archive.check_descriptor()?;
        let (stored, checked) = (self.inventory.list_stored_heights(), self.inventory.list_checked_heights());
        let is_own = member.find_foreign_defect().is_none();
        let mut state = member.state.lock();
        state.stored = is_own.then(|| stored.clone());
        state.checked = if is_own { checked.clone() } else { Vec::new() };
        drop(state);
        let held = Vec::from_iter(log.get_ranges().iter().map(HeldRange::get_heights));
        let due_height = set.settings.retention.map_or(0, |retention| find_due_height(log, retention));
        Ok(Pass { set, member, log, reader, held, stored, checked, expired_height, due_height })
    }

    fn check_links(&self, pass: &Pass) -> Result<()> {
        if pass.member.state.lock().has_links == Some(true)
            && !self.pass_count.is_multiple_of(RARE_CHECK_PASS_COUNT)
        {
            return Ok(());
        }
        let (archive, epochs) = (pass.reader.archive, &pass.reader.epochs);
        let written = if pass.member.is_written { archive.write_links(epochs) } else { Ok(()) };
        let read = archive.read_back_links(epochs);
        pass.member.state.lock().has_links = match read {
            Err(ArchiveError::Unavailable { .. }) => None,
            _ => Some(read.is_ok()),
        };
        written.and(read)
    }

    /// Verifies the objects in turn, and pauses for the settings' period after the last.
    fn scrub_objects(&mut self, pass: &Pass) -> Result<()> {
        let (settings, store) = (&pass.set.settings, &pass.reader.archive.store);
        let (now, final_height) = (Instant::now(), pass.log.get_final_height());
        self.scrub_time = self.scrub_time.max(now.checked_sub(settings.get_poll_interval()).unwrap_or(now));
        while self.scrub_time <= now {
            // A node that restarts more often than a round takes would otherwise never reach the later objects.
            let height =
                *self.scrubbed_height.get_or_insert(RandomState::new().hash_one(0) % (final_height + 1));
            let Some(name) = pass.select_objects(vec![height + 1..=final_height], 1)?.pop() else {
                (self.scrubbed_height, self.scrub_time) = (Some(0), now + settings.get_period());
                break;
            };
            let start_bytes = store.get_request_counts().read_bytes;
            pass.member.verify_object(&pass.reader, Some(pass.log), &name)?;
            let byte_count = store.get_request_counts().read_bytes - start_bytes + SCRUB_OVERHEAD_BYTES;
            self.scrub_time += Duration::from_micros(byte_count * 1_000_000 / SCRUB_BYTES_PER_SECOND);
            self.scrubbed_height = Some(name.next_height - 1);
        }
        Ok(())
    }
}

fn find_due_height(log: &LogReader, retention: Duration) -> u64 {
    let (head, age) = (log.get_final_header(), retention - retention / READ_BACK_LEAD_DIVISOR);
    let due_us = head.timestamp_us.saturating_sub(age.as_micros().try_into().unwrap_or(u64::MAX));
    // The log's own damage is reported elsewhere.
    log.find_height_by_time(due_us).map_or(0, |height| height.map_or(head.height, |height| height - 1))
}

impl Pass<'_> {
    /// Returns up to `max_count` stored objects with the lowest of `heights`. None ends above the log.
    fn select_objects(&self, heights: Heights, max_count: usize) -> Result<Vec<ObjectName>> {
        let heights = intersect_heights(&heights, &self.stored);
        let (catalog, final_height) = (&self.reader.catalog, self.log.get_final_height());
        self.member.select_objects(catalog, heights, final_height, max_count)
    }

    /// Notices an archive of another log long before a block is due.
    fn compare_with_log(&self) -> Result<()> {
        let Some(common) = intersect_heights(&self.held, &self.stored).pop() else { return Ok(()) };
        let mut names = self.reader.catalog.find_by_height(*common.end())?;
        // Those may end above the log.
        if let Some(first) = names.first() {
            names.extend(self.reader.catalog.find_by_height(first.range.first_height - 1)?);
        }
        for name in names.iter().filter(|name| is_candidate(name, &self.member.record)) {
            if self.log.read_block_hash(name.range.last_height).is_ok_and(|hash| hash != name.last_hash) {
                self.member.verify_object(&self.reader, Some(self.log), name)?;
            }
        }
        Ok(())
    }

    /// Verifies one of the damaged objects that no other replaces, since a writer may have repaired it.
    fn retry_defect(&self, pass_count: u64) -> Result<()> {
        let defects = self.member.list_unreplaced_defects(&self.stored);
        let Some(index) = (pass_count as usize).checked_rem(defects.len()) else { return Ok(()) };
        self.member.verify_object(&self.reader, Some(self.log), &defects[index].0).map(drop)
    }

    fn read_back_due_objects(&self) -> Result<()> {
        let unchecked = subtract_ranges(
            self.held.clone(),
            self.checked.iter().cloned().chain([self.due_height + 1..=u64::MAX]),
        );
        self.verify_objects(self.take_batch(&self.select_objects(unchecked, MAX_BATCH_LENGTH)?))
    }

    /// Returns whether one step has enough work. A pass lists the archive twice, so it takes many small objects at once.
    pub fn is_batch_full(&self, ranges: impl ExactSizeIterator<Item = HeldRange>) -> bool {
        let length = ranges.len();
        let byte_count = ranges.map(|range| range.estimate_sealed_bytes()).fold(0, u64::saturating_add);
        length >= MAX_BATCH_LENGTH
            || (length >= 2 * self.set.settings.thread_count.get() && byte_count >= MIN_BATCH_BYTES)
    }

    pub fn take_batch<'n>(&self, names: &'n [ObjectName]) -> &'n [ObjectName] {
        let is_full = |length: &usize| self.is_batch_full(names[..*length].iter().map(|name| name.range));
        &names[..(0..names.len()).find(is_full).unwrap_or(names.len())]
    }

    /// Records only the objects that are due.
    pub fn verify_objects(&self, names: &[ObjectName]) -> Result<()> {
        self.run_in_parallel(names, |name| {
            let is_due = name.range.first_height <= self.due_height
                && !intersect_heights(&self.held, &[name.range.get_heights()]).is_empty();
            match is_due {
                true => self.member.read_back_object(&self.reader, Some(self.log), name).map(drop),
                false => self.member.verify_object(&self.reader, Some(self.log), name).map(drop),
            }
        })
    }

    /// Runs `work` on every item, and returns the first error.
    pub fn run_in_parallel<T: Sync>(
        &self,
        items: &[T],
        work: impl Fn(&T) -> Result<()> + Sync,
    ) -> Result<()> {
        let results: Vec<_> = self.member.pool.install(|| items.par_iter().map(&work).collect());
        results.into_iter().collect()
    }
}

impl Member {
    /// Returns up to `max_count` objects of `catalog` that hold the lowest of `heights` and end by `max_height`.
    pub(super) fn select_objects(
        &self,
        catalog: &Catalog,
        heights: Heights,
        max_height: u64,
        max_count: usize,
    ) -> Result<Vec<ObjectName>> {
        let (mut names, mut covered_height) = (Vec::new(), 0);
        for (first_height, last_height) in heights.into_iter().map(RangeInclusive::into_inner) {
            while names.len() < max_count && covered_height < last_height {
                let height = first_height.max(covered_height + 1);
                let mut candidates = catalog.find_by_height(height)?;
                candidates
                    .retain(|name| name.range.last_height <= max_height && is_candidate(name, &self.record));
                let best = candidates.into_iter().max_by_key(|name| name.next_height);
                let Some(name) = best.filter(|name| name.next_height > height) else { break };
                covered_height = name.next_height - 1;
                names.push(name);
            }
        }
        Ok(names)
    }
}
