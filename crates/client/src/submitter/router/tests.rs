use super::*;

/// A router in virtual time, with sequencer 0 accepting and holding envelope 1.
struct Fixture {
    router: Router,
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self { router: Router::new(vec![0, 1, 2], Duration::ZERO), now: Instant::now() };
        fixture.add_envelope(1);
        assert_eq!(fixture.advance_ms(0), [], "no sequencer accepts yet");
        fixture.set_accepting(0, true);
        assert_eq!(fixture.advance_ms(0), [(0, 1)]);
        fixture
    }

    /// Sequencer 0 accepts, and the standbys 1 and 2 are connected. The latency has been 20 ms, so the hedge
    /// delay is 35 ms.
    fn with_standbys(offers_forwarding: bool) -> Self {
        let mut fixture = Self { router: Router::new(vec![0, 1, 2], Duration::ZERO), now: Instant::now() };
        for index in 0..3 {
            fixture.router.handle_offer(index, offers_forwarding);
            fixture.set_accepting(index, index == 0);
        }
        for request_id in 100..108 {
            let [(index, _)] = fixture.send_envelope(request_id)[..] else { panic!("expected one copy") };
            fixture.receive_receipt_after_ms(20, index, request_id);
        }
        fixture
    }

    fn receive_receipt_after_ms(&mut self, duration_ms: u64, index: usize, request_id: RequestId) {
        self.now += Duration::from_millis(duration_ms);
        self.router.handle_receipt(index, request_id, self.now);
    }

    fn send_envelope(&mut self, request_id: RequestId) -> Vec<(usize, RequestId)> {
        self.add_envelope(request_id);
        self.advance_ms(0)
    }

    fn add_envelope(&mut self, request_id: RequestId) {
        self.router.add_envelope(request_id, 4, self.now);
    }

    fn set_accepting(&mut self, index: usize, is_accepting: bool) {
        self.router.handle_accepting(index, is_accepting, self.now);
    }

    fn refuse_envelope(&mut self, index: usize, request_id: RequestId, kind: RefusalKind) {
        assert!(self.router.handle_refusal(index, request_id, kind, self.now));
    }

    fn advance_ms(&mut self, duration_ms: u64) -> Vec<(usize, RequestId)> {
        self.now += Duration::from_millis(duration_ms);
        let mut sent = Vec::new();
        self.router.send_envelopes(self.now, |index, _, request_id| {
            sent.push((index, request_id));
            true
        });
        sent
    }
}

#[test]
fn not_sequencer_resends_at_once() {
    let mut fixture = Fixture::new();
    fixture.set_accepting(1, true);
    fixture.set_accepting(0, false);
    fixture.refuse_envelope(0, 1, RefusalKind::NotSequencer);
    assert_eq!(fixture.advance_ms(0), [(1, 1)]);
}

#[test]
fn disconnect_resends_to_the_next_accepting_sequencer() {
    let mut fixture = Fixture::new();
    fixture.router.handle_disconnect(0);
    assert_eq!(fixture.advance_ms(50), []);
    fixture.set_accepting(2, true);
    assert_eq!(fixture.advance_ms(0), [(2, 1)]);
}

#[test]
fn silent_sequencer_is_superseded_after_the_grace_period() {
    let mut fixture = Fixture::new();
    fixture.set_accepting(1, true);
    assert_eq!(fixture.router.get_next_deadline(), Some(fixture.now + TAKEOVER_GRACE));
    assert_eq!(fixture.advance_ms(99), []);
    assert_eq!(fixture.advance_ms(1), [(1, 1)]);

    // Between two later terms, only the silent one accepts; the next term must not wait for it.
    fixture.set_accepting(1, false);
    fixture.add_envelope(2);
    assert_eq!(fixture.advance_ms(0), [(0, 2), (1, 2)]);
    fixture.set_accepting(2, true);
    assert_eq!(fixture.advance_ms(0), [(2, 2)]);
}

#[test]
fn orderly_handover_resends_only_once_the_receipt_is_late() {
    let mut fixture = Fixture::with_standbys(false);
    assert_eq!(fixture.send_envelope(1), [(0, 1)]);
    fixture.set_accepting(1, true);
    fixture.set_accepting(0, false);
    assert_eq!(fixture.advance_ms(34), []);
    assert_eq!(fixture.advance_ms(1), [(1, 1), (2, 1)]);
}

#[test]
fn holder_gets_no_second_copy_until_its_next_term() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.advance_ms(5000), []);
    fixture.set_accepting(0, false);
    fixture.set_accepting(0, true);
    assert_eq!(fixture.advance_ms(0), [(0, 1)]);
}

#[test]
fn overload_limits_sending_to_what_was_admitted() {
    let mut fixture = Fixture::new();
    (2..=3).for_each(|request_id| fixture.add_envelope(request_id));
    assert_eq!(fixture.advance_ms(0), [(0, 2), (0, 3)]);
    fixture.refuse_envelope(0, 2, RefusalKind::Overloaded);
    fixture.refuse_envelope(0, 3, RefusalKind::Overloaded);
    assert_eq!(fixture.advance_ms(500), []);
    fixture.receive_receipt_after_ms(0, 0, 1);
    assert_eq!(fixture.advance_ms(0), [(0, 2)]);
}

#[test]
fn sequencer_that_accepts_and_refuses_causes_exponential_backoff() {
    let mut fixture = Fixture::new();
    for backoff_ms in [2, 4, 8] {
        fixture.refuse_envelope(0, 1, RefusalKind::NotSequencer);
        assert_eq!(fixture.advance_ms(backoff_ms - 1), []);
        assert_eq!(fixture.advance_ms(1), [(0, 1)]);
    }
}

#[test]
fn declined_envelope_delays_no_other_and_goes_to_the_next_sequencer() {
    let mut fixture = Fixture::new();
    fixture.refuse_envelope(0, 1, RefusalKind::Declined);
    fixture.add_envelope(2);
    assert_eq!(fixture.advance_ms(0), [(0, 2)]);
    fixture.set_accepting(1, true);
    assert!(fixture.advance_ms(0).contains(&(1, 1)));
}

#[test]
fn refusal_from_a_sequencer_without_the_envelope_is_ignored() {
    let mut fixture = Fixture::new();
    assert!(!fixture.router.handle_refusal(1, 1, RefusalKind::Overloaded, fixture.now));
    assert!(!fixture.router.handle_refusal(0, 9, RefusalKind::Overloaded, fixture.now));
}

#[test]
fn only_small_envelopes_go_to_a_standby_that_offers_forwarding() {
    let mut fixture = Fixture::with_standbys(true);
    fixture.router.add_envelope(2, MAX_SMALL_ENVELOPE_OPERATIONS + 1, fixture.now);
    assert_eq!(fixture.advance_ms(0), [(0, 2)]);
    fixture.set_accepting(1, true);
    fixture.set_accepting(0, false);
    assert_eq!(fixture.send_envelope(3), [(0, 3)]);
    [0, 2].into_iter().for_each(|index| fixture.router.handle_offer(index, false));
    assert_eq!(fixture.send_envelope(4), [(1, 4)]);
}

#[test]
fn leader_that_the_client_cannot_reach_gets_every_envelope_through_a_standby() {
    let mut fixture = Fixture::with_standbys(false);
    fixture.router.handle_disconnect(0);
    fixture.router.add_envelope(1, 2048, fixture.now);
    assert_eq!(fixture.advance_ms(0), [(1, 1)]);
}

#[test]
fn silent_leader_is_bypassed_after_one_hedge_until_it_sends_a_receipt() {
    let mut fixture = Fixture::with_standbys(false);
    fixture.advance_ms(1);
    assert_eq!(fixture.send_envelope(1), [(0, 1)]);
    assert_eq!(fixture.advance_ms(35), [(1, 1)]);
    fixture.receive_receipt_after_ms(20, 1, 1);
    assert_eq!(fixture.send_envelope(2), [(0, 2), (1, 2)]);
    fixture.receive_receipt_after_ms(20, 0, 2);
    assert_eq!(fixture.send_envelope(3), [(0, 3)]);
}

#[test]
fn late_envelope_reaches_every_standby_and_the_next_leader() {
    let mut fixture = Fixture::with_standbys(false);
    assert_eq!(fixture.send_envelope(1), [(0, 1)]);
    assert_eq!(fixture.advance_ms(35), [(1, 1)]);
    assert_eq!(fixture.advance_ms(35), [(2, 1)]);
    fixture.set_accepting(1, true);
    assert_eq!(fixture.advance_ms(0), [(1, 1)]);
}

#[test]
fn hedges_of_a_stalled_cluster_are_bounded() {
    let mut fixture = Fixture::with_standbys(false);
    (0..100).for_each(|request_id| fixture.router.add_envelope(request_id, 1024, fixture.now));
    assert_eq!(fixture.advance_ms(0).len(), 100);
    assert_eq!(fixture.advance_ms(35).len(), MAX_HEDGED_OPERATIONS / 1024);
}

#[test]
fn forwarders_that_drop_envelopes_are_left_although_they_send_receipts() {
    let mut fixture = Fixture::with_standbys(true);
    let mut send_and_answer = |request_id| {
        let [(index, _)] = fixture.send_envelope(request_id)[..] else { panic!("expected one copy") };
        while !fixture.router.is_held(0, request_id) {
            fixture.advance_ms(1);
        }
        fixture.receive_receipt_after_ms(20, index, request_id);
        index
    };
    let first_paths: Vec<_> = (1..=60).map(&mut send_and_answer).collect();
    let direct_count = first_paths[30..].iter().filter(|index| **index == 0).count();
    assert!(first_paths[0] == 1 && direct_count >= 28, "{first_paths:?}");
}

#[test]
fn slow_leader_does_not_make_the_client_go_directly() {
    let mut fixture = Fixture::with_standbys(true);
    let mut send_and_answer = |request_id| {
        let [(index, _)] = fixture.send_envelope(request_id)[..] else { panic!("expected one copy") };
        assert!(index == 0 || !fixture.advance_ms(60).contains(&(0, request_id)));
        fixture.receive_receipt_after_ms(if index == 0 { 60 } else { 0 }, index, request_id);
        index
    };
    let first_paths: Vec<_> = (1..=60).map(&mut send_and_answer).collect();
    assert!(first_paths.iter().filter(|index| **index == 0).count() <= 2, "{first_paths:?}");
}

#[test]
fn stall_of_the_whole_cluster_does_not_make_the_client_go_directly() {
    let mut fixture = Fixture::with_standbys(true);
    (1..=4).for_each(|request_id| fixture.add_envelope(request_id));
    fixture.advance_ms(35);
    fixture.advance_ms(200);
    (1..=4).for_each(|request_id| fixture.receive_receipt_after_ms(0, 0, request_id));
    assert_ne!(fixture.send_envelope(5), [(0, 5)]);
}

#[test]
fn refusing_or_disconnected_forwarder_is_bypassed_at_once() {
    let mut fixture = Fixture::with_standbys(true);
    assert_eq!(fixture.send_envelope(1), [(1, 1)]);
    fixture.refuse_envelope(1, 1, RefusalKind::NotSequencer);
    assert_eq!(fixture.send_envelope(2), [(0, 1), (1, 2)]);
    fixture.router.handle_disconnect(1);
    assert_eq!(fixture.send_envelope(3), [(0, 2), (2, 3)]);
}

#[test]
fn envelope_that_a_forwarder_declines_goes_to_another_after_the_hedge_delay() {
    let mut fixture = Fixture::with_standbys(true);
    assert_eq!(fixture.send_envelope(1), [(1, 1)]);
    fixture.refuse_envelope(1, 1, RefusalKind::Declined);
    assert_eq!(fixture.advance_ms(34), []);
    assert_eq!(fixture.advance_ms(1), [(2, 1)]);
}

#[test]
fn overload_stays_with_the_forwarder_except_for_one_hedge() {
    let mut fixture = Fixture::with_standbys(true);
    (1..=3).for_each(|request_id| fixture.add_envelope(request_id));
    assert_eq!(fixture.advance_ms(0), [(1, 1), (1, 2), (1, 3)]);
    (1..=3).for_each(|request_id| fixture.refuse_envelope(1, request_id, RefusalKind::Overloaded));
    assert_eq!(fixture.advance_ms(35), [(1, 1), (2, 1)]);
    fixture.receive_receipt_after_ms(10, 2, 1);
    assert_eq!(fixture.advance_ms(0), [(2, 2), (2, 3)], "the hedge has disproved the overload");
}

/// Sends an envelope every 50 ms. Returns how many went to forwarder 1, which takes `latency_ms`.
fn count_uses_of_forwarder(fixture: &mut Fixture, latency_ms: u64, duration_seconds: u64) -> usize {
    let send_envelope = |request_id| {
        let [(index, _)] = fixture.send_envelope(request_id)[..] else { panic!("expected one copy") };
        let latency_ms = if index == 1 { latency_ms } else { 10 };
        fixture.receive_receipt_after_ms(latency_ms, index, request_id);
        fixture.advance_ms(50 - latency_ms);
        index
    };
    (0..duration_seconds * 20).map(send_envelope).filter(|index| *index == 1).count()
}

#[test]
fn slow_forwarder_gets_few_trials_and_is_used_again_once_repaired() {
    let mut fixture = Fixture::with_standbys(true);
    assert!(count_uses_of_forwarder(&mut fixture, 10, 10) > 180);
    assert!(count_uses_of_forwarder(&mut fixture, 30, 10) < 10);
    assert!(count_uses_of_forwarder(&mut fixture, 30, 100) <= 3);
    count_uses_of_forwarder(&mut fixture, 10, 64);
    assert!(count_uses_of_forwarder(&mut fixture, 10, 10) > 180);
}

#[test]
fn one_late_envelope_is_probed_and_the_others_only_if_it_is_final() {
    let mut fixture = Fixture::with_standbys(false);
    (1..=3).for_each(|request_id| fixture.add_envelope(request_id));
    for duration_ms in [0, 35, 35] {
        fixture.advance_ms(duration_ms);
    }
    assert_eq!(fixture.router.take_probes(), BTreeSet::new());
    fixture.advance_ms(70);
    assert_eq!(fixture.router.take_probes(), BTreeSet::from([1]));

    fixture.router.handle_found_envelopes(&[], fixture.now);
    assert_eq!(fixture.router.take_probes(), BTreeSet::new());
    fixture.router.handle_found_envelopes(&[1], fixture.now);
    assert_eq!(fixture.router.take_probes(), BTreeSet::from([1, 2, 3]));
    assert_eq!(fixture.send_envelope(4), [(1, 4)], "a standby is used without an offer");
}

#[test]
fn overload_of_one_sequencer_keeps_no_envelope_from_the_next() {
    let mut fixture = Fixture::new();
    (2..=100).for_each(|request_id| fixture.add_envelope(request_id));
    fixture.advance_ms(0);
    (1..=100).for_each(|request_id| fixture.refuse_envelope(0, request_id, RefusalKind::Overloaded));
    fixture.advance_ms(10);
    fixture.set_accepting(1, true);
    assert_eq!(fixture.advance_ms(0).iter().filter(|(index, _)| *index == 1).count(), 100);
}

/// Returns the sizes of the first rounds at standby 1. The leader claims an overload, and serves only those rounds.
fn list_round_sizes(latency_ms: u64) -> Vec<usize> {
    let mut fixture = Fixture::with_standbys(false);
    fixture.router.handle_disconnect(2);
    (1..=99).for_each(|request_id| fixture.add_envelope(request_id));
    fixture.advance_ms(0);
    (1..=99).for_each(|request_id| fixture.refuse_envelope(0, request_id, RefusalKind::Overloaded));
    let list_round = |fixture: &Fixture| {
        fixture.router.sequencers[1].round.as_ref().map_or(Vec::new(), |round| round.unresolved.clone())
    };
    fixture.advance_ms(999);
    assert!(list_round(&fixture).is_empty());
    let serve_round = |_| {
        fixture.advance_ms(1);
        let round = list_round(&fixture);
        assert!(round.iter().all(|request_id| fixture.router.is_held(1, *request_id)));
        fixture.now += Duration::from_millis(latency_ms);
        round.iter().for_each(|request_id| fixture.receive_receipt_after_ms(0, 0, *request_id));
        round.len()
    };
    (0..4).map(serve_round).collect()
}

#[test]
fn rounds_of_starved_envelopes_grow_only_while_they_are_served_promptly() {
    assert_eq!(list_round_sizes(390), [1, 4, 16, 64]);
    assert_eq!(list_round_sizes(410), [1, 1, 1, 1]);
}

#[test]
fn probes_become_rare_in_a_long_stall() {
    let mut fixture = Fixture::with_standbys(false);
    (1..=100).for_each(|request_id| fixture.add_envelope(request_id));
    let mut count_probe_rounds = |duration_ms: u64| {
        let has_probes = |_: &u64| {
            fixture.advance_ms(10);
            !fixture.router.take_probes().is_empty()
        };
        (0..duration_ms / 10).filter(has_probes).count()
    };
    assert!(count_probe_rounds(4000) >= 3);
    assert!((1..=3).contains(&count_probe_rounds(16_000)));
}

/// Sends an envelope every millisecond for a second. Each gets its receipt after 200 ms, which is six hedge delays.
#[test]
fn queue_that_drains_in_order_causes_few_copies_and_no_direct_envelopes() {
    let mut fixture = Fixture::with_standbys(true);
    let (mut copies, mut probe_count) = (Vec::new(), 0);
    for request_id in 1000..2000 {
        let served_id = if request_id < 1400 { 1000 + (request_id - 1000) / 2 } else { request_id - 200 };
        fixture.add_envelope(request_id);
        copies.extend(fixture.advance_ms(1));
        fixture.receive_receipt_after_ms(0, 1, served_id);
        probe_count += fixture.router.take_probes().len();
    }
    assert!(copies.len() <= 1010 && probe_count == 0, "{} copies, {probe_count} probes", copies.len());
    assert!(copies.iter().filter(|(index, _)| *index == 0).count() <= 4);
}

#[test]
fn after_an_overload_a_shared_leader_gets_a_backlog_in_doubling_steps() {
    let mut fixture = Fixture::with_standbys(true);
    (1..=500).for_each(|request_id| fixture.add_envelope(request_id));
    for (index, request_id) in fixture.advance_ms(0) {
        fixture.refuse_envelope(index, request_id, RefusalKind::Overloaded);
    }
    fixture.set_accepting(2, true);
    let serve_window = |_| {
        let copies: Vec<_> = fixture.advance_ms(0).into_iter().filter(|(index, _)| *index == 2).collect();
        copies.iter().for_each(|(_, request_id)| fixture.receive_receipt_after_ms(0, 2, *request_id));
        copies.len()
    };
    let counts: Vec<_> = (0..4).map(serve_window).collect();
    assert!(counts[0] == 32 && counts.windows(2).all(|pair| pair[1] >= pair[0] * 3 / 2), "{counts:?}");
}

#[test]
fn backlog_without_refusals_is_neither_sent_again_whole_nor_looked_up() {
    let mut fixture = Fixture::with_standbys(false);
    (1..=5000).for_each(|request_id| fixture.add_envelope(request_id));
    fixture.advance_ms(0);
    fixture.receive_receipt_after_ms(1100, 0, 1);
    fixture.advance_ms(0);
    fixture.router.handle_found_envelopes(&[2], fixture.now);
    assert!(fixture.router.take_probes().len() <= 2);
    for (previous, next) in [(0, 1), (1, 0)] {
        fixture.set_accepting(previous, false);
        fixture.set_accepting(next, true);
        let copy_count = fixture.advance_ms(0).len();
        assert!((1024..1030).contains(&copy_count), "{copy_count} copies for sequencer {next}");
    }
}
