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
pub(crate) fn create_truncation_error() -> DecodeError {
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

/// Returns the integer in the first `length` bytes of `word`, and whether `length` is its trimmed length.
/// `length` is a nibble.
#[inline(always)]
pub(crate) fn read_trimmed(word: [u8; 8], length: usize) -> (u64, bool) {
    /// By length: the mask of the value, and its minimum. No value reaches the minimum of a length above 8.
    const LIMITS: [(u64, u64); 16] = {
        let (mut limits, mut length) = ([(0, 1); 16], 1);
        limits[0] = (0, 0);
        while length <= 8 {
            limits[length] = (u64::MAX >> (64 - 8 * length), 1 << (8 * length - 8));
            length += 1;
        }
        limits
    };
    let (mask, minimum) = LIMITS[length];
    let value = u64::from_le_bytes(word) & mask;
    (value, value >= minimum)
}

/// Removes an integer of `length` bytes from `input`, rejecting high zero bytes. `length` is a nibble.
#[inline]
pub(crate) fn take_trimmed(input: &mut &[u8], length: u8) -> Result<u64, DecodeError> {
    let word = input.first_chunk().copied().unwrap_or_else(|| pad_with_zeros(input));
    *input = input.get(length.into()..).ok_or_else(create_truncation_error)?;
    let (value, is_trimmed) = read_trimmed(word, length.into());
    is_trimmed.then_some(value).ok_or_else(create_untrimmed_error)
}

#[cold]
pub(crate) fn create_untrimmed_error() -> DecodeError {
    DecodeError::new("integer is not in its shortest form")
}

/// `input` has at most `N` bytes.
#[cold]
pub(crate) fn pad_with_zeros<const N: usize>(input: &[u8]) -> [u8; N] {
    let mut padded = [0; N];
    padded[..input.len()].copy_from_slice(input);
    padded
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
    ($name:ty, $max_bytes:expr) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                borsh::BorshSerialize::serialize(&self.as_bytes()[..], writer)
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                Ok(Self::decode_without_key_checks($crate::bounded::read_bytes(reader, $max_bytes)?.into())?)
            }
        }
    };
}

pub(crate) use {impl_borsh_as_bytes, impl_hex_text, impl_serde_as_text};
