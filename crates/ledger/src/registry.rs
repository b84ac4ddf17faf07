//! The small parts of the state. Each height has them whole, and shares them with its parent until a block changes them.

use std::sync::Arc;

use attestlog_types::manifest::hash_membership;
use attestlog_types::state::StateManifest;
use attestlog_types::{Genesis, Hash};

use crate::{Capacity, SignerTable};

#[derive(Clone)]
pub(crate) struct Registry {
    pub signers: Arc<SignerTable>,
    /// See `TablesManifest::membership`.
    membership: Arc<Vec<u8>>,
    capacity: Capacity,
}

impl Registry {
    pub fn from_manifest(manifest: &StateManifest, genesis: &Genesis) -> Self {
        Self {
            signers: Arc::new(SignerTable::new(&manifest.signers)),
            membership: Arc::new(manifest.tables.membership.clone()),
            capacity: Capacity::from_genesis(genesis),
        }
    }

    pub fn edit_signers(&mut self) -> &mut SignerTable {
        Arc::make_mut(&mut self.signers)
    }

    pub fn encode_membership(&self) -> Vec<u8> {
        self.membership.to_vec()
    }

    pub fn compute_membership_hash(&self) -> Hash {
        hash_membership(&self.membership)
    }

    /// Returns the limits for a child of this state's block.
    pub fn get_capacity(&self) -> Capacity {
        self.capacity
    }
}
