//! Interprets the parameters `min_height` and `fresh`.

use attestlog_types::wire::QueryError;

use crate::ApiState;

/// Returns whether a read with these parameters must reflect every earlier receipt.
pub(super) fn is_fresh(state: &ApiState, min_height: Option<u64>, fresh: Option<bool>) -> bool {
    fresh.unwrap_or(min_height.is_none() && state.get_service().is_fresh_by_default())
}

/// Returns the height that a read must reach. A fresh read first runs a round.
pub(super) async fn resolve_min_height(
    state: &ApiState,
    min_height: Option<u64>,
    fresh: Option<bool>,
) -> Result<u64, QueryError> {
    let fresh_height = match is_fresh(state, min_height, fresh) {
        true => state.get_service().confirm_fresh_height().await?,
        false => 0,
    };
    Ok(fresh_height.max(min_height.unwrap_or(0)))
}
