//! The small parts of the state. Each height has them whole, and shares them with its parent until a block changes them.

use std::sync::Arc;

use attestlog_types::epoch::{Ancestry, EpochState};
use attestlog_types::manifest::hash_membership;
use attestlog_types::state::StateManifest;
use attestlog_types::{DecodeError, Genesis, Hash};

use crate::{Capacity, SignerTable};

#[derive(Clone)]
pub(crate) struct Registry {
    pub signers: Arc<SignerTable>,
    /// Outside `state_root`.
    pub ancestry: Arc<Ancestry>,
    epochs: Arc<EpochState>,
    /// Of the encoding of `epochs`.
    membership_hash: Hash,
}

impl Registry {
    pub fn from_manifest(manifest: &StateManifest, genesis: &Genesis) -> Result<Self, DecodeError> {
        let membership = &manifest.tables.membership;
        Ok(Self {
            signers: Arc::new(SignerTable::new(&manifest.signers)),
            ancestry: Arc::new(manifest.tables.ancestry.clone()),
            epochs: Arc::new(EpochState::decode(genesis, membership)?),
            membership_hash: hash_membership(membership),
        })
    }

    pub fn get_epoch_state(&self) -> &Arc<EpochState> {
        &self.epochs
    }

    /// Returns the previous value.
    pub fn replace_epoch_state(&mut self, epochs: Arc<EpochState>) -> Arc<EpochState> {
        self.membership_hash = hash_membership(&epochs.encode());
        std::mem::replace(&mut self.epochs, epochs)
    }

    pub fn edit_signers(&mut self) -> &mut SignerTable {
        Arc::make_mut(&mut self.signers)
    }

    pub fn encode_membership(&self) -> Vec<u8> {
        self.epochs.encode()
    }

    pub fn get_membership_hash(&self) -> Hash {
        self.membership_hash
    }

    /// Returns the limits for a child of this state's block.
    pub fn get_capacity(&self) -> Capacity {
        Capacity::from_limits(&self.epochs.current.limits)
    }
}
