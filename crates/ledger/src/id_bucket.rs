//! The remembered ids of one 64 ms interval: a list in the order of insertion, and a hash index into it.
//!
//! A new id touches the list only at its end. The index is a quarter of its size, so it mostly stays in the cache.
//! An entry has a checksum and a cell a parity bit, so a lookup that a flipped bit could mislead fails instead.

use crate::error::ChecksumError;
use crate::keyed_hash::{KeyedHasher, get_next_cell, scale_hash};
use crate::memory::prefetch;

/// A bucket covers `2^BUCKET_TIME_BITS` milliseconds of id time.
pub(crate) const BUCKET_TIME_BITS: u32 = 6;

/// An entry is the 80-bit key, an 8-bit checksum and the low 40 bits of the log position.
const KEY_SHIFT: u32 = 48;
const CHECKSUM_SHIFT: u32 = 40;
const POSITION_MASK: u64 = (1 << CHECKSUM_SHIFT) - 1;
const EMPTY_CELL: u32 = 0;
/// Makes the number of set bits of a cell even.
const PARITY_BIT: u32 = 1 << 31;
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

#[inline(always)]
fn encode_entry(key_bits: u128, position: u64) -> u128 {
    // It covers the whole position, and so the bits that `IdBucket::max_position` supplies.
    let folded = key_bits as u64 ^ (key_bits >> 64) as u64 ^ position;
    let checksum = [32, 16, 8].into_iter().fold(folded, |folded, shift| folded ^ folded >> shift) & 0xff;
    key_bits << KEY_SHIFT | u128::from(checksum << CHECKSUM_SHIFT | position & POSITION_MASK)
}

#[inline(always)]
fn has_even_parity(cell: u32) -> bool {
    cell.count_ones().is_multiple_of(2)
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
    /// Linear probing. The bits of `number_mask` hold an entry's 1-based number, and those up to `PARITY_BIT` its hash.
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

    pub fn find_position(&self, key: BucketKey) -> Result<Option<u64>, ChecksumError> {
        Ok(self.probe_key(key)?.ok())
    }

    /// Adds `key` unless it is present, and returns whether it was added. Requires `can_insert(1)`.
    #[inline(always)]
    pub fn insert(
        &mut self,
        key: BucketKey,
        position: u64,
        pool: &mut PagePool,
    ) -> Result<bool, ChecksumError> {
        let Err(cell_index) = self.probe_key(key)? else { return Ok(false) };
        if self.len == self.pages.len() * PAGE_ENTRY_COUNT {
            self.pages.push(pool.allocate_page());
        }
        self.set_cell(cell_index, key, self.len);
        self.push_entry(encode_entry(key.bits, position));
        self.max_position = self.max_position.max(position);
        Ok(true)
    }

    /// Builds the index again, with room for `expected_len` ids. After an error it lacks ids.
    pub fn resize_index(&mut self, expected_len: usize, hasher: &KeyedHasher) -> Result<(), ChecksumError> {
        let cell_count = expected_len.max(self.len) * 100 / EXPECTED_LOAD_PERCENT + 1;
        self.number_mask = u32::MAX >> i32::try_from(cell_count).expect("under 2^30 ids").leading_zeros();
        self.cells = vec![EMPTY_CELL; cell_count];
        for offset in 0..self.len {
            let key = BucketKey::from_bits(self.read_entry(offset)?.0, hasher);
            if let Err(cell_index) = self.probe_key(key)? {
                self.set_cell(cell_index, key, offset);
            }
        }
        Ok(())
    }

    /// Removes the ids at `position` and above. After an error the bucket lacks others too.
    pub fn truncate(&mut self, position: u64, hasher: &KeyedHasher) -> Result<(), ChecksumError> {
        let (old_len, mut max_position) = (std::mem::take(&mut self.len), 0);
        for offset in 0..old_len {
            let entry = self.get_entry(offset);
            if let (_, entry_position) = self.decode_entry(entry)?
                && entry_position < position
            {
                max_position = max_position.max(entry_position);
                self.push_entry(entry);
            }
        }
        self.max_position = max_position;
        self.pages.truncate(self.len.div_ceil(PAGE_ENTRY_COUNT));
        self.resize_index(old_len, hasher)
    }

    /// Flips `bit` of the entry at `offset`, as a memory error would.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn corrupt_entry(&mut self, offset: usize, bit: u32) {
        self.pages[offset / PAGE_ENTRY_COUNT][offset % PAGE_ENTRY_COUNT] ^= 1 << bit;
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
        let cell = key.hash as u32 & self.get_hash_mask() | (entry_offset as u32 + 1);
        self.cells[cell_index] = if has_even_parity(cell) { cell } else { cell | PARITY_BIT };
    }

    #[inline(always)]
    fn get_hash_mask(&self) -> u32 {
        !(self.number_mask | PARITY_BIT)
    }

    #[inline(always)]
    fn get_home(&self, key: BucketKey) -> usize {
        scale_hash((key.hash >> 32) as u32, self.cells.len())
    }

    /// Returns the position of `key`, or else the index of the empty cell that ends its probe sequence.
    #[inline(always)]
    fn probe_key(&self, key: BucketKey) -> Result<Result<u64, usize>, ChecksumError> {
        let (mut index, mut passed_cells) = (self.get_home(key), 0);
        while let cell @ 1.. = self.cells[index] {
            if (cell ^ key.hash as u32) & self.get_hash_mask() == 0
                && let (bits, position) =
                    self.read_entry(((cell & self.number_mask) as usize).wrapping_sub(1))?
                && bits == key.bits
            {
                return Ok(Ok(position));
            }
            passed_cells ^= cell;
            index = get_next_cell(index, self.cells.len());
        }
        ChecksumError::require(has_even_parity(passed_cells)).map(|()| Err(index))
    }

    /// Returns the key's bits and the position. `offset` may come from a damaged cell.
    fn read_entry(&self, offset: usize) -> Result<(u128, u64), ChecksumError> {
        ChecksumError::require(offset < self.len)?;
        self.decode_entry(self.get_entry(offset))
    }

    /// Positions in one bucket are logged within one id window, so they differ by far less than 2^40.
    fn decode_entry(&self, entry: u128) -> Result<(u128, u64), ChecksumError> {
        let distance = self.max_position.wrapping_sub(entry as u64) & POSITION_MASK;
        let (bits, position) = (entry >> KEY_SHIFT, self.max_position.wrapping_sub(distance));
        ChecksumError::require(encode_entry(bits, position) == entry).map(|()| (bits, position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_hasher() -> KeyedHasher {
        KeyedHasher::new([1; 4])
    }

    /// Gives the keys consecutive positions.
    fn create_bucket(keys: &[BucketKey], first_position: u64) -> IdBucket {
        let (mut bucket, mut pool) = (IdBucket::default(), PagePool::default());
        bucket.resize_index(keys.len(), &create_hasher()).unwrap();
        for (&key, position) in keys.iter().zip(first_position..) {
            assert_eq!(bucket.insert(key, position, &mut pool), Ok(true));
            assert_eq!(bucket.insert(key, position + 1, &mut pool), Ok(false));
        }
        bucket
    }

    #[test]
    fn ids_that_differ_in_one_stored_bit_are_distinct_and_keep_large_positions() {
        let (hasher, stored_bits) = (create_hasher(), (0..62).chain(64..76).chain(80..80 + BUCKET_TIME_BITS));
        let keys: Vec<_> =
            stored_bits.map(|bit| 1 << bit).chain([0]).map(|id| BucketKey::from_uuid(id, &hasher)).collect();
        let first_position = (1 << 50) - 40;
        let mut bucket = create_bucket(&keys, first_position);
        bucket.truncate(first_position + 60, &hasher).unwrap();
        bucket.resize_index(1000, &hasher).unwrap();
        for (&key, position) in keys.iter().zip(first_position..) {
            assert_eq!(bucket.find_position(key), Ok((position < first_position + 60).then_some(position)));
        }
    }

    #[test]
    fn no_flipped_bit_hides_an_id_or_changes_its_position() {
        let hasher = create_hasher();
        let keys = Vec::from_iter((0..12).map(|id| BucketKey::from_uuid(id, &hasher)));
        // Returns whether a lookup reports the damage.
        let check_answers = |bucket: &IdBucket| {
            let answers = Vec::from_iter(keys.iter().map(|key| bucket.find_position(*key)));
            for (answer, position) in answers.iter().zip(5..) {
                assert!(
                    [Ok(Some(position)), Err(ChecksumError)].contains(answer),
                    "{answer:?} for {position}"
                );
            }
            answers.contains(&Err(ChecksumError))
        };
        for (offset, bit) in (0..keys.len()).flat_map(|offset| (0..128).map(move |bit| (offset, bit))) {
            let mut bucket = create_bucket(&keys, 5);
            bucket.corrupt_entry(offset, bit);
            assert!(check_answers(&bucket), "bit {bit} of entry {offset}");
            assert_eq!(bucket.resize_index(100, &hasher), Err(ChecksumError));
            assert_eq!(bucket.truncate(6, &hasher), Err(ChecksumError));
        }
        let cell_count = create_bucket(&keys, 5).cells.len();
        for (index, bit) in (0..cell_count).flat_map(|index| (0..32).map(move |bit| (index, bit))) {
            let mut bucket = create_bucket(&keys, 5);
            let is_needed = bucket.cells[index] != EMPTY_CELL && 1 << bit != PARITY_BIT;
            bucket.cells[index] ^= 1 << bit;
            assert!(check_answers(&bucket) || !is_needed, "bit {bit} of cell {index}");
        }
    }
}
