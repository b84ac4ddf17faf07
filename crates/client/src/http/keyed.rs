//! A linked group with an idempotency key. The rules are the submitter's; here each step needs its proof.

use attestlog_types::{KeyHash, Operation};
use tokio::time::{Instant, sleep_until};

use super::collector::Collector;
use super::evidence::ProvenOutcome;
use super::submit::{MIN_RETRY_DELAY, Submission};
use super::{Client, ClientError, OutcomeReport, generate_fork_safe_id};
use crate::submitter::keyed::{Step, compare_attempts, find_next_step, replace_ids};
use crate::{Outcome, PendingCause};

impl Client {
    /// Submits `operations` as one linked group, which takes effect once for `key`, whatever its ids. A retry returns
    /// the first attempt's reports, with that attempt's ids, or `Conflict` if its content differs. It is never `Expired`.
    pub async fn submit_with_key(
        &self,
        key: &str,
        operations: &[Operation],
    ) -> Result<Vec<OutcomeReport>, ClientError> {
        let key_hash =
            KeyHash::new(&self.shared.key_namespace, key).map_err(|error| ClientError::Invalid(error.0))?;
        let mut group = Vec::from_iter(operations.iter().map(|member| Operation { linked: true, ..*member }));
        let Some(last) = group.last_mut() else {
            return Err(ClientError::Invalid("an idempotency key needs at least one operation".into()));
        };
        last.linked = false;
        group[0].idempotency_key = Some(key_hash);
        let mut submission = Submission::new(self, Some(key.into()));
        let mut cause = PendingCause::NoReceipt;
        while Instant::now() < submission.deadline {
            let retry_time = Instant::now() + MIN_RETRY_DELAY;
            let items = self.check_submission(&group)?;
            let mut collector =
                Collector::new(&self.shared, &items, Vec::from_iter(Some(0..items.len())), true);
            submission.submit_batch(&mut collector).await?;
            let reports = Vec::from_iter(collector.into_reports());
            match find_next_step(&Vec::from_iter(reports.iter().map(|report| report.outcome.clone()))) {
                None => return Ok(reports),
                Some(Step::ProbeKey) if matches!(cause, PendingCause::KeyCapacityExceeded) => break,
                Some(Step::ProbeKey) => {
                    cause = PendingCause::KeyCapacityExceeded;
                    replace_ids(&mut group, std::iter::repeat_with(generate_fork_safe_id));
                }
                Some(Step::RenewIds) => {
                    cause = PendingCause::UnusableIds;
                    replace_ids(&mut group, std::iter::repeat_with(generate_fork_safe_id));
                }
                Some(Step::ReadFirstAttempt(position)) => {
                    cause = PendingCause::FirstAttemptUnread { position };
                    let evidence = submission.last_evidence.take();
                    if let Some(members) =
                        evidence.and_then(|evidence| evidence.find_group(position, group.len()))
                    {
                        return Ok(describe_first_attempt(&group, &members));
                    }
                }
            }
            sleep_until(retry_time.min(submission.deadline)).await;
        }
        let describe_member = |member: &Operation| OutcomeReport {
            detail: Some(cause.to_string()),
            ..OutcomeReport::new(member.id, Outcome::Pending(cause.clone()))
        };
        Ok(operations.iter().map(describe_member).collect())
    }
}

fn describe_first_attempt(group: &[Operation], members: &[ProvenOutcome]) -> Vec<OutcomeReport> {
    let receipts = Vec::from_iter(members.iter().map(|member| member.receipt.clone()));
    let describe_member = |(index, outcome): (usize, Outcome)| {
        let member = &members[index.min(members.len() - 1)];
        let report = OutcomeReport::new(member.receipt.get_entry().operation.id, outcome);
        OutcomeReport { portable_receipt: Some(member.portable_receipt.clone()), ..report }
    };
    compare_attempts(group, &receipts).into_iter().enumerate().map(describe_member).collect()
}
