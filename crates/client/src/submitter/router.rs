//! Decides which sequencer gets which envelope, and when. It has no I/O and no clock.
//!
//! Sending an envelope twice is always safe, because the ledger applies an id once. The rules
//! therefore trade only latency against wasted work, and no sequencer's claim can stop an envelope
//! from going to another sequencer.
//!
//! An envelope first takes one path: directly to the accepting sequencers, or through a standby. If its receipt
//! is late, a hedge takes another path, and later ones take every path. Hedges are rationed, and none helps if the
//! leader has finalized the envelope and withholds its receipt. So a few very late envelopes are probes, which
//! take every path and are looked up. Starved envelopes are escalated to the standbys in rounds.

mod channel;
mod congestion;
mod escalation;
mod latency;
mod probes;
mod selector;
mod sequencer;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tokio::time::Instant;

use channel::Channel;
use congestion::Congestion;
use escalation::STARVATION_AGE;
use latency::LatencyEstimator;
use probes::Probes;
use selector::{PathSelector, Selection};
use sequencer::Sequencer;

pub(super) type RequestId = u64;

/// A larger envelope fills several packets, so a standby would save the leader none.
const MAX_SMALL_ENVELOPE_OPERATIONS: usize = 256;
/// How long two sequencers may both accept before the older one is presumed paused or cut off.
const TAKEOVER_GRACE: Duration = Duration::from_millis(100);
/// The longest time after which an unresolved envelope is offered again to the sequencers that lack it.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// An envelope that seemed queued may have been lost, which shows once it is overtaken.
const MAX_QUEUED_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the traffic that hedges add when the whole cluster is slow. A few are enough to find a better path.
const MAX_HEDGED_OPERATIONS: usize = 4096;
/// What a hedged envelope counts for at least in a cluster that hundreds of clients share.
const MIN_SHARED_HEDGE_OPERATIONS: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Path {
    Direct,
    Forwarded,
}

/// Why a sequencer gave an envelope back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RefusalKind {
    NotSequencer,
    Overloaded,
    /// Sending it to the same sequencer again at once would get the same answer.
    Declined,
}

/// Whether a standby reaches a leader while this client sees none. During a failover it does not, and a client
/// that forwarded its whole backlog then would overload the next leader.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fallback {
    /// One envelope may find out, from this time on.
    Untested(Option<Instant>),
    Confirmed,
}

struct Route {
    operation_count: usize,
    start_time: Instant,
    /// The first path, if there was a choice.
    selection: Option<Selection>,
    was_overloaded: bool,
    /// It went to a standby while the client saw no leader.
    tests_fallback: bool,
    first_hedge_time: Option<Instant>,
    /// What it counts for since that time.
    hedged_operation_count: usize,
    /// Its key in `Router::timers`.
    timer: Instant,
}

pub(super) struct Router {
    sequencers: Vec<Sequencer>,
    routes: BTreeMap<RequestId, Route>,
    /// Envelopes that go to the next sequencer that starts accepting.
    awaiting_leader: BTreeSet<RequestId>,
    timers: BTreeSet<(Instant, RequestId)>,
    selector: PathSelector,
    latency: LatencyEstimator,
    /// The sum of `Route::hedged_operation_count`.
    hedged_operation_count: usize,
    /// When the next hedge is permitted while there are signs of an overload.
    next_rationed_hedge_time: Option<Instant>,
    probes: Probes,
    /// Where the next round of starved envelopes begins.
    next_escalated_id: RequestId,
    congestion: Congestion,
    fallback: Fallback,
    /// The time of the latest call that passed one.
    now: Option<Instant>,
}

impl Router {
    /// `forwarder_order` lists every sequencer index, the preferred forwarder first.
    pub fn new(forwarder_order: Vec<usize>, block_interval: Duration) -> Self {
        Self {
            sequencers: forwarder_order.iter().map(|_| Sequencer::default()).collect(),
            routes: BTreeMap::new(),
            awaiting_leader: BTreeSet::new(),
            timers: BTreeSet::new(),
            selector: PathSelector::new(forwarder_order),
            latency: LatencyEstimator::new(block_interval),
            hedged_operation_count: 0,
            next_rationed_hedge_time: None,
            probes: Probes::default(),
            next_escalated_id: 0,
            congestion: Congestion::default(),
            fallback: Fallback::Untested(None),
            now: None,
        }
    }

    /// Adds a disconnected sequencer with the next index.
    pub fn add_sequencer(&mut self) {
        self.selector.add_standby(self.sequencers.len());
        self.sequencers.push(Sequencer::default());
    }

    pub fn add_envelope(&mut self, request_id: RequestId, operation_count: usize, now: Instant) {
        self.now = Some(now);
        let timer = now + self.latency.get_hedge_delay();
        self.timers.insert((timer, request_id));
        let route = Route {
            operation_count,
            start_time: now,
            selection: None,
            was_overloaded: false,
            tests_fallback: false,
            first_hedge_time: None,
            hedged_operation_count: 0,
            timer,
        };
        self.routes.insert(request_id, route);
        let may_go_directly = self.has_live_leader() && !self.is_queueing_at_standby(now);
        let is_standby = |index: usize| self.sequencers[index].is_standby();
        let is_small = operation_count <= MAX_SMALL_ENVELOPE_OPERATIONS;
        let selection =
            is_small.then(|| self.selector.select_path(now, may_go_directly, is_standby)).flatten();
        let fallback = match selection.and_then(|selection| selection.forwarder) {
            Some(index) => {
                self.sequencers[index].queue_envelope(Path::Forwarded, request_id);
                None
            }
            None => self.route_to_leader(request_id),
        };
        self.routes.get_mut(&request_id).expect("the route was inserted").selection = selection.or(fallback);
    }

    pub fn remove_envelope(&mut self, request_id: RequestId) {
        let Some(route) = self.routes.remove(&request_id) else { return };
        self.timers.remove(&(route.timer, request_id));
        self.awaiting_leader.remove(&request_id);
        self.hedged_operation_count -= route.hedged_operation_count;
        for channel in self.sequencers.iter_mut().flat_map(|sequencer| &mut sequencer.channels) {
            channel.release_envelope(request_id);
        }
    }

    /// Removes an envelope whose valid receipt sequencer `index` sent, and judges the paths that it took.
    pub fn handle_receipt(&mut self, index: usize, request_id: RequestId, now: Instant) {
        let Some(&Route { start_time, selection, first_hedge_time, was_overloaded, tests_fallback, .. }) =
            self.routes.get(&request_id)
        else {
            return;
        };
        let sender = &mut self.sequencers[index];
        (sender.is_suspect, sender.last_progress_time) = (false, Some(now));
        let holding_path = sender.find_holding_path(request_id);
        if let Some(path) = holding_path {
            sender.channels[path as usize].record_receipt(self.congestion.is_congested(now));
        }
        self.remove_envelope(request_id);
        // If the hedge was late too, the whole cluster was, and that says nothing about one path.
        let is_stalled = first_hedge_time.is_some_and(|time| now - time > self.latency.get_hedge_delay());
        if let Some(selection) = selection.filter(|_| !is_stalled) {
            self.selector.record_receipt(selection, now - start_time, now);
            let hedge = holding_path
                .filter(|path| selection.forwarder != (*path == Path::Forwarded).then_some(index));
            if let Some(path) = hedge.filter(|_| was_overloaded) {
                self.bypass_overload(index, path, now);
            }
        }
        self.latency.record_receipt(start_time, now);
        self.congestion.record_receipt(start_time, now);
        let was_overtaken = |sequencer: &Sequencer| {
            sequencer.is_accepting
                && !sequencer.is_suspect
                && sequencer.last_progress_time.is_none_or(|time| time < start_time)
        };
        while first_hedge_time.is_some()
            && selection.is_none_or(|selection| selection.forwarder.is_none())
            && let Some(overtaken) = self.sequencers.iter().position(was_overtaken)
        {
            self.fallback = Fallback::Confirmed;
            self.suspect_sequencer(overtaken);
        }
        if tests_fallback && self.fallback != Fallback::Confirmed && !self.has_live_leader() {
            self.fallback = Fallback::Confirmed;
            self.route_envelopes(self.awaiting_leader.clone());
        }
    }

    /// A hedge got through sequencer `index` on `path` while others claimed an overload. So it takes over the small
    /// envelopes that wait for those of them that send no receipts.
    fn bypass_overload(&mut self, index: usize, path: Path, now: Instant) {
        let is_small = |id: &RequestId| self.routes[id].operation_count <= MAX_SMALL_ENVELOPE_OPERATIONS;
        let timeout = self.latency.get_hedge_delay();
        let is_stalled =
            |sequencer: &&mut Sequencer| sequencer.last_progress_time.is_none_or(|time| now > time + timeout);
        let channels =
            self.sequencers.iter_mut().filter(is_stalled).flat_map(|sequencer| &mut sequencer.channels);
        let request_ids: Vec<_> =
            channels.flat_map(|channel| channel.queued.extract_if(.., is_small)).collect();
        for request_id in request_ids {
            self.sequencers[index].queue_envelope(path, request_id);
            self.awaiting_leader.insert(request_id);
        }
    }

    /// Returns whether sequencer `index` was sent the envelope and has not answered.
    pub fn is_held(&self, index: usize, request_id: RequestId) -> bool {
        self.sequencers[index].find_holding_path(request_id).is_some()
    }

    pub fn has_accepting_sequencer(&self) -> bool {
        self.sequencers.iter().any(|sequencer| sequencer.is_accepting)
    }

    pub fn handle_offer(&mut self, index: usize, offers_forwarding: bool) {
        self.selector.set_offer(index, offers_forwarding);
    }

    /// `None` forgets the earlier measurements.
    pub fn handle_round_trip(&mut self, index: usize, round_trip: Option<Duration>) {
        self.selector.record_round_trip(index, round_trip);
    }

    /// The first call for a connection also says that it is open.
    pub fn handle_accepting(&mut self, index: usize, is_accepting: bool, now: Instant) {
        let sequencer = &mut self.sequencers[index];
        sequencer.is_connected = true;
        if mem::replace(&mut sequencer.is_accepting, is_accepting) == is_accepting {
            return;
        }
        (sequencer.is_suspect, sequencer.superseded_at) = (false, None);
        if is_accepting {
            self.start_term(index, now);
        } else {
            let queued = mem::take(&mut sequencer.channels[Path::Direct as usize].queued);
            self.route_envelopes(queued);
        }
    }

    fn start_term(&mut self, index: usize, now: Instant) {
        self.fallback = Fallback::Untested(None);
        for (other_index, other) in self.sequencers.iter_mut().enumerate() {
            if other_index != index && other.is_accepting && !other.is_suspect {
                other.superseded_at.get_or_insert(now + TAKEOVER_GRACE);
            }
        }
        self.sequencers[index].last_progress_time = Some(now);
        let channel = &mut self.sequencers[index].channels[Path::Direct as usize];
        channel.resume_sending();
        // What it left unanswered since an earlier term, it has dropped.
        for request_id in channel.list_envelopes() {
            let route = &self.routes[&request_id];
            if now >= route.start_time + RESEND_INTERVAL {
                channel.release_envelope(request_id);
                self.awaiting_leader.insert(request_id);
            }
        }
        if self.congestion.is_congested(now) {
            self.restart_windows(index);
        }
        // A liar's claim to accept can have emptied `awaiting_leader`, and a timer can miss a short term.
        let is_old = |route: &Route| route.was_overloaded || now >= route.start_time + RESEND_INTERVAL / 2;
        let old_routes = self.routes.iter().filter(|(_, route)| is_old(route));
        self.awaiting_leader.extend(old_routes.map(|(request_id, _)| *request_id));
        let request_ids = mem::take(&mut self.awaiting_leader);
        self.route_envelopes(request_ids);
    }

    pub fn handle_disconnect(&mut self, index: usize) {
        let old = mem::take(&mut self.sequencers[index]);
        self.selector.set_offer(index, false);
        self.handle_round_trip(index, None);
        self.route_envelopes(old.channels.iter().flat_map(Channel::list_envelopes));
    }

    /// Returns false, and does nothing, if sequencer `index` did not hold the envelope.
    pub fn handle_refusal(
        &mut self,
        index: usize,
        request_id: RequestId,
        kind: RefusalKind,
        now: Instant,
    ) -> bool {
        let has_live_leader = self.has_live_leader();
        let sequencer = &mut self.sequencers[index];
        let Some(path) = sequencer.find_holding_path(request_id) else { return false };
        let channel = &mut sequencer.channels[path as usize];
        let route = self.routes.get_mut(&request_id).expect("a held envelope has a route");
        channel.release_envelope(request_id);
        if kind == RefusalKind::Declined {
            self.awaiting_leader.insert(request_id);
            return true;
        }
        if kind == RefusalKind::Overloaded {
            channel.record_overload();
            route.was_overloaded = true;
        }
        // The overload is the leader's, and direct retries would add to it.
        let stays_with_forwarder = path == Path::Forwarded && kind == RefusalKind::Overloaded;
        let may_return = if path == Path::Direct { sequencer.is_accepting } else { !has_live_leader };
        if stays_with_forwarder || may_return {
            channel.pause_sending(now);
        }
        if stays_with_forwarder {
            channel.queued.insert(request_id);
        } else {
            self.route_to_leader(request_id);
        }
        if kind == RefusalKind::Overloaded {
            self.record_overload(now);
        }
        true
    }

    /// Runs the timers, then calls `send(sequencer index, path, request id)` for everything that is due.
    /// `send` returns false if the connection cannot take the envelope now.
    pub fn send_envelopes(&mut self, now: Instant, mut send: impl FnMut(usize, Path, RequestId) -> bool) {
        self.now = Some(now);
        self.run_timers(now);
        for (index, sequencer) in self.sequencers.iter_mut().enumerate() {
            for (channel, path) in sequencer.channels.iter_mut().zip([Path::Direct, Path::Forwarded]) {
                for request_id in mem::take(&mut channel.probes) {
                    if channel.queued.contains(&request_id) && send(index, path, request_id) {
                        channel.hold_envelope(request_id);
                    }
                }
                channel.paused_until.take_if(|until| *until <= now);
                while let Some(&request_id) =
                    channel.queued.first().filter(|_| channel.paused_until.is_none())
                {
                    if !channel.has_capacity() {
                        break;
                    } else if send(index, path, request_id) {
                        channel.hold_envelope(request_id);
                    } else {
                        channel.pause_sending(now);
                    }
                }
            }
        }
    }

    /// When `send_envelopes` must run next if nothing else happens.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let get_deadlines = |sequencer: &Sequencer| {
            [sequencer.channels[0].paused_until, sequencer.channels[1].paused_until, sequencer.superseded_at]
        };
        let first_timer = self.timers.first().map(|timer| timer.0);
        self.sequencers.iter().flat_map(get_deadlines).flatten().chain(first_timer).min()
    }

    fn run_timers(&mut self, now: Instant) {
        self.detect_backlog(now);
        for index in 0..self.sequencers.len() {
            if self.sequencers[index].superseded_at.take_if(|time| *time <= now).is_some() {
                self.suspect_sequencer(index);
            }
        }
        while let Some(&(_, request_id)) = self.timers.first().filter(|timer| timer.0 <= now) {
            self.timers.pop_first();
            self.handle_late_envelope(request_id, now);
            self.start_probes(request_id, now);
        }
        self.escalate_starved_envelopes(now);
    }

    fn handle_late_envelope(&mut self, request_id: RequestId, now: Instant) {
        let is_held = (0..self.sequencers.len()).any(|index| self.is_held(index, request_id));
        let (backoff, is_queued) = (self.compute_backoff(now), self.is_queued(request_id, now));
        let min_hedge_operations = if self.is_cluster_shared() { MIN_SHARED_HEDGE_OPERATIONS } else { 0 };
        let route = self.routes.get_mut(&request_id).expect("a timer has a route");
        let (age, hedge_delay) = (now - route.start_time, self.latency.get_hedge_delay());
        let interval = if is_queued { age.min(MAX_QUEUED_INTERVAL) } else { age };
        route.timer =
            now + if age < STARVATION_AGE { interval.min(STARVATION_AGE - age) } else { RESEND_INTERVAL };
        self.timers.insert((route.timer, request_id));
        // A refusal may be a lie, but under real overload hedging every refused envelope would undo the window.
        let is_rationed =
            is_queued || route.was_overloaded || self.congestion.is_congested(now) || !backoff.is_zero();
        let is_permitted = (!is_rationed || self.next_rationed_hedge_time.is_none_or(|time| time <= now))
            && (route.first_hedge_time.is_some() || self.hedged_operation_count < MAX_HEDGED_OPERATIONS);
        if !is_permitted {
            if age >= RESEND_INTERVAL
                || (!route.was_overloaded && !is_queued && is_held && age >= 4 * hedge_delay)
            {
                self.route_to_leader(request_id);
            } else if !is_rationed {
                self.awaiting_leader.insert(request_id);
            }
            return;
        }
        if is_rationed {
            self.next_rationed_hedge_time = Some(
                now + if is_queued { self.latency.get_max_hedge_delay() } else { hedge_delay }.max(backoff),
            );
        }
        let is_first_hedge = route.first_hedge_time.is_none();
        let first_forwarder = route.selection.and_then(|selection| selection.forwarder);
        if is_first_hedge {
            route.first_hedge_time = Some(now);
            route.hedged_operation_count = route.operation_count.max(min_hedge_operations);
            self.hedged_operation_count += route.hedged_operation_count;
            route.selection.inspect(|selection| self.selector.record_lateness(*selection, age, now));
        }
        self.awaiting_leader.insert(request_id);
        if !is_first_hedge {
            self.route_everywhere(request_id);
        } else if first_forwarder.is_some_and(|index| self.selector.is_offering(index)) {
            // The leader may be what is slow, so the first hedge of a forwarded envelope spares it a packet.
            if self.route_to_forwarder(request_id, first_forwarder).is_none() {
                self.route_to_leader(request_id);
            }
        } else if self.route_to_leader(request_id).is_none() && first_forwarder.is_none() {
            self.route_to_forwarder(request_id, None);
        }
    }

    /// The least pause between two probes or rationed hedges. In a long overload every client has late envelopes,
    /// and at a fixed rate their probes alone would saturate the nodes.
    fn compute_backoff(&self, now: Instant) -> Duration {
        let age = self.routes.values().next().map_or(Duration::ZERO, |oldest| now - oldest.start_time);
        age.saturating_sub(RESEND_INTERVAL)
    }

    fn has_live_leader(&self) -> bool {
        self.sequencers.iter().any(|sequencer| sequencer.is_accepting && !sequencer.is_suspect)
    }

    /// A suspect still gets every envelope. Otherwise a liar could claim to accept, and starve the real leader.
    fn suspect_sequencer(&mut self, index: usize) {
        self.sequencers[index].is_suspect = true;
        self.route_envelopes(self.sequencers[index].channels[Path::Direct as usize].list_envelopes());
    }

    fn route_everywhere(&mut self, request_id: RequestId) {
        self.route_to_leader(request_id);
        for standby in self.sequencers.iter_mut().filter(|sequencer| sequencer.is_standby()) {
            standby.queue_envelope(Path::Forwarded, request_id);
        }
    }

    fn route_envelopes(&mut self, request_ids: impl IntoIterator<Item = RequestId>) {
        for request_id in request_ids {
            self.route_to_leader(request_id);
        }
    }

    /// Queues the envelope for every accepting sequencer that lacks it. If that reaches none that is likely to
    /// be alive, the next one to start accepting gets it too. If none is likely to be alive, the leader may be
    /// out of this client's reach alone, so a standby may get it and is returned.
    fn route_to_leader(&mut self, request_id: RequestId) -> Option<Selection> {
        let mut is_routed = false;
        for sequencer in self.sequencers.iter_mut().filter(|sequencer| sequencer.is_accepting) {
            is_routed |= sequencer.queue_envelope(Path::Direct, request_id) && !sequencer.is_suspect;
        }
        if !is_routed {
            self.awaiting_leader.insert(request_id);
        }
        if self.has_live_leader() {
            self.fallback = Fallback::Untested(None);
            return None;
        }
        if let Fallback::Untested(next_time) = self.fallback {
            let route = self.routes.get_mut(&request_id)?;
            if !route.tests_fallback && next_time > self.now {
                return None;
            }
            route.tests_fallback = true;
            self.fallback = Fallback::Untested(self.now.map(|now| now + self.latency.get_hedge_delay()));
        }
        self.route_to_forwarder(request_id, None)
    }

    fn route_to_forwarder(&mut self, request_id: RequestId, excluded: Option<usize>) -> Option<Selection> {
        let is_eligible = |index: usize| {
            self.sequencers[index].is_standby() && !self.is_held(index, request_id) && excluded != Some(index)
        };
        let selection = self.selector.select_forwarder(is_eligible)?;
        self.sequencers[selection.forwarder?].queue_envelope(Path::Forwarded, request_id);
        Some(selection)
    }
}

#[cfg(test)]
mod tests;
