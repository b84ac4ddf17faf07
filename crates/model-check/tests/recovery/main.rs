//! Explores every execution of a recovery with signed incarnations within small bounds.
//!
//! It checks the design in `journal/incarnations.md`, and runs no production code. `--nocapture` prints state counts
//! and counterexamples, and `--ignored` runs the larger bounds.

mod model;
mod properties;
mod state;

use std::time::Instant;

use stateright::{Checker, HasDiscoveries, Model};

use crate::model::{Bounds, ExtraProcess, KeyChange, Rule};
use crate::properties::*;
use crate::state::ProcessSet;

const ALL_THREE: ProcessSet = 0b111;
const ALL_FOUR: ProcessSet = 0b1111;

/// Any two honest verifiers make a quorum with the Byzantine one.
const NO_LOST_DISK: Bounds = Bounds {
    honest_count: 3,
    byzantine_count: 1,
    extra_process: None,
    block_count: 2,
    proposal_clocks: &[10, 20],
    restores: &[],
    key_change: None,
    disabled_rule: None,
    scenarios: &[Scenario::AbandonedProof],
};
const TWO_RESTORES: Bounds = Bounds {
    block_count: 3,
    restores: &[ALL_THREE, ALL_THREE],
    scenarios: &[Scenario::UnrelatedRecoveries, Scenario::AbandonedProof],
    ..NO_LOST_DISK
};
/// Two signers in turn can be emptied, and return to the incarnation that their signatures were to end.
const TWO_WIPES: Bounds = Bounds { proposal_clocks: &[10], restores: &[0b001, 0b010], ..NO_LOST_DISK };
/// Verifier 2 and a client keep their disks.
const ABSENT_VERIFIER: Bounds = Bounds {
    extra_process: Some(ExtraProcess::Client),
    block_count: 3,
    proposal_clocks: &[10],
    restores: &[0b011],
    scenarios: &[Scenario::ExtraProcessFollows, Scenario::ExtraProcessIsReplaced],
    ..NO_LOST_DISK
};
const OLD_DISK: Bounds = Bounds {
    honest_count: 4,
    byzantine_count: 0,
    extra_process: Some(ExtraProcess::OldDisk),
    restores: &[0b0111],
    ..ABSENT_VERIFIER
};
/// The forged recovery takes the first clock.
const LEAKED_KEYS: Bounds = Bounds {
    key_change: Some(KeyChange::Leaked),
    proposal_clocks: &[0, 10],
    restores: &[],
    scenarios: &[Scenario::ExtraProcessFollows],
    ..ABSENT_VERIFIER
};

fn run_checker(bounds: Bounds, stop_condition: HasDiscoveries) -> impl Checker<Bounds> {
    let start = Instant::now();
    let checker = bounds.checker().finish_when(stop_condition).spawn_bfs().join();
    println!("{bounds:?}\n  {} states in {:.1?}", checker.unique_state_count(), start.elapsed());
    checker
}

fn assert_safe(bounds: Bounds) {
    run_checker(bounds, HasDiscoveries::AnyFailures).assert_properties();
}

fn assert_violation(bounds: Bounds, property: &'static str) {
    let checker = run_checker(bounds, HasDiscoveries::AllOf([property].into()));
    checker.assert_any_discovery(property).into_actions().iter().for_each(|step| println!("  {step:?}"));
}

#[test]
fn recoveries_without_a_lost_disk_lose_no_block() {
    assert_safe(Bounds { block_count: 3, ..NO_LOST_DISK });
}

#[test]
fn two_recoveries_from_different_backups_are_safe() {
    assert_safe(TWO_RESTORES);
}

#[test]
fn abandoned_proof_does_not_stop_the_log_that_continued() {
    assert_safe(TWO_WIPES);
}

#[test]
fn processes_that_missed_a_recovery_follow_it_or_report_their_replaced_head() {
    assert_safe(ABSENT_VERIFIER);
}

#[test]
fn recovery_that_drops_an_epoch_is_safe() {
    let scenarios = &[Scenario::DroppedEpoch, Scenario::ExtraProcessFollows];
    assert_safe(Bounds { key_change: Some(KeyChange::Secret), scenarios, ..ABSENT_VERIFIER });
}

#[test]
fn leaked_retired_keys_are_harmless_until_a_restore_goes_back_to_them() {
    assert_safe(LEAKED_KEYS);
    assert_violation(Bounds { restores: &[0b011], ..LEAKED_KEYS }, RUNNING_LOG);
}

#[test]
fn old_disk_of_a_signer_counts_as_faulty_stake() {
    assert_safe(OLD_DISK);
    let beside_byzantine = Bounds { honest_count: 3, byzantine_count: 1, restores: &[0b011], ..OLD_DISK };
    assert_violation(beside_byzantine, DURABILITY);
}

#[test]
fn disabling_any_rule_gives_a_counterexample() {
    let one_restore = Bounds { proposal_clocks: &[10], restores: &[ALL_THREE], ..NO_LOST_DISK };
    for (rule, bounds, property) in [
        (Rule::SignedIncarnation, ABSENT_VERIFIER, SINGLE_CHAIN),
        (Rule::DiskNonce, one_restore, AGREEMENT),
        (Rule::BaseExtendsHead, NO_LOST_DISK, DURABILITY),
        (Rule::StopBeforeSigning, NO_LOST_DISK, FENCE),
        (Rule::LastSignature, one_restore, AGREEMENT),
        (Rule::FreshQuorum, TWO_WIPES, RUNNING_LOG),
        (Rule::NoReturn, TWO_WIPES, RUNNING_LOG),
        (Rule::RoundTimeout, TWO_WIPES, RUNNING_LOG),
        (Rule::CurrentKeys, LEAKED_KEYS, RUNNING_LOG),
        (Rule::SurvivingHead, ABSENT_VERIFIER, SINGLE_CHAIN),
        (Rule::AmnesiacEntry, TWO_WIPES, AGREEMENT),
    ] {
        assert_violation(Bounds { disabled_rule: Some(rule), ..bounds }, property);
    }
}

/// A number of `max(highest known + 1, wall clock)` cannot replace `Rule::FreshQuorum`.
#[test]
fn order_by_number_lets_an_earlier_proof_stop_the_log_if_a_clock_is_behind() {
    let bounds = Bounds { restores: &[ALL_THREE], disabled_rule: Some(Rule::FreshQuorum), ..NO_LOST_DISK };
    assert_safe(bounds);
    assert_violation(Bounds { proposal_clocks: &[20, 10], ..bounds }, RUNNING_LOG);
}

#[test]
#[ignore = "takes minutes"]
fn recoveries_are_safe_within_large_bounds() {
    assert_safe(Bounds { proposal_clocks: &[10, 20], block_count: 3, ..TWO_WIPES });
    assert_safe(Bounds { extra_process: Some(ExtraProcess::Client), ..TWO_RESTORES });
    assert_safe(Bounds { proposal_clocks: &[10, 20], restores: &[0b011, 0b110], ..ABSENT_VERIFIER });
    assert_safe(Bounds { proposal_clocks: &[10, 20], restores: &[ALL_FOUR], ..OLD_DISK });
}
