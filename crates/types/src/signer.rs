//! Keys that may sign envelopes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountKind, Action, PublicKey};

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

    /// Returns the permissions of `self` that `granted` lacks.
    pub fn subtract(self, granted: Self) -> Self {
        Self(self.0 & !granted.0)
    }

    /// Returns the names that `attestlog signer` takes.
    pub fn list_names(self) -> Vec<&'static str> {
        let names = ["transfer", "debit-issuer", "freeze", "administer", "limits"].into_iter().zip(0..);
        names.filter(|(_, bit)| self.0 & 1 << bit != 0).map(|(name, _)| name).collect()
    }
}

impl Action {
    /// Debiting an issuer also needs `DEBIT_ISSUER`, which depends on the state.
    pub fn get_required_permissions(&self) -> Permissions {
        use Action::*;
        match self {
            Transfer { .. } | Hold { .. } | Capture { .. } | Void { .. } | RecordBatch { .. } => {
                Permissions::TRANSFER
            }
            OpenAccount { kind: AccountKind::Wallet, .. } => Permissions::TRANSFER,
            OpenAccount { kind: AccountKind::Issuer, .. } => Permissions::ADMINISTER,
            Freeze { .. } | Unfreeze { .. } => Permissions::FREEZE,
            SetLimits { .. } => Permissions::LIMITS,
            AddSigner { .. } | RevokeSigner { .. } | SetPermissions { .. } => Permissions::ADMINISTER,
            ScheduleEpoch { .. } | CancelEpoch { .. } => Permissions::ADMINISTER,
            // The approvals and the statements in its attachment authorize an activation.
            ActivateEpoch { .. } | ExpireHold { .. } => Permissions(0),
        }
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
