//! The nodes that a node exchanges frames with, and the keys that it admits for them.

use std::sync::Arc;

use crate::{Committee, Genesis, NodeIndex, PublicKey};

#[derive(Clone, Debug)]
pub struct Roster {
    /// The members, and the joining and leaving nodes, each in its permanent role. It is for roles and keys only,
    /// never for stakes. It signs as epoch 0, so that a boundary invalidates no frame in transit.
    pub nodes: Arc<Committee>,
    /// The scheduled and the previous keys of nodes whose key changes.
    pub other_keys: Vec<(NodeIndex, PublicKey)>,
    /// The previous keys among `other_keys`. Their holders can catch up, but do not speak for their nodes.
    pub retired_keys: Vec<PublicKey>,
}

impl Roster {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            nodes: genesis.get_first_committee().clone(),
            other_keys: Vec::new(),
            retired_keys: Vec::new(),
        }
    }

    /// Returns no key for a node outside the roster.
    pub fn list_keys(&self, node: NodeIndex) -> Vec<PublicKey> {
        let other_keys = self.other_keys.iter().filter(|(owner, _)| *owner == node).map(|(_, key)| *key);
        self.nodes.find_member(node).map(|member| member.public_key).into_iter().chain(other_keys).collect()
    }

    pub fn admits_key(&self, node: NodeIndex, key: &PublicKey) -> bool {
        self.nodes.find_member(node).is_some_and(|member| member.public_key == *key)
            || self.other_keys.contains(&(node, *key))
    }

    pub fn find_key_owner(&self, key: &PublicKey) -> Option<NodeIndex> {
        let keys = self.nodes.iter_members().map(|(node, member)| (node, member.public_key));
        keys.chain(self.other_keys.iter().copied()).find(|(_, other)| other == key).map(|(node, _)| node)
    }

    /// Also describes a node that has left the roster.
    pub fn format_name(&self, node: NodeIndex) -> String {
        self.nodes.find_member(node).map_or_else(|| format!("node {node}"), |member| member.name.clone())
    }
}
