//! The retained states: a chain of undo logs up to the tip, and pinned heights below it.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use attestlog_types::manifest::TableRoots;
use attestlog_types::state::{CHUNK_ACCOUNTS, StateManifest};
use attestlog_types::tables::{Cell, TableId};
use attestlog_types::{Block, Hash, Header};
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};

use crate::ExecutionError;
use crate::keys::KeyVersion;
use crate::registry::Registry;
use crate::state::Extent;
use crate::undo::{BlockUndo, IndexedValues, OldCells};

/// Proofs and traces are available for retained heights down to at least this many below the final height.
pub const PROVABLE_FINAL_HEIGHTS: u64 = 16;
/// Small blocks follow each other quickly and their undo logs are small, so they stay provable for longer.
const MAX_PROVABLE_FINAL_HEIGHTS: u64 = 256;
const PROVABLE_ENTRY_COUNT: u64 = 65_536;

/// Everything about the state at one height except its cells, keys and trees.
#[derive(Clone)]
pub(crate) struct Version {
    pub header: Header,
    pub hash: Hash,
    pub account_count: usize,
    /// The hashes in it are outdated while the ledger's trees are.
    pub roots: TableRoots,
    pub keys: KeyVersion,
    pub registry: Registry,
}

impl Version {
    pub fn new(
        block: &Block,
        extent: &Extent,
        roots: TableRoots,
        keys: KeyVersion,
        registry: Registry,
    ) -> Self {
        let account_count = extent.cell_counts[TableId::Accounts as usize];
        Self { header: *block.get_header(), hash: block.get_hash(), account_count, roots, keys, registry }
    }

    pub fn get_extent(&self) -> Extent {
        Extent { cell_counts: TableId::ALL.map(|id| self.get_cell_count(id)), keys: self.keys.range }
    }

    pub fn get_cell_count(&self, table: TableId) -> usize {
        if table == TableId::Accounts {
            self.account_count
        } else {
            self.roots.get_table(table).cell_count as usize
        }
    }
}

/// Keeps the state at one height readable, whatever `release_history` frees, until the last clone is dropped.
#[derive(Clone, Debug)]
#[must_use]
pub struct HeightPin(Arc<Header>);

impl HeightPin {
    pub fn get_header(&self) -> &Header {
        &self.0
    }
}

/// A copy-on-write snapshot. It holds at most one old copy of each cell, however many blocks follow.
pub(crate) struct PinnedState {
    pub version: Version,
    /// By `TableId`.
    pub tables: [PinnedTable; TableId::COUNT],
    handle: Weak<Header>,
}

pub(crate) struct PinnedTable {
    pub chunk_roots: Vec<Hash>,
    /// By chunk, the cells at the pinned height that released blocks overwrote.
    pub old_cells: Vec<IndexedValues<Cell>>,
    /// One bit for each cell, set if it is in `old_cells`.
    saved_bits: Vec<u64>,
}

impl PinnedTable {
    fn new((cell_count, chunk_roots): (u64, &[Hash])) -> Self {
        Self {
            chunk_roots: chunk_roots.to_vec(),
            old_cells: vec![IndexedValues::default(); chunk_roots.len()],
            saved_bits: vec![0; cell_count.div_ceil(64) as usize],
        }
    }

    fn get_allocated_bytes(&self) -> usize {
        size_of_val(&self.saved_bits[..])
            + self.old_cells.iter().map(IndexedValues::get_allocated_bytes).sum::<usize>()
    }
}

impl PinnedState {
    fn save_cells(&mut self, old_cells: &OldCells) {
        for ((id, table), old_cells) in TableId::ALL.into_iter().zip(&mut self.tables).zip(old_cells) {
            let cell_count = self.version.get_cell_count(id);
            for (index, cell) in old_cells.iter().filter(|(index, _)| (*index as usize) < cell_count) {
                let (word, bit) = (&mut table.saved_bits[index as usize / 64], 1 << (index % 64));
                if *word & bit == 0 {
                    *word |= bit;
                    table.old_cells[index as usize / CHUNK_ACCOUNTS].push(index, *cell);
                }
            }
        }
    }

    fn get_allocated_bytes(&self) -> usize {
        self.tables.iter().map(PinnedTable::get_allocated_bytes).sum()
    }
}

pub(crate) struct History {
    /// Consecutive heights, ending at the tip. Never empty.
    versions: VecDeque<Version>,
    /// `undos[i]` takes `versions[i + 1]` back to `versions[i]`.
    undos: VecDeque<BlockUndo>,
    final_height: u64,
    /// Undo logs that lead below this height have no tree levels below the chunk roots.
    min_provable_height: u64,
    pins: RwLock<Vec<PinnedState>>,
}

impl History {
    pub fn new(version: Version) -> Self {
        Self {
            final_height: version.header.height,
            min_provable_height: version.header.height,
            versions: VecDeque::from([version]),
            undos: VecDeque::new(),
            pins: RwLock::default(),
        }
    }

    pub fn get_tip(&self) -> &Version {
        self.versions.back().expect("the tip is always retained")
    }

    pub fn get_oldest(&self) -> &Version {
        &self.versions[0]
    }

    pub fn get_final_height(&self) -> u64 {
        self.final_height
    }

    pub fn is_provable(&self, height: u64) -> bool {
        height >= self.min_provable_height
    }

    /// Ignores pinned heights.
    pub fn get_version(&self, height: u64) -> Option<&Version> {
        self.versions.get(usize::try_from(height.checked_sub(self.get_oldest().header.height)?).ok()?)
    }

    /// Returns the version of a retained or pinned height.
    pub fn find_version(&self, height: u64) -> Option<Version> {
        self.get_version(height).cloned().or_else(|| self.find_pin(height).map(|pin| pin.version.clone()))
    }

    pub fn find_pin(&self, height: u64) -> Option<MappedRwLockReadGuard<'_, PinnedState>> {
        let pins = self.pins.read();
        RwLockReadGuard::try_map(pins, |pins| pins.iter().find(|pin| pin.version.header.height == height))
            .ok()
    }

    /// Finds the block `hash` at or above the final height.
    pub fn find_open_version(&self, hash: &Hash) -> Result<&Version, ExecutionError> {
        let versions = self.versions.iter().rev();
        versions
            .take_while(|version| version.header.height >= self.final_height)
            .find(|version| version.hash == *hash)
            .ok_or(ExecutionError::UnknownParent { hash: *hash, final_height: self.final_height })
    }

    /// Returns the undo logs that take the tip towards `height`, newest first.
    pub fn iter_undos_to(&self, height: u64) -> impl Iterator<Item = &BlockUndo> {
        self.undos.iter().rev().take((self.get_tip().header.height - height) as usize)
    }

    pub fn push_version(&mut self, version: Version, undo: BlockUndo) {
        self.versions.push_back(version);
        self.undos.push_back(undo);
    }

    /// Removes the tip, which must not be final, and returns its undo log.
    pub fn pop_version(&mut self) -> BlockUndo {
        let height = self.get_tip().header.height;
        assert!(height > self.final_height, "cannot roll back the final height {height}");
        self.versions.pop_back();
        self.undos.pop_back().expect("a version above the final height has an undo log")
    }

    /// Replaces the only version, the final tip, with its final child, which overwrote `old_cells`.
    pub fn replace_tip(&mut self, version: Version, old_cells: &OldCells) {
        assert!(self.undos.is_empty(), "{} undo logs would lose their base", self.undos.len());
        self.pins.get_mut().iter_mut().for_each(|pin| pin.save_cells(old_cells));
        (self.final_height, self.min_provable_height) = (version.header.height, version.header.height);
        self.versions[0] = version;
    }

    pub fn finalize(&mut self, height: u64) {
        self.final_height = self.final_height.max(height);
        while self.is_compactable(self.min_provable_height) {
            let index = (self.min_provable_height - self.get_oldest().header.height) as usize;
            self.undos[index].remove_lower_levels();
            self.min_provable_height += 1;
        }
    }

    fn is_compactable(&self, height: u64) -> bool {
        let get_position =
            |height| self.get_version(height).expect("a retained height").header.get_end_position();
        let (depth, entry_count) =
            (self.final_height - height, get_position(self.final_height) - get_position(height));
        depth > MAX_PROVABLE_FINAL_HEIGHTS
            || (depth > PROVABLE_FINAL_HEIGHTS && entry_count > PROVABLE_ENTRY_COUNT)
    }

    pub fn release_below(&mut self, height: u64) {
        self.pins.get_mut().retain(|pin| pin.handle.strong_count() > 0);
        while self.get_oldest().header.height < height.min(self.final_height) {
            let released_height = self.get_oldest().header.height;
            self.versions.pop_front();
            let undo = self.undos.pop_front().expect("a version below the final height has a child");
            for pin in
                self.pins.get_mut().iter_mut().filter(|pin| pin.version.header.height <= released_height)
            {
                pin.save_cells(&undo.cells);
            }
            if self.is_provable(released_height) {
                self.min_provable_height = released_height + 1;
            }
        }
    }

    /// Returns the number of the first key that a retained or pinned state has.
    pub fn get_first_needed_key(&self) -> u64 {
        let pins = self.pins.read();
        pins.iter().map(|pin| pin.version.keys.range.first).fold(self.get_oldest().keys.range.first, u64::min)
    }

    /// Replaces the roots of the tip, which was replayed.
    pub fn set_tip_roots(&mut self, roots: TableRoots) {
        self.versions.back_mut().expect("the tip is always retained").roots = roots;
    }

    /// Pins `version`, which is final and either retained or already pinned.
    pub fn pin_version(&self, version: Version, manifest: &StateManifest) -> HeightPin {
        let mut pins = self.pins.write();
        if let Some(pin) = pins.iter_mut().find(|pin| pin.version.hash == version.hash) {
            let handle = pin.handle.upgrade().unwrap_or_else(|| Arc::new(version.header));
            pin.handle = Arc::downgrade(&handle);
            return HeightPin(handle);
        }
        let handle = Arc::new(version.header);
        let tables = TableId::ALL.map(|id| PinnedTable::new(manifest.get_table(id)));
        pins.push(PinnedState { version, tables, handle: Arc::downgrade(&handle) });
        HeightPin(handle)
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let undo_bytes: usize = self.undos.iter().map(BlockUndo::get_allocated_bytes).sum();
        let pin_bytes: usize = self.pins.read().iter().map(PinnedState::get_allocated_bytes).sum();
        undo_bytes + pin_bytes + self.undos.len() * (size_of::<BlockUndo>() + size_of::<Version>())
    }
}
