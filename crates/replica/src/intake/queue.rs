//! Admitted envelopes that wait for room in the stream, queued so that no submitter can delay another.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::credits::{ClientId, TokenId};
use super::envelope::HashedEnvelope;

/// Locates an envelope in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueKey {
    /// In the virtual time of its token.
    start_time: u64,
    client: ClientId,
    token: TokenId,
}

#[derive(Default)]
struct ClientQueue {
    envelope_count: usize,
    /// The virtual time at which its last envelope finishes.
    finish_time: u64,
}

#[derive(Default)]
struct TokenQueue {
    envelopes: BTreeMap<QueueKey, Arc<HashedEnvelope>>,
    clients: BTreeMap<ClientId, ClientQueue>,
    virtual_time: u64,
    /// When its first envelope is due, in the virtual time of the whole queue.
    start_time: u64,
}

/// A start-time fair queue with two levels: tokens get equal shares, and a token's connections equal parts of its share.
#[derive(Default)]
pub(super) struct FairQueue {
    /// None is empty.
    tokens: BTreeMap<TokenId, TokenQueue>,
    virtual_time: u64,
    operation_count: usize,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.tokens.is_empty()
    }

    pub fn get_operation_count(&self) -> usize {
        self.operation_count
    }

    pub fn push_envelope(
        &mut self,
        token: TokenId,
        client: ClientId,
        hashed: Arc<HashedEnvelope>,
    ) -> QueueKey {
        let queue = self.tokens.entry(token).or_default();
        let client_queue = queue.clients.entry(client).or_default();
        let key = QueueKey { start_time: client_queue.finish_time.max(queue.virtual_time), client, token };
        client_queue.finish_time = key.start_time + hashed.get_weight() as u64;
        client_queue.envelope_count += 1;
        queue.start_time = queue.start_time.max(self.virtual_time);
        self.operation_count += hashed.envelope.get_operations().len();
        queue.envelopes.insert(key, hashed);
        key
    }

    pub fn pop_envelope(&mut self) -> Option<Arc<HashedEnvelope>> {
        let queue = self.tokens.values_mut().min_by_key(|queue| queue.start_time)?;
        let (&key, hashed) = queue.envelopes.first_key_value()?;
        (self.virtual_time, queue.virtual_time) = (queue.start_time, key.start_time);
        queue.start_time += hashed.get_weight() as u64;
        self.remove_envelope(key)
    }

    pub fn remove_envelope(&mut self, key: QueueKey) -> Option<Arc<HashedEnvelope>> {
        let queue = self.tokens.get_mut(&key.token)?;
        let hashed = queue.envelopes.remove(&key)?;
        self.operation_count -= hashed.envelope.get_operations().len();
        let client_queue = queue.clients.entry(key.client).or_default();
        client_queue.envelope_count -= 1;
        if client_queue.envelope_count == 0 {
            queue.clients.remove(&key.client);
        }
        if queue.envelopes.is_empty() {
            self.tokens.remove(&key.token);
        }
        Some(hashed)
    }
}
