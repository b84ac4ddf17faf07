//! Derives the states of the decision table from outcomes, and steps from its decisions, without I/O. The submitter
//! and the HTTP client both run it.

use std::collections::{HashMap, HashSet};
use std::mem;

use attestlog_types::epoch::EpochLimits;
use attestlog_types::key_lookup::KeyLookup;
use attestlog_types::{Action, Effect, Genesis, Operation, ResultCode, TransferId};

use super::decision::{Decision, IdState, KeyState, select_decision};
use crate::http::create_fork_safe_id;
use crate::submitter::recovery::{Timing, classify_timing};
use crate::{Outcome, PendingCause, Receipt, UnknownReason};

const MAX_ID_TIME_MS: i64 = (1 << 48) - 1;

/// What the caller of [`KeyedRequest`] does next.
pub(crate) enum Step {
    /// Submit this group, and pass its outcomes to [`KeyedRequest::handle_attempt`].
    Attempt(Vec<Operation>),
    /// Submit this group, which can neither take effect nor bind the key, and pass its outcomes to
    /// [`KeyedRequest::handle_lookup`].
    LookUpKey(Vec<Operation>),
    /// The key belongs to the group at this log position. [`KeyedRequest::handle_first_attempt`] gives the answer.
    ReadFirstAttempt(u64),
    /// The outcomes of the last attempt are the answer.
    Accept,
    /// This is the answer for every member.
    Answer(Outcome),
}

pub(crate) struct KeyedRequest<'a> {
    genesis: &'a Genesis,
    /// With the caller's ids.
    group: &'a [Operation],
    /// The origin of the token that relays the group, if that was signed elsewhere.
    relay_origin: Option<u64>,
    start_time_us: u64,
    ids: IdState,
    /// Whether the ids that were current at the start have been submitted.
    has_sent_current_ids: bool,
    /// Those of the last attempt.
    sent_ids: Vec<TransferId>,
    /// The ids that the last attempt left unused, because another of its ids had expired.
    unused_ids: HashSet<TransferId>,
    /// The cause of the last rejection that may have left the key unbound.
    refusal: Option<PendingCause>,
    /// The time of the oldest block that holds a member of the last attempt with its own content. `None` if an id is
    /// logged with other content, which stays a conflict whatever the key's state.
    logged_time_us: Option<u64>,
}

impl<'a> KeyedRequest<'a> {
    /// Returns the request and its first step.
    pub fn start(
        genesis: &'a Genesis,
        group: &'a [Operation],
        relay_origin: Option<u64>,
        now_us: u64,
    ) -> (Self, Step) {
        let mut request = Self {
            genesis,
            group,
            relay_origin,
            start_time_us: now_us,
            ids: IdState::Current,
            has_sent_current_ids: false,
            sent_ids: Vec::new(),
            unused_ids: HashSet::new(),
            refusal: None,
            logged_time_us: None,
        };
        if relay_origin.is_none() {
            request.ids = request.classify_unsent_ids();
        }
        let step = request.select_step(KeyState::Unread, now_us);
        (request, step)
    }

    pub fn handle_attempt(&mut self, outcomes: &[Outcome], now_us: u64) -> Step {
        if is_answer(outcomes) {
            return Step::Accept;
        }
        let key = find_first_position(outcomes).map_or(KeyState::Unread, KeyState::Bound);
        let is_undecided = |outcome: &&Outcome| matches!(outcome, Outcome::Pending(cause) if !matches!(cause, PendingCause::FutureId | PendingCause::ExpiredNeighbor));
        let members = self.sent_ids.iter().zip(outcomes);
        let unused = members.filter(|(_, it)| matches!(it, Outcome::Pending(PendingCause::ExpiredNeighbor)));
        self.unused_ids = unused.map(|(id, _)| *id).collect();
        let has_foreign_id = outcomes.iter().any(|outcome| matches!(outcome, Outcome::Conflict(_)));
        let own_receipts = iter_own_receipts(outcomes).filter(|_| !has_foreign_id);
        self.logged_time_us = own_receipts.map(|it| it.get_header().timestamp_us).min();
        self.ids = if self.has_logged_duplicate(outcomes) {
            IdState::Logged
        } else if let Some(pending) = outcomes.iter().find(is_undecided) {
            return Step::Answer(pending.clone());
        } else if outcomes.iter().any(Outcome::is_conflict) {
            IdState::Regrouped
        } else if let Some(reason) = outcomes.iter().find_map(|outcome| self.get_unknown_reason(outcome)) {
            IdState::Unknowable(reason)
        } else if let Some(cause) = find_refusal(outcomes) {
            if self.refusal.replace(cause.clone()).is_some() {
                return Step::Answer(Outcome::Pending(cause));
            }
            IdState::Refused
        } else {
            IdState::Replaceable
        };
        self.select_step(key, now_us)
    }

    pub fn handle_lookup(&mut self, outcomes: &[Outcome], now_us: u64) -> Step {
        let receipt = match &outcomes[1] {
            Outcome::Rejected { receipt, .. } => receipt,
            pending @ Outcome::Pending(_) => return Step::Answer(pending.clone()),
            _ => return Step::LookUpKey(self.create_lookup(now_us)),
        };
        let key = find_first_position(outcomes).map_or(KeyState::Unbound, KeyState::Retained);
        // Only the log's own time shows that no attempt is still on its way, and how long the key lasts.
        self.select_step(key, receipt.get_header().timestamp_us)
    }

    /// Returns the answer. `receipts` are as for `compare_attempts`.
    pub fn handle_first_attempt(&self, receipts: &[Receipt]) -> Vec<Outcome> {
        let binding_ms = (receipts[0].get_header().timestamp_us / 1000) as i64;
        if binding_ms <= ReplacementTimes::new(self.genesis, self.group).last_block_ms {
            return compare_attempts(self.group, receipts);
        }
        // That is no attempt with these ids. One may have paid earlier, under a key that then became due.
        let reason = match self.ids {
            IdState::Unknowable(reason) => reason,
            _ => (self.group.iter())
                .filter_map(|member| UnknownReason::for_absent_id(self.genesis, &member.id))
                .find_map(|reason| self.get_unknown_reason(&Outcome::Unknown(reason)))
                .unwrap_or(UnknownReason::IdTooOld),
        };
        vec![Outcome::Unknown(reason); self.group.len()]
    }

    fn select_step(&mut self, key: KeyState, now_us: u64) -> Step {
        let (times, now_ms) = (ReplacementTimes::new(self.genesis, self.group), (now_us / 1000) as i64);
        let key_period_us = 1_000_000 * u64::from(EpochLimits::MIN_KEY_PERIOD_SECONDS);
        let needs_new_ids = matches!(self.ids, IdState::Future | IdState::Replaceable | IdState::Refused);
        let ids = match self.ids {
            _ if needs_new_ids && now_ms > times.last_block_ms => IdState::TooOld,
            _ if needs_new_ids && now_ms.min(times.last_id_ms) < times.first_id_ms => IdState::TooEarly,
            _ if needs_new_ids && self.relay_origin.is_some() => IdState::Signed,
            // The logged group may be this request's own, with some ids replaced.
            IdState::Regrouped
                if self.logged_time_us.is_some_and(|it| (it + key_period_us) / 1000 <= now_us / 1000) =>
            {
                IdState::TooOld
            }
            ids => ids,
        };
        match select_decision(ids, key) {
            Decision::Submit => {
                self.has_sent_current_ids = true;
                self.start_attempt(self.group.to_vec())
            }
            Decision::LookUpStaleIds => self.start_attempt(self.create_stale_group()),
            Decision::ReplaceIds => {
                let attempt = self.replace_ids(now_ms.min(times.last_id_ms) as u64);
                self.start_attempt(attempt)
            }
            Decision::LookUpKey => Step::LookUpKey(self.create_lookup(now_us)),
            Decision::ReadFirstAttempt(position) => Step::ReadFirstAttempt(position),
            Decision::ReportConflict => Step::Accept,
            Decision::ReportUnknown(reason) => Step::Answer(Outcome::Unknown(reason)),
            Decision::ReportPending => Step::Answer(Outcome::Pending(match (ids, key, &self.refusal) {
                (IdState::TooEarly, ..) => PendingCause::IdTooEarly,
                (.., Some(PendingCause::MissingPermission)) => PendingCause::MissingPermission,
                _ => PendingCause::UnusableIds,
            })),
        }
    }

    fn start_attempt(&mut self, attempt: Vec<Operation>) -> Step {
        self.sent_ids = attempt.iter().map(|member| member.id).collect();
        Step::Attempt(attempt)
    }

    fn get_start_timing(&self, member: &Operation) -> Timing {
        classify_timing(self.genesis, self.start_time_us, std::iter::once(member))
    }

    fn classify_unsent_ids(&self) -> IdState {
        let timings = || self.group.iter().map(|member| self.get_start_timing(member));
        match timings().filter(|timing| *timing == Timing::Past).count() {
            0 if timings().all(|timing| matches!(timing, Timing::Current(_))) => IdState::Current,
            0 => IdState::Future,
            stale_count if stale_count == self.group.len() => IdState::Stale,
            _ => IdState::PartlyStale,
        }
    }

    /// A gateway generates missing ids anew for each request, so one current id does not count by itself.
    fn has_logged_duplicate(&self, outcomes: &[Outcome]) -> bool {
        let logged = Vec::from_iter(self.group.iter().zip(outcomes).filter(|(member, outcome)| {
            outcome.get_receipt().is_some_and(|receipt| receipt.get_entry().operation.id == member.id)
        }));
        logged.iter().any(|(member, outcome)| {
            find_first_position(std::slice::from_ref(outcome)).is_some()
                && (logged.len() == self.group.len() || self.get_start_timing(member) == Timing::Past)
        })
    }

    fn get_unknown_reason(&self, outcome: &Outcome) -> Option<UnknownReason> {
        let Outcome::Unknown(reason) = *outcome else { return None };
        // Generated balances come from no earlier system, so they reflect no earlier payment.
        (reason != UnknownReason::BeforeGenesis || !self.genesis.generated_accounts).then_some(reason)
    }

    /// Returns the group with a random stale id for each that is not stale.
    fn create_stale_group(&self) -> Vec<Operation> {
        let times_ms = self.group.iter().map(|member| member.id.get_time_ms());
        let oldest_ms = times_ms.min().expect("a group has a member");
        let convert_member = |member: &Operation| match self.get_start_timing(member) {
            Timing::Past => *member,
            _ => Operation { id: create_fork_safe_id(oldest_ms), ..*member },
        };
        self.group.iter().map(convert_member).collect()
    }

    /// An unsent or unused current id stays, since only the ledger can show that it has not paid. A capture or void of the
    /// group's own hold stays only with that hold, because its content would change.
    fn replace_ids(&mut self, time_ms: u64) -> Vec<Operation> {
        let (may_keep_ids, mut replaced_ids) =
            (!mem::replace(&mut self.has_sent_current_ids, true), HashSet::new());
        let ids = self.group.iter().map(|member| {
            let is_current = matches!(self.get_start_timing(member), Timing::Current(_));
            if (may_keep_ids || self.unused_ids.contains(&member.id))
                && is_current
                && get_hold_id(member).is_none_or(|id| !replaced_ids.contains(&id))
            {
                return member.id;
            }
            replaced_ids.insert(member.id);
            create_fork_safe_id(time_ms)
        });
        apply_ids(self.group, ids)
    }

    pub fn create_lookup(&self, now_us: u64) -> Vec<Operation> {
        // The newest id may be all that a repeat carries.
        let newest = self.group.iter().max_by_key(|member| member.id).expect("a group has a member");
        let ReplacementTimes { last_block_ms, .. } = ReplacementTimes::new(self.genesis, &[*newest]);
        let lookup = KeyLookup {
            key: self.group[0].idempotency_key.expect("the group has a key"),
            retain_until_ms: last_block_ms.clamp(0, MAX_ID_TIME_MS) as u64,
            origin: self.relay_origin.unwrap_or(self.group[0].origin),
        };
        // A gateway proves as many members of the first attempt as the lookup has.
        let times_ms =
            std::iter::once(0).chain(std::iter::repeat(now_us / 1000)).take(self.group.len().max(2));
        lookup.create_group(&Vec::from_iter(times_ms.map(create_fork_safe_id)))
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
}

/// Returns whether the outcomes of an attempt hold for its key.
pub(crate) fn is_answer(outcomes: &[Outcome]) -> bool {
    if find_first_position(outcomes).is_some() {
        return false;
    }
    if outcomes.iter().any(|outcome| matches!(outcome, Outcome::Committed(_))) {
        return true;
    }
    // A rejection is final only if it bound the key. That takes ids that were all new in one block.
    let get_position = |outcome: &Outcome| match outcome {
        Outcome::Rejected { receipt, .. } => Some(receipt.get_position()),
        _ => None,
    };
    let is_consecutive = get_position(&outcomes[0]).is_some_and(|first| {
        (first..).zip(outcomes).all(|(position, outcome)| get_position(outcome) == Some(position))
    });
    is_consecutive && find_refusal(outcomes).is_none()
}

/// Returns the cause of a rejection that leaves the key unbound if it is the ledger's or the signer's fault. The
/// entries do not show whether it is.
fn find_refusal(outcomes: &[Outcome]) -> Option<PendingCause> {
    if is_rejected_as(&outcomes[0], ResultCode::CapacityExceeded) {
        return Some(PendingCause::KeyCapacityExceeded);
    }
    let is_unauthorized = outcomes.iter().any(|outcome| is_rejected_as(outcome, ResultCode::Unauthorized));
    is_unauthorized.then_some(PendingCause::MissingPermission)
}

/// Returns whether `group` has a key and no id of it is known to have moved money or to be another request's. Its key
/// then decides the answer, whichever groups the log holds its ids in. A rejection beside a used id binds no key.
pub(crate) fn is_decided_by_key(group: &[Operation], outcomes: &[Outcome]) -> bool {
    let is_used = |outcome: &Outcome| matches!(outcome, Outcome::Committed(_)) || outcome.is_conflict();
    group[0].idempotency_key.is_some() && !outcomes.iter().any(is_used)
}

fn is_rejected_as(outcome: &Outcome, expected: ResultCode) -> bool {
    matches!(outcome, Outcome::Rejected { reason, .. } if *reason == expected)
}

/// The entry of a `Conflict` is another request's, and so may have another key.
fn iter_own_receipts(outcomes: &[Outcome]) -> impl Iterator<Item = &Receipt> {
    outcomes
        .iter()
        .filter(|outcome| !matches!(outcome, Outcome::Conflict(_)))
        .filter_map(Outcome::get_receipt)
}

/// Returns the log position of the group that bound the key, if the group with `outcomes` found it bound.
pub fn find_first_position(outcomes: &[Outcome]) -> Option<u64> {
    iter_own_receipts(outcomes).find_map(|receipt| match receipt.get_entry().effect {
        Some(Effect::DuplicateKey { first_position }) => Some(first_position),
        _ => None,
    })
}

/// `receipts` hold at least one consecutive entry, from the first member of the group that bound the key of `group`.
fn compare_attempts(group: &[Operation], receipts: &[Receipt]) -> Vec<Outcome> {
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

fn get_hold_id(operation: &Operation) -> Option<TransferId> {
    let (Action::Capture { hold_id, .. } | Action::Void { hold_id }) = operation.get_action() else {
        return None;
    };
    Some(hold_id)
}

/// A member may capture or void a hold of the same group, so it follows that hold's id.
fn apply_ids(group: &[Operation], ids: impl Iterator<Item = TransferId>) -> Vec<Operation> {
    let (mut group, mut new_ids) = (group.to_vec(), HashMap::new());
    for (operation, id) in group.iter_mut().zip(ids) {
        if let Some(hold_id) = get_hold_id(operation).and_then(|hold_id| new_ids.get(&hold_id)) {
            operation.argument = *TransferId::as_bytes(hold_id);
        }
        new_ids.insert(mem::replace(&mut operation.id, id), id);
    }
    group
}
