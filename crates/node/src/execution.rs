//! The thread that owns all writes to the ledger.

use std::sync::Arc;
use std::time::Duration;

use attestlog_consensus::{ExecutionRequest, Input};
use attestlog_driver::{ExecutionBatch, ExecutionJob};
use attestlog_replica::Executor;
use attestlog_types::trace::BlockEvent;

use crate::journal::Journal;
use crate::metrics::Stage;
use crate::shared::{Event, Shared};
use crate::trace::get_block_key;
use crate::work_queue::WorkQueue;

/// How long the ledger's final height may trail the published one when no block follows.
const MAX_FINALIZE_DELAY: Duration = Duration::from_millis(200);

pub fn start_executor(
    shared: &Arc<Shared>,
    mut executor: Executor,
    journal: Arc<Journal>,
) -> std::io::Result<Arc<WorkQueue<ExecutionJob>>> {
    let queue = Arc::new(WorkQueue::new());
    let jobs = queue.clone();
    shared.spawn_thread("executor", move |shared| {
        loop {
            let mut batch = ExecutionBatch::new(jobs.take_items(MAX_FINALIZE_DELAY));
            while let Some(request) = batch.pop_request(&mut executor) {
                journal.wait_for_capacity();
                #[cfg(feature = "fault-injection")]
                crate::faults::alter_ledger(&shared.replica);
                let stage = match request {
                    ExecutionRequest::Build { .. } => Some(Stage::Build),
                    ExecutionRequest::Execute { .. } | ExecutionRequest::Trace { .. } => Some(Stage::Execute),
                    _ => None,
                };
                let executed_key = match &request {
                    ExecutionRequest::Execute { block, .. } => Some(get_block_key(block)),
                    _ => None,
                };
                let result = match stage {
                    Some(stage) => shared.metrics.time_stage(stage, || executor.handle_request(request)),
                    None => executor.handle_request(request),
                };
                if let Some(key) = executed_key {
                    shared.tracer.record_block_event(key, BlockEvent::Executed);
                }
                shared.send_event(Event::Input(Input::Executed(result)));
            }
        }
    })?;
    Ok(queue)
}
