//! Finds the header row and its separator.

use anyhow::{Context, Result};

use super::records::RecordReader;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must be among this many non-blank rows.
const MAX_HEADER_SEARCH_ROWS: usize = 20;

pub(super) struct Header {
    pub separator: u8,
    /// The index among the non-blank rows.
    pub row_index: usize,
    /// Empty for a column without a name.
    pub names: Vec<String>,
}

/// Finds the separator and the row that together yield every required column.
pub(super) fn find_header(prefix: &[u8], required_columns: &[&str]) -> Result<Header> {
    let mut fewest_missing = required_columns.to_vec();
    let mut matches = Vec::new();
    for separator in SEPARATORS {
        let mut records = RecordReader::new(prefix, separator);
        for row_index in 0..MAX_HEADER_SEARCH_ROWS {
            // A parse error only rules out this separator.
            if !records.read_record().unwrap_or(false) {
                break;
            }
            let names: Vec<_> =
                records.iter_fields().map(|field| normalize_name(&String::from_utf8_lossy(field))).collect();
            let mut missing = required_columns.to_vec();
            missing.retain(|required| !names.iter().any(|name| name == required));
            if missing.is_empty() {
                matches.push((records.line, Header { separator, row_index, names }));
                break;
            }
            if missing.len() < fewest_missing.len() {
                fewest_missing = missing;
            }
        }
    }
    matches.into_iter().min_by_key(|(line, _)| *line).map(|(_, header)| header).with_context(|| {
        format!(
            "found no header with the columns {} in the first {MAX_HEADER_SEARCH_ROWS} rows (missing: {})",
            required_columns.join(","),
            fewest_missing.join(","),
        )
    })
}

/// Normalizes "Retry Of" to "retry_of".
pub(super) fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase().replace([' ', '-'], "_")
}
