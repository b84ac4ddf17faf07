//! Which processes can reach each other, and what happens to a message on the way.

use std::ops::Range;

use attestlog_network::Lane;
use attestlog_types::NodeIndex;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::SECOND;
use crate::world::ProcessIndex;

const PACKET_BYTES: usize = 1500;

/// Applies to every link. Messages are reordered even without faults, because each has its own delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkFaults {
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    pub late_probability: f64,
    /// Bounds the extra delay of late messages and of duplicates.
    pub max_lateness_us: u64,
}

/// What one process's own link does to everything that it sends.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uplink {
    pub delay_us: u64,
    /// `None` is unlimited.
    pub bytes_per_second: Option<u64>,
    /// The most that a frame of the Control lane waits, because it has a connection of its own. `None` is unlimited.
    pub max_control_queueing_us: Option<u64>,
    /// TCP retransmits a lost message, so it arrives late.
    pub loss_probability: f64,
}

#[derive(Clone, Copy, Default)]
struct Link {
    is_blocked: bool,
    is_connected: bool,
}

pub(crate) struct Network {
    pub faults: LinkFaults,
    /// By process index.
    nodes: Vec<NodeIndex>,
    /// By process index: the number of the current start, or `None` while the process is down.
    boots: Vec<Option<u64>>,
    /// By sender, then by recipient.
    links: Vec<Vec<Link>>,
    /// By process index, each with the time at which its queue is empty.
    uplinks: Vec<(Uplink, u64)>,
    /// The same for what the process receives from other nodes.
    downlinks: Vec<(Uplink, u64)>,
}

fn reserve_link((link, idle_us): &mut (Uplink, u64), lane: Lane, byte_count: usize, now_us: u64) -> u64 {
    let duration_us = link.bytes_per_second.map_or(0, |rate| byte_count as u64 * SECOND / rate);
    *idle_us = now_us.max(*idle_us) + duration_us;
    let max_queueing_us = link.max_control_queueing_us.filter(|_| lane == Lane::Control);
    (*idle_us - now_us).min(max_queueing_us.map_or(u64::MAX, |it| it + duration_us)) + link.delay_us
}

impl Network {
    pub fn new(nodes: Vec<NodeIndex>) -> Self {
        let count = nodes.len();
        let links = vec![vec![Link::default(); count]; count];
        let uplinks = vec![Default::default(); count];
        let downlinks = vec![Default::default(); count];
        Self { faults: LinkFaults::default(), nodes, boots: vec![None; count], links, uplinks, downlinks }
    }

    pub fn get_processes(&self) -> Range<ProcessIndex> {
        0..self.nodes.len()
    }

    pub fn get_node(&self, index: ProcessIndex) -> NodeIndex {
        self.nodes[index]
    }

    pub fn list_processes(&self, node: NodeIndex) -> impl Iterator<Item = ProcessIndex> + use<> {
        let twin =
            self.nodes.iter().rposition(|other| *other == node).filter(|last| *last != usize::from(node));
        std::iter::once(node.into()).chain(twin)
    }

    pub fn get_boot(&self, index: ProcessIndex) -> Option<u64> {
        self.boots[index]
    }

    pub fn set_boot(&mut self, index: ProcessIndex, boot: Option<u64>) {
        self.boots[index] = boot;
    }

    pub fn block_link(&mut self, from: ProcessIndex, to: ProcessIndex) {
        self.links[from][to].is_blocked = true;
    }

    pub fn unblock_links(&mut self) {
        self.links.iter_mut().flatten().for_each(|link| link.is_blocked = false);
    }

    pub fn set_uplink(&mut self, index: ProcessIndex, uplink: Uplink) {
        self.uplinks[index].0 = uplink;
    }

    pub fn get_uplink(&self, index: ProcessIndex) -> Uplink {
        self.uplinks[index].0
    }

    /// Queues `byte_count` bytes on the uplink of `from`, and returns the delay that this adds.
    pub fn reserve_uplink(&mut self, from: ProcessIndex, lane: Lane, byte_count: usize, now_us: u64) -> u64 {
        reserve_link(&mut self.uplinks[from], lane, byte_count, now_us)
    }

    pub fn set_downlink(&mut self, index: ProcessIndex, downlink: Uplink) {
        self.downlinks[index].0 = downlink;
    }

    pub fn reserve_downlink(&mut self, to: ProcessIndex, lane: Lane, byte_count: usize, now_us: u64) -> u64 {
        // The senders' connections share the link, so a single packet does not wait for the others' data.
        let lane = if byte_count <= PACKET_BYTES { Lane::Control } else { lane };
        reserve_link(&mut self.downlinks[to], lane, byte_count, now_us)
    }

    pub fn is_connected(&self, first: ProcessIndex, second: ProcessIndex) -> bool {
        self.links[first][second].is_connected
    }

    pub fn can_reach(&self, first: ProcessIndex, second: ProcessIndex) -> bool {
        let is_open = |from: usize, to: usize| self.boots[from].is_some() && !self.links[from][to].is_blocked;
        is_open(first, second) && is_open(second, first)
    }

    /// Returns whether the connection is new.
    pub fn open_connection(&mut self, first: ProcessIndex, second: ProcessIndex) -> bool {
        let is_new = !self.links[first][second].is_connected
            && self.nodes[first] != self.nodes[second]
            && self.can_reach(first, second);
        self.links[first][second].is_connected |= is_new;
        self.links[second][first].is_connected |= is_new;
        is_new
    }

    /// Returns whether the connection existed.
    pub fn close_connection(&mut self, first: ProcessIndex, second: ProcessIndex) -> bool {
        self.links[second][first].is_connected = false;
        std::mem::take(&mut self.links[first][second].is_connected)
    }

    /// Returns the delay of each copy of one message that arrives.
    pub fn draw_deliveries(
        &self,
        from: ProcessIndex,
        to: ProcessIndex,
        base_delay_us: u64,
        rng: &mut SmallRng,
    ) -> impl Iterator<Item = u64> + use<> {
        let faults = &self.faults;
        let is_delivered = self.boots[to].is_some()
            && !self.links[from][to].is_blocked
            && !rng.random_bool(faults.loss_probability);
        let mut draw_late_copy = |probability| {
            rng.random_bool(probability).then(|| base_delay_us + rng.random_range(0..=faults.max_lateness_us))
        };
        let original = draw_late_copy(faults.late_probability).or(Some(base_delay_us));
        let copies = [original, draw_late_copy(faults.duplicate_probability)];
        copies.into_iter().flatten().filter(move |_| is_delivered)
    }
}
