//! A verifier that hides its lock, claims locks and tips that do not exist, and times out of every view early.

use attestlog_consensus::rules::Rank;
use attestlog_consensus::{
    Certificates, HandshakeReply, Message, Proposal, Recipients, Timeout, TimeoutSignature, TipReport,
};
use attestlog_types::{Hash, NodeIndex};
use rand::Rng;

use super::{Adversary, Context};

#[derive(Default)]
pub(super) struct FalseTimeouts {
    last_view: u64,
}

fn create_timeout(context: &mut Context, view: u64) -> Message {
    let height = context.world.checker.chain.get_head().get_header().height + 1;
    let (view, lock_rank) = match context.world.rng.random_range(0..6) {
        0 => (view, Rank { view, height: u64::MAX }),
        1 => (u64::MAX, Rank::default()),
        _ => (view, Rank::default()),
    };
    let (committee, key) = (context.get_committee(), context.get_key());
    let signature = TimeoutSignature::sign(committee, context.node, key, view, lock_rank);
    let tips = vec![Proposal::sign(committee, key, view, height, Hash::ZERO)];
    let report = TipReport { tips, failed_hashes: Vec::new(), time_us: u64::MAX };
    Message::Timeout(Box::new(Timeout { view, signature, lock: None, handover: None, report }))
}

impl Adversary for FalseTimeouts {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let message = match message {
            Message::Timeout(timeout) => create_timeout(context, timeout.view),
            Message::HandshakeReply(reply) => {
                let (committee, key) = (context.get_committee(), context.get_key());
                let reply = HandshakeReply::sign(committee, key, reply.nonce, Certificates::default());
                Message::HandshakeReply(Box::new(reply))
            }
            message => message,
        };
        context.send_message(to, message);
    }

    fn observe_message(&mut self, context: &mut Context, _from: NodeIndex, message: &Message) {
        if let Message::Proposal { proposal, .. } = message
            && proposal.view > self.last_view
        {
            self.last_view = proposal.view;
            let timeout = create_timeout(context, proposal.view);
            context.broadcast_message(Recipients::Sequencers, &timeout);
        }
    }
}
