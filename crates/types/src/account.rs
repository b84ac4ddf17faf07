//! The account record.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::DecodeError;

/// An ISO 4217 code: three upper-case ASCII letters.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(transparent)]
pub struct Currency(pub [u8; 3]);

impl Currency {
    /// The code that ISO 4217 reserves for testing.
    pub const TEST: Self = Self(*b"XTS");

    pub fn is_valid(&self) -> bool {
        self.0.iter().all(u8::is_ascii_uppercase)
    }

    /// The list changes between releases, so the ledger must not depend on it.
    pub fn is_iso_4217(&self) -> bool {
        str::from_utf8(&self.0).is_ok_and(|code| iso_currency::Currency::from_code(code).is_some())
    }
}

impl std::fmt::Display for Currency {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.escape_ascii().fmt(formatter)
    }
}

impl std::str::FromStr for Currency {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        <[u8; 3]>::try_from(text.as_bytes())
            .ok()
            .map(|letters| Self(letters.map(|letter| letter.to_ascii_uppercase())))
            .filter(Self::is_valid)
            .ok_or_else(|| DecodeError::new(format!("currency {text:?} is not a three-letter ISO 4217 code")))
    }
}

crate::codec::impl_serde_as_text!(Currency);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountKind {
    /// Not below zero, unless its limits allow an overdraft.
    Wallet = 0,
    /// May be negative.
    Issuer = 1,
}

impl AccountKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Wallet => "wallet",
            Self::Issuer => "issuer",
        }
    }
}

/// The 32-byte record that the state tree hashes, in its memory layout. An unused slot is all zero.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(C)]
pub struct Account {
    /// Minor units, within `-MAX_BALANCE..=MAX_BALANCE`.
    pub balance: i128,
    pub id: u64,
    pub currency: Currency,
    pub flags: u8,
    /// Zero.
    pub reserved: [u8; 4],
}

impl Account {
    pub const ISSUER: u8 = 1;
    /// Frozen for debits and credits. At most one of the three freeze flags is set.
    pub const FROZEN: u8 = 2;
    pub const FROZEN_FOR_DEBITS: u8 = 4;
    pub const FROZEN_FOR_CREDITS: u8 = 8;
    const FREEZE_FLAGS: u8 = Self::FROZEN | Self::FROZEN_FOR_DEBITS | Self::FROZEN_FOR_CREDITS;
    pub const MAX_BALANCE: i128 = u64::MAX as i128;

    pub fn new(id: u64, currency: Currency, kind: AccountKind, balance: i128) -> Self {
        let flags = if kind == AccountKind::Issuer { Self::ISSUER } else { 0 };
        Self { balance, id, currency, flags, reserved: [0; 4] }
    }

    #[inline]
    pub fn is_issuer(&self) -> bool {
        self.flags & Self::ISSUER != 0
    }

    /// Returns whether the account is frozen in either direction.
    #[inline]
    pub fn is_frozen(&self) -> bool {
        self.flags & Self::FREEZE_FLAGS != 0
    }

    #[inline]
    pub fn is_frozen_for_debits(&self) -> bool {
        self.flags & (Self::FROZEN | Self::FROZEN_FOR_DEBITS) != 0
    }

    #[inline]
    pub fn is_frozen_for_credits(&self) -> bool {
        self.flags & (Self::FROZEN | Self::FROZEN_FOR_CREDITS) != 0
    }

    pub fn set_frozen(&mut self, for_debits: bool, for_credits: bool) {
        self.flags &= !Self::FREEZE_FLAGS;
        self.flags |= match (for_debits, for_credits) {
            (true, true) => Self::FROZEN,
            (true, false) => Self::FROZEN_FOR_DEBITS,
            (false, true) => Self::FROZEN_FOR_CREDITS,
            (false, false) => 0,
        };
    }

    /// Returns whether `flags` and `reserved` hold only what a ledger can write.
    pub fn has_valid_flags(&self) -> bool {
        self.flags & !(Self::ISSUER | Self::FREEZE_FLAGS) == 0
            && (self.flags & Self::FREEZE_FLAGS).count_ones() <= 1
            && self.reserved == [0; 4]
    }

    pub fn get_kind(&self) -> AccountKind {
        if self.is_issuer() { AccountKind::Issuer } else { AccountKind::Wallet }
    }
}
