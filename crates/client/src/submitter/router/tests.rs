use super::*;

const MS: Duration = Duration::from_millis(1);
const WEIGHT: usize = 20;

struct Client {
    router: Router,
    now: Instant,
    next_request_id: RequestId,
}

impl Client {
    /// Four sequencers each grant credit for `envelope_count` envelopes.
    fn connect(envelope_count: usize) -> Self {
        Self::connect_with_id_window(envelope_count, 60_000 * MS)
    }

    fn connect_with_id_window(envelope_count: usize, id_window: Duration) -> Self {
        let mut router = Router::new(vec![0, 1, 2, 3], Duration::ZERO, id_window);
        for index in 0..4 {
            router.handle_credit(index, (envelope_count * WEIGHT) as u64);
            router.handle_availability(index, Availability::Normal, Instant::now());
        }
        Self { router, now: Instant::now(), next_request_id: 0 }
    }

    /// Returns the sequencer that gets a new envelope which has waited for `wait`.
    fn send_envelope(&mut self, wait: Duration) -> Option<usize> {
        let demand =
            Demand { min_weight: WEIGHT, max_weight: WEIGHT, waiting_since: self.now - wait, pin: None };
        let (index, _) = self.router.select_sequencer(demand, self.now)?;
        self.router.add_envelope(self.next_request_id, WEIGHT, self.now);
        self.router.record_first_send(index, self.next_request_id);
        self.router.record_new_envelope(self.next_request_id, demand, self.now);
        self.next_request_id += 1;
        Some(index)
    }

    fn send_envelopes(&mut self, max_count: usize) -> Vec<usize> {
        (0..max_count).map_while(|_| self.send_envelope(Duration::ZERO)).collect()
    }

    /// Returns the copies that are sent, each as its sequencer index and request id.
    fn advance_time(&mut self, duration: Duration) -> Vec<(usize, RequestId)> {
        self.now += duration;
        self.router.copy_late_envelopes(self.now);
        let mut sends = Vec::new();
        self.router.send_waiting_envelopes(self.now, |index, request_id, _| sends.push((index, request_id)));
        sends
    }

    fn deliver_receipt(&mut self, index: usize, request_id: RequestId) {
        assert!(self.router.handle_answer(index, request_id, self.now));
        self.router.handle_receipt(index, request_id, self.now);
        self.router.remove_envelope(request_id);
    }
}

#[test]
fn further_sequencers_are_used_only_once_the_credit_is_spent() {
    let mut client = Client::connect(2);
    assert_eq!(client.send_envelopes(100), [0, 0, 1, 1, 2, 2, 3, 3]);
    client.deliver_receipt(1, 2);
    assert!(client.send_envelopes(100).is_empty(), "a receipt is no credit");
    client.router.handle_credit(1, 3 * WEIGHT as u64);
    assert_eq!(client.send_envelopes(100), [1]);
}

#[test]
fn idle_connection_sends_one_envelope_without_credit() {
    assert_eq!(Client::connect(0).send_envelopes(100), [0, 1, 2, 3]);
}

#[test]
fn false_credit_attracts_a_bounded_weight() {
    let mut client = Client::connect(0);
    client.router.handle_credit(0, u64::MAX);
    assert_eq!(client.send_envelopes(1 << 17).len(), (1 << 17) / WEIGHT + 3);
}

#[test]
fn late_envelopes_are_copied_once_to_each_other_sequencer_within_its_credit() {
    let mut client = Client::connect(2);
    client.router.handle_credit(3, 0);
    client.send_envelopes(2);
    assert_eq!(client.advance_time(329 * MS), []);
    assert_eq!(client.advance_time(MS), [(1, 0), (1, 1), (2, 0), (2, 1), (3, 0)]);
    assert_eq!(client.advance_time(60_000 * MS), []);
    client.router.handle_credit(3, 1000);
    assert_eq!(client.advance_time(MS), [(3, 1)]);
}

#[test]
fn end_of_a_backlog_is_copied_at_once_only_if_it_waited_through_a_stall() {
    for (has_stall, wait_ms, expected_count) in [(true, 600, 3), (true, 400, 0), (false, 600, 0)] {
        let mut client = Client::connect(10);
        client.send_envelopes(usize::from(has_stall));
        client.advance_time(600 * MS);
        client.send_envelope(wait_ms * MS);
        assert_eq!(client.advance_time(MS), [], "new operations may still need the credit");
        client.router.copy_delayed_envelopes();
        assert_eq!(client.advance_time(MS).len(), expected_count);
    }
}

#[test]
fn copies_from_before_a_connection_leave_most_of_its_credit_to_new_envelopes() {
    let mut client = Client::connect(0);
    client.router.handle_credit(0, (20 * WEIGHT) as u64);
    (1..4).for_each(|index| client.router.handle_disconnect(index, client.now));
    client.send_envelopes(20);
    client.advance_time(600 * MS);
    client.router.handle_credit(1, (10 * WEIGHT) as u64);
    client.router.handle_availability(1, Availability::Normal, client.now);
    assert_eq!(client.advance_time(MS), [(1, 0), (1, 1), (1, 2)]);
    assert_eq!(client.send_envelopes(100), [1; 7]);
    client.deliver_receipt(1, 0);
    client.router.handle_credit(1, (11 * WEIGHT) as u64);
    assert_eq!(client.advance_time(MS), [(1, 3)], "old copies must not starve");
}

#[test]
fn sequencer_is_avoided_only_if_a_copy_did_better() {
    for (copy_latency_ms, expected_index) in [(20, 1), (1_200, 0)] {
        let mut client = Client::connect(10);
        client.send_envelopes(1);
        client.advance_time(500 * MS);
        client.advance_time(copy_latency_ms * MS);
        client.deliver_receipt(2, 0);
        assert_eq!(client.send_envelopes(1), [expected_index]);
    }
}

#[test]
fn slow_receipts_cannot_raise_the_timeout_above_its_limit() {
    let mut client = Client::connect(100);
    for request_id in 0..20 {
        client.send_envelopes(1);
        assert_eq!(client.advance_time(if request_id == 0 { 329 } else { 499 } * MS), []);
        client.deliver_receipt(0, request_id);
    }
    client.send_envelopes(1);
    assert_eq!(client.advance_time(500 * MS).len(), 3);
}

#[test]
fn closed_connection_moves_its_envelopes_without_restarting_their_timer() {
    let mut client = Client::connect(10);
    client.send_envelopes(1);
    client.advance_time(230 * MS);
    client.router.handle_disconnect(0, client.now);
    assert_eq!(client.advance_time(Duration::ZERO), [(1, 0)]);
    assert_eq!(client.advance_time(100 * MS), [(2, 0), (3, 0)]);
    client.router.handle_availability(0, Availability::Normal, client.now);
    assert_eq!(client.advance_time(Duration::ZERO), [(0, 0)]);
}

#[test]
fn distant_sequencer_is_used_once_waiting_has_cost_as_much_as_the_detour() {
    let mut client = Client::connect(1);
    for (index, round_trip_ms) in [32, 32, 2, 32].into_iter().enumerate() {
        client.router.handle_round_trip(index, round_trip_ms * MS);
    }
    assert_eq!(client.send_envelopes(100), [2]);
    assert_eq!([client.send_envelope(29 * MS), client.send_envelope(30 * MS)], [None, Some(0)]);
}

#[test]
fn slow_sequencer_loses_new_envelopes_to_its_site_until_it_recovers() {
    for (other_round_trip_ms, expected_index) in [(2, 1), (32, 0)] {
        let mut client = Client::connect(10);
        client.router.handle_round_trip(0, 2 * MS);
        (1..4).for_each(|index| client.router.handle_round_trip(index, other_round_trip_ms * MS));
        client.router.handle_availability(0, Availability::Slow, client.now);
        assert_eq!(client.send_envelopes(1), [expected_index]);
        client.router.handle_availability(0, Availability::Normal, client.now);
        assert_eq!(client.send_envelopes(1), [0]);
    }
}

#[test]
fn slow_sequencer_gets_copies_and_the_envelopes_that_wait_for_credit() {
    let mut client = Client::connect(2);
    client.router.handle_availability(0, Availability::Slow, client.now);
    assert_eq!(client.send_envelopes(100), [1, 1, 2, 2, 3, 3]);
    assert_eq!([client.send_envelope(14 * MS), client.send_envelope(15 * MS)], [None, Some(0)]);
    assert_eq!(client.advance_time(330 * MS), [(0, 0)]);
}

#[test]
fn sequencer_that_slows_down_gradually_is_replaced_without_a_copy() {
    let mut client = Client::connect(1000);
    let latencies_ms = [10; 400].into_iter().chain(11..100);
    let first_moved = latencies_ms.zip(0..).find(|&(latency_ms, request_id)| {
        let index = client.send_envelope(Duration::ZERO).unwrap();
        assert_eq!(client.advance_time(latency_ms * MS), []);
        client.deliver_receipt(index, request_id);
        index != 0
    });
    assert!(matches!(first_moved, Some((30..=34, _))), "{first_moved:?}");
}

#[test]
fn fresh_copies_at_the_others_do_not_bring_an_avoided_sequencer_back() {
    let mut client = Client::connect(10);
    for (index, round_trip_ms) in [2, 32, 32, 32].into_iter().enumerate() {
        client.router.handle_round_trip(index, round_trip_ms * MS);
    }
    client.send_envelopes(2);
    client.advance_time(500 * MS);
    client.deliver_receipt(1, 0);
    assert_eq!(client.send_envelopes(1), [1]);
}

#[test]
fn new_envelopes_do_not_take_the_credit_that_a_larger_copy_waits_for() {
    let mut client = Client::connect(3);
    client.router.add_envelope(1_000, 10 * WEIGHT, client.now);
    client.router.record_first_send(3, 1_000);
    client.now += 400 * MS;
    assert_eq!(client.send_envelopes(1), [0]);
    assert_eq!(client.advance_time(100 * MS), [(1, 1_000), (2, 1_000)]);
    assert!(client.send_envelopes(1).is_empty());
    client.deliver_receipt(0, 0);
    assert_eq!(client.advance_time(MS), [(0, 1_000)]);
}

#[test]
fn one_stall_raises_the_timeout_fourfold() {
    let mut client = Client::connect(1000);
    for (request_id, latency_ms) in (0..).zip([10; 400]) {
        client.send_envelopes(1);
        client.advance_time(latency_ms * MS);
        client.deliver_receipt(0, request_id);
    }
    client.send_envelopes(1);
    assert_eq!(client.advance_time(35 * MS).len(), 3);
    client.advance_time(700 * MS);
    (0..4).for_each(|index| client.deliver_receipt(index, 400));
    client.send_envelopes(1);
    assert_eq!([client.advance_time(149 * MS).len(), client.advance_time(MS).len()], [0, 3]);
}

#[test]
fn recent_copies_go_before_those_of_an_earlier_outage() {
    for (id_window_ms, outage_ms) in [(60_000, 5_000), (4_000, 2_000)] {
        let mut client = Client::connect_with_id_window(4, id_window_ms * MS);
        (1..4).for_each(|index| client.router.handle_credit(index, 0));
        client.send_envelopes(3);
        assert_eq!(client.advance_time(outage_ms * MS), [(1, 0), (2, 0), (3, 0)]);
        client.router.handle_credit(0, 1_000);
        assert_eq!(client.send_envelopes(2), [0, 0]);
        assert_eq!(client.advance_time(1_000 * MS), []);
        client.router.handle_credit(1, 1_000);
        assert_eq!(client.advance_time(MS), [(1, 3), (1, 4), (1, 1), (1, 2)]);
    }
}

#[test]
fn disconnect_after_a_delayed_copy_leaks_no_weight() {
    let mut client = Client::connect(10);
    client.send_envelopes(1);
    client.advance_time(600 * MS);
    let first_index = client.send_envelope(600 * MS).unwrap();
    client.router.copy_delayed_envelopes();
    let copies = client.advance_time(MS);
    client.router.handle_disconnect(first_index, client.now);
    let repeated_sends = client.advance_time(MS);
    for (index, request_id) in
        [(1, 0), (2, 0), (3, 0)].into_iter().chain(copies).chain(repeated_sends.clone())
    {
        client.router.handle_answer(index, request_id, client.now);
    }
    let weights: Vec<_> = client.router.links.iter().map(Link::get_unanswered_weight).collect();
    assert_eq!((repeated_sends, weights), (vec![], vec![0; 4]));
}
