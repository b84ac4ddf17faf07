//! `POST /v1/transfers`, `POST /v1/operations` and `POST /v1/envelopes`.

mod admission;
mod binary;

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_api::access::{RelayAccess, SigningAccess, SubmitAccess};
use attestlog_api::extract::{QueryParameters, RequestBody};
use attestlog_api::json::{SubmitReply, SubmitResults};
use attestlog_api::scheduling::{Party, run_in_background};
use attestlog_api::{
    ApiState, Problem, ReadClass, acquire_read_slot, check_unread_results, render_submitted_reply,
};
use attestlog_client::{Outcome, PendingCause, Reader, SubmitError, Submitter};
use attestlog_config::TokenGrant;
use attestlog_types::operation::check_currencies;
use attestlog_types::{Envelope, Operation};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::GatewayHealth;
use crate::metrics::Metrics;
use crate::permissions::check_permissions;
use crate::request::{
    EnvelopeRequest, KeyHeader, OperationRequest, ParsedOperations, TransferRequest, can_disclose,
    check_receipt_count,
};
use admission::{Admission, RequestOutcomes};

/// The time for the proofs of a binary reply, beyond the submitter's timeout.
const PROOF_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct SubmitState(Arc<SharedState>);

struct SharedState {
    api_state: ApiState,
    admission: Admission,
    submitter: Submitter,
    background_reader: Reader,
    health: Arc<GatewayHealth>,
    metrics: Arc<Metrics>,
}

impl AsRef<ApiState> for SubmitState {
    fn as_ref(&self) -> &ApiState {
        &self.0.api_state
    }
}

pub(crate) fn create_submit_routes(
    api_state: ApiState,
    submitter: Submitter,
    health: Arc<GatewayHealth>,
    metrics: Arc<Metrics>,
) -> OpenApiRouter {
    let background_reader = submitter.get_reader().create_isolated_reader();
    let admission = Admission::new(submitter.get_config().max_in_flight_operations as usize);
    OpenApiRouter::new()
        .routes(routes!(submit_transfers))
        .routes(routes!(submit_operations))
        .routes(routes!(submit_envelope))
        .routes(routes!(binary::submit_binary_operations))
        .routes(routes!(binary::submit_binary_envelope))
        .with_state(SubmitState(Arc::new(SharedState {
            api_state,
            admission,
            submitter,
            background_reader,
            health,
            metrics,
        })))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SubmitParameters {
    /// Whether each outcome carries `entry` and `receipt`. The default is false.
    /// A `conflict` carries them whenever the token's scopes cover its entry.
    receipts: Option<bool>,
    /// The latest epoch whose proofs the caller has. `epoch_proofs` then holds only the later ones.
    #[serde(default)]
    known_epoch: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct EnvelopeParameters {
    /// Whether each outcome carries `entry` and `receipt`. The default is true. A `conflict` always carries them.
    receipts: Option<bool>,
    /// The latest epoch whose proofs the caller has. `epoch_proofs` then holds only the later ones.
    #[serde(default)]
    known_epoch: u64,
    /// Whether a new account may have a currency outside ISO 4217.
    #[serde(default)]
    allow_currency: bool,
}

/// For the routes whose operations have no field `allow_currency`.
fn check_encoded_currencies(operations: &[Operation], allow_currency: bool) -> Result<(), Problem> {
    if allow_currency {
        return Ok(());
    }
    let consent = "add allow_currency=true to the query, which the client packages do for their option";
    check_currencies(operations, &[], consent).map_err(|error| Problem::unprocessable(error.0))
}

impl SubmitParameters {
    /// Returns the first epoch of `epoch_proofs`. They grow with every epoch, so only `receipts=true` adds them.
    fn get_first_proof_epoch(&self) -> Option<u64> {
        (self.receipts == Some(true)).then_some(self.known_epoch)
    }
}

/// Signs and submits transfers, and waits up to 10 s for their verified outcomes. Safe to repeat.
#[utoipa::path(post, path = "/v1/transfers", params(SubmitParameters, KeyHeader), request_body = TransferRequest,
    responses((status = OK, description = "One result for each transfer", body = SubmitResults)))]
async fn submit_transfers(
    SubmitAccess(grant): SubmitAccess,
    State(SubmitState(state)): State<SubmitState>,
    QueryParameters(parameters): QueryParameters<SubmitParameters>,
    key: KeyHeader,
    body: RequestBody,
) -> Result<Response, Problem> {
    let parser_grant = grant.clone();
    let convert = move |request: TransferRequest| request.into_operations(&parser_grant, key);
    let operations = body.parse_json(convert).await?;
    state.sign_and_submit(grant, operations, parameters).await
}

/// Like `POST /v1/transfers`, for operations of any kind. Each kind needs its token scope.
#[utoipa::path(post, path = "/v1/operations", params(SubmitParameters, KeyHeader), request_body = OperationRequest,
    responses((status = OK, description = "One result for each operation", body = SubmitResults)))]
async fn submit_operations(
    SigningAccess(grant): SigningAccess,
    State(SubmitState(state)): State<SubmitState>,
    QueryParameters(parameters): QueryParameters<SubmitParameters>,
    key: KeyHeader,
    body: RequestBody,
) -> Result<Response, Problem> {
    let parser_grant = grant.clone();
    let operations =
        body.parse_json(move |request: OperationRequest| request.into_operations(&parser_grant, key)).await?;
    state.sign_and_submit(grant, operations, parameters).await
}

/// Relays an envelope that the caller signed, and waits up to 10 s for its verified outcomes. Safe to repeat.
#[utoipa::path(post, path = "/v1/envelopes", params(EnvelopeParameters), request_body = EnvelopeRequest,
    responses((status = OK, description = "One result for each operation", body = SubmitResults)))]
async fn submit_envelope(
    RelayAccess(grant): RelayAccess,
    State(SubmitState(state)): State<SubmitState>,
    QueryParameters(EnvelopeParameters { receipts, known_epoch, allow_currency }): QueryParameters<
        EnvelopeParameters,
    >,
    key: KeyHeader,
    body: RequestBody,
) -> Result<Response, Problem> {
    key.check_absence()?;
    let parameters = SubmitParameters { receipts, known_epoch };
    let with_receipts = parameters.receipts.unwrap_or(true);
    let envelope = body.parse_json(EnvelopeRequest::into_envelope).await?;
    let operations = envelope.get_operations().to_vec();
    check_encoded_currencies(&operations, allow_currency)?;
    let submission = state.relay_envelope(grant.origin, state.submitter.clone(), envelope);
    state
        .run_submission(
            grant.origin,
            operations,
            with_receipts,
            parameters.get_first_proof_epoch(),
            |_| true,
            submission,
        )
        .await
}

impl SharedState {
    async fn sign_and_submit(
        self: Arc<Self>,
        grant: TokenGrant,
        operations: ParsedOperations,
        parameters: SubmitParameters,
    ) -> Result<Response, Problem> {
        let operations = operations.generate_missing_ids(self.submitter.get_reader()).await?;
        let (is_old, with_receipts) = (self.is_old_retry(&operations), parameters.receipts.unwrap_or(false));
        let party = grant.origin;
        run_request(party, is_old, async move {
            let submission =
                self.submit_or_look_up(party, self.submitter.clone(), is_old, operations.clone());
            let filter = move |logged: &Operation| can_disclose(&grant, logged);
            self.run_submission(
                party,
                operations,
                with_receipts,
                parameters.get_first_proof_epoch(),
                filter,
                submission,
            )
            .await
        })
        .await
    }

    /// Returns the time by which a request that starts now has its outcomes, whatever it reads first.
    fn compute_deadline(&self) -> tokio::time::Instant {
        tokio::time::Instant::now() + self.submitter.get_config().timeout
    }

    fn is_old_retry(&self, operations: &[Operation]) -> bool {
        self.submitter.get_reader().are_operations_old(operations)
    }

    async fn submit_or_look_up(
        &self,
        party: Party,
        submitter: Submitter,
        is_old_retry: bool,
        operations: Vec<Operation>,
    ) -> Result<RequestOutcomes, Problem> {
        check_unread_results(party)?;
        let deadline = self.compute_deadline();
        if is_old_retry {
            let _slot = acquire_read_slot(ReadClass::Lookup { id_count: operations.len() }).await?;
            return Box::pin(self.background_reader.read_old_outcomes(&operations, deadline))
                .await
                .map(|outcomes| RequestOutcomes { outcomes, in_flight: None })
                .map_err(convert_submit_error);
        }
        tokio::time::timeout_at(
            deadline,
            check_permissions(&self.health, submitter.get_reader(), &operations),
        )
        .await
        .map_err(|_| Problem::unavailable("the check of the gateway's permissions timed out"))??;
        let operation_count = operations.len();
        let submission = async move { submitter.with_deadline(deadline).submit(operations).await };
        self.admission.run_within_share(party, operation_count, submission).await
    }

    async fn relay_envelope(
        &self,
        party: Party,
        submitter: Submitter,
        envelope: Envelope,
    ) -> Result<RequestOutcomes, Problem> {
        check_unread_results(party)?;
        let (signer, operation_count) = (envelope.get_signer(), envelope.get_operations().len());
        let submitter = submitter.with_relay_origin(party).with_deadline(self.compute_deadline());
        let submission = async move { submitter.submit_envelope(envelope).await };
        let answer = self.admission.run_within_share(party, operation_count, submission).await?;
        // An id with an outcome keeps its result, so the retry of an earlier envelope is never an error.
        if answer
            .outcomes
            .iter()
            .all(|outcome| matches!(outcome, Outcome::Pending(PendingCause::RevokedSigner)))
        {
            return Err(convert_submit_error(SubmitError::RevokedSigner(signer.to_string())));
        }
        Ok(answer)
    }

    /// `submission` sends nothing until it is awaited, and fails only if no operation can take effect through it.
    async fn run_submission(
        &self,
        party: Party,
        operations: Vec<Operation>,
        with_receipts: bool,
        first_proof_epoch: Option<u64>,
        can_disclose: impl Fn(&Operation) -> bool + Send + Sync + 'static,
        submission: impl Future<Output = Result<RequestOutcomes, Problem>>,
    ) -> Result<Response, Problem> {
        check_receipt_count(with_receipts, operations.len())?;
        let start_time = Instant::now();
        let RequestOutcomes { outcomes, in_flight } = submission.await?;
        self.metrics.record_submission(&outcomes, start_time);
        let epochs = first_proof_epoch.map(|epoch| (self.submitter.get_reader().get_epochs(), epoch));
        let reply =
            SubmitReply { operations, outcomes, with_receipts, epochs, can_disclose: Box::new(can_disclose) };
        Ok(render_submitted_reply(party, in_flight, reply).await)
    }
}

/// The retry of old operations is a read of the sealed log, and must not delay payments.
async fn run_request(
    party: Party,
    is_old_retry: bool,
    request: impl Future<Output = Result<Response, Problem>> + Send + 'static,
) -> Result<Response, Problem> {
    if is_old_retry { run_in_background(party, request).await? } else { request.await }
}

fn convert_submit_error(error: SubmitError) -> Problem {
    let status = match error {
        SubmitError::Invalid(_) | SubmitError::InvalidSignature => StatusCode::UNPROCESSABLE_ENTITY,
        SubmitError::UnknownSigner(_) | SubmitError::RevokedSigner(_) => StatusCode::FORBIDDEN,
        SubmitError::Overloaded { .. } => StatusCode::TOO_MANY_REQUESTS,
        SubmitError::Read(_) => StatusCode::SERVICE_UNAVAILABLE,
    };
    Problem::new(status, error.to_string())
}
