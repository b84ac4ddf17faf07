//! Execution that differs between nodes.

use attestlog_consensus::{
    Dissent, DivergenceCause, DivergenceReport, ExecutionTrace, Input, Message, Report, StallReason,
    StateSyncReason,
};
use attestlog_types::NodeIndex;

use crate::cluster::{Cluster, MS, SECOND};
use crate::executor::ExecutionFault;

/// Submits 5 transfers for one block. The third executes differently on each of `faulty_nodes`, and its
/// amount is returned.
fn submit_diverging_block(
    cluster: &mut Cluster,
    faulty_nodes: impl IntoIterator<Item = NodeIndex>,
    affects_plain_path: bool,
) -> u64 {
    let amount = cluster.get_next_amount() + 2;
    for node in faulty_nodes {
        let salt = u64::from(node) + 1;
        cluster.get_process(node).executor.fault = Some(ExecutionFault { amount, salt, affects_plain_path });
    }
    (0..5).for_each(|_| cluster.submit_transfer());
    amount
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start_default(7);
    cluster.run_for(305 * MS);
    cluster
}

fn find_last_report(cluster: &Cluster, node: NodeIndex, cause: DivergenceCause) -> &DivergenceReport {
    let reports = &cluster.nodes[usize::from(node)].reports;
    let found = reports.iter().rev().find_map(|report| match report {
        Report::Divergence(report) if report.cause == cause => Some(report),
        _ => None,
    });
    found.unwrap_or_else(|| panic!("node {node} has no {cause:?} report in {reports:#?}"))
}

#[test]
fn tuned_path_fault_on_every_verifier_costs_no_view() {
    let mut cluster = start_cluster();
    let view = cluster.get_view();
    let amount = submit_diverging_block(&mut cluster, 0..7, false);
    cluster.wait_until(20 * MS, |cluster| cluster.latencies_us.contains_key(&amount));
    assert_eq!(cluster.get_view(), view);
    let entry = find_last_report(&cluster, 0, DivergenceCause::TunedPath).first_difference.clone().unwrap();
    assert_eq!((entry.index, entry.accounts), (2, vec![1, 2]));
}

#[test]
fn diverged_minority_is_reported_and_repairs_itself() {
    let mut cluster = start_cluster();
    let (sequencer, start_us) = (cluster.get_sequencer(0), cluster.now_us);
    let amount = submit_diverging_block(&mut cluster, 0..2, true);
    cluster.wait_until(20 * MS, |cluster| !cluster.get_status(0).ready);
    assert_eq!(cluster.get_status(0).stall_reason, Some(StallReason::StateSync(StateSyncReason::Diverged)));
    cluster.wait_until_healthy(SECOND);

    assert!(cluster.latencies_us.contains_key(&amount) && cluster.get_longest_gap_us(start_us) < 30 * MS);
    assert_eq!(cluster.nodes[1].state_syncs, [StateSyncReason::Diverged]);
    let report = find_last_report(&cluster, sequencer, DivergenceCause::MinorityDissent);
    assert_eq!(report.first_difference.as_ref().map(|entry| entry.index), Some(2));
    assert_eq!(report.results.iter().map(|result| result.stake).collect::<Vec<_>>(), [5, 1, 1]);
    assert_eq!(report.quarantined_envelope, None);
}

#[test]
fn blocking_dissent_ends_the_view_and_quarantines_the_envelope() {
    for faulty_nodes in [0..3, 0..7, 0..11] {
        let mut cluster = start_cluster();
        let (successor, start_us) = (cluster.get_sequencer(1), cluster.now_us);
        let amount = submit_diverging_block(&mut cluster, faulty_nodes.clone(), true);
        cluster.run_for(150 * MS);
        let report = find_last_report(&cluster, successor, DivergenceCause::BlockingDissent);
        let entry = report.first_difference.as_ref().unwrap();
        assert_eq!((entry.index, report.quarantined_envelope), (2, Some(entry.envelope_hash)));

        (amount - 2..amount + 3).for_each(|amount| cluster.resend_transfer(amount));
        cluster.run_for(20 * MS);
        let final_flags =
            [0, 1, 2, 3, 4].map(|index| cluster.latencies_us.contains_key(&(amount - 2 + index)));
        assert_eq!(final_flags, [true, true, false, true, true], "faulty nodes {faulty_nodes:?}");
        assert!(cluster.get_longest_gap_us(start_us) < 50 * MS);
    }
}

#[test]
fn wrong_sequencer_causes_no_quarantine_and_changes_to_the_plain_path() {
    let mut cluster = start_cluster();
    let (sequencer, successor) = (cluster.get_sequencer(0), cluster.get_sequencer(1));
    let amount = submit_diverging_block(&mut cluster, [sequencer], false);
    cluster.run_for(150 * MS);
    let report = find_last_report(&cluster, successor, DivergenceCause::BlockingDissent);
    assert_eq!(report.quarantined_envelope, None);
    assert_eq!(report.results.iter().map(|result| result.stake).collect::<Vec<_>>(), [0, 7]);

    cluster.wait_until(7 * SECOND, |cluster| cluster.get_status(sequencer).leading);
    let view = cluster.get_view();
    cluster.resend_transfer(amount);
    cluster.wait_until(20 * MS, |cluster| cluster.latencies_us.contains_key(&amount));
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn false_dissent_of_a_minority_quarantines_nothing() {
    let mut cluster = start_cluster();
    let (view, sequencer) = (cluster.get_view(), cluster.get_sequencer(0));
    let header = *cluster.final_headers.last().unwrap();
    for verifier in 0..2 {
        let trace = ExecutionTrace { roots: cluster.genesis.get_header().into(), entry_digests: Vec::new() };
        let key = &cluster.keys.node_keys[usize::from(verifier)];
        let dissent = Dissent::sign(&cluster.committee, key, header.height, header.compute_hash(), trace);
        // Verifier 2 relays what it did not sign.
        for from in [verifier, 2] {
            cluster.apply_input(
                sequencer,
                Input::Message { from, message: Message::Dissent(Box::new(dissent.clone())) },
            );
        }
    }
    cluster.run_for(200 * MS);
    assert_eq!(cluster.get_view(), view);
    let report = find_last_report(&cluster, sequencer, DivergenceCause::MinorityDissent);
    assert_eq!((&report.results[1].nodes, report.quarantined_envelope), (&vec![0, 1], None));
}

#[test]
fn log_stops_and_says_why_when_a_third_has_damaged_state() {
    let mut cluster = start_cluster();
    let height = cluster.get_height();
    (0..3).for_each(|verifier| cluster.get_process(verifier).executor.state_salt = 1);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_height(), height);
    for node in cluster.committee.get_sequencers().chain([0]) {
        let reason = cluster.get_status(node).stall_reason;
        assert!(matches!(reason, Some(StallReason::Divergence { .. })), "node {node}: {reason:?}");
    }

    cluster.apply_input(0, Input::StateDamaged);
    cluster.wait_until_healthy(3 * SECOND);
}

/// Verifiers keep reporting each abandoned block, long after sequencers have dropped it from memory.
#[test]
fn many_abandoned_blocks_at_one_height_are_not_proposed_again() {
    for abandoned_count in [5, 17, 20, 24, 40] {
        let mut cluster = start_cluster();
        let (height, last_view) = (cluster.get_height(), cluster.get_view() + abandoned_count);
        (0..3).for_each(|verifier| cluster.get_process(verifier).executor.state_salt = 1);
        cluster.wait_until(abandoned_count * 100 * MS, |cluster| cluster.get_view() >= last_view);
        (0..3).for_each(|verifier| cluster.get_process(verifier).executor.state_salt = 0);
        cluster.wait_until(200 * MS, |cluster| cluster.get_height() > height);
    }
}

#[test]
fn status_names_the_divergence_while_only_empty_blocks_become_final() {
    let mut cluster = start_cluster();
    cluster.load_interval_us = None;
    cluster.run_for(100 * MS);
    let (height, amount, sequencer) =
        (cluster.get_height(), cluster.get_next_amount(), cluster.get_sequencer(1));
    for node in 0..3 {
        cluster.get_process(node).executor.fault =
            Some(ExecutionFault { amount, salt: 1, affects_plain_path: true });
    }
    cluster.submit_transfer();
    cluster.run_for(1_500 * MS);
    assert!(cluster.get_height() > height + 5);
    let reason = cluster.get_status(sequencer).stall_reason;
    assert!(matches!(reason, Some(StallReason::Divergence { dissenting_stake: 3, .. })), "{reason:?}");

    cluster.submit_transfer();
    cluster.wait_until(100 * MS, |cluster| cluster.get_status(sequencer).stall_reason.is_none());
}
