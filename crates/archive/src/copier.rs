//! Adds the blocks of a log on disk that an archive lacks, on the current rayon pool. A copy that was killed continues
//! after its last object.

use std::ops::RangeInclusive;

use attestlog_storage::{LogReader, StorageError};
use attestlog_types::VerifyError;
use attestlog_types::epoch::EpochChain;
use attestlog_types::holdings::{count_heights, subtract_ranges};
use rayon::prelude::*;

use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::object::{BlockObject, ObjectLimits, encode_object};
use crate::reader::ArchiveReader;
use crate::writer::ArchiveWriter;

/// Gets the number of finished blocks, and their total.
pub type ReportProgress<'a> = &'a (dyn Fn(u64, u64) + Sync);

/// Bounds the memory, at about 100 MB each.
const MAX_CONCURRENT_OBJECTS: usize = 16;

pub(crate) struct LogCopier<'a> {
    pub archive: &'a Archive,
    pub source: &'a LogReader,
    pub epochs: &'a EpochChain,
    pub limits: ObjectLimits,
    /// Whether the blocks after the last boundary become a tail, because the source will grow.
    pub writes_tail: bool,
    pub skips_damage: bool,
    pub report_progress: ReportProgress<'a>,
}

impl LogCopier<'_> {
    /// Every written object is read back. Returns the heights that it has skipped: damaged ones, and those below a gap that
    /// no certificate proves.
    pub fn copy_blocks(&self) -> Result<Vec<RangeInclusive<u64>>> {
        let held_ranges = self.source.get_ranges().into_iter().map(|range| range.get_heights());
        let held_ranges = subtract_ranges(held_ranges, [1..=self.archive.read_expired_height()?]);
        let mut intact_ranges = held_ranges.clone();
        loop {
            let certified_ranges = intact_ranges.iter().map(|heights| self.cut_at_certificate(heights));
            let result = certified_ranges
                .collect::<Result<Vec<_>>>()
                .and_then(|ranges| self.copy_ranges(&ranges).map(|()| ranges));
            let (error, damaged_heights) = match result {
                Ok(copied_ranges) => return Ok(subtract_ranges(held_ranges, copied_ranges)),
                Err(error @ ArchiveError::Source(StorageError::Damaged { height, last_height, .. })) => {
                    (error, height..=last_height)
                }
                Err(error) => return Err(error),
            };
            let remaining_ranges = subtract_ranges(intact_ranges.clone(), [damaged_heights]);
            if !self.skips_damage || remaining_ranges == intact_ranges {
                return Err(error);
            }
            tracing::error!("copying only the intact blocks: {error}");
            intact_ranges = remaining_ranges;
        }
    }

    /// The result is empty if no block of `heights` has its certificate.
    fn cut_at_certificate(&self, heights: &RangeInclusive<u64>) -> Result<RangeInclusive<u64>> {
        let certificate =
            heights.clone().rev().find_map(|height| self.source.read_certificate(height).transpose());
        Ok(*heights.start()..=certificate.transpose()?.map_or(0, |certificate| certificate.vote.height))
    }

    fn copy_ranges(&self, ranges: &[RangeInclusive<u64>]) -> Result<()> {
        let names = ArchiveReader::new(self.archive, self.epochs.clone())?.list_objects(1..=u64::MAX)?;
        ranges.iter().try_for_each(|heights| self.check_same_log(&names, heights))?;
        let mut writer = ArchiveWriter::new(self.archive, self.source, self.epochs.clone(), self.limits)?;
        let permanent_names = names.iter().filter(|name| !name.is_tail());
        let lacked_ranges = subtract_ranges(
            ranges.to_vec(),
            permanent_names.map(|name| name.range.first_height..=name.next_height - 1),
        );
        let (head_height, total_count) = (self.source.get_final_height(), count_heights(&lacked_ranges));
        let (mut tail_height, mut copied_count) = (head_height + 1, 0);
        let object_count = rayon::current_num_threads().min(MAX_CONCURRENT_OBJECTS);
        for (mut height, last_height) in lacked_ranges.into_iter().map(RangeInclusive::into_inner) {
            while height <= last_height && height < tail_height {
                let mut objects = Vec::new();
                while height <= last_height && objects.len() < object_count {
                    let end_height = writer.find_object_end(height, last_height)?;
                    if end_height.is_none() && self.writes_tail && last_height == head_height {
                        tail_height = height;
                        break;
                    }
                    objects.push(height..=end_height.unwrap_or(last_height));
                    height = end_height.unwrap_or(last_height) + 1;
                }
                self.write_objects(&mut writer, &objects)?;
                copied_count += count_heights(&objects);
                (self.report_progress)(copied_count, total_count);
            }
        }
        match ranges.last().filter(|heights| self.writes_tail && *heights.end() == head_height) {
            Some(heights) => self.replace_tail(&names, heights, tail_height),
            None => Ok(()),
        }
    }

    /// Two logs in one incarnation exist only after a recovery by release 0.3.0 or earlier.
    fn check_same_log(&self, names: &[ObjectName], heights: &RangeInclusive<u64>) -> Result<()> {
        let names = names.iter().filter(|name| heights.contains(&name.range.last_height));
        let Some(name) = names.max_by_key(|name| name.range.last_height) else { return Ok(()) };
        let (height, url) = (name.range.last_height, self.archive.store.format_url(&name.format_path()));
        (self.source.read_header(height)?.compute_hash() == name.last_hash)
            .then_some(())
            .ok_or(ArchiveError::InvalidProof { url, error: VerifyError::NotInLog { height } })
    }

    /// Stores the objects in order, so that a kill leaves no gap.
    fn write_objects(
        &self,
        writer: &mut ArchiveWriter<LogReader>,
        ranges: &[RangeInclusive<u64>],
    ) -> Result<()> {
        let encode_range = |heights: &RangeInclusive<u64>| {
            let (mut objects, mut height) = (Vec::new(), *heights.start());
            while height <= *heights.end() {
                let (name, bytes) = encode_object(self.source, height, *heights.end(), &self.limits)?;
                height = name.next_height;
                objects.push((name, bytes));
            }
            Ok(objects)
        };
        let objects = ranges.par_iter().map(encode_range).collect::<Result<Vec<_>>>()?;
        let names = objects.into_iter().flatten().map(|(name, bytes)| writer.store_object(name, bytes));
        names.collect::<Result<Vec<_>>>()?.par_iter().try_for_each(|name| self.read_back_object(name))
    }

    /// Deletes an object that fails, since the next copy would take its name for the blocks.
    fn read_back_object(&self, name: &ObjectName) -> Result<()> {
        let result = BlockObject::open(self.archive, name)
            .and_then(|object| object.verify_blocks(self.epochs, |_| Ok(())));
        if result.as_ref().is_err_and(ArchiveError::is_damage) {
            self.archive.store.delete_object(&name.format_path())?;
        }
        result
    }

    /// Writes the end of `heights` from `tail_height` on, and deletes those earlier tails among `names` that it covers.
    fn replace_tail(
        &self,
        names: &[ObjectName],
        heights: &RangeInclusive<u64>,
        tail_height: u64,
    ) -> Result<()> {
        let tail_heights = names.iter().filter(|name| name.is_tail()).map(|name| name.range.first_height);
        let first_height = tail_heights.filter(|height| heights.contains(height)).fold(tail_height, u64::min);
        ArchiveWriter::new(self.archive, self.source, self.epochs.clone(), self.limits)?
            .append_with_tail(first_height..=*heights.end())?;
        let (reader, mut height) = (ArchiveReader::new(self.archive, self.epochs.clone())?, tail_height);
        while height <= *heights.end() {
            let is_of_source = |name: &ObjectName| name.range.last_height <= *heights.end();
            height = reader.read_back_matching(self.source, height, is_of_source)?.range.last_height + 1;
        }
        Ok(())
    }
}
