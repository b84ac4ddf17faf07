//! Brings this node and its peers into the same epoch. Only proofs are believed.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use attestlog_consensus::{Input, MAX_EPOCH_PROOFS, Message};
use attestlog_types::epoch::{EpochChain, EpochProof};
use attestlog_types::{Committee, NodeIndex, get_view_epoch};

use crate::PeerFrame;

/// A peer is asked for proofs, or sent them unasked, at most this often.
const EXCHANGE_INTERVAL_US: u64 = 200_000;
/// For this long after a boundary, messages of the ended epoch are late and not stale.
const LATE_MESSAGE_US: u64 = 50_000;
/// The verifiers are asked about a proof that contradicts the final log at most this often.
const CONFLICT_REQUEST_INTERVAL_US: u64 = 2_000_000;
const MAX_EARLY_MESSAGES_PER_PEER: usize = 4;
/// A list takes no further proof once it holds this many bytes.
const MAX_LIST_BYTES: usize = 512 << 10;

/// Returns the proofs from `from_epoch` on that fit into one message.
pub fn select_epoch_proofs(epochs: &EpochChain, from_epoch: u64) -> Vec<Arc<EpochProof>> {
    let mut byte_count = 0;
    let has_capacity = |proof: &&Arc<EpochProof>| {
        let has_capacity = byte_count < MAX_LIST_BYTES;
        byte_count += borsh::object_length(*proof).expect("a proof's length fits in usize");
        has_capacity
    };
    epochs.get_proofs(from_epoch).iter().take(MAX_EPOCH_PROOFS).take_while(has_capacity).cloned().collect()
}

/// Returns whether `frame` means the same from any sender: it asks for proofs, or has signatures that its receiver
/// checks. Only those count from a node's previous key, which may have leaked. An unsigned reply would otherwise carry
/// the node's stake in the new epoch.
pub fn is_independent_of_sender(frame: &PeerFrame) -> bool {
    use Message::*;
    matches!(
        frame,
        PeerFrame::Consensus(
            EpochProofsRequest { .. }
                | EpochProofs(_)
                | CertificatesRequest
                | Certificate(_)
                | Proposal { .. }
                | Vote { .. }
        )
    )
}

/// Every time is monotonic.
#[derive(Default)]
pub(crate) struct EpochExchange {
    entered_us: u64,
    next_exchanges_us: BTreeMap<NodeIndex, u64>,
    /// The next epoch's first proposal can overtake the boundary's certificate, and a retransmission takes long.
    early_messages: BTreeMap<NodeIndex, VecDeque<Message>>,
    /// The peers that have sent a valid proof that contradicts the final log.
    conflicting_peers: BTreeSet<NodeIndex>,
    next_conflict_request_us: u64,
}

impl EpochExchange {
    /// Returns the reply to `message`, if it asks for proofs or shows that `peer` is in another epoch.
    pub fn handle_message(
        &mut self,
        epochs: &EpochChain,
        peer: NodeIndex,
        message: &Message,
        now_us: u64,
    ) -> Option<Message> {
        let create_reply = |from_epoch| Message::EpochProofs(select_epoch_proofs(epochs, from_epoch));
        if let Message::EpochProofsRequest { from_epoch } = *message {
            return Some(create_reply(from_epoch));
        }
        let (peer_epoch, epoch) = (get_view_epoch(message.find_view()?), epochs.get_latest().epoch);
        if peer_epoch == epoch + 1 && !matches!(message, Message::Heartbeat { .. }) {
            let messages = self.early_messages.entry(peer).or_default();
            messages.truncate(MAX_EARLY_MESSAGES_PER_PEER - 1);
            messages.push_front(message.clone());
        }
        match peer_epoch.cmp(&epoch) {
            Ordering::Greater if self.poll_exchange(peer, now_us) => {
                Some(Message::EpochProofsRequest { from_epoch: epoch })
            }
            Ordering::Less
                if now_us >= self.entered_us + LATE_MESSAGE_US && self.poll_exchange(peer, now_us) =>
            {
                Some(create_reply(peer_epoch))
            }
            _ => None,
        }
    }

    fn poll_exchange(&mut self, peer: NodeIndex, now_us: u64) -> bool {
        let next_us = self.next_exchanges_us.entry(peer).or_default();
        let is_due = now_us >= *next_us;
        if is_due {
            *next_us = now_us + EXCHANGE_INTERVAL_US;
        }
        is_due
    }

    /// Records that `peer` follows another log. Returns whether an honest verifier is among such peers.
    pub fn record_conflict(&mut self, committee: &Committee, peer: Option<NodeIndex>) -> bool {
        self.conflicting_peers.extend(peer.filter(|peer| committee.is_verifier(*peer)));
        committee.is_blocking(self.conflicting_peers.iter().map(|peer| committee.get_stake(*peer)).sum())
    }

    /// Returns whether to ask the verifiers now which log they follow.
    pub fn poll_conflict_request(&mut self, now_us: u64) -> bool {
        let is_due = now_us >= self.next_conflict_request_us;
        if is_due {
            self.next_conflict_request_us = now_us + CONFLICT_REQUEST_INTERVAL_US;
        }
        is_due
    }

    /// Returns the messages that arrived early, to be handled again.
    pub fn enter_epoch(&mut self, now_us: u64) -> Vec<Input> {
        self.entered_us = now_us;
        self.next_exchanges_us.clear();
        self.conflicting_peers.clear();
        let by_peer = std::mem::take(&mut self.early_messages).into_iter();
        by_peer
            .flat_map(|(from, messages)| {
                messages.into_iter().rev().map(move |message| Input::Message { from, message })
            })
            .collect()
    }
}
