//! Follows changes to `addresses.toml`, so that a node can move without a restart of the others.

use std::time::Duration;

use anyhow::Result;

use crate::{Addresses, ClusterDirectory, NodeAddresses, files};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl ClusterDirectory {
    /// Starts a thread that calls `apply_change` for each entry that is new or differs from `addresses`.
    /// An invalid version of the file is reported once and ignored as a whole.
    pub fn watch_named_addresses(
        &self,
        mut addresses: Addresses,
        apply_change: impl Fn(&str, &NodeAddresses) + Send + 'static,
    ) -> Result<()> {
        let directory = self.clone();
        let mut previous_text = None;
        std::thread::Builder::new().name("addresses".into()).spawn(move || {
            loop {
                std::thread::sleep(POLL_INTERVAL);
                let text = Some(files::read_text(&directory.get_addresses_path()).ok());
                if text == previous_text {
                    continue;
                }
                previous_text = text;
                match directory.reload_addresses(&addresses, &apply_change) {
                    Ok(new_addresses) => addresses = new_addresses,
                    Err(error) => tracing::error!("keeping the previous addresses: {error:#}"),
                }
            }
        })?;
        Ok(())
    }

    fn reload_addresses(
        &self,
        previous: &Addresses,
        apply_change: impl Fn(&str, &NodeAddresses),
    ) -> Result<Addresses> {
        let addresses = self.load_addresses()?;
        for (_, member) in self.load_epoch_chain()?.get_latest().iter_members() {
            addresses.get(&member.name)?;
        }
        for (name, current) in &addresses.nodes {
            if previous.nodes.get(name) != Some(current) {
                let event =
                    if previous.nodes.contains_key(name) { "a node has moved" } else { "a node is listed" };
                tracing::info!(name, peer = current.peer, client = current.client, "{event}");
                apply_change(name, current);
            }
        }
        Ok(addresses)
    }
}
