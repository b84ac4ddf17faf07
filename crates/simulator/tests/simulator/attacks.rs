//! The worst strategies that the search has found. Each broke a bound before it was fixed.

use attestlog_simulator::{Attack, AttackOutcome, SECOND};

use crate::RESUME_TIMEOUT_US;

fn create_attack(faulty_sequencer_count: u16, strategy: &str) -> Attack {
    Attack {
        seed: 1,
        faulty_sequencer_count,
        has_faulty_verifiers: faulty_sequencer_count > 1,
        offers_forwarding: false,
        has_sites: false,
        duration_us: 20 * SECOND,
        strategy: strategy.parse().unwrap(),
    }
}

fn require_max_delay(attack: Attack, max_us: u64) -> AttackOutcome {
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
    require_max_delay(Attack { seed: 2, offers_forwarding: true, ..attack }, RESUME_TIMEOUT_US);
}

#[test]
fn false_refusals_of_one_sequencer_delay_no_payment_by_a_second() {
    for refusal in ["already_logged", "overloaded"] {
        let strategy = format!("envelope_delay=never refusal={refusal} offers_forwarding=yes");
        require_max_delay(create_attack(1, &strategy), SECOND);
    }
}

#[test]
fn false_overload_and_false_claims_to_accept_keep_no_envelope_from_the_honest_sequencer() {
    let strategy = "term=never short_term=never finality_delay=290 handover_delay=480 end_term_delay=never \
        certificate_targets=blocking_set envelope_delay=never victim_ratio=2 refusal=overloaded overdue_delay=40 \
        receipt_delay=40 accepting_claim=alternating false_reports=distinct forwards_forgeries=yes timeout_delay=never";
    require_max_delay(Attack { seed: 3, ..create_attack(3, strategy) }, RESUME_TIMEOUT_US);
}
