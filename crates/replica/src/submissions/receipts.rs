//! Sends the receipts of a final block.

use std::collections::BTreeMap;

use attestlog_types::wire::{ServerMessage, encode_frame};
use attestlog_types::{Block, FinalityProof, Hash};
use parking_lot::Mutex;

use super::standby::ForwardedRequest;
use super::{PendingEnvelope, Request, Submissions, Waiter};

/// The builder and every receiving thread wait for the lock, so hashing, encoding and freeing happen outside it.
const MAX_ENVELOPES_PER_LOCK: usize = 256;

/// What this node held for an envelope that is now final.
struct Finalized(Option<PendingEnvelope>, Option<ForwardedRequest>);

impl Finalized {
    /// Credits the envelope's sources, and returns the requests that need its receipt.
    fn into_requests(self) -> impl Iterator<Item = Request> {
        let Self(pending, forwarded) = self;
        let sources = pending.iter().map(|it| &it.source).chain(forwarded.iter().map(|it| &it.source));
        sources.flat_map(|source| &source.record).for_each(|record| record.record_receipt());
        let pooled =
            pending.into_iter().flat_map(|pending| pending.waiters).filter_map(|waiter| match waiter {
                Waiter::Client(request) => Some(request),
                Waiter::Forwarder(_) => None,
            });
        pooled.chain(forwarded.map(|forwarded| forwarded.request))
    }
}

impl Submissions {
    fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.forwarded.is_empty() && self.watchlist.is_empty()
    }

    fn remove_final_envelopes(&mut self, hashes: &[Hash]) -> Vec<Finalized> {
        let remove_envelope = |hash| {
            self.watchlist.remove_envelope(hash);
            Finalized(self.pending.remove(hash), self.forwarded.remove_request(hash))
        };
        hashes.iter().map(remove_envelope).collect()
    }
}

/// Sends the receipts for the final `block`, whichever sequencer built it. Each client gets one write.
pub(crate) fn send_receipts(
    submissions: &Mutex<Submissions>,
    block: &Block,
    prove_finality: impl Fn() -> FinalityProof,
) {
    let (body, mut finality_frame, mut frames_by_client) = (block.get_body(), None, BTreeMap::new());
    for spans in body.get_envelopes().chunks(MAX_ENVELOPES_PER_LOCK) {
        if submissions.lock().is_idle() {
            break;
        }
        let hashes: Vec<_> = spans.iter().map(|span| body.compute_envelope_hash(span)).collect();
        let finalized = submissions.lock().remove_final_envelopes(&hashes);
        for (span, finalized) in spans.iter().zip(finalized) {
            for Request { client, request_id } in finalized.into_requests() {
                let encode_finality = || encode_frame(&ServerMessage::Finality(Box::new(prove_finality())));
                let frames = frames_by_client
                    .entry(client)
                    .or_insert_with(|| vec![finality_frame.get_or_insert_with(encode_finality).clone()]);
                frames.push(encode_frame(&ServerMessage::Receipt {
                    request_id,
                    first_index: span.operations.start as u32,
                    results: block.get_results()[span.operations.clone()].to_vec(),
                    effects: block.get_effect_range(span.operations.clone()).to_vec(),
                    proof: block.get_entry_tree().prove_range(span.operations.clone()),
                }));
            }
        }
    }
    for (client, frames) in frames_by_client {
        let sink = submissions.lock().connections.get_sink(client);
        if let Some(sink) = sink {
            sink.send_frames(frames);
        }
    }
    submissions.lock().refuse_abandoned(block.get_height());
}
