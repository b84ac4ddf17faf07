//! Logging to standard error that never blocks or fails the caller. A closed, full or stalled standard error
//! costs log lines, which are counted.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use attestlog_types::health::DROPPED_LOG_LINE_COUNT;
use clap::ValueEnum;
use tracing::level_filters::LevelFilter;
use tracing::{Level, Metadata};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::log_limit::LogLimit;

/// About 20,000 lines.
const MAX_QUEUED_BYTES: usize = 4 << 20;

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: Vec::new(), unwritten_bytes: 0 });
static QUEUE_CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: Vec<Vec<u8>>,
    /// Includes the lines that the writing thread has taken.
    unwritten_bytes: usize,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum LogFormat {
    Text,
    /// One JSON object on each line.
    Json,
}

/// Sends logs to standard error, at the level that `RUST_LOG` selects (default `info`).
pub fn initialize_logging(format: LogFormat) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| QueueWriter);
    match format {
        LogFormat::Text => builder
            .with_ansi(io::stderr().is_terminal())
            .finish()
            .with(filter_fn(is_loggable))
            .with(LogLimit::new())
            .init(),
        LogFormat::Json => builder
            .json()
            .flatten_event(true)
            .finish()
            .with(filter_fn(is_loggable))
            .with(LogLimit::new())
            .init(),
    }
}

/// The HTTP library traces the bytes of each request, with its bearer token.
fn is_loggable(metadata: &Metadata) -> bool {
    *metadata.level() != Level::TRACE || !metadata.target().starts_with("ureq")
}

/// Queues `line`, with its newline, for standard error.
pub fn queue_line(line: &[u8]) {
    // Started on first use, because the allocator's options must be set while there is only one thread.
    static HAS_WRITER: LazyLock<bool> =
        LazyLock::new(|| thread::Builder::new().name("log".into()).spawn(run_writer).is_ok());
    if !*HAS_WRITER {
        // Without memory for a thread the process is about to fail, and this line says why.
        return drop(io::stderr().write_all(line));
    }
    let mut queue = lock_queue();
    if queue.unwritten_bytes >= MAX_QUEUED_BYTES {
        DROPPED_LOG_LINE_COUNT.fetch_add(1, Relaxed);
        return;
    }
    queue.unwritten_bytes += line.len();
    queue.lines.push(line.to_vec());
    QUEUE_CHANGED.notify_all();
}

/// Waits until standard error has taken or refused every queued line.
pub fn flush_log(timeout: Duration) {
    drop(QUEUE_CHANGED.wait_timeout_while(lock_queue(), timeout, |queue| queue.unwritten_bytes > 0));
}

fn run_writer() {
    // A write through `io::Stderr` would hold its lock while it blocks.
    let mut output: Box<dyn Write> = match io::stderr().as_fd().try_clone_to_owned() {
        Ok(descriptor) => Box::new(File::from(descriptor)),
        Err(_) => Box::new(io::stderr()),
    };
    loop {
        let queue = QUEUE_CHANGED.wait_while(lock_queue(), |queue| queue.lines.is_empty());
        let lines = std::mem::take(&mut { queue }.unwrap_or_else(PoisonError::into_inner).lines);
        let failure_count = lines.iter().filter(|line| output.write_all(line).is_err()).count();
        DROPPED_LOG_LINE_COUNT.fetch_add(failure_count as u64, Relaxed);
        lock_queue().unwritten_bytes -= lines.iter().map(Vec::len).sum::<usize>();
        QUEUE_CHANGED.notify_all();
    }
}

fn lock_queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The subscriber passes each event in one `write`.
struct QueueWriter;

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        queue_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
