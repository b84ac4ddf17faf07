//! A verifier that sends each signed message corrupt, or both valid and corrupt in either order.

use attestlog_consensus::Message;
use attestlog_types::NodeIndex;
use rand::Rng;

use super::{Adversary, Context};

pub(super) struct BadSignatures;

impl Adversary for BadSignatures {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let mut corrupt = message.clone();
        let signature = match &mut corrupt {
            Message::Vote { signature, .. } => signature,
            Message::Timeout(timeout) => &mut timeout.signature.signature,
            Message::HandshakeReply(reply) => &mut reply.signature,
            _ => return context.send_message(to, message),
        };
        signature.0[0] ^= 1;
        context.send_message(to, corrupt);
        if context.world.rng.random() {
            context.send_message(to, message);
        }
    }
}
