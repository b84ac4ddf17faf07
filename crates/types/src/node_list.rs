//! A list of node ids that is cheap to clone.

use std::ops::Range;
use std::sync::Arc;

use crate::NodeIndex;

/// An iterator over ascending ids that borrows nothing.
#[derive(Clone, Debug, Default)]
pub struct NodeList {
    ids: Arc<[NodeIndex]>,
    remaining: Range<usize>,
}

impl NodeList {
    /// Returns the ids that the iteration has not reached.
    pub fn as_slice(&self) -> &[NodeIndex] {
        &self.ids[self.remaining.clone()]
    }

    pub fn contains(&self, node: &NodeIndex) -> bool {
        self.find_index(*node).is_some()
    }

    /// Returns the id at the index that `draw_index` draws from the valid ones. Panics if the list is empty.
    pub fn choose_node(&self, draw_index: impl FnOnce(Range<u16>) -> u16) -> NodeIndex {
        self.as_slice()[usize::from(draw_index(0..self.len() as u16))]
    }

    /// Returns the index of `node` in `as_slice`.
    pub fn find_index(&self, node: NodeIndex) -> Option<usize> {
        self.as_slice().binary_search(&node).ok()
    }
}

impl FromIterator<NodeIndex> for NodeList {
    fn from_iter<I: IntoIterator<Item = NodeIndex>>(ids: I) -> Self {
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        ids.dedup();
        Self { remaining: 0..ids.len(), ids: ids.into() }
    }
}

impl Iterator for NodeList {
    type Item = NodeIndex;

    fn next(&mut self) -> Option<NodeIndex> {
        self.remaining.next().map(|index| self.ids[index])
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.remaining.size_hint()
    }
}

impl DoubleEndedIterator for NodeList {
    fn next_back(&mut self) -> Option<NodeIndex> {
        self.remaining.next_back().map(|index| self.ids[index])
    }
}

impl ExactSizeIterator for NodeList {}
