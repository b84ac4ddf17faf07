//! Proofs of equivocation, which anybody can check with the genesis alone.

use attestlog_types::epoch::{ChainLink, EpochChain};
use attestlog_types::{
    Committee, DecodeError, Domain, NodeIndex, Signature, VerifyError, Vote, get_view_epoch,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Proposal;

/// Two signatures by one node for different blocks at one view and height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    Proposals([Proposal; 2]),
    Votes { verifier: NodeIndex, votes: [(Vote, Signature); 2] },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("the statements are not for different blocks at one view and height")]
    NoConflict,
    #[error(transparent)]
    Invalid(#[from] VerifyError),
}

impl Evidence {
    /// Returns the node that equivocated.
    pub fn verify(&self, committee: &Committee) -> Result<NodeIndex, EvidenceError> {
        let [first, second] = match self {
            Self::Proposals(proposals) => proposals.map(|proposal| proposal.get_view_block()),
            Self::Votes { votes, .. } => votes.map(|(vote, _)| crate::handover::get_view_block(&vote)),
        };
        if first.get_rank() != second.get_rank() || first == second {
            return Err(EvidenceError::NoConflict);
        }
        match self {
            Self::Proposals(proposals) => {
                proposals.iter().try_for_each(|proposal| proposal.verify(committee))?
            }
            Self::Votes { verifier, votes } => {
                if votes[0].0.phase != votes[1].0.phase {
                    return Err(EvidenceError::NoConflict);
                }
                for (vote, signature) in votes {
                    committee.verify_value(*verifier, &Domain::VOTE, vote, signature)?;
                }
            }
        }
        Ok(self.get_offender(committee))
    }

    /// Like `verify`, in whichever incarnation of `epochs` both statements were signed.
    pub fn verify_in_lineage(&self, epochs: &EpochChain) -> Result<NodeIndex, EvidenceError> {
        let verify = |chain: &EpochChain| self.verify(chain.find_committee(get_view_epoch(self.get_view()))?);
        let mut earlier = epochs.create_candidate();
        for link in epochs.get_links(0).into_iter().filter(|_| !epochs.get_recoveries().is_empty()) {
            if let (ChainLink::Recovery(_), Ok(offender)) = (&link, verify(&earlier)) {
                return Ok(offender);
            }
            earlier.append_link(link)?;
        }
        verify(epochs)
    }

    /// Returns the accused node, without verification.
    pub fn get_offender(&self, committee: &Committee) -> NodeIndex {
        match self {
            Self::Proposals(_) => committee.get_view_sequencer(self.get_view()),
            Self::Votes { verifier, .. } => *verifier,
        }
    }

    pub fn get_view(&self) -> u64 {
        match self {
            Self::Proposals([proposal, _]) => proposal.view,
            Self::Votes { votes: [(vote, _), _], .. } => vote.view,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("a vector accepts every write")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        borsh::from_slice(bytes).map_err(|error| DecodeError::new(format!("evidence: {error}")))
    }
}
