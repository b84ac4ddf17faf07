//! Measures the index on a generated log: 40 million sparse accounts, Zipf payees and a fee account.
//!
//! Times exclude the generation of blocks, which stands in for reading them from the log.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use attestlog_history::{FinalLog, HistoryConfig, HistoryIndex, HistoryQuery, Result};
use attestlog_types::testing::TestCluster;
use attestlog_types::{Block, BlockBody, Hash, Header, Operation, ResultCode, TransferId};
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const ACCOUNT_COUNT: u64 = 40_000_000;
const FEE_ACCOUNT: u64 = 1;
const BLOCK_TRANSFERS: u16 = 250;
const BLOCK_INTERVAL_US: u64 = 10_000;
const QUERY_COUNT: u64 = 200;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 60_000_000)]
    transfers: u64,
}

fn get_account_id(rank: u64) -> u64 {
    254_700_000_000 + rank * 61_803_399 % 100_000_000
}

struct GeneratedLog {
    genesis_header: Header,
    head_height: AtomicU64,
    generation_ns: AtomicU64,
}

impl GeneratedLog {
    fn build_header(&self, height: u64) -> Header {
        Header {
            height,
            timestamp_us: height * BLOCK_INTERVAL_US,
            first_position: height.saturating_sub(1) * u64::from(BLOCK_TRANSFERS),
            entry_count: if height == 0 { 0 } else { BLOCK_TRANSFERS.into() },
            ..self.genesis_header
        }
    }

    fn time_without_generation(&self, work: impl FnOnce()) -> Duration {
        let (start, earlier_ns) = (Instant::now(), self.generation_ns.load(Relaxed));
        work();
        start.elapsed() - Duration::from_nanos(self.generation_ns.load(Relaxed) - earlier_ns)
    }
}

impl FinalLog for GeneratedLog {
    fn get_head(&self) -> Header {
        self.build_header(self.head_height.load(Relaxed))
    }

    fn list_held_ranges(&self) -> Vec<Range<u64>> {
        std::iter::once(1..self.head_height.load(Relaxed) + 1).collect()
    }

    fn get_pruned_height(&self) -> u64 {
        0
    }

    fn read_block(&self, height: u64) -> Result<Arc<Block>> {
        let (start, mut random) = (Instant::now(), SmallRng::seed_from_u64(height));
        // One envelope: the signer, the operation count, the operations and a signature.
        let mut bytes = [0, BLOCK_TRANSFERS].map(u16::to_le_bytes).concat();
        for _ in 0..BLOCK_TRANSFERS {
            let debit = get_account_id(random.random_range(0..ACCOUNT_COUNT));
            // A log-uniform rank approximates Zipf(1).
            let payee = get_account_id((ACCOUNT_COUNT as f64).powf(random.random()) as u64);
            let credit = if random.random_ratio(1, 3) { FEE_ACCOUNT } else { payee };
            Operation::new_transfer(TransferId::new(height, random.random()), debit, credit, 1)
                .encode(&mut bytes);
        }
        bytes.extend([0; 64]);
        let body = BlockBody::decode(bytes.into(), BLOCK_TRANSFERS.into()).expect("a valid envelope");
        let (parent, results) =
            (self.build_header(height - 1), vec![ResultCode::Committed; BLOCK_TRANSFERS.into()]);
        let block =
            Block::assemble(&parent, height * BLOCK_INTERVAL_US, body, results, Hash::ZERO, Hash::ZERO);
        self.generation_ns.fetch_add(start.elapsed().as_nanos() as u64, Relaxed);
        Ok(block.into())
    }

    fn find_height_by_time(&self, time_us: u64) -> Result<u64> {
        Ok(time_us.div_ceil(BLOCK_INTERVAL_US))
    }

    fn find_height_by_position(&self, position: u64) -> Result<u64> {
        Ok(position / u64::from(BLOCK_TRANSFERS) + 1)
    }
}

fn measure_queries(
    log: &GeneratedLog,
    index: &HistoryIndex,
    label: &str,
    select_account: impl Fn(u64) -> u64,
) {
    let read_page = |query_index| {
        let start_us = log.get_head().timestamp_us / 2 * query_index / QUERY_COUNT;
        let (account, times_us) = (select_account(query_index), start_us..u64::MAX);
        let query = HistoryQuery { account, times_us, from_position: 0, limit: 100 };
        log.time_without_generation(|| drop(index.read_page(&query).expect("every block is indexed")))
    };
    let mut durations: Vec<_> = (0..QUERY_COUNT).map(read_page).collect();
    durations.sort();
    let [median, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!("page of 100, {label}: p50 {median:.2?}, p99 {p99:.2?}");
}

fn main() -> Result<()> {
    let transfer_count = Arguments::parse().transfers;
    let genesis_header = *TestCluster::new(&[1], 1, 1).genesis.get_header();
    let log = Arc::new(GeneratedLog { genesis_header, head_height: 0.into(), generation_ns: 0.into() });
    let directory = tempfile::tempdir()?;
    let index = HistoryIndex::open(log.clone(), directory.path(), Hash::ZERO, HistoryConfig::default())?;

    let (mut index_time, mut merge_time) = (Duration::ZERO, Duration::ZERO);
    for height in (0..=transfer_count / u64::from(BLOCK_TRANSFERS)).step_by(10) {
        log.head_height.store(height, Relaxed);
        index_time += log.time_without_generation(|| while index.index_blocks().expect("indexing") {});
        merge_time += log.time_without_generation(|| while index.maintain_runs().expect("merging") {});
    }
    let read_size = |entry: std::io::Result<std::fs::DirEntry>| Ok(entry?.metadata()?.len());
    let sizes: Vec<u64> = std::fs::read_dir(&directory)?.map(read_size).collect::<Result<_>>()?;
    let [index_ns, merge_ns] = [index_time, merge_time].map(|time| time.as_nanos() as u64 / transfer_count);
    let byte_count = sizes.iter().sum::<u64>() as f64 / transfer_count as f64;
    println!(
        "a transfer: {index_ns} ns indexing, {merge_ns} ns merging, {byte_count:.1} bytes in {} runs",
        sizes.len()
    );

    measure_queries(&log, &index, "fee account", |_| FEE_ACCOUNT);
    measure_queries(&log, &index, "merchants", |query_index| get_account_id(100 + query_index));
    measure_queries(&log, &index, "wallets", |query_index| get_account_id(ACCOUNT_COUNT / 2 + query_index));
    Ok(())
}
