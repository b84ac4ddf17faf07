//! What execution looks up in the side tables. It follows from their cells, and is not hashed.

use std::collections::BTreeSet;
use std::io;

use attestlog_types::tables::{Cell, Hold, TableId, TableRecord};

use crate::account_index::AccountIndex;
use crate::keyed_hash::KeyedHasher;
use crate::table::Tables;

const SLOT_BITS: u32 = (TableId::Holds.get_max_cell_count() / 2).ilog2();
const POSITION_BITS: u32 = 52;

/// Orders holds by deadline and then by position, and names the hold's slot. A deadline has at most 49 bits, because
/// it lies within 31 days and an id window of an id's 48-bit time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExpiryKey(u128);

impl ExpiryKey {
    /// `cell` is the second cell of the hold at `slot`.
    fn from_cell(slot: u32, cell: Cell) -> Self {
        let hold: Hold = zerocopy::transmute!([Cell::ZERO, cell]);
        let position = u128::from(hold.position) & ((1 << POSITION_BITS) - 1);
        Self((u128::from(hold.deadline_ms) << POSITION_BITS | position) << SLOT_BITS | u128::from(slot))
    }

    fn get_deadline_ms(self) -> u64 {
        (self.0 >> (POSITION_BITS + SLOT_BITS)) as u64
    }

    pub fn get_slot(self) -> u32 {
        self.0 as u32 & ((1 << SLOT_BITS) - 1)
    }
}

/// The slots of a table whose first cell is zero.
pub(crate) struct FreeSlots {
    gaps: BTreeSet<u32>,
    /// Every slot from this one on is free.
    end: u32,
}

impl FreeSlots {
    /// Returns the free slots from `first` on in ascending order.
    pub fn iter_from(&self, first: u32) -> impl Iterator<Item = u32> {
        self.gaps.range(first..).copied().chain(self.end.max(first)..u32::MAX)
    }

    fn set_free(&mut self, slot: u32, is_free: bool) {
        if is_free {
            self.gaps.insert(slot);
        } else if slot >= self.end {
            self.gaps.extend(self.end..slot);
            self.end = slot + 1;
        } else {
            self.gaps.remove(&slot);
        }
    }

    fn from_cells(cells: &[Cell], table: TableId) -> Self {
        let first_cells = cells.iter().step_by(table.get_record_cell_count());
        let end = first_cells.len() as u32;
        Self {
            gaps: (0..)
                .zip(first_cells)
                .filter(|(_, cell)| **cell == Cell::ZERO)
                .map(|(slot, _)| slot)
                .collect(),
            end,
        }
    }
}

/// Each entry depends on one cell only, so undoing cells in any order keeps the index right.
pub(crate) struct SideIndex {
    hasher: KeyedHasher,
    hold_slots: AccountIndex,
    expiry_order: BTreeSet<ExpiryKey>,
    free_holds: FreeSlots,
    free_terms: FreeSlots,
}

impl SideIndex {
    /// Returns an index that knows only the cells that `update_cell` names. No other slot is free in it.
    pub fn new_partial(hasher: KeyedHasher) -> io::Result<Self> {
        let [free_holds, free_terms] = [(); 2].map(|()| FreeSlots { gaps: BTreeSet::new(), end: u32::MAX });
        let hold_slots = AccountIndex::with_capacity(0, hasher)?;
        Ok(Self { hasher, hold_slots, expiry_order: BTreeSet::new(), free_holds, free_terms })
    }

    pub fn build(tables: &Tables, hasher: KeyedHasher) -> io::Result<Self> {
        let cells = tables.get_cells(TableId::Holds);
        let holds = || (0..).zip(cells.as_chunks::<2>().0).filter(|(_, cells)| cells[0] != Cell::ZERO);
        let mut hold_slots = AccountIndex::with_capacity(holds().count(), hasher)?;
        holds().for_each(|(slot, cells)| hold_slots.insert(fold_id(&hasher, &get_hold_id(cells[0])), slot));
        Ok(Self {
            hasher,
            hold_slots,
            expiry_order: holds().map(|(slot, cells)| ExpiryKey::from_cell(slot, cells[1])).collect(),
            free_holds: FreeSlots::from_cells(cells, TableId::Holds),
            free_terms: FreeSlots::from_cells(tables.get_cells(TableId::Terms), TableId::Terms),
        })
    }

    /// Records that the cell `index` of `table` has changed from `old` to `new`.
    #[inline(always)]
    pub fn update_cell(&mut self, table: TableId, index: u32, old: Cell, new: Cell) {
        match table {
            TableId::Terms if old == Cell::ZERO || new == Cell::ZERO => {
                self.free_terms.set_free(index, new == Cell::ZERO)
            }
            TableId::Holds => self.update_hold_cell(index, old, new),
            _ => {}
        }
    }

    fn update_hold_cell(&mut self, index: u32, old: Cell, new: Cell) {
        let (slot, [old, new]) =
            (index / 2, [old, new].map(|cell| Some(cell).filter(|cell| *cell != Cell::ZERO)));
        if index % 2 == 1 {
            if let Some(old) = old {
                self.expiry_order.remove(&ExpiryKey::from_cell(slot, old));
            }
            return self.expiry_order.extend(new.map(|new| ExpiryKey::from_cell(slot, new)));
        }
        if let Some(old) = old {
            self.hold_slots.remove(fold_id(&self.hasher, &get_hold_id(old)), slot);
        }
        if let Some(new) = new {
            self.hold_slots.insert(fold_id(&self.hasher, &get_hold_id(new)), slot);
        }
        self.free_holds.set_free(slot, new.is_none());
    }

    /// Returns the slots that may have the hold `id`.
    pub fn find_hold_candidates(&self, id: &[u8; 16]) -> impl Iterator<Item = u32> {
        self.hold_slots.find_candidates(self.hold_slots.compute_tag(fold_id(&self.hasher, id)))
    }

    /// Returns whether `find_hold_candidates(id)` is complete.
    pub fn is_hold_probe_intact(&self, id: &[u8; 16]) -> bool {
        self.hold_slots.is_probe_intact(self.hold_slots.compute_tag(fold_id(&self.hasher, id)))
    }

    #[cfg(feature = "fault-injection")]
    pub fn corrupt_hold_entry(&mut self, id: &[u8; 16], corrupt: impl FnOnce(&mut u64)) -> bool {
        self.hold_slots.corrupt_entry(fold_id(&self.hasher, id), corrupt)
    }

    pub fn prefetch_hold(&self, id: &[u8; 16]) {
        self.hold_slots.prefetch_tag(self.hold_slots.compute_tag(fold_id(&self.hasher, id)));
    }

    /// Returns the holds whose deadline is at most `time_ms`, in the order of their expiry.
    pub fn iter_due_holds(&self, time_ms: u64) -> impl Iterator<Item = ExpiryKey> {
        self.expiry_order.iter().copied().take_while(move |key| key.get_deadline_ms() <= time_ms)
    }

    /// Returns `u64::MAX` if no hold is open.
    pub fn get_min_deadline_ms(&self) -> u64 {
        self.expiry_order.first().map_or(u64::MAX, |key| key.get_deadline_ms())
    }

    /// `table` is `Holds` or `Terms`.
    pub fn get_free_slots(&self, table: TableId) -> &FreeSlots {
        if table == TableId::Holds { &self.free_holds } else { &self.free_terms }
    }
}

/// `cell` is the first cell of a hold.
pub(crate) fn get_hold_id(cell: Cell) -> [u8; 16] {
    Hold::read_from_cells(0, |_| cell).id
}

/// The hash is keyed, because clients choose the ids.
fn fold_id(hasher: &KeyedHasher, id: &[u8; 16]) -> u64 {
    let bits = u128::from_le_bytes(*id);
    hasher.hash_words_wide(bits as u64, (bits >> 64) as u64)
}
