//! The decision table of a request with an idempotency key: the state of its ids against the state of its key.
//!
//! `clients/tests/test_retry_table.py` sends a request for each pair. `journal/replacement-ids.md` has the reasons.

use crate::UnknownReason;

/// What is known about the caller's ids of one linked group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum IdState {
    /// Not sent yet, and all within their window.
    Current,
    /// Not sent yet, and all past their window.
    Stale,
    /// Not sent yet, and only some are past their window.
    PartlyStale,
    /// Not sent yet. Some are ahead of their window, and none is past it.
    Future,
    /// The log has `duplicate_key` for an id that every repeat of the request carries.
    Logged,
    /// An id is logged with other content or other neighbors. That is no conflict if the key is bound.
    Regrouped,
    /// Rejected for a capacity or a permission, which may have left the key unbound.
    Refused,
    /// An id may have paid in pruned blocks, or before the genesis.
    Unknowable(UnknownReason),
    /// None has paid, and new ids may stand in for them now.
    Replaceable,
    /// None has paid, but the group was signed elsewhere.
    Signed,
    /// Ids that replaced them may have paid under a key that has since become due.
    TooOld,
    /// So far ahead that a key which is bound or renewed now would be due while they can still pay.
    TooEarly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyState {
    Unread,
    Unbound,
    /// Bound by the group at this position, and perhaps due while a repeat of the request can still pay.
    Bound(u64),
    /// Bound by the group at this position, until no repeat of the request can pay or for a whole key period.
    Retained(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// Submit the caller's ids. A submitter only looks up a group that is all stale.
    Submit,
    /// Learn the outcomes of the stale ids, without using up the others.
    LookUpStaleIds,
    /// Submit the group with a new id for each that cannot enter the log.
    ReplaceIds,
    LookUpKey,
    ReadFirstAttempt(u64),
    ReportConflict,
    ReportUnknown(UnknownReason),
    ReportPending,
}

#[rustfmt::skip]
pub(super) fn select_decision(ids: IdState, key: KeyState) -> Decision {
    use {Decision::*, IdState::*, KeyState::*};
    match (ids, key) {
        (Current | Stale,         _)                  => Submit,
        (PartlyStale,             _)                  => LookUpStaleIds,
        (Future | Replaceable,    Unread | Unbound)   => ReplaceIds,
        (Logged,                  Bound(position))    => ReadFirstAttempt(position),
        (_,                       Unread | Bound(_))  => LookUpKey,
        (TooEarly,                _)                  => ReportPending,
        (_,                       Retained(position)) => ReadFirstAttempt(position),
        (Refused,                 Unbound)            => ReplaceIds,
        (Signed,                  Unbound)            => ReportPending,
        (Regrouped,               Unbound)            => ReportConflict,
        (Unknowable(reason),      Unbound)            => ReportUnknown(reason),
        (TooOld | Logged,         Unbound)            => ReportUnknown(UnknownReason::IdTooOld),
    }
}
