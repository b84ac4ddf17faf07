//! Keeps a node that returns with a replaced log apart from the restored cluster.
//!
//! Its certificates are valid, and can outrank the current ones. A peer that adopted one would declare amnesia, store it
//! as its lock and fetch its state. Only headers tell the logs apart, because the replaced one has earlier timestamps.
//! So a node whose final block is old sends that header first on each connection.

use std::collections::BTreeMap;

use attestlog_consensus::{Input, Message, Recipients};
use attestlog_types::{FinalityProof, Header, NodeIndex};

use super::Driver;
use crate::Host;

/// Less than any restore takes, and more than the block interval of an idle log.
const MIN_ANNOUNCED_AGE_US: u64 = 2_000_000;

#[derive(Default)]
pub(super) struct ReplacedLogs {
    /// Whether each peer's log is replaced, if the peer has announced its head on the current connection.
    peer_verdicts: BTreeMap<NodeIndex, bool>,
    is_own_log_replaced: bool,
    has_started: bool,
}

/// Returns whether `newer` is of a log that resumed below `older` after that was final.
fn is_replaced_by(older: &Header, newer: &Header) -> bool {
    newer.height <= older.height && newer.timestamp_us > older.timestamp_us
}

impl Driver {
    /// Returns the input that the core gets for `input`, if any.
    pub(super) fn filter_replaced_logs(&mut self, host: &mut impl Host, input: Input) -> Option<Input> {
        if !std::mem::replace(&mut self.replaced_logs.has_started, true) {
            // The core's first messages are queued before any connection is reported.
            self.announce_old_head(host, Recipients::All);
        }
        match &input {
            // A peer that is behind cannot tell that this node's certificates are replaced, and would relay them.
            Input::PeerConnected(_) | Input::Message { .. } if self.replaced_logs.is_own_log_replaced => {
                return None;
            }
            Input::PeerConnected(peer) => self.announce_old_head(host, Recipients::Node(*peer)),
            Input::PeerDisconnected(peer) => drop(self.replaced_logs.peer_verdicts.remove(peer)),
            Input::Message { from, message: Message::FinalHead(proof) } => {
                return self.compare_head(host, *from, proof);
            }
            Input::Message { from, .. } if self.replaced_logs.peer_verdicts.get(from) == Some(&true) => {
                return None;
            }
            _ => {}
        }
        Some(input)
    }

    fn announce_old_head(&mut self, host: &mut impl Host, to: Recipients) {
        let head = self.replica.chain.get_head();
        if head.height > 0 && host.read_clocks().wall_us >= head.timestamp_us + MIN_ANNOUNCED_AGE_US {
            self.send_header(host, to, head.height);
        }
    }

    fn send_header(&mut self, host: &mut impl Host, to: Recipients, height: u64) {
        if let Ok(proof) = self.replica.chain.read_finality_proof(height) {
            self.peers.send_message(
                host,
                host.read_clocks().monotonic_us,
                to,
                Message::FinalHead(Box::new(proof)),
            );
        }
    }

    fn compare_head(
        &mut self,
        host: &mut impl Host,
        peer: NodeIndex,
        proof: &FinalityProof,
    ) -> Option<Input> {
        let (chain, header) = (&self.replica.chain, &proof.header);
        let head = chain.get_head();
        if is_replaced_by(&head, header) {
            // This node's own boundaries may be replaced too, so they must not bound the epoch's heights.
            let (epochs, epoch) = (&self.membership.epochs, proof.get_certified_header().epoch);
            epochs.check_current_keys(epoch).ok()?;
            proof.verify(epochs.get_committee(epoch)?).ok()?;
            self.replaced_logs.is_own_log_replaced = true;
            return Some(Input::ForkDetected { height: header.height });
        }
        // One verdict for each connection bounds the reads. It needs no certificate, since it affects only the sender.
        if self.replaced_logs.peer_verdicts.contains_key(&peer) {
            return None;
        }
        let own_header =
            if header.height < head.height { chain.read_header(header.height).ok() } else { Some(head) };
        // A peer of an ended epoch could not verify the reply. Its certificates have no effect, and it needs the proofs.
        let replacement =
            own_header.filter(|own_header| header.epoch >= head.epoch && is_replaced_by(header, own_header));
        self.replaced_logs.peer_verdicts.insert(peer, replacement.is_some());
        if let Some(replacement) = replacement {
            let name = self.membership.roster.format_name(peer);
            tracing::error!(
                "ignoring {name}, whose final block at height {} is of a replaced log",
                header.height
            );
            self.send_header(host, Recipients::Node(peer), replacement.height);
        }
        None
    }
}
