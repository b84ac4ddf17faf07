//! Linked groups with an idempotency key. The engine knows only ids, so this layer intercepts its outcomes and runs
//! the steps of [`KeyedRequest`] for each group that they do not answer.

mod decision;
pub(crate) mod request;

use std::mem;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_types::Operation;
use attestlog_types::wire::Refusal;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use super::submission::Content;
use super::{OutcomeCallback, Shared, collect_outcomes};
use crate::{Outcome, PendingCause, Reader, Receipt, UnknownReason};
use request::{KeyedRequest, Step, is_answer};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A request sends one group with new ids and one lookup of its key at once. Each later group waits for `RETRY_DELAY`.
pub(crate) const UNDELAYED_STEP_COUNT: usize = 2;

/// The later attempts of a call have its `deadline`, and use its capacity. They can therefore neither be refused as
/// `Overloaded`, nor take capacity from other calls.
struct KeyedCall {
    /// The cluster's time at which the first attempt was chosen.
    start_time_us: u64,
    /// Set if the content was signed elsewhere.
    relay_origin: Option<u64>,
    deadline: Instant,
    reporter: Mutex<Reporter>,
}

struct Reporter {
    on_outcome: OutcomeCallback,
    unreported_count: usize,
    permit: Option<OwnedSemaphorePermit>,
}

impl KeyedCall {
    fn report_outcomes(&self, range: Range<usize>, outcomes: impl Iterator<Item = Outcome>) {
        let Reporter { on_outcome, unreported_count, permit } = &mut *self.reporter.lock();
        *unreported_count -= range.len();
        // A caller that has all its outcomes must find the capacity free again.
        permit.take_if(|_| *unreported_count == 0);
        range.zip(outcomes).for_each(|(index, outcome)| on_outcome(index, outcome));
    }
}

/// Queues `content`, which has a keyed group.
pub(super) fn queue_keyed_content(
    shared: &Arc<Shared>,
    content: Content,
    deadline: Instant,
    on_outcome: OutcomeCallback,
    permit: OwnedSemaphorePermit,
) {
    let start_time_us = shared.reader.get_time_us();
    let (first_attempt, relay_origin) = match &content {
        Content::Unsigned(operations) => {
            (Content::Unsigned(create_first_attempt(&shared.reader, operations, start_time_us).into()), None)
        }
        Content::Signed(_, origin) => (content.clone(), Some(*origin)),
    };
    let reporter =
        Reporter { on_outcome, unreported_count: content.get_operations().len(), permit: Some(permit) };
    let call = Arc::new(KeyedCall { start_time_us, relay_origin, deadline, reporter: Mutex::new(reporter) });
    shared.queue_content(first_attempt, deadline, Box::new(intercept_outcomes(shared, content, call)), None);
}

fn create_first_attempt(reader: &Reader, operations: &[Operation], now_us: u64) -> Vec<Operation> {
    let mut first_attempt = operations.to_vec();
    for group in first_attempt.split_inclusive_mut(|operation| !operation.linked) {
        // The other first step is for ids far ahead, which the engine reports as pending.
        if group[0].idempotency_key.is_some()
            && let (_, Step::Attempt(attempt)) =
                KeyedRequest::start(reader.get_genesis(), group, None, now_us)
        {
            group.copy_from_slice(&attempt);
        }
    }
    first_attempt
}

/// Returns the callback for the engine, which reports the members of a group together and in order.
fn intercept_outcomes(
    shared: &Arc<Shared>,
    content: Content,
    call: Arc<KeyedCall>,
) -> impl FnMut(usize, Outcome) + Send + 'static {
    let (runtime, shared) = (shared.runtime.clone(), Arc::downgrade(shared));
    let mut outcomes = Vec::new();
    move |index, outcome| {
        let operations = content.get_operations();
        outcomes.push(outcome);
        if operations[index].linked {
            return;
        }
        let range = index + 1 - outcomes.len()..index + 1;
        if operations[range.start].idempotency_key.is_none() || is_answer(&outcomes) {
            return call.report_outcomes(range, outcomes.drain(..));
        }
        let cause = match &outcomes[0] {
            Outcome::Pending(cause) => cause.clone(),
            _ => PendingCause::NoReceipt,
        };
        let group = OpenGroup { content: content.clone(), range, cause, call: call.clone() };
        runtime.spawn(group.resolve_outcomes(shared.clone(), mem::take(&mut outcomes)));
    }
}

/// A keyed group without an answer. Dropping it reports it as pending, so each member gets exactly one outcome.
struct OpenGroup {
    content: Content,
    /// Its indexes in `content`. Empty once it has been reported.
    range: Range<usize>,
    cause: PendingCause,
    call: Arc<KeyedCall>,
}

impl OpenGroup {
    async fn resolve_outcomes(mut self, shared: Weak<Shared>, outcomes: Vec<Outcome>) {
        let Some(shared) = shared.upgrade() else { return };
        if let Ok(Some(outcomes)) = timeout_at(self.call.deadline, self.run_steps(&shared, outcomes)).await {
            self.call.report_outcomes(mem::take(&mut self.range), outcomes.into_iter());
        }
    }

    /// `outcomes` are those of the first attempt.
    async fn run_steps(&mut self, shared: &Shared, mut outcomes: Vec<Outcome>) -> Option<Vec<Outcome>> {
        let (reader, group) = (&shared.reader, &self.content.get_operations()[self.range.clone()]);
        let (mut request, _) =
            KeyedRequest::start(reader.get_genesis(), group, self.call.relay_origin, self.call.start_time_us);
        let (mut step, mut step_count) = (request.handle_attempt(&outcomes, reader.get_time_us()), 0);
        loop {
            step_count += 1;
            let is_delayed = step_count > UNDELAYED_STEP_COUNT;
            step = match step {
                Step::Attempt(attempt) => {
                    outcomes = submit_group(shared, attempt, self.call.deadline, is_delayed).await?;
                    request.handle_attempt(&outcomes, reader.get_time_us())
                }
                Step::LookUpKey(lookup) => {
                    // The lookup has this submitter's signature, which a revoked signer must not obtain.
                    if let Content::Signed(envelope, _) = &self.content
                        && shared.signers.is_revoked(envelope.get_signer()).await.ok()?
                    {
                        return Some(describe_revoked_group(outcomes));
                    }
                    let outcomes = submit_group(shared, lookup, self.call.deadline, is_delayed).await?;
                    request.handle_lookup(&outcomes, reader.get_time_us())
                }
                Step::ReadFirstAttempt(position) => {
                    self.cause = PendingCause::FirstAttemptUnread { position };
                    let slots = shared.get_first_attempt_slots(self.content.get_origin(self.range.start));
                    return Some(match read_first_attempt(shared, &slots, group, position).await {
                        Some(receipts) => request.handle_first_attempt(&receipts),
                        None => vec![Outcome::Unknown(UnknownReason::HistoryPruned); group.len()],
                    });
                }
                Step::Accept => return Some(outcomes),
                Step::Answer(outcome) => return Some(vec![outcome; group.len()]),
            };
        }
    }
}

impl Drop for OpenGroup {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let outcomes = std::iter::repeat(Outcome::Pending(self.cause.clone()));
            self.call.report_outcomes(self.range.clone(), outcomes);
        }
    }
}

/// Returns the answer for a group with `outcomes`, whose key may not be looked up.
fn describe_revoked_group(outcomes: Vec<Outcome>) -> Vec<Outcome> {
    let is_pruned = |outcome: &Outcome| matches!(outcome, Outcome::Unknown(UnknownReason::HistoryPruned));
    let answer = if outcomes[0].is_conflict() {
        return outcomes;
    } else if outcomes.iter().any(is_pruned) {
        Outcome::Unknown(UnknownReason::HistoryPruned)
    } else if outcomes.iter().any(|outcome| outcome.get_receipt().is_some()) {
        Outcome::Pending(PendingCause::Refused(Refusal::RevokedSigner))
    } else {
        Outcome::Pending(PendingCause::RevokedSigner)
    };
    vec![answer; outcomes.len()]
}

/// Returns `None` if the submitter takes no more operations.
async fn submit_group(
    shared: &Shared,
    group: Vec<Operation>,
    deadline: Instant,
    is_delayed: bool,
) -> Option<Vec<Outcome>> {
    if is_delayed {
        sleep(RETRY_DELAY).await;
    }
    shared.reader.check_log_unchanged().ok()?;
    let outcomes = collect_outcomes(group.len(), |on_outcome| {
        shared.queue_content(Content::Unsigned(group.into()), deadline, on_outcome, None);
        Ok(())
    });
    outcomes.await.ok()
}

/// Returns `None` if it is pruned.
async fn read_first_attempt(
    shared: &Shared,
    slots: &Semaphore,
    group: &[Operation],
    position: u64,
) -> Option<Vec<Receipt>> {
    loop {
        let permit = slots.acquire().await;
        match shared.reader.read_entries(position, group.len()).await {
            Ok(receipts) => return receipts,
            Err(error) => tracing::debug!(position, "cannot read a first attempt: {error}"),
        }
        drop(permit);
        sleep(RETRY_DELAY).await;
    }
}
