//! Runs one signer's keyed payments through one ledger for hours or days of simulated time, and measures memory and speed:
//! `cargo run --release -p attestlog-ledger --example key_capacity -- --help`.
//!
//! It fails if a key is refused, forgotten within its period, or remembered after it.

// Measuring needs the clock, floating point and /proc, which the library may not use.
#![allow(clippy::disallowed_types, clippy::disallowed_methods)]

mod generated_runs;
mod initial_state;
#[allow(dead_code)]
#[path = "../ledger_benchmark/process.rs"]
mod process;
#[path = "../ledger_benchmark/traffic.rs"]
mod traffic;

use std::error::Error;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use attestlog_ledger::{ExecutionPath, HeightPin, Ledger, LedgerConfig};
use attestlog_types::chunk::ChunkId;
use attestlog_types::key_lookup::KeyLookup;
use attestlog_types::manifest::RUN_KEYS;
use attestlog_types::tables::Resource;
use attestlog_types::testing::TestCluster;
use attestlog_types::{Block, Effect, Envelope, TransferId};
use clap::Parser;
use generated_runs::GeneratedRuns;
use initial_state::{add_initial_keys, change_key_capacity};
use traffic::{Mix, Traffic, create_key, generate_accounts};

/// The allocator of the `attestlog` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const DAY_MS: u64 = 86_400_000;
const BLOCK_SIZE: u64 = 16_000;
const ENVELOPE_SIZE: usize = 2000;
/// After this many blocks with keys, one of each other `BlockKind` follows.
const COMPARISON_INTERVAL: u64 = 32;
/// A snapshot begins after this many blocks, which have about 10 million entries, and lasts for half as many.
const SNAPSHOT_INTERVAL: u64 = 624;
/// Blocks above the final height, as in a running pipeline.
const SPECULATIVE_BLOCK_COUNT: u64 = 2;
const SAMPLED_KEY_COUNT: u64 = 500;

/// The defaults are two days of 25,000 transfers/s in payments of three, with the limits of a new cluster.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40_000_000)]
    accounts: u64,
    /// New keys a second of simulated time.
    #[arg(long, default_value_t = 8334)]
    key_rate: u64,
    #[arg(long, default_value_t = 48 * 60)]
    minutes: u64,
    #[arg(long, default_value_t = 120)]
    report_minutes: u64,
    /// Begins with the keys of the preceding 24 hours, so that keys expire from the first block on.
    #[arg(long)]
    full: bool,
    /// Changes the capacity for keys in a new epoch.
    #[arg(long)]
    max_keys: Option<u64>,
    /// Uses all accounts equally often.
    #[arg(long)]
    uniform: bool,
    #[arg(long, default_value_t = 3)]
    threads: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum BlockKind {
    /// Single transfers with a key each.
    Keyed,
    /// The same without keys.
    Unkeyed,
    /// Groups of one to three transfers without keys.
    Linked,
}

struct Simulation {
    ledger: Ledger,
    cluster: Arc<TestCluster>,
    runs: Arc<GeneratedRuns>,
    /// Of the snapshot under way.
    pin: Option<HeightPin>,
    stored_run_count: u64,
    /// By `BlockKind`, the time and the number of the blocks so far.
    totals: [(Duration, u64); 3],
}

fn main() -> Result {
    let arguments = Arguments::parse();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads).build()?;
    let config = LedgerConfig { thread_pool: Some(Arc::new(pool)), ..LedgerConfig::default() };
    let mut traffic = Traffic::new(arguments.accounts, 1, Mix::default());
    let (cluster, runs) = (traffic.cluster.clone(), Arc::default());
    let mut ledger = Ledger::from_accounts(
        cluster.genesis.clone(),
        config.clone(),
        generate_accounts(arguments.accounts),
    )?;
    arguments.max_keys.map_or(Ok(()), |max_keys| change_key_capacity(&mut ledger, &cluster, max_keys))?;
    if arguments.full {
        let block_count = arguments.key_rate * DAY_MS / 1000 / BLOCK_SIZE;
        ledger = add_initial_keys(ledger, &config, &runs, (block_count, arguments.key_rate))?;
        traffic.key_count = block_count * BLOCK_SIZE;
    }
    traffic.mix.uniform = arguments.uniform;
    let (start_us, stored_run_count) = (ledger.get_tip().timestamp_us, traffic.key_count / RUN_KEYS);
    let mut simulation =
        Simulation { ledger, cluster, runs, pin: None, stored_run_count, totals: Default::default() };

    let count_blocks = |minutes: u64| (minutes * 60 * arguments.key_rate).div_ceil(BLOCK_SIZE);
    let (block_count, (sender, receiver)) = (count_blocks(arguments.minutes), mpsc::sync_channel(4));
    std::thread::spawn(move || {
        generate_blocks(traffic, (start_us, arguments.key_rate), block_count, &sender)
    });
    println!("ns an operation are means since the start");
    println!(
        "{:>7}{:>13}{:>10}{:>10}{:>8}{:>9}{:>8}",
        "minute", "live keys", "keys MiB", "ids MiB", "keyed", "unkeyed", "linked"
    );
    for (kind, timestamp_us, envelopes) in receiver {
        simulation.measure_block(kind, timestamp_us, &envelopes)?;
        let keyed_count = simulation.totals[BlockKind::Keyed as usize].1;
        if kind == BlockKind::Keyed
            && (keyed_count.is_multiple_of(count_blocks(arguments.report_minutes))
                || keyed_count == block_count)
        {
            simulation.check_sampled_keys()?;
            simulation.print_report((timestamp_us - start_us) / 60_000_000)?;
        }
    }
    Ok(())
}

/// Sends `block_count` blocks with keys, and the others between them. Each has its kind, timestamp and envelopes.
fn generate_blocks(
    mut traffic: Traffic,
    (start_us, key_rate): (u64, u64),
    block_count: u64,
    sender: &mpsc::SyncSender<(BlockKind, u64, Vec<Envelope>)>,
) -> Option<()> {
    let interval_us = BLOCK_SIZE * 1_000_000 / key_rate;
    for number in 1..=block_count {
        let kind_count = if number % COMPARISON_INTERVAL == 0 { 3 } else { 1 };
        for kind in [BlockKind::Keyed, BlockKind::Unkeyed, BlockKind::Linked].into_iter().take(kind_count) {
            // The gap leaves room for the block of `check_sampled_keys`.
            let (timestamp_us, key_count) =
                (start_us + number * interval_us + 2 * kind as u64, traffic.key_count);
            (traffic.mix.keys, traffic.mix.unlinked) = (kind == BlockKind::Keyed, kind == BlockKind::Unkeyed);
            let envelopes =
                traffic.generate_envelopes(BLOCK_SIZE as usize, ENVELOPE_SIZE, timestamp_us, interval_us);
            traffic.key_count = key_count + BLOCK_SIZE * u64::from(traffic.mix.keys);
            sender.send((kind, timestamp_us, envelopes)).ok()?;
        }
    }
    Some(())
}

impl Simulation {
    fn build_block(&mut self, timestamp_us: u64, envelopes: &[Envelope]) -> Result<Block> {
        Ok(self.ledger.build_block(
            self.ledger.get_tip_hash(),
            timestamp_us,
            envelopes,
            ExecutionPath::Tuned,
        )?)
    }

    fn measure_block(&mut self, kind: BlockKind, timestamp_us: u64, envelopes: &[Envelope]) -> Result {
        let start = Instant::now();
        let header = *self.build_block(timestamp_us, envelopes)?.get_header();
        let (duration, count) = &mut self.totals[kind as usize];
        (*duration, *count) = (*duration + start.elapsed(), *count + 1);
        let (count, final_height) = (*count, header.height.saturating_sub(SPECULATIVE_BLOCK_COUNT));
        self.ledger.finalize(final_height);
        self.ledger.release_history(final_height);
        self.ledger.release_ids(u64::MAX);
        if kind != BlockKind::Keyed {
            return Ok(());
        }
        self.runs.blocks.write().unwrap().push((header.first_position, timestamp_us / 1000 + DAY_MS));
        if count % SNAPSHOT_INTERVAL == 0 {
            self.pin = Some(self.ledger.pin_height(self.ledger.get_final_height())?);
        } else if let Some(pin) = self.pin.take_if(|_| count % SNAPSHOT_INTERVAL == SNAPSHOT_INTERVAL / 2) {
            self.finish_snapshot(pin.get_header().height, count < 2 * SNAPSHOT_INTERVAL)?;
        }
        Ok(())
    }

    /// Reads and encodes the new runs of the pinned `height`, and with `includes_tables` all other chunks. It writes nothing.
    fn finish_snapshot(&mut self, height: u64, includes_tables: bool) -> Result {
        let (manifest, mut byte_count) = (self.ledger.read_manifest(height)?, 0);
        let find_run = |index| match ChunkId::from_index(index, &manifest.tables.keys) {
            Some(ChunkId::KeyRun(run)) => Some(run),
            _ => None,
        };
        for index in manifest.list_chunk_indexes() {
            if find_run(index).map_or(includes_tables, |run| run >= self.stored_run_count) {
                byte_count += self.ledger.read_chunk(height, index)?.encode().len();
            }
        }
        if includes_tables {
            println!("the first snapshot has {} MiB of tables and new keys", byte_count >> 20);
        }
        self.stored_run_count = manifest.tables.keys.end / RUN_KEYS;
        self.ledger.attach_runs(&manifest, |index| find_run(index).map(|run| self.runs.open_run(run)));
        Ok(())
    }

    /// Checks that every key was bound. Then looks up keys of all ages, which must be found exactly within their period.
    fn check_sampled_keys(&mut self) -> Result {
        let (tip, key_count) =
            (self.ledger.get_tip(), self.runs.blocks.read().unwrap().len() as u64 * BLOCK_SIZE);
        let keys = self.ledger.read_manifest(tip.height)?.tables.keys;
        if keys.end != key_count {
            return Err(format!("only {} of {key_count} keys were bound", keys.end).into());
        }
        let numbers = (0..SAMPLED_KEY_COUNT).map(|index| index * key_count / SAMPLED_KEY_COUNT);
        let numbers =
            Vec::from_iter(numbers.chain([keys.first.saturating_sub(1), keys.first, key_count - 1]));
        let time_ms = (tip.timestamp_us + 1) / 1000;
        let create_lookup = |(index, number): (u128, &u64)| {
            let lookup = KeyLookup { key: create_key(*number), retain_until_ms: 0, origin: 0 };
            lookup.create_group(&[0, time_ms].map(|time_ms| TransferId::new(time_ms, index)))
        };
        let envelope = self.cluster.sign_envelope((0..).zip(&numbers).flat_map(create_lookup).collect());
        let block = self.build_block(tip.timestamp_us + 1, &[envelope])?;
        for (number, entry) in numbers.into_iter().zip(block.iter_entries().skip(1).step_by(2)) {
            let key = self.runs.generate_keys(number..number + 1)[0];
            let expected =
                (key.deadline_ms > time_ms).then_some(Effect::DuplicateKey { first_position: key.position });
            if entry.effect != expected {
                return Err(
                    format!("the lookup of key {number} has {:?}, not {expected:?}", entry.effect).into()
                );
            }
        }
        Ok(())
    }

    fn print_report(&self, minute: u64) -> Result {
        let key_count = self.ledger.get_capacity_usage().total.0[Resource::Keys as usize];
        let (key_mib, id_mib) = (self.ledger.get_key_bytes() >> 20, self.ledger.get_id_window_bytes() >> 20);
        let [keyed, unkeyed, linked] =
            self.totals.map(|(duration, count)| duration.as_nanos() / u128::from(count.max(1) * BLOCK_SIZE));
        let memory = process::read_peak_memory()?;
        println!(
            "{minute:>7}{key_count:>13}{key_mib:>10}{id_mib:>10}{keyed:>8}{unkeyed:>9}{linked:>8}  {memory}"
        );
        Ok(())
    }
}
