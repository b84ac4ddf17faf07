//! Parses integers as people and spreadsheets write them, and refuses every ambiguous form.

/// Digit-group separators that no locale uses as a decimal mark.
const GROUP_SEPARATORS: [char; 7] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}', '_'];
/// Each of these separates digit groups in some locales and is the decimal mark in others.
const DECIMAL_MARKS: [char; 2] = [',', '.'];
pub(super) const SCIENTIFIC_CAUSE: &str =
    "is in scientific notation, which may have lost digits; format the column as text and write every digit";

/// Parses a signed integer whose magnitude fits in a `u64`. The error completes the sentence
/// "the value ...".
pub(super) fn parse_integer(field: &[u8]) -> Result<i128, &'static str> {
    if let Some(value) = parse_short_digits(field) {
        return Ok(value.into());
    }
    let text = str::from_utf8(field).map_err(|_| "is not an integer")?;
    match text.strip_prefix(['-', '\u{2212}']) {
        Some(magnitude) => Ok(-i128::from(parse_magnitude(magnitude)?)),
        None => Ok(parse_magnitude(text.strip_prefix('+').unwrap_or(text))?.into()),
    }
}

/// The common case: up to 19 plain digits, which cannot overflow.
fn parse_short_digits(field: &[u8]) -> Option<u64> {
    if field.is_empty() || field.len() > 19 {
        return None;
    }
    field
        .iter()
        .try_fold(0, |value: u64, byte| byte.is_ascii_digit().then(|| value * 10 + u64::from(byte - b'0')))
}

fn parse_magnitude(text: &str) -> Result<u64, &'static str> {
    if !text.starts_with(|character: char| character.is_ascii_digit()) {
        return Err("is not an integer; write digits only");
    }
    let digits = match text.chars().find(|character| !character.is_ascii_digit()) {
        None => text.to_owned(),
        Some(separator) if has_digit_groups(text, separator) => text.replace(separator, ""),
        Some(_) if is_scientific(text) => return Err(SCIENTIFIC_CAUSE),
        Some(separator) if DECIMAL_MARKS.contains(&separator) => {
            return Err("is ambiguous because it may have a decimal mark; \
                        write an integer without separators (amounts are in minor units)");
        }
        Some(_) => return Err("is not an integer; write digits only"),
    };
    digits.parse().map_err(|_| "exceeds the maximum, 18446744073709551615")
}

/// True for "1 234" and "1,234,567", but not for "1,234", which may be a fraction.
fn has_digit_groups(text: &str, separator: char) -> bool {
    let groups: Vec<&str> = text.split(separator).collect();
    let is_unambiguous =
        GROUP_SEPARATORS.contains(&separator) || (DECIMAL_MARKS.contains(&separator) && groups.len() > 2);
    is_unambiguous
        && groups[0].len() <= 3
        && groups[1..].iter().all(|group| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit()))
}

fn is_scientific(text: &str) -> bool {
    text.split_once(['e', 'E']).is_some_and(|(_, exponent)| exponent.parse::<i32>().is_ok())
}

/// True for "2.547E+11", as a spreadsheet shortens a long number, but not for a code such as "12E3".
pub(super) fn is_rounded_number(text: &str) -> bool {
    text.split_once(['e', 'E']).is_some_and(|(_, exponent)| exponent.starts_with('+'))
        && text.replace(',', ".").parse::<f64>().is_ok()
}

#[cfg(test)]
mod tests {
    use super::parse_integer;

    #[test]
    fn parses_unambiguous_forms() {
        for (text, expected) in [
            ("0", 0),
            ("007", 7),
            ("+254700000001", 254_700_000_001),
            ("-5", -5),
            ("\u{2212}5", -5),
            ("1 234", 1234),
            ("1'234", 1234),
            ("-1,234,567", -1_234_567),
            ("1.234.567", 1_234_567),
            ("18446744073709551615", i128::from(u64::MAX)),
        ] {
            assert_eq!(parse_integer(text.as_bytes()), Ok(expected), "{text}");
        }
    }

    #[test]
    fn names_the_cause_of_each_refusal() {
        for (text, expected) in [
            ("1,234", "ambiguous"),
            ("1.234", "ambiguous"),
            ("100.00", "ambiguous"),
            ("1,234,567.00", "ambiguous"),
            ("2.547E+11", "scientific"),
            ("1e6", "scientific"),
            ("18446744073709551616", "maximum"),
            ("12 34", "not an integer"),
            ("$5", "not an integer"),
            ("--5", "not an integer"),
            ("-", "not an integer"),
        ] {
            let message = parse_integer(text.as_bytes()).unwrap_err();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
