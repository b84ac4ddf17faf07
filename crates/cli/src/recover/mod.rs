//! `attestlog recover`: lets a verifier that lost its vote record vote again without a handshake quorum.

mod peers;
mod survey;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_consensus::create_recovery_records;
use attestlog_node::{ProofFetch, load_membership};
use attestlog_storage::{RealFileSystem, StorageConfig, open_store};
use attestlog_types::record::Record;
use attestlog_types::{Role, get_view_epoch};
use clap::Args;
use serde_json::json;

use crate::output::{print_json, print_line};
use survey::Survey;

/// Covers views that the verifier entered and no reachable node has heard of.
const VIEW_MARGIN: u64 = 10;

#[derive(Args)]
pub struct RecoverArguments {
    /// The verifier, which must be stopped. Its data directory must be on this machine.
    name: String,
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// The highest view in which the verifier can have signed. Every view up to it is skipped, at about 50 ms
    /// each [default: the highest view that a node proves, plus 10]
    #[arg(long, value_name = "VIEW")]
    last_view: Option<u64>,
    /// Accept that a confirmed block can be replaced if none of the nodes that answer holds it. Without this,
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
    ensure!(
        directory.find_member(&directory.load_epoch_chain()?, name).is_ok_and(|it| it.role == Role::Verifier),
        "the cluster has no verifier named {name:?}; other roles need no recovery"
    );
    let path = directory.get_data_directory(name)?;
    let mut store = open_store(Arc::new(RealFileSystem), &path, genesis.clone(), StorageConfig::default())
        .with_context(|| format!("cannot open the data directory of {name}, which must be stopped"))?;

    let membership =
        load_membership(&directory, name, (&store.reader, &mut store.writer), ProofFetch::Always)?;
    let mut survey = Survey::collect(&directory, &membership, &store.recovered)?;
    ensure!(
        survey.has_running_node() || arguments.last_view.is_some(),
        "no node is reachable; start the nodes that still have their disks, or pass --last-view"
    );
    let (view_holder, view) = survey.get_highest_view();
    let (last_view, basis) = match arguments.last_view {
        Some(last_view) => (last_view, "from --last-view".to_owned()),
        None => (view.saturating_add(VIEW_MARGIN), format!("{view_holder} proves view {view}")),
    };
    ensure!(
        last_view >= view,
        "--last-view is {last_view}, but the log of {view_holder} reaches view {view}"
    );

    let epoch = membership.committee.epoch;
    ensure!(
        get_view_epoch(last_view.saturating_add(VIEW_MARGIN)) == epoch,
        "--last-view is {last_view}, which leaves no view of epoch {epoch}"
    );

    let lock = survey.select_lock()?;
    let (height, holder) =
        lock.as_ref().map_or((0, name), |lock| (lock.certificate.vote.height, &lock.holder));
    let unreachable_nodes = survey.list_unreachable_nodes();
    let plan = format!("after view {last_view} ({basis}), from height {height} (held by {holder})");
    let unreachable = match &unreachable_nodes[..] {
        [] => "Every node was consulted".to_owned(),
        names => format!("These nodes were not consulted: {}", names.join(", ")),
    };
    ensure!(
        arguments.accept_risk,
        "{name} would vote again {plan}. Any confirmed block above that height would be replaced. {unreachable}. \
         Start every node that still has its disk, then repeat this command with --accept-risk"
    );
    let blocks = lock.iter().flat_map(|lock| &lock.blocks).cloned().map(Record::Block);
    let certificate = lock.as_ref().map(|lock| &lock.certificate);
    let safety_records = create_recovery_records(&store.recovered.safety, last_view, certificate);
    store.writer.append(&blocks.chain(safety_records).collect::<Vec<_>>())?;
    store.writer.sync()?;
    if arguments.json {
        return print_json(&json!({
            "name": name,
            "last_view": last_view,
            "height": height,
            "holder": holder,
            "unreachable_nodes": unreachable_nodes,
        }));
    }
    print_line(format!("{name} will vote {plan}. {unreachable}. Start it now"))
}
