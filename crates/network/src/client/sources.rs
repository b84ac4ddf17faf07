//! What a client needs to connect. Traits, so that the client does not depend on the nodes' configuration.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use attestlog_types::Genesis;

/// The client-port addresses of a cluster's nodes.
pub trait ClientAddresses {
    /// Returns the `host:port` of the node named `name`.
    fn find_client_address(&self, name: &str) -> Option<&str>;

    /// Returns the addresses by node index.
    fn list_client_addresses(&self, genesis: &Genesis) -> Result<Vec<String>> {
        let find_address = |name: &String| {
            let address = self.find_client_address(name).map(String::from);
            address.with_context(|| format!("the addresses have no node named {name:?}"))
        };
        genesis.nodes.iter().map(|node| find_address(&node.name)).collect()
    }
}

/// By node name.
impl ClientAddresses for BTreeMap<String, String> {
    fn find_client_address(&self, name: &str) -> Option<&str> {
        self.get(name).map(String::as_str)
    }
}

/// A store of the genesis, the addresses and a token, such as a cluster directory.
pub trait ClientFiles {
    fn load_client_files(&self) -> Result<(Arc<Genesis>, impl ClientAddresses, String)>;
}
