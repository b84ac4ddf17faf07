//! Writes what an archive lacks, from the log or from another archive. New blocks, gaps and damaged objects are one case.

use std::ops::RangeInclusive;

use attestlog_storage::{HeldRange, LogReader};
use attestlog_types::holdings::subtract_ranges;
use parking_lot::Mutex;

use super::Heights;
use super::archiver::{Archiver, MAX_BATCH_LENGTH, Pass};
use crate::error::Result;
use crate::name::ObjectName;
use crate::object::encode_object;
use crate::reader::ArchiveReader;

/// A standby leaves an object to the other writer for this many poll intervals, so that few are stored twice.
const STANDBY_POLL_COUNT: u32 = 4;
/// Far above `ObjectLimits::byte_count` and one span.
const MAX_OBJECT_BYTES: u64 = 2 << 30;

impl Archiver {
    pub(super) fn write_objects(&mut self, pass: &Pass) -> Result<()> {
        let delay = pass.set.settings.get_poll_interval() * STANDBY_POLL_COUNT * u32::from(self.is_standby);
        let max_timestamp_us =
            pass.log.get_final_header().timestamp_us.saturating_sub(delay.as_micros() as u64);
        let mut ranges = pass.plan_objects()?;
        ranges.retain(|range| range.last_timestamp_us <= max_timestamp_us);
        self.is_standby &= ranges.is_empty();
        // Objects are encoded in parallel, and the first of a day names its prefix.
        let incarnations = Vec::from_iter(pass.reader.epochs.get_lineage().iter_incarnations());
        let mut catalog = pass.reader.catalog.copy_days();
        for (range, incarnation) in
            ranges.iter().flat_map(|range| incarnations.iter().map(move |id| (range, id)))
        {
            catalog.assign_prefix(*incarnation, range);
        }
        let catalog = Mutex::new(catalog);
        pass.run_in_parallel(&ranges, |range| {
            let limits = &pass.set.settings.limits;
            let (mut name, bytes) = encode_object(pass.log, range.first_height, range.last_height, limits)?;
            name.day = Some(catalog.lock().assign_prefix(name.incarnation, &name.range));
            pass.store_object(&name, bytes)
        })
    }
}

impl Pass<'_> {
    fn store_object(&self, name: &ObjectName, bytes: Vec<bytes::Bytes>) -> Result<()> {
        self.reader.archive.store.write_object(&name.format_path(), bytes)?;
        self.member.record.mark_changed(name);
        self.verify_objects(&[*name])
    }

    fn list_lacked_heights(&self, heights: Heights) -> Heights {
        subtract_ranges(heights, self.stored.iter().cloned().chain([0..=self.expired_height]))
    }

    /// Returns the next objects to write from the log. The newest blocks wait for the end of their object.
    fn plan_objects(&self) -> Result<Vec<HeldRange>> {
        let (log, limits, mut ranges) = (self.log, &self.set.settings.limits, Vec::new());
        let head_height = self.held.last().map_or(0, |heights| *heights.end());
        let lacked = self.list_lacked_heights(self.list_writable_heights()?);
        for (first_height, last_height) in lacked.into_iter().map(RangeInclusive::into_inner) {
            let (mut next, mut open_range) = (Some(log.read_header(first_height)?), None);
            while let Some(header) = next {
                next =
                    (header.height < last_height).then(|| log.read_header(header.height + 1)).transpose()?;
                let block_range = HeldRange::from_header(&header);
                open_range.get_or_insert(block_range).extend_to(&block_range);
                if limits.is_object_end(&header, next.as_ref())
                    || (next.is_none() && last_height < head_height)
                {
                    ranges.extend(open_range.take());
                    if self.is_batch_full(ranges.iter().copied()) {
                        return Ok(ranges);
                    }
                }
            }
        }
        Ok(ranges)
    }

    /// Copies objects with the blocks that this archive lacks and the log cannot supply. They keep their names.
    pub(super) fn copy_objects(&self) -> Result<()> {
        let final_height = self.log.get_final_height();
        for source in self.set.members.iter().filter(|other| !std::ptr::eq(*other, self.member)) {
            let lacked = self.list_lacked_heights(source.state.lock().stored.clone().unwrap_or_default());
            let lacked = subtract_ranges(
                lacked,
                self.list_writable_heights()?.into_iter().chain([final_height + 1..=u64::MAX]),
            );
            let Some(archive) = source.get_usable_archive().ok().filter(|_| !lacked.is_empty()) else {
                continue;
            };
            // The source's failures are conditions of the source.
            let Ok(reader) = ArchiveReader::new(&archive, self.reader.epochs.clone()) else { continue };
            let names = source.select_objects(&reader.catalog, lacked, final_height, MAX_BATCH_LENGTH);
            self.run_in_parallel(self.take_batch(&names.unwrap_or_default()), |name| {
                let read_object = || archive.store.read_object(&name.format_path(), MAX_OBJECT_BYTES).ok();
                let intact = source.verify_object(&reader, Some(self.log), name).ok().flatten();
                intact
                    .and_then(|_| read_object())
                    .map_or(Ok(()), |bytes| self.store_object(name, vec![bytes]))
            })?;
        }
        Ok(())
    }

    /// Returns the held heights that a certificate follows, with which an object must end.
    fn list_writable_heights(&self) -> Result<Heights> {
        self.held.iter().map(|run| Ok(*run.start()..=find_last_certified_height(self.log, run)?)).collect()
    }
}

/// Returns 0 if `run` has no certificate.
fn find_last_certified_height(log: &LogReader, run: &RangeInclusive<u64>) -> Result<u64> {
    for height in run.clone().rev() {
        if log.read_certificate(height)?.is_some() {
            return Ok(height);
        }
    }
    Ok(0)
}
