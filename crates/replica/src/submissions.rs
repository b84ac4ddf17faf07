//! A sequencer's side of the client protocol: admission, forwarding, and one answer for every submitted envelope.

mod connections;
mod receipts;
mod standby;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use attestlog_types::wire::{Refusal, ServerMessage, encode_frame};
use attestlog_types::{Hash, NodeIndex};

use crate::SubmitterRecord;
use crate::forwarding::{ForwardedBatch, Outbox};
use crate::overdue::Watchlist;
use crate::pool::{ClientId, EnvelopePool, Origin, PoolKey, PooledEnvelope};
pub use connections::ClientSink;
use connections::Connections;
pub(crate) use receipts::send_receipts;
use standby::ForwardedRequests;

const OVERLOADED: Refusal = Refusal::Overloaded { retry_after_ms: 50 };
const REPORT_STEP_OPERATIONS: usize = 2048;
/// Bounds the memory of a client that sends one envelope again and again.
const MAX_WAITERS_PER_ENVELOPE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Request {
    client: ClientId,
    request_id: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Waiter {
    Client(Request),
    /// A standby that forwarded the envelope. It needs a refusal, but no receipt.
    Forwarder(NodeIndex),
}

/// Who first submitted an envelope. It outlives the connection, so that disconnecting hides nothing.
struct Source {
    record: Option<Arc<SubmitterRecord>>,
    operation_count: usize,
}

impl Source {
    fn record_refusal(&self, refusal: &Refusal) {
        self.record.iter().for_each(|record| record.record_refusal(refusal, self.operation_count));
    }
}

struct PendingEnvelope {
    source: Source,
    waiters: Vec<Waiter>,
    /// Set if a standby chose the envelope's queue, and no client has sent it directly since.
    forwarded_key: Option<PoolKey>,
}

/// What `Submissions::admit_batch` did.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BatchAdmission {
    /// Like the result of `Submissions::submit_envelope`.
    pub has_pool_grown: bool,
    pub overloaded_count: u64,
    /// See `SubmitterRecord::take_wasted_time`.
    pub wasted_time: Duration,
}

pub struct Submissions {
    /// This node is close enough to the head to send timely receipts.
    can_forward: bool,
    /// Another sequencer that is believed to accept.
    forwarding_target: Option<NodeIndex>,
    pub(crate) pool: EnvelopePool,
    connections: Connections,
    /// By envelope hash: everything that is pooled, or in a block that is not final.
    pending: HashMap<Hash, PendingEnvelope>,
    /// The envelopes that should be final once the log reaches each height.
    expected_by_height: BTreeMap<u64, Vec<Hash>>,
    /// Separate from `pending`, so that an envelope that another sequencer dropped can still be pooled here.
    forwarded: ForwardedRequests,
    pub(crate) watchlist: Watchlist,
    forwarder_records: BTreeMap<NodeIndex, Arc<SubmitterRecord>>,
    outbox: Outbox,
}

impl Submissions {
    pub fn new(pool_capacity: usize) -> Self {
        Self {
            can_forward: false,
            forwarding_target: None,
            pool: EnvelopePool::new(pool_capacity),
            connections: Connections::default(),
            pending: HashMap::new(),
            expected_by_height: BTreeMap::new(),
            forwarded: ForwardedRequests::default(),
            watchlist: Watchlist::default(),
            forwarder_records: BTreeMap::new(),
            outbox: Outbox::default(),
        }
    }

    pub fn add_client(&mut self, sink: Arc<dyn ClientSink>) -> ClientId {
        self.connections.add_client(sink)
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.connections.remove_client(client);
    }

    pub fn get_client_count(&self) -> usize {
        self.connections.get_count()
    }

    pub fn get_pending_operation_count(&self) -> usize {
        self.pool.get_operation_count()
    }

    /// What the core gets as its pending operations. A full pool of single transfers would hardly count as a backlog.
    pub fn estimate_backlog(&self) -> usize {
        self.pool.estimate_backlog()
    }

    /// Pools an envelope, whose signature need not be verified yet. Returns whether the core should be
    /// told the pool's size: it was empty, or has passed a multiple of `REPORT_STEP_OPERATIONS`.
    pub fn submit_envelope(
        &mut self,
        client: ClientId,
        request_id: u64,
        pooled: PooledEnvelope,
    ) -> Result<bool, Refusal> {
        self.connections.record_direct_envelope(client);
        self.pool_request(Request { client, request_id }, pooled)
    }

    /// Like `submit_envelope`, but a standby forwards the envelope to the accepting sequencer.
    pub fn submit_or_forward_envelope(
        &mut self,
        client: ClientId,
        request_id: u64,
        pooled: PooledEnvelope,
    ) -> Result<bool, Refusal> {
        let request = Request { client, request_id };
        if self.connections.is_accepting() || self.pending.contains_key(&pooled.hash) {
            return self.pool_request(request, pooled);
        }
        self.forward_envelope(request, pooled).map(|()| false)
    }

    /// Returns whether a submission of `client` would add the envelope `hash` to the pool or to a batch. Any other is
    /// refused or joins an earlier copy, and needs no screening.
    pub fn would_add_envelope(&self, client: ClientId, hash: &Hash, may_forward: bool) -> bool {
        let is_admissible = match self.connections.is_accepting() {
            true => self.pool.has_capacity_for(Origin { forwarder: None, client }),
            false => may_forward && !self.forwarded.contains_hash(hash),
        };
        is_admissible && !self.pending.contains_key(hash)
    }

    fn pool_request(&mut self, request: Request, pooled: PooledEnvelope) -> Result<bool, Refusal> {
        self.pool_envelope(
            Origin { forwarder: None, client: request.client },
            Waiter::Client(request),
            pooled,
        )
    }

    fn pool_envelope(
        &mut self,
        origin: Origin,
        waiter: Waiter,
        pooled: PooledEnvelope,
    ) -> Result<bool, Refusal> {
        let hash = pooled.hash;
        if let Some(PendingEnvelope { waiters, forwarded_key, .. }) = self.pending.get_mut(&hash) {
            // A faulty standby could otherwise censor an envelope by queueing it behind its own.
            if let Some(key) = forwarded_key.filter(|_| origin.forwarder.is_none()) {
                if !self.pool.has_capacity_for(origin) {
                    return Err(OVERLOADED);
                }
                self.pool.move_envelope(key, hash, origin);
                *forwarded_key = None;
            }
            // A client sends an unanswered envelope again in each term, which is no overload.
            waiters.retain(|other| match other {
                _ if *other == waiter => false,
                Waiter::Client(request) => self.connections.has_client(request.client),
                Waiter::Forwarder(_) => true,
            });
            if waiters.len() == MAX_WAITERS_PER_ENVELOPE {
                return Err(OVERLOADED);
            }
            waiters.push(waiter);
            return Ok(false);
        }
        if !self.connections.is_accepting() {
            return Err(Refusal::NotSequencer);
        }
        if !self.pool.has_capacity_for(origin) {
            return Err(OVERLOADED);
        }
        let count_steps = |pool: &EnvelopePool| pool.estimate_backlog().div_ceil(REPORT_STEP_OPERATIONS);
        let previous_steps = count_steps(&self.pool);
        let source = self.describe_source(origin, &pooled);
        let key = self.pool.push_envelope(origin, pooled);
        let forwarded_key = origin.forwarder.map(|_| key);
        self.pending.insert(hash, PendingEnvelope { source, waiters: vec![waiter], forwarded_key });
        Ok(count_steps(&self.pool) > previous_steps)
    }

    fn describe_source(&mut self, origin: Origin, pooled: &PooledEnvelope) -> Source {
        let record = match origin.forwarder {
            Some(forwarder) => Some(self.get_forwarder_record(forwarder)),
            None => self.connections.get_record(origin.client),
        };
        Source { record, operation_count: pooled.envelope.get_operations().len() }
    }

    pub(crate) fn get_forwarder_record(&mut self, forwarder: NodeIndex) -> Arc<SubmitterRecord> {
        self.forwarder_records.entry(forwarder).or_default().clone()
    }

    /// Answers envelopes that the sequencer `from` forwarded and that are not pooled.
    pub(crate) fn refuse_batch(&mut self, from: NodeIndex, refusals: Vec<(Hash, Refusal)>) {
        refusals.into_iter().for_each(|(hash, refusal)| self.outbox.push_refusal(from, hash, refusal));
    }

    /// Pools the envelopes that the sequencer `from` forwarded, and handles its refusals. No envelope takes a second hop.
    pub fn admit_batch(&mut self, from: NodeIndex, batch: ForwardedBatch) -> BatchAdmission {
        let mut admission = BatchAdmission::default();
        for (client, pooled) in batch.envelopes {
            let (hash, origin) = (pooled.hash, Origin { forwarder: Some(from), client });
            match self.pool_envelope(origin, Waiter::Forwarder(from), pooled) {
                Ok(has_pool_grown) => admission.has_pool_grown |= has_pool_grown,
                Err(refusal) => {
                    admission.overloaded_count += u64::from(refusal == OVERLOADED);
                    self.outbox.push_refusal(from, hash, refusal);
                }
            }
        }
        admission.has_pool_grown |= self.handle_refusals(from, batch.refusals);
        admission
    }

    /// Takes the batches that wait for other sequencers, which may be none while an announcement is in progress. Only
    /// one task may poll, and it pauses after each result.
    pub fn poll_batches(&mut self, context: &Context) -> Poll<BTreeMap<NodeIndex, ForwardedBatch>> {
        match (self.connections.announce_next_step(), self.outbox.poll_batches(context)) {
            (true, Poll::Pending) => Poll::Ready(BTreeMap::new()),
            (_, batches) => batches,
        }
    }

    /// Tells every client about a change. A sequencer that stops accepting refuses what is still pooled.
    pub fn set_accepting(&mut self, is_accepting: bool) {
        self.change_accepting(is_accepting, false);
    }

    /// Like `set_accepting`. If the change `is_scheduled`, the clients that forward are told gradually.
    pub fn change_accepting(&mut self, is_accepting: bool, is_scheduled: bool) {
        self.connections.set_accepting(is_accepting, is_scheduled);
        self.outbox.wake_consumer();
        while !is_accepting && let Some(pooled) = self.pool.pop_envelope() {
            self.refuse_envelope(&pooled.hash, Refusal::NotSequencer);
        }
    }

    /// Tells every client about a change. What is already forwarded still gets its answer.
    pub fn set_forwarding_offer(&mut self, offers_forwarding: bool) {
        self.connections.set_forwarding_offer(offers_forwarding);
    }

    /// Each returned envelope must be passed to `refuse_envelope` or `expect_envelopes`.
    pub(crate) fn take_block(
        &mut self,
        included: &[PooledEnvelope],
        max_operations: usize,
        min_id_time_ms: u64,
    ) -> Vec<PooledEnvelope> {
        self.pool.take_block(included, max_operations, min_id_time_ms)
    }

    pub(crate) fn refuse_envelope(&mut self, hash: &Hash, refusal: Refusal) {
        let Some(PendingEnvelope { source, waiters, .. }) = self.pending.remove(hash) else { return };
        source.record_refusal(&refusal);
        for waiter in waiters {
            match waiter {
                Waiter::Client(request) => self.refuse_request(request, refusal.clone()),
                Waiter::Forwarder(peer) => self.outbox.push_refusal(peer, *hash, refusal.clone()),
            }
        }
    }

    fn refuse_request(&mut self, Request { client, request_id }: Request, refusal: Refusal) {
        self.connections
            .send_frames(client, vec![encode_frame(&ServerMessage::Refused { request_id, refusal })]);
    }

    pub(crate) fn expect_envelopes(&mut self, height: u64, hashes: Vec<Hash>) {
        self.expected_by_height.entry(height).or_default().extend(hashes);
    }

    /// Makes clients resend the envelopes that were expected by `final_height` and had no receipt.
    pub fn refuse_abandoned(&mut self, final_height: u64) {
        while let Some(entry) =
            self.expected_by_height.first_entry().filter(|entry| *entry.key() <= final_height)
        {
            for hash in entry.remove() {
                self.refuse_envelope(&hash, Refusal::NotSequencer);
            }
        }
    }
}

#[cfg(test)]
mod tests;
