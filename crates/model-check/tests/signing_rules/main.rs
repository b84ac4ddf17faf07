//! Explores every execution of the production `SigningRules` within small bounds.
//!
//! `--nocapture` prints state counts and counterexamples, and `--ignored` runs the larger bounds.

mod automaton;
mod boundaries;
mod bounds;
mod model;
mod signatures;

use std::time::Instant;

use attestlog_consensus::rules::Rule;
use stateright::{Checker, HasDiscoveries, Model};

use crate::bounds::{Bounds, DEEP_FORK, Disk, FORK, UNEVEN_FORK};
use crate::model::{AGREEMENT, Cluster, Step, VALIDITY};

const MAX_THREADS: usize = 6;

/// Any two honest verifiers make a quorum with the Byzantine one, which holds 3 of 10.
const THREE_HONEST: Bounds = Bounds {
    honest_stakes: &[3, 2, 2],
    byzantine_stake: 3,
    parents: FORK,
    view_count: 2,
    restarts: &[],
    next_epoch: None,
    disabled_rule: None,
};
/// Quorums have two or three honest members.
const FOUR_HONEST: Bounds = Bounds { honest_stakes: &[3, 2, 2, 1], ..THREE_HONEST };

/// Explores all states, or stops at a violation of `AGREEMENT` or `VALIDITY`.
fn run_checker(bounds: Bounds, thread_count: usize) -> impl Checker<Cluster> {
    let start = Instant::now();
    let stop_condition = HasDiscoveries::AnyFailures;
    let checker =
        Cluster::new(bounds).checker().threads(thread_count).finish_when(stop_condition).spawn_bfs().join();
    let automaton = &checker.model().automaton;
    println!(
        "{bounds:?}\n  {} states in {:.1?}; one verifier has {} states, merged into {}",
        checker.unique_state_count(),
        start.elapsed(),
        automaton.unmerged_state_count,
        automaton.outputs.len(),
    );
    checker
}

fn assert_safe(bounds: Bounds) {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREADS));
    run_checker(bounds, thread_count).assert_properties();
}

/// One thread finds a shortest counterexample.
fn assert_violation(bounds: Bounds, property: &'static str) {
    for step in run_checker(bounds, 1).assert_any_discovery(property).into_actions() {
        match step {
            Step::Sign { verifier, input, .. } => println!("  verifier {verifier}: {input:?}"),
            step => println!("  {step:?}"),
        }
    }
}

#[test]
fn rules_are_safe_across_handovers() {
    assert_safe(Bounds { view_count: 3, ..THREE_HONEST });
    assert_safe(FOUR_HONEST);
}

#[test]
fn rules_are_safe_with_pipelined_blocks() {
    assert_safe(Bounds { parents: UNEVEN_FORK, ..THREE_HONEST });
}

#[test]
fn restarted_verifier_is_safe_and_votes_again() {
    assert_safe(Bounds { restarts: &[(0, Disk::Intact)], ..THREE_HONEST });
}

#[test]
fn amnesiac_verifier_is_safe_and_votes_again() {
    assert_safe(Bounds { restarts: &[(0, Disk::Empty)], view_count: 3, ..THREE_HONEST });
    assert_safe(Bounds { restarts: &[(0, Disk::Restored)], ..THREE_HONEST });
}

#[test]
fn disabling_any_rule_gives_a_counterexample() {
    for rule in [Rule::A2, Rule::A3, Rule::C1, Rule::C3] {
        assert_violation(Bounds { disabled_rule: Some(rule), ..THREE_HONEST }, AGREEMENT);
    }
    assert_violation(Bounds { disabled_rule: Some(Rule::A4), ..THREE_HONEST }, VALIDITY);
    let restarts = &[(0, Disk::Intact)];
    assert_violation(
        Bounds { disabled_rule: Some(Rule::SyncBeforeVote), restarts, ..THREE_HONEST },
        AGREEMENT,
    );
    let restarts = &[(0, Disk::Empty)];
    assert_violation(Bounds { disabled_rule: Some(Rule::RestartFence), restarts, ..THREE_HONEST }, AGREEMENT);
}

#[test]
fn more_than_a_third_of_the_stake_can_fork_the_log() {
    assert_violation(Bounds { honest_stakes: &[3, 3], byzantine_stake: 4, ..THREE_HONEST }, AGREEMENT);
}

/// The limit that `docs/protocol.md` states.
#[test]
fn unmarked_old_disk_counts_as_faulty_stake() {
    let restarts = &[(0, Disk::Old)];
    assert_safe(Bounds { honest_stakes: &[1; 4], byzantine_stake: 0, restarts, ..THREE_HONEST });
    assert_violation(Bounds { restarts, ..THREE_HONEST }, AGREEMENT);
}

#[test]
#[ignore = "takes minutes"]
fn rules_are_safe_within_large_bounds() {
    assert_safe(Bounds { view_count: 4, ..THREE_HONEST });
    assert_safe(Bounds { view_count: 3, ..FOUR_HONEST });
    assert_safe(Bounds { parents: DEEP_FORK, ..THREE_HONEST });
    assert_safe(Bounds { parents: UNEVEN_FORK, view_count: 3, ..THREE_HONEST });
}

#[test]
#[ignore = "takes minutes"]
fn restarts_are_safe_within_large_bounds() {
    let bounds = Bounds { view_count: 3, ..THREE_HONEST };
    assert_safe(Bounds { restarts: &[(0, Disk::Restored)], ..bounds });
    assert_safe(Bounds { restarts: &[(0, Disk::Empty), (0, Disk::Intact)], ..bounds });
    assert_safe(Bounds { restarts: &[(0, Disk::Intact), (1, Disk::Empty)], ..bounds });
    assert_safe(Bounds { restarts: &[(0, Disk::Empty)], ..FOUR_HONEST });
    assert_safe(Bounds { restarts: &[(0, Disk::Empty)], parents: UNEVEN_FORK, ..THREE_HONEST });
}
