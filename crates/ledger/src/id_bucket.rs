//! The hash table that holds the remembered ids of one 64 ms interval.

use crate::keyed_hash::{KeyedHasher, get_next_cell, scale_hash};
use crate::memory::prefetch;

/// A bucket covers `2^BUCKET_TIME_BITS` milliseconds of id time.
pub(crate) const BUCKET_TIME_BITS: u32 = 6;

/// A cell is the 80-bit key, an occupied flag and the low 47 bits of the log position.
const KEY_SHIFT: u32 = 48;
const OCCUPIED_FLAG: u64 = 1 << 47;
const POSITION_MASK: u64 = OCCUPIED_FLAG - 1;
const EMPTY_CELL: u128 = 0;

const PAGE_CELL_COUNT: usize = 256;
/// The pool keeps at most 16 MiB; the rest returns to the allocator.
const MAX_FREE_PAGE_COUNT: usize = 4096;

type Page = Box<[u128; PAGE_CELL_COUNT]>;

/// The bits of a UUIDv7 that its bucket does not imply: 6 of time and 74 random ones.
#[derive(Clone, Copy)]
pub(crate) struct BucketKey {
    bits: u128,
    hash: u32,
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
        Self { bits, hash: hasher.hash_words(bits as u64, (bits >> 64) as u64) }
    }
}

/// Pages of released buckets. Tables of every size are made of equal pages, so any of them can be reused.
#[derive(Default)]
pub(crate) struct PagePool(Vec<Page>);

impl PagePool {
    fn allocate_page(&mut self) -> Page {
        let Some(mut page) = self.0.pop() else { return Box::new([EMPTY_CELL; PAGE_CELL_COUNT]) };
        page.fill(EMPTY_CELL);
        page
    }

    pub fn recycle_bucket(&mut self, bucket: IdBucket) {
        let free_count = MAX_FREE_PAGE_COUNT - self.0.len();
        self.0.extend(bucket.pages.into_iter().take(free_count));
    }
}

/// A linear-probing table from `BucketKey` to log position.
pub(crate) struct IdBucket {
    pages: Vec<Page>,
    len: usize,
    /// The highest position in the table. It supplies the bits that cells omit.
    max_position: u64,
}

impl IdBucket {
    /// Creates a table that `expected_len` ids fill to three quarters.
    pub fn new(expected_len: usize, pool: &mut PagePool) -> Self {
        let page_count = expected_len * 4 / 3 / PAGE_CELL_COUNT + 1;
        Self { pages: (0..page_count).map(|_| pool.allocate_page()).collect(), len: 0, max_position: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get_max_position(&self) -> u64 {
        self.max_position
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.get_capacity() * size_of::<u128>()
    }

    /// Whether `additional` more ids keep the load at or below 7/8.
    pub fn can_insert(&self, additional: usize) -> bool {
        (self.len + additional) * 8 <= self.get_capacity() * 7
    }

    #[inline(always)]
    pub fn prefetch_key(&self, key: BucketKey) {
        let home = scale_hash(key.hash, self.get_capacity());
        prefetch(&self.pages[home / PAGE_CELL_COUNT][..], home % PAGE_CELL_COUNT, 8);
    }

    pub fn find_position(&self, key: BucketKey) -> Option<u64> {
        let (_, cell) = self.find_cell(key);
        (cell != EMPTY_CELL).then(|| self.decode_position(cell))
    }

    /// Adds `key` unless it is present, and returns whether it was added. Requires `can_insert(1)`.
    #[inline(always)]
    pub fn insert(&mut self, key: BucketKey, position: u64) -> bool {
        let (index, cell) = self.find_cell(key);
        if cell != EMPTY_CELL {
            return false;
        }
        self.pages[index / PAGE_CELL_COUNT][index % PAGE_CELL_COUNT] =
            key.bits << KEY_SHIFT | u128::from(OCCUPIED_FLAG | position & POSITION_MASK);
        self.len += 1;
        self.max_position = self.max_position.max(position);
        true
    }

    /// Moves the ids at positions below `position_limit` to a table sized for `expected_len` ids.
    pub fn rebuild(
        &mut self,
        expected_len: usize,
        position_limit: u64,
        hasher: &KeyedHasher,
        pool: &mut PagePool,
    ) {
        let old = std::mem::replace(self, Self::new(expected_len.max(self.len), pool));
        for &cell in old.pages.iter().flat_map(|page| page.iter()).filter(|&&cell| cell != EMPTY_CELL) {
            let position = old.decode_position(cell);
            if position < position_limit {
                self.insert(BucketKey::from_bits(cell >> KEY_SHIFT, hasher), position);
            }
        }
        pool.recycle_bucket(old);
    }

    #[inline(always)]
    fn get_capacity(&self) -> usize {
        self.pages.len().wrapping_mul(PAGE_CELL_COUNT)
    }

    /// Returns the index and content of the cell that holds `key`, or of the empty cell that ends its probe sequence.
    #[inline(always)]
    fn find_cell(&self, key: BucketKey) -> (usize, u128) {
        let mut index = scale_hash(key.hash, self.get_capacity());
        loop {
            let cell = self.pages[index / PAGE_CELL_COUNT][index % PAGE_CELL_COUNT];
            if cell == EMPTY_CELL || cell >> KEY_SHIFT == key.bits {
                return (index, cell);
            }
            index = get_next_cell(index, self.get_capacity());
        }
    }

    /// Positions in one bucket are logged within one id window, so they differ by far less than 2^47.
    fn decode_position(&self, cell: u128) -> u64 {
        self.max_position - (self.max_position.wrapping_sub(cell as u64) & POSITION_MASK)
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
        let mut bucket = IdBucket::new(keys.len(), &mut pool);
        for (&key, position) in keys.iter().zip(first_position..) {
            assert!(bucket.insert(key, position));
            assert!(!bucket.insert(key, position + 1));
        }
        bucket.rebuild(1000, first_position + 60, &hasher, &mut pool);
        for (&key, position) in keys.iter().zip(first_position..) {
            assert_eq!(bucket.find_position(key), (position < first_position + 60).then_some(position));
        }
    }

    /// Known issue: a cell has no checksum. See `journal/bug-damaged-memory-of-ids-and-indexes.md`.
    #[test]
    #[should_panic(expected = "the damaged id counts as new")]
    fn id_with_a_flipped_bit_does_not_count_as_new() {
        let key = BucketKey::from_uuid(7, &KeyedHasher::new([1; 4]));
        let mut bucket = IdBucket::new(1, &mut PagePool::default());
        assert!(bucket.insert(key, 5) && !bucket.insert(key, 6));
        let (index, _) = bucket.find_cell(key);
        bucket.pages[0][index] ^= 1 << KEY_SHIFT;
        assert!(!bucket.insert(key, 6), "the damaged id counts as new");
    }
}
