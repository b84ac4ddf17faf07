//! An account's history.

use attestlog_types::history::{self, HistoryOrder, HistoryQuery, MAX_SMALL_PAGE_ENTRIES};
use attestlog_types::reference::parse_reference;
use attestlog_types::wire::Query;
use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::freshness::resolve_min_height;
use super::{ReadClass, acquire_slot_at, render_large_reply, resolve_page_limit};
use crate::access::ReadAccess;
use crate::extract::{PathParameter, QueryParameters};
use crate::json::{HistoryPage, Time};
use crate::service::make_mismatch_error;
use crate::{ApiState, Problem};

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Order {
    Asc,
    Desc,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HistoryParameters {
    /// `asc`, the default, is oldest first.
    #[param(inline)]
    order: Option<Order>,
    /// The earliest block timestamp, inclusive, as an RFC 3339 time.
    #[param(value_type = Option<String>, format = DateTime)]
    from_time: Option<Time>,
    /// The latest block timestamp, exclusive, as an RFC 3339 time.
    #[param(value_type = Option<String>, format = DateTime)]
    to_time: Option<Time>,
    /// The lowest log position, or with `order=desc` the highest.
    from: Option<u64>,
    /// Only the entries with this reference: up to 16 printable ASCII characters, 32 hexadecimal digits or a UUID.
    reference: Option<String>,
    /// Entries in the page: 1,000 by default, and lowered to 10,000.
    limit: Option<u64>,
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given.
    fresh: Option<bool>,
}

impl HistoryParameters {
    fn to_query(&self, account: u64) -> Result<HistoryQuery, Problem> {
        let times_us = self.from_time.map_or(0, |time| time.0)..self.to_time.map_or(u64::MAX, |time| time.0);
        if times_us.start > times_us.end {
            return Err(Problem::bad_request("from_time is later than to_time"));
        }
        let order = match self.order {
            None | Some(Order::Asc) => HistoryOrder::Ascending,
            Some(Order::Desc) => HistoryOrder::Descending,
        };
        let parse = |text: &String| {
            parse_reference(text).map_err(|cause| Problem::bad_request(format!("reference {text:?} {cause}")))
        };
        let query =
            HistoryQuery::new(account, order, resolve_page_limit(self.limit)? as u32).with_times(times_us);
        let reference = self.reference.as_ref().map(parse).transpose()?;
        Ok(HistoryQuery { from_position: self.from.unwrap_or(query.from_position), reference, ..query })
    }
}

/// The entries that name an account, with its balance after each. Every server but a sequencer answers it.
#[utoipa::path(get, path = "/v1/accounts/{id}/history", params(("id" = u64, Path), HistoryParameters),
    responses((status = OK, description = "One page", body = HistoryPage)))]
pub(super) async fn get_account_history(
    _: ReadAccess,
    State(state): State<ApiState>,
    PathParameter(account): PathParameter<u64>,
    QueryParameters(parameters): QueryParameters<HistoryParameters>,
) -> Result<Response, Problem> {
    let query = parameters.to_query(account)?;
    let min_height = resolve_min_height(&state, parameters.min_height, parameters.fresh).await?;
    let slot = acquire_slot_at(&state, min_height, ReadClass::History { entry_count: query.limit }).await?;
    let reply = state.get_service().run_query(min_height, Query::AccountHistory(query)).await?;
    let page = history::HistoryPage::from_reply(reply).ok_or_else(make_mismatch_error)?;
    if page.entries.len() <= MAX_SMALL_PAGE_ENTRIES as usize {
        return Ok(Json(HistoryPage::from(page)).into_response());
    }
    render_large_reply(slot, move || HistoryPage::from(page)).await
}
