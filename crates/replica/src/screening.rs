//! Keeps forged envelopes out of the pool, where one costs the block a second execution and a search for it.
//!
//! The envelopes of a party that has had a receipt since its last forgery are pooled at once. Receiving threads verify them in
//! batches while they wait, and the builder verifies the rest. Those of any other party are verified first.

use std::borrow::Borrow;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use attestlog_ledger::{SignerTable, find_invalid_signatures};
use attestlog_types::wire::Refusal;
use attestlog_types::{Genesis, NodeIndex};
use rayon::ThreadPool;

use crate::{BatchAdmission, ForwardedBatch, PooledEnvelope, Replica};

/// After a forgery has reached the builder, this many envelopes of its party must pass the screening.
const PROBATION_ENVELOPE_COUNT: u64 = 100_000;
/// What a refused envelope counts for at least, in operations.
const MIN_WASTED_OPERATIONS: usize = 16;
/// A correct client's hedges and resends are refused as logged. Each receipt excuses this many operations of them.
const CREDITS_PER_RECEIPT: usize = 2 * MIN_WASTED_OPERATIONS;
const MAX_CREDITS: usize = 32 * CREDITS_PER_RECEIPT;
/// An operation takes the builder about 100 ns, and counts eightfold because every payment waits for that thread.
const WASTED_NS_PER_OPERATION: u64 = 800;
/// The screening of one envelope, at that rate.
const SCREENING_OPERATIONS: usize = 88;
/// Fewer envelopes would leave lanes of the verification unused, and more would keep a thread for over a millisecond.
const EARLY_VERIFICATION_COUNTS: RangeInclusive<usize> = 16..=256;
/// Four times its verification. An honest standby screens too, so it forwards few.
const FORWARDED_FORGERY_COST: Duration = Duration::from_micros(240);

/// A standby, or all connections of one token from one address.
#[derive(Debug, Default)]
pub struct PartyRecord {
    /// One of its envelopes became final after its last forgery. A party without a signer's key never gets there.
    has_receipt: AtomicBool,
    probation_envelope_count: AtomicU64,
    wasted_operations: AtomicU64,
}

/// One connection of a party.
#[derive(Debug, Default)]
pub struct SubmitterRecord {
    party: Arc<PartyRecord>,
    credits: AtomicUsize,
}

impl SubmitterRecord {
    pub fn new(party: Arc<PartyRecord>) -> Self {
        Self { party, credits: AtomicUsize::new(0) }
    }

    /// Whether an envelope of this connection became final, and since then none was invalid and few were duplicates.
    pub fn is_productive(&self) -> bool {
        self.credits.load(Relaxed) > 0
    }

    pub fn needs_screening(&self) -> bool {
        !self.party.has_receipt.load(Relaxed) || self.party.probation_envelope_count.load(Relaxed) > 0
    }

    /// Returns the cost of the party's envelopes that a builder has examined in vain since the last call.
    pub fn take_wasted_time(&self) -> Duration {
        Duration::from_nanos(WASTED_NS_PER_OPERATION * self.party.wasted_operations.swap(0, Relaxed))
    }

    pub(crate) fn record_receipt(&self) {
        self.party.has_receipt.store(true, Relaxed);
        let add_credits = |credits: usize| Some(MAX_CREDITS.min(credits + CREDITS_PER_RECEIPT));
        let _ = self.credits.fetch_update(Relaxed, Relaxed, add_credits);
    }

    /// The screening of an envelope is waste only if the envelope is refused after all.
    pub(crate) fn record_refusal(&self, refusal: &Refusal, operation_count: usize) {
        if self.needs_screening() && !self.is_productive() {
            self.party.wasted_operations.fetch_add(SCREENING_OPERATIONS as u64, Relaxed);
        }
        let cost = operation_count.max(MIN_WASTED_OPERATIONS);
        let spend_credits = |credits: usize| credits.checked_sub(cost);
        match refusal {
            Refusal::AlreadyLogged if self.credits.fetch_update(Relaxed, Relaxed, spend_credits).is_ok() => {
                return;
            }
            Refusal::InvalidSignature | Refusal::InvalidAddSigner => {
                self.party.probation_envelope_count.store(PROBATION_ENVELOPE_COUNT, Relaxed);
                self.party.has_receipt.store(false, Relaxed);
            }
            Refusal::AlreadyLogged | Refusal::UnknownSigner | Refusal::RevokedSigner => {}
            _ => return,
        }
        self.credits.store(0, Relaxed);
        self.party.wasted_operations.fetch_add(cost as u64, Relaxed);
    }
}

/// Returns, in ascending order, the indexes of the `envelopes` that no block may hold, each with the reason. It passes
/// an envelope whose signer `signers` lacks, and verifies no signature twice.
pub(crate) fn find_invalid_envelopes(
    genesis: &Genesis,
    signers: &SignerTable,
    envelopes: &[impl Borrow<PooledEnvelope> + Sync],
    pool: Option<&ThreadPool>,
) -> Vec<(usize, Refusal)> {
    let get_envelope = |index: usize| &envelopes[index].borrow().envelope;
    let indexes: Vec<_> = (0..envelopes.len())
        .filter(|index| needs_verification(signers, envelopes[*index].borrow()))
        .collect();
    let get_signature = |offset: usize| {
        let envelope = get_envelope(indexes[offset]);
        (envelope.get_signer(), envelope.get_signed_digest(genesis))
    };
    let forged_offsets = find_invalid_signatures(signers, indexes.len(), get_signature, pool);
    let mut forged_indexes = forged_offsets.into_iter().map(|offset| indexes[offset]).peekable();
    let find_refusal = |index| {
        if forged_indexes.next_if_eq(&index).is_some() {
            return Some((index, Refusal::InvalidSignature));
        }
        let envelope = get_envelope(index);
        let permissions = signers.get_signer(envelope.get_signer())?.permissions;
        envelope.check_added_signers(permissions).err().map(|_| (index, Refusal::InvalidAddSigner))
    };
    (0..envelopes.len()).filter_map(find_refusal).collect()
}

pub(crate) fn needs_verification(signers: &SignerTable, pooled: &PooledEnvelope) -> bool {
    let signer = signers.get_signer(pooled.envelope.get_signer());
    signer.is_some_and(|signer| pooled.verified_key != Some(signer.public_key))
}

impl Replica {
    /// Sets the `verified_key` of the valid `envelopes`, and returns the others like `find_invalid_envelopes`. It never
    /// waits for the ledger, and leaves an unknown signer to the builder, whose table may be newer.
    fn verify_envelopes(&self, envelopes: &mut [&mut PooledEnvelope]) -> Vec<(usize, Refusal)> {
        if let Some(signers) = self.ledger.try_read().and_then(|ledger| Some(ledger.as_ref()?.get_signers()))
        {
            *self.screening_signers.lock() = signers;
        }
        let signers = self.screening_signers.lock().clone();
        let invalid = find_invalid_envelopes(&self.genesis, &signers, envelopes, None);
        for (index, pooled) in envelopes.iter_mut().enumerate() {
            let is_valid = invalid.binary_search_by_key(&index, |(index, _)| *index).is_err();
            let signer = signers.get_signer(pooled.envelope.get_signer()).filter(|_| is_valid);
            pooled.verified_key = signer.map(|signer| signer.public_key);
        }
        invalid
    }

    /// Verifies `envelopes`, which `submitter` sent, and returns the invalid ones like `find_invalid_envelopes`.
    pub fn screen_envelopes(
        &self,
        submitter: &SubmitterRecord,
        envelopes: &mut [&mut PooledEnvelope],
    ) -> Vec<(usize, Refusal)> {
        let invalid = self.verify_envelopes(envelopes);
        let valid_count = envelopes.iter().filter(|pooled| pooled.verified_key.is_some()).count();
        let count_down = |count: u64| Some(count.saturating_sub(valid_count as u64));
        let _ = submitter.party.probation_envelope_count.fetch_update(Relaxed, Relaxed, count_down);
        if !invalid.is_empty() {
            submitter.credits.store(0, Relaxed);
            submitter.party.has_receipt.store(false, Relaxed);
        }
        invalid
    }

    /// Verifies one batch of pooled envelopes, so that the builder need not. Returns false if too few wait. An invalid
    /// envelope stays in the pool, and the builder refuses it. See `journal/staged-builder.md`.
    pub fn verify_pooled_envelopes(&self) -> bool {
        let mut batch = self.submissions.lock().pool.take_unverified(EARLY_VERIFICATION_COUNTS);
        if batch.is_empty() {
            return false;
        }
        self.verify_envelopes(&mut batch.iter_mut().map(|(_, pooled)| pooled).collect::<Vec<_>>());
        let mut submissions = self.submissions.lock();
        batch.iter().for_each(|(key, verified)| submissions.pool.record_verification(*key, verified));
        true
    }

    /// Screens and pools what the sequencer `from` forwarded.
    pub fn admit_batch(&self, from: NodeIndex, mut batch: ForwardedBatch) -> BatchAdmission {
        let submitter = self.submissions.lock().get_forwarder_record(from);
        let mut invalid = Vec::new();
        if submitter.needs_screening() {
            let mut envelopes: Vec<_> = batch.envelopes.iter_mut().map(|(_, pooled)| pooled).collect();
            invalid = self.screen_envelopes(&submitter, &mut envelopes);
        }
        let forgery_cost = FORWARDED_FORGERY_COST * invalid.len() as u32;
        let remove_envelope = |(index, refusal)| (batch.envelopes.remove(index).1.hash, refusal);
        let refusals = invalid.into_iter().rev().map(remove_envelope).collect();
        let mut submissions = self.submissions.lock();
        submissions.refuse_batch(from, refusals);
        BatchAdmission {
            wasted_time: submitter.take_wasted_time() + forgery_cost,
            ..submissions.admit_batch(from, batch)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_receipt_ends_the_screening_of_all_connections_of_a_party_until_a_forgery() {
        let party = Arc::new(PartyRecord::default());
        let [first, second] = [(); 2].map(|()| SubmitterRecord::new(party.clone()));
        assert!(second.needs_screening());
        first.record_receipt();
        second.record_refusal(&Refusal::AlreadyLogged, 1);
        assert!(!second.needs_screening() && !second.is_productive());
        second.record_refusal(&Refusal::InvalidSignature, 1);
        first.record_receipt();
        assert!(first.needs_screening());
    }

    #[test]
    fn receipt_excuses_two_small_duplicates_and_no_forgery() {
        let record = SubmitterRecord::default();
        record.record_receipt();
        record.record_refusal(&Refusal::AlreadyLogged, 1);
        assert!(record.is_productive());
        record.record_refusal(&Refusal::AlreadyLogged, 1);
        assert!(!record.is_productive() && record.take_wasted_time().is_zero());

        for (refusal, operation_count) in [(Refusal::AlreadyLogged, 8192), (Refusal::InvalidSignature, 1)] {
            (0..1000).for_each(|_| record.record_receipt());
            record.record_refusal(&refusal, operation_count);
            assert!(!record.is_productive() && !record.take_wasted_time().is_zero());
        }
    }
}
