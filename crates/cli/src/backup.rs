//! `attestlog backup` and `attestlog restore`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use attestlog_config::{ClusterDirectory, load_epoch_chain};
use attestlog_consensus::Core;
use attestlog_node::{merge_chains, update_epoch_file};
use attestlog_storage::{
    BackupSummary, Completeness, RealFileSystem, StorageError, copy_log, open_archive, read_recovered_state,
    read_stored_epochs,
};
use attestlog_tools::LocalLogs;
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
    /// End the log at the last certified block up to this height, which `attestlog recover` names if no node can
    /// execute the later blocks. Those are kept as .damaged files.
    #[arg(long, value_name = "HEIGHT", requires = "allow_gaps")]
    last_height: Option<u64>,
}

#[derive(Args)]
struct NodeSelection {
    /// The node, such as verifier-0. Its data directory must be on this machine.
    name: String,
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// Copy a log that lacks blocks, or may lack the newest. Only if no node or backup has a whole one.
    #[arg(long)]
    allow_gaps: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

impl NodeSelection {
    /// `advice` says what to do about an incomplete `source`.
    fn copy_log(
        &self,
        source: &Path,
        destination: &Path,
        completeness: Completeness,
        advice: &str,
    ) -> Result<BackupSummary> {
        let (epochs, _) = ClusterDirectory::open(&self.dir)?.load_valid_epochs()?;
        match copy_log(Arc::new(RealFileSystem), source, destination, &epochs, completeness) {
            Err(error @ StorageError::Incomplete { .. }) => {
                bail!("{error}. Nothing was copied. {advice}; if no whole log exists, pass --allow-gaps")
            }
            result => Ok(result?),
        }
    }

    fn get_data_directory(&self) -> Result<PathBuf> {
        ClusterDirectory::open(&self.dir)?.get_data_directory(&self.name)
    }

    /// `staleness` says why the copy may lack the newest entries.
    fn print_summary(&self, verb: &str, summary: BackupSummary, staleness: Option<String>) -> Result<()> {
        let BackupSummary {
            first_height,
            final_height,
            snapshot_height,
            missing_ranges,
            has_state,
            source_height,
        } = summary;
        let missing_ranges: Vec<_> =
            missing_ranges.iter().map(|range| [*range.start(), *range.end()]).collect();
        if self.json {
            return print_json(&json!({
                "first_height": first_height,
                "height": final_height,
                "snapshot_height": snapshot_height,
                "missing_ranges": missing_ranges,
                "has_state": has_state,
                "source_height": source_height.unwrap_or(final_height),
                "may_lack_final_entries": staleness.is_some(),
            }));
        }
        let snapshot =
            snapshot_height.map_or("no snapshot".into(), |height| format!("the snapshot of height {height}"));
        print_line(format!("{verb} {} up to height {final_height}, with {snapshot}", self.name))?;
        if first_height > 1 {
            print_line(format!("retention had pruned the heights below {first_height}"))?;
        }
        let gaps =
            missing_ranges.iter().map(|[first, last]| format!("heights {first} to {last} are missing"));
        let truncation = source_height.map(|height| {
            format!("the source ends at height {height}, but no node can execute its blocks above height {final_height}")
        });
        let statelessness = (!has_state).then(|| {
            "no node can load a state from this copy alone, so another node must have a state or a whole backup".into()
        });
        gaps.chain(truncation).chain(statelessness).chain(staleness).try_for_each(print_line)
    }
}

pub fn run_backup(BackupArguments { node, output }: &BackupArguments) -> Result<()> {
    let advice = "Wait until the node has caught up and backfilled, or back up another node";
    let (directory, source) = (ClusterDirectory::open(&node.dir)?, node.get_data_directory()?);
    let genesis = directory.load_genesis()?;
    // A node that replays has no gap, and lacks the newest blocks.
    ensure!(
        node.allow_gaps || !Core::is_stored_gate_closed(&read_recovered_state(&source, genesis.clone())?),
        "{} has not caught up since its disk was emptied, restored or damaged. Nothing was copied. {advice}; \
         if no whole log exists, pass --allow-gaps",
        node.name
    );
    let check_freshness = || {
        let epochs = load_epoch_chain(&directory.get_genesis_path())?;
        let time_us = attestlog_node::read_cluster_time_us(&directory.get_node_directory(&node.name)).ok();
        (LocalLogs { directory: &directory, epochs: &epochs }).wait_for_final_entries(&source, time_us)
    };
    let staleness =
        check_freshness().err().map(|cause| format!("{} may lack final entries: {cause:#}", node.name));
    if let Some(staleness) = staleness.as_ref().filter(|_| !node.allow_gaps) {
        bail!("{staleness}. Nothing was copied. {advice}; --allow-gaps copies what it has");
    }
    let find_common_height = |height, timestamp_us| {
        let log = open_archive(&source, genesis.clone());
        log.and_then(|log| log.find_last_common_height(height, timestamp_us)).unwrap_or(height)
    };
    let losses = directory.load_accepted_losses(&node.name, find_common_height)?;
    let completeness = match (node.allow_gaps, &losses[..]) {
        (true, _) => Completeness::AllowGaps,
        (false, []) => Completeness::Whole,
        (false, losses) => Completeness::ExceptLosses(losses),
    };
    node.print_summary("backed up", node.copy_log(&source, output, completeness, advice)?, staleness)
}

pub fn run_restore(RestoreArguments { node, input, last_height }: &RestoreArguments) -> Result<()> {
    let directory = ClusterDirectory::open(&node.dir)?;
    let (known, _) = directory.load_valid_epochs()?;
    let epochs = merge_chains(&known, &read_stored_epochs(input, known.get_genesis().clone())).with_context(|| {
        format!(
            "the epochs of {} contradict epochs.bin or checkpoint, so one of them is of a log that a restore has replaced",
            input.display()
        )
    })?;
    // A mistyped name must not create a data directory. A node that joined after the backup is known by its key.
    if !directory.get_node_key_path(&node.name).exists() {
        directory.find_member(&epochs, &node.name)?;
    }
    // An archive has no snapshots. It supplies its newest blocks to nodes that have a state.
    let completeness = match (node.allow_gaps, input.join("snapshots").is_dir()) {
        (false, _) => Completeness::Whole,
        (true, false) => Completeness::AllowGaps,
        (true, true) => Completeness::Executable,
    };
    let completeness = last_height.map_or(completeness, Completeness::UpTo);
    let summary =
        node.copy_log(input, &node.get_data_directory()?, completeness, "Restore another backup")?;
    // The gateway and the tools need the proofs to find the nodes that joined after the genesis.
    update_epoch_file(&directory, &node.name)?;
    node.print_summary("restored", summary, None)
}
