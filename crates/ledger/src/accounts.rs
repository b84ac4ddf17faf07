//! The dense record array, its index, and the log of what the current block overwrote.

use attestlog_types::{Account, Operation};
use rayon::ThreadPool;

use crate::account_index::AccountIndex;
use crate::concurrency::share_tasks;
use crate::keyed_hash::KeyedHasher;
use crate::memory::{MappedArray, prefetch};
use crate::rules::{AccountStore, NO_HINT, SlotHints};
use crate::sort::sort_by_slot;
use crate::undo::OldValues;
use crate::{ExecutionPath, MAX_ACCOUNTS, StateError};

const WORD_BITS: usize = u64::BITS as usize;
/// How many writes ahead `drain_sorted_writes` prefetches.
const PREFETCH_DISTANCE: usize = 16;
/// Operations whose misses in the index overlap.
const LOOKUP_BATCH_SIZE: usize = 64;
const LOOKUP_TASK_SIZE: usize = 512;
/// Smaller blocks use one thread, because waking others costs more than they save.
const MIN_PARALLEL_LOOKUP_COUNT: usize = 8192;

pub(crate) struct Accounts {
    pub records: MappedArray<Account>,
    pub index: AccountIndex,
    /// One bit for each slot, set while the slot is in `writes`.
    written_bits: MappedArray<u64>,
    /// The record that each written slot held before the block, in order of first write.
    writes: OldValues<Account>,
    sort_keys: Vec<u64>,
    sort_scratch: Vec<u64>,
}

impl Accounts {
    pub fn new(
        records: MappedArray<Account>,
        hasher: KeyedHasher,
        pool: Option<&ThreadPool>,
    ) -> Result<Self, StateError> {
        let slice = &records[..];
        let (index, duplicate_id) = AccountIndex::build(slice.len(), |slot| slice[slot].id, hasher, pool)?;
        if let Some(id) = duplicate_id {
            return Err(StateError::DuplicateAccount { id });
        }
        let mut written_bits = MappedArray::with_capacity(MAX_ACCOUNTS / WORD_BITS)?;
        written_bits.resize_and_prefault(records.len().div_ceil(WORD_BITS), pool);
        let writes = OldValues::default();
        Ok(Self { records, index, written_bits, writes, sort_keys: Vec::new(), sort_scratch: Vec::new() })
    }

    /// Sets `hints[i]` to the first candidate slots of `operations[i]`. It only reads, so threads can share it.
    pub fn find_hints(&self, operations: &[Operation], hints: &mut [SlotHints], pool: Option<&ThreadPool>) {
        let Some(pool) = pool.filter(|_| operations.len() >= MIN_PARALLEL_LOOKUP_COUNT) else {
            let batches = operations.chunks(LOOKUP_BATCH_SIZE).zip(hints.chunks_mut(LOOKUP_BATCH_SIZE));
            return batches.for_each(|(operations, hints)| self.find_batch_hints(operations, hints));
        };
        let tasks = operations.chunks(LOOKUP_TASK_SIZE).zip(hints.chunks_mut(LOOKUP_TASK_SIZE)).collect();
        share_tasks(pool, tasks, |(operations, hints)| self.find_hints(operations, hints, None));
    }

    fn find_batch_hints(&self, operations: &[Operation], hints: &mut [SlotHints]) {
        for (operation, tags) in operations.iter().zip(&mut *hints) {
            *tags = [self.index.compute_tag(operation.debit), self.index.compute_tag(operation.credit)];
            tags.iter().for_each(|&tag| self.index.prefetch_tag(tag));
        }
        for hint in hints.as_flattened_mut() {
            *hint = self.index.find_candidates(*hint).next().unwrap_or(NO_HINT);
        }
    }

    /// Starts loading the records at `hints`.
    pub fn prefetch_records(&self, hints: &[SlotHints]) {
        let (records, written_bits) = (&self.records[..], &self.written_bits[..]);
        for &hint in hints.as_flattened() {
            prefetch(records, hint as usize, 1);
            prefetch(written_bits, hint as usize / WORD_BITS, 1);
        }
    }

    /// Ends the block. Calls `visit(slot, old, new)` for each slot whose record differs, in ascending order.
    pub fn drain_sorted_writes(
        &mut self,
        path: ExecutionPath,
        mut visit: impl FnMut(u32, &Account, &Account),
    ) {
        let keys = &mut self.sort_keys;
        keys.clear();
        keys.extend(self.writes.indexes.iter().zip(0..).map(|(&slot, write)| u64::from(slot) << 32 | write));
        match path {
            ExecutionPath::Tuned => {
                sort_by_slot(keys, &mut self.sort_scratch, self.written_bits.len() * WORD_BITS)
            }
            ExecutionPath::Plain => keys.sort_unstable(),
        }
        let (records, written_bits) = (&self.records[..], &mut self.written_bits[..]);
        let split_key = |key: u64| ((key >> 32) as usize, key as u32 as usize);
        for (key_index, &key) in keys.iter().enumerate() {
            if let Some(&key) =
                keys.get(key_index + PREFETCH_DISTANCE).filter(|_| path == ExecutionPath::Tuned)
            {
                let (slot, write) = split_key(key);
                prefetch(records, slot, 1);
                prefetch(&self.writes.values, write, 1);
            }
            let (slot, write) = split_key(key);
            written_bits[slot / WORD_BITS] = 0;
            let old = &self.writes.values[write];
            // A slot is out of bounds if a failed group opened it.
            if let Some(new) = records.get(slot).filter(|new| *new != old) {
                visit(slot as u32, old, new);
            }
        }
        self.writes.clear();
    }

    /// Ends the block without sorting. Calls `visit` with the old record of every written slot.
    pub fn drain_writes(&mut self, visit: impl FnOnce(&OldValues<Account>)) {
        visit(&self.writes);
        let written_bits = &mut self.written_bits[..];
        self.writes.indexes.iter().for_each(|&slot| written_bits[slot as usize / WORD_BITS] = 0);
        self.writes.clear();
    }

    /// Ends the block and reverts it. Its parent had `account_count` accounts.
    pub fn revert_writes(&mut self, account_count: usize) {
        let mut old_records = OldValues::default();
        self.drain_writes(|writes| old_records = writes.clone());
        self.restore_records(&old_records, account_count);
    }

    pub fn restore_records(&mut self, old_records: &OldValues<Account>, account_count: usize) {
        while self.records.len() > account_count {
            self.pop_account();
        }
        old_records.restore_all(0, &mut self.records);
    }
}

impl AccountStore for Accounts {
    fn find_slot(&self, id: u64) -> Option<u32> {
        let has_id = |slot: &u32| self.records.get(*slot as usize).is_some_and(|record| record.id == id);
        self.index.find_candidates(self.index.compute_tag(id)).find(has_id)
    }

    #[inline(always)]
    fn get_account_count(&self) -> usize {
        self.records.len()
    }

    #[inline(always)]
    fn get_account(&self, slot: u32) -> Account {
        self.records[slot as usize]
    }

    #[inline(always)]
    fn edit_account(&mut self, slot: u32) -> &mut Account {
        let record = &mut self.records[slot as usize];
        let (word, bit) =
            (&mut self.written_bits[slot as usize / WORD_BITS], 1 << (slot as usize % WORD_BITS));
        if *word & bit == 0 {
            *word |= bit;
            self.writes.push(slot, *record);
        }
        record
    }

    fn push_account(&mut self, account: Account) {
        let slot = self.records.len();
        self.records.resize(slot + 1);
        self.written_bits.resize(self.written_bits.len().max(slot / WORD_BITS + 1));
        self.index.insert(account.id, slot as u32);
        *self.edit_account(slot as u32) = account;
    }

    fn pop_account(&mut self) {
        let slot = self.records.len() - 1;
        self.index.remove(self.records[slot].id, slot as u32);
        self.records.resize(slot);
    }
}
