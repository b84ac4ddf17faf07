//! Process-wide set-up that every command shares: logging, panics and resource limits.

use std::io::{self, IsTerminal};
use std::time::Duration;

use clap::ValueEnum;
use rustix::process::{Resource, getrlimit, setrlimit};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum LogFormat {
    Text,
    /// One JSON object on each line.
    Json,
}

/// Sends logs to standard error, at the level that `RUST_LOG` selects (default `info`).
pub fn initialize_logging(format: LogFormat) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    match format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}

/// A panic means that an invariant is broken, so no other thread may go on signing or answering.
pub fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
}

/// The usual soft limit of 1,024 is less than a node needs for its peers and clients.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the soft limit on open files to the hard limit");
    }
}

/// A sequencer is idle for three terms in four, and with a shorter delay would take page faults for its
/// block buffers at the start of each of its own.
pub const DEFAULT_PURGE_DELAY: Duration = Duration::from_secs(30);
/// No receipt waits for an observer, and its history index frees large buffers that are rarely reused.
pub const OBSERVER_PURGE_DELAY: Duration = Duration::from_secs(1);

/// Sets how long the allocator keeps freed memory. Call it before any other thread exists.
#[expect(unsafe_code, reason = "mimalloc's options have no safe binding")]
pub fn set_purge_delay(delay: Duration) {
    // The bindings omit this constant, which precedes `mi_option_use_numa_nodes` in mimalloc.h.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = libmimalloc_sys::mi_option_use_numa_nodes - 1;
    // SAFETY: the call is not thread safe, and both callers make it before any other thread exists.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, delay.as_millis() as _) }
}
