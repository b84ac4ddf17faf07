//! Runs the steps of a [`KeyedRequest`] through gateways, which must prove each of them.

use std::collections::HashSet;

use attestlog_types::{KeyHash, Operation};
use tokio::time::{Instant, sleep_until, timeout};

use super::collector::Collector;
use super::submit::{MIN_RETRY_DELAY, Submission};
use super::{Client, ClientError, LookupItem, OutcomeReport};
use crate::submitter::keyed::UNDELAYED_STEP_COUNT;
use crate::submitter::keyed::request::{KeyedRequest, Step, find_first_position};
use crate::verifier::{IdClaim, ProvenOutcome};
use crate::{Outcome, PendingCause, UnknownReason};

impl Client {
    /// Submits `operations` as one linked group, which takes effect once for `key`, whatever its ids. A retry returns
    /// the first attempt's reports, with that attempt's ids, or `Conflict` if its content differs. It is never `Expired`.
    pub async fn submit_with_key(
        &self,
        key: &str,
        operations: &[Operation],
    ) -> Result<Vec<OutcomeReport>, ClientError> {
        let key_hash = KeyHash::for_submission(&self.shared.settings.key_namespace, key)
            .map_err(|error| ClientError::Invalid(error.0))?;
        let mut group = Vec::from_iter(operations.iter().map(|member| Operation { linked: true, ..*member }));
        let Some(last) = group.last_mut() else {
            return Err(ClientError::Invalid("an idempotency key needs at least one operation".into()));
        };
        last.linked = false;
        group[0].idempotency_key = Some(key_hash);
        self.check_submission(&group)?;
        let mut submission = Submission::new(self, Some(key.into()));
        // A silent gateway delays the first measurement, and must leave time for the others.
        let _ = timeout(self.timeout / 4, self.synchronize_clock()).await;
        let (mut request, mut step) = KeyedRequest::start(
            self.get_verifier().get_genesis(),
            &group,
            None,
            self.shared.reader.get_clock().get_time_us(),
        );
        let (mut attempt_reports, mut last_group, mut detail) =
            (Vec::<OutcomeReport>::new(), Vec::new(), None);
        let (mut omission_count, mut pruned_urls) = (0, HashSet::new());
        let mut refused_attempt = None;
        for step_index in 0.. {
            let is_attempt = matches!(step, Step::Attempt(_));
            match &mut step {
                Step::Attempt(next_group) | Step::LookUpKey(next_group) => {
                    last_group = std::mem::take(next_group)
                }
                // Without its entries, the gateways are asked again.
                Step::ReadFirstAttempt(position) => {
                    if let Some((gateway, evidence)) = submission.last_reply.take() {
                        if let Some(members) = evidence.find_group(*position, group.len()) {
                            return Ok(describe_first_attempt(&request, &group, &members));
                        }
                        // A gateway reports a pruned first attempt under the group's last id.
                        let is_pruned =
                            last_group.last().is_some_and(|it| evidence.get_claim(&it.id) == IdClaim::Pruned);
                        pruned_urls.extend(is_pruned.then_some(&gateway.url));
                        gateway.lower_priority();
                    }
                    omission_count += 1;
                    let gateway_count = self.shared.gateways.servers.len();
                    if omission_count >= gateway_count && 2 * pruned_urls.len() >= gateway_count {
                        return Ok(describe_answer(
                            &group,
                            Outcome::Unknown(UnknownReason::HistoryPruned),
                            None,
                        ));
                    }
                    if Instant::now() >= submission.deadline {
                        let cause = PendingCause::FirstAttemptUnread { position: *position };
                        return Ok(describe_answer(&group, Outcome::Pending(cause), None));
                    }
                }
                Step::Accept => break,
                Step::Answer(outcome) => return Ok(describe_answer(&group, outcome.clone(), detail)),
            }
            if step_index > UNDELAYED_STEP_COUNT {
                sleep_until(submission.deadline.min(Instant::now() + 2 * MIN_RETRY_DELAY)).await;
            }
            let items = Vec::from_iter(last_group.iter().copied().map(LookupItem::Operation));
            let mut collector =
                Collector::new(&self.shared, &items, Vec::from_iter(Some(0..items.len())), true);
            // Gateways once took a signer's keys of any namespace, so a key that they refuse may have paid.
            submission.stops_at_403 = step_index == 0 && is_attempt && self.shared.settings.signer.is_some();
            match submission.submit_batch(&mut collector).await {
                Err(error @ ClientError::Refused { status: 403, .. }) if submission.stops_at_403 => {
                    refused_attempt = Some((error, submission.may_have_submitted, last_group.clone()));
                    step =
                        Step::LookUpKey(request.create_lookup(self.shared.reader.get_clock().get_time_us()));
                    continue;
                }
                result => {
                    result.map_err(|error| refused_attempt.take().map_or(error, |(first, ..)| first))?
                }
            }
            let reports = Vec::from_iter(collector.into_reports());
            let outcomes = Vec::from_iter(reports.iter().map(|report| report.outcome.clone()));
            detail = reports.iter().find_map(|report| report.detail.clone());
            if let Some((refusal, may_have_submitted, attempt)) = refused_attempt.take() {
                step = match (find_first_position(&outcomes), &outcomes[1]) {
                    (Some(position), _) => Step::ReadFirstAttempt(position),
                    (None, Outcome::Rejected { .. }) if may_have_submitted => Step::Attempt(attempt),
                    (None, Outcome::Rejected { .. }) => return Err(refusal),
                    (None, _) => Step::Answer(Outcome::Pending(PendingCause::LookupInconclusive)),
                };
            } else if is_attempt {
                step = request.handle_attempt(&outcomes, self.shared.reader.get_clock().get_time_us());
                attempt_reports = reports;
            } else if matches!(step, Step::LookUpKey(_)) {
                step = request.handle_lookup(&outcomes, self.shared.reader.get_clock().get_time_us());
            }
        }
        for (report, member) in attempt_reports.iter_mut().zip(&group) {
            report.id = report.outcome.resolve_id(member.id);
        }
        Ok(attempt_reports)
    }
}

/// `detail` is the diagnosis of a submission that stayed pending.
fn describe_answer(group: &[Operation], outcome: Outcome, detail: Option<String>) -> Vec<OutcomeReport> {
    let detail = match &outcome {
        Outcome::Pending(cause) => detail.or_else(|| Some(cause.to_string())),
        _ => None,
    };
    let describe_member = |member: &Operation| OutcomeReport {
        detail: detail.clone(),
        ..OutcomeReport::new(member.id, outcome.clone())
    };
    group.iter().map(describe_member).collect()
}

fn describe_first_attempt(
    request: &KeyedRequest,
    group: &[Operation],
    members: &[ProvenOutcome],
) -> Vec<OutcomeReport> {
    let receipts = Vec::from_iter(members.iter().map(|member| member.receipt.clone()));
    let describe_member = |(index, outcome): (usize, Outcome)| {
        if outcome.get_receipt().is_none() {
            return OutcomeReport::new(group[index].id, outcome);
        }
        let member = &members[index.min(members.len() - 1)];
        let report = OutcomeReport::new(member.receipt.get_entry().operation.id, outcome);
        OutcomeReport { portable_receipt: member.portable_receipt.clone(), ..report }
    };
    request.handle_first_attempt(&receipts).into_iter().enumerate().map(describe_member).collect()
}
