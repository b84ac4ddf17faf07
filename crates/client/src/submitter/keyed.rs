//! Linked groups with an idempotency key. The engine knows only ids, so this layer intercepts its outcomes and runs
//! the steps of [`KeyedRequest`] for each group that they do not answer.

pub(crate) mod request;

use std::mem;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_types::Operation;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout_at};

use super::submission::Content;
use super::{OutcomeCallback, Shared, collect_outcomes};
use crate::{Outcome, PendingCause, Reader, UnknownReason};
use request::{KeyedRequest, Step, compare_attempts, is_answer};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A request sends one group with new ids and one lookup of its key at once. Each later group waits for `RETRY_DELAY`.
pub(crate) const UNDELAYED_STEP_COUNT: usize = 2;

/// The later attempts of a call have its `deadline`, and use its capacity. They can therefore neither be refused as
/// `Overloaded`, nor take capacity from other calls.
struct KeyedCall {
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
    let first_attempt = match &content {
        Content::Unsigned(operations) => replace_future_ids(&shared.reader, operations),
        Content::Signed(_) => None,
    };
    let first_attempt = first_attempt.map_or_else(|| content.clone(), |it| Content::Unsigned(it.into()));
    let reporter =
        Reporter { on_outcome, unreported_count: content.get_operations().len(), permit: Some(permit) };
    let call = Arc::new(KeyedCall { deadline, reporter: Mutex::new(reporter) });
    shared.queue_content(first_attempt, deadline, Box::new(intercept_outcomes(shared, content, call)), None);
}

/// Returns `operations` with new ids for the keyed groups that the engine would hold back, if any can have them.
fn replace_future_ids(reader: &Reader, operations: &[Operation]) -> Option<Vec<Operation>> {
    let (now_us, mut replaced, mut start) = (reader.get_time_us(), None, 0);
    for group in operations.split_inclusive(|operation| !operation.linked) {
        if group[0].idempotency_key.is_some()
            && let Some(Step::Attempt(attempt)) =
                KeyedRequest::new(reader.get_genesis(), group, true).avoid_future_ids(now_us)
        {
            replaced.get_or_insert_with(|| operations.to_vec())[start..][..group.len()]
                .copy_from_slice(&attempt);
        }
        start += group.len();
    }
    replaced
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
        let can_replace_ids = matches!(self.content, Content::Unsigned(_));
        let mut request = KeyedRequest::new(reader.get_genesis(), group, can_replace_ids);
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
                    let outcomes = submit_group(shared, lookup, self.call.deadline, is_delayed).await?;
                    request.handle_lookup(&outcomes, reader.get_time_us())
                }
                Step::ReadFirstAttempt(position) => {
                    self.cause = PendingCause::FirstAttemptUnread { position };
                    return Some(read_first_attempt(shared, group, position).await);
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

async fn read_first_attempt(shared: &Shared, group: &[Operation], position: u64) -> Vec<Outcome> {
    loop {
        let permit = shared.first_attempt_reads.acquire().await;
        match shared.reader.read_entries(position, group.len()).await {
            Ok(Some(receipts)) => return compare_attempts(group, &receipts),
            Ok(None) => return vec![Outcome::Unknown(UnknownReason::HistoryPruned); group.len()],
            Err(error) => tracing::debug!(position, "cannot read a first attempt: {error}"),
        }
        drop(permit);
        sleep(RETRY_DELAY).await;
    }
}
