//! The state commitment: a dense Merkle tree over the accounts in order of creation.
//!
//! A leaf hashes 8 records and a node 4 children; missing ones are zero bytes. Each chunk of 32,768 slots
//! is a subtree of exactly `CHUNK_LEVELS` node levels. Levels above the chunk roots continue until one
//! hash remains.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zerocopy::IntoBytes;

use crate::codec::{get_trimmed_length, put_trimmed, take_array, take_trimmed};
use crate::hash::VectorWidth;
use crate::{
    Account, AccountKind, Currency, DecodeError, Domain, FinalityProof, Genesis, Hash, Signer, VerifyError,
};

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

/// `accounts_root` is zero without accounts.
pub fn compute_state_root(account_count: u64, accounts_root: &Hash, signers_hash: &Hash) -> Hash {
    Domain::STATE_ROOT.hash_value(&(account_count, accounts_root, signers_hash))
}

/// Returns the root of a chunk of 1 to `CHUNK_ACCOUNTS` accounts.
pub fn compute_chunk_root(accounts: &[Account]) -> Hash {
    hash_levels(hash_nodes::<LEAF_BYTES>(&Domain::STATE_LEAF, accounts.as_bytes()), CHUNK_LEVELS)
}

fn hash_levels(mut level: Vec<Hash>, level_count: usize) -> Hash {
    for _ in 0..level_count {
        level = hash_nodes::<NODE_BYTES>(&Domain::STATE_NODE, level.as_bytes());
    }
    level.first().copied().unwrap_or_default()
}

/// Returns the hash of each `N` bytes, the last of them padded with zeros.
pub(crate) fn hash_nodes<const N: usize>(domain: &Domain, bytes: &[u8]) -> Vec<Hash> {
    let mut hashes = vec![Hash::ZERO; bytes.len().div_ceil(N)];
    VectorWidth::detect().hash_contiguous::<N>(domain, bytes, &mut hashes);
    hashes
}

/// Everything in a state but the account records, with the hashes that check each chunk of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateManifest {
    pub account_count: u64,
    pub chunk_roots: Vec<Hash>,
    pub signers: Vec<Signer>,
}

impl StateManifest {
    pub fn compute_state_root(&self) -> Hash {
        let accounts_root =
            hash_levels(self.chunk_roots.clone(), get_tree_depth(self.account_count) - CHUNK_LEVELS);
        compute_state_root(self.account_count, &accounts_root, &compute_signers_hash(&self.signers))
    }

    pub fn matches_state_root(&self, state_root: &Hash) -> bool {
        self.chunk_roots.len() as u64 == self.account_count.div_ceil(CHUNK_ACCOUNTS as u64)
            && self.compute_state_root() == *state_root
    }

    /// Returns how many accounts the chunk `index` holds: zero past the end.
    pub fn get_chunk_length(&self, index: u32) -> usize {
        let first_slot = u64::from(index) * CHUNK_ACCOUNTS as u64;
        self.account_count.saturating_sub(first_slot).min(CHUNK_ACCOUNTS as u64) as usize
    }

    pub fn matches_chunk(&self, chunk: &StateChunk) -> bool {
        chunk.accounts.len() == self.get_chunk_length(chunk.index)
            && self.chunk_roots.get(chunk.index as usize) == Some(&compute_chunk_root(&chunk.accounts))
    }
}

/// The accounts in the slots from `index * CHUNK_ACCOUNTS`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateChunk {
    pub index: u32,
    pub accounts: Vec<Account>,
}

const NEGATIVE: u8 = 0x40;
const HAS_CURRENCY: u8 = 0x80;

impl StateChunk {
    pub const MAX_ENCODED_BYTES: usize = 8 + CHUNK_ACCOUNTS * 21;

    /// Returns the compact encoding, about 10 bytes an account. Chunk roots do not depend on it.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::with_capacity(8 + self.accounts.len() * 12);
        output.extend_from_slice(&self.index.to_le_bytes());
        output.extend_from_slice(&(self.accounts.len() as u32).to_le_bytes());
        let mut currency = Currency::default();
        for account in &self.accounts {
            let magnitude = account.balance.unsigned_abs() as u64;
            let has_currency = account.currency != currency;
            let tag = account.flags
                | (u8::from(account.balance < 0) * NEGATIVE)
                | (u8::from(has_currency) * HAS_CURRENCY);
            output.extend_from_slice(&[
                tag,
                get_trimmed_length(account.id) | get_trimmed_length(magnitude) << 4,
            ]);
            put_trimmed(&mut output, account.id);
            put_trimmed(&mut output, magnitude);
            if has_currency {
                currency = account.currency;
                output.extend_from_slice(&currency.0);
            }
        }
        output.into()
    }

    pub fn decode(mut input: &[u8]) -> Result<Self, DecodeError> {
        let input = &mut input;
        let index = u32::from_le_bytes(take_array(input)?);
        let account_count = u32::from_le_bytes(take_array(input)?) as usize;
        if account_count > CHUNK_ACCOUNTS {
            return Err(DecodeError::new(format!(
                "chunk {index} has {account_count} accounts, over {CHUNK_ACCOUNTS}"
            )));
        }
        let mut accounts = Vec::with_capacity(account_count);
        let mut currency = Currency::default();
        for _ in 0..account_count {
            let [tag, lengths] = take_array(input)?;
            let id = take_trimmed(input, lengths & 0x0f)?;
            let magnitude = i128::from(take_trimmed(input, lengths >> 4)?);
            if tag & HAS_CURRENCY != 0 {
                currency = Currency(take_array(input)?);
            }
            let balance = if tag & NEGATIVE == 0 { magnitude } else { -magnitude };
            accounts.push(Account {
                balance,
                id,
                currency,
                flags: tag & !(NEGATIVE | HAS_CURRENCY),
                reserved: [0; 4],
            });
        }
        if !input.is_empty() {
            return Err(DecodeError::new(format!("{} bytes follow chunk {index}", input.len())));
        }
        Ok(Self { index, accounts })
    }
}

/// A Merkle path from one account to a state root. It discloses the other accounts of the leaf.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    pub slot: u64,
    pub leaf: [Account; LEAF_ACCOUNTS],
    /// For each level from the leaves up, the other children of the parent, in order.
    pub siblings: Vec<[Hash; NODE_ARITY - 1]>,
    pub account_count: u64,
    pub signers_hash: Hash,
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
        compute_state_root(self.account_count, &hash, &self.signers_hash) == *state_root
    }
}

/// Proves an account's record at a final height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceProof {
    pub finality: FinalityProof,
    pub account: AccountProof,
}

impl BalanceProof {
    pub fn verify(&self, genesis: &Genesis) -> Result<&Account, VerifyError> {
        self.finality.verify(genesis)?;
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
