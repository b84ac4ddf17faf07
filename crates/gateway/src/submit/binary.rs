//! The submissions of the client packages. One proof covers all entries of a block, where JSON repeats the
//! certificate for each.

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use attestlog_api::access::{RelayAccess, SigningAccess};
use attestlog_api::extract::{QueryParameters, RequestBody};
use attestlog_api::json::UNDISCLOSED_ENTRY_DETAIL;
use attestlog_api::scheduling::Party;
use attestlog_api::{Problem, create_submitted_reply};
use attestlog_client::{LookupResult, Outcome, Reader, Receipt, UnknownReason, find_first_position};
use attestlog_types::wire::{MAX_REPLY_BYTES, RelayedAnswer, encode_frame};
use attestlog_types::{BlockReceipt, Envelope, Operation};
use axum::extract::State;
use axum::response::Response;
use futures_util::stream::{self, StreamExt};
use serde::Deserialize;
use tokio::time::timeout_at;
use utoipa::IntoParams;

use super::{PROOF_TIMEOUT, RequestOutcomes, SharedState, SubmitState, check_encoded_currencies};
use crate::proofs::{iter_proven_operations, merge_receipts, prove_absence};
use crate::request::{CompatiblePackage, NamespaceHeader, can_disclose, decode_operations};

const MAX_CONCURRENT_READS: usize = 32;
/// Leaves room for the statements about absent ids.
const MAX_RECEIPT_BYTES: usize = MAX_REPLY_BYTES / 2;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BinaryParameters {
    /// Whether a new account may have a currency outside ISO 4217.
    #[serde(default)]
    allow_currency: bool,
}

/// Signs and submits operations. The body lists each with the text of its idempotency key, if it has one.
/// For the client packages.
#[utoipa::path(post, path = "/v1/submit/operations", params(BinaryParameters),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, description = "The canonical `RelayedAnswer`", content_type = "application/octet-stream")))]
pub(super) async fn submit_binary_operations(
    SigningAccess(grant): SigningAccess,
    _: CompatiblePackage,
    State(SubmitState(state)): State<SubmitState>,
    QueryParameters(parameters): QueryParameters<BinaryParameters>,
    body: RequestBody,
) -> Result<Response, Problem> {
    let (party, parser_grant) = (grant.origin, grant.clone());
    let operations = body.parse_bytes(move |bytes| decode_operations(&parser_grant, &bytes)).await?;
    check_encoded_currencies(&operations, parameters.allow_currency)?;
    let (submitter, is_old) = (state.submitter.without_key_resolution(), state.is_old_retry(&operations));
    super::run_request(party, is_old, async move {
        let submission = state.submit_or_look_up(party, submitter, is_old, operations.clone());
        state.prove_submission(party, &operations, |logged| can_disclose(&grant, logged), submission).await
    })
    .await
}

/// Relays an envelope that the caller signed, which is the body. For the client packages.
#[utoipa::path(post, path = "/v1/submit/envelope", params(BinaryParameters),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, description = "The canonical `RelayedAnswer`", content_type = "application/octet-stream")))]
pub(super) async fn submit_binary_envelope(
    RelayAccess(grant): RelayAccess,
    _: CompatiblePackage,
    namespace: NamespaceHeader,
    State(SubmitState(state)): State<SubmitState>,
    QueryParameters(parameters): QueryParameters<BinaryParameters>,
    body: RequestBody,
) -> Result<Response, Problem> {
    let decode = |bytes| {
        Envelope::decode_without_key_checks(bytes).map_err(|error| Problem::unprocessable(error.to_string()))
    };
    let envelope = body.parse_bytes(decode).await?;
    check_encoded_currencies(envelope.get_operations(), parameters.allow_currency)?;
    namespace.check_operations(&grant, envelope.get_operations())?;
    let submission =
        state.relay_envelope(grant.origin, state.submitter.without_key_resolution(), envelope.clone());
    state.prove_submission(grant.origin, envelope.get_operations(), |_| true, submission).await
}

impl SharedState {
    async fn prove_submission(
        &self,
        party: Party,
        operations: &[Operation],
        can_disclose: impl Fn(&Operation) -> bool,
        submission: impl Future<Output = Result<RequestOutcomes, Problem>>,
    ) -> Result<Response, Problem> {
        // The caller sees an outcome whose proof misses `deadline` as pending, and asks again.
        let (start_time, deadline) = (Instant::now(), self.compute_deadline() + PROOF_TIMEOUT);
        let RequestOutcomes { mut outcomes, in_flight } = submission.await?;
        self.metrics.record_submission(&outcomes, start_time);
        let reader = self.submitter.get_reader().with_min_height(0);
        timeout_at(deadline, restore_member_receipts(&reader, operations, &mut outcomes)).await.ok();
        let (mut reply, mut absent_ids) = (RelayedAnswer::default(), Vec::new());
        let first_time_ms = *reader.get_genesis().get_admitted_id_times(reader.get_time_us()).start();
        for (operation, outcome) in operations.iter().zip(&outcomes) {
            match outcome {
                // No verifier states the absence of an id that can still enter the log.
                Outcome::GroupConflict(None) if operation.id.get_time_ms() >= first_time_ms => {}
                Outcome::Expired | Outcome::GroupConflict(None) => absent_ids.push(operation.id),
                Outcome::Unknown(UnknownReason::BeforeGenesis) => absent_ids.push(operation.id),
                Outcome::Unknown(UnknownReason::HistoryPruned) => reply.answer.pruned.push(operation.id),
                Outcome::Pending(cause) if reply.detail.is_empty() => reply.detail = cause.to_string(),
                _ => {}
            }
        }
        let groups = split_groups(operations, &outcomes);
        let first_attempts = read_first_attempts(&reader, &groups, deadline).await;
        let mut receipts = Vec::new();
        for (index, members) in operations.split_inclusive(|operation| !operation.linked).enumerate() {
            let (group, first_attempt) = (groups[index], first_attempts.get(&index));
            let group_receipts = group
                .iter()
                .filter_map(Outcome::get_receipt)
                .chain(first_attempt.into_iter().flatten().flatten());
            // The end of a committed group needs no proof of the member before it.
            if group.iter().all(|outcome| matches!(outcome, Outcome::Committed(_)))
                || group_receipts.clone().flat_map(iter_proven_operations).all(&can_disclose)
            {
                receipts.extend(group_receipts);
                if let Some(None) = first_attempt {
                    reply.answer.pruned.extend(members.last().map(|member| member.id));
                }
            } else {
                reply.answer.unavailable.extend(members.iter().map(|member| member.id));
                reply.detail = UNDISCLOSED_ENTRY_DETAIL.into();
            }
        }
        // An expired member of an undisclosed group would invite new ids.
        let undisclosed_ids = HashSet::<_>::from_iter(&reply.answer.unavailable);
        absent_ids.retain(|id| !undisclosed_ids.contains(id));
        reply.answer.receipts = merge_receipts(receipts.into_iter(), can_disclose);
        if truncate_receipts(&mut reply.answer.receipts, MAX_RECEIPT_BYTES) {
            reply.detail =
                "the proofs exceed the size of a reply; repeat the operations that are pending".into();
        }
        reply.expiry_proof =
            timeout_at(deadline, prove_absence(&reader, &absent_ids)).await.unwrap_or_default();
        Ok(create_submitted_reply(party, in_flight, encode_frame(&reply)))
    }
}

/// Keeps those of `receipts` that begin within `max_bytes`. Returns whether there were more.
fn truncate_receipts(receipts: &mut Vec<BlockReceipt>, max_bytes: usize) -> bool {
    let (receipt_count, mut byte_count) = (receipts.len(), 0);
    receipts.retain(|receipt| {
        let is_kept = byte_count < max_bytes;
        byte_count += borsh::object_length(receipt).expect("a receipt can be encoded");
        is_kept
    });
    receipts.len() < receipt_count
}

/// One unknown member makes a whole group unknown, but the caller derives that from a proof for each member.
async fn restore_member_receipts(reader: &Reader, operations: &[Operation], outcomes: &mut [Outcome]) {
    let is_member = |index: usize| operations[index.saturating_sub(1)].linked || operations[index].linked;
    let is_unknown_member =
        |&index: &usize| matches!(outcomes[index], Outcome::Unknown(_)) && is_member(index);
    let indexes = Vec::from_iter((0..outcomes.len()).filter(is_unknown_member));
    if indexes.is_empty() {
        return;
    }
    let ids = Vec::from_iter(indexes.iter().map(|&index| operations[index].id));
    let results = Box::pin(reader.lookup_ids(&ids)).await.unwrap_or_default();
    for (index, result) in indexes.into_iter().zip(results) {
        if let LookupResult::Found(receipt) = result {
            outcomes[index] = Outcome::from_receipt(&operations[index], receipt);
        }
    }
}

fn split_groups<'a>(operations: &[Operation], mut outcomes: &'a [Outcome]) -> Vec<&'a [Outcome]> {
    let groups = operations.split_inclusive(|operation| !operation.linked);
    groups.filter_map(|group| outcomes.split_off(..group.len())).collect()
}

/// Returns, by index in `groups`, the entries of the group that first used its key, with no more members than the
/// retry, or `None` if they are pruned. Without them the caller asks again.
async fn read_first_attempts(
    reader: &Reader,
    groups: &[&[Outcome]],
    deadline: tokio::time::Instant,
) -> HashMap<usize, Option<Vec<Receipt>>> {
    let mut reads = Vec::new();
    for (index, group) in groups.iter().enumerate() {
        reads.extend(find_first_position(group).map(|position| async move {
            // One more entry, which is the successor of the last member if the first attempt was longer.
            let entries = timeout_at(deadline, reader.read_entries(position, group.len() + 1)).await;
            let entries = entries.ok().and_then(Result::ok).unwrap_or(Some(Vec::new()));
            let list_members = |entries: Vec<Receipt>| {
                let members =
                    std::iter::successors(entries.into_iter().next(), Receipt::get_linked_successor);
                members.take(group.len()).collect()
            };
            (index, entries.map(list_members))
        }));
    }
    stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS).collect().await
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block};
    use attestlog_types::{FinalityProof, TransferId};

    use super::*;

    #[test]
    fn receipts_beyond_the_limit_are_omitted_and_one_always_remains() {
        let cluster = TestCluster::new(&[1], 1, 2);
        let envelope = cluster.sign_envelope(vec![Operation::new_transfer(TransferId::new(1, 0), 1, 2, 5)]);
        let block =
            build_unexecuted_block(cluster.genesis.get_header(), GENESIS_TIMESTAMP_US + 1, &[envelope]);
        let receipt = BlockReceipt::new(&block, vec![0], FinalityProof::new_genesis(&cluster.genesis));
        let length = encode_frame(&receipt).len();
        for (max_bytes, expected) in [(1, (true, 1)), (2 * length, (true, 2)), (3 * length, (false, 3))] {
            let mut receipts = vec![receipt.clone(); 3];
            assert_eq!((truncate_receipts(&mut receipts, max_bytes), receipts.len()), expected);
        }
    }
}
