//! A node that asks for the longest views, casts no vote, and proposes only blocks that do not exist.

use attestlog_consensus::{Message, Proposal, Recipients};
use attestlog_types::{Hash, NodeIndex};

use super::{Adversary, Context};

pub(super) struct FalseSlowSyncs;

impl Adversary for FalseSlowSyncs {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        if let Message::Heartbeat { view, .. } = message
            && context.get_committee().get_view_sequencer(view) == context.node
        {
            let height = u64::MAX / 2 + context.world.now_us;
            let proposal =
                Proposal::sign(context.get_committee(), context.get_key(), view, height, Hash::ZERO);
            context.send_message(to, Message::Proposal { proposal, block: None });
        }
        if matches!(message, Message::Heartbeat { .. } | Message::Ping { .. }) {
            context.send_message(to, message);
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        context.broadcast_message(Recipients::All, &Message::SlowSyncs { duration_us: u64::MAX });
    }
}
