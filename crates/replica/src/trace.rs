//! Tells the host when a sampled envelope passes a step of the intake. The host reads the clock.

use std::sync::{Arc, OnceLock};

use attestlog_types::Block;
use attestlog_types::trace::{EnvelopeEvent, TraceId, find_trace_id};

use crate::HashedEnvelope;

/// Its methods run outside the intake's lock.
pub trait EnvelopeObserver: Send + Sync {
    fn record_envelope_event(&self, id: TraceId, event: EnvelopeEvent);

    fn record_receipt(&self, id: TraceId, block: &Block);
}

/// Does nothing until it has an observer.
#[derive(Default)]
pub struct TraceHook(OnceLock<Arc<dyn EnvelopeObserver>>);

impl TraceHook {
    /// Only the first call has an effect.
    pub fn set_observer(&self, observer: Arc<dyn EnvelopeObserver>) {
        let _ = self.0.set(observer);
    }

    pub(crate) fn report_envelopes(&self, envelopes: &[Arc<HashedEnvelope>], event: EnvelopeEvent) {
        let Some(observer) = self.0.get() else { return };
        let ids = envelopes.iter().filter_map(|hashed| find_trace_id(hashed.envelope.as_bytes()));
        ids.for_each(|id| observer.record_envelope_event(id, event));
    }

    pub(crate) fn report_receipt(&self, block: &Block, envelope_index: usize) {
        let body = block.get_body();
        let bytes = &body.as_bytes()[body.get_envelopes()[envelope_index].bytes.clone()];
        if let Some((observer, id)) = self.0.get().zip(find_trace_id(bytes)) {
            observer.record_receipt(id, block);
        }
    }
}
