//! Blocks by height or time.

use attestlog_types::epoch::EpochChain;
use attestlog_types::wire::BlockSelector;
use attestlog_types::{Block, Certificate, FinalityProof, Hash, Header};
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::freshness::resolve_min_height;
use super::{ReadClass, acquire_read_slot, read_finality, render_large_reply};
use crate::access::ReadAccess;
use crate::extract::{PathParameter, QueryParameters};
use crate::json::{Hex, LogEntry, Stake, Time};
use crate::service::make_mismatch_error;
use crate::{ApiState, Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct FinalBlock {
    height: u64,
    epoch: u64,
    /// The final height at which the server answered.
    read_height: u64,
    #[schema(value_type = String)]
    hash: Hash,
    #[schema(value_type = String)]
    parent_hash: Hash,
    #[schema(value_type = String, format = DateTime)]
    timestamp: Time,
    first_position: u64,
    entry_count: u32,
    #[schema(value_type = String)]
    body_hash: Hash,
    #[schema(value_type = String)]
    entries_root: Hash,
    #[schema(value_type = String)]
    delta_hash: Hash,
    #[schema(value_type = String)]
    state_root: Hash,
    /// The canonical header, in hex.
    #[schema(value_type = String)]
    header: Hex,
    /// The canonical headers above this one, up to the certified one, in hex.
    #[schema(value_type = Vec<String>)]
    linking_headers: Vec<Hex>,
    /// Null at height 0.
    #[schema(required)]
    certificate: Option<CertificateSummary>,
    /// The canonical `FinalityProof`, in hex: the header, the linking headers and the certificate.
    #[schema(value_type = String)]
    finality_proof: Hex,
    /// With `body=true`: the canonical block (header, envelopes, results), in hex. Absent at height 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    block: Option<Hex<Bytes>>,
    /// With `body=true`.
    #[serde(skip_serializing_if = "Option::is_none")]
    entries: Option<Vec<LogEntry>>,
}

/// The finality certificate of the block or of a descendant.
#[derive(Serialize, ToSchema)]
struct CertificateSummary {
    view: u64,
    height: u64,
    #[schema(value_type = String)]
    block_hash: Hash,
    signers: Vec<String>,
    stake: Stake,
    total_stake: Stake,
    /// The canonical certificate, in hex.
    #[schema(value_type = String)]
    bytes: Hex,
}

impl CertificateSummary {
    fn new(epochs: &EpochChain, certificate: &Certificate) -> Self {
        let committee = epochs.get_committee(certificate.vote.get_epoch()).unwrap_or(epochs.get_latest());
        let signers = || certificate.iter_signers().filter_map(|node| committee.find_member(node));
        Self {
            view: certificate.vote.view,
            height: certificate.vote.height,
            block_hash: certificate.vote.block_hash,
            signers: signers().map(|node| node.name.clone()).collect(),
            stake: signers().map(|node| node.stake).sum::<u64>().into(),
            total_stake: committee.get_total_stake().into(),
            bytes: Hex::encode_value(certificate),
        }
    }
}

impl FinalBlock {
    fn new(epochs: &EpochChain, read_height: u64, proof: &FinalityProof) -> Self {
        let Header { height, parent_hash, first_position, entry_count, .. } = proof.header;
        let Header { timestamp_us, body_hash, entries_root, delta_hash, state_root, .. } = proof.header;
        Self {
            height,
            epoch: proof.header.epoch,
            read_height,
            hash: proof.header.compute_hash(),
            parent_hash,
            timestamp: Time(timestamp_us),
            first_position,
            entry_count,
            body_hash,
            entries_root,
            delta_hash,
            state_root,
            header: Hex::encode_value(&proof.header),
            linking_headers: proof.descendants.iter().map(Hex::encode_value).collect(),
            certificate: proof.certificate.as_ref().map(|value| CertificateSummary::new(epochs, value)),
            finality_proof: Hex::encode_value(proof),
            block: None,
            entries: None,
        }
    }

    fn with_body(self, block: &Block) -> Self {
        let to_log_entry = |(index, entry)| LogEntry::new(block.get_header(), index, entry);
        let entries = block.iter_entries().enumerate().map(to_log_entry).collect();
        Self { block: Some(Hex(block.as_bytes().clone())), entries: Some(entries), ..self }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BlockParameters {
    /// Adds the canonical block and its entries.
    #[serde(default)]
    body: bool,
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given.
    fresh: Option<bool>,
}

/// A final block with the proof of its finality. 404 if the height is not final yet.
#[utoipa::path(get, path = "/v1/blocks/{height}", params(("height" = u64, Path), BlockParameters),
    responses((status = OK, description = "The block", body = FinalBlock)))]
pub(super) async fn get_block(
    _: ReadAccess,
    State(state): State<ApiState>,
    PathParameter(height): PathParameter<u64>,
    QueryParameters(BlockParameters { body, min_height, fresh }): QueryParameters<BlockParameters>,
) -> Result<Response, Problem> {
    let min_height = resolve_min_height(&state, min_height, fresh).await?;
    let (read_height, proof) = read_finality(&state, min_height, BlockSelector::Height(height)).await?;
    let mut reply = FinalBlock::new(&state.get_service().get_epochs(), read_height, &proof);
    if !body || height == 0 {
        reply.entries = body.then(Vec::new);
        return Ok(Json(reply).into_response());
    }
    let slot = acquire_read_slot(ReadClass::Page).await?;
    let page = state.get_service().read_blocks(height, height, 1, 0).await?;
    let block = page.blocks.into_iter().next().ok_or_else(make_mismatch_error)?;
    render_large_reply(slot, move || reply.with_body(&block)).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HeightParameters {
    /// An RFC 3339 time with an offset.
    #[param(value_type = String, format = DateTime)]
    time: Time,
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given.
    fresh: Option<bool>,
}

/// The last block whose timestamp is at most `time`. 404 until a later block is final, so the answer never changes.
#[utoipa::path(get, path = "/v1/heights", params(HeightParameters),
    responses((status = OK, description = "The block", body = FinalBlock)))]
pub(super) async fn find_height(
    _: ReadAccess,
    State(state): State<ApiState>,
    QueryParameters(HeightParameters { time, min_height, fresh }): QueryParameters<HeightParameters>,
) -> Result<Json<FinalBlock>, Problem> {
    if time.0 < state.get_genesis().timestamp_us {
        return Err(Problem::new(
            StatusCode::NOT_FOUND,
            "time is before the genesis, so no block precedes it",
        ));
    }
    let min_height = resolve_min_height(&state, min_height, fresh).await?;
    let (read_height, proof) = read_finality(&state, min_height, BlockSelector::TimeUs(time.0)).await?;
    Ok(Json(FinalBlock::new(&state.get_service().get_epochs(), read_height, &proof)))
}
