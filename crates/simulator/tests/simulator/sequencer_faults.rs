//! The latency of production submitters while sequencers are slow or lie.

use attestlog_consensus::ComplaintReason;
use attestlog_simulator::{
    Behavior, FaultOutcome, MILLISECOND, SECOND, ScoreLie, SequencerFault, Setup, Simulation, Uplink,
    run_sequencer_fault, stall_nodes,
};

use crate::RESUME_TIMEOUT_US;
use crate::attacks::create_attack;

fn create_setup(site_count: u16) -> Setup {
    Setup {
        submitter_count: 2,
        payment_interval_us: 60 * MILLISECOND,
        site_count,
        site_delay_us: 15 * MILLISECOND,
        ..Setup::new(0, &[1; 4], 4)
    }
}

/// A sequencer is skipped only when its turn comes, which takes minutes with long terms.
fn create_rotating_setup(site_count: u16) -> Setup {
    let mut setup = create_setup(site_count);
    setup.core.long_term_us = setup.core.term_us;
    setup
}

fn run_fault(setup: Setup, fault: SequencerFault) -> FaultOutcome {
    let outcome = run_sequencer_fault(setup, fault, 20 * SECOND).unwrap();
    println!("{fault:?}: {outcome:?}");
    outcome
}

/// Checks the promised bounds for one faulty sequencer, and returns why it is skipped.
fn require_bounds(setup: Setup, fault: SequencerFault, healthy: &FaultOutcome) -> Option<ComplaintReason> {
    let outcome = run_fault(setup, fault);
    assert!(2 * outcome.p99_us <= 3 * healthy.p99_us, "{fault:?}: {outcome:?}, healthy: {healthy:?}");
    assert!(outcome.max_us <= SECOND && !outcome.skips_honest_sequencer, "{fault:?}: {outcome:?}");
    outcome.skip_reason
}

#[test]
fn sequencer_with_a_bad_link_is_skipped() {
    let healthy = run_fault(create_rotating_setup(1), SequencerFault::None);
    let delayed =
        [20, 100, 300].map(|delay_ms| Uplink { delay_us: delay_ms * MILLISECOND, ..Uplink::default() });
    let lossy = (Uplink { loss_probability: 0.05, ..Uplink::default() }, ComplaintReason::Lossy);
    let cases = delayed.map(|uplink| (uplink, ComplaintReason::Distant)).into_iter().chain([lossy]);
    for (uplink, reason) in cases {
        assert_eq!(
            require_bounds(create_rotating_setup(1), SequencerFault::Link(uplink), &healthy),
            Some(reason)
        );
    }
}

#[test]
fn throttled_sequencer_keeps_the_p99_and_is_skipped_if_it_hides_its_stalls() {
    let healthy = run_fault(create_rotating_setup(1), SequencerFault::None);
    let fault = SequencerFault::Link(Uplink { bytes_per_second: Some(100_000), ..Uplink::default() });
    require_bounds(create_rotating_setup(1), fault, &healthy);
    // The throttle also delays heartbeats, and a fault of the link is named before a penalty.
    let reasons = [0, 1, 2].map(|seed| {
        let mut setup = Setup { seed, ..create_rotating_setup(1) };
        setup.core.faults.hides_stalls = true;
        require_bounds(setup, fault, &healthy)
    });
    let is_skipped =
        |reason: &Option<_>| matches!(reason, Some(ComplaintReason::Slow | ComplaintReason::Lossy));
    assert!(reasons.iter().all(is_skipped) && reasons.contains(&Some(ComplaintReason::Slow)), "{reasons:?}");
}

#[test]
fn four_sites_skip_a_delayed_or_censoring_sequencer_and_no_healthy_one() {
    let healthy = run_fault(create_rotating_setup(4), SequencerFault::None);
    assert!(healthy.skip_reason.is_none() && !healthy.skips_honest_sequencer);
    // A payment crosses between sites four times, at about 16 ms each, and not six.
    assert!(healthy.p50_us < 90 * MILLISECOND && healthy.p99_us <= 140 * MILLISECOND, "{healthy:?}");
    let uplink = Uplink { delay_us: 100 * MILLISECOND, ..Uplink::default() };
    for fault in [SequencerFault::Link(uplink), SequencerFault::OneLiar(Behavior::Censor)] {
        assert!(require_bounds(create_rotating_setup(4), fault, &healthy).is_some());
    }
}

#[test]
fn censor_is_skipped_with_a_fixed_block_interval() {
    let setup = Setup { block_interval_ms: Some(200), ..create_rotating_setup(1) };
    let healthy = run_fault(setup.clone(), SequencerFault::None);
    assert!(healthy.skip_reason.is_none() && !healthy.skips_honest_sequencer);
    let outcome = run_fault(setup, SequencerFault::OneLiar(Behavior::Censor));
    assert!(
        2 * outcome.p99_us <= 3 * healthy.p99_us && outcome.skip_reason == Some(ComplaintReason::Censoring)
    );
}

#[test]
fn hiccups_of_every_node_cost_no_sequencer_its_turns() {
    let outcome = run_fault(create_rotating_setup(1), SequencerFault::Hiccups { max_pause_ms: 100 });
    assert!(outcome.skip_reason.is_none() && !outcome.skips_honest_sequencer, "{outcome:?}");
}

#[test]
fn killed_or_paused_leader_leaves_a_short_gap() {
    // Only short terms reach that leader's next turn.
    for setup in [create_setup(1), create_rotating_setup(1)] {
        let setup = Setup { payment_interval_us: 10 * MILLISECOND, ..setup };
        for (fault, max_gap_ms) in [(SequencerFault::Kill, 111), (SequencerFault::Pause, 250)] {
            let outcome = run_sequencer_fault(setup.clone(), fault, 11 * SECOND).unwrap();
            assert!(outcome.gap_us <= max_gap_ms * MILLISECOND, "{fault:?}: {outcome:?}");
        }
    }
}

#[test]
fn one_lying_sequencer_keeps_the_p99_and_delays_no_payment_by_a_second() {
    let healthy = run_fault(create_rotating_setup(1), SequencerFault::None);
    for &behavior in Behavior::OF_SEQUENCERS {
        let fault = SequencerFault::OneLiar(behavior);
        // Verifiers cannot tell this liar from the last honest sequencer, so it keeps its turns.
        if behavior == Behavior::Frame {
            assert!(run_fault(create_rotating_setup(1), fault).max_us <= SECOND);
        } else {
            require_bounds(create_rotating_setup(1), fault, &healthy);
        }
    }
}

#[test]
fn accusing_liar_delays_the_first_payments_of_a_client_by_under_a_second() {
    for seed in 0..4 {
        let setup = Setup {
            submitter_count: 4,
            payment_interval_us: 10 * MILLISECOND,
            ..Setup::new(seed, &[1; 7], 4)
        };
        let outcome =
            run_sequencer_fault(setup, SequencerFault::OneLiar(Behavior::Frame), 12 * SECOND).unwrap();
        assert!(outcome.max_us <= SECOND, "seed {seed}: {outcome:?}");
    }
}

#[test]
fn three_lying_sequencers_and_their_verifiers_delay_no_payment_by_five_seconds() {
    for &behavior in Behavior::OF_SEQUENCERS {
        let outcome = run_fault(create_setup(1), SequencerFault::ThreeLiars(behavior));
        assert!(outcome.max_us <= RESUME_TIMEOUT_US, "{behavior:?}: {outcome:?}");
    }
}

#[test]
fn two_stalling_sequencers_raise_the_p99_by_less_than_half() {
    let setup = Setup { payment_interval_us: 10 * MILLISECOND, ..create_setup(1) };
    let [healthy, stalled] =
        [SequencerFault::None, SequencerFault::Stalls].map(|fault| run_fault(setup.clone(), fault));
    assert!(2 * stalled.p99_us <= 3 * healthy.p99_us, "{stalled:?}, healthy: {healthy:?}");
}

/// The honest sequencer yields to the liars, until they begin to censor.
#[test]
fn lies_about_scores_delay_no_payment_by_five_seconds() {
    for score_lie in ScoreLie::ALL {
        let attack = create_attack(3, "term=never short_term=never envelope_delay=never");
        let setup = Setup { score_lie: Some(score_lie), ..attack.create_setup() };
        let (start_us, honest_sequencer) = (setup.strategy_start_us, 10);
        let mut simulation = Simulation::new(setup);
        simulation.run_for(start_us - SECOND).unwrap();
        stall_nodes(&mut simulation, &[honest_sequencer], SECOND).unwrap();
        let is_yielding = simulation.get_status(honest_sequencer).unwrap().is_yielding;
        assert!(is_yielding || score_lie == ScoreLie::Alternate, "{score_lie:?}");
        stall_nodes(&mut simulation, &[honest_sequencer], 8 * SECOND).unwrap();
        simulation.check_payment_delays(0, start_us + 8 * SECOND, RESUME_TIMEOUT_US).unwrap();
        simulation.set_submitting(false);
        let slowest_us = simulation.list_payment_latencies_us(0).pop().unwrap();
        assert!(slowest_us <= RESUME_TIMEOUT_US, "{score_lie:?}: {slowest_us} us");
    }
}
