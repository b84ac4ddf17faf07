//! `attestlog recover`: lets a verifier that lost its vote record vote again without a handshake quorum.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attestlog_client::Reader;
use attestlog_config::ClusterDirectory;
use attestlog_consensus::create_recovery_records;
use attestlog_storage::{RealFileSystem, StorageConfig, open_store};
use attestlog_types::Genesis;
use attestlog_types::wire::NodeStatus;
use clap::Args;
use serde_json::json;
use tokio::task::JoinSet;

use crate::output::{print_json, print_line};

/// Covers views that the verifier entered and no reachable node has heard of.
const VIEW_MARGIN: u64 = 10;
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct RecoverArguments {
    /// The verifier, which must be stopped. Its data directory must be on this machine.
    name: String,
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// The highest view in which the verifier can have signed. Every view up to it is skipped, at about 50 ms
    /// each [default: the highest view that a running node reports, plus 10]
    #[arg(long, value_name = "VIEW")]
    last_view: Option<u64>,
    /// Accept that a confirmed block can be replaced if no reachable node holds its certificate. Without this,
    /// the command only says what it would do.
    #[arg(long)]
    accept_risk: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run_recover(arguments: &RecoverArguments) -> Result<()> {
    let (directory, name) = (ClusterDirectory::open(&arguments.dir)?, &arguments.name);
    let genesis = directory.load_genesis()?;
    let is_verifier = genesis.find_node(name).is_some_and(|node| genesis.is_verifier(node));
    ensure!(is_verifier, "the genesis has no verifier named {name:?}; other roles need no recovery");
    let path = directory.get_data_directory(name)?;
    let mut store = open_store(Arc::new(RealFileSystem), &path, genesis.clone(), StorageConfig::default())
        .with_context(|| format!("cannot open the data directory of {name}, which must be stopped"))?;

    let stored_view =
        store.recovered.final_certificate.as_ref().map_or(0, |certificate| certificate.vote.view);
    let (last_view, basis) = match arguments.last_view {
        Some(view) => (view, "from --last-view".to_owned()),
        None => {
            let status = find_highest_status(&directory, &genesis)?;
            let last_view = status.view.max(stored_view).saturating_add(VIEW_MARGIN);
            (last_view, format!("{} reports view {}", status.name, status.view))
        }
    };
    ensure!(
        last_view >= stored_view,
        "--last-view is {last_view}, but the log of {name} reaches view {stored_view}"
    );
    ensure!(
        arguments.accept_risk,
        "{name} would vote again after view {last_view} ({basis}). Its locks are lost, so a confirmed block can be \
         replaced if no reachable node holds its certificate. Start every node that still has its disk, then \
         repeat this command with --accept-risk"
    );
    store.writer.append(&create_recovery_records(&store.recovered.safety, last_view))?;
    store.writer.sync()?;
    if arguments.json {
        return print_json(&json!({ "name": name, "last_view": last_view }));
    }
    print_line(format!("{name} will vote after view {last_view} ({basis}); start it now"))
}

/// Returns the status with the highest view.
fn find_highest_status(directory: &ClusterDirectory, genesis: &Genesis) -> Result<NodeStatus> {
    let statuses = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let reader = Reader::from_directory(directory)?.with_timeout(STATUS_TIMEOUT);
        let read_status = |node| {
            let reader = reader.clone();
            async move { reader.read_status(node).await.ok() }
        };
        anyhow::Ok(genesis.get_nodes().map(read_status).collect::<JoinSet<_>>().join_all().await)
    });
    let statuses = statuses.context("cannot ask the nodes for their views; pass --last-view")?;
    let highest = statuses.into_iter().flatten().max_by_key(|status| status.view);
    highest.context("no node is reachable; start the nodes that still have their disks, or pass --last-view")
}
