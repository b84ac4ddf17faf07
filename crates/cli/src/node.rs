//! `attestlog node`.

use std::path::PathBuf;

use anyhow::Result;
use attestlog_config::ClusterDirectory;
use attestlog_types::Role;
use clap::Args;

use crate::runtime::{OBSERVER_PURGE_DELAY, set_purge_delay};
use crate::setup::{check_node_is_initialized, is_node_initialized};

#[derive(Args)]
pub struct NodeArguments {
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// The node's name, such as verifier-0.
    #[arg(long)]
    name: String,
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    let directory = ClusterDirectory::open(&arguments.dir)?;
    let has_joined = is_node_initialized(&directory, &arguments.name);
    let node = attestlog_node::wait_for_member(&directory, &arguments.name, has_joined)?;
    check_node_is_initialized(&directory, &node)?;
    if node.role == Role::Observer {
        set_purge_delay(OBSERVER_PURGE_DELAY);
    }
    attestlog_node::run_node(&directory, &arguments.name)
}
