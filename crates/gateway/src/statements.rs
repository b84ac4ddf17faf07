//! Statements that a quorum has signed. Only a gateway collects the signatures.

use attestlog_api::access::{ReadAccess, TokenAccess};
use attestlog_api::extract::{PathParameter, QueryParameters};
use attestlog_api::json::{StatementDocument, encode_epoch_proofs};
use attestlog_api::scheduling::{Party, run_as_party};
use attestlog_api::{Problem, ReadClass, acquire_read_slot, serve_within_share};
use attestlog_types::TransferId;
use attestlog_types::statement::Subject;
use attestlog_types::wire::QueryError;
use axum::Json;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::reads::ReadState;

pub(crate) fn create_statement_routes(state: ReadState) -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(get_account_statement))
        .routes(routes!(get_hold_statement))
        .route_layer(from_fn_with_state(state.api_state.clone(), serve_within_share))
        .with_state(state)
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
    TokenAccess(grant): TokenAccess,
    _: ReadAccess,
    State(state): State<ReadState>,
    PathParameter(id): PathParameter<u64>,
    QueryParameters(parameters): QueryParameters<StatementParameters>,
) -> Result<Json<StatementDocument>, Problem> {
    state.read_document(grant.origin, Subject::Account(id), parameters).await
}

/// An open hold, or that it is not open, signed by a quorum.
#[utoipa::path(get, path = "/v1/holds/{id}/statement",
    params(("id" = String, Path, format = "uuid"), StatementParameters),
    responses((status = OK, description = "The statement", body = StatementDocument)))]
async fn get_hold_statement(
    TokenAccess(grant): TokenAccess,
    _: ReadAccess,
    State(state): State<ReadState>,
    PathParameter(id): PathParameter<TransferId>,
    QueryParameters(parameters): QueryParameters<StatementParameters>,
) -> Result<Json<StatementDocument>, Problem> {
    state.read_document(grant.origin, Subject::Hold(id), parameters).await
}

impl ReadState {
    async fn read_document(
        &self,
        party: Party,
        subject: Subject,
        parameters: StatementParameters,
    ) -> Result<Json<StatementDocument>, Problem> {
        let reader = self.reads.prepare_reader(parameters.min_height).await?;
        let _slot = run_as_party(party, acquire_read_slot(ReadClass::Statement)).await?;
        let statement = reader.read_statement(subject).await.map_err(QueryError::from)?;
        let mut document = StatementDocument::new(&statement).expect("the subject is an account or a hold");
        document.epoch_proofs = encode_epoch_proofs(&reader.get_epochs(), parameters.known_epoch);
        Ok(Json(document))
    }
}
