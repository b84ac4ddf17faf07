//! Lists the nodes that may hold blocks of the log, and the epochs that they prove.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use attestlog_config::ClusterDirectory;
use attestlog_driver::check_protocol_version;
use attestlog_node::{fetch_all_proofs, find_own_member, update_epoch_file};
use attestlog_storage::read_stored_epochs;
use attestlog_types::epoch::EpochChain;
use attestlog_types::{Header, Membership};

pub struct Sources {
    /// Of the recovering verifier. It includes the nodes that are scheduled to join.
    pub membership: Membership,
    /// Every node that an epoch, `addresses.toml` or `nodes/` names, unless the operator has excluded it.
    pub names: BTreeSet<String>,
    /// Those of `names` that no known epoch has removed, and that have an address.
    pub required_names: BTreeSet<String>,
    /// Without the recovering verifier, whose data directory is always read.
    pub excluded_names: Vec<String>,
}

/// Returns the epochs of `epochs.bin`, the data directories on this machine and the running nodes.
pub fn collect_epochs(
    directory: &ClusterDirectory,
    name: &str,
    excluded_names: &[String],
) -> Result<EpochChain> {
    let mut epochs = update_epoch_file(directory, name)?;
    for other in list_node_names(directory, &epochs)?.iter().filter(|it| !excluded_names.contains(it)) {
        if let Ok(path) = directory.get_data_directory(other) {
            let stored = read_stored_epochs(&path, epochs.get_genesis().clone());
            if let Err(error) = epochs.append_proofs(stored.get_proofs(0).iter().cloned()) {
                bail!(
                    "the data directory of {other} is of another log ({error}); --without {other} ignores it"
                );
            }
        }
    }
    if directory.get_node_key_path(name).exists() {
        fetch_all_proofs(directory, name, &mut epochs, excluded_names)?;
    }
    Ok(epochs)
}

fn list_node_names(directory: &ClusterDirectory, epochs: &EpochChain) -> Result<BTreeSet<String>> {
    let members = epochs.get_committees().iter().flat_map(|committee| committee.iter_members());
    let listed_names = directory.load_addresses()?.nodes.into_keys().chain(directory.list_node_names()?);
    Ok(members.map(|(_, member)| member.name.clone()).chain(listed_names).collect())
}

impl Sources {
    /// `head` is the final header of the recovering verifier `name`.
    pub fn new(
        directory: &ClusterDirectory,
        epochs: EpochChain,
        head: &Header,
        name: &str,
        excluded_names: &[String],
    ) -> Result<Self> {
        check_protocol_version(&epochs)?;
        let mut names = list_node_names(directory, &epochs)?;
        if let Some(unknown) = excluded_names.iter().find(|it| !names.contains(*it)) {
            bail!("--without names {unknown:?}, but the cluster has no such node");
        }
        let excluded = names.extract_if(.., |it| excluded_names.contains(it));
        let excluded_names = excluded.filter(|it| it != name).collect();
        let addresses = directory.load_addresses()?.nodes;
        let is_required = |name: &&String| match epochs.find_member_by_name(name) {
            Some(member) => epochs.get_latest().is_member(member.id),
            None => addresses.contains_key(*name),
        };
        let required_names = names.iter().filter(is_required).cloned().collect();
        let (own, key) = find_own_member(directory, &epochs, name)?;
        let scheduled = directory.load_scheduled_config(&epochs)?.map(Arc::new);
        let is_in_transition = head.epoch < epochs.get_latest().epoch;
        let membership = Membership::new(epochs, scheduled, is_in_transition, own, key);
        Ok(Self { membership, names, required_names, excluded_names })
    }
}
