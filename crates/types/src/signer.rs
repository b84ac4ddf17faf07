//! Keys that may sign envelopes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::PublicKey;

/// An index into the ledger's append-only signer table.
pub type SignerIndex = u16;

pub const MAX_SIGNERS: usize = 1 << SignerIndex::BITS;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Permissions(pub u8);

impl Permissions {
    /// Transfer, and open wallets.
    pub const TRANSFER: Self = Self(1);
    /// Debit an issuer account, which creates money.
    pub const DEBIT_ISSUER: Self = Self(2);
    /// Freeze and unfreeze accounts.
    pub const FREEZE: Self = Self(4);
    /// Add and revoke signers, and open issuer accounts.
    pub const ADMINISTER: Self = Self(8);
    /// Set the balance limits of accounts.
    pub const LIMITS: Self = Self(16);
    pub const ALL: Self = Self(31);
    pub const ALL_OF_FORMAT_1: Self = Self(15);
    /// The mask that removes no permission, including those of later releases.
    pub const UNRESTRICTED: Self = Self(u8::MAX);

    #[inline]
    pub fn contains(self, required: Self) -> bool {
        self.0 & required.0 == required.0
    }
}

impl std::ops::BitAnd for Permissions {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl std::ops::BitOr for Permissions {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    pub public_key: PublicKey,
    pub permissions: Permissions,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub revoked: bool,
}
