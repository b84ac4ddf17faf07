//! Background work on a store, in bounded steps that a thread of the caller runs.

mod import;
mod merge;
mod prune;
mod quarantine;
mod repair;
mod scrub;
mod scrub_snapshots;
mod seal;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::epoch::EpochChain;
use attestlog_types::{Certificate, EncodedBlock};
use parking_lot::Mutex;
pub(crate) use quarantine::QUARANTINE_SUFFIX;
use rayon::ThreadPool;

use crate::config::StorageConfig;
use crate::error::Result;
use crate::journal::JournalFiles;
use crate::log::Log;
use crate::manifest::Manifest;
use crate::reader::LogReader;
use crate::segment::SegmentWriter;
use crate::snapshot::SnapshotStore;

/// How often an idle maintenance looks for work.
const IDLE_PAUSE: Duration = Duration::from_millis(50);
/// Leaves the disk and the core to others between two steps of a sealing backlog.
const BACKLOG_PAUSE: Duration = Duration::from_millis(2);

/// A task that failed waits this long, so that for example a failing merge cannot starve sealing.
const RETRY_DELAY: Duration = Duration::from_secs(30);

/// A scrubber waits this long after damage, so that it does not condemn every file during an outage of the disk.
const DAMAGE_PAUSE: Duration = Duration::from_millis(500);

/// Pre-zeroes, seals, merges, scrubs, repairs and prunes. Clones share one lock, which the journal
/// writer and the readers never take.
#[derive(Clone)]
pub struct Maintenance {
    reader: LogReader,
    tasks: Arc<Mutex<Tasks>>,
}

/// What every task works on.
struct Context {
    reader: LogReader,
    log: Arc<Log>,
    config: Arc<StorageConfig>,
    journal_files: Arc<JournalFiles>,
    snapshots: SnapshotStore,
    /// As on the disk.
    manifest: Manifest,
}

impl Context {
    fn create_segment_writer(&self, temporary_stem: &'static str) -> SegmentWriter {
        SegmentWriter::new(self.log.segment_directory.clone(), temporary_stem, self.config.clone())
    }

    fn write_manifest(&mut self, manifest: Manifest) -> Result<()> {
        self.log.write_manifest(&manifest)?;
        self.manifest = manifest;
        Ok(())
    }
}

/// Returns how long `byte_count` bytes take at `bytes_per_second`.
fn compute_delay(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(byte_count.saturating_mul(1_000_000) / bytes_per_second.max(1))
}

/// Returns the pause between listings of a directory of `file_count` files.
fn compute_listing_interval(file_count: usize) -> Duration {
    Duration::from_micros(100 * file_count as u64).max(Duration::from_secs(1))
}

/// The time until a task runs next. Only the pauses that `run_step` returns count as time, so rates
/// stay below their limits without a clock.
struct Timer {
    task: &'static str,
    remaining: Duration,
}

impl Timer {
    fn new(task: &'static str) -> Self {
        Self { task, remaining: Duration::ZERO }
    }

    /// `step` returns the delay until its next run. A failure is a problem of `reader` until a step succeeds.
    fn run_if_due(&mut self, reader: &LogReader, step: impl FnOnce() -> Result<Duration>) -> Result<()> {
        if !self.remaining.is_zero() {
            return Ok(());
        }
        let result = step();
        reader.set_maintenance_problem(self.task, result.as_ref().err().map(ToString::to_string));
        self.remaining = *result.as_ref().unwrap_or(&RETRY_DELAY);
        result.map(drop)
    }
}

struct Tasks {
    context: Context,
    sealer: seal::Sealer,
    merger: merge::Merger,
    scrubber: scrub::Scrubber,
    snapshot_scrubber: scrub_snapshots::SnapshotScrubber,
    quarantine: quarantine::QuarantineReader,
    zero_timer: Timer,
    repair_timer: Timer,
    merge_timer: Timer,
    scrub_timer: Timer,
    snapshot_scrub_timer: Timer,
    prune_timer: Timer,
    quarantine_timer: Timer,
    listing_timer: Timer,
}

impl Maintenance {
    /// How long to sleep after a failed step.
    pub const FAILURE_PAUSE: Duration = Duration::from_secs(1);

    pub(crate) fn new(
        reader: LogReader,
        journal_files: Arc<JournalFiles>,
        snapshots: SnapshotStore,
        manifest: Manifest,
        config: StorageConfig,
    ) -> Result<Self> {
        let (log, config) = (reader.log.clone(), Arc::new(config));
        let context = Context { reader: reader.clone(), log, config, journal_files, snapshots, manifest };
        context.set_aside_replaced_downloads()?;
        let tasks = Tasks {
            sealer: seal::Sealer::new(&context),
            merger: merge::Merger::default(),
            scrubber: scrub::Scrubber::default(),
            snapshot_scrubber: scrub_snapshots::SnapshotScrubber::default(),
            quarantine: quarantine::QuarantineReader::default(),
            zero_timer: Timer::new("preparing journal files"),
            repair_timer: Timer::new("repair"),
            merge_timer: Timer::new("merging"),
            scrub_timer: Timer { remaining: context.config.scrub_interval, ..Timer::new("scrubbing") },
            snapshot_scrub_timer: Timer::new("scrubbing snapshots"),
            prune_timer: Timer::new("pruning"),
            quarantine_timer: Timer::new("listing quarantined segments"),
            listing_timer: Timer::new("listing segments"),
            context,
        };
        Ok(Self { reader, tasks: Arc::new(Mutex::new(tasks)) })
    }

    /// Does a bounded amount of work, and returns how long to sleep before the next call.
    ///
    /// An error means that the disk is full or failing. It loses nothing, stops no other task, and the call
    /// may be repeated. Damage is not an error: see [`Self::list_damaged_ranges`].
    pub fn run_step(&self) -> Result<Duration> {
        let (tasks, reader) = (&mut *self.tasks.lock(), &self.reader);
        let context = &mut tasks.context;
        let zeroing = tasks.zero_timer.run_if_due(reader, || {
            Ok(match context.journal_files.prepare_spare_step()? {
                0 => IDLE_PAUSE,
                byte_count => compute_delay(byte_count, context.config.background_bytes_per_second),
            })
        });
        let sealing = tasks.sealer.run_step(context);
        // A failed sealer starts its segment again, and succeeds until it writes that segment.
        if !matches!(sealing, Ok(true)) {
            reader.set_maintenance_problem("sealing", sealing.as_ref().err().map(ToString::to_string));
        }
        let has_backlog = matches!(sealing, Ok(true));
        let repair = || repair::salvage_damaged_segments(context).map(|()| IDLE_PAUSE);
        // `and` evaluates its argument, so every task runs. Pruning can free the space that the others lack.
        let mut result =
            (zeroing.and(sealing.map(drop)))
                .and(tasks.repair_timer.run_if_due(reader, repair))
                .and(tasks.prune_timer.run_if_due(reader, || prune::prune_segment(context)))
                .and(tasks.listing_timer.run_if_due(reader, || scrub::check_segment_files(context)))
                .and(tasks.quarantine_timer.run_if_due(reader, || {
                    tasks.quarantine.run_step(context, tasks.sealer.get_open_range())
                }));
        if !has_backlog {
            result = result
                .and(tasks.merge_timer.run_if_due(reader, || tasks.merger.run_step(context)))
                .and(tasks.scrub_timer.run_if_due(reader, || tasks.scrubber.run_step(context)))
                .and(
                    tasks
                        .snapshot_scrub_timer
                        .run_if_due(reader, || tasks.snapshot_scrubber.run_step(context)),
                );
        }
        let timers = [
            &mut tasks.zero_timer,
            &mut tasks.repair_timer,
            &mut tasks.merge_timer,
            &mut tasks.scrub_timer,
            &mut tasks.snapshot_scrub_timer,
            &mut tasks.prune_timer,
            &mut tasks.quarantine_timer,
            &mut tasks.listing_timer,
        ];
        let next_due = timers.iter().map(|timer| timer.remaining).fold(IDLE_PAUSE, Duration::min);
        let pause = match result {
            Err(_) => Self::FAILURE_PAUSE,
            Ok(()) if has_backlog => BACKLOG_PAUSE,
            Ok(()) => next_due.max(BACKLOG_PAUSE),
        };
        timers.into_iter().for_each(|timer| timer.remaining = timer.remaining.saturating_sub(pause));
        result.map(|()| pause)
    }

    /// Prunes every expired segment now, without pacing.
    pub(crate) fn prune_all(&self) -> Result<()> {
        let context = &mut self.tasks.lock().context;
        while prune::prune_segment(context)?.is_zero() {}
        Ok(())
    }

    /// Seals every synced final block now, without pacing.
    pub fn seal_all(&self) -> Result<()> {
        let tasks = &mut *self.tasks.lock();
        while tasks.sealer.run_step(&mut tasks.context)? {}
        tasks.sealer.finish_segment(&mut tasks.context)
    }

    /// Durably stores final `blocks` that are missing or damaged, and ignores the others.
    ///
    /// `blocks` are consecutive and ascending. The last one needs a certificate in `certificates`, or
    /// a header at its height or the next in the log. Every link and every kept signature is checked.
    /// Ranges may come in any order, also above the final height ahead of a checkpoint. Each call
    /// writes a file, so pass megabytes rather than single blocks. With a `pool`, it compresses and
    /// writes several files at once.
    pub fn import_history(
        &self,
        blocks: &[EncodedBlock],
        certificates: &[Certificate],
        pool: Option<&ThreadPool>,
    ) -> Result<()> {
        import::verify_history(&self.reader, blocks, certificates)?;
        blocks.last().map_or(Ok(()), |last| self.reader.log.raise_version(last.get_header()))?;
        let tasks = &mut *self.tasks.lock();
        repair::salvage_damaged_segments(&tasks.context)?;
        import::store_history(&tasks.context, tasks.sealer.get_open_range(), blocks, certificates, pool)
    }

    /// Replaces the stored epochs and recoveries atomically, unless `epochs` has replaced the final block. The store must
    /// then be opened again, which sets aside what it has downloaded from a replaced log.
    pub fn replace_epochs(&self, epochs: &EpochChain) -> Result<()> {
        self.reader.log.replace_epochs(epochs)
    }

    /// See [`LogReader::list_damaged_ranges`].
    pub fn list_damaged_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.reader.list_damaged_ranges()
    }

    /// See [`LogReader::list_missing_ranges`].
    pub fn list_missing_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.reader.list_missing_ranges()
    }
}
