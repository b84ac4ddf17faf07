//! The manifest of a state: what its root commits to, down to the root of each chunk.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::IntoBytes;

use crate::chunk::{ChunkId, StateChunk};
use crate::epoch::Ancestry;
use crate::state::{
    CHUNK_ACCOUNTS, CHUNK_LEVELS, compute_signers_hash, compute_state_root, get_tree_depth, hash_levels,
};
use crate::tables::TableId;
use crate::{Domain, Hash, Header, Signer};

const TABLES_DOMAIN: Domain = Domain::new("attestlog/2/tables");
const KEYS_DOMAIN: Domain = Domain::new("attestlog/2/keys");
const KEY_RUNS_DOMAIN: Domain = Domain::new("attestlog/2/key-runs");
const MEMBERSHIP_DOMAIN: Domain = Domain::new("attestlog/2/membership");

/// The keys in one chunk of the key queue.
pub const RUN_KEYS: u64 = CHUNK_ACCOUNTS as u64;
/// Twice the largest capacity for keys.
const MAX_RUN_COUNT: usize = 1 << 18;

/// Everything in a state but its records, with the hashes that check each chunk of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateManifest {
    pub account_count: u64,
    /// The roots of the chunks of accounts.
    pub chunk_roots: Vec<Hash>,
    pub signers: Vec<Signer>,
    pub tables: Box<TablesManifest>,
}

/// The state that format 1 lacks. The default is that of every format-1 state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TablesManifest {
    /// In the order of `TableId::SIDE`.
    pub side_tables: [TableManifest; TableId::SIDE.len()],
    pub keys: KeyRange,
    /// The root of each of `keys.get_runs()`.
    pub key_run_roots: Vec<Hash>,
    /// The encoded state of the epochs. Empty in epoch 0 until a change is scheduled.
    pub membership: Vec<u8>,
    /// The only field that `state_root` does not cover. The header does.
    pub ancestry: Ancestry,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableManifest {
    pub cell_count: u64,
    pub chunk_roots: Vec<Hash>,
}

/// The keys in the queue. Keys are numbered in the order in which they were bound, from the genesis on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRange {
    pub first: u64,
    pub end: u64,
}

impl KeyRange {
    /// Returns the numbers of the runs that the state holds. The first may begin with removed keys.
    pub fn get_runs(&self) -> Range<u64> {
        self.first / RUN_KEYS..self.end.div_ceil(RUN_KEYS)
    }

    /// `full_runs_hash` is from `hash_key_runs`. `partial_run_root` is zero if the last run is full.
    pub fn compute_hash(&self, full_runs_hash: &Hash, partial_run_root: &Hash) -> Hash {
        if self.end == 0 {
            Hash::ZERO
        } else {
            KEYS_DOMAIN.hash_value(&(self, full_runs_hash, partial_run_root))
        }
    }
}

pub fn hash_key_runs(full_run_roots: &[Hash]) -> Hash {
    KEY_RUNS_DOMAIN.hash_bytes(full_run_roots.as_bytes())
}

pub fn hash_membership(membership: &[u8]) -> Hash {
    if membership.is_empty() { Hash::ZERO } else { MEMBERSHIP_DOMAIN.hash_bytes(membership) }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableRoot {
    pub cell_count: u64,
    /// Zero without cells.
    pub root: Hash,
}

/// The preimage of `tables_hash`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableRoots {
    /// In the order of `TableId::SIDE`.
    pub side_tables: [TableRoot; TableId::SIDE.len()],
    pub keys_hash: Hash,
    pub membership_hash: Hash,
}

impl TableRoots {
    /// Returns `tables_hash`, which is zero while every table is empty.
    pub fn compute_hash(&self) -> Hash {
        if *self == Self::default() { Hash::ZERO } else { TABLES_DOMAIN.hash_value(self) }
    }

    /// Returns `Header::tables_hash`.
    pub fn compute_header_field(&self) -> Option<Hash> {
        Some(self.compute_hash()).filter(|hash| *hash != Hash::ZERO)
    }

    /// `table` must be one of `TableId::SIDE`.
    pub fn get_table(&self, table: TableId) -> TableRoot {
        self.side_tables[table as usize - 1]
    }
}

impl StateManifest {
    /// Returns the manifest of a state that has only accounts and signers.
    pub fn new(account_count: u64, chunk_roots: Vec<Hash>, signers: Vec<Signer>) -> Self {
        Self { account_count, chunk_roots, signers, tables: Box::default() }
    }

    /// Returns the number of cells in `table`, and the roots of its chunks.
    pub fn get_table(&self, table: TableId) -> (u64, &[Hash]) {
        match (table as usize).checked_sub(1).map(|index| &self.tables.side_tables[index]) {
            None => (self.account_count, &self.chunk_roots),
            Some(side_table) => (side_table.cell_count, &side_table.chunk_roots),
        }
    }

    pub fn set_table(&mut self, table: TableId, cell_count: u64, chunk_roots: Vec<Hash>) {
        match (table as usize).checked_sub(1) {
            None => (self.account_count, self.chunk_roots) = (cell_count, chunk_roots),
            Some(index) => self.tables.side_tables[index] = TableManifest { cell_count, chunk_roots },
        }
    }

    fn compute_table_root(&self, table: TableId) -> TableRoot {
        let (cell_count, chunk_roots) = self.get_table(table);
        TableRoot {
            cell_count,
            root: hash_levels(chunk_roots.to_vec(), get_tree_depth(cell_count) - CHUNK_LEVELS),
        }
    }

    pub fn compute_table_roots(&self) -> TableRoots {
        let TablesManifest { keys, key_run_roots, membership, .. } = &*self.tables;
        let has_partial_run = !keys.end.is_multiple_of(RUN_KEYS);
        let (full_run_roots, partial_run_root) = match key_run_roots.split_last() {
            Some((last, others)) if has_partial_run => (others, *last),
            _ => (&key_run_roots[..], Hash::ZERO),
        };
        TableRoots {
            side_tables: TableId::SIDE.map(|table| self.compute_table_root(table)),
            keys_hash: keys.compute_hash(&hash_key_runs(full_run_roots), &partial_run_root),
            membership_hash: hash_membership(membership),
        }
    }

    pub fn compute_state_root(&self) -> Hash {
        self.compute_state_root_with(&self.compute_table_roots().compute_hash())
    }

    /// Returns the root of a state with these accounts and signers, and with `tables_hash` instead of `tables`.
    pub fn compute_state_root_with(&self, tables_hash: &Hash) -> Hash {
        compute_state_root(
            self.account_count,
            &self.compute_table_root(TableId::Accounts).root,
            &compute_signers_hash(&self.signers),
            tables_hash,
        )
    }

    /// Returns whether every count is within its limit and agrees with the number of chunk roots.
    pub fn is_well_formed(&self) -> bool {
        let is_table_well_formed = |table: TableId| {
            let (cell_count, chunk_roots) = self.get_table(table);
            cell_count <= table.get_max_cell_count() as u64
                && chunk_roots.len() as u64 == cell_count.div_ceil(CHUNK_ACCOUNTS as u64)
        };
        let TablesManifest { keys, key_run_roots, .. } = &*self.tables;
        TableId::ALL.into_iter().all(is_table_well_formed)
            && self.signers.len() <= crate::MAX_SIGNERS
            && keys.first <= keys.end
            && key_run_roots.len() <= MAX_RUN_COUNT
            && key_run_roots.len() as u64 == keys.get_runs().end - keys.get_runs().start
    }

    pub fn matches_state_root(&self, state_root: &Hash) -> bool {
        self.is_well_formed() && self.compute_state_root() == *state_root
    }

    /// A ledger needs this. A reader of records needs only `matches_state_root`.
    pub fn matches_header(&self, header: &Header) -> bool {
        self.matches_state_root(&header.state_root) && self.tables.ancestry.matches_header(header)
    }

    /// Returns the index of every chunk. Those of the accounts come first, and count from 0.
    pub fn list_chunk_indexes(&self) -> Vec<u32> {
        let list_chunks =
            |table| (0..self.get_table(table).1.len()).map(move |number| ChunkId::Table(table, number));
        let key_runs = self.tables.keys.get_runs().map(ChunkId::KeyRun);
        TableId::ALL.into_iter().flat_map(list_chunks).chain(key_runs).map(ChunkId::get_index).collect()
    }

    /// Returns the root and the cell count of the chunk `index`, if the state has it.
    pub fn get_chunk(&self, index: u32) -> Option<(Hash, usize)> {
        let keys = &self.tables.keys;
        let (root, remaining_cell_count) = match ChunkId::from_index(index, keys)? {
            ChunkId::Table(table, number) => {
                let (cell_count, chunk_roots) = self.get_table(table);
                (chunk_roots.get(number)?, cell_count.checked_sub((number * CHUNK_ACCOUNTS) as u64)?)
            }
            ChunkId::KeyRun(run) => (
                self.tables.key_run_roots.get((run - keys.get_runs().start) as usize)?,
                keys.end - run * RUN_KEYS,
            ),
        };
        Some((*root, remaining_cell_count.min(CHUNK_ACCOUNTS as u64) as usize))
    }

    pub fn matches_chunk(&self, chunk: &StateChunk) -> bool {
        self.get_chunk(chunk.index) == Some((chunk.compute_root(), chunk.cells.len()))
    }
}
