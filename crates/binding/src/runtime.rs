//! The threads that run the calls of all sessions of a process.

use std::process;
use std::sync::Mutex;

use tokio::runtime::{Builder, Handle};

const MAX_WORKER_COUNT: usize = 4;

/// With the id of the process that started it.
static RUNTIME: Mutex<Option<(u32, Handle)>> = Mutex::new(None);

/// A child of `fork` has none of its parent's threads, so it starts its own. Python calls this while it holds its
/// global lock, and so never forks while `RUNTIME` is locked.
pub(crate) fn get_runtime() -> std::io::Result<Handle> {
    let mut current = RUNTIME.lock().expect("no holder panics");
    if let Some((_, handle)) = current.as_ref().filter(|(process_id, _)| *process_id == process::id()) {
        return Ok(handle.clone());
    }
    let worker_count =
        std::thread::available_parallelism().map_or(1, |count| MAX_WORKER_COUNT.min(count.get()));
    let runtime = Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name("attestlog")
        .enable_all()
        .build()?;
    let handle = runtime.handle().clone();
    // Never dropped: that would wait for threads, which a child lacks and an exiting process does not need.
    std::mem::forget(runtime);
    *current = Some((process::id(), handle.clone()));
    Ok(handle)
}
