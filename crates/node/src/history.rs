//! An observer's index from an account to the heights of the blocks that name it.
//!
//! It holds no entries, so answers come from the log alone, and it is rebuilt if it is lost.
//! `journal/exports.md` has the measurements.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attestlog_replica::Replica;
use attestlog_types::Header;
use attestlog_types::wire::{Answer, QueryReply};
use fjall::config::FilterPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};

const DIRECTORY_NAME: &str = "history";
/// Holds the last indexed height. It sorts before every other key, so no range includes it.
const CURSOR_KEY: &[u8] = b"\0";
const MAX_BATCH_KEYS: usize = 50_000;
const MAX_BATCH_BLOCKS: usize = 4096;
const IDLE_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A page ends after reading this many indexed blocks, each of which may cost a decompression.
const MAX_PAGE_BLOCKS: usize = 512;
const MAX_PAGE_ENTRIES: usize = 10_000;
/// A query reads the blocks that are not indexed yet, up to this many.
const MAX_UNINDEXED_BLOCKS: u64 = 1024;

pub struct HistoryIndex {
    replica: Arc<Replica>,
    database: Database,
    /// The keys are an account and a height, both big-endian. The values are empty.
    keyspace: Keyspace,
}

impl HistoryIndex {
    pub fn open(replica: Arc<Replica>, data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(DIRECTORY_NAME);
        let open_database = || {
            let database = Database::builder(&path).worker_threads(1).open()?;
            // Queries scan ranges, which filters do not speed up.
            let create_options = || KeyspaceCreateOptions::default().filter_policy(FilterPolicy::disabled());
            let keyspace = database.keyspace("accounts", create_options)?;
            fjall::Result::Ok((database, keyspace))
        };
        let (database, keyspace) = open_database().or_else(|error| {
            tracing::warn!(%error, "cannot open the account history index; rebuilding it");
            std::fs::remove_dir_all(&path)?;
            open_database()
        })?;
        Ok(Self { replica, database, keyspace })
    }

    /// Follows the log forever. A failure delays history queries and nothing else.
    pub fn run_indexer(&self) -> ! {
        loop {
            match self.index_next_blocks() {
                Ok(true) => sleep(IDLE_DELAY),
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!("cannot extend the account history index: {error:#}");
                    sleep(RETRY_DELAY);
                }
            }
        }
    }

    /// Returns whether the index has reached the end of the log, or a gap that awaits its backfill.
    fn index_next_blocks(&self) -> Result<bool> {
        let reader = self.replica.chain.get_reader();
        let mut indexed_height = self.read_indexed_height()?.max(reader.get_pruned_height());
        let first_height = indexed_height + 1;
        let Some(range) =
            reader.get_ranges().into_iter().find(|range| range.get_heights().contains(&first_height))
        else {
            return Ok(true);
        };
        let mut keys = Vec::new();
        for height in (first_height..=range.last_height).take(MAX_BATCH_BLOCKS) {
            let block = reader.read_block(height)?;
            let accounts =
                block.get_body().get_operations().iter().flat_map(|operation| operation.iter_accounts());
            keys.extend(accounts.map(|account| encode_key(account, height)));
            indexed_height = height;
            if keys.len() >= MAX_BATCH_KEYS {
                break;
            }
        }
        keys.sort_unstable();
        keys.dedup();
        // The batch is atomic, so after a crash the cursor still describes the keys.
        let mut batch = self.database.batch();
        keys.into_iter().for_each(|key| batch.insert(&self.keyspace, key, []));
        batch.insert(&self.keyspace, CURSOR_KEY, indexed_height.to_be_bytes());
        batch.commit()?;
        Ok(indexed_height == range.last_height)
    }

    fn read_indexed_height(&self) -> Result<u64> {
        self.keyspace.get(CURSOR_KEY)?.map_or(Ok(0), |value| decode_height(&value))
    }

    /// Answers `Query::AccountHistory`. A page may hold fewer than `limit` entries and still have a next one.
    pub fn read_page(
        &self,
        account: u64,
        times_us: Range<u64>,
        from_position: u64,
        limit: u32,
    ) -> Result<QueryReply> {
        let head = self.replica.chain.get_head();
        let (limit, mut entries) = ((limit as usize).clamp(1, MAX_PAGE_ENTRIES), Vec::new());
        let (heights, mut next_position) = self.select_heights(account, &times_us, from_position, &head)?;
        for height in heights {
            let block = self.replica.chain.read_block(height)?;
            entries.extend(block.iter_logged_entries().filter(|logged| {
                logged.position >= from_position
                    && logged.entry.operation.iter_accounts().any(|id| id == account)
            }));
            if let Some(first_excluded) = entries.get(limit) {
                next_position = Some(first_excluded.position);
                entries.truncate(limit);
                break;
            }
        }
        Ok(QueryReply { height: head.height, answer: Answer::AccountHistory { entries, next_position } })
    }

    /// Returns the heights that one page reads, and the position at which later ones begin if there are any.
    fn select_heights(
        &self,
        account: u64,
        times_us: &Range<u64>,
        from_position: u64,
        head: &Header,
    ) -> Result<(Vec<u64>, Option<u64>)> {
        let chain = &self.replica.chain;
        let end_height = self.find_first_height(times_us.end, head)?;
        let mut first_height = self.find_first_height(times_us.start, head)?;
        if from_position > 0 {
            first_height =
                first_height.max(chain.find_height_by_position(from_position)?.unwrap_or(end_height));
        }
        if first_height >= end_height {
            return Ok((Vec::new(), None));
        }
        let pruned_height = chain.get_reader().get_pruned_height();
        ensure!(
            first_height > pruned_height,
            "the period includes heights up to {pruned_height}, which are pruned"
        );
        let indexed_height = self.read_indexed_height()?;
        let first_unindexed = (indexed_height + 1).clamp(first_height, end_height);
        let keys =
            self.keyspace.range(encode_key(account, first_height)..encode_key(account, first_unindexed));
        let mut heights: Vec<u64> = keys
            .take(MAX_PAGE_BLOCKS + 1)
            .map(|guard| decode_height(&guard.key()?))
            .collect::<Result<_>>()?;
        if let Some(next_height) = heights.get(MAX_PAGE_BLOCKS).copied() {
            heights.truncate(MAX_PAGE_BLOCKS);
            return Ok((heights, Some(chain.read_block(next_height)?.get_header().first_position)));
        }
        ensure!(
            end_height - first_unindexed <= MAX_UNINDEXED_BLOCKS,
            "the account history is indexed up to height {indexed_height} of {}",
            head.height
        );
        heights.extend(first_unindexed..end_height);
        Ok((heights, None))
    }

    /// Returns the first height whose timestamp is at least `time_us`, or the one after `head`.
    fn find_first_height(&self, time_us: u64, head: &Header) -> Result<u64> {
        if time_us <= self.replica.genesis.timestamp_us {
            return Ok(1);
        }
        if time_us > head.timestamp_us {
            return Ok(head.height + 1);
        }
        let earlier_height = self.replica.chain.find_height_by_time(time_us - 1)?;
        Ok(earlier_height.with_context(|| format!("this node does not hold the time {time_us} us"))? + 1)
    }
}

fn encode_key(account: u64, height: u64) -> [u8; 16] {
    (u128::from(account) << 64 | u128::from(height)).to_be_bytes()
}

fn decode_height(bytes: &[u8]) -> Result<u64> {
    Ok(u64::from_be_bytes(*bytes.last_chunk().context("the account history index is damaged")?))
}
