//! `attestlog compare`: checks that every node holds the same chain and state.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use attestlog_client::Reader;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Hash, Header, NodeIndex};
use clap::Args;
use futures_util::future::join_all;
use serde::Serialize;

use crate::connection::ClusterArguments;
use crate::output::OutputArguments;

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
struct Comparison {
    /// Whether every node proved the same header.
    identical: bool,
    height: u64,
    nodes: Vec<NodeReport>,
}

pub async fn run_compare(arguments: &CompareArguments) -> Result<()> {
    // It must describe a cluster without a quorum too, and it fails unless every node answers.
    let reader = arguments.cluster.create_reader()?.with_min_height(0);
    let height = match arguments.height {
        Some(height) => height,
        None => reader.read_latest_finality().await?.header.height,
    };
    let nodes =
        join_all(reader.get_genesis().get_nodes().map(|node| inspect_node(&reader, node, height))).await;
    let chain_heads: BTreeSet<_> = nodes.iter().filter_map(|node| node.chain_head).collect();
    let failed_names: Vec<_> =
        nodes.iter().filter(|node| node.problem.is_some()).map(|node| node.name.clone()).collect();
    let identical = chain_heads.len() == 1 && failed_names.is_empty();
    arguments.output.print_report(&Comparison { identical, height, nodes })?;
    ensure!(chain_heads.len() <= 1, "nodes hold {} different blocks at height {height}", chain_heads.len());
    ensure!(identical, "no certified header at height {height} from {}", failed_names.join(", "));
    Ok(())
}

async fn inspect_node(reader: &Reader, node: NodeIndex, height: u64) -> NodeReport {
    let name = reader.get_genesis().get_node(node).name.clone();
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
    proof.verify(reader.get_genesis()).context("the proof of finality is invalid")?;
    Ok(proof.header)
}
