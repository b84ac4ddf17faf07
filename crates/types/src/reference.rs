//! The spellings of an operation's `reference`, which are the same in every interface.

/// A regular expression for text that [`parse_reference`] accepts.
pub const REFERENCE_PATTERN: &str =
    "^([ -~]{0,16}|[0-9a-fA-F]{32}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12})$";

/// Text is padded with zero bytes. The hexadecimal form, with or without a UUID's hyphens, is longer
/// than any text, so the two cannot be confused. The error follows the value in a sentence.
pub fn parse_reference(text: &str) -> Result<[u8; 16], &'static str> {
    const CAUSE: &str = "is neither up to 16 printable ASCII characters nor 32 hexadecimal digits";
    // Other text has several encodings that look alike, so references would silently fail to match.
    if !text.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
        return Err(CAUSE);
    }
    let mut reference = [0; 16];
    match reference.get_mut(..text.len()) {
        Some(prefix) => prefix.copy_from_slice(text.as_bytes()),
        None => {
            let digits = text.strip_prefix("0x").unwrap_or(text).replace('-', "");
            hex::decode_to_slice(digits, &mut reference).map_err(|_| CAUSE)?
        }
    }
    Ok(reference)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_and_hexadecimal_spellings_give_the_same_bytes() {
        for text in [
            "ORDER-17",
            "4f524445522d31370000000000000000",
            "0x4F524445522D31370000000000000000",
            "4f524445-522d-3137-0000-000000000000",
        ] {
            assert_eq!(parse_reference(text), Ok(*b"ORDER-17\0\0\0\0\0\0\0\0"), "{text}");
        }
        for text in ["seventeen letters", "caf\u{e9}", "a\0", &"ab".repeat(15), &"ab".repeat(17)] {
            assert!(parse_reference(text).is_err(), "{text:?}");
        }
    }
}
