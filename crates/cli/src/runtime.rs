//! Process-wide set-up: panics, signals and resource limits.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGXFSZ};

use crate::logging::{flush_log, queue_line};

/// How long the other threads may run after a panic, if standard error does not take its message.
const PANIC_FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

/// A panic means that an invariant is broken, so no other thread may go on signing or answering.
pub fn abort_on_panic() {
    // The default hook would wait forever on a full pipe.
    std::panic::set_hook(Box::new(|information| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        queue_line(format!("thread '{}' {information}\n", thread.name().unwrap_or("unnamed")).as_bytes());
        if backtrace.status() == BacktraceStatus::Captured {
            queue_line(backtrace.to_string().as_bytes());
        }
        flush_log(PANIC_FLUSH_TIMEOUT);
        std::process::abort();
    }));
}

/// Keeps a server running on SIGHUP, which only reloads its certificate, and on SIGXFSZ, which a log file at
/// the size limit raises. A write past that limit still fails.
pub fn disable_terminating_signals() -> io::Result<()> {
    [SIGHUP, SIGXFSZ]
        .into_iter()
        .try_for_each(|signal| signal_hook::flag::register(signal, Arc::default()).map(drop))
}

/// The usual soft limit of 1,024 is less than a node needs for its peers and clients.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // Servers divide whatever limit is in force, and report one that is too low.
    let _ = setrlimit(Resource::Nofile, limit);
}

/// Under overload a sequencer builds large blocks in one term of four. With a shorter delay, it would take page faults for
/// their buffers at the start of each.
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
