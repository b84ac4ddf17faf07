//! Tells a new payment from a repeated one when their accounts and amount are equal.

use std::collections::HashSet;

use attestlog_types::{Entry, ResultCode};

use super::input::InputRow;

type Reference = [u8; 16];

/// The references of a file's rows, in lower case.
pub struct FileReferences(HashSet<Reference>);

impl FileReferences {
    pub fn new(rows: &[InputRow]) -> Self {
        Self(rows.iter().map(|row| convert_to_lowercase(row.operation.reference)).collect())
    }

    /// Returns whether `entry`, which has the accounts and the amount of `row`, has paid it.
    pub fn is_paid_by(&self, row: &InputRow, entry: &Entry) -> bool {
        entry.result == ResultCode::Committed
            && !self.is_new_payment(row.operation.reference, entry.operation.reference)
    }

    /// Returns whether a row with `reference` is another payment than the one logged with `paid_reference`, such as
    /// `FEB-001` after `JAN-001`. It is not if an edit or a spreadsheet could have made one from the other.
    fn is_new_payment(&self, reference: Reference, paid_reference: Reference) -> bool {
        let [reference, paid_reference] = [reference, paid_reference].map(convert_to_lowercase);
        // A spreadsheet reformats numbers and dates.
        [reference, paid_reference].iter().all(|text| text.iter().any(u8::is_ascii_alphabetic))
            && has_extra_character(reference, paid_reference)
            && has_extra_character(paid_reference, reference)
            // Inserting or removing a row renumbers the others.
            && !self.0.contains(&paid_reference)
    }
}

fn convert_to_lowercase(reference: Reference) -> Reference {
    reference.map(|byte| byte.to_ascii_lowercase())
}

/// Returns whether some letter or digit occurs more often in `first` than in `second`. Truncating or reordering
/// `second` cannot cause that.
fn has_extra_character(first: Reference, second: Reference) -> bool {
    let count_byte = |text: Reference, byte: u8| text.iter().filter(|other| **other == byte).count();
    first
        .into_iter()
        .any(|byte| byte.is_ascii_alphanumeric() && count_byte(first, byte) > count_byte(second, byte))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backend::parse_reference;

    #[test]
    fn only_a_reference_that_is_no_variant_of_the_paid_one_makes_a_new_payment() {
        let parse_text = |text| parse_reference(text).unwrap();
        let references = FileReferences(HashSet::from([parse_text("pay-001")]));
        for (paid, text, expected) in [
            ("JAN-001", "FEB-001", true),
            ("PAY-2701-014", "PAY-2702-014", true),
            ("January", "May", true),
            ("JAN-001", "jan 001", false),
            ("JAN-001", "JAN-0", false),
            ("JAN-001", "", false),
            ("JAN-12", "12-Jan", false),
            ("2027-01", "Jan-27", false),
            ("1234567890123456", "1234567890123450", false),
            ("123456789012", "1.23457E+11", false),
            ("INV-1023", "INV-1032", false),
        ] {
            for (first, second) in [(paid, text), (text, paid)] {
                let is_new = references.is_new_payment(parse_text(first), parse_text(second));
                assert_eq!(is_new, expected, "{first} after {second}");
            }
        }
        assert!(!references.is_new_payment(parse_text("PAY-002"), parse_text("PAY-001")));
    }
}
