//! The requests in flight, and when each peer may be asked again.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;

use attestlog_types::transfers::Transfers;
use attestlog_types::{Committee, Domain, NodeIndex};

use crate::{Output, Priority, SyncReply, SyncRequest};

/// A request this old is sent to a second peer if progress depends on it. The first reply is used.
pub(crate) const HEDGE_DELAY_US: u64 = 500_000;
/// After this long without data from any peer, a request or its reply was probably lost.
const RESEND_DELAY_US: u64 = 1_000_000;
/// The same without data from a blocking set. Faulty peers could otherwise time their replies to prevent every retransmission.
const MAX_RESEND_DELAY_US: u64 = 2_000_000;
/// A reply this soon after a retransmission suggests a loss and not a slow link, so the next old request follows at once.
const PROMPT_REPLY_US: u64 = 250_000;
/// This only frees the peer's slot, so it can be long enough for a slow link.
const TIMEOUT_US: u64 = 10_000_000;
/// Replaces it while the peer is sending a reply, so that a faulty one cannot trickle bytes for ever.
const MAX_TIMEOUT_US: u64 = 60_000_000;
/// How long a peer gets no request after a refusal, a disconnection or timeout, and an invalid reply. The second
/// delays the recovery from a partition, in which every request times out.
const REFUSAL_DELAY_US: u64 = 40_000;
const UNREACHABLE_DELAY_US: u64 = 1_000_000;
const INVALID_REPLY_DELAY_US: u64 = 60_000_000;

const ORDER_DOMAIN: Domain = Domain::new("attestlog/1/source-order");

pub(crate) struct Requests {
    committee: Arc<Committee>,
    /// Every other node. The verifiers come first, rotated so that lagging nodes begin with different ones.
    peers: Vec<NodeIndex>,
    send_times_us: BTreeMap<(NodeIndex, SyncRequest), u64>,
    transfers: Transfers<SyncRequest>,
    /// By node id. They never shrink.
    retry_times_us: Vec<u64>,
    /// The peer with the earliest time gets the next request for data. A reply postpones that time by its latency
    /// times the number of peers, so the time spent waiting for slow peers is at most their share of all peers.
    turn_times_us: Vec<u64>,
    /// The time of the last retransmission to each peer.
    resend_times_us: Vec<u64>,
    /// Breaks ties. It is secret and weighted by stake, so that faulty peers cannot arrange to follow each other.
    random_ranks: Vec<u64>,
    secret_seed: [u64; 4],
    node: NodeIndex,
    now_us: u64,
    /// The time of the last reply with data, or of the last retransmission.
    activity_us: u64,
    /// When a blocking set had last sent data, or the time of the last retransmission, and who has sent data since.
    blocking_activity_us: u64,
    active_peers: BTreeSet<NodeIndex>,
    /// The latest retransmission, and its time.
    resent: Option<(SyncRequest, u64)>,
    outputs: Vec<Output>,
}

impl Requests {
    pub fn new(committee: Arc<Committee>, node: NodeIndex, secret_seed: [u64; 4]) -> Self {
        let mut requests = Self {
            committee,
            node,
            peers: Vec::new(),
            send_times_us: BTreeMap::new(),
            transfers: Transfers::default(),
            retry_times_us: Vec::new(),
            turn_times_us: Vec::new(),
            resend_times_us: Vec::new(),
            random_ranks: Vec::new(),
            secret_seed,
            now_us: 0,
            activity_us: 0,
            blocking_activity_us: 0,
            active_peers: BTreeSet::new(),
            resent: None,
            outputs: Vec::new(),
        };
        requests.update_peers();
        requests
    }

    /// A peer that has left is suspended for good, so that no download waits for it.
    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        if Arc::ptr_eq(&committee, &self.committee) {
            return;
        }
        let previous = std::mem::replace(&mut self.committee, committee.clone());
        self.update_peers();
        for peer in previous.get_nodes().filter(|peer| !committee.is_member(*peer)) {
            self.suspend_peer(peer, u64::MAX - self.now_us);
        }
        for peer in committee.get_nodes().filter(|peer| !previous.is_member(*peer)) {
            self.retry_times_us[usize::from(peer)] = 0;
        }
    }

    fn update_peers(&mut self) {
        let committee = &self.committee;
        self.peers = committee.get_verifiers().collect();
        self.peers.rotate_left(usize::from(self.node) % committee.get_verifiers().len());
        self.peers.extend(committee.get_observers().chain(committee.get_sequencers()));
        self.peers.retain(|peer| *peer != self.node);
        let id_limit = self.retry_times_us.len().max(committee.get_id_limit());
        self.retry_times_us.resize(id_limit, 0);
        self.turn_times_us.resize(id_limit, 0);
        self.resend_times_us.resize(id_limit, 0);
        self.random_ranks.resize(id_limit, 0);
        for &peer in &self.peers {
            let hash = ORDER_DOMAIN.hash_value(&(self.secret_seed, peer));
            let number = u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
            self.random_ranks[usize::from(peer)] =
                number.checked_div(committee.get_stake(peer)).unwrap_or(u64::MAX);
        }
    }

    pub fn get_now_us(&self) -> u64 {
        self.now_us
    }

    /// No request ages while a slow link is busy. A hedge or a retransmission would queue behind the replies in
    /// transit, and a timeout would discard them.
    pub fn set_time(&mut self, now_us: u64) {
        self.transfers.detect_pause(now_us);
        let is_busy = self.transfers.iter_senders(now_us, |_| true).next().is_some();
        if is_busy && self.transfers.is_link_slow(&self.committee, now_us) {
            let times_us = [&mut self.activity_us, &mut self.blocking_activity_us].into_iter();
            for time_us in times_us.chain(self.send_times_us.values_mut()) {
                *time_us += now_us - self.now_us;
            }
        }
        self.now_us = now_us;
    }

    pub fn record_announcement(&mut self, peer: NodeIndex, request: SyncRequest, byte_count: u32) {
        self.transfers.record_announcement(peer, request, byte_count, self.now_us);
    }

    pub fn poll_reply_progress(&mut self, has_progress: impl Fn(NodeIndex) -> bool, now_us: u64) {
        self.set_time(now_us);
        for peer in self.peers.iter().filter(|peer| has_progress(**peer)) {
            self.transfers.record_progress(*peer, now_us);
        }
    }

    fn is_sending(&self, peer: NodeIndex) -> bool {
        self.transfers.has_progress(peer, self.now_us)
    }

    pub fn get_peers(&self) -> &[NodeIndex] {
        &self.peers
    }

    pub fn list_peers_by_role(&self, is_verifier: bool) -> Vec<NodeIndex> {
        self.peers.iter().copied().filter(|peer| self.committee.is_verifier(*peer) == is_verifier).collect()
    }

    /// Whether `peer` has recently disconnected, timed out or lied.
    pub fn is_suspended(&self, peer: NodeIndex) -> bool {
        self.retry_times_us[usize::from(peer)] > self.now_us + REFUSAL_DELAY_US
    }

    /// Whether `peer` may be asked now, and has fewer than `max_requests` in flight.
    pub fn is_available(&self, peer: NodeIndex, max_requests: usize) -> bool {
        let in_flight = self.send_times_us.keys().filter(|(asked_peer, _)| *asked_peer == peer);
        self.retry_times_us[usize::from(peer)] <= self.now_us && in_flight.count() < max_requests
    }

    /// Returns the next in turn of the available `candidates` that has not been sent `request`.
    ///
    /// Faulty peers can earn consecutive turns with fast replies. So every second hedge follows the secret order, among
    /// the peers whose last reply took at most half of the hedge delay.
    pub fn choose_peer(
        &self,
        candidates: impl IntoIterator<Item = NodeIndex>,
        request: SyncRequest,
        max_requests: usize,
    ) -> Option<NodeIndex> {
        let is_secret_turn = self.send_times_us.keys().filter(|(_, sent)| *sent == request).count() % 2 == 1;
        let prompt_turn_us = self.now_us + HEDGE_DELAY_US / 2 * self.peers.len() as u64;
        let min_turn_us = if is_secret_turn { prompt_turn_us } else { 0 };
        (candidates.into_iter())
            .filter(|peer| self.is_available(*peer, max_requests))
            .filter(|peer| !self.send_times_us.contains_key(&(*peer, request)))
            .min_by_key(|peer| {
                (
                    self.turn_times_us[usize::from(*peer)].max(min_turn_us),
                    self.random_ranks[usize::from(*peer)],
                )
            })
    }

    pub fn send_request(&mut self, to: NodeIndex, request: SyncRequest) {
        self.postpone_turn(to, request, RESEND_DELAY_US);
        self.send_times_us.insert((to, request), self.now_us);
        self.outputs.push(Output::Request { to, request });
    }

    fn postpone_turn(&mut self, peer: NodeIndex, request: SyncRequest, delay_us: u64) {
        // A prompt head or manifest must not earn a peer an earlier turn.
        if request.get_priority() != Priority::Urgent {
            self.turn_times_us[usize::from(peer)] = self.now_us + delay_us;
        }
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    /// Iterates over the requests in flight, each with its age in microseconds.
    pub fn iter_requests(&self) -> impl Iterator<Item = (SyncRequest, u64)> {
        self.send_times_us.iter().map(|((_, request), time_us)| (*request, self.now_us - time_us))
    }

    /// Returns whether the request was in flight. If not, the reply must be ignored.
    pub fn accept_reply(&mut self, peer: NodeIndex, request: SyncRequest, reply: &SyncReply) -> bool {
        self.transfers.record_reply(peer, request, self.now_us);
        let Some(sent_us) = self.send_times_us.remove(&(peer, request)) else { return false };
        let penalty_us = self.compute_penalty_us(sent_us);
        if matches!(reply, SyncReply::Unavailable) {
            self.delay_peer(peer, REFUSAL_DELAY_US);
            self.postpone_turn(peer, request, penalty_us.max(RESEND_DELAY_US));
        } else {
            let resent = self.resent.take_if(|(resent_request, _)| *resent_request == request);
            let was_lost = resent.is_some_and(|(_, time_us)| self.now_us <= time_us + PROMPT_REPLY_US);
            self.activity_us = self.now_us.saturating_sub(if was_lost { RESEND_DELAY_US } else { 0 });
            self.postpone_turn(peer, request, if was_lost { 0 } else { penalty_us });
            self.active_peers.insert(peer);
            if self
                .committee
                .is_blocking(self.active_peers.iter().map(|it| self.committee.get_stake(*it)).sum())
            {
                (self.blocking_activity_us, self.active_peers) = (self.now_us, BTreeSet::new());
            }
        }
        true
    }

    fn compute_penalty_us(&self, sent_us: u64) -> u64 {
        (self.now_us - sent_us).min(HEDGE_DELAY_US) * self.peers.len() as u64
    }

    /// Cancels the requests of a complete download, and charges each like a reply. The other peers return to the secret
    /// order. The next download would otherwise wait for each faulty peer in a row, if they were silent or the fastest.
    pub fn finish_download(&mut self) {
        self.turn_times_us.fill(0);
        for ((peer, request), sent_us) in std::mem::take(&mut self.send_times_us) {
            let remaining_us = self.turn_times_us[usize::from(peer)].saturating_sub(self.now_us);
            self.postpone_turn(peer, request, self.compute_penalty_us(sent_us).max(remaining_us));
        }
    }

    pub fn cancel_requests(&mut self) {
        self.send_times_us.clear();
    }

    pub fn expire_requests(&mut self) {
        while let Some(((peer, _), _)) = self.send_times_us.iter().find(|((peer, _), time_us)| {
            **time_us + if self.is_sending(*peer) { MAX_TIMEOUT_US } else { TIMEOUT_US } <= self.now_us
        }) {
            self.suspend_peer(*peer, UNREACHABLE_DELAY_US);
        }
    }

    /// Hedging cannot help once every peer that holds the data has been asked. Only one request is repeated,
    /// because the link may be slow instead. Requests for a manifest are repeated beside it, so that neither a silent
    /// source nor a silent candidate hides the other's loss.
    ///
    /// The oldest requests are those of a silent peer. So a request that satisfies `is_needed` has priority, and
    /// retransmissions rotate among the peers. A peer that is sending a reply gets none, as its copy would delay the rest.
    pub fn resend_overdue_request(&mut self, is_needed: impl Fn(SyncRequest) -> bool) {
        if self.now_us - self.activity_us < RESEND_DELAY_US
            && self.now_us - self.blocking_activity_us < MAX_RESEND_DELAY_US
        {
            return;
        }
        let is_manifest = |request: &SyncRequest| matches!(request, SyncRequest::Manifest { .. });
        let is_overdue = |sent_us: u64| self.now_us - sent_us >= RESEND_DELAY_US;
        let silent_requests = || self.send_times_us.iter().filter(|((peer, _), _)| !self.is_sending(*peer));
        let entry = silent_requests().min_by_key(|&(&(peer, request), &sent_us)| {
            let peer_order = (self.resend_times_us[usize::from(peer)], self.random_ranks[usize::from(peer)]);
            (is_manifest(&request), !is_needed(request), !is_overdue(sent_us), peer_order, sent_us)
        });
        let Some((&(_, selected), _)) = entry.filter(|(_, sent_us)| is_overdue(**sent_us)) else { return };
        let silent_requests = Vec::from_iter(silent_requests().map(|(key, _)| *key));
        (self.activity_us, self.resent) = (self.now_us, Some((selected, self.now_us)));
        self.blocking_activity_us = self.now_us;
        for (to, request) in silent_requests {
            if request == selected {
                self.resend_times_us[usize::from(to)] = self.now_us;
            }
            if request == selected || is_manifest(&request) {
                self.outputs.push(Output::Request { to, request });
            }
        }
    }

    /// Lets a small `request` be sent again where it is overdue, although other peers keep sending data.
    pub fn cancel_overdue_request(&mut self, request: SyncRequest) {
        self.send_times_us
            .retain(|(_, sent), sent_us| *sent != request || self.now_us - *sent_us < 2 * RESEND_DELAY_US);
    }

    pub fn record_disconnection(&mut self, peer: NodeIndex) {
        self.transfers.forget_all_peers();
        if self.committee.is_member(peer) {
            self.suspend_peer(peer, UNREACHABLE_DELAY_US);
        }
    }

    /// Only for a reply that no correct node can send.
    pub fn record_invalid_reply(&mut self, peer: NodeIndex, reason: impl Display) {
        let name = self.committee.find_member(peer).map(|member| &member.name);
        tracing::warn!(peer = name, %reason, "received an invalid catch-up reply");
        self.suspend_peer(peer, INVALID_REPLY_DELAY_US);
    }

    fn suspend_peer(&mut self, peer: NodeIndex, delay_us: u64) {
        self.send_times_us.retain(|(asked_peer, _), _| *asked_peer != peer);
        self.delay_peer(peer, delay_us);
    }

    fn delay_peer(&mut self, peer: NodeIndex, delay_us: u64) {
        let retry_us = &mut self.retry_times_us[usize::from(peer)];
        *retry_us = (self.now_us + delay_us).max(*retry_us);
    }
}

/// Returns how many requests each of `peer_count` peers gets, so that about `total_count` are in flight.
pub(crate) fn divide_requests(total_count: usize, peer_count: usize) -> usize {
    total_count.div_ceil(peer_count.max(1)).clamp(1, 6)
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    #[test]
    fn peers_that_were_silent_in_one_download_come_last_in_the_next() {
        let mut requests = Requests::new(TestCluster::new(&[1; 31], 1, 2).committee.clone(), 31, [1; 4]);
        let (peers, is_silent) = (requests.get_peers().to_vec(), |peer: NodeIndex| peer < 10);
        for index in 0..300 {
            let request = SyncRequest::Chunk { height: 9, index };
            let peer = requests.choose_peer(peers.clone(), request, 2).unwrap();
            requests.send_request(peer, request);
            requests.set_time(requests.get_now_us() + 10_000);
            if !is_silent(peer) {
                requests.accept_reply(peer, request, &SyncReply::Chunk(Default::default()));
            }
        }
        requests.finish_download();
        let request = SyncRequest::Blocks { first_height: 1, last_height: 9, is_backfill: false };
        let hedge_request = || {
            requests
                .choose_peer(peers.clone(), request, 1)
                .inspect(|peer| requests.send_request(*peer, request))
        };
        let silent_flags: Vec<_> = std::iter::from_fn(hedge_request).map(is_silent).collect();
        assert_eq!(silent_flags, [&[false; 21][..], &[true; 10]].concat());
    }

    fn create_requests() -> Requests {
        Requests::new(TestCluster::new(&[1; 31], 1, 2).committee.clone(), 31, [1; 4])
    }

    fn exchange_chunk(requests: &mut Requests, peer: NodeIndex, latency_us: u64) {
        let request = SyncRequest::Chunk { height: 9, index: peer.into() };
        requests.send_request(peer, request);
        requests.set_time(requests.get_now_us() + latency_us);
        requests.accept_reply(peer, request, &SyncReply::Chunk(Default::default()));
    }

    /// Returns the order in which the peers get one request that none of them answers.
    fn list_hedge_order(mut requests: Requests) -> Vec<NodeIndex> {
        let request = SyncRequest::Blocks { first_height: 1, last_height: 9, is_backfill: false };
        let hedge_request = || {
            let peer = requests.choose_peer(requests.get_peers().to_vec(), request, 1)?;
            requests.send_request(peer, request);
            Some(peer)
        };
        std::iter::from_fn(hedge_request).collect()
    }

    fn create_requests_with_fast_minority() -> Requests {
        let mut requests = create_requests();
        (0..31).for_each(|peer| exchange_chunk(&mut requests, peer, if peer < 10 { 1_000 } else { 20_000 }));
        requests
    }

    #[test]
    fn peers_that_were_fastest_in_one_download_do_not_come_first_in_the_next() {
        let mut requests = create_requests_with_fast_minority();
        requests.finish_download();
        assert_eq!(list_hedge_order(requests), list_hedge_order(create_requests()));
    }

    /// Each of them could then cost a hedge delay.
    #[test]
    fn fastest_peers_get_no_consecutive_turns_within_a_download() {
        let peers = list_hedge_order(create_requests_with_fast_minority());
        assert!(peers[..10].iter().any(|peer| *peer >= 10), "consecutive turns: {peers:?}");
        let secret_order = list_hedge_order(create_requests());
        for count in 1..=10 {
            assert!(peers[..2 * count].contains(&secret_order[count - 1]), "{peers:?} {secret_order:?}");
        }
    }

    #[test]
    fn only_announcements_of_a_blocking_set_delay_the_timers_and_only_until_their_timeout() {
        for (announcing_count, expected_seconds) in [(10, 10), (11, 19)] {
            let (mut requests, request) = (create_requests(), SyncRequest::Chunk { height: 9, index: 0 });
            (0..announcing_count).for_each(|peer| requests.send_request(peer, request));
            (0..announcing_count).for_each(|peer| requests.record_announcement(peer, request, 1_000_000));
            let have_expired = |second: &u64| {
                requests.set_time(second * 1_000_000);
                requests.expire_requests();
                requests.iter_requests().next().is_none()
            };
            assert_eq!((1..100).find(have_expired), Some(expected_seconds));
        }
    }

    #[test]
    fn any_disconnection_ends_the_wait_for_announced_replies() {
        let (mut requests, request) = (create_requests(), SyncRequest::Chunk { height: 9, index: 0 });
        for peer in 0..11 {
            requests.send_request(peer, request);
            requests.record_announcement(peer, request, 1_000_000);
        }
        requests.set_time(3_000_000);
        requests.record_disconnection(30);
        requests.set_time(4_000_000);
        assert!(requests.iter_requests().all(|(_, age_us)| age_us == 1_000_000));
    }

    /// Parts of replies arrive from `sending_count` peers until `last_second`. Returns when the requests to them have
    /// expired, in seconds, and the number of retransmissions until then.
    fn run_slow_replies(sending_count: NodeIndex, is_announced: bool, last_second: u64) -> (u64, usize) {
        let (mut requests, request) = (create_requests(), SyncRequest::Chunk { height: 9, index: 0 });
        for peer in 0..sending_count {
            requests.send_request(peer, request);
            if is_announced {
                requests.record_announcement(peer, request, 1_000_000);
            }
        }
        requests.take_outputs();
        let have_expired = |second: &u64| {
            requests.poll_reply_progress(|_| *second <= last_second, second * 1_000_000);
            if *second == 5 {
                requests.record_disconnection(30);
            }
            requests.expire_requests();
            requests.resend_overdue_request(|_| true);
            requests.iter_requests().next().is_none()
        };
        ((1..200).find(have_expired).unwrap(), requests.take_outputs().len())
    }

    #[test]
    fn request_is_not_repeated_and_does_not_time_out_while_its_peer_is_sending() {
        assert_eq!(run_slow_replies(1, false, 30), (32, 0));
        assert_eq!(run_slow_replies(1, true, 30), (32, 0));
        assert_eq!(run_slow_replies(1, false, u64::MAX), (60, 0));
    }

    #[test]
    fn no_request_ages_while_announced_replies_of_a_blocking_set_keep_arriving() {
        assert_eq!(run_slow_replies(11, true, 30).0, 41);
    }

    #[test]
    fn only_replies_of_a_blocking_set_postpone_a_retransmission_for_long() {
        for (replying_count, expected_count) in [(10, 4), (11, 0)] {
            let (mut requests, lost) = (create_requests(), SyncRequest::Chunk { height: 9, index: 99 });
            requests.send_request(30, lost);
            for peer in (0..replying_count).cycle().take(90) {
                exchange_chunk(&mut requests, peer, 100_000);
                requests.resend_overdue_request(|_| true);
            }
            let outputs = requests.take_outputs();
            let copies =
                outputs.iter().filter(|it| matches!(it, Output::Request { request, .. } if *request == lost));
            assert_eq!(copies.count() - 1, expected_count, "{replying_count} peers reply");
        }
    }
}
