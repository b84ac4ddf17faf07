//! Selects a block's envelopes from the streams, leaving out those that a verifier would reject.
//!
//! Nobody is told about an omitted envelope. Its origin finds the same reason, and refuses it.

use std::collections::HashSet;
use std::sync::Arc;

use attestlog_ledger::Ledger;
use attestlog_types::{Envelope, NodeIndex};

use crate::admission::{find_unpermitted_groups, has_new_id, iter_new_ids};
use crate::builder::BlockRequest;
use crate::duplicate_filter::find_superseded_envelopes;
use crate::intake::BlockSpace;
use crate::{HashedEnvelope, Replica};

/// Returns the envelopes with their origins. It makes every check but the signature's, so that a retry costs none.
pub(crate) fn select_envelopes(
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
