//! A verifier that attests and commits every proposal at once, without executing it.

use attestlog_consensus::Message;
use attestlog_types::{NodeIndex, Phase, Vote};

use super::{Adversary, Context};

pub(super) struct DoubleVote;

impl Adversary for DoubleVote {
    fn observe_message(&mut self, context: &mut Context, from: NodeIndex, message: &Message) {
        let (phase, view, height, block_hash) = match message {
            Message::Proposal { proposal, .. } => {
                (Phase::Attest, proposal.view, proposal.height, proposal.block_hash)
            }
            Message::Certificate(lock) => {
                (Phase::Commit, lock.vote.view, lock.vote.height, lock.vote.block_hash)
            }
            _ => return,
        };
        // The vote for a block that does not exist gives the sequencer evidence of equivocation.
        for block_hash in [block_hash, context.get_committee().get_cluster_id()] {
            let vote = Vote { phase, view, height, block_hash };
            let signature = vote.sign(context.get_committee(), context.get_key());
            context.send_message(from, Message::Vote { vote, signature });
        }
    }
}
