//! Reads consecutive blocks from several objects at once.

use std::ops::RangeInclusive;

use rayon::prelude::*;

use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::object::{BlockObject, CertifiedBlocks};
use crate::reader::ArchiveReader;

/// A batch ends with the object that reaches this many entries, which take about 150 MB once they are decoded.
const BATCH_ENTRY_COUNT: u64 = 3 << 19;
/// An empty block takes the memory of about this many entries.
const ENTRIES_PER_BLOCK: u64 = 8;
const MAX_BATCH_OBJECT_COUNT: usize = 32;

/// The failure of every object that holds the first of `heights`.
#[derive(Debug)]
pub struct UnreadableBlocks {
    /// From the first span that failed to the end of its object.
    pub heights: RangeInclusive<u64>,
    pub error: Box<ArchiveError>,
}

impl ArchiveReader<'_> {
    /// Returns verified spans from the first of `heights` on, in bounded memory and on the current rayon pool. The last may
    /// pass the end of `heights`. The caller links them to each other, and to a hash that it trusts.
    pub fn read_batch(&self, heights: RangeInclusive<u64>) -> Result<Vec<CertifiedBlocks>, UnreadableBlocks> {
        let (first_height, last_height) = heights.into_inner();
        let (mut candidates, mut height, mut entry_count) = (Vec::new(), first_height, 0);
        while height <= last_height
            && entry_count < BATCH_ENTRY_COUNT
            && candidates.len() < MAX_BATCH_OBJECT_COUNT
        {
            let mut names = (self.catalog.find_by_height(height))
                .map_err(|error| UnreadableBlocks { heights: height..=height, error: error.into() })?;
            // An object that only overlaps the height would be read twice.
            names.sort_by_key(|name| name.next_height <= height);
            let range = names.first().map(|name| name.range);
            candidates.push((height, names));
            let Some(range) = range else { break };
            entry_count += (range.end_position - range.first_position)
                .saturating_add((range.last_height - range.first_height).saturating_mul(ENTRIES_PER_BLOCK))
                .min(BATCH_ENTRY_COUNT);
            height = range.last_height + 1;
        }
        let results: Vec<_> =
            candidates.par_iter().map(|(height, names)| self.read_spans(names, *height)).collect();
        let (mut batch, mut height) = (Vec::new(), first_height);
        for result in results {
            let spans = match result {
                Err(error) if batch.is_empty() => return Err(error),
                // The next call reports it.
                result => result.unwrap_or_default(),
            };
            for mut span in spans {
                span.blocks.retain(|block| block.get_height() >= height);
                if height <= last_height
                    && span.blocks.first().is_some_and(|block| block.get_height() == height)
                {
                    height += span.blocks.len() as u64;
                    batch.push(span);
                }
            }
        }
        Ok(batch)
    }

    fn read_spans(
        &self,
        names: &[ObjectName],
        height: u64,
    ) -> Result<Vec<CertifiedBlocks>, UnreadableBlocks> {
        let mut heights = names.first().map_or(height..=height, |name| name.range.get_heights());
        let result = self.try_objects(names, height, |name, object| {
            let mut spans = Vec::new();
            let result = object.verify_blocks(&self.epochs, |span| {
                spans.push(span);
                Ok(())
            });
            let verified_height = spans.last().map_or(0, |span| span.certificate.vote.height);
            if *name == names[0] && heights.contains(&(verified_height + 1)) {
                heights = verified_height + 1..=*heights.end();
            }
            result.map(|()| spans)
        });
        result.map_err(|error| UnreadableBlocks { heights, error: error.into() })
    }

    /// After [`Self::read_batch`] has failed at `height`, returns the later spans that verify in the first object with that
    /// height, and the height at which to continue.
    pub(crate) fn salvage_batch(&self, height: u64) -> Result<(Vec<CertifiedBlocks>, u64)> {
        let Some(name) = self.find_first_object(height)? else { return Ok((Vec::new(), u64::MAX)) };
        if name.range.first_height > height {
            return Ok((Vec::new(), name.range.first_height));
        }
        let next_height =
            if name.next_height > height { name.next_height } else { name.range.last_height + 1 };
        let mut spans =
            match BlockObject::open(self.archive, &name).and_then(|it| it.salvage_blocks(&self.epochs)) {
                Err(error) if error.is_damage() => Vec::new(),
                result => result?,
            };
        spans.iter_mut().for_each(|span| span.blocks.retain(|block| block.get_height() >= height));
        spans.retain(|span| !span.blocks.is_empty());
        let salvaged_height = spans.last().map_or(0, |span| span.certificate.vote.height);
        Ok((spans, next_height.max(salvaged_height + 1)))
    }
}
