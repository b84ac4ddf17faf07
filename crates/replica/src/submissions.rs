//! A sequencer's side of the client protocol: admission, and one answer for every submitted envelope.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_types::wire::{Refusal, ServerMessage, encode_frame};
use attestlog_types::{Block, FinalityProof, Hash};
use bytes::Bytes;

use crate::pool::{ClientId, EnvelopePool, PooledEnvelope};

const OVERLOAD_RETRY_MS: u32 = 50;
const REPORT_STEP_OPERATIONS: usize = 2048;
/// Bounds the memory of a client that sends one envelope again and again.
const MAX_WAITERS_PER_ENVELOPE: usize = 8;

/// The sending half of a client connection. It must not block.
pub trait ClientSink: Send + Sync {
    fn send_frame(&self, frame: Bytes);
}

struct Client {
    sink: Arc<dyn ClientSink>,
    /// The height of the last `ServerMessage::Finality` sent.
    proven_height: u64,
}

#[derive(Clone, Copy)]
struct Waiter {
    client: ClientId,
    request_id: u64,
}

pub struct Submissions {
    is_accepting: bool,
    pool: EnvelopePool,
    clients: BTreeMap<ClientId, Client>,
    next_client_id: ClientId,
    /// By envelope hash: everything that is pooled, or in a block that is not final.
    waiters: BTreeMap<Hash, Vec<Waiter>>,
    /// The envelopes that should be final once the log reaches each height.
    expected_by_height: BTreeMap<u64, Vec<Hash>>,
}

impl Submissions {
    pub fn new(pool_capacity: usize) -> Self {
        Self {
            is_accepting: false,
            pool: EnvelopePool::new(pool_capacity),
            clients: BTreeMap::new(),
            next_client_id: 0,
            waiters: BTreeMap::new(),
            expected_by_height: BTreeMap::new(),
        }
    }

    pub fn add_client(&mut self, sink: Arc<dyn ClientSink>) -> ClientId {
        sink.send_frame(encode_frame(&ServerMessage::Accepting(self.is_accepting)));
        self.next_client_id += 1;
        self.clients.insert(self.next_client_id, Client { sink, proven_height: 0 });
        self.next_client_id
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.clients.remove(&client);
    }

    pub fn get_pending_operation_count(&self) -> usize {
        self.pool.get_operation_count()
    }

    /// Pools an envelope, whose signature is verified when a block is built. Returns whether the core should
    /// be told the pool's size: it was empty, or has passed a multiple of `REPORT_STEP_OPERATIONS`.
    pub fn submit_envelope(
        &mut self,
        client: ClientId,
        request_id: u64,
        pooled: PooledEnvelope,
    ) -> Result<bool, Refusal> {
        let overloaded = Refusal::Overloaded { retry_after_ms: OVERLOAD_RETRY_MS };
        let waiter = Waiter { client, request_id };
        if let Some(waiters) = self.waiters.get_mut(&pooled.hash) {
            waiters.retain(|waiter| self.clients.contains_key(&waiter.client));
            if waiters.len() == MAX_WAITERS_PER_ENVELOPE {
                return Err(overloaded);
            }
            waiters.push(waiter);
            return Ok(false);
        }
        if !self.is_accepting {
            return Err(Refusal::NotSequencer);
        }
        if !self.pool.has_room_for(client) {
            return Err(overloaded);
        }
        let count_steps = |pool: &EnvelopePool| pool.get_operation_count().div_ceil(REPORT_STEP_OPERATIONS);
        let previous_steps = count_steps(&self.pool);
        self.waiters.insert(pooled.hash, vec![waiter]);
        self.pool.push_envelope(client, pooled);
        Ok(count_steps(&self.pool) > previous_steps)
    }

    /// Tells every client about a change. A sequencer that stops accepting refuses what is still pooled.
    pub fn set_accepting(&mut self, is_accepting: bool) {
        if self.is_accepting == is_accepting {
            return;
        }
        self.is_accepting = is_accepting;
        let frame = encode_frame(&ServerMessage::Accepting(is_accepting));
        self.clients.values().for_each(|client| client.sink.send_frame(frame.clone()));
        while !is_accepting && let Some(pooled) = self.pool.pop_envelope() {
            self.refuse_envelope(&pooled.hash, Refusal::NotSequencer);
        }
    }

    /// Each returned envelope must be passed to `refuse_envelope` or `expect_envelopes`.
    pub(crate) fn take_block(&mut self, max_operations: usize, min_id_time_ms: u64) -> Vec<PooledEnvelope> {
        self.pool.take_block(max_operations, min_id_time_ms)
    }

    pub(crate) fn refuse_envelope(&mut self, hash: &Hash, refusal: Refusal) {
        for Waiter { client, request_id } in self.waiters.remove(hash).unwrap_or_default() {
            if let Some(client) = self.clients.get(&client) {
                client.sink.send_frame(encode_frame(&ServerMessage::Refused {
                    request_id,
                    refusal: refusal.clone(),
                }));
            }
        }
    }

    pub(crate) fn expect_envelopes(&mut self, height: u64, hashes: Vec<Hash>) {
        self.expected_by_height.entry(height).or_default().extend(hashes);
    }

    /// Sends the receipts for the final `block`, whichever sequencer built it.
    pub fn send_receipts(&mut self, block: &Block, prove_finality: impl Fn() -> FinalityProof) {
        let height = block.get_height();
        let mut finality_frame = None;
        for span in block.get_body().get_envelopes() {
            if self.waiters.is_empty() {
                break;
            }
            let waiters = self.waiters.remove(&block.get_body().compute_envelope_hash(span));
            for Waiter { client, request_id } in waiters.unwrap_or_default() {
                let Some(client) = self.clients.get_mut(&client) else { continue };
                if std::mem::replace(&mut client.proven_height, height) != height {
                    let encode_finality =
                        || encode_frame(&ServerMessage::Finality(Box::new(prove_finality())));
                    client.sink.send_frame(finality_frame.get_or_insert_with(encode_finality).clone());
                }
                client.sink.send_frame(encode_frame(&ServerMessage::Receipt {
                    request_id,
                    first_index: span.operations.start as u32,
                    results: block.get_results()[span.operations.clone()].to_vec(),
                    proof: block.get_entry_tree().prove_range(span.operations.clone()),
                }));
            }
        }
        self.refuse_abandoned(height);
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
