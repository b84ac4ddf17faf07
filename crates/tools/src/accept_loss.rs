//! `attestlog accept-loss`: records that the operator gives up on blocks that no node holds.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use attestlog_client::Reader;
use attestlog_config::ClusterDirectory;
use attestlog_types::holdings::has_overlap;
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
    /// Do not ask the nodes whether the blocks are final and lost. Use it if a node is gone for good, or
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
    if !arguments.force {
        let check = async { check_loss(&Reader::from_directory(&directory)?, &arguments.heights).await };
        check.await.context("the loss was not accepted (--force skips this check)")?;
    }
    nodes.iter().try_for_each(|name| directory.add_accepted_loss(name, arguments.heights.clone()))?;
    let (first_height, last_height) = arguments.heights.clone().into_inner();
    arguments.output.print_report(&AcceptedLoss { first_height, last_height, nodes })
}

async fn check_loss(reader: &Reader, heights: &RangeInclusive<u64>) -> Result<()> {
    let (holdings, committee) = (read_all_holdings(reader).await, reader.get_committee());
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
            "the archive of {name} holds blocks of heights {first_height} to {last_height}"
        );
    }
    let final_height = holdings.values().map(|stated| stated.durable_height).max().unwrap_or(0);
    ensure!(*last_height <= final_height, "height {last_height} is above the final height {final_height}");
    Ok(())
}
