//! Reads of the final log.

mod entries;

use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_types::holdings::subtract_ranges;
use attestlog_types::{Block, Certificate, FinalityProof, Hash, Header, TransferId};
use bytes::Bytes;

use crate::catalog::{HeldRange, Segment};
use crate::error::{Result, StorageError};
use crate::file_system::Directory;
use crate::log::Log;
use crate::segment::SectionCursor;
use crate::snapshot::verify_snapshots;

/// Reads final blocks from the journal and the segments. It never waits for a sync.
///
/// A read of a height that is not held fails with [`StorageError::NotHeld`]. A read of damaged data
/// fails with [`StorageError::Damaged`] and marks the heights for repair.
#[derive(Clone)]
pub struct LogReader {
    pub(crate) log: Arc<Log>,
}

/// The block up to which the held log is in segments, and so in the id index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealedUntil {
    pub height: u64,
    pub timestamp_us: u64,
}

impl LogReader {
    pub fn get_final_height(&self) -> u64 {
        self.get_final_header().height
    }

    /// Like [`Self::get_final_height`], but also counts the segments above it, which an archive may have.
    pub fn get_stored_height(&self) -> u64 {
        let state = self.log.state.read();
        let sealed_height = state.catalog.get_ranges().last().map_or(0, |range| range.last_height);
        sealed_height.max(state.chain.get_tip().header.height)
    }

    pub fn get_final_header(&self) -> Header {
        self.log.state.read().chain.get_tip().header
    }

    /// Returns the ranges of final blocks that are held, in ascending order. Height 0 has no block.
    pub fn get_ranges(&self) -> Vec<HeldRange> {
        self.log.state.read().compute_ranges()
    }

    /// Like [`Self::get_ranges`], as if `last_header` were the final one. Above the final height, the ranges
    /// are those imported ahead of a checkpoint.
    pub fn get_ranges_up_to(&self, last_header: &Header) -> Vec<HeldRange> {
        self.log.state.read().compute_ranges_up_to(last_header)
    }

    pub fn get_sealed_until(&self) -> SealedUntil {
        let header = self.log.state.read().chain.get_sealed().header;
        SealedUntil { height: header.height, timestamp_us: header.timestamp_us }
    }

    /// Returns the highest height that retention has removed, or 0.
    pub fn get_pruned_height(&self) -> u64 {
        self.log.state.read().pruned_height
    }

    /// Returns the heights that reads or the scrubber found damaged, and that are not repaired yet.
    pub fn list_damaged_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.log.state.read().list_damaged_ranges()
    }

    /// Returns a message for each background task that cannot proceed.
    pub fn list_maintenance_problems(&self) -> Vec<String> {
        let problems = self.log.maintenance_problems.lock();
        problems.iter().map(|(task, cause)| format!("{task} cannot proceed: {cause}")).collect()
    }

    /// Records the outcome of the latest step of the background `task`, and logs a new `cause`.
    pub fn set_maintenance_problem(&self, task: &'static str, cause: Option<String>) {
        let mut problems = self.log.maintenance_problems.lock();
        match cause {
            Some(cause) if problems.get(task) == Some(&cause) => {}
            Some(cause) => {
                tracing::error!("{task} cannot proceed: {cause}");
                problems.insert(task, cause);
            }
            None => drop(problems.remove(task)),
        }
    }

    /// Returns the block, checked against its header.
    pub fn read_block(&self, height: u64) -> Result<Arc<Block>> {
        match self.read_unsealed_block(height)? {
            Some(block) => Ok(block),
            None => self.read_sealed(height, |segment| self.log.read_sealed_block(segment, height)),
        }
    }

    /// Returns a block that was appended to the journal, if its height is not final.
    pub fn read_unfinalized_block(&self, height: u64, hash: Hash) -> Result<Option<Arc<Block>>> {
        let source =
            self.log.state.read().chain.find_unfinalized(height, hash).and_then(|it| it.source.clone());
        source.map(|source| self.log.read_journal_block(hash, &source)).transpose()
    }

    /// Returns `Block::as_bytes`. For a sealed block this verifies checksums but no hashes.
    pub fn read_block_bytes(&self, height: u64) -> Result<Bytes> {
        match self.read_unsealed_block(height)? {
            Some(block) => Ok(block.as_bytes().clone()),
            None => self.read_sealed(height, |segment| self.log.read_sealed_bytes(segment, height)),
        }
    }

    /// Also works for height 0, and for a checkpoint whose block is not backfilled yet.
    pub fn read_header(&self, height: u64) -> Result<Header> {
        Ok(self.read_header_and_certificate(height)?.0)
    }

    /// Returns the block's own certificate, if it is kept. Sealing keeps about one a second.
    pub fn read_certificate(&self, height: u64) -> Result<Option<Certificate>> {
        Ok(self.read_header_and_certificate(height)?.1)
    }

    /// Returns every kept certificate of `heights`, in ascending order.
    pub fn read_certificates(&self, heights: RangeInclusive<u64>) -> Result<Vec<Certificate>> {
        heights.filter_map(|height| self.read_certificate(height).transpose()).collect()
    }

    /// Returns the header with the nearest certificate at or above it.
    pub fn read_finality_proof(&self, height: u64) -> Result<FinalityProof> {
        let (header, mut certificate) = self.read_header_and_certificate(height)?;
        let mut descendants = Vec::new();
        while certificate.is_none() && height > 0 {
            self.append_uncertified_headers(height + 1 + descendants.len() as u64, &mut descendants)?;
            let descendant;
            (descendant, certificate) =
                self.read_header_and_certificate(height + 1 + descendants.len() as u64)?;
            descendants.push(descendant);
        }
        Ok(FinalityProof { header, descendants, certificate })
    }

    /// Appends the sealed headers from `height` to just before the end of its span or the next known certificate.
    /// Reading each alone would cost more than the rest of a receipt.
    fn append_uncertified_headers(&self, height: u64, headers: &mut Vec<Header>) -> Result<()> {
        let state = self.log.state.read();
        let checkpoint_heights = state.checkpoints.iter().map(|checkpoint| checkpoint.header.height);
        let end_height = checkpoint_heights
            .filter(|it| *it >= height)
            .fold(state.chain.get_sealed().header.height, u64::min);
        let Some(segment) = state.catalog.find_segment(height).filter(|_| height < end_height) else {
            return Ok(());
        };
        drop(state);
        let read_span = || self.log.read_span_headers(segment, |range| range.last_height >= height);
        let Some((_, span)) = self.log.try_segment(segment, read_span)? else { return Ok(()) };
        let is_uncertified =
            |header: &&Header| header.height < end_height && span.find_certificate(header.height).is_none();
        headers.extend(
            span.headers[span.get_index(height)..span.headers.len() - 1].iter().take_while(is_uncertified),
        );
        Ok(())
    }

    /// Returns the height of the block that holds `position`, or `None` if the final log ends before it.
    pub fn find_height_by_position(&self, position: u64) -> Result<Option<u64>> {
        let tip = self.get_final_header();
        if position >= tip.get_end_position() {
            return Ok(None);
        }
        match self.find_first_header(|range| range.end_position > position)? {
            Some(header) if header.first_position <= position => Ok(Some(header.height)),
            header => {
                Err(self.log.state.read().explain_absence(header.map_or(tip.height, |next| next.height - 1)))
            }
        }
    }

    /// Returns the height of the first held block whose timestamp is at least `timestamp_us`.
    pub fn find_height_by_time(&self, timestamp_us: u64) -> Result<Option<u64>> {
        let header = self.find_first_header(|range| range.last_timestamp_us >= timestamp_us)?;
        Ok(header.map(|header| header.height).filter(|height| *height <= self.get_final_height()))
    }

    /// Returns the position of the outcome of `id`, confirmed against the entry.
    ///
    /// The search covers the sealed blocks, and the unsealed ones up to the recovered final height or
    /// a later checkpoint. The ledger has executed all others, and must keep their ids until
    /// [`Self::get_sealed_until`] has passed them. `None` proves absence from the searched blocks: if
    /// `id` is not found and a block that could hold it is missing, the result is an error. That error is a
    /// [permanent absence](Self::is_permanent_absence) only if it is one for every such block.
    pub fn find_id(&self, id: &TransferId) -> Result<Option<u64>> {
        self.search_id(id, &mut Vec::new())
    }

    /// Like [`Self::find_id`]. With an error, `unsearched_heights` are the blocks that could hold `id` and were not searched.
    pub fn search_id(
        &self,
        id: &TransferId,
        unsearched_heights: &mut Vec<RangeInclusive<u64>>,
    ) -> Result<Option<u64>> {
        let window_us = self.log.genesis.get_id_window_us(id);
        'search: loop {
            let plan = self.plan_id_search(&window_us);
            for height in plan.unsealed_heights {
                let block = self
                    .read_block(height)
                    .inspect_err(|_| *unsearched_heights = vec![1..=self.get_final_height()])?;
                let mut entries = block.get_body().get_operations().iter().zip(block.get_results());
                if let Some(index) =
                    entries.position(|(operation, result)| operation.id == *id && result.is_outcome())
                {
                    return Ok(Some(block.get_header().first_position + index as u64));
                }
            }
            let mut errors = Vec::from_iter(plan.gap_error);
            *unsearched_heights = plan.gaps;
            for segment in plan.segments {
                match self.log.try_segment(segment, || self.find_id_in_segment(segment, id)) {
                    Ok(None) => continue 'search,
                    Ok(Some(None)) => {}
                    Ok(Some(position)) => return Ok(position),
                    Err(error) => {
                        unsearched_heights.push(segment.range.get_heights());
                        errors.push(error);
                    }
                }
            }
            return errors
                .into_iter()
                .min_by_key(|error| self.is_permanent_absence(error))
                .map_or(Ok(None), Err);
        }
    }

    /// Lets this many segments stay open, so that scattered reads do not decode their footers again.
    pub fn set_max_open_segments(&self, count: usize) {
        self.log.set_max_open_segments(count);
    }

    /// Counts the segments that this process has set aside. A change invalidates whatever is cached by height.
    pub fn get_replaced_segment_count(&self) -> u64 {
        self.log.state.read().replaced_segment_count
    }

    /// Verifies the checksums of every segment and snapshot. They also cover the id indexes, which
    /// reading the blocks does not touch.
    pub fn verify_checksums(&self) -> Result<()> {
        self.list_checksum_tasks(0).iter().try_for_each(|task| task())
    }

    /// Splits [`Self::verify_checksums`] into tasks that may run in parallel, in order of height. They omit the
    /// segments below `min_height`.
    pub fn list_checksum_tasks(
        &self,
        min_height: u64,
    ) -> Vec<Box<dyn Fn() -> Result<()> + Send + Sync + '_>> {
        let mut tasks: Vec<Box<dyn Fn() -> Result<()> + Send + Sync>> = Vec::new();
        let final_height = self.get_final_height();
        for segment in
            self.log.state.read().catalog.get_segments_from(|range| range.last_height >= min_height)
        {
            let heights = segment.range.first_height..=segment.range.last_height.min(final_height);
            tasks.push(Box::new(move || self.verify_segments(heights.clone(), None)));
        }
        tasks.push(Box::new(|| verify_snapshots(&self.log)));
        tasks.push(Box::new(|| self.verify_epoch_proofs()));
        tasks
    }

    /// A read reports every height of a damaged span, because all of them need repair. For an audit, this
    /// narrows such an error to the first changed height, where that can be told. Other errors pass through.
    pub fn narrow_damage(&self, error: StorageError) -> StorageError {
        let StorageError::Damaged { height, last_height, path, reason } = error else { return error };
        let segment = self.log.state.read().catalog.find_segment(height);
        let file = segment.and_then(|segment| self.log.open_segment(segment).ok());
        let changed_height = file.and_then(|file| file.find_changed_height(height..=last_height));
        let (height, last_height) = changed_height.map_or((height, last_height), |height| (height, height));
        StorageError::Damaged { height, last_height, path, reason }
    }

    /// Verifies each segment that overlaps `heights`, and copies it to `copy_directory` if there is one.
    pub(crate) fn verify_segments(
        &self,
        heights: RangeInclusive<u64>,
        copy_directory: Option<&Directory>,
    ) -> Result<()> {
        let log = &self.log;
        let mut covered_height = heights.start().saturating_sub(1);
        while let Some(segment) = self.find_first_segment(|range| range.last_height > covered_height)
            && segment.range.first_height <= *heights.end()
        {
            let cluster_id = log.genesis.get_cluster_id();
            let open =
                || SectionCursor::open(&log.segment_directory, segment.range, cluster_id, copy_directory);
            if log.try_segment(segment, || open()?.run_to_end())?.is_some() {
                covered_height = segment.range.last_height;
            }
        }
        Ok(())
    }

    fn find_first_segment(&self, predicate: impl Fn(&HeldRange) -> bool) -> Option<Segment> {
        self.log.state.read().catalog.get_segments_from(predicate).first().copied()
    }

    /// Returns `None` if the journal does not hold the block.
    fn read_unsealed_block(&self, height: u64) -> Result<Option<Arc<Block>>> {
        let state = self.log.state.read();
        let found =
            state.chain.find_final(height).and_then(|entry| Some((entry.hash, entry.source.clone()?)));
        drop(state);
        let Some((hash, source)) = found else { return Ok(None) };
        let error = match self.log.read_journal_block(hash, &source) {
            Err(error) if error.is_damage() => error.with_heights(height, height),
            result => return result.map(Some),
        };
        let mut state = self.log.state.write();
        state.chain.set_source(height, hash, None);
        if state.catalog.find_segment(height).is_some() {
            // The block was sealed, and the journal file may have been recycled during the read.
            return Ok(None);
        }
        state.mark_damage(&error);
        Err(error)
    }

    fn read_sealed<T>(&self, height: u64, read: impl Fn(Segment) -> Result<T>) -> Result<T> {
        loop {
            let state = self.log.state.read();
            let segment = state.catalog.find_segment(height).ok_or_else(|| state.explain_absence(height))?;
            drop(state);
            if let Some(value) = self.log.try_segment(segment, || read(segment))? {
                return Ok(value);
            }
        }
    }

    fn read_header_and_certificate(&self, height: u64) -> Result<(Header, Option<Certificate>)> {
        if height == 0 {
            return Ok((*self.log.genesis.get_header(), None));
        }
        let state = self.log.state.read();
        let sealed = Some(state.chain.get_sealed()).filter(|entry| entry.header.height == height);
        if let Some(entry) = state.chain.find_final(height).or(sealed) {
            return Ok((entry.header, entry.certificate.clone()));
        }
        if let Some(checkpoint) =
            state.checkpoints.iter().find(|checkpoint| checkpoint.header.height == height)
        {
            return Ok((checkpoint.header, Some(checkpoint.certificate.clone())));
        }
        drop(state);
        self.read_sealed(height, |segment| {
            let (_, span) = self.log.read_span_headers(segment, |range| range.last_height >= height)?;
            Ok((span.headers[span.get_index(height)], span.find_certificate(height).cloned()))
        })
    }

    /// Returns the first held header that satisfies `predicate`, which tests the end of a range.
    fn find_first_header(&self, predicate: impl Fn(&HeldRange) -> bool + Copy) -> Result<Option<Header>> {
        loop {
            let state = self.log.state.read();
            let entries = state.iter_held_entries(move |header| predicate(&HeldRange::from_header(header)));
            let unsealed = entries.map(|entry| entry.header).next();
            let segment = state.catalog.get_segments_from(predicate).first().copied();
            drop(state);
            let is_earlier =
                |segment: &Segment| unsealed.is_none_or(|header| segment.range.first_height < header.height);
            let Some(segment) = segment.filter(is_earlier) else { return Ok(unsealed) };
            if let Some(header) =
                self.log.try_segment(segment, || self.find_sealed_header(segment, predicate))?
            {
                return Ok(header);
            }
        }
    }

    fn find_sealed_header(
        &self,
        segment: Segment,
        predicate: impl Fn(&HeldRange) -> bool + Copy,
    ) -> Result<Option<Header>> {
        let headers = &self.log.read_span_headers(segment, predicate)?.1.headers;
        Ok(headers
            .get(headers.partition_point(|header| !predicate(&HeldRange::from_header(header))))
            .copied())
    }

    /// Takes the files to search and the gaps from one state, so that a concurrent repair or
    /// backfill cannot make an id look absent.
    fn plan_id_search(&self, window_us: &RangeInclusive<u64>) -> IdSearchPlan {
        let (start_us, end_us) = (*window_us.start(), *window_us.end());
        let state = self.log.state.read();
        let entries = state.iter_held_entries(|header| header.timestamp_us >= start_us);
        let entries = entries.take_while(|entry| {
            entry.header.height <= state.restored_height && entry.header.timestamp_us <= end_us
        });
        let segments = state.catalog.get_segments_from(|range| range.last_timestamp_us >= start_us).iter();
        // Finding the gaps visits every unsealed block, which would be most of the cost of a lookup.
        let is_sealed = state.catalog.get_ranges().iter().any(|range| {
            (range.first_height == 1 || range.first_timestamp_us < start_us)
                && range.last_timestamp_us >= end_us
        });
        let mut gaps = if is_sealed { Vec::new() } else { state.compute_gaps(&self.log.genesis) };
        gaps.retain(|(_, times_us)| *times_us.start() < end_us && *times_us.end() >= start_us);
        let gap_height = gaps.first().map(|(first_gap, _)| {
            let heights = gaps.iter().map(|(heights, _)| heights.clone());
            *subtract_ranges(heights, state.list_abandoned_ranges()).first().unwrap_or(first_gap).end()
        });
        IdSearchPlan {
            unsealed_heights: entries.map(|entry| entry.header.height).collect(),
            segments: segments
                .take_while(|segment| segment.range.first_timestamp_us <= end_us)
                .copied()
                .collect(),
            gaps: gaps.into_iter().map(|(heights, _)| heights).collect(),
            gap_error: gap_height.map(|height| state.explain_absence(height)),
        }
    }

    fn find_id_in_segment(&self, segment: Segment, id: &TransferId) -> Result<Option<u64>> {
        for position in self.log.open_segment(segment)?.find_candidates(id)? {
            let entry = self.read_sealed_entry(segment, position)?;
            if entry.operation.id == *id && entry.result.is_outcome() {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }
}

struct IdSearchPlan {
    unsealed_heights: Vec<u64>,
    segments: Vec<Segment>,
    gaps: Vec<RangeInclusive<u64>>,
    gap_error: Option<StorageError>,
}
