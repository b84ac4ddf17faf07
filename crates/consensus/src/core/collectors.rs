//! Across sites every sequencer collects votes, which saves two of six hops between sites. See `journal/collectors.md`.
//!
//! A verifier whose pings show most sequencers in other sites sends its votes to all of them. Each gives its locks to the
//! verifiers of its site, and its clients their receipts. The leader still sends everything, so nothing depends on this.

use std::collections::BTreeSet;

use attestlog_types::{Certificate, Committee, NodeIndex, Phase, Role, Vote};

use super::{Context, Core};
use crate::block_tree::MAX_ATTESTED_DEPTH;
use crate::handover::get_view_block;
use crate::rules::Rank;
use crate::{Message, Proposal, Recipients};

/// A faulty leader can sign any number of proposals.
const MAX_STANDBY_TALLIES: usize = 4 * MAX_ATTESTED_DEPTH as usize;

/// The verifiers whose last ping named this sequencer as their nearest.
#[derive(Debug, Default)]
pub(super) struct SiteVerifiers(BTreeSet<NodeIndex>);

impl SiteVerifiers {
    pub fn remove_former_verifiers(&mut self, committee: &Committee) {
        self.0.retain(|verifier| committee.is_verifier(*verifier));
    }

    pub fn handle_ping(&mut self, context: &mut Context, from: NodeIndex, sent_us: u64, is_nearest: bool) {
        match is_nearest {
            true => self.0.insert(from),
            false => self.0.remove(&from),
        };
        context.outbox.send(Recipients::Node(from), Message::Pong { sent_us });
    }

    pub fn send_lock(&self, context: &mut Context, lock: &Certificate) {
        if context.committee.get_verifiers().len() <= 48 {
            return context.outbox.send(Recipients::Verifiers, Message::Certificate(lock.clone()));
        }
        for &verifier in &self.0 {
            context.outbox.send(Recipients::Node(verifier), Message::Certificate(lock.clone()));
        }
    }
}

/// Returns the highest vote that `message` claims to certify for its view.
pub(super) fn find_announced_vote(message: &Message) -> Option<Vote> {
    let certificate = match message {
        Message::Certificate(certificate) => Some(certificate),
        Message::Certificates(certificates) => certificates.lock.as_ref(),
        Message::EndTerm { lock, .. } => lock.as_ref(),
        _ => None,
    };
    certificate.map(|certificate| certificate.vote)
}

impl Core {
    /// `proposal` is new, and of the current view.
    pub(super) fn collect_as_standby(&mut self, proposal: Proposal) {
        let certified_height = self.protocol.get_certified_height();
        if self.context.role != Role::Sequencer
            || self.protocol.get_view_sequencer(&self.context) == self.context.node
            || !(certified_height + 1..=certified_height + MAX_ATTESTED_DEPTH).contains(&proposal.height)
            || self.votes.close_final_tallies(certified_height) >= MAX_STANDBY_TALLIES
        {
            return;
        }
        for vote in self.votes.open_tallies(proposal) {
            // The votes of the leader's site can overtake its proposal.
            for (verifier, signature) in self.equivocation.list_signatures(vote) {
                self.count_vote(verifier, vote, signature);
            }
        }
    }

    /// A verifier casts no vote for what is certified already, so a faulty collector could otherwise leave the leader
    /// short of a quorum. The arguments are from before a message of another node than the leader.
    pub(super) fn return_certificates(&mut self, lock_rank: Rank, certified_height: u64) {
        let Self { context, protocol, .. } = self;
        let highest = &protocol.certificates.highest;
        let lock = (highest.lock.iter())
            .filter(|it| it.vote.phase == Phase::Attest && get_view_block(&it.vote).get_rank() > lock_rank);
        let finality = highest.finality.iter().filter(|it| it.vote.height > certified_height);
        for certificate in lock.chain(finality) {
            if certificate.vote.view == protocol.rules.get_view()
                && !self.verifier.has_voted(&certificate.vote)
            {
                let leader = context.committee.get_view_sequencer(certificate.vote.view);
                context.outbox.send(Recipients::Node(leader), Message::Certificate(certificate.clone()));
            }
        }
    }
}
