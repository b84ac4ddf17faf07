//! `recover` on generated data directories. No node is started.

#[allow(dead_code, reason = "the module is shared with other test binaries")]
mod common;
#[expect(dead_code, reason = "each test binary uses a part of the module")]
#[path = "common/running_cluster.rs"]
mod running_cluster;

use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, LazyLock};

use attestlog_consensus::{Core, create_recovery_records};
use attestlog_storage::{RealFileSystem, StorageConfig, open_store};
use attestlog_types::record::Record;
use attestlog_types::testing::build_unexecuted_block;
use attestlog_types::{Certificate, Hash, Phase, Vote};
use common::Workspace;
use running_cluster::PortBlock;

const RECOVER: &str = "recover verifier-0 --dir cluster --last-view 5 --accept-risk";

/// Returns a cluster in which only `verifier-1` holds the blocks up to `height`, with a certificate of `phase`.
fn create_cluster(height: u64, phase: Phase) -> Workspace {
    static PORTS: LazyLock<PortBlock> = LazyLock::new(PortBlock::reserve);
    static CLUSTER_COUNT: AtomicU16 = AtomicU16::new(0);
    let workspace = Workspace::new();
    // Only `recover` listens, on the first port.
    let base_port = PORTS.base_port + CLUSTER_COUNT.fetch_add(1, Ordering::Relaxed);
    workspace.write_private_file(
        "hosts.csv",
        "name,host\nverifier-0,127.0.0.1\nverifier-1,127.0.0.2\nsequencer-0,127.0.0.3\n",
    );
    workspace.expect_success(&format!(
        "init --dir cluster --hosts hosts.csv --accounts 10 --base-port {base_port}"
    ));
    write_log(&workspace, "verifier-1", height, phase, 1);
    write_log(&workspace, "sequencer-0", 1, Phase::Attest, 1);
    workspace
}

fn write_log(workspace: &Workspace, name: &str, height: u64, phase: Phase, block_interval_us: u64) {
    write_log_in_view(workspace, name, (1, height), phase, block_interval_us);
}

fn write_log_in_view(
    workspace: &Workspace,
    name: &str,
    (view, height): (u64, u64),
    phase: Phase,
    block_interval_us: u64,
) {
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
        sign_certificate(workspace, Vote { phase, view, height, block_hash: header.compute_hash() });
    let records = match phase {
        Phase::Attest => create_recovery_records(&store.recovered.safety, 1, Some(&certificate)),
        Phase::Commit => vec![Record::Finality(certificate)],
    };
    store.writer.append(&records).unwrap();
    store.writer.sync().unwrap();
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
    assert!(
        create_cluster(depth, Phase::Attest)
            .expect_success(RECOVER)
            .contains(&format!("from height {depth} "))
    );
    let workspace = create_cluster(depth + 1, Phase::Attest);
    workspace.expect_error(RECOVER, "(held by verifier-1) is too far above");
    assert!(workspace.expect_success(&format!("{RECOVER} --without verifier-1")).contains("from height 1 "));
}

fn create_cluster_with_bare_lock(holder: &str) -> Workspace {
    let workspace = create_cluster(3, Phase::Commit);
    let directory = workspace.open_directory("cluster");
    let (genesis, path) = (directory.load_genesis().unwrap(), directory.get_data_directory(holder).unwrap());
    let vote = Vote { phase: Phase::Attest, view: 1, height: 4, block_hash: Hash::ZERO };
    let records = create_recovery_records(&Default::default(), 1, Some(&sign_certificate(&workspace, vote)));
    let mut store = open_store(Arc::new(RealFileSystem), &path, genesis, StorageConfig::default()).unwrap();
    store.writer.append(&records).unwrap();
    store.writer.sync().unwrap();
    workspace
}

#[test]
fn lock_without_its_block_is_refused_if_another_node_would_spread_it() {
    for (holder, other_height) in [("verifier-1", 1), ("sequencer-0", 3)] {
        let workspace = create_cluster_with_bare_lock(holder);
        workspace
            .expect_error(RECOVER, &format!("the lock of height 4 (held by {holder}) would stop the log"));
        let report = workspace.expect_success(&format!("{RECOVER} --without {holder}"));
        assert!(report.contains(&format!("from height {other_height} ")), "{report}");
    }
    assert!(create_cluster_with_bare_lock("verifier-0").expect_success(RECOVER).contains("from height 3 "));
}

#[test]
fn each_unconsulted_node_must_be_named() {
    let workspace = create_cluster(3, Phase::Commit);
    std::fs::remove_dir_all(workspace.get_path("cluster/data/sequencer-0")).unwrap();
    workspace.write_private_file("cluster/data/verifier-1/manifest", "damaged");
    workspace.expect_error(RECOVER, "add --without sequencer-0,verifier-1");
    workspace.expect_error(&format!("{RECOVER} --without sequencer-0"), "not consulted: verifier-1.");
    workspace.expect_error(&format!("{RECOVER} --without verifier-7"), "no such node");
    workspace.expect_success(&format!("{RECOVER} --without sequencer-0,verifier-1"));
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
    assert!(workspace.expect_success(&command).contains("from height 3 "));
}

#[test]
fn replaced_log_that_is_longer_does_not_replace_the_current_one() {
    let workspace = create_cluster(9, Phase::Commit);
    write_log(&workspace, "sequencer-0", 2, Phase::Commit, 100);
    workspace.expect_error(RECOVER, "stop verifier-1 and add it to --without");
    assert!(workspace.expect_success(&format!("{RECOVER} --without verifier-1")).contains("from height 2 "));
}

#[test]
fn replaced_log_of_a_later_view_does_not_replace_the_current_one() {
    let workspace = create_cluster(9, Phase::Commit);
    write_log_in_view(&workspace, "sequencer-0", (4, 2), Phase::Commit, 2);
    workspace.expect_error(RECOVER, "stop sequencer-0 and add it to --without");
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
