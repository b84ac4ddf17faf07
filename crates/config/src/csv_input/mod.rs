//! The one reader for CSV files that people supply.
//!
//! It accepts a byte order mark (UTF-8 or UTF-16), commas, semicolons, tabs or vertical bars,
//! headers in any letter case and order, extra columns, blank rows, a title above the header and
//! spaces around values. Every error names the file, and the line, column and value if there is one.
//!
//! ```
//! use attestlog_config::csv_input::CsvReader;
//!
//! let text = "Payroll\n\nAmount; ID\n250; 7\n";
//! let mut reader = CsvReader::from_reader("payroll.csv", text.as_bytes(), &["id", "amount"])?;
//! let [id, amount, linked] = reader.find_columns(["id", "amount", "linked"])?;
//! while let Some(row) = reader.read_row()? {
//!     assert_eq!((row.parse_u64(id)?, row.parse_u64(amount)?), (7, 250));
//!     assert!(!row.parse_bool(linked)?);
//! }
//! # anyhow::Ok(())
//! ```

mod integer;
mod records;

use std::fmt::Display;
use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;

use records::{MAX_RECORD_BYTES, RecordReader};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must be among this many non-blank rows.
const MAX_HEADER_SEARCH_ROWS: usize = 20;
const MAX_QUOTED_VALUE_CHARACTERS: usize = 64;

/// A column of one file. A column that the file lacks reads as empty in every row.
#[derive(Clone, Copy, Debug)]
pub struct Column {
    name: &'static str,
    index: Option<usize>,
}

impl Column {
    pub fn is_present(self) -> bool {
        self.index.is_some()
    }
}

/// Streams the rows of a CSV file in constant memory.
pub struct CsvReader {
    source_name: String,
    header: Vec<String>,
    records: RecordReader<Box<dyn BufRead + Send>>,
}

impl CsvReader {
    /// Opens `path` and finds the header: the first row with all `required_columns` (lower case).
    pub fn open(path: &Path, required_columns: &[&str]) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Self::from_reader(path.display(), file, required_columns)
    }

    /// Like [`Self::open`], for any input. `source_name` appears in error messages.
    pub fn from_reader(
        source_name: impl Display,
        input: impl Read + Send + 'static,
        required_columns: &[&str],
    ) -> Result<Self> {
        let source_name = source_name.to_string();
        let mut decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let mut prefix = Vec::new();
        decoder
            .by_ref()
            .take(MAX_RECORD_BYTES as u64)
            .read_to_end(&mut prefix)
            .with_context(|| format!("cannot read {source_name}"))?;
        let header = find_header(&prefix, required_columns).context(source_name.clone())?;

        let input = BufReader::with_capacity(256 * 1024, Cursor::new(prefix).chain(decoder));
        let mut records = RecordReader::new(Box::new(input) as Box<dyn BufRead + Send>, header.separator);
        for _ in 0..=header.row_index {
            records.read_record().context(source_name.clone())?;
        }
        Ok(Self { source_name, header: header.names, records })
    }

    /// Looks up columns by lower-case name. Fails if the header repeats one of them.
    pub fn find_columns<const N: usize>(&self, names: [&'static str; N]) -> Result<[Column; N]> {
        for name in names {
            let count = self.header.iter().filter(|header_name| *header_name == name).count();
            ensure!(count <= 1, "{}: the header has {count} columns named {name}", self.source_name);
        }
        Ok(names.map(|name| Column {
            name,
            index: self.header.iter().position(|header_name| header_name == name),
        }))
    }

    /// Returns the next non-blank row, or `None` at the end of the file.
    pub fn read_row(&mut self) -> Result<Option<Row<'_>>> {
        if !self.records.read_record().with_context(|| self.source_name.clone())? {
            return Ok(None);
        }
        let mut extra_indexes = self.header.len()..self.records.field_count;
        if let Some(index) = extra_indexes.find(|&index| !self.records.get_field(index).is_empty()) {
            bail!(
                "{}: line {}: value {} is in column {}, but the header has {} columns; \
                 check for a separator inside an unquoted value",
                self.source_name,
                self.records.line,
                quote_value(self.records.get_field(index)),
                index + 1,
                self.header.len(),
            );
        }
        Ok(Some(Row { reader: self }))
    }
}

/// The current row of a [`CsvReader`]. Values have no surrounding white space.
pub struct Row<'a> {
    reader: &'a CsvReader,
}

impl<'a> Row<'a> {
    /// Returns the 1-based line of the file on which the row starts.
    pub fn get_line(&self) -> u64 {
        self.reader.records.line
    }

    /// Returns the value, which is empty for a blank field or an absent column.
    pub fn get_text(&self, column: Column) -> Result<&'a str> {
        str::from_utf8(self.get_bytes(column)).map_err(|_| self.make_error(column, "is not UTF-8 text"))
    }

    /// Parses a signed integer whose magnitude fits in a `u64`.
    pub fn parse_i128(&self, column: Column) -> Result<i128> {
        match self.get_bytes(column) {
            [] => Err(self.make_error(column, "is empty; expected an integer")),
            field => integer::parse_integer(field).map_err(|cause| self.make_error(column, cause)),
        }
    }

    pub fn parse_u64(&self, column: Column) -> Result<u64> {
        u64::try_from(self.parse_i128(column)?).map_err(|_| self.make_error(column, "must not be negative"))
    }

    /// Returns `None` for an empty value.
    pub fn parse_optional_u64(&self, column: Column) -> Result<Option<u64>> {
        (!self.get_bytes(column).is_empty()).then(|| self.parse_u64(column)).transpose()
    }

    /// Parses 1/0, true/false or yes/no in any letter case. An empty value is false.
    pub fn parse_bool(&self, column: Column) -> Result<bool> {
        let field = self.get_bytes(column);
        let is_one_of = |words: &[&str]| words.iter().any(|word| field.eq_ignore_ascii_case(word.as_bytes()));
        if is_one_of(&["0", "", "false", "no"]) {
            Ok(false)
        } else if is_one_of(&["1", "true", "yes"]) {
            Ok(true)
        } else {
            Err(self.make_error(column, "is not a boolean; expected 1 or 0"))
        }
    }

    /// Builds the error `FILE: line N, column NAME: value "TEXT" CAUSE`.
    #[cold]
    pub fn make_error(&self, column: Column, cause: impl Display) -> Error {
        let value = quote_value(self.get_bytes(column));
        anyhow!(
            "{}: line {}, column {}: value {value} {cause}",
            self.reader.source_name,
            self.get_line(),
            column.name
        )
    }

    fn get_bytes(&self, column: Column) -> &'a [u8] {
        column.index.map_or(&[], |index| self.reader.records.get_field(index))
    }
}

struct Header {
    separator: u8,
    /// The index among the non-blank rows.
    row_index: usize,
    names: Vec<String>,
}

/// Finds the separator and the row that together yield every required column.
fn find_header(prefix: &[u8], required_columns: &[&str]) -> Result<Header> {
    let mut fewest_missing = required_columns.to_vec();
    let mut matches = Vec::new();
    for separator in SEPARATORS {
        let mut records = RecordReader::new(prefix, separator);
        for row_index in 0..MAX_HEADER_SEARCH_ROWS {
            // A parse error only rules out this separator.
            if !records.read_record().unwrap_or(false) {
                break;
            }
            let names = read_column_names(&records);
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

/// Normalizes "Retry Of" to "retry_of", and drops unnamed columns from the end.
fn read_column_names(records: &RecordReader<&[u8]>) -> Vec<String> {
    let mut names: Vec<String> = (0..records.field_count)
        .map(|index| {
            String::from_utf8_lossy(records.get_field(index)).to_lowercase().replace([' ', '-'], "_")
        })
        .collect();
    while names.last().is_some_and(String::is_empty) {
        names.pop();
    }
    names
}

fn quote_value(field: &[u8]) -> String {
    let text: String = String::from_utf8_lossy(field).chars().take(MAX_QUOTED_VALUE_CHARACTERS).collect();
    format!("{text:?}")
}
