//! Recoveries. Unlike the mesh, this network also delivers messages between incarnations.

use std::ops::Range;
use std::sync::Arc;

use attestlog_consensus::recovery::{
    ApprovalError, approve_recovery, can_vote, prepare_disk_nonce, read_approved_proposal,
};
use attestlog_consensus::{Evidence, Input, Message, Proposal, StallReason, read_stored_certificates};
use attestlog_types::record::{DiskCondition, Record, RecoveredState};
use attestlog_types::recovery::{DiskNonce, RecoveryApproval, RecoveryProof, RecoveryProposal};
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{BlockBody, GenesisNode, Hash, IncarnationId, NodeIndex, Phase, Role, Vote};
use rand::Rng;

use crate::cluster::{Cluster, MS, SECOND, create_rotating_config};
use crate::node::Disk;

const OBSERVER: NodeIndex = 8;

fn read_state(cluster: &Cluster, node: NodeIndex) -> RecoveredState {
    cluster.nodes[usize::from(node)].disk.recover_state(&cluster.genesis).0
}

fn stop_nodes(cluster: &mut Cluster) {
    for node in cluster.list_running_nodes() {
        cluster.get_node(node).disk.append_and_sync([]);
        cluster.kill_node(node);
    }
}

fn start_nodes(cluster: &mut Cluster) {
    cluster.committee.get_nodes().for_each(|node| cluster.start_node(node));
}

/// Keeps the final block and the lock of `holder`. Every node is stopped.
fn create_proposal(cluster: &mut Cluster, holder: NodeIndex) -> RecoveryProposal {
    let (state, genesis) = (read_state(cluster, holder), cluster.genesis.clone());
    let parent = cluster.get_node(holder).disk.load_epochs(&genesis).get_incarnation();
    let find_block = |hash| state.unfinalized_blocks.iter().find(|block| block.get_hash() == hash);
    let last_block =
        read_stored_certificates(&state.safety).lock.and_then(|it| find_block(it.vote.block_hash));
    let locked_blocks = std::iter::successors(last_block, |block| find_block(block.get_header().parent_hash));
    let mut locked_hashes: Vec<_> = locked_blocks.map(|block| block.get_hash()).collect();
    locked_hashes.reverse();
    let disk_nonces = cluster.committee.get_verifiers().map(|verifier| {
        let new_nonce = DiskNonce(cluster.random.random());
        let (nonce, records) = prepare_disk_nonce(&mut read_state(cluster, verifier), parent, new_nonce);
        cluster.get_node(verifier).disk.append_and_sync(records);
        (verifier, nonce)
    });
    RecoveryProposal {
        disk_nonces: disk_nonces.collect(),
        parent,
        base: state.final_header,
        certificate: state.final_certificate.clone(),
        locked_hashes,
        start_us: cluster.get_time(holder).wall_us,
    }
}

fn sign_approval(
    cluster: &Cluster,
    verifier: NodeIndex,
    proposal: &RecoveryProposal,
) -> Result<(RecoveryApproval, Vec<Record>), ApprovalError> {
    let index = usize::from(verifier);
    let epochs = cluster.nodes[index].disk.load_epochs(&cluster.genesis);
    approve_recovery(
        &mut read_state(cluster, verifier),
        &epochs,
        (proposal, None),
        &cluster.keys.node_keys[index],
    )
}

fn approve_proposal(
    cluster: &mut Cluster,
    verifier: NodeIndex,
    proposal: &RecoveryProposal,
) -> RecoveryApproval {
    let (approval, records) = sign_approval(cluster, verifier, proposal).unwrap();
    cluster.get_node(verifier).disk.append_and_sync(records);
    approval
}

fn store_proof(cluster: &mut Cluster, proposal: RecoveryProposal, signers: Range<NodeIndex>) {
    let approvals: Vec<_> = signers.map(|verifier| approve_proposal(cluster, verifier, &proposal)).collect();
    let proof = Arc::new(RecoveryProof::new(proposal, approvals));
    cluster.nodes.iter_mut().for_each(|node| node.disk.recoveries.push(proof.clone()));
}

/// Loses no block, so the event loop's check of agreement spans the recovery.
pub fn recover_cluster(cluster: &mut Cluster, signers: Range<NodeIndex>) -> RecoveryProposal {
    stop_nodes(cluster);
    let get_heights = |node: &NodeIndex| {
        let state = read_state(cluster, *node);
        let lock_height = read_stored_certificates(&state.safety).lock.map_or(0, |lock| lock.vote.height);
        (lock_height.max(state.final_header.height), state.final_header.height)
    };
    let proposal = create_proposal(cluster, cluster.committee.get_nodes().max_by_key(get_heights).unwrap());
    store_proof(cluster, proposal.clone(), signers);
    start_nodes(cluster);
    proposal
}

/// Returns a stopped cluster in which every node but the observer has lost `lost_us` of the log.
fn restore_all_but_observer(lost_us: u64) -> Cluster {
    let keys = TestCluster::with_changes(&[1; 4], 4, 1, |document| {
        let (name, public_key) = ("observer-0".into(), derive_test_key("observer").get_public_key());
        document.nodes.push(GenesisNode { name, role: Role::Observer, stake: 0, public_key });
    });
    let mut cluster = Cluster::start_with(keys, create_rotating_config(), 0);
    cluster.run_for(SECOND);
    let mut backup = cluster.get_node(OBSERVER).disk.clone();
    (backup.condition, backup.synced_count) = (DiskCondition::Restored, backup.records.len());
    cluster.run_for(lost_us);
    let height = cluster.get_height();
    cluster.wait_until(SECOND, |cluster| cluster.get_status(OBSERVER).final_height >= height);
    stop_nodes(&mut cluster);
    for node in &mut cluster.nodes[..usize::from(OBSERVER)] {
        (node.disk, node.served_height) = (backup.clone(), 0);
    }
    cluster
}

#[test]
fn recovered_cluster_fetches_its_base_from_an_observer() {
    for lost_us in [100 * MS, 30 * SECOND] {
        let mut cluster = restore_all_but_observer(lost_us);
        recover_cluster(&mut cluster, 0..3);
        assert_eq!([0, 3].map(|verifier| cluster.get_status(verifier).amnesiac), [false, true]);
        cluster.wait_until_healthy(5 * SECOND);
    }
}

#[test]
fn locked_blocks_keep_their_hashes_through_two_recoveries() {
    let mut cluster = Cluster::start_default(4);
    for _ in 0..2 {
        cluster.filter = Box::new(
            |_, _, message| !matches!(message, Message::Vote { vote, .. } if vote.phase == Phase::Commit),
        );
        cluster.run_for(100 * MS);
        cluster.filter = Box::new(|_, _, _| true);
        let proposal = recover_cluster(&mut cluster, 0..4);
        assert!(proposal.get_last_height() > cluster.get_height());
        cluster.wait_until(SECOND, |cluster| cluster.get_height() > proposal.get_last_height());
        let last_header = cluster.final_headers[proposal.get_last_height() as usize];
        assert_eq!(last_header.compute_hash(), proposal.compute_last_hash());
        cluster.wait_until_healthy(SECOND);
    }
}

#[test]
fn interrupted_approval_never_lets_a_restored_verifier_vote() {
    let mut cluster = restore_all_but_observer(SECOND);
    let restored = cluster.get_node(0).disk.clone();
    let proposal = create_proposal(&mut cluster, OBSERVER);
    approve_proposal(&mut cluster, 0, &proposal);
    let records = cluster.get_node(0).disk.records.split_off(restored.records.len());
    for record_count in 1..=records.len() {
        cluster.get_node(0).disk = restored.clone();
        cluster.get_node(0).disk.append_and_sync(records[..record_count].to_vec());
        let (state, is_complete) = (read_state(&cluster, 0), record_count == records.len());
        assert!(!can_vote(&state, IncarnationId::INITIAL), "{record_count} records");
        assert_eq!(can_vote(&state, proposal.compute_id()), is_complete, "{record_count} records");
        assert_eq!(read_approved_proposal(&state, IncarnationId::INITIAL).is_some(), is_complete);
    }
}

#[test]
fn verifier_that_has_approved_neither_votes_nor_follows_the_old_log() {
    let mut cluster = Cluster::start_default(4);
    stop_nodes(&mut cluster);
    let proposal = create_proposal(&mut cluster, 0);
    approve_proposal(&mut cluster, 0, &proposal);
    cluster.filter = Box::new(|from, _, message| {
        assert_ne!(from, 0, "the stopped verifier sent {message:?}");
        true
    });
    start_nodes(&mut cluster);
    cluster.wait_until(5 * SECOND, |cluster| cluster.get_height() > proposal.get_last_height() + 100);
    let (status, incarnation) = (cluster.get_status(0), proposal.compute_id());
    assert_eq!(status.stall_reason, Some(StallReason::AwaitingRecovery { incarnation }));
    assert_eq!(status.final_height, proposal.base.height);
    assert_eq!(cluster.get_process(0).core.get_commit_height(), None);
}

#[test]
fn approval_needs_the_current_nonce_and_must_keep_the_head_and_the_lock() {
    let mut cluster = Cluster::start_default(4);
    stop_nodes(&mut cluster);
    let early = create_proposal(&mut cluster, 0);
    start_nodes(&mut cluster);
    cluster.run_for(SECOND);
    cluster.filter = Box::new(
        |_, _, message| !matches!(message, Message::Vote { vote, .. } if vote.phase == Phase::Commit),
    );
    cluster.run_for(100 * MS);
    stop_nodes(&mut cluster);
    let proposal = create_proposal(&mut cluster, 0);
    let without_lock = RecoveryProposal { locked_hashes: Vec::new(), ..proposal.clone() };
    for (refused, height) in [(&early, proposal.base.height), (&without_lock, proposal.get_last_height())] {
        assert_eq!(sign_approval(&cluster, 0, refused).unwrap_err(), ApprovalError::DropsBlock { height });
    }

    let approval = approve_proposal(&mut cluster, 0, &proposal);
    assert_eq!(sign_approval(&cluster, 0, &proposal), Ok((approval, Vec::new())));
    let rival = RecoveryProposal { start_us: proposal.start_us + 1, ..proposal.clone() };
    assert_eq!(sign_approval(&cluster, 0, &rival).unwrap_err(), ApprovalError::UnlistedDisk);
    for disk in [
        Disk::new(DiskCondition::Empty),
        Disk { condition: DiskCondition::Damaged, ..cluster.nodes[0].disk.clone() },
    ] {
        cluster.get_node(0).disk = disk;
        assert_eq!(sign_approval(&cluster, 0, &proposal).unwrap_err(), ApprovalError::UnlistedDisk);
        assert!(!can_vote(&read_state(&cluster, 0), proposal.compute_id()));
    }
}

#[test]
fn liar_with_a_certificate_of_a_replaced_log_does_not_stop_the_recovered_cluster() {
    let mut cluster = restore_all_but_observer(100 * MS);
    let base = recover_cluster(&mut cluster, 0..3).base;
    cluster.wait_until_healthy(5 * SECOND);
    let (view, block_hash) = (cluster.get_view() + 100, base.compute_hash());
    for phase in [Phase::Attest, Phase::Commit] {
        for height in [base.height, cluster.get_height(), cluster.get_height() + 10_000] {
            let certificate = cluster.keys.sign_certificate(Vote { phase, view, height, block_hash }, 0..4);
            let message = Message::Certificate(certificate);
            (0..4).for_each(|node| {
                cluster.apply_input(node, Input::Message { from: 4, message: message.clone() })
            });
        }
    }
    cluster.run_for(SECOND);
    let height = cluster.get_height();
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_height() > height, "the liar has stopped the log");
    assert!(cluster.get_view() < view);
    cluster.wait_until_healthy(SECOND);
}

#[test]
fn evidence_outlasts_its_incarnation_but_never_spans_two() {
    let mut cluster = Cluster::start_default(4);
    recover_cluster(&mut cluster, 0..4);
    let epochs = cluster.nodes[0].disk.load_epochs(&cluster.genesis);
    let (old, new, leader) =
        (&cluster.committee, epochs.get_latest(), cluster.committee.get_view_sequencer(5));
    let key = &cluster.keys.node_keys[usize::from(leader)];
    for (first, second, expected) in [(old, old, Some(leader)), (new, new, Some(leader)), (old, new, None)] {
        let proposals =
            [(first, 1), (second, 2)].map(|(it, byte)| Proposal::sign(it, key, 5, 9, Hash([byte; 32])));
        assert_eq!(Evidence::Proposals(proposals).verify_in_lineage(&epochs).ok(), expected);
    }
}

#[test]
fn running_node_of_the_replaced_log_does_not_disturb_the_recovered_cluster() {
    let mut cluster = restore_all_but_observer(10 * SECOND);
    let proposal = create_proposal(&mut cluster, 0);
    cluster.final_headers.truncate(proposal.base.height as usize + 1);
    store_proof(&mut cluster, proposal, 0..3);
    cluster.get_node(OBSERVER).disk.recoveries.clear();
    start_nodes(&mut cluster);
    let old_height = cluster.get_status(OBSERVER).final_height;
    cluster.wait_until(30 * SECOND, |cluster| cluster.get_height() > old_height + 10);
    let status = cluster.get_status(OBSERVER);
    assert_eq!((status.ready, status.final_height), (false, old_height));
}

#[test]
fn verifiers_attest_no_block_that_is_dated_before_the_start_of_its_incarnation() {
    for is_dated_back in [false, true] {
        let mut cluster = restore_all_but_observer(100 * MS);
        cluster.run_for(10 * SECOND);
        cluster.filter = Box::new(|_, _, message| !matches!(message, Message::Proposal { .. }));
        let proposal = recover_cluster(&mut cluster, 0..4);
        cluster.wait_until(SECOND, |cluster| (0..4).all(|verifier| cluster.get_status(verifier).voting));
        cluster.run_for(100 * MS);
        let (view, leader) = (cluster.get_view(), cluster.get_sequencer(0));
        let (timestamp_us, body) = (proposal.start_us - u64::from(is_dated_back), BlockBody::default());
        let (block, _) =
            cluster.get_process(0).executor.compute_block(&proposal.base, timestamp_us, body, false);
        let (epochs, id) = (cluster.nodes[0].disk.load_epochs(&cluster.genesis), block.get_hash());
        let key = &cluster.keys.node_keys[usize::from(leader)];
        let signed = Proposal::sign(epochs.get_latest(), key, view, block.get_height(), id);
        let message = Message::Proposal { proposal: signed, block: Some(block.into()) };
        (0..4).for_each(|node| {
            cluster.apply_input(node, Input::Message { from: leader, message: message.clone() })
        });
        cluster.filter = Box::new(|_, _, _| true);
        cluster.wait_until_healthy(5 * SECOND);
        let first_header = cluster.final_headers[proposal.base.height as usize + 1];
        assert_eq!(first_header.compute_hash() == id, !is_dated_back);
    }
}
