//! Proves the terms of accounts, default ones included: their links, and the records that those name.

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::IntoBytes;

use crate::Hash;
use crate::account_multiproof::hash_paths;
use crate::manifest::{TableRoot, TableRoots};
use crate::state::{LEAF_ACCOUNTS, NODE_ARITY, get_tree_depth};
use crate::tables::{Cell, LINKS_PER_CELL, Links, TableId, Terms};

pub type Leaf = [Cell; LEAF_ACCOUNTS];

/// The trees of one state.
pub trait TreeReader {
    fn read_leaf(&self, table: TableId, leaf_index: usize) -> Leaf;
    /// Returns the nodes of `level` under the node `parent_index` of the next level. The leaves' hashes are level 0.
    fn read_children(&self, table: TableId, level: usize, parent_index: usize) -> [Hash; NODE_ARITY];
}

/// The verifier derives the indexes of the leaves from the accounts' slots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermsProof {
    pub roots: TableRoots,
    pub links: LeafProof,
    pub terms: LeafProof,
}

/// Distinct leaves in ascending order, and their siblings as in `AccountMultiproof`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafProof {
    pub leaves: Vec<Leaf>,
    pub siblings: Vec<Hash>,
}

impl TermsProof {
    /// Proves the terms of the accounts at `slots`.
    pub fn create(slots: &[u64], roots: TableRoots, trees: &impl TreeReader) -> Self {
        let prove_cells = |table: TableId, cell_indexes: &[Option<u64>]| {
            LeafProof::create(table, roots.get_table(table).cell_count, cell_indexes, trees)
        };
        let link_indexes = list_link_cells(slots, &roots);
        let links = prove_cells(TableId::Links, &link_indexes);
        let terms = prove_cells(TableId::Terms, &list_terms_cells(slots, &links.select_cells(&link_indexes)));
        Self { roots, links, terms }
    }

    /// Returns the terms of each of `slots`, or `None` if the proof does not lead to `roots`.
    pub fn verify_terms(&self, slots: &[u64]) -> Option<Vec<Terms>> {
        let link_indexes = list_link_cells(slots, &self.roots);
        let links = self.links.verify_cells(&self.roots.get_table(TableId::Links), &link_indexes)?;
        let terms = self
            .terms
            .verify_cells(&self.roots.get_table(TableId::Terms), &list_terms_cells(slots, &links))?;
        Some(terms.into_iter().map(|cell| zerocopy::transmute!(cell)).collect())
    }
}

/// `None` is past the end of the table, where every link is zero.
fn list_link_cells(slots: &[u64], roots: &TableRoots) -> Vec<Option<u64>> {
    let cell_count = roots.get_table(TableId::Links).cell_count;
    slots.iter().map(|slot| Some(slot / LINKS_PER_CELL as u64).filter(|index| *index < cell_count)).collect()
}

fn list_terms_cells(slots: &[u64], link_cells: &[Cell]) -> Vec<Option<u64>> {
    let find_terms_cell = |(slot, cell): (&u64, &Cell)| {
        let links: Links = zerocopy::transmute!(*cell);
        u64::from(links[(slot % LINKS_PER_CELL as u64) as usize]).checked_sub(1)
    };
    slots.iter().zip(link_cells).map(find_terms_cell).collect()
}

fn list_leaf_indexes(cell_indexes: &[Option<u64>]) -> Vec<u64> {
    let mut leaf_indexes: Vec<_> =
        cell_indexes.iter().flatten().map(|index| index / LEAF_ACCOUNTS as u64).collect();
    leaf_indexes.sort_unstable();
    leaf_indexes.dedup();
    leaf_indexes
}

impl LeafProof {
    pub(crate) fn create(
        table: TableId,
        cell_count: u64,
        cell_indexes: &[Option<u64>],
        trees: &impl TreeReader,
    ) -> Self {
        let mut indexes: Vec<usize> =
            list_leaf_indexes(cell_indexes).into_iter().map(|index| index as usize).collect();
        let leaves = indexes.iter().map(|index| trees.read_leaf(table, *index)).collect();
        let mut siblings = Vec::new();
        for level in 0..get_tree_depth(cell_count) {
            for group in indexes.chunk_by(|left, right| left / NODE_ARITY == right / NODE_ARITY) {
                let parent_index = group[0] / NODE_ARITY;
                let children =
                    (parent_index * NODE_ARITY..).zip(trees.read_children(table, level, parent_index));
                siblings.extend(children.filter(|(index, _)| !group.contains(index)).map(|(_, hash)| hash));
            }
            indexes.iter_mut().for_each(|index| *index /= NODE_ARITY);
            indexes.dedup();
        }
        Self { leaves, siblings }
    }

    fn verify_cells(&self, root: &TableRoot, cell_indexes: &[Option<u64>]) -> Option<Vec<Cell>> {
        let leaf_indexes = list_leaf_indexes(cell_indexes);
        if self.leaves.len() != leaf_indexes.len()
            || cell_indexes.iter().flatten().any(|index| *index >= root.cell_count)
        {
            return None;
        }
        let is_valid = match leaf_indexes.is_empty() {
            true => self.siblings.is_empty(),
            false => {
                hash_paths(&leaf_indexes, self.leaves.as_bytes(), &self.siblings, root.cell_count)?.1
                    == root.root
            }
        };
        is_valid.then(|| self.select_cells(cell_indexes))
    }

    /// Returns a zero cell for `None`. `leaves` must be those of `cell_indexes`.
    fn select_cells(&self, cell_indexes: &[Option<u64>]) -> Vec<Cell> {
        let leaf_indexes = list_leaf_indexes(cell_indexes);
        let select_cell = |index: u64| {
            let leaf = leaf_indexes.partition_point(|leaf_index| *leaf_index < index / LEAF_ACCOUNTS as u64);
            self.leaves[leaf][(index % LEAF_ACCOUNTS as u64) as usize]
        };
        cell_indexes.iter().map(|index| index.map_or(Cell::ZERO, select_cell)).collect()
    }
}
