//! Decides which sequencer gets which envelope, and when. It has no I/O and no clock.
//!
//! Sending an envelope twice is always safe, because the ledger applies an id once. The rules
//! therefore trade only latency against wasted work, and no sequencer's claim can stop an envelope
//! from going to another sequencer.
//!
//! A small envelope first goes to the client's forwarder, a standby that offers to forward it. If that fails, or
//! the envelope becomes overdue, it goes directly to the accepting sequencers from then on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use attestlog_types::wire::MAX_FORWARDED_OPERATIONS;
use tokio::time::Instant;

use super::forwarders::Forwarders;

pub(super) type RequestId = u64;

/// How long two sequencers may both accept before the older one is presumed paused or cut off.
const TAKEOVER_GRACE: Duration = Duration::from_millis(100);
/// How often an unresolved envelope is offered to the accepting sequencers that lack it.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// Why a sequencer gave an envelope back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Release {
    NotSequencer,
    Overloaded,
    /// Sending it to the same sequencer again at once would get the same answer.
    Declined,
}

struct Route {
    operation_count: usize,
    /// Has been unresolved for at least `RESEND_INTERVAL`.
    is_overdue: bool,
    /// The forwarder to which it was sent and its deadline there, until it is routed again.
    forwarder: Option<(usize, Instant)>,
}

struct Sequencer {
    is_accepting: bool,
    /// Still claims to accept although a successor has done so for `TAKEOVER_GRACE`.
    is_superseded: bool,
    superseded_at: Option<Instant>,
    /// Envelopes to send, oldest first.
    queued: BTreeSet<RequestId>,
    /// Envelopes sent on the current connection and not answered.
    held: BTreeSet<RequestId>,
    held_operation_count: usize,
    /// Limit on `held_operation_count`: what it admitted when last overloaded, raised by receipts.
    window: f64,
    paused_until: Option<Instant>,
    backoff: Duration,
}

impl Sequencer {
    fn new() -> Self {
        Self {
            is_accepting: false,
            is_superseded: false,
            superseded_at: None,
            queued: BTreeSet::new(),
            held: BTreeSet::new(),
            held_operation_count: 0,
            window: f64::INFINITY,
            paused_until: None,
            backoff: MIN_BACKOFF,
        }
    }

    fn release_envelope(&mut self, request_id: RequestId, route: &Route) -> bool {
        let was_held = self.held.remove(&request_id);
        if was_held {
            self.held_operation_count -= route.operation_count;
        }
        was_held
    }

    /// A burst of refusals counts once, because the rest arrive during the pause.
    fn pause_sending(&mut self, now: Instant) {
        if self.paused_until.is_none() {
            self.paused_until = Some(now + self.backoff);
            self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        }
    }
}

pub(super) struct Router {
    sequencers: Vec<Sequencer>,
    routes: BTreeMap<RequestId, Route>,
    /// Envelopes that go to the next sequencer that starts accepting.
    unrouted: BTreeSet<RequestId>,
    /// In order of time. Entries of removed envelopes are skipped.
    resend_timers: VecDeque<(Instant, RequestId)>,
    pub forwarders: Forwarders,
    /// Envelopes to send to whichever sequencer is the forwarder, oldest first.
    forwarder_queue: BTreeSet<RequestId>,
    /// One for each `Route::forwarder`.
    forwarder_timers: BTreeSet<(Instant, RequestId)>,
}

impl Router {
    pub fn new(sequencer_count: usize) -> Self {
        Self {
            sequencers: (0..sequencer_count).map(|_| Sequencer::new()).collect(),
            routes: BTreeMap::new(),
            unrouted: BTreeSet::new(),
            resend_timers: VecDeque::new(),
            forwarders: Forwarders::create_shuffled(sequencer_count),
            forwarder_queue: BTreeSet::new(),
            forwarder_timers: BTreeSet::new(),
        }
    }

    pub fn add_envelope(&mut self, request_id: RequestId, operation_count: usize, now: Instant) {
        self.routes.insert(request_id, Route { operation_count, is_overdue: false, forwarder: None });
        self.resend_timers.push_back((now + RESEND_INTERVAL, request_id));
        if operation_count <= MAX_FORWARDED_OPERATIONS {
            self.forwarder_queue.insert(request_id);
        } else {
            self.route_envelope(request_id);
        }
    }

    /// Forgets an envelope. `receipt_sender` is the sequencer that sent its receipt, if one did.
    pub fn remove_envelope(&mut self, request_id: RequestId, receipt_sender: Option<usize>) {
        self.leave_forwarder(request_id);
        let Some(route) = self.routes.remove(&request_id) else { return };
        self.unrouted.remove(&request_id);
        for sequencer in &mut self.sequencers {
            sequencer.queued.remove(&request_id);
            sequencer.release_envelope(request_id, &route);
        }
        if let Some(index) = receipt_sender {
            let sequencer = &mut self.sequencers[index];
            sequencer.window += route.operation_count as f64 / 4.0;
            sequencer.backoff = MIN_BACKOFF;
        }
    }

    /// Returns whether sequencer `index` was sent the envelope and has not answered.
    pub fn is_held(&self, index: usize, request_id: RequestId) -> bool {
        self.sequencers[index].held.contains(&request_id)
    }

    pub fn has_accepting_sequencer(&self) -> bool {
        self.sequencers.iter().any(|sequencer| sequencer.is_accepting)
    }

    pub fn handle_accepting(&mut self, index: usize, is_accepting: bool, now: Instant) {
        let sequencer = &mut self.sequencers[index];
        if mem::replace(&mut sequencer.is_accepting, is_accepting) == is_accepting {
            return;
        }
        sequencer.is_superseded = false;
        sequencer.superseded_at = None;
        if is_accepting {
            self.start_term(index, now);
        } else {
            let queued = mem::take(&mut sequencer.queued);
            self.route_envelopes(queued);
        }
    }

    fn start_term(&mut self, index: usize, now: Instant) {
        for (other_index, other) in self.sequencers.iter_mut().enumerate() {
            if other_index != index && other.is_accepting && !other.is_superseded {
                other.superseded_at.get_or_insert(now + TAKEOVER_GRACE);
            }
        }
        let sequencer = &mut self.sequencers[index];
        (sequencer.paused_until, sequencer.backoff) = (None, MIN_BACKOFF);
        // What it left unanswered since an earlier term, it has dropped.
        for request_id in sequencer.held.clone() {
            let route = &self.routes[&request_id];
            if route.is_overdue {
                sequencer.release_envelope(request_id, route);
                self.unrouted.insert(request_id);
            }
        }
        let unrouted = mem::take(&mut self.unrouted);
        self.route_envelopes(unrouted);
    }

    pub fn handle_disconnect(&mut self, index: usize) {
        let old = mem::replace(&mut self.sequencers[index], Sequencer::new());
        self.forwarders.set_offer(index, false);
        self.route_envelopes(old.held.into_iter().chain(old.queued));
    }

    /// Returns false, and does nothing, if sequencer `index` did not hold the envelope.
    pub fn handle_release(
        &mut self,
        index: usize,
        request_id: RequestId,
        release: Release,
        now: Instant,
    ) -> bool {
        let sequencer = &mut self.sequencers[index];
        if !self.routes.get(&request_id).is_some_and(|route| sequencer.release_envelope(request_id, route)) {
            return false;
        }
        if release == Release::Declined {
            self.unrouted.insert(request_id);
            return true;
        }
        if release == Release::Overloaded {
            sequencer.window = sequencer.held_operation_count as f64;
            // The overload is the leader's, and direct retries would add to it. A lying forwarder is left.
            if self.routes[&request_id].forwarder.is_some() {
                sequencer.pause_sending(now);
                self.forwarders.demote_forwarder(index);
                self.leave_forwarder(request_id);
                self.forwarder_queue.insert(request_id);
                return true;
            }
        }
        if sequencer.is_accepting {
            sequencer.pause_sending(now);
        }
        self.route_envelope(request_id);
        true
    }

    /// Runs the timers, then calls `send(sequencer index, request id)` for everything that is due.
    /// `send` returns false if the connection cannot take the envelope now.
    pub fn send_envelopes(&mut self, now: Instant, mut send: impl FnMut(usize, RequestId) -> bool) {
        self.run_timers(now);
        let forwarder = self.forwarders.find_forwarder(|index| self.sequencers[index].is_accepting);
        if forwarder.is_none() {
            let queued = mem::take(&mut self.forwarder_queue);
            self.route_envelopes(queued);
        }
        for (index, sequencer) in self.sequencers.iter_mut().enumerate() {
            sequencer.paused_until.take_if(|until| *until <= now);
            let is_forwarder = forwarder == Some(index);
            while sequencer.paused_until.is_none() {
                let queued = if is_forwarder { &mut self.forwarder_queue } else { &mut sequencer.queued };
                let Some(&request_id) = queued.first() else { break };
                let route = self.routes.get_mut(&request_id).expect("a queued envelope has a route");
                let held_operation_count = sequencer.held_operation_count + route.operation_count;
                if !sequencer.held.is_empty() && held_operation_count as f64 > sequencer.window {
                    break;
                }
                if !send(index, request_id) {
                    sequencer.pause_sending(now);
                    break;
                }
                queued.pop_first();
                sequencer.held.insert(request_id);
                sequencer.held_operation_count = held_operation_count;
                if is_forwarder {
                    let deadline = now + self.forwarders.get_timeout();
                    route.forwarder = Some((index, deadline));
                    self.forwarder_timers.insert((deadline, request_id));
                }
            }
        }
    }

    /// When `send_envelopes` must run next if nothing else happens.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let sequencer_deadlines =
            self.sequencers.iter().flat_map(|sequencer| [sequencer.paused_until, sequencer.superseded_at]);
        let timers = self.resend_timers.front().into_iter().chain(self.forwarder_timers.first());
        sequencer_deadlines.flatten().chain(timers.map(|timer| timer.0)).min()
    }

    fn run_timers(&mut self, now: Instant) {
        while let Some(&(_, request_id)) = self.forwarder_timers.first().filter(|timer| timer.0 <= now) {
            if let Some(forwarder) = self.leave_forwarder(request_id) {
                self.forwarders.record_timeout(forwarder);
            }
            self.route_envelope(request_id);
        }
        for index in 0..self.sequencers.len() {
            let sequencer = &mut self.sequencers[index];
            if sequencer.superseded_at.take_if(|time| *time <= now).is_some() {
                sequencer.is_superseded = true;
                let request_ids = &sequencer.held | &sequencer.queued;
                self.route_envelopes(request_ids);
            }
        }
        while let Some(&(time, request_id)) = self.resend_timers.front() {
            if let Some(route) = self.routes.get_mut(&request_id) {
                if time > now {
                    break;
                }
                route.is_overdue = true;
                self.resend_timers.push_back((now + RESEND_INTERVAL, request_id));
                self.route_envelope(request_id);
            }
            self.resend_timers.pop_front();
        }
    }

    /// Takes the envelope off the path through a forwarder, and returns the forwarder to which it was sent.
    fn leave_forwarder(&mut self, request_id: RequestId) -> Option<usize> {
        self.forwarder_queue.remove(&request_id);
        let route = self.routes.get_mut(&request_id)?;
        let (forwarder, deadline) = route.forwarder.take()?;
        self.forwarder_timers.remove(&(deadline, request_id));
        // A forwarder keeps no envelope, so it needs another copy if it starts accepting.
        self.sequencers[forwarder].release_envelope(request_id, route);
        Some(forwarder)
    }

    fn route_envelopes(&mut self, request_ids: impl IntoIterator<Item = RequestId>) {
        request_ids.into_iter().for_each(|request_id| self.route_envelope(request_id));
    }

    /// Queues the envelope for every accepting sequencer that lacks it. If that reaches none that
    /// is likely to be alive, the next one to start accepting gets it too.
    fn route_envelope(&mut self, request_id: RequestId) {
        self.leave_forwarder(request_id);
        let mut is_routed = false;
        for sequencer in &mut self.sequencers {
            if sequencer.is_accepting && !sequencer.held.contains(&request_id) {
                sequencer.queued.insert(request_id);
                is_routed |= !sequencer.is_superseded;
            }
        }
        if !is_routed {
            self.unrouted.insert(request_id);
        }
    }
}

#[cfg(test)]
mod tests;
