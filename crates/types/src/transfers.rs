//! The large replies that peers have announced, so that no data in transit is requested again from other peers.
//!
//! A faulty peer can announce what it never sends, so only the transfers of a blocking set delay a request, or show that
//! this node's link is slow.

use std::collections::BTreeMap;

use crate::budget::get_max_transit_us;
use crate::{Committee, NodeIndex};

/// A smaller reply arrives before it is requested again, even on the slowest supported link.
pub const MIN_ANNOUNCED_BYTES: usize = 16 << 10;
/// A slower transfer is late.
pub const PROMPT_TRANSIT_US: u64 = 400_000;
/// A transfer that is this many times faster than the slowest supported link shows that the link is not slow.
const FAST_LINK_FACTOR: u64 = 20;
/// A transfer is lost once it has taken as long as this many that share the slowest supported link.
const MAX_SHARING_COUNT: u64 = 8;
/// It is lost after this long too, unless the last one took half as long. Its lane can close without a notice.
const MIN_TIMEOUT_LIMIT_US: u64 = 10_000_000;
/// Limits both times, and the age of a late transfer that still counts.
const MAX_AGE_US: u64 = 60_000_000;
/// A late transfer marks the link as slow for twice its duration, and at most for this long.
const MAX_SLOW_US: u64 = 10_000_000;
/// A sender closes a connection whose data is not acknowledged for this long, and what it had queued is lost.
const CONNECTION_TIMEOUT_US: u64 = 3_000_000;
/// A peer counts as sending for this long after a part of a reply. Below `CONNECTION_TIMEOUT_US`.
const PROGRESS_TIMEOUT_US: u64 = 2_000_000;
const MAX_TRANSFERS_PER_PEER: usize = 8;

#[derive(Debug)]
struct Transfer<K> {
    key: K,
    start_us: u64,
    /// On the slowest supported link.
    max_transit_us: u64,
    deadline_us: u64,
}

#[derive(Debug)]
struct Source<K> {
    /// Oldest first.
    transfers: Vec<Transfer<K>>,
    /// The last reply, if it may have overtaken its announcement.
    early_reply: Option<K>,
    /// When the last transfer completed, if it was late.
    late_us: Option<u64>,
    /// Until then, the peer counts as sending.
    progress_end_us: u64,
}

/// `K` identifies a reply.
#[derive(Debug)]
pub struct Transfers<K> {
    sources: BTreeMap<NodeIndex, Source<K>>,
    /// Until then, `Source::late_us` counts.
    slow_end_us: u64,
    last_transit_us: u64,
    /// The time of the last call of `detect_pause`.
    now_us: u64,
    /// An announcement before this time has waited in its socket during a pause.
    pause_end_us: u64,
}

impl<K> Source<K> {
    fn iter_transfers(&self, now_us: u64) -> impl Iterator<Item = &Transfer<K>> {
        self.transfers.iter().filter(move |it| now_us < it.deadline_us)
    }
}

impl<K> Default for Transfers<K> {
    fn default() -> Self {
        Self { sources: BTreeMap::new(), slow_end_us: 0, last_transit_us: 0, now_us: 0, pause_end_us: 0 }
    }
}

impl<K: PartialEq> Transfers<K> {
    fn get_source(&mut self, peer: NodeIndex) -> &mut Source<K> {
        let source = Source { transfers: Vec::new(), early_reply: None, late_us: None, progress_end_us: 0 };
        self.sources.entry(peer).or_insert(source)
    }

    /// What was in transit from `peer` is lost with its connection.
    pub fn forget_peer(&mut self, peer: NodeIndex) {
        self.sources.remove(&peer);
    }

    /// Call it when any connection has closed. An outage of this node's link also loses the replies of the peers whose
    /// idle Control connections survive it. The peers that are still sending show that there was none for them.
    pub fn forget_all_peers(&mut self) {
        self.sources.retain(|_, source| self.now_us < source.progress_end_us);
        if self.sources.is_empty() {
            (self.slow_end_us, self.last_transit_us) = (0, 0);
        }
    }

    /// Call it in every step. A paused process stops reading, so its senders close their lanes without a notice too.
    pub fn detect_pause(&mut self, now_us: u64) {
        let previous_us = std::mem::replace(&mut self.now_us, now_us);
        if previous_us > 0 && now_us > previous_us + CONNECTION_TIMEOUT_US {
            self.forget_all_peers();
            self.pause_end_us = now_us + PROMPT_TRANSIT_US;
        }
    }

    /// A part of a reply has arrived from `peer`, so its transfers are not lost yet.
    pub fn record_progress(&mut self, peer: NodeIndex, now_us: u64) {
        let (source, end_us) = (self.get_source(peer), now_us + PROGRESS_TIMEOUT_US);
        source.progress_end_us = end_us;
        for transfer in source.transfers.iter_mut().filter(|it| now_us < it.deadline_us) {
            transfer.deadline_us = transfer.deadline_us.max(end_us).min(transfer.start_us + MAX_AGE_US);
        }
    }

    pub fn has_progress(&self, peer: NodeIndex, now_us: u64) -> bool {
        self.sources.get(&peer).is_some_and(|source| now_us < source.progress_end_us)
    }

    pub fn record_announcement(&mut self, peer: NodeIndex, key: K, byte_count: u32, now_us: u64) {
        let limit_us = (2 * self.last_transit_us).clamp(MIN_TIMEOUT_LIMIT_US, MAX_AGE_US);
        let is_current = now_us >= self.pause_end_us;
        let source = self.get_source(peer);
        if source.early_reply.take().is_none_or(|reply| reply != key) && is_current {
            let max_transit_us = get_max_transit_us(byte_count as usize);
            let deadline_us = now_us + limit_us.min(MAX_SHARING_COUNT * max_transit_us);
            source.transfers.push(Transfer { key, start_us: now_us, max_transit_us, deadline_us });
            source.transfers.drain(..source.transfers.len().saturating_sub(MAX_TRANSFERS_PER_PEER));
        }
    }

    /// Returns the time since the announcement, or 0 without one. Call it also for a reply that is no longer of use.
    pub fn record_reply(&mut self, peer: NodeIndex, key: K, now_us: u64) -> u64 {
        let source = self.get_source(peer);
        let Some(transfer) = source.transfers.extract_if(.., |it| it.key == key).last() else {
            source.early_reply = Some(key);
            return 0;
        };
        let transit_us = now_us - transfer.start_us;
        source.late_us = (transit_us > PROMPT_TRANSIT_US).then_some(now_us);
        self.last_transit_us = transit_us;
        if transit_us > PROMPT_TRANSIT_US {
            self.slow_end_us = self.slow_end_us.max(now_us + MAX_SLOW_US.min(2 * transit_us));
        } else if FAST_LINK_FACTOR * transit_us < transfer.max_transit_us {
            self.slow_end_us = 0;
        }
        transit_us
    }

    pub fn is_link_slow(&self, committee: &Committee, now_us: u64) -> bool {
        let late_sources = self.sources.iter().filter(|(_, source)| {
            let was_late = source.late_us.is_some_and(|late_us| now_us < late_us + MAX_AGE_US);
            (was_late && now_us < self.slow_end_us)
                || source.iter_transfers(now_us).any(|it| now_us > it.start_us + PROMPT_TRANSIT_US)
        });
        committee.is_blocking(late_sources.map(|(peer, _)| committee.get_stake(*peer)).sum())
    }

    /// Iterates over the peers that are sending a reply that satisfies `is_needed`.
    pub fn iter_senders(
        &self,
        now_us: u64,
        is_needed: impl Fn(&K) -> bool,
    ) -> impl Iterator<Item = NodeIndex> {
        let is_sending = move |source: &Source<K>| source.iter_transfers(now_us).any(|it| is_needed(&it.key));
        self.sources.iter().filter(move |(_, source)| is_sending(source)).map(|(peer, _)| *peer)
    }

    /// Whether another request for a reply that satisfies `is_needed` would only delay the copies in transit.
    pub fn is_in_transit(&self, committee: &Committee, now_us: u64, is_needed: impl Fn(&K) -> bool) -> bool {
        let stakes = self.iter_senders(now_us, is_needed).map(|peer| committee.get_stake(peer));
        (stakes.reduce(|sum, stake| sum + stake))
            .is_some_and(|stake| committee.is_blocking(stake) || self.is_link_slow(committee, now_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn only_a_blocking_set_of_late_peers_marks_the_link_as_slow() {
        let (committee, mut transfers) =
            (TestCluster::new(&[1, 2, 2, 5], 1, 1).committee.clone(), Transfers::default());
        let mut exchange = |peer, start_us, transit_us| {
            transfers.record_announcement(peer, 7, 256 << 10, start_us);
            assert_eq!(transfers.record_reply(peer, 7, start_us + transit_us), transit_us);
            transfers.is_link_slow(&committee, start_us + transit_us)
        };
        assert!(!exchange(0, 0, 9_000_000));
        assert!(!exchange(1, 6_000_000, 3_000_000));
        assert!(exchange(2, 7_000_000, 2_000_000));
        assert!(!exchange(2, 9_000_000, 100_000));
        assert!(exchange(3, 9_100_000, 500_000));
        assert!(!exchange(4, 9_600_000, 1_000));
        assert!(exchange(3, 9_700_000, 500_000));
        assert!(!transfers.is_link_slow(&committee, 11_200_000));
    }

    #[test]
    fn pause_that_closes_connections_ends_the_wait_for_announced_replies() {
        for (pause_us, is_lost) in [(2_000_000, false), (6_000_000, true)] {
            let (mut transfers, end_us) = (Transfers::default(), 1 + pause_us);
            transfers.detect_pause(1);
            transfers.record_announcement(0, 7, 1_000_000, 1);
            transfers.detect_pause(end_us);
            transfers.record_announcement(1, 7, 1_000_000, end_us + 1_000);
            transfers.record_announcement(2, 7, 1_000_000, end_us + 500_000);
            let senders = Vec::from_iter(transfers.iter_senders(end_us + 500_000, |_| true));
            assert_eq!(senders, if is_lost { vec![2] } else { vec![0, 1, 2] });
        }
    }

    #[test]
    fn only_announcements_of_a_blocking_set_delay_requests_and_only_until_their_timeout() {
        let (committee, mut transfers) =
            (TestCluster::new(&[1, 2, 2, 5], 1, 1).committee.clone(), Transfers::default());
        transfers.record_reply(3, 7, 0);
        [0, 1, 3, 4].into_iter().for_each(|peer| transfers.record_announcement(peer, 7, 500_000, 0));
        assert!(!transfers.is_in_transit(&committee, 2_000_000, |_| true));
        transfers.record_announcement(2, 7, 500_000, 0);
        let is_in_transit = |key, now_us| transfers.is_in_transit(&committee, now_us, |it| *it == key);
        assert!(is_in_transit(7, 0) && !is_in_transit(8, 0) && !is_in_transit(7, 8_000_000));
        transfers.forget_peer(2);
        assert!(!transfers.is_in_transit(&committee, 0, |_| true));
    }
}
