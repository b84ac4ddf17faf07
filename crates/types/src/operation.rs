//! Operations: the fields that every kind shares. `action.rs` gives them their meaning.

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::TryFromBytes;

use crate::{
    AccountKind, Action, Currency, DecodeError, Domain, FreezeDirection, Permissions, PublicKey, SignerIndex,
    TransferId,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, TryFromBytes)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum OperationKind {
    Transfer = 0,
    OpenAccount = 1,
    Freeze = 2,
    Unfreeze = 3,
    AddSigner = 4,
    RevokeSigner = 5,
    Hold = 6,
    Capture = 7,
    Void = 8,
    /// Made by the ledger. No envelope holds it.
    ExpireHold = 9,
    SetLimits = 10,
    SetPermissions = 11,
    RecordBatch = 12,
    ScheduleEpoch = 13,
    ActivateEpoch = 14,
    CancelEpoch = 15,
}

impl OperationKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::OpenAccount => "open_account",
            Self::Freeze => "freeze",
            Self::Unfreeze => "unfreeze",
            Self::AddSigner => "add_signer",
            Self::RevokeSigner => "revoke_signer",
            Self::Hold => "hold",
            Self::Capture => "capture",
            Self::Void => "void",
            Self::ExpireHold => "expire_hold",
            Self::SetLimits => "set_limits",
            Self::SetPermissions => "set_permissions",
            Self::RecordBatch => "record_batch",
            Self::ScheduleEpoch => "schedule_epoch",
            Self::ActivateEpoch => "activate_epoch",
            Self::CancelEpoch => "cancel_epoch",
        }
    }

    /// Returns how many of the fields `debit` and `credit`, in that order, are account ids.
    pub fn count_account_fields(self) -> usize {
        match self {
            Self::Transfer | Self::Hold | Self::ExpireHold => 2,
            Self::OpenAccount | Self::Freeze | Self::Unfreeze | Self::SetLimits => 1,
            Self::Capture | Self::Void | Self::RecordBatch => 0,
            Self::AddSigner | Self::RevokeSigner | Self::SetPermissions => 0,
            Self::ScheduleEpoch | Self::ActivateEpoch | Self::CancelEpoch => 0,
        }
    }

    /// Returns whether the operation is alone in an envelope that also holds an attachment.
    #[inline]
    pub fn has_attachment(self) -> bool {
        matches!(self, Self::ScheduleEpoch | Self::ActivateEpoch)
    }
}

/// The hash of an idempotency key and its namespace.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct KeyHash(pub [u8; 16]);

crate::codec::impl_hex_text!(KeyHash, 16);

impl KeyHash {
    pub const MAX_KEY_BYTES: usize = 255;
    const DOMAIN: Domain = Domain::new("attestlog/2/idempotency-key");

    pub fn new(namespace: &str, key: &str) -> Result<Self, DecodeError> {
        if !(1..=Self::MAX_KEY_BYTES).contains(&key.len()) {
            let (length, max_length) = (key.len(), Self::MAX_KEY_BYTES);
            return Err(DecodeError::new(format!(
                "the idempotency key has {length} bytes, expected 1 to {max_length}"
            )));
        }
        Ok(Self(*Self::DOMAIN.hash_value(&(namespace, key)).0.first_chunk().expect("a hash is longer")))
    }

    /// Like [`Self::new`], for a key that is to be bound. HTTP removes the white space around a header's value, so a
    /// text that has some would be another key in the header than in every other interface.
    pub fn for_submission(namespace: &str, key: &str) -> Result<Self, DecodeError> {
        let hash = Self::new(namespace, key)?;
        if key.trim_ascii() != key {
            return Err(DecodeError::new(format!(
                "the idempotency key {key:?} begins or ends with white space"
            )));
        }
        Ok(hash)
    }

    /// Returns the part that the ledger stores.
    #[inline(always)]
    pub fn get_fingerprint(&self) -> crate::tables::KeyFingerprint {
        *self.0.first_chunk().expect("a key hash is longer")
    }
}

/// One ledger operation. Every kind uses the same fields, so that it has a fixed size. Only a transfer's and a
/// hold's are what their names say: build the others with [`Self::new`] and read them with [`Self::get_action`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Operation {
    pub id: TransferId,
    pub debit: u64,
    pub credit: u64,
    pub amount: u64,
    pub reference: [u8; 16],
    pub code: u16,
    pub kind: OperationKind,
    /// Ties this operation to the next: the group succeeds or fails as one.
    pub linked: bool,
    /// The ledger chooses the amount that moves.
    pub up_to: bool,
    /// What a kind needs beyond the other fields, such as a hold's id.
    pub argument: [u8; 16],
    /// Only the first member of a linked group may have one. It covers the group.
    pub idempotency_key: Option<KeyHash>,
    /// The id of the API token that asked the signer for this operation, or 0.
    pub origin: u64,
    /// The operation has only those permissions of its signer that are also in the mask.
    pub mask: Permissions,
}

impl Operation {
    #[inline]
    pub fn new_transfer(id: TransferId, debit: u64, credit: u64, amount: u64) -> Self {
        Self {
            id,
            debit,
            credit,
            amount,
            reference: [0; 16],
            code: 0,
            kind: OperationKind::Transfer,
            linked: false,
            up_to: false,
            argument: [0; 16],
            idempotency_key: None,
            origin: 0,
            mask: Permissions::UNRESTRICTED,
        }
    }

    pub fn new_open_account(id: TransferId, account: u64, currency: Currency, kind: AccountKind) -> Self {
        Self::new(id, Action::OpenAccount { account, currency, kind })
    }

    /// Freezes both directions.
    pub fn new_freeze(id: TransferId, account: u64) -> Self {
        Self::new(id, Action::Freeze { account, direction: FreezeDirection::Both })
    }

    pub fn new_unfreeze(id: TransferId, account: u64) -> Self {
        Self::new(id, Action::Unfreeze { account, direction: FreezeDirection::Both })
    }

    pub fn new_add_signer(id: TransferId, public_key: PublicKey, permissions: Permissions) -> Self {
        Self::new(id, Action::AddSigner { public_key, permissions })
    }

    pub fn new_revoke_signer(id: TransferId, signer: SignerIndex) -> Self {
        Self::new(id, Action::RevokeSigner { signer })
    }

    /// Returns the ids of the accounts that the operation names. `Entry::iter_accounts` adds those of a hold.
    pub fn iter_accounts(&self) -> impl Iterator<Item = u64> + use<> {
        [self.debit, self.credit].into_iter().take(self.kind.count_account_fields())
    }

    /// Compares all fields but `origin` and `mask`, which differ in a retry through another token.
    pub fn is_same_request(&self, other: &Self) -> bool {
        *self == Self { origin: self.origin, mask: self.mask, ..*other }
    }

    /// Returns whether a block of format 1 can hold the operation.
    pub fn fits_format_1(&self) -> bool {
        let has_format_1_fields = match self.kind {
            OperationKind::Transfer | OperationKind::OpenAccount | OperationKind::RevokeSigner => true,
            OperationKind::Freeze | OperationKind::Unfreeze => self.amount == FreezeDirection::Both as u64,
            OperationKind::AddSigner => self.amount <= Permissions::ALL_OF_FORMAT_1.0.into(),
            _ => false,
        };
        has_format_1_fields && self.get_optional_fields(Default::default()) == 0
    }

    /// Checks that an envelope can hold the operation: its fields are valid for its kind, and unused ones are zero.
    #[inline]
    pub fn check_fields(&self) -> Result<(), DecodeError> {
        if self.kind == OperationKind::ExpireHold {
            return Err(self.create_error("is made only by the ledger"));
        }
        self.check_layout()?;
        self.check_signer_key()
    }

    /// The part of `check_fields` that costs microseconds: the key of an `AddSigner` operation is a usable curve point.
    #[inline]
    pub fn check_signer_key(&self) -> Result<(), DecodeError> {
        if self.kind != OperationKind::AddSigner || self.get_signer_settings().0.is_valid() {
            return Ok(());
        }
        Err(self.create_error("has invalid fields"))
    }

    #[inline]
    pub(crate) fn check_layout(&self) -> Result<(), DecodeError> {
        if self.kind == OperationKind::Transfer && self.argument == [0; 16] {
            Ok(())
        } else {
            self.check_action()
        }
    }

    #[cold]
    pub(crate) fn create_error(self, cause: &str) -> DecodeError {
        DecodeError::new(format!("{} operation {} {cause}", self.kind.get_name(), self.id))
    }
}

/// Applies `Operation::check_signer_key` to each of `operations`.
pub fn check_signer_keys(operations: &[Operation]) -> Result<(), DecodeError> {
    operations.iter().try_for_each(Operation::check_signer_key)
}

/// Checks that each new account has a currency of ISO 4217 or of `allowed`. `consent` says how the caller allows another.
pub fn check_currencies(
    operations: &[Operation],
    allowed: &[Currency],
    consent: &str,
) -> Result<(), DecodeError> {
    let openings = operations.iter().filter(|operation| operation.kind == OperationKind::OpenAccount);
    let mut currencies = openings.map(|operation| operation.get_account_settings().0);
    match currencies.find(|currency| !currency.is_iso_4217() && !allowed.contains(currency)) {
        Some(currency) => Err(DecodeError::new(format!(
            "{currency} is not an ISO 4217 code, and an account's currency is permanent; correct it, or {consent}"
        ))),
        None => Ok(()),
    }
}

/// Checks that `operations` form whole linked groups, and that only first members have an idempotency key.
pub fn check_groups(operations: &[Operation]) -> Result<(), DecodeError> {
    let mut is_within_group = false;
    for operation in operations {
        if is_within_group & operation.idempotency_key.is_some() {
            return Err(
                operation.create_error("has an idempotency key but is not the first of its linked group")
            );
        }
        is_within_group = operation.linked;
    }
    match operations.last() {
        Some(last) if is_within_group => {
            Err(DecodeError::new(format!("operation {} is linked but is the last", last.id)))
        }
        _ => Ok(()),
    }
}
