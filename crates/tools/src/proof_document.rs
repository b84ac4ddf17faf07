//! The JSON around a proof. People read its fields, so each must be what the proof establishes.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use attestlog_types::epoch::ChainLink;
use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

/// JSON repeats a block's proof for each receipt. A server's quota ends the reply to a lookup at half of this.
pub const MAX_DOCUMENT_BYTES: usize = 256 << 20;
pub const EPOCH_PROOFS_FIELD: &str = "epoch_proofs";
/// The lists of a reply with `receipts=true` whose items hold receipts.
pub const REPLY_LIST_FIELDS: [&str; 2] = ["results", "linked_entries"];

/// The fields of a JSON object, each with the text that a reader sees.
pub struct Fields(Vec<(String, Box<RawValue>)>);

impl Fields {
    pub fn parse(text: &str) -> Result<Self> {
        ensure!(!text.contains('\\'), "the document has an escape sequence, which no field of a proof needs");
        Ok(serde_json::from_str(text)?)
    }

    pub fn has_field(&self, name: &str) -> bool {
        self.0.iter().any(|(field_name, _)| field_name == name)
    }

    /// Removes the field `name`, and returns its JSON text.
    pub fn take_field(&mut self, name: &str) -> Option<Box<RawValue>> {
        let index = self.0.iter().position(|(field_name, _)| field_name == name)?;
        Some(self.0.remove(index).1)
    }

    /// Removes the field `name`, which must be a string.
    pub fn take_string(&mut self, name: &str) -> Result<String> {
        let text = self.take_field(name).with_context(|| format!("the JSON object has no {name:?} field"))?;
        serde_json::from_str(text.get()).with_context(|| format!("the field {name} is not a string"))
    }

    pub fn take_optional_string(&mut self, name: &str) -> Result<Option<String>> {
        self.has_field(name).then(|| self.take_string(name)).transpose()
    }

    /// Removes the field `name`, which must be a list of objects.
    pub fn take_optional_list(&mut self, name: &str) -> Result<Option<Vec<Self>>> {
        let items = self.take_field(name).map(|text| serde_json::from_str(text.get()));
        items.transpose().with_context(|| format!("the field {name} is invalid"))
    }

    /// Removes the epoch proofs, and returns them unverified.
    pub fn take_epoch_proofs(&mut self) -> Result<Vec<ChainLink>> {
        let Some(digits) = self.take_optional_string(EPOCH_PROOFS_FIELD)? else { return Ok(Vec::new()) };
        let bytes = const_hex::decode(digits).context("the epoch proofs are not hexadecimal")?;
        borsh::from_slice(&bytes).with_context(|| format!("the {EPOCH_PROOFS_FIELD} is malformed"))
    }

    /// Removes the field `name`, and appends it with `value` if there is one.
    pub fn replace_field(&mut self, name: &str, value: Option<&impl Serialize>) -> Result<()> {
        self.take_field(name);
        self.0
            .extend(value.map(serde_json::value::to_raw_value).transpose()?.map(|text| (name.into(), text)));
        Ok(())
    }

    /// Fails unless each field is in `facts`, with the same spelling of its value.
    pub fn check_against(&self, facts: &Map<String, Value>) -> Result<()> {
        for (name, claim) in &self.0 {
            let Some(fact) = facts.get(name).map(Value::to_string) else {
                bail!("the proof does not cover the field {name:?}; remove it, or pass the proof alone")
            };
            ensure!(claim.get() == fact, "the field {name} is {claim}, but the proof gives {fact}");
        }
        Ok(())
    }
}

impl Serialize for Fields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, text)| (name, text)))
    }
}

impl<'de> Deserialize<'de> for Fields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

/// More than any proof has. It bounds the search for repeated names.
const MAX_FIELD_COUNT: usize = 64;

impl<'de> Visitor<'de> for Fields {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    /// Parsers differ on which of two fields with one name they keep.
    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, _>()? {
            if self.0.iter().any(|(other_name, _)| *other_name == name) {
                return Err(A::Error::custom(format!("the field {name:?} appears twice")));
            }
            if self.0.len() == MAX_FIELD_COUNT {
                return Err(A::Error::custom(format!("an object has more than {MAX_FIELD_COUNT} fields")));
            }
            self.0.push((name, value));
        }
        Ok(self)
    }
}
