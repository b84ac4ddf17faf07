//! What a client can verify about an id: its entry in the log, or its absence.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::entry_tree::{RangeTree, compute_root_from_range};
use crate::{
    Block, Domain, Entry, FinalityProof, Genesis, Hash, Header, NodeIndex, Signature, SigningKey, TransferId,
    VerifyError,
};

/// Proves that consecutive entries are final at their positions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeReceipt {
    pub finality: FinalityProof,
    /// The index of the first entry within its block.
    pub first_index: u32,
    pub entries: Vec<Entry>,
    pub proof: Vec<Hash>,
}

impl RangeReceipt {
    /// `range` holds indexes within `block`, and `finality` proves that block.
    pub fn new(block: &Block, range: Range<usize>, finality: FinalityProof) -> Self {
        Self {
            finality,
            first_index: range.start as u32,
            entries: block.iter_entry_range(range.clone()).collect(),
            proof: block.get_entry_tree().prove_range(range),
        }
    }

    pub fn get_first_position(&self) -> u64 {
        self.finality.header.first_position.saturating_add(self.first_index.into())
    }

    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        self.check_inclusion()?;
        self.finality.verify(genesis)
    }

    /// Checks the entries against the header, but not the header's finality.
    pub fn check_inclusion(&self) -> Result<(), VerifyError> {
        check_inclusion(&self.finality.header, self.first_index, self.entries.iter().copied(), &self.proof)
    }

    /// Derives the receipt of `entries[index]` alone, which discloses no other entry.
    pub fn extract_entry(&self, index: usize) -> Option<Self> {
        self.create_splitter()?.extract_entry(index)
    }

    /// Hashes the range once, so that extracting every entry takes linear time instead of quadratic.
    pub fn create_splitter(&self) -> Option<ReceiptSplitter<'_>> {
        let entry_count = self.finality.header.entry_count;
        let tree =
            RangeTree::build(self.entries.iter().copied(), self.first_index, entry_count, &self.proof)?;
        Some(ReceiptSplitter { receipt: self, tree })
    }
}

/// Derives single-entry receipts from a [`RangeReceipt`].
pub struct ReceiptSplitter<'a> {
    receipt: &'a RangeReceipt,
    tree: RangeTree,
}

impl ReceiptSplitter<'_> {
    /// Equals [`RangeReceipt::extract_entry`].
    pub fn extract_entry(&self, index: usize) -> Option<RangeReceipt> {
        let entries = vec![*self.receipt.entries.get(index)?];
        let first_index = self.receipt.first_index + index as u32;
        let proof = self.tree.prove_entry(first_index as usize);
        Some(RangeReceipt { finality: self.receipt.finality.clone(), first_index, entries, proof })
    }
}

/// Checks that `entries` lie at `first_index` of the block with `header`.
pub fn check_inclusion(
    header: &Header,
    first_index: u32,
    entries: impl Iterator<Item = Entry>,
    proof: &[Hash],
) -> Result<(), VerifyError> {
    if compute_root_from_range(entries, first_index, header.entry_count, proof) == Some(header.entries_root) {
        return Ok(());
    }
    Err(VerifyError::InvalidProof { height: header.height, root: "entries_root" })
}

/// One verifier's statement that its final log is past the windows of `ids` and holds no outcome for them.
/// Statements from a blocking set make an id `expired`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceStatement {
    pub verifier: NodeIndex,
    pub ids: Vec<TransferId>,
    pub signature: Signature,
}

impl AbsenceStatement {
    pub fn sign(genesis: &Genesis, verifier: NodeIndex, key: &SigningKey, ids: Vec<TransferId>) -> Self {
        Self { verifier, signature: genesis.sign_value(key, &Domain::ABSENCE, &ids), ids }
    }

    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        if !genesis.is_verifier(self.verifier) {
            return Err(VerifyError::NotVerifier(self.verifier));
        }
        genesis.verify_value(self.verifier, &Domain::ABSENCE, &self.ids, &self.signature)
    }
}
