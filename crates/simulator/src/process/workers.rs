//! The node's journal, executor and background threads, each of which runs after a random delay.

use attestlog_catchup::{CatchUp, ServingQueue};
use attestlog_consensus::{ExecutionRequest, ExecutionResult, Input};
use attestlog_driver::{ExecutionBatch, ExecutionJob, ServerJob};
use attestlog_replica::{Executor, SnapshotStep, Snapshotter};
use attestlog_storage::{JournalWriter, Maintenance};
use attestlog_types::record::Record;
use rand::Rng;

use super::relay::Relay;
use super::timer::Timer;
use super::{Exit, Machine, NodeRuntime};
use crate::MILLISECOND;
use crate::costs::{Contents, count_signatures};
use crate::world::{Event, Task, World};

/// The node syncs records and finalizes the ledger at least this often.
const MAX_BACKGROUND_INTERVAL_US: u64 = 200 * MILLISECOND;

pub(super) struct Workers {
    pub journal: Journal,
    pub execution: ExecutionQueue,
    pub maintenance: Maintenance,
    pub snapshotter: Snapshotter,
    pub catch_up: CatchUp,
    pub catch_up_timer: Timer,
    pub server: ServingQueue<ServerJob>,
    pub server_timer: Timer,
    pub relay: Relay,
}

/// What waits for a sync.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Completion {
    pub sequence: Option<u64>,
    pub has_checkpoint: bool,
}

pub(super) struct Journal {
    writer: JournalWriter,
    queued_records: Vec<Record>,
    queued_completion: Completion,
    running_sync: Option<Completion>,
}

impl Journal {
    pub fn new(writer: JournalWriter) -> Self {
        Self {
            writer,
            queued_records: Vec::new(),
            queued_completion: Completion::default(),
            running_sync: None,
        }
    }

    pub fn push_records(
        &mut self,
        machine: &Machine,
        world: &mut World,
        records: Vec<Record>,
        completion: Completion,
    ) -> Result<(), Exit> {
        self.queued_records.extend(records);
        self.queued_completion.sequence = self.queued_completion.sequence.max(completion.sequence);
        self.queued_completion.has_checkpoint |= completion.has_checkpoint;
        if self.is_urgent() { self.begin_sync(machine, world) } else { Ok(()) }
    }

    /// Ends a clean shutdown.
    pub fn sync_now(&mut self) -> Result<(), Exit> {
        self.writer.append(&std::mem::take(&mut self.queued_records))?;
        Ok(self.writer.sync()?)
    }

    fn is_urgent(&self) -> bool {
        self.queued_completion != Completion::default()
    }

    fn begin_sync(&mut self, machine: &Machine, world: &mut World) -> Result<(), Exit> {
        if self.running_sync.is_none() && (self.is_urgent() || !self.queued_records.is_empty()) {
            self.writer.append(&std::mem::take(&mut self.queued_records))?;
            self.running_sync = Some(std::mem::take(&mut self.queued_completion));
            let delay_us = world.draw_delay(world.setup.max_sync_delay_us * machine.slowdown);
            machine.schedule_task(world, machine.sync_delay_us + delay_us, Task::Sync);
        }
        Ok(())
    }
}

pub(super) struct ExecutionQueue {
    executor: Executor,
    jobs: Vec<ExecutionJob>,
    batch: ExecutionBatch,
    /// The requests in `jobs` and `batch`.
    request_count: usize,
    /// A result that is computed but has not reached the core.
    delayed_result: Option<ExecutionResult>,
    /// The processor time of `delayed_result` that has not been charged.
    cost_ns: u64,
    is_scheduled: bool,
}

impl ExecutionQueue {
    pub fn new(executor: Executor) -> Self {
        Self {
            executor,
            jobs: Vec::new(),
            batch: ExecutionBatch::default(),
            request_count: 0,
            delayed_result: None,
            cost_ns: 0,
            is_scheduled: false,
        }
    }

    pub fn push_job(&mut self, machine: &Machine, world: &mut World, job: ExecutionJob) {
        self.request_count += usize::from(job.is_urgent());
        self.jobs.push(job);
        world.record_usage(machine.index, |usage| usage.queued_jobs = self.request_count as u64);
        self.schedule_step(machine, world);
    }

    fn schedule_step(&mut self, machine: &Machine, world: &mut World) {
        if !self.is_scheduled && (self.delayed_result.is_some() || self.request_count > 0) {
            self.is_scheduled = true;
            if world.setup.cost_model.is_some() {
                let (index, cost_ns) = (machine.index, std::mem::take(&mut self.cost_ns) * machine.slowdown);
                let event = Event::Process { index, boot: Some(machine.boot_count), task: Task::Execute };
                return world.schedule_after_execution(index, cost_ns, event);
            }
            let delay_us = world.draw_delay(world.setup.max_execution_delay_us * machine.slowdown);
            machine.schedule_task(world, delay_us, Task::Execute);
        }
    }

    fn pop_request(&mut self) -> Option<ExecutionRequest> {
        let request = self.batch.pop_request(&mut self.executor).or_else(|| {
            self.batch = ExecutionBatch::new(std::mem::take(&mut self.jobs));
            self.batch.pop_request(&mut self.executor)
        });
        request.inspect(|_| self.request_count -= 1)
    }

    fn finalize_if_idle(&mut self) {
        if self.request_count == 0 {
            self.pop_request();
        }
    }
}

impl NodeRuntime {
    pub(super) fn complete_sync(&mut self, machine: &mut Machine, world: &mut World) -> Result<(), Exit> {
        self.workers.journal.writer.sync()?;
        let Completion { sequence, has_checkpoint } =
            self.workers.journal.running_sync.take().unwrap_or_default();
        if self.workers.journal.is_urgent() {
            self.workers.journal.begin_sync(machine, world)?;
        }
        if has_checkpoint {
            self.finish_state_sync(machine, world)?;
        }
        sequence.map_or(Ok(()), |sequence| self.handle_input(machine, world, Input::Persisted { sequence }))
    }

    pub(super) fn run_executor(&mut self, machine: &mut Machine, world: &mut World) -> Result<(), Exit> {
        let queue = &mut self.workers.execution;
        queue.is_scheduled = false;
        let result = queue.delayed_result.take();
        if result.is_none()
            && let Some(request) = queue.pop_request()
        {
            if let Some(ledger) = self.replica.ledger.write().as_mut() {
                ledger.set_fault(machine.execution_fault.clone());
            }
            if let ExecutionRequest::Execute { block, check_signatures: true, .. } = &request {
                world.record_uncertified_execution(machine.index, block);
            }
            let executed_block = match &request {
                ExecutionRequest::Execute { block, .. } | ExecutionRequest::Trace { block } => {
                    Some(block.clone())
                }
                _ => None,
            };
            let (result, signature_count) = count_signatures(|| queue.executor.handle_request(request));
            if let Some(model) = &world.setup.cost_model {
                let block = if let ExecutionResult::Built(block) = &result { block } else { &executed_block };
                queue.cost_ns = model.compute_execution_ns(Contents::from_blocks(block), signature_count);
            }
            queue.delayed_result = Some(result);
            queue.finalize_if_idle();
        }
        let result = result
            .or_else(|| queue.delayed_result.take_if(|_| queue.cost_ns == 0 && world.rng.random_ratio(3, 4)));
        queue.schedule_step(machine, world);
        if let Some(ExecutionResult::Built(Some(block))) = &result {
            world.checker.chain.insert_block(block);
        }
        result.map_or(Ok(()), |result| self.handle_input(machine, world, Input::Executed(result)))
    }

    /// As in the node, a failure of maintenance or of a snapshot does not end the process.
    pub(super) fn run_background_work(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
    ) -> Result<(), Exit> {
        self.workers.journal.begin_sync(machine, world)?;
        self.workers.execution.finalize_if_idle();
        self.replica.release_served_states(machine.read_clocks(world).monotonic_us);
        if let Err(error) = self.workers.maintenance.run_step() {
            machine.check_storage_error(world, &error);
        }
        match self.workers.snapshotter.run_step() {
            Ok(SnapshotStep::Committed { .. }) => world.record_coverage("snapshot"),
            Ok(SnapshotStep::Idle | SnapshotStep::InProgress) => {}
            Err(error) => machine.check_storage_error(world, &error),
        }
        let delay_us = world.draw_delay(MAX_BACKGROUND_INTERVAL_US);
        machine.schedule_task(world, delay_us, Task::Maintain);
        Ok(())
    }
}
