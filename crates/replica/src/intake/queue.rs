//! Admitted envelopes that wait for room in the stream. Tokens get equal shares.
//!
//! A token's connections get no turns, because credits already divide its share. See `journal/intake-credits.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::credits::TokenId;
use super::envelope::HashedEnvelope;

/// The most weight that overtakes a bulk envelope.
pub(super) const MAX_OVERTAKING_WEIGHT: u64 = 1 << 16;

/// Locates an envelope in the queue.
#[derive(Clone, Copy, Debug)]
pub(super) struct QueueKey {
    token: TokenId,
    /// The weight that arrives before it is due, and the weight that arrived before it.
    rank: (u64, u64),
}

#[derive(Default)]
struct TokenQueue {
    /// By `QueueKey::rank`.
    envelopes: BTreeMap<(u64, u64), Arc<HashedEnvelope>>,
    /// When its first envelope is due, in virtual time.
    start_time: u64,
}

/// A start-time fair queue.
#[derive(Default)]
pub(super) struct FairQueue {
    /// None is empty.
    tokens: BTreeMap<TokenId, TokenQueue>,
    /// The `start_time` of the tokens that have left `tokens` since it was last empty. A token that queues one envelope
    /// at a time would otherwise always be due first.
    idle_start_times: BTreeMap<TokenId, u64>,
    virtual_time: u64,
    arrived_weight: u64,
    operation_count: usize,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.tokens.is_empty()
    }

    pub fn get_operation_count(&self) -> usize {
        self.operation_count
    }

    pub fn push_envelope(&mut self, token: TokenId, hashed: Arc<HashedEnvelope>) -> QueueKey {
        let queue = self.tokens.entry(token).or_default();
        let start_time = self.idle_start_times.remove(&token).unwrap_or(queue.start_time);
        queue.start_time = start_time.max(self.virtual_time);
        self.operation_count += hashed.envelope.get_operations().len();
        let rank =
            (self.arrived_weight + u64::from(hashed.is_bulk) * MAX_OVERTAKING_WEIGHT, self.arrived_weight);
        self.arrived_weight += hashed.get_weight() as u64;
        queue.envelopes.insert(rank, hashed);
        QueueKey { token, rank }
    }

    pub fn pop_envelope(&mut self) -> Option<Arc<HashedEnvelope>> {
        let (&token, queue) = self.tokens.iter_mut().min_by_key(|(_, queue)| queue.start_time)?;
        let (&rank, hashed) = queue.envelopes.first_key_value()?;
        self.virtual_time = queue.start_time;
        queue.start_time += hashed.get_weight() as u64;
        self.remove_envelope(QueueKey { token, rank })
    }

    pub fn remove_envelope(&mut self, key: QueueKey) -> Option<Arc<HashedEnvelope>> {
        let queue = self.tokens.get_mut(&key.token)?;
        let hashed = queue.envelopes.remove(&key.rank)?;
        self.operation_count -= hashed.envelope.get_operations().len();
        if queue.envelopes.is_empty() {
            self.idle_start_times.insert(key.token, queue.start_time);
            self.tokens.remove(&key.token);
        }
        if self.tokens.is_empty() {
            self.idle_start_times.clear();
        }
        Some(hashed)
    }
}
