//! `attestlog archive`: imports and expiry.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use attestlog_archive::{Archive, ArchiveError, ArchiveReader, Location, ObjectLimits, import_log};
use attestlog_config::{ArchiveConfig, ClusterDirectory, load_epoch_chain};
use attestlog_storage::{FileSystem, RealFileSystem};
use attestlog_tools::{LocationArgument, Progress, connect_store, format_time, parse_time_us};
use attestlog_types::Genesis;
use attestlog_types::epoch::EpochChain;
use clap::{ArgGroup, Args, Subcommand};
use serde_json::json;

use crate::output::{print_json, print_line};

#[derive(Subcommand)]
pub enum ArchiveCommand {
    /// Add the blocks of an archive or a backup of release 0.3.0 or earlier, or of a data directory, to an archive.
    Import {
        #[arg(long, value_name = "DIRECTORY")]
        input: PathBuf,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Delete the blocks and snapshots that precede the last snapshot before a time, and that it does not need.
    Expire {
        /// Every block from this time on stays, such as 2020-01-01T00:00:00Z.
        #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
        before: u64,
        /// Delete for good. Without this, the command only says what it would delete.
        #[arg(long)]
        delete: bool,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(Args)]
#[command(group = ArgGroup::new("trust").required(true).args(["dir", "genesis"]))]
pub struct CommonArguments {
    /// A directory or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "LOCATION")]
    archive: LocationArgument,
    /// The cluster directory.
    #[arg(long, value_name = "DIRECTORY")]
    dir: Option<PathBuf>,
    /// The genesis file to verify against.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

impl CommonArguments {
    fn load_epochs(&self) -> Result<EpochChain> {
        match (&self.genesis, &self.dir) {
            (Some(path), _) => load_epoch_chain(path),
            (None, directory) => {
                ClusterDirectory::open(directory.as_ref().context("--dir is required")?)?.load_epoch_chain()
            }
        }
    }
}

/// Returns the `archives` and the `archive_directory` of the node `name`, also if its other settings are invalid.
pub fn list_node_archives(directory: &ClusterDirectory, name: &str) -> Result<Vec<Location>> {
    let resolve_archive = |archive: ArchiveConfig| match archive.location.parse()? {
        Location::Directory(path) => Ok(resolve_links(Location::Directory(directory.get_path().join(path)))),
        bucket => Ok(bucket),
    };
    directory.parse_node_config(name)?.list_archives().into_iter().map(resolve_archive).collect()
}

/// Makes two spellings of one directory equal.
pub fn resolve_links(location: Location) -> Location {
    match location {
        Location::Directory(path) => Location::Directory(path.canonicalize().unwrap_or(path)),
        bucket => bucket,
    }
}

/// Opens the archive at `location`, which may be new or empty.
pub fn create_archive(location: &Location, genesis: &Genesis) -> Result<Archive> {
    if let Location::Directory(path) = location {
        RealFileSystem.create_directory(path).with_context(|| format!("cannot create {location}"))?;
    }
    match (Archive::open_or_create(connect_store(location)?, genesis.get_cluster_id()), location) {
        (Err(ArchiveError::NotEmpty { .. }), Location::Directory(path)) if path.join("manifest").exists() => {
            bail!(
                "{location} already holds a log in the format of a data directory, or of release 0.3.0 or earlier. Choose a new \
             location, to which `attestlog archive import` can add that log"
            )
        }
        (result, _) => Ok(result?),
    }
}

pub fn run_archive_command(command: &ArchiveCommand) -> Result<()> {
    match command {
        ArchiveCommand::Import { input, common } => run_import(input, common),
        ArchiveCommand::Expire { before, delete, common } => run_expiry(*before, *delete, common),
    }
}

fn run_import(input: &std::path::Path, common: &CommonArguments) -> Result<()> {
    let epochs = common.load_epochs()?;
    let archive = create_archive(&common.archive.parse()?, epochs.get_genesis())?;
    let progress = Progress::new("imported", 0, "blocks");
    let result = import_log(&archive, input, &epochs, ObjectLimits::default(), &|count, total| {
        progress.set_counts(count, total)
    });
    drop(progress);
    let summary = result?;
    let list_pairs =
        |ranges: &[RangeInclusive<u64>]| Vec::from_iter(ranges.iter().map(|it| [*it.start(), *it.end()]));
    let (ranges, skipped_ranges) = (list_pairs(&summary.ranges), list_pairs(&summary.skipped_ranges));
    if common.json {
        return print_json(&json!({"ranges": ranges, "skipped_ranges": skipped_ranges}));
    }
    let imported = ranges.iter().map(|[first, last]| format!("imported heights {first} to {last}"));
    let skipped = (skipped_ranges.iter()).map(|[first, last]| {
        format!("skipped heights {first} to {last}, which are damaged, expired or without a certificate")
    });
    imported.chain(skipped).try_for_each(print_line)
}

fn run_expiry(before_us: u64, deletes: bool, common: &CommonArguments) -> Result<()> {
    let (epochs, location) = (common.load_epochs()?, common.archive.parse()?);
    let archive = Archive::open(connect_store(&location)?, epochs.get_genesis().get_cluster_id())?;
    let expiry = ArchiveReader::new(&archive, archive.read_epochs(&epochs)?)?.plan_expiry(before_us)?;
    let deleted_count = match expiry.filter(|_| deletes) {
        Some(expiry) => {
            let progress = Progress::new("deleted", 0, "objects");
            archive.expire_objects(&expiry, |count, total| progress.set_counts(count, total))?
        }
        None => 0,
    };
    if common.json {
        return print_json(&json!({
            "expired_height": expiry.map(|it| it.expired_height),
            "snapshot_height": expiry.map(|it| it.snapshot.height),
            "deleted_object_count": deleted_count,
        }));
    }
    let Some(expiry) = expiry else {
        return print_line(format!(
            "nothing can expire: {location} has no snapshot that is old enough and has earlier blocks"
        ));
    };
    let (height, snapshot_height, time) =
        (expiry.expired_height, expiry.snapshot.height, format_time(expiry.first_timestamp_us));
    print_line(match deletes {
        true => format!(
            "deleted {deleted_count} objects; {location} now begins at height {} ({time})",
            height + 1
        ),
        false => format!(
            "--delete would remove heights 1 to {height} from {location}, which would begin at {time}"
        ),
    })?;
    print_line(format!("A first audit then needs --from height:{snapshot_height}."))?;
    print_line(format!(
        "Before the last archive loses them, run `attestlog accept-loss --heights 1-{height} --force` for every node."
    ))
}
