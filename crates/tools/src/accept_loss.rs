//! `attestlog accept-loss`: records that the operator gives up on blocks that no node or archive holds.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use attestlog_client::Reader;
use attestlog_config::ClusterDirectory;
use attestlog_types::NodeIndex;
use attestlog_types::holdings::{Holdings, has_overlap};
use clap::Args;
use serde::Serialize;

use crate::holdings::read_all_holdings;
use crate::output::OutputArguments;

#[derive(Args, Debug)]
pub struct AcceptLossArguments {
    /// The cluster directory.
    #[arg(long, value_name = "DIRECTORY")]
    dir: PathBuf,
    /// The lost heights, as the nodes' `problem` names them.
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_heights)]
    heights: RangeInclusive<u64>,
    /// A node that accepts the loss. May be repeated [default: every node whose key is in --dir].
    #[arg(long = "node", value_name = "NAME")]
    nodes: Vec<String>,
    /// Do not check that the blocks are final and lost. Use it if a node is gone for good, or
    /// reports blocks that it does not deliver.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct AcceptedLoss {
    first_height: u64,
    last_height: u64,
    nodes: Vec<String>,
}

fn parse_heights(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    // The height must fit in a TOML integer.
    let parse_height =
        |text: &str| text.trim().parse::<i64>().ok().and_then(|height| u64::try_from(height).ok());
    let heights =
        parse_height(first).zip(parse_height(last)).filter(|(first, last)| (1..=*last).contains(first));
    heights
        .map(|(first, last)| first..=last)
        .context("expected FIRST-LAST with 1 <= FIRST <= LAST, such as 1-5000")
}

pub async fn run_accept_loss(arguments: &AcceptLossArguments) -> Result<()> {
    let directory = ClusterDirectory::open(&arguments.dir)?;
    let committee = directory.load_epoch_chain()?.get_latest().clone();
    let is_local =
        |name: &String| committee.find_node(name).is_some() && directory.get_node_key_path(name).exists();
    let mut nodes = arguments.nodes.clone();
    if nodes.is_empty() {
        nodes = committee.iter_members().map(|(_, node)| node.name.clone()).filter(is_local).collect();
    }
    let path = directory.get_path().display();
    ensure!(!nodes.is_empty(), "{path} holds no node's key; run this command on each node's machine");
    for name in &nodes {
        ensure!(is_local(name), "{path} holds no key of a node named {name:?}");
    }
    let reader = Reader::from_directory(&directory);
    let holdings = match &reader {
        Ok(reader) => read_all_holdings(reader).await,
        Err(_) => BTreeMap::new(),
    };
    if !arguments.force {
        let reader = reader
            .context("cannot ask the nodes; that needs a token with the scope `read` in client/token")?;
        check_loss(&reader, &holdings, &arguments.heights)
            .context("the loss was not accepted (--force skips this check)")?;
    }
    let timestamp_us = find_final_timestamp_us(&holdings, *arguments.heights.end())?;
    nodes
        .iter()
        .try_for_each(|name| directory.add_accepted_loss(name, arguments.heights.clone(), timestamp_us))?;
    let (first_height, last_height) = arguments.heights.clone().into_inner();
    arguments.output.print_report(&AcceptedLoss { first_height, last_height, nodes })
}

/// Returns the median time of the nodes that have reached `last_height`, or without any, this machine's time.
fn find_final_timestamp_us(holdings: &BTreeMap<NodeIndex, Holdings>, last_height: u64) -> Result<u64> {
    let reaching = holdings.values().filter(|stated| stated.durable_height >= last_height);
    let mut timestamps_us: Vec<_> = reaching.map(|stated| stated.final_timestamp_us).collect();
    timestamps_us.sort_unstable();
    let now_us = UNIX_EPOCH.elapsed()?.as_micros() as u64;
    Ok(timestamps_us.get(timestamps_us.len() / 2).copied().unwrap_or(now_us))
}

fn check_loss(
    reader: &Reader,
    holdings: &BTreeMap<NodeIndex, Holdings>,
    heights: &RangeInclusive<u64>,
) -> Result<()> {
    let committee = reader.get_committee();
    let (first_height, last_height) = (heights.start(), heights.end());
    for node in committee.get_nodes() {
        let name = &committee.get_node(node).name;
        let stated = holdings
            .get(&node)
            .with_context(|| format!("{name} does not answer, and may hold the blocks"))?;
        ensure!(
            !has_overlap(&stated.held_ranges, heights),
            "{name} holds blocks of heights {first_height} to {last_height}"
        );
        ensure!(
            !has_overlap(&stated.archived_ranges, heights),
            "an archive of {name} holds blocks of heights {first_height} to {last_height}"
        );
        ensure!(
            !stated.has_unlisted_archive,
            "{name} cannot list one of its archives, which may hold the blocks"
        );
    }
    let final_height = holdings.values().map(|stated| stated.durable_height).max().unwrap_or(0);
    ensure!(*last_height <= final_height, "height {last_height} is above the final height {final_height}");
    Ok(())
}
