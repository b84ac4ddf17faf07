//! Changes the data directories of this machine's stopped nodes.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_consensus::is_unsigned_amnesiac;
use attestlog_driver::check_protocol_version;
use attestlog_node::{create_storage_config, read_cluster_time_us};
use attestlog_recovery::RecoveryRequest;
use attestlog_storage::{RealFileSystem, StorageError, Store, open_store, read_stored_epochs};
use attestlog_types::epoch::EpochChain;
use attestlog_types::recovery::RecoveryApproval;
use attestlog_types::{Committee, NodeIndex};

/// The log waits for the start time of its incarnation, and no operator can lower it later.
const MAX_START_DELAY: Duration = Duration::from_secs(60);

pub fn open_node_store(directory: &ClusterDirectory, name: &str) -> Result<Store> {
    // The first opening after a restore decides by the node's retention which blocks to backfill.
    let config = create_storage_config(&directory.load_node_config(name)?)
        .with_watermark_in(&directory.get_node_directory(name), is_unsigned_amnesiac);
    open_store(
        Arc::new(RealFileSystem),
        &directory.get_data_directory(name)?,
        directory.load_genesis()?,
        config,
    )
    .with_context(|| format!("cannot open the data directory of {name}, which must be stopped"))
}

/// Returns the cluster's time as a node of this machine has kept it since the boot, or else the wall clock's.
pub fn read_time_us(directory: &ClusterDirectory) -> Result<u64> {
    let names = directory.list_node_names()?;
    let times_us =
        names.iter().filter_map(|name| read_cluster_time_us(&directory.get_node_directory(name)).ok());
    Ok(times_us.max().unwrap_or(UNIX_EPOCH.elapsed()?.as_micros() as u64))
}

/// Returns the verifiers `names`, or without any each one whose key is in `directory`.
pub fn list_local_verifiers(
    directory: &ClusterDirectory,
    committee: &Committee,
    names: &[String],
) -> Result<Vec<NodeIndex>> {
    let mut verifiers = Vec::new();
    for node in committee.get_verifiers() {
        let member = committee.get_node(node);
        if (names.is_empty() || names.contains(&member.name))
            && directory.find_node_key(&member.name, &member.public_key)?.is_some()
        {
            verifiers.push(node);
        }
    }
    let (path, epoch) = (directory.get_path().display(), committee.epoch);
    for name in names {
        let node = committee.find_node(name).filter(|node| committee.is_verifier(*node));
        let node = node.with_context(|| {
            format!("epoch {epoch} has no verifier named {name:?}; other roles approve nothing")
        })?;
        let key = committee.get_node(node).public_key;
        ensure!(
            verifiers.contains(&node),
            "the key of {name} in epoch {epoch} is {key}, which {path} does not hold"
        );
    }
    ensure!(!verifiers.is_empty(), "{path} holds the key of no verifier of epoch {epoch}");
    Ok(verifiers)
}

pub fn approve_request(
    directory: &ClusterDirectory,
    request: &RecoveryRequest,
    verifier: NodeIndex,
) -> Result<RecoveryApproval> {
    let member = request.epochs.get_latest().get_node(verifier);
    let approve = || {
        check_protocol_version(&request.epochs)?;
        let now_us = read_time_us(directory)?.max(request.get_last_header().timestamp_us);
        let delay = Duration::from_micros(request.proposal.start_us.saturating_sub(now_us));
        ensure!(
            delay <= MAX_START_DELAY,
            "the log would resume only in {} s; correct the clock of this machine or of the proposer's",
            delay.as_secs()
        );
        let key =
            directory.find_node_key(&member.name, &member.public_key)?.context("its key has disappeared")?;
        request.approve(&mut open_node_store(directory, &member.name)?, &key)
    };
    approve().with_context(|| format!("{} cannot approve", member.name))
}

/// Stores `epochs` in `epochs.bin`, and on each stopped node that `is_recipient` and whose blocks survive. Returns the
/// nodes that have the recovery.
pub fn store_recovery(
    directory: &ClusterDirectory,
    epochs: &EpochChain,
    is_recipient: impl Fn(&str) -> bool,
) -> Result<Vec<String>> {
    let has_recovery =
        |chain: &EpochChain| chain.get_lineage().find_later_proofs(epochs.get_incarnation()).is_ok();
    let (mut names, mut causes) = (Vec::new(), String::new());
    for name in directory.list_node_names()?.into_iter().filter(|name| is_recipient(name)) {
        let path = directory.get_data_directory(&name)?;
        if !path.exists()
            || !directory.get_node_key_path(&name).exists()
            || epochs.find_member_by_name(&name).is_none()
        {
            continue;
        }
        let result = match has_recovery(&read_stored_epochs(&path, epochs.get_genesis().clone())) {
            true => Ok(()),
            false => open_node_store(directory, &name)
                .and_then(|store| Ok(store.maintenance.replace_epochs(epochs)?)),
        };
        match result {
            Ok(()) => names.push(name),
            // A running node follows by itself.
            Err(error) if matches!(error.downcast_ref(), Some(StorageError::Locked { .. })) => {}
            Err(error) => causes += &format!(". {name}: {error:#}"),
        }
    }
    let path = directory.get_path().display();
    ensure!(
        !names.is_empty(),
        "no node of {path} has stored the recovery; stop one, and repeat the command{causes}"
    );
    if !causes.is_empty() {
        tracing::warn!("some nodes have not stored the recovery{causes}");
    }
    if !has_recovery(&directory.load_valid_epochs()?.0) {
        directory.replace_epoch_chain(epochs)?;
    }
    names.sort_unstable();
    Ok(names)
}
