//! Finds a certified block below a height that no peer provides, from which the backfill can continue.
//!
//! A backfill checks each block against the hash in its child. Below a lost block only a certificate can do that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use attestlog_types::epoch::EpochChain;
use attestlog_types::{Certificate, NodeIndex};

use crate::requests::Requests;
use crate::{SyncReply, SyncRequest};

const TIMEOUT_US: u64 = 1_000_000;

pub(crate) struct AnchorSearch {
    heights: RangeInclusive<u64>,
    awaited_peers: BTreeSet<NodeIndex>,
    deadline_us: u64,
    /// By height, at most one from each peer. All are kept, because a faulty peer may offer a certificate
    /// without its block.
    certificates: BTreeMap<u64, Certificate>,
}

impl AnchorSearch {
    pub fn start(heights: RangeInclusive<u64>, peers: Vec<NodeIndex>, requests: &mut Requests) -> Self {
        let awaited_peers: BTreeSet<_> =
            peers.into_iter().filter(|peer| !requests.is_suspended(*peer)).collect();
        for peer in &awaited_peers {
            requests.send_request(*peer, SyncRequest::Anchor { max_height: *heights.end() });
        }
        let deadline_us = requests.get_now_us() + TIMEOUT_US;
        Self { heights, awaited_peers, deadline_us, certificates: BTreeMap::new() }
    }

    pub fn handle_reply(
        &mut self,
        epochs: &EpochChain,
        peer: NodeIndex,
        reply: SyncReply,
        requests: &mut Requests,
    ) {
        self.awaited_peers.remove(&peer);
        let SyncReply::Head { header, certificate } = reply else { return };
        match certificate
            .check_finalizes(&header)
            .and_then(|()| certificate.verify(epochs.select_committee(&header)?))
        {
            Ok(()) if self.heights.contains(&header.height) => {
                drop(self.certificates.insert(header.height, certificate))
            }
            Ok(()) => {}
            Err(error) => requests
                .record_invalid_reply(peer, format_args!("anchor at height {}: {error}", header.height)),
        }
    }

    pub fn is_complete(&self, now_us: u64) -> bool {
        self.awaited_peers.is_empty() || now_us >= self.deadline_us
    }

    /// Removes the highest certificate, and returns it with the heights that it proves.
    pub fn take_anchor(&mut self) -> Option<(RangeInclusive<u64>, Certificate)> {
        let (height, certificate) = self.certificates.pop_last()?;
        Some((*self.heights.start()..=height, certificate))
    }
}
