//! Envelopes that wait for a block, queued so that no submitter can starve another.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;

use attestlog_consensus::MAX_BLOCK_ENVELOPES;
use attestlog_types::{Envelope, Hash, MAX_BLOCK_BODY_BYTES, MAX_BLOCK_ENTRIES, NodeIndex, PublicKey};
use borsh::{BorshDeserialize, BorshSerialize};

/// Identifies one client connection.
pub type ClientId = u64;

/// What one envelope counts for, in operations, so that the pool holds about as many blocks of either kind.
const MIN_ENVELOPE_WEIGHT: usize = MAX_BLOCK_ENTRIES / MAX_BLOCK_ENVELOPES;
/// The bytes of an attachment that take the same share of a block as one operation.
const BYTES_PER_WEIGHT: usize = MAX_BLOCK_BODY_BYTES / MAX_BLOCK_ENTRIES;

/// A quarter of the envelopes of a block.
const MIN_BACKLOG_WEIGHT: usize = MAX_BLOCK_ENTRIES / 4;

/// The connection that submitted an envelope. Each has its own queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    /// The standby that holds the connection, or `None` for this node.
    pub forwarder: Option<NodeIndex>,
    pub client: ClientId,
}

/// Locates an envelope in the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PoolKey {
    /// In the virtual time of its source.
    start_time: u64,
    origin: Origin,
}

#[derive(Clone, Debug, BorshSerialize)]
pub struct PooledEnvelope {
    #[borsh(skip)]
    pub hash: Hash,
    pub envelope: Envelope,
    /// The key under which this node has verified the signature. A signer's index would not do: it can name another
    /// key after a rollback.
    #[borsh(skip)]
    pub(crate) verified_key: Option<PublicKey>,
}

/// A peer's hash would not be believed, so decoding computes it.
impl BorshDeserialize for PooledEnvelope {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Envelope::deserialize_reader(reader).map(Self::new)
    }
}

impl PooledEnvelope {
    pub fn new(envelope: Envelope) -> Self {
        Self { hash: envelope.compute_hash(), envelope, verified_key: None }
    }

    pub(crate) fn get_weight(&self) -> usize {
        let attachment_weight = self.envelope.get_attachment().map_or(0, <[u8]>::len) / BYTES_PER_WEIGHT;
        self.envelope.get_operations().len().max(MIN_ENVELOPE_WEIGHT).max(attachment_weight)
    }
}

#[derive(Default)]
struct ClientQueue {
    weight: usize,
    /// The virtual time at which this client's last envelope finishes.
    finish_time: u64,
}

/// The envelopes of the direct connections, or those that one standby forwarded.
#[derive(Default)]
struct Source {
    envelopes: BTreeMap<PoolKey, PooledEnvelope>,
    clients: BTreeMap<ClientId, ClientQueue>,
    virtual_time: u64,
    weight: usize,
    /// When the first envelope is due, in the pool's virtual time.
    start_time: u64,
}

/// A start-time fair queue with two levels: sources get equal shares of each block, and a source's clients get
/// equal parts of its share. A standby can invent clients, so one level would let it take whole blocks.
pub struct EnvelopePool {
    capacity: usize,
    /// By `Origin::forwarder`.
    sources: BTreeMap<Option<NodeIndex>, Source>,
    virtual_time: u64,
    weight: usize,
    operation_count: usize,
    /// The latest envelopes that were pooled without a `verified_key`. Some may have left the pool.
    unverified: VecDeque<PoolKey>,
}

impl EnvelopePool {
    /// `capacity` counts operations. Clients that are within their shares may exceed it; see `has_capacity_for`.
    pub fn new(capacity: usize) -> Self {
        let (sources, unverified) = Default::default();
        Self { capacity, sources, virtual_time: 0, weight: 0, operation_count: 0, unverified }
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    pub fn get_operation_count(&self) -> usize {
        self.operation_count
    }

    /// Returns the operation count, or more once hundreds of small envelopes fill a good part of a block.
    pub fn estimate_backlog(&self) -> usize {
        self.operation_count.max(if self.weight >= MIN_BACKLOG_WEIGHT { self.weight / 2 } else { 0 })
    }

    /// A full pool still admits a client that holds less than an equal part of its source's share, until
    /// the source holds twice that share, or 1.5 times for a standby.
    pub fn has_capacity_for(&self, origin: Origin) -> bool {
        let Some(source) = self.sources.get(&origin.forwarder).filter(|source| source.weight > 0) else {
            return true;
        };
        let share = self.capacity / self.sources.values().filter(|source| source.weight > 0).count();
        let reserve = if origin.forwarder.is_none() { share } else { share / 2 };
        let client_weight = source.clients.get(&origin.client).map_or(0, |queue| queue.weight);
        self.weight < self.capacity
            || (source.weight < share + reserve && client_weight < share / (source.clients.len() + 1))
    }

    pub fn push_envelope(&mut self, origin: Origin, pooled: PooledEnvelope) -> PoolKey {
        let source = self.sources.entry(origin.forwarder).or_default();
        let queue = source.clients.entry(origin.client).or_default();
        let key = PoolKey { start_time: queue.finish_time.max(source.virtual_time), origin };
        queue.finish_time = key.start_time + pooled.get_weight() as u64;
        queue.weight += pooled.get_weight();
        source.start_time = source.start_time.max(self.virtual_time);
        source.weight += pooled.get_weight();
        self.weight += pooled.get_weight();
        self.operation_count += pooled.envelope.get_operations().len();
        if pooled.verified_key.is_none() {
            self.unverified.truncate(MAX_BLOCK_ENVELOPES - 1);
            self.unverified.push_front(key);
        }
        source.envelopes.insert(key, pooled);
        key
    }

    /// Returns copies of envelopes that nobody has begun to verify: none, or a number within `counts`, unless some have
    /// left the pool.
    pub(crate) fn take_unverified(
        &mut self,
        counts: RangeInclusive<usize>,
    ) -> Vec<(PoolKey, PooledEnvelope)> {
        let count = if self.unverified.len() < *counts.start() { 0 } else { *counts.end() };
        let keys = self.unverified.split_off(self.unverified.len().saturating_sub(count));
        keys.into_iter().filter_map(|key| Some((key, self.find_envelope(key)?.clone()))).collect()
    }

    /// Copies the `verified_key` of `verified` to the pooled envelope, if that still waits at `key`.
    pub(crate) fn record_verification(&mut self, key: PoolKey, verified: &PooledEnvelope) {
        if let Some(pooled) = self.find_envelope(key).filter(|pooled| pooled.hash == verified.hash) {
            pooled.verified_key = verified.verified_key;
        }
    }

    fn find_envelope(&mut self, key: PoolKey) -> Option<&mut PooledEnvelope> {
        self.sources.get_mut(&key.origin.forwarder)?.envelopes.get_mut(&key)
    }

    /// Requeues the envelope `hash` for `origin`, if it still waits at `key`.
    pub fn move_envelope(&mut self, key: PoolKey, hash: Hash, origin: Origin) {
        if self.find_envelope(key).is_some_and(|pooled| pooled.hash == hash)
            && let Some(pooled) = self.remove_envelope(key)
        {
            self.push_envelope(origin, pooled);
        }
    }

    /// Removes the envelopes that fit in one block after `included`. A block's first envelope is taken even if it
    /// exceeds `max_operations`.
    ///
    /// Envelopes whose ids are all older than `min_id_time_ms` are returned too, but count towards no limit,
    /// because the block omits them. Otherwise a backlog longer than the id window would keep blocks empty.
    pub fn take_block(
        &mut self,
        included: &[PooledEnvelope],
        max_operations: usize,
        min_id_time_ms: u64,
    ) -> Vec<PooledEnvelope> {
        let (mut taken, mut expired) = (Vec::new(), Vec::new());
        let mut operation_count: usize =
            included.iter().map(|pooled| pooled.envelope.get_operations().len()).sum();
        let mut byte_count: usize = included.iter().map(|pooled| pooled.envelope.as_bytes().len()).sum();
        while let Some((_, next)) = self.find_next_envelope() {
            let operations = next.envelope.get_operations();
            if operations.iter().all(|operation| operation.id.get_time_ms() < min_id_time_ms) {
                expired.extend(self.pop_envelope());
                continue;
            }
            operation_count += operations.len();
            byte_count += next.envelope.as_bytes().len();
            let envelope_count = included.len() + taken.len();
            let is_full = operation_count > max_operations.min(MAX_BLOCK_ENTRIES)
                || byte_count > MAX_BLOCK_BODY_BYTES
                || envelope_count == MAX_BLOCK_ENVELOPES;
            if is_full && envelope_count > 0 {
                break;
            }
            taken.extend(self.pop_envelope());
        }
        if self.weight == 0 {
            self.unverified.clear();
        }
        taken.append(&mut expired);
        taken
    }

    pub fn pop_envelope(&mut self) -> Option<PooledEnvelope> {
        let key = *self.find_next_envelope()?.0;
        let pooled = self.remove_envelope(key)?;
        let source = self.sources.get_mut(&key.origin.forwarder)?;
        (self.virtual_time, source.virtual_time) = (source.start_time, key.start_time);
        source.start_time += pooled.get_weight() as u64;
        Some(pooled)
    }

    fn find_next_envelope(&self) -> Option<(&PoolKey, &PooledEnvelope)> {
        let sources = self.sources.values().filter(|source| source.weight > 0);
        sources.min_by_key(|source| source.start_time)?.envelopes.first_key_value()
    }

    fn remove_envelope(&mut self, key: PoolKey) -> Option<PooledEnvelope> {
        let source = self.sources.get_mut(&key.origin.forwarder)?;
        let pooled = source.envelopes.remove(&key)?;
        self.weight -= pooled.get_weight();
        self.operation_count -= pooled.envelope.get_operations().len();
        source.weight -= pooled.get_weight();
        let queue = source.clients.get_mut(&key.origin.client).expect("a queued envelope has a client queue");
        queue.weight -= pooled.get_weight();
        if queue.weight == 0 {
            source.clients.remove(&key.origin.client);
        }
        Some(pooled)
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;
    use attestlog_types::{Action, MAX_ATTACHMENT_BYTES, Operation, TransferId, compute_attachment_hash};

    use super::*;

    const FIRST_CLIENT: Origin = Origin { forwarder: None, client: 1 };
    const SECOND_CLIENT: Origin = Origin { forwarder: None, client: 2 };

    fn create_envelope(cluster: &TestCluster, debit: u64, operation_count: usize) -> PooledEnvelope {
        let operation = Operation::new_transfer(TransferId::new(1, 1), debit, 0, 1);
        let envelope = cluster.sign_envelope(vec![operation; operation_count]);
        PooledEnvelope::new(envelope)
    }

    fn list_debits(block: &[PooledEnvelope]) -> Vec<u64> {
        block.iter().map(|pooled| pooled.envelope.get_operations()[0].debit).collect()
    }

    #[test]
    fn expired_envelopes_do_not_count_towards_the_block_limit() {
        let cluster = TestCluster::new(&[1], 1, 0);
        let mut pool = EnvelopePool::new(1000);
        for (debit, id_time_ms) in (0..).zip([9, 9, 10, 9, 10, 10]) {
            let operation = Operation::new_transfer(TransferId::new(id_time_ms, 1), debit, 0, 1);
            let envelope = cluster.sign_envelope(vec![operation]);
            pool.push_envelope(FIRST_CLIENT, PooledEnvelope::new(envelope));
        }
        assert_eq!(list_debits(&pool.take_block(&[], 2, 10)), [2, 4, 0, 1, 3]);
    }

    #[test]
    fn attachments_count_towards_the_capacity() {
        let cluster = TestCluster::new(&[1], 1, 0);
        let attachment = vec![0; MAX_ATTACHMENT_BYTES];
        let action = Action::ActivateEpoch { attachment_hash: compute_attachment_hash(&attachment) };
        let operation = Operation::new(TransferId::new(1, 1), action);
        let envelope =
            Envelope::sign_with_attachment(&cluster.genesis, 0, &cluster.signer_key, operation, &attachment);
        let (mut pool, pooled) =
            (EnvelopePool::new(MAX_BLOCK_ENTRIES), PooledEnvelope::new(envelope.unwrap()));
        while pool.has_capacity_for(FIRST_CLIENT) {
            pool.push_envelope(FIRST_CLIENT, pooled.clone());
        }
        assert_eq!(pool.get_operation_count() * MAX_ATTACHMENT_BYTES, MAX_BLOCK_BODY_BYTES);
    }

    #[test]
    fn included_envelopes_count_towards_the_block_limits() {
        let cluster = TestCluster::new(&[1], 1, 0);
        let mut pool = EnvelopePool::new(1000);
        for debit in 0..3 {
            pool.push_envelope(FIRST_CLIENT, create_envelope(&cluster, debit, 100));
        }
        let included = vec![create_envelope(&cluster, 9, 1); MAX_BLOCK_ENVELOPES];
        assert!(pool.take_block(&included, MAX_BLOCK_ENTRIES, 0).is_empty());
        assert!(pool.take_block(&included[..1], 100, 0).is_empty());
        assert_eq!(list_debits(&pool.take_block(&included[..1], 300, 0)), [0, 1]);
    }

    #[test]
    fn thousand_single_transfers_are_a_backlog() {
        let (pooled, mut pool) = (create_envelope(&TestCluster::new(&[1], 1, 0), 1, 1), EnvelopePool::new(0));
        let estimates = [1023, 1].map(|count| {
            (0..count).for_each(|_| _ = pool.push_envelope(FIRST_CLIENT, pooled.clone()));
            pool.estimate_backlog()
        });
        assert_eq!(estimates, [1023, 8192]);
    }

    #[test]
    fn bulk_client_cannot_starve_or_exclude_another() {
        let cluster = TestCluster::new(&[1], 1, 0);
        let mut pool = EnvelopePool::new(1000);
        for debit in 0..10 {
            assert!(pool.has_capacity_for(FIRST_CLIENT));
            pool.push_envelope(FIRST_CLIENT, create_envelope(&cluster, debit, 100));
        }
        assert!(!pool.has_capacity_for(FIRST_CLIENT) && pool.has_capacity_for(SECOND_CLIENT));
        assert_eq!(list_debits(&pool.take_block(&[], 250, 0)), [0, 1]);

        pool.push_envelope(SECOND_CLIENT, create_envelope(&cluster, 50, 1));
        pool.push_envelope(SECOND_CLIENT, create_envelope(&cluster, 51, 1));
        assert_eq!(list_debits(&pool.take_block(&[], 150, 0)), [50, 51, 2]);
        assert_eq!(list_debits(&pool.take_block(&[], 1, 0)), [3]);
        assert_eq!(pool.get_operation_count(), 600);
    }
}
