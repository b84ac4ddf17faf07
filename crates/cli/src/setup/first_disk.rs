//! Writes a node's first disk exactly once.
//!
//! A first disk tells a verifier that it has never voted. Writing another after a wipe would let
//! it contradict its earlier votes, so a marker beside its key, outside the data directory,
//! records the initialization, and a verifier does not start without that marker.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use attestlog_config::{ClusterDirectory, files};
use attestlog_storage::{RealFileSystem, initialize_store, remove_unused_store};
use attestlog_types::epoch::Member;
use attestlog_types::{Genesis, Role};

/// With `is_replacement` only the marker is written, so the node rejoins from an empty disk.
pub fn initialize_node(
    directory: &ClusterDirectory,
    genesis: &Genesis,
    name: &str,
    is_replacement: bool,
) -> Result<()> {
    let (marker_path, data_directory) =
        (get_marker_path(directory, name), directory.get_data_directory(name)?);
    ensure!(
        !marker_path.try_exists()?,
        "{name} was initialized before ({} exists). After losing its disk, start it with an empty data \
         directory: it catches up from its peers",
        marker_path.display()
    );
    // A crash between these two writes leaves an empty disk, which is safe. The other order is not.
    files::write_file(&marker_path, &format!("{}\n", genesis.get_cluster_id()))?;
    if is_replacement {
        return Ok(());
    }
    let result = initialize_store(Arc::new(RealFileSystem), &data_directory, genesis);
    if result.is_err() {
        // The node cannot have voted yet, so the operator may fix the cause and try again.
        std::fs::remove_file(&marker_path)?;
    }
    result.with_context(|| format!("cannot initialize {}", data_directory.display()))
}

/// Undoes [`initialize_node`] for a cluster whose genesis was never written, if no node has opened the disk.
pub fn remove_unused_first_disk(directory: &ClusterDirectory, name: &str) -> Result<()> {
    let marker_path = get_marker_path(directory, name);
    if marker_path.try_exists()?
        && remove_unused_store(Arc::new(RealFileSystem), &directory.get_data_directory(name)?)?
    {
        std::fs::remove_file(&marker_path)
            .with_context(|| format!("cannot remove {}", marker_path.display()))?;
    }
    Ok(())
}

pub fn is_node_initialized(directory: &ClusterDirectory, name: &str) -> bool {
    get_marker_path(directory, name).exists()
}

pub fn check_node_is_initialized(directory: &ClusterDirectory, node: &Member) -> Result<()> {
    let (name, marker_path) = (&node.name, get_marker_path(directory, &node.name));
    ensure!(
        node.role != Role::Verifier || marker_path.try_exists()?,
        "{name} is not initialized ({} is missing). Run `attestlog init-node`, with --replacement if \
         {name} has ever run on another machine",
        marker_path.display()
    );
    Ok(())
}

fn get_marker_path(directory: &ClusterDirectory, name: &str) -> PathBuf {
    directory.get_node_directory(name).join("initialized")
}
