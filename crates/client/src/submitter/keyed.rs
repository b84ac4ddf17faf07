//! Linked groups with an idempotency key. The engine knows only ids, so this layer intercepts its outcomes: it
//! replaces ids that cannot enter the log, and turns `duplicate_key` into the outcome of the first attempt.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::mem;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_types::{Action, Effect, Operation, ResultCode, TransferId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::recovery::{Timing, classify_timing};
use super::submission::{Content, split_groups};
use super::{Shared, collect_outcomes};
use crate::{Outcome, PendingCause, Reader, Receipt, SubmitError, UnknownReason};

const RETRY_DELAY: Duration = Duration::from_millis(100);

type Callback = Arc<Mutex<dyn FnMut(usize, Outcome) + Send>>;

/// Gives new ids to each keyed group that the engine would hold back until its ids are valid.
pub(super) fn replace_future_ids(reader: &Reader, operations: &mut [Operation]) {
    let now_us = LazyCell::new(|| reader.get_time_us());
    let groups = operations.split_inclusive_mut(|operation| !operation.linked);
    for group in groups.filter(|group| group[0].idempotency_key.is_some()) {
        if matches!(classify_timing(reader.get_genesis(), *now_us, group.iter()), Timing::Future(_)) {
            renew_ids(reader, group);
        }
    }
}

/// Returns the callback for the engine, which reports the members of a group together and in order.
pub(super) fn intercept_outcomes(
    shared: &Arc<Shared>,
    content: Content,
    on_outcome: impl FnMut(usize, Outcome) + Send + 'static,
) -> impl FnMut(usize, Outcome) + Send + 'static {
    let deadline = Instant::now() + shared.config.timeout;
    let (runtime, shared) = (shared.runtime.clone(), Arc::downgrade(shared));
    let on_outcome: Callback = Arc::new(Mutex::new(on_outcome));
    let mut outcomes = Vec::new();
    move |index, outcome| {
        let operations = content.get_operations();
        outcomes.push(outcome);
        if operations[index].linked {
            return;
        }
        let range = index + 1 - outcomes.len()..index + 1;
        let step = operations[range.start].idempotency_key.and_then(|_| find_next_step(&outcomes));
        let Some(step) = step else { return report_outcomes(&on_outcome, range, outcomes.drain(..)) };
        outcomes.clear();
        let group = OpenGroup {
            operations: operations[range.clone()].to_vec(),
            can_renew_ids: matches!(content, Content::Unsigned(_)),
            range,
            cause: PendingCause::NoReceipt,
            on_outcome: on_outcome.clone(),
        };
        runtime.spawn(group.resolve_outcomes(shared.clone(), step, deadline));
    }
}

fn report_outcomes(on_outcome: &Callback, range: Range<usize>, outcomes: impl Iterator<Item = Outcome>) {
    let mut on_outcome = on_outcome.lock();
    range.zip(outcomes).for_each(|(index, outcome)| on_outcome(index, outcome));
}

#[derive(Clone, Copy)]
pub(crate) enum Step {
    /// The attempt bound no key and changed nothing. Another attempt may have paid, so `Expired` would be false.
    RenewIds,
    /// The first member got `capacity_exceeded`. If that capacity is the one for keys, the key is not bound and another
    /// attempt may still pay. New ids tell the cases apart, since a bound key gives them `duplicate_key`.
    ProbeKey,
    /// The key belongs to the group at this log position.
    ReadFirstAttempt(u64),
}

/// Returns `None` if `outcomes` are the answer for their keyed group.
pub(crate) fn find_next_step(outcomes: &[Outcome]) -> Option<Step> {
    // The entry of a `Conflict` is another request's, and so may have another key.
    let own_outcomes = outcomes.iter().filter(|outcome| !matches!(outcome, Outcome::Conflict(_)));
    for receipt in own_outcomes.filter_map(Outcome::get_receipt) {
        if let Some(Effect::DuplicateKey { first_position }) = receipt.get_entry().effect {
            return Some(Step::ReadFirstAttempt(first_position));
        }
    }
    if let Some(Outcome::Rejected { reason: ResultCode::CapacityExceeded, .. }) = outcomes.first() {
        return Some(Step::ProbeKey);
    }
    let has_unusable_id = outcomes
        .iter()
        .any(|outcome| matches!(outcome, Outcome::Expired | Outcome::Unknown(UnknownReason::BeforeGenesis)));
    // Only ids that entered the log at different times fail without a reason of their own.
    let has_no_reason = outcomes
        .iter()
        .all(|outcome| matches!(outcome, Outcome::Rejected { reason: ResultCode::LinkedFailed, .. }));
    (has_unusable_id || has_no_reason).then_some(Step::RenewIds)
}

/// A keyed group without an answer. Dropping it reports it as pending, so each member gets exactly one outcome.
struct OpenGroup {
    operations: Vec<Operation>,
    /// False if the group was signed elsewhere.
    can_renew_ids: bool,
    /// Its indexes in the call. Empty once it has been reported.
    range: Range<usize>,
    cause: PendingCause,
    on_outcome: Callback,
}

impl OpenGroup {
    async fn resolve_outcomes(mut self, shared: Weak<Shared>, step: Step, deadline: Instant) {
        let Some(shared) = shared.upgrade() else { return };
        if let Ok(Some(outcomes)) = timeout_at(deadline, self.run_steps(&shared, step)).await {
            report_outcomes(&self.on_outcome, mem::take(&mut self.range), outcomes.into_iter());
        }
    }

    async fn run_steps(&mut self, shared: &Shared, mut step: Step) -> Option<Vec<Outcome>> {
        loop {
            match step {
                Step::ReadFirstAttempt(position) => {
                    self.cause = PendingCause::FirstAttemptUnread { position };
                    let _permit = shared.first_attempt_reads.acquire().await;
                    match shared.reader.read_entries(position, self.operations.len()).await {
                        Ok(Some(receipts)) => return Some(compare_attempts(&self.operations, &receipts)),
                        Ok(None) => {
                            return Some(vec![
                                Outcome::Unknown(UnknownReason::HistoryPruned);
                                self.range.len()
                            ]);
                        }
                        Err(error) => tracing::debug!(position, "cannot read a first attempt: {error}"),
                    }
                }
                Step::RenewIds | Step::ProbeKey if !self.can_renew_ids => {
                    self.cause = PendingCause::UnusableIds;
                    return None;
                }
                Step::RenewIds | Step::ProbeKey => {
                    renew_ids(&shared.reader, &mut self.operations);
                    let content = Content::Unsigned(self.operations.clone().into());
                    let queue = |on_outcome| shared.queue_content(content, on_outcome);
                    match collect_outcomes(self.operations.len(), queue).await {
                        Ok(outcomes) => match find_next_step(&outcomes) {
                            Some(next_step @ Step::ReadFirstAttempt(_)) => {
                                step = next_step;
                                continue;
                            }
                            Some(Step::ProbeKey) if matches!(step, Step::ProbeKey) => {
                                self.cause = PendingCause::KeyCapacityExceeded;
                                return None;
                            }
                            Some(next_step) => step = next_step,
                            None => return Some(outcomes),
                        },
                        Err(SubmitError::Overloaded { .. }) => {}
                        Err(_) => return None,
                    }
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

impl Drop for OpenGroup {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let outcomes = std::iter::repeat(Outcome::Pending(self.cause.clone()));
            report_outcomes(&self.on_outcome, self.range.clone(), outcomes);
        }
    }
}

/// `receipts` hold at least one consecutive entry, from the first member of the group that bound the key of `group`.
pub(crate) fn compare_attempts(group: &[Operation], receipts: &[Receipt]) -> Vec<Outcome> {
    let logged: Vec<_> = receipts.iter().map(|receipt| receipt.get_entry().operation).collect();
    // A shorter first attempt ends early, and a longer one has `linked` set on the last entry here.
    let member_count = split_groups(&logged).next().map_or(0, |members| members.len());
    let mut group = group.to_vec();
    replace_ids(&mut group, logged.iter().map(|operation| operation.id));
    let is_same = member_count == group.len()
        && group.iter().zip(&logged).all(|(operation, logged)| operation.is_same_request(logged));
    let describe_member = |(index, operation)| {
        let receipt = receipts[usize::min(index, member_count - 1)].clone();
        if is_same { Outcome::from_receipt(operation, receipt) } else { Outcome::Conflict(receipt) }
    };
    group.iter().enumerate().map(describe_member).collect()
}

fn renew_ids(reader: &Reader, group: &mut [Operation]) {
    let time_ms = reader.get_time_us() / 1000;
    replace_ids(group, std::iter::repeat_with(|| TransferId::new(time_ms, rand::random())));
}

/// A member may capture or void a hold of the same group, so it follows that hold's id.
pub(crate) fn replace_ids(group: &mut [Operation], ids: impl Iterator<Item = TransferId>) {
    let mut new_ids = HashMap::new();
    for (operation, id) in group.iter_mut().zip(ids) {
        if let Action::Capture { hold_id, .. } | Action::Void { hold_id } = operation.get_action()
            && let Some(hold_id) = new_ids.get(&hold_id)
        {
            operation.argument = *TransferId::as_bytes(hold_id);
        }
        new_ids.insert(mem::replace(&mut operation.id, id), id);
    }
}
