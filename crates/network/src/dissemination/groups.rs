//! Divides the nodes into groups, each with its own relays.
//!
//! A relay sends one message to every member of its group. With all of 301 verifiers in one group, that took
//! a relay longer than a voting round. See `journal/large-clusters.md`.

use attestlog_types::{Genesis, NodeIndex};

const MAX_GROUP_VERIFIERS: usize = 48;

#[derive(Clone, Copy)]
pub(crate) struct RelayGroups {
    verifier_count: usize,
    node_count: NodeIndex,
}

impl RelayGroups {
    pub fn new(genesis: &Genesis) -> Self {
        Self { verifier_count: genesis.get_verifiers().len(), node_count: genesis.nodes.len() as NodeIndex }
    }

    pub fn get_group_count(self) -> usize {
        self.verifier_count.div_ceil(MAX_GROUP_VERIFIERS)
    }

    /// Verifiers with adjacent indexes share a group, because they tend to share a site.
    pub fn get_group(self, node: NodeIndex) -> usize {
        match usize::from(node) {
            verifier if verifier < self.verifier_count => {
                verifier * self.get_group_count() / self.verifier_count
            }
            other => other % self.get_group_count(),
        }
    }

    pub fn iter_members(self, group: usize) -> impl Iterator<Item = NodeIndex> {
        (0..self.node_count).filter(move |&node| self.get_group(node) == group)
    }
}
