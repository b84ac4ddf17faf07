//! The threads that run the calls of all sessions of a process.

use std::process;
use std::sync::{Arc, Mutex, Weak};

use tokio::runtime::{Builder, Handle, Runtime};

const MAX_WORKER_COUNT: usize = 4;

/// With the id of the process that started it.
static RUNTIME: Mutex<Option<(u32, Weak<SharedRuntime>)>> = Mutex::new(None);

/// Its threads end with the last session and call, so that an application server can unload the host's classes. A
/// child of `fork` must not drop its parent's.
pub(crate) struct SharedRuntime(Option<Runtime>);

impl SharedRuntime {
    pub fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("only `drop` takes the runtime").handle()
    }
}

impl Drop for SharedRuntime {
    /// It does not wait for the threads, since it may run on one of them.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// A child of `fork` has none of its parent's threads, so it starts its own. Python calls this while it holds its
/// global lock, and so never forks while `RUNTIME` is locked.
pub(crate) fn get_runtime() -> std::io::Result<Arc<SharedRuntime>> {
    let mut current = RUNTIME.lock().expect("no holder panics");
    if let Some((process_id, runtime)) = &*current
        && *process_id == process::id()
        && let Some(runtime) = runtime.upgrade()
    {
        return Ok(runtime);
    }
    let worker_count =
        std::thread::available_parallelism().map_or(1, |count| MAX_WORKER_COUNT.min(count.get()));
    let runtime = Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name("attestlog")
        .enable_all()
        .build()?;
    let runtime = Arc::new(SharedRuntime(Some(runtime)));
    *current = Some((process::id(), Arc::downgrade(&runtime)));
    Ok(runtime)
}
