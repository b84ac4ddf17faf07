//! What a standby does with the envelopes that it forwards, until each has an answer.

use std::collections::HashMap;

use attestlog_types::wire::Refusal;
use attestlog_types::{Hash, NodeIndex};

use super::{OVERLOADED, Request, Source, Submissions};
use crate::pool::{ClientId, Origin, PooledEnvelope};

/// Forwarded envelopes without an answer. Each takes about 200 bytes.
const MAX_FORWARDED_ENVELOPES: usize = 1 << 16;
/// Of encoded envelopes. Beyond it, a standby keeps only the hash, and the client sends the envelope again.
const MAX_RETAINED_BYTES: usize = 8 << 20;

pub(super) struct ForwardedRequest {
    pub source: Source,
    pub request: Request,
    recipient: NodeIndex,
    weight: usize,
    /// For the next leader, if the recipient's term ends first.
    retained: Option<PooledEnvelope>,
    /// The next `expire_forwarded` refuses it.
    is_old: bool,
}

impl ForwardedRequest {
    fn count_retained_bytes(&self) -> usize {
        self.retained.as_ref().map_or(0, |pooled| pooled.envelope.as_bytes().len())
    }
}

/// By envelope hash.
#[derive(Default)]
pub(super) struct ForwardedRequests {
    requests: HashMap<Hash, ForwardedRequest>,
    weight: usize,
    retained_bytes: usize,
}

impl ForwardedRequests {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn contains_hash(&self, hash: &Hash) -> bool {
        self.requests.contains_key(hash)
    }

    fn insert_request(&mut self, hash: Hash, mut request: ForwardedRequest) {
        request.retained.take_if(|_| self.retained_bytes >= MAX_RETAINED_BYTES);
        self.weight += request.weight;
        self.retained_bytes += request.count_retained_bytes();
        self.requests.insert(hash, request);
    }

    pub fn remove_request(&mut self, hash: &Hash) -> Option<ForwardedRequest> {
        let request = self.requests.remove(hash)?;
        self.weight -= request.weight;
        self.retained_bytes -= request.count_retained_bytes();
        Some(request)
    }
}

impl Submissions {
    pub(super) fn forward_envelope(
        &mut self,
        request: Request,
        pooled: PooledEnvelope,
    ) -> Result<(), Refusal> {
        let hash = pooled.hash;
        let is_eligible = self.can_forward && !self.forwarded.contains_hash(&hash);
        let recipient = self.forwarding_target.filter(|_| is_eligible);
        // A leader that keeps this node too far behind to forward must not escape the watch.
        self.watchlist.watch_envelope(request.client, &pooled, recipient);
        let (recipient, weight) = (recipient.ok_or(Refusal::NotSequencer)?, pooled.get_weight());
        let source = self.describe_source(Origin { forwarder: None, client: request.client }, &pooled);
        if self.forwarded.requests.len() == MAX_FORWARDED_ENVELOPES
            || !self.outbox.push_envelope(recipient, request.client, pooled.clone())
        {
            return Err(OVERLOADED);
        }
        let retained = Some(pooled);
        let forwarded = ForwardedRequest { source, request, recipient, weight, retained, is_old: false };
        self.forwarded.insert_request(hash, forwarded);
        Ok(())
    }

    /// Gives a watched envelope to a later leader. No client waits for the answer.
    pub(crate) fn forward_again(&mut self, recipient: NodeIndex, client: ClientId, pooled: PooledEnvelope) {
        self.outbox.push_envelope(recipient, client, pooled);
    }

    /// Handles what the sequencer `from` has refused. Returns whether this node's own pool has grown.
    pub(super) fn handle_refusals(&mut self, from: NodeIndex, refusals: Vec<(Hash, Refusal)>) -> bool {
        // Even a full pool has a share for each standby. A client throttles on `Overloaded`, so a leader could use a
        // false one to keep that client's envelopes from the watchlist.
        let is_overload_plausible = self.forwarded.weight >= self.pool.get_capacity() / 16;
        // Each further copy takes a new view, so a sequencer cannot make an envelope circle.
        let has_successor =
            self.connections.is_accepting() || self.forwarding_target.is_some_and(|target| target != from);
        let mut has_pool_grown = false;
        for (hash, refusal) in refusals {
            self.watchlist.record_refusal(&hash, from);
            let is_believed = is_overload_plausible || !matches!(refusal, Refusal::Overloaded { .. });
            let is_recipient = self.forwarded.requests.get(&hash).is_some_and(|it| it.recipient == from);
            let forwarded = (is_believed && is_recipient).then(|| self.forwarded.remove_request(&hash));
            let Some(ForwardedRequest { source, request, retained, .. }) = forwarded.flatten() else {
                continue;
            };
            let admission = match retained.filter(|_| has_successor && refusal == Refusal::NotSequencer) {
                Some(pooled) => self.submit_or_forward_envelope(request.client, request.request_id, pooled),
                None => Err(refusal),
            };
            match admission {
                Ok(has_grown) => has_pool_grown |= has_grown,
                Err(refusal) => {
                    source.record_refusal(&refusal);
                    self.refuse_request(request, refusal);
                }
            }
        }
        has_pool_grown
    }

    pub fn set_can_forward(&mut self, can_forward: bool) {
        self.can_forward = can_forward;
    }

    pub fn set_forwarding_target(&mut self, target: Option<NodeIndex>) {
        self.forwarding_target = target;
    }

    /// Makes clients resend what was forwarded to `peer`, whose connection has closed.
    pub fn handle_disconnect(&mut self, peer: NodeIndex) {
        self.refuse_forwarded(|forwarded| forwarded.recipient == peer);
    }

    /// Makes clients resend what was forwarded before the previous call and has no answer.
    pub fn expire_forwarded(&mut self) {
        self.refuse_forwarded(|forwarded| std::mem::replace(&mut forwarded.is_old, true));
    }

    fn refuse_forwarded(&mut self, mut is_lost: impl FnMut(&mut ForwardedRequest) -> bool) {
        let requests = self.forwarded.requests.iter_mut();
        let mut hashes: Vec<_> = requests.filter_map(|(hash, it)| is_lost(it).then_some(*hash)).collect();
        // A simulation must not depend on the order of the map.
        hashes.sort_unstable();
        for hash in hashes {
            if let Some(ForwardedRequest { source, request, .. }) = self.forwarded.remove_request(&hash) {
                source.record_refusal(&Refusal::NotSequencer);
                self.refuse_request(request, Refusal::NotSequencer);
            }
        }
    }
}
