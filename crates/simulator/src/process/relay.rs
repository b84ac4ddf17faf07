//! Runs the production `Disseminator` in virtual time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_driver::PeerFrame;
use attestlog_network::dissemination::{
    Action, DisseminationMethod, Disseminator, SessionId, Sites, Transmission,
};
use attestlog_network::{Lane, RoutePolicy};
use attestlog_replica::Replica;
use attestlog_types::{Membership, NodeIndex, Roster};
use bytes::Bytes;
use rand::Rng;

use super::Machine;
use super::timer::Timer;
use crate::costs::{Contents, FrameSize};
use crate::world::{Task, World};

#[derive(Debug)]
pub(crate) enum RelayTask {
    Message { from: NodeIndex, message: Bytes },
    SendRecoveryShards(Vec<Action>),
    RequestRepairs,
}

pub(super) struct Relay {
    pub roster: Arc<Roster>,
    is_relayed: bool,
    pub route_policy: RoutePolicy,
    pub sites: Sites,
    disseminator: Disseminator,
    /// Stands for the monotonic time 0. Only differences from it are used.
    origin: Instant,
    repair_timer: Timer,
}

impl Relay {
    pub fn new(machine: &Machine, world: &World, replica: &Replica) -> Self {
        let config = &world.setup.tuning.dissemination;
        // An adversary decides on each recipient's copy, which relays would not permit.
        let is_relayed = config.method == DisseminationMethod::Stripes && machine.adversary.is_none();
        let session = world.get_session(machine.index, machine.boot_count);
        let Membership { roster, key, .. } = &*replica.get_membership();
        Self {
            roster: roster.clone(),
            is_relayed,
            route_policy: RoutePolicy::new(&roster.nodes, replica.node, config, is_relayed),
            disseminator: Disseminator::new(roster.nodes.clone(), replica.node, key.clone(), session, config),
            sites: Sites::new(),
            origin: Instant::now(),
            repair_timer: Timer::default(),
        }
    }

    pub fn set_membership(&mut self, world: &World, Membership { roster, own, key, .. }: &Membership) {
        let config = &world.setup.tuning.dissemination;
        self.route_policy = RoutePolicy::new(&roster.nodes, own.id, config, self.is_relayed);
        self.disseminator.set_members(roster.nodes.clone(), key.clone());
        self.roster = roster.clone();
    }

    pub fn set_session(&mut self, peer: NodeIndex, session: SessionId) {
        self.disseminator.set_session(peer, session);
    }

    pub fn send_stripes(&mut self, machine: &mut Machine, world: &mut World, frame: &PeerFrame) {
        let verifiers = self.roster.nodes.get_verifiers();
        let candidates: Vec<_> = verifiers
            .filter(|verifier| world.network.is_connected(machine.index, (*verifier).into()))
            .collect();
        let payload = frame.encode();
        let Transmission { actions, recovery_actions, direct_recipients } = self.disseminator.send_stripes(
            &payload,
            &candidates,
            &self.sites,
            self.read_time(machine, world),
        );
        self.apply_actions(machine, world, actions);
        direct_recipients.into_iter().for_each(|peer| machine.send_frame(world, peer, frame.clone()));
        let delay_us = world.setup.tuning.dissemination.get_recovery_delay(payload.len()).as_micros() as u64;
        machine.schedule_task(world, delay_us, Task::Relay(RelayTask::SendRecoveryShards(recovery_actions)));
    }

    /// Returns the frames that are now complete, each with its origin.
    pub fn run_task(
        &mut self,
        machine: &Machine,
        world: &mut World,
        task: RelayTask,
    ) -> Vec<(NodeIndex, PeerFrame)> {
        let now = self.read_time(machine, world);
        let mut actions = Vec::new();
        match task {
            RelayTask::Message { from, message } => {
                if let Err(error) = self.disseminator.handle_message(from, message, now, &mut actions) {
                    world.print_trace(format_args!("process {} ignores a shard: {error}", machine.index));
                }
            }
            RelayTask::SendRecoveryShards(recovery_actions) => actions = recovery_actions,
            RelayTask::RequestRepairs if self.repair_timer.expire(world) => {
                if let Some(deadline) = self.disseminator.request_overdue_repairs(now, &mut actions) {
                    self.schedule_repairs(machine, world, (deadline - self.origin).as_micros() as u64 + 1);
                }
            }
            RelayTask::RequestRepairs => {}
        }
        self.apply_actions(machine, world, actions)
    }

    fn read_time(&self, machine: &Machine, world: &World) -> Instant {
        self.origin + Duration::from_micros(machine.read_clocks(world).monotonic_us)
    }

    fn schedule_repairs(&mut self, machine: &Machine, world: &mut World, deadline_us: u64) {
        self.repair_timer.schedule_at(machine, world, deadline_us, Task::Relay(RelayTask::RequestRepairs));
    }

    fn apply_actions(
        &mut self,
        machine: &Machine,
        world: &mut World,
        actions: Vec<Action>,
    ) -> Vec<(NodeIndex, PeerFrame)> {
        let mut payloads = Vec::new();
        for action in actions {
            match action {
                Action::Send { to, message } => send_message(machine, world, to, message),
                Action::Deliver { origin, payload } => {
                    world.record_coverage("repair of a relayed payload");
                    payloads.push((origin, payload));
                }
                Action::Decode { origin, shards } => {
                    world.record_coverage("relayed payload");
                    payloads
                        .push((origin, shards.decode_payload().expect("an honest origin's shards decode")));
                }
                Action::ScheduleRepair => self.schedule_repairs(machine, world, 0),
            }
        }
        let decode = |payload: Bytes| PeerFrame::decode(&payload).expect("an honest origin's frame decodes");
        payloads.into_iter().map(|(origin, payload)| (origin, decode(payload))).collect()
    }
}

/// A Byzantine relay drops or corrupts most of what it should pass on.
fn send_message(machine: &Machine, world: &mut World, to: NodeIndex, mut message: Bytes) {
    match machine.adversary.as_ref().map(|_| world.rng.random_range(0..4)) {
        Some(0 | 1) => return,
        Some(2) => {
            let mut bytes = message.to_vec();
            bytes[world.rng.random_range(0..message.len())] ^= 1;
            message = bytes.into();
        }
        _ => {}
    }
    let create_task = |from| Task::Relay(RelayTask::Message { from, message: message.clone() });
    let size = FrameSize { byte_count: message.len(), contents: Contents::default() };
    world.record_sent_bytes(machine.index, size.byte_count);
    world.send_task(machine.index, to, 0, Lane::Bulk, size, create_task);
}
