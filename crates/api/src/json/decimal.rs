//! A `u64` that JSON carries as a decimal string, because many parsers round integers above 2^53.

use std::borrow::Cow;
use std::fmt;

use serde::de::{self, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{ObjectBuilder, OneOfBuilder, Schema, Type};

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
        OneOfBuilder::new()
            .description(Some("An unsigned 64-bit integer. Always a string in replies."))
            .item(ObjectBuilder::new().schema_type(Type::String).pattern(Some("^[0-9]+$")))
            .item(ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(0)))
            .into()
    }
}

impl utoipa::ToSchema for Decimal {
    fn name() -> Cow<'static, str> {
        "Decimal".into()
    }
}
