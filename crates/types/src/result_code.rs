//! The result of executing one operation.

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    TryFromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ResultCode {
    Committed = 0,
    /// The id has an earlier outcome.
    Duplicate = 1,
    /// The block's timestamp is outside the id's window.
    OutOfWindow = 2,
    ZeroAmount = 3,
    SameAccount = 4,
    UnknownAccount = 5,
    CurrencyMismatch = 6,
    AccountFrozen = 7,
    InsufficientFunds = 8,
    Overflow = 9,
    LinkedFailed = 10,
    Unauthorized = 11,
    AccountExists = 12,
    SignerExists = 13,
    UnknownSigner = 14,
    /// The account or signer table is full.
    CapacityExceeded = 15,
    /// Revoking the signer would leave no active signer that may administer.
    LastAdministrator = 16,
    /// The account to unfreeze is not frozen.
    NotFrozen = 17,
    /// The group's idempotency key has an earlier outcome, whose position is in the entry's effect.
    DuplicateKey = 18,
    UnknownHold = 19,
    HoldExpired = 20,
    ExceedsHold = 21,
    BalanceLimitExceeded = 22,
    /// The index of a batch record is not the next free one.
    BatchConflict = 23,
    InvalidEpochConfig = 24,
    MissingApproval = 25,
    StaleEpoch = 26,
    ChangePending = 27,
    NoScheduledChange = 28,
    MembersNotReady = 29,
}

impl ResultCode {
    /// Returns whether this is the final answer for the id. An id has at most one outcome in the log.
    #[inline]
    pub fn is_outcome(self) -> bool {
        !matches!(self, Self::Duplicate | Self::OutOfWindow)
    }

    /// Returns `committed`, `rejected`, `duplicate`, `duplicate_key` or `out_of_window`.
    pub fn get_status(self) -> &'static str {
        if self.get_reason().is_some() { "rejected" } else { self.get_name() }
    }

    pub fn fits_format_1(self) -> bool {
        self as u8 <= Self::NotFrozen as u8
    }

    /// Returns the reason of a rejection.
    pub fn get_reason(self) -> Option<&'static str> {
        (self.is_outcome() && !matches!(self, Self::Committed | Self::DuplicateKey)).then(|| self.get_name())
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::Duplicate => "duplicate",
            Self::OutOfWindow => "out_of_window",
            Self::ZeroAmount => "zero_amount",
            Self::SameAccount => "same_account",
            Self::UnknownAccount => "unknown_account",
            Self::CurrencyMismatch => "currency_mismatch",
            Self::AccountFrozen => "account_frozen",
            Self::InsufficientFunds => "insufficient_funds",
            Self::Overflow => "overflow",
            Self::LinkedFailed => "linked_failed",
            Self::Unauthorized => "unauthorized",
            Self::AccountExists => "account_exists",
            Self::SignerExists => "signer_exists",
            Self::UnknownSigner => "unknown_signer",
            Self::CapacityExceeded => "capacity_exceeded",
            Self::LastAdministrator => "last_administrator",
            Self::NotFrozen => "not_frozen",
            Self::DuplicateKey => "duplicate_key",
            Self::UnknownHold => "unknown_hold",
            Self::HoldExpired => "hold_expired",
            Self::ExceedsHold => "exceeds_hold",
            Self::BalanceLimitExceeded => "balance_limit_exceeded",
            Self::BatchConflict => "batch_conflict",
            Self::InvalidEpochConfig => "invalid_epoch_config",
            Self::MissingApproval => "missing_approval",
            Self::StaleEpoch => "stale_epoch",
            Self::ChangePending => "change_pending",
            Self::NoScheduledChange => "no_scheduled_change",
            Self::MembersNotReady => "members_not_ready",
        }
    }
}
