//! A node's log and archives, whose passes the test runs.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use attestlog_archive::{ArchiveSet, ArchiveSettings, Archiver, Condition, Coordinate, Result};
use attestlog_config::ArchiveConfig;
use attestlog_storage::{ArchivedHeights, RealFileSystem, StorageConfig, Store, open_store};
use attestlog_types::TransferId;
use attestlog_types::record::Record;
use tempfile::TempDir;

use crate::log::{TestLog, create_limits};
use crate::storage::TestStorage;

pub struct TestNode {
    pub store: Store,
    pub archives: Arc<ArchiveSet>,
    archivers: Vec<Archiver>,
    pub directory: TempDir,
}

/// The position of an id's outcome, and the heights that might hold it and are in no archive.
pub type Lookup = (Option<u64>, Vec<RangeInclusive<u64>>);

fn create_archives(
    directory: &TempDir,
    storages: &[&TestStorage],
    is_written: bool,
    retention: Duration,
) -> Arc<ArchiveSet> {
    let create_config =
        |storage: &&TestStorage| ArchiveConfig { location: storage.location.to_string(), is_written };
    let settings = ArchiveSettings {
        archives: storages.iter().map(create_config).collect(),
        archive_directory: Some(storages[0].location.to_string().into()),
        retention: Some(retention),
        limits: create_limits(),
        variables: storages.iter().flat_map(|storage| storage.variables.clone()).collect(),
        thread_count: NonZeroUsize::new(2).unwrap(),
        on_thread_start: || (),
    };
    Arc::new(ArchiveSet::new(settings, &directory.path().join("archives")).unwrap())
}

impl TestNode {
    /// The node holds the blocks of `log` above `synced_height`, which has a certificate or is 0. All but the last have expired.
    pub fn new(log: &TestLog, synced_height: u64, storages: &[&TestStorage], is_written: bool) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let genesis = log.epochs.get_genesis().clone();
        let mut store =
            open_store(Arc::new(RealFileSystem), directory.path(), genesis, StorageConfig::default())
                .unwrap();
        store.maintenance.replace_epochs(&log.epochs).unwrap();
        if let Some(certificate) = log.certificates.get(&synced_height).cloned() {
            let header = Box::new(*log.blocks[synced_height as usize - 1].get_header());
            store.writer.append(&[Record::Checkpoint { header, certificate }]).unwrap();
        }
        let archives = create_archives(&directory, storages, is_written, Duration::ZERO);
        let mut node = Self { store, archivers: archives.create_archivers(), archives, directory };
        node.follow_log(log);
        node
    }

    pub fn follow_log(&mut self, log: &TestLog) {
        for block in &log.blocks[self.store.reader.get_final_height() as usize..] {
            let finality = log.certificates.get(&block.get_height()).cloned().map(Record::Finality);
            self.store
                .writer
                .append(&Vec::from_iter([Record::Block(block.clone())].into_iter().chain(finality)))
                .unwrap();
        }
        self.store.writer.sync().unwrap();
    }

    /// Keeps only what is on the disk.
    pub fn restart(&mut self, storages: &[&TestStorage], is_written: bool, retention: Duration) {
        self.archives = create_archives(&self.directory, storages, is_written, retention);
        self.archivers = self.archives.create_archivers();
    }

    /// Runs passes until a round makes no progress.
    pub fn run_archivers(&mut self) -> ArchivedHeights {
        let log = &self.store.reader;
        for round_index in 0.. {
            assert!(round_index < 100, "the archivers never come to rest");
            let results = Vec::from_iter(self.archivers.iter_mut().map(|it| it.run_pass(log, |_, _| Ok(()))));
            // A writer copies from an archive only once that has been listed.
            if round_index > 0 && !results.contains(&true) {
                break;
            }
        }
        self.archives.compute_archived_heights(log)
    }

    pub fn list_conditions(&self) -> Vec<Vec<Condition>> {
        let statuses = self.archives.list_statuses(&self.store.reader);
        statuses.into_iter().map(|status| status.conditions.into_keys().collect()).collect()
    }

    pub fn count_read_bytes(&self) -> u64 {
        let statuses = self.archives.list_statuses(&self.store.reader);
        statuses.iter().filter_map(|status| status.request_counts).map(|counts| counts.read_bytes).sum()
    }

    /// Searches the blocks up to `last_height` whose times overlap `times_us`.
    pub fn find_id(
        &self,
        id: &TransferId,
        last_height: u64,
        times_us: RangeInclusive<u64>,
    ) -> Result<Lookup> {
        let epochs = self.store.reader.get_epochs();
        let reads = self.archives.read_checked(
            &epochs,
            1..=last_height,
            Coordinate::TimeUs,
            times_us,
            |_, object| object.find_receipt(id, &epochs),
        )?;
        let receipt = reads.results.into_iter().find_map(|(_, receipt)| receipt);
        Ok((receipt.map(|receipt| receipt.get_first_position()), reads.unarchived))
    }
}
