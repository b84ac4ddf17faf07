//! A node with an old, empty or damaged disk neither votes nor answers until it has caught up.

use attestlog_consensus::StateSyncThreshold;
use attestlog_simulator::{Behavior, DiskLoss, MILLISECOND, SECOND, Setup, Simulation};
use attestlog_storage::CrashMode;
use attestlog_types::NodeIndex;

use crate::{RESUME_TIMEOUT_US, start_cluster};

const VERIFIER: NodeIndex = 0;
const SEQUENCER: NodeIndex = 4;
const OBSERVER: NodeIndex = 6;

fn count_votes_of(simulation: &Simulation, node: NodeIndex) -> usize {
    simulation.iter_votes().filter(|(_, signers)| signers.contains(&node)).count()
}

#[test]
fn node_with_a_lost_disk_neither_votes_nor_answers_until_it_has_caught_up() {
    for node in [VERIFIER, SEQUENCER, OBSERVER] {
        for seed in 0..6 {
            let mut simulation = start_cluster(Setup { observer_count: 1, ..Setup::new(seed, &[1; 4], 2) });
            let losses =
                [DiskLoss::Old(simulation.copy_disk(node)), DiskLoss::Empty, DiskLoss::FlippedBits(8)];
            simulation.run_for(3 * SECOND).unwrap();
            let served_height = simulation.get_status(node).unwrap().final_height;
            let vote_count = count_votes_of(&simulation, node);
            simulation.lose_disk(node, losses.into_iter().nth(seed as usize % 3).unwrap());

            // Without a quorum's replies the node cannot tell how old its disk is.
            simulation.isolate_nodes(&[node]);
            simulation.start_node(node, 0);
            simulation.run_for(2 * SECOND).unwrap();
            let status = simulation.get_status(node).unwrap();
            assert!(!status.ready && !status.voting, "{status:?}");

            simulation.heal_partitions();
            let is_ready = |it: &Simulation| it.get_status(node).unwrap().ready;
            simulation.run_until(RESUME_TIMEOUT_US, "the node to be ready", is_ready).unwrap();
            assert!(simulation.get_status(node).unwrap().final_height >= served_height);
            assert_eq!(count_votes_of(&simulation, node), vote_count);

            // Its vote becomes essential.
            simulation.wait_for_honest_nodes(RESUME_TIMEOUT_US).unwrap();
            simulation.crash_node(1, CrashMode::KeepUnsynced);
            simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
        }
    }
}

#[test]
fn repeated_power_cuts_lose_no_receipt() {
    let mut simulation =
        start_cluster(Setup { submission_interval_us: 5 * MILLISECOND, ..Setup::new(1, &[1; 4], 2) });
    for round in 0..40 {
        for node in simulation.get_genesis().get_first_committee().get_nodes() {
            simulation.crash_node(node, [CrashMode::DropUnsynced, CrashMode::TearUnsynced][round % 2]);
            simulation.start_node(node, MILLISECOND);
        }
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    }
    simulation.wait_for_resolution(RESUME_TIMEOUT_US).unwrap();
}

/// Only the liar has the state of those blocks, and it stops once it has shown their certificate.
#[test]
fn verifiers_replay_their_own_blocks_whose_certificate_was_withheld_until_a_power_cut() {
    for seed in 0..4 {
        let mut setup = Setup { submission_interval_us: 5 * MILLISECOND, ..Setup::new(seed, &[1; 4], 1) };
        setup.core.state_sync_threshold = Some(StateSyncThreshold { cost_per_block: 1, fixed_cost: 10 });
        setup.adversaries.insert(SEQUENCER, Behavior::WithholdCertificates);
        let mut simulation = Simulation::new(setup);
        simulation.run_for(2 * SECOND).unwrap();
        let height = simulation.get_certifiable_height();
        assert!(height >= simulation.get_status(VERIFIER).unwrap().final_height + 20);
        (0..=SEQUENCER).for_each(|node| simulation.crash_node(node, CrashMode::KeepUnsynced));
        (0..SEQUENCER).for_each(|node| simulation.start_node(node, 0));
        simulation.replace_with_honest_node(SEQUENCER);
        let is_certified = |it: &Simulation| {
            (0..SEQUENCER)
                .all(|node| it.get_status(node).is_some_and(|status| status.certified_height >= height))
        };
        simulation.run_until(SECOND, "the certificate", is_certified).unwrap();
        simulation.crash_node(SEQUENCER, CrashMode::KeepUnsynced);
        let is_final = |it: &Simulation| it.get_status(VERIFIER).unwrap().final_height >= height;
        simulation.run_until(RESUME_TIMEOUT_US, "the withheld blocks", is_final).unwrap();
    }
}

/// In some seeds the liar shows that certificate to a starting verifier, which then leaves its state unloaded.
#[test]
fn needed_verifier_gets_a_state_although_only_a_liar_has_the_certificate_of_the_probed_head() {
    const LIAR: NodeIndex = 3;
    const HONEST_SEQUENCER: NodeIndex = 5;
    for seed in 0..16 {
        let mut setup = Setup { submission_interval_us: 5 * MILLISECOND, ..Setup::new(seed, &[1; 4], 2) };
        setup.core.state_sync_threshold = Some(StateSyncThreshold { cost_per_block: 1, fixed_cost: 10 });
        (setup.probe.min_account_count, setup.probe.min_log_age_us, setup.has_state_loader) = (0, 0, true);
        setup
            .adversaries
            .extend([(SEQUENCER, Behavior::WithholdCertificates), (LIAR, Behavior::LyingServer)]);
        let mut simulation = Simulation::new(setup);
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
        simulation.run_for(100 * MILLISECOND).unwrap();
        simulation.crash_node(HONEST_SEQUENCER, CrashMode::KeepUnsynced);
        let is_withheld = |it: &Simulation| it.get_certifiable_height() >= it.get_published_height() + 10;
        simulation.run_until(RESUME_TIMEOUT_US, "withheld certificates", is_withheld).unwrap();
        simulation.crash_node(SEQUENCER, CrashMode::KeepUnsynced);
        for node in 0..LIAR {
            simulation.crash_node(node, CrashMode::KeepUnsynced);
            simulation.start_node(node, 0);
        }
        simulation.run_for(10 * MILLISECOND).unwrap();
        simulation.crash_node(LIAR, CrashMode::KeepUnsynced);
        simulation.start_node(HONEST_SEQUENCER, 0);
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    }
}
