//! A censor that holds back its first block for 1.4 s while it causes activity, and never ends its term.

use attestlog_consensus::{Message, Proposal, Recipients};
use attestlog_types::{Hash, NodeIndex};

use super::{Adversary, Context};
use crate::MILLISECOND;

const HOLD_US: u64 = 1_400 * MILLISECOND;
const ACTIVITY_INTERVAL_US: u64 = 330 * MILLISECOND;

#[derive(Default)]
pub(super) struct Stretch {
    view: u64,
    start_us: u64,
    false_proposal_count: u64,
}

impl Adversary for Stretch {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let now_us = context.world.now_us;
        if let Message::Handover(handover) = &message
            && handover.get_next_view() > self.view
            && context.get_committee().get_view_sequencer(handover.get_next_view()) == context.node
        {
            *self = Self { view: handover.get_next_view(), start_us: now_us, false_proposal_count: 0 };
        }
        match message {
            Message::TermEnding { .. } | Message::EndTerm { .. } => {}
            Message::Proposal { .. } => {
                context.send_message_after((self.start_us + HOLD_US).saturating_sub(now_us), to, message)
            }
            message => context.send_message(to, message),
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        let delay_us = (self.false_proposal_count + 1) * ACTIVITY_INTERVAL_US;
        if self.view > 0 && delay_us < HOLD_US && context.world.now_us >= self.start_us + delay_us {
            self.false_proposal_count += 1;
            let height = u64::MAX / 2 + self.false_proposal_count;
            let proposal =
                Proposal::sign(context.get_committee(), context.get_key(), self.view, height, Hash::ZERO);
            context.broadcast_message(Recipients::Verifiers, &Message::Proposal { proposal, block: None });
        }
    }

    fn drops_envelopes(&self) -> bool {
        true
    }

    fn ignores_term_limit(&self) -> bool {
        true
    }
}
