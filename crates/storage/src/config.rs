//! Settings of a store. None of them changes the format, so each may differ between starts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;

use crate::codec::ObjectLimits;

#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// Keys the id index and staggers sealing between nodes. Random by default; clients must not learn it.
    pub seed: [u64; 2],
    /// The pre-zeroed length of a journal file. A file grows beyond it while no spare one is ready.
    pub journal_file_bytes: u64,
    /// The size of the blocks at which a span is closed. A read of a whole block decodes its span.
    pub span_bytes: usize,
    /// The approximate largest size of a segment. Sealing closes one at 5/8 of this or more, depending on `seed`.
    pub segment_bytes: u64,
    /// The mean span of block timestamps after which a smaller segment is closed, which frees the journal.
    pub seal_interval: Duration,
    /// Sealing keeps the first certificate at or after the end of each object, so that objects overlap least.
    pub object_limits: ObjectLimits,
    /// The total size of the read caches, and also the limit on the blocks that wait in memory to be sealed.
    pub cache_bytes: usize,
    /// The limit on each of pre-zeroing and merging.
    pub background_bytes_per_second: u64,
    pub scrub_bytes_per_second: u64,
    /// The pause between the scrubber's passes over the segments, and between those over the snapshots.
    pub scrub_interval: Duration,
    /// How many snapshots to keep; at least 1.
    pub snapshot_count: usize,
    /// `None` keeps the whole log.
    pub retention: Option<RetentionConfig>,
    /// Stands for [`crate::ArchivedHeights::prunable`] in a start that must prune first because the disk is full.
    pub prunable_at_start: Vec<RangeInclusive<u64>>,
    /// A file outside the data directory that records the journal's end, and so exposes an older copy of the directory.
    pub watermark: Option<WatermarkConfig>,
}

/// Says of the latest `Record::Safety` values whether they are those of an amnesiac that has not signed.
pub type UnsignedAmnesiaPredicate = fn(&BTreeMap<u8, Bytes>) -> bool;

#[derive(Clone, Debug)]
pub struct WatermarkConfig {
    pub path: PathBuf,
    pub is_unsigned_amnesiac: UnsignedAmnesiaPredicate,
}

#[derive(Clone, Copy, Debug)]
pub struct RetentionConfig {
    /// Segments whose blocks are all older than this, relative to the final block, are pruned.
    pub max_age: Duration,
    /// If so, only [`crate::ArchivedHeights::prunable`] is pruned. Otherwise expired blocks are discarded.
    pub has_archives: bool,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            seed: rand::random(),
            journal_file_bytes: 16 << 20,
            span_bytes: 256 << 10,
            segment_bytes: 64 << 20,
            seal_interval: Duration::from_secs(10),
            object_limits: ObjectLimits::default(),
            cache_bytes: 128 << 20,
            background_bytes_per_second: 6 << 20,
            scrub_bytes_per_second: 1 << 20,
            scrub_interval: Duration::from_secs(60),
            snapshot_count: 2,
            retention: None,
            prunable_at_start: Vec::new(),
            watermark: None,
        }
    }
}

impl StorageConfig {
    /// Every writer of a node's journal must use the same `node_directory`.
    pub fn with_watermark_in(
        self,
        node_directory: &Path,
        is_unsigned_amnesiac: UnsignedAmnesiaPredicate,
    ) -> Self {
        let path = node_directory.join("journal.watermark");
        Self { watermark: Some(WatermarkConfig { path, is_unsigned_amnesiac }), ..self }
    }

    /// Returns deterministic settings under which a few dozen small blocks roll, seal and merge files.
    #[cfg(feature = "fault-injection")]
    pub fn new_small(seed: u64) -> Self {
        Self {
            seed: [seed, !seed],
            journal_file_bytes: 32 << 10,
            span_bytes: 2 << 10,
            segment_bytes: 16 << 10,
            seal_interval: Duration::from_secs(1),
            cache_bytes: 2 << 20,
            scrub_interval: Duration::from_secs(1),
            ..Self::default()
        }
    }
}
