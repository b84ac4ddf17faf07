//! Shares the work of one block between the calling thread and a pool.

use parking_lot::Mutex;
use rayon::ThreadPool;
use rayon::prelude::*;

/// Executing fewer operations takes less time than waking a thread.
const MIN_CONCURRENT_OPERATIONS: usize = 128;

/// Runs `pooled` on `pool` while this thread runs `local`, if `operation_count` is large enough to gain.
pub fn run_concurrently<L, P: Send>(
    pool: Option<&ThreadPool>,
    operation_count: usize,
    local: impl FnOnce() -> L,
    pooled: impl FnOnce() -> P + Send,
) -> (L, P) {
    let Some(pool) = pool.filter(|_| operation_count >= MIN_CONCURRENT_OPERATIONS) else {
        return (local(), pooled());
    };
    let mut pooled_output = None;
    let local_output = pool.in_place_scope(|scope| {
        scope.spawn(|_| pooled_output = Some(pooled()));
        local()
    });
    (local_output, pooled_output.expect("the scope waits for its task"))
}

/// Returns the output of `map` for each of `items`, in order.
pub fn map_in_pool<T: Send, U: Send>(
    pool: Option<&ThreadPool>,
    items: Vec<T>,
    map: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    match pool.filter(|_| items.len() > 1) {
        Some(pool) => pool.install(|| items.into_par_iter().map(&map).collect()),
        None => items.into_iter().map(map).collect(),
    }
}

pub(crate) type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

/// Starts the `tasks` in order, on this thread and on all but one thread of `pool`.
///
/// Unlike `ThreadPool::install`, this thread does not sleep, so work goes on while the others wait for a core.
pub(crate) fn run_tasks(pool: Option<&ThreadPool>, tasks: Vec<Task>) {
    let Some(pool) = pool else { return tasks.into_iter().for_each(|task| task()) };
    let thread_count = pool.current_num_threads().min(tasks.len());
    let tasks = Mutex::new(tasks.into_iter());
    let run_remaining_tasks = || std::iter::from_fn(|| tasks.lock().next()).for_each(|task| task());
    pool.in_place_scope(|scope| {
        (1..thread_count).for_each(|_| scope.spawn(|_| run_remaining_tasks()));
        run_remaining_tasks();
    });
}
