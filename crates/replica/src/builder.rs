//! Turns the streams' envelopes into a block, leaving out those that a verifier would reject.
//!
//! Nobody is told about an omitted envelope. Its origin finds the same reason, and refuses it.

use std::collections::HashSet;
use std::sync::Arc;

use attestlog_ledger::{Ledger, run_concurrently};
use attestlog_types::wire::Refusal;
use attestlog_types::{Block, Envelope, Hash, NodeIndex};

use crate::admission::{find_unpermitted_groups, has_new_id, iter_new_ids};
use crate::duplicate_filter::find_superseded_envelopes;
use crate::intake::{BlockSpace, RecentBlock, verify_envelopes};
use crate::{Executor, HashedEnvelope, Replica};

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

/// Returns the envelopes with their origins. It makes every check but the signature's, so that a retry costs none.
fn select_envelopes(
    replica: &Replica,
    ledger: &Ledger,
    request: &BlockRequest,
) -> (Vec<NodeIndex>, Vec<Arc<HashedEnvelope>>) {
    let mut space =
        BlockSpace::new(request.max_operations.min(ledger.count_free_entries(request.timestamp_us)));
    let mut hashes = HashSet::new();
    // In an overload the oldest envelopes can all have expired, and every block would be empty if they took its space.
    let is_current = |envelope: &Envelope| {
        ledger
            .get_admitted_times(request.timestamp_us)
            .iter_admitted_ids(envelope.get_operations())
            .any(|id| id.is_some())
    };
    let required =
        request.required_envelopes.iter().filter(|it| is_current(it)).cloned().map(HashedEnvelope::new);
    let required =
        required.filter(|hashed| hashes.insert(hashed.hash) && space.try_reserve(&hashed.envelope));
    let mut candidates: Vec<_> = required.map(|hashed| (replica.node, hashed)).collect();
    let parent = (ledger.get_tip().height, request.parent_hash);
    candidates.extend(replica.intake.lock().take_envelopes(parent, space, hashes, is_current));

    let signers = ledger.get_signers();
    candidates.retain(|(_, hashed)| {
        signers.get_signer(hashed.envelope.get_signer()).is_some_and(|signer| !signer.revoked)
            && !request.quarantined_envelopes.contains(&hashed.hash)
            && has_new_id(ledger, request.timestamp_us, hashed.envelope.get_operations())
            && find_unpermitted_groups(ledger, &hashed.envelope).is_none()
    });
    let (mut origins, mut included): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
    let list_new_ids = |operations| iter_new_ids(ledger, request.timestamp_us, operations);
    for index in find_superseded_envelopes(&included, list_new_ids).into_iter().rev() {
        origins.remove(index);
        included.remove(index);
    }
    (origins, included)
}
