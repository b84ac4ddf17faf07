//! The submissions of the client packages. One proof covers all entries of a block, where JSON repeats the
//! certificate for each.

use std::time::Instant;

use attestlog_api::access::{RelayAccess, SigningAccess};
use attestlog_api::extract::RequestBody;
use attestlog_api::{Problem, create_submitted_reply};
use attestlog_client::{Outcome, Reader, Receipt, UnknownReason};
use attestlog_types::wire::{RelayedAnswer, encode_frame};
use attestlog_types::{Effect, Envelope, Operation};
use axum::extract::State;
use axum::response::Response;
use futures_util::stream::{self, StreamExt};

use super::{SharedState, SubmitState};
use crate::proofs::{merge_receipts, prove_absence};
use crate::request::decode_operations;

const MAX_CONCURRENT_READS: usize = 32;

/// Signs and submits operations. The body lists each with the text of its idempotency key, if it has one.
/// For the client packages.
#[utoipa::path(post, path = "/v1/submit/operations", request_body(content_type = "application/octet-stream"),
    responses((status = OK, description = "The canonical `RelayedAnswer`", content_type = "application/octet-stream")))]
pub(super) async fn submit_binary_operations(
    SigningAccess(grant): SigningAccess,
    State(SubmitState(state)): State<SubmitState>,
    body: RequestBody,
) -> Result<Response, Problem> {
    let party = grant.origin;
    let operations = body.parse_bytes(move |bytes| decode_operations(&grant, &bytes)).await?;
    let (submitter, is_old) = (state.submitter.without_key_resolution(), state.is_old_retry(&operations));
    super::run_request(party, is_old, async move {
        let submission = state.submit_or_look_up(party, submitter, is_old, operations.clone());
        state.prove_submission(&operations, submission).await
    })
    .await
}

/// Relays an envelope that the caller signed, which is the body. For the client packages.
#[utoipa::path(post, path = "/v1/submit/envelope", request_body(content_type = "application/octet-stream"),
    responses((status = OK, description = "The canonical `RelayedAnswer`", content_type = "application/octet-stream")))]
pub(super) async fn submit_binary_envelope(
    RelayAccess(grant): RelayAccess,
    State(SubmitState(state)): State<SubmitState>,
    body: RequestBody,
) -> Result<Response, Problem> {
    let decode = |bytes| {
        Envelope::decode_without_key_checks(bytes).map_err(|error| Problem::unprocessable(error.to_string()))
    };
    let envelope = body.parse_bytes(decode).await?;
    let submission =
        state.relay_envelope(grant.origin, state.submitter.without_key_resolution(), envelope.clone());
    state.prove_submission(envelope.get_operations(), submission).await
}

impl SharedState {
    async fn prove_submission(
        &self,
        operations: &[Operation],
        submission: impl Future<Output = Result<Vec<Outcome>, Problem>>,
    ) -> Result<Response, Problem> {
        let start_time = Instant::now();
        let outcomes = submission.await?;
        self.metrics.record_submission(&outcomes, start_time.elapsed());
        let (mut reply, mut absent_ids) = (RelayedAnswer::default(), Vec::new());
        for (operation, outcome) in operations.iter().zip(&outcomes) {
            match outcome {
                Outcome::Expired | Outcome::GroupConflict(None) => absent_ids.push(operation.id),
                Outcome::Unknown(UnknownReason::BeforeGenesis) => absent_ids.push(operation.id),
                Outcome::Unknown(UnknownReason::HistoryPruned) => reply.answer.pruned.push(operation.id),
                Outcome::Pending(cause) if reply.detail.is_empty() => reply.detail = cause.to_string(),
                _ => {}
            }
        }
        let reader = self.submitter.get_reader().with_min_height(0);
        let first_attempts = read_first_attempts(&reader, operations, &outcomes).await;
        reply.answer.receipts =
            merge_receipts(outcomes.iter().filter_map(Outcome::get_receipt).chain(&first_attempts));
        reply.expiry_proof = prove_absence(&reader, &absent_ids).await;
        Ok(create_submitted_reply(encode_frame(&reply)))
    }
}

/// Returns the entries of the groups that first used the keys of `operations`, with no more members than the retry.
/// Without them the caller asks again.
async fn read_first_attempts(
    reader: &Reader,
    operations: &[Operation],
    mut outcomes: &[Outcome],
) -> Vec<Receipt> {
    let get_first_position = |outcome: &Outcome| match outcome.get_receipt()?.get_entry().effect {
        // The entry of a `Conflict` is another request's, whose first attempt the caller may not read.
        Some(Effect::DuplicateKey { first_position }) if !matches!(outcome, Outcome::Conflict(_)) => {
            Some(first_position)
        }
        _ => None,
    };
    let mut reads = Vec::new();
    for group in operations.split_inclusive(|operation| !operation.linked) {
        let position = outcomes.split_off(..group.len()).into_iter().flatten().find_map(get_first_position);
        reads.extend(position.map(|position| async move {
            // One more entry, which is the successor of the last member if the first attempt was longer.
            let entries = reader.read_entries(position, group.len() + 1).await.ok().flatten();
            let first = entries.and_then(|entries| entries.into_iter().next());
            Vec::from_iter(std::iter::successors(first, Receipt::get_linked_successor).take(group.len()))
        }));
    }
    stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS).concat().await
}
