//! Random seeds, and the proof that their checks can fail.

use std::panic::resume_unwind;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use attestlog_consensus::rules::Rule;
use attestlog_simulator::ViolationKind::{self, Equivocation, Fork, InvalidBlock, LostHistory, StaleRead};
use attestlog_simulator::{RunOptions, run_seed};

const QUICK_SEED_COUNT: u64 = 200;
const MAX_SEARCHED_SEEDS: u64 = 5_000;
/// The tests also run in parallel. With 32 threads each, their simulations exhaust the process's memory mappings.
const MAX_SEARCH_THREADS: usize = 4;

/// Like `find_map`, on several threads. They take the seeds in order, so that an early result wastes few runs.
fn search_seeds<T: Send>(
    seeds: impl IntoIterator<Item = u64>,
    inspect_seed: impl Fn(u64) -> Option<T> + Sync,
) -> Option<T> {
    let seeds: Vec<_> = seeds.into_iter().collect();
    let next_index = AtomicUsize::new(0);
    let search = || {
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            if let Some(result) = inspect_seed(*seeds.get(index)?) {
                next_index.store(seeds.len(), Ordering::Relaxed);
                return Some((index, result));
            }
        }
    };
    thread::scope(|scope| {
        let thread_count = thread::available_parallelism().unwrap().get().min(MAX_SEARCH_THREADS);
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(search)).collect();
        let results = threads
            .into_iter()
            .filter_map(|thread| thread.join().unwrap_or_else(|payload| resume_unwind(payload)));
        results.min_by_key(|(index, _)| *index).map(|(_, result)| result)
    })
}

fn require_passes(seeds: impl IntoIterator<Item = u64>, options: RunOptions) {
    let find_violation = |seed| run_seed(seed, options).err().map(|violation| (seed, violation));
    if let Some((seed, violation)) = search_seeds(seeds, find_violation) {
        panic!("seed {seed}: {violation}");
    }
}

#[test]
fn quick_seeds_pass() {
    require_passes(0..QUICK_SEED_COUNT, RunOptions::default());
}

#[test]
fn quick_seeds_pass_at_the_initial_protocol_version() {
    require_passes(0..QUICK_SEED_COUNT, RunOptions { uses_initial_protocol: true, ..RunOptions::default() });
}

#[test]
fn seeds_that_once_failed_pass() {
    check_seeds_that_once_failed(RunOptions::default());
}

#[test]
fn seeds_that_once_failed_pass_at_the_initial_protocol_version() {
    check_seeds_that_once_failed(RunOptions { uses_initial_protocol: true, ..RunOptions::default() });
}

/// A seed's run changes with the code, so each cause that was fixed also has a scenario.
fn check_seeds_that_once_failed(options: RunOptions) {
    let seeds = [
        1009115, 1036749, 1064443, 1079139, 2081319, 3042745, 3057698, 3066814, 3070164, 3073870, 3078222,
        4003868, 4012902, 4013708, 4002502, 4115646, 9002820, 9004623, 9008579, 9006080, 9011953, 9012249,
        9013931, 9015293, 9021331, 9023481, 9023966, 13001496, 13069696, 13074642, 15011332, 15021790,
        15045008, 15058940, 18005129, 18016733, 18048410, 18074256, 17093809, 20006045, 22006178, 24077930,
        26073350, 30018108, 30053441,
    ];
    require_passes(seeds, options);
    require_passes([27001450], RunOptions { changes_epochs: true, ..options });
}

/// Known issue: the only honest sequencer is listed for its earlier lies, and the liars send one verifier proposals
/// without blocks. About one variant in six fails.
#[test]
#[should_panic(expected = "every honest node to be ready and to vote")]
fn verifier_that_lying_leaders_leave_out_votes() {
    require_passes(0..200, RunOptions { scenario_seed: Some(15029758), ..RunOptions::default() });
}

/// Known issue: the load is almost three times what blocks of 4 operations carry. Each activation has a weight of 25, and
/// its id expires after 600 ms in the queues. About one variant in 400 fails.
#[test]
#[ignore = "the search for a failing variant takes minutes"]
#[should_panic(expected = "for the change of the epoch")]
fn epoch_changes_beside_a_flood_with_a_short_id_window() {
    let options = RunOptions { changes_epochs: true, scenario_seed: Some(51002173), ..RunOptions::default() };
    require_passes(377..3000, options);
}

/// Known issue: the only honest sequencer loses a turn for an equivocation just before the faults ended, and three liars
/// hold each of two rotations for 2.5 s. About one variant in 15 takes 5.1 s.
#[test]
#[should_panic(expected = "for a new final block")]
fn log_resumes_soon_after_the_only_honest_sequencer_has_stopped_equivocating() {
    let options = RunOptions { scenario_seed: Some(60013415), ..RunOptions::default() };
    require_passes(0..200, options);
}

/// Known issue: the log grows by full blocks of 4 entries, but no new envelope gets a receipt. The id window is 1 s.
#[test]
#[should_panic(expected = "the receipt of a new envelope")]
fn new_envelope_gets_a_receipt_during_an_overload_with_tiny_blocks() {
    require_passes(0..200, RunOptions { scenario_seed: Some(68026169), ..RunOptions::default() });
}

#[test]
fn log_resumes_after_a_divergence_and_a_restart() {
    require_passes([50025918], RunOptions::default());
}

#[test]
fn seeds_reboot_machines_with_stepped_clocks() {
    let count_reboots = |seed| {
        run_seed(seed, RunOptions::default()).unwrap().coverage.get("reboot with a stepped clock").copied()
    };
    assert!((0..QUICK_SEED_COUNT).any(|seed| count_reboots(seed) > Some(1)));
}

#[test]
fn seeds_reach_the_rules_of_holds_limits_and_keys() {
    let summaries: Vec<_> = (0..16).map(|seed| run_seed(seed, RunOptions::default()).unwrap()).collect();
    for path in [
        "final expiry of a hold",
        "final capture",
        "final void",
        "final rejection of a resolved hold",
        "final rejection by a maximum",
        "final retry of a key",
        "final partial up_to",
        "final id ahead of its window",
    ] {
        assert!(summaries.iter().any(|summary| summary.coverage.contains_key(path)), "no {path}");
    }
}

#[test]
fn seeds_pass_with_real_signatures_and_encodings() {
    require_passes(0..4, RunOptions { uses_real_signatures: true, ..RunOptions::default() });
}

#[test]
fn same_seed_gives_same_run() {
    let run_seeds = || (0..16).map(|seed| run_seed(seed, RunOptions::default()).unwrap()).collect::<Vec<_>>();
    // Another thread has other hash keys and other addresses.
    let summaries = thread::spawn(run_seeds).join().unwrap();
    assert_eq!(run_seeds(), summaries);
    assert!(summaries.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}

fn require_detection(rule: Rule, expected_kinds: &[ViolationKind]) {
    require_violation(RunOptions { disabled_rule: Some(rule), ..RunOptions::default() }, expected_kinds);
}

/// Searches for a seed that breaks safety with `options`, and passes without them.
fn require_violation(options: RunOptions, expected_kinds: &[ViolationKind]) {
    let is_detected =
        |seed| run_seed(seed, options).is_err_and(|violation| expected_kinds.contains(&violation.kind));
    let seed = search_seeds(0..MAX_SEARCHED_SEEDS, |seed| is_detected(seed).then_some(seed))
        .expect("a seed detects the missing rule");
    println!("seed {seed} fails with {options:?}");
    require_passes([seed], RunOptions::default());
}

#[test]
fn removing_the_history_gate_loses_final_blocks() {
    require_violation(RunOptions { disables_history_gate: true, ..RunOptions::default() }, &[LostHistory]);
}

#[test]
fn removing_a2_forks_the_log() {
    require_detection(Rule::A2, &[Fork]);
}

#[test]
fn removing_a3_makes_a_verifier_equivocate() {
    require_detection(Rule::A3, &[Equivocation]);
}

#[test]
fn removing_a4_makes_a_verifier_sign_an_invalid_block() {
    require_detection(Rule::A4, &[InvalidBlock]);
}

#[test]
fn removing_c1_forks_the_log() {
    require_detection(Rule::C1, &[Fork]);
}

#[test]
fn removing_c3_forks_the_log() {
    require_detection(Rule::C3, &[Fork]);
}

#[test]
fn removing_the_sync_before_a_vote_loses_a_final_block() {
    require_detection(Rule::SyncBeforeVote, &[Fork, StaleRead]);
}

#[test]
fn removing_the_restart_fence_makes_a_verifier_equivocate_or_forks_the_log() {
    require_detection(Rule::RestartFence, &[Equivocation, Fork]);
}

#[test]
fn backlog_of_an_outage_is_cleared_although_liars_serve_the_stream_intermittently() {
    require_passes(0..48, RunOptions { scenario_seed: Some(17093809), ..RunOptions::default() });
}
