//! Decides which sequencer gets which envelope, and when. It has no I/O and no clock.
//!
//! Sending an envelope twice is always safe, because the ledger applies an id once. The rules
//! therefore trade only latency against wasted work, and no sequencer's claim can stop an envelope
//! from going to another sequencer.
//!
//! An envelope first takes one path: directly to the accepting sequencers, or through a standby. If its receipt
//! is late, a hedge takes the other kind of path, and later ones take every path.

mod channel;
mod forwarders;
mod latency;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tokio::time::Instant;

use channel::Channel;
use forwarders::{Forwarders, Selection};
use latency::LatencyEstimator;

pub(super) type RequestId = u64;

/// A larger envelope is a batch already, so a standby would save the leader no packets.
const MAX_SMALL_ENVELOPE_OPERATIONS: usize = 32;
/// How long two sequencers may both accept before the older one is presumed paused or cut off.
const TAKEOVER_GRACE: Duration = Duration::from_millis(100);
/// The longest time after which an unresolved envelope is offered again to the sequencers that lack it.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the traffic that hedges add when the whole cluster is slow. A path that fails loses all its envelopes
/// to another, so only a few have to find that out.
const MAX_HEDGED_OPERATIONS: usize = 4096;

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

struct Route {
    operation_count: usize,
    start_time: Instant,
    /// The first path, unless that was direct.
    forwarder: Option<Selection>,
    first_hedge_time: Option<Instant>,
    /// Its key in `Router::timers`.
    timer: Instant,
}

#[derive(Default)]
struct Sequencer {
    is_connected: bool,
    is_accepting: bool,
    /// Claims to accept, although a successor has done so for `TAKEOVER_GRACE` or a hedge overtook it.
    is_suspect: bool,
    superseded_at: Option<Instant>,
    last_receipt_time: Option<Instant>,
    /// By `Path`. At most one of them holds or queues an envelope, because a refusal names no path.
    channels: [Channel; 2],
}

impl Sequencer {
    fn is_standby(&self) -> bool {
        self.is_connected && !self.is_accepting
    }

    fn find_holding_path(&self, request_id: RequestId) -> Option<Path> {
        [Path::Direct, Path::Forwarded]
            .into_iter()
            .find(|path| self.channels[*path as usize].is_holding(request_id))
    }

    /// Returns false if that path holds the envelope already.
    fn queue_envelope(&mut self, path: Path, request_id: RequestId, operation_count: usize) -> bool {
        if self.channels[path as usize].is_holding(request_id) {
            return false;
        }
        self.channels[1 - path as usize].release_envelope(request_id, operation_count);
        self.channels[path as usize].queued.insert(request_id);
        true
    }
}

pub(super) struct Router {
    sequencers: Vec<Sequencer>,
    routes: BTreeMap<RequestId, Route>,
    /// Envelopes that go to the next sequencer that starts accepting.
    awaiting_leader: BTreeSet<RequestId>,
    timers: BTreeSet<(Instant, RequestId)>,
    forwarders: Forwarders,
    latency: LatencyEstimator,
    /// In the routes that have a `first_hedge_time`.
    hedged_operation_count: usize,
    /// When an envelope that no sequencer holds may be hedged again.
    next_refused_hedge_time: Option<Instant>,
}

impl Router {
    /// `forwarder_order` lists every sequencer index, the preferred forwarder first.
    pub fn new(forwarder_order: Vec<usize>) -> Self {
        Self {
            sequencers: forwarder_order.iter().map(|_| Sequencer::default()).collect(),
            routes: BTreeMap::new(),
            awaiting_leader: BTreeSet::new(),
            timers: BTreeSet::new(),
            forwarders: Forwarders::new(forwarder_order),
            latency: LatencyEstimator::new(),
            hedged_operation_count: 0,
            next_refused_hedge_time: None,
        }
    }

    pub fn add_envelope(&mut self, request_id: RequestId, operation_count: usize, now: Instant) {
        let timer = now + self.latency.get_hedge_delay();
        self.timers.insert((timer, request_id));
        let route =
            Route { operation_count, start_time: now, forwarder: None, first_hedge_time: None, timer };
        self.routes.insert(request_id, route);
        let is_standby = |index: usize| self.sequencers[index].is_standby();
        let is_small = operation_count <= MAX_SMALL_ENVELOPE_OPERATIONS;
        let forwarder = match is_small.then(|| self.forwarders.select_offering(now, is_standby)).flatten() {
            Some(selection) => {
                self.sequencers[selection.index].queue_envelope(Path::Forwarded, request_id, operation_count);
                Some(selection)
            }
            None => self.route_to_leader(request_id),
        };
        self.routes.get_mut(&request_id).expect("the route was inserted").forwarder = forwarder;
    }

    pub fn remove_envelope(&mut self, request_id: RequestId) {
        let Some(route) = self.routes.remove(&request_id) else { return };
        self.timers.remove(&(route.timer, request_id));
        self.awaiting_leader.remove(&request_id);
        if route.first_hedge_time.is_some() {
            self.hedged_operation_count -= route.operation_count;
        }
        for channel in self.sequencers.iter_mut().flat_map(|sequencer| &mut sequencer.channels) {
            channel.release_envelope(request_id, route.operation_count);
        }
    }

    /// Removes an envelope whose valid receipt sequencer `index` sent, and judges the paths that it took.
    pub fn handle_receipt(&mut self, index: usize, request_id: RequestId, now: Instant) {
        let Some(&Route { operation_count, start_time, forwarder, first_hedge_time, .. }) =
            self.routes.get(&request_id)
        else {
            return;
        };
        let sender = &mut self.sequencers[index];
        (sender.is_suspect, sender.last_receipt_time) = (false, Some(now));
        if let Some(path) = sender.find_holding_path(request_id) {
            sender.channels[path as usize].record_receipt(operation_count);
        }
        // The time tells whether the hedge helped. The sender does not: a standby that drops an envelope can
        // still send its receipt.
        let rescue_time = first_hedge_time.filter(|time| self.latency.is_usual(now - *time));
        self.latency.record_receipt(rescue_time.unwrap_or(start_time), now);
        let is_overtaken = |sequencer: &Sequencer| {
            first_hedge_time.is_some()
                && sequencer.is_accepting
                && !sequencer.is_suspect
                && sequencer.last_receipt_time.is_none_or(|time| time < start_time)
        };
        self.remove_envelope(request_id);
        match forwarder {
            Some(selection) if rescue_time.is_some() => {
                if self.forwarders.record_loss(selection, now) {
                    self.leave_path(selection.index, Path::Forwarded);
                }
            }
            Some(selection) if selection.index == index && first_hedge_time.is_none() => {
                self.forwarders.record_receipt(selection, now - start_time, now);
            }
            Some(_) => {}
            None => {
                while let Some(overtaken) = self.sequencers.iter().position(is_overtaken) {
                    self.suspect_sequencer(overtaken);
                }
            }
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
        self.forwarders.set_offer(index, offers_forwarding);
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
        for (other_index, other) in self.sequencers.iter_mut().enumerate() {
            if other_index != index && other.is_accepting && !other.is_suspect {
                other.superseded_at.get_or_insert(now + TAKEOVER_GRACE);
            }
        }
        let channel = &mut self.sequencers[index].channels[Path::Direct as usize];
        channel.resume_sending();
        // What it left unanswered since an earlier term, it has dropped.
        for request_id in channel.list_envelopes() {
            let route = &self.routes[&request_id];
            if now >= route.start_time + RESEND_INTERVAL {
                channel.release_envelope(request_id, route.operation_count);
                self.awaiting_leader.insert(request_id);
            }
        }
        let request_ids = mem::take(&mut self.awaiting_leader);
        self.route_envelopes(request_ids);
    }

    pub fn handle_disconnect(&mut self, index: usize) {
        let old = mem::take(&mut self.sequencers[index]);
        self.forwarders.set_offer(index, false);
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
        channel.release_envelope(request_id, self.routes[&request_id].operation_count);
        if kind == RefusalKind::Declined {
            self.awaiting_leader.insert(request_id);
            return true;
        }
        if kind == RefusalKind::Overloaded {
            channel.record_overload();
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
        true
    }

    /// Runs the timers, then calls `send(sequencer index, path, request id)` for everything that is due.
    /// `send` returns false if the connection cannot take the envelope now.
    pub fn send_envelopes(&mut self, now: Instant, mut send: impl FnMut(usize, Path, RequestId) -> bool) {
        self.run_timers(now);
        for (index, sequencer) in self.sequencers.iter_mut().enumerate() {
            for (channel, path) in sequencer.channels.iter_mut().zip([Path::Direct, Path::Forwarded]) {
                channel.paused_until.take_if(|until| *until <= now);
                while let Some(&request_id) =
                    channel.queued.first().filter(|_| channel.paused_until.is_none())
                {
                    let operation_count = self.routes[&request_id].operation_count;
                    if !channel.has_capacity_for(operation_count) {
                        break;
                    } else if send(index, path, request_id) {
                        channel.hold_envelope(request_id, operation_count);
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
        for index in 0..self.sequencers.len() {
            if self.sequencers[index].superseded_at.take_if(|time| *time <= now).is_some() {
                self.suspect_sequencer(index);
            }
        }
        while let Some(&(_, request_id)) = self.timers.first().filter(|timer| timer.0 <= now) {
            self.timers.pop_first();
            self.handle_late_envelope(request_id, now);
        }
    }

    fn handle_late_envelope(&mut self, request_id: RequestId, now: Instant) {
        let is_held = (0..self.sequencers.len()).any(|index| self.is_held(index, request_id));
        let route = self.routes.get_mut(&request_id).expect("a timer has a route");
        let age = now - route.start_time;
        route.timer = now + age.min(RESEND_INTERVAL);
        self.timers.insert((route.timer, request_id));
        // A refusal may be a lie, but under real overload hedging every refused envelope would undo the window.
        let is_permitted = (is_held || self.next_refused_hedge_time.is_none_or(|time| time <= now))
            && (route.first_hedge_time.is_some() || self.hedged_operation_count < MAX_HEDGED_OPERATIONS);
        if !is_permitted {
            if age >= RESEND_INTERVAL {
                self.route_to_leader(request_id);
            }
            return;
        }
        if !is_held {
            self.next_refused_hedge_time = Some(now + self.latency.get_hedge_delay());
        }
        let (operation_count, is_first_hedge) = (route.operation_count, route.first_hedge_time.is_none());
        let was_forwarded = route.forwarder.is_some();
        if is_first_hedge {
            route.first_hedge_time = Some(now);
            self.hedged_operation_count += operation_count;
        }
        let forwarder = self.route_to_leader(request_id);
        self.awaiting_leader.insert(request_id);
        if !is_first_hedge {
            for standby in self.sequencers.iter_mut().filter(|sequencer| sequencer.is_standby()) {
                standby.queue_envelope(Path::Forwarded, request_id, operation_count);
            }
        } else if !was_forwarded && forwarder.is_none() {
            self.route_to_forwarder(request_id);
        }
    }

    fn has_live_leader(&self) -> bool {
        self.sequencers.iter().any(|sequencer| sequencer.is_accepting && !sequencer.is_suspect)
    }

    /// A suspect still gets every envelope. Otherwise a liar could claim to accept, and starve the real leader.
    fn suspect_sequencer(&mut self, index: usize) {
        self.sequencers[index].is_suspect = true;
        self.route_envelopes(self.sequencers[index].channels[Path::Direct as usize].list_envelopes());
    }

    fn leave_path(&mut self, index: usize, path: Path) {
        let channel = &mut self.sequencers[index].channels[path as usize];
        let request_ids = channel.list_envelopes();
        channel.queued.clear();
        self.route_envelopes(request_ids);
    }

    fn route_envelopes(&mut self, request_ids: impl IntoIterator<Item = RequestId>) {
        for request_id in request_ids {
            self.route_to_leader(request_id);
        }
    }

    /// Queues the envelope for every accepting sequencer that lacks it. If that reaches none that is likely to
    /// be alive, the next one to start accepting gets it too. If none is likely to be alive, the leader may be
    /// out of this client's reach alone, so a standby gets it and is returned.
    fn route_to_leader(&mut self, request_id: RequestId) -> Option<Selection> {
        let operation_count = self.routes[&request_id].operation_count;
        let mut is_routed = false;
        for sequencer in self.sequencers.iter_mut().filter(|sequencer| sequencer.is_accepting) {
            is_routed |=
                sequencer.queue_envelope(Path::Direct, request_id, operation_count) && !sequencer.is_suspect;
        }
        if !is_routed {
            self.awaiting_leader.insert(request_id);
        }
        if self.has_live_leader() { None } else { self.route_to_forwarder(request_id) }
    }

    fn route_to_forwarder(&mut self, request_id: RequestId) -> Option<Selection> {
        let is_eligible =
            |index: usize| self.sequencers[index].is_standby() && !self.is_held(index, request_id);
        let selection = self.forwarders.select_any(is_eligible)?;
        let operation_count = self.routes[&request_id].operation_count;
        self.sequencers[selection.index].queue_envelope(Path::Forwarded, request_id, operation_count);
        Some(selection)
    }
}

#[cfg(test)]
mod tests;
