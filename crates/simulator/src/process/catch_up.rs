//! The node's threads that download and serve states and old blocks.

use attestlog_catchup::{Output, SyncMessage, answer_request};
use attestlog_consensus::Input;
use attestlog_types::NodeIndex;

use super::workers::Completion;
use super::{Driver, Exit, Machine};
use crate::world::{Task, World};

impl Driver {
    pub(super) fn handle_sync_message(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        from: NodeIndex,
        message: SyncMessage,
    ) -> Result<(), Exit> {
        let now_us = machine.read_clocks(world).monotonic_us;
        match message {
            SyncMessage::Request(request) => {
                let reply = answer_request(&self.replica, from, &request, now_us);
                if machine.adversary.is_some() {
                    machine.run_adversary(world, |it, context| {
                        it.send_sync_reply(context, from, request, reply)
                    });
                } else {
                    world.send_sync_message(machine.index, from, SyncMessage::Reply(request, reply), 0);
                }
                Ok(())
            }
            SyncMessage::Reply(request, reply) => {
                world.print_trace(format_args!(
                    "process {} <- {from} answers {request:?} with {reply:?}",
                    machine.index
                ));
                self.catch_up.handle_reply(from, request, reply, now_us);
                self.run_catch_up(machine, world)
            }
        }
    }

    pub(super) fn run_catch_up(&mut self, machine: &mut Machine, world: &mut World) -> Result<(), Exit> {
        let (now_us, mut outputs) = (machine.read_clocks(world).monotonic_us, Vec::new());
        let next_step_us = self.catch_up.run_step(now_us, &mut outputs);
        for output in outputs {
            machine.begin_action(world, &output)?;
            match output {
                Output::Request { to, request } => {
                    world.send_sync_message(machine.index, to, SyncMessage::Request(request), 0);
                }
                Output::Checkpoint(record) => {
                    let completion = Completion { sequence: None, has_checkpoint: true };
                    self.journal.push_records(machine, world, vec![record], completion)?;
                }
            }
        }
        // Even a step that can run at once takes time, so that a crash can come between any two.
        let delay_us = (next_step_us - now_us).max(world.draw_delay(world.setup.max_execution_delay_us));
        self.schedule_catch_up(machine, world, delay_us);
        Ok(())
    }

    pub(super) fn schedule_catch_up(&mut self, machine: &Machine, world: &mut World, delay_us: u64) {
        if world.now_us + delay_us < self.catch_up_us {
            self.catch_up_us = world.now_us + delay_us;
            machine.schedule_task(world, delay_us, Task::CatchUp);
        }
    }

    pub(super) fn finish_state_sync(&mut self, machine: &mut Machine, world: &mut World) -> Result<(), Exit> {
        machine.begin_action(world, &"install the state")?;
        let Some(input) = self.catch_up.finish_state_sync(machine.read_clocks(world).monotonic_us) else {
            return Ok(());
        };
        if let Input::StateInstalled { header, .. } = &input {
            world.checker.observe_head(machine.index, header);
        }
        world.record_coverage("state sync");
        self.handle_input(machine, world, input)
    }
}
