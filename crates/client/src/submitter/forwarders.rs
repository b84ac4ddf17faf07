//! Chooses the client's forwarder: the standby sequencer that forwards its envelopes. See `journal/forwarding.md`.

use std::time::Duration;

use rand::seq::SliceRandom;

/// The timeout in addition to twice the last latency. A forwarder that is slower than this is also replaced.
const BASE_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_TIMEOUT: Duration = Duration::from_millis(800);
/// Assumed until the first receipt.
const INITIAL_LATENCY: Duration = Duration::from_millis(100);

struct Candidate {
    /// The index among the sequencers.
    index: usize,
    offers_forwarding: bool,
    /// Has sent nothing since an envelope timed out there.
    is_silent: bool,
}

pub(super) struct Forwarders {
    /// In order of preference.
    candidates: Vec<Candidate>,
    last_latency: Duration,
}

impl Forwarders {
    /// `order` lists every sequencer index, the preferred one first.
    pub fn new(order: impl IntoIterator<Item = usize>) -> Self {
        let create_candidate = |index| Candidate { index, offers_forwarding: false, is_silent: false };
        Self { candidates: order.into_iter().map(create_candidate).collect(), last_latency: INITIAL_LATENCY }
    }

    /// A random order spreads the clients over the standbys.
    pub fn create_shuffled(sequencer_count: usize) -> Self {
        let mut forwarders = Self::new(0..sequencer_count);
        forwarders.candidates.shuffle(&mut rand::rng());
        forwarders
    }

    /// A client leaves its forwarder while that one accepts, so that the leader serves no connections.
    pub fn find_forwarder(&self, is_accepting: impl Fn(usize) -> bool) -> Option<usize> {
        let usable =
            self.candidates.iter().filter(|forwarder| forwarder.offers_forwarding && !forwarder.is_silent);
        usable.map(|forwarder| forwarder.index).find(|index| !is_accepting(*index))
    }

    /// Grows with the latency, because resending everything to a slow cluster would make it slower.
    pub fn get_timeout(&self) -> Duration {
        (BASE_TIMEOUT + 2 * self.last_latency).min(MAX_TIMEOUT)
    }

    pub fn set_offer(&mut self, index: usize, offers_forwarding: bool) {
        self.update_candidate(index, |forwarder| forwarder.offers_forwarding = offers_forwarding);
    }

    /// Call it for every message of sequencer `index`.
    pub fn record_activity(&mut self, index: usize) {
        self.update_candidate(index, |forwarder| forwarder.is_silent = false);
    }

    /// A slow forwarder is replaced, so that it cannot raise the timeout step by step.
    pub fn record_receipt(&mut self, index: usize, latency: Duration) {
        self.last_latency = latency;
        if latency > BASE_TIMEOUT {
            self.demote_forwarder(index);
        }
    }

    pub fn record_timeout(&mut self, index: usize) {
        self.update_candidate(index, |forwarder| forwarder.is_silent = true);
        self.demote_forwarder(index);
    }

    /// Makes sequencer `index` the last choice.
    pub fn demote_forwarder(&mut self, index: usize) {
        self.candidates.sort_by_key(|forwarder| forwarder.index == index);
    }

    fn update_candidate(&mut self, index: usize, update: impl FnMut(&mut Candidate)) {
        self.candidates.iter_mut().filter(|forwarder| forwarder.index == index).for_each(update);
    }
}
