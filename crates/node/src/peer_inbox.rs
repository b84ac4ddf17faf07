//! One queue for each peer, which the driver serves in round-robin order.
//!
//! A message can cost the core a certificate verification. In a single queue, a faulty peer's backlog would
//! delay every vote behind it; here it delays a vote by one message.

use std::collections::VecDeque;

use attestlog_types::{NodeIndex, NodeTable};
use parking_lot::Mutex;

/// Each non-empty queue has exactly one notification in the driver's event queue.
pub struct PeerInbox<T> {
    queues: NodeTable<Mutex<VecDeque<T>>>,
}

impl<T> Default for PeerInbox<T> {
    fn default() -> Self {
        Self { queues: NodeTable::default() }
    }
}

impl<T> PeerInbox<T> {
    /// Calls `notify` unless a notification for `peer` is outstanding.
    pub fn push_item(&self, peer: NodeIndex, item: T, notify: impl FnOnce()) {
        let mut queue = self.queues[peer].lock();
        queue.push_back(item);
        let was_empty = queue.len() == 1;
        drop(queue);
        if was_empty {
            notify();
        }
    }

    /// Consumes the notification for `peer`, and calls `notify` if more items wait.
    pub fn pop_item(&self, peer: NodeIndex, notify: impl FnOnce()) -> Option<T> {
        let mut queue = self.queues[peer].lock();
        let (item, has_more) = (queue.pop_front(), !queue.is_empty());
        drop(queue);
        if has_more {
            notify();
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_of_one_peer_delays_another_by_one_item() {
        let (inbox, mut notifications) = (PeerInbox::default(), VecDeque::new());
        for (peer, item) in (0..100).map(|item| (0, item)).chain([(1, 1000), (1, 1001)]) {
            inbox.push_item(peer, item, || notifications.push_back(peer));
        }
        let mut items = Vec::new();
        while let Some(peer) = notifications.pop_front() {
            items.push(inbox.pop_item(peer, || notifications.push_back(peer)).unwrap());
        }
        assert_eq!(items, [0, 1000, 1, 1001].into_iter().chain(2..100).collect::<Vec<_>>());

        inbox.push_item(0, 0, || notifications.push_back(0));
        assert_eq!(notifications, [0]);
    }
}
