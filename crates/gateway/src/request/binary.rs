//! The body of `POST /v1/submit/operations`: a canonical list of operations, each with the optional text of its key.

use std::io::{self, Read};

use attestlog_api::Problem;
use attestlog_api::extract::check_item_count;
use attestlog_config::TokenGrant;
use attestlog_types::{KeyHash, MAX_ENVELOPE_OPERATIONS, Operation, bounded};
use borsh::BorshDeserialize;

use super::authorize_operation;

struct KeyText(String);

impl BorshDeserialize for KeyText {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = bounded::read_bytes(reader, KeyHash::MAX_KEY_BYTES)?;
        String::from_utf8(bytes).map(Self).map_err(io::Error::other)
    }
}

/// Returns the operations as the gateway signs them for `grant`.
pub(crate) fn decode_operations(grant: &TokenGrant, body: &[u8]) -> Result<Vec<Operation>, Problem> {
    let refuse =
        |error| Problem::bad_request(format!("the body is not a canonical list of operations: {error}"));
    let count = u32::deserialize(&mut &body[..]).map_err(refuse)?;
    check_item_count("operations", count as usize, MAX_ENVELOPE_OPERATIONS)?;
    let items: Vec<(Operation, Option<KeyText>)> = borsh::from_slice(body).map_err(refuse)?;
    let authorize = |(operation, key): (_, Option<KeyText>)| {
        authorize_operation(grant, operation, key.as_ref().map(|text| text.0.as_str()))
    };
    items.into_iter().map(authorize).collect()
}
