//! Faults of a machine's clocks, and what a scenario can observe of its time.

use attestlog_storage::CrashMode;
use attestlog_types::NodeIndex;

use crate::Simulation;
use crate::checks::is_blocking;

impl Simulation {
    /// Steps the wall clock of `node` to the true time plus `error_us`.
    pub fn set_wall_clock_error(&mut self, node: NodeIndex, error_us: i64) {
        self.processes[usize::from(node)].machine.clock.wall_error_us = error_us;
        self.world.print_trace(format_args!("the wall clock of node {node} is off by {error_us} us"));
        self.world.checker.record_wall_clock_error(node, error_us);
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

    /// Returns whether a blocking set of honest verifiers keeps its anchors if `node` reboots. Otherwise the liars
    /// could cause a cold start, which takes the median wall clock, right or wrong.
    pub(crate) fn can_reboot_machine(&self, node: NodeIndex) -> bool {
        let has_honest_anchor = |other: NodeIndex| other != node && !self.is_time_suspect(other);
        self.world.checker.iter_active_configs().all(|config| is_blocking(config, has_honest_anchor))
    }

    /// Returns whether less than a third of the stake could have a wrong time if the boot clock of `node` stopped.
    pub(crate) fn can_stop_boot_clock(&self, node: NodeIndex) -> bool {
        let is_suspect = |other: NodeIndex| other == node || self.is_time_suspect(other);
        !self.world.checker.iter_active_configs().any(|config| is_blocking(config, is_suspect))
    }

    pub(crate) fn is_time_suspect(&self, node: NodeIndex) -> bool {
        let clock = &self.processes[usize::from(node)].machine.clock;
        self.world.checker.is_byzantine(node) || clock.has_rebooted || clock.has_boot_clock_stopped
    }
}
