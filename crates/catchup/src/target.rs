//! Chooses the certified height to download, and makes the peers retain its state.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::epoch::EpochChain;
use attestlog_types::state::StateManifest;
use attestlog_types::{Certificate, Committee, Header, NodeIndex};

use crate::requests::{HEDGE_DELAY_US, Requests};
use crate::{SyncReply, SyncRequest};

/// Verifiers attest only a few dozen blocks above their finality, so a head this far below another is stale, and
/// not explained by withheld certificates.
const MAX_HEAD_LAG_BLOCKS: u64 = 128;
/// How long each round waits for the remaining peers once most have replied. The first is short because the
/// chosen head ages meanwhile, and at a million entries a second a state is retained for only 250 ms.
const HEAD_STRAGGLER_TIMEOUT_US: u64 = 30_000;
const MANIFEST_STRAGGLER_TIMEOUT_US: u64 = 250_000;
const ROUND_TIMEOUT_US: u64 = 1_000_000;
/// Sequencers and observers are asked too if too few verifiers have offered their state after this long.
const OTHER_ROLES_DELAY_US: u64 = 100_000;
/// How long a round with few offers lasts, unless all are from peers that have failed to deliver a target.
const FEW_OFFERS_TIMEOUT_US: u64 = 300_000;
/// Replaces `HEDGE_DELAY_US` if few verifiers hold the state, because the log then probably waits for this node.
const FEW_SOURCES_HEDGE_DELAY_US: u64 = 150_000;

pub(crate) struct Target {
    pub header: Header,
    pub certificate: Certificate,
    /// The peers that were asked.
    pub candidates: Vec<NodeIndex>,
    /// The peers that retain the state.
    pub sources: BTreeSet<NodeIndex>,
}

impl Target {
    pub fn has_few_sources(&self, committee: &Committee) -> bool {
        !is_representative(committee, &self.sources, &self.candidates)
    }

    pub fn get_hedge_delay_us(&self, committee: &Committee) -> u64 {
        if self.has_few_sources(committee) { FEW_SOURCES_HEDGE_DELAY_US } else { HEDGE_DELAY_US }
    }

    /// Asks the candidates that lacked the state whether they hold it now.
    pub fn request_more_sources(&self, requests: &mut Requests) {
        let request = SyncRequest::Manifest { height: self.header.height };
        requests.cancel_overdue_request(request);
        send_to_remaining_peers(requests, request, &self.candidates, &self.sources);
    }
}

fn send_to_remaining_peers(
    requests: &mut Requests,
    request: SyncRequest,
    candidates: &[NodeIndex],
    replied_peers: &BTreeSet<NodeIndex>,
) {
    for peer in candidates.iter().filter(|peer| !replied_peers.contains(peer)) {
        if requests.is_available(*peer, 1) {
            requests.send_request(*peer, request);
        }
    }
}

/// Whether `peers` hold most of the stake of `candidates`, so that they are unlikely to be all faulty.
pub(crate) fn is_representative(
    committee: &Committee,
    peers: &BTreeSet<NodeIndex>,
    candidates: &[NodeIndex],
) -> bool {
    let get_stake = |peer: &NodeIndex| u128::from(committee.get_stake(*peer));
    !peers.is_empty()
        && 2 * peers.iter().map(get_stake).sum::<u128>() > candidates.iter().map(get_stake).sum()
}

pub(crate) enum SearchStatus {
    InProgress,
    /// With the peers that offered the chosen head, whose state nobody provided.
    Failed(BTreeSet<NodeIndex>),
    Found(Box<Target>, StateManifest),
}

/// Runs two rounds: the first collects certified heads, and the second asks for the manifest of one.
pub(crate) struct TargetSearch {
    min_height: u64,
    candidates: Vec<NodeIndex>,
    /// How many targets each peer has offered in vain. The heads of the peers with the fewest rank highest.
    failure_counts: BTreeMap<NodeIndex, u32>,
    prefers_common_head: bool,
    round_start_us: u64,
    /// The peers with any reply in either round.
    pub reachable_peers: BTreeSet<NodeIndex>,
    /// The peers with a usable reply in this round.
    replied_peers: BTreeSet<NodeIndex>,
    offered_heights: BTreeMap<NodeIndex, u64>,
    /// The verified heads, by height.
    heads: BTreeMap<u64, (Header, Certificate)>,
    chosen_head: Option<(Header, Certificate)>,
    manifest: Option<StateManifest>,
}

impl TargetSearch {
    pub fn new(
        min_height: u64,
        attempt: usize,
        prefers_common_head: bool,
        failure_counts: BTreeMap<NodeIndex, u32>,
        requests: &Requests,
    ) -> Self {
        // The first attempt spares the other roles, because live blocks need the sequencers' bandwidth.
        let verifiers = requests.list_peers_by_role(true);
        Self {
            min_height,
            candidates: if attempt > 0 || verifiers.is_empty() {
                requests.get_peers().to_vec()
            } else {
                verifiers
            },
            failure_counts,
            prefers_common_head,
            round_start_us: requests.get_now_us(),
            reachable_peers: BTreeSet::new(),
            replied_peers: BTreeSet::new(),
            offered_heights: BTreeMap::new(),
            heads: BTreeMap::new(),
            chosen_head: None,
            manifest: None,
        }
    }

    /// The error describes an invalid reply.
    pub fn handle_reply(
        &mut self,
        epochs: &EpochChain,
        peer: NodeIndex,
        reply: SyncReply,
    ) -> Result<(), String> {
        self.reachable_peers.insert(peer);
        match (reply, &self.chosen_head) {
            // Either node may be an epoch behind for a moment. Retired keys must not choose the state.
            (SyncReply::Head { header, .. }, None)
                if header.epoch > epochs.get_latest().epoch || epochs.check_anchor(&header).is_err() =>
            {
                return Ok(());
            }
            (SyncReply::Head { header, certificate }, None) => {
                // Hundreds of verifiers may offer one height, and only its first certificate is used.
                if let Entry::Vacant(entry) = self.heads.entry(header.height) {
                    let check = certificate
                        .check_finalizes(&header)
                        .and_then(|()| epochs.verify_certificate(&certificate));
                    check.map_err(|error| format!("head at height {}: {error}", header.height))?;
                    entry.insert((*header, certificate));
                }
                self.offered_heights
                    .extend((header.height >= self.min_height).then_some((peer, header.height)));
            }
            (SyncReply::Manifest(manifest), Some((header, _))) => {
                if !manifest.matches_header(header) {
                    return Err(format!(
                        "the manifest does not match the state root of height {}",
                        header.height
                    ));
                }
                self.manifest = Some(manifest);
            }
            // A peer that has not reached the height yet is asked again.
            (SyncReply::Unavailable, _) => return Ok(()),
            _ => return Err("the reply does not answer the request".into()),
        }
        self.replied_peers.insert(peer);
        Ok(())
    }

    pub fn run_step(&mut self, committee: &Committee, requests: &mut Requests) -> SearchStatus {
        if self.is_round_over(committee, requests) {
            requests.cancel_requests();
            let sources = std::mem::take(&mut self.replied_peers);
            match (self.chosen_head.clone(), self.manifest.take()) {
                (Some((header, certificate)), Some(manifest)) => {
                    let target = Target { header, certificate, candidates: self.candidates.clone(), sources };
                    return SearchStatus::Found(Box::new(target), manifest);
                }
                (None, _) if !self.offered_heights.is_empty() => {
                    self.chosen_head = self.choose_height(committee).and_then(|it| self.heads.remove(&it));
                    self.round_start_us = requests.get_now_us();
                }
                (head, _) => {
                    let height = head.map(|(header, _)| header.height);
                    let offers = self.offered_heights.iter().filter(|(_, it)| Some(**it) == height);
                    return SearchStatus::Failed(offers.map(|(peer, _)| *peer).collect());
                }
            }
        }
        let request = match &self.chosen_head {
            Some((header, _)) => SyncRequest::Manifest { height: header.height },
            None => SyncRequest::Head,
        };
        let has_few_offers = self.offered_heights.is_empty()
            || !is_representative(committee, &self.replied_peers, &self.candidates);
        if requests.get_now_us() >= self.round_start_us + OTHER_ROLES_DELAY_US
            && has_few_offers
            && self.candidates.iter().all(|peer| committee.is_verifier(*peer))
        {
            self.candidates.extend(requests.list_peers_by_role(false));
        }
        send_to_remaining_peers(requests, request, &self.candidates, &self.replied_peers);
        SearchStatus::InProgress
    }

    /// Whether a quorum, with `node`, is reachable and offers no head that is high enough.
    pub fn is_quorum_behind(&self, committee: &Committee, node: NodeIndex) -> bool {
        let peers = self.reachable_peers.iter().filter(|peer| !self.offered_heights.contains_key(peer));
        committee.is_quorum(peers.chain([&node]).map(|peer| committee.get_stake(*peer)).sum())
    }

    fn choose_height(&self, committee: &Committee) -> Option<u64> {
        self.find_common_height(committee).filter(|_| self.prefers_common_head).or_else(|| {
            let offers = self.offered_heights.iter();
            let ranks = offers.map(|(peer, height)| (Reverse(self.failure_counts.get(peer)), *height));
            ranks.max().map(|(_, height)| height)
        })
    }

    /// Returns the highest height that a blocking set has reached. An honest verifier has then reached it too.
    fn find_common_height(&self, committee: &Committee) -> Option<u64> {
        let min_height = self.heads.last_key_value()?.0.saturating_sub(MAX_HEAD_LAG_BLOCKS);
        self.heads.range(min_height..).rev().map(|(height, _)| *height).find(|height| {
            let offers = self.offered_heights.iter().filter(|(_, offered_height)| *offered_height >= height);
            committee.is_blocking(offers.map(|(peer, _)| committee.get_stake(*peer)).sum())
        })
    }

    fn is_round_over(&self, committee: &Committee, requests: &Requests) -> bool {
        let is_done = |peer: &NodeIndex| self.replied_peers.contains(peer) || requests.is_suspended(*peer);
        let pending_peers = self.candidates.iter().filter(|peer| !self.replied_peers.contains(peer));
        let pending_stake = pending_peers.map(|peer| committee.get_stake(*peer)).sum();
        let timeout_us = if self.offered_heights.is_empty() || self.replied_peers.is_empty() {
            ROUND_TIMEOUT_US
        } else if self.candidates.iter().all(is_done) {
            0
        } else if self.chosen_head.is_none() && !committee.is_blocking(pending_stake) {
            HEAD_STRAGGLER_TIMEOUT_US
        } else if self.chosen_head.is_some()
            && is_representative(committee, &self.replied_peers, &self.candidates)
        {
            MANIFEST_STRAGGLER_TIMEOUT_US
        } else if self.replied_peers.iter().any(|peer| !self.failure_counts.contains_key(peer)) {
            FEW_OFFERS_TIMEOUT_US
        } else {
            ROUND_TIMEOUT_US
        };
        requests.get_now_us() >= self.round_start_us + timeout_us
    }
}
