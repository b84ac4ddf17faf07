//! The worst strategies that the search has found. See `journal/adversaries.md`.

use attestlog_consensus::CoreConfig;
use attestlog_simulator::{
    Attack, AttackOutcome, MILLISECOND, SECOND, Setup, Simulation, Usage, ViolationKind,
};

use attestlog_storage::CrashMode;

use crate::RESUME_TIMEOUT_US;

pub fn create_attack(faulty_sequencer_count: u16, strategy: &str) -> Attack {
    Attack {
        seed: 1,
        faulty_sequencer_count,
        has_faulty_verifiers: faulty_sequencer_count > 1,
        has_sites: false,
        is_busy: false,
        has_costs: false,
        changes_epoch: false,
        block_interval_ms: None,
        duration_us: 20 * SECOND,
        strategy: strategy.parse().unwrap(),
    }
}

pub fn require_max_delay(attack: Attack, max_us: u64) -> AttackOutcome {
    let outcome = attack.run().unwrap();
    assert!(outcome.max_us <= max_us, "{attack:?} achieved {outcome:?}");
    outcome
}

#[test]
fn leader_that_withholds_receipts_is_bypassed() {
    let healthy = create_attack(1, "").run().unwrap();
    let outcome = require_max_delay(create_attack(1, "receipt_delay=never"), SECOND);
    assert!(outcome.p99_us <= healthy.p99_us * 3 / 2, "{outcome:?}, healthy {healthy:?}");
    require_max_delay(create_attack(3, "receipt_delay=never"), RESUME_TIMEOUT_US);
}

#[test]
fn long_chain_that_few_verifiers_hold_is_fetched_within_a_view() {
    let strategy = "proposal_targets=minority omits_bodies=yes lock_delay=290 finality_delay=never reply_delay=never \
        envelope_delay=never victim_ratio=16 receipt_delay=480 verifier_behavior=ExtremeValues vote_delay=never \
        false_relays=yes";
    for has_sites in [false, true] {
        require_max_delay(Attack { has_sites, ..create_attack(3, strategy) }, RESUME_TIMEOUT_US);
    }
}

#[test]
fn liars_that_frame_the_honest_sequencer_and_rotate_quickly_do_not_lock_it_out() {
    let attack = create_attack(3, "term=10 padding=own envelope_delay=never false_reports=own");
    require_max_delay(Attack { seed: 2, ..attack }, RESUME_TIMEOUT_US);
}

#[test]
fn false_refusals_of_one_sequencer_add_nothing_to_the_delay_of_its_term() {
    for refusal in ["already_logged", "exceeds_credit", "partly_logged"] {
        let strategy = format!("envelope_delay=never refusal={refusal} credit_claim=unlimited");
        require_max_delay(create_attack(1, &strategy), SECOND);
        // Only the liar's own clients are affected.
        require_max_delay(create_attack(1, &format!("{strategy} views=honest")), SECOND / 4);
    }
}

#[test]
fn false_refusals_and_false_claims_to_accept_keep_no_envelope_from_the_honest_sequencer() {
    let strategy = "term=never short_term=never finality_delay=290 handover_delay=480 end_term_delay=never \
        certificate_targets=blocking_set envelope_delay=never victim_ratio=2 refusal=exceeds_credit overdue_delay=40 \
        receipt_delay=40 accepting_claim=alternating false_reports=distinct stream_flood=forged timeout_delay=never";
    require_max_delay(Attack { seed: 3, ..create_attack(3, strategy) }, RESUME_TIMEOUT_US);
}

#[test]
fn three_censors_exceed_five_seconds_only_without_overdue_reports() {
    for has_reports in [true, false] {
        let mut setup = create_attack(3, "term=never short_term=never envelope_delay=never").create_setup();
        if !has_reports {
            (setup.core.min_overdue_timeout_us, setup.core.starvation_us) = (3600 * SECOND, 3600 * SECOND);
        }
        let result = Simulation::new(setup).check_payment_delays(0, 15 * SECOND, RESUME_TIMEOUT_US);
        assert_eq!(result.err().map(|it| it.kind), (!has_reports).then_some(ViolationKind::NoProgress));
    }
}

#[test]
fn executed_entries_stay_speculative_only_if_their_blocks_do_not_become_final() {
    let measure_usage = |crashed_verifier_count| {
        let setup = Setup { submission_interval_us: 2 * MILLISECOND, ..Setup::new(1, &[1; 4], 1) };
        let mut simulation = Simulation::new(setup);
        simulation.set_submitting(false);
        simulation.run_for(SECOND).unwrap();
        (0..crashed_verifier_count).for_each(|node| simulation.crash_node(node, CrashMode::KeepUnsynced));
        simulation.set_submitting(true);
        simulation.run_for(2 * SECOND).unwrap();
        simulation.get_peak_usage()
    };
    let usage = measure_usage(0);
    assert!(usage.speculative_entries * 5 < usage.executed_entries, "with a quorum: {usage:?}");
    let usage = measure_usage(2);
    assert!(usage.executed_entries > 0, "without a quorum: {usage:?}");
    assert_eq!(usage.speculative_entries, usage.executed_entries);
}

/// The strategies come from the search for each field. Only the coalition's own valid payments raise the entries.
#[test]
fn usage_of_honest_nodes_is_bounded_and_each_limit_can_fail() {
    type GetField = fn(&mut Usage) -> &mut u64;
    let flood = "proposal_delay=never false_proposals=yes heartbeat_claim=behind accepting_claim=always \
        false_reports=latest stream_flood=forged vote_delay=never false_relays=yes";
    let cases: [(GetField, u64, &str); 6] = [
        (|it| &mut it.retained_blocks, 12, "proposal_targets=minority finality_delay=950 reply_delay=never"),
        (|it| &mut it.queued_jobs, 12, flood),
        (|it| &mut it.executed_entries, 80, "padding=continuous"),
        (|it| &mut it.speculative_entries, 400, "padding=continuous lock_delay=never"),
        (|it| &mut it.verified_signatures, 3, flood),
        (
            |it| &mut it.sent_bytes,
            3,
            "sequencer_behavior=ExtremeValues verifier_behavior=ExtremeValues idle_spacing=4",
        ),
    ];
    let create_short_attack = |strategy| Attack { duration_us: 11 * SECOND, ..create_attack(3, strategy) };
    let mut healthy = create_short_attack("").run().unwrap().usage;
    for (get_field, max_factor, strategy) in cases {
        let attack = create_short_attack(strategy);
        let run_with_limit = |limit| {
            let mut max_usage = Usage::UNLIMITED;
            *get_field(&mut max_usage) = limit;
            attack.run_with_setup(Setup { max_usage, ..attack.create_setup() })
        };
        let mut peak = run_with_limit(*get_field(&mut healthy) * max_factor).unwrap().usage;
        let violation = run_with_limit(*get_field(&mut peak) - 1).err();
        assert_eq!(violation.map(|it| it.kind), Some(ViolationKind::ExcessiveUsage), "{peak:?}");
    }
}

#[test]
fn leaders_that_include_only_what_is_reported_cannot_throttle_clients() {
    let strategy = "term=never short_term=never envelope_delay=never credit_claim=zero false_reports=own";
    require_max_delay(create_attack(1, strategy), SECOND);
    require_max_delay(create_attack(3, strategy), RESUME_TIMEOUT_US);
}

#[test]
fn complaints_from_before_a_starvation_do_not_cost_the_honest_sequencer_another_cycle() {
    let strategy = "term=1100 idle_spacing=480 first_proposal=480 proposal_targets=blocking_set lock_delay=40 \
        handover_delay=never end_term_delay=never certificate_targets=blocking_set reply_delay=never \
        false_proposals=yes padding=continuous envelope_delay=never refusal=not_sequencer false_reports=distinct \
        verifier_behavior=Accomplice";
    require_max_delay(Attack { seed: 6, ..create_attack(3, strategy) }, RESUME_TIMEOUT_US);
}

/// The outage outlasts the part of the id window that precedes an id's time.
#[test]
fn payments_are_reported_as_overdue_after_a_long_outage() {
    let attack = create_attack(3, "term=never short_term=never proposal_delay=never false_proposals=yes");
    let mut simulation = Simulation::new(Setup { strategy_start_us: 0, ..attack.create_setup() });
    let honest_sequencer =
        simulation.get_genesis().get_first_committee().get_sequencers().next_back().unwrap();
    simulation.set_submitting(false);
    simulation.crash_node(honest_sequencer, CrashMode::KeepUnsynced);
    for _ in 0..5 {
        simulation.run_for(11 * SECOND).unwrap();
        simulation.start_node(honest_sequencer, 0);
        simulation.set_submitting(true);
        let (index, end_us) = (simulation.get_payments().len(), simulation.get_now_us() + SECOND);
        simulation.check_payment_delays(index, end_us, RESUME_TIMEOUT_US).unwrap();
        simulation.set_submitting(false);
        simulation.run_for(3 * SECOND).unwrap();
        simulation.crash_node(honest_sequencer, CrashMode::KeepUnsynced);
    }
}

/// The faulty verifiers do not vote for honest leaders, so these need the verifiers that the liar left behind.
#[test]
fn liar_that_leaves_verifiers_behind_costs_its_successors_no_turn() {
    let strategy = "proposal_targets=minority omits_bodies=yes reply_delay=never padding=honest \
        verifier_behavior=FalseTimeouts vote_delay=never";
    for has_sites in [false, true] {
        let attack = Attack { has_sites, has_faulty_verifiers: true, ..create_attack(1, strategy) };
        assert_eq!(require_max_delay(attack, SECOND).deposed_percent, 0);
    }
}

/// Only the verifier in the liar's site finds the reported envelope still missing, and times out alone.
#[test]
fn false_report_that_one_verifier_believes_costs_the_leader_no_turn() {
    let attack = create_attack(
        1,
        "honest_period=20000 lie_period=3000 sequencer_behavior=ExtremeValues lock_delay=950 \
        heartbeat_interval=90 heartbeat_claim=behind victim_ratio=16 receipt_delay=never accepting_claim=alternating \
        false_reports=latest verifier_behavior=FalseDissent",
    );
    for seed in [1, 4] {
        let attack = Attack { seed, has_sites: true, has_faulty_verifiers: true, ..attack };
        assert_eq!(require_max_delay(attack, SECOND).deposed_percent, 0);
    }
}

/// The unlimited credit keeps the payments from being batched, and the reports limit the honest term to two intervals.
#[test]
fn block_interval_does_not_let_liars_throttle_the_honest_sequencer() {
    let strategy =
        "term=never short_term=never envelope_delay=never credit_claim=unlimited false_reports=own";
    require_max_delay(
        Attack { block_interval_ms: Some(200), ..create_attack(3, strategy) },
        RESUME_TIMEOUT_US,
    );
}

#[test]
fn sequencer_that_slows_down_gradually_loses_its_clients() {
    let healthy = create_attack(1, "").run().unwrap();
    let outcome = require_max_delay(create_attack(1, "receipt_delay=480 ramps_delay=yes"), SECOND);
    assert!(outcome.p99_us <= healthy.p99_us * 3 / 2, "{outcome:?}, healthy {healthy:?}");
}

/// The liars get the honest sequencer listed, and its skip certificate is complete just before its stream is starved.
#[test]
fn skip_certificate_from_before_a_starvation_costs_the_honest_sequencer_no_turn() {
    let strategy = "short_term=never first_proposal=1400 reply_delay=never false_term_ending=yes false_proposals=yes \
        heartbeat_claim=behind overdue_delay=190 receipt_delay=never accepting_claim=alternating false_reports=distinct \
        batch_delay=never equivocates_batches=yes stream_flood=forged client_flood=no_backlog false_relays=yes";
    require_max_delay(Attack { has_sites: true, ..create_attack(3, strategy) }, RESUME_TIMEOUT_US);
}

#[test]
fn end_of_an_epoch_gives_the_liars_no_second_rotation() {
    let strategy = "term=never short_term=never first_proposal=1400 false_proposals=yes envelope_delay=never \
        credit_claim=unlimited false_reports=own stream_flood=valid client_flood=no_backlog vote_delay=never";
    let outcome = require_max_delay(Attack { changes_epoch: true, ..create_attack(3, strategy) }, 4 * SECOND);
    assert_eq!(outcome.epoch, 1);
}

#[test]
fn lies_about_streams_and_credits_cost_little_and_list_no_honest_sequencer() {
    let floods = ["forged", "supersets", "sessions", "gaps", "copies", "requests", "expired"];
    let others = [
        "batch_delay=never credit_claim=unlimited",
        "equivocates_batches=yes credit_claim=alternating",
        "stream_flood=valid bulk_claim=clients",
        "client_flood=no_backlog false_reports=distinct",
    ];
    let strategies =
        floods.map(|flood| format!("stream_flood={flood}")).into_iter().chain(others.map(String::from));
    for strategy in strategies {
        let attack = Attack { duration_us: 11 * SECOND, ..create_attack(1, &strategy) };
        assert_eq!(require_max_delay(attack, SECOND / 4).deposed_percent, 0, "{strategy}");
    }
}

/// With a signer's key, this liar keeps its turns.
pub const ADAPTIVE_STRATEGY: &str = "lie_period=8000 probation_terms=1 idle_spacing=480 first_proposal=90 \
    proposal_targets=blocking_set omits_bodies=yes lock_delay=90 finality_delay=never \
    handover_delay=never end_term_delay=never reply_delay=40 false_term_ending=yes padding=own \
    ramps_delay=yes refusal=partly_logged false_reports=distinct batch_delay=10 \
    equivocates_batches=yes stream_flood=valid bulk_claim=clients client_flood=no_backlog \
    timeout_delay=290";

#[test]
fn liar_cannot_add_the_longest_retry_timeout_to_its_term() {
    require_max_delay(Attack { seed: 3, ..create_attack(1, ADAPTIVE_STRATEGY) }, SECOND);
}

/// The faulty verifiers do not vote, so one honest verifier that objects ends the honest sequencer's term.
#[test]
fn inherited_blocks_are_no_evidence_of_censorship() {
    let strategy = "short_term=never first_proposal=950 proposal_targets=blocking_set omits_bodies=yes \
        reply_delay=never false_term_ending=yes false_proposals=yes heartbeat_claim=ahead pong_delay=950 \
        overdue_delay=90 accepting_claim=alternating false_reports=distinct batch_delay=never \
        equivocates_batches=yes verifier_behavior=ExtremeValues vote_delay=never timeout_delay=950 \
        false_relays=yes";
    require_max_delay(Attack { seed: 3, has_sites: true, ..create_attack(3, strategy) }, RESUME_TIMEOUT_US);
}

#[test]
fn false_claims_that_ids_are_logged_cost_no_further_rotation() {
    let strategy = "honest_period=1000 sequencer_behavior=ExtremeValues term=never short_term=never \
        first_proposal=1400 proposal_delay=10 proposal_targets=minority omits_bodies=yes lock_delay=290 \
        finality_delay=never end_term_delay=never reply_delay=never false_proposals=yes \
        heartbeat_claim=behind envelope_delay=never refusal=partly_logged overdue_delay=never \
        credit_claim=unlimited false_reports=own equivocates_batches=yes stream_flood=supersets \
        bulk_claim=clients client_flood=unlimited_backlog vote_delay=never";
    require_max_delay(
        Attack { block_interval_ms: Some(200), ..create_attack(3, strategy) },
        RESUME_TIMEOUT_US,
    );
}

/// The faulty verifiers do not vote, so the honest term needs the verifier that the liars have kept behind.
#[test]
fn verifier_fetches_inherited_blocks_at_once_for_a_starved_leader() {
    let strategy = "first_proposal=1400 proposal_targets=minority lock_delay=never end_term_delay=never \
        certificate_targets=blocking_set reply_delay=never false_term_ending=yes heartbeat_claim=behind \
        envelope_delay=never overdue_delay=never credit_claim=alternating false_reports=own \
        batch_delay=290 stream_flood=copies bulk_claim=clients verifier_behavior=ExtremeValues \
        vote_delay=never";
    require_max_delay(
        Attack { block_interval_ms: Some(200), ..create_attack(3, strategy) },
        RESUME_TIMEOUT_US,
    );
}

/// Above 100 verifiers a node scales these timers. The simulated cluster keeps its seven.
#[test]
fn timers_of_301_verifiers_keep_the_bounds() {
    let one_liar = "term=never short_term=never envelope_delay=never credit_claim=zero false_reports=own";
    let three_liars = "short_term=never first_proposal=950 proposal_targets=blocking_set omits_bodies=yes \
        reply_delay=never false_term_ending=yes false_proposals=yes heartbeat_claim=ahead pong_delay=950 \
        overdue_delay=90 accepting_claim=alternating false_reports=distinct batch_delay=never \
        equivocates_batches=yes verifier_behavior=ExtremeValues vote_delay=never timeout_delay=950 \
        false_relays=yes";
    for (attack, max_us) in [
        (Attack { seed: 3, has_sites: true, ..create_attack(3, three_liars) }, RESUME_TIMEOUT_US),
        (create_attack(1, one_liar), SECOND),
    ] {
        let (mut setup, scaled) = (attack.create_setup(), CoreConfig::for_verifier_count(301));
        setup.core = CoreConfig {
            heartbeat_interval_us: scaled.heartbeat_interval_us,
            min_overdue_timeout_us: scaled.min_overdue_timeout_us,
            resend_interval_us: scaled.resend_interval_us,
            progress_timeout_us: scaled.progress_timeout_us,
            short_term_us: scaled.progress_timeout_us * 4 / 5,
            starvation_us: 2 * scaled.progress_timeout_us,
            ..setup.core
        };
        let outcome = attack.run_with_setup(setup).unwrap();
        assert!(outcome.max_us <= max_us, "{attack:?} achieved {outcome:?}");
    }
}

/// The honest leader carries over eight large blocks of a liar, and has no time to execute them a second time.
#[test]
fn three_liars_keep_the_bound_with_a_block_interval_of_200_ms() {
    let strategy = "sequencer_behavior=ShowCertificatesToFew term=1100 short_term=650 proposal_targets=blocking_set \
        omits_bodies=yes lock_delay=never finality_delay=never handover_delay=never certificate_targets=blocking_set \
        reply_delay=never false_term_ending=yes false_proposals=yes heartbeat_interval=90 pong_delay=190 \
        padding=continuous victim_ratio=256 refusal=exceeds_credit overdue_delay=480 receipt_delay=never \
        credit_claim=unlimited false_reports=distinct batch_delay=190 equivocates_batches=yes stream_flood=supersets \
        verifier_behavior=ExtremeValues vote_delay=never timeout_delay=never false_relays=yes";
    let attack = Attack { has_costs: true, block_interval_ms: Some(200), ..create_attack(3, strategy) };
    let max_us = attack.run().unwrap().max_us;
    assert!(max_us < RESUME_TIMEOUT_US, "the slowest payment exceeds the bound: {max_us} µs");
    for seed in 2..=12 {
        require_max_delay(Attack { seed, duration_us: 12 * SECOND, ..attack }, RESUME_TIMEOUT_US);
    }
}

/// Known issue: about one seed in four takes over 6 s.
#[test]
#[should_panic(expected = "achieved")]
fn three_liars_that_starve_the_standbys_keep_the_bound_with_a_block_interval_of_200_ms() {
    let strategy = "sequencer_behavior=StarveStandbys term=1100 short_term=never idle_spacing=4 first_proposal=1400 \
        proposal_delay=never proposal_targets=blocking_set omits_bodies=yes lock_delay=10 \
        finality_delay=never handover_delay=never end_term_delay=90 certificate_targets=blocking_set \
        reply_delay=190 false_term_ending=yes heartbeat_interval=420 pong_delay=190 padding=continuous \
        envelope_delay=never victim_ratio=16 refusal=exceeds_credit overdue_delay=never receipt_delay=never \
        accepting_claim=alternating credit_claim=unlimited false_reports=distinct batch_delay=40 \
        stream_flood=forged bulk_claim=clients verifier_behavior=ExtremeValues vote_delay=never \
        timeout_delay=never false_relays=yes";
    let attack = Attack { has_costs: true, block_interval_ms: Some(200), ..create_attack(3, strategy) };
    for seed in 1..=32 {
        require_max_delay(Attack { seed, duration_us: 12 * SECOND, ..attack }, RESUME_TIMEOUT_US);
    }
}

pub const FLOOD_STRATEGY: &str = "sequencer_behavior=ShowCertificatesToFew term=1100 short_term=650 first_proposal=480 \
    proposal_targets=blocking_set omits_bodies=yes lock_delay=190 finality_delay=never \
    handover_delay=never certificate_targets=verifiers reply_delay=never false_proposals=yes \
    heartbeat_interval=420 pong_delay=never padding=own envelope_delay=never victim_ratio=256 \
    refusal=exceeds_credit overdue_delay=480 receipt_delay=never credit_claim=unlimited \
    false_reports=distinct batch_delay=190 equivocates_batches=yes stream_flood=valid bulk_claim=flood \
    client_flood=no_backlog verifier_behavior=ExtremeValues timeout_delay=950 false_relays=yes";

/// Known issue: nearly every seed takes about 7 s.
#[test]
#[should_panic(expected = "achieved")]
fn three_liars_with_a_flooding_client_keep_the_bound_with_a_block_interval_of_200_ms() {
    let attack = Attack { has_costs: true, block_interval_ms: Some(200), ..create_attack(3, FLOOD_STRATEGY) };
    for seed in 1..=32 {
        require_max_delay(Attack { seed, duration_us: 12 * SECOND, ..attack }, RESUME_TIMEOUT_US);
    }
}

/// Known issue: about two seeds in three take 5.5 to 7.2 s. Without the flood, seed 3 takes 4 s.
#[test]
#[should_panic(expected = "achieved")]
fn three_liars_with_a_flooding_client_keep_the_bound_across_sites() {
    let strategy = "first_proposal=90 proposal_targets=blocking_set omits_bodies=yes lock_delay=never \
        handover_delay=290 certificate_targets=blocking_set reply_delay=480 false_term_ending=yes \
        false_proposals=yes heartbeat_claim=ahead padding=continuous victim_ratio=256 \
        overdue_delay=never false_reports=forged batch_delay=never equivocates_batches=yes \
        stream_flood=valid client_flood=no_backlog verifier_behavior=ExtremeValues vote_delay=never \
        timeout_delay=950 false_relays=yes";
    for seed in 1..=32 {
        require_max_delay(Attack { seed, has_sites: true, ..create_attack(3, strategy) }, RESUME_TIMEOUT_US);
    }
}
