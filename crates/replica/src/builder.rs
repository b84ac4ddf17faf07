//! Executes the selected envelopes as a new block.

use std::sync::Arc;

use attestlog_types::{Block, Envelope, Hash};

use crate::Executor;
use crate::selection::select_envelopes;

pub(crate) struct BlockRequest {
    pub parent_hash: Hash,
    pub timestamp_us: u64,
    pub max_operations: usize,
    pub quarantined_envelopes: Vec<Hash>,
    pub required_envelopes: Vec<Envelope>,
}

impl Executor {
    pub(crate) fn build_block(&mut self, request: &BlockRequest) -> Option<Arc<Block>> {
        let replica = &self.replica;
        let mut ledger_guard = replica.ledger.write();
        let ledger = ledger_guard.as_mut()?;
        ledger.rollback_to(request.parent_hash).ok()?;
        let included = select_envelopes(replica, ledger, request, self.thread_pool.as_deref());
        let envelopes: Vec<Envelope> = included.iter().map(|hashed| hashed.envelope.clone()).collect();
        let built = ledger.build_block(request.parent_hash, request.timestamp_us, &envelopes, self.path);
        drop(ledger_guard);
        let block = built
            .inspect_err(|error| self.record_damage(error))
            .inspect_err(|error| tracing::error!(%error, "cannot build a block"))
            .map(Arc::new)
            .ok()?;
        replica.record_built_block(block.clone(), &included);
        Some(block)
    }
}
