//! A running node: the production driver, and tasks in place of the threads of `attestlog-node`.

use std::sync::Arc;

use attestlog_consensus::{CoreStatus, Input};
use attestlog_driver::{
    Delivery, Driver, DriverEvent, FrameSummary, IncarnationFollower, PeerFrame, route_disconnection,
    route_frame,
};
use attestlog_replica::Replica;
use attestlog_types::NodeIndex;

use super::host::SimulatedHost;
use super::intake::{IntakeThread, PADDING_ORIGIN};
use super::startup::Startup;
use super::timer::Timer;
use super::workers::Workers;
use super::{Exit, Machine};
use crate::client::Connection;
use crate::costs::{Thread, count_signatures};
use crate::world::{Task, World};
use crate::{MILLISECOND, ViolationKind};

const MAX_ADVERSARY_INTERVAL_US: u64 = 20 * MILLISECOND;

pub(crate) struct NodeRuntime {
    pub replica: Arc<Replica>,
    /// The client's connection, on a sequencer.
    pub connection: Option<Connection>,
    /// Exactly one of `startup` and `driver` is set.
    pub(super) startup: Option<Startup>,
    pub(super) driver: Option<Driver>,
    pub(super) incarnation_follower: IncarnationFollower,
    pub(super) workers: Workers,
    pub(super) driver_timer: Timer,
    pub(super) intake: Option<IntakeThread>,
    /// The time and the final height of the last poll for epoch proofs.
    pub(super) last_poll: (u64, u64),
}

impl NodeRuntime {
    /// Returns `None` until the state is loaded or given up.
    pub fn get_status(&self) -> Option<CoreStatus> {
        self.driver.as_ref().map(Driver::get_status)
    }

    pub(super) fn run_task(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        task: Task,
    ) -> Result<(), Exit> {
        machine.run_clock_step(world, &self.replica);
        match task {
            Task::Driver(event) => self.handle_event(machine, world, *event)?,
            Task::Frame { from, frame } => self.receive_frame(machine, world, from, *frame)?,
            Task::HeldFrame { from, frame } => self.route_frame(machine, world, from, *frame)?,
            Task::Connected { peer, session } => {
                self.workers.relay.set_session(peer, session);
                self.handle_input(machine, world, Input::PeerConnected(peer))?;
            }
            Task::Disconnected(peer) => {
                for delivery in route_disconnection(peer) {
                    self.deliver(machine, world, peer, delivery)?;
                }
            }
            Task::Relay(task) => {
                for (origin, frame) in self.workers.relay.run_task(machine, world, task) {
                    self.receive_frame(machine, world, origin, frame)?;
                }
            }
            Task::Tick if self.driver_timer.expire(world) => self.run_timers(machine, world)?,
            Task::CatchUp if self.workers.catch_up_timer.expire(world) => {
                self.run_catch_up(machine, world)?
            }
            Task::Serve if self.workers.server_timer.expire(world) => self.serve_peer(machine, world),
            Task::Tick | Task::CatchUp | Task::Serve => {}
            Task::CatchUpEvent(event) => self.handle_catch_up_event(machine, world, *event)?,
            Task::Execute => self.run_executor(machine, world)?,
            Task::Sync => self.complete_sync(machine, world)?,
            Task::Maintain => {
                self.poll_epoch_proofs(machine, world);
                self.run_background_work(machine, world)?
            }
            Task::Intake => self.run_intake_step(machine, world)?,
            Task::Padding(message) => self.handle_stream_message(machine, world, PADDING_ORIGIN, message)?,
            Task::FloodEnvelope { envelope, backlog_weight } => {
                self.submit_flood_envelope(envelope, backlog_weight)
            }
            Task::EndProbe => self.finish_startup(machine, world, true)?,
            Task::Exit => return Err(Exit::PlannedCrash),
            Task::Misbehave if machine.adversary.is_none() => {}
            Task::Misbehave => {
                machine.run_adversary(world, |adversary, context| adversary.run_step(context));
                let delay_us = world.draw_delay(MAX_ADVERSARY_INTERVAL_US);
                machine.schedule_task(world, delay_us, Task::Misbehave);
            }
        }
        self.schedule_intake_step(machine, world);
        Ok(())
    }

    pub(super) fn handle_input(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        input: Input,
    ) -> Result<(), Exit> {
        self.handle_event(machine, world, DriverEvent::Input(input))
    }

    pub(super) fn handle_event(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        event: DriverEvent,
    ) -> Result<(), Exit> {
        if let Some(startup) = &mut self.startup {
            startup.queued_events.push(event);
            return Ok(());
        }
        self.run_driver(machine, world, |driver, host| driver.handle_event(host, event))
    }

    pub(super) fn run_timers(&mut self, machine: &mut Machine, world: &mut World) -> Result<(), Exit> {
        self.run_driver(machine, world, |driver, host| driver.run_timers(host))?;
        let now_us = machine.read_clocks(world).monotonic_us;
        if self.driver.as_ref().is_some_and(|driver| driver.should_exit(now_us)) {
            self.workers.journal.sync_now()?;
            return Err(Exit::Shutdown);
        }
        Ok(())
    }

    fn run_driver(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        run: impl FnOnce(&mut Driver, &mut SimulatedHost) -> Result<(), Exit>,
    ) -> Result<(), Exit> {
        let driver = self.driver.as_mut().expect("the start-up has ended");
        world.checker_signature_count = 0;
        let host = &mut SimulatedHost { machine, world, workers: &mut self.workers };
        let (result, signature_count) = count_signatures(|| run(driver, host));
        world.charge_signatures(
            machine.index,
            Thread::Control,
            signature_count - world.checker_signature_count,
        );
        result?;
        self.driver_timer.schedule_at(machine, world, driver.get_next_deadline_us(), Task::Tick);
        Ok(())
    }

    fn receive_frame(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        from: NodeIndex,
        frame: PeerFrame,
    ) -> Result<(), Exit> {
        match machine.intercept_frame(world, from, frame) {
            Some(frame) => self.route_frame(machine, world, from, frame),
            None => Ok(()),
        }
    }

    fn route_frame(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        from: NodeIndex,
        frame: PeerFrame,
    ) -> Result<(), Exit> {
        let summary = FrameSummary::from_frame(&frame);
        let nodes = self.replica.get_membership().roster.nodes.clone();
        // The frame was in transit when its connection closed.
        if !nodes.is_member(from) {
            return Ok(());
        }
        let permission = summary.classify(&nodes, from, self.replica.node);
        match permission.and_then(|_| route_frame(&self.replica, from, frame)) {
            Ok(delivery) => return self.deliver(machine, world, from, delivery),
            Err(_) if world.checker.is_byzantine(from) => {}
            Err(error) => {
                let detail = format!("process {} dropped a frame of node {from}: {error}", machine.index);
                world.checker.report_violation(ViolationKind::UnexpectedFailure, detail);
            }
        }
        Ok(())
    }

    fn deliver(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        from: NodeIndex,
        delivery: Delivery,
    ) -> Result<(), Exit> {
        match delivery {
            Delivery::Core(input) => self.handle_input(machine, world, input),
            Delivery::Server(job) => {
                self.workers.push_server_job(machine, world, from, job);
                Ok(())
            }
            Delivery::Clock(message) => {
                machine.handle_clock_message(world, from, message);
                Ok(())
            }
            Delivery::CatchUp(event) => self.handle_catch_up_event(machine, world, event),
            Delivery::Stream(message) => self.handle_stream_message(machine, world, from, message),
            Delivery::SilentVerifiers(_) => Ok(()),
            Delivery::Reply(_) | Delivery::CommitHeight { .. } | Delivery::CommitStatement { .. } => {
                unreachable!("no simulated node runs a freshness round")
            }
            Delivery::Survey(_) => unreachable!("no simulated node surveys its peers"),
        }
    }
}
