//! Finds, verifies and spreads evidence of equivocation.

use std::collections::{BTreeMap, VecDeque};

use attestlog_types::{Hash, NodeIndex, Role, Signature, Vote};

use super::Core;
use crate::{ComplaintReason, Evidence, Message, Recipients, Report};

const MAX_VOTES_PER_VERIFIER: usize = 16;

#[derive(Debug, Default)]
pub(super) struct EquivocationDetector {
    /// The latest votes of each verifier, unverified.
    recent_votes: BTreeMap<NodeIndex, VecDeque<(Vote, Signature)>>,
    /// By offender, the highest view with evidence. This allows one report for each offender and view.
    reported_views: BTreeMap<NodeIndex, u64>,
}

impl EquivocationDetector {
    pub fn has_equivocated(&self, node: NodeIndex, view: u64) -> bool {
        self.reported_views.get(&node) == Some(&view)
    }

    /// The signatures are not verified.
    pub fn list_signatures(&self, vote: Vote) -> Vec<(NodeIndex, Signature)> {
        let find_signature =
            |votes: &VecDeque<(Vote, Signature)>| votes.iter().find(|it| it.0 == vote).map(|it| it.1);
        self.recent_votes
            .iter()
            .filter_map(|(verifier, votes)| Some((*verifier, find_signature(votes)?)))
            .collect()
    }

    pub fn list_recent_voters(&self, block_hash: Hash) -> Vec<NodeIndex> {
        let voters = self
            .recent_votes
            .iter()
            .filter(|(_, votes)| votes.iter().any(|(vote, _)| vote.block_hash == block_hash));
        voters.map(|(verifier, _)| *verifier).collect()
    }
}

impl Core {
    pub(super) fn detect_vote_equivocation(&mut self, verifier: NodeIndex, vote: Vote, signature: Signature) {
        let votes = self.equivocation.recent_votes.entry(verifier).or_default();
        match votes.iter().find(|(known, _)| Vote { block_hash: vote.block_hash, ..*known } == vote) {
            Some((known, _)) if *known == vote => {}
            Some(&rival) => {
                self.handle_evidence(Evidence::Votes { verifier, votes: [rival, (vote, signature)] })
            }
            None => {
                if votes.len() == MAX_VOTES_PER_VERIFIER {
                    votes.pop_front();
                }
                votes.push_back((vote, signature));
            }
        }
    }

    pub(super) fn handle_evidence(&mut self, evidence: Evidence) {
        let (offender, view) = (evidence.get_offender(&self.context.committee), evidence.get_view());
        let is_news = self.equivocation.reported_views.get(&offender).is_none_or(|reported| view > *reported);
        if !is_news
            || view > self.protocol.rules.get_view().saturating_add(1)
            || evidence.verify(&self.context.committee).is_err()
        {
            return;
        }
        self.equivocation.reported_views.insert(offender, view);
        // Evidence about an old view proves nothing about a sequencer that has been repaired since.
        if self.context.committee.is_sequencer(offender)
            && view.saturating_add(self.context.get_cycle_length()) > self.protocol.rules.get_view()
        {
            self.monitor.record_offence(&self.context, &self.protocol, offender, ComplaintReason::Lying);
        }
        let evidence = Box::new(evidence);
        // Only sequencers have a link to every node.
        let to = if self.context.role == Role::Sequencer { Recipients::All } else { Recipients::Sequencers };
        self.context.outbox.send(to, Message::Evidence(evidence.clone()));
        self.context.emit_report(Report::Equivocation { offender, view, evidence });
    }
}
