//! Settings that change speed and memory layout, never a result.

use std::sync::Arc;

use attestlog_types::hash::VectorWidth;
use rayon::ThreadPool;

/// Both paths run the same rules and give the same results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExecutionPath {
    /// Batched lookups, prefetch, vector hashing and, for large blocks, threads.
    Tuned,
    /// One operation and one hash at a time.
    Plain,
}

/// The stages of executing a block, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Checks the header and the ids, and looks up the accounts.
    Prepare,
    /// Applies the rules.
    Apply,
    /// Sorts the write set and copies its leaves. It runs with `Apply`.
    WriteSet,
    /// Hashes the write set, the trees and, for a new block, its contents.
    Seal,
}

/// Called when a stage ends, so that the caller can time it with its own clock.
pub type StageObserver = Arc<dyn Fn(Stage) + Send + Sync>;

#[derive(Clone)]
pub struct LedgerConfig {
    /// The key of the in-memory hash tables. A node must draw it at random, because clients choose the ids.
    pub hash_seed: [u64; 4],
    /// Speeds up building a state and updating the tree for large blocks.
    pub thread_pool: Option<Arc<ThreadPool>>,
    pub vector_width: VectorWidth,
    pub stage_observer: Option<StageObserver>,
    #[cfg(feature = "fault-injection")]
    pub fault: Option<crate::ExecutionFault>,
}

impl Default for LedgerConfig {
    fn default() -> Self {
        Self {
            hash_seed: [0; 4],
            thread_pool: None,
            vector_width: VectorWidth::detect(),
            stage_observer: None,
            #[cfg(feature = "fault-injection")]
            fault: None,
        }
    }
}

impl LedgerConfig {
    pub(crate) fn get_pool(&self) -> Option<&ThreadPool> {
        self.thread_pool.as_deref()
    }

    pub(crate) fn report_stage(&self, stage: Stage) {
        if let Some(observer) = &self.stage_observer {
            observer(stage);
        }
    }
}
