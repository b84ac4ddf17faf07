//! A verifier that serves the Byzantine sequencers. It never complains about them. To an honest one it sends no vote
//! and no block, and it complains about its view, times out of it at once, and reports a tip that does not exist.

use attestlog_consensus::rules::Rank;
use attestlog_consensus::{
    Complaint, ComplaintReason, Message, Proposal, Recipients, Timeout, TimeoutSignature, TipReport,
};
use attestlog_types::{Hash, NodeIndex};

use super::{Adversary, Context};

#[derive(Default)]
pub(super) struct Accomplice {
    last_view: u64,
}

fn is_honest_view(context: &Context, view: u64) -> bool {
    !context.world.checker.is_byzantine(context.get_committee().get_view_sequencer(view))
}

fn sign_false_tip(context: &Context, below: &Proposal) -> Option<Proposal> {
    let view = (1..below.view).rev().take(8).find(|view| !is_honest_view(context, *view))?;
    let committee = context.get_committee();
    let key = context.world.checker.get_key(committee, committee.get_view_sequencer(view));
    Some(Proposal::sign(context.get_committee(), key, view, below.height.saturating_add(1_000), Hash::ZERO))
}

impl Adversary for Accomplice {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let is_to_honest =
            context.get_committee().is_sequencer(to) && !context.world.checker.is_byzantine(to);
        match message {
            Message::Complaint(_) => {}
            Message::HandshakeReply(_) | Message::HandshakeRequest { .. } => {
                context.send_message(to, message)
            }
            _ if is_to_honest => {}
            message => context.send_message(to, message),
        }
    }

    fn observe_message(&mut self, context: &mut Context, _from: NodeIndex, message: &Message) {
        let Message::Proposal { proposal, .. } = message else { return };
        let view = proposal.view;
        if view <= self.last_view || view == u64::MAX {
            return;
        }
        self.last_view = view;
        for view in [view, view + 1] {
            if is_honest_view(context, view) {
                let complaint =
                    Complaint::sign(context.get_committee(), context.get_key(), view, ComplaintReason::Slow);
                context.broadcast_message(Recipients::Sequencers, &Message::Complaint(complaint));
            }
        }
        if is_honest_view(context, view) {
            let signature = TimeoutSignature::sign(
                context.get_committee(),
                context.node,
                context.get_key(),
                view,
                Rank::default(),
            );
            let tips = sign_false_tip(context, proposal).into_iter().collect();
            let report = TipReport { tips, ..TipReport::default() };
            let timeout = Timeout { view, signature, lock: None, handover: None, report };
            context.broadcast_message(Recipients::Sequencers, &Message::Timeout(Box::new(timeout)));
        }
    }
}
