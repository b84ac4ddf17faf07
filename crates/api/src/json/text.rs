//! Bytes and times as JSON strings.

use std::str::FromStr;

use attestlog_types::epoch::EpochChain;
use borsh::BorshSerialize;
use jiff::Timestamp;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Bytes as lower-case hexadecimal digits.
#[derive(Clone, Debug)]
pub struct Hex<T = Vec<u8>>(pub T);

impl Hex {
    /// Holds the canonical (borsh) encoding of `value`.
    pub fn encode_value(value: &impl BorshSerialize) -> Self {
        Self(borsh::to_vec(value).expect("a vector accepts every write"))
    }
}

impl<T: AsRef<[u8]>> Serialize for Hex<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&const_hex::encode(&self.0))
    }
}

impl<'de, T: const_hex::FromHex<Error: std::fmt::Display>> Deserialize<'de> for Hex<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const_hex::serde::deserialize(deserializer).map(Self)
    }
}

/// Microseconds since the Unix epoch, as an RFC 3339 time.
#[derive(Clone, Copy, Debug)]
pub struct Time(pub u64);

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let time = i64::try_from(self.0).ok().and_then(|time_us| Timestamp::from_microsecond(time_us).ok());
        serializer.collect_str(&format_args!("{:.6}", time.unwrap_or(Timestamp::MAX)))
    }
}

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // A query string decodes the unescaped plus sign of a UTC offset to a space.
        let mut text = String::deserialize(deserializer)?;
        if let Some(index) = text.rfind(' ').filter(|index| *index > "2027-01-01".len()) {
            text.replace_range(index..=index, "+");
        }
        text.parse().map_err(serde::de::Error::custom)
    }
}

impl FromStr for Time {
    type Err = String;

    /// Truncates to microseconds. A time before 1970 gives 0, which precedes every block too.
    fn from_str(text: &str) -> Result<Self, String> {
        const CALENDAR_CYCLE_US: i64 = 146_097 * 86_400_000_000;
        const MAX_FRACTION_DIGITS: usize = 9;
        // `Timestamp` ends a day before the year 9999 does, and the calendar repeats every 400 years.
        let (mut supported_text, shift_us) = match text.strip_prefix("9999") {
            Some(rest) => (format!("9599{rest}"), CALENDAR_CYCLE_US),
            None => (text.to_owned(), 0),
        };
        if let Some(start) = text.find('.').map(|index| index + 1) {
            let digit_count = text[start..].bytes().take_while(u8::is_ascii_digit).count();
            supported_text.drain(start + digit_count.min(MAX_FRACTION_DIGITS)..start + digit_count);
        }
        let time: Timestamp = supported_text.parse().map_err(|_| {
            format!("{text:?} is not an RFC 3339 time with a UTC offset, such as 2027-01-31T23:59:59Z")
        })?;
        Ok(Self((time.as_microsecond() + shift_us).try_into().unwrap_or(0)))
    }
}

/// Returns the links that a holder of the epoch proofs up to `known_epoch` may lack, if any.
pub fn encode_epoch_proofs(epochs: &EpochChain, known_epoch: u64) -> Option<Hex> {
    let links = epochs.get_links(known_epoch);
    (!links.is_empty()).then(|| Hex::encode_value(&links))
}
