//! A task in place of a sequencer's intake thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Wake, Waker};

use attestlog_driver::{DriverEvent, PeerFrame};
use attestlog_replica::{ClientId, ClientSink, HashedEnvelope, Replica, StreamMessage, TokenId};
use attestlog_types::{Envelope, NodeIndex, Role};
use bytes::Bytes;

use super::timer::Timer;
use super::{Exit, Machine, NodeRuntime};
use crate::costs::{Thread, count_signatures};
use crate::world::{Task, World};

/// The origin of every `Task::Padding`. No node has this index.
pub(super) const PADDING_ORIGIN: NodeIndex = NodeIndex::MAX;

const FLOOD_TOKEN: TokenId = 2;

struct DiscardingSink;

impl ClientSink for DiscardingSink {
    fn send_frames(&self, _frames: Vec<Bytes>) {}
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

pub(super) struct IntakeThread {
    wake_flag: Arc<WakeFlag>,
    timer: Timer,
    /// The connection of a coalition's client.
    flood_client: Option<ClientId>,
}

impl IntakeThread {
    /// Returns `None` unless `replica` is a sequencer.
    pub fn start(replica: &Replica) -> Option<Self> {
        (replica.role == Role::Sequencer).then(|| {
            let wake_flag = Arc::new(WakeFlag(AtomicBool::new(true)));
            replica.set_intake_waker(Waker::from(wake_flag.clone()));
            Self { wake_flag, timer: Timer::default(), flood_client: None }
        })
    }
}

impl NodeRuntime {
    /// Must follow every call that can wake the intake.
    pub fn schedule_intake_step(&mut self, machine: &Machine, world: &mut World) {
        if let Some(intake) = self.intake.as_mut().filter(|it| it.wake_flag.0.swap(false, Relaxed)) {
            intake.timer.schedule_at(machine, world, 0, Task::Intake);
        }
    }

    pub(super) fn run_intake_step(&mut self, machine: &mut Machine, world: &mut World) -> Result<(), Exit> {
        let intake = self.intake.as_mut().expect("only a sequencer schedules the task");
        if !intake.timer.expire(world) {
            return Ok(());
        }
        let now_us = machine.read_clocks(world).monotonic_us;
        let (step, signature_count) = count_signatures(|| self.replica.run_intake_step(now_us, None));
        world.charge_signatures(machine.index, Thread::Clients, signature_count);
        intake.timer.schedule_at(machine, world, step.deadline_us, Task::Intake);
        for (peer, message) in step.messages.into_iter().filter(|(peer, _)| *peer != PADDING_ORIGIN) {
            machine.send_frame(world, peer, PeerFrame::Stream(message));
        }
        if step.has_new_weight { self.handle_event(machine, world, DriverEvent::StreamsGrew) } else { Ok(()) }
    }

    /// The client ignores its credit, so most of its envelopes are refused. It then reconnects, because a refused envelope
    /// uses credit too.
    pub(super) fn submit_flood_envelope(&mut self, envelope: Envelope, backlog_weight: u32) {
        let Some(thread) = &mut self.intake else { return };
        let mut intake = self.replica.intake.lock();
        let client = *thread
            .flood_client
            .get_or_insert_with(|| intake.add_client(Arc::new(DiscardingSink), FLOOD_TOKEN));
        if intake.submit_envelope(client, 0, backlog_weight, HashedEnvelope::new(envelope)).is_err() {
            intake.remove_client(client);
            thread.flood_client = None;
        }
    }

    pub(super) fn handle_stream_message(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        origin: NodeIndex,
        message: StreamMessage,
    ) -> Result<(), Exit> {
        let (index, mut has_new_weight) = (machine.index, false);
        match &message {
            StreamMessage::Update { position, batch } => {
                let count = batch.as_ref().map_or(0, |batch| batch.len());
                world
                    .print_trace(format_args!("process {index} <- stream {origin}: {count} at {position:?}"));
            }
            StreamMessage::Request { .. } => world.record_coverage("request for missing batches"),
        }
        let handle = || self.replica.handle_stream_message(origin, message, || has_new_weight = true);
        world.charge_signatures(index, Thread::Bulk, count_signatures(handle).1);
        if has_new_weight { self.handle_event(machine, world, DriverEvent::StreamsGrew) } else { Ok(()) }
    }
}
