//! The thread that feeds the execution pipeline, which makes all writes to the ledger.

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_consensus::{ExecutionRequest, Input};
use attestlog_driver::{ExecutionBatch, ExecutionJob};
use attestlog_replica::{ExecutionPipeline, Executor};
use attestlog_types::trace::{BlockEvent, BlockKey};

use crate::journal::Journal;
use crate::metrics::Stage;
use crate::shared::{Event, Shared};
use crate::trace::get_block_key;
use crate::work_queue::WorkQueue;

/// How long the ledger's final height may trail the published one when no block follows.
const MAX_FINALIZE_DELAY: Duration = Duration::from_millis(200);

/// What the metrics and the traces record when a request is answered.
struct RequestTimer {
    start: Instant,
    stage: Option<Stage>,
    executed_key: Option<BlockKey>,
}

impl RequestTimer {
    fn start(request: &ExecutionRequest) -> Self {
        let (stage, executed_key) = match request {
            ExecutionRequest::Build { .. } => (Some(Stage::Build), None),
            ExecutionRequest::Execute { block, .. } => (Some(Stage::Execute), Some(get_block_key(block))),
            ExecutionRequest::Trace { .. } => (Some(Stage::Execute), None),
            _ => (None, None),
        };
        Self { start: Instant::now(), stage, executed_key }
    }

    fn record_result(self, shared: &Shared) {
        if let Some(stage) = self.stage {
            shared.metrics.record_stage(stage, self.start.elapsed());
        }
        if let Some(key) = self.executed_key {
            shared.tracer.record_block_event(key, BlockEvent::Executed);
        }
    }
}

pub fn start_executor(
    shared: &Arc<Shared>,
    executor: Executor,
    journal: Arc<Journal>,
) -> std::io::Result<Arc<WorkQueue<ExecutionJob>>> {
    let queue = Arc::new(WorkQueue::new());
    let (jobs, receiver) = (queue.clone(), shared.clone());
    let mut pipeline = ExecutionPipeline::start(executor, move |timer: RequestTimer, result| {
        timer.record_result(&receiver);
        receiver.send_event(Event::Input(Input::Executed(result)));
    })?;
    shared.spawn_thread("executor", move |_shared| {
        loop {
            let mut batch = ExecutionBatch::new(jobs.take_items(MAX_FINALIZE_DELAY));
            while let Some(request) = batch.pop_request(pipeline.get_executor()) {
                journal.wait_for_capacity();
                #[cfg(feature = "fault-injection")]
                crate::faults::alter_ledger(&_shared.replica);
                let timer = RequestTimer::start(&request);
                pipeline.submit_request(request, timer);
            }
        }
    })?;
    Ok(queue)
}
