//! Primitives shared by the hand-written encodings.

use crate::DecodeError;

/// Removes `N` bytes from the front of `input`.
#[inline]
pub(crate) fn take_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], DecodeError> {
    let (head, tail) = input.split_first_chunk::<N>().ok_or_else(create_truncation_error)?;
    *input = tail;
    Ok(*head)
}

#[cold]
fn create_truncation_error() -> DecodeError {
    DecodeError::new("input is truncated")
}

/// Returns the length of `value` in little-endian bytes without high zero bytes.
#[inline]
pub(crate) fn get_trimmed_length(value: u64) -> u8 {
    8 - (value.leading_zeros() / 8) as u8
}

#[inline]
pub(crate) fn put_trimmed(output: &mut Vec<u8>, value: u64) {
    // A fixed-size copy and a truncation avoid a call to memcpy.
    let end = output.len() + usize::from(get_trimmed_length(value));
    output.extend_from_slice(&value.to_le_bytes());
    output.truncate(end);
}

/// Removes an integer of `length` bytes from `input`, rejecting high zero bytes.
#[inline]
pub(crate) fn take_trimmed(input: &mut &[u8], length: u8) -> Result<u64, DecodeError> {
    let byte_count = usize::from(length.min(8));
    let (head, tail) = input.split_at_checked(byte_count).ok_or_else(create_truncation_error)?;
    let value = match input.first_chunk::<8>() {
        Some(word) => u64::from_le_bytes(*word) & ((1u128 << (8 * byte_count)) - 1) as u64,
        None => head.iter().rev().fold(0, |value, byte| value << 8 | u64::from(*byte)),
    };
    if get_trimmed_length(value) != length {
        return Err(DecodeError::new("integer is not in its shortest form"));
    }
    *input = tail;
    Ok(value)
}

/// Implements serde through `Display` and `FromStr`.
macro_rules! impl_serde_as_text {
    ($name:ty) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(deserializer)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }
    };
}

/// Gives a byte array newtype a hexadecimal text form.
macro_rules! impl_hex_text {
    ($name:ident, $length:literal) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::DecodeError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| {
                    $crate::DecodeError::new(format!("{text:?} is not {} hexadecimal digits", 2 * $length))
                })?;
                Ok(Self(bytes))
            }
        }

        $crate::codec::impl_serde_as_text!($name);
    };
}

/// Implements borsh as a length-prefixed byte string, through `as_bytes` and the validating `decode`.
macro_rules! impl_borsh_as_bytes {
    ($name:ty) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                borsh::BorshSerialize::serialize(&self.as_bytes()[..], writer)
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                Ok(Self::decode(Vec::<u8>::deserialize_reader(reader)?.into())?)
            }
        }
    };
}

pub(crate) use {impl_borsh_as_bytes, impl_hex_text, impl_serde_as_text};
