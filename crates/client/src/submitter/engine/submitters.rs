//! The submitters of one engine, and the order in which their backlogs get credit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use attestlog_types::{SignerIndex, SigningKey};
use parking_lot::Mutex;

use crate::submitter::backlog::Backlog;
use crate::{SubmitterConfig, SubmitterStatistics};

/// Is unique within an engine.
pub(in crate::submitter) type SubmitterId = u64;
/// The submitter that `Engine::new` adds.
pub(in crate::submitter) const FIRST_SUBMITTER: SubmitterId = 0;

/// The virtual time at which a backlog is due, and a serial number that breaks ties by arrival.
pub(super) type Rank = (u64, u64);

/// What a `Submitter` and its engine both use.
#[derive(Default)]
pub(in crate::submitter) struct SharedState {
    /// Only the counts are set.
    pub statistics: Mutex<SubmitterStatistics>,
    pub revoked_origins: Mutex<BTreeSet<u64>>,
}

pub(in crate::submitter) struct SubmitterState {
    pub(super) signer: SignerIndex,
    pub(super) key: SigningKey,
    pub(super) config: SubmitterConfig,
    pub shared: Arc<SharedState>,
    pub(super) backlog: Backlog,
    /// It is set while `backlog` is not empty.
    rank: Option<Rank>,
    /// The virtual time at which its last envelope ended.
    finish_time: u64,
    routed_weight: usize,
}

impl SubmitterState {
    pub fn new((signer, key): (SignerIndex, SigningKey), config: SubmitterConfig) -> Box<Self> {
        let (shared, backlog) = (Arc::default(), Backlog::new(config.max_envelope_operations));
        Box::new(Self { signer, key, config, shared, backlog, rank: None, finish_time: 0, routed_weight: 0 })
    }
}

/// Serves the backlogs by start-time fair queuing. No method visits an idle submitter.
#[derive(Default)]
pub(super) struct SubmitterTable {
    states: BTreeMap<SubmitterId, Box<SubmitterState>>,
    waiting: BTreeMap<Rank, SubmitterId>,
    virtual_time: u64,
    /// No `finish_time` exceeds it.
    max_finish_time: u64,
    rank_count: u64,
    backlog_weight: usize,
    /// The sum of `routed_weight`, and the number of submitters that have any.
    routed_weight: usize,
    active_count: usize,
}

impl SubmitterTable {
    pub fn insert(&mut self, id: SubmitterId, state: Box<SubmitterState>) {
        self.states.insert(id, state);
    }

    /// The submitter must have no routed envelope.
    pub fn remove(&mut self, id: SubmitterId) {
        self.update_backlog(id, |backlog| *backlog = Backlog::new(1));
        self.states.remove(&id);
    }

    pub fn find(&self, id: SubmitterId) -> Option<&SubmitterState> {
        self.states.get(&id).map(Box::as_ref)
    }

    pub fn get(&self, id: SubmitterId) -> &SubmitterState {
        self.find(id).expect("a submitter outlives its submissions and envelopes")
    }

    pub fn get_backlog_weight(&self) -> usize {
        self.backlog_weight
    }

    /// Iterates over the submitters that have a backlog, in the order of service from `first_rank`.
    pub fn iter_waiting(&self, first_rank: Rank) -> impl Iterator<Item = (Rank, SubmitterId)> {
        self.waiting.range(first_rank..).map(|(rank, id)| (*rank, *id))
    }

    pub fn update_backlog<T>(&mut self, id: SubmitterId, change: impl FnOnce(&mut Backlog) -> T) -> T {
        let state = self.states.get_mut(&id).expect("a submitter outlives its submissions");
        self.backlog_weight -= state.backlog.estimate_weight();
        let result = change(&mut state.backlog);
        let weight = state.backlog.estimate_weight();
        self.backlog_weight += weight;
        if let Some(rank) = state.rank.take_if(|_| weight == 0) {
            self.waiting.remove(&rank);
        } else if weight > 0 && state.rank.is_none() {
            // Nobody has waited for the earlier envelopes if every backlog is empty.
            if self.waiting.is_empty() {
                self.virtual_time = self.max_finish_time;
            }
            self.rank_count += 1;
            let rank = *state.rank.insert((state.finish_time.max(self.virtual_time), self.rank_count));
            self.waiting.insert(rank, id);
        }
        result
    }

    /// Charges the submitter `id`, which had `rank`, for an envelope of `weight` from its backlog.
    pub fn record_service(&mut self, id: SubmitterId, rank: Rank, weight: usize) {
        let state = self.states.get_mut(&id).expect("a submitter outlives its envelopes");
        self.virtual_time = self.virtual_time.max(rank.0);
        state.finish_time = self.virtual_time + weight as u64;
        self.max_finish_time = self.max_finish_time.max(state.finish_time);
        if let Some(rank) = &mut state.rank {
            self.waiting.remove(rank);
            rank.0 = state.finish_time;
            self.waiting.insert(*rank, id);
        }
    }

    pub fn add_routed_weight(&mut self, id: SubmitterId, change: isize) {
        let state = self.states.get_mut(&id).expect("a submitter outlives its envelopes");
        self.active_count -= usize::from(state.routed_weight > 0);
        state.routed_weight = state.routed_weight.strict_add_signed(change);
        self.routed_weight = self.routed_weight.strict_add_signed(change);
        self.active_count += usize::from(state.routed_weight > 0);
    }

    /// Whether the submitter has under half of the mean weight in flight or waiting, so that it causes no backlog.
    pub fn is_sparse(&self, id: SubmitterId) -> bool {
        let state = self.get(id);
        2 * (state.routed_weight + state.backlog.estimate_weight()) * self.active_count < self.routed_weight
    }
}
