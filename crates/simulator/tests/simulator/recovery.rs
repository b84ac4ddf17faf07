//! Disaster recoveries. The checker of each incarnation fails a node that holds a final block of another log.

use std::collections::BTreeSet;

use attestlog_consensus::StallReason;
use attestlog_consensus::recovery::ApprovalError;
use attestlog_simulator::{Behavior, MILLISECOND, RecoveryPlan, SECOND, Setup, Simulation, Violation};
use attestlog_storage::{CrashMode, MemoryFileSystem};
use attestlog_types::{IncarnationId, NodeIndex, TransferId};
use rayon::prelude::*;

use crate::{RESUME_TIMEOUT_US, start_cluster};

/// Verifiers 0 to 2 are a quorum.
const LAST_VERIFIER: NodeIndex = 3;
const SEQUENCER: NodeIndex = 4;
const OBSERVER: NodeIndex = 6;
const NODES: [NodeIndex; 7] = [0, 1, 2, 3, 4, 5, 6];
/// Every node but `LAST_VERIFIER` and `OBSERVER`.
const MAIN_NODES: [NodeIndex; 5] = [0, 1, 2, 4, 5];
const ID_WINDOW_MS: u32 = 4_000;
const SEED_COUNT: u64 = 12;

fn create_setup(seed: u64, liars: &[NodeIndex]) -> Setup {
    Setup {
        observer_count: 1,
        id_window_after_ms: ID_WINDOW_MS,
        submission_interval_us: 20 * MILLISECOND,
        snapshot_interval_entries: 100,
        adversaries: liars.iter().map(|node| (*node, Behavior::ReplayReplacedLog)).collect(),
        ..Setup::new(seed, &[1; 4], 2)
    }
}

/// Runs `scenario` on a running cluster for each seed, and returns the results.
fn run_seeds<T: Send>(
    liars: &[NodeIndex],
    scenario: impl Fn(&mut Simulation, u64) -> Result<T, Violation> + Sync,
) -> Vec<T> {
    let seed_count = std::env::var("ATTESTLOG_RECOVERY_SEEDS").map_or(SEED_COUNT, |it| it.parse().unwrap());
    let run_seed = |seed| {
        let mut simulation = start_cluster(create_setup(seed, liars));
        simulation.run_for(300 * MILLISECOND + seed % 100 * 7_919).unwrap();
        scenario(&mut simulation, seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    };
    (0..seed_count).into_par_iter().map(run_seed).collect()
}

fn stop_nodes(simulation: &mut Simulation) {
    NODES.iter().for_each(|node| simulation.crash_node(*node, CrashMode::DropUnsynced));
}

fn start_nodes(simulation: &mut Simulation, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|node| simulation.start_node(*node, 0));
}

/// Stops every node, and restores `nodes`. That outlasts the frames in transit.
fn restore_nodes(simulation: &mut Simulation, nodes: &[NodeIndex], backup: &MemoryFileSystem) {
    stop_nodes(simulation);
    nodes.iter().for_each(|node| simulation.replace_disk(*node, backup));
    simulation.run_for(100 * MILLISECOND).unwrap();
}

fn approve_plan(simulation: &mut Simulation, nodes: &[NodeIndex]) -> RecoveryPlan {
    let mut plan = simulation.propose_recovery(nodes);
    (0..LAST_VERIFIER).for_each(|verifier| simulation.approve_recovery(&mut plan, verifier).unwrap());
    plan
}

/// Gives the proof to one verifier, and runs until `nodes` have made a payment final.
fn recover_nodes(simulation: &mut Simulation, nodes: &[NodeIndex]) -> Result<RecoveryPlan, Violation> {
    let plan = approve_plan(simulation, nodes);
    simulation.submit_recovery(&plan, &[0]);
    start_nodes(simulation, nodes);
    simulation.wait_for_new_receipt(RESUME_TIMEOUT_US)?;
    Ok(plan)
}

/// Returns the committed ids of `incarnation` that the recovery of `plan` has dropped. There must be some.
fn list_replaced_ids(
    simulation: &Simulation,
    incarnation: IncarnationId,
    plan: &RecoveryPlan,
) -> BTreeSet<TransferId> {
    let kept_ids = simulation.list_committed_ids(incarnation, plan.request.proposal.get_last_height());
    let ids = &simulation.list_committed_ids(incarnation, u64::MAX) - &kept_ids;
    assert!(!ids.is_empty(), "the recovery has dropped no payment");
    ids
}

fn wait_for_forks(simulation: &mut Simulation, nodes: &[NodeIndex]) -> Result<(), Violation> {
    let has_stopped = |simulation: &Simulation, node: &NodeIndex| {
        let status = simulation.get_status(*node);
        status.is_some_and(|it| !it.ready && matches!(it.stall_reason, Some(StallReason::Fork { .. })))
    };
    simulation.run_until(2 * SECOND, "a fork", |it| nodes.iter().all(|node| has_stopped(it, node)))
}

/// Each of `nodes` must stop and stay out of the running incarnation, which must continue.
fn check_nodes_stop(simulation: &mut Simulation, nodes: &[NodeIndex]) -> Result<(), Violation> {
    wait_for_forks(simulation, nodes)?;
    simulation.run_for(SECOND)?;
    for node in nodes {
        assert_ne!(simulation.get_node_incarnation(*node), simulation.get_node_incarnation(0));
    }
    simulation.wait_for_new_receipt(RESUME_TIMEOUT_US)
}

/// Empties `nodes`. Every node must then take part, and every id must resolve.
fn check_nodes_rejoin(simulation: &mut Simulation, nodes: &[NodeIndex]) -> Result<(), Violation> {
    nodes.iter().for_each(|node| simulation.replace_disk(*node, &MemoryFileSystem::new(0)));
    start_nodes(simulation, &NODES);
    simulation.wait_for_honest_nodes(RESUME_TIMEOUT_US)?;
    simulation.wait_for_resolution(30 * SECOND)?;
    simulation.wait_for_backfill(30 * SECOND)
}

#[test]
fn survivors_keep_every_final_block_including_those_that_only_have_locks() {
    let locked_counts = run_seeds(&[], |simulation, _| {
        let backup = simulation.create_backup(OBSERVER);
        simulation.run_for(SECOND)?;
        let is_unpublished = |it: &Simulation| it.get_certifiable_height() > it.get_published_height();
        simulation.run_until(SECOND, "a final block that no node has published", is_unpublished)?;
        let height = simulation.get_certifiable_height();
        let hash = simulation.find_final_hash(height);
        restore_nodes(simulation, &[0, 1], &backup);
        let plan = recover_nodes(simulation, &NODES)?;
        assert_eq!(simulation.find_final_hash(height), hash);
        check_nodes_rejoin(simulation, &[])?;
        Ok(plan.request.proposal.locked_hashes.len())
    });
    assert!(locked_counts.iter().all(|count| *count > 0), "{locked_counts:?}");
}

#[test]
fn old_disks_and_readers_whose_head_survives_enter_by_themselves() {
    run_seeds(&[], |simulation, _| {
        let (absent_nodes, early_reader) = ([LAST_VERIFIER, OBSERVER], simulation.add_reader());
        absent_nodes.iter().for_each(|node| simulation.crash_node(*node, CrashMode::DropUnsynced));
        simulation.run_for(SECOND)?;
        let backup = simulation.create_backup(0);
        simulation.run_for(SECOND)?;
        let late_reader = simulation.add_reader();
        restore_nodes(simulation, &MAIN_NODES, &backup);
        let plan = recover_nodes(simulation, &MAIN_NODES)?;
        list_replaced_ids(simulation, IncarnationId::INITIAL, &plan);
        start_nodes(simulation, &absent_nodes);
        simulation.run_until(SECOND, "the entry", |it| {
            it.get_status(LAST_VERIFIER).is_some()
                && it.get_node_incarnation(LAST_VERIFIER) == plan.request.proposal.compute_id()
        })?;
        assert!(simulation.get_status(LAST_VERIFIER).unwrap().amnesiac);
        check_nodes_rejoin(simulation, &[])?;
        let incarnations =
            [early_reader, late_reader].map(|reader| simulation.get_reader_incarnation(reader));
        assert_eq!(incarnations, [Some(plan.request.proposal.compute_id()), None]);
        Ok(())
    });
}

/// In odd seeds those nodes keep running, cut off, during the recovery.
#[test]
fn old_disks_with_replaced_blocks_stop_alone() {
    run_seeds(&[], |simulation, seed| {
        let (backup, absent_nodes) = (simulation.create_backup(0), [LAST_VERIFIER, OBSERVER]);
        simulation.run_for((1 + seed % 3) * SECOND)?;
        simulation.isolate_nodes(&absent_nodes);
        MAIN_NODES.iter().for_each(|node| simulation.replace_disk(*node, &backup));
        if seed % 2 == 0 {
            absent_nodes.iter().for_each(|node| simulation.crash_node(*node, CrashMode::KeepUnsynced));
        }
        recover_nodes(simulation, &MAIN_NODES)?;
        simulation.heal_partitions();
        start_nodes(simulation, &absent_nodes);
        check_nodes_stop(simulation, &absent_nodes)?;
        check_nodes_rejoin(simulation, &absent_nodes)
    });
}

/// Until a quorum runs, nothing tells a node without the proof that the old log has ended.
#[test]
fn restored_sequencers_that_replay_an_old_disk_before_they_enter_stop_until_they_are_emptied() {
    run_seeds(&[], |simulation, _| {
        let (backup, stale_nodes) =
            (simulation.create_backup(0), [LAST_VERIFIER, SEQUENCER, SEQUENCER + 1, OBSERVER]);
        simulation.run_for(2 * SECOND)?;
        restore_nodes(simulation, &MAIN_NODES, &backup);
        let plan = approve_plan(simulation, &MAIN_NODES);
        simulation.submit_recovery(&plan, &[0]);
        start_nodes(simulation, &stale_nodes);
        simulation.run_for(2 * SECOND)?;
        start_nodes(simulation, &MAIN_NODES);
        wait_for_forks(simulation, &stale_nodes)?;
        check_nodes_rejoin(simulation, &stale_nodes)
    });
}

/// The second backup precedes the first, follows it in the replaced log, or is of the first recovery's log.
#[test]
fn second_recovery_from_another_backup_ends_the_first() {
    run_seeds(&[LAST_VERIFIER], |simulation, seed| {
        let mut backups = Vec::new();
        for _ in 0..3 {
            simulation.add_reader();
            backups.push(simulation.create_backup(0));
            simulation.run_for(500 * MILLISECOND)?;
        }
        restore_nodes(simulation, &NODES, &backups.remove(1));
        let first_id = recover_nodes(simulation, &NODES)?.request.proposal.compute_id();
        simulation.wait_for_honest_nodes(RESUME_TIMEOUT_US)?;
        backups.push(simulation.create_backup(0));
        simulation.run_for(SECOND)?;
        let reader = simulation.add_reader();

        let nodes = &NODES[..usize::from(OBSERVER)];
        restore_nodes(simulation, nodes, &backups[seed as usize % 3]);
        let plan = recover_nodes(simulation, nodes)?;
        assert_eq!(plan.request.proposal.parent == first_id, seed % 3 == 2);
        start_nodes(simulation, &[OBSERVER]);
        check_nodes_stop(simulation, &[OBSERVER])?;
        assert_eq!(simulation.get_node_incarnation(OBSERVER), first_id);
        assert_eq!(simulation.get_reader_incarnation(reader), None);
        check_nodes_rejoin(simulation, &[OBSERVER])
    });
}

#[test]
fn abandoned_proof_moves_no_node_and_is_not_approved_again() {
    run_seeds(&[LAST_VERIFIER], |simulation, _| {
        let reader = simulation.add_reader();
        simulation.run_for(SECOND)?;
        let backup = simulation.create_backup(0);
        simulation.run_for(SECOND)?;
        restore_nodes(simulation, &NODES, &backup);
        let mut abandoned = approve_plan(simulation, &NODES);

        // The liar offers the proof to the restored verifiers whose signatures it holds.
        restore_nodes(simulation, &NODES, &backup);
        start_nodes(simulation, &NODES);
        simulation.run_for(2 * SECOND)?;
        assert!(simulation.get_coverage("proof without a fresh quorum") > 0);
        assert!(NODES.iter().all(|node| simulation.get_node_incarnation(*node).is_initial()));
        assert_eq!(simulation.get_reader_incarnation(reader), Some(IncarnationId::INITIAL));
        assert_eq!(simulation.approve_recovery(&mut abandoned, 0), Err(ApprovalError::UnlistedDisk));

        let id = recover_nodes(simulation, &NODES)?.request.proposal.compute_id();
        // Nodes search only while their log stands still.
        [SEQUENCER, SEQUENCER + 1]
            .iter()
            .for_each(|node| simulation.crash_node(*node, CrashMode::KeepUnsynced));
        let offer_count = simulation.get_coverage("proof without a fresh quorum");
        simulation.run_for(2 * SECOND)?;
        assert!(simulation.get_coverage("proof without a fresh quorum") > offer_count);
        check_nodes_rejoin(simulation, &[])?;
        assert!(NODES.iter().all(|node| simulation.get_node_incarnation(*node) == id));
        assert_eq!(simulation.get_reader_incarnation(reader), Some(id));
        Ok(())
    });
}

#[test]
fn verifier_that_has_approved_stays_stopped_and_the_running_log_refuses_the_proposal() {
    run_seeds(&[], |simulation, _| {
        let mut plan = simulation.propose_recovery(&NODES);
        simulation.approve_recovery(&mut plan, 0).unwrap();
        let count_votes =
            |it: &Simulation| it.iter_votes().filter(|(_, signers)| signers.contains(&0)).count();
        let vote_count = count_votes(simulation);
        start_nodes(simulation, &NODES);
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US)?;
        simulation.run_for(SECOND)?;
        assert_eq!(count_votes(simulation), vote_count);
        let refusal = simulation.approve_recovery(&mut plan, 1);
        assert!(matches!(refusal, Err(ApprovalError::DropsBlock { .. })), "{refusal:?}");
        check_nodes_rejoin(simulation, &[0])
    });
}

/// In odd seeds the dropped epoch has replaced every key. The new log then makes another epoch of that number.
#[test]
fn recovery_drops_an_epoch_whose_disk_returns() {
    run_seeds(&[LAST_VERIFIER], |simulation, seed| {
        let change_epoch = |simulation: &mut Simulation, stake, has_new_keys| {
            let mut config = simulation.create_next_config();
            for member in &mut config.nodes {
                member.stake *= stake;
                if has_new_keys {
                    member.public_key = simulation.create_key(&format!("dropped {}", member.id));
                }
            }
            simulation.start_epoch_change(config, false);
            simulation.wait_for_epoch_change(10 * SECOND)?;
            simulation.wait_for_honest_nodes(RESUME_TIMEOUT_US)
        };
        let backup = simulation.create_backup(0);
        change_epoch(simulation, 2, seed % 2 == 1)?;
        let reader = simulation.add_reader();
        let nodes = &NODES[..usize::from(OBSERVER)];
        restore_nodes(simulation, nodes, &backup);
        // The client would otherwise repeat the change.
        simulation.run_for(u64::from(ID_WINDOW_MS) * MILLISECOND)?;
        let plan = recover_nodes(simulation, nodes)?;
        assert_eq!((plan.request.proposal.get_epoch(), simulation.get_node_epoch(OBSERVER)), (0, 1));
        start_nodes(simulation, &[OBSERVER]);
        if seed % 2 == 0 {
            check_nodes_stop(simulation, &[OBSERVER])?;
        } else {
            simulation.run_for(2 * SECOND)?;
            assert!(simulation.get_coverage("recovery under retired keys") > 0);
            assert!(!simulation.get_status(OBSERVER).unwrap().ready);
        }
        assert_eq!(
            simulation.get_reader_incarnation(reader),
            (seed % 2 == 1).then_some(IncarnationId::INITIAL)
        );
        simulation.replace_disk(OBSERVER, &backup);
        start_nodes(simulation, &[OBSERVER]);
        change_epoch(simulation, 3, false)?;
        assert_eq!(simulation.get_node_epoch(OBSERVER), 1);
        check_nodes_rejoin(simulation, &[])
    });
}

/// The checker's model fails a second outcome of any id.
#[test]
fn client_that_resends_everything_within_the_id_window_pays_only_the_dropped_payments_again() {
    run_seeds(&[], |simulation, _| {
        let backup = simulation.create_backup(0);
        simulation.run_for(500 * MILLISECOND)?;
        restore_nodes(simulation, &NODES, &backup);
        let plan = recover_nodes(simulation, &NODES)?;
        check_nodes_rejoin(simulation, &[])?;
        let kept_ids =
            simulation.list_committed_ids(IncarnationId::INITIAL, plan.request.proposal.get_last_height());
        let new_ids = simulation.list_committed_ids(plan.request.proposal.compute_id(), u64::MAX);
        assert!(!kept_ids.is_empty() && kept_ids.is_subset(&new_ids));
        assert!(!list_replaced_ids(simulation, IncarnationId::INITIAL, &plan).is_disjoint(&new_ids));
        Ok(())
    });
}

/// The replaced log has the higher views and heights.
#[test]
fn liars_neither_replay_expired_payments_nor_stop_the_cluster_with_replaced_certificates() {
    run_seeds(&[LAST_VERIFIER, SEQUENCER], |simulation, _| {
        let backup = simulation.create_backup(0);
        simulation.run_for(5 * SECOND)?;
        restore_nodes(simulation, &NODES, &backup);
        simulation.set_submitting(false);
        simulation.run_for(u64::from(ID_WINDOW_MS) * MILLISECOND + SECOND)?;
        let plan = approve_plan(simulation, &NODES);
        simulation.submit_recovery(&plan, &NODES);
        // Only the liar can propose the first block.
        start_nodes(simulation, &[0, 1, 2, LAST_VERIFIER, SEQUENCER, OBSERVER]);
        let has_replayed = |it: &Simulation| it.get_coverage("backdated block of replaced envelopes") > 0;
        simulation.run_until(RESUME_TIMEOUT_US, "a backdated block", has_replayed)?;
        simulation.run_for(SECOND)?;
        simulation.set_submitting(true);
        check_nodes_rejoin(simulation, &[])?;
        assert!(simulation.get_coverage("message of another incarnation") > 0);
        let new_ids = simulation.list_committed_ids(plan.request.proposal.compute_id(), u64::MAX);
        assert!(list_replaced_ids(simulation, IncarnationId::INITIAL, &plan).is_disjoint(&new_ids));
        Ok(())
    });
}
