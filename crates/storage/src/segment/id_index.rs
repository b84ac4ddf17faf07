//! A segment's index from transfer id to entry: 5 bytes an id, one page read for a lookup.
//!
//! Items are sorted by 32 bits of a keyed hash of the id, which select the page. An item is the entry's 24-bit offset in
//! the segment and the lower 16 bits of that hash. One lookup in 64 matches another id, so the caller checks the entry.

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip::SipHasher13;

const ITEM_BYTES: usize = 5;
const OFFSET_BITS: u32 = 24;
const ITEMS_PER_PAGE: usize = 1024;
/// The most entries that a segment can hold.
pub const MAX_ENTRY_COUNT: u64 = 1 << OFFSET_BITS;

/// Clients choose ids, so they must not know the key by then: otherwise they could make thousands of ids collide.
pub type IndexKey = [u64; 2];

fn hash_id(key: IndexKey, id: &[u8; 16]) -> u32 {
    SipHasher13::new_with_keys(key[0], key[1]).hash(id) as u32
}

/// The part of the index that the segment's footer holds. `S` locates a page.
#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq)]
pub struct IdIndex<S> {
    key: IndexKey,
    pages: Vec<Page<S>>,
}

#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq)]
struct Page<S> {
    first_hash: u32,
    last_hash: u32,
    section: S,
}

pub struct IdIndexBuilder {
    key: IndexKey,
    /// The items by the highest byte of their hash, so that each sort fits the cache.
    partitions: Vec<Vec<u64>>,
}

impl IdIndexBuilder {
    pub fn new(key: IndexKey) -> Self {
        Self { key, partitions: vec![Vec::new(); 256] }
    }

    /// `entry_offset` must be below [`MAX_ENTRY_COUNT`].
    pub fn add_id(&mut self, id: &[u8; 16], entry_offset: u64) {
        let hash = hash_id(self.key, id);
        self.partitions[hash as usize >> 24].push(u64::from(hash) << OFFSET_BITS | entry_offset);
    }

    pub fn write_pages<S, E>(
        self,
        mut write_page: impl FnMut(&[u8]) -> Result<S, E>,
    ) -> Result<IdIndex<S>, E> {
        let mut sorted_items = self.partitions.into_iter().flat_map(|mut items| {
            radsort::sort_by_key(&mut items, |item| (item >> OFFSET_BITS) as u32);
            items
        });
        let take_page = || Some(Vec::from_iter(sorted_items.by_ref().take(ITEMS_PER_PAGE)));
        let mut pages = Vec::new();
        let mut bytes = Vec::with_capacity(ITEMS_PER_PAGE * ITEM_BYTES);
        for items in std::iter::from_fn(take_page).take_while(|items| !items.is_empty()) {
            bytes.clear();
            items.iter().for_each(|item| bytes.extend_from_slice(&item.to_le_bytes()[..ITEM_BYTES]));
            pages.push(Page {
                first_hash: (items[0] >> OFFSET_BITS) as u32,
                last_hash: (items[items.len() - 1] >> OFFSET_BITS) as u32,
                section: write_page(&bytes)?,
            });
        }
        Ok(IdIndex { key: self.key, pages })
    }
}

impl<S: Copy> IdIndex<S> {
    /// Returns the offsets of the entries that may have `id`.
    pub fn find_candidates<P: AsRef<[u8]>, E>(
        &self,
        id: &[u8; 16],
        read_page: impl Fn(S) -> Result<P, E>,
    ) -> Result<Vec<u64>, E> {
        self.find_items::<ITEM_BYTES, P, E>(id, read_page)
    }

    /// Like [`Self::find_candidates`], for items of `N` bytes.
    pub(super) fn find_items<const N: usize, P: AsRef<[u8]>, E>(
        &self,
        id: &[u8; 16],
        read_page: impl Fn(S) -> Result<P, E>,
    ) -> Result<Vec<u64>, E> {
        let hash = hash_id(self.key, id);
        let mut entry_offsets = Vec::new();
        for page in self.select_pages(hash) {
            for item in read_page(page)?.as_ref().as_chunks::<N>().0 {
                if item[3..] == hash.to_le_bytes()[..N - 3] {
                    entry_offsets.push(u32::from_le_bytes([item[0], item[1], item[2], 0]).into());
                }
            }
        }
        Ok(entry_offsets)
    }

    /// Yields the pages that [`Self::find_candidates`] reads for `id`.
    pub fn iter_pages(&self, id: &[u8; 16]) -> impl Iterator<Item = S> + use<'_, S> {
        self.select_pages(hash_id(self.key, id))
    }

    fn select_pages(&self, hash: u32) -> impl Iterator<Item = S> {
        let pages = &self.pages[self.pages.partition_point(|page| page.last_hash < hash)..];
        pages.iter().take_while(move |page| page.first_hash <= hash).map(|page| page.section)
    }

    pub fn get_sections(&self) -> impl Iterator<Item = S> {
        self.pages.iter().map(|page| page.section)
    }
}
