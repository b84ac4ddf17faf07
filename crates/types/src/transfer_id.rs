//! Client-chosen operation ids.

use borsh::BorshSerialize;

use crate::DecodeError;

/// A UUIDv7. Its time decides which blocks it may enter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct TransferId([u8; 16]);

impl TransferId {
    /// Builds an id from the low 48 bits of `time_ms` and 74 of the low 80 bits of `random_bits`.
    #[inline]
    pub fn new(time_ms: u64, random_bits: u128) -> Self {
        let mut bytes = (u128::from(time_ms) << 80 | random_bits & ((1 << 80) - 1)).to_be_bytes();
        bytes[6] = 0x70 | bytes[6] & 0x0f;
        bytes[8] = 0x80 | bytes[8] & 0x3f;
        Self(bytes)
    }

    #[inline]
    pub fn from_bytes(bytes: [u8; 16]) -> Result<Self, DecodeError> {
        if bytes[6] >> 4 == 7 && bytes[8] >> 6 == 2 {
            Ok(Self(bytes))
        } else {
            Err(DecodeError::new(format!("id {} is not a UUIDv7", Self(bytes))))
        }
    }

    /// Overwrites the version and variant bits, so it changes only what `from_bytes` rejects.
    pub(crate) fn from_bytes_lossy(bytes: [u8; 16]) -> Self {
        let value = u128::from_be_bytes(bytes);
        Self::new((value >> 80) as u64, value)
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8; 16] {
        &self.0
    }

    /// Returns the id's own time, in milliseconds since the Unix epoch.
    #[inline]
    pub fn get_time_ms(&self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

impl borsh::BorshDeserialize for TransferId {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Ok(Self::from_bytes(<[u8; 16]>::deserialize_reader(reader)?)?)
    }
}

impl std::fmt::Display for TransferId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        uuid::Uuid::from_bytes(self.0).fmt(formatter)
    }
}

impl std::str::FromStr for TransferId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let uuid = uuid::Uuid::try_parse(text)
            .map_err(|_| DecodeError::new(format!("id {text:?} is not a UUIDv7")))?;
        Self::from_bytes(uuid.into_bytes())
    }
}

crate::codec::impl_serde_as_text!(TransferId);
