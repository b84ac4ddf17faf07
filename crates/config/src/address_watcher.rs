//! Follows changes to `addresses.toml`, so that a node can move without a restart of the others.

use std::time::Duration;

use anyhow::Result;
use attestlog_types::{Genesis, NodeIndex};

use crate::{Addresses, ClusterDirectory, NodeAddresses, files};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl ClusterDirectory {
    /// Starts a thread that calls `apply_change` for each node whose entry changes from `addresses`.
    /// An invalid version of the file is reported once and ignored as a whole.
    pub fn watch_addresses(
        &self,
        mut addresses: Addresses,
        apply_change: impl Fn(NodeIndex, &NodeAddresses) + Send + 'static,
    ) -> Result<()> {
        let (directory, genesis) = (self.clone(), self.load_genesis()?);
        let mut previous_text = None;
        std::thread::Builder::new().name("addresses".into()).spawn(move || {
            loop {
                std::thread::sleep(POLL_INTERVAL);
                let text = Some(files::read_text(&directory.get_addresses_path()).ok());
                if text == previous_text {
                    continue;
                }
                previous_text = text;
                match directory.reload_addresses(&genesis, &addresses, &apply_change) {
                    Ok(new_addresses) => addresses = new_addresses,
                    Err(error) => tracing::error!("keeping the previous addresses: {error:#}"),
                }
            }
        })?;
        Ok(())
    }

    fn reload_addresses(
        &self,
        genesis: &Genesis,
        previous: &Addresses,
        apply_change: impl Fn(NodeIndex, &NodeAddresses),
    ) -> Result<Addresses> {
        let addresses = self.load_addresses()?;
        for (node, current) in genesis.get_nodes().zip(addresses.list_nodes(genesis)?) {
            let name = &genesis.get_node(node).name;
            if previous.nodes.get(name) != Some(current) {
                tracing::info!(name, peer = current.peer, client = current.client, "a node has moved");
                apply_change(node, current);
            }
        }
        Ok(addresses)
    }
}
