//! The state that the writer, the readers and the maintenance share, and cached access to the files.

mod fork;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use attestlog_types::epoch::EpochChain;
use attestlog_types::{Block, Genesis, Hash, Header};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use crate::cache::Cache;
use crate::catalog::{Catalog, HeldRange, SEGMENT_DIRECTORY, Segment, coalesce_ranges, list_segments};
use crate::chain::{BlockSource, Chain, ChainEntry};
use crate::config::RetentionConfig;
use crate::epochs::read_epochs;
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, DirectoryLock, OpenMode};
use crate::holdings::HistoryPolicy;
use crate::manifest::{CertifiedHeader, Condition, Manifest};
use crate::retention::ArchivedHeights;
use crate::seal_queue::SealQueue;
use crate::segment::{SegmentFile, SpanHeaders};

/// The caches of decoded blocks hold one span for this share of `cache_bytes`: 32 on a node. Only scans read whole spans,
/// and each needs one. So only large blocks should reach the limits in bytes, and a scan must not leave them full.
const CACHE_BYTES_PER_SPAN: usize = 4 << 20;
const MIN_CACHED_SPAN_COUNT: usize = 4;
/// A decoded entry takes one operation and up to two tree nodes.
const DECODED_ENTRY_BYTES: usize =
    size_of::<attestlog_types::Operation>() + 2 * size_of::<attestlog_types::Hash>();

/// A segment id and a span index.
type SpanKey = (u64, usize);

/// Heights that a read found damaged, until they are repaired.
#[derive(Clone)]
pub(crate) struct DamageMark {
    pub last_height: u64,
    path: PathBuf,
    reason: String,
}

/// The lock on this state is never held during I/O.
pub(crate) struct LogState {
    pub chain: Chain,
    pub catalog: Catalog,
    pub checkpoints: Vec<CertifiedHeader>,
    pub pruned_height: u64,
    /// As of the last sync.
    pub condition: Condition,
    pub safety: BTreeMap<u8, Bytes>,
    pub policy: HistoryPolicy,
    pub retention: Option<RetentionConfig>,
    pub archived: ArchivedHeights,
    /// Where the id window of the oldest snapshot starts, as of the pruner's latest look; 0 without one.
    pub window_start_us: u64,
    /// The final height that a crash cannot lower.
    pub durable_height: u64,
    /// The final height at the start, or of a later checkpoint. The ledger was restored at or below
    /// it, so it may not know the ids of the blocks up to here.
    pub restored_height: u64,
    /// By first height.
    pub damage: BTreeMap<u64, DamageMark>,
    /// Segments that wait to be rewritten without their damaged parts.
    pub damaged_segments: Vec<Segment>,
    pub fork_height: Option<u64>,
    pub replaced_segment_count: u64,
}

pub(crate) struct Log {
    pub genesis: Arc<Genesis>,
    pub epochs: RwLock<EpochChain>,
    /// Orders the changes of `epochs`.
    pub epoch_files_lock: Mutex<()>,
    pub directory: Directory,
    pub segment_directory: Directory,
    pub state: RwLock<LogState>,
    /// `None` for a read-only view, whose files another process may change.
    lock: Option<DirectoryLock>,
    /// The last one written. Its lock orders the writes.
    pub stored_manifest: Mutex<Option<Manifest>>,
    pub seal_queue: Mutex<SealQueue>,
    /// By background task, why its last step could not proceed.
    pub maintenance_problems: Mutex<BTreeMap<&'static str, String>>,
    /// Apart from `sealed_blocks`, so that a scan of the history cannot evict the newest blocks.
    recent_blocks: Mutex<Cache<Hash, Arc<Block>>>,
    /// By segment id and height.
    sealed_blocks: Mutex<Cache<(u64, u64), Arc<Block>>>,
    open_segments: Mutex<Cache<u64, Arc<SegmentFile>>>,
    span_headers: Mutex<Cache<SpanKey, Arc<SpanHeaders>>>,
    span_blocks: Mutex<Cache<SpanKey, Arc<Vec<Bytes>>>>,
}

impl LogState {
    pub fn new(chain: Chain, segments: &[HeldRange], manifest: &Manifest) -> Self {
        let mut catalog = Catalog::default();
        catalog.reset_segments(segments);
        Self {
            durable_height: chain.get_tip().header.height,
            restored_height: chain.get_tip().header.height,
            chain,
            catalog,
            checkpoints: manifest.checkpoints.clone(),
            pruned_height: manifest.pruned_height,
            condition: manifest.initial_condition,
            safety: BTreeMap::new(),
            policy: HistoryPolicy::default(),
            retention: None,
            archived: ArchivedHeights::default(),
            window_start_us: 0,
            damage: BTreeMap::new(),
            damaged_segments: Vec::new(),
            fork_height: None,
            replaced_segment_count: 0,
        }
    }

    /// Returns the journal's held final blocks, from the first whose header satisfies the monotonic `predicate`.
    pub fn iter_held_entries(
        &self,
        predicate: impl Fn(&Header) -> bool,
    ) -> impl Iterator<Item = &ChainEntry> {
        self.chain.iter_final_from(predicate).filter(|entry| entry.source.is_some())
    }

    pub fn holds_block(&self, height: u64) -> bool {
        self.chain.find_final(height).is_some_and(|entry| entry.source.is_some())
            || self.catalog.find_segment(height).is_some()
    }

    /// Returns the held ranges that begin at or below the final height.
    pub fn compute_ranges(&self) -> Vec<HeldRange> {
        self.compute_ranges_up_to(&self.chain.get_tip().header)
    }

    pub fn compute_ranges_up_to(&self, last_header: &Header) -> Vec<HeldRange> {
        let entries = self.iter_held_entries(|_| true);
        let mut ranges = coalesce_ranges(entries.map(|entry| HeldRange::from_header(&entry.header)));
        ranges.extend(self.catalog.get_ranges());
        ranges.sort_unstable_by_key(|range| range.first_height);
        let tip = HeldRange::from_header(last_header);
        let mut ranges =
            coalesce_ranges(ranges.into_iter().filter(|range| range.first_height <= tip.last_height));
        if let Some(last) = ranges.last_mut().filter(|last| last.last_height > tip.last_height) {
            last.extend_to(&tip);
        }
        ranges
    }

    /// Returns the final heights that are not held, each with the timestamps that its blocks may have.
    pub fn compute_gaps(&self, genesis: &Genesis) -> Vec<(RangeInclusive<u64>, RangeInclusive<u64>)> {
        let tip = &self.chain.get_tip().header;
        let (mut next_height, mut next_timestamp_us) = (1, genesis.get_header().timestamp_us);
        let mut gaps = Vec::new();
        for range in self.compute_ranges() {
            gaps.push((next_height..=range.first_height - 1, next_timestamp_us..=range.first_timestamp_us));
            (next_height, next_timestamp_us) = (range.last_height + 1, range.last_timestamp_us);
        }
        gaps.push((next_height..=tip.height, next_timestamp_us..=tip.timestamp_us));
        gaps.retain(|(heights, _)| !heights.is_empty());
        gaps
    }

    /// Returns the error for a read of `height`, which is not held.
    pub fn explain_absence(&self, height: u64) -> StorageError {
        match self.damage.range(..=height).rfind(|(_, mark)| mark.last_height >= height) {
            Some((_, DamageMark { last_height, path, reason })) => StorageError::Damaged {
                height,
                last_height: *last_height,
                path: path.clone(),
                reason: reason.clone(),
            },
            None => StorageError::NotHeld { height },
        }
    }

    pub fn mark_damage(&mut self, error: &StorageError) {
        let StorageError::Damaged { height, last_height, path, reason } = error else { return };
        if self.damage.get(height).is_none_or(|mark| mark.last_height < *last_height) {
            tracing::error!("{error}");
            let mark = DamageMark { last_height: *last_height, path: path.clone(), reason: reason.clone() };
            self.damage.insert(*height, mark);
        }
    }

    /// Narrows the marks to the heights that are still missing or in a damaged segment.
    pub fn clear_repaired_damage(&mut self, genesis: &Genesis) {
        if self.damage.is_empty() {
            return;
        }
        let gaps = self.compute_gaps(genesis).into_iter().map(|(heights, _)| heights);
        let unrepaired: Vec<_> =
            gaps.chain(self.damaged_segments.iter().map(|segment| segment.range.get_heights())).collect();
        for (first_height, mark) in std::mem::take(&mut self.damage) {
            for heights in &unrepaired {
                let first_height = first_height.max(*heights.start()).max(self.pruned_height + 1);
                let last_height = mark.last_height.min(*heights.end());
                if first_height <= last_height {
                    self.damage.insert(first_height, DamageMark { last_height, ..mark.clone() });
                }
            }
        }
    }
}

fn estimate_block_bytes(block: &Block) -> usize {
    size_of::<Block>() + block.as_bytes().len() + block.get_results().len() * DECODED_ENTRY_BYTES
}

/// Loads without holding the lock, so two threads may both load a value.
fn get_or_load<K: Ord + Clone, V>(
    cache: &Mutex<Cache<K, Arc<V>>>,
    key: K,
    load: impl FnOnce() -> Result<V>,
    estimate_bytes: impl FnOnce(&V) -> usize,
) -> Result<Arc<V>> {
    if let Some(value) = cache.lock().get(&key) {
        return Ok(value);
    }
    let value = Arc::new(load()?);
    let size_bytes = estimate_bytes(&value);
    cache.lock().insert(key, value.clone(), size_bytes);
    Ok(value)
}

impl Log {
    pub fn new(
        genesis: Arc<Genesis>,
        directory: Directory,
        lock: Option<DirectoryLock>,
        state: LogState,
        cache_bytes: usize,
    ) -> Self {
        let span_count = (cache_bytes / CACHE_BYTES_PER_SPAN).max(MIN_CACHED_SPAN_COUNT);
        let log = Self {
            epochs: RwLock::new(read_epochs(&directory, genesis.clone())),
            epoch_files_lock: Mutex::default(),
            genesis,
            segment_directory: directory.join(SEGMENT_DIRECTORY),
            directory,
            state: RwLock::new(state),
            lock,
            stored_manifest: Mutex::default(),
            seal_queue: Mutex::new(SealQueue::new(cache_bytes)),
            maintenance_problems: Mutex::default(),
            recent_blocks: Mutex::new(Cache::new(cache_bytes / 4, usize::MAX)),
            sealed_blocks: Mutex::new(Cache::new(cache_bytes / 8, 2 * span_count)),
            open_segments: Mutex::new(Cache::new(cache_bytes / 4, span_count)),
            span_headers: Mutex::new(Cache::new(cache_bytes / 8, 4 * span_count)),
            span_blocks: Mutex::new(Cache::new(cache_bytes / 4, span_count)),
        };
        log.load_fork_height();
        log
    }

    pub fn set_max_open_segments(&self, count: usize) {
        self.open_segments.lock().set_max_entry_count(count);
    }

    pub fn cache_recent_block(&self, block: &Arc<Block>) {
        self.seal_queue.lock().push_block(block);
        self.recent_blocks.lock().insert(block.get_hash(), block.clone(), estimate_block_bytes(block));
    }

    pub fn read_journal_block(&self, hash: Hash, source: &BlockSource) -> Result<Arc<Block>> {
        if let Some(block) = self.recent_blocks.lock().get(&hash) {
            return Ok(block);
        }
        let (bytes, path) = match source {
            BlockSource::Memory(bytes) => (bytes.clone(), &*self.directory.path),
            BlockSource::Journal(location) => (location.read_bytes()?, &*location.file.path),
        };
        Ok(Arc::new(Block::decode(bytes).map_err(|error| StorageError::new_damaged_file(path, error))?))
    }

    /// Runs `read`, which reads `segment`. Returns `None` if the segment was replaced meanwhile, so
    /// that the caller looks it up again. Marks any damage for repair.
    pub fn try_segment<T>(&self, segment: Segment, read: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
        let mut error = match read() {
            Ok(value) => return Ok(Some(value)),
            Err(error) => error,
        };
        if error.is_file_missing() {
            if self.lock.is_none() {
                self.reload_catalog(segment)?;
            }
            let path = self.segment_directory.path.join(segment.range.format_file_name());
            error = StorageError::new_damaged_file(&path, "the file is missing");
        }
        let mut state = self.state.write();
        if !state.catalog.contains(&segment) {
            return Ok(None);
        }
        let error = error.with_heights(segment.range.first_height, segment.range.last_height);
        if error.is_damage() && !state.damaged_segments.contains(&segment) {
            state.damaged_segments.push(segment);
        }
        state.mark_damage(&error);
        Err(error)
    }

    /// Follows a merge or a pruning by the node that owns the directory.
    fn reload_catalog(&self, missing: Segment) -> Result<()> {
        let ranges = list_stable_segments(&self.segment_directory)?;
        if !ranges.contains(&missing.range) {
            self.state.write().catalog.reset_segments(&ranges);
        }
        Ok(())
    }

    pub fn open_segment(&self, segment: Segment) -> Result<Arc<SegmentFile>> {
        let cluster_id = self.genesis.get_cluster_id();
        let open = || SegmentFile::open(&self.segment_directory, segment.range, OpenMode::Read, cluster_id);
        get_or_load(&self.open_segments, segment.id, open, SegmentFile::estimate_memory_bytes)
    }

    /// Replaces segments in the catalog. The caller deletes the files of `removed` afterwards.
    pub fn replace_segments(&self, removed: &[Segment], added: &[HeldRange]) {
        let mut state = self.state.write();
        state.catalog.replace_segments(removed, added);
        state.damaged_segments.retain(|segment| !removed.contains(segment));
        state.clear_repaired_damage(&self.genesis);
        drop(state);
        // An open file keeps its disk space.
        removed.iter().for_each(|segment| self.open_segments.lock().remove(&segment.id));
    }

    /// Returns the index and the headers of the first span whose range satisfies the monotonic `predicate`.
    pub fn read_span_headers(
        &self,
        segment: Segment,
        predicate: impl Fn(&HeldRange) -> bool,
    ) -> Result<(usize, Arc<SpanHeaders>)> {
        let file = self.open_segment(segment)?;
        let index = file.find_span(predicate);
        let read = || file.read_headers(index);
        Ok((
            index,
            get_or_load(&self.span_headers, (segment.id, index), read, SpanHeaders::estimate_memory_bytes)?,
        ))
    }

    pub fn read_segment_header(&self, segment: Segment, height: u64) -> Result<Header> {
        let (_, span) = self.read_span_headers(segment, |range| range.last_height >= height)?;
        Ok(span.headers[span.get_index(height)])
    }

    /// Returns the segment that holds `height` and its header there, whatever the journal holds.
    pub fn read_sealed_header(&self, height: u64) -> Result<Option<(Segment, Header)>> {
        let Some(segment) = self.state.read().catalog.find_segment(height) else { return Ok(None) };
        self.try_segment(segment, || Ok((segment, self.read_segment_header(segment, height)?)))
    }

    pub fn read_sealed_bytes(&self, segment: Segment, height: u64) -> Result<Bytes> {
        let (index, headers) = self.read_span_headers(segment, |range| range.last_height >= height)?;
        let read = || {
            // The decoder reserves the longest encoding, and the cache would retain that capacity uncounted.
            let blocks = self.open_segment(segment)?.read_bodies(index, &headers)?;
            Ok(blocks.iter().map(|bytes| Bytes::copy_from_slice(bytes)).collect())
        };
        let sum_lengths = |blocks: &Vec<Bytes>| blocks.iter().map(Bytes::len).sum();
        let blocks = get_or_load(&self.span_blocks, (segment.id, index), read, sum_lengths)?;
        Ok(blocks[headers.get_index(height)].clone())
    }

    pub fn read_sealed_block(&self, segment: Segment, height: u64) -> Result<Arc<Block>> {
        let read =
            || self.open_segment(segment)?.decode_block(height, self.read_sealed_bytes(segment, height)?);
        get_or_load(&self.sealed_blocks, (segment.id, height), read, estimate_block_bytes)
    }
}

/// Lists the segments of a directory that a node may be changing. One listing is not atomic, and
/// can miss both the inputs and the output of a merge.
pub(crate) fn list_stable_segments(directory: &Directory) -> Result<Vec<HeldRange>> {
    const MAX_ATTEMPTS: usize = 16;
    let mut ranges = list_segments(directory)?.current;
    for _ in 0..MAX_ATTEMPTS {
        let previous = std::mem::replace(&mut ranges, list_segments(directory)?.current);
        if previous == ranges {
            break;
        }
    }
    Ok(ranges)
}
