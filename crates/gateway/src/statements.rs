//! Statements that a quorum has signed. Only a gateway collects the signatures.

use std::sync::Arc;

use attestlog_api::access::ReadAccess;
use attestlog_api::extract::{PathParameter, QueryParameters};
use attestlog_api::json::{StatementDocument, encode_epoch_proofs};
use attestlog_api::{ApiState, Problem};
use attestlog_types::TransferId;
use attestlog_types::statement::Subject;
use attestlog_types::wire::QueryError;
use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::reads::VerifiedReads;

/// Each statement costs every verifier a signature, and the gateway a check of each.
const MAX_RUNNING_STATEMENTS: usize = 4;
const MAX_ADMITTED_STATEMENTS: usize = 512;

struct SharedState {
    api_state: ApiState,
    reads: Arc<VerifiedReads>,
    admitted: Semaphore,
    running: Semaphore,
}

#[derive(Clone)]
struct StatementState(Arc<SharedState>);

impl AsRef<ApiState> for StatementState {
    fn as_ref(&self) -> &ApiState {
        &self.0.api_state
    }
}

pub(crate) fn create_statement_routes(api_state: ApiState, reads: Arc<VerifiedReads>) -> OpenApiRouter {
    let (admitted, running) =
        (Semaphore::new(MAX_ADMITTED_STATEMENTS), Semaphore::new(MAX_RUNNING_STATEMENTS));
    OpenApiRouter::new()
        .routes(routes!(get_account_statement))
        .routes(routes!(get_hold_statement))
        .with_state(StatementState(Arc::new(SharedState { api_state, reads, admitted, running })))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct StatementParameters {
    /// Waits up to 5 s for this final height. Without it, the statement reflects every earlier receipt.
    min_height: Option<u64>,
    /// The latest epoch whose proofs the caller has. `epoch_proofs` then holds only the later ones.
    #[serde(default)]
    known_epoch: u64,
}

/// An account's state, or its absence, signed by a quorum. It verifies offline and shows no other account.
#[utoipa::path(get, path = "/v1/accounts/{id}/statement", params(("id" = u64, Path), StatementParameters),
    responses((status = OK, description = "The statement", body = StatementDocument)))]
async fn get_account_statement(
    _: ReadAccess,
    State(state): State<StatementState>,
    PathParameter(id): PathParameter<u64>,
    QueryParameters(parameters): QueryParameters<StatementParameters>,
) -> Result<Json<StatementDocument>, Problem> {
    state.read_document(Subject::Account(id), parameters).await
}

/// An open hold, or that it is not open, signed by a quorum.
#[utoipa::path(get, path = "/v1/holds/{id}/statement",
    params(("id" = String, Path, format = "uuid"), StatementParameters),
    responses((status = OK, description = "The statement", body = StatementDocument)))]
async fn get_hold_statement(
    _: ReadAccess,
    State(state): State<StatementState>,
    PathParameter(id): PathParameter<TransferId>,
    QueryParameters(parameters): QueryParameters<StatementParameters>,
) -> Result<Json<StatementDocument>, Problem> {
    state.read_document(Subject::Hold(id), parameters).await
}

impl StatementState {
    async fn read_document(
        &self,
        subject: Subject,
        parameters: StatementParameters,
    ) -> Result<Json<StatementDocument>, Problem> {
        let SharedState { reads, admitted, running, .. } = &*self.0;
        let _admission = admitted.try_acquire().map_err(|_| QueryError::Overloaded)?;
        let reader = reads.prepare_reader(parameters.min_height).await?;
        let _permit = running.acquire().await;
        let statement = reader.read_statement(subject).await.map_err(QueryError::from)?;
        let mut document = StatementDocument::new(&statement).expect("the subject is an account or a hold");
        document.epoch_proofs = encode_epoch_proofs(&reader.get_epochs(), parameters.known_epoch);
        Ok(Json(document))
    }
}
