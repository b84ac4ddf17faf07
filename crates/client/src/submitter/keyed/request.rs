//! The retry rule of a linked group with an idempotency key, without I/O. The submitter and the HTTP client both
//! run it. See `journal/replacement-ids.md`.

use std::collections::HashMap;
use std::mem;

use attestlog_types::{Action, Effect, Genesis, Operation, ResultCode, TransferId};

use crate::http::create_fork_safe_id;
use crate::submitter::recovery::{Timing, classify_timing};
use crate::{Outcome, PendingCause, Receipt, UnknownReason};

/// What the caller of [`KeyedRequest`] does next.
pub(crate) enum Step {
    /// Submit this group, and pass its outcomes to [`KeyedRequest::handle_attempt`].
    Attempt(Vec<Operation>),
    /// Submit this group, which can neither take effect nor bind the key, and pass its outcomes to
    /// [`KeyedRequest::handle_lookup`].
    LookUpKey(Vec<Operation>),
    /// The key belongs to the group at this log position. [`compare_attempts`] gives the answer.
    ReadFirstAttempt(u64),
    /// The outcomes of the last attempt are the answer.
    Accept,
    /// This is the answer for every member.
    Answer(Outcome),
}

/// Why the key is looked up, which decides the answer if it is not bound.
#[derive(Clone, Copy)]
enum LookupReason {
    CannotReplaceIds,
    /// An id may have paid in blocks that retention has removed.
    HistoryPruned,
    /// An id is in a logged group that has other ids, which are not content if that group has the key.
    GroupConflict,
}

pub(crate) struct KeyedRequest<'a> {
    genesis: &'a Genesis,
    /// With the caller's ids.
    group: &'a [Operation],
    /// False if the group was signed elsewhere.
    can_replace_ids: bool,
    lookup_reason: LookupReason,
    was_capacity_exceeded: bool,
}

impl<'a> KeyedRequest<'a> {
    pub fn new(genesis: &'a Genesis, group: &'a [Operation], can_replace_ids: bool) -> Self {
        let lookup_reason = LookupReason::CannotReplaceIds;
        Self { genesis, group, can_replace_ids, lookup_reason, was_capacity_exceeded: false }
    }

    /// Returns the first step, unless it is an attempt with the caller's ids. An old id is always tried first,
    /// because it may have paid without the key.
    pub fn avoid_future_ids(&mut self, now_us: u64) -> Option<Step> {
        matches!(classify_timing(self.genesis, now_us, self.group.iter()), Timing::Future(_))
            .then(|| self.replace_ids(now_us))
    }

    pub fn handle_attempt(&mut self, outcomes: &[Outcome], now_us: u64) -> Step {
        if is_answer(outcomes) {
            return Step::Accept;
        }
        if let Some(position) = find_first_position(outcomes) {
            return Step::ReadFirstAttempt(position);
        }
        for outcome in outcomes {
            match outcome {
                Outcome::Pending(PendingCause::FutureId) => {}
                Outcome::Pending(_) => return Step::Answer(outcome.clone()),
                Outcome::GroupConflict(_) => return self.look_up_key(LookupReason::GroupConflict, now_us),
                Outcome::Unknown(UnknownReason::HistoryPruned) => {
                    return self.look_up_key(LookupReason::HistoryPruned, now_us);
                }
                _ => {}
            }
        }
        // If another capacity than that for keys was full, the key is bound and the next attempt gets `duplicate_key`.
        let is_capacity_exceeded = is_rejected_as(&outcomes[0], ResultCode::CapacityExceeded);
        if mem::replace(&mut self.was_capacity_exceeded, is_capacity_exceeded) && is_capacity_exceeded {
            return Step::Answer(Outcome::Pending(PendingCause::KeyCapacityExceeded));
        }
        self.replace_ids(now_us)
    }

    pub fn handle_lookup(&mut self, outcomes: &[Outcome], now_us: u64) -> Step {
        if let Some(position) = find_first_position(outcomes) {
            return Step::ReadFirstAttempt(position);
        }
        let receipt = match &outcomes[1] {
            Outcome::Rejected { receipt, .. } => receipt,
            pending @ Outcome::Pending(_) => return Step::Answer(pending.clone()),
            _ => return self.look_up_key(self.lookup_reason, now_us),
        };
        let times = ReplacementTimes::new(self.genesis, self.group);
        // Only the log's own time shows that no attempt is still on its way.
        let block_time_ms = (receipt.get_header().timestamp_us / 1000) as i64;
        Step::Answer(match self.lookup_reason {
            LookupReason::GroupConflict => return Step::Accept,
            LookupReason::HistoryPruned => Outcome::Unknown(UnknownReason::HistoryPruned),
            _ if block_time_ms > times.last_block_ms => Outcome::Unknown(UnknownReason::IdTooOld),
            _ if block_time_ms < times.first_id_ms => Outcome::Pending(PendingCause::FutureId),
            _ if self.can_replace_ids => return self.replace_ids(now_us),
            _ => Outcome::Pending(PendingCause::UnusableIds),
        })
    }

    fn replace_ids(&mut self, now_us: u64) -> Step {
        let time_ms = ReplacementTimes::new(self.genesis, self.group).select_time_ms(now_us);
        match time_ms.filter(|_| self.can_replace_ids) {
            Some(time_ms) => {
                Step::Attempt(apply_ids(self.group, std::iter::repeat_with(|| create_fork_safe_id(time_ms))))
            }
            None => self.look_up_key(LookupReason::CannotReplaceIds, now_us),
        }
    }

    /// No block admits the first id, whose time is 0. So the ledger executes no member and binds no key, and gives
    /// the other members `duplicate_key` if the key is bound.
    fn look_up_key(&mut self, reason: LookupReason, now_us: u64) -> Step {
        self.lookup_reason = reason;
        // A gateway proves as many members of the first attempt as this group has.
        let mut group = self.group.to_vec();
        if let [member] = group[..] {
            group = vec![Operation { linked: true, ..member }, Operation { idempotency_key: None, ..member }];
        }
        let times_ms = std::iter::once(0).chain(std::iter::repeat(now_us / 1000));
        Step::LookUpKey(apply_ids(&group, times_ms.map(create_fork_safe_id)))
    }
}

/// The times that the replacement ids of a group may have. Any two blocks that admit such ids, or the caller's own,
/// are less than the shortest key period apart, so the later attempt finds the key of the earlier one.
struct ReplacementTimes {
    first_id_ms: i64,
    last_id_ms: i64,
    /// The time of the last block that admits `last_id_ms`.
    last_block_ms: i64,
}

impl ReplacementTimes {
    fn new(genesis: &Genesis, group: &[Operation]) -> Self {
        let max_offset_ms = genesis.get_max_replacement_offset_ms();
        // Every id bounds the range, since any one of them may be all that a retry repeats.
        let times_ms = || group.iter().map(|operation| operation.id.get_time_ms() as i64);
        let first_id_ms = times_ms().max().expect("a group has a member") - max_offset_ms;
        let last_id_ms = times_ms().min().expect("a group has a member") + max_offset_ms;
        Self { first_id_ms, last_id_ms, last_block_ms: last_id_ms + i64::from(genesis.id_window_after_ms) }
    }

    /// Returns `None` if no id of these times can enter a block at `now_us`.
    fn select_time_ms(&self, now_us: u64) -> Option<u64> {
        let now_ms = (now_us / 1000) as i64;
        let time_ms = now_ms.min(self.last_id_ms);
        (self.first_id_ms <= time_ms && now_ms <= self.last_block_ms).then_some(time_ms as u64)
    }
}

/// Returns whether the outcomes of an attempt hold for its key, or for ids that belong to another request.
pub(crate) fn is_answer(outcomes: &[Outcome]) -> bool {
    if find_first_position(outcomes).is_some() {
        return false;
    }
    if outcomes.iter().any(|outcome| matches!(outcome, Outcome::Committed(_) | Outcome::Conflict(_))) {
        return true;
    }
    // A rejection is final only if it bound the key. That takes capacity, and ids that were all new in one block.
    let get_position = |outcome: &Outcome| match outcome {
        Outcome::Rejected { receipt, .. } => Some(receipt.get_position()),
        _ => None,
    };
    let is_consecutive = get_position(&outcomes[0]).is_some_and(|first| {
        (first..).zip(outcomes).all(|(position, outcome)| get_position(outcome) == Some(position))
    });
    is_consecutive && !is_rejected_as(&outcomes[0], ResultCode::CapacityExceeded)
}

/// Returns whether `group` has a key and no id of it has moved money or failed for a reason of its own. Its key then
/// decides the answer, whichever groups the log holds its ids in.
pub(crate) fn is_decided_by_key(group: &[Operation], outcomes: &[Outcome]) -> bool {
    let is_unused = |outcome: &Outcome| match outcome {
        Outcome::Rejected { reason, .. } => {
            matches!(reason, ResultCode::LinkedFailed | ResultCode::DuplicateKey)
        }
        outcome => matches!(outcome, Outcome::Expired | Outcome::Unknown(_)),
    };
    group[0].idempotency_key.is_some() && outcomes.iter().all(is_unused)
}

fn is_rejected_as(outcome: &Outcome, expected: ResultCode) -> bool {
    matches!(outcome, Outcome::Rejected { reason, .. } if *reason == expected)
}

/// Returns the log position of the group that bound the key, if the group with `outcomes` found it bound.
pub fn find_first_position(outcomes: &[Outcome]) -> Option<u64> {
    // The entry of a `Conflict` is another request's, and so may have another key.
    let own_outcomes = outcomes.iter().filter(|outcome| !matches!(outcome, Outcome::Conflict(_)));
    own_outcomes.filter_map(Outcome::get_receipt).find_map(|receipt| match receipt.get_entry().effect {
        Some(Effect::DuplicateKey { first_position }) => Some(first_position),
        _ => None,
    })
}

/// `receipts` hold at least one consecutive entry, from the first member of the group that bound the key of `group`.
pub(crate) fn compare_attempts(group: &[Operation], receipts: &[Receipt]) -> Vec<Outcome> {
    let logged: Vec<_> = receipts.iter().map(|receipt| receipt.get_entry().operation).collect();
    // A shorter first attempt ends early, and a longer one has `linked` set on the last entry here.
    let member_count = logged.split_inclusive(|operation| !operation.linked).next().map_or(0, <[_]>::len);
    let group = apply_ids(group, logged.iter().map(|operation| operation.id));
    let is_same = member_count == group.len()
        && group.iter().zip(&logged).all(|(operation, logged)| operation.is_same_request(logged));
    let describe_member = |(index, operation)| {
        let receipt = receipts[usize::min(index, member_count - 1)].clone();
        if is_same { Outcome::from_receipt(operation, receipt) } else { Outcome::Conflict(receipt) }
    };
    group.iter().enumerate().map(describe_member).collect()
}

/// A member may capture or void a hold of the same group, so it follows that hold's id.
fn apply_ids(group: &[Operation], ids: impl Iterator<Item = TransferId>) -> Vec<Operation> {
    let (mut group, mut new_ids) = (group.to_vec(), HashMap::new());
    for (operation, id) in group.iter_mut().zip(ids) {
        if let Action::Capture { hold_id, .. } | Action::Void { hold_id } = operation.get_action()
            && let Some(hold_id) = new_ids.get(&hold_id)
        {
            operation.argument = *TransferId::as_bytes(hold_id);
        }
        new_ids.insert(mem::replace(&mut operation.id, id), id);
    }
    group
}
