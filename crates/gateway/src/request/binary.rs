//! The body of `POST /v1/submit/operations`: a canonical list of operations, each with the optional text of its key.

use std::io::{self, Read};

use attestlog_api::Problem;
use attestlog_api::extract::check_item_count;
use attestlog_config::TokenGrant;
use attestlog_types::key_lookup::is_key_lookup;
use attestlog_types::{KeyHash, MAX_ENVELOPE_OPERATIONS, Operation, bounded};
use borsh::BorshDeserialize;

use super::{authorize_operation, check_key_text};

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
    let mut operations = Vec::with_capacity(items.len());
    for (operation, key) in items {
        check_key_text(grant, &operation, key.as_ref().map(|text| text.0.as_str()))?;
        operations.push(Operation { origin: grant.origin, ..operation });
    }
    // A key lookup has no effect, so it needs no scope, and keeps its empty mask.
    let groups = operations.split_inclusive_mut(|operation| !operation.linked);
    for operation in groups.filter(|group| !is_key_lookup(group)).flatten() {
        *operation = authorize_operation(grant, *operation)?;
    }
    Ok(operations)
}
