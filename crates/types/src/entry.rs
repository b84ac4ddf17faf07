//! Log entries, and the encoding that receipts carry and the entry tree hashes.

mod fields;
mod leaves;

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::TryFromBytes;

pub use self::fields::EntryFields;
pub(crate) use self::leaves::LeafHasher;
use crate::codec::take_array;
use crate::operation_codec::{FIXED_BYTES, FLAGS_OFFSET};
use crate::{DecodeError, FreezeDirection, Operation, OperationKind, Permissions, ResultCode, SignerIndex};

/// The `signer` of an entry that the ledger made. It is also a valid index, so test `Entry::get_signer`.
pub const NO_SIGNER: SignerIndex = SignerIndex::MAX;

/// The bit of an entry's flags that is not an operation's.
const HAS_EFFECT: u8 = 0x20;

/// What execution decided beyond the result code, so that a reader of the log needs no state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    /// Of a committed `up_to` transfer.
    Moved { amount: u64 },
    /// Of a committed capture or void. `moved + released` was held.
    HoldResolved { debit: u64, credit: u64, moved: u64, released: u64 },
    /// Of a `DuplicateKey` result: the position of the first member of the group that bound the key.
    DuplicateKey { first_position: u64 },
    /// Of a committed freeze or unfreeze that changed only one of the two directions that it named.
    FreezeChanged { direction: FreezeDirection },
    /// Of a committed `SetPermissions`.
    PermissionsReplaced { previous: Permissions },
    /// Of a committed `SetLimits`. `None` is no limit, so a wallet always has a minimum.
    LimitsReplaced { previous_min: Option<i64>, previous_max: Option<u64> },
}

/// An effect with the index of its entry. Lists of them ascend strictly by index.
pub type IndexedEffect = (u32, Effect);

impl Effect {
    /// Of the borsh encoding of an [`IndexedEffect`].
    pub(crate) const MAX_INDEXED_BYTES: usize = 4 + 1 + 32;
}

/// Money that an entry moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Movement {
    pub debit: u64,
    pub credit: u64,
    pub amount: u64,
}

impl Movement {
    /// Returns the change of the balance of `account`.
    pub fn get_change(&self, account: u64) -> i128 {
        i128::from(self.amount) * (i128::from(self.credit == account) - i128::from(self.debit == account))
    }
}

/// One log position: an operation, who signed it and what came of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub operation: Operation,
    pub signer: SignerIndex,
    pub result: ResultCode,
    pub effect: Option<Effect>,
}

/// An [`Entry`] that borrows its large parts. Copying them took a third of the time to hash a block.
#[derive(Clone, Copy)]
pub struct EntryRef<'a> {
    pub operation: &'a Operation,
    pub signer: SignerIndex,
    pub result: ResultCode,
    pub effect: Option<&'a Effect>,
}

/// An [`Entry`] or an [`EntryRef`].
pub trait AsEntryRef {
    fn as_entry_ref(&self) -> EntryRef<'_>;
}

impl AsEntryRef for Entry {
    #[inline(always)]
    fn as_entry_ref(&self) -> EntryRef<'_> {
        EntryRef {
            operation: &self.operation,
            signer: self.signer,
            result: self.result,
            effect: self.effect.as_ref(),
        }
    }
}

impl AsEntryRef for EntryRef<'_> {
    #[inline(always)]
    fn as_entry_ref(&self) -> EntryRef<'_> {
        *self
    }
}

impl<'a> EntryRef<'a> {
    /// Pairs consecutive `operations` of one signer, from the entry `first_index` on, with their results and effects.
    #[inline]
    pub(crate) fn zip_entries(
        operations: &'a [Operation],
        signer: SignerIndex,
        results: &'a [ResultCode],
        effects: &'a [IndexedEffect],
        first_index: u32,
    ) -> impl Iterator<Item = Self> {
        let mut effects = skip_effects(effects, first_index as usize);
        operations.iter().zip(results).zip(0..).map(move |((operation, &result), offset)| Self {
            operation,
            signer,
            result,
            effect: take_effect(&mut effects, first_index.wrapping_add(offset)),
        })
    }

    #[inline(always)]
    pub fn to_entry(self) -> Entry {
        Entry {
            operation: *self.operation,
            signer: self.signer,
            result: self.result,
            effect: self.effect.copied(),
        }
    }

    /// Writes the first 63 bytes of the encoding.
    #[inline(always)]
    pub fn write_row<const N: usize>(self, row: &mut [u8; N]) {
        let flags = self.operation.write_fixed_fields(row);
        row[FLAGS_OFFSET] = flags | (u8::from(self.effect.is_some()) * HAS_EFFECT);
        row[60..62].copy_from_slice(&self.signer.to_le_bytes());
        row[62] = self.result as u8;
    }

    /// Returns how many bytes `write_extension` writes.
    #[inline(always)]
    pub fn get_extension_length(self) -> usize {
        let get_length = |effect| borsh::object_length(effect).expect("an effect is short");
        self.operation.get_optional_length() + self.effect.map_or(0, get_length)
    }

    /// Writes the rest of the encoding: the optional fields and the effect.
    #[inline(always)]
    pub fn write_extension(self, writer: &mut impl Write) -> std::io::Result<()> {
        self.operation
            .write_optional_fields(self.operation.get_optional_fields(Default::default()), writer)?;
        self.effect.map_or(Ok(()), |effect| effect.serialize(writer))
    }
}

impl Entry {
    /// The part of the encoding that every entry has.
    const FIXED_BYTES: usize = FIXED_BYTES + 3;

    /// Pairs consecutive `operations` of one signer, from the entry `first_index` on, with their results and effects.
    #[inline]
    pub fn zip_entries<'a>(
        operations: &'a [Operation],
        signer: SignerIndex,
        results: &'a [ResultCode],
        effects: &'a [IndexedEffect],
        first_index: u32,
    ) -> impl Iterator<Item = Self> + 'a {
        EntryRef::zip_entries(operations, signer, results, effects, first_index).map(EntryRef::to_entry)
    }

    /// Returns the signer, unless the ledger made the entry.
    pub fn get_signer(&self) -> Option<SignerIndex> {
        (self.operation.kind != OperationKind::ExpireHold).then_some(self.signer)
    }

    /// Returns the accounts that the operation names, or those of the hold that it resolved.
    pub fn iter_accounts(&self) -> impl Iterator<Item = u64> + use<> {
        let (accounts, count) = match self.effect {
            Some(Effect::HoldResolved { debit, credit, .. }) => ([debit, credit], 2),
            _ => ([self.operation.debit, self.operation.credit], self.operation.kind.count_account_fields()),
        };
        accounts.into_iter().take(count)
    }

    /// Returns what the entry changed the balances by, which for `up_to` and a capture is not in the operation.
    #[inline]
    pub fn get_movement(&self) -> Option<Movement> {
        let Operation { debit, credit, amount, kind, .. } = self.operation;
        match (kind, self.result, self.effect) {
            (OperationKind::Transfer, ResultCode::Committed, None) => {
                Some(Movement { debit, credit, amount })
            }
            (_, _, Some(Effect::Moved { amount })) => Some(Movement { debit, credit, amount }),
            (OperationKind::Capture, _, Some(Effect::HoldResolved { debit, credit, moved, .. })) => {
                Some(Movement { debit, credit, amount: moved })
            }
            _ => None,
        }
    }

    /// The inverse of [`EntryRef::write_row`] and [`EntryRef::write_extension`]. The last byte of `row` is zero.
    #[inline]
    pub fn decode_row(row: &[u8; 64], extension: &mut impl Read) -> Result<Self, DecodeError> {
        let input = &mut &row[..];
        let (operation, effect_flags) = Operation::read_fields(input, extension)?;
        let [signer_low, signer_high, result, padding] = take_array(input)?;
        let create_error = || operation.create_error("has an unknown flag, result or effect in its entry");
        let result = ResultCode::try_read_from_bytes(&[result]).ok().filter(|_| padding == 0);
        let effect = match effect_flags {
            0 => None,
            HAS_EFFECT => Some(Effect::deserialize_reader(extension).map_err(|_| create_error())?),
            _ => return Err(create_error()),
        };
        let signer = SignerIndex::from_le_bytes([signer_low, signer_high]);
        Ok(Self { operation, signer, result: result.ok_or_else(create_error)?, effect })
    }
}

impl BorshSerialize for Entry {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let mut row = [0; Self::FIXED_BYTES];
        self.as_entry_ref().write_row(&mut row);
        writer.write_all(&row)?;
        self.as_entry_ref().write_extension(writer)
    }
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let mut row = [0; 64];
        reader.read_exact(&mut row[..Self::FIXED_BYTES])?;
        Ok(Self::decode_row(&row, reader)?)
    }
}

/// Removes the first of `effects` if it belongs to the entry `index`.
#[inline(always)]
pub(crate) fn take_effect<'a>(effects: &mut &'a [IndexedEffect], index: u32) -> Option<&'a Effect> {
    let ((_, effect), remaining) = effects.split_first().filter(|(first, _)| first.0 == index)?;
    *effects = remaining;
    Some(effect)
}

/// Returns those `effects` whose index is at least `first_index`.
pub(crate) fn skip_effects(effects: &[IndexedEffect], first_index: usize) -> &[IndexedEffect] {
    &effects[effects.partition_point(|(index, _)| (*index as usize) < first_index)..]
}
