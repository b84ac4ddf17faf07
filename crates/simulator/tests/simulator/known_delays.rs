//! Known issues in the bounds on delay and in the sequencers' turns. See `journal/bug-limits-of-the-delay-bounds.md`.

use attestlog_simulator::{Attack, MILLISECOND, SECOND, SequencerFault, Setup, run_sequencer_fault};

use crate::RESUME_TIMEOUT_US;
use crate::attacks::{ADAPTIVE_STRATEGY, create_attack, require_max_delay};

const CENSORS: &str = "term=never short_term=never envelope_delay=never credit_claim=unlimited false_reports=distinct vote_delay=never";

/// Each liar's grace includes three of a verifier's syncs.
#[test]
#[should_panic(expected = "the slowest payment exceeds the bound")]
fn three_liars_keep_the_bound_with_syncs_of_up_to_200_ms() {
    let attack = Attack { duration_us: 14 * SECOND, ..create_attack(3, CENSORS) };
    let outcome = attack
        .run_with_setup(Setup { max_sync_delay_us: 200 * MILLISECOND, ..attack.create_setup() })
        .unwrap();
    assert!(outcome.max_us <= RESUME_TIMEOUT_US, "the slowest payment exceeds the bound: {outcome:?}");
}

/// A node derives these timers for 1,000 verifiers.
#[test]
#[should_panic(expected = "the slowest payment exceeds the bound")]
fn three_liars_keep_the_bound_with_a_progress_timeout_of_2_s() {
    let attack = Attack { duration_us: 14 * SECOND, ..create_attack(3, CENSORS) };
    let mut setup = attack.create_setup();
    setup.core.progress_timeout_us = 2 * SECOND;
    (setup.core.short_term_us, setup.core.starvation_us) = (1_600 * MILLISECOND, 4 * SECOND);
    let outcome = attack.run_with_setup(setup).unwrap();
    assert!(outcome.max_us <= RESUME_TIMEOUT_US, "the slowest payment exceeds the bound: {outcome:?}");
}

/// The load is twice the promised one, before the flood.
#[test]
#[should_panic(expected = "achieved")]
fn three_liars_with_a_flooding_client_keep_the_bound_above_the_promised_load() {
    let attack = create_attack(3, crate::attacks::FLOOD_STRATEGY);
    for seed in 1..=64 {
        let attack = Attack { seed, is_busy: true, has_sites: true, duration_us: 14 * SECOND, ..attack };
        require_max_delay(attack, RESUME_TIMEOUT_US);
    }
}

/// Verifiers time a block from its arrival, and an origin reports only a lag of 100 ms.
#[test]
#[should_panic(expected = "the slow sequencer keeps its turns")]
fn sequencer_that_delays_each_proposal_by_40_ms_loses_its_turns() {
    let [healthy, slow] = ["", "proposal_delay=40"].map(|strategy| create_attack(1, strategy).run().unwrap());
    assert!(2 * slow.p99_us <= 3 * healthy.p99_us, "the slow sequencer keeps its turns: {slow:?}");
}

#[test]
#[should_panic(expected = "an honest sequencer is skipped")]
fn pauses_of_300_ms_on_every_node_cost_no_sequencer_its_turns() {
    for seed in 0..32 {
        let setup = Setup {
            submitter_count: 2,
            payment_interval_us: 60 * MILLISECOND,
            ..Setup::new(seed, &[1; 4], 4)
        };
        let outcome =
            run_sequencer_fault(setup, SequencerFault::Hiccups { max_pause_ms: 300 }, 20 * SECOND).unwrap();
        assert!(!outcome.skips_honest_sequencer, "an honest sequencer is skipped with seed {seed}");
    }
}

/// A client's retry timeout and the liar's short term add up to 1.2 to 1.4 s.
#[test]
#[should_panic(expected = "achieved")]
fn one_adaptive_liar_delays_no_payment_by_a_second_across_sites() {
    for seed in 1..=8 {
        require_max_delay(Attack { seed, has_sites: true, ..create_attack(1, ADAPTIVE_STRATEGY) }, SECOND);
    }
}

#[test]
#[should_panic(expected = "the liar raises p99")]
fn one_adaptive_liar_raises_p99_by_at_most_half() {
    let [healthy, attacked] =
        ["", ADAPTIVE_STRATEGY].map(|strategy| create_attack(1, strategy).run().unwrap());
    assert!(
        2 * attacked.p99_us <= 3 * healthy.p99_us,
        "the liar raises p99: {attacked:?}, healthy {healthy:?}"
    );
}
