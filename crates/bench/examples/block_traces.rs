//! Prints, as JSON, each node's traces of the latest blocks of the cluster in the given directory.
//! `benchmarks/blocks.py` reads it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail};
use attestlog_client::Reader;
use attestlog_config::ClusterDirectory;
use attestlog_types::trace::{BlockEvent, BlockKey, BlockTrace, MAX_QUERIED_BLOCKS};
use attestlog_types::wire::{Answer, Query};
use serde_json::{Value, json};

const EVENTS: [BlockEvent; 9] = [
    BlockEvent::Proposed,
    BlockEvent::Received,
    BlockEvent::Executed,
    BlockEvent::AttestSynced,
    BlockEvent::AttestSent,
    BlockEvent::Locked,
    BlockEvent::CommitSynced,
    BlockEvent::CommitSent,
    BlockEvent::Published,
];

/// Returns the latest blocks that hold an operation.
async fn list_block_keys(reader: &Reader) -> anyhow::Result<Vec<BlockKey>> {
    let last_height = reader.read_latest_finality().await?.header.height;
    let mut height = last_height.saturating_sub(MAX_QUERIED_BLOCKS as u64) + 1;
    let mut keys = Vec::new();
    while height <= last_height {
        let batch =
            reader.read_blocks(height, 4 << 20, Duration::ZERO).await?.context("a block is missing")?;
        height += batch.blocks.len() as u64;
        let blocks = batch.blocks.iter().filter(|block| !block.get_body().get_envelopes().is_empty());
        keys.extend(blocks.map(|block| (block.get_height(), block.get_hash())));
    }
    keys.truncate(MAX_QUERIED_BLOCKS);
    Ok(keys)
}

fn describe_trace(reader: &Reader, trace: &BlockTrace) -> Value {
    let times_us =
        EVENTS.iter().filter_map(|event| Some((format!("{event:?}"), trace.find_time_us(*event)?)));
    let arrivals =
        trace.attest_arrivals.0.iter().map(|(node, time_us)| (reader.get_node_name(*node), time_us));
    json!({"times_us": BTreeMap::from_iter(times_us), "attest_arrivals": BTreeMap::from_iter(arrivals)})
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let directory = std::env::args().nth(1).context("usage: block_traces CLUSTER_DIRECTORY")?;
    let reader = Reader::from_directory(&ClusterDirectory::open(directory)?)?;
    let blocks = list_block_keys(&reader).await?;
    let committee = reader.get_committee();
    let mut nodes = BTreeMap::new();
    for node in committee.get_sequencers().chain(committee.get_verifiers()) {
        let query = Query::Traces { envelopes: Vec::new(), blocks: blocks.clone() };
        let Answer::Traces(traces) = reader.query_node(node, query).await?.answer else {
            bail!("{} answered another query", reader.get_node_name(node));
        };
        let traces =
            traces.blocks.iter().map(|((height, _), trace)| (*height, describe_trace(&reader, trace)));
        nodes.insert(reader.get_node_name(node), BTreeMap::from_iter(traces));
    }
    println!("{}", json!(nodes));
    Ok(())
}
