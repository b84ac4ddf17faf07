//! Measures the ledger by stage: `cargo run --release -p attestlog-ledger --example ledger_benchmark -- --help`.

// Measuring needs the clock, floating point and /proc, which the library may not use.
#![allow(clippy::disallowed_types, clippy::disallowed_methods)]

mod process;
mod run_files;
mod traffic;

use std::error::Error;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig, StateBuilder, verify_block_signatures};
use attestlog_types::Block;
use clap::Parser;
use process::{read_peak_memory, read_pool_cpu_ns};
use run_files::RunFile;
use traffic::{Mix, Traffic, generate_accounts, get_account_id};

/// The allocator of the `attestlog` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// Blocks above the final height, as in a running pipeline.
const SPECULATIVE_BLOCK_COUNT: u64 = 2;
const SIGNER_COUNT: usize = 500;
const PRELOAD_BLOCK_SIZE: usize = 10_000;
/// The blocks between two writes to `--run-directory`.
const SNAPSHOT_INTERVAL_BLOCKS: u64 = 500;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u64,
    /// Transfers in a block, one measurement for each value.
    #[arg(long, value_delimiter = ',', default_value = "250,5000,65536")]
    block_sizes: Vec<usize>,
    /// Transfers in each measurement.
    #[arg(long, default_value_t = 2_000_000)]
    transfers: usize,
    #[arg(long, default_value_t = 100)]
    envelope_size: usize,
    /// Transfers a second of simulated time, which sets the size of the id buckets.
    #[arg(long, default_value_t = 1_000_000)]
    rate: u64,
    /// Threads in the pool; 1 runs without one.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Idle time before each block, so that pool threads are asleep when it arrives.
    #[arg(long, default_value_t = 0)]
    pause_us: u64,
    /// Uses the plain execution path.
    #[arg(long)]
    plain: bool,
    /// Also times signature verification.
    #[arg(long)]
    signatures: bool,
    /// Also times reads at a pinned height, building from chunks and repair.
    #[arg(long)]
    state: bool,
    #[command(flatten)]
    mix: Mix,
    /// Operations of the mix that are executed before the measurements.
    #[arg(long, default_value_t = 0)]
    preload: usize,
    /// Measures plain transfers after the preload.
    #[arg(long)]
    plain_after_preload: bool,
    /// Keeps the full runs of keys in a file in this directory, as a node does, and not in memory.
    #[arg(long)]
    run_directory: Option<PathBuf>,
}

struct Benchmark {
    arguments: Arguments,
    traffic: Traffic,
    config: LedgerConfig,
    ledger: Ledger,
    run_file: Option<RunFile>,
    stage_end_times: Arc<Mutex<Vec<Instant>>>,
}

fn main() -> Result {
    let mut benchmark = Benchmark::new(Arguments::parse())?;
    benchmark.preload_state()?;
    let pinned_height = benchmark.ledger.get_final_height();
    let pin = benchmark.arguments.state.then(|| benchmark.ledger.pin_height(pinned_height)).transpose()?;
    println!("median ns per transfer; `mean` is the mean total, `pool` the CPU time of pool threads");
    println!(
        "{:>7}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}{:>12}{:>8}{:>8}",
        "block", "prepare", "apply", "writes", "seal", "total", "mean", "pool", "signatures", "p99", "max"
    );
    for block_size in benchmark.arguments.block_sizes.clone() {
        benchmark.measure_blocks(block_size)?;
    }
    let ledger = &benchmark.ledger;
    println!(
        "history {} KiB, ids {} KiB, keys {} KiB, {:?}, {}",
        ledger.get_retained_bytes() >> 10,
        ledger.get_id_window_bytes() >> 10,
        ledger.get_key_bytes() >> 10,
        ledger.get_capacity_usage().total,
        read_peak_memory()?
    );
    if pin.is_some() {
        benchmark.measure_reads(pinned_height)?;
        benchmark.measure_state_transfer(pinned_height)?;
    }
    Ok(())
}

impl Benchmark {
    fn new(arguments: Arguments) -> Result<Self> {
        let stage_end_times = Arc::new(Mutex::new(Vec::new()));
        let observed_times = stage_end_times.clone();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads).build()?;
        let run_file = arguments.run_directory.as_deref().map(RunFile::create).transpose()?;
        let config = LedgerConfig {
            thread_pool: (arguments.threads > 1).then(|| Arc::new(pool)),
            stage_observer: Some(Arc::new(move |_| observed_times.lock().unwrap().push(Instant::now()))),
            ..LedgerConfig::default()
        };
        let traffic = Traffic::new(arguments.accounts, SIGNER_COUNT, arguments.mix);
        let start = Instant::now();
        let ledger = Ledger::from_accounts(
            traffic.cluster.genesis.clone(),
            config.clone(),
            generate_accounts(arguments.accounts),
        )?;
        println!("built {} accounts in {:.2?}", arguments.accounts, start.elapsed());
        Ok(Self { arguments, traffic, config, ledger, run_file, stage_end_times })
    }

    fn preload_state(&mut self) -> Result {
        for _ in 0..self.arguments.preload.div_ceil(PRELOAD_BLOCK_SIZE) {
            self.measure_block(PRELOAD_BLOCK_SIZE)?;
        }
        self.traffic.mix.keys &= !self.arguments.plain_after_preload;
        Ok(())
    }

    fn measure_blocks(&mut self, block_size: usize) -> Result {
        let block_count = self.arguments.transfers.div_ceil(block_size);
        let initial_pool_ns = read_pool_cpu_ns()?;
        let samples = (0..block_count).map(|_| self.measure_block(block_size)).collect::<Result<Vec<_>>>()?;
        let pool_ns = (read_pool_cpu_ns()? - initial_pool_ns) / (block_count * block_size) as u128;
        let [prepare, apply, writes, seal, total, signatures] = std::array::from_fn(|column| {
            compute_median(samples.iter().map(|sample| sample[column]).collect()).as_nanos()
                / block_size as u128
        });
        let mean = samples.iter().map(|sample| sample[4].as_nanos()).sum::<u128>()
            / (block_count * block_size) as u128;
        let mut totals: Vec<_> =
            samples.iter().map(|sample| sample[4].as_nanos() / block_size as u128).collect();
        totals.sort_unstable();
        let (p99, max) = (totals[block_count * 99 / 100], totals[block_count - 1]);
        println!(
            "{block_size:>7}{prepare:>8}{apply:>8}{writes:>8}{seal:>8}{total:>8}{mean:>8}{pool_ns:>8}{signatures:>12}{p99:>8}{max:>8}"
        );
        Ok(())
    }

    /// Builds one block, and returns the durations in the order of the columns.
    fn measure_block(&mut self, block_size: usize) -> Result<[Duration; 6]> {
        let interval_us = block_size as u64 * 1_000_000 / self.arguments.rate;
        let timestamp_us = self.ledger.get_tip().timestamp_us + interval_us.max(1);
        let envelopes = self.traffic.generate_envelopes(
            block_size,
            self.arguments.envelope_size,
            timestamp_us,
            interval_us,
        );
        let path = if self.arguments.plain { ExecutionPath::Plain } else { ExecutionPath::Tuned };
        std::thread::sleep(Duration::from_micros(self.arguments.pause_us));
        let start = Instant::now();
        let block = self.ledger.build_block(self.ledger.get_tip_hash(), timestamp_us, &envelopes, path)?;
        let times = std::mem::take(&mut *self.stage_end_times.lock().unwrap());

        let final_height = block.get_height().saturating_sub(SPECULATIVE_BLOCK_COUNT);
        self.ledger.finalize(final_height);
        self.ledger.release_history(final_height);
        self.ledger.release_ids(u64::MAX);
        if let Some(file) = self.run_file.as_mut().filter(|_| final_height % SNAPSHOT_INTERVAL_BLOCKS == 0) {
            file.store_new_runs(&self.ledger)?;
        }
        let signatures = self.measure_signatures(&block)?;
        Ok([
            times[0] - start,
            times[1] - times[0],
            times[2] - times[1],
            times[3] - times[2],
            times[3] - start,
            signatures,
        ])
    }

    fn measure_signatures(&self, block: &Block) -> Result<Duration> {
        if !self.arguments.signatures {
            return Ok(Duration::ZERO);
        }
        let start = Instant::now();
        let pool = self.config.thread_pool.as_deref();
        verify_block_signatures(&self.traffic.cluster.genesis, &self.ledger.get_signers(), block, pool)?;
        Ok(start.elapsed())
    }

    fn measure_reads(&mut self, pinned_height: u64) -> Result {
        let (ledger, height) = (&self.ledger, self.ledger.get_final_height());
        let mut sample_id = || get_account_id(self.traffic.sample_slot());
        print_durations("read_account", 100_000, |_| ledger.read_account(sample_id(), height))?;
        print_durations("prove_account", 100_000, |_| ledger.prove_account(sample_id(), height))?;
        print_durations("read_manifest", 100, |_| ledger.read_manifest(height))?;
        for (name, height) in
            [("read_chunk, final height", height), ("read_chunk, pinned height", pinned_height)]
        {
            let indexes = ledger.read_manifest(height)?.list_chunk_indexes();
            print_durations(name, indexes.len() as u32, |number| {
                ledger.read_chunk(height, indexes[number as usize])
            })?;
        }
        Ok(())
    }

    fn measure_state_transfer(self, height: u64) -> Result {
        let (manifest, genesis) = (self.ledger.read_manifest(height)?, self.traffic.cluster.genesis.clone());
        let start = Instant::now();
        let mut builder = StateBuilder::new(genesis, self.config, manifest.clone())?;
        println!("StateBuilder::new: {:.2?}", start.elapsed());
        let mut add_duration = Duration::ZERO;
        for index in builder.get_missing_chunks() {
            let (chunk, start) = (self.ledger.read_chunk(height, index)?, Instant::now());
            builder.add_chunk(&chunk)?;
            add_duration += start.elapsed();
        }
        println!("add_chunk, all chunks: {add_duration:.2?}");
        let start = Instant::now();
        let _copy = builder.finish(self.ledger.get_header(height).ok_or("the height is not pinned")?)?;
        println!("finish: {:.2?}", start.elapsed());
        let start = Instant::now();
        let missing_count = self.ledger.into_state_builder(manifest)?.get_missing_chunks().len();
        println!("into_state_builder: {:.2?}, {missing_count} chunks differ", start.elapsed());
        Ok(())
    }
}

fn compute_median(mut durations: Vec<Duration>) -> Duration {
    durations.sort_unstable();
    durations[durations.len() / 2]
}

fn print_durations<T, E: Error + 'static>(
    name: &str,
    count: u32,
    mut run: impl FnMut(u32) -> std::result::Result<T, E>,
) -> Result {
    let measure = |index| {
        let start = Instant::now();
        run(index).map(|_| start.elapsed())
    };
    let mut durations = (0..count).map(measure).collect::<std::result::Result<Vec<_>, E>>()?;
    durations.sort_unstable();
    let get_percentile = |percent: usize| durations[durations.len() * percent / 100];
    println!("{name}: p50 {:.1?}, p99 {:.1?}", get_percentile(50), get_percentile(99));
    Ok(())
}
