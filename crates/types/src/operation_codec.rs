//! The two encodings of an operation: the compact one of envelopes, and the one with fixed offsets of entries.

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::TryFromBytes;

use crate::codec::{
    create_truncation_error, create_untrimmed_error, get_trimmed_length, pad_with_zeros, put_trimmed,
    read_trimmed, take_array,
};
use crate::{DecodeError, KeyHash, Operation, OperationKind, Permissions, TransferId};

// Bits of the compact encoding's tag.
const KIND_MASK: u8 = 0x0f;
const TAG_LINKED: u8 = 0x10;
const TAG_REFERENCE: u8 = 0x20;
const TAG_OPTIONAL_FIELDS: u8 = 0x40;

// Bits of the flags. The compact encoding has `LINKED` in its tag instead.
const LINKED: u8 = 0x01;
const UP_TO: u8 = 0x02;
const HAS_AUTHORITY: u8 = 0x04;
const HAS_KEY: u8 = 0x08;
const HAS_ARGUMENT: u8 = 0x10;
const OPTIONAL_FIELDS: u8 = UP_TO | HAS_AUTHORITY | HAS_KEY | HAS_ARGUMENT;

pub(crate) const FIXED_BYTES: usize = 60;
pub(crate) const FLAGS_OFFSET: usize = 59;
/// The longest encoding without optional fields that four length nibbles can state, valid or not.
const WINDOW_BYTES: usize = Operation::MIN_ENCODED_BYTES + 4 * 15 + 16;

/// An operation's origin and mask. An envelope states them only where they change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Authority {
    origin: u64,
    mask: Permissions,
}

impl Default for Authority {
    fn default() -> Self {
        Self { origin: 0, mask: Permissions::UNRESTRICTED }
    }
}

impl Operation {
    pub const MIN_ENCODED_BYTES: usize = 19;
    /// Without optional fields.
    pub const MAX_PLAIN_ENCODED_BYTES: usize = 61;
    pub const MAX_ENCODED_BYTES: usize = Self::MAX_PLAIN_ENCODED_BYTES + 1 + 9 + 16 + 16;

    #[inline]
    fn get_authority(&self) -> Authority {
        Authority { origin: self.origin, mask: self.mask }
    }

    /// Returns the flags of the optional fields that a reader who assumes `implied` must be told.
    #[inline(always)]
    pub(crate) fn get_optional_fields(&self, implied: Authority) -> u8 {
        (u8::from(self.up_to) * UP_TO)
            | (u8::from(self.get_authority() != implied) * HAS_AUTHORITY)
            | (u8::from(self.idempotency_key.is_some()) * HAS_KEY)
            | (u8::from(self.argument != [0; 16]) * HAS_ARGUMENT)
    }

    /// Returns how many bytes the optional fields take in an entry.
    #[inline(always)]
    pub(crate) fn get_optional_length(&self) -> usize {
        9 * usize::from(self.get_authority() != Authority::default())
            + 16 * (usize::from(self.idempotency_key.is_some()) + usize::from(self.argument != [0; 16]))
    }

    #[inline(always)]
    pub(crate) fn write_optional_fields(&self, flags: u8, writer: &mut impl Write) -> std::io::Result<()> {
        if flags & HAS_AUTHORITY != 0 {
            writer.write_all(&self.origin.to_le_bytes())?;
            writer.write_all(&[self.mask.0])?;
        }
        if let Some(key) = &self.idempotency_key {
            writer.write_all(&key.0)?;
        }
        if flags & HAS_ARGUMENT != 0 {
            writer.write_all(&self.argument)?;
        }
        Ok(())
    }

    /// The inverse of `write_optional_fields`. The operation's authority is the implied one until then.
    #[inline(always)]
    pub(crate) fn read_optional_fields(
        &mut self,
        flags: u8,
        reader: &mut impl Read,
    ) -> Result<(), DecodeError> {
        let implied = self.get_authority();
        self.up_to = flags & UP_TO != 0;
        if flags & HAS_AUTHORITY != 0 {
            let [origin @ .., mask] = read_bytes::<9>(reader)?;
            (self.origin, self.mask) = (u64::from_le_bytes(origin), Permissions(mask));
        }
        if flags & HAS_KEY != 0 {
            self.idempotency_key = Some(KeyHash(read_bytes(reader)?));
        }
        if flags & HAS_ARGUMENT != 0 {
            self.argument = read_bytes(reader)?;
        }
        if flags == self.get_optional_fields(implied) {
            return Ok(());
        }
        Err(self.create_error("has an unknown or redundant optional field"))
    }

    /// Appends the compact encoding of the first operation of an envelope.
    pub fn encode(&self, output: &mut Vec<u8>) {
        self.encode_next(&mut Authority::default(), output);
    }

    /// Appends a tag, four length nibbles, the id, four integers, the reference and the optional fields.
    /// `authority` is that of the previous operation, and becomes this one's.
    #[inline]
    pub(crate) fn encode_next(&self, authority: &mut Authority, output: &mut Vec<u8>) {
        let (has_reference, flags) = (self.reference != [0; 16], self.get_optional_fields(*authority));
        let integers = [self.debit, self.credit, self.amount, self.code.into()];
        let lengths = integers.map(get_trimmed_length);
        let tag = self.kind as u8
            | (u8::from(self.linked) * TAG_LINKED)
            | (u8::from(has_reference) * TAG_REFERENCE)
            | (u8::from(flags != 0) * TAG_OPTIONAL_FIELDS);
        output.extend_from_slice(&[tag, lengths[0] | lengths[1] << 4, lengths[2] | lengths[3] << 4]);
        output.extend_from_slice(self.id.as_bytes());
        for integer in integers {
            put_trimmed(output, integer);
        }
        if has_reference {
            output.extend_from_slice(&self.reference);
        }
        if flags != 0 {
            output.push(flags);
            self.write_optional_fields(flags, output).expect("a vector accepts every write");
            *authority = self.get_authority();
        }
    }

    /// The inverse of [`Self::encode`]. Each operation has exactly one accepted encoding.
    pub fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let operation = Self::decode_next(&mut Authority::default(), input)?;
        operation.check_fields().map(|()| operation)
    }

    /// The inverse of `encode_next`, without `check_signer_key`.
    // Returning through the stack stalls on store forwarding, which was half of the time to decode a body.
    #[inline(always)]
    pub(crate) fn decode_next(authority: &mut Authority, input: &mut &[u8]) -> Result<Self, DecodeError> {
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
        let has_reference = tag & TAG_REFERENCE != 0;
        let reference =
            u128::from_le_bytes(read_array(window, offset)) & u128::from(has_reference).wrapping_neg();
        *input = input.get(offset + 16 * usize::from(has_reference)..).ok_or_else(create_truncation_error)?;

        let kind = OperationKind::try_read_from_bytes(&[tag & KIND_MASK])
            .ok()
            .filter(|_| tag & !(KIND_MASK | TAG_LINKED | TAG_REFERENCE | TAG_OPTIONAL_FIELDS) == 0)
            .ok_or_else(move || DecodeError::new(format!("operation tag {tag:#04x} is unknown")))?;
        let id = TransferId::from_bytes(read_array(window, 3))?;
        if !are_trimmed {
            return Err(create_untrimmed_error());
        }
        let code = u16::try_from(code).map_err(|_| DecodeError::new("operation code exceeds 65535"))?;
        if has_reference != (reference != 0) {
            return Err(DecodeError::new("a zero reference must be omitted"));
        }
        let mut operation = Self {
            reference: reference.to_le_bytes(),
            code,
            kind,
            linked: tag & TAG_LINKED != 0,
            origin: authority.origin,
            mask: authority.mask,
            ..Self::new_transfer(id, debit, credit, amount)
        };
        if tag & TAG_OPTIONAL_FIELDS != 0 {
            let [flags] = take_array(input)?;
            if flags == 0 {
                return Err(DecodeError::new("empty optional fields must be omitted"));
            }
            operation.read_optional_fields(flags, input)?;
            *authority = operation.get_authority();
        }
        operation.check_layout()?;
        Ok(operation)
    }

    /// Writes the fields that have fixed offsets. Returns the last, the flags, instead of writing it.
    #[inline(always)]
    pub(crate) fn write_fixed_fields<const N: usize>(&self, bytes: &mut [u8; N]) -> u8 {
        bytes[..16].copy_from_slice(self.id.as_bytes());
        bytes[16..24].copy_from_slice(&self.debit.to_le_bytes());
        bytes[24..32].copy_from_slice(&self.credit.to_le_bytes());
        bytes[32..40].copy_from_slice(&self.amount.to_le_bytes());
        bytes[40..56].copy_from_slice(&self.reference);
        bytes[56..58].copy_from_slice(&self.code.to_le_bytes());
        bytes[58] = self.kind as u8;
        (u8::from(self.linked) * LINKED) | self.get_optional_fields(Authority::default())
    }

    /// Reads the fields that have fixed offsets from `input`, and the optional ones from `extension`. Returns the
    /// flags that are not an operation's too.
    #[inline(always)]
    pub(crate) fn read_fields(
        input: &mut &[u8],
        extension: &mut impl Read,
    ) -> Result<(Self, u8), DecodeError> {
        let id = TransferId::from_bytes(take_array(input)?)?;
        let debit = u64::from_le_bytes(take_array(input)?);
        let credit = u64::from_le_bytes(take_array(input)?);
        let amount = u64::from_le_bytes(take_array(input)?);
        let reference = take_array(input)?;
        let code = u16::from_le_bytes(take_array(input)?);
        let [kind, flags] = take_array(input)?;
        let kind = OperationKind::try_read_from_bytes(&[kind])
            .map_err(|_| DecodeError::new(format!("operation {id} has the unknown kind {kind}")))?;
        let linked = flags & LINKED != 0;
        let mut operation =
            Self { reference, code, kind, linked, ..Self::new_transfer(id, debit, credit, amount) };
        if flags & OPTIONAL_FIELDS != 0 {
            operation.read_optional_fields(flags & OPTIONAL_FIELDS, extension)?;
        }
        Ok((operation, flags & !(LINKED | OPTIONAL_FIELDS)))
    }
}

impl BorshSerialize for Operation {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let mut bytes = [0; FIXED_BYTES];
        bytes[FLAGS_OFFSET] = self.write_fixed_fields(&mut bytes);
        writer.write_all(&bytes)?;
        self.write_optional_fields(bytes[FLAGS_OFFSET], writer)
    }
}

impl BorshDeserialize for Operation {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        match Self::read_fields(&mut &read_bytes::<FIXED_BYTES>(reader)?[..], reader)? {
            (operation, 0) => Ok(operation),
            (operation, _) => Err(operation.create_error("has an unknown flag").into()),
        }
    }
}

#[inline]
fn read_bytes<const N: usize>(reader: &mut impl Read) -> Result<[u8; N], DecodeError> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map_err(|_| create_truncation_error())?;
    Ok(bytes)
}

#[inline(always)]
fn read_array<const N: usize>(window: &[u8; WINDOW_BYTES], offset: usize) -> [u8; N] {
    *window[offset..].first_chunk().expect("the window covers every offset that the lengths can state")
}
