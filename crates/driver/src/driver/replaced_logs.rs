//! Keeps a node that returns with a replaced log apart from the restored cluster.
//!
//! Its certificates are valid, and can outrank the current ones. A peer that adopted one would declare amnesia, store it
//! as its lock and fetch its state. Only headers tell the logs apart, because the replaced one has earlier timestamps.
//! So each connection begins with the final header of each end.
//!
//! A peer without a block of the new log relays what it hears. So once the log has passed a recovery, a peer's
//! certificates count only after it has stated a final block that follows that recovery.

use attestlog_consensus::{Input, Message, Recipients, StallReason};
use attestlog_replica::Replica;
use attestlog_types::{FinalityProof, NodeIndex, Role};

use super::{Driver, StoredLockCheck};
use crate::{Host, PeerFrame};

/// A comparison may read the disk. A peer announces its head twice for each connection, and a sequencer once it has caught up.
const MAX_COMPARISONS_PER_SECOND: u32 = 16;
const LOCK_REQUEST_INTERVAL_US: u64 = 1_000_000;

/// What is known about a peer's log.
#[derive(Default)]
pub(super) struct PeerLog {
    /// Its last announced head is of a replaced log.
    is_replaced: bool,
    /// Unverified.
    announced_head: Option<FinalityProof>,
    /// False if its messages have only been relayed.
    has_connected: bool,
    /// It has shown on this connection that it has missed no known recovery.
    is_current: bool,
    /// The monotonic second of the last comparison, and how many that second has had.
    comparisons: (u64, u32),
}

impl PeerLog {
    fn admit_comparison(&mut self, now_us: u64) -> bool {
        let (second, count) = (now_us / 1_000_000, self.comparisons.1);
        self.comparisons = (second, if second == self.comparisons.0 { count.saturating_add(1) } else { 1 });
        self.comparisons.1 <= MAX_COMPARISONS_PER_SECOND
    }
}

/// Returns whether `message` can hold signatures of other nodes than its sender.
fn has_certificates(message: &Message) -> bool {
    matches!(
        message,
        Message::Certificate(_)
            | Message::Certificates(_)
            | Message::EndTerm { .. }
            | Message::Timeout(_)
            | Message::BlockingTimeouts(_)
            | Message::Handover(_)
            | Message::HandshakeReply(_)
            | Message::FinalBlocks { .. }
            | Message::Evidence(_)
            | Message::Skip(_)
    )
}

/// Returns whether `message` can advance the final height, by a replay or by starting a state sync.
fn can_advance_log(message: &Message) -> bool {
    matches!(
        message,
        Message::Proposal { .. }
            | Message::Block(_)
            | Message::Chain(_)
            | Message::FinalBlocks { .. }
            | Message::BlocksUnavailable { .. }
    )
}

/// Returns the frame that must precede every consensus message on a connection.
pub fn create_head_frame(replica: &Replica) -> PeerFrame {
    PeerFrame::Consensus(create_head_message(replica))
}

fn create_head_message(replica: &Replica) -> Message {
    Message::FinalHead(Box::new(replica.chain.get_head_proof()))
}

/// Returns whether `newer` is of a log that resumed below `older` after that was final. In one log a later block is
/// higher, and by A2 it has no certificate of an earlier view.
fn is_replaced_by(older: &FinalityProof, newer: &FinalityProof) -> bool {
    let get_rank =
        |proof: &FinalityProof| proof.certificate.as_ref().map(|it| (it.vote.view, it.vote.height));
    let has_earlier_view = get_rank(newer)
        .zip(get_rank(older))
        .is_some_and(|(newer, older)| newer.0 < older.0 && newer.1 > older.1);
    newer.header.timestamp_us > older.header.timestamp_us
        && (newer.header.height <= older.header.height || has_earlier_view)
}

impl Driver {
    /// For a host whose connections do not begin with `create_head_frame`. No peer then has to show its log.
    pub fn omit_head_announcements(self) -> Self {
        Self { are_heads_announced: false, ..self }
    }

    /// A sequencer that has connected with a head from before a recovery could otherwise not lead until each peer has
    /// polled its holdings, which takes 50 ms for each node.
    pub(super) fn announce_reached_head(&mut self, host: &mut impl Host, now_us: u64) {
        if self.are_heads_announced && self.replica.role == Role::Sequencer {
            self.peers.send_message(host, now_us, Recipients::All, create_head_message(&self.replica));
        }
    }

    /// Returns the input that the core gets for `input`, if any.
    pub(super) fn filter_replaced_logs(&mut self, host: &mut impl Host, input: Input) -> Option<Input> {
        let stall_reason = self.published_status.and_then(|it| it.stall_reason);
        let is_forked = matches!(stall_reason, Some(StallReason::Fork { .. }));
        let is_lock_suspected = self.stored_lock_check.is_pending()
            && matches!(stall_reason, Some(StallReason::AwaitingHandshake { .. }));
        match &input {
            // A peer that is behind cannot tell that this node's certificates are replaced, and would relay them.
            Input::PeerConnected(_) | Input::Message { .. } if is_forked => None,
            Input::Message { from, message: Message::FinalHead(proof) } => {
                self.stored_lock_check.record_head(proof);
                self.compare_head(host, *from, proof)
            }
            Input::Message { message, .. } if is_lock_suspected && can_advance_log(message) => None,
            Input::Message { from, .. } if self.peer_logs.get(from).is_some_and(|it| it.is_replaced) => None,
            Input::Message { from, message: Message::HandshakeReply(reply) } => {
                let head = self.peer_logs.get(from).and_then(|it| it.announced_head.as_ref());
                let (committee, node) = (&self.membership.committee, self.replica.node);
                let peer = (*from, head.map_or(0, |it| it.header.timestamp_us));
                let live_check = self.live_lock_check.as_mut().filter(|it| it.create_nonce() == reply.nonce);
                let is_replaced = (live_check.into_iter().chain([&mut self.stored_lock_check]))
                    .any(|check| check.record_reply(committee, node, peer, &reply.certificates));
                Some(if is_replaced {
                    Input::ForkDetected { height: self.get_status().final_height }
                } else {
                    input
                })
            }
            Input::PeerConnected(peer) | Input::PeerDisconnected(peer) => {
                let log = self.peer_logs.entry(*peer).or_default();
                log.has_connected |= matches!(input, Input::PeerConnected(_));
                log.is_current = false;
                Some(input)
            }
            _ => Some(input),
        }
    }

    /// Returns false for a message with certificates from a peer that may have missed a recovery.
    pub(super) fn accepts_certificates(&mut self, peer: NodeIndex, message: &Message) -> bool {
        let (replica, log) = (&self.replica, self.peer_logs.entry(peer).or_default());
        if !log.is_current && self.are_heads_announced {
            let (stated_logs, own_us) = (replica.stated_logs.lock(), replica.chain.get_head().timestamp_us);
            let announced_us = log.announced_head.as_ref().map(|it| it.header.timestamp_us);
            let peer_us =
                stated_logs.get(&peer).map(|it| it.final_timestamp_us).max(announced_us).unwrap_or(0);
            let replaced_times_us = replica.chain.get_reader().list_replaced_times();
            // A frame on another lane can overtake the head.
            let is_head_missing = log.has_connected && announced_us.is_none();
            log.is_current =
                !is_head_missing && !replaced_times_us.iter().any(|it| (peer_us..own_us).contains(it.end()));
        }
        log.is_current || !self.are_heads_announced || !has_certificates(message)
    }

    /// This node's own boundaries may be replaced too, so they must not bound the epoch's heights.
    fn is_certified(&self, proof: &FinalityProof) -> bool {
        let (epochs, epoch) = (&self.membership.epochs, proof.get_certified_header().epoch);
        epochs.check_current_keys(epoch).is_ok()
            && epochs.get_committee(epoch).is_some_and(|it| proof.verify(it).is_ok())
    }

    fn compare_head(
        &mut self,
        host: &mut impl Host,
        peer: NodeIndex,
        proof: &FinalityProof,
    ) -> Option<Input> {
        // The peer may have returned with another disk.
        self.replica.stated_logs.lock().remove(&peer);
        let log = self.peer_logs.entry(peer).or_default();
        (log.announced_head, log.is_current) = (Some(proof.clone()), false);
        if !log.admit_comparison(host.read_clocks().monotonic_us) {
            return None;
        }
        let (head, header) = (self.replica.chain.get_head_proof(), &proof.header);
        if is_replaced_by(&head, proof) {
            let height = header.height.min(head.header.height);
            return self.is_certified(proof).then_some(Input::ForkDetected { height });
        }
        self.begin_live_lock_check(proof);
        let is_later = header.timestamp_us > head.header.timestamp_us;
        // A peer of an ended epoch could not verify the reply. Its certificates have no effect, and it needs the proofs.
        let replacement =
            (header.epoch >= head.header.epoch).then(|| self.find_replacement(proof, head)).flatten();
        match replacement {
            Some(replacement) => self.ignore_peer(host, peer, replacement),
            None => self.peer_logs.entry(peer).or_default().is_replaced = false,
        }
        // The other peers have followed this node's log since they announced their heads.
        is_later.then(|| self.review_earlier_heads(host, proof)).flatten()
    }

    fn begin_live_lock_check(&mut self, proof: &FinalityProof) {
        let (_, lock, _) = self.core.get_progress();
        let mut check = StoredLockCheck::from_lock(lock, self.replica.chain.get_head().timestamp_us);
        check.record_head(proof);
        if self.live_lock_check.is_none() && check.is_pending() && self.is_certified(proof) {
            self.live_lock_check = Some(check);
        }
    }

    pub(super) fn request_lock_confirmations(&mut self, host: &mut impl Host) {
        let is_forked = matches!(self.get_status().stall_reason, Some(StallReason::Fork { .. }));
        self.live_lock_check.take_if(|check| is_forked || !check.is_pending());
        let Some(check) = &self.live_lock_check else { return };
        let now_us = host.read_clocks().monotonic_us;
        if now_us >= self.next_lock_request_us {
            self.next_lock_request_us = now_us + LOCK_REQUEST_INTERVAL_US;
            let request = Message::HandshakeRequest { nonce: check.create_nonce() };
            for verifier in self.membership.committee.get_verifiers().filter(|it| *it != self.replica.node) {
                self.peers.send_message(host, now_us, Recipients::Node(verifier), request.clone());
            }
        }
    }

    /// A node that was catching up can finalize buffered blocks of a replaced log after its peers have announced their
    /// heads. Returns the height of such a fork.
    pub(super) fn review_own_head(&mut self, now_us: u64) -> Option<u64> {
        let height = self.core.get_final_height();
        if std::mem::replace(&mut self.reviewed_height, height) == height {
            return None;
        }
        let own_us = self.replica.chain.get_head().timestamp_us;
        let mut own_head = None;
        let mut newer_heads = Vec::new();
        for log in self.peer_logs.values_mut().filter(|log| !log.is_replaced) {
            let is_newer = log.announced_head.as_ref().is_some_and(|proof| {
                proof.header.timestamp_us > own_us
                    && is_replaced_by(
                        own_head.get_or_insert_with(|| self.replica.chain.get_head_proof()),
                        proof,
                    )
            });
            if is_newer && log.admit_comparison(now_us) {
                newer_heads.extend(log.announced_head.clone());
            }
        }
        newer_heads.iter().find(|proof| self.is_certified(proof)).map(|proof| proof.header.height.min(height))
    }

    /// Returns a final header that shows that `proof` is of a replaced log. `proof` needs no certificate, since the
    /// verdict affects only its sender.
    fn find_replacement(&self, proof: &FinalityProof, head: FinalityProof) -> Option<FinalityProof> {
        let (chain, header) = (&self.replica.chain, &proof.header);
        if is_replaced_by(proof, &head) {
            return Some(head);
        }
        if chain.read_header(header.height).is_ok_and(|it| it.timestamp_us > header.timestamp_us) {
            return chain.read_finality_proof(header.height).ok();
        }
        let announced = self.peer_logs.values().filter_map(|log| log.announced_head.as_ref());
        let later = announced.filter(|it| it.header.timestamp_us > head.header.timestamp_us);
        later.filter(|it| is_replaced_by(proof, it)).find(|it| self.is_certified(it)).cloned()
    }

    /// A node without a block of the new log can tell a replaced head only by another peer's, such as `proof`. If it
    /// has adopted that head's certificate by then, it must stop, or it would relay that.
    fn review_earlier_heads(&mut self, host: &mut impl Host, proof: &FinalityProof) -> Option<Input> {
        let accepted = self.peer_logs.iter().filter(|(_, log)| !log.is_replaced);
        let replaced: Vec<_> = (accepted
            .filter_map(|(peer, log)| Some((*peer, log.announced_head.as_ref()?))))
        .filter(|(_, head)| head.header.epoch >= proof.header.epoch && is_replaced_by(head, proof))
        .map(|(peer, head)| (peer, head.clone()))
        .collect();
        if replaced.is_empty() || !self.is_certified(proof) {
            return None;
        }
        replaced.iter().for_each(|(peer, _)| self.ignore_peer(host, *peer, proof.clone()));
        let status = self.get_status();
        let is_adopted = |head: &FinalityProof| {
            (status.final_height + 1..=status.certified_height).contains(&head.header.height)
                && self.is_certified(head)
        };
        let (_, head) = replaced.iter().find(|(_, head)| is_adopted(head))?;
        Some(Input::ForkDetected { height: head.header.height.min(proof.header.height) })
    }

    fn ignore_peer(&mut self, host: &mut impl Host, peer: NodeIndex, replacement: FinalityProof) {
        let log = self.peer_logs.entry(peer).or_default();
        if !std::mem::replace(&mut log.is_replaced, true) {
            let height = log.announced_head.as_ref().map_or(0, |it| it.header.height);
            let name = self.membership.roster.format_name(peer);
            tracing::error!("ignoring {name}, whose final block at height {height} is of a replaced log");
        }
        let reply = Message::FinalHead(Box::new(replacement));
        self.peers.send_message(host, host.read_clocks().monotonic_us, Recipients::Node(peer), reply);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_second_admits_a_limited_number_of_comparisons() {
        let mut log = PeerLog::default();
        for start_us in [5_000_000, 6_000_000] {
            let admitted_count =
                (0..1_000).filter(|index| log.admit_comparison(start_us + 100 * index)).count();
            assert_eq!(admitted_count, MAX_COMPARISONS_PER_SECOND as usize);
        }
    }
}
