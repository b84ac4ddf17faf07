//! Parses JSON bodies. serde builds a whole array before its length is known, and its errors quote whole strings,
//! so a scan finds where a body first exceeds a limit, and serde never reads beyond that offset.

use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;

use crate::Problem;

/// An idempotency key of 255 bytes takes up to 1,530 when it is escaped. All other strings are shorter.
const MAX_STRING_BYTES: usize = 2048;
/// The nesting depth of the items of a body's array.
const ITEM_DEPTH: usize = 2;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A request body: an object with at most one array.
pub trait JsonRequest: DeserializeOwned {
    /// The most items in the array.
    const MAX_ITEMS: usize;
    /// The longest string that a field may hold, as it is written in the body.
    const MAX_VALUE_BYTES: usize = MAX_STRING_BYTES;
}

pub(super) fn parse_json<T: JsonRequest>(body: &[u8]) -> Result<T, Problem> {
    let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
    let (length, problem) = match find_exceeded_limit::<T>(body) {
        Some(excess) => excess,
        None => match serde_json::from_slice(body) {
            Ok(request) => return Ok(request),
            Err(error) => (body.len(), describe_error(&error)),
        },
    };
    // Tracking the path allocates for every key, so only a body that has failed is parsed with it.
    let mut deserializer = serde_json::Deserializer::from_slice(&body[..length]);
    let Err(error) = serde_path_to_error::deserialize::<_, T>(&mut deserializer) else { return Err(problem) };
    // An error that precedes the exceeded limit is reported first.
    let problem = if error.inner().is_eof() { problem } else { describe_error(error.inner()) };
    let has_path = error.path().iter().any(|segment| !matches!(segment, Segment::Unknown));
    Err(if has_path { problem.with_field(error.path().to_string()) } else { problem })
}

fn describe_error(error: &serde_json::Error) -> Problem {
    match error.is_data() {
        true => Problem::unprocessable(error.to_string()),
        false => Problem::bad_request(format!("the body is not valid JSON: {error}")),
    }
}

/// Returns the length of `body` up to the contents of the first string that is too long, or up to the comma before
/// the first item too many.
fn find_exceeded_limit<T: JsonRequest>(body: &[u8]) -> Option<(usize, Problem)> {
    let (mut offset, mut depth, mut item_count) = (0, 0_usize, 1);
    while let Some(byte) = body.get(offset) {
        match byte {
            b'"' => {
                let is_value = body[..offset].trim_ascii_end().ends_with(b":");
                let max_bytes = if is_value { T::MAX_VALUE_BYTES } else { MAX_STRING_BYTES };
                let Some(length) = measure_string(&body[offset + 1..], max_bytes) else {
                    let detail = format!("the string at offset {offset} exceeds {max_bytes} bytes");
                    return Some((offset + 1, Problem::unprocessable(detail)));
                };
                offset += length + 1;
            }
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            b',' if depth == ITEM_DEPTH => {
                item_count += 1;
                if item_count > T::MAX_ITEMS {
                    let detail = format!("expected 1 to {} items, not more", T::MAX_ITEMS);
                    return Some((offset, Problem::too_large(detail)));
                }
            }
            _ => {}
        }
        offset += 1;
    }
    None
}

/// Returns the length of `input` up to its closing quotation mark or its end, unless that exceeds `max_bytes`.
fn measure_string(input: &[u8], max_bytes: usize) -> Option<usize> {
    let mut length = 0;
    while length <= max_bytes {
        match input.get(length) {
            Some(b'"') | None => return Some(length),
            Some(b'\\') => length += 2,
            Some(_) => length += 1,
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use serde_json::{Value, json};

    use super::*;

    #[derive(Debug, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Request {
        items: Vec<Item>,
    }

    #[derive(Debug, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Item {
        text: Option<String>,
    }

    impl JsonRequest for Request {
        const MAX_ITEMS: usize = 3;
    }

    fn get_refusal(body: &str) -> Value {
        let problem = serde_json::to_value(parse_json::<Request>(body.as_bytes()).unwrap_err()).unwrap();
        json!([problem["status"], problem["field"]])
    }

    #[test]
    fn punctuation_inside_strings_counts_for_no_limit() {
        let texts = [r#"\"],,,,["#, "\\", &"x".repeat(MAX_STRING_BYTES)];
        let body = json!({"items": texts.map(|text| json!({"text": text}))}).to_string();
        let request: Request = parse_json(body.as_bytes()).unwrap();
        assert!(request.items.iter().map(|item| item.text.as_deref()).eq(texts.map(Some)));
    }

    #[test]
    fn first_error_or_exceeded_limit_is_reported_with_its_field() {
        let long_text = "x".repeat(MAX_STRING_BYTES + 1);
        for (body, expected) in [
            (r#"{"items":[{},{},{},{}]}"#, json!([413, "items"])),
            (r#"{"items":[{},{},{}, not JSON"#, json!([413, "items"])),
            (r#"{"items":[{},{"text":1},{},{}]}"#, json!([422, "items[1].text"])),
            (r#"{"items":[{},{"text": "LONG"},{},{}]}"#, json!([422, "items[1].text"])),
            (r#"{"items":[{"text":"LONG"#, json!([422, "items[0].text"])),
            (r#"{"items":[{"text":"short\"#, json!([400, "items[0].text"])),
            (r#"{"LONG":1}"#, json!([422, null])),
            (r#"{"items":[{}]} "LONG""#, json!([422, null])),
        ] {
            assert_eq!(get_refusal(&body.replace("LONG", &long_text)), expected, "{body}");
        }
    }
}
