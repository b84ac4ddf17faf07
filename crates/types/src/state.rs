//! The state commitment: a dense Merkle tree over the accounts in order of creation.
//!
//! A leaf hashes 8 records and a node 4 children; missing ones are zero bytes. Each chunk of 32,768 slots
//! is a subtree of exactly `CHUNK_LEVELS` node levels. Levels above the chunk roots continue until one
//! hash remains.

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::{Immutable, IntoBytes};

pub use crate::chunk::StateChunk;
use crate::hash::VectorWidth;
pub use crate::manifest::StateManifest;
use crate::{Account, AccountKind, Committee, Currency, Domain, FinalityProof, Hash, Signer, VerifyError};

const TABLES_STATE_ROOT_DOMAIN: Domain = Domain::new("attestlog/2/state-root");
/// Set in the encoded `account_count` of a proof that has a `tables_hash`, so that format-1 proofs keep their bytes.
const HAS_TABLES_HASH: u64 = 1 << 63;

pub const LEAF_ACCOUNTS: usize = 8;
pub const LEAF_BYTES: usize = LEAF_ACCOUNTS * size_of::<Account>();
pub const NODE_ARITY: usize = 4;
pub const NODE_BYTES: usize = NODE_ARITY * size_of::<Hash>();
/// Node levels from the leaves (level 0) to a chunk's root.
pub const CHUNK_LEVELS: usize = 6;
pub const CHUNK_ACCOUNTS: usize = LEAF_ACCOUNTS * NODE_ARITY.pow(CHUNK_LEVELS as u32);

/// The opening balance of a generated wallet.
pub const GENERATED_BALANCE: i128 = 1_000_000;

/// Returns the wallets 1 to `count`.
pub fn generate_accounts(count: u64) -> impl Iterator<Item = Account> + Send {
    (1..=count).map(|id| Account::new(id, Currency::TEST, AccountKind::Wallet, GENERATED_BALANCE))
}

/// Returns the number of node levels above the leaves.
pub fn get_tree_depth(account_count: u64) -> usize {
    let chunk_count = account_count.div_ceil(CHUNK_ACCOUNTS as u64);
    CHUNK_LEVELS
        + chunk_count.saturating_sub(1).checked_ilog(NODE_ARITY as u64).map_or(0, |log| log as usize + 1)
}

pub fn compute_signers_hash(signers: &[Signer]) -> Hash {
    Domain::SIGNERS.hash_value(signers)
}

/// `accounts_root` is zero without accounts, and `tables_hash` while the state has only accounts and signers.
pub fn compute_state_root(
    account_count: u64,
    accounts_root: &Hash,
    signers_hash: &Hash,
    tables_hash: &Hash,
) -> Hash {
    if *tables_hash == Hash::ZERO {
        return Domain::STATE_ROOT.hash_value(&(account_count, accounts_root, signers_hash));
    }
    TABLES_STATE_ROOT_DOMAIN.hash_value(&(account_count, accounts_root, signers_hash, tables_hash))
}

/// Returns the root of a chunk of 1 to `CHUNK_ACCOUNTS` accounts or other cells.
pub fn compute_chunk_root(cells: &[impl IntoBytes + Immutable]) -> Hash {
    hash_levels(hash_nodes::<LEAF_BYTES>(&Domain::STATE_LEAF, cells.as_bytes()), CHUNK_LEVELS)
}

pub(crate) fn hash_levels(mut level: Vec<Hash>, level_count: usize) -> Hash {
    for _ in 0..level_count {
        level = hash_nodes::<NODE_BYTES>(&Domain::STATE_NODE, level.as_bytes());
    }
    level.first().copied().unwrap_or_default()
}

/// Returns the hash of each `N` bytes, the last of them padded with zeros.
pub fn hash_nodes<const N: usize>(domain: &Domain, bytes: &[u8]) -> Vec<Hash> {
    let mut hashes = vec![Hash::ZERO; bytes.len().div_ceil(N)];
    VectorWidth::detect().hash_contiguous::<N>(domain, bytes, &mut hashes);
    hashes
}

/// A Merkle path from one account to a state root. It discloses the other accounts of the leaf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountProof {
    pub slot: u64,
    pub leaf: [Account; LEAF_ACCOUNTS],
    /// For each level from the leaves up, the other children of the parent, in order.
    pub siblings: Vec<[Hash; NODE_ARITY - 1]>,
    pub account_count: u64,
    pub signers_hash: Hash,
    pub tables_hash: Hash,
}

impl BorshSerialize for AccountProof {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let has_tables_hash = self.tables_hash != Hash::ZERO;
        let flagged_count = self.account_count | if has_tables_hash { HAS_TABLES_HASH } else { 0 };
        (self.slot, &self.leaf, &self.siblings, flagged_count, self.signers_hash).serialize(writer)?;
        if has_tables_hash { self.tables_hash.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for AccountProof {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (slot, leaf, siblings, flagged_count, signers_hash) =
            <(_, _, _, u64, _)>::deserialize_reader(reader)?;
        let has_tables_hash = flagged_count & HAS_TABLES_HASH != 0;
        let tables_hash = if has_tables_hash { Hash::deserialize_reader(reader)? } else { Hash::ZERO };
        if has_tables_hash && tables_hash == Hash::ZERO {
            return Err(crate::DecodeError::new("a zero tables_hash must be omitted").into());
        }
        Ok(Self {
            slot,
            leaf,
            siblings,
            account_count: flagged_count & !HAS_TABLES_HASH,
            signers_hash,
            tables_hash,
        })
    }
}

impl AccountProof {
    pub fn get_account(&self) -> &Account {
        &self.leaf[(self.slot % LEAF_ACCOUNTS as u64) as usize]
    }

    pub fn matches_state_root(&self, state_root: &Hash) -> bool {
        if self.slot >= self.account_count || self.siblings.len() != get_tree_depth(self.account_count) {
            return false;
        }
        let mut hash = Domain::STATE_LEAF.hash_bytes(self.leaf.as_bytes());
        let mut index = self.slot / LEAF_ACCOUNTS as u64;
        for siblings in &self.siblings {
            let mut children = [hash; NODE_ARITY];
            children[1..].copy_from_slice(siblings);
            children[..=(index % NODE_ARITY as u64) as usize].rotate_left(1);
            hash = Domain::STATE_NODE.hash_bytes(children.as_bytes());
            index /= NODE_ARITY as u64;
        }
        compute_state_root(self.account_count, &hash, &self.signers_hash, &self.tables_hash) == *state_root
    }
}

/// Proves an account's record at a final height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceProof {
    pub finality: FinalityProof,
    pub account: AccountProof,
}

impl BalanceProof {
    /// `committee` is that of the header's epoch.
    pub fn verify(&self, committee: &Committee) -> Result<&Account, VerifyError> {
        self.finality.verify(committee)?;
        self.check_inclusion()
    }

    /// Checks the account against the header, but not the header's finality.
    pub fn check_inclusion(&self) -> Result<&Account, VerifyError> {
        let header = &self.finality.header;
        if self.account.matches_state_root(&header.state_root) {
            return Ok(self.account.get_account());
        }
        Err(VerifyError::InvalidProof { height: header.height, root: "state_root" })
    }
}
