//! `recover` on generated data directories. No node is started.

#[allow(dead_code, reason = "the module is shared with other test binaries")]
mod common;
#[expect(dead_code, reason = "each test binary uses a part of the module")]
#[path = "common/running_cluster.rs"]
mod running_cluster;

use std::sync::{Arc, LazyLock};

use attestlog_consensus::Core;
use attestlog_recovery::RecoveryRequest;
use attestlog_storage::{RealFileSystem, StorageConfig, open_store, read_stored_epochs};
use attestlog_types::record::Record;
use attestlog_types::testing::build_unexecuted_block;
use attestlog_types::{Certificate, Hash, IncarnationId, Phase, Vote};
use common::Workspace;
use running_cluster::PortBlock;

/// Without `--accept-risk`, it fails with what it would do.
const RECOVER: &str = "recover verifier-0 --dir cluster";
const RECOVER_ALL: &str = "recover --dir cluster --accept-risk --without verifier-0";
const PROPOSE: &str = "recover propose --dir cluster --output proposal.json --without verifier-0";
const APPROVE: &str = "recover approve proposal.json --dir cluster";
const SUBMIT: &str = "recover submit proposal.json --dir cluster";
const LOCK_KEY: u8 = 1;

/// Returns a cluster in which `verifier-0` has lost its disk, and only `verifier-1` holds the blocks up to `height`, with a certificate of `phase`.
fn create_cluster(height: u64, phase: Phase) -> Workspace {
    static PORTS: LazyLock<PortBlock> = LazyLock::new(PortBlock::reserve);
    let workspace = Workspace::new();
    let base_port = PORTS.base_port;
    workspace.write_private_file(
        "hosts.csv",
        "name,host\nverifier-0,127.0.0.1\nverifier-1,127.0.0.2\nsequencer-0,127.0.0.3\n",
    );
    workspace.expect_success(&format!(
        "init --dir cluster --hosts hosts.csv --accounts 10 --base-port {base_port}"
    ));
    std::fs::remove_dir_all(workspace.get_path("cluster/data/verifier-0")).unwrap();
    write_log(&workspace, "verifier-1", height, phase, 1);
    write_log(&workspace, "sequencer-0", 1, Phase::Attest, 1);
    workspace
}

fn write_log(workspace: &Workspace, name: &str, height: u64, phase: Phase, block_interval_us: u64) {
    let directory = workspace.open_directory("cluster");
    let (genesis, path) = (directory.load_genesis().unwrap(), directory.get_data_directory(name).unwrap());
    let mut store =
        open_store(Arc::new(RealFileSystem), &path, genesis.clone(), StorageConfig::default()).unwrap();
    let mut header = *genesis.get_header();
    for _ in 0..height {
        let block = build_unexecuted_block(&header, header.timestamp_us + block_interval_us, &[]);
        header = *block.get_header();
        store.writer.append(&[Record::Block(block.into())]).unwrap();
    }
    let certificate =
        sign_certificate(workspace, Vote { phase, view: 1, height, block_hash: header.compute_hash() });
    let record = match phase {
        Phase::Attest => create_lock_record(&certificate),
        Phase::Commit => Record::Finality(certificate),
    };
    store.writer.append(&[record]).unwrap();
    store.writer.sync().unwrap();
}

fn create_lock_record(lock: &Certificate) -> Record {
    Record::Safety { key: LOCK_KEY, value: borsh::to_vec(lock).unwrap().into() }
}

fn expect_kept_height(workspace: &Workspace, options: &str, height: u64) {
    workspace
        .expect_error(format!("{RECOVER} {options}").trim_end(), &format!("continues from height {height} "));
}

fn read_incarnation(workspace: &Workspace, name: &str) -> IncarnationId {
    let directory = workspace.open_directory("cluster");
    read_stored_epochs(&directory.get_data_directory(name).unwrap(), directory.load_genesis().unwrap())
        .get_incarnation()
}

fn sign_certificate(workspace: &Workspace, vote: Vote) -> Certificate {
    let directory = workspace.open_directory("cluster");
    let committee = directory.load_genesis().unwrap().get_first_committee().clone();
    let sign_vote = |node| {
        (node, vote.sign(&committee, &directory.load_node_key(&committee.get_node(node).name).unwrap()))
    };
    Certificate::new(vote, committee.get_verifiers().map(sign_vote))
}

#[test]
fn lock_that_no_node_would_execute_is_refused() {
    let depth = Core::MAX_UNCERTIFIED_DEPTH;
    expect_kept_height(&create_cluster(depth, Phase::Attest), "", depth);
    let workspace = create_cluster(depth + 1, Phase::Attest);
    workspace.expect_error(RECOVER, "(held by verifier-1) is too far above");
    expect_kept_height(&workspace, "--without verifier-1", 1);
}

fn create_cluster_with_bare_lock(holder: &str) -> Workspace {
    let workspace = create_cluster(3, Phase::Commit);
    let directory = workspace.open_directory("cluster");
    let (genesis, path) = (directory.load_genesis().unwrap(), directory.get_data_directory(holder).unwrap());
    let vote = Vote { phase: Phase::Attest, view: 1, height: 4, block_hash: Hash::ZERO };
    let records = [create_lock_record(&sign_certificate(&workspace, vote))];
    let mut store = open_store(Arc::new(RealFileSystem), &path, genesis, StorageConfig::default()).unwrap();
    store.writer.append(&records).unwrap();
    store.writer.sync().unwrap();
    workspace
}

#[test]
fn lock_without_its_block_is_reported_and_only_its_verifier_cannot_give_it_up() {
    let workspace = create_cluster_with_bare_lock("sequencer-0");
    let report = workspace.expect_success(RECOVER_ALL);
    assert!(
        report.contains("from height 3 ") && report.contains("sequencer-0 has a certificate of height 4"),
        "{report}"
    );

    let workspace = create_cluster_with_bare_lock("verifier-1");
    workspace
        .expect_error(RECOVER_ALL, "verifier-1 cannot approve: the proposal drops the block at height 4");
}

#[test]
fn each_unconsulted_node_must_be_named() {
    let workspace = create_cluster(3, Phase::Commit);
    std::fs::remove_dir_all(workspace.get_path("cluster/data/sequencer-0")).unwrap();
    workspace.write_private_file("cluster/data/verifier-1/manifest", "damaged");
    workspace.expect_error(RECOVER, "add --without sequencer-0,verifier-1");
    workspace.expect_error(&format!("{RECOVER} --without sequencer-0"), "not consulted: verifier-1.");
    workspace.expect_error(&format!("{RECOVER} --without verifier-7"), "no such node");
    expect_kept_height(&workspace, "--without sequencer-0,verifier-1", 0);
}

#[test]
fn archive_above_every_member_must_be_restored() {
    let workspace = create_cluster(3, Phase::Commit);
    workspace.expect_success("backup verifier-1 --dir cluster --allow-gaps --output cluster/archive");
    workspace.write_private_file(
        "cluster/nodes/sequencer-0/node.toml",
        "retention = \"1day\"\narchive_directory = \"archive\"\n",
    );
    let command = format!("{RECOVER} --without verifier-1");
    workspace.expect_error(&command, "the archive of sequencer-0 reaches height 3");
    std::fs::remove_dir_all(workspace.get_path("cluster/data/sequencer-0")).unwrap();
    workspace.expect_error("restore sequencer-9 --dir cluster --input cluster/archive", "no node named");
    workspace.expect_success("restore sequencer-0 --dir cluster --input cluster/archive");
    expect_kept_height(&workspace, "--without verifier-1", 3);
}

#[test]
fn replaced_log_that_is_longer_does_not_replace_the_current_one() {
    let workspace = create_cluster(9, Phase::Commit);
    write_log(&workspace, "sequencer-0", 2, Phase::Commit, 100);
    workspace.expect_error(RECOVER, "stop verifier-1 and add it to --without");
    expect_kept_height(&workspace, "--without verifier-1", 2);
}

#[test]
fn unused_data_directory_or_one_without_its_key_is_not_consulted() {
    let workspace = create_cluster(3, Phase::Commit);
    std::fs::remove_file(workspace.get_path("cluster/nodes/verifier-1/node.key")).unwrap();
    let (path, directory) =
        (workspace.get_path("cluster/data/sequencer-0"), workspace.open_directory("cluster"));
    std::fs::remove_dir_all(&path).unwrap();
    attestlog_storage::initialize_store(Arc::new(RealFileSystem), &path, &directory.load_genesis().unwrap())
        .unwrap();
    workspace.expect_error(RECOVER, "add --without sequencer-0,verifier-1");
}

#[test]
fn verifiers_approve_one_after_another_as_in_release_0_3_0() {
    let workspace = create_cluster(3, Phase::Attest);
    let recover =
        |name| workspace.expect_success(&format!("recover {name} --dir cluster --accept-risk --last-view 5"));
    let report = recover("verifier-0");
    assert!(
        report.contains("stake 1 of 2") && read_incarnation(&workspace, "verifier-0").is_initial(),
        "{report}"
    );
    let id_line = report.lines().next().unwrap();
    assert!(recover("verifier-0").starts_with(id_line) && recover("verifier-1").starts_with(id_line));
    for name in ["verifier-0", "verifier-1", "sequencer-0"] {
        assert_eq!(format!("Recovery {}", read_incarnation(&workspace, name)), id_line);
    }
    assert!(recover("verifier-1").contains("Nothing was changed"));
}

#[test]
fn command_that_was_killed_after_the_last_approval_is_completed() {
    let workspace = create_cluster(3, Phase::Commit);
    let report = workspace.expect_success(PROPOSE);
    workspace.expect_success(&format!("{APPROVE} --output approval.json"));
    workspace.expect_success(RECOVER_ALL);
    assert!(
        report.starts_with(&format!("Recovery {}", read_incarnation(&workspace, "verifier-0"))),
        "{report}"
    );
}

#[test]
fn wrong_files_and_changed_disks_are_refused() {
    let workspace = create_cluster(3, Phase::Commit);
    workspace.expect_success(PROPOSE);
    workspace.expect_success(&format!("{APPROVE} --name verifier-1 --output earlier.json"));
    workspace
        .expect_error(&format!("{APPROVE} --name sequencer-0 --output approval.json"), "no verifier named");
    std::fs::remove_dir_all(workspace.get_path("cluster/data/verifier-0")).unwrap();
    workspace.expect_error(&format!("{APPROVE} --output approval.json"), "does not list this disk");
    workspace.expect_error(&format!("{SUBMIT} earlier.json earlier.json"), "stake 1 of 2");

    workspace.expect_success(PROPOSE);
    workspace.expect_error(&format!("{SUBMIT} earlier.json"), "earlier.json approves the proposal");
    workspace.expect_error(&format!("{SUBMIT} proposal.json"), "proposal.json is invalid");
    workspace.expect_error("recover approve earlier.json --dir cluster", "earlier.json is invalid");
    let other = create_cluster(3, Phase::Commit);
    std::fs::copy(workspace.get_path("proposal.json"), other.get_path("proposal.json")).unwrap();
    other.expect_error(APPROVE, "belongs to the cluster");

    workspace.expect_success(&format!("{APPROVE} --output approval.json"));
    let approval = std::fs::read_to_string(workspace.get_path("approval.json")).unwrap();
    workspace.write_private_file("forged.json", &approval.replace("verifier-1", "sequencer-0"));
    workspace.expect_error(&format!("{SUBMIT} forged.json"), "has no valid signature");
    workspace.expect_success(&format!("{SUBMIT} approval.json"));
    workspace.expect_error(&format!("{APPROVE} --output approval.json"), "has completed this recovery");
}

#[test]
fn start_time_that_would_stall_the_log_is_refused() {
    let workspace = create_cluster(3, Phase::Commit);
    workspace.expect_success(PROPOSE);
    let file: serde_json::Value =
        serde_json::from_slice(&std::fs::read(workspace.get_path("proposal.json")).unwrap()).unwrap();
    let (bytes, genesis) = (
        const_hex::decode(file["request"].as_str().unwrap()),
        workspace.open_directory("cluster").load_genesis(),
    );
    let mut request = RecoveryRequest::decode(&bytes.unwrap(), genesis.unwrap()).unwrap();
    request.proposal.start_us += 3_600_000_000;
    for (incarnation, expected) in [
        (file["incarnation"].clone(), "its content has the id"),
        (serde_json::json!(request.proposal.compute_id()), "would resume only in"),
    ] {
        let file =
            serde_json::json!({"incarnation": incarnation, "request": const_hex::encode(request.encode())});
        workspace.write_private_file("proposal.json", &file.to_string());
        workspace.expect_error(&format!("{APPROVE} --output approval.json"), expected);
    }
}
