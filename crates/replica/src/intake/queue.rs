//! Admitted envelopes that wait for room in the stream. Tokens get equal shares.
//!
//! A token's envelopes keep their order, because credits already divide its share. See `journal/intake-credits.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::credits::TokenId;
use super::envelope::HashedEnvelope;

/// Locates an envelope in the queue.
#[derive(Clone, Copy, Debug)]
pub(super) struct QueueKey {
    token: TokenId,
    number: u64,
}

#[derive(Default)]
struct TokenQueue {
    /// By the number of their arrival.
    envelopes: BTreeMap<u64, Arc<HashedEnvelope>>,
    /// When its first envelope is due, in virtual time.
    start_time: u64,
}

/// A start-time fair queue.
#[derive(Default)]
pub(super) struct FairQueue {
    /// None is empty.
    tokens: BTreeMap<TokenId, TokenQueue>,
    virtual_time: u64,
    arrival_count: u64,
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
        queue.start_time = queue.start_time.max(self.virtual_time);
        self.operation_count += hashed.envelope.get_operations().len();
        self.arrival_count += 1;
        queue.envelopes.insert(self.arrival_count, hashed);
        QueueKey { token, number: self.arrival_count }
    }

    pub fn pop_envelope(&mut self) -> Option<Arc<HashedEnvelope>> {
        let (&token, queue) = self.tokens.iter_mut().min_by_key(|(_, queue)| queue.start_time)?;
        let (&number, hashed) = queue.envelopes.first_key_value()?;
        self.virtual_time = queue.start_time;
        queue.start_time += hashed.get_weight() as u64;
        self.remove_envelope(QueueKey { token, number })
    }

    pub fn remove_envelope(&mut self, key: QueueKey) -> Option<Arc<HashedEnvelope>> {
        let queue = self.tokens.get_mut(&key.token)?;
        let hashed = queue.envelopes.remove(&key.number)?;
        self.operation_count -= hashed.envelope.get_operations().len();
        if queue.envelopes.is_empty() {
            self.tokens.remove(&key.token);
        }
        Some(hashed)
    }
}
