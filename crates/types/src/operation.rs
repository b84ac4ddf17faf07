//! Operations and their compact canonical encoding.

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::TryFromBytes;

use crate::codec::{
    create_truncation_error, create_untrimmed_error, get_trimmed_length, pad_with_zeros, put_trimmed,
    read_trimmed,
};
use crate::{AccountKind, Currency, DecodeError, Permissions, PublicKey, SignerIndex, TransferId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, TryFromBytes)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum OperationKind {
    Transfer = 0,
    /// `debit` is the account, `code` its kind and `reference` its currency.
    OpenAccount = 1,
    /// `debit` is the account. `code` and `reference` are free for the caller's reason.
    Freeze = 2,
    Unfreeze = 3,
    /// `debit`, `credit` and `reference` hold the public key, and `amount` the permissions.
    AddSigner = 4,
    /// `debit` is the signer index.
    RevokeSigner = 5,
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
        }
    }
}

/// One ledger operation. Every kind uses the fields of a transfer, so that an entry has a fixed size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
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
}

const KIND_MASK: u8 = 0x0f;
const LINKED: u8 = 0x10;
const HAS_REFERENCE: u8 = 0x20;
/// The longest encoding that four length nibbles can state, valid or not.
const WINDOW_BYTES: usize = Operation::MIN_ENCODED_BYTES + 4 * 15 + 16;

impl Operation {
    pub const MIN_ENCODED_BYTES: usize = 19;
    pub const MAX_ENCODED_BYTES: usize = 61;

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
        }
    }

    pub fn new_open_account(id: TransferId, account: u64, currency: Currency, kind: AccountKind) -> Self {
        let mut reference = [0; 16];
        reference[..3].copy_from_slice(&currency.0);
        Self {
            reference,
            code: kind as u16,
            ..Self::new_with_target(id, OperationKind::OpenAccount, account)
        }
    }

    pub fn new_freeze(id: TransferId, account: u64) -> Self {
        Self::new_with_target(id, OperationKind::Freeze, account)
    }

    pub fn new_unfreeze(id: TransferId, account: u64) -> Self {
        Self::new_with_target(id, OperationKind::Unfreeze, account)
    }

    pub fn new_add_signer(id: TransferId, key: PublicKey, permissions: Permissions) -> Self {
        let (debit, credit, reference) = borsh::from_slice(&key.0).expect("the three fields total 32 bytes");
        let fields = Self::new_transfer(id, debit, credit, permissions.0.into());
        Self { reference, kind: OperationKind::AddSigner, ..fields }
    }

    pub fn new_revoke_signer(id: TransferId, signer: SignerIndex) -> Self {
        Self::new_with_target(id, OperationKind::RevokeSigner, signer.into())
    }

    fn new_with_target(id: TransferId, kind: OperationKind, target: u64) -> Self {
        Self { kind, ..Self::new_transfer(id, target, 0, 0) }
    }

    /// Returns the ids of the accounts that the operation names.
    pub fn iter_accounts(&self) -> impl Iterator<Item = u64> + use<> {
        let account_count = match self.kind {
            OperationKind::Transfer => 2,
            OperationKind::OpenAccount | OperationKind::Freeze | OperationKind::Unfreeze => 1,
            OperationKind::AddSigner | OperationKind::RevokeSigner => 0,
        };
        [self.debit, self.credit].into_iter().take(account_count)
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
        let mut key = [0; 32];
        borsh::to_writer(&mut key[..], &(self.debit, self.credit, self.reference))
            .expect("the three fields total 32 bytes");
        (PublicKey(key), Permissions(self.amount as u8))
    }

    /// Checks that the fields have a meaning for the operation's kind, and that unused ones are zero.
    #[inline]
    pub fn check_fields(&self) -> Result<(), DecodeError> {
        self.check_layout()?;
        self.check_signer_key()
    }

    /// The part of `check_fields` that costs microseconds: the key of an `AddSigner` operation is a usable curve point.
    #[inline]
    pub fn check_signer_key(&self) -> Result<(), DecodeError> {
        if self.kind != OperationKind::AddSigner || self.get_signer_settings().0.is_valid() {
            return Ok(());
        }
        Err(self.create_fields_error())
    }

    #[inline]
    fn check_layout(&self) -> Result<(), DecodeError> {
        if self.kind == OperationKind::Transfer { Ok(()) } else { self.check_administrative_fields() }
    }

    /// Takes a copy, so that a caller can keep a transfer's fields in registers.
    #[cold]
    fn check_administrative_fields(self) -> Result<(), DecodeError> {
        if self.has_valid_administrative_fields() { Ok(()) } else { Err(self.create_fields_error()) }
    }

    #[cold]
    fn create_fields_error(self) -> DecodeError {
        DecodeError::new(format!("{} operation {} has invalid fields", self.kind.get_name(), self.id))
    }

    fn has_valid_administrative_fields(&self) -> bool {
        let has_only_target = self.credit == 0 && self.amount == 0;
        match self.kind {
            OperationKind::Transfer => true,
            OperationKind::OpenAccount => {
                has_only_target
                    && self.code <= AccountKind::Issuer as u16
                    && self.get_account_settings().0.is_valid()
                    && self.reference[3..] == [0; 13]
            }
            OperationKind::Freeze | OperationKind::Unfreeze => has_only_target,
            OperationKind::AddSigner => self.code == 0 && self.amount <= Permissions::ALL.0.into(),
            OperationKind::RevokeSigner => has_only_target && self.debit <= SignerIndex::MAX.into(),
        }
    }

    /// Appends the compact encoding: a tag, four length nibbles, the id, four integers and the reference.
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        let has_reference = self.reference != [0; 16];
        let integers = [self.debit, self.credit, self.amount, self.code.into()];
        let lengths = integers.map(get_trimmed_length);
        let tag =
            self.kind as u8 | (u8::from(self.linked) * LINKED) | (u8::from(has_reference) * HAS_REFERENCE);
        output.extend_from_slice(&[tag, lengths[0] | lengths[1] << 4, lengths[2] | lengths[3] << 4]);
        output.extend_from_slice(self.id.as_bytes());
        for integer in integers {
            put_trimmed(output, integer);
        }
        if has_reference {
            output.extend_from_slice(&self.reference);
        }
    }

    /// Removes one operation from the front of `input`. Each operation has exactly one accepted encoding.
    pub fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let operation = Self::decode_without_key_check(input)?;
        operation.check_signer_key().map(|()| operation)
    }

    // Returning through the stack stalls on store forwarding, which was half of the time to decode a body.
    #[inline(always)]
    pub(crate) fn decode_without_key_check(input: &mut &[u8]) -> Result<Self, DecodeError> {
        // A window of fixed size needs no bounds checks, and no branch depends on the unpredictable lengths.
        let padded;
        let window = match input.first_chunk::<WINDOW_BYTES>() {
            Some(window) => window,
            None => {
                padded = pad_with_zeros(input);
                &padded
            }
        };
        let [tag, account_lengths, value_lengths] = read_array(window, 0);
        let (mut offset, mut are_trimmed) = (Self::MIN_ENCODED_BYTES, true);
        let mut read_integer = |length: u8| {
            let (value, is_trimmed) = read_trimmed(read_array(window, offset), length.into());
            offset += usize::from(length);
            are_trimmed &= is_trimmed;
            value
        };
        let (debit, credit) = (read_integer(account_lengths & 0x0f), read_integer(account_lengths >> 4));
        let (amount, code) = (read_integer(value_lengths & 0x0f), read_integer(value_lengths >> 4));
        let has_reference = tag & HAS_REFERENCE != 0;
        let reference =
            u128::from_le_bytes(read_array(window, offset)) & u128::from(has_reference).wrapping_neg();
        *input = input.get(offset + 16 * usize::from(has_reference)..).ok_or_else(create_truncation_error)?;

        let kind = OperationKind::try_read_from_bytes(&[tag & KIND_MASK])
            .ok()
            .filter(|_| tag & !(KIND_MASK | LINKED | HAS_REFERENCE) == 0)
            .ok_or_else(move || DecodeError::new(format!("operation tag {tag:#04x} is unknown")))?;
        let id = TransferId::from_bytes(read_array(window, 3))?;
        if !are_trimmed {
            return Err(create_untrimmed_error());
        }
        let code = u16::try_from(code).map_err(|_| DecodeError::new("operation code exceeds 65535"))?;
        if has_reference != (reference != 0) {
            return Err(DecodeError::new("a zero reference must be omitted"));
        }
        let (reference, linked) = (reference.to_le_bytes(), tag & LINKED != 0);
        let operation = Self { id, debit, credit, amount, reference, code, kind, linked };
        operation.check_layout()?;
        Ok(operation)
    }
}

/// Applies `Operation::check_signer_key` to each of `operations`.
pub fn check_signer_keys(operations: &[Operation]) -> Result<(), DecodeError> {
    operations.iter().try_for_each(Operation::check_signer_key)
}

#[inline(always)]
fn read_array<const N: usize>(window: &[u8; WINDOW_BYTES], offset: usize) -> [u8; N] {
    *window[offset..].first_chunk().expect("the window covers every offset that the lengths can state")
}
