//! A sequencer that hides a boundary's finality, and asks the old committee to sign the boundary's child.

use attestlog_consensus::Message;
use attestlog_types::{NodeIndex, Phase};

use super::{Adversary, Context};

pub(super) struct ExtendBoundary;

impl Adversary for ExtendBoundary {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let find_boundary =
            |hash| context.world.checker.chain.find_block(hash).filter(|it| it.get_header().is_boundary());
        let child = match &message {
            Message::Certificate(it)
                if it.vote.phase == Phase::Commit && find_boundary(it.vote.block_hash).is_some() =>
            {
                return;
            }
            Message::Proposal { proposal, .. } if find_boundary(proposal.block_hash).is_some() => {
                let child = context.build_block(proposal.block_hash, 0, &[]);
                child.map(|child| context.sign_proposal(proposal.view, child))
            }
            _ => None,
        };
        [message].into_iter().chain(child).for_each(|message| context.send_message(to, message));
    }
}
