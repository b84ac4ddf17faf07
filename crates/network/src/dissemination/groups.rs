//! Divides the nodes into groups, each with its own relays.
//!
//! A relay sends one message to every member of its group. With all of 301 verifiers in one group, that took
//! a relay longer than a voting round. See `journal/large-clusters.md`.

use attestlog_types::{Committee, NodeIndex};

const MAX_GROUP_VERIFIERS: usize = 48;

#[derive(Clone, Copy)]
pub(crate) struct RelayGroups<'a> {
    committee: &'a Committee,
}

impl<'a> RelayGroups<'a> {
    pub fn new(committee: &'a Committee) -> Self {
        Self { committee }
    }

    pub fn get_group_count(self) -> usize {
        self.committee.get_verifiers().len().div_ceil(MAX_GROUP_VERIFIERS)
    }

    /// Verifiers with adjacent ids share a group, because they tend to share a site.
    pub fn get_group(self, node: NodeIndex) -> usize {
        let verifiers = self.committee.get_verifiers();
        let group_count = verifiers.len().div_ceil(MAX_GROUP_VERIFIERS);
        match verifiers.find_index(node) {
            Some(index) => index * group_count / verifiers.len(),
            None => usize::from(node) % group_count,
        }
    }

    pub fn iter_members(self, group: usize) -> impl Iterator<Item = NodeIndex> {
        self.committee.get_nodes().filter(move |&node| self.get_group(node) == group)
    }
}
