//! The outcomes of ids.

use attestlog_types::receipt::UnknownReason;
use attestlog_types::wire::MAX_LOOKUP_IDS;
use attestlog_types::{AbsenceStatement, Genesis, TransferId};
use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use utoipa::openapi::schema::{ArrayBuilder, ObjectBuilder, SchemaFormat, Type};
use utoipa::{IntoParams, ToSchema};

use super::boundary_link::add_boundary_link;
use super::freshness::resolve_min_height;
use super::{ReadClass, acquire_slot_at, render_large_reply};
use crate::access::ReadAccess;
use crate::extract::{JsonRequest, PathParameter, QueryParameters, RequestBody, check_item_count};
use crate::json::{Hex, LinkedEntry, ResultBuilder, TransferResult, encode_epoch_proofs};
use crate::{ApiState, IdState, LookupReply, Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct TransferLookup {
    /// Without an outcome, its `height` is `read_height`.
    #[serde(flatten)]
    result: TransferResult,
    /// The final height at which the server answered.
    read_height: u64,
    /// A verifier's signed `AbsenceStatement`, in hex. Those of a blocking set prove that the id is expired.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    absence: Option<Hex>,
    /// Beside a proof: the canonical list of `EpochProof`s from `known_epoch` on, in hex. Absent if it is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    epoch_proofs: Option<Hex>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct TransferParameters {
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given.
    fresh: Option<bool>,
    /// The latest epoch whose proofs the caller has. `epoch_proofs` then holds only the later ones.
    #[serde(default)]
    known_epoch: u64,
}

/// The outcome of an id, with its receipt. An id without one is `pending` or `unknown`; only the gateway reports `expired`.
#[utoipa::path(get, path = "/v1/transfers/{id}",
    params(("id" = String, Path, format = "uuid"), TransferParameters),
    responses((status = OK, description = "The id's state", body = TransferLookup)))]
pub(super) async fn get_transfer(
    _: ReadAccess,
    State(state): State<ApiState>,
    PathParameter(id): PathParameter<TransferId>,
    QueryParameters(TransferParameters { min_height, fresh, known_epoch }): QueryParameters<
        TransferParameters,
    >,
) -> Result<Json<TransferLookup>, Problem> {
    let min_height = resolve_min_height(&state, min_height, fresh).await?;
    let _slot = acquire_slot_at(&state, min_height, ReadClass::Lookup { id_count: 1 }).await?;
    let mut reply = state.get_service().look_up_ids(min_height, &[id]).await?;
    let needs_renewal = match &mut reply.states[..] {
        [IdState::Logged { receipt, .. }] => !add_boundary_link(&state, receipt).await,
        _ => false,
    };
    let is_available = !matches!(reply.states[..], [IdState::Unavailable]);
    let LookupResults { height, mut results, absence, detail, .. } =
        LookupResults::new(state.get_genesis(), &[id], reply, true);
    let mut result = results.pop().filter(|_| is_available).ok_or_else(|| {
        let cause = detail.map(|detail| format!("; {detail}")).unwrap_or_default();
        Problem::unavailable(format!("this server lacks the part of the log that could hold id {id}{cause}"))
    })?;
    result.height.get_or_insert(height);
    // A failed renewal does not fail the lookup, because the outcome is still known.
    if let Some(Hex(receipt)) = result.receipt.as_mut().filter(|_| needs_renewal)
        && let Ok(renewed) = state.renew_receipt(receipt).await
    {
        *receipt = renewed;
    }
    let epoch_proofs = result
        .receipt
        .as_ref()
        .and_then(|_| encode_epoch_proofs(&state.get_service().get_epochs(), known_epoch));
    Ok(Json(TransferLookup { result, read_height: height, absence, epoch_proofs }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct LookupRequest {
    #[schema(schema_with = describe_lookup_ids)]
    ids: Vec<TransferId>,
}

impl JsonRequest for LookupRequest {
    const MAX_ITEMS: usize = MAX_LOOKUP_IDS;
}

fn describe_lookup_ids() -> ArrayBuilder {
    let id = ObjectBuilder::new().schema_type(Type::String).format(Some(SchemaFormat::Custom("uuid".into())));
    ArrayBuilder::new().items(id).min_items(Some(1)).max_items(Some(MAX_LOOKUP_IDS))
}

#[derive(Serialize, ToSchema)]
struct LookupResults {
    /// The final height at which the server answered.
    height: u64,
    /// In the request's order.
    results: Vec<TransferResult>,
    /// A verifier's signed `AbsenceStatement` for some of the `pending` ids, in hex.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    absence: Option<Hex>,
    /// From a gateway, with `receipts=true`: the `AbsenceStatement`s, in hex, that prove the `expired` results.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    expiry_proof: Vec<Hex>,
    /// With `receipts=true`: entries that the log links to those of `results`, and that were not requested.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    linked_entries: Vec<LinkedEntry>,
    /// `pending` and `history_pruned` ids whose part of the log this server could not search. They may have outcomes.
    #[schema(value_type = Vec<String>)]
    unavailable: Vec<TransferId>,
    /// From a gateway: the nodes that may hold the `pending` ids among those.
    #[serde(skip_serializing_if = "Option::is_none")]
    detail: Option<String>,
    /// With `receipts=true`: the canonical list of `EpochProof`s from `known_epoch` on, in hex. Absent if it is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    epoch_proofs: Option<Hex>,
}

impl LookupResults {
    fn new(genesis: &Genesis, ids: &[TransferId], mut reply: LookupReply, with_receipts: bool) -> Self {
        let mut unavailable = Vec::new();
        for (id, state) in ids.iter().zip(&mut reply.states) {
            match state {
                IdState::Unavailable | IdState::Unknown(UnknownReason::HistoryPruned) => {
                    unavailable.push(*id)
                }
                IdState::Pending if is_window_closed(genesis, id, reply.absence.as_ref()) => {
                    *state =
                        UnknownReason::for_absent_id(genesis, id).map_or(IdState::Pending, IdState::Unknown);
                }
                _ => {}
            }
        }
        let mut builder = ResultBuilder::default();
        let results = ids.iter().zip(&reply.states);
        let results = results.map(|(id, state)| builder.describe_state(*id, state, with_receipts)).collect();
        let linked_entries = builder.describe_linked_entries(ids.iter().copied());
        let absence = reply.absence.as_ref().map(Hex::encode_value);
        let expiry_proof =
            reply.expiry_proof.iter().filter(|_| with_receipts).map(Hex::encode_value).collect();
        Self {
            height: reply.height,
            results,
            absence,
            expiry_proof,
            linked_entries,
            unavailable,
            detail: reply.detail,
            epoch_proofs: None,
        }
    }
}

/// Returns whether a node that found no outcome for `id` knows that no later block can hold one.
fn is_window_closed(genesis: &Genesis, id: &TransferId, absence: Option<&AbsenceStatement>) -> bool {
    *genesis.get_id_window_us(id).end() < genesis.timestamp_us
        || absence.is_some_and(|statement| statement.ids.contains(id))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LookupParameters {
    /// Adds `entry` and `receipt` to each result that has an outcome.
    #[serde(default)]
    receipts: bool,
    /// The latest epoch whose proofs the caller has. `epoch_proofs` then holds only the later ones.
    #[serde(default)]
    known_epoch: u64,
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given.
    fresh: Option<bool>,
}

/// The outcomes of up to 1,024 ids.
#[utoipa::path(post, path = "/v1/transfers/lookup", params(LookupParameters), request_body = LookupRequest,
    responses((status = OK, description = "The ids' states", body = LookupResults)))]
pub(super) async fn look_up_transfers(
    _: ReadAccess,
    State(state): State<ApiState>,
    QueryParameters(parameters): QueryParameters<LookupParameters>,
    body: RequestBody,
) -> Result<Response, Problem> {
    let LookupParameters { receipts, known_epoch, min_height, fresh } = parameters;
    let ids = body.parse_json(|LookupRequest { ids }| Ok(ids)).await?;
    check_item_count("ids", ids.len(), MAX_LOOKUP_IDS)?;
    let min_height = resolve_min_height(&state, min_height, fresh).await?;
    let slot = acquire_slot_at(&state, min_height, ReadClass::Lookup { id_count: ids.len() }).await?;
    let reply = state.get_service().look_up_ids(min_height, &ids).await?;
    let epochs = state.get_service().get_epochs();
    let build_results = move || LookupResults {
        epoch_proofs: receipts.then(|| encode_epoch_proofs(&epochs, known_epoch)).flatten(),
        ..LookupResults::new(state.get_genesis(), &ids, reply, receipts)
    };
    render_large_reply(slot, build_results).await
}
