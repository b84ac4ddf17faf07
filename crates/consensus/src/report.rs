//! Faults that the driver records for operators. Every report serializes to JSON.

use attestlog_types::{Block, Hash, NodeIndex, TransferId};
use serde::{Serialize, Serializer};

use crate::{Evidence, ExecutionRoots};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Report {
    /// `evidence` serializes as the hexadecimal form of `Evidence::encode`.
    Equivocation {
        offender: NodeIndex,
        view: u64,
        #[serde(serialize_with = "serialize_evidence")]
        evidence: Box<Evidence>,
    },
    Divergence(Box<DivergenceReport>),
    /// A block that is not final failed a check other than the comparison of results.
    InvalidBlock {
        height: u64,
        block_hash: Hash,
        reason: String,
    },
    /// This verifier has lost its vote record, and counts as faulty stake until it rejoins.
    Amnesia {
        reason: String,
    },
}

fn serialize_evidence<S: Serializer>(evidence: &Evidence, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&hex::encode(evidence.encode()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DivergenceCause {
    /// This node's tuned path was wrong, and its plain path matched the header.
    TunedPath,
    /// This node differs from the header of a block that is not known to be final.
    LocalMismatch,
    /// This node differs from the header of a final block, so its state or its code is wrong.
    FinalBlockMismatch,
    /// Verifiers with less than a third of the stake dissented.
    MinorityDissent,
    /// A blocking set dissented, so no quorum can attest the block.
    BlockingDissent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DivergenceReport {
    pub cause: DivergenceCause,
    pub height: u64,
    pub block_hash: Hash,
    /// `None` if only the roots differ, or if this node has only one trace to compare.
    pub first_difference: Option<DifferingEntry>,
    /// Each distinct result, starting with the header's.
    pub results: Vec<ResultSupport>,
    pub total_stake: u64,
    /// The envelope that this sequencer now leaves out of its blocks.
    pub quarantined_envelope: Option<Hash>,
}

/// The nodes known to have computed `roots`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ResultSupport {
    pub roots: ExecutionRoots,
    pub nodes: Vec<NodeIndex>,
    pub stake: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DifferingEntry {
    /// The index within the block.
    pub index: usize,
    pub position: u64,
    pub id: TransferId,
    pub accounts: Vec<u64>,
    pub envelope_hash: Hash,
}

impl DifferingEntry {
    /// Returns `None` if `block` has no entry at `index`.
    pub fn new(block: &Block, index: usize) -> Option<Self> {
        let body = block.get_body();
        let operation = body.get_operations().get(index)?;
        let envelope = body.get_envelopes().iter().find(|span| span.operations.contains(&index))?;
        Some(Self {
            index,
            position: block.get_header().first_position.saturating_add(index as u64),
            id: operation.id,
            accounts: operation.iter_accounts().collect(),
            envelope_hash: body.compute_envelope_hash(envelope),
        })
    }
}
