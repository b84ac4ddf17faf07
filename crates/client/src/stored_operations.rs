//! Operations as text, so that a backend can store them before sending and resend them unchanged after a restart.

use attestlog_types::Operation;

use crate::SubmitError;
use crate::submitter::check_operations;

const VERSION: u8 = 1;

/// Returns one line of text with every field of `operations`, which must form whole linked groups. The Python
/// client reads and writes the same text.
pub fn serialize_operations(operations: &[Operation]) -> Result<String, SubmitError> {
    check_operations(operations)?;
    Ok(const_hex::encode(borsh::to_vec(&(VERSION, operations)).expect("a vector accepts every write")))
}

/// The inverse of [`serialize_operations`]. Truncated text is an error.
pub fn deserialize_operations(text: &str) -> Result<Vec<Operation>, SubmitError> {
    let make_error =
        |cause: String| SubmitError::Invalid(format!("the stored operations are invalid: {cause}"));
    let bytes = const_hex::decode(text.trim()).map_err(|error| make_error(error.to_string()))?;
    let Some((&VERSION, encoded)) = bytes.split_first() else {
        return Err(make_error(format!("the first byte is not the version {VERSION}")));
    };
    let operations: Vec<_> = borsh::from_slice(encoded).map_err(|error| make_error(error.to_string()))?;
    check_operations(&operations)?;
    Ok(operations)
}

#[cfg(test)]
mod tests {
    use attestlog_types::TransferId;

    use super::*;

    /// The Python client's tests have the same text.
    const STORED_GROUP: &str = "0102000000\
        00000000000170008000000000000000\
        01000000000000000200000000000000fa00000000000000\
        0707070707070707070707070707070709000001\
        00000000000270008000000000000000\
        030000000000000000000000000000000000000000000000\
        0000000000000000000000000000000000000200";

    #[test]
    fn every_field_survives_and_a_partial_group_is_refused() {
        let transfer = Operation::new_transfer(TransferId::new(1, 0), 1, 2, 250);
        let payment = Operation { linked: true, code: 9, reference: [7; 16], ..transfer };
        let group = [payment, Operation::new_freeze(TransferId::new(2, 0), 3)];
        assert_eq!(serialize_operations(&group).unwrap(), STORED_GROUP);
        assert_eq!(deserialize_operations(STORED_GROUP).unwrap(), group);
        assert!(serialize_operations(&[payment]).is_err());
        for length in 0..STORED_GROUP.len() {
            assert!(deserialize_operations(&STORED_GROUP[..length]).is_err(), "length {length}");
        }
    }
}
