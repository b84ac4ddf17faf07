//! Keeps forged envelopes out of the pool, where one costs the block a second execution and a search for it.
//!
//! The builder verifies signatures in batches beside the execution. That suffices for submitters whose last
//! envelope reached the log. The envelopes of any other are verified on arrival, on the receiving thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use attestlog_ledger::{SignerTable, find_invalid_signatures};
use attestlog_types::wire::Refusal;
use attestlog_types::{Envelope, Genesis, NodeIndex};
use rayon::ThreadPool;

use crate::{BatchAdmission, ForwardedBatch, Replica};

/// After a forgery has reached the builder, this many envelopes of its party must pass the screening.
const PROBATION_ENVELOPE_COUNT: u64 = 100_000;
/// What a refused envelope counts for at least, in operations.
const MIN_WASTED_OPERATIONS: usize = 16;
/// A correct client's hedges and resends are refused as logged. Each receipt excuses this many operations of them.
const CREDITS_PER_RECEIPT: usize = 2 * MIN_WASTED_OPERATIONS;
const MAX_CREDITS: usize = 32 * CREDITS_PER_RECEIPT;
/// An operation takes the builder about 100 ns, and counts eightfold because every payment waits for that thread.
const WASTED_NS_PER_OPERATION: u64 = 800;
/// Four times its verification. An honest standby screens too, so it forwards few.
const FORWARDED_FORGERY_COST: Duration = Duration::from_micros(240);

/// A standby, or all connections of one token from one address.
#[derive(Debug, Default)]
pub struct PartyRecord {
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
        !self.is_productive() || self.party.probation_envelope_count.load(Relaxed) > 0
    }

    /// Returns the cost of the party's envelopes that a builder has examined in vain since the last call.
    pub fn take_wasted_time(&self) -> Duration {
        Duration::from_nanos(WASTED_NS_PER_OPERATION * self.party.wasted_operations.swap(0, Relaxed))
    }

    pub(crate) fn record_receipt(&self) {
        let add_credits = |credits: usize| Some(MAX_CREDITS.min(credits + CREDITS_PER_RECEIPT));
        let _ = self.credits.fetch_update(Relaxed, Relaxed, add_credits);
    }

    pub(crate) fn record_refusal(&self, refusal: &Refusal, operation_count: usize) {
        let cost = operation_count.max(MIN_WASTED_OPERATIONS);
        let spend_credits = |credits: usize| credits.checked_sub(cost);
        match refusal {
            Refusal::AlreadyLogged if self.credits.fetch_update(Relaxed, Relaxed, spend_credits).is_ok() => {
                return;
            }
            Refusal::InvalidSignature | Refusal::InvalidAddSigner => {
                self.party.probation_envelope_count.store(PROBATION_ENVELOPE_COUNT, Relaxed);
            }
            Refusal::AlreadyLogged | Refusal::UnknownSigner | Refusal::RevokedSigner => {}
            _ => return,
        }
        self.credits.store(0, Relaxed);
        self.party.wasted_operations.fetch_add(cost as u64, Relaxed);
    }
}

/// Returns, in ascending order, the indexes below `count` whose envelopes no block may hold, each with the reason.
/// `signers` holds the signer of every envelope.
pub(crate) fn find_invalid_envelopes<'a>(
    genesis: &Genesis,
    signers: &SignerTable,
    count: usize,
    get_envelope: impl Fn(usize) -> &'a Envelope + Sync,
    pool: Option<&ThreadPool>,
) -> Vec<(usize, Refusal)> {
    let get_signature =
        |index| (get_envelope(index).get_signer(), get_envelope(index).get_signed_digest(genesis));
    let mut forged_indexes =
        find_invalid_signatures(signers, count, get_signature, pool).into_iter().peekable();
    let find_refusal = |index| {
        if forged_indexes.next_if_eq(&index).is_some() {
            return Some((index, Refusal::InvalidSignature));
        }
        let envelope = get_envelope(index);
        let permissions = signers.get_signer(envelope.get_signer())?.permissions;
        envelope.check_added_signers(permissions).err().map(|_| (index, Refusal::InvalidAddSigner))
    };
    (0..count).filter_map(find_refusal).collect()
}

impl Replica {
    /// Verifies `envelopes`, which `submitter` sent, and returns the invalid ones like `find_invalid_envelopes`.
    /// It never waits for the ledger, and leaves an unknown signer to the builder, whose table may be newer.
    pub fn screen_envelopes(
        &self,
        submitter: &SubmitterRecord,
        envelopes: &[&Envelope],
    ) -> Vec<(usize, Refusal)> {
        if let Some(signers) = self.ledger.try_read().and_then(|ledger| Some(ledger.as_ref()?.get_signers()))
        {
            *self.screening_signers.lock() = signers;
        }
        let signers = self.screening_signers.lock().clone();
        let is_known = |index: &usize| signers.get_signer(envelopes[*index].get_signer()).is_some();
        let indexes: Vec<_> = (0..envelopes.len()).filter(is_known).collect();
        let get_envelope = |index: usize| envelopes[indexes[index]];
        let invalid = find_invalid_envelopes(&self.genesis, &signers, indexes.len(), get_envelope, None);
        let count_down = |count: u64| Some(count.saturating_sub((indexes.len() - invalid.len()) as u64));
        let _ = submitter.party.probation_envelope_count.fetch_update(Relaxed, Relaxed, count_down);
        if !invalid.is_empty() {
            submitter.credits.store(0, Relaxed);
        }
        invalid.into_iter().map(|(index, refusal)| (indexes[index], refusal)).collect()
    }

    /// Screens and pools what the sequencer `from` forwarded.
    pub fn admit_batch(&self, from: NodeIndex, mut batch: ForwardedBatch) -> BatchAdmission {
        let submitter = self.submissions.lock().get_forwarder_record(from);
        let mut invalid = Vec::new();
        if submitter.needs_screening() {
            let envelopes: Vec<_> = batch.envelopes.iter().map(|(_, pooled)| &pooled.envelope).collect();
            invalid = self.screen_envelopes(&submitter, &envelopes);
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
    fn receipt_excuses_two_small_duplicates_and_no_forgery() {
        let record = SubmitterRecord::default();
        record.record_receipt();
        record.record_refusal(&Refusal::AlreadyLogged, 1);
        assert!(!record.needs_screening());
        record.record_refusal(&Refusal::AlreadyLogged, 1);
        assert!(record.needs_screening() && record.take_wasted_time().is_zero());

        for (refusal, operation_count) in [(Refusal::AlreadyLogged, 8192), (Refusal::InvalidSignature, 1)] {
            (0..1000).for_each(|_| record.record_receipt());
            record.record_refusal(&refusal, operation_count);
            assert!(!record.is_productive() && !record.take_wasted_time().is_zero());
        }
    }
}
