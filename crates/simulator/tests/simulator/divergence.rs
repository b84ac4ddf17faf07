//! A clock read or a dependence on map order strikes a block of 5,000 transfers.

use std::ops::Range;

use attestlog_consensus::faults::{CrashPoint, CrashStage};
use attestlog_consensus::{DifferingEntry, DivergenceCause, Report, StallReason};
use attestlog_ledger::ExecutionFault;
use attestlog_simulator::{Nondeterminism, SECOND, Setup, Simulation};
use attestlog_storage::CrashMode;
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use attestlog_types::{NodeIndex, Operation, TransferId};

use crate::{RESUME_TIMEOUT_US, start_cluster};

/// Verifier 0 holds 13% of the stake, the first two 33% and the first three 50%.
const STAKES: [u64; 5] = [13, 20, 17, 25, 25];
const ONE_VERIFIER: Range<NodeIndex> = 0..1;
const UNDER_A_THIRD: Range<NodeIndex> = 0..2;
const HALF: Range<NodeIndex> = 0..3;
const ALL_VERIFIERS: Range<NodeIndex> = 0..5;
const ALL_NODES: Range<NodeIndex> = 0..7;

const ENVELOPE_COUNT: usize = 5;
const ENVELOPE_OPERATIONS: usize = 1_000;
/// Marks the one transfer that a fault of `Scope::OneTransfer` affects.
const MARKED_CODE: u16 = 7;
const MARKED_INDEX: usize = 3_456;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scope {
    TunedPath,
    /// Every transfer, on both paths.
    BothPaths,
    /// The marked transfer, on both paths.
    OneTransfer,
}

struct Incident {
    simulation: Simulation,
    /// The first transfer that the fault changes.
    first_affected: Operation,
    submissions: Vec<usize>,
    height: u64,
}

fn create_fault(kind: Nondeterminism, scope: Scope, node: NodeIndex) -> ExecutionFault {
    ExecutionFault {
        affects_plain_path: scope != Scope::TunedPath,
        code: (scope == Scope::OneTransfer).then_some(MARKED_CODE),
        ..kind.create_fault(node.into())
    }
}

/// Runs `check` for each kind of nondeterminism. `nodes` is `None` for the active sequencer alone.
fn run_incident(nodes: Option<Range<NodeIndex>>, scope: Scope, check: impl Fn(&mut Incident)) {
    run_seeded_incident(1, nodes, scope, check);
}

fn run_seeded_incident(
    seed: u64,
    nodes: Option<Range<NodeIndex>>,
    scope: Scope,
    check: impl Fn(&mut Incident),
) {
    for kind in [Nondeterminism::ClockRead, Nondeterminism::MapOrder] {
        println!("{kind:?} with {scope:?} on {nodes:?}");
        let mut simulation = start_cluster(Setup { account_count: 200, ..Setup::new(seed, &STAKES, 2) });
        simulation.wait_for_resolution(RESUME_TIMEOUT_US).unwrap();
        let sequencer = simulation.get_status(0).unwrap().sequencer;
        for node in nodes.clone().unwrap_or(sequencer..sequencer + 1) {
            simulation.set_execution_fault(node, Some(create_fault(kind, scope, node)));
        }
        let time_ms = (GENESIS_TIMESTAMP_US + simulation.get_now_us()) / 1000;
        let create_transfer = |index: usize| Operation {
            code: if index == MARKED_INDEX { MARKED_CODE } else { 0 },
            ..Operation::new_transfer(
                TransferId::new(time_ms, index as u128),
                1 + index as u64 % 100,
                101 + index as u64 % 97,
                5,
            )
        };
        let transfers: Vec<_> = (0..ENVELOPE_COUNT * ENVELOPE_OPERATIONS).map(create_transfer).collect();
        let first_affected = transfers[if scope == Scope::OneTransfer { MARKED_INDEX } else { 0 }];
        let envelopes = transfers.chunks(ENVELOPE_OPERATIONS);
        let submissions =
            envelopes.map(|operations| simulation.submit_operations(operations.to_vec())).collect();
        let height = simulation.get_certifiable_height();
        check(&mut Incident { simulation, first_affected, submissions, height });
    }
}

impl Incident {
    /// `skipped_envelope` must stay without a receipt.
    fn require_receipts(&mut self, skipped_envelope: Option<usize>) {
        let submissions = &self.submissions;
        let is_done = |it: &Simulation| {
            (0..ENVELOPE_COUNT)
                .all(|index| it.has_receipt(submissions[index]) != (Some(index) == skipped_envelope))
        };
        self.simulation
            .run_until(RESUME_TIMEOUT_US, "the receipts of the unaffected envelopes", is_done)
            .unwrap();
        self.simulation.set_submitting(true);
        self.simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    }

    /// Some node's report with `cause` names the first affected transfer and its accounts.
    fn require_report(&mut self, cause: DivergenceCause) {
        let Operation { id, debit, credit, .. } = self.first_affected;
        let is_expected = |entry: &DifferingEntry| entry.id == id && entry.accounts == [debit, credit];
        let has_report = |it: &Simulation| {
            ALL_NODES.flat_map(|node| it.get_reports(node)).any(|report| {
                matches!(report, Report::Divergence(report)
                    if report.cause == cause && report.first_difference.as_ref().is_some_and(is_expected))
            })
        };
        self.simulation
            .run_until(RESUME_TIMEOUT_US, &format!("a report with {cause:?}"), has_report)
            .unwrap();
    }
}

#[test]
fn fault_in_the_tuned_path_of_any_verifiers_is_reported_and_bypassed() {
    for nodes in [ONE_VERIFIER, UNDER_A_THIRD, HALF, ALL_VERIFIERS] {
        run_incident(Some(nodes), Scope::TunedPath, |incident| {
            incident.require_receipts(None);
            incident.require_report(DivergenceCause::TunedPath);
        });
    }
}

#[test]
fn fault_in_the_tuned_path_of_sequencers_is_reported_and_bypassed() {
    for nodes in [None, Some(ALL_NODES)] {
        run_incident(nodes, Scope::TunedPath, |incident| {
            incident.require_receipts(None);
            incident.require_report(DivergenceCause::TunedPath);
        });
    }
}

#[test]
fn minority_is_outvoted_and_repairs_its_state() {
    for nodes in [ONE_VERIFIER, UNDER_A_THIRD] {
        for scope in [Scope::BothPaths, Scope::OneTransfer] {
            run_incident(Some(nodes.clone()), scope, |incident| {
                incident.require_receipts(None);
                incident.require_report(DivergenceCause::MinorityDissent);
                if scope == Scope::BothPaths {
                    nodes.clone().for_each(|node| incident.simulation.set_execution_fault(node, None));
                }
                incident.simulation.wait_for_honest_nodes(RESUME_TIMEOUT_US).unwrap();
            });
        }
    }
}

/// In about a quarter of the seeds, the verifier repairs its state and dissents again before the report is due.
#[test]
fn first_dissent_is_reported_although_a_second_follows_at_once() {
    for seed in 14..28 {
        run_seeded_incident(seed, Some(ONE_VERIFIER), Scope::BothPaths, |incident| {
            incident.require_report(DivergenceCause::MinorityDissent);
        });
    }
}

#[test]
fn diverging_sequencer_is_replaced_and_every_transfer_commits() {
    for scope in [Scope::BothPaths, Scope::OneTransfer] {
        run_incident(None, scope, |incident| {
            incident.require_receipts(None);
            incident.require_report(DivergenceCause::BlockingDissent);
        });
    }
}

#[test]
fn envelope_on_which_a_blocking_set_diverges_is_quarantined() {
    for nodes in [HALF, ALL_VERIFIERS, ALL_NODES] {
        run_incident(Some(nodes), Scope::OneTransfer, |incident| {
            incident.require_receipts(Some(MARKED_INDEX / ENVELOPE_OPERATIONS));
            incident.require_report(DivergenceCause::BlockingDissent);
        });
    }
}

#[test]
fn no_transfer_is_certified_while_a_blocking_set_diverges_on_all_of_them() {
    for nodes in [HALF, ALL_VERIFIERS, ALL_NODES] {
        run_incident(Some(nodes), Scope::BothPaths, |incident| {
            incident.require_report(DivergenceCause::BlockingDissent);
            incident.simulation.run_for(5 * SECOND).unwrap();
            assert!(incident.submissions.iter().all(|index| !incident.simulation.has_receipt(*index)));
            let status = incident.simulation.get_status(0).unwrap();
            let is_explained = matches!(status.stall_reason, Some(StallReason::Divergence { .. }));
            assert!(status.final_height > incident.height || is_explained, "{status:?}");
        });
    }
}

#[test]
fn node_with_damaged_memory_serves_nothing_wrong_and_repairs_itself() {
    for node in ALL_NODES {
        let mut simulation = start_cluster(Setup::new(node.into(), &[1; 5], 2));
        assert!(simulation.corrupt_account(node, 3));
        let is_repairing = |it: &Simulation| !it.get_status(node).unwrap().ready;
        simulation.run_until(RESUME_TIMEOUT_US, "the damage to be found", is_repairing).unwrap();
        simulation.wait_for_honest_nodes(RESUME_TIMEOUT_US).unwrap();
        // With 5 equal stakes, the vote of a repaired verifier is now essential.
        simulation.crash_node((node + 1) % 5, CrashMode::KeepUnsynced);
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    }
}

#[test]
fn only_sequencer_repairs_memory_that_is_damaged_before_the_first_block() {
    const SEQUENCER: NodeIndex = 4;
    for seed in 0..3 {
        let mut simulation =
            Simulation::new(Setup { has_state_loader: true, ..Setup::new(seed, &[1; 4], 1) });
        simulation.run_until(SECOND, "the start", |it| it.get_status(SEQUENCER).is_some()).unwrap();
        assert!(simulation.corrupt_account(SEQUENCER, 3) && simulation.get_published_height() == 0);
        simulation.wait_for_new_receipt(30 * SECOND).unwrap();
    }
}

/// Found by random seeds: the sequencer declined every term, and only finality could start its repair.
#[test]
fn only_sequencer_finalizes_a_locked_block_on_which_it_diverges() {
    const SEQUENCER: NodeIndex = 4;
    const HEIGHT: u64 = 6;
    let mut setup = Setup::new(1, &[1; 4], 1);
    setup.core.faults.crash_point =
        Some(CrashPoint { height: HEIGHT, stage: CrashStage::LockCertificate, recipient_count: 4 });
    let mut simulation = start_cluster(setup);
    // Execution can only diverge on a transfer, so the block at `HEIGHT` gets one.
    simulation.set_submitting(false);
    simulation
        .run_until(RESUME_TIMEOUT_US, "its parent", |it| it.get_published_height() == HEIGHT - 1)
        .unwrap();
    simulation.run_for(SECOND / 20).unwrap();
    let id = TransferId::new((GENESIS_TIMESTAMP_US + simulation.get_now_us()) / 1000, 0);
    simulation.submit_operations(vec![Operation::new_transfer(id, 1, 2, 5)]);
    simulation
        .run_until(RESUME_TIMEOUT_US, "the crash point", |it| it.get_status(SEQUENCER).is_none())
        .unwrap();
    let fault = create_fault(Nondeterminism::ClockRead, Scope::BothPaths, SEQUENCER);
    simulation.set_execution_fault(SEQUENCER, Some(fault));
    simulation.start_node(SEQUENCER, 0);
    let has_diverged = |it: &Simulation| {
        let mut reports = it.get_reports(SEQUENCER).iter();
        reports.any(|report| matches!(report, Report::Divergence(report) if report.height == HEIGHT))
    };
    simulation.run_until(RESUME_TIMEOUT_US, "the sequencer to diverge", has_diverged).unwrap();
    simulation.set_execution_fault(SEQUENCER, None);
    simulation.set_submitting(true);
    simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
}
