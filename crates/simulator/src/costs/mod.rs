//! Charges processor time for frames, signatures and blocks. Without a `CostModel`, all of them are free.

mod contents;
mod processor;

use attestlog_network::Lane;
use attestlog_types::mock_signature;

pub(crate) use self::contents::{Contents, decode_request_envelopes};
use self::processor::Job;
pub(crate) use self::processor::{Processor, Queue, Thread};
use crate::world::{Event, ProcessIndex, World};

/// The reference cluster's maximum transmission unit.
const PACKET_BYTES: u64 = 60_000;
/// The real node receives a block of about this many operations (64 KiB) or more on the Bulk lane.
const MIN_BULK_OPERATIONS: u64 = 1_300;

/// What one step costs on a real node, in nanoseconds of one core.
#[derive(Clone, Copy, Debug)]
pub struct UnitCosts {
    /// For each packet of a frame, or for each request to the executor.
    pub fixed_ns: u64,
    pub byte_ns: u64,
    pub envelope_ns: u64,
    pub operation_ns: u64,
}

/// Costs that grow with the load are scaled up, so that a small load saturates a node. Those that occur at a
/// rate set by timers, such as a vote's, are not. `journal/simulated-overload.md` derives the defaults.
#[derive(Clone, Copy, Debug)]
pub struct CostModel {
    /// How many real operations a simulated one represents.
    pub operation_scale: u64,
    /// How many real envelopes, envelope signatures or client frames a simulated one represents.
    pub envelope_scale: u64,
    /// The busy threads of a process share this many cores equally.
    pub core_count: u64,
    pub receiving: UnitCosts,
    pub sending: UnitCosts,
    /// Of building or executing a block.
    pub execution: UnitCosts,
    pub signature_ns: u64,
    /// For each id.
    pub lookup_ns: u64,
}

impl CostModel {
    pub fn new(operation_scale: u64, envelope_scale: u64) -> Self {
        Self {
            operation_scale,
            envelope_scale,
            core_count: 1,
            receiving: UnitCosts { fixed_ns: 10_000, byte_ns: 1, envelope_ns: 2_000, operation_ns: 200 },
            sending: UnitCosts { fixed_ns: 10_000, byte_ns: 1, envelope_ns: 50, operation_ns: 20 },
            execution: UnitCosts { fixed_ns: 100_000, byte_ns: 0, envelope_ns: 2_000, operation_ns: 750 },
            signature_ns: 6_000,
            lookup_ns: 2_000,
        }
    }

    fn compute_contents_ns(&self, costs: UnitCosts, contents: Contents) -> u64 {
        contents.envelope_count * self.envelope_scale * costs.envelope_ns
            + contents.operation_count * self.operation_scale * costs.operation_ns
    }

    fn compute_frame_ns(&self, costs: UnitCosts, frame: FrameSize, thread: Thread) -> u64 {
        let (byte_count, frame_scale) =
            (frame.byte_count as u64, if thread == Thread::Clients { self.envelope_scale } else { 1 });
        frame_scale * (byte_count.div_ceil(PACKET_BYTES) * costs.fixed_ns + byte_count * costs.byte_ns)
            + self.compute_contents_ns(costs, frame.contents)
    }

    pub(crate) fn compute_execution_ns(&self, contents: Contents, signature_count: u64) -> u64 {
        self.execution.fixed_ns
            + self.compute_contents_ns(self.execution, contents)
            + signature_count * self.envelope_scale * self.signature_ns
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct FrameSize {
    pub byte_count: usize,
    pub contents: Contents,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Connection {
    Peer { from: ProcessIndex, to: ProcessIndex, lane: Lane },
    FromSubmitter { submitter: usize, to: ProcessIndex },
    ToSubmitter { from: ProcessIndex, submitter: usize },
}

#[derive(Debug)]
pub(crate) enum ProcessorEvent {
    /// A frame has reached its recipient, and waits for a thread.
    Arrival { index: ProcessIndex, thread: Thread, queue: Queue, job: Box<Job> },
    /// A job of the process may be complete.
    Timer(ProcessIndex),
}

/// Returns the result of `run` and the number of mock signatures that it verified.
pub(crate) fn count_signatures<T>(run: impl FnOnce() -> T) -> (T, u64) {
    let previous_count = mock_signature::get_verification_count();
    let result = run();
    (result, mock_signature::get_verification_count() - previous_count)
}

impl World {
    /// Schedules `event` after the sender's work for `frame`, then `delay_us`, and then the recipient's work.
    pub fn transmit_frame(&mut self, connection: Connection, frame: FrameSize, delay_us: u64, event: Event) {
        let Some(model) = self.setup.cost_model else { return self.schedule_event(delay_us, event) };
        let is_small = frame.contents.operation_count * model.operation_scale < MIN_BULK_OPERATIONS;
        // Each end is a process, with the index of the other end.
        let (thread, sender, recipient) = match connection {
            Connection::Peer { from, to, lane } => {
                let thread = if lane == Lane::Control && is_small { Thread::Control } else { Thread::Bulk };
                (thread, Some((from, to)), Some((to, from)))
            }
            Connection::FromSubmitter { submitter, to } => (Thread::Clients, None, Some((to, submitter))),
            Connection::ToSubmitter { from, submitter } => (Thread::Clients, Some((from, submitter)), None),
        };
        let event = match recipient {
            Some((index, source)) => {
                let cost_ns = model.compute_frame_ns(model.receiving, frame, thread);
                let job = Box::new(Job { cost_ns, completion: Some((0, event)) });
                Event::Processor(ProcessorEvent::Arrival { index, thread, queue: Queue::From(source), job })
            }
            None => event,
        };
        let Some((index, destination)) = sender else { return self.schedule_event(delay_us, event) };
        let cost_ns = model.compute_frame_ns(model.sending, frame, thread);
        self.push_job(
            index,
            thread,
            Queue::To(destination),
            Job { cost_ns, completion: Some((delay_us, event)) },
        );
    }

    /// Schedules `event` once the executor of the process `index` has worked for `cost_ns`.
    pub fn schedule_after_execution(&mut self, index: ProcessIndex, cost_ns: u64, event: Event) {
        self.push_job(index, Thread::Executor, Queue::Local, Job { cost_ns, completion: Some((0, event)) });
    }

    /// Delays the later jobs of `thread` for work whose result has already taken effect.
    pub fn charge_thread(
        &mut self,
        index: ProcessIndex,
        thread: Thread,
        compute_cost_ns: impl FnOnce(&CostModel) -> u64,
    ) {
        if let Some(cost_ns) = self.setup.cost_model.as_ref().map(compute_cost_ns).filter(|it| *it > 0) {
            self.update_processor(index, |processor| processor.add_overhead(thread, cost_ns));
        }
    }

    /// Charges signatures of votes and certificates on `Thread::Control`, and those of envelopes on the others.
    pub fn charge_signatures(&mut self, index: ProcessIndex, thread: Thread, signature_count: u64) {
        self.charge_thread(index, thread, |model| {
            signature_count
                * model.signature_ns
                * if thread == Thread::Control { 1 } else { model.envelope_scale }
        });
    }

    pub fn pause_processor(&mut self, index: ProcessIndex, duration_us: u64) {
        let end_us = self.now_us + duration_us;
        self.update_processor(index, |processor| processor.pause_until(end_us));
    }

    pub fn handle_processor_event(&mut self, event: ProcessorEvent) {
        match event {
            ProcessorEvent::Arrival { index, thread, queue, job } => {
                self.push_job(index, thread, queue, *job)
            }
            ProcessorEvent::Timer(index) => self.update_processor(index, |_| {}),
        }
    }

    fn push_job(&mut self, index: ProcessIndex, thread: Thread, queue: Queue, job: Job) {
        self.update_processor(index, |processor| processor.push_job(thread, queue, job));
    }

    fn update_processor(&mut self, index: ProcessIndex, update: impl FnOnce(&mut Processor)) {
        let Some(CostModel { core_count, .. }) = self.setup.cost_model else { return };
        let processor = &mut self.processors[index];
        let completions = processor.run_until(self.now_us, core_count);
        update(processor);
        let timer = processor.update_timer(core_count).map(|due_us| (due_us, ProcessorEvent::Timer(index)));
        for (due_us, event) in completions.into_iter().chain(timer.map(|(us, it)| (us, Event::Processor(it))))
        {
            self.schedule_event(due_us.saturating_sub(self.now_us), event);
        }
    }
}
