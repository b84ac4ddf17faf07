//! Links and disks that are far slower than the recommended ones cost time, but stop nothing.

use attestlog_network::DisseminationMethod;
use attestlog_simulator::{
    CostModel, MILLISECOND, Payment, SECOND, Setup, Simulation, Traffic, Uplink, create_overload_setup,
};
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use attestlog_types::{NodeIndex, Operation, TransferId};

use crate::RESUME_TIMEOUT_US;

/// Offers 60,000 transfers a second for 3 s, and one more after `drain_us`.
/// Only the sequencers' links are slow unless `limits_verifiers`.
fn check_burst(verifier_count: NodeIndex, megabits_per_second: u64, limits_verifiers: bool, drain_us: u64) {
    let mut setup = Setup {
        traffic: Some(Traffic { transfers_per_second: 60_000, max_envelope_operations: 2048 }),
        submitter_count: 3,
        snapshot_interval_entries: u64::MAX,
        ..Setup::new(1, &vec![1; verifier_count.into()], 4)
    };
    setup.tuning.dissemination.method = DisseminationMethod::Stripes;
    let mut simulation = Simulation::new(setup);
    simulation.set_submitting(false);
    simulation.run_for(SECOND).unwrap();
    let uplink = Uplink {
        bytes_per_second: Some(megabits_per_second * 125_000),
        max_control_queueing_us: Some(50 * MILLISECOND),
        ..Uplink::default()
    };
    let first_node = if limits_verifiers { 0 } else { verifier_count };
    (first_node..verifier_count + 4).for_each(|node| simulation.set_uplink(node, uplink));
    simulation.set_submitting(true);
    simulation.run_for(3 * SECOND).unwrap();
    simulation.set_submitting(false);
    simulation.run_for(drain_us).unwrap();
    let id = TransferId::new((GENESIS_TIMESTAMP_US + simulation.get_now_us()) / 1000, 1);
    let index = simulation.submit_operations(vec![Operation::new_transfer(id, 1, 2, 1)]);
    simulation.run_until(RESUME_TIMEOUT_US, "a later payment", |it| it.has_receipt(index)).unwrap();
}

#[test]
fn log_resumes_after_a_burst_on_a_slow_network() {
    check_burst(4, 20, true, 15 * SECOND);
}

#[test]
fn reports_to_many_verifiers_do_not_fill_the_links_of_the_sequencers() {
    check_burst(16, 50, false, 5 * SECOND);
}

#[test]
fn rate_is_kept_when_the_disks_slow_down_after_the_start() {
    let mut simulation = Simulation::new(create_overload_setup(0, CostModel::new(50, 50), 200));
    simulation.run_for(10 * SECOND).unwrap();
    simulation.set_max_sync_delay(110 * MILLISECOND);
    simulation.run_for(20 * SECOND).unwrap();
    let (index, end_us) = (simulation.get_payments().len(), simulation.get_now_us() + 10 * SECOND);
    simulation.check_payment_delays(index, end_us, RESUME_TIMEOUT_US).unwrap();
}

#[test]
fn log_advances_although_every_sync_outlasts_the_longest_progress_timeout() {
    let mut simulation = crate::start_cluster(Setup::new(1, &[1; 4], 4));
    simulation.set_submitting(false);
    simulation.set_max_sync_delay(5 * SECOND);
    for _ in 0..3 {
        simulation.run_for(5 * SECOND).unwrap();
        let height = simulation.get_published_height();
        simulation.run_until(300 * SECOND, "another block", |it| it.get_published_height() > height).unwrap();
    }
}

/// An envelope needs over 1 s to reach a block, and ids expire before the submitters' timeout.
#[test]
fn submitters_keep_getting_receipts_while_their_backlog_outlasts_the_id_window() {
    let mut setup = Setup {
        traffic: Some(Traffic { transfers_per_second: 8_000, max_envelope_operations: 2048 }),
        submitter_count: 3,
        id_window_after_ms: 8_000,
        max_sync_delay_us: 250 * MILLISECOND,
        ..Setup::new(1, &[1; 4], 4)
    };
    setup.core.max_block_operations = 64;
    let mut simulation = Simulation::new(setup);
    simulation.run_for(40 * SECOND).unwrap();
    let is_counted = |it: &&Payment| it.submitter > 0 && it.receipt_us > Some(10 * SECOND);
    let receipt_count = simulation.get_payments().iter().filter(is_counted).count();
    assert!(receipt_count >= 3_000, "{receipt_count} receipts in 30 s");
}
