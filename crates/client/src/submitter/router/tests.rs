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
