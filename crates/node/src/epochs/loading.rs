//! Finds the membership of a stopped node, from `epochs.bin`, its data directory and its peers.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use attestlog_clock::MachineTime;
use attestlog_config::ClusterDirectory;
use attestlog_consensus::Core;
use attestlog_driver::check_protocol_version;
use attestlog_storage::{JournalWriter, LogReader, read_stored_epochs};
use attestlog_types::epoch::{EpochChain, EpochProof, Member};
use attestlog_types::membership::is_in_transition;
use attestlog_types::record::Record;
use attestlog_types::{Membership, SigningKey};
use tokio::runtime::Builder;
use tokio::task::JoinSet;

use super::{POLL_INTERVAL, fetch_peer_proofs, fetch_proofs, list_known_addresses, list_request_keys};

/// Adds the proofs in the data directory of the node `name` to `epochs.bin`, which may be lost or damaged. Returns
/// the epochs of both.
pub fn update_epoch_file(directory: &ClusterDirectory, name: &str) -> Result<EpochChain> {
    let (mut epochs, damage) = directory.load_valid_epochs()?;
    let stored = read_stored_epochs(&directory.get_data_directory(name)?, epochs.get_genesis().clone());
    let has_new_proofs = stored.get_latest().epoch > epochs.get_latest().epoch;
    epochs.append_proofs(stored.get_proofs(0).iter().cloned()).context(
        "the epochs of the data directory contradict those of the cluster directory, in epochs.bin or checkpoint",
    )?;
    if damage.is_some() {
        directory.repair_epoch_files(&directory.get_node_directory(name), &epochs)?;
    }
    if has_new_proofs {
        save_epochs(directory, name, &epochs);
    }
    Ok(epochs)
}

/// A running node repeats a failed write, and reports it in its status.
fn save_epochs(directory: &ClusterDirectory, name: &str, epochs: &EpochChain) {
    if let Err(error) = directory.save_service_epochs(&directory.get_node_directory(name), epochs) {
        tracing::warn!("cannot store the epoch proofs: {error:#}");
    }
}

/// Like [`update_epoch_file`], and asks the peers if the node's name or key is not that of the local epochs.
pub fn fetch_node_epochs(directory: &ClusterDirectory, name: &str) -> Result<EpochChain> {
    let mut epochs = update_epoch_file(directory, name)?;
    if find_own_member(directory, &epochs, name).is_err() && directory.get_node_key_path(name).exists() {
        fetch_all_proofs(directory, name, &mut epochs, &[])?;
        save_epochs(directory, name, &epochs);
    }
    Ok(epochs)
}

/// Returns the node `name`. Nodes start in any order, so this waits for a peer if the node's epochs must exist:
/// the checkpoint requires them, or the node `has_joined` and no known epoch has it.
pub fn wait_for_member(directory: &ClusterDirectory, name: &str, has_joined: bool) -> Result<Member> {
    wait_for_proofs("the checkpoint and the epoch that added this node", || {
        let epochs = fetch_node_epochs(directory, name)?;
        let member = directory.find_member(&epochs, name);
        let is_sufficient = epochs.check_checkpoint_reached().is_ok() && (member.is_ok() || !has_joined);
        (is_sufficient || !directory.get_node_key_path(name).exists()).then_some(member).transpose()
    })
}

fn wait_for_proofs<T>(target: &str, mut poll: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let mut has_logged = false;
    loop {
        if let Some(value) = poll()? {
            return Ok(value);
        }
        if !std::mem::replace(&mut has_logged, true) {
            tracing::warn!("waiting for a node in addresses.toml to supply the epoch proofs up to {target}");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the membership of the node `name`, whose log is `reader`, and stores the proofs that the log lacks.
pub fn load_membership(
    directory: &ClusterDirectory,
    name: &str,
    (reader, writer): (&LogReader, &mut JournalWriter),
) -> Result<Arc<Membership>> {
    let (mut epochs, head) = (fetch_node_epochs(directory, name)?, reader.get_final_header());
    remove_contradicted_epochs(&mut epochs, reader);
    wait_for_proofs("the epoch of this node's log", || {
        if epochs.get_latest().epoch < head.epoch {
            fetch_all_proofs(directory, name, &mut epochs, &[])?;
            remove_contradicted_epochs(&mut epochs, reader);
        }
        Ok((epochs.get_latest().epoch >= head.epoch).then_some(()))
    })?;
    check_protocol_version(&epochs)?;
    let (own, key) = find_own_member(directory, &epochs, name)?;
    let new_proofs = epochs.get_proofs(reader.get_epochs().get_latest().epoch);
    // A crash can leave a proof in `epochs.bin` alone, but only just above the log's end.
    let is_distant = |proof: &&Arc<EpochProof>| {
        head.height == 0 || proof.boundary.height > head.height + Core::MAX_UNCERTIFIED_DEPTH
    };
    if let Some(proof) = new_proofs.iter().find(is_distant) {
        check_epochs_are_current(directory, &epochs, proof.boundary.epoch, &key)?;
    }
    writer.append(&new_proofs.iter().cloned().map(Record::Epoch).collect::<Vec<_>>())?;
    let is_in_transition = is_in_transition(&epochs, &head, MachineTime::read().wall_us);
    Ok(Arc::new(Membership::new(epochs, None, is_in_transition, own, key)))
}

/// Fails if no peer has the last proof of `epochs`, and verifiers with a third of the stake of an epoch from `first_epoch`
/// on lack it. The node would pass the proof to wiped nodes and new clients, which have no block to compare it with.
fn check_epochs_are_current(
    directory: &ClusterDirectory,
    epochs: &EpochChain,
    first_epoch: u64,
    key: &SigningKey,
) -> Result<()> {
    let (boundary, addresses) = (epochs.get_latest().get_base_header(), directory.load_addresses()?.nodes);
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut fetches, mut lacking_names) = (JoinSet::new(), Vec::new());
        for (name, addresses) in addresses {
            let fetch = fetch_peer_proofs(addresses.peer, boundary.cluster_id, key.clone(), boundary.epoch);
            fetches.spawn(async move { Some((name, fetch.await?)) });
        }
        while let Some(result) = fetches.join_next().await {
            match result? {
                Some((_, proofs)) if proofs.first().is_some_and(|it| it.boundary == *boundary) => return Ok(()),
                reply => lacking_names.extend(reply.map(|(name, _)| name)),
            }
        }
        let is_denied = epochs.get_committees()[first_epoch as usize..].iter().any(|committee| {
            let nodes = lacking_names.iter().filter_map(|name| committee.find_node(name));
            committee.is_blocking(nodes.map(|node| committee.get_stake(node)).sum())
        });
        ensure!(
            !is_denied,
            "epochs.bin ends epoch {} at height {}, but no running node has that boundary. If a restore has replaced \
             it, delete every epochs.bin and checkpoint in {}. Otherwise start a node that has it first",
            boundary.epoch,
            boundary.height,
            directory.get_path().display()
        );
        Ok(())
    })
}

/// Removes the epochs of another log than that of `reader`, unless that log or the checkpoint has them already.
pub fn remove_contradicted_epochs(epochs: &mut EpochChain, reader: &LogReader) {
    let checkpoint_epoch = epochs.get_required_checkpoint().map_or(0, |checkpoint| checkpoint.epoch);
    let proofs = epochs.get_proofs(reader.get_epochs().get_latest().epoch.max(checkpoint_epoch));
    let head = reader.get_final_header();
    if let Some(epoch) =
        proofs.iter().find(|proof| proof.contradicts_header(&head)).map(|it| it.boundary.epoch)
    {
        tracing::error!(
            "ignoring the proof that ends epoch {epoch}, which contradicts the final block at height {}. If a restore \
             has replaced that epoch's boundary, delete every epochs.bin",
            head.height
        );
        epochs.truncate_epochs(epoch);
    }
}

/// A name can return with a new id after its removal, so the key decides among the nodes outside the latest epoch.
pub fn find_own_member(
    directory: &ClusterDirectory,
    epochs: &EpochChain,
    name: &str,
) -> Result<(Member, SigningKey)> {
    epochs.check_checkpoint_reached().context("no node has supplied the epochs up to the checkpoint")?;
    let (latest, scheduled) = (epochs.get_latest(), directory.load_scheduled_config(epochs)?);
    let earlier_configs = epochs.get_committees().iter().rev().map(|committee| &**committee.get_config());
    let candidates: Vec<_> = match latest.get_config().find_member_by_name(name) {
        Some(member) => vec![member],
        None => {
            scheduled.iter().chain(earlier_configs).filter_map(|it| it.find_member_by_name(name)).collect()
        }
    };
    for member in candidates {
        if let Some(key) = directory.find_node_key(name, &member.public_key)? {
            return Ok((member.clone(), key));
        }
    }
    let expected = directory.find_member(epochs, name)?.public_key;
    bail!("the key of {name} is not {expected}, which it has in epoch {} of the cluster", latest.epoch)
}

/// Extends `epochs` with the proofs of every node but `excluded_names`. It authenticates as the node `name`.
pub fn fetch_all_proofs(
    directory: &ClusterDirectory,
    name: &str,
    epochs: &mut EpochChain,
    excluded_names: &[String],
) -> Result<()> {
    let key = find_own_member(directory, epochs, name)
        .map(|(_, key)| key)
        .or_else(|_| directory.load_node_key(name))?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    loop {
        let (epoch, addresses) =
            (epochs.get_latest().epoch, list_known_addresses(directory, epochs, excluded_names));
        let keys = list_request_keys(directory, epochs, name, &key);
        for proofs in runtime.block_on(fetch_proofs(addresses, epochs, &keys)) {
            // Anybody can answer, and the proofs before an invalid one still count.
            let _ = epochs.append_proofs(proofs);
        }
        if epochs.get_latest().epoch == epoch {
            return Ok(());
        }
    }
}
