//! A machine's clocks, and the production `NodeClock` that keeps the cluster's time from them.

use std::ops::Range;

use attestlog_clock::{ClockMessage, DurableClockState, MachineTime, NodeClock, STEP_INTERVAL_US};
use attestlog_driver::PeerFrame;
use attestlog_replica::Replica;
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use attestlog_types::{Membership, NodeIndex};

use super::Machine;
use crate::SECOND;
use crate::world::World;

/// What a Byzantine verifier adds to the clocks that it reports, chosen by the seed.
const LIES_US: [i64; 3] = [SECOND as i64 / 3, 9 * SECOND as i64, 3600 * SECOND as i64];

pub(crate) struct MachineClock {
    /// The wall clock minus the true time.
    pub wall_error_us: i64,
    pub has_rebooted: bool,
    pub has_boot_clock_stopped: bool,
    /// The periods of the simulation that the boot clock does not count, in order.
    uncounted_periods_us: Vec<Range<u64>>,
    durable_state: DurableClockState,
    /// `None` before the first start.
    pub node_clock: Option<NodeClock>,
    next_step_us: u64,
}

impl MachineClock {
    /// The machine has the anchor of an earlier run.
    pub fn new() -> Self {
        let anchor_us = Some(GENESIS_TIMESTAMP_US as i64);
        Self {
            wall_error_us: 0,
            has_rebooted: false,
            has_boot_clock_stopped: false,
            uncounted_periods_us: Vec::new(),
            durable_state: DurableClockState { anchor_us, spent_step_budget_us: 0 },
            node_clock: None,
            next_step_us: 0,
        }
    }

    pub fn read_machine_time(&self, world: &World) -> MachineTime {
        let wall_us = world.get_wall_us().saturating_add_signed(self.wall_error_us);
        let count_elapsed_us =
            |period: &Range<u64>| period.end.min(world.now_us).saturating_sub(period.start);
        let uncounted_us: u64 = self.uncounted_periods_us.iter().map(count_elapsed_us).sum();
        MachineTime { boot_us: world.now_us - uncounted_us, wall_us }
    }

    pub fn get_time_us(&self, world: &World) -> u64 {
        let now = self.read_machine_time(world);
        let offset_us = self.node_clock.as_ref().map_or(now.get_wall_offset_us(), NodeClock::get_offset_us);
        now.boot_us.saturating_add_signed(offset_us)
    }

    pub fn start_node_clock(&mut self, world: &World, membership: &Membership) {
        let (committee, node, now) =
            (membership.committee.clone(), membership.own.id, self.read_machine_time(world));
        (self.node_clock, self.next_step_us) = (
            Some(NodeClock::new(membership.epochs.get_genesis(), committee, node, self.durable_state, now)),
            0,
        );
    }

    pub fn reboot(&mut self, world: &World) {
        self.uncounted_periods_us = Vec::from_iter(Some(0..world.now_us));
        (self.durable_state.anchor_us, self.node_clock, self.has_rebooted) = (None, None, true);
    }

    pub fn stop_boot_clock(&mut self, world: &World, duration_us: u64) {
        let start_us = self.uncounted_periods_us.last().map_or(0, |period| period.end).max(world.now_us);
        self.uncounted_periods_us.push(start_us..start_us.max(world.now_us + duration_us));
        self.has_boot_clock_stopped = true;
    }
}

impl Machine {
    /// Call it before every task. The driver's housekeeping causes one in each `STEP_INTERVAL_US`.
    pub(super) fn run_clock_step(&mut self, world: &mut World, replica: &Replica) {
        let (now, clock) = (self.clock.read_machine_time(world), &mut self.clock);
        let Some(node_clock) = clock.node_clock.as_mut().filter(|_| world.now_us >= clock.next_step_us)
        else {
            return;
        };
        let request = node_clock.run_step(now, replica.chain.get_head().timestamp_us);
        (clock.durable_state, clock.next_step_us) =
            (node_clock.get_durable_state(), world.now_us + STEP_INTERVAL_US);
        let Some(request) = request else { return };
        for verifier in replica.get_committee().get_verifiers().filter(|verifier| *verifier != self.node) {
            world.send_frame(self.index, verifier, PeerFrame::Clock(request), 0);
        }
    }

    pub(super) fn handle_clock_message(&mut self, world: &mut World, from: NodeIndex, message: ClockMessage) {
        let now = self.clock.read_machine_time(world);
        let reply = self.clock.node_clock.as_mut().and_then(|clock| clock.handle_message(from, message, now));
        let Some(mut reply) = reply else { return };
        if let ClockMessage::Reply { time_us, wall_us, exceeds_budget, spent_step_budget_us, .. } = &mut reply
            && self.adversary.is_some()
        {
            *exceeds_budget = false;
            // All liars of a run pull in one direction.
            let sign = if world.setup.seed.is_multiple_of(2) { 1 } else { -1 };
            let lie_us = sign * LIES_US[(world.setup.seed / 2) as usize % LIES_US.len()];
            *wall_us = self.clock.get_time_us(world).saturating_add_signed(lie_us);
            *time_us = Some(*wall_us);
            *spent_step_budget_us = if world.setup.seed.is_multiple_of(2) { 0 } else { u64::MAX };
        }
        world.send_frame(self.index, from, PeerFrame::Clock(reply), 0);
    }
}
