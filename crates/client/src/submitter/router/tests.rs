use super::*;

/// A router in virtual time, with sequencer 0 accepting and holding envelope 1.
struct Fixture {
    router: Router,
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self { router: Router::new(3), now: Instant::now() };
        fixture.add_envelope(1);
        assert_eq!(fixture.advance_ms(0), [], "no sequencer accepts yet");
        fixture.set_accepting(0, true);
        assert_eq!(fixture.advance_ms(0), [(0, 1)]);
        fixture
    }

    /// Sequencer 0 accepts, every sequencer offers forwarding, and the forwarder, 1, holds envelope 1.
    fn with_forwarders() -> Self {
        let mut fixture = Self { router: Router::new(3), now: Instant::now() };
        fixture.router.forwarders = Forwarders::new(0..3);
        (0..3).for_each(|index| fixture.router.forwarders.set_offer(index, true));
        fixture.router.forwarders.record_receipt(1, Duration::from_millis(25));
        fixture.set_accepting(0, true);
        assert_eq!(fixture.send_envelope(1), [(1, 1)]);
        fixture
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

    fn release(&mut self, index: usize, request_id: RequestId, release: Release) {
        assert!(self.router.handle_release(index, request_id, release, self.now));
    }

    fn advance_ms(&mut self, duration_ms: u64) -> Vec<(usize, RequestId)> {
        self.now += Duration::from_millis(duration_ms);
        let mut sent = Vec::new();
        self.router.send_envelopes(self.now, |index, request_id| {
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
    fixture.release(0, 1, Release::NotSequencer);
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
    assert_eq!(fixture.advance_ms(0), [(0, 2)]);
    fixture.set_accepting(2, true);
    assert_eq!(fixture.advance_ms(0), [(2, 2)]);
}

#[test]
fn orderly_handover_resends_only_after_the_resend_interval() {
    let mut fixture = Fixture::new();
    fixture.set_accepting(1, true);
    fixture.set_accepting(0, false);
    assert_eq!(fixture.advance_ms(999), []);
    assert_eq!(fixture.advance_ms(1), [(1, 1)]);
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
    fixture.release(0, 2, Release::Overloaded);
    fixture.release(0, 3, Release::Overloaded);
    assert_eq!(fixture.advance_ms(500), []);
    fixture.router.remove_envelope(1, Some(0));
    assert_eq!(fixture.advance_ms(0), [(0, 2)]);
}

#[test]
fn sequencer_that_accepts_and_refuses_causes_exponential_backoff() {
    let mut fixture = Fixture::new();
    for backoff_ms in [2, 4, 8] {
        fixture.release(0, 1, Release::NotSequencer);
        assert_eq!(fixture.advance_ms(backoff_ms - 1), []);
        assert_eq!(fixture.advance_ms(1), [(0, 1)]);
    }
}

#[test]
fn declined_envelope_delays_no_other_and_goes_to_the_next_sequencer() {
    let mut fixture = Fixture::new();
    fixture.release(0, 1, Release::Declined);
    fixture.add_envelope(2);
    assert_eq!(fixture.advance_ms(0), [(0, 2)]);
    fixture.set_accepting(1, true);
    assert!(fixture.advance_ms(0).contains(&(1, 1)));
}

#[test]
fn refusal_from_a_sequencer_without_the_envelope_is_ignored() {
    let mut fixture = Fixture::new();
    assert!(!fixture.router.handle_release(1, 1, Release::Overloaded, fixture.now));
    assert!(!fixture.router.handle_release(0, 9, Release::Overloaded, fixture.now));
}

#[test]
fn only_small_envelopes_go_to_a_standby_that_offers_forwarding() {
    let mut fixture = Fixture::with_forwarders();
    fixture.router.add_envelope(2, MAX_FORWARDED_OPERATIONS + 1, fixture.now);
    assert_eq!(fixture.advance_ms(0), [(0, 2)]);
    fixture.set_accepting(1, true);
    fixture.set_accepting(0, false);
    assert_eq!(fixture.send_envelope(3), [(0, 3)]);
    [0, 2].into_iter().for_each(|index| fixture.router.forwarders.set_offer(index, false));
    assert_eq!(fixture.send_envelope(4), [(1, 4)]);
}

#[test]
fn silent_forwarder_is_bypassed_after_the_timeout_until_it_sends_a_message() {
    let mut fixture = Fixture::with_forwarders();
    assert_eq!(fixture.router.get_next_deadline(), Some(fixture.now + Duration::from_millis(250)));
    assert_eq!(fixture.advance_ms(249), []);
    assert_eq!(fixture.advance_ms(1), [(0, 1)]);
    assert_eq!(fixture.send_envelope(2), [(2, 2)]);
    assert_eq!(fixture.advance_ms(250), [(0, 2)]);
    assert_eq!(fixture.send_envelope(3), [(0, 3)]);
    fixture.router.forwarders.record_activity(2);
    assert_eq!(fixture.send_envelope(4), [(2, 4)]);
}

#[test]
fn forwarder_that_starts_accepting_gets_a_second_copy_after_the_timeout() {
    let mut fixture = Fixture::with_forwarders();
    fixture.set_accepting(1, true);
    fixture.set_accepting(0, false);
    assert_eq!(fixture.advance_ms(250), [(1, 1)]);
}

#[test]
fn slow_receipt_raises_the_timeout_and_changes_the_forwarder() {
    let mut fixture = Fixture::with_forwarders();
    fixture.router.forwarders.record_receipt(1, Duration::from_millis(240));
    fixture.router.remove_envelope(1, Some(1));
    assert_eq!(fixture.send_envelope(2), [(2, 2)]);
    assert_eq!(fixture.advance_ms(679), []);
    assert_eq!(fixture.advance_ms(1), [(0, 2)]);
}

#[test]
fn refusing_or_disconnected_forwarder_is_bypassed_at_once() {
    let mut fixture = Fixture::with_forwarders();
    fixture.release(1, 1, Release::NotSequencer);
    assert_eq!(fixture.send_envelope(2), [(0, 1), (1, 2)]);
    fixture.router.handle_disconnect(1);
    assert_eq!(fixture.send_envelope(3), [(0, 2), (2, 3)]);
    assert_eq!(fixture.router.forwarder_timers.len(), 1);
}

#[test]
fn envelope_that_a_forwarder_declines_goes_directly_after_the_timeout() {
    let mut fixture = Fixture::with_forwarders();
    fixture.release(1, 1, Release::Declined);
    assert_eq!(fixture.advance_ms(249), []);
    assert_eq!(fixture.advance_ms(1), [(0, 1)]);
}

#[test]
fn overload_is_retried_through_the_other_forwarders_until_the_envelope_is_overdue() {
    let mut fixture = Fixture::with_forwarders();
    for (forwarder, next_forwarder) in [(1, 2), (2, 1), (1, 2), (2, 1), (1, 0)] {
        fixture.release(forwarder, 1, Release::Overloaded);
        assert_eq!(fixture.advance_ms(200), [(next_forwarder, 1)]);
    }
}
