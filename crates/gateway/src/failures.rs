//! Names the causes of the `pending` and `unauthorized` results that the gateway has returned recently. Every
//! submission passes through here, so the status also names a cause that no health check anticipates.

use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use attestlog_client::{Outcome, PendingCause};
use attestlog_types::health::{HealthProblem, ProblemKind};
use attestlog_types::{Entry, OperationKind, Permissions, ResultCode};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A backend that retries a `pending` request gets a result every 10 s, so its problem has no gaps.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(30);

/// It has few values, which bounds the records.
#[derive(Clone, Copy, PartialEq)]
enum FailureClass {
    Pending(Discriminant<PendingCause>),
    Unauthorized(OperationKind),
}

struct FailureRecord {
    class: FailureClass,
    /// Since the last pause of `FAILURE_TIMEOUT`.
    count: usize,
    last_time: Instant,
    last_cause: String,
}

#[derive(Default)]
pub(crate) struct RecentFailures(Mutex<Vec<FailureRecord>>);

impl RecentFailures {
    pub fn record_outcomes(&self, outcomes: &[Outcome]) {
        for run in outcomes.chunk_by(|first, second| classify_outcome(first) == classify_outcome(second)) {
            let (Some(class), Some(last_cause)) = (classify_outcome(&run[0]), describe_cause(&run[0])) else {
                continue;
            };
            let mut records = self.0.lock();
            let earlier = records.extract_if(.., |record| record.class == class).next();
            let count = run.len() + earlier.filter(FailureRecord::is_recent).map_or(0, |record| record.count);
            records.push(FailureRecord { class, count, last_time: Instant::now(), last_cause });
        }
    }

    pub fn list_problems(&self) -> Vec<HealthProblem> {
        self.0
            .lock()
            .iter()
            .filter(|record| record.is_recent())
            .map(FailureRecord::describe_problem)
            .collect()
    }
}

impl FailureRecord {
    fn is_recent(&self) -> bool {
        self.last_time.elapsed() < FAILURE_TIMEOUT
    }

    fn describe_problem(&self) -> HealthProblem {
        let (kind, status) = match self.class {
            FailureClass::Pending(_) => (ProblemKind::PendingResults, "pending"),
            FailureClass::Unauthorized(_) => (ProblemKind::UnauthorizedResults, "unauthorized"),
        };
        let Self { count, last_cause, .. } = self;
        let (subject, age_seconds) =
            (if *count == 1 { "result was" } else { "results were" }, self.last_time.elapsed().as_secs());
        HealthProblem::new(
            kind,
            format!("{count} {subject} `{status}`, the last {age_seconds} s ago: {last_cause}"),
        )
    }
}

fn classify_outcome(outcome: &Outcome) -> Option<FailureClass> {
    match outcome {
        Outcome::Pending(cause) => Some(FailureClass::Pending(discriminant(cause))),
        Outcome::Rejected { reason: ResultCode::Unauthorized, receipt } => {
            Some(FailureClass::Unauthorized(receipt.get_entry().operation.kind))
        }
        _ => None,
    }
}

fn describe_cause(outcome: &Outcome) -> Option<String> {
    match outcome {
        Outcome::Pending(cause) => Some(cause.to_string()),
        Outcome::Rejected { receipt, .. } => Some(describe_missing_permission(receipt.get_entry())),
        _ => None,
    }
}

/// Names no account or id, because a token with only the `monitor` scope reads the status.
fn describe_missing_permission(Entry { operation, signer, .. }: &Entry) -> String {
    use OperationKind::{Capture, Hold, Transfer, Void};
    let kind = operation.kind.get_name();
    match operation.kind {
        Transfer | Hold | Capture | Void if !operation.mask.contains(Permissions::DEBIT_ISSUER) => format!(
            "a `{kind}` debits an issuer without the token scope `issue`, or signer {signer} lacks the permission `transfer`"
        ),
        Transfer | Hold | Capture | Void => format!(
            "signer {signer} lacks the permission `transfer`, or `debit-issuer` for a `{kind}` that debits an issuer"
        ),
        _ => format!("signer {signer} lacks the permission for `{kind}`"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_cause_is_reported_until_it_has_stopped_for_the_timeout() {
        let failures = RecentFailures::default();
        let list_messages =
            || Vec::from_iter(failures.list_problems().into_iter().map(|problem| problem.message));
        let [future_id, no_receipt] = [PendingCause::FutureId, PendingCause::NoReceipt].map(Outcome::Pending);
        failures.record_outcomes(&[no_receipt.clone(), Outcome::Expired, future_id.clone()]);
        tokio::time::advance(Duration::from_secs(29)).await;
        failures.record_outcomes(&[future_id.clone(), future_id]);
        assert_eq!(
            list_messages(),
            [
                format!("1 result was `pending`, the last 29 s ago: {}", PendingCause::NoReceipt),
                format!("3 results were `pending`, the last 0 s ago: {}", PendingCause::FutureId),
            ]
        );
        tokio::time::advance(FAILURE_TIMEOUT).await;
        assert!(list_messages().is_empty());
        failures.record_outcomes(&[no_receipt]);
        assert!(list_messages()[0].starts_with("1 result was"));
    }
}
