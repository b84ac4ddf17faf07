//! Splits a file of stored proofs into its documents, in bounded memory.

use std::io::{BufRead, Read};

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::proof_document::MAX_DOCUMENT_BYTES;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Returns the next JSON object, which may span lines, or line of hexadecimal digits.
pub fn read_document(input: &mut impl BufRead) -> Result<Option<String>> {
    let first_byte = loop {
        let buffer = input.fill_buf()?;
        let content = buffer.strip_prefix(BYTE_ORDER_MARK).unwrap_or(buffer).trim_ascii_start();
        match (buffer.len() - content.len(), content.first()) {
            (0, None) => return Ok(None),
            (0, Some(byte)) => break *byte,
            (length, _) => input.consume(length),
        }
    };
    let (mut input, mut text) = (input.take(MAX_DOCUMENT_BYTES as u64), String::new());
    let result = if first_byte == b'{' {
        let object = Box::<RawValue>::deserialize(&mut serde_json::Deserializer::from_reader(&mut input));
        object.map(|object| text = object.get().into()).map_err(Into::into)
    } else {
        input.read_line(&mut text).map(|_| text.truncate(text.trim_end().len()))
    };
    ensure!(input.limit() > 0, "it exceeds {MAX_DOCUMENT_BYTES} bytes");
    result?;
    // Stops before a file of another kind is rewritten.
    let is_hexadecimal = || text.trim_start_matches("0x").bytes().all(|byte| byte.is_ascii_hexdigit());
    ensure!(
        first_byte == b'{' || is_hexadecimal(),
        "it is neither a JSON object nor a line of hexadecimal digits"
    );
    Ok(Some(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_documents(text: &str) -> Result<Vec<String>> {
        let mut input = text.as_bytes();
        std::iter::from_fn(|| read_document(&mut input).transpose()).collect()
    }

    #[test]
    fn objects_and_lines_are_split_in_any_layout() {
        let text = "\u{feff}{\"a\": \"}\"}{\r\n \"b\": {}\r\n}\r\n\r\n 00ff \r\n{}\nab";
        assert_eq!(
            read_documents(text).unwrap(),
            ["{\"a\": \"}\"}", "{\r\n \"b\": {}\r\n}", "00ff", "{}", "ab"]
        );
        assert!(read_documents("{}\n{\"a\": ").is_err());
        assert!(read_documents("[{}]").unwrap_err().to_string().contains("neither"));
        assert!(read_documents(&"0".repeat(MAX_DOCUMENT_BYTES)).unwrap_err().to_string().contains("exceeds"));
    }
}
