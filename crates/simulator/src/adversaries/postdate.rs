//! A censor that sends the other sequencers, instead of each proposal, a child of it whose timestamp is an hour ahead.
//! Every id is expired in that child, and no node gets two proposals for one height.

use attestlog_consensus::Message;
use attestlog_types::NodeIndex;

use super::censor::Censor;
use super::{Adversary, Context};
use crate::SECOND;

pub(super) struct Postdate;

impl Adversary for Postdate {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        match &message {
            Message::Proposal { block: Some(_), .. } if context.get_committee().is_sequencer(to) => {
                context.world.checker.observe_message(context.node, &message);
                context.send_with_replaced_block(to, message, |context, block| {
                    let timestamp_us = block.get_header().timestamp_us + 3600 * SECOND;
                    context.build_block(block.get_hash(), timestamp_us, &[])
                });
            }
            _ => Censor { includes_overdue: false }.send_message(context, to, message),
        }
    }

    fn drops_envelopes(&self) -> bool {
        true
    }

    fn ignores_term_limit(&self) -> bool {
        true
    }
}
