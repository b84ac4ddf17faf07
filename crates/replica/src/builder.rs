//! Executes the selected envelopes as a new block.

use std::sync::Arc;

use attestlog_ledger::run_concurrently;
use attestlog_types::wire::Refusal;
use attestlog_types::{Block, Envelope, Hash};

use crate::intake::{RecentBlock, verify_envelopes};
use crate::selection::select_envelopes;
use crate::{Executor, HashedEnvelope};

/// Verifying fewer signatures takes less time than waking a thread.
const MIN_CONCURRENT_SIGNATURES: usize = 32;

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
        let (signers, (origins, mut included)) =
            (ledger.get_signers(), select_envelopes(replica, ledger, request));
        drop(ledger_guard);

        // Forgeries are rare, so execution does not wait for the signatures, and is repeated if one is invalid.
        let signature_count = included.iter().filter(|hashed| hashed.needs_verification(&signers)).count();
        let pool = self.thread_pool.as_deref().filter(|_| signature_count >= MIN_CONCURRENT_SIGNATURES);
        let (mut block, invalid) = run_concurrently(
            pool,
            included.iter().map(|hashed| hashed.envelope.get_operations().len()).sum(),
            || self.execute_envelopes(request, &included),
            || verify_envelopes(&replica.genesis, &signers, &included, pool),
        );
        if !invalid.is_empty() {
            for (index, refusal) in invalid.into_iter().rev() {
                included.remove(index);
                if refusal == Refusal::InvalidSignature {
                    replica.intake.lock().record_forgery(origins[index]);
                }
            }
            block = self.execute_envelopes(request, &included);
        }
        let (block, hashes) = (Arc::new(block?), included.iter().map(|hashed| hashed.hash).collect());
        replica.intake.lock().record_block(RecentBlock::new(block.clone(), Some(hashes)), true);
        Some(block)
    }

    fn execute_envelopes(&self, request: &BlockRequest, included: &[Arc<HashedEnvelope>]) -> Option<Block> {
        let envelopes: Vec<Envelope> = included.iter().map(|hashed| hashed.envelope.clone()).collect();
        let mut ledger = self.replica.ledger.write();
        let built =
            ledger.as_mut()?.build_block(request.parent_hash, request.timestamp_us, &envelopes, self.path);
        built
            .inspect_err(|error| self.record_damage(error))
            .inspect_err(|error| tracing::error!(%error, "cannot build a block"))
            .ok()
    }
}
