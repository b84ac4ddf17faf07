//! Runs two independent stages of one block at once.

use rayon::ThreadPool;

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
