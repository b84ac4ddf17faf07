//! The operations of unfinished calls, and the delivery of their outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use attestlog_types::{Envelope, Operation};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::engine::submitters::SubmitterId;
use super::groups::GroupCollector;
use crate::{Outcome, PendingCause};

/// Returns the index ranges of the linked groups. An unlinked operation is a group of one.
pub(super) fn split_groups(operations: &[Operation]) -> impl Iterator<Item = Range<usize>> + '_ {
    let mut end = 0;
    operations.split_inclusive(|operation| !operation.linked).map(move |group| {
        end += group.len();
        end - group.len()..end
    })
}

/// Cloning is cheap.
#[derive(Clone)]
pub(super) enum Content {
    Unsigned(Arc<Vec<Operation>>),
    /// With the origin of the token that relays it. Its signer chooses those of its operations.
    Signed(Envelope, u64),
}

impl Content {
    pub fn get_operations(&self) -> &[Operation] {
        match self {
            Self::Unsigned(operations) => operations,
            Self::Signed(envelope, _) => envelope.get_operations(),
        }
    }

    /// Returns the origin whose share of the submitter the operation at `index` uses.
    pub fn get_origin(&self, index: usize) -> u64 {
        match self {
            Self::Unsigned(operations) => operations[index].origin,
            Self::Signed(_, origin) => *origin,
        }
    }

    /// Splits `range`, which holds whole groups, into the smallest pieces that can be sent alone.
    pub fn split_units(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> + '_ {
        let (groups, whole) = match self {
            Self::Unsigned(operations) => (&operations[range.clone()], None),
            Self::Signed(envelope, _) => (&[][..], Some(0..envelope.get_operations().len())),
        };
        split_groups(groups).map(move |group| range.start + group.start..range.start + group.end).chain(whole)
    }
}

/// One call. Dropping it reports its unresolved operations as pending, so each gets exactly one outcome.
pub(super) struct Submission {
    pub submitter: SubmitterId,
    pub content: Content,
    pub deadline: Instant,
    pub cause: PendingCause,
    /// Nothing of it is sent until a final header has reached this timestamp.
    pub min_final_timestamp_us: u64,
    is_resolved: Vec<bool>,
    unresolved_count: usize,
    groups: GroupCollector,
    on_outcome: Box<dyn FnMut(usize, Outcome) + Send>,
    permit: Option<OwnedSemaphorePermit>,
}

impl Submission {
    pub fn new(
        submitter: SubmitterId,
        content: Content,
        deadline: Instant,
        on_outcome: Box<dyn FnMut(usize, Outcome) + Send>,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Self {
        let unresolved_count = content.get_operations().len();
        let (is_resolved, cause) = (vec![false; unresolved_count], PendingCause::NoSequencer);
        let groups = GroupCollector::default();
        Self {
            submitter,
            content,
            deadline,
            cause,
            min_final_timestamp_us: 0,
            is_resolved,
            unresolved_count,
            groups,
            on_outcome,
            permit,
        }
    }

    /// Reports `outcome` with those of its linked group, unless the operation at `index` has one already.
    pub fn resolve_operation(&mut self, index: usize, outcome: Outcome) {
        if std::mem::replace(&mut self.is_resolved[index], true) {
            return;
        }
        self.unresolved_count -= 1;
        // A caller that has all its outcomes must find the capacity free again.
        self.permit.take_if(|_| self.unresolved_count == 0);
        // A panic must not end the task, which other submitters share. The panic hook reports it.
        let mut on_outcome =
            |index, outcome| drop(catch_unwind(AssertUnwindSafe(|| (self.on_outcome)(index, outcome))));
        self.groups.add_outcome(self.content.get_operations(), index, outcome, &mut on_outcome);
    }

    /// Takes a lookup's finding that the id at `index` has no outcome yet. Ids before `first_time_ms` are past
    /// their window.
    pub fn handle_unused_id(&mut self, index: usize, first_time_ms: u64) {
        if self.groups.has_expired_neighbor(self.content.get_operations(), index, first_time_ms) {
            self.resolve_operation(index, Outcome::Pending(PendingCause::ExpiredNeighbor));
        }
    }

    pub fn iter_unresolved(&self, range: Range<usize>) -> impl Iterator<Item = (usize, &Operation)> {
        range
            .filter(|index| !self.is_resolved[*index])
            .map(|index| (index, &self.content.get_operations()[index]))
    }

    pub fn has_unresolved(&self, range: Range<usize>) -> bool {
        self.is_resolved[range].contains(&false)
    }
}

impl Drop for Submission {
    fn drop(&mut self) {
        if self.unresolved_count > 0 && !std::thread::panicking() {
            for index in 0..self.is_resolved.len() {
                self.resolve_operation(index, Outcome::Pending(self.cause.clone()));
            }
        }
    }
}

/// Whole groups of one submission.
#[derive(Clone)]
pub(super) struct Part {
    pub submission_id: u64,
    pub range: Range<usize>,
    /// The lookups that it has been through, which sets the delay before the next step.
    pub lookup_count: u32,
}

impl Part {
    pub fn is_continued_by(&self, next: &Self) -> bool {
        (self.submission_id, self.range.end) == (next.submission_id, next.range.start)
    }
}

/// Appends `part`, or extends the last of `parts` if `part` continues it.
pub(super) fn push_part(parts: &mut Vec<Part>, part: Part) {
    match parts.last_mut() {
        Some(last) if last.is_continued_by(&part) => last.range.end = part.range.end,
        _ => parts.push(part),
    }
}

#[derive(Default)]
pub(super) struct SubmissionTable {
    submissions: BTreeMap<u64, Submission>,
    /// With the id of each submission. A later attempt of a keyed group has the deadline of its call.
    deadlines: BTreeSet<(Instant, u64)>,
    next_id: u64,
}

impl SubmissionTable {
    /// Returns the part that covers all of `submission`.
    pub fn insert(&mut self, submission: Submission) -> Part {
        let part =
            Part { submission_id: self.next_id, range: 0..submission.unresolved_count, lookup_count: 0 };
        self.deadlines.insert((submission.deadline, self.next_id));
        self.submissions.insert(self.next_id, submission);
        self.next_id += 1;
        part
    }

    /// Returns the submission of `part` if `part` has an unresolved operation.
    pub fn get_unresolved(&self, part: &Part) -> Option<&Submission> {
        self.submissions
            .get(&part.submission_id)
            .filter(|submission| submission.has_unresolved(part.range.clone()))
    }

    /// Applies `change` to a submission if it is unfinished, and removes it once it is finished.
    pub fn update(&mut self, submission_id: u64, change: impl FnOnce(&mut Submission)) {
        let Some(submission) = self.submissions.get_mut(&submission_id) else { return };
        change(submission);
        if submission.unresolved_count == 0 {
            self.deadlines.remove(&(submission.deadline, submission_id));
            self.submissions.remove(&submission_id);
        }
    }

    pub fn remove_submitter(&mut self, submitter: SubmitterId) {
        for (id, submission) in self.submissions.extract_if(.., |_, it| it.submitter == submitter) {
            self.deadlines.remove(&(submission.deadline, id));
        }
    }

    pub fn set_cause(&mut self, parts: &[Part], cause: &PendingCause) {
        for part in parts {
            self.update(part.submission_id, |submission| submission.cause = cause.clone());
        }
    }

    pub fn are_resolved(&self, parts: &[Part]) -> bool {
        parts.iter().all(|part| self.get_unresolved(part).is_none())
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// Returns whether any submission timed out.
    pub fn remove_timed_out(&mut self, now: Instant) -> bool {
        let initial_count = self.submissions.len();
        while let Some(&(deadline, submission_id)) = self.deadlines.first()
            && deadline <= now
        {
            self.deadlines.pop_first();
            self.submissions.remove(&submission_id);
        }
        self.submissions.len() < initial_count
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;
    use crate::generate_id;

    #[test]
    fn submissions_time_out_in_the_order_of_their_deadlines() {
        let (sender, receiver) = mpsc::channel();
        let mut table = SubmissionTable::default();
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let parts = [10, 3, 2].map(|seconds| {
            let content = Content::Unsigned(vec![Operation::new_transfer(generate_id(), 1, 2, 5)].into());
            let sender = sender.clone();
            let on_outcome = Box::new(move |_, _| sender.send(seconds).unwrap());
            table.insert(Submission::new(0, content, get_time(seconds), on_outcome, None))
        });
        table.update(parts[2].submission_id, |submission| submission.resolve_operation(0, Outcome::Expired));
        assert_eq!(table.get_next_deadline(), Some(get_time(3)));
        assert!(table.remove_timed_out(get_time(3)));
        assert_eq!(Vec::from_iter(receiver.try_iter()), [2, 3]);
        assert_eq!(table.get_next_deadline(), Some(get_time(10)));
    }
}
