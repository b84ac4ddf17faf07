//! What a client can verify about an id: its entry in the log, or its absence.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::entry_tree::{PartialTree, compute_root_from_ranges};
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
        let start = self.first_index as usize;
        let ranges = std::iter::once(start..start + self.entries.len()).collect();
        check_inclusion(&self.finality.header, ranges, &self.entries, &self.proof)
    }

    /// Derives the receipt of `entries[index]` alone, which discloses no other entry.
    pub fn extract_entry(&self, index: usize) -> Option<Self> {
        BlockReceipt::from(self.clone()).extract_entry(index)
    }
}

/// Proves that any set of entries of one block is final. The entries share the finality proof and the upper
/// levels of the Merkle proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockReceipt {
    pub finality: FinalityProof,
    /// The index of each entry within the block, in strictly ascending order.
    pub indexes: Vec<u32>,
    pub entries: Vec<Entry>,
    pub proof: Vec<Hash>,
}

impl From<RangeReceipt> for BlockReceipt {
    fn from(RangeReceipt { finality, first_index, entries, proof }: RangeReceipt) -> Self {
        let indexes = (0..entries.len() as u32).map(|offset| first_index.saturating_add(offset)).collect();
        Self { finality, indexes, entries, proof }
    }
}

impl BlockReceipt {
    /// `indexes` lie within `block` and ascend strictly, and `finality` proves that block.
    pub fn new(block: &Block, indexes: Vec<u32>, finality: FinalityProof) -> Self {
        let ranges = collect_ranges(&indexes);
        let entries = ranges.iter().flat_map(|range| block.iter_entry_range(range.clone())).collect();
        Self { finality, indexes, entries, proof: block.get_entry_tree().prove_ranges(ranges) }
    }

    /// Returns the log position of `entries[index]`. Panics if `indexes` has no such element.
    pub fn get_position(&self, index: usize) -> u64 {
        self.finality.header.first_position.saturating_add(self.indexes[index].into())
    }

    /// Checks the entries against the header, but not the header's finality.
    pub fn check_inclusion(&self) -> Result<(), VerifyError> {
        check_inclusion(&self.finality.header, collect_ranges(&self.indexes), &self.entries, &self.proof)
    }

    /// Derives the receipt of `entries[index]` alone, which discloses no other entry.
    pub fn extract_entry(&self, index: usize) -> Option<RangeReceipt> {
        self.create_splitter()?.extract_entry(index)
    }

    /// Hashes the entries once, so that extracting all of them takes linear time instead of quadratic.
    pub fn create_splitter(&self) -> Option<ReceiptSplitter<'_>> {
        let (ranges, entry_count) = (collect_ranges(&self.indexes), self.finality.header.entry_count);
        let tree = PartialTree::build(&self.entries, ranges, entry_count, &self.proof)?;
        Some(ReceiptSplitter { receipt: self, tree })
    }
}

/// Derives single-entry receipts from a [`BlockReceipt`].
pub struct ReceiptSplitter<'a> {
    receipt: &'a BlockReceipt,
    tree: PartialTree,
}

impl ReceiptSplitter<'_> {
    /// Equals [`BlockReceipt::extract_entry`].
    pub fn extract_entry(&self, index: usize) -> Option<RangeReceipt> {
        let entries = vec![*self.receipt.entries.get(index)?];
        let first_index = self.receipt.indexes[index];
        let proof = self.tree.prove_entry(first_index as usize);
        Some(RangeReceipt { finality: self.receipt.finality.clone(), first_index, entries, proof })
    }
}

/// Returns one range for each run of consecutive `indexes`.
pub(crate) fn collect_ranges(indexes: &[u32]) -> Vec<Range<usize>> {
    let runs = indexes.chunk_by(|previous, next| previous.checked_add(1) == Some(*next));
    runs.map(|run| run[0] as usize..run[0] as usize + run.len()).collect()
}

/// Checks that `entries` lie at `ranges` of the block with `header`.
fn check_inclusion(
    header: &Header,
    ranges: Vec<Range<usize>>,
    entries: &[Entry],
    proof: &[Hash],
) -> Result<(), VerifyError> {
    if compute_root_from_ranges(entries, ranges, header.entry_count, proof) == Some(header.entries_root) {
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
