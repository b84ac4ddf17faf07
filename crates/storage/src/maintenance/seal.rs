//! Moves final blocks from the journal to segments, and recycles the journal files.

use super::Context;
use crate::catalog::HeldRange;
use crate::chain::ChainEntry;
use crate::error::Result;
use crate::manifest::Manifest;
use crate::segment::SegmentWriter;

const STEP_BYTES: usize = 1 << 20;
/// Each is a few kilobytes in the manifest. Older ones only lose their header until the backfill.
const MAX_CHECKPOINTS: usize = 16;

pub(super) struct Sealer {
    writer: SegmentWriter,
    /// The final entries up to this height are in a segment, in `writer`, or have no block.
    handled_height: u64,
    interval_us: u64,
    segment_bytes: u64,
}

impl Sealer {
    pub fn new(context: &Context) -> Self {
        // Every node sees the same blocks. With equal limits, all would sync a segment at
        // the same moment, and slow a quorum of the votes.
        let mean_us = u64::try_from(context.config.seal_interval.as_micros()).unwrap_or(u64::MAX / 2);
        let max_bytes = context.config.segment_bytes;
        Self {
            segment_bytes: max_bytes - context.config.seed[1] % (max_bytes / 8 * 3 + 1),
            writer: context.create_segment_writer("seal"),
            handled_height: context.reader.get_sealed_until().height,
            interval_us: mean_us / 4 * 3 + context.config.seed[0] % (mean_us / 2 + 1),
        }
    }

    pub fn get_open_range(&self) -> Option<HeldRange> {
        self.writer.get_open_range()
    }

    /// Returns whether more blocks are waiting.
    pub fn run_step(&mut self, context: &mut Context) -> Result<bool> {
        self.run_and_publish(context, Self::add_blocks)
    }

    pub fn finish_segment(&mut self, context: &mut Context) -> Result<()> {
        self.run_and_publish(context, |sealer, _| sealer.writer.finish_segment())
    }

    fn run_and_publish<T>(
        &mut self,
        context: &mut Context,
        work: impl FnOnce(&mut Self, &Context) -> Result<T>,
    ) -> Result<T> {
        let result = work(self, context);
        let finished_ranges = self.writer.take_finished_ranges();
        if !finished_ranges.is_empty() {
            context.log.replace_segments(&[], &finished_ranges);
        }
        if result.is_err() {
            *self = Self::new(context);
        }
        let value = result?;
        let open_height = self.get_open_range().map_or(u64::MAX, |range| range.first_height - 1);
        retire_journal(context, self.handled_height.min(open_height))?;
        Ok(value)
    }

    fn add_blocks(&mut self, context: &Context) -> Result<bool> {
        let mut byte_count = 0;
        while byte_count < STEP_BYTES {
            let Some((entry, is_sealed)) = self.find_next_entry(context) else { return Ok(false) };
            let queued = context.log.seal_queue.lock().take_block(entry.header.height, entry.hash);
            if entry.source.is_none()
                || (is_sealed && context.check_sealed_block(entry.header.height, entry.hash)?)
            {
                self.writer.finish_segment()?;
            } else {
                let read_block =
                    || context.reader.read_block(entry.header.height).map(|block| block.as_ref().into());
                match queued.map_or_else(read_block, Ok) {
                    // The entry has lost its source now. A backfill will replace the block.
                    Err(error) if error.is_damage() => continue,
                    result => {
                        let block = result?;
                        byte_count += block.as_bytes().len();
                        let is_certified = entry.certificate.is_some();
                        self.writer.add_block(block, entry.certificate)?;
                        if is_certified && self.is_segment_due(context) {
                            self.writer.finish_segment()?;
                        }
                    }
                }
            }
            self.handled_height = entry.header.height;
        }
        Ok(true)
    }

    /// Returns the next durable final entry, and whether a segment holds its block already.
    fn find_next_entry(&self, context: &Context) -> Option<(ChainEntry, bool)> {
        let state = context.log.state.read();
        let entry = state.chain.iter_final_from(|header| header.height > self.handled_height).next()?;
        let height = entry.header.height;
        (height <= state.durable_height)
            .then(|| (entry.clone(), state.catalog.find_segment(height).is_some()))
    }

    fn is_segment_due(&self, context: &Context) -> bool {
        // Lookups scan the unsealed blocks up to this height, so those are sealed at once.
        let restored_height = context.log.state.read().restored_height;
        self.get_open_range().is_some_and(|range| {
            range.get_heights().contains(&restored_height)
                || range.estimate_sealed_bytes() >= self.segment_bytes
                || range.last_timestamp_us - range.first_timestamp_us >= self.interval_us
        })
    }
}

/// Moves the start of the journal to the last certified entry at or below `stored_height`, up to
/// which segments hold every block that the journal has.
fn retire_journal(context: &mut Context, stored_height: u64) -> Result<()> {
    let mut manifest = context.manifest.clone();
    let state = context.log.state.read();
    let entries =
        state.chain.iter_final_from(|_| true).take_while(|entry| entry.header.height <= stored_height);
    let certified: Vec<_> = entries.filter(|entry| entry.certificate.is_some()).collect();
    manifest.sealed = certified.last().and_then(|entry| entry.to_certified_header()).or(manifest.sealed);
    let without_block = certified.iter().filter(|entry| entry.source.is_none());
    manifest.checkpoints.extend(without_block.filter_map(|entry| entry.to_certified_header()));
    drop(state);
    manifest.checkpoints.drain(..manifest.checkpoints.len().saturating_sub(MAX_CHECKPOINTS));

    let sealed_height = manifest.sealed.as_ref().map_or(0, |sealed| sealed.header.height);
    let (first_sequence, durable_sequence) = context.journal_files.find_needed_sequences(sealed_height);
    if manifest.sealed == context.manifest.sealed
        && first_sequence <= manifest.first_sequence
        && durable_sequence == manifest.durable_sequence
    {
        return Ok(());
    }
    context.write_manifest(Manifest { first_sequence, durable_sequence, ..manifest })?;
    let mut state = context.log.state.write();
    state.checkpoints.clone_from(&context.manifest.checkpoints);
    let _sealed_entries = state.chain.advance_sealed(sealed_height);
    drop(state);
    context.journal_files.recycle_files(first_sequence)
}
