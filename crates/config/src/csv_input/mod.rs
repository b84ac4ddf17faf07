//! The one reader for CSV files that people supply.
//!
//! It accepts a byte order mark (UTF-8 or UTF-16), commas, semicolons, tabs or vertical bars,
//! headers in any letter case and order, blank rows, a title above the header and spaces around values.
//! It refuses broken quotes, a row with another field count than the header, and an unknown column.
//! Every error names the file, and the line, column and value if there is one.
//!
//! ```
//! use attestlog_config::csv_input::{ColumnArguments, CsvReader};
//!
//! let text = "Payroll\n\nAmount; ID\n250; 7\n";
//! let mut reader = CsvReader::from_reader("payroll.csv", text.as_bytes(), &["id", "amount"])?;
//! let [id, amount, linked] = reader.find_columns(["id", "amount", "linked"], &ColumnArguments::default())?;
//! while let Some(row) = reader.read_row()? {
//!     assert_eq!((row.parse_u64(id)?, row.parse_u64(amount)?), (7, 250));
//!     assert!(!row.parse_bool(linked)?);
//! }
//! # anyhow::Ok(())
//! ```

mod header;
mod integer;
mod quotes;
mod records;

use std::fmt::Display;
use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use clap::Args;
use encoding_rs_io::DecodeReaderBytesBuilder;

use header::{find_header, normalize_name};
use records::{MAX_RECORD_BYTES, RecordReader};

const MAX_QUOTED_VALUE_CHARACTERS: usize = 64;

/// The user's consent to ignore columns.
#[derive(Args, Clone, Debug, Default, PartialEq)]
pub struct ColumnArguments {
    /// Ignore these CSV columns, separated by commas. Any other unknown column is refused.
    #[arg(long = "ignore-column", value_name = "NAME", value_delimiter = ',')]
    pub ignored_columns: Vec<String>,
}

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
    required_indexes: Vec<usize>,
    /// The columns that have no name and are not ignored. They must be empty.
    unnamed_indexes: Vec<usize>,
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
        let header = find_header(&prefix, required_columns).map_err(|error| {
            // Some formats' signatures are also the start of ordinary text.
            match infer::get(&prefix).filter(|_| prefix.contains(&0)) {
                Some(format) => anyhow!("the file's format is {}; save its rows as CSV", format.extension()),
                None => error,
            }
        });
        let header = header.context(source_name.clone())?;

        let input = BufReader::with_capacity(256 * 1024, Cursor::new(prefix).chain(decoder));
        let records = RecordReader::new(Box::new(input) as Box<dyn BufRead + Send>, header.separator);
        let find_index = |required: &&str| header.names.iter().position(|name| name == required);
        let mut reader = Self {
            source_name,
            required_indexes: required_columns.iter().filter_map(find_index).collect(),
            unnamed_indexes: Vec::new(),
            header: header.names,
            records,
        };
        reader.skip_to_rows(header.row_index).with_context(|| reader.source_name.clone())?;
        Ok(reader)
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.header.iter().any(|header_name| header_name == name)
    }

    /// Looks up all columns that the caller understands, by lower-case name. Fails if the header repeats one
    /// of them, or has another that `arguments` does not ignore. An ignored optional column reads as absent.
    pub fn find_columns<const N: usize>(
        &mut self,
        names: [&'static str; N],
        arguments: &ColumnArguments,
    ) -> Result<[Column; N]> {
        let ignored_names: Vec<_> =
            arguments.ignored_columns.iter().map(|name| normalize_name(name)).collect();
        let (mut columns, mut unknown_names) = (names.map(|name| Column { name, index: None }), Vec::new());
        for (index, name) in self.header.iter().enumerate() {
            // The option's values are separated by commas.
            let label = if name.is_empty() { format_unnamed_column(index) } else { name.replace(',', "_") };
            if ignored_names.contains(&label) && !self.required_indexes.contains(&index) {
                continue;
            }
            match columns.iter_mut().find(|column| column.name == name) {
                Some(column) => ensure!(
                    column.index.replace(index).is_none(),
                    "{}: the header has {} columns named {name}",
                    self.source_name,
                    self.header.iter().filter(|other| *other == name).count()
                ),
                None if name.is_empty() => self.unnamed_indexes.push(index),
                None => unknown_names.push(label),
            }
        }
        let unknown_list = unknown_names.join(",");
        ensure!(
            unknown_names.is_empty(),
            "{}: line {}: the header has unknown columns {unknown_list:?}; the known columns are {}. \
             Rename or remove them, or pass --ignore-column {unknown_list:?} if they have no effect",
            self.source_name,
            self.records.line,
            names.join(","),
        );
        Ok(columns)
    }

    /// Returns the next non-blank row, or `None` at the end of the file.
    pub fn read_row(&mut self) -> Result<Option<Row<'_>>> {
        let has_row = self.read_checked_record().with_context(|| self.source_name.clone())?;
        Ok(has_row.then_some(Row { reader: self }))
    }

    fn read_checked_record(&mut self) -> Result<bool> {
        if !self.records.read_record()? {
            return Ok(false);
        }
        let records = &self.records;
        records.check_quotes()?;
        let (line, field_count, column_count) = (records.line, records.field_count, self.header.len());
        ensure!(
            field_count == column_count,
            "line {line}: the row has {field_count} fields, but the header has {column_count}; check for {}",
            if field_count > column_count {
                "a separator inside an unquoted value"
            } else {
                "a missing separator or a truncated file"
            }
        );
        if let Some(&index) = self.unnamed_indexes.iter().find(|index| !records.get_field(**index).is_empty())
        {
            bail!(
                "line {line}: value {} is in column {}, which has no name; \
                 check for a separator inside an unquoted value, or pass --ignore-column {}",
                quote_value(records.get_field(index)),
                index + 1,
                format_unnamed_column(index),
            );
        }
        Ok(true)
    }

    /// Skips the title and the header. Sorting a sheet together with its header puts data rows above it.
    fn skip_to_rows(&mut self, title_row_count: usize) -> Result<()> {
        for _ in 0..title_row_count {
            self.records.read_record()?;
            if self.records.is_multiline() {
                self.records.check_quotes()?;
            }
            let fields: Vec<_> =
                self.required_indexes.iter().map(|index| self.records.get_field(*index)).collect();
            let is_data_row = fields.iter().all(|field| !field.is_empty())
                && fields.first().is_some_and(|field| integer::parse_integer(field).is_ok());
            ensure!(!is_data_row, "line {}: a data row is above the header", self.records.line);
        }
        self.records.read_record()?;
        self.records.check_quotes()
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

    /// Fails if the file ends inside one of `columns`, without a line break or a closing quotation mark.
    /// Nothing then distinguishes a complete 27 from a truncated 27500.
    pub fn check_terminated(&self, columns: &[Column]) -> Result<()> {
        let records = &self.reader.records;
        if !records.is_unterminated {
            return Ok(());
        }
        let Some(column) = columns.iter().find(|column| column.index == Some(records.field_count - 1)) else {
            return Ok(());
        };
        let cause = "ends the file without a line break, so it may be truncated; \
                     if it is complete, add a line break after it";
        Err(self.make_error(*column, cause))
    }

    /// Fails if the comma after `column` may be a thousands separator. The field count does not expose that in a
    /// row that also omits an optional last column.
    pub fn check_unsplit(&self, column: Column) -> Result<()> {
        let CsvReader { records, required_indexes, .. } = self.reader;
        let has_optional_end = !required_indexes.contains(&(records.field_count - 1));
        let Some(index) = column.index.filter(|index| has_optional_end && records.is_split_number(*index))
        else {
            return Ok(());
        };
        let cause = format!(
            "and the next value, {}, may be one number with a thousands separator; if so, remove the separator. \
             Otherwise put either value in quotation marks",
            quote_value(records.get_field(index + 1))
        );
        Err(self.make_error(column, cause))
    }

    /// Fails if the text in `column` is a long number that a spreadsheet has rounded.
    pub fn check_unrounded(&self, column: Column) -> Result<()> {
        if integer::is_rounded_number(self.get_text(column)?) {
            return Err(self.make_error(column, integer::SCIENTIFIC_CAUSE));
        }
        Ok(())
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

fn format_unnamed_column(index: usize) -> String {
    format!("column_{}", index + 1)
}

fn quote_value(field: &[u8]) -> String {
    let text: String = String::from_utf8_lossy(field).chars().take(MAX_QUOTED_VALUE_CHARACTERS).collect();
    format!("{text:?}")
}
