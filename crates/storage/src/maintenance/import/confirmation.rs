//! Compares stored blocks with hashes of the certified log, so that the log never joins two histories.
//!
//! A mismatch with a block that this node finalized is a fork, and changes no block. An imported block that
//! mismatches is set aside, and fetched again. Neither is deleted: it may be the only copy of acknowledged payments.

use std::ops::RangeInclusive;
use std::time::Duration;

use attestlog_types::{Hash, Header};

use crate::catalog::Segment;
use crate::error::{Result, StorageError};
use crate::log::UnconfirmedBlock;
use crate::maintenance::{Context, Maintenance};

const REPLACED_SUFFIX: &str = ".replaced";
/// Bounds one call of `maintain_unconfirmed_blocks`, during which nothing is sealed.
const MAX_REMOVED_SEGMENTS: usize = 16;

impl Maintenance {
    /// Precedes the imports of a state sync to `target`. It sets aside what an earlier attempt imported from another
    /// log, and fails if `target` contradicts a final block.
    pub fn check_sync_target(&self, target: &Header) -> Result<()> {
        let context = &self.tasks.lock().context;
        for header in [target, &self.reader.get_final_header()] {
            context.apply_certified_hash(header.height, header.compute_hash())?;
            context.set_aside_unlinked_child(header)?;
        }
        Ok(())
    }

    /// Precedes the checkpoint of `target`, and hides the blocks that it will leave below a gap. `confirmed_hash` is
    /// that of a block that is known to be an ancestor of `target`.
    pub fn hide_unlinked_blocks(&self, target: &Header, confirmed_hash: Option<Hash>) -> Result<()> {
        let context = &self.tasks.lock().context;
        let (tip, ranges) = (self.reader.get_final_header(), self.reader.get_ranges_up_to(target));
        let is_below_gap = |height: &u64| {
            (1..target.height).contains(height)
                && !ranges.iter().any(|range| range.get_heights().contains(&(height + 1)))
        };
        let imported_ends =
            ranges.iter().map(|range| range.last_height).filter(|height| *height > tip.height);
        let mut blocks = Vec::new();
        for height in std::iter::once(tip.height).chain(imported_ends).filter(is_below_gap) {
            let was_final = height == tip.height;
            let hash = if was_final { tip } else { self.reader.read_header(height)? }.compute_hash();
            blocks.extend((Some(hash) != confirmed_hash).then_some(UnconfirmedBlock {
                height,
                hash,
                was_final,
            }));
        }
        context.log.update_unconfirmed_list(|list| list.blocks.extend(blocks))
    }

    /// States that the certified log has the block with `hash` at `height`. Fails if that proves a fork.
    pub fn apply_certified_hash(&self, height: u64, hash: Hash) -> Result<()> {
        self.tasks.lock().context.apply_certified_hash(height, hash)
    }

    /// Durably records that this log has no block with a timestamp in `times_us`, and that another log may have.
    pub fn add_replaced_times(&self, times_us: impl IntoIterator<Item = RangeInclusive<u64>>) -> Result<()> {
        self.reader.log.update_replaced_times(|times| times.add_times(times_us))
    }

    /// Records a recovery at `now_us` that continues from the block of `kept_us`. The first instant misses the pause if a
    /// node with later blocks returns in time, and the second if this machine's clock is wrong.
    pub fn record_recovery(&self, kept_us: u64, now_us: u64) -> Result<()> {
        self.add_replaced_times([kept_us + 1, now_us.max(kept_us + 1)].map(|time_us| time_us..=time_us))
    }

    /// Makes a fork survive restarts.
    pub fn store_fork(&self, height: u64) -> Result<()> {
        self.tasks.lock().context.log.update_unconfirmed_list(|list| list.fork_height = Some(height))
    }

    /// Confirms the hidden blocks if the log holds their child, and removes those that have expired.
    pub fn maintain_unconfirmed_blocks(&self) -> Result<()> {
        let state = self.reader.log.state.read();
        if state.is_unconfirmed_list_stored && state.unconfirmed.blocks.is_empty() {
            return Ok(());
        }
        drop(state);
        let context = &self.tasks.lock().context;
        context.log.update_unconfirmed_list(|_| {})?;
        let Some((height, _)) = self.reader.get_unconfirmed_block() else { return Ok(()) };
        match self.reader.read_header(height + 1) {
            Ok(child) => context.apply_certified_hash(height, child.parent_hash),
            Err(_) => context.remove_expired_hidden_segments(),
        }
    }
}

impl Context {
    pub(super) fn apply_certified_hash(&self, height: u64, hash: Hash) -> Result<()> {
        let state = self.log.state.read();
        let unconfirmed = state.unconfirmed.blocks.last().copied().filter(|block| block.height == height);
        let sealed = Some(state.chain.get_sealed()).filter(|entry| entry.header.height == height);
        let final_hash = state.chain.find_final(height).or(sealed).map(|entry| entry.hash);
        let hidden_segment = state.catalog.get_hidden_segments().last().copied();
        drop(state);
        match (unconfirmed, final_hash) {
            (Some(block), _) if block.hash == hash => {
                self.log.update_unconfirmed_list(|list| list.blocks.retain(|other| *other != block))
            }
            (Some(block), _) if block.was_final => {
                self.log.update_unconfirmed_list(|list| list.fork_height = Some(height))?;
                Err(self.report_fork(height, block.hash, hash))
            }
            (Some(block), _) => {
                if let Some(segment) = hidden_segment.filter(|segment| segment.range.last_height == height) {
                    self.set_aside_segment(segment)?;
                }
                self.hide_blocks_below(height, Some(block))
            }
            (None, Some(own_hash)) if own_hash != hash => Err(self.report_fork(height, own_hash, hash)),
            (None, _) => self.check_sealed_block(height, hash).map(drop),
        }
    }

    /// Returns whether a segment holds the certified block with `hash`. A segment with another block is set aside.
    pub(in crate::maintenance) fn check_sealed_block(&self, height: u64, hash: Hash) -> Result<bool> {
        let (segment, header) = match self.log.read_sealed_header(height) {
            Ok(Some(found)) => found,
            Ok(None) => return Ok(false),
            // The repair turns the block into a gap, whose backfill compares the block below.
            Err(error) if error.is_damage() => return Ok(true),
            Err(error) => return Err(error),
        };
        let is_match = header.compute_hash() == hash;
        if !is_match {
            let state = self.log.state.read();
            let was_backfilled =
                height < state.chain.get_tip().header.height && state.chain.find_final(height).is_none();
            drop(state);
            if was_backfilled {
                self.hide_blocks_below(segment.range.first_height, None)?;
            }
            self.set_aside_segment(segment)?;
        }
        Ok(is_match)
    }

    /// Sets aside the segment above the certified `header` and the final height, if it descends from another block.
    pub(super) fn set_aside_unlinked_child(&self, header: &Header) -> Result<()> {
        if header.height >= self.reader.get_final_height()
            && let Some((segment, child)) = self.log.read_sealed_header(header.height + 1)?
            && child.parent_hash != header.compute_hash()
        {
            self.set_aside_segment(segment)?;
        }
        Ok(())
    }

    /// The ancestors of a replaced block at `height` may be replaced too. They take the place of `refuted` in the list.
    fn hide_blocks_below(&self, height: u64, refuted: Option<UnconfirmedBlock>) -> Result<()> {
        let segment = self.log.state.read().catalog.find_stored_segment_below(height);
        let read_last_block = |segment: Segment| {
            let height = segment.range.last_height;
            let hash = match self.log.read_segment_header(segment, height) {
                Err(error) if error.is_damage() => Hash::ZERO,
                result => result?.compute_hash(),
            };
            Ok::<_, StorageError>(UnconfirmedBlock { height, hash, was_final: false })
        };
        let block = segment.map(read_last_block).transpose()?;
        self.log.update_unconfirmed_list(|list| {
            list.blocks.retain(|other| Some(*other) != refuted);
            let hidden_height = list.blocks.last().map_or(0, |last| last.height);
            list.blocks.extend(block.filter(|block| block.height > hidden_height));
        })
    }

    fn set_aside_segment(&self, segment: Segment) -> Result<()> {
        let (directory, name) = (&self.log.segment_directory, segment.range.format_file_name());
        let new_name = format!("{name}{REPLACED_SUFFIX}");
        directory.rename_file(&name, &new_name)?;
        self.log.replace_segments(&[segment], &[]);
        self.log.state.write().replaced_segment_count += 1;
        tracing::error!(
            "the certified log has other blocks at heights {} to {}; the stored ones are now in {}",
            segment.range.first_height,
            segment.range.last_height,
            directory.path.join(new_name).display()
        );
        directory.sync()
    }

    fn report_fork(&self, height: u64, own_hash: Hash, certified_hash: Hash) -> StorageError {
        self.reader.record_fork(height);
        StorageError::InvalidArgument(format!(
            "the certified log has block {certified_hash} at height {height}, but this node finalized {own_hash}"
        ))
    }

    /// The pruner does not see hidden segments, and peers that have pruned their heights cannot confirm them. An
    /// archive takes only confirmed blocks, so a node with one keeps them.
    fn remove_expired_hidden_segments(&self) -> Result<()> {
        let retention = self.config.retention.as_ref();
        let Some(retention) = retention.filter(|it| it.archive_directory.is_none()) else { return Ok(()) };
        let state = self.log.state.read();
        if state.chain.get_sealed().header.height <= state.catalog.get_hidden_height() {
            return Ok(());
        }
        let (hidden, tip) = (state.catalog.get_hidden_segments(), state.chain.get_tip().header);
        let is_expired = |segment: &&Segment| {
            Duration::from_micros(tip.timestamp_us.saturating_sub(segment.range.last_timestamp_us))
                > retention.max_age
        };
        let expired: Vec<_> =
            hidden.iter().take_while(is_expired).take(MAX_REMOVED_SEGMENTS).copied().collect();
        let is_empty = hidden.is_empty();
        drop(state);
        if is_empty {
            self.log.segment_directory.sync()?;
            return self.log.update_unconfirmed_list(|list| list.blocks.clear());
        }
        for segment in expired {
            self.log.segment_directory.remove_file(&segment.range.format_file_name())?;
            self.log.replace_segments(&[segment], &[]);
        }
        Ok(())
    }
}
