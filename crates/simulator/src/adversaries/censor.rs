//! A sequencer that finalizes empty blocks on time, includes no envelope, and never ends its term.

use attestlog_consensus::Message;
use attestlog_types::NodeIndex;

use super::{Adversary, Context};

pub(super) struct Censor;

impl Adversary for Censor {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        if !matches!(message, Message::TermEnding { .. } | Message::EndTerm { .. }) {
            context.send_message(to, message);
        }
    }

    fn drops_envelopes(&self) -> bool {
        true
    }

    fn ignores_term_limit(&self) -> bool {
        true
    }
}
