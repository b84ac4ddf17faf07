//! Chooses the client's home: the standby sequencer that forwards its envelopes. See `journal/forwarding.md`.

use std::time::Duration;

use rand::seq::SliceRandom;

/// The timeout in addition to twice the last latency. A home that is slower than this is also replaced.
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

pub(super) struct Homes {
    /// In order of preference.
    candidates: Vec<Candidate>,
    last_latency: Duration,
}

impl Homes {
    /// `order` lists every sequencer index, the preferred one first.
    pub fn new(order: impl IntoIterator<Item = usize>) -> Self {
        let create_candidate = |index| Candidate { index, offers_forwarding: false, is_silent: false };
        Self { candidates: order.into_iter().map(create_candidate).collect(), last_latency: INITIAL_LATENCY }
    }

    /// A random order spreads the clients over the standbys.
    pub fn create_shuffled(sequencer_count: usize) -> Self {
        let mut homes = Self::new(0..sequencer_count);
        homes.candidates.shuffle(&mut rand::rng());
        homes
    }

    /// A client leaves its home while that one accepts, so that the leader serves no connections.
    pub fn find_home(&self, is_accepting: impl Fn(usize) -> bool) -> Option<usize> {
        let usable = self.candidates.iter().filter(|home| home.offers_forwarding && !home.is_silent);
        usable.map(|home| home.index).find(|index| !is_accepting(*index))
    }

    /// Grows with the latency, because resending everything to a slow cluster would make it slower.
    pub fn get_timeout(&self) -> Duration {
        (BASE_TIMEOUT + 2 * self.last_latency).min(MAX_TIMEOUT)
    }

    pub fn set_offer(&mut self, index: usize, offers_forwarding: bool) {
        self.update_candidate(index, |home| home.offers_forwarding = offers_forwarding);
    }

    /// Call it for every message of sequencer `index`.
    pub fn record_activity(&mut self, index: usize) {
        self.update_candidate(index, |home| home.is_silent = false);
    }

    /// A slow home is replaced, so that it cannot raise the timeout step by step.
    pub fn record_receipt(&mut self, index: usize, latency: Duration) {
        self.last_latency = latency;
        if latency > BASE_TIMEOUT {
            self.demote_home(index);
        }
    }

    pub fn record_timeout(&mut self, index: usize) {
        self.update_candidate(index, |home| home.is_silent = true);
        self.demote_home(index);
    }

    /// Makes sequencer `index` the last choice.
    pub fn demote_home(&mut self, index: usize) {
        self.candidates.sort_by_key(|home| home.index == index);
    }

    fn update_candidate(&mut self, index: usize, update: impl FnMut(&mut Candidate)) {
        self.candidates.iter_mut().filter(|home| home.index == index).for_each(update);
    }
}
