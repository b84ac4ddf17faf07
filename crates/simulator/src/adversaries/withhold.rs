//! A sequencer that keeps block bodies or certificates from some or all nodes.

use attestlog_consensus::Message;
use attestlog_types::{NodeIndex, Phase};

use super::{Adversary, Context};

#[derive(Clone, Copy)]
pub(super) enum Withheld {
    /// Only some nodes get each body, and nobody can fetch one.
    Bodies,
    /// Locks are sent, so blocks become final, but no finality certificate is.
    Certificates,
    /// Each certificate goes to about a quarter of the nodes.
    CertificatesFromMost,
}

impl Adversary for Withheld {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let is_selected = |height: u64, one_in: u64| (height + u64::from(to)).is_multiple_of(one_in);
        let message = match (*self, message) {
            (Self::Bodies, Message::Proposal { proposal, block }) => {
                let period = 2 + proposal.view % 3;
                Message::Proposal { proposal, block: block.filter(|_| is_selected(proposal.height, period)) }
            }
            (Self::Bodies, Message::Block(_) | Message::Chain(_) | Message::FinalBlocks { .. }) => return,
            (Self::Certificates, Message::Certificate(it)) if it.vote.phase == Phase::Commit => return,
            (Self::CertificatesFromMost, Message::Certificate(it)) if !is_selected(it.vote.height, 4) => {
                return;
            }
            (Self::Certificates | Self::CertificatesFromMost, Message::Certificates(_)) => return,
            (_, message) => message,
        };
        context.send_message(to, message);
    }
}
