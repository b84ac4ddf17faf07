//! Runs the stages of consecutive execution requests at once, each stage on its own thread.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, channel, sync_channel};

use attestlog_consensus::{ExecutionRequest, ExecutionResult};
use parking_lot::{Condvar, Mutex};

use crate::Executor;
use crate::executor::StagedRequest;
use crate::verification::SignatureJob;

/// A smaller block takes too little time to repay waking two more threads. Unless it has to queue behind another
/// request, the thread that prepares it finishes it.
const MIN_PIPELINED_ENTRY_COUNT: usize = 1024;
/// The requests that may wait for each stage.
const QUEUE_CAPACITY: usize = 2;

struct Output<T> {
    deliver_result: Box<dyn Fn(T, ExecutionResult) + Send + Sync>,
    /// The requests that have left the preparing thread, and whose results have not been delivered.
    queued_count: Mutex<usize>,
    queue_emptied: Condvar,
}

/// The thread that owns it prepares the requests. Dropping it ends the other threads, after the last result.
///
/// `T` accompanies each request to its result.
pub struct ExecutionPipeline<T> {
    executor: Executor,
    apply_queue: SyncSender<(T, StagedRequest)>,
    output: Arc<Output<T>>,
}

impl<T: Send + 'static> ExecutionPipeline<T> {
    /// `deliver_result` receives the results in the order of the requests.
    pub fn start(
        mut executor: Executor,
        deliver_result: impl Fn(T, ExecutionResult) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let output = Arc::new(Output {
            deliver_result: Box::new(deliver_result),
            queued_count: Mutex::new(0),
            queue_emptied: Condvar::new(),
        });
        let (signature_jobs, signature_input) = channel::<SignatureJob>();
        let (apply_queue, apply_input) = sync_channel::<(T, StagedRequest)>(QUEUE_CAPACITY);
        let (seal_queue, seal_input) = sync_channel(QUEUE_CAPACITY);
        let seal_output = output.clone();
        spawn_thread("signatures", move || signature_input.into_iter().for_each(|job| job()))?;
        spawn_thread("apply", move || {
            for (tag, request) in apply_input {
                seal_queue.send((tag, request.apply_block())).expect("the seal thread ends after this one");
            }
        })?;
        spawn_thread("seal", move || {
            for (tag, request) in seal_input {
                (seal_output.deliver_result)(tag, request.seal_block());
                *seal_output.queued_count.lock() -= 1;
                seal_output.queue_emptied.notify_one();
            }
        })?;
        executor.signature_jobs = Some(signature_jobs);
        Ok(Self { executor, apply_queue, output })
    }

    pub fn get_executor(&mut self) -> &mut Executor {
        &mut self.executor
    }

    /// Prepares `request`, and passes it on. Blocks while the later stages are full.
    pub fn submit_request(&mut self, request: ExecutionRequest, tag: T) {
        let Output { deliver_result, queued_count, queue_emptied } = &*self.output;
        let wait_until_idle = || queue_emptied.wait_while(&mut queued_count.lock(), |count| *count > 0);
        let request = self.executor.prepare_request(request, wait_until_idle);
        if request.count_entries() < MIN_PIPELINED_ENTRY_COUNT && *queued_count.lock() == 0 {
            return deliver_result(tag, request.apply_block().seal_block());
        }
        *queued_count.lock() += 1;
        self.apply_queue.send((tag, request)).expect("the apply thread outlives the pipeline");
    }
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
}

#[cfg(test)]
mod tests;
