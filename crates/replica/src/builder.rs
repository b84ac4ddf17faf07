//! Turns pooled envelopes into a block, leaving out those that a verifier would reject.

use std::collections::BTreeSet;

use attestlog_ledger::{Ledger, run_concurrently};
use attestlog_types::wire::Refusal;
use attestlog_types::{Block, Envelope, Hash};

use crate::admission::{has_new_id, has_unpublished_id, iter_new_ids};
use crate::duplicate_filter::{DuplicateFilter, find_superseded_envelopes};
use crate::screening::{find_invalid_envelopes, needs_verification};
use crate::{Executor, PooledEnvelope, Replica};

/// With fewer pooled operations a block has capacity for duplicates, and returning them would only add latency.
const MIN_BACKLOG_OPERATIONS: usize = 8192;
/// Bounds how long a flood of retries can delay one block.
const MAX_SELECTION_ROUNDS: usize = 8;
/// Verifying fewer signatures takes less time than waking a thread.
const MIN_CONCURRENT_SIGNATURES: usize = 32;

pub(crate) struct BlockRequest {
    pub parent_hash: Hash,
    pub timestamp_us: u64,
    pub max_operations: usize,
    pub quarantined_envelopes: Vec<Hash>,
    pub required_envelopes: Vec<Envelope>,
}

#[derive(Default)]
struct Selection {
    included: Vec<PooledEnvelope>,
    refused: Vec<(Hash, Refusal)>,
    /// Envelopes without a new id that repeat an id of an unfinalized ancestor, usually because of a carry-over.
    in_ancestors: Vec<Hash>,
    /// Envelopes whose new ids are all in an included one.
    superseded: Vec<Hash>,
}

impl Executor {
    pub(crate) fn build_block(&mut self, request: &BlockRequest) -> Option<Block> {
        let replica = &self.replica;
        let mut ledger_guard = replica.ledger.write();
        let ledger = ledger_guard.as_mut()?;
        ledger.rollback_to(request.parent_hash).ok()?;
        let (height, signers) = (ledger.get_tip().height + 1, ledger.get_signers());
        let mut selection = fill_block(replica, ledger, request, &mut self.duplicate_filter);
        drop(ledger_guard);

        // Forgeries are rare, so execution does not wait for the signatures, and is repeated if one is invalid.
        let included = &selection.included;
        let signature_count = included.iter().filter(|pooled| needs_verification(&signers, pooled)).count();
        let pool = self.thread_pool.as_deref().filter(|_| signature_count >= MIN_CONCURRENT_SIGNATURES);
        let (mut block, invalid) = run_concurrently(
            pool,
            included.iter().map(|pooled| pooled.envelope.get_operations().len()).sum(),
            || self.execute_selection(request, &selection),
            || find_invalid_envelopes(&replica.genesis, &signers, included, pool),
        );
        if !invalid.is_empty() {
            for (index, refusal) in invalid.into_iter().rev() {
                selection.refused.push((selection.included.remove(index).hash, refusal));
            }
            block = self.execute_selection(request, &selection);
        }

        let mut submissions = replica.submissions.lock();
        selection.refused.into_iter().for_each(|(hash, refusal)| submissions.refuse_envelope(&hash, refusal));
        submissions.expect_envelopes(height - 1, selection.in_ancestors);
        submissions.expect_envelopes(height, selection.superseded);
        submissions.expect_envelopes(height, selection.included.iter().map(|pooled| pooled.hash).collect());
        block
    }

    fn execute_selection(&self, request: &BlockRequest, selection: &Selection) -> Option<Block> {
        let envelopes: Vec<Envelope> =
            selection.included.iter().map(|pooled| pooled.envelope.clone()).collect();
        let mut ledger = self.replica.ledger.write();
        let built =
            ledger.as_mut()?.build_block(request.parent_hash, request.timestamp_us, &envelopes, self.path);
        built
            .inspect_err(|error| self.record_damage(error))
            .inspect_err(|error| tracing::error!(%error, "cannot build a block"))
            .ok()
    }
}

/// Takes envelopes from the pool, and more to replace those that are omitted.
fn fill_block(
    replica: &Replica,
    ledger: &Ledger,
    request: &BlockRequest,
    duplicate_filter: &mut DuplicateFilter,
) -> Selection {
    let min_id_time_ms = *replica.genesis.get_admitted_id_times(request.timestamp_us).start();
    let has_backlog = replica.submissions.lock().get_pending_operation_count() >= MIN_BACKLOG_OPERATIONS;
    let mut duplicate_filter = has_backlog.then_some(duplicate_filter);
    let published_end = replica.chain.get_head().get_end_position();
    let max_operations = request.max_operations.min(ledger.count_free_entries(request.timestamp_us));
    let mut selection = Selection::default();
    let mut required_hashes = BTreeSet::new();
    let required = request.required_envelopes.iter().cloned().map(PooledEnvelope::new);
    let required = required.filter(|pooled| required_hashes.insert(pooled.hash)).collect();
    select_envelopes(ledger, required, request, published_end, None, &mut selection);
    for _ in 0..MAX_SELECTION_ROUNDS {
        let mut candidates =
            replica.submissions.lock().take_block(&selection.included, max_operations, min_id_time_ms);
        let complete_count = selection.included.len() + candidates.len();
        candidates.retain(|pooled| !required_hashes.contains(&pooled.hash));
        select_envelopes(
            ledger,
            candidates,
            request,
            published_end,
            duplicate_filter.as_deref_mut(),
            &mut selection,
        );
        if selection.included.len() == complete_count {
            break;
        }
    }
    let list_new_ids = |operations| iter_new_ids(ledger, request.timestamp_us, operations);
    for index in find_superseded_envelopes(&selection.included, list_new_ids).into_iter().rev() {
        selection.superseded.push(selection.included.remove(index).hash);
    }
    selection
}

/// Makes every check but the signature, so that a retry costs the builder no verification.
fn select_envelopes(
    ledger: &Ledger,
    candidates: Vec<PooledEnvelope>,
    request: &BlockRequest,
    published_end: u64,
    mut duplicate_filter: Option<&mut DuplicateFilter>,
    selection: &mut Selection,
) {
    let signers = ledger.get_signers();
    let is_logged = |id| ledger.find_id(id).is_some();
    for pooled in candidates {
        let operations = pooled.envelope.get_operations();
        let has_new_id = has_new_id(ledger, request.timestamp_us, operations);
        let refusal = match signers.get_signer(pooled.envelope.get_signer()) {
            None => Refusal::UnknownSigner,
            Some(_) if !has_new_id && has_unpublished_id(ledger, published_end, operations) => {
                selection.in_ancestors.push(pooled.hash);
                continue;
            }
            Some(_) if !has_new_id => Refusal::AlreadyLogged,
            Some(signer) if signer.revoked => Refusal::RevokedSigner,
            _ if request.quarantined_envelopes.contains(&pooled.hash) => Refusal::Quarantined,
            _ => {
                match duplicate_filter.as_mut().and_then(|filter| filter.find_duplicates(&pooled, is_logged))
                {
                    Some(is_logged) => Refusal::PartlyLogged { is_logged },
                    None => {
                        selection.included.push(pooled);
                        continue;
                    }
                }
            }
        };
        selection.refused.push((pooled.hash, refusal));
    }
}

#[cfg(test)]
mod tests {
    use attestlog_ledger::{ExecutionPath, LedgerConfig};
    use attestlog_types::state::generate_accounts;
    use attestlog_types::testing::TestCluster;
    use attestlog_types::{Operation, TransferId};

    use super::*;

    #[test]
    fn envelope_enters_a_block_only_if_some_id_can_get_an_outcome() {
        let keys = TestCluster::new(&[1], 1, 10);
        let mut ledger =
            Ledger::from_accounts(keys.genesis.clone(), LedgerConfig::default(), generate_accounts(10))
                .unwrap();
        let now_ms = keys.genesis.timestamp_us / 1000 + 1_000_000;
        let [logged, new, past, future] = [now_ms, now_ms + 1, now_ms - 100_000, now_ms + 100_000]
            .map(|time_ms| Operation::new_transfer(TransferId::new(time_ms, 0), 1, 2, 5));
        let envelopes = [keys.sign_envelope(vec![logged])];
        let parent = ledger
            .build_block(ledger.get_tip_hash(), now_ms * 1000, &envelopes, ExecutionPath::Plain)
            .unwrap();
        let request = BlockRequest {
            parent_hash: parent.get_hash(),
            timestamp_us: now_ms * 1000 + 1,
            max_operations: 100,
            quarantined_envelopes: Vec::new(),
            required_envelopes: Vec::new(),
        };
        let count_verdicts = |operations: &[Operation], published_end| {
            let envelope = keys.sign_envelope(operations.to_vec());
            let pooled = PooledEnvelope::new(envelope);
            let mut selection = Selection::default();
            select_envelopes(&ledger, vec![pooled], &request, published_end, None, &mut selection);
            (selection.included.len(), selection.in_ancestors.len(), selection.refused.len())
        };
        assert_eq!(count_verdicts(&[past, logged, future, new], 1), (1, 0, 0));
        assert_eq!(count_verdicts(&[past, logged], 0), (0, 1, 0));
        for operations in [&[past][..], &[future], &[logged], &[past, logged, future]] {
            assert_eq!(count_verdicts(operations, 1), (0, 0, 1), "{operations:?}");
        }
    }
}
