//! Turns pooled envelopes into a block, leaving out those that a verifier would reject.

use attestlog_ledger::{Ledger, find_invalid_signatures};
use attestlog_types::wire::Refusal;
use attestlog_types::{Block, Envelope, Hash};

use crate::{Executor, PooledEnvelope};

pub(crate) struct BlockRequest {
    pub parent_hash: Hash,
    pub timestamp_us: u64,
    pub max_operations: usize,
    pub quarantined_envelopes: Vec<Hash>,
}

#[derive(Default)]
struct Selection {
    included: Vec<PooledEnvelope>,
    refused: Vec<(Hash, Refusal)>,
    /// Envelopes whose ids are all in unfinalized ancestors, usually because of a carry-over.
    in_ancestors: Vec<Hash>,
}

impl Executor {
    pub(crate) fn build_block(&self, request: &BlockRequest) -> Option<Block> {
        let replica = &self.replica;
        let mut ledger_guard = replica.ledger.write();
        let ledger = ledger_guard.as_mut()?;
        ledger.rollback_to(request.parent_hash).ok()?;
        let (height, signers) = (ledger.get_tip().height + 1, ledger.get_signers());
        let candidates = replica.submissions.lock().take_block(request.max_operations);
        let published_end = replica.chain.get_head().get_end_position();
        let mut selection =
            select_envelopes(ledger, candidates, &request.quarantined_envelopes, published_end);
        drop(ledger_guard);

        // Forgeries are rare, so execution does not wait for the signatures, and is repeated if one is invalid.
        let included = &selection.included;
        let get_signature = |index: usize| {
            let envelope = &included[index].envelope;
            (envelope.get_signer(), envelope.get_signed_digest(&replica.genesis))
        };
        let (mut block, forged_indexes) = self.run_concurrently(
            included.iter().map(|pooled| pooled.envelope.get_operations().len()).sum(),
            || self.execute_selection(request, &selection),
            || find_invalid_signatures(&signers, included.len(), get_signature, self.thread_pool.as_deref()),
        );
        if !forged_indexes.is_empty() {
            for index in forged_indexes.into_iter().rev() {
                selection.refused.push((selection.included.remove(index).hash, Refusal::InvalidSignature));
            }
            block = self.execute_selection(request, &selection);
        }

        let mut submissions = replica.submissions.lock();
        selection.refused.into_iter().for_each(|(hash, refusal)| submissions.refuse_envelope(&hash, refusal));
        submissions.expect_envelopes(height - 1, selection.in_ancestors);
        submissions.expect_envelopes(height, selection.included.iter().map(|pooled| pooled.hash).collect());
        block
    }

    fn execute_selection(&self, request: &BlockRequest, selection: &Selection) -> Option<Block> {
        let envelopes: Vec<Envelope> =
            selection.included.iter().map(|pooled| pooled.envelope.clone()).collect();
        let mut ledger = self.replica.ledger.write();
        let built =
            ledger.as_mut()?.build_block(request.parent_hash, request.timestamp_us, &envelopes, self.path);
        built.inspect_err(|error| tracing::error!(%error, "cannot build a block")).ok()
    }
}

/// Makes every check but the signature, so that a flood of retries costs no verification.
fn select_envelopes(
    ledger: &Ledger,
    candidates: Vec<PooledEnvelope>,
    quarantined: &[Hash],
    published_end: u64,
) -> Selection {
    let signers = ledger.get_signers();
    let mut selection = Selection::default();
    for pooled in candidates {
        let last_position = (pooled.envelope.get_operations().iter())
            .try_fold(0, |last, operation| ledger.find_id(operation.id).map(|position| position.max(last)));
        let refusal = match (signers.get_signer(pooled.envelope.get_signer()), last_position) {
            (None, _) => Refusal::UnknownSigner,
            (_, Some(position)) if position < published_end => Refusal::AlreadyLogged,
            (_, Some(_)) => {
                selection.in_ancestors.push(pooled.hash);
                continue;
            }
            (Some(signer), None) if signer.revoked => Refusal::RevokedSigner,
            _ if quarantined.contains(&pooled.hash) => Refusal::Quarantined,
            _ => {
                selection.included.push(pooled);
                continue;
            }
        };
        selection.refused.push((pooled.hash, refusal));
    }
    selection
}
