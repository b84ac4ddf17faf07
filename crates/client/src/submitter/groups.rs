//! Makes the outcomes of a linked group consistent. The ledger compares ids one by one, so a group that
//! differs from the logged one gets a mix such as `committed, linked_failed`, which invites a second payment.

use std::collections::BTreeMap;

use attestlog_types::Operation;
use attestlog_types::key_lookup::is_keyed_attempt;

use super::keyed::request::is_decided_by_key;
use crate::{Outcome, Receipt};

/// Holds the outcomes of each linked group until every member has one.
#[derive(Default)]
pub(super) struct GroupCollector {
    /// By the index of the group's first member.
    groups: BTreeMap<usize, OpenGroup>,
}

struct OpenGroup {
    outcomes: Vec<Option<Outcome>>,
    missing_count: usize,
}

impl GroupCollector {
    /// Adds the outcome of `operations[index]`, at most once for each index. If that completes its group,
    /// calls `report` with the index and final outcome of each member.
    pub fn add_outcome(
        &mut self,
        operations: &[Operation],
        index: usize,
        mut outcome: Outcome,
        mut report: impl FnMut(usize, Outcome),
    ) {
        if !operations[index].linked && (index == 0 || !operations[index - 1].linked) {
            reconcile_group(&operations[index..=index], std::slice::from_mut(&mut outcome));
            return report(index, outcome);
        }
        let start = self.open_group(operations, index);
        let group = self.groups.get_mut(&start).expect("the group is open");
        group.outcomes[index - start] = Some(outcome);
        group.missing_count -= 1;
        if group.missing_count == 0 {
            let mut outcomes: Vec<_> = group.outcomes.drain(..).flatten().collect();
            self.groups.remove(&start);
            reconcile_group(&operations[start..start + outcomes.len()], &mut outcomes);
            (start..).zip(outcomes).for_each(|(index, outcome)| report(index, outcome));
        }
    }

    /// Returns whether the group that holds `index` is open, and [`is_attempt_expired`].
    pub fn has_expired_neighbor(&self, operations: &[Operation], index: usize, first_time_ms: u64) -> bool {
        self.groups.range(..=index).next_back().is_some_and(|(&start, OpenGroup { outcomes, .. })| {
            let group = &operations[start..start + outcomes.len()];
            index < start + group.len()
                && is_attempt_expired(group, outcomes.iter().map(Option::as_ref), first_time_ms)
        })
    }

    /// Returns the key of the group that holds `index`.
    fn open_group(&mut self, operations: &[Operation], index: usize) -> usize {
        if let Some((&start, group)) = self.groups.range(..=index).next_back()
            && index < start + group.outcomes.len()
        {
            return start;
        }
        let is_linked = |operation: &&Operation| operation.linked;
        let start = index - operations[..index].iter().rev().take_while(is_linked).count();
        let member_count = operations[start..].iter().take_while(is_linked).count() + 1;
        self.groups
            .insert(start, OpenGroup { outcomes: vec![None; member_count], missing_count: member_count });
        start
    }
}

/// Returns whether `group` has a key, and a decided id that no block admits any more. The ledger then gives its other
/// ids no outcome, so it is of no use to wait for those. Ids before `first_time_ms` are past their window.
pub(crate) fn is_attempt_expired<'a>(
    group: &[Operation],
    outcomes: impl Iterator<Item = Option<&'a Outcome>>,
    first_time_ms: u64,
) -> bool {
    if !is_keyed_attempt(&group[0]) {
        return false;
    }
    let (mut has_expired_id, mut is_committed, mut has_other_members) = (false, false, false);
    for (index, outcome) in outcomes.enumerate().filter_map(|(index, outcome)| Some((index, outcome?))) {
        if let Some(receipt) = outcome.get_receipt() {
            has_expired_id |= group[index].id.get_time_ms() < first_time_ms;
            has_other_members |= outcome.is_conflict() || has_other_neighbor(group, index, receipt);
        }
        has_expired_id |= matches!(outcome, Outcome::Expired | Outcome::Unknown(_));
        is_committed |= matches!(outcome, Outcome::Committed(_));
    }
    // If the whole group may have committed, the other receipts are only late.
    has_expired_id && (has_other_members || !is_committed)
}

/// Reconciles the outcomes of a submission, unless its key gives the answer.
pub(crate) fn reconcile_group(group: &[Operation], outcomes: &mut [Outcome]) {
    if !is_decided_by_key(group, outcomes) {
        reconcile_ids(group, outcomes);
    }
}

/// `Rejected` and `Expired` permit a new id, so they remain only if they hold for the whole of `group`.
pub(crate) fn reconcile_ids(group: &[Operation], outcomes: &mut [Outcome]) {
    let has_other_members = outcomes.iter().enumerate().any(|(index, outcome)| {
        matches!(outcome, Outcome::Conflict(_))
            || outcome.get_receipt().is_some_and(|receipt| has_other_neighbor(group, index, receipt))
    });
    // The end of a committed group stays committed: all of it took effect, at once and in this order.
    let is_rejected_suffix = matches!(&outcomes[0],
        Outcome::Rejected { receipt, .. } if receipt.get_linked_predecessor().is_some());
    if has_other_members || is_rejected_suffix {
        for outcome in outcomes.iter_mut().filter(|outcome| !matches!(outcome, Outcome::Conflict(_))) {
            *outcome = Outcome::GroupConflict(outcome.get_receipt().cloned());
        }
        return;
    }
    let pending = outcomes.iter().find(|outcome| matches!(outcome, Outcome::Pending(_)));
    let undecided =
        pending.or_else(|| outcomes.iter().find(|outcome| matches!(outcome, Outcome::Unknown(_))));
    if let Some(undecided) = undecided.cloned() {
        for outcome in outcomes.iter_mut().filter(|outcome| !matches!(outcome, Outcome::Committed(_))) {
            *outcome = undecided.clone();
        }
    }
}

/// Returns whether the log has another operation than `group` before or after the member at `index`.
fn has_other_neighbor(group: &[Operation], index: usize, receipt: &Receipt) -> bool {
    let differs = |neighbor: Option<Receipt>, expected: &Operation| {
        neighbor.is_none_or(|neighbor| !neighbor.get_entry().operation.is_same_request(expected))
    };
    (index > 0 && differs(receipt.get_linked_predecessor(), &group[index - 1]))
        || group.get(index + 1).is_some_and(|next| differs(receipt.get_linked_successor(), next))
}
