//! Keeps a node that returns with a replaced log apart from the restored cluster.
//!
//! Its certificates are valid, and can outrank the current ones. A peer that adopted one would declare amnesia, store it
//! as its lock and fetch its state. Only headers tell the logs apart, because the replaced one has earlier timestamps.
//! So each connection begins with the final header of each end.

use attestlog_consensus::{Input, Message, Recipients, StallReason};
use attestlog_replica::Replica;
use attestlog_types::{FinalityProof, NodeIndex};

use super::Driver;
use crate::{Host, PeerFrame};

/// Returns the frame that must precede every consensus message on a connection.
pub fn create_head_frame(replica: &Replica) -> PeerFrame {
    PeerFrame::Consensus(Message::FinalHead(Box::new(replica.chain.get_head_proof())))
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
    /// Returns the input that the core gets for `input`, if any.
    pub(super) fn filter_replaced_logs(&mut self, host: &mut impl Host, input: Input) -> Option<Input> {
        let is_forked =
            self.published_status.is_some_and(|it| matches!(it.stall_reason, Some(StallReason::Fork { .. })));
        match &input {
            // A peer that is behind cannot tell that this node's certificates are replaced, and would relay them.
            Input::PeerConnected(_) | Input::Message { .. } if is_forked => None,
            Input::Message { from, message: Message::FinalHead(proof) } => {
                self.compare_head(host, *from, proof)
            }
            Input::Message { from, .. } if self.replaced_peers.contains(from) => None,
            _ => Some(input),
        }
    }

    fn compare_head(
        &mut self,
        host: &mut impl Host,
        peer: NodeIndex,
        proof: &FinalityProof,
    ) -> Option<Input> {
        let (chain, header) = (&self.replica.chain, &proof.header);
        let head = chain.get_head_proof();
        if is_replaced_by(&head, proof) {
            // This node's own boundaries may be replaced too, so they must not bound the epoch's heights.
            let (epochs, epoch) = (&self.membership.epochs, proof.get_certified_header().epoch);
            epochs.check_current_keys(epoch).ok()?;
            proof.verify(epochs.get_committee(epoch)?).ok()?;
            return Some(Input::ForkDetected { height: header.height.min(head.header.height) });
        }
        // A peer of an ended epoch could not verify the reply. Its certificates have no effect, and it needs the proofs.
        let is_current_epoch = header.epoch >= head.header.epoch;
        // The verdict needs no certificate, since it affects only the sender.
        let replacement = if !is_current_epoch {
            None
        } else if is_replaced_by(proof, &head) {
            Some(head)
        } else {
            let is_replaced =
                chain.read_header(header.height).is_ok_and(|it| it.timestamp_us > header.timestamp_us);
            is_replaced.then(|| chain.read_finality_proof(header.height).ok()).flatten()
        };
        let Some(replacement) = replacement else {
            self.replaced_peers.remove(&peer);
            return None;
        };
        if self.replaced_peers.insert(peer) {
            let name = self.membership.roster.format_name(peer);
            tracing::error!(
                "ignoring {name}, whose final block at height {} is of a replaced log",
                header.height
            );
        }
        let reply = Message::FinalHead(Box::new(replacement));
        self.peers.send_message(host, host.read_clocks().monotonic_us, Recipients::Node(peer), reply);
        None
    }
}
