//! The verified sections that a node has read last. A page of the log needs the same few for each of its blocks.

use attestlog_storage::Cache;
use attestlog_types::Hash;
use bytes::Bytes;
use parking_lot::Mutex;

const CAPACITY_BYTES: usize = 16 << 20;
const MAX_SECTION_COUNT: usize = 16_384;

/// An object's `content_hash`, and the offset of a section or `None` for the table of contents.
type SectionKey = (Hash, Option<u64>);

pub(crate) struct SectionCache(Box<Mutex<Cache<SectionKey, Bytes>>>);

impl Default for SectionCache {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(CAPACITY_BYTES, MAX_SECTION_COUNT)).into())
    }
}

impl SectionCache {
    pub(super) fn find_section(&self, key: SectionKey) -> Option<Bytes> {
        self.0.lock().get(&key)
    }

    pub(super) fn insert_section(&self, key: SectionKey, bytes: &[u8]) {
        // A reply may be part of a larger buffer.
        self.0.lock().insert(key, Bytes::copy_from_slice(bytes), bytes.len());
    }
}
