//! The only honest sequencer returns after an outage, or the liars keep the verifiers busy. Each test is one cause
//! of a missed bound in the random seeds. See `journal/adversaries.md`.

use attestlog_simulator::{Attack, Behavior, MILLISECOND, SECOND, Setup, Simulation};
use attestlog_storage::CrashMode;
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use attestlog_types::{Operation, TransferId};

use crate::RESUME_TIMEOUT_US;
use crate::attacks::{create_attack, require_max_delay};

const CENSORS: &str = "term=never short_term=never envelope_delay=never";

/// Stops the honest sequencer for `outage_us` and a little more each time, so that it returns in different views.
fn repeat_outages(setup: Setup, outage_us: u64, check: impl Fn(&mut Simulation)) {
    let mut simulation = Simulation::new(Setup { strategy_start_us: 0, ..setup });
    let honest_sequencer = simulation.get_genesis().get_first_committee().get_sequencers().last().unwrap();
    for index in 0..5 {
        simulation.crash_node(honest_sequencer, CrashMode::KeepUnsynced);
        simulation.run_for(outage_us + index * 450 * MILLISECOND).unwrap();
        simulation.start_node(honest_sequencer, 0);
        check(&mut simulation);
    }
}

fn check_payments(simulation: &mut Simulation) {
    let (index, end_us) = (simulation.get_payments().len(), simulation.get_now_us() + SECOND);
    simulation.check_payment_delays(index, end_us, RESUME_TIMEOUT_US).unwrap();
}

#[test]
fn backlog_of_an_outage_reaches_the_honest_sequencer_within_its_short_term() {
    for strategy in [CENSORS, "term=never short_term=never envelope_delay=never credit_claim=zero"] {
        let mut setup = create_attack(3, strategy).create_setup();
        (setup.max_network_delay_us, setup.core.max_block_operations) = (30 * MILLISECOND, 1_000);
        repeat_outages(setup, 10 * SECOND, check_payments);
    }
}

#[test]
fn liars_that_only_cause_activity_leave_the_honest_sequencer_a_block_within_five_seconds() {
    let setup = create_attack(3, "term=never proposal_delay=never false_proposals=yes").create_setup();
    repeat_outages(Setup { submitter_count: 0, ..setup }, 12 * SECOND, |simulation| {
        let height = simulation.get_certifiable_height();
        simulation
            .run_until(RESUME_TIMEOUT_US, "a new block", |it| it.get_published_height() > height)
            .unwrap();
    });
}

#[test]
fn liars_that_keep_the_verifiers_busy_delay_no_payment_by_five_seconds() {
    for lies in ["credit_claim=zero", "false_term_ending=yes credit_claim=unlimited handover_delay=never"] {
        let strategy = format!("{CENSORS} padding=continuous {lies}");
        require_max_delay(Attack { is_busy: true, ..create_attack(3, &strategy) }, RESUME_TIMEOUT_US);
    }
}

#[test]
fn liars_that_leave_the_honest_term_full_blocks_to_finalize_delay_no_payment_by_five_seconds() {
    let strategy = format!(
        "{CENSORS} padding=continuous omits_bodies=yes proposal_targets=blocking_set reply_delay=never \
        lock_delay=never credit_claim=unlimited false_reports=own vote_delay=never timeout_delay=never \
        overdue_delay=never receipt_delay=never"
    );
    let attack = Attack { has_sites: true, has_costs: true, ..create_attack(3, &strategy) };
    require_max_delay(attack, RESUME_TIMEOUT_US);
    repeat_outages(attack.create_setup(), 6 * SECOND, check_payments);
}

fn require_bound_with_costs(has_sites: bool, strategy: &str) {
    require_max_delay(Attack { has_sites, has_costs: true, ..create_attack(3, strategy) }, RESUME_TIMEOUT_US);
}

#[test]
fn false_timeout_does_not_end_an_honest_term_with_full_blocks() {
    require_bound_with_costs(
        false,
        "proposal_delay=never equivocates_batches=yes stream_flood=valid verifier_behavior=Accomplice false_relays=yes",
    );
}

#[test]
fn liars_cannot_split_a_backlog_into_single_operations() {
    for claims in ["", "term=never timeout_delay=never false_reports=distinct"] {
        let strategy = format!(
            "sequencer_behavior=StarveStandbys proposal_delay=never proposal_targets=blocking_set reply_delay=never \
            false_term_ending=yes false_proposals=yes pong_delay=190 padding=continuous envelope_delay=never \
            refusal=partly_logged overdue_delay=never stream_flood=valid {claims}"
        );
        require_bound_with_costs(false, &strategy);
    }
}

#[test]
fn hidden_chain_does_not_use_up_the_honest_term() {
    for claims in ["false_reports=own", "term=never timeout_delay=never false_reports=distinct"] {
        let strategy = format!(
            "sequencer_behavior=StarveStandbys short_term=never proposal_delay=10 proposal_targets=blocking_set \
            lock_delay=10 finality_delay=never reply_delay=never heartbeat_claim=behind pong_delay=190 padding=continuous \
            envelope_delay=never overdue_delay=never receipt_delay=never stream_flood=forged \
            verifier_behavior=ExtremeValues vote_delay=never {claims}"
        );
        require_bound_with_costs(true, &strategy);
    }
}

#[test]
fn standby_that_a_liar_keeps_behind_still_leads() {
    let mut setup = Setup::new(0, &[1; 4], 2);
    (setup.submitter_count, setup.max_execution_delay_us) = (1, 10 * MILLISECOND);
    setup.adversaries.insert(4, Behavior::StarveStandbys);
    repeat_outages(setup, SECOND, check_payments);
}

#[test]
fn postdated_blocks_do_not_make_the_honest_sequencer_refuse_its_envelopes() {
    let mut setup = Setup { submitter_count: 2, ..Setup::new(0, &[1; 4], 4) };
    setup.adversaries.extend([4, 5, 6].map(|node| (node, Behavior::Postdate)));
    Simulation::new(setup).check_payment_delays(0, 20 * SECOND, RESUME_TIMEOUT_US).unwrap();
}

/// `id_window_before` is 250 ms here, which is less than `max_clock_skew` and than the age of the last block.
#[test]
fn origin_with_an_old_last_block_does_not_refuse_a_new_id_as_early() {
    let mut simulation =
        crate::start_cluster(Setup { id_window_after_ms: 1_000, ..Setup::new(0, &[1; 4], 1) });
    simulation.set_submitting(false);
    simulation.run_for(SECOND).unwrap();
    (0..4).for_each(|node| simulation.pause_node(node, 900 * MILLISECOND));
    simulation.run_for(850 * MILLISECOND).unwrap();
    let id = TransferId::new((GENESIS_TIMESTAMP_US + simulation.get_now_us()) / 1000, 0);
    let index = simulation.submit_operations(vec![Operation::new_transfer(id, 1, 2, 1)]);
    simulation.run_until(SECOND, "a receipt", |it| it.has_receipt(index)).unwrap();
}

/// Returns a cluster in a long term, in which replaying 10 s of the log takes several seconds.
fn start_cluster_with_slow_replay(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(Setup {
        submitter_count: 8,
        payment_interval_us: 40 * MILLISECOND,
        max_execution_delay_us: 4 * MILLISECOND,
        ..Setup::new(seed, &[1; 7], 4)
    });
    simulation.run_for(14 * SECOND).unwrap();
    simulation
}

fn get_view(simulation: &Simulation) -> u64 {
    simulation.get_status(0).unwrap().view
}

#[test]
fn standby_that_returns_from_a_partition_ends_no_term() {
    for seed in 0..2 {
        let mut simulation = start_cluster_with_slow_replay(seed);
        let view = get_view(&simulation);
        let standby = simulation.get_genesis().get_first_committee().get_view_sequencer(view + 1);
        // Its clients still reach it, so it holds envelopes that become final through the other sequencers.
        simulation.isolate_nodes(&[standby]);
        simulation.run_for(10 * SECOND).unwrap();
        simulation.heal_partitions();
        let height = simulation.get_published_height();
        simulation.run_for(8 * SECOND).unwrap();
        assert!(simulation.get_status(standby).unwrap().final_height > height, "seed {seed}");
        assert_eq!(get_view(&simulation), view, "seed {seed}");
    }
}

#[test]
fn verifiers_that_catch_up_together_cost_one_handover() {
    for seed in 0..2 {
        let mut simulation = start_cluster_with_slow_replay(seed);
        let view = get_view(&simulation);
        for (verifier, delay_ms) in [(5, 10_000), (6, 10_600)] {
            simulation.crash_node(verifier, CrashMode::KeepUnsynced);
            simulation.start_node(verifier, delay_ms * MILLISECOND);
        }
        simulation.run_for(18 * SECOND).unwrap();
        assert!([5, 6].iter().all(|it| simulation.get_status(*it).unwrap().voting), "seed {seed}");
        assert_eq!(get_view(&simulation), view + 1, "seed {seed}");
    }
}
