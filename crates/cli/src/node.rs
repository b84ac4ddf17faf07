//! `attestlog node`.

use std::path::PathBuf;

use anyhow::Result;
use attestlog_config::ClusterDirectory;
use clap::Args;

use crate::setup::{check_node_is_initialized, find_node};

#[derive(Args)]
pub struct NodeArguments {
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// The node's name in the genesis, such as verifier-0.
    #[arg(long)]
    name: String,
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    let directory = ClusterDirectory::open(&arguments.dir)?;
    let genesis = directory.load_genesis()?;
    check_node_is_initialized(&directory, find_node(&genesis, &arguments.name)?)?;
    attestlog_node::run_node(&directory, &arguments.name)
}
