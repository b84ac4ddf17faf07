//! The latest signed proposals of each sequencer.

use std::collections::BTreeMap;

use attestlog_types::{Committee, NodeIndex};

use crate::Proposal;

/// Above `MAX_ATTESTED_DEPTH`, so that an honest sequencer never evicts a proposal that still needs votes.
const MAX_PROPOSALS_PER_SEQUENCER: usize = 32;

#[derive(Debug, Default)]
struct Term {
    view: u64,
    proposals: BTreeMap<u64, Proposal>,
}

/// Holds only the highest view of each sequencer, so a sequencer can displace no proposals but its own.
#[derive(Debug, Default)]
pub(crate) struct ProposalStore {
    terms: BTreeMap<NodeIndex, Term>,
}

impl ProposalStore {
    fn find_term(&self, view: u64) -> Option<&Term> {
        self.terms.values().find(|term| term.view == view)
    }

    pub fn find_proposal(&self, view: u64, height: u64) -> Option<&Proposal> {
        self.find_term(view)?.proposals.get(&height)
    }

    /// Iterates in ascending order over the proposals of `view` at `min_height` and above.
    pub fn iter_view(&self, view: u64, min_height: u64) -> impl DoubleEndedIterator<Item = &Proposal> {
        let proposals =
            self.find_term(view).into_iter().flat_map(move |term| term.proposals.range(min_height..));
        proposals.map(|(_, proposal)| proposal)
    }

    pub fn iter_all(&self) -> impl Iterator<Item = &Proposal> {
        self.terms.values().flat_map(|term| term.proposals.values())
    }

    /// Stores a verified proposal. Returns false if its sequencer has proposed in a later view.
    pub fn insert_proposal(&mut self, committee: &Committee, proposal: Proposal) -> bool {
        let term = self.terms.entry(committee.get_view_sequencer(proposal.view)).or_default();
        if proposal.view < term.view {
            return false;
        }
        if proposal.view > term.view {
            *term = Term { view: proposal.view, proposals: BTreeMap::new() };
        }
        term.proposals.insert(proposal.height, proposal);
        if term.proposals.len() > MAX_PROPOSALS_PER_SEQUENCER {
            term.proposals.pop_first();
        }
        true
    }
}
