//! Runs one thread for each archive, and one that publishes what they find. Nothing else waits for an archive.

mod monitor;
mod snapshots;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use attestlog_api::scheduling::lower_thread_priority;
use attestlog_archive::{ArchiveSet, ArchiveSettings, Archiver, Coordinate};
use attestlog_config::{NodeConfig, get_worker_thread_count};
use attestlog_replica::FinalityObserver;
use attestlog_storage::{LogReader, Maintenance, StorageConfig, StorageError, Store, open_archive};
use attestlog_types::record::DiskCondition;
use attestlog_types::{EncodedBlock, Genesis};

use self::monitor::Monitor;
use self::snapshots::{SnapshotSlot, SnapshotWriter, create_finality_observer};
use crate::create_storage_config;
use crate::shared::Shared;

/// Within the data directory.
const RECORD_DIRECTORY: &str = "archives";
const MAX_POOL_THREADS: usize = 4;
const LOG_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct Archiving {
    archives: Arc<ArchiveSet>,
    /// A writer has a slot.
    archivers: Vec<(Archiver, Option<Arc<SnapshotSlot>>)>,
    data_directory: PathBuf,
}

impl Archiving {
    /// Fails only on invalid settings.
    pub fn new(config: &NodeConfig, data_directory: &Path) -> Result<Self> {
        // Two archives then leave half of the cores to payments.
        let thread_count = (get_worker_thread_count(config.worker_threads) / 4).min(MAX_POOL_THREADS);
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        let settings = ArchiveSettings {
            archives: config.list_archives(),
            archive_directory: config.archive_directory.clone(),
            retention: config.retention,
            limits: create_storage_config(config).object_limits,
            variables: variables.collect(),
            thread_count: NonZeroUsize::new(thread_count).unwrap_or(NonZeroUsize::MIN),
            on_thread_start: lower_thread_priority,
        };
        let archives = ArchiveSet::new(settings, &data_directory.join(RECORD_DIRECTORY));
        let archives = Arc::new(archives.context("cannot use the setting archives")?);
        let archivers = archives.create_archivers().into_iter().map(|archiver| {
            let slot = archiver.is_writer().then(Arc::default);
            (archiver, slot)
        });
        Ok(Self { archivers: archivers.collect(), archives, data_directory: data_directory.into() })
    }

    pub fn get_archives(&self) -> Arc<ArchiveSet> {
        self.archives.clone()
    }

    /// Calls `open`. If the disk is too full for that, archives and reads back what has expired, and calls it again.
    pub fn open_store(
        &mut self,
        genesis: &Arc<Genesis>,
        mut config: StorageConfig,
        open: impl Fn(&StorageConfig) -> Result<Store, StorageError>,
    ) -> Result<Store> {
        match open(&config) {
            Err(error) if error.is_disk_full() && config.retention.is_some_and(|it| it.has_archives) => {
                tracing::warn!("archiving before the start: {error}");
                let log = open_archive(&self.data_directory, genesis.clone())?;
                for (archiver, _) in &mut self.archivers {
                    while archiver.run_pass(&log, |_, _| Ok(())) {}
                }
                for status in self.archives.list_statuses(&log) {
                    status.conditions.values().for_each(|cause| tracing::error!(status.location, cause));
                }
                config.prunable_at_start = self.archives.compute_archived_heights(&log).prunable;
                // Its open files would keep their disk space.
                drop(log);
                Ok(open(&config)?)
            }
            result => Ok(result?),
        }
    }

    pub fn create_finality_observer(&self) -> Option<FinalityObserver> {
        let slots = self.list_slots();
        let interval_us = self.archives.get_settings().limits.snapshot_interval_us.get();
        (!slots.is_empty()).then(|| create_finality_observer(slots, interval_us))
    }

    fn list_slots(&self) -> Vec<Arc<SnapshotSlot>> {
        self.archivers.iter().filter_map(|(_, slot)| slot.clone()).collect()
    }

    pub fn start_threads(
        self,
        shared: &Arc<Shared>,
        maintenance: &Maintenance,
        disk: DiskCondition,
    ) -> Result<()> {
        if self.archives.is_empty() {
            return Ok(());
        }
        // A restored disk has no record of its archives. An archive that it began in the mount point of a missing volume
        // would tell `recover` that no later blocks exist, so it waits until the log runs.
        self.archives.set_may_begin_archives(disk != DiskCondition::Restored);
        let mut monitor = Monitor::new(self.list_slots());
        monitor.publish_findings(shared);
        shared.spawn_thread("archives", move |shared| {
            loop {
                std::thread::sleep(LOG_POLL_INTERVAL);
                if shared.status.lock().core.is_some_and(|status| status.follows_log) {
                    shared.archives.set_may_begin_archives(true);
                }
                monitor.publish_findings(shared);
            }
        })?;
        for (archiver, slot) in self.archivers {
            let (snapshots, maintenance) = (slot.map(SnapshotWriter::new).transpose()?, maintenance.clone());
            shared.spawn_thread("archiver", move |shared| {
                run_archiver(shared, archiver, snapshots, &maintenance)
            })?;
        }
        Ok(())
    }
}

fn run_archiver(
    shared: &Shared,
    mut archiver: Archiver,
    mut snapshots: Option<SnapshotWriter>,
    maintenance: &Maintenance,
) -> Result<()> {
    lower_thread_priority();
    let log = shared.replica.chain.get_reader();
    loop {
        let (missing_ranges, epoch) = (log.list_missing_ranges(), shared.replica.get_committee().epoch);
        let has_progress = archiver.run_pass(log, |archive, reader| {
            snapshots
                .as_mut()
                .map_or(Ok(()), |writer| writer.write_due_snapshot(&shared.replica, archive, reader))
        });
        if let Err(error) = import_anchor(&shared.archives, log, maintenance) {
            tracing::debug!("cannot import the blocks above a hole in the archives: {error:#}");
        }
        let deadline = Instant::now() + archiver.get_pause();
        while !has_progress && Instant::now() < deadline {
            std::thread::sleep(LOG_POLL_INTERVAL);
            // A backfill waits for a writer, and the history gate for a listing as recent as the state.
            if log.list_missing_ranges() != missing_ranges
                && (archiver.is_writer() || missing_ranges.is_empty())
                || shared.replica.get_committee().epoch != epoch
            {
                break;
            }
        }
    }
}

/// Copies the blocks above a hole in the archives to the log, up to their first certificate. The backfill can then verify
/// the hole's blocks from a peer, and a writer can end their last object.
fn import_anchor(archives: &ArchiveSet, log: &LogReader, maintenance: &Maintenance) -> Result<()> {
    let archived = log.get_archived_heights();
    let mut heights = archives.list_holes(log).into_iter().map(|hole| hole.end() + 1);
    let is_needed = |height: &u64| {
        archived.is_complete
            && *height <= log.get_final_height()
            && archived.stored.iter().any(|stored| stored.start() == height)
            && log.read_finality_proof(*height).is_err()
    };
    let Some(height) = heights.rfind(is_needed) else { return Ok(()) };
    let epochs = log.get_epochs();
    let reads = archives.read_checked(
        &epochs,
        height..=height,
        Coordinate::Height,
        height..=height,
        |_, object| {
            let mut first_span = None;
            object.verify_blocks(&epochs, |span| {
                first_span.get_or_insert(span);
                Ok(())
            })?;
            Ok(first_span)
        },
    )?;
    for span in reads.results.into_iter().filter_map(|(_, span)| span) {
        let blocks = Vec::from_iter(span.blocks.iter().map(|block| EncodedBlock::from(&**block)));
        maintenance.import_history(&blocks, &[span.certificate], None)?;
    }
    Ok(())
}
