//! Faults of a machine's clocks, and what a scenario can observe of its time.

use attestlog_storage::CrashMode;
use attestlog_types::NodeIndex;

use crate::Simulation;

impl Simulation {
    /// Steps the wall clock of `node` to the true time plus `error_us`.
    pub fn set_wall_clock_error(&mut self, node: NodeIndex, error_us: i64) {
        self.processes[usize::from(node)].machine.clock.wall_error_us = error_us;
    }

    /// Cuts the power of `node`, which loses its anchor. It stays down until `start_node`.
    pub fn reboot_machine(&mut self, node: NodeIndex) {
        self.crash_node(node, CrashMode::DropUnsynced);
        self.processes[usize::from(node)].machine.clock.reboot(&self.world);
    }

    /// Like `pause_node`, and the boot clock does not count the pause.
    pub fn pause_virtual_machine(&mut self, node: NodeIndex, duration_us: u64) {
        self.pause_node(node, duration_us);
        self.processes[usize::from(node)].machine.clock.stop_boot_clock(&self.world, duration_us);
    }

    /// Returns the time that `node` keeps minus the true time.
    pub fn get_time_error_us(&self, node: NodeIndex) -> i64 {
        let time_us = self.processes[usize::from(node)].machine.clock.get_time_us(&self.world);
        time_us as i64 - self.world.get_wall_us() as i64
    }

    /// Returns what the status of `node` says about its clock.
    pub fn find_clock_problem(&self, node: NodeIndex) -> Option<String> {
        let clock = &self.processes[usize::from(node)].machine.clock;
        Some(clock.node_clock.as_ref()?.find_problem(clock.read_machine_time(&self.world))?.message)
    }

    /// Returns whether less than a third of the stake could have a wrong time if `node` lost its own as well.
    pub(crate) fn can_disturb_time(&self, node: NodeIndex) -> bool {
        let is_suspect = |other: &NodeIndex| {
            *other == node
                || self.world.checker.is_byzantine(*other)
                || self.processes[usize::from(*other)].machine.clock.was_disturbed
        };
        !self
            .world
            .checker
            .iter_active_configs()
            .any(|config| crate::checks::is_blocking(config, |it| is_suspect(&it)))
    }
}
