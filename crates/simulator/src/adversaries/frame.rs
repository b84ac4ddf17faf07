//! A censor that includes what the verifiers time, and accuses every honest leader of censoring. Its evidence is a
//! valid envelope that it never sent to the leader, backdated with a client's key.

use attestlog_consensus::{Message, Recipients};
use attestlog_types::{NodeIndex, Operation, TransferId};

use super::{Adversary, Context};

#[derive(Default)]
pub(super) struct Frame {
    view: u64,
    report_count: u128,
}

impl Adversary for Frame {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        if let Message::Heartbeat { view, .. } = message {
            self.view = view;
        }
        if !matches!(message, Message::TermEnding { .. } | Message::EndTerm { .. }) {
            context.send_message(to, message);
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        if !context.world.checker.is_byzantine(context.get_committee().get_view_sequencer(self.view)) {
            self.report_count += 1;
            let id = TransferId::new(
                context.world.get_wall_us() / 1000 - 1_100,
                self.report_count << 16 | u128::from(context.node),
            );
            let envelope = context.cluster.sign_envelope(vec![Operation::new_transfer(id, 1, 2, 0)]);
            context.broadcast_message(Recipients::Verifiers, &Message::Overdue { view: self.view, envelope });
        }
    }

    fn drops_envelopes(&self) -> bool {
        true
    }

    fn drops_overdue_envelopes(&self) -> bool {
        false
    }

    fn ignores_term_limit(&self) -> bool {
        true
    }
}
