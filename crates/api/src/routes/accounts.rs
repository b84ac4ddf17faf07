//! Balances, now and at a past time.

use attestlog_types::Currency;
use attestlog_types::wire::{Answer, Query};
use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::freshness::{is_fresh, resolve_min_height};
use super::{ReadClass, acquire_slot_at, run_read_in_background};
use crate::access::ReadAccess;
use crate::extract::{PathParameter, QueryParameters};
use crate::json::{AccountFields, Decimal, Hex, Time, encode_epoch_proofs};
use crate::service::make_mismatch_error;
use crate::{ApiState, Problem};

/// With `at`, it has only `id`, `currency`, `balance`, `height` and `timestamp`. Otherwise it has no `timestamp`.
#[derive(Serialize, ToSchema)]
pub(super) struct AccountBalance {
    id: Decimal,
    #[serde(flatten)]
    #[schema(ignore)]
    fields: BalanceFields,
    /// With `at`, that of the last block up to that time.
    height: u64,
    /// That block's time.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, format = DateTime, required = false)]
    timestamp: Option<Time>,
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

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum BalanceFields {
    Current(AccountFields),
    Past {
        #[schema(value_type = String)]
        currency: Currency,
        balance: String,
    },
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AccountParameters {
    /// An RFC 3339 time: gives the balance at the last block up to it, or 404 until a later block is final. A sequencer
    /// does not answer it.
    #[param(value_type = Option<String>, format = DateTime)]
    at: Option<Time>,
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

/// An account at the latest final height, or at a past time. 404 if it does not exist.
#[utoipa::path(get, path = "/v1/accounts/{id}", params(("id" = u64, Path), AccountParameters),
    responses((status = OK, description = "The account", body = AccountBalance)))]
pub(super) async fn get_account(
    _: ReadAccess,
    State(state): State<ApiState>,
    PathParameter(id): PathParameter<u64>,
    QueryParameters(parameters): QueryParameters<AccountParameters>,
    request: Request,
) -> Result<Json<AccountBalance>, Problem> {
    let (service, AccountParameters { at, proof: with_proof, known_epoch, min_height, fresh }) =
        (state.get_service(), parameters);
    if let Some(Time(time_us)) = at {
        if with_proof {
            return Err(Problem::bad_request("at excludes proof=true: a past balance has no Merkle proof"));
        }
        let read = read_past_balance(state.clone(), id, time_us, (min_height, fresh));
        return Box::pin(run_read_in_background(&state, &request.into_parts().0.headers, read))
            .await?
            .map(Json);
    }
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
        fields: BalanceFields::Current(AccountFields::from(&account)),
        height: reply.height,
        timestamp: None,
        epoch_proofs: with_proof.then(|| encode_epoch_proofs(&service.get_epochs(), known_epoch)).flatten(),
        proof: proof.filter(|_| with_proof).as_ref().map(Hex::encode_value),
        terms_proof: terms_proof.as_ref().map(Hex::encode_value),
    }))
}

async fn read_past_balance(
    state: ApiState,
    id: u64,
    time_us: u64,
    (min_height, fresh): (Option<u64>, Option<bool>),
) -> Result<AccountBalance, Problem> {
    if time_us < state.get_genesis().timestamp_us {
        return Err(Problem::new(StatusCode::NOT_FOUND, "at is before the genesis, so no block precedes it"));
    }
    let min_height = resolve_min_height(&state, min_height, fresh).await?;
    let _slot = acquire_slot_at(&state, min_height, ReadClass::History { entry_count: 0 }).await?;
    let reply =
        state.get_service().run_query(min_height, Query::PastBalance { account: id, time_us }).await?;
    let Answer::PastBalance(past) = reply.answer else { return Err(make_mismatch_error().into()) };
    let (balance, currency) = past.balance.ok_or_else(|| {
        let message = format!("account {id} did not exist at height {}", past.height);
        Problem::new(StatusCode::NOT_FOUND, message).with_height(past.height)
    })?;
    Ok(AccountBalance {
        id: Decimal(id),
        fields: BalanceFields::Past { currency, balance: balance.to_string() },
        height: past.height,
        timestamp: Some(Time(past.timestamp_us)),
        proof: None,
        epoch_proofs: None,
        terms_proof: None,
    })
}
