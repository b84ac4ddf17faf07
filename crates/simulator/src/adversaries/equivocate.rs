//! A sequencer that shows each node its block, a valid rival of it, or both.

use attestlog_consensus::Message;
use attestlog_types::NodeIndex;
use rand::Rng;

use super::{Adversary, Context};

pub(super) struct Equivocate;

impl Adversary for Equivocate {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let Message::Proposal { block: Some(_), .. } = message else {
            return context.send_message(to, message);
        };
        let choice = context.world.rng.random_range(0..4);
        if choice != 0 {
            context.send_message(to, message.clone());
        }
        if choice < 2 {
            context.send_with_replaced_block(to, message, |context, block| {
                let header = block.get_header();
                context.build_block(header.parent_hash, header.timestamp_us + 1, &[])
            });
        }
    }
}
