//! One run from start to finish.

use std::fs::File;
use std::io::{self, Write};
use std::iter::{self, Peekable};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use attestlog_client::{get_cluster_time_us, get_unix_time_us};
use attestlog_config::ClusterDirectory;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Runtime;

use crate::collector::Collector;
use crate::history::HistoryWriter;
use crate::measurement::{Latencies, Measurement};
use crate::pacer::Pacer;
use crate::recorder::{FinishedRead, FinishedTransfer, Recorder, TransferResult};
use crate::stages::{StageCollector, StageProfile};
use crate::target::Target;
use crate::workload::{
    Batch, IdSource, Mix, Population, ReadKind, ReadSchedule, Surge, SurgeInterval, Trace, TraceSettings,
    Traffic, TrafficSettings, Workload, generate_lookups, generate_reads, load_reads,
};
use crate::{BenchArguments, BenchCommand, BenchReport, LoadOptions};

const DEFAULT_CLIENT_COUNT: u32 = 8;
const REAL_TRAFFIC_CLIENT_COUNT: u32 = 400;
const REAL_TRAFFIC_READS_PER_TRANSFER: f64 = 2.0;
const DEFAULT_MAX_THREADS: usize = 8;
const COLLECTION_INTERVAL: Duration = Duration::from_millis(10);
const HISTORY_ERROR: &str = "cannot write the --history file";

/// Runs `attestlog bench`.
pub fn run_bench(arguments: &BenchArguments) -> Result<()> {
    let report = match &arguments.command {
        Some(BenchCommand::Merge { files }) => merge_files(files)?,
        None => {
            let directory = ClusterDirectory::open(arguments.dir.as_ref().context("--dir is required")?)?;
            measure_load(&directory, &arguments.options)?
        }
    };
    let text = if arguments.json { serde_json::to_string(&report)? } else { report.to_string() };
    Ok(writeln!(io::stdout(), "{text}")?)
}

fn merge_files(files: &[PathBuf]) -> Result<BenchReport> {
    let (first, others) = files.split_first().context("no files to merge")?;
    let mut merged = Measurement::load(first)?;
    for path in others {
        merged
            .merge(&Measurement::load(path)?)
            .with_context(|| format!("cannot merge {}", path.display()))?;
    }
    Ok(BenchReport::new(&merged))
}

/// Sends the load and blocks until it has finished. It starts its own runtime, so it must not be called
/// from an asynchronous task.
fn measure_load(directory: &ClusterDirectory, options: &LoadOptions) -> Result<BenchReport> {
    let mut schedule = Schedule::load(directory, options)?;
    let (warmup_us, schedule_end_us) =
        (options.warmup.as_micros() as u64, schedule.transfers.get_duration_us());
    ensure!(warmup_us < schedule_end_us, "the load lasts {schedule_end_us} µs, which must exceed --warmup");
    let client_count = schedule.transfers.get_client_count();
    let key_indexes =
        Vec::from_iter((0..client_count).map(|client| schedule.transfers.get_key_index(client)));

    let runtime = create_runtime(options)?;
    // A flood of lookups must reach the payments only through the nodes, and not through this process's task queues.
    let lookup_runtime = (options.lookups_per_payment > 0.0).then(|| create_runtime(options)).transpose()?;
    let lookup_handle = lookup_runtime.as_ref().unwrap_or(&runtime).handle().clone();
    let target = runtime.block_on(Target::connect(directory, options, &key_indexes, lookup_handle))?;
    let reader = target.get_reader().filter(|_| !options.no_stages);
    let stage_collector = reader.map(|reader| StageCollector::connect(reader, warmup_us)).transpose()?;
    let history = options.history.as_deref().map(create_file).transpose()?;
    let history = history.map(HistoryWriter::new).transpose().context(HISTORY_ERROR)?;
    let histogram_file = options.histogram.as_deref().map(create_file).transpose()?;

    let (start_time, start_unix_us) = wait_for_start(options.start_at)?;
    let recorder = Arc::new(Recorder::new(start_time, lookup_runtime.is_some()));
    let times = Measurement { start_unix_us, warmup_us, schedule_end_us, ..Measurement::default() };
    let mut collector = Collector::new(times, options.series, options.large_clients, history);
    let deadline_us = schedule_end_us.max(schedule.last_read_us) + options.drain_timeout.as_micros() as u64;
    let pacer = Pacer {
        target: &target,
        recorder: &recorder,
        max_in_flight: options.max_in_flight.into(),
        deadline_us,
    };
    let (send_delays, stages) = schedule.send_load(&pacer, &mut collector, stage_collector);

    let mut counts = target.get_counts();
    // This records everything that is still outstanding as pending.
    drop((target, runtime, lookup_runtime));
    if let Some(message) = recorder.get_fatal_error() {
        bail!("{message}");
    }
    collector.collect_results(&recorder).context(HISTORY_ERROR)?;
    counts.unsent_count =
        schedule.record_unsent(recorder.get_time_us(), &mut collector).context(HISTORY_ERROR)?;
    counts.client_count = client_count as u64;
    let mut measurement =
        Measurement { send_delays, stages, ..collector.finish_measurement().context(HISTORY_ERROR)? };
    measurement.counts.add_counts(&counts);
    if let Some(mut file) = histogram_file {
        file.write_all(&serde_json::to_vec(&measurement)?).context("cannot write the --histogram file")?;
    }
    Ok(BenchReport::new(&measurement))
}

fn join_thread<T>(thread: thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn create_file(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot create {}", path.display()))
}

fn create_runtime(options: &LoadOptions) -> io::Result<Runtime> {
    let default_thread_count = thread::available_parallelism()?.get().min(DEFAULT_MAX_THREADS);
    let thread_count = options.threads.map_or(default_thread_count, |count| count.get());
    tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
}

/// Returns the start on the monotonic clock and in Unix microseconds.
fn wait_for_start(start_at: Option<SystemTime>) -> Result<(Instant, u64)> {
    let Some(start_at) = start_at else { return Ok((Instant::now(), get_unix_time_us())) };
    let delay = match start_at.duration_since(SystemTime::now()) {
        Ok(delay) => delay,
        Err(error) => bail!("--start-at was {:.1?} in the past when this host was ready", error.duration()),
    };
    let start_time = Instant::now() + delay;
    thread::sleep(delay);
    Ok((start_time, start_at.duration_since(UNIX_EPOCH)?.as_micros() as u64))
}

fn get_surge_interval(options: &LoadOptions) -> Result<SurgeInterval> {
    let (start, duration) = options.surge_start.map(|it| (it, options.surge_duration)).unwrap_or_default();
    ensure!(
        start + duration <= options.duration,
        "the surge ends at {:?}, after --duration, which is {:?}",
        start + duration,
        options.duration
    );
    Ok(SurgeInterval { start_us: start.as_micros() as u64, duration_us: duration.as_micros() as u64 })
}

/// What is still to be sent.
struct Schedule {
    transfers: Box<dyn Workload>,
    /// The balance reads and the lookups.
    reads: [Peekable<ReadSchedule>; 2],
    last_read_us: u64,
}

impl Schedule {
    fn load(directory: &ClusterDirectory, options: &LoadOptions) -> Result<Self> {
        let mut schedule = match (&options.trace, options.rate) {
            (Some(path), None) => {
                let settings = TraceSettings {
                    client_count: options.clients,
                    shard: options.trace_shard,
                    start_at: options.start_at,
                };
                let trace = Mix::new(Trace::load(path, settings, &options.columns)?, options.mix, 0);
                Self::new(trace, [Box::new(iter::empty()), Box::new(iter::empty())])
            }
            (None, Some(rate)) => Self::generate(directory, options, rate)?,
            _ => bail!("pass either --rate or --trace"),
        };
        if let Some(path) = &options.reads {
            let reads = load_reads(path, options.trace_shard, &options.columns)?;
            schedule.last_read_us = reads.last().map_or(0, |read| read.at_us);
            schedule.reads[ReadKind::Balance as usize] =
                (Box::new(reads.into_iter()) as ReadSchedule).peekable();
        }
        Ok(schedule)
    }

    fn new(transfers: impl Workload + 'static, reads: [ReadSchedule; 2]) -> Self {
        Self { transfers: Box::new(transfers), reads: reads.map(Iterator::peekable), last_read_us: 0 }
    }

    fn generate(directory: &ClusterDirectory, options: &LoadOptions, rate: u64) -> Result<Self> {
        let (default_client_count, reads_per_transfer) = match options.real_traffic {
            true => (REAL_TRAFFIC_CLIENT_COUNT, REAL_TRAFFIC_READS_PER_TRANSFER),
            false => (DEFAULT_CLIENT_COUNT, 0.0),
        };
        let client_count = options.clients.unwrap_or(default_client_count) as usize;
        let large_client_count = options.large_clients.unwrap_or(0);
        ensure!(
            large_client_count < client_count,
            "--large-clients is {large_client_count}, but must be below --clients, which is {client_count}"
        );
        let settings = TrafficSettings {
            rate,
            duration_us: options.duration.as_micros() as u64,
            client_count,
            large_client_count,
            large_share: options.large_share,
            has_uniform_accounts: options.uniform_accounts,
            is_linked: !options.unlinked,
            has_long_payments: options.real_traffic,
            retry_share: options.retry_share,
        };
        let mut random = SmallRng::seed_from_u64(options.seed.unwrap_or_else(rand::random));
        let population = Arc::new(Population::load(directory, &*directory.load_genesis()?, &mut random)?);
        let reads_per_payment =
            options.reads_per_payment.unwrap_or(reads_per_transfer * settings.get_mean_payment_length());
        let reads = generate_reads(&settings, reads_per_payment, population.clone(), random.random());
        let interval = get_surge_interval(options)?;
        let duration_us = settings.duration_us + interval.duration_us;
        let payments = Traffic::new(TrafficSettings { duration_us, ..settings }, population, random.random());
        let traffic = Mix::new(Surge { payments, interval }, options.mix, random.random());
        let lookups = generate_lookups(&settings, options.lookups_per_payment, random.random());
        Ok(Self::new(traffic, [reads, lookups]))
    }

    /// Paces on other threads and collects on this one. Returns the pacer's delays and the samples' stages.
    fn send_load(
        &mut self,
        pacer: &Pacer,
        collector: &mut Collector,
        stage_collector: Option<StageCollector>,
    ) -> (Latencies, StageProfile) {
        thread::scope(|scope| {
            let (stop_sender, stop_signal) = mpsc::channel();
            let stages =
                stage_collector.map(|it| scope.spawn(|| it.collect_profile(pacer.recorder, stop_signal)));
            let sender = scope.spawn(|| {
                let send_delays = thread::scope(|scope| {
                    for reads in &mut self.reads {
                        scope.spawn(|| pacer.send_reads(reads));
                    }
                    pacer.send_transfers(&mut *self.transfers)
                });
                pacer.wait_for_outcomes();
                send_delays
            });
            while !sender.is_finished() {
                thread::sleep(COLLECTION_INTERVAL);
                if let Err(error) = collector.collect_results(pacer.recorder) {
                    pacer.recorder.abort_run(format!("{HISTORY_ERROR}: {error}"));
                }
            }
            drop(stop_sender);
            (join_thread(sender), stages.map(join_thread).unwrap_or_default())
        })
    }

    /// Counts what was never sent as failed at `finished_us`. Returns the number of such transfers.
    fn record_unsent(mut self, finished_us: u64, collector: &mut Collector) -> io::Result<u64> {
        for read in self.reads.into_iter().flatten() {
            let kind = read.subject.get_kind();
            collector.add_read(FinishedRead {
                kind,
                scheduled_us: read.at_us,
                finished_us,
                is_answered: false,
            });
        }
        let (mut ids, mut batch, mut unsent_count) =
            (IdSource::new(get_cluster_time_us() / 1000), Batch::default(), 0);
        while let Some(due) = self.transfers.peek_payment() {
            self.transfers.take_payment(&mut ids, &mut batch);
            batch.operations.clear();
            for ticket in batch.tickets.drain(..) {
                collector.add_transfer(FinishedTransfer {
                    client: due.client,
                    ticket,
                    finished_us,
                    result: TransferResult::PENDING,
                })?;
                unsent_count += 1;
            }
        }
        Ok(unsent_count)
    }
}
