//! A sequencer that finalizes blocks on time, takes no envelope from clients or streams, and never ends its term.

use attestlog_consensus::Message;
use attestlog_types::NodeIndex;

use super::{Adversary, Context};

pub(super) struct Censor {
    /// Includes what the verifiers are timing, so that they never have evidence of their own.
    pub includes_overdue: bool,
}

impl Adversary for Censor {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        if !matches!(message, Message::TermEnding { .. } | Message::EndTerm { .. }) {
            context.send_message(to, message);
        }
    }

    fn drops_envelopes(&self) -> bool {
        true
    }

    fn drops_overdue_envelopes(&self) -> bool {
        !self.includes_overdue
    }

    fn ignores_term_limit(&self) -> bool {
        true
    }
}
