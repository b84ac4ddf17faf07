//! A timer whose task can be brought forward.

use super::Machine;
use crate::world::{Task, World};

/// The event queue cannot cancel a task, so `expire` tells a superseded one apart.
#[derive(Default)]
pub(super) struct Timer {
    /// The virtual time of the earliest scheduled task.
    due_us: Option<u64>,
}

impl Timer {
    /// Schedules `task` at the monotonic time `deadline_us`, unless an earlier one is scheduled.
    pub fn schedule_at(&mut self, machine: &Machine, world: &mut World, deadline_us: u64, task: Task) {
        let due_us = deadline_us.saturating_add(machine.boot_us).max(world.now_us);
        if self.due_us.is_none_or(|earlier_us| due_us < earlier_us) {
            self.due_us = Some(due_us);
            machine.schedule_task(world, due_us - world.now_us, task);
        }
    }

    /// Returns whether the task that is running is the due one.
    pub fn expire(&mut self, world: &World) -> bool {
        self.due_us.take_if(|due_us| *due_us <= world.now_us).is_some()
    }
}
