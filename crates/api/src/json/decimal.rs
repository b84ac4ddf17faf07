//! Integers that JSON carries as decimal strings, because many parsers round those above 2^53.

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
        parse_digits(text, &self).map(Decimal)
    }
}

impl utoipa::PartialSchema for Decimal {
    fn schema() -> RefOr<Schema> {
        // The server also reads an integer, but a generated client would round it.
        ObjectBuilder::new()
            .description(Some("An unsigned 64-bit integer in decimal."))
            .schema_type(Type::String)
            .pattern(Some(format!("^{}$", build_pattern(u64::MAX))))
            .max_length(Some(u64::MAX.to_string().len()))
            .into()
    }
}

/// Matches fewer digits than `maximum` has, or as many with a first difference that is lower.
fn build_pattern(maximum: u64) -> String {
    let maximum = maximum.to_string();
    let lower_values =
        maximum.bytes().enumerate().filter(|(_, digit)| *digit > b'0').map(|(index, digit)| {
            format!(
                "|{}[0-{}][0-9]{{{}}}",
                &maximum[..index],
                char::from(digit - 1),
                maximum.len() - index - 1
            )
        });
    format!("([0-9]{{1,{}}}{}|{maximum})", maximum.len() - 1, lower_values.collect::<String>())
}

impl utoipa::ToSchema for Decimal {
    fn name() -> Cow<'static, str> {
        "Decimal".into()
    }
}

/// Like [`Decimal`], with an optional minus sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedDecimal(pub i64);

impl Serialize for SignedDecimal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

impl<'de> Deserialize<'de> for SignedDecimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(SignedDecimalVisitor)
    }
}

struct SignedDecimalVisitor;

impl Visitor<'_> for SignedDecimalVisitor {
    type Value = SignedDecimal;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "an integer from -{0} to {0} without fraction or exponent", i64::MAX)
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<SignedDecimal, E> {
        Ok(SignedDecimal(value))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<SignedDecimal, E> {
        value.try_into().map(SignedDecimal).map_err(|_| E::invalid_value(Unexpected::Unsigned(value), &self))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<SignedDecimal, E> {
        parse_digits(text, &self).map(SignedDecimal)
    }
}

impl utoipa::PartialSchema for SignedDecimal {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new()
            .description(Some("A signed 64-bit integer in decimal."))
            .schema_type(Type::String)
            .pattern(Some(format!("^-?{}$", build_pattern(i64::MAX.cast_unsigned()))))
            .into()
    }
}

impl utoipa::ToSchema for SignedDecimal {}

fn parse_digits<T: std::str::FromStr, E: de::Error>(text: &str, expected: &dyn de::Expected) -> Result<T, E> {
    // `from_str` accepts a leading plus sign.
    let value = text.parse().ok().filter(|_| !text.starts_with('+'));
    value.ok_or_else(|| E::invalid_value(Unexpected::Str(text), expected))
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
