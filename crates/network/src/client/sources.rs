//! What a client needs to connect. Traits, so that the client does not depend on the nodes' configuration.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use attestlog_types::epoch::EpochChain;

/// The client-port addresses of a cluster's nodes.
pub trait ClientAddresses {
    /// Returns each `host:port` by node name.
    fn list_client_addresses(&self) -> BTreeMap<String, String>;
}

/// By node name.
impl ClientAddresses for BTreeMap<String, String> {
    fn list_client_addresses(&self) -> BTreeMap<String, String> {
        self.clone()
    }
}

/// Keeps the epoch proofs that a client has verified, for its next start. It may block.
pub type EpochStore = Arc<dyn Fn(&EpochChain) + Send + Sync>;

/// A store of the genesis, the epoch proofs, the addresses and a token, such as a cluster directory.
pub trait ClientFiles {
    fn load_client_files(&self) -> Result<(EpochChain, impl ClientAddresses, String)>;

    fn create_epoch_store(&self) -> EpochStore;
}
