//! A node that asks for the longest views, and neither votes nor proposes in them.

use attestlog_consensus::{Message, Recipients};
use attestlog_types::NodeIndex;

use super::{Adversary, Context};

pub(super) struct FalseSlowSyncs;

impl Adversary for FalseSlowSyncs {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        if matches!(message, Message::Heartbeat { .. } | Message::Ping { .. }) {
            context.send_message(to, message);
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        context.broadcast_message(Recipients::All, &Message::SlowSyncs { duration_us: u64::MAX });
    }
}
