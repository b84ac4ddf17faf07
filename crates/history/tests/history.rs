//! Compares the index with a scan of the log, across restarts, gaps, retention and damage.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use attestlog_history::{FinalLog, HistoryConfig, HistoryError, HistoryIndex, HistoryQuery, Result};
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block};
use attestlog_types::{Block, Hash, Header, Operation, TransferId};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

const BLOCK_COUNT: u64 = 600;
const FEE_ACCOUNT: u64 = 0;
const ACCOUNTS: [u64; 5] = [FEE_ACCOUNT, 1 << 56, 77 << 56, u64::MAX, 12345];
const ALL_TIMES: Range<u64> = 0..u64::MAX;
const CONFIG: HistoryConfig = HistoryConfig {
    max_buffered_postings: 300,
    max_buffered_blocks: 16,
    max_run_bytes: 1 << 20,
    max_scanned_blocks: 4,
    max_page_blocks: 3,
};

fn get_timestamp_us(height: u64) -> u64 {
    GENESIS_TIMESTAMP_US + 1000 * height
}

#[derive(Clone, Default)]
struct Extent {
    head_height: u64,
    pruned_height: u64,
    missing_heights: Range<u64>,
}

struct MemoryLog {
    genesis_header: Header,
    blocks: Vec<Arc<Block>>,
    extent: Mutex<Extent>,
}

impl MemoryLog {
    fn generate(seed: u64) -> Self {
        let (cluster, mut random) = (TestCluster::new(&[1], 1, 1), SmallRng::seed_from_u64(seed));
        let mut blocks: Vec<Arc<Block>> = Vec::new();
        for height in 1..=BLOCK_COUNT {
            let transfer_count = if random.random_ratio(1, 4) { 0 } else { random.random_range(1..40) };
            let draw_transfer = |_| {
                let [debit, credit] =
                    [(); 2].map(|()| random.random_range(1..=256u64).saturating_mul(1 << 56));
                let credit = if random.random_ratio(1, 3) { FEE_ACCOUNT } else { credit };
                Operation::new_transfer(TransferId::new(height, random.random()), debit, credit, 1)
            };
            let transfers: Vec<_> = (0..transfer_count).map(draw_transfer).collect();
            let envelope = (transfer_count > 0).then(|| cluster.sign_envelope(transfers));
            let parent = blocks.last().map_or(cluster.genesis.get_header(), |block| block.get_header());
            blocks.push(build_unexecuted_block(parent, get_timestamp_us(height), envelope.as_slice()).into());
        }
        Self { genesis_header: *cluster.genesis.get_header(), blocks, extent: Mutex::default() }
    }

    fn find_height(&self, is_earlier: impl Fn(&Header) -> bool) -> Result<u64> {
        let height = self.blocks.partition_point(|block| is_earlier(block.get_header())) as u64 + 1;
        let is_retained = height > self.get_pruned_height();
        is_retained.then_some(height).ok_or_else(|| HistoryError::Log(format!("height {height} is pruned")))
    }
}

impl FinalLog for MemoryLog {
    fn get_head(&self) -> Header {
        let index = self.extent.lock().head_height.checked_sub(1);
        index.map_or(self.genesis_header, |index| *self.blocks[index as usize].get_header())
    }

    fn list_held_ranges(&self) -> Vec<Range<u64>> {
        let Extent { head_height, pruned_height, missing_heights } = self.extent.lock().clone();
        vec![
            pruned_height + 1..missing_heights.start,
            missing_heights.end.max(pruned_height + 1)..head_height + 1,
        ]
    }

    fn get_pruned_height(&self) -> u64 {
        self.extent.lock().pruned_height
    }

    fn read_block(&self, height: u64) -> Result<Arc<Block>> {
        let is_held = self.list_held_ranges().iter().any(|range| range.contains(&height));
        let block = is_held.then(|| self.blocks[height as usize - 1].clone());
        block.ok_or_else(|| HistoryError::Log(format!("height {height} is not held")))
    }

    fn find_height_by_time(&self, time_us: u64) -> Result<u64> {
        self.find_height(|header| header.timestamp_us < time_us)
    }

    fn find_height_by_position(&self, position: u64) -> Result<u64> {
        self.find_height(|header| header.get_end_position() <= position)
    }
}

struct Fixture {
    log: Arc<MemoryLog>,
    directory: TempDir,
    index: HistoryIndex,
}

impl Fixture {
    fn new() -> Self {
        let (log, directory) = (Arc::new(MemoryLog::generate(1)), TempDir::new().unwrap());
        let index = HistoryIndex::open(log.clone(), directory.path(), Hash::ZERO, CONFIG).unwrap();
        Self { log, directory, index }
    }

    fn reopen_index(&mut self) {
        self.index = HistoryIndex::open(self.log.clone(), self.directory.path(), Hash::ZERO, CONFIG).unwrap();
    }

    fn publish_until(&self, height: u64) {
        self.log.extent.lock().head_height = height;
    }

    fn index_all_blocks(&self) {
        while self.index.index_blocks().unwrap() {}
    }

    fn merge_all_runs(&self) {
        while self.index.maintain_runs().unwrap() {}
    }

    fn list_files(&self) -> Vec<PathBuf> {
        let mut paths: Vec<_> =
            fs::read_dir(&self.directory).unwrap().map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }

    /// Reads every page. Panics if the pages succeed and differ from a scan of the whole log.
    fn check_history(&self, account: u64, times_us: Range<u64>, limit: usize) -> Result<()> {
        let blocks = &self.log.blocks[..self.log.get_head().height as usize];
        let expected: Vec<_> = (blocks.iter().flat_map(|block| block.iter_logged_entries()))
            .filter(|logged| [logged.entry.operation.debit, logged.entry.operation.credit].contains(&account))
            .filter(|logged| times_us.contains(&logged.timestamp_us))
            .collect();
        let (mut entries, mut next_position) = (Vec::new(), Some(0));
        while let Some(from_position) = next_position {
            let page = self.index.read_page(&HistoryQuery {
                account,
                times_us: times_us.clone(),
                from_position,
                limit,
            })?;
            assert!(
                page.entries.len() <= limit && (page.next_position.is_none() || !page.entries.is_empty())
            );
            entries.extend(page.entries);
            next_position = page.next_position;
        }
        assert!(entries == expected, "account {account}, times {times_us:?}, limit {limit}");
        Ok(())
    }

    fn check_accounts(&self, times_us: Range<u64>) -> Result<()> {
        ACCOUNTS.iter().try_for_each(|account| self.check_history(*account, times_us.clone(), 50))
    }
}

#[test]
fn history_is_complete_or_fails_at_every_step() {
    for seed in 0..8 {
        let (mut fixture, mut random) = (Fixture::new(), SmallRng::seed_from_u64(seed));
        let (mut height, mut success_count) = (0, 0);
        while height < BLOCK_COUNT {
            match random.random_range(0..20) {
                0 => fixture.reopen_index(),
                1..8 => {
                    height = BLOCK_COUNT.min(height + random.random_range(1..20));
                    fixture.publish_until(height);
                }
                8..17 => drop(fixture.index.index_blocks().unwrap()),
                _ => drop(fixture.index.maintain_runs().unwrap()),
            }
            let [start, end] = [(); 2].map(|()| get_timestamp_us(random.random_range(0..height + 3)));
            let account = ACCOUNTS[random.random_range(0..ACCOUNTS.len())];
            match fixture.check_history(account, start.min(end)..start.max(end), random.random_range(1..30)) {
                Ok(()) => success_count += 1,
                Err(error) => {
                    assert!(matches!(error, HistoryError::NotIndexed { .. }), "seed {seed}: {error}")
                }
            }
        }
        assert!(success_count > 20, "seed {seed}: {success_count} successful reads");
        fixture.index_all_blocks();
        assert_eq!(fixture.index.count_unindexed_blocks(), 0);
        fixture.check_accounts(ALL_TIMES).unwrap();
    }
}

#[test]
fn runs_of_a_replaced_log_are_rebuilt() {
    for restored_height in [20, BLOCK_COUNT] {
        let mut fixture = Fixture::new();
        fixture.publish_until(300);
        fixture.index_all_blocks();
        fixture.merge_all_runs();
        fixture.log = Arc::new(MemoryLog::generate(2));
        fixture.publish_until(restored_height);
        fixture.reopen_index();
        fixture.publish_until(BLOCK_COUNT);
        fixture.index_all_blocks();
        fixture.check_accounts(ALL_TIMES).unwrap();
    }
}

#[test]
fn a_short_lag_is_read_from_the_log_and_a_long_one_fails() {
    let fixture = Fixture::new();
    fixture.publish_until(CONFIG.max_scanned_blocks);
    fixture.check_accounts(ALL_TIMES).unwrap();
    fixture.publish_until(CONFIG.max_scanned_blocks + 1);
    let result = fixture.check_accounts(ALL_TIMES);
    assert!(
        matches!(result, Err(HistoryError::NotIndexed { first_height: 1, last_height: 5 })),
        "{result:?}"
    );
}

#[test]
fn a_gap_fails_only_the_periods_that_overlap_it_until_its_backfill() {
    let fixture = Fixture::new();
    fixture.publish_until(100);
    fixture.index_all_blocks();
    for gap_end in [400, 250, 103] {
        *fixture.log.extent.lock() =
            Extent { head_height: 500, pruned_height: 0, missing_heights: 101..gap_end };
        fixture.index_all_blocks();
        fixture.merge_all_runs();
        assert_eq!(fixture.index.count_unindexed_blocks(), gap_end - 101);
        fixture.check_accounts(0..get_timestamp_us(101)).unwrap();
        fixture.check_accounts(get_timestamp_us(gap_end)..u64::MAX).unwrap();
        ACCOUNTS.iter().for_each(|account| drop(fixture.check_history(*account, ALL_TIMES, 50).unwrap_err()));
    }
    fixture.log.extent.lock().missing_heights = 0..0;
    fixture.index_all_blocks();
    fixture.check_accounts(ALL_TIMES).unwrap();
}

#[test]
fn retention_removes_runs_and_refuses_pruned_periods() {
    let fixture = Fixture::new();
    fixture.publish_until(BLOCK_COUNT);
    fixture.index_all_blocks();
    let oldest_path = fixture.list_files().remove(0);
    fixture.log.extent.lock().pruned_height = 300;
    fixture.merge_all_runs();
    assert!(!oldest_path.exists() && !fixture.index.index_blocks().unwrap());
    let message = fixture.check_history(12345, ALL_TIMES, 50).unwrap_err().to_string();
    assert!(message.ends_with("history after 2027-01-01T00:00:00.301000Z"), "{message}");
    fixture.check_accounts(get_timestamp_us(301) + 1..u64::MAX).unwrap();
}

#[test]
fn one_bound_may_lie_in_the_pruned_period() {
    let fixture = Fixture::new();
    fixture.publish_until(BLOCK_COUNT);
    fixture.index_all_blocks();
    let logged =
        fixture.log.blocks[400..].iter().find_map(|block| block.iter_logged_entries().next()).unwrap();
    let account = logged.entry.operation.debit;
    let read_entries = |from_us, from_position| {
        let query = HistoryQuery { account, times_us: from_us..u64::MAX, from_position, limit: 1 };
        fixture.index.read_page(&query).unwrap().entries
    };
    fixture.log.extent.lock().pruned_height = 300;
    assert_eq!(read_entries(get_timestamp_us(100), logged.position), [logged]);
    assert_eq!(read_entries(logged.timestamp_us, 1), [logged]);
}

#[test]
fn a_crash_during_a_merge_duplicates_nothing() {
    let mut fixture = Fixture::new();
    fixture.publish_until(BLOCK_COUNT);
    fixture.index_all_blocks();
    let inputs: Vec<_> =
        fixture.list_files().into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    fixture.merge_all_runs();
    let outputs = fixture.list_files();
    assert!(outputs.len() * 3 < inputs.len(), "{} runs became {}", inputs.len(), outputs.len());
    inputs.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::write(fixture.directory.path().join(".tmpAb12Cd"), "an unfinished run").unwrap();

    fixture.reopen_index();
    assert_eq!(fixture.list_files(), outputs);
    fixture.check_accounts(ALL_TIMES).unwrap();
}

#[test]
fn damaged_runs_are_never_believed_and_are_rebuilt() {
    let damages: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.chunks_mut(4096).for_each(|page| page[9] ^= 1),
        |bytes| bytes.rotate_left(4096),
        |bytes| bytes.truncate(bytes.len() - 4096),
    ];
    for apply_damage in damages {
        let mut fixture = Fixture::new();
        fixture.publish_until(BLOCK_COUNT);
        fixture.index_all_blocks();
        fixture.merge_all_runs();
        let path =
            fixture.list_files().into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        assert!(bytes.len() > 4096);
        apply_damage(&mut bytes);
        fs::write(&path, bytes).unwrap();

        fixture.reopen_index();
        fixture.check_accounts(ALL_TIMES).unwrap_err();
        fixture.merge_all_runs();
        fixture.index_all_blocks();
        fixture.check_accounts(ALL_TIMES).unwrap();
    }
}

#[test]
fn a_merge_of_a_damaged_run_fails_and_the_run_is_rebuilt() {
    let fixture = Fixture::new();
    fixture.publish_until(BLOCK_COUNT);
    fixture.index_all_blocks();
    let path = fixture.list_files().remove(1);
    fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    assert!(matches!(fixture.index.maintain_runs(), Err(HistoryError::Damaged { .. })));
    fixture.merge_all_runs();
    fixture.index_all_blocks();
    fixture.check_accounts(ALL_TIMES).unwrap();
}
