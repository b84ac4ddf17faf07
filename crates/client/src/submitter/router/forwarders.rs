//! Chooses the standby that forwards an envelope, by the results of earlier ones. See `journal/client-paths.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::latency::add_tolerance;

/// A trial is one envelope for a forwarder that is not in use. Each bad result quadruples its interval.
const MIN_TRIAL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_TRIAL_INTERVAL: Duration = Duration::from_secs(64);
/// Keeps the trials of a client with little traffic from being most of that traffic.
const MIN_ENVELOPES_PER_TRIAL: u32 = 16;
/// One lost packet delays one envelope, which is no reason to leave a forwarder.
const MAX_CONSECUTIVE_LOSSES: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Selection {
    /// The index among the sequencers.
    pub index: usize,
    is_trial: bool,
}

struct Candidate {
    index: usize,
    offers_forwarding: bool,
    /// Smoothed. Zero until the first receipt, so that every candidate is tried.
    latency: Duration,
    /// The envelopes that needed a hedge since the last one that did not.
    loss_count: u32,
    next_trial_time: Option<Instant>,
    trial_interval: Duration,
}

impl Candidate {
    fn has_failed(&self) -> bool {
        self.loss_count >= MAX_CONSECUTIVE_LOSSES
    }

    fn postpone_trial(&mut self, now: Instant) {
        self.next_trial_time = Some(now + self.trial_interval);
        self.trial_interval = (self.trial_interval * 4).min(MAX_TRIAL_INTERVAL);
    }
}

pub(super) struct Forwarders {
    /// In order of preference, which is random for each client and so spreads the clients over the standbys.
    candidates: Vec<Candidate>,
    envelopes_since_trial: u32,
}

impl Forwarders {
    /// `order` lists every sequencer index, the preferred one first.
    pub fn new(order: impl IntoIterator<Item = usize>) -> Self {
        let create_candidate = |index| Candidate {
            index,
            offers_forwarding: false,
            latency: Duration::ZERO,
            loss_count: 0,
            next_trial_time: None,
            trial_interval: MIN_TRIAL_INTERVAL,
        };
        Self { candidates: order.into_iter().map(create_candidate).collect(), envelopes_since_trial: 0 }
    }

    pub fn set_offer(&mut self, index: usize, offers_forwarding: bool) {
        self.get_candidate(index).offers_forwarding = offers_forwarding;
    }

    /// Returns the forwarder for a new envelope that could also go directly, if one offers and works.
    pub fn select_offering(&mut self, now: Instant, is_standby: impl Fn(usize) -> bool) -> Option<Selection> {
        let is_eligible = |candidate: &Candidate| candidate.offers_forwarding && is_standby(candidate.index);
        let best = self.find_best(|candidate| is_eligible(candidate) && !candidate.has_failed());
        self.envelopes_since_trial = self.envelopes_since_trial.saturating_add(1);
        let is_due = |candidate: &&mut Candidate| {
            is_eligible(candidate)
                && best.is_none_or(|best| best.index != candidate.index)
                && candidate.next_trial_time.is_none_or(|time| time <= now)
        };
        if self.envelopes_since_trial >= MIN_ENVELOPES_PER_TRIAL
            && let Some(candidate) = self.candidates.iter_mut().find(is_due)
        {
            self.envelopes_since_trial = 0;
            candidate.next_trial_time = Some(now + candidate.trial_interval);
            return Some(Selection { index: candidate.index, is_trial: true });
        }
        best
    }

    /// Returns the forwarder for a hedge, or for an envelope that cannot go directly.
    pub fn select_any(&self, is_standby: impl Fn(usize) -> bool) -> Option<Selection> {
        self.find_best(|candidate| is_standby(candidate.index) && !candidate.has_failed())
            .or_else(|| self.find_best(|candidate| is_standby(candidate.index)))
    }

    /// The selected forwarder delivered a receipt after `latency`, without the help of a hedge.
    pub fn record_receipt(&mut self, selection: Selection, latency: Duration, now: Instant) {
        let best_latency = self.find_lowest_latency(|it| !it.has_failed() && !it.latency.is_zero());
        let candidate = self.get_candidate(selection.index);
        candidate.loss_count = 0;
        // The record of a forwarder that was not in use is old.
        let is_replaced = selection.is_trial || candidate.latency.is_zero();
        candidate.latency = if is_replaced { latency } else { (candidate.latency * 3 + latency) / 4 };
        if !selection.is_trial {
            candidate.next_trial_time = Some(now + MIN_TRIAL_INTERVAL);
        } else if best_latency.is_some_and(|best| latency > add_tolerance(best)) {
            candidate.trial_interval = (candidate.trial_interval * 4).min(MAX_TRIAL_INTERVAL);
            candidate.next_trial_time = Some(now + candidate.trial_interval);
        } else {
            candidate.trial_interval = (candidate.trial_interval / 2).max(MIN_TRIAL_INTERVAL);
        }
    }

    /// A hedge resolved an envelope of the selected forwarder. Returns whether that has now failed.
    pub fn record_loss(&mut self, selection: Selection, now: Instant) -> bool {
        let candidate = self.get_candidate(selection.index);
        let had_failed = candidate.has_failed();
        candidate.loss_count = candidate.loss_count.saturating_add(1);
        let has_now_failed = candidate.has_failed() && !had_failed;
        if has_now_failed || selection.is_trial {
            candidate.postpone_trial(now);
        }
        has_now_failed
    }

    /// Returns the preferred one among the eligible candidates that are about as fast as the fastest.
    fn find_best(&self, is_eligible: impl Fn(&Candidate) -> bool) -> Option<Selection> {
        let max_latency = add_tolerance(self.find_lowest_latency(&is_eligible)?);
        let best = self.candidates.iter().find(|it| is_eligible(it) && it.latency <= max_latency)?;
        Some(Selection { index: best.index, is_trial: false })
    }

    fn find_lowest_latency(&self, is_eligible: impl Fn(&Candidate) -> bool) -> Option<Duration> {
        self.candidates.iter().filter(|it| is_eligible(it)).map(|candidate| candidate.latency).min()
    }

    fn get_candidate(&mut self, index: usize) -> &mut Candidate {
        self.candidates.iter_mut().find(|it| it.index == index).expect("every sequencer is a candidate")
    }
}
