//! Which heights an archive holds, and which it should hold. All of this rests on names, and so is only a claim.

use std::ops::RangeInclusive;

use attestlog_storage::{HeldRange, coalesce_ranges};
use attestlog_types::{Hash, Header, IncarnationId};

use crate::catalog::Coordinate;
use crate::error::Result;
use crate::name::{LOGS_PREFIX, ObjectName};
use crate::reader::ArchiveReader;

/// An empty object that says which heights a finished backup has covered. It tells a pruned source from lost first objects,
/// and an earlier backup from lost last ones.
#[derive(PartialEq, Eq)]
struct BackupRecord {
    incarnation: IncarnationId,
    first_height: u64,
    last_height: u64,
    last_hash: Hash,
}

fn format_record_prefix(incarnation: IncarnationId) -> String {
    format!("{LOGS_PREFIX}/{incarnation}/backups")
}

impl BackupRecord {
    fn parse(incarnation: IncarnationId, file_name: &str) -> Option<Self> {
        let (first_height, remainder) = file_name.split_once('-')?;
        let (last_height, last_hash) = remainder.split_once('.')?;
        Some(Self {
            incarnation,
            first_height: first_height.parse().ok().filter(|height| *height > 0)?,
            last_height: last_height.parse().ok().filter(|height| *height < u64::MAX)?,
            last_hash: last_hash.parse().ok()?,
        })
    }

    fn format_path(&self) -> String {
        let Self { incarnation, first_height, last_height, last_hash } = self;
        format!("{}/{first_height:012}-{last_height:012}.{last_hash}", format_record_prefix(*incarnation))
    }
}

impl ArchiveReader<'_> {
    /// Returns the names that overlap `heights`, in ascending order and the tails last.
    pub fn list_objects(&self, heights: RangeInclusive<u64>) -> Result<Vec<ObjectName>> {
        self.catalog.find_objects(Coordinate::Height, heights)
    }

    /// Returns the runs of consecutive blocks in the objects that overlap `heights`.
    pub fn list_ranges(&self, heights: RangeInclusive<u64>) -> Result<Vec<HeldRange>> {
        let mut ranges = Vec::from_iter(self.list_objects(heights)?.iter().map(|name| name.range));
        ranges.sort_unstable_by_key(|range| range.first_height);
        Ok(coalesce_ranges(ranges))
    }

    /// Returns 0 for an archive without blocks.
    pub fn find_last_height(&self) -> Result<u64> {
        self.catalog.find_last_height()
    }

    /// Returns the lowest object that reaches `height`.
    pub(crate) fn find_first_object(&self, height: u64) -> Result<Option<ObjectName>> {
        self.catalog.find_first_object(Coordinate::Height, height)
    }

    /// Returns the heights that a whole archive has. They begin above 1 only after an expiry, or after the backup of a
    /// node that had pruned.
    pub fn read_expected_heights(&self) -> Result<RangeInclusive<u64>> {
        let (records, lineage) = (self.list_backup_records()?, self.epochs.get_lineage());
        let first_height = if records.is_empty() { None } else { self.find_first_height()? };
        let first_height = first_height.unwrap_or(1).max(self.archive.read_expired_height()? + 1);
        let surviving_records = (records.iter()).filter(|record| {
            lineage.check_survival(record.incarnation, record.last_height, &record.last_hash).is_ok()
        });
        let last_heights = surviving_records.map(|record| record.last_height);
        Ok(first_height..=last_heights.fold(self.catalog.find_last_height()?, u64::max))
    }

    /// Returns the lowest height that the archive holds or that a backup has recorded, if there is one.
    pub(crate) fn find_first_height(&self) -> Result<Option<u64>> {
        let recorded_heights = self.list_backup_records()?.into_iter().map(|record| record.first_height);
        Ok(recorded_heights.chain(self.find_first_object(1)?.map(|name| name.range.first_height)).min())
    }

    /// Records a finished backup, and deletes the records that this one covers.
    pub(crate) fn record_backup(&self, first_height: u64, head: &Header) -> Result<()> {
        let (store, incarnation) = (&self.archive.store, self.epochs.get_incarnation());
        let new = BackupRecord {
            incarnation,
            first_height,
            last_height: head.height,
            last_hash: head.compute_hash(),
        };
        store.write_object(&new.format_path(), Vec::new())?;
        let is_covered =
            |old: &&BackupRecord| old.incarnation == incarnation && old.last_height < head.height;
        let records = self.list_backup_records()?;
        records.iter().filter(is_covered).try_for_each(|old| store.delete_object(&old.format_path()))
    }

    fn list_backup_records(&self) -> Result<Vec<BackupRecord>> {
        let mut records = Vec::new();
        for incarnation in self.epochs.get_lineage().iter_incarnations() {
            let file_names = self.archive.store.list_names(&format_record_prefix(incarnation))?.objects;
            records.extend(
                file_names.iter().filter_map(|file_name| BackupRecord::parse(incarnation, file_name)),
            );
        }
        Ok(records)
    }
}
