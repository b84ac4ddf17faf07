//! Other nodes than the leader collect votes too, which saves hops. The leader still sends both certificates, so nothing
//! depends on this. See `journal/vote-paths.md`.
//!
//! Every sequencer collects commits, and sends its own clients their receipts. The verifiers of a small committee form a
//! mesh, in which each collects the attestations. In a large one, a verifier whose pings show most sequencers in other
//! sites sends them to every sequencer, and gets its locks from the nearest.

use std::collections::BTreeMap;

use attestlog_types::{Certificate, Committee, NodeIndex, Phase, Role, Vote};

use super::{Context, Core, LeaderMonitor, ProtocolState};
use crate::block_tree::MAX_ATTESTED_DEPTH;
use crate::handover::get_view_block;
use crate::rules::Rank;
use crate::{Action, Message, Proposal, Recipients};

/// A faulty leader can sign any number of proposals.
const MAX_OPEN_TALLIES: usize = 4 * MAX_ATTESTED_DEPTH as usize;
/// A verifier that needs longer for a block waits for the leader's lock. That comes with the end of a term, so one sync
/// covers both the commit and the timeout, which saves more than the hop.
const MAX_MESH_BLOCK_US: u64 = 20_000;

/// By verifier, the sequencer that its last ping named as its nearest.
#[derive(Debug, Default)]
pub(super) struct SiteVerifiers(BTreeMap<NodeIndex, NodeIndex>);

impl SiteVerifiers {
    pub fn remove_former_verifiers(&mut self, committee: &Committee) {
        self.0.retain(|verifier, _| committee.is_verifier(*verifier));
    }

    pub fn handle_ping(
        &mut self,
        context: &mut Context,
        from: NodeIndex,
        sent_us: u64,
        nearest: Option<NodeIndex>,
    ) {
        self.set_site(context, from, nearest.filter(|sequencer| context.committee.is_sequencer(*sequencer)));
        context.outbox.send(Recipients::Node(from), Message::Pong { sent_us });
    }

    pub fn set_site(&mut self, context: &mut Context, verifier: NodeIndex, site: Option<NodeIndex>) {
        let previous = match site {
            Some(sequencer) => self.0.insert(verifier, sequencer),
            None => self.0.remove(&verifier),
        };
        if previous != site {
            context.outbox.actions.push(Action::SetSites(self.0.clone()));
        }
    }

    pub fn send_lock(&self, context: &mut Context, lock: &Certificate) {
        for (&verifier, _) in self.0.iter().filter(|(_, sequencer)| **sequencer == context.node) {
            context.outbox.send(Recipients::Node(verifier), Message::Certificate(lock.clone()));
        }
    }
}

pub(super) fn list_vote_recipients(
    context: &Context,
    protocol: &ProtocolState,
    monitor: &LeaderMonitor,
    phase: Phase,
) -> impl Iterator<Item = Recipients> + use<> {
    let leader = Recipients::Node(protocol.get_view_sequencer(context));
    let recipients = match phase {
        Phase::Commit => [Some(Recipients::Sequencers), None],
        Phase::Attest if context.config.uses_mesh(&context.committee) => {
            [Some(Recipients::Verifiers), Some(leader)]
        }
        Phase::Attest => [Some(monitor.get_vote_recipients(context, protocol)), None],
    };
    recipients.into_iter().flatten()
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
    pub(super) fn collect_votes(&mut self, proposal: Proposal) {
        let Self { context, protocol, .. } = self;
        let phases: &[Phase] = match context.role {
            Role::Sequencer if protocol.get_view_sequencer(context) != context.node => {
                &[Phase::Attest, Phase::Commit]
            }
            Role::Verifier
                if context.config.uses_mesh(&context.committee)
                    && self.verifier.get_sync_duration_us().max(self.monitor.latency.get_last_local_us())
                        <= MAX_MESH_BLOCK_US =>
            {
                &[Phase::Attest]
            }
            _ => return,
        };
        let certified_height = protocol.get_certified_height();
        if !(certified_height + 1..=certified_height + MAX_ATTESTED_DEPTH).contains(&proposal.height)
            || self.votes.close_final_tallies(certified_height) >= MAX_OPEN_TALLIES
        {
            return;
        }
        for &phase in phases {
            let vote = self.votes.open_proposal_tally(proposal, phase);
            // The votes of other nodes can overtake the proposal.
            for (verifier, signature) in self.equivocation.list_signatures(vote) {
                self.count_vote(verifier, vote, signature);
            }
        }
    }

    /// Counts the attestations that a sync has just released to the mesh. Counted earlier, a signature that a crash
    /// could erase from the vote record would leave in a lock (A5).
    pub(super) fn count_own_attestations(&mut self) {
        let find_vote = |action: &Action| match action {
            Action::Send { to: Recipients::Verifiers, message: Message::Vote { vote, signature } } => {
                Some((*vote, *signature))
            }
            _ => None,
        };
        for (vote, signature) in Vec::from_iter(self.context.outbox.actions.iter().filter_map(find_vote)) {
            self.count_vote(self.context.node, vote, signature);
        }
    }

    /// A verifier casts no vote for what is certified already, so a faulty collector could otherwise leave the leader
    /// short of a quorum. The arguments are from before a proposal, or a message of another node than the leader.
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
