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
            router.get_link(index).credit = (envelope_count * WEIGHT) as u64;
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
        assert!(self.router.get_link(index).record_answer(request_id, self.now));
        self.router.handle_receipt(index, request_id, self.now);
        self.router.remove_envelope(request_id);
    }

    /// Sends `count` envelopes in turn, and delivers each receipt from its origin after `latency`.
    fn complete_envelopes(&mut self, count: usize, latency: Duration) {
        for _ in 0..count {
            let index = self.send_envelope(Duration::ZERO).unwrap();
            self.now += latency;
            self.deliver_receipt(index, self.next_request_id - 1);
        }
    }

    /// Like `connect`, after 400 receipts of 10 ms. The hedge delay is 17 ms, and the retry timeout 44 ms.
    fn connect_with_history(round_trips_ms: [u32; 4]) -> Self {
        let mut client = Self::connect(100_000);
        for (index, round_trip_ms) in round_trips_ms.into_iter().enumerate() {
            client.router.get_link(index).record_round_trip(round_trip_ms * MS);
        }
        client.complete_envelopes(400, 10 * MS);
        client
    }

    fn advance_hedge_delay(&mut self) -> Vec<(usize, RequestId)> {
        self.advance_time(self.router.timer.find_hedge_delay().unwrap())
    }

    /// Sends an envelope whose hedge gets the first receipt. Returns the origin and the request id.
    fn overtake_origin(&mut self) -> (usize, RequestId) {
        let origin = self.send_envelope(Duration::ZERO).unwrap();
        let [(index, request_id)] = self.advance_hedge_delay()[..] else { panic!("expected one hedge") };
        self.deliver_receipt(index, request_id);
        (origin, request_id)
    }

    fn deliver_late_answer(&mut self, (index, request_id): (usize, RequestId), delay: Duration) {
        self.now += delay;
        assert!(self.router.get_link(index).record_answer(request_id, self.now));
    }
}

#[test]
fn further_sequencers_are_used_only_once_the_credit_is_spent() {
    let mut client = Client::connect(2);
    assert_eq!(client.send_envelopes(100), [0, 0, 1, 1, 2, 2, 3, 3]);
    client.deliver_receipt(1, 2);
    assert!(client.send_envelopes(100).is_empty(), "a receipt is no credit");
    client.router.get_link(1).credit = 3 * WEIGHT as u64;
    assert_eq!(client.send_envelopes(100), [1]);
}

#[test]
fn idle_connection_sends_one_envelope_without_credit() {
    assert_eq!(Client::connect(0).send_envelopes(100), [0, 1, 2, 3]);
}

#[test]
fn false_credit_attracts_a_bounded_weight() {
    let mut client = Client::connect(0);
    client.router.get_link(0).credit = u64::MAX;
    assert_eq!(client.send_envelopes(1 << 17).len(), (1 << 17) / WEIGHT + 3);
}

#[test]
fn late_envelopes_are_copied_once_to_each_other_sequencer_within_its_credit() {
    let mut client = Client::connect(2);
    client.router.get_link(3).credit = 0;
    client.send_envelopes(2);
    assert_eq!(client.advance_time(329 * MS), []);
    assert_eq!(client.advance_time(MS), [(1, 0), (1, 1), (2, 0), (2, 1), (3, 0)]);
    assert_eq!(client.advance_time(60_000 * MS), []);
    client.router.get_link(3).credit = 1000;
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
    client.router.get_link(0).credit = (20 * WEIGHT) as u64;
    (1..4).for_each(|index| client.router.handle_disconnect(index, client.now));
    client.send_envelopes(20);
    client.advance_time(600 * MS);
    client.router.get_link(1).credit = (10 * WEIGHT) as u64;
    client.router.handle_availability(1, Availability::Normal, client.now);
    assert_eq!(client.advance_time(MS), [(1, 0), (1, 1), (1, 2)]);
    assert_eq!(client.send_envelopes(100), [1; 7]);
    client.deliver_receipt(1, 0);
    client.router.get_link(1).credit = (11 * WEIGHT) as u64;
    assert_eq!(client.advance_time(MS), [(1, 3)], "old copies must not starve");
}

#[test]
fn origin_is_replaced_only_if_a_copy_did_better() {
    for (copy_latency_ms, expected_index) in [(20, 1), (1_200, 0)] {
        let mut client = Client::connect(10);
        client.send_envelopes(1);
        client.advance_time(500 * MS);
        client.advance_time(copy_latency_ms * MS);
        [2, 1, 3].into_iter().for_each(|index| client.deliver_receipt(index, 0));
        client.deliver_late_answer((0, 0), Duration::ZERO);
        assert_eq!(client.send_envelopes(1), [expected_index]);
    }
}

#[test]
fn slow_receipts_cannot_raise_the_timeout_above_its_limit() {
    let mut client = Client::connect(100);
    client.router.hedge_budget = isize::MIN;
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
        client.router.get_link(index).record_round_trip(round_trip_ms * MS);
    }
    assert_eq!(client.send_envelopes(100), [2]);
    assert_eq!([client.send_envelope(29 * MS), client.send_envelope(30 * MS)], [None, Some(0)]);
}

#[test]
fn busy_sequencer_loses_new_envelopes_to_its_site_and_a_slow_one_to_other_sites_too() {
    use Availability::{Busy, Slow};
    for (availability, other_round_trip_ms, expected_index) in
        [(Busy, 2, 1), (Busy, 32, 0), (Slow, 32, 1), (Slow, 72, 0)]
    {
        let mut client = Client::connect(10);
        client.router.get_link(0).record_round_trip(2 * MS);
        (1..4).for_each(|index| client.router.get_link(index).record_round_trip(other_round_trip_ms * MS));
        client.router.handle_availability(0, availability, client.now);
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
    assert_eq!([client.send_envelope(49 * MS), client.send_envelope(50 * MS)], [None, Some(0)]);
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
        client.router.get_link(index).record_round_trip(round_trip_ms * MS);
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
    client.router.hedge_budget = isize::MIN;
    for (request_id, latency_ms) in (0..).zip([10; 400]) {
        client.send_envelopes(1);
        client.advance_time(latency_ms * MS);
        client.deliver_receipt(0, request_id);
    }
    client.send_envelopes(1);
    assert_eq!(client.advance_time(45 * MS).len(), 3);
    client.advance_time(700 * MS);
    (0..4).for_each(|index| client.deliver_receipt(index, 400));
    client.send_envelopes(1);
    assert_eq!([client.advance_time(189 * MS).len(), client.advance_time(MS).len()], [0, 3]);
}

#[test]
fn recent_copies_go_before_those_of_an_earlier_outage() {
    for (id_window_ms, outage_ms) in [(60_000, 5_000), (4_000, 2_000)] {
        let mut client = Client::connect_with_id_window(4, id_window_ms * MS);
        (1..4).for_each(|index| client.router.get_link(index).credit = 0);
        client.send_envelopes(3);
        assert_eq!(client.advance_time(outage_ms * MS), [(1, 0), (2, 0), (3, 0)]);
        client.router.get_link(0).credit = 1_000;
        assert_eq!(client.send_envelopes(2), [0, 0]);
        assert_eq!(client.advance_time(1_000 * MS), []);
        client.router.get_link(1).credit = 1_000;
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
        client.router.get_link(index).record_answer(request_id, client.now);
    }
    let weights: Vec<_> = client.router.links.iter().map(Link::get_unanswered_weight).collect();
    assert_eq!((repeated_sends, weights), (vec![], vec![0; 4]));
}

#[test]
fn late_envelope_is_hedged_to_the_best_other_sequencer_and_still_copied_at_its_timeout() {
    let mut client = Client::connect_with_history([2; 4]);
    client.router.handle_availability(1, Availability::Slow, client.now);
    client.send_envelopes(1);
    assert_eq!(client.router.get_next_deadline(), Some(client.now + 17 * MS));
    assert_eq!([client.advance_time(16 * MS), client.advance_time(MS)], [vec![], vec![(2, 400)]]);
    assert_eq!([client.advance_time(26 * MS), client.advance_time(MS)], [vec![], vec![(1, 400), (3, 400)]]);
}

#[test]
fn hedges_stay_within_their_budget_however_many_receipts_are_late() {
    let mut client = Client::connect_with_history([2; 4]);
    let mut hedge_counts = Vec::new();
    for _ in 0..3 {
        client.send_envelopes(1_000);
        hedge_counts.push(client.advance_time(17 * MS).len());
        Vec::from_iter(client.router.routes.keys().copied())
            .into_iter()
            .for_each(|id| client.router.remove_envelope(id));
    }
    assert_eq!(hedge_counts, [MAX_HEDGE_BURST + 40, 40, 40]);
}

#[test]
fn hedge_does_not_wait_for_credit() {
    let mut client = Client::connect_with_history([2; 4]);
    (1..4).for_each(|index| client.router.get_link(index).credit = 0);
    client.send_envelopes(5);
    // An idle connection needs no credit.
    assert_eq!(client.advance_time(17 * MS), [(1, 400), (2, 401), (3, 402)]);
    assert!(client.router.links.iter().all(|link| link.copies.is_empty()));
}

#[test]
fn later_envelope_of_a_submission_or_a_backlog_is_not_hedged() {
    let mut client = Client::connect_with_history([2; 4]);
    let pin = Some((0, client.now));
    let demand = Demand { min_weight: WEIGHT, max_weight: WEIGHT, waiting_since: client.now, pin };
    client.router.add_envelope(400, WEIGHT, client.now);
    client.router.record_first_send(0, 400);
    client.router.record_new_envelope(400, demand, client.now);
    client.next_request_id += 1;
    client.send_envelope(9 * MS);
    assert_eq!(client.advance_time(43 * MS), []);
}

#[test]
fn silent_origin_gets_no_envelope_or_hedge_until_it_answers() {
    let mut client = Client::connect_with_history([2, 32, 32, 32]);
    let overtaken = client.overtake_origin();
    client.now += 100_000 * MS;
    assert_eq!(client.send_envelopes(1), [1]);
    assert_eq!(client.advance_hedge_delay(), [(2, 401)]);
    client.deliver_late_answer(overtaken, Duration::ZERO);
    client.now += 250 * MS;
    assert_eq!(client.send_envelopes(1), [0]);
}

#[test]
fn origin_that_answers_just_after_the_hedge_is_not_avoided() {
    for (delay_ms, expected_index) in [(6, 0), (7, 1)] {
        let mut client = Client::connect_with_history([2, 32, 32, 32]);
        let overtaken = client.overtake_origin();
        client.deliver_late_answer(overtaken, delay_ms * MS);
        assert_eq!(client.send_envelopes(1), [expected_index], "delay {delay_ms} ms");
    }
}

#[test]
fn avoidance_grows_with_each_failure_and_shrinks_with_timely_answers() {
    let mut client = Client::connect_with_history([2, 32, 32, 32]);
    for (timely_count, expected_ms) in [(0, 250), (0, 4_000), (0, 64_000), (0, 64_000), (300, 250)] {
        client.complete_envelopes(timely_count, 10 * MS);
        let overtaken = client.overtake_origin();
        client.deliver_late_answer(overtaken, 100 * MS);
        let end_time = client.now + expected_ms * MS;
        client.router.handle_disconnect(0, client.now);
        client.router.handle_availability(0, Availability::Normal, client.now);
        client.router.get_link(0).record_round_trip(2 * MS);
        let link = client.router.get_link(0);
        assert!(link.is_avoided(end_time - MS) && !link.is_avoided(end_time), "expected {expected_ms} ms");
        client.now = end_time;
    }
}

#[test]
fn envelopes_at_an_overtaken_origin_are_hedged_without_budget() {
    let mut client = Client::connect_with_history([2; 4]);
    client.router.hedge_budget = 0;
    client.send_envelopes(3);
    client.now += 10 * MS;
    client.send_envelopes(2);
    assert_eq!(client.advance_time(7 * MS), [(1, 400)]);
    client.deliver_receipt(1, 400);
    assert_eq!(client.advance_time(15 * MS), [(1, 403), (1, 404)]);
}

#[test]
fn newer_envelopes_are_copied_with_a_late_one_only_if_no_receipts_arrive() {
    for (has_receipt, expected_count) in [(true, 3), (false, 9)] {
        let mut client = Client::connect(10);
        client.send_envelopes(1);
        client.now += 320 * MS;
        client.send_envelopes(2);
        if has_receipt {
            client.deliver_receipt(0, 2);
        }
        assert_eq!(client.advance_time(10 * MS).len(), expected_count);
    }
}

#[test]
fn envelope_of_a_backlog_has_the_longest_timeout() {
    let mut client = Client::connect_with_history([2; 4]);
    client.send_envelope(100 * MS);
    assert_eq!([client.advance_time(499 * MS).len(), client.advance_time(MS).len()], [0, 3]);
}
