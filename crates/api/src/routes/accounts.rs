//! Balances and account history.

use attestlog_types::wire::{Answer, Query};
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::freshness::{is_fresh, resolve_min_height};
use super::{ReadClass, acquire_slot_at, render_large_reply, resolve_page_limit};
use crate::access::ReadAccess;
use crate::extract::{PathParameter, QueryParameters};
use crate::json::{AccountFields, Decimal, Hex, LogEntry, Time, encode_epoch_proofs};
use crate::service::make_mismatch_error;
use crate::{ApiState, Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct AccountBalance {
    id: Decimal,
    #[serde(flatten)]
    fields: AccountFields,
    height: u64,
    /// With `proof=true`: the canonical `BalanceProof`, in hex.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    proof: Option<Hex>,
    /// Beside a proof: the canonical list of `EpochProof`s from `known_epoch` on, in hex. Absent if it is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    epoch_proofs: Option<Hex>,
    /// With `proof=true`: the `TermsProof` of `held` and the limits, in hex. Absent while the ledger has only
    /// accounts and signers.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    terms_proof: Option<Hex>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AccountParameters {
    /// Adds a Merkle proof of the balance.
    #[serde(default)]
    proof: bool,
    /// The latest epoch whose proofs the caller has. `epoch_proofs` then holds only the later ones.
    #[serde(default)]
    known_epoch: u64,
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given.
    fresh: Option<bool>,
}

/// An account at the latest final height. 404 if it does not exist.
#[utoipa::path(get, path = "/v1/accounts/{id}", params(("id" = u64, Path), AccountParameters),
    responses((status = OK, description = "The account", body = AccountBalance)))]
pub(super) async fn get_account(
    _: ReadAccess,
    State(state): State<ApiState>,
    PathParameter(id): PathParameter<u64>,
    QueryParameters(parameters): QueryParameters<AccountParameters>,
) -> Result<Json<AccountBalance>, Problem> {
    let (service, AccountParameters { proof: with_proof, known_epoch, min_height, fresh }) =
        (state.get_service(), parameters);
    let reply = if min_height.is_none() && is_fresh(&state, min_height, fresh) {
        service.read_fresh_account(id, with_proof).await?
    } else {
        let min_height = resolve_min_height(&state, min_height, fresh).await?;
        service.run_query(min_height, Query::Account { id, with_proof }).await?
    };
    super::background::wait_for_reply_turn().await;
    let Answer::Account { account, proof, terms_proof } = reply.answer else {
        return Err(make_mismatch_error().into());
    };
    let account = account.ok_or_else(|| {
        Problem::new(StatusCode::NOT_FOUND, format!("account {id} does not exist")).with_height(reply.height)
    })?;
    Ok(Json(AccountBalance {
        id: Decimal(id),
        fields: AccountFields::from(&account),
        height: reply.height,
        epoch_proofs: with_proof.then(|| encode_epoch_proofs(&service.get_epochs(), known_epoch)).flatten(),
        proof: proof.filter(|_| with_proof).as_ref().map(Hex::encode_value),
        terms_proof: terms_proof.as_ref().map(Hex::encode_value),
    }))
}

#[derive(Serialize, ToSchema)]
struct HistoryPage {
    height: u64,
    entries: Vec<LogEntry>,
    /// The `from` of the next page, or null on the last page.
    #[schema(required)]
    next: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HistoryParameters {
    /// The earliest block timestamp, inclusive, as an RFC 3339 time.
    #[param(value_type = Option<String>, format = DateTime)]
    from_time: Option<Time>,
    /// The latest block timestamp, exclusive, as an RFC 3339 time.
    #[param(value_type = Option<String>, format = DateTime)]
    to_time: Option<Time>,
    /// The lowest log position.
    #[serde(default)]
    from: u64,
    /// Entries in the page: 1,000 by default, and lowered to 10,000.
    limit: Option<u64>,
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given.
    fresh: Option<bool>,
}

/// The entries that name an account, in log order. Every server but a sequencer answers it.
#[utoipa::path(get, path = "/v1/accounts/{id}/history", params(("id" = u64, Path), HistoryParameters),
    responses((status = OK, description = "One page", body = HistoryPage)))]
pub(super) async fn get_account_history(
    _: ReadAccess,
    State(state): State<ApiState>,
    PathParameter(account): PathParameter<u64>,
    QueryParameters(parameters): QueryParameters<HistoryParameters>,
) -> Result<Response, Problem> {
    let from_us = parameters.from_time.map_or(0, |time| time.0);
    let to_us = parameters.to_time.map_or(u64::MAX, |time| time.0);
    if from_us > to_us {
        return Err(Problem::bad_request("from_time is later than to_time"));
    }
    let limit = resolve_page_limit(parameters.limit)? as u32;
    let query = Query::AccountHistory { account, from_us, to_us, from_position: parameters.from, limit };
    let min_height = resolve_min_height(&state, parameters.min_height, parameters.fresh).await?;
    let slot = acquire_slot_at(&state, min_height, ReadClass::Page).await?;
    let reply = state.get_service().run_query(min_height, query).await?;
    let Answer::AccountHistory { entries, next_position } = reply.answer else {
        return Err(make_mismatch_error().into());
    };
    render_large_reply(slot, move || HistoryPage {
        height: reply.height,
        entries: entries.into_iter().map(LogEntry::from).collect(),
        next: next_position,
    })
    .await
}
