//! Chooses the certified height to download, and makes the peers retain its state.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::epoch::EpochChain;
use attestlog_types::state::StateManifest;
use attestlog_types::{Certificate, Committee, Header, NodeIndex};

use crate::requests::{HEDGE_DELAY_US, Requests};
use crate::{SyncReply, SyncRequest};

/// Enough to fill a link at the serving limit, without pinning a state on every node of a large cluster.
const MAX_SOURCES: usize = 16;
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

/// Runs two rounds: the first takes the highest certified head, and the second asks for its manifest.
pub(crate) struct TargetSearch {
    min_height: u64,
    candidates: Vec<NodeIndex>,
    /// How many targets each peer has offered in vain. The heads of the peers with the fewest rank highest.
    failure_counts: BTreeMap<NodeIndex, u32>,
    head_failure_count: u32,
    is_head_chosen: bool,
    round_start_us: u64,
    /// The peers with a usable reply in this round.
    replied_peers: BTreeSet<NodeIndex>,
    offered_heights: BTreeMap<NodeIndex, u64>,
    head: Option<(Header, Certificate)>,
    manifest: Option<StateManifest>,
}

impl TargetSearch {
    pub fn new(
        min_height: u64,
        attempt: usize,
        failure_counts: BTreeMap<NodeIndex, u32>,
        requests: &Requests,
    ) -> Self {
        Self {
            min_height,
            candidates: requests.select_peers(MAX_SOURCES, attempt),
            failure_counts,
            head_failure_count: 0,
            is_head_chosen: false,
            round_start_us: requests.get_now_us(),
            replied_peers: BTreeSet::new(),
            offered_heights: BTreeMap::new(),
            head: None,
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
        match (reply, self.head.as_ref().filter(|_| self.is_head_chosen)) {
            // Either node may be an epoch behind for a moment. Retired keys must not choose the state.
            (SyncReply::Head { header, .. }, None)
                if header.epoch > epochs.get_latest().epoch || epochs.check_anchor(&header).is_err() =>
            {
                return Ok(());
            }
            (SyncReply::Head { header, certificate }, None) => {
                let check = certificate
                    .check_finalizes(&header)
                    .and_then(|()| epochs.verify_certificate(&certificate));
                check.map_err(|error| format!("head at height {}: {error}", header.height))?;
                self.offered_heights.insert(peer, header.height);
                let failure_count = self.failure_counts.get(&peer).copied().unwrap_or(0);
                let best_rank =
                    self.head.as_ref().map(|(head, _)| (Reverse(self.head_failure_count), head.height));
                if header.height >= self.min_height
                    && Some((Reverse(failure_count), header.height)) >= best_rank
                {
                    self.head_failure_count = failure_count;
                    self.head = Some((*header, certificate));
                }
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
            match (self.head.clone(), self.manifest.take()) {
                (Some((header, certificate)), Some(manifest)) => {
                    let target = Target { header, certificate, candidates: self.candidates.clone(), sources };
                    return SearchStatus::Found(Box::new(target), manifest);
                }
                (Some(_), None) if !self.is_head_chosen => {
                    (self.is_head_chosen, self.round_start_us) = (true, requests.get_now_us());
                }
                (head, _) => {
                    let height = head.map(|(header, _)| header.height);
                    let offers = self.offered_heights.iter().filter(|(_, it)| Some(**it) == height);
                    return SearchStatus::Failed(offers.map(|(peer, _)| *peer).collect());
                }
            }
        }
        let request = match &self.head {
            Some((header, _)) if self.is_head_chosen => SyncRequest::Manifest { height: header.height },
            _ => SyncRequest::Head,
        };
        if requests.get_now_us() >= self.round_start_us + OTHER_ROLES_DELAY_US
            && !is_representative(committee, &self.replied_peers, &self.candidates)
            && self.candidates.iter().all(|peer| committee.is_verifier(*peer))
        {
            self.candidates.extend(requests.select_peers_by_role(false, MAX_SOURCES, 0));
        }
        send_to_remaining_peers(requests, request, &self.candidates, &self.replied_peers);
        SearchStatus::InProgress
    }

    fn is_round_over(&self, committee: &Committee, requests: &Requests) -> bool {
        let is_done = |peer: &NodeIndex| self.replied_peers.contains(peer) || requests.is_suspended(*peer);
        let timeout_us = if self.head.is_none() || self.replied_peers.is_empty() {
            ROUND_TIMEOUT_US
        } else if self.candidates.iter().all(is_done) {
            0
        } else if is_representative(committee, &self.replied_peers, &self.candidates) {
            if self.is_head_chosen { MANIFEST_STRAGGLER_TIMEOUT_US } else { HEAD_STRAGGLER_TIMEOUT_US }
        } else if self.replied_peers.iter().any(|peer| !self.failure_counts.contains_key(peer)) {
            FEW_OFFERS_TIMEOUT_US
        } else {
            ROUND_TIMEOUT_US
        };
        requests.get_now_us() >= self.round_start_us + timeout_us
    }
}
