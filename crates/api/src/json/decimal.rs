//! A `u64` that JSON carries as a decimal string, because many parsers round integers above 2^53.

use std::borrow::Cow;
use std::fmt;

use serde::de::{self, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{ObjectBuilder, Schema, Type};

/// The largest integer up to which a JavaScript number is exact.
pub const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// Written as a string; read from a string of ASCII digits or from an integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal(pub u64);

impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DecimalVisitor)
    }
}

struct DecimalVisitor;

impl Visitor<'_> for DecimalVisitor {
    type Value = Decimal;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "an integer from 0 to {} without sign, fraction or exponent", u64::MAX)
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Decimal, E> {
        Ok(Decimal(value))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Decimal, E> {
        match text.parse() {
            // `u64::from_str` accepts a leading plus sign.
            Ok(value) if !text.starts_with('+') => Ok(Decimal(value)),
            _ => Err(E::invalid_value(Unexpected::Str(text), &self)),
        }
    }
}

impl utoipa::PartialSchema for Decimal {
    fn schema() -> RefOr<Schema> {
        // The server also reads an integer, but a generated client would round it.
        ObjectBuilder::new()
            .description(Some("An unsigned 64-bit integer in decimal."))
            .schema_type(Type::String)
            .pattern(Some(build_u64_pattern()))
            .max_length(Some(u64::MAX.to_string().len()))
            .into()
    }
}

/// Matches fewer digits than `u64::MAX` has, or as many with a first difference that is lower.
fn build_u64_pattern() -> String {
    let maximum = u64::MAX.to_string();
    let lower_values =
        maximum.bytes().enumerate().filter(|(_, digit)| *digit > b'0').map(|(index, digit)| {
            format!(
                "|{}[0-{}][0-9]{{{}}}",
                &maximum[..index],
                char::from(digit - 1),
                maximum.len() - index - 1
            )
        });
    format!("^([0-9]{{1,{}}}{}|{maximum})$", maximum.len() - 1, lower_values.collect::<String>())
}

impl utoipa::ToSchema for Decimal {
    fn name() -> Cow<'static, str> {
        "Decimal".into()
    }
}

/// A number, or a decimal string if a number would be rounded.
#[derive(Clone, Copy, Debug, Serialize, utoipa::ToSchema)]
#[serde(untagged)]
pub enum Stake {
    Small(u64),
    Large(Decimal),
}

impl From<u64> for Stake {
    fn from(stake: u64) -> Self {
        if stake <= MAX_SAFE_INTEGER { Self::Small(stake) } else { Self::Large(Decimal(stake)) }
    }
}
