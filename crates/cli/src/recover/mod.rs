//! `attestlog recover`: lets a verifier that lost its vote record vote again without a handshake quorum.

mod peers;
mod sources;
mod survey;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_consensus::{create_recovery_records, is_unsigned_amnesiac};
use attestlog_node::{create_storage_config, read_cluster_time_us, remove_contradicted_epochs};
use attestlog_storage::{RealFileSystem, open_store};
use attestlog_types::record::Record;
use attestlog_types::{Role, get_view_epoch};
use clap::Args;
use serde_json::json;

use crate::output::{print_json, print_line};
use sources::{Sources, collect_epochs};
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
    /// Do not consult these nodes or their archives, and give up the blocks that only they hold. Every node that
    /// neither answers nor has a readable data directory on this machine must be named.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    without: Vec<String>,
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
    let mut epochs = collect_epochs(&directory, name, &arguments.without)?;
    ensure!(
        directory.find_member(&epochs, name).is_ok_and(|it| it.role == Role::Verifier),
        "the cluster has no verifier named {name:?}; other roles need no recovery"
    );
    // A verifier of another machine must not get a data directory here.
    directory.load_node_key(name)?;
    // The first opening after a restore decides by the node's retention which blocks to backfill.
    let (path, config) =
        (directory.get_data_directory(name)?, create_storage_config(&directory.load_node_config(name)?));
    let config = config.with_watermark_in(&directory.get_node_directory(name), is_unsigned_amnesiac);
    let mut store = open_store(Arc::new(RealFileSystem), &path, epochs.get_genesis().clone(), config)
        .with_context(|| format!("cannot open the data directory of {name}, which must be stopped"))?;

    remove_contradicted_epochs(&mut epochs, &store.reader);
    let sources = Sources::new(&directory, epochs, &store.recovered.final_header, name, &arguments.without)?;
    let membership = &sources.membership;
    let mut survey = Survey::collect(&directory, &sources, &store.recovered)?;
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

    survey.check_all_consulted()?;
    survey.check_single_log()?;
    let lock = survey.select_lock()?;
    let (height, holder) =
        lock.as_ref().map_or((0, name), |lock| (lock.certificate.vote.height, &lock.holder));
    survey.check_executable(&directory)?;
    survey.check_no_block_above(height)?;
    let unreachable_nodes = &sources.excluded_names;
    let plan = format!("after view {last_view} ({basis}), from height {height} (held by {holder})");
    let unreachable = match &unreachable_nodes[..] {
        [] => "Every node was consulted".to_owned(),
        names => format!("These nodes were not consulted: {}", names.join(", ")),
    };
    ensure!(
        arguments.accept_risk,
        "{name} would vote again {plan}. Any confirmed block above that height would be replaced. {unreachable}. \
         Repeat this command with --accept-risk"
    );
    // A node that missed the recovery can then tell its replaced blocks, even after all others have pruned those heights.
    let cluster_time_us = read_cluster_time_us(&directory.get_node_directory(name)).unwrap_or(0);
    let now_us = cluster_time_us.max(UNIX_EPOCH.elapsed()?.as_micros() as u64);
    store.maintenance.record_recovery(survey.find_kept_timestamp_us(lock.as_ref()), now_us)?;
    let proofs = membership.epochs.get_proofs(store.reader.get_epochs().get_latest().epoch);
    let blocks = lock.iter().flat_map(|lock| &lock.blocks).cloned().map(Record::Block);
    let certificate = lock.as_ref().map(|lock| &lock.certificate);
    let safety_records = create_recovery_records(&store.recovered.safety, last_view, certificate);
    let records = blocks.chain(proofs.iter().cloned().map(Record::Epoch)).chain(safety_records);
    store.writer.append(&records.collect::<Vec<_>>())?;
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
    print_line(format!("{name} will vote {plan}. {unreachable}. Start {name} now"))
}
