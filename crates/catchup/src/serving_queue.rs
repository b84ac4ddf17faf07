//! Orders and paces the requests that one server thread answers, so that lagging peers do not slow votes.

use std::collections::{BTreeMap, VecDeque};

use attestlog_types::{Budget, NodeIndex};

use crate::RATE_BURST_US;

/// For each priority.
const MAX_PEER_REQUESTS: usize = 8;
/// Urgent requests may exceed the rate by this much time, which the others then wait for.
const MAX_URGENT_DEBT_US: u64 = 500_000;
/// What the smallest reply counts for.
const MIN_REPLY_COST_BYTES: usize = 16 << 10;
/// Peers choose their priorities, so a priority holds only while the peer's usage is at most this far above
/// that of every other waiting peer. Otherwise a faulty peer's urgent requests would starve all downloads.
const MAX_USAGE_LEAD_BYTES: u64 = 1 << 20;
/// A background reply counts for this multiple of its size in a peer's usage.
const BACKGROUND_COST_FACTOR: u64 = 8;
/// The time that a reply took counts as this multiple of it, so the server is busy for at most half of the time.
const BUSY_TIME_FACTOR: u64 = 2;
/// A reply that took longer has waited for a stalled disk or a paused process, and no peer should repay that time.
const MAX_BUSY_TIME_US: u64 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Small, and useless if late.
    Urgent,
    /// The peer cannot vote without it.
    Normal,
    Background,
}

pub struct ServingQueue<T> {
    /// By priority.
    queues: [VecDeque<(NodeIndex, T)>; 3],
    rate_limit: Budget,
    bytes_per_second: u64,
    /// The bytes served to each peer, raised to `min_usage` with each request, so that idle time earns nothing.
    usages: BTreeMap<NodeIndex, u64>,
    /// The lowest usage of a waiting peer at the last `pop_request`.
    min_usage: u64,
    /// The peer and the queue index of the last `pop_request`.
    current: Option<(NodeIndex, usize)>,
}

impl<T: PartialEq> ServingQueue<T> {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            queues: Default::default(),
            rate_limit: Budget::new(bytes_per_second, RATE_BURST_US),
            bytes_per_second,
            usages: BTreeMap::new(),
            min_usage: 0,
            current: None,
        }
    }

    /// Returns false, and drops `request`, if the share of `peer` is full. A limit shared by all peers would
    /// let faulty ones exclude the others. A repetition of a waiting request is dropped too, because a link that was
    /// stalled delivers all retransmissions at once.
    pub fn push_request(&mut self, peer: NodeIndex, priority: Priority, request: T) -> bool {
        let queue = &mut self.queues[priority as usize];
        let mut waiting = queue.iter().filter(|(sender, _)| *sender == peer);
        let is_accepted =
            waiting.clone().count() < MAX_PEER_REQUESTS && waiting.all(|(_, it)| *it != request);
        if is_accepted {
            queue.push_back((peer, request));
            let usage = self.usages.entry(peer).or_default();
            *usage = self.min_usage.max(*usage);
        }
        is_accepted
    }

    /// Returns when `pop_request` will next return a request, or `None` if the queue is empty.
    pub fn get_ready_us(&self) -> Option<u64> {
        let (queue_index, _) = self.find_next_request()?;
        let allowed_debt_us = if queue_index == Priority::Urgent as usize { MAX_URGENT_DEBT_US } else { 0 };
        Some(self.rate_limit.get_ready_us().saturating_sub(allowed_debt_us))
    }

    /// The caller answers the request and then calls `record_reply`.
    pub fn pop_request(&mut self, now_us: u64) -> Option<(NodeIndex, T)> {
        self.get_ready_us().filter(|ready_us| *ready_us <= now_us)?;
        self.min_usage = self.find_min_usage()?;
        let (queue_index, index) = self.find_next_request()?;
        self.queues[queue_index].remove(index).inspect(|(peer, _)| self.current = Some((*peer, queue_index)))
    }

    /// Returns what a reply that took `duration_us` to build counts for, if it is smaller.
    pub fn convert_time_to_bytes(&self, duration_us: u64) -> usize {
        let charged_us = BUSY_TIME_FACTOR * duration_us.min(MAX_BUSY_TIME_US);
        (charged_us.saturating_mul(self.bytes_per_second) / 1_000_000) as usize
    }

    /// `start_us` is the time of the `pop_request`.
    pub fn record_reply(&mut self, byte_count: usize, start_us: u64) {
        let cost = byte_count.max(MIN_REPLY_COST_BYTES);
        self.rate_limit.charge(cost as u64, start_us);
        if let Some((peer, queue_index)) = self.current.take() {
            let factor =
                if queue_index == Priority::Background as usize { BACKGROUND_COST_FACTOR } else { 1 };
            *self.usages.entry(peer).or_default() += cost as u64 * factor;
        }
    }

    fn find_min_usage(&self) -> Option<u64> {
        self.queues.iter().flatten().map(|(peer, _)| self.usages[peer]).min()
    }

    /// Returns the index of the queue, and the index within it.
    fn find_next_request(&self) -> Option<(usize, usize)> {
        let max_usage = self.find_min_usage()? + MAX_USAGE_LEAD_BYTES;
        self.queues.iter().enumerate().find_map(|(queue_index, queue)| {
            Some((queue_index, queue.iter().position(|(peer, _)| self.usages[peer] <= max_usage)?))
        })
    }
}
