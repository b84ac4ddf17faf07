//! Finds a certified block below a height that no peer provides, from which the backfill can continue.
//!
//! A backfill checks each block against the hash in its child. Below a lost block only a certificate can do that.
//! Retired keys can certify anything, and recoveries up to release 0.3.0 left valid certificates. So the block must be a
//! known boundary, or be served by a blocking set of the latest committee. A certificate of the current keys also
//! suffices below an accepted loss, or if every holder serves its block: a last copy must be replicated without an operator.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use attestlog_storage::LogReader;
use attestlog_types::epoch::EpochChain;
use attestlog_types::holdings::has_overlap;
use attestlog_types::{Block, Certificate, Hash, Header, NodeIndex};

use crate::requests::Requests;
use crate::{SyncReply, SyncRequest};

const TIMEOUT_US: u64 = 1_000_000;

struct Anchor {
    header: Header,
    certificate: Certificate,
    /// The peers that have served the block, once they have been asked for it.
    confirming_peers: Option<BTreeSet<NodeIndex>>,
}

impl Anchor {
    fn is_trusted(&self, epochs: &EpochChain, search: &AnchorSearch) -> bool {
        let is_unanimous =
            self.confirming_peers.as_ref().is_some_and(|peers| peers.len() == search.holders.len());
        let committee = epochs.get_latest();
        let stake = self.confirming_peers.iter().flatten().map(|peer| committee.get_stake(*peer)).sum();
        let is_boundary = epochs.get_proof(self.header.epoch).is_some_and(|it| it.boundary == self.header);
        committee.is_blocking(stake)
            || is_boundary
            || ((search.is_loss_accepted || is_unanimous)
                && epochs.check_current_keys(self.header.epoch).is_ok())
    }
}

pub(crate) struct AnchorSearch {
    heights: RangeInclusive<u64>,
    holders: Vec<NodeIndex>,
    /// Whether the operator has accepted the loss of the block above `heights`.
    is_loss_accepted: bool,
    awaited_peers: BTreeSet<NodeIndex>,
    deadline_us: u64,
    /// By height and hash: the known boundaries, and at most one from each peer. All are kept, because a faulty
    /// peer may offer a certificate without its block.
    anchors: BTreeMap<(u64, Hash), Anchor>,
}

impl AnchorSearch {
    pub fn start(
        epochs: &EpochChain,
        heights: RangeInclusive<u64>,
        holders: Vec<NodeIndex>,
        reader: &LogReader,
        requests: &mut Requests,
    ) -> Self {
        let accepted_losses = reader.read_holdings().accepted_losses;
        let is_loss_accepted = has_overlap(&accepted_losses, &(heights.end() + 1..=heights.end() + 1));
        let request = SyncRequest::Anchor { max_height: *heights.end() };
        let mut search = Self {
            heights,
            holders,
            is_loss_accepted,
            awaited_peers: BTreeSet::new(),
            deadline_us: 0,
            anchors: BTreeMap::new(),
        };
        for proof in epochs.get_proofs(0) {
            search.insert_anchor(proof.boundary, proof.certificate.clone());
        }
        search.start_round(request, requests);
        search
    }

    fn start_round(&mut self, request: SyncRequest, requests: &mut Requests) {
        self.awaited_peers =
            self.holders.iter().copied().filter(|peer| !requests.is_suspended(*peer)).collect();
        self.awaited_peers.iter().for_each(|peer| requests.send_request(*peer, request));
        self.deadline_us = requests.get_now_us() + TIMEOUT_US;
    }

    fn insert_anchor(&mut self, header: Header, certificate: Certificate) {
        if self.heights.contains(&header.height) {
            let key = (header.height, certificate.vote.block_hash);
            self.anchors.insert(key, Anchor { header, certificate, confirming_peers: None });
        }
    }

    pub fn handle_reply(
        &mut self,
        epochs: &EpochChain,
        peer: NodeIndex,
        reply: SyncReply,
        requests: &mut Requests,
    ) {
        self.awaited_peers.remove(&peer);
        let last_anchor = self.anchors.values_mut().next_back();
        match (
            reply,
            last_anchor.and_then(|anchor| Some((&anchor.header, anchor.confirming_peers.as_mut()?))),
        ) {
            (SyncReply::Head { header, certificate }, None) => match certificate
                .check_finalizes(&header)
                .and_then(|()| certificate.verify(epochs.select_committee(&*header)?))
            {
                Ok(()) => self.insert_anchor(*header, certificate),
                Err(error) => requests
                    .record_invalid_reply(peer, format_args!("anchor at height {}: {error}", header.height)),
            },
            (SyncReply::Blocks { mut blocks, .. }, Some((header, confirming_peers))) => {
                let block = blocks.pop().and_then(|bytes| Block::decode(bytes).ok());
                confirming_peers.extend(block.filter(|block| block.get_header() == header).map(|_| peer));
            }
            _ => {}
        }
    }

    /// Returns whether the highest anchor is trusted, or none is left. An untrusted anchor gets
    /// one round of requests for its block, and is discarded unless that confirms it.
    pub fn poll_completion(&mut self, epochs: &EpochChain, requests: &mut Requests) -> bool {
        if !self.awaited_peers.is_empty() && requests.get_now_us() < self.deadline_us {
            return false;
        }
        while self.anchors.last_key_value().is_some_and(|(_, anchor)| !anchor.is_trusted(epochs, self))
            && let Some(mut entry) = self.anchors.last_entry()
        {
            if entry.get_mut().confirming_peers.replace(BTreeSet::new()).is_none() {
                let height = entry.key().0;
                requests.cancel_requests();
                let request =
                    SyncRequest::Blocks { first_height: height, last_height: height, is_backfill: true };
                self.start_round(request, requests);
                return false;
            }
            entry.remove();
        }
        true
    }

    /// Removes the highest certificate, and returns it with the heights that it proves. `poll_completion` must
    /// have returned true.
    pub fn take_anchor(&mut self) -> Option<(RangeInclusive<u64>, Certificate)> {
        let ((height, _), anchor) = self.anchors.pop_last()?;
        Some((*self.heights.start()..=height, anchor.certificate))
    }
}
