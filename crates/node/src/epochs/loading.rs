//! Finds the membership of a stopped node, from `epochs.bin`, its data directory and its peers.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use attestlog_clock::MachineTime;
use attestlog_config::ClusterDirectory;
use attestlog_consensus::Core;
use attestlog_driver::check_protocol_version;
use attestlog_storage::{LogReader, Store, read_stored_epochs};
use attestlog_types::epoch::{ChainLink, EpochChain, EpochProof, Member};
use attestlog_types::membership::is_in_transition;
use attestlog_types::record::DiskCondition;
use attestlog_types::{Membership, SigningKey, VerifyError};
use tokio::runtime::Builder;
use tokio::task::JoinSet;

use super::{POLL_INTERVAL, fetch_links, fetch_peer_links, list_known_addresses, list_request_keys};

/// Adds the links in the data directory of the node `name` to `epochs.bin`, which may be lost or damaged. Returns
/// the links of both. If they are of different incarnations, it returns the later, or else the data directory's.
pub fn update_epoch_file(directory: &ClusterDirectory, name: &str) -> Result<EpochChain> {
    let (known, damage) = directory.load_valid_epochs()?;
    let stored = read_stored_epochs(&directory.get_data_directory(name)?, known.get_genesis().clone());
    let epochs = merge_chains(&known, &stored).context(
        "the epochs of the data directory contradict those of the cluster directory, in epochs.bin or checkpoint",
    )?;
    let has_new_proofs = rank_chain(&epochs) > rank_chain(&known);
    if damage.is_some() {
        directory.repair_epoch_files(&directory.get_node_directory(name), &epochs)?;
    }
    if has_new_proofs {
        save_epochs(directory, name, &epochs);
    }
    Ok(epochs)
}

/// Returns the links of `known` and `stored`, or of one of them as [`update_epoch_file`] says.
pub fn merge_chains(known: &EpochChain, stored: &EpochChain) -> Result<EpochChain, VerifyError> {
    let mut epochs = known.clone();
    if known.get_incarnation() == stored.get_incarnation() {
        epochs.append_proofs(stored.get_proofs(0).iter().cloned())?;
    } else if !contains_incarnation(known, stored) {
        epochs = known.create_candidate();
        epochs.append_links(stored.get_links(0))?;
    }
    Ok(epochs)
}

fn contains_incarnation(chain: &EpochChain, other: &EpochChain) -> bool {
    chain.get_lineage().find_later_proofs(other.get_incarnation()).is_ok()
}

fn rank_chain(chain: &EpochChain) -> (usize, u64) {
    (chain.get_recoveries().len(), chain.get_latest().epoch)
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
        fetch_all_proofs(directory, name, &mut epochs)?;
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

/// Returns the membership of the node `name`, and stores the links that its log lacks.
pub fn load_membership(directory: &ClusterDirectory, name: &str, store: &Store) -> Result<Arc<Membership>> {
    let (reader, head) = (&store.reader, store.recovered.final_header);
    let reaches_head = |chain: &EpochChain| {
        chain.get_latest().epoch >= head.epoch
            && !matches!(reader.check_head_survival(chain), Err(VerifyError::UnknownIncarnation(_)))
    };
    let (mut epochs, stored) = (fetch_node_epochs(directory, name)?, reader.get_epochs());
    remove_contradicted_epochs(&mut epochs, reader);
    wait_for_proofs("the epoch of this node's log", || {
        if !reaches_head(&epochs) && !reaches_head(&stored) {
            fetch_all_proofs(directory, name, &mut epochs)?;
            remove_contradicted_epochs(&mut epochs, reader);
        }
        Ok((reaches_head(&epochs) || reaches_head(&stored)).then_some(()))
    })?;
    // An empty disk has no block to lose, and is amnesiac in every incarnation.
    let is_empty = store.recovered.disk == DiskCondition::Empty && head.height == 0;
    if epochs.get_incarnation() != stored.get_incarnation() && !is_empty {
        let is_sufficient =
            |chain: &_| reaches_head(chain) && find_own_member(directory, chain, name).is_ok();
        epochs = select_first_incarnation(&epochs, &stored, is_sufficient);
    }
    check_protocol_version(&epochs)?;
    let (own, key) = find_own_member(directory, &epochs, name)?;
    let new_proofs = epochs.get_proofs(stored.get_latest().epoch);
    // A crash can leave a proof in `epochs.bin` alone, but only just above the log's end.
    let is_distant = |proof: &&Arc<EpochProof>| {
        head.height == 0 || proof.boundary.height > head.height + Core::MAX_UNCERTIFIED_DEPTH
    };
    if let Some(proof) = new_proofs.iter().find(is_distant) {
        check_epochs_are_current(directory, &epochs, proof.boundary.epoch, &key)?;
    }
    store.maintenance.replace_epochs(&epochs)?;
    let is_in_transition = is_in_transition(&epochs, &head, MachineTime::read().wall_us);
    Ok(Arc::new(Membership::new(epochs, None, is_in_transition, own, key)))
}

/// Returns `stored` if it `is_sufficient`, or else `epochs` up to the first incarnation that is. Only a freshness round
/// shows that a later one runs.
fn select_first_incarnation(
    epochs: &EpochChain,
    stored: &EpochChain,
    is_sufficient: impl Fn(&EpochChain) -> bool,
) -> EpochChain {
    let mut chain = epochs.create_candidate();
    if chain.append_links(stored.get_links(0)).is_ok() && is_sufficient(&chain) {
        return chain;
    }
    chain = epochs.create_candidate();
    for link in epochs.get_links(0) {
        let is_last = matches!(link, ChainLink::Recovery(_))
            && contains_incarnation(&chain, stored)
            && is_sufficient(&chain);
        if is_last || chain.append_link(link).is_err() {
            break;
        }
    }
    chain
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
    let ends_at_boundary = |link: &_| matches!(link, ChainLink::Epoch(proof) if proof.boundary == *boundary);
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut fetches, mut lacking_names) = (JoinSet::new(), Vec::new());
        for (name, addresses) in addresses {
            let fetch = fetch_peer_links(addresses.peer, boundary.cluster_id, key.clone(), boundary.epoch);
            fetches.spawn(async move { Some((name, fetch.await?)) });
        }
        while let Some(result) = fetches.join_next().await {
            match result? {
                Some((_, links)) if links.iter().any(ends_at_boundary) => return Ok(()),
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
fn remove_contradicted_epochs(epochs: &mut EpochChain, reader: &LogReader) {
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

/// Extends `epochs` with the links of the most advanced node. It authenticates as the node `name`.
fn fetch_all_proofs(directory: &ClusterDirectory, name: &str, epochs: &mut EpochChain) -> Result<()> {
    let key = find_own_member(directory, epochs, name)
        .map(|(_, key)| key)
        .or_else(|_| directory.load_node_key(name))?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    loop {
        let addresses = list_known_addresses(directory, epochs);
        let keys = list_request_keys(directory, epochs, name, &key);
        let mut replies = runtime.block_on(fetch_links(addresses, epochs, &keys));
        replies.dedup();
        let extend_chain = |links| {
            let mut chain = epochs.clone();
            // Anybody can answer, and the links before an invalid one still count.
            let _ = chain.append_links(links);
            chain
        };
        match replies.into_iter().map(extend_chain).max_by_key(rank_chain) {
            Some(chain) if rank_chain(&chain) > rank_chain(epochs) => *epochs = chain,
            _ => return Ok(()),
        }
    }
}
