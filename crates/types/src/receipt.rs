//! What a client can verify about an id: its entry in the log, or its absence.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::entry_tree::{PartialTree, compute_root_from_ranges};
use crate::{
    Block, Committee, Domain, Entry, FinalityProof, Genesis, Hash, Header, NodeIndex, Signature, SigningKey,
    TransferId, VerifyError,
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

    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        self.check_inclusion()?;
        self.finality.verify(committee)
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

/// Consecutive entries of one block, with their Merkle proof.
pub struct BlockPart<'a> {
    pub first_index: usize,
    pub entries: &'a [Entry],
    pub proof: &'a [Hash],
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

    /// Like [`Self::new`], from ascending and disjoint `parts` of the block. Returns `None` if `indexes` is empty, if
    /// the parts lack one of them, or if a part does not match the header.
    pub fn from_parts(parts: &[BlockPart], indexes: Vec<u32>, finality: FinalityProof) -> Option<Self> {
        let Header { entry_count, entries_root, .. } = finality.header;
        let build_tree = |part: &BlockPart| {
            let range = part.first_index..part.first_index + part.entries.len();
            PartialTree::build(part.entries, vec![range], entry_count, part.proof)
                .filter(|tree| tree.root == entries_root)
        };
        let find_entry = |&index: &u32| {
            let part = parts[..parts.partition_point(|part| part.first_index <= index as usize)].last()?;
            part.entries.get(index as usize - part.first_index).copied()
        };
        let trees = parts.iter().map(build_tree).collect::<Option<Vec<_>>>()?;
        let entries =
            indexes.iter().map(find_entry).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?;
        Some(Self {
            finality,
            entries,
            proof: PartialTree::prove_ranges(&trees, collect_ranges(&indexes)),
            indexes,
        })
    }

    /// Returns the log position of `entries[index]`. Panics if `indexes` has no such element.
    pub fn get_position(&self, index: usize) -> u64 {
        self.finality.header.first_position.saturating_add(self.indexes[index].into())
    }

    /// Returns the ascending block `indexes` together with the index before and after each. Those entries show
    /// which linked group an entry was logged in.
    pub fn add_adjacent_indexes(indexes: impl IntoIterator<Item = u32>, entry_count: u32) -> Vec<u32> {
        let mut extended: Vec<u32> = Vec::new();
        for index in indexes {
            let first_index = index.saturating_sub(1).max(extended.last().map_or(0, |last| last + 1));
            extended.extend(first_index..entry_count.min(index + 2));
        }
        extended
    }

    /// Returns whether the receipt holds the entries that decide which operations `entries[index]` is linked to.
    pub fn proves_links(&self, index: usize) -> bool {
        (self.indexes[index] == 0 || (index > 0 && self.is_followed_by_next(index - 1)))
            && (!self.entries[index].operation.linked || self.is_followed_by_next(index))
    }

    /// Returns the index in `entries` of the member before `entries[index]` in its linked group.
    pub fn find_linked_predecessor(&self, index: usize) -> Option<usize> {
        index.checked_sub(1).filter(|previous| self.find_linked_successor(*previous).is_some())
    }

    /// Returns the index in `entries` of the member after `entries[index]` in its linked group.
    pub fn find_linked_successor(&self, index: usize) -> Option<usize> {
        (self.entries[index].operation.linked && self.is_followed_by_next(index)).then_some(index + 1)
    }

    fn is_followed_by_next(&self, index: usize) -> bool {
        self.indexes.get(index + 1).is_some_and(|next| next.checked_sub(1) == Some(self.indexes[index]))
    }

    /// Checks the entries against the header, but not the header's finality.
    pub fn check_inclusion(&self) -> Result<(), VerifyError> {
        check_inclusion(&self.finality.header, collect_ranges(&self.indexes), &self.entries, &self.proof)
    }

    /// Derives the receipt of `entries[index]` alone, which discloses no other entry.
    pub fn extract_entry(&self, index: usize) -> Option<RangeReceipt> {
        self.create_splitter()?.extract_entry(index)
    }

    /// Derives the receipt of the entries at the strictly ascending `selection`, which discloses no other entry.
    pub fn select_entries(&self, selection: &[usize]) -> Option<Self> {
        if selection.len() == self.entries.len() {
            return Some(self.clone());
        }
        let indexes = Vec::from_iter(selection.iter().map(|index| self.indexes[*index]));
        let proof = PartialTree::prove_ranges(&[self.create_splitter()?.tree], collect_ranges(&indexes));
        let entries = selection.iter().map(|index| self.entries[*index]).collect();
        Some(Self { finality: self.finality.clone(), indexes, entries, proof })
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

/// Why the log cannot tell whether an id has moved money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownReason {
    #[error(
        "retention has removed the blocks that could hold this id or a linked one; check an archive or export"
    )]
    HistoryPruned,
    #[error(
        "this id or a linked one is older than the genesis and not in this log; check the earlier system"
    )]
    BeforeGenesis,
    /// Only for a group with an idempotency key.
    #[error(
        "the ledger does not hold the idempotency key, and the ids are so old that an attempt under other ids may \
         have paid before the key was forgotten; search an export for the payment"
    )]
    IdTooOld,
}

impl UnknownReason {
    /// Returns `BeforeGenesis` if absence from the log of `genesis` does not show that `id` is unpaid.
    pub fn for_absent_id(genesis: &Genesis, id: &TransferId) -> Option<Self> {
        (id.get_time_ms() < genesis.timestamp_us / 1000).then_some(Self::BeforeGenesis)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::HistoryPruned => "history_pruned",
            Self::BeforeGenesis => "before_genesis",
            Self::IdTooOld => "id_too_old",
        }
    }
}

/// One verifier's statement that its final log is past the windows of `ids` and holds no outcome for them.
/// Statements from a blocking set make an id `expired`, unless it is older than the genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceStatement {
    pub verifier: NodeIndex,
    pub ids: Vec<TransferId>,
    pub signature: Signature,
}

impl AbsenceStatement {
    pub fn sign(committee: &Committee, verifier: NodeIndex, key: &SigningKey, ids: Vec<TransferId>) -> Self {
        Self { verifier, signature: committee.sign_value(key, &Domain::ABSENCE, &ids), ids }
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        if !committee.is_verifier(self.verifier) {
            return Err(VerifyError::NotVerifier(self.verifier));
        }
        committee.verify_value(self.verifier, &Domain::ABSENCE, &self.ids, &self.signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EntryTree, Operation, ResultCode};

    #[test]
    fn every_selection_has_the_proof_that_the_whole_tree_gives() {
        let genesis = crate::testing::TestCluster::new(&[1], 1, 1).genesis;
        let create_entry = |index: u32| {
            let operation = Operation::new_transfer(TransferId::new(1, index.into()), 1, 2, 3);
            Entry { operation, signer: 0, result: ResultCode::Committed, effect: None }
        };
        let tree = EntryTree::build((0..13).map(create_entry));
        let prove_indexes = |indexes: Vec<u32>| BlockReceipt {
            finality: FinalityProof {
                header: Header { entry_count: 13, entries_root: tree.get_root(), ..*genesis.get_header() },
                ..FinalityProof::new_genesis(&genesis)
            },
            entries: indexes.iter().copied().map(create_entry).collect(),
            proof: tree.prove_ranges(collect_ranges(&indexes)),
            indexes,
        };
        let receipt = prove_indexes(vec![1, 2, 3, 4, 5, 8, 10, 11, 12]);
        for bits in 1..1 << receipt.entries.len() {
            let selection = Vec::from_iter((0..receipt.entries.len()).filter(|index| bits & 1 << index != 0));
            let expected = prove_indexes(selection.iter().map(|index| receipt.indexes[*index]).collect());
            let ranges = [vec![1, 2], vec![3, 4, 5], vec![8], vec![10], vec![11, 12]].map(prove_indexes);
            let parts = ranges.each_ref().map(|range| BlockPart {
                first_index: range.indexes[0] as usize,
                entries: &range.entries,
                proof: &range.proof,
            });
            let merged =
                BlockReceipt::from_parts(&parts, expected.indexes.clone(), expected.finality.clone());
            assert_eq!(merged.as_ref(), Some(&expected), "selection {selection:?}");
            assert_eq!(receipt.select_entries(&selection), Some(expected), "selection {selection:?}");
        }
    }
}
