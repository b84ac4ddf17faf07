//! Divides the submitter's capacity among the API tokens. See `journal/request-limits.md`.

use std::sync::Arc;

use attestlog_api::Problem;
use attestlog_api::scheduling::{Party, Quota, QuotaPermit};
use attestlog_client::{Outcome, SubmitError};
use axum::http::StatusCode;

use super::convert_submit_error;

pub(super) struct RequestOutcomes {
    pub outcomes: Vec<Outcome>,
    /// The request's share of the operations in flight. `None` if they were only looked up.
    pub in_flight: Option<QuotaPermit>,
}

pub(super) struct Admission {
    /// The most operations that the submitter has in flight.
    capacity: usize,
    quota: Arc<Quota>,
}

impl Admission {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, quota: Quota::new(capacity) }
    }

    /// Runs `submission` if its operations fit the share of `party`. Otherwise fails with 429 without polling it.
    pub async fn run_within_share(
        &self,
        party: Party,
        operation_count: usize,
        submission: impl Future<Output = Result<Vec<Outcome>, SubmitError>> + Send + 'static,
    ) -> Result<RequestOutcomes, Problem> {
        let permit = self.quota.try_acquire(party, operation_count).ok_or_else(|| {
            let detail = format!(
                "the token has used up its share of the gateway's {} operations in flight; nothing was submitted",
                self.capacity
            );
            Problem::new(StatusCode::TOO_MANY_REQUESTS, detail)
        })?;
        // The submitter keeps the operations of a caller that disconnects, so the permit must outlive the request.
        let task = tokio::spawn(async move {
            let in_flight = Some(permit);
            submission.await.map(|outcomes| RequestOutcomes { outcomes, in_flight })
        });
        let convert_join_error = |error| Problem::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error}"));
        task.await.map_err(convert_join_error)?.map_err(convert_submit_error)
    }
}
