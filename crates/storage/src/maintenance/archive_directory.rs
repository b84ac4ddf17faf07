//! A node's archive directory: which of its segments are readable and belong to the node's log.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::holdings::subtract_ranges;
use attestlog_types::{Certificate, Hash, Header, VerifyError};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Context, DAMAGE_PAUSE, compute_delay, compute_listing_interval};
use crate::catalog::{HeldRange, SEGMENT_DIRECTORY, coalesce_ranges, list_segments};
use crate::container::{ContainerReader, ContainerWriter, Footer};
use crate::epochs::{check_survival, read_epochs, truncate_links, write_links};
use crate::error::{Result, StorageError, format_heights};
use crate::file_system::{Directory, DirectoryLock, OpenMode};
use crate::manifest::{CertifiedHeader, Condition, Manifest};
use crate::segment::{FrameHeaders, SectionCursor, SegmentFile, SegmentWriter};

const RECORD_NAME: &str = "archive-record";

/// The readable segment files of an archive, in ascending order.
#[derive(Clone)]
pub(crate) struct ArchiveSegments {
    pub directory: Directory,
    cluster_id: Hash,
    ranges: Arc<Vec<HeldRange>>,
}

impl ArchiveSegments {
    /// Returns the file, the index and the headers of the frame that holds `height`.
    fn open_frame(&self, height: u64) -> Result<(SegmentFile, usize, FrameHeaders)> {
        let range = self.ranges.get(self.ranges.partition_point(|range| range.last_height < height));
        let range =
            range.filter(|range| range.first_height <= height).ok_or(StorageError::NotHeld { height })?;
        let file = SegmentFile::open(&self.directory, *range, OpenMode::Read, self.cluster_id)?;
        let index = file.find_frame(|frame| frame.last_height >= height);
        let headers = file.read_headers(index)?;
        Ok((file, index, headers))
    }

    fn read_header(&self, height: u64) -> Result<(Header, Option<Certificate>)> {
        let (_, _, frame) = self.open_frame(height)?;
        Ok((frame.headers[frame.get_index(height)], frame.find_certificate(height).cloned()))
    }

    /// Returns the last certificate of `run`, unless its last segment has none.
    fn find_last_certificate(&self, run: &HeldRange) -> Result<Option<Certificate>> {
        let Some(range) = self.ranges.iter().rfind(|it| it.last_height == run.last_height) else {
            return Ok(None);
        };
        let file = SegmentFile::open(&self.directory, *range, OpenMode::Read, self.cluster_id)?;
        Ok(file.find_last_certified_header()?.map(|last| last.certificate))
    }

    /// Returns the blocks of one frame up to `last_height`, with their kept certificates.
    pub fn read_frame(&self, last_height: u64) -> Result<Vec<(Bytes, Option<Certificate>)>> {
        let (file, index, frame) = self.open_frame(last_height)?;
        let heights = frame.headers[0].height..=last_height;
        let certificates = heights.map(|height| frame.find_certificate(height).cloned());
        Ok(file.read_bodies(index, &frame)?.into_iter().zip(certificates).collect())
    }
}

/// What the node has seen of its archive. It is stored in the data directory, so that a restart hides no loss.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ArchiveRecord {
    path: String,
    listed_heights: Vec<RangeInclusive<u64>>,
    failures: BTreeMap<(u64, u64), String>,
}

impl Footer for ArchiveRecord {
    const MAGIC: [u8; 8] = *b"ATLGARCH";
}

impl ArchiveRecord {
    /// Another `path` is a new archive.
    fn load_record(context: &Context, path: String) -> Self {
        let (directory, cluster_id) = (&context.log.segment_directory, context.log.genesis.get_cluster_id());
        let stored = ContainerReader::open::<Self>(directory, RECORD_NAME, OpenMode::Read, cluster_id);
        stored
            .ok()
            .map(|(_, record)| record)
            .filter(|it| it.path == path)
            .unwrap_or(Self { path, ..Self::default() })
    }
}

pub(super) struct ArchiveDirectory {
    pub directory: Directory,
    pub segments: ArchiveSegments,
    /// The manifest's height. It never passes a hole that a backfill may still fill.
    sealed_height: u64,
    stored_record: ArchiveRecord,
    /// Every height whose file was ever listed.
    listed_heights: Vec<RangeInclusive<u64>>,
    /// By first and last height, why the latest scrub of a segment failed.
    failures: BTreeMap<(u64, u64), String>,
    /// The current pass of the scrubber has covered this height.
    scrubbed_height: u64,
    scrubbed_segment: Option<(HeldRange, SectionCursor)>,
    selection_count: usize,
    /// The segments that failed and whose files still exist.
    unreadable_ranges: Vec<HeldRange>,
    _lock: DirectoryLock,
}

impl ArchiveDirectory {
    /// Refuses a directory that is in use, is a data directory, or belongs to another cluster.
    pub fn open(context: &Context, path: &std::path::Path) -> Result<Self> {
        let directory = context.log.directory.with_path(path).with_timeout()?;
        let cluster_id = context.log.genesis.get_cluster_id();
        let segments = ArchiveSegments {
            directory: directory.join(SEGMENT_DIRECTORY),
            cluster_id,
            ranges: Arc::default(),
        };
        segments.directory.create()?;
        let lock = directory.lock()?;
        let sealed = match Manifest::read(&directory, cluster_id) {
            Err(error) if !error.is_damage() => return Err(error),
            Ok(Some(manifest)) if manifest.durable_sequence > 0 => {
                return Err(StorageError::NotEmpty { path: directory.path });
            }
            result => result.ok().flatten().and_then(|manifest| manifest.sealed),
        };
        let sealed_height = sealed.map_or(0, |sealed| sealed.header.height);
        let stored_record = ArchiveRecord::load_record(context, path.to_string_lossy().into());
        let mut archive = Self {
            directory,
            segments,
            sealed_height,
            listed_heights: stored_record.listed_heights.clone(),
            failures: stored_record.failures.clone(),
            stored_record,
            // A node that restarts more often than a pass takes would otherwise never reach the later segments.
            scrubbed_height: context.config.seed[1] % (sealed_height + 1),
            scrubbed_segment: None,
            selection_count: 0,
            unreadable_ranges: Vec::new(),
            _lock: lock,
        };
        archive.list_files()?;
        // The first `check_files` reports a failure.
        let _ = archive.compare_with_log(context);
        Ok(archive)
    }

    /// Returns the last height of the consecutive blocks that continue the manifest's.
    pub fn get_complete_height(&self) -> u64 {
        let run =
            self.list_runs().into_iter().find(|run| run.get_heights().contains(&(self.sealed_height + 1)));
        run.map_or(self.sealed_height, |run| run.last_height)
    }

    /// Returns the readable heights, also those that `compare_with_log` cannot confirm.
    pub fn list_runs(&self) -> Vec<HeldRange> {
        coalesce_ranges(self.segments.ranges.iter().copied())
    }

    /// Renews the node's claims from a listing, and returns the delay until the next one.
    pub fn check_files(&mut self, context: &Context) -> Duration {
        let result = self.list_files().and(self.compare_with_log(context)).and(self.store_record(context));
        let lost_heights = self.list_lost_heights(context);
        let loss = (!lost_heights.is_empty()).then(|| {
            format!(
                "the files of {} have disappeared from {}",
                format_heights(&lost_heights),
                self.directory.path.display()
            )
        });
        let cause =
            result.err().map(|error| error.to_string()).or(loss).or(self.failures.values().next().cloned());
        context.reader.set_maintenance_problem("verifying the archive", cause);
        compute_listing_interval(self.segments.ranges.len())
    }

    /// Returns the heights whose files have disappeared, unless their loss is accepted.
    pub fn list_lost_heights(&self, context: &Context) -> Vec<RangeInclusive<u64>> {
        let present = self.segments.ranges.iter().chain(&self.unreadable_ranges).map(HeldRange::get_heights);
        let accepted_losses = context.log.state.read().policy.accepted_losses.clone();
        subtract_ranges(self.listed_heights.clone(), present.chain(accepted_losses))
    }

    fn store_record(&mut self, context: &Context) -> Result<()> {
        let (listed_heights, failures) = (self.listed_heights.clone(), self.failures.clone());
        let record = ArchiveRecord { path: self.stored_record.path.clone(), listed_heights, failures };
        if record != self.stored_record {
            let (directory, cluster_id) = (&context.log.segment_directory, self.segments.cluster_id);
            ContainerWriter::create(directory, RECORD_NAME, cluster_id)?.commit(RECORD_NAME, &record)?;
            self.stored_record = record;
        }
        Ok(())
    }

    fn list_files(&mut self) -> Result<()> {
        self.segments.ranges = Arc::default();
        let mut ranges = list_segments(&self.segments.directory)?.current;
        let runs = coalesce_ranges(ranges.iter().copied());
        self.listed_heights =
            subtract_ranges(self.listed_heights.drain(..).chain(runs.iter().map(HeldRange::get_heights)), []);
        let get_key = |range: &HeldRange| range.get_heights().into_inner();
        self.unreadable_ranges =
            ranges.extract_if(.., |range| self.failures.contains_key(&get_key(range))).collect();
        self.failures.retain(|key, _| self.unreadable_ranges.binary_search_by_key(key, get_key).is_ok());
        self.segments.ranges = Arc::new(ranges);
        Ok(())
    }

    /// Must precede the copy of the blocks up to `last_height`, so that no crash leaves them without their epoch proofs.
    /// Fails if the archive holds a block of another log.
    pub fn prepare_copy(&self, context: &Context, last_height: u64) -> Result<()> {
        self.compare_with_log(context)?;
        if self.segments.ranges.last().is_some_and(|last| last.last_height > last_height) {
            return Ok(());
        }
        // A restore can replace a later proof and leave every archived block valid.
        let epochs = truncate_links(context.reader.get_epochs(), last_height);
        write_links(&self.directory, &read_epochs(&self.directory, context.log.genesis.clone()), &epochs)
    }

    /// Records a durable copy of a segment of the log.
    pub fn add_segment(&mut self, context: &Context, added: HeldRange) -> Result<()> {
        self.failures.remove(&added.get_heights().into_inner());
        let contains = |outer: &HeldRange, inner: &HeldRange| {
            outer.first_height <= inner.first_height && inner.last_height <= outer.last_height
        };
        if !self.segments.ranges.iter().any(|range| contains(range, &added)) {
            let ranges = Arc::make_mut(&mut self.segments.ranges);
            for range in ranges.extract_if(.., |range| contains(&added, range)) {
                // It is a copy from `extend_to_certificate`, and harmless if it stays.
                if range.first_height == added.first_height {
                    let _ = self.segments.directory.remove_file(&range.format_file_name());
                }
            }
            ranges.insert(ranges.partition_point(|range| range.first_height < added.first_height), added);
        }
        self.listed_heights = subtract_ranges(self.listed_heights.drain(..).chain([added.get_heights()]), []);
        // Pruning must go on if the data disk is full. `check_files` tries again, and reports a failure.
        let _ = self.store_record(context);
        self.compare_with_log(context)
    }

    /// Copies the blocks that follow `height` up to the next certificate, unless the archive has them, and returns the
    /// height of that certificate. Nothing else would prove the last blocks of a downloaded segment.
    pub fn extend_to_certificate(&mut self, context: &Context, height: u64) -> Result<u64> {
        if self.segments.read_header(height)?.1.is_some() {
            return Ok(height);
        }
        // The log may have lost `height` to an earlier step. Its own gaps and damage are reported elsewhere.
        let read_proof = |height| context.reader.read_finality_proof(height);
        let Ok(proof) = read_proof(height).or_else(|_| read_proof(height + 1)) else { return Ok(height) };
        let last_height = proof.get_certified_header().height;
        if self.list_runs().iter().any(|run| run.first_height <= height && run.last_height >= last_height) {
            return Ok(last_height);
        }
        self.prepare_copy(context, last_height)?;
        let mut writer = SegmentWriter::new(self.segments.directory.clone(), "tail", context.config.clone());
        for next_height in height + 1..=last_height {
            let Ok(block) = context.reader.read_block(next_height) else { return Ok(height) };
            let certificate = proof.certificate.clone().filter(|_| next_height == last_height);
            writer.add_block(block.as_ref().into(), certificate)?;
        }
        writer.finish_segment()?;
        writer.take_finished_ranges().into_iter().try_for_each(|range| self.add_segment(context, range))?;
        Ok(last_height)
    }

    /// Makes the node claim the archived blocks that a hash links to its log. Fails, and claims none, if the archive
    /// holds a block of another log.
    pub fn compare_with_log(&self, context: &Context) -> Result<()> {
        let result = self.list_confirmed_runs(context);
        let confirmed = result.as_ref().cloned().unwrap_or_default();
        let policy = &mut context.log.state.write().policy;
        policy.set_archive(self.segments.clone(), confirmed);
        policy.listed_archive_ranges.clone_from(&self.listed_heights);
        result.map(drop)
    }

    fn list_confirmed_runs(&self, context: &Context) -> Result<Vec<HeldRange>> {
        let (held_ranges, mut confirmed) = (context.reader.get_ranges(), Vec::<HeldRange>::new());
        for mut run in self.list_runs().into_iter().rev() {
            if let Some(height) = self.find_replaced_height(context, &run)? {
                return Err(StorageError::ForeignArchive { path: self.directory.path.clone(), height });
            }
            let held = held_ranges.iter().rfind(|held| held.first_height <= run.last_height + 1);
            let height = held.map_or(0, |held| held.last_height.min(run.last_height + 1));
            // The log's own damage is reported elsewhere.
            let own = (height >= run.first_height).then(|| context.reader.read_header(height).ok()).flatten();
            if let Some(own) = own {
                let (archived, _) = self.segments.read_header(height.min(run.last_height))?;
                let own_hash =
                    if own.height == archived.height { own.compute_hash() } else { own.parent_hash };
                if own_hash != archived.compute_hash() {
                    return Err(StorageError::ForeignArchive {
                        path: self.directory.path.clone(),
                        height: archived.height,
                    });
                }
                run.extend_to(&HeldRange::from_header(&archived));
            } else if run.last_height > context.reader.get_pruned_height()
                && confirmed.last().is_none_or(|higher| higher.first_height > self.sealed_height)
            {
                // No hash crosses a hole. Below the manifest's height or its own, pruning has accepted it as part of one log.
                continue;
            }
            confirmed.push(run);
        }
        confirmed.reverse();
        Ok(confirmed)
    }

    /// Returns the height of a block of `run` that a recovery has replaced, or that is of an abandoned incarnation.
    fn find_replaced_height(&self, context: &Context, run: &HeldRange) -> Result<Option<u64>> {
        let epochs = context.reader.get_epochs();
        let certificate = match self.segments.find_last_certificate(run) {
            // The scrubber reports it.
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        Ok(certificate
            .filter(|it| match check_survival(&epochs, it) {
                // A log that is behind may not have entered that incarnation yet.
                Err(VerifyError::UnknownIncarnation(_)) => {
                    it.vote.height <= context.reader.get_final_height()
                }
                result => result.is_err(),
            })
            .map(|it| it.vote.height))
    }

    /// Moves the archive's final height to `height`, if a certificate is there to end it.
    pub fn seal_up_to(&mut self, height: u64) -> Result<()> {
        if height <= self.sealed_height {
            return Ok(());
        }
        let (header, Some(certificate)) = self.segments.read_header(height)? else { return Ok(()) };
        let sealed = Some(CertifiedHeader { header, certificate });
        Manifest { sealed, ..Manifest::new(Condition::Restored) }
            .write(&self.directory, self.segments.cluster_id)?;
        self.sealed_height = height;
        Ok(())
    }

    /// Verifies one section, and returns the delay until the next step.
    pub fn scrub_section(&mut self, context: &Context) -> Duration {
        let (range, cursor) = match self.scrubbed_segment.take() {
            Some((range, cursor)) => (range, Ok(cursor)),
            None => match self.select_scrubbed_range() {
                Some(range) => (
                    range,
                    SectionCursor::open(&self.segments.directory, range, self.segments.cluster_id, None),
                ),
                None => return context.config.scrub_interval,
            },
        };
        let key = range.get_heights().into_inner();
        match cursor.and_then(|mut cursor| Ok(cursor.advance()?.map(|byte_count| (byte_count, cursor)))) {
            Ok(Some((byte_count, cursor))) => {
                self.scrubbed_segment = Some((range, cursor));
                return compute_delay(byte_count, context.config.scrub_bytes_per_second);
            }
            Ok(None) => self.failures.remove(&key),
            Err(error) => self.failures.insert(key, error.to_string()),
        };
        if self.failures.contains_key(&key) { DAMAGE_PAUSE } else { Duration::ZERO }
    }

    /// Alternates between the pass and the segments that failed, because a pass can take weeks. Returns `None` at the
    /// end of a pass.
    fn select_scrubbed_range(&mut self) -> Option<HeldRange> {
        self.selection_count += 1;
        if self.selection_count.is_multiple_of(2) && !self.unreadable_ranges.is_empty() {
            return Some(self.unreadable_ranges[self.selection_count / 2 % self.unreadable_ranges.len()]);
        }
        let ranges = &self.segments.ranges;
        let range =
            ranges.get(ranges.partition_point(|range| range.last_height <= self.scrubbed_height)).copied();
        self.scrubbed_height = range.map_or(0, |range| range.last_height);
        range
    }
}
