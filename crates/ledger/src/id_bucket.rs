//! The remembered ids of one 64 ms interval: a list in the order of insertion, and a hash index into it.
//!
//! A new id touches the list only at its end. The index is a quarter of its size, so it mostly stays in the cache.

use crate::keyed_hash::{KeyedHasher, get_next_cell, scale_hash};
use crate::memory::prefetch;

/// A bucket covers `2^BUCKET_TIME_BITS` milliseconds of id time.
pub(crate) const BUCKET_TIME_BITS: u32 = 6;

/// An entry is the 80-bit key and the low 48 bits of the log position.
const KEY_SHIFT: u32 = 48;
const POSITION_MASK: u64 = (1 << KEY_SHIFT) - 1;
const EMPTY_CELL: u32 = 0;
const EXPECTED_LOAD_PERCENT: usize = 50;
const MAX_LOAD_PERCENT: usize = 80;

const PAGE_ENTRY_COUNT: usize = 256;
/// The pool keeps at most 16 MiB; the rest returns to the allocator.
const MAX_FREE_PAGE_COUNT: usize = 4096;

type Page = Box<[u128; PAGE_ENTRY_COUNT]>;

/// The bits of a UUIDv7 that its bucket does not imply: 6 of time and 74 random ones.
#[derive(Clone, Copy)]
pub(crate) struct BucketKey {
    bits: u128,
    hash: u64,
}

impl BucketKey {
    #[inline(always)]
    pub fn from_uuid(uuid: u128, hasher: &KeyedHasher) -> Self {
        let time_bits = (uuid >> 80) & ((1 << BUCKET_TIME_BITS) - 1);
        let (high_random_bits, low_random_bits) = ((uuid >> 64) & 0xfff, uuid & ((1 << 62) - 1));
        Self::from_bits(time_bits << 74 | high_random_bits << 62 | low_random_bits, hasher)
    }

    #[inline(always)]
    fn from_bits(bits: u128, hasher: &KeyedHasher) -> Self {
        Self { bits, hash: hasher.hash_words_wide(bits as u64, (bits >> 64) as u64) }
    }
}

/// Pages of released buckets. Lists of every length are made of equal pages, so any of them can be reused.
#[derive(Default)]
pub(crate) struct PagePool(Vec<Page>);

impl PagePool {
    /// The content is unspecified.
    fn allocate_page(&mut self) -> Page {
        self.0.pop().unwrap_or_else(|| Box::new([0; PAGE_ENTRY_COUNT]))
    }

    pub fn recycle_bucket(&mut self, bucket: IdBucket) {
        let free_count = MAX_FREE_PAGE_COUNT - self.0.len();
        self.0.extend(bucket.pages.into_iter().take(free_count));
    }
}

/// A map from `BucketKey` to log position.
#[derive(Default)]
pub(crate) struct IdBucket {
    pages: Vec<Page>,
    len: usize,
    /// Linear probing. The bits of `number_mask` hold an entry's 1-based number, and the others bits of its hash.
    cells: Vec<u32>,
    number_mask: u32,
    /// The highest position in the bucket. It supplies the bits that entries omit.
    max_position: u64,
}

impl IdBucket {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get_max_position(&self) -> u64 {
        self.max_position
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.pages.len() * PAGE_ENTRY_COUNT * size_of::<u128>() + size_of_val(&self.cells[..])
    }

    /// Whether the index has room for `additional` more ids.
    pub fn can_insert(&self, additional: usize) -> bool {
        (self.len + additional) * 100 <= self.cells.len() * MAX_LOAD_PERCENT
    }

    #[inline(always)]
    pub fn prefetch_key(&self, key: BucketKey) {
        prefetch(&self.cells, self.get_home(key), 1);
    }

    pub fn find_position(&self, key: BucketKey) -> Option<u64> {
        self.find_entry(key).ok().map(|entry| self.decode_position(entry))
    }

    /// Adds `key` unless it is present, and returns whether it was added. Requires `can_insert(1)`.
    #[inline(always)]
    pub fn insert(&mut self, key: BucketKey, position: u64, pool: &mut PagePool) -> bool {
        let Err(cell_index) = self.find_entry(key) else { return false };
        if self.len == self.pages.len() * PAGE_ENTRY_COUNT {
            self.pages.push(pool.allocate_page());
        }
        self.set_cell(cell_index, key, self.len);
        self.push_entry(key.bits << KEY_SHIFT | u128::from(position & POSITION_MASK));
        self.max_position = self.max_position.max(position);
        true
    }

    /// Builds the index again, with room for `expected_len` ids.
    pub fn resize_index(&mut self, expected_len: usize, hasher: &KeyedHasher) {
        let cell_count = expected_len.max(self.len) * 100 / EXPECTED_LOAD_PERCENT + 1;
        self.number_mask = u32::MAX >> u32::try_from(cell_count).expect("under 2^31 ids").leading_zeros();
        self.cells = vec![EMPTY_CELL; cell_count];
        for offset in 0..self.len {
            let key = BucketKey::from_bits(self.get_entry(offset) >> KEY_SHIFT, hasher);
            if let Err(cell_index) = self.find_entry(key) {
                self.set_cell(cell_index, key, offset);
            }
        }
    }

    /// Removes the ids at `position` and above.
    pub fn truncate(&mut self, position: u64, hasher: &KeyedHasher) {
        let (old_len, mut max_position) = (std::mem::take(&mut self.len), 0);
        for offset in 0..old_len {
            let entry = self.get_entry(offset);
            if self.decode_position(entry) < position {
                max_position = max_position.max(self.decode_position(entry));
                self.push_entry(entry);
            }
        }
        self.max_position = max_position;
        self.pages.truncate(self.len.div_ceil(PAGE_ENTRY_COUNT));
        self.resize_index(old_len, hasher);
    }

    #[inline(always)]
    fn get_entry(&self, offset: usize) -> u128 {
        self.pages[offset / PAGE_ENTRY_COUNT][offset % PAGE_ENTRY_COUNT]
    }

    /// The entry's page must exist.
    #[inline(always)]
    fn push_entry(&mut self, entry: u128) {
        self.pages[self.len / PAGE_ENTRY_COUNT][self.len % PAGE_ENTRY_COUNT] = entry;
        self.len += 1;
    }

    #[inline(always)]
    fn set_cell(&mut self, cell_index: usize, key: BucketKey, entry_offset: usize) {
        self.cells[cell_index] = key.hash as u32 & !self.number_mask | (entry_offset as u32 + 1);
    }

    #[inline(always)]
    fn get_home(&self, key: BucketKey) -> usize {
        scale_hash((key.hash >> 32) as u32, self.cells.len())
    }

    /// Returns the entry of `key`, or else the index of the empty cell that ends its probe sequence.
    #[inline(always)]
    fn find_entry(&self, key: BucketKey) -> Result<u128, usize> {
        let mut index = self.get_home(key);
        while let cell @ 1.. = self.cells[index] {
            if (cell ^ key.hash as u32) & !self.number_mask == 0 {
                let entry = self.get_entry((cell & self.number_mask) as usize - 1);
                if entry >> KEY_SHIFT == key.bits {
                    return Ok(entry);
                }
            }
            index = get_next_cell(index, self.cells.len());
        }
        Err(index)
    }

    /// Positions in one bucket are logged within one id window, so they differ by far less than 2^48.
    fn decode_position(&self, entry: u128) -> u64 {
        self.max_position - (self.max_position.wrapping_sub(entry as u64) & POSITION_MASK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_that_differ_in_one_stored_bit_are_distinct_and_keep_large_positions() {
        let (hasher, mut pool) = (KeyedHasher::new([1; 4]), PagePool::default());
        let stored_bits = (0..62).chain(64..76).chain(80..80 + BUCKET_TIME_BITS);
        let keys: Vec<_> =
            stored_bits.map(|bit| 1 << bit).chain([0]).map(|id| BucketKey::from_uuid(id, &hasher)).collect();
        let first_position = (1 << 50) - 40;
        let mut bucket = IdBucket::default();
        bucket.resize_index(keys.len(), &hasher);
        for (&key, position) in keys.iter().zip(first_position..) {
            assert!(bucket.insert(key, position, &mut pool));
            assert!(!bucket.insert(key, position + 1, &mut pool));
        }
        bucket.truncate(first_position + 60, &hasher);
        bucket.resize_index(1000, &hasher);
        for (&key, position) in keys.iter().zip(first_position..) {
            assert_eq!(bucket.find_position(key), (position < first_position + 60).then_some(position));
        }
    }

    /// Known issue: an entry has no checksum. See `journal/bug-damaged-memory-of-ids-and-indexes.md`.
    #[test]
    #[should_panic(expected = "the damaged id counts as new")]
    fn id_with_a_flipped_bit_does_not_count_as_new() {
        let (hasher, pool, mut bucket) =
            (KeyedHasher::new([1; 4]), &mut PagePool::default(), IdBucket::default());
        let key = BucketKey::from_uuid(7, &hasher);
        bucket.resize_index(2, &hasher);
        assert!(bucket.insert(key, 5, pool) && !bucket.insert(key, 6, pool));
        bucket.pages[0][0] ^= 1 << KEY_SHIFT;
        assert!(!bucket.insert(key, 6, pool), "the damaged id counts as new");
    }
}
