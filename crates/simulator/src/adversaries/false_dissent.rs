//! A verifier that dissents from every block instead of voting, to get honest envelopes quarantined.

use attestlog_consensus::{Dissent, ExecutionRoots, ExecutionTrace, Message, Recipients};
use attestlog_types::{Hash, NodeIndex};

use super::{Adversary, Context};

pub(super) struct FalseDissent;

impl Adversary for FalseDissent {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        if !matches!(message, Message::Vote { .. }) {
            context.send_message(to, message);
        }
    }

    fn observe_message(&mut self, context: &mut Context, _from: NodeIndex, message: &Message) {
        let Message::Proposal { block: Some(block), .. } = message else { return };
        let roots = ExecutionRoots { state_root: Hash::ZERO, ..block.get_header().into() };
        let trace = ExecutionTrace { roots, entry_digests: vec![0; block.get_results().len()] };
        let dissent = Dissent::sign(
            context.get_committee(),
            context.get_key(),
            block.get_height(),
            block.get_hash(),
            trace,
        );
        context.broadcast_message(Recipients::Sequencers, &Message::Dissent(Box::new(dissent)));
    }
}
