//! Keeps expensive reads from delaying payments or each other. See `journal/read-isolation.md`.
//!
//! They run on threads of low priority, each on behalf of a party, and the parties share those threads fairly.

mod fair_semaphore;
mod quota;

use std::num::NonZero;
use std::sync::LazyLock;

use attestlog_types::wire::QueryError;
pub use fair_semaphore::{FairPermit, FairSemaphore};
pub use quota::{Quota, QuotaPermit};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

const BACKGROUND_NICENESS: i32 = 10;
const MAX_READ_THREADS: usize = 4;

/// Identifies the caller whose share a read uses.
pub type Party = u64;

tokio::task_local! {
    static PARTY: Party;
}

static READ_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    Builder::new_multi_thread()
        .worker_threads((core_count / 2).clamp(1, MAX_READ_THREADS))
        .thread_name("reads")
        .on_thread_start(lower_thread_priority)
        .enable_all()
        .build()
        .expect("cannot start the threads for reads")
});

pub fn lower_thread_priority() {
    // Only on Linux does this affect the calling thread alone. A thread inherits the niceness of its parent.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(None, BACKGROUND_NICENESS);
}

/// Returns the runtime of low priority.
pub fn get_read_runtime() -> &'static Handle {
    READ_RUNTIME.handle()
}

/// Runs `read` on the current task, on behalf of `party`.
pub fn run_as_party<F: Future>(party: Party, read: F) -> impl Future<Output = F::Output> {
    PARTY.scope(party, read)
}

/// Returns `None` outside of [`run_as_party`].
pub fn find_party() -> Option<Party> {
    PARTY.try_with(|party| *party).ok()
}

/// Runs `read` at low priority, on behalf of `party`. Dropping the future cancels it.
pub async fn run_in_background<T: Send + 'static>(
    party: Party,
    read: impl Future<Output = T> + Send + 'static,
) -> Result<T, QueryError> {
    let task = AbortOnDropHandle::new(get_read_runtime().spawn(run_as_party(party, read)));
    task.await.map_err(|error| QueryError::Unavailable(error.to_string()))
}

/// Runs `work` on a blocking thread of `runtime`, which holds `permit` until it is done.
pub async fn run_blocking<T: Send + 'static>(
    runtime: &Handle,
    permit: FairPermit,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, QueryError> {
    let job = runtime.spawn_blocking(move || {
        let _permit = permit;
        work()
    });
    job.await.map_err(|error| QueryError::Unavailable(error.to_string()))
}
