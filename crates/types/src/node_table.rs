//! A value for each node id, for threads that keep running while the members change.

use std::ops::Index;
use std::sync::OnceLock;

use crate::NodeIndex;

const CHUNK_LENGTH: usize = 64;

/// Values start as their default, are allocated in chunks on first use, and never move. Reads take no lock.
pub struct NodeTable<T> {
    chunks: Box<[OnceLock<Box<[T]>>]>,
}

impl<T> Default for NodeTable<T> {
    fn default() -> Self {
        Self { chunks: (0..=usize::from(NodeIndex::MAX) / CHUNK_LENGTH).map(|_| OnceLock::new()).collect() }
    }
}

impl<T: Default> Index<NodeIndex> for NodeTable<T> {
    type Output = T;

    fn index(&self, node: NodeIndex) -> &T {
        let create_chunk = || (0..CHUNK_LENGTH).map(|_| T::default()).collect();
        &self.chunks[usize::from(node) / CHUNK_LENGTH].get_or_init(create_chunk)
            [usize::from(node) % CHUNK_LENGTH]
    }
}
