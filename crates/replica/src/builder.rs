//! Turns pooled envelopes into a block, leaving out those that a verifier would reject.

use attestlog_ledger::{Ledger, SignerTable, verify_block_signatures};
use attestlog_types::wire::Refusal;
use attestlog_types::{Block, Envelope, Genesis, Hash, SignatureBatch};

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

        // Forgeries are rare, so the signatures are checked on the built block, exactly as verifiers check them.
        let pool = self.thread_pool.as_deref();
        let is_authentic =
            |block: &Block| verify_block_signatures(&replica.genesis, &signers, block, pool).is_ok();
        let block = self.execute_selection(request, &selection).filter(is_authentic).or_else(|| {
            selection.remove_forged_envelopes(&replica.genesis, &signers);
            self.execute_selection(request, &selection)
        });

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

impl Selection {
    fn remove_forged_envelopes(&mut self, genesis: &Genesis, signers: &SignerTable) {
        let mut batch = SignatureBatch::default();
        for PooledEnvelope { envelope, .. } in &self.included {
            let signer = signers.get_signer(envelope.get_signer()).expect("selection checked the signer");
            let (digest, signature) = envelope.get_signed_digest(genesis);
            batch.add(signer.public_key, digest, signature);
        }
        for index in batch.find_invalid().into_iter().rev() {
            self.refused.push((self.included.remove(index).hash, Refusal::InvalidSignature));
        }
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
