//! `attestlog backup` and `attestlog restore`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use attestlog_config::ClusterDirectory;
use attestlog_storage::{BackupSummary, RealFileSystem, create_backup, restore_backup};
use attestlog_types::Genesis;
use clap::Args;
use serde_json::json;

use crate::output::{print_json, print_line};

#[derive(Args)]
pub struct BackupArguments {
    #[command(flatten)]
    node: NodeSelection,
    /// An empty or new directory that receives the backup.
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
}

#[derive(Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    node: NodeSelection,
    /// A backup of any node of this cluster.
    #[arg(long, value_name = "DIRECTORY")]
    input: PathBuf,
}

#[derive(Args)]
struct NodeSelection {
    /// The node, such as verifier-0. Its data directory must be on this machine.
    name: String,
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

impl NodeSelection {
    fn locate_data(&self) -> Result<(PathBuf, Arc<Genesis>)> {
        let directory = ClusterDirectory::open(&self.dir)?;
        Ok((directory.get_data_directory(&self.name)?, directory.load_genesis()?))
    }

    fn print_summary(&self, verb: &str, summary: BackupSummary) -> Result<()> {
        let BackupSummary { final_height, snapshot_height } = summary;
        if self.json {
            return print_json(&json!({ "height": final_height, "snapshot_height": snapshot_height }));
        }
        let snapshot =
            snapshot_height.map_or("no snapshot".into(), |height| format!("the snapshot of height {height}"));
        print_line(format!("{verb} {} up to height {final_height}, with {snapshot}", self.name))
    }
}

pub fn run_backup(arguments: &BackupArguments) -> Result<()> {
    let (data_directory, genesis) = arguments.node.locate_data()?;
    let summary = create_backup(Arc::new(RealFileSystem), &data_directory, &arguments.output, genesis)?;
    arguments.node.print_summary("backed up", summary)
}

pub fn run_restore(arguments: &RestoreArguments) -> Result<()> {
    let (data_directory, genesis) = arguments.node.locate_data()?;
    let summary = restore_backup(Arc::new(RealFileSystem), &arguments.input, &data_directory, genesis)?;
    arguments.node.print_summary("restored", summary)
}
