//! `attestlog renew` on real processes that continue a generated log, whose first half has format 1.
//!
//! `ATTESTLOG_FULL_SCALE=1` makes it 10 million blocks with 31 verifiers. `--nocapture` shows the sizes and times.

#[expect(dead_code, reason = "each test binary uses a part of the module")]
mod common;
#[path = "common/generated_log.rs"]
mod generated_log;
#[expect(dead_code, reason = "each test binary uses a part of the module")]
#[path = "common/running_cluster.rs"]
mod running_cluster;

use std::fs;
use std::time::{Duration, Instant};

use attestlog_client::Reader;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::wire::encode_frame;
use attestlog_types::{RangeReceipt, TransferId};
use common::Workspace;
use generated_log::{LogShape, write_log};
use running_cluster::RunningCluster;
use serde_json::Value;

const MAX_RENEWED_BYTES: usize = 8000;
const PRUNING_TIMEOUT: Duration = Duration::from_secs(300);

/// Renews and verifies `receipts`, and returns the largest size.
fn renew_receipts(workspace: &Workspace, receipts: &[RangeReceipt], label: &str, source: &str) -> usize {
    let lines: String = receipts.iter().map(|it| const_hex::encode(encode_frame(it)) + "\n").collect();
    fs::write(workspace.get_path("stored"), lines).unwrap();
    let start_time = Instant::now();
    let report = workspace.expect_success(&format!("renew receipt stored --output renewed --json {source}"));
    let (duration, report) = (start_time.elapsed(), serde_json::from_str::<Value>(&report).unwrap());
    assert_eq!(report["renewed_count"], receipts.len());

    let mut epochs = attestlog_config::load_epoch_chain(&workspace.get_path("cluster/genesis.json")).unwrap();
    epochs.require_checkpoint(report["checkpoint"].as_str().unwrap().parse().unwrap()).unwrap();
    assert_eq!(epochs.get_checkpoint().epoch, 1);
    let text = fs::read_to_string(workspace.get_path("renewed")).unwrap();
    assert_eq!(text.lines().count(), receipts.len());
    for (line, receipt) in text.lines().zip(receipts) {
        let renewed = StoredProof::<RangeReceipt>::decode(&const_hex::decode(line).unwrap()).unwrap();
        assert_eq!(renewed.verify(&epochs).unwrap().entries, receipt.entries);
    }
    fs::write(workspace.get_path("first"), text.lines().next().unwrap()).unwrap();
    let checkpoint = epochs.get_checkpoint();
    workspace.expect_success(&format!(
        "verify receipt first --genesis cluster/genesis.json --checkpoint {checkpoint}"
    ));
    let max_bytes = text.lines().map(|line| line.len() / 2).max().unwrap();
    println!("{label}: {} receipts in {duration:.1?}, at most {max_bytes} bytes", receipts.len());
    max_bytes
}

/// The block of `id` has no link to its boundary, so a lookup must renew its receipt.
fn check_lookups(workspace: &Workspace, id: TransferId) {
    let directory = workspace.open_directory("cluster");
    let url = format!("http://{}/v1/transfers/{id}", directory.load_gateway_listen_address().unwrap());
    let request =
        ureq::get(url).header("Authorization", format!("Bearer {}", directory.load_token().unwrap()));
    let reply = request.config().proxy(None).build().call().unwrap().into_body().read_to_string().unwrap();
    for document in [reply, workspace.expect_success(&format!("lookup {id} --dir cluster --json"))] {
        fs::write(workspace.get_path("exported"), document).unwrap();
        workspace.expect_success("verify receipt exported --genesis cluster/genesis.json");
    }
}

async fn prune_verifiers(workspace: &Workspace, height: u64) {
    let directory = workspace.open_directory("cluster");
    let reader = Reader::from_directory(&directory).unwrap();
    let committee = reader.get_committee();
    let pruning_nodes = || committee.get_verifiers().chain(committee.get_sequencers());
    workspace.expect_success("cluster down --dir cluster");
    for node in pruning_nodes() {
        let settings = "worker_threads = 1\nretention = \"1s\"\nmin_archive_count = 0\ntuning.snapshot_interval_entries = 100\n";
        fs::write(directory.get_node_config_path(&reader.get_node_name(node)), settings).unwrap();
    }
    workspace.expect_success("cluster up --dir cluster");
    let deadline = Instant::now() + PRUNING_TIMEOUT;
    for node in pruning_nodes() {
        while !reader.read_status(node).await.is_ok_and(|status| status.history_start_height > height) {
            assert!(Instant::now() < deadline, "node {node} has not pruned height {height}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test]
async fn receipts_of_both_formats_are_renewed_after_every_key_is_replaced() {
    let is_full_scale = std::env::var_os("ATTESTLOG_FULL_SCALE").is_some_and(|value| !value.is_empty());
    let (block_count, transfer_interval, verifier_count) =
        if is_full_scale { (10_000_000, 997, 31) } else { (14_000, 97, 4) };
    let shape = LogShape { block_count, last_format_1_height: block_count / 2, transfer_interval };
    let verifier_names = (0..verifier_count).map(|index| format!("verifier-{index}"));
    let names = Vec::from_iter(verifier_names.chain(["sequencer-0".into(), "observer-0".into()]));
    let options = "--accounts 10 --worker-threads 1 --genesis-time 2025-01-01T00:00:00Z";
    let cluster = RunningCluster::initialize(&names, options);
    let workspace = &cluster.0;
    let receipts = write_log(&workspace.open_directory("cluster"), &shape).unwrap();
    workspace.expect_success("recover --dir cluster --accept-risk");
    workspace.expect_success("cluster up --dir cluster");
    workspace.expect_success(&format!("cluster rekey --dir cluster {}", names.join(" ")));

    assert!(
        renew_receipts(workspace, &receipts, "verifiers hold the log", "--dir cluster") <= MAX_RENEWED_BYTES
    );
    check_lookups(workspace, receipts[0].entries[0].operation.id);

    prune_verifiers(workspace, block_count).await;
    let (first_half, second_half) = receipts
        .split_at(receipts.partition_point(|it| it.finality.header.height <= shape.last_format_1_height));
    for (receipts, label) in [(first_half, "pruned, format 1"), (second_half, "pruned, format 2")] {
        assert!(renew_receipts(workspace, receipts, label, "--dir cluster") <= MAX_RENEWED_BYTES);
    }
    renew_receipts(workspace, second_half, "links from one node", "--dir cluster --node observer-0");
}
