//! One Merkle proof for several accounts. Their paths meet towards the root, so it has fewer hashes than
//! separate proofs, and each level is verified with one vectorized call.

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::IntoBytes;

use crate::manifest::TableRoots;
use crate::state::{
    AccountProof, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, compute_state_root, get_tree_depth,
    hash_nodes,
};
use crate::tables::{AccountState, TableId, Terms};
use crate::terms_proof::{LeafProof, TermsProof, TreeReader};
use crate::{Account, Domain, Hash, Header, VerifyError};

const ARITY: u64 = NODE_ARITY as u64;

/// It discloses the other accounts of each leaf.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountMultiproof {
    /// Strictly ascending, and not empty.
    pub slots: Vec<u64>,
    /// The distinct leaves of `slots`, in order.
    pub leaves: Vec<[Account; LEAF_ACCOUNTS]>,
    /// The nodes that are beside a path and on none: level by level from the leaves, in ascending order.
    pub siblings: Vec<Hash>,
    pub account_count: u64,
    pub signers_hash: Hash,
    /// `None` if the state has only accounts and signers.
    pub terms: Option<Box<TermsProof>>,
}

/// A multiproof that matches a state root.
#[derive(Debug)]
pub struct ProvenAccounts {
    proof: AccountMultiproof,
    /// The index of each of `proof.leaves` in the tree.
    leaf_indexes: Vec<u64>,
    /// From the parents of the leaves up to the root.
    levels: Vec<Level>,
    /// For each of `proof.slots`.
    terms: Vec<Terms>,
    tables_hash: Hash,
}

/// The nodes of one level that are on a path, in ascending order.
#[derive(Debug)]
pub(crate) struct Level {
    indexes: Vec<u64>,
    children: Vec<[Hash; NODE_ARITY]>,
}

impl AccountMultiproof {
    /// Proves the accounts at the strictly ascending `slots`, and their terms.
    pub fn create(
        slots: Vec<u64>,
        account_count: u64,
        signers_hash: Hash,
        roots: TableRoots,
        trees: &impl TreeReader,
    ) -> Self {
        let cell_indexes = Vec::from_iter(slots.iter().copied().map(Some));
        let LeafProof { leaves, siblings } =
            LeafProof::create(TableId::Accounts, account_count, &cell_indexes, trees);
        let leaves = leaves.into_iter().map(|leaf| zerocopy::transmute!(leaf)).collect();
        let terms =
            (roots.compute_hash() != Hash::ZERO).then(|| TermsProof::create(&slots, roots, trees).into());
        Self { slots, leaves, siblings, account_count, signers_hash, terms }
    }

    /// Checks the accounts against `header`, but not the header's finality.
    pub fn check_inclusion(self, header: &Header) -> Result<ProvenAccounts, VerifyError> {
        self.verify_paths(&header.state_root)
            .ok_or(VerifyError::InvalidProof { height: header.height, root: "state_root" })
    }

    fn verify_paths(self, state_root: &Hash) -> Option<ProvenAccounts> {
        let mut leaf_indexes: Vec<_> = self.slots.iter().copied().map(get_leaf_index).collect();
        leaf_indexes.dedup();
        let is_ascending = self.slots.is_sorted_by(|left, right| left < right);
        if !is_ascending
            || *self.slots.last()? >= self.account_count
            || self.leaves.len() != leaf_indexes.len()
        {
            return None;
        }
        let (levels, accounts_root) =
            hash_paths(&leaf_indexes, self.leaves.as_bytes(), &self.siblings, self.account_count)?;
        let (terms, tables_hash) = match &self.terms {
            Some(proof) => (proof.verify_terms(&self.slots)?, proof.roots.compute_hash()),
            None => (vec![Terms::default(); self.slots.len()], Hash::ZERO),
        };
        (compute_state_root(self.account_count, &accounts_root, &self.signers_hash, &tables_hash)
            == *state_root)
            .then_some(ProvenAccounts { proof: self, leaf_indexes, levels, terms, tables_hash })
    }
}

/// Hashes the leaves at the ascending `leaf_indexes` up to the root of a tree over `cell_count` cells. Returns `None`
/// unless that uses exactly `siblings`.
pub(crate) fn hash_paths(
    leaf_indexes: &[u64],
    leaf_bytes: &[u8],
    siblings: &[Hash],
    cell_count: u64,
) -> Option<(Vec<Level>, Hash)> {
    let mut hashes = hash_nodes::<LEAF_BYTES>(&Domain::STATE_LEAF, leaf_bytes);
    let (mut levels, mut siblings) = (Vec::<Level>::new(), siblings.iter().copied());
    for _ in 0..get_tree_depth(cell_count) {
        let child_indexes = levels.last().map_or(leaf_indexes, |level| &level.indexes);
        let level = Level::assemble_parents(child_indexes, &hashes, &mut siblings)?;
        hashes = hash_nodes::<NODE_BYTES>(&Domain::STATE_NODE, level.children.as_bytes());
        levels.push(level);
    }
    let (&[root], None) = (hashes.as_slice(), siblings.next()) else { return None };
    Some((levels, root))
}

impl Level {
    /// Returns the parents of the nodes with `indexes` and `hashes`, or `None` if `siblings` runs out.
    fn assemble_parents(
        indexes: &[u64],
        hashes: &[Hash],
        siblings: &mut impl Iterator<Item = Hash>,
    ) -> Option<Self> {
        let mut level =
            Self { indexes: Vec::with_capacity(indexes.len()), children: Vec::with_capacity(indexes.len()) };
        let mut nodes = indexes.iter().copied().zip(hashes.iter().copied()).peekable();
        while let Some(parent_index) = nodes.peek().map(|(index, _)| index / ARITY) {
            let mut children = [Hash::ZERO; NODE_ARITY];
            for (child, child_index) in children.iter_mut().zip(iter_child_indexes(parent_index)) {
                let path_node = nodes.next_if(|(index, _)| *index == child_index);
                *child = path_node.map(|(_, hash)| hash).or_else(|| siblings.next())?;
            }
            level.indexes.push(parent_index);
            level.children.push(children);
        }
        Some(level)
    }
}

impl ProvenAccounts {
    /// Returns the proof of the terms of all these accounts together, unless the state has no tables.
    pub fn get_terms_proof(&self) -> Option<&TermsProof> {
        self.proof.terms.as_deref()
    }

    pub fn iter_accounts(&self) -> impl Iterator<Item = &Account> {
        self.proof.slots.iter().map(|slot| &self.get_leaf(*slot)[(slot % LEAF_ACCOUNTS as u64) as usize])
    }

    pub fn iter_states(&self) -> impl Iterator<Item = AccountState> {
        self.iter_accounts()
            .zip(&self.terms)
            .map(|(account, terms)| AccountState { account: *account, terms: *terms })
    }

    /// Returns the separate proof of account `id`, or `None` if `iter_accounts` does not yield it.
    pub fn extract_proof(&self, id: u64) -> Option<AccountProof> {
        let slot = self.proof.slots[self.iter_accounts().position(|account| account.id == id)?];
        let mut index = get_leaf_index(slot);
        let siblings = self.levels.iter().map(|level| {
            let offset = (index % ARITY) as usize;
            index /= ARITY;
            let children = &level.children[level.indexes.partition_point(|parent| *parent < index)];
            std::array::from_fn(|sibling| children[sibling + usize::from(sibling >= offset)])
        });
        let AccountMultiproof { account_count, signers_hash, .. } = self.proof;
        Some(AccountProof {
            slot,
            leaf: *self.get_leaf(slot),
            siblings: siblings.collect(),
            account_count,
            signers_hash,
            tables_hash: self.tables_hash,
        })
    }

    fn get_leaf(&self, slot: u64) -> &[Account; LEAF_ACCOUNTS] {
        &self.proof.leaves[self.leaf_indexes.partition_point(|index| *index < get_leaf_index(slot))]
    }
}

fn get_leaf_index(slot: u64) -> u64 {
    slot / LEAF_ACCOUNTS as u64
}

fn iter_child_indexes(parent_index: u64) -> impl Iterator<Item = u64> {
    parent_index * ARITY..(parent_index + 1) * ARITY
}
