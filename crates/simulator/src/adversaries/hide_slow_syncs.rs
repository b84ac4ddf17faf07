//! A sequencer that never tells the verifiers that the disks of a quorum are slow, like one of release 0.2.0.

use attestlog_consensus::Message;
use attestlog_types::NodeIndex;

use super::{Adversary, Context};

pub(super) struct HideSlowSyncs;

impl Adversary for HideSlowSyncs {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        if !matches!(message, Message::SlowSyncs { .. }) {
            context.send_message(to, message);
        }
    }
}
