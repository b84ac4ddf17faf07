//! Selects a block's envelopes from the streams, leaving out those that a verifier would reject.
//!
//! Nobody is told about an omitted envelope. Its origin finds the same reason, and refuses it.

use std::sync::Arc;

use attestlog_ledger::Ledger;
use attestlog_types::NodeIndex;
use attestlog_types::wire::Refusal;
use foldhash::HashSet;
use rayon::ThreadPool;

use crate::admission::{find_unpermitted_groups, has_new_id, iter_new_ids};
use crate::builder::BlockRequest;
use crate::duplicate_filter::find_superseded_envelopes;
use crate::intake::{BlockSpace, verify_envelopes};
use crate::{HashedEnvelope, Replica};

/// An envelope that has space in the block, and its origin.
type Candidate = (NodeIndex, Arc<HashedEnvelope>);

/// Takes envelopes with new ids for a child of the last prepared block.
pub(crate) fn take_candidates(replica: &Replica, ledger: &Ledger, request: &BlockRequest) -> Vec<Candidate> {
    let timestamp_us = request.timestamp_us;
    let mut space = BlockSpace::new(request.max_operations.min(ledger.count_free_entries(timestamp_us)));
    // In an overload the oldest envelopes can all be expired or copies, and every block would be empty if they took its space.
    let mut hashes = HashSet::default();
    let mut is_new = |hashed: &HashedEnvelope| {
        has_new_id(ledger, timestamp_us, hashed.envelope.get_operations()) && hashes.insert(hashed.hash)
    };
    let required = request.required_envelopes.iter().cloned().map(HashedEnvelope::new);
    let required = required.filter(|hashed| is_new(hashed) && space.try_reserve(&hashed.envelope));
    let mut candidates: Vec<_> = required.map(|hashed| (replica.node, hashed)).collect();
    candidates.extend(replica.streams.take_envelopes(request.parent_hash, timestamp_us, space, is_new));
    candidates
}

/// Returns the `candidates` that the block may hold, with verified signatures.
pub(crate) fn select_envelopes(
    replica: &Replica,
    ledger: &Ledger,
    request: &BlockRequest,
    mut candidates: Vec<Candidate>,
    pool: Option<&ThreadPool>,
) -> Vec<Arc<HashedEnvelope>> {
    // The signature comes last, so that an envelope that is omitted for another reason costs none.
    let signers = ledger.get_signers();
    candidates.retain(|(_, hashed)| {
        signers.get_active_signer(hashed.envelope.get_signer()).is_some()
            && !request.quarantined_envelopes.contains(&hashed.hash)
            && find_unpermitted_groups(ledger, &hashed.envelope).is_none()
    });
    let (origins, mut included): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
    for (index, refusal) in verify_envelopes(&replica.genesis, &signers, &included, pool).into_iter().rev() {
        included.remove(index);
        if refusal == Refusal::InvalidSignature {
            replica.streams.record_forgery(origins[index]);
        }
    }
    let list_new_ids = |operations| iter_new_ids(ledger, request.timestamp_us, operations);
    for index in find_superseded_envelopes(&included, list_new_ids).into_iter().rev() {
        included.remove(index);
    }
    included
}
