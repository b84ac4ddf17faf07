//! `attestlog compare`: checks that every node holds the same chain and state, and that no block is at risk.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use attestlog_catchup::{RangeAtRisk, Shortage, describe_ranges_at_risk, list_ranges_at_risk};
use attestlog_client::Reader;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Hash, Header, NodeIndex};
use clap::Args;
use futures_util::future::join_all;
use serde::Serialize;

use crate::connection::ClusterArguments;
use crate::holdings::read_all_holdings;
use crate::output::OutputArguments;

/// A node whose final block is this much older than the newest still counts as holding the blocks between.
const MAX_LAG_US: u64 = 5_000_000;

#[derive(Args, Debug)]
pub struct CompareArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The height to compare [default: the highest that any node proves final].
    #[arg(long)]
    height: Option<u64>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct NodeReport {
    name: String,
    chain_head: Option<Hash>,
    state_root: Option<Hash>,
    /// Why the node has no certified header at the height.
    problem: Option<String>,
}

#[derive(Serialize)]
struct RangeReport {
    first_height: u64,
    last_height: u64,
    problem: String,
}

#[derive(Serialize)]
struct Comparison {
    /// Whether every node proved the same header, and a majority of the stake holds each block below it that it
    /// has not pruned.
    identical: bool,
    /// Whether `ranges_at_risk` is empty.
    history_safe: bool,
    height: u64,
    nodes: Vec<NodeReport>,
    ranges_at_risk: Vec<RangeReport>,
}

pub async fn run_compare(arguments: &CompareArguments) -> Result<()> {
    // It must describe a cluster without a quorum too, and it fails unless every node answers.
    let reader = arguments.cluster.create_reader()?.with_min_height(0);
    let committee = reader.search_epochs().await.get_latest().clone();
    let height = match arguments.height {
        Some(height) => height,
        None => match reader.read_latest_finality().await {
            Ok(proof) => proof.header.height,
            // A lost range can be why no node is ready.
            Err(error) => match describe_ranges_at_risk(&find_ranges_at_risk(&reader, u64::MAX).await) {
                Some(description) => bail!("{error}; {description}"),
                None => bail!(error),
            },
        },
    };
    let nodes = join_all(committee.get_nodes().map(|node| inspect_node(&reader, node, height))).await;
    let chain_heads: BTreeSet<_> = nodes.iter().filter_map(|node| node.chain_head).collect();
    let failed_names: Vec<_> =
        nodes.iter().filter(|node| node.problem.is_some()).map(|node| node.name.clone()).collect();
    let mut ranges = find_ranges_at_risk(&reader, height).await;
    let epoch = reader.get_committee().epoch;
    ensure!(epoch == committee.epoch, "epoch {epoch} began during the comparison; run it again");
    let create_report = |range: &RangeAtRisk| {
        let (first_height, last_height) = range.heights.clone().into_inner();
        RangeReport { first_height, last_height, problem: range.to_string() }
    };
    let (history_safe, ranges_at_risk) = (ranges.is_empty(), ranges.iter().map(create_report).collect());
    // A single keeper of the pruned blocks is a choice of the configuration, and no difference between nodes.
    ranges.retain(|range| range.shortage != Shortage::SingleCopy);
    let identical = chain_heads.len() == 1 && failed_names.is_empty() && ranges.is_empty();
    arguments.output.print_report(&Comparison { identical, history_safe, height, nodes, ranges_at_risk })?;
    ensure!(chain_heads.len() <= 1, "nodes hold {} different blocks at height {height}", chain_heads.len());
    let missing_headers = (!failed_names.is_empty())
        .then(|| format!("no certified header at height {height} from {}", failed_names.join(", ")));
    let causes: Vec<_> = missing_headers.into_iter().chain(describe_ranges_at_risk(&ranges)).collect();
    ensure!(identical, "{}", causes.join("; "));
    Ok(())
}

/// Checks up to `max_height`, or up to the highest height that a node has synced if that is lower.
async fn find_ranges_at_risk(reader: &Reader, max_height: u64) -> Vec<RangeAtRisk> {
    let holdings = read_all_holdings(reader).await;
    let last_height =
        holdings.values().map(|stated| stated.durable_height).max().unwrap_or(0).min(max_height);
    // The earliest among the nodes at that height, so that a false timestamp cannot make the others lag.
    let leading = holdings.values().filter(|stated| stated.durable_height >= last_height);
    let timestamp_us = leading.map(|stated| stated.final_timestamp_us).min().unwrap_or(0);
    list_ranges_at_risk(
        &reader.get_committee(),
        holdings,
        None,
        last_height,
        timestamp_us.saturating_sub(MAX_LAG_US),
    )
}

async fn inspect_node(reader: &Reader, node: NodeIndex, height: u64) -> NodeReport {
    let name = reader.get_node_name(node);
    match read_header(reader, node, height).await {
        Ok(header) => NodeReport {
            name,
            chain_head: Some(header.compute_hash()),
            state_root: Some(header.state_root),
            problem: None,
        },
        Err(error) => {
            NodeReport { name, chain_head: None, state_root: None, problem: Some(format!("{error:#}")) }
        }
    }
}

/// A node that lags gets the few seconds of `min_height` to reach `height`.
async fn read_header(reader: &Reader, node: NodeIndex, height: u64) -> Result<Header> {
    let query = Query::Finality(BlockSelector::Height(height));
    let Answer::Finality(proof) = reader.with_min_height(height).query_node(node, query).await?.answer else {
        bail!("the answer does not match the query");
    };
    ensure!(proof.header.height == height, "the answer is for height {}", proof.header.height);
    reader.get_epochs().verify_linked_finality(&proof).context("the proof of finality is invalid")?;
    Ok(proof.header)
}
