//! The typed view of an operation, and the only code that knows which field holds what for each kind.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountKind, Currency, DecodeError, Hash, Operation, OperationKind, Permissions, PublicKey, SignerIndex,
    TransferId,
};

/// From 1 s to 31 days.
pub const HOLD_TIMEOUT_SECONDS: RangeInclusive<u32> = 1..=31 * 24 * 3600;

/// Bits of a `SetLimits` operation's `amount`.
const HAS_MIN_BALANCE: u64 = 1;
const HAS_MAX_BALANCE: u64 = 2;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
pub enum FreezeDirection {
    #[default]
    Both = 0,
    Debit = 1,
    Credit = 2,
}

impl FreezeDirection {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Both => "both",
            Self::Debit => "debit",
            Self::Credit => "credit",
        }
    }
}

/// What an operation asks of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// With `up_to`, `amount` is the most that may move.
    Transfer {
        debit: u64,
        credit: u64,
        amount: u64,
        up_to: bool,
    },
    OpenAccount {
        account: u64,
        currency: Currency,
        kind: AccountKind,
    },
    Freeze {
        account: u64,
        direction: FreezeDirection,
    },
    Unfreeze {
        account: u64,
        direction: FreezeDirection,
    },
    AddSigner {
        public_key: PublicKey,
        permissions: Permissions,
    },
    RevokeSigner {
        signer: SignerIndex,
    },
    /// The operation's id becomes the hold's.
    Hold {
        debit: u64,
        credit: u64,
        amount: u64,
        timeout_seconds: u32,
    },
    /// Without `amount`, it captures the whole hold.
    Capture {
        hold_id: TransferId,
        amount: Option<u64>,
    },
    Void {
        hold_id: TransferId,
    },
    /// The ledger's release of a hold that is past its deadline.
    ExpireHold {
        hold_id: TransferId,
        debit: u64,
        credit: u64,
        amount: u64,
    },
    /// Replaces both limits. `None` is the default of the account's kind.
    SetLimits {
        account: u64,
        min_balance: Option<i64>,
        max_balance: Option<u64>,
    },
    SetPermissions {
        signer: SignerIndex,
        permissions: Permissions,
    },
    RecordBatch {
        index: u64,
        name: [u8; 16],
        content: [u8; 16],
        code: u16,
    },
    ScheduleEpoch {
        attachment_hash: Hash,
    },
    ActivateEpoch {
        attachment_hash: Hash,
    },
    CancelEpoch {
        config_hash: Hash,
    },
}

impl Action {
    /// Checks the values that the types do not restrict.
    pub fn check_values(&self) -> Result<(), DecodeError> {
        let cause = match *self {
            Self::OpenAccount { currency, .. } if !currency.is_valid() => {
                format!("currency {currency} is not three upper-case letters")
            }
            Self::AddSigner { permissions, .. } | Self::SetPermissions { permissions, .. }
                if !Permissions::ALL.contains(permissions) =>
            {
                format!("permissions {} exceeds the maximum, {}", permissions.0, Permissions::ALL.0)
            }
            Self::Hold { timeout_seconds, .. } if !HOLD_TIMEOUT_SECONDS.contains(&timeout_seconds) => {
                let (min, max) = HOLD_TIMEOUT_SECONDS.into_inner();
                format!("timeout_seconds is {timeout_seconds}, expected {min} to {max}")
            }
            Self::SetLimits { min_balance: Some(i64::MIN), .. } => {
                format!("min_balance {} is below the minimum, {}", i64::MIN, -i64::MAX)
            }
            Self::SetLimits { min_balance: Some(min), max_balance: Some(max), .. }
                if i128::from(min) > i128::from(max) =>
            {
                format!("min_balance {min} is above max_balance {max}")
            }
            _ => return Ok(()),
        };
        Err(DecodeError::new(cause))
    }
}

impl Operation {
    /// Returns an unlinked operation with no key, origin or mask. `check_fields` checks the values of `action`.
    pub fn new(id: TransferId, action: Action) -> Self {
        use OperationKind as Kind;
        let create =
            |kind, debit, credit, amount| Self { kind, ..Self::new_transfer(id, debit, credit, amount) };
        let create_wide = |kind, value: [u8; 32], amount| {
            let (debit, credit, reference) =
                borsh::from_slice(&value).expect("the three fields total 32 bytes");
            Self { reference, ..create(kind, debit, credit, amount) }
        };
        match action {
            Action::Transfer { debit, credit, amount, up_to } => {
                Self { up_to, ..create(Kind::Transfer, debit, credit, amount) }
            }
            Action::OpenAccount { account, currency, kind } => Self {
                reference: crate::codec::pad_with_zeros(&currency.0),
                code: kind as u16,
                ..create(Kind::OpenAccount, account, 0, 0)
            },
            Action::Freeze { account, direction } => create(Kind::Freeze, account, 0, direction as u64),
            Action::Unfreeze { account, direction } => create(Kind::Unfreeze, account, 0, direction as u64),
            Action::AddSigner { public_key, permissions } => {
                create_wide(Kind::AddSigner, public_key.0, permissions.0.into())
            }
            Action::RevokeSigner { signer } => create(Kind::RevokeSigner, signer.into(), 0, 0),
            Action::Hold { debit, credit, amount, timeout_seconds } => Self {
                argument: u128::from(timeout_seconds).to_le_bytes(),
                ..create(Kind::Hold, debit, credit, amount)
            },
            Action::Capture { hold_id, amount } => Self {
                argument: *hold_id.as_bytes(),
                up_to: amount.is_none(),
                ..create(Kind::Capture, 0, 0, amount.unwrap_or(0))
            },
            Action::Void { hold_id } => Self { argument: *hold_id.as_bytes(), ..create(Kind::Void, 0, 0, 0) },
            Action::ExpireHold { hold_id, debit, credit, amount } => {
                Self { argument: *hold_id.as_bytes(), ..create(Kind::ExpireHold, debit, credit, amount) }
            }
            Action::SetLimits { account, min_balance, max_balance } => {
                let flags =
                    min_balance.map_or(0, |_| HAS_MIN_BALANCE) | max_balance.map_or(0, |_| HAS_MAX_BALANCE);
                let (min, max) = (min_balance.unwrap_or(0).cast_unsigned(), max_balance.unwrap_or(0));
                let argument = (u128::from(min) | u128::from(max) << 64).to_le_bytes();
                Self { argument, ..create(Kind::SetLimits, account, 0, flags) }
            }
            Action::SetPermissions { signer, permissions } => {
                create(Kind::SetPermissions, signer.into(), 0, permissions.0.into())
            }
            Action::RecordBatch { index, name, content, code } => {
                Self { reference: name, argument: content, code, ..create(Kind::RecordBatch, index, 0, 0) }
            }
            Action::ScheduleEpoch { attachment_hash } => {
                create_wide(Kind::ScheduleEpoch, attachment_hash.0, 0)
            }
            Action::ActivateEpoch { attachment_hash } => {
                create_wide(Kind::ActivateEpoch, attachment_hash.0, 0)
            }
            Action::CancelEpoch { config_hash } => create_wide(Kind::CancelEpoch, config_hash.0, 0),
        }
    }

    /// Ignores whatever `check_fields` rejects, so it is exact for every decoded operation.
    #[inline]
    pub fn get_action(&self) -> Action {
        use OperationKind as Kind;
        let Self { debit, credit, amount, up_to, .. } = *self;
        let argument = u128::from_le_bytes(self.argument);
        let get_hold_id = || TransferId::from_bytes_lossy(self.argument);
        let get_direction = || match amount {
            1 => FreezeDirection::Debit,
            2 => FreezeDirection::Credit,
            _ => FreezeDirection::Both,
        };
        match self.kind {
            Kind::Transfer => Action::Transfer { debit, credit, amount, up_to },
            Kind::OpenAccount => {
                let (currency, kind) = self.get_account_settings();
                Action::OpenAccount { account: debit, currency, kind }
            }
            Kind::Freeze => Action::Freeze { account: debit, direction: get_direction() },
            Kind::Unfreeze => Action::Unfreeze { account: debit, direction: get_direction() },
            Kind::AddSigner => {
                let (public_key, permissions) = self.get_signer_settings();
                Action::AddSigner { public_key, permissions }
            }
            Kind::RevokeSigner => Action::RevokeSigner { signer: debit as SignerIndex },
            Kind::Hold => Action::Hold { debit, credit, amount, timeout_seconds: argument as u32 },
            Kind::Capture => Action::Capture { hold_id: get_hold_id(), amount: (!up_to).then_some(amount) },
            Kind::Void => Action::Void { hold_id: get_hold_id() },
            Kind::ExpireHold => Action::ExpireHold { hold_id: get_hold_id(), debit, credit, amount },
            Kind::SetLimits => Action::SetLimits {
                account: debit,
                min_balance: (amount & HAS_MIN_BALANCE != 0).then_some(argument as i64),
                max_balance: (amount & HAS_MAX_BALANCE != 0).then_some((argument >> 64) as u64),
            },
            Kind::SetPermissions => Action::SetPermissions {
                signer: debit as SignerIndex,
                permissions: Permissions(amount as u8),
            },
            Kind::RecordBatch => Action::RecordBatch {
                index: debit,
                name: self.reference,
                content: self.argument,
                code: self.code,
            },
            Kind::ScheduleEpoch => Action::ScheduleEpoch { attachment_hash: Hash(self.get_wide_value()) },
            Kind::ActivateEpoch => Action::ActivateEpoch { attachment_hash: Hash(self.get_wide_value()) },
            Kind::CancelEpoch => Action::CancelEpoch { config_hash: Hash(self.get_wide_value()) },
        }
    }

    /// Returns the currency and kind of an `OpenAccount` operation.
    pub fn get_account_settings(&self) -> (Currency, AccountKind) {
        let [first, second, third, ..] = self.reference;
        (
            Currency([first, second, third]),
            if self.code == 0 { AccountKind::Wallet } else { AccountKind::Issuer },
        )
    }

    /// Returns the key and permissions of an `AddSigner` operation.
    pub fn get_signer_settings(&self) -> (PublicKey, Permissions) {
        (PublicKey(self.get_wide_value()), Permissions(self.amount as u8))
    }

    /// Returns whether `code` and `reference` are the caller's, and not part of the action.
    pub fn has_free_reference(&self) -> bool {
        use OperationKind::*;
        match self.kind {
            Transfer | Hold | Capture | Void | Freeze | Unfreeze | SetLimits | RevokeSigner
            | SetPermissions => true,
            OpenAccount | AddSigner | ExpireHold | RecordBatch | ScheduleEpoch | ActivateEpoch
            | CancelEpoch => false,
        }
    }

    /// Returns the key or hash that `debit`, `credit` and `reference` hold together.
    pub(crate) fn get_wide_value(&self) -> [u8; 32] {
        let mut value = [0; 32];
        borsh::to_writer(&mut value[..], &(self.debit, self.credit, self.reference))
            .expect("the three fields total 32 bytes");
        value
    }

    /// Checks that the fields are the one spelling of a valid action. Takes a copy, so that a caller can keep a
    /// transfer's fields in registers.
    #[inline(never)]
    pub(crate) fn check_action(self) -> Result<(), DecodeError> {
        let action = self.get_action();
        action.check_values().map_err(|error| self.create_error(&format!("has invalid fields: {error}")))?;
        let Self { linked, idempotency_key, origin, mask, code, reference, .. } = self;
        let mut canonical = Self { linked, idempotency_key, origin, mask, ..Self::new(self.id, action) };
        if self.has_free_reference() {
            (canonical.code, canonical.reference) = (code, reference);
        }
        if canonical == self { Ok(()) } else { Err(self.create_error("has invalid fields")) }
    }
}
