//! The node's threads that download and serve states and old blocks.

use attestlog_catchup::{Output, SyncMessage, SyncRequest};
use attestlog_consensus::Input;
use attestlog_driver::{CatchUpEvent, PeerFrame, ServerJob};
use attestlog_types::NodeIndex;

use super::workers::{Completion, Workers};
use super::{Exit, Machine, NodeRuntime};
use crate::world::{Task, World};

impl Workers {
    pub fn push_server_job(&mut self, machine: &Machine, world: &mut World, peer: NodeIndex, job: ServerJob) {
        self.server.push_request(peer, job.get_priority(), job);
        self.schedule_server(machine, world);
    }

    fn schedule_server(&mut self, machine: &Machine, world: &mut World) {
        if let Some(ready_us) = self.server.get_ready_us() {
            self.server_timer.schedule_at(machine, world, ready_us, Task::Serve);
        }
    }
}

impl NodeRuntime {
    pub(super) fn serve_peer(&mut self, machine: &mut Machine, world: &mut World) {
        let now_us = machine.read_clocks(world).monotonic_us;
        if let Some((peer, job)) = self.workers.server.pop_request(now_us) {
            let reply = job.build_reply(&self.replica, peer, now_us);
            self.workers.server.record_reply(reply.compute_length(), now_us);
            reply
                .create_announcement()
                .into_iter()
                .chain([reply])
                .for_each(|it| machine.send_frame(world, peer, it));
        }
        self.workers.schedule_server(machine, world);
    }

    pub(super) fn handle_catch_up_event(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        event: CatchUpEvent,
    ) -> Result<(), Exit> {
        world.print_trace(format_args!("process {} <- {event:?}", machine.index));
        if self.startup.is_some() {
            return self.handle_probe_event(machine, world, &event);
        }
        event.apply_to(&mut self.workers.catch_up, machine.read_clocks(world).monotonic_us);
        self.run_catch_up(machine, world)
    }

    pub(super) fn run_catch_up(&mut self, machine: &mut Machine, world: &mut World) -> Result<(), Exit> {
        let (now_us, mut outputs) = (machine.read_clocks(world).monotonic_us, Vec::new());
        let next_step_us = self.workers.catch_up.run_step(now_us, &mut outputs);
        for output in outputs {
            machine.begin_action(world, &output)?;
            match output {
                Output::Request { to, request: request @ SyncRequest::Blocks { is_backfill: true, .. } }
                    if world.setup.backfill_delay_us > 0 =>
                {
                    let delay_us = world.setup.backfill_delay_us;
                    world.send_sync_message(machine.index, to, SyncMessage::Request(request), delay_us);
                }
                Output::Request { to, request } => {
                    machine.send_frame(world, to, PeerFrame::Sync(SyncMessage::Request(request)));
                }
                Output::GenesisLoaded => self.handle_input(machine, world, Input::GenesisLoaded)?,
                Output::HistoryChecked => self.handle_input(machine, world, Input::HistoryChecked)?,
                Output::ForkDetected { height } => {
                    self.handle_input(machine, world, Input::ForkDetected { height })?
                }
                Output::Checkpoint(record) => {
                    let completion = Completion { sequence: None, has_checkpoint: true };
                    self.workers.journal.push_records(machine, world, vec![record], completion)?;
                }
            }
        }
        // Even a step that can run at once takes time, so that a crash can come between any two.
        let next_step_us = next_step_us.max(now_us + world.draw_delay(world.setup.max_execution_delay_us));
        self.workers.catch_up_timer.schedule_at(machine, world, next_step_us, Task::CatchUp);
        Ok(())
    }

    pub(super) fn finish_state_sync(&mut self, machine: &mut Machine, world: &mut World) -> Result<(), Exit> {
        machine.begin_action(world, &"install the state")?;
        let now_us = machine.read_clocks(world).monotonic_us;
        let Some(input) = self.workers.catch_up.finish_state_sync(now_us) else { return Ok(()) };
        if let Input::StateInstalled { header, .. } = &input {
            world.checker.observe_head(machine.index, header);
        }
        world.record_coverage("state sync");
        self.handle_input(machine, world, input)
    }
}
