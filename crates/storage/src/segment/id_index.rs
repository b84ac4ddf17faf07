//! A segment's index from transfer id to entry: 7 bytes an id, one page read for a lookup.
//!
//! An item is 32 bits of a keyed hash of the id and the entry's 24-bit offset in the segment. Items
//! are sorted by hash. The hash is too short to prove a match, so the caller checks the entry.

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip::SipHasher13;

use crate::container::{ContainerReader, ContainerWriter, Section};
use crate::error::Result;

const ITEM_BYTES: usize = 7;
const OFFSET_BITS: u32 = 24;
const ITEMS_PER_PAGE: usize = 1024;
/// The most entries that a segment can hold.
pub(crate) const MAX_ENTRY_COUNT: u64 = 1 << OFFSET_BITS;

/// Clients choose ids, so the key is secret: otherwise they could make thousands of ids collide.
pub(crate) type IndexKey = [u64; 2];

fn hash_id(key: IndexKey, id: &[u8; 16]) -> u32 {
    SipHasher13::new_with_keys(key[0], key[1]).hash(id) as u32
}

/// The part of the index that the segment's footer holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct IdIndex {
    key: IndexKey,
    pages: Vec<Page>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    first_hash: u32,
    last_hash: u32,
    section: Section,
}

pub(super) struct IdIndexBuilder {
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

    pub fn write_pages(self, writer: &mut ContainerWriter) -> Result<IdIndex> {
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
                section: writer.append_section(&bytes)?,
            });
        }
        Ok(IdIndex { key: self.key, pages })
    }
}

impl IdIndex {
    /// Returns the offsets of the entries that may have `id`.
    pub fn find_candidates(&self, id: &[u8; 16], reader: &ContainerReader) -> Result<Vec<u64>> {
        let hash = hash_id(self.key, id);
        let first_page = self.pages.partition_point(|page| page.last_hash < hash);
        let mut entry_offsets = Vec::new();
        for page in self.pages[first_page..].iter().take_while(|page| page.first_hash <= hash) {
            for item in reader.read_section(page.section)?.as_chunks::<ITEM_BYTES>().0 {
                if item[3..] == hash.to_le_bytes() {
                    entry_offsets.push(u32::from_le_bytes([item[0], item[1], item[2], 0]).into());
                }
            }
        }
        Ok(entry_offsets)
    }

    pub fn get_sections(&self) -> impl Iterator<Item = Section> {
        self.pages.iter().map(|page| page.section)
    }
}
