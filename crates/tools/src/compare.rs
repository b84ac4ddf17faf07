//! `attestlog compare`: checks that every node holds the same chain and state, and that no block is at risk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use attestlog_catchup::{Assessor, RangeAtRisk, describe_ranges_at_risk, list_ranges_at_risk};
use attestlog_client::Reader;
use attestlog_types::holdings::Holdings;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Hash, Header, NodeIndex};
use clap::Args;
use futures_util::future::join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::connection::ClusterArguments;
use crate::holdings::read_all_holdings;
use crate::output::OutputArguments;

/// A node whose final block is this much older than the newest still counts as holding the blocks between.
const MAX_LAG_US: u64 = 5_000_000;
const LAG_POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    /// Whether every node proved the same header, and no block below it is at risk.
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
            Err(error) => match describe_ranges_at_risk(&find_ranges_at_risk(&reader, u64::MAX, &[]).await) {
                Some(description) => bail!("{error}; {description}"),
                None => bail!(error),
            },
        },
    };
    let nodes = join_all(committee.get_nodes().map(|node| inspect_node(&reader, node, height))).await;
    let chain_heads: BTreeSet<_> = nodes.iter().filter_map(|node| node.chain_head).collect();
    let failed_names: Vec<_> =
        nodes.iter().filter(|node| node.problem.is_some()).map(|node| node.name.clone()).collect();
    let proving_nodes = committee.get_nodes().zip(&nodes).filter(|(_, report)| report.problem.is_none());
    let proving_nodes = Vec::from_iter(proving_nodes.map(|(node, _)| node));
    let ranges = find_ranges_at_risk(&reader, height, &proving_nodes).await;
    let epoch = reader.get_committee().epoch;
    ensure!(epoch == committee.epoch, "epoch {epoch} began during the comparison; run it again");
    let create_report = |range: &RangeAtRisk| {
        let (first_height, last_height) = range.heights.clone().into_inner();
        RangeReport { first_height, last_height, problem: range.to_string() }
    };
    let (history_safe, ranges_at_risk) = (ranges.is_empty(), ranges.iter().map(create_report).collect());
    let identical = chain_heads.len() == 1 && failed_names.is_empty() && ranges.is_empty();
    arguments.output.print_report(&Comparison { identical, history_safe, height, nodes, ranges_at_risk })?;
    ensure!(chain_heads.len() <= 1, "nodes hold {} different blocks at height {height}", chain_heads.len());
    let missing_headers = (!failed_names.is_empty())
        .then(|| format!("no certified header at height {height} from {}", failed_names.join(", ")));
    let causes: Vec<_> = missing_headers.into_iter().chain(describe_ranges_at_risk(&ranges)).collect();
    ensure!(identical, "{}", causes.join("; "));
    Ok(())
}

/// Checks up to `max_height`, or up to the highest height that a node has synced if that is lower. `proving_nodes` have
/// proved `max_height` final.
async fn find_ranges_at_risk(
    reader: &Reader,
    max_height: u64,
    proving_nodes: &[NodeIndex],
) -> Vec<RangeAtRisk> {
    let holdings = wait_for_current_holdings(|| read_all_holdings(reader), max_height, proving_nodes).await;
    let (last_height, current_us) = find_checked_end(&holdings, max_height);
    let assessor = Assessor::from_tool(&holdings);
    list_ranges_at_risk(&reader.get_committee(), holdings, &assessor, last_height, current_us)
}

/// Returns the last height to check, and the timestamp from which a node counts as holding the blocks up to it.
fn find_checked_end(holdings: &BTreeMap<NodeIndex, Holdings>, max_height: u64) -> (u64, u64) {
    let last_height =
        holdings.values().map(|stated| stated.durable_height).max().unwrap_or(0).min(max_height);
    // The earliest among the nodes at that height, so that a false timestamp cannot make the others lag.
    let leading = holdings.values().filter(|stated| stated.durable_height >= last_height);
    let timestamp_us = leading.map(|stated| stated.final_timestamp_us).min().unwrap_or(0);
    (last_height, timestamp_us.saturating_sub(MAX_LAG_US))
}

/// After a pause of the log, a node that has not stored the first new block yet seems to lag by the whole pause. So
/// `proving_nodes` get `MAX_LAG_US` of real time for that.
async fn wait_for_current_holdings<F: Future<Output = BTreeMap<NodeIndex, Holdings>>>(
    read_holdings: impl Fn() -> F,
    max_height: u64,
    proving_nodes: &[NodeIndex],
) -> BTreeMap<NodeIndex, Holdings> {
    let deadline = Instant::now() + Duration::from_micros(MAX_LAG_US);
    loop {
        let holdings = read_holdings().await;
        let (_, current_us) = find_checked_end(&holdings, max_height);
        let is_lagging =
            |node| holdings.get(node).is_some_and(|stated| stated.final_timestamp_us < current_us);
        if !proving_nodes.iter().any(is_lagging) || Instant::now() >= deadline {
            return holdings;
        }
        sleep(LAG_POLL_INTERVAL).await;
    }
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

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    /// Returns the heights at risk, if the only verifier stores block 11, which follows a pause, after `store_delay`.
    async fn list_heights_at_risk(store_delay: Duration) -> Vec<u64> {
        let (committee, store_time) = (TestCluster::new(&[1], 1, 1).committee, Instant::now() + store_delay);
        let create_holdings = |height| Holdings {
            durable_height: height,
            final_timestamp_us: height * 2 * MAX_LAG_US,
            held_ranges: vec![1..=height],
            ..Holdings::default()
        };
        let read_holdings = || async move {
            let verifier_height = 10 + u64::from(Instant::now() >= store_time);
            BTreeMap::from([(0, create_holdings(verifier_height)), (1, create_holdings(11))])
        };
        let holdings = wait_for_current_holdings(read_holdings, 11, &[0, 1]).await;
        let (last_height, current_us) = find_checked_end(&holdings, 11);
        let ranges = list_ranges_at_risk(&committee, holdings, &Assessor::default(), last_height, current_us);
        ranges.into_iter().flat_map(|range| range.heights).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn first_block_after_a_pause_is_at_risk_only_if_the_verifier_does_not_store_it() {
        assert!(list_heights_at_risk(Duration::from_millis(300)).await.is_empty());
        assert_eq!(list_heights_at_risk(Duration::from_secs(60)).await, [11]);
    }
}
