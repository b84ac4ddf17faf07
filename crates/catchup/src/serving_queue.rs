//! Orders and paces the requests that one server thread answers, so that lagging peers do not slow votes.

use std::collections::VecDeque;

use attestlog_types::NodeIndex;

use crate::rate_limit::RateLimit;

/// For each priority. A peer's share of the server is its share of the queue, so this also makes it fair.
const MAX_PEER_REQUESTS: usize = 8;
const MAX_QUEUED_REQUESTS: usize = 256;
/// Urgent requests may exceed the rate by this much time, which the others then wait for.
const MAX_URGENT_DEBT_US: u64 = 500_000;
/// What the smallest reply counts for.
const MIN_REPLY_COST_BYTES: usize = 16 << 10;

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
    rate_limit: RateLimit,
}

impl<T> ServingQueue<T> {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { queues: Default::default(), rate_limit: RateLimit::new(bytes_per_second) }
    }

    /// Returns false, and drops `request`, if the queue or the share of `peer` is full.
    pub fn push_request(&mut self, peer: NodeIndex, priority: Priority, request: T) -> bool {
        let queue = &mut self.queues[priority as usize];
        let has_capacity = queue.len() < MAX_QUEUED_REQUESTS
            && queue.iter().filter(|(sender, _)| *sender == peer).count() < MAX_PEER_REQUESTS;
        if has_capacity {
            queue.push_back((peer, request));
        }
        has_capacity
    }

    /// Returns when `pop_request` will next return a request, or `None` if the queue is empty.
    pub fn get_ready_us(&self) -> Option<u64> {
        let index = self.queues.iter().position(|queue| !queue.is_empty())?;
        let allowed_debt_us = if index == Priority::Urgent as usize { MAX_URGENT_DEBT_US } else { 0 };
        Some(self.rate_limit.get_ready_us().saturating_sub(allowed_debt_us))
    }

    /// The caller answers the request and then calls `record_reply`.
    pub fn pop_request(&mut self, now_us: u64) -> Option<(NodeIndex, T)> {
        self.get_ready_us().filter(|ready_us| *ready_us <= now_us)?;
        self.queues.iter_mut().find_map(VecDeque::pop_front)
    }

    /// `start_us` is the time of the `pop_request`.
    pub fn record_reply(&mut self, byte_count: usize, start_us: u64) {
        self.rate_limit.record_bytes(byte_count.max(MIN_REPLY_COST_BYTES), start_us);
    }
}
