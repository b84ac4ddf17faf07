//! The state at a retained or pinned height: the tables and trees with the later blocks undone.

use std::ops::Deref;

use attestlog_types::chunk::ChunkId;
use attestlog_types::epoch::Ancestry;
use attestlog_types::manifest::TablesManifest;
use attestlog_types::state::{
    CHUNK_ACCOUNTS, CHUNK_LEVELS, LEAF_ACCOUNTS, NODE_ARITY, StateChunk, StateManifest, compute_chunk_root,
};
use attestlog_types::tables::{Cell, TableId, TableRecord};
use attestlog_types::terms_proof::{Leaf, TreeReader};
use attestlog_types::{Domain, Hash};
use parking_lot::RwLockReadGuard;
use zerocopy::IntoBytes;

use crate::account_index::AccountIndex;
use crate::history::{History, PinnedState, Version};
use crate::state::State;
use crate::store::CellReader;
use crate::tree::Trees;
use crate::undo::IndexedValues;
use crate::{Ledger, ReadError};

/// While it lives, no block is applied and no nodes are swapped. Preparation and hashing go on.
pub(crate) struct StateView<'a> {
    pub ledger: &'a Ledger,
    pub state: RwLockReadGuard<'a, State>,
    pub account_index: RwLockReadGuard<'a, AccountIndex>,
    pub trees: RwLockReadGuard<'a, Trees>,
    pub history: RwLockReadGuard<'a, History>,
    version: Version,
    /// Whether the height lies below every undo log.
    pub is_pinned: bool,
}

/// A copy of a chunk, which can be hashed without the ledger's locks.
pub(crate) struct UncheckedChunk {
    chunk: StateChunk,
    root: Hash,
    damage: ReadError,
}

impl UncheckedChunk {
    pub fn verify_root(self) -> Result<StateChunk, ReadError> {
        if compute_chunk_root(&self.chunk.cells) == self.root { Ok(self.chunk) } else { Err(self.damage) }
    }
}

impl Ledger {
    pub(crate) fn open_view(&self, height: u64) -> Result<StateView<'_>, ReadError> {
        let (state, account_index) = (self.state.read(), self.account_index.read());
        let (trees, history) = (self.trees.read(), self.history.read());
        let version = history.find_version(height).ok_or(ReadError::HeightNotRetained { height })?;
        let is_pinned = history.get_version(height).is_none();
        if self.is_tree_stale && !is_pinned {
            return Err(ReadError::Unverified { height });
        }
        state.check_keys_intact(history.get_tip().header.height)?;
        Ok(StateView { ledger: self, state, account_index, trees, history, version, is_pinned })
    }
}

impl StateView<'_> {
    pub fn get_version(&self) -> &Version {
        &self.version
    }

    fn find_pin(&self) -> Option<impl Deref<Target = PinnedState>> {
        self.is_pinned.then(|| self.history.find_pin(self.get_height())).flatten()
    }

    fn get_height(&self) -> u64 {
        self.get_version().header.height
    }

    /// Fails unless the tree levels below the chunk roots are available.
    pub fn check_provable(&self) -> Result<(), ReadError> {
        let height = self.get_height();
        if self.history.is_provable(height) { Ok(()) } else { Err(ReadError::HeightNotRetained { height }) }
    }

    /// Returns the slots that may hold account `id`.
    pub fn find_candidates(&self, id: u64) -> impl Iterator<Item = u32> {
        let (index, account_count) = (&self.account_index, self.get_version().account_count);
        index.find_candidates(index.compute_tag(id)).filter(move |slot| (*slot as usize) < account_count)
    }

    /// Returns the cells of `table` that each later block overwrote, newest first.
    pub fn iter_old_cells(&self, table: TableId) -> impl Iterator<Item = &IndexedValues<Cell>> {
        let tip_height = self.history.get_tip().header.height;
        let unsealed = self.state.unsealed_blocks.iter().rev().take_while(move |it| it.height > tip_height);
        let sealed = self.history.iter_undos_to(self.get_height()).map(|undo| &undo.cells);
        unsealed.map(|block| &block.old_cells).chain(sealed).map(move |cells| &cells[table as usize])
    }

    /// Fills `cells`, which are zero and lie within one chunk, from `first_index`. Nothing is checked.
    fn read_cells(&self, table: TableId, first_index: usize, cells: &mut [Cell]) {
        let used_cells = &self.state.tables.get_cells(table)[..self.get_version().get_cell_count(table)];
        let Some(source) = used_cells.get(first_index..).filter(|source| !source.is_empty()) else { return };
        let length = cells.len().min(source.len());
        let cells = &mut cells[..length];
        cells.copy_from_slice(&source[..length]);
        self.iter_old_cells(table).for_each(|old_cells| old_cells.restore_range(first_index, cells));
        if let Some(pin) = self.find_pin() {
            pin.tables[table as usize].old_cells[first_index / CHUNK_ACCOUNTS]
                .restore_all(first_index, cells);
        }
    }

    /// Returns `N` nodes of `level` from `first_index`. Requires `check_provable`.
    pub fn read_nodes<const N: usize>(&self, table: TableId, level: usize, first_index: usize) -> [Hash; N] {
        let tip_nodes = self.trees.get_level(table, level);
        let mut nodes =
            std::array::from_fn(|offset| tip_nodes.get(first_index + offset).copied().unwrap_or_default());
        self.restore_nodes(table, level, first_index, &mut nodes);
        nodes
    }

    fn restore_nodes(&self, table: TableId, level: usize, first_index: usize, nodes: &mut [Hash]) {
        let undos = self.history.iter_undos_to(self.get_height());
        for old_nodes in undos.filter_map(|undo| undo.nodes[table as usize].as_ref()) {
            old_nodes[level].restore_range(first_index, nodes);
        }
    }

    fn read_chunk_roots(&self, table: TableId, first_index: usize, count: usize) -> Vec<Hash> {
        let range = first_index..first_index + count;
        if let Some(pin) = self.find_pin() {
            return pin.tables[table as usize].chunk_roots[range].to_vec();
        }
        let mut roots = self.trees.get_level(table, CHUNK_LEVELS)[range].to_vec();
        self.restore_nodes(table, CHUNK_LEVELS, first_index, &mut roots);
        roots
    }

    pub fn read_verified_manifest(&self) -> Result<StateManifest, ReadError> {
        let version = self.get_version();
        let tables = TablesManifest {
            keys: version.keys.range,
            key_run_roots: self.state.keys.list_run_roots(&version.keys),
            membership: version.registry.encode_membership(),
            ancestry: Ancestry::clone(&version.registry.ancestry),
            ..TablesManifest::default()
        };
        let signers = version.registry.signers.as_slice().to_vec();
        let mut manifest = StateManifest { signers, tables: Box::new(tables), ..StateManifest::default() };
        for table in TableId::ALL {
            let cell_count = version.get_cell_count(table);
            manifest.set_table(
                table,
                cell_count as u64,
                self.read_chunk_roots(table, 0, cell_count.div_ceil(CHUNK_ACCOUNTS)),
            );
        }
        self.check_intact(manifest.matches_state_root(&version.header.state_root), "chunk roots", 0)?;
        Ok(manifest)
    }

    pub fn copy_chunk(&self, index: u32) -> Result<UncheckedChunk, ReadError> {
        let (version, keys) = (self.get_version(), &self.state.keys);
        let (cells, root, part, number) = match ChunkId::from_index(index, &version.keys.range) {
            Some(ChunkId::Table(table, number))
                if number * CHUNK_ACCOUNTS < version.get_cell_count(table) =>
            {
                let first_index = number * CHUNK_ACCOUNTS;
                let mut cells =
                    vec![Cell::ZERO; CHUNK_ACCOUNTS.min(version.get_cell_count(table) - first_index)];
                self.read_cells(table, first_index, &mut cells);
                (cells, self.read_chunk_roots(table, number, 1)[0], table.get_name(), number)
            }
            Some(ChunkId::KeyRun(run)) => (
                keys.read_run(run, &version.keys.range),
                keys.get_run_root(run, &version.keys),
                "keys",
                run as usize,
            ),
            _ => return Err(ReadError::UnknownChunk { height: self.get_height(), chunk_index: index }),
        };
        let (height, slot) = (self.get_height(), (number * CHUNK_ACCOUNTS) as u64);
        let damage = ReadError::DamagedState { height, part, slot };
        Ok(UncheckedChunk { chunk: StateChunk { index, cells }, root, damage })
    }

    /// Returns a zero cell past the end of `table`.
    pub fn read_verified_cell(&self, table: TableId, index: u32) -> Result<Cell, ReadError> {
        let index = index as usize;
        if index >= self.get_version().get_cell_count(table) {
            return Ok(Cell::ZERO);
        }
        if self.check_provable().is_err() {
            let chunk =
                self.copy_chunk(ChunkId::Table(table, index / CHUNK_ACCOUNTS).get_index())?.verify_root()?;
            return Ok(chunk.cells[index % CHUNK_ACCOUNTS]);
        }
        let leaf_index = index / LEAF_ACCOUNTS;
        let leaf = self.read_leaf(table, leaf_index);
        let is_intact =
            self.read_nodes(table, 0, leaf_index) == [Domain::STATE_LEAF.hash_bytes(leaf.as_bytes())];
        self.check_intact(is_intact, table.get_name(), leaf_index * LEAF_ACCOUNTS)?;
        Ok(leaf[index % LEAF_ACCOUNTS])
    }

    /// Runs `read` on cells that are each checked against their tree.
    pub fn read_verified<T>(&self, read: impl FnOnce(&VerifyingReader) -> T) -> Result<T, ReadError> {
        let reader = VerifyingReader { view: self, error: Default::default() };
        let output = read(&reader);
        reader.error.get().map_or(Ok(output), Err)
    }

    pub fn read_verified_record<T: TableRecord>(&self, slot: u32) -> Result<T, ReadError> {
        self.read_verified(|reader| reader.read_record(slot))
    }

    pub fn check_intact(&self, is_intact: bool, part: &'static str, slot: usize) -> Result<(), ReadError> {
        if is_intact {
            Ok(())
        } else {
            Err(ReadError::DamagedState { height: self.get_height(), part, slot: slot as u64 })
        }
    }
}

/// Returns a zero cell for a damaged one, and remembers the error.
pub(crate) struct VerifyingReader<'a> {
    view: &'a StateView<'a>,
    error: std::cell::Cell<Option<ReadError>>,
}

impl CellReader for VerifyingReader<'_> {
    fn read_cell(&self, table: TableId, index: u32) -> Cell {
        self.view
            .read_verified_cell(table, index)
            .inspect_err(|error| self.error.set(Some(*error)))
            .unwrap_or_default()
    }
}

/// Reads without checking.
impl CellReader for StateView<'_> {
    fn read_cell(&self, table: TableId, index: u32) -> Cell {
        let mut cells = [Cell::ZERO];
        self.read_cells(table, index as usize, &mut cells);
        cells[0]
    }
}

/// Reads without checking, and requires `check_provable`.
impl TreeReader for StateView<'_> {
    fn read_leaf(&self, table: TableId, leaf_index: usize) -> Leaf {
        let mut leaf = Leaf::default();
        self.read_cells(table, leaf_index * LEAF_ACCOUNTS, &mut leaf);
        leaf
    }

    fn read_children(&self, table: TableId, level: usize, parent_index: usize) -> [Hash; NODE_ARITY] {
        self.read_nodes(table, level, parent_index * NODE_ARITY)
    }
}
