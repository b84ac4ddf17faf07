//! `attestlog backup` and `attestlog restore`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use attestlog_api::scheduling::lower_thread_priority;
use attestlog_archive::{ArchiveError, ArchiveReader, Location, ObjectLimits, restore_log, write_backup};
use attestlog_config::{ClusterDirectory, load_epoch_chain};
use attestlog_consensus::Core;
use attestlog_node::{merge_chains, update_epoch_file};
use attestlog_storage::{
    BackupSummary, Completeness, RealFileSystem, RestoredLog, StorageError, copy_log, open_archive,
    read_recovered_state, read_stored_epochs, truncate_links,
};
use attestlog_tools::{LocalLogs, LocationArgument, LogFormat, Progress};
use attestlog_types::epoch::EpochChain;
use clap::Args;
use serde_json::json;

use crate::archive::{create_archive, list_node_archives, resolve_links};
use crate::output::{print_json, print_line};

#[derive(Args)]
pub struct BackupArguments {
    #[command(flatten)]
    node: NodeSelection,
    /// A directory or s3://BUCKET/PREFIX that is new, empty, or has an earlier backup.
    #[arg(long, value_name = "LOCATION")]
    output: LocationArgument,
}

#[derive(Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    node: NodeSelection,
    /// A backup of any node of this cluster, or an archive: a directory or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "LOCATION")]
    input: LocationArgument,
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

/// `advice` says what to do about an incomplete source.
fn explain_error(error: ArchiveError, advice: &str) -> anyhow::Error {
    match error {
        ArchiveError::Source(error @ StorageError::Incomplete { .. }) => {
            anyhow!("{error}. {advice}; if no whole log exists, pass --allow-gaps")
        }
        ArchiveError::Source(error) => error.into(),
        error => error.into(),
    }
}

impl NodeSelection {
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
    let (genesis, location) = (directory.load_genesis()?, output.parse()?);
    // The node on this machine goes first. The threads that start later inherit this.
    lower_thread_priority();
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
    let (archive, progress) = (create_archive(&location, &genesis)?, Progress::new("backed up", 0, "blocks"));
    let summary = write_backup(
        &archive,
        (Arc::new(RealFileSystem), &source),
        &directory.load_valid_epochs()?.0,
        completeness,
        ObjectLimits::default(),
        &|count, total| progress.set_counts(count, total),
    );
    drop(progress);
    node.print_summary("backed up", summary.map_err(|error| explain_error(error, advice))?, staleness)
}

pub fn run_restore(arguments @ RestoreArguments { node, input, .. }: &RestoreArguments) -> Result<()> {
    let (directory, location) = (ClusterDirectory::open(&node.dir)?, input.parse()?);
    let ((known, _), destination) = (directory.load_valid_epochs()?, node.get_data_directory()?);
    let (genesis, file_system) = (known.get_genesis(), Arc::new(RealFileSystem));
    let check_epochs =
        |stored: &EpochChain| check_restored_epochs(&directory, &node.name, &known, stored, &location);
    let result = match LogFormat::detect(&location, genesis.get_cluster_id(), node.allow_gaps)? {
        LogFormat::Segments(path) => {
            check_epochs(&read_stored_epochs(&path, genesis.clone()))?;
            let completeness = arguments.select_completeness(path.join("snapshots").is_dir());
            copy_log(file_system, &path, &destination, &known, completeness).map_err(Into::into)
        }
        LogFormat::Objects(archive) => {
            let reader = ArchiveReader::open(&archive, &known)?;
            check_epochs(&truncate_links(
                reader.get_epochs().clone(),
                *reader.read_expected_heights()?.end(),
            ))?;
            let log = RestoredLog::lock(file_system, &destination, genesis.clone())?;
            let completeness = arguments.select_completeness(!reader.list_snapshots()?.is_empty());
            // The node reads the earlier blocks from its archives.
            let is_own =
                list_node_archives(&directory, &node.name)?.contains(&resolve_links(location.clone()));
            let retention = directory.parse_node_config(&node.name)?.retention.filter(|_| is_own);
            let progress = Progress::new("restored", 0, "blocks");
            restore_log(&reader, log, completeness, retention, &|count, total| {
                progress.set_counts(count, total)
            })
        }
    };
    let summary =
        result.map_err(|error| explain_error(error, "Nothing was copied. Restore another backup"))?;
    // The gateway and the tools need the proofs to find the nodes that joined after the genesis.
    update_epoch_file(&directory, &node.name)?;
    node.print_summary("restored", summary, None)
}

impl RestoreArguments {
    fn select_completeness(&self, has_snapshots: bool) -> Completeness<'static> {
        match (self.last_height, self.node.allow_gaps, has_snapshots) {
            (Some(height), ..) => Completeness::UpTo(height),
            (None, false, _) => Completeness::Whole,
            // Such an input supplies its newest blocks to nodes that have a state.
            (None, true, false) => Completeness::AllowGaps,
            (None, true, true) => Completeness::Executable,
        }
    }
}

fn check_restored_epochs(
    directory: &ClusterDirectory,
    name: &str,
    known: &EpochChain,
    stored: &EpochChain,
    location: &Location,
) -> Result<()> {
    let epochs = merge_chains(known, stored).with_context(|| {
        format!(
            "the epochs of {location} contradict epochs.bin or checkpoint, so one of them is of a log that a restore has replaced"
        )
    })?;
    // A mistyped name must not create a data directory. A node that joined after the backup is known by its key.
    if !directory.get_node_key_path(name).exists() {
        directory.find_member(&epochs, name)?;
    }
    Ok(())
}
