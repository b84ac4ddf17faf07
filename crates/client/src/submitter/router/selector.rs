//! Chooses an envelope's first path by the latencies of earlier ones. See `journal/client-paths.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::latency::add_tolerance;

/// A trial is one envelope for a path that is not in use. Each bad result quadruples its interval.
const MIN_TRIAL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_TRIAL_INTERVAL: Duration = Duration::from_secs(64);
/// Keeps the trials of a client with little traffic from being most of that traffic.
const MIN_ENVELOPES_PER_TRIAL: u32 = 16;
/// Long enough that the receipts which a leader withholds each time stay below 1% of all.
const STANDBY_PREFERENCE: Duration = Duration::from_secs(120);
/// A sequencer whose round trip exceeds the shortest by this much is in another site.
const MIN_SITE_DISTANCE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Selection {
    /// The standby's index among the sequencers, or `None` for the direct path.
    pub forwarder: Option<usize>,
    is_trial: bool,
}

struct Candidate {
    forwarder: Option<usize>,
    offers_forwarding: bool,
    /// Smoothed. Zero until the first sample, so that every candidate is tried.
    latency: Duration,
    /// The shortest one of the standby's connection.
    round_trip: Option<Duration>,
    /// It is in the client's site, and at least half of the sequencers are not.
    is_local: bool,
    next_trial_time: Option<Instant>,
    trial_interval: Duration,
}

impl Candidate {
    fn new(forwarder: Option<usize>) -> Self {
        Self {
            forwarder,
            offers_forwarding: false,
            latency: Duration::ZERO,
            round_trip: None,
            is_local: false,
            next_trial_time: None,
            trial_interval: MIN_TRIAL_INTERVAL,
        }
    }
}

pub(super) struct PathSelector {
    /// In order of preference. The standbys' order is random for each client, which spreads the clients over
    /// them. The direct path is last, because it costs the leader packets.
    candidates: Vec<Candidate>,
    envelopes_since_trial: u32,
    /// When the latency of the direct path was last measured.
    direct_result_time: Option<Instant>,
    /// Until then, standbys need not offer forwarding.
    preference_end_time: Option<Instant>,
}

impl PathSelector {
    /// `order` lists every sequencer index, the preferred forwarder first.
    pub fn new(order: impl IntoIterator<Item = usize>) -> Self {
        let candidates = order.into_iter().map(Some).chain([None]).map(Candidate::new).collect();
        Self { candidates, envelopes_since_trial: 0, direct_result_time: None, preference_end_time: None }
    }

    /// Makes the sequencer `index` the last choice among the standbys.
    pub fn add_standby(&mut self, index: usize) {
        self.candidates.insert(self.candidates.len() - 1, Candidate::new(Some(index)));
    }

    pub fn set_offer(&mut self, index: usize, offers_forwarding: bool) {
        self.get_candidate(Some(index)).offers_forwarding = offers_forwarding;
    }

    pub fn record_round_trip(&mut self, index: usize, round_trip: Option<Duration>) {
        let candidate = self.get_candidate(Some(index));
        candidate.round_trip = round_trip.map(|new| candidate.round_trip.map_or(new, |old| old.min(new)));
        let mut round_trips: Vec<_> = self.candidates.iter().filter_map(|it| it.round_trip).collect();
        round_trips.sort_unstable();
        let median = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        for candidate in &mut self.candidates {
            candidate.is_local = candidate.round_trip.is_some_and(|own| own + MIN_SITE_DISTANCE < median);
        }
    }

    /// A standby sends receipts from its own copy of the log, so a leader cannot withhold them.
    pub fn prefer_standbys(&mut self, now: Instant) {
        self.preference_end_time = Some(now + STANDBY_PREFERENCE);
        let direct = self.get_candidate(None);
        (direct.trial_interval, direct.next_trial_time) =
            (MAX_TRIAL_INTERVAL, Some(now + MAX_TRIAL_INTERVAL));
    }

    /// Chooses among the standbys that offer forwarding and the direct path. Across sites every sequencer collects
    /// votes, so the one of the client's site has its receipts first, whether it leads or not.
    pub fn select_path(
        &mut self,
        now: Instant,
        may_go_directly: bool,
        is_standby: impl Fn(usize) -> bool,
    ) -> Option<Selection> {
        let needs_offer = self.preference_end_time.is_none_or(|time| time <= now);
        let is_eligible = |candidate: &Candidate| {
            candidate.forwarder.map_or(may_go_directly, |index| {
                (candidate.offers_forwarding || candidate.is_local || !needs_offer) && is_standby(index)
            })
        };
        let is_leader_local =
            self.candidates.iter().any(|it| it.is_local && !it.forwarder.is_some_and(&is_standby));
        let is_local = |it: &Candidate| it.is_local || (it.forwarder.is_none() && is_leader_local);
        // It should be the fastest, so it gets less tolerance than the others.
        let max_latency = self.find_lowest_latency(is_eligible)? * 9 / 8;
        let local =
            self.candidates.iter().rfind(|it| is_local(it) && is_eligible(it) && it.latency <= max_latency);
        if let Some(local) = local {
            // A trial of another site would only add to the tail.
            return Some(Selection { forwarder: local.forwarder, is_trial: false });
        }
        let best =
            self.find_best(|it| is_eligible(it) && !it.is_local).or_else(|| self.find_best(is_eligible))?;
        self.envelopes_since_trial = self.envelopes_since_trial.saturating_add(1);
        let is_due = |candidate: &&mut Candidate| {
            is_eligible(candidate)
                && candidate.forwarder != best.forwarder
                && candidate.next_trial_time.is_none_or(|time| time <= now)
        };
        if self.envelopes_since_trial >= MIN_ENVELOPES_PER_TRIAL
            && let Some(candidate) =
                self.candidates.iter_mut().filter(is_due).min_by_key(|it| it.next_trial_time)
        {
            self.envelopes_since_trial = 0;
            // A good result takes this back. A bad one may never arrive.
            candidate.trial_interval = (candidate.trial_interval * 4).min(MAX_TRIAL_INTERVAL);
            candidate.next_trial_time = Some(now + candidate.trial_interval);
            return Some(Selection { forwarder: candidate.forwarder, is_trial: true });
        }
        Some(best)
    }

    pub fn has_local_sequencer(&self) -> bool {
        self.candidates.iter().any(|it| it.is_local)
    }

    pub fn is_offering(&self, index: usize) -> bool {
        self.candidates.iter().any(|it| it.forwarder == Some(index) && it.offers_forwarding)
    }

    /// Chooses a standby for a hedge, or for an envelope that cannot go directly.
    pub fn select_forwarder(&self, is_standby: impl Fn(usize) -> bool) -> Option<Selection> {
        self.find_best(|candidate| candidate.forwarder.is_some_and(&is_standby))
    }

    /// An envelope that took the selected path got its receipt after `latency`, on whichever path. The sender of
    /// the receipt proves nothing: a standby that drops an envelope can still send its receipt.
    pub fn record_receipt(&mut self, selection: Selection, latency: Duration, now: Instant) {
        let best_latency = self.find_lowest_latency(|it| !it.latency.is_zero());
        let candidate = self.record_latency(selection, latency, now);
        if !selection.is_trial {
            candidate.next_trial_time = candidate.next_trial_time.max(Some(now + MIN_TRIAL_INTERVAL));
        } else if best_latency.is_none_or(|best| latency <= add_tolerance(best)) {
            candidate.trial_interval = (candidate.trial_interval / 8).max(MIN_TRIAL_INTERVAL);
            candidate.next_trial_time = Some(now + candidate.trial_interval);
        }
    }

    /// An envelope that took the selected path has had no receipt for `age`, and may never get one.
    pub fn record_lateness(&mut self, selection: Selection, age: Duration, now: Instant) {
        self.record_latency(selection, age, now);
        // A lossy standby is late too rarely to raise its average, so it also loses its rank among the standbys.
        self.candidates.sort_by_key(|it| (it.forwarder.is_none(), it.forwarder == selection.forwarder));
    }

    fn record_latency(&mut self, selection: Selection, latency: Duration, now: Instant) -> &mut Candidate {
        let candidate = self.get_candidate(selection.forwarder);
        // The record of a path that was not in use is old.
        let is_replaced = selection.is_trial || candidate.latency.is_zero();
        candidate.latency = if is_replaced { latency } else { (candidate.latency * 3 + latency) / 4 };
        // A slow leader makes every standby look slow. If the direct path kept its old record, all clients would
        // then send their packets to that leader. So only a direct envelope can show that path to be faster.
        // An envelope that was sent before that result must not undo it, or standbys that all lie would stay in use.
        // A local standby is exempt, because no trial runs beside it.
        let (smoothed, is_exempt) = (candidate.latency, selection.is_trial || candidate.is_local);
        if selection.forwarder.is_none() {
            self.direct_result_time = Some(now);
        } else if !is_exempt && self.direct_result_time.is_none_or(|time| time + latency <= now) {
            let direct = self.get_candidate(None);
            direct.latency = direct.latency.max(smoothed);
        }
        self.get_candidate(selection.forwarder)
    }

    /// Returns the preferred one among the eligible candidates that are about as fast as the fastest.
    fn find_best(&self, is_eligible: impl Fn(&Candidate) -> bool) -> Option<Selection> {
        let max_latency = add_tolerance(self.find_lowest_latency(&is_eligible)?);
        let best = self.candidates.iter().find(|it| is_eligible(it) && it.latency <= max_latency)?;
        Some(Selection { forwarder: best.forwarder, is_trial: false })
    }

    fn find_lowest_latency(&self, is_eligible: impl Fn(&Candidate) -> bool) -> Option<Duration> {
        self.candidates.iter().filter(|it| is_eligible(it)).map(|candidate| candidate.latency).min()
    }

    fn get_candidate(&mut self, forwarder: Option<usize>) -> &mut Candidate {
        self.candidates.iter_mut().find(|it| it.forwarder == forwarder).expect("every path is a candidate")
    }
}
