//! Splits CSV text into records of bounded size and tracks the line on which each starts.

use std::io::BufRead;

use anyhow::{Result, bail};
use csv_core::ReadRecordResult;

use super::quotes::QuoteChecker;

pub(super) const MAX_RECORD_BYTES: usize = 64 * 1024;
const MAX_FIELD_COUNT: usize = 1024;

/// Uses `csv_core` because the `csv` crate neither bounds a record nor reports the right line
/// after a blank line or a CRLF.
pub(super) struct RecordReader<R> {
    input: R,
    parser: csv_core::Reader,
    separator: u8,
    quotes: QuoteChecker,
    lines: LineCounter,
    bytes: Box<[u8]>,
    field_ends: Box<[usize]>,
    pub field_count: usize,
    /// The 1-based line on which the current record starts.
    pub line: u64,
    /// Neither a line break nor a closing quotation mark ends the record's last field.
    pub is_unterminated: bool,
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, separator: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(separator).build(),
            separator,
            quotes: QuoteChecker::default(),
            lines: LineCounter::default(),
            bytes: vec![0; MAX_RECORD_BYTES].into(),
            field_ends: vec![0; MAX_FIELD_COUNT].into(),
            field_count: 0,
            line: 0,
            is_unterminated: false,
        }
    }

    /// Advances to the next record that has a non-blank field or broken quotes. Returns false at the end.
    pub fn read_record(&mut self) -> Result<bool> {
        while self.parse_record()? {
            if self.iter_fields().any(|field| !field.is_empty()) || self.quotes.get_error().is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails on broken quotes, and on a quoted value that holds a line break and a whole row's separators.
    /// Two stray marks in different rows are valid CSV, but would drop the rows between them.
    pub fn check_quotes(&self) -> Result<()> {
        let line = self.line;
        if let Some(cause) = self.quotes.get_error() {
            bail!("line {line}: {cause}");
        }
        let holds_row = |field: &[u8]| {
            field.iter().any(|byte| matches!(byte, b'\r' | b'\n'))
                && field.iter().filter(|byte| **byte == self.separator).count() + 1 >= self.field_count
        };
        if self.is_multiline() && (0..self.field_count).any(|index| holds_row(self.get_raw_field(index))) {
            bail!("line {line}: a quoted value includes the next row; check for an unclosed quotation mark");
        }
        Ok(())
    }

    pub fn is_multiline(&self) -> bool {
        self.lines.break_count + u64::from(!matches!(self.lines.last_byte, b'\r' | b'\n')) > self.line
    }

    pub fn iter_fields(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.field_count).map(|index| self.get_field(index))
    }

    /// Returns the field without surrounding white space; empty if the record is shorter.
    pub fn get_field(&self, index: usize) -> &[u8] {
        if index >= self.field_count {
            return &[];
        }
        let field = self.get_raw_field(index).trim_ascii();
        if field.is_ascii() {
            return field;
        }
        str::from_utf8(field).map_or(field, |text| text.trim().as_bytes())
    }

    /// Returns whether the field at `index` and the next ones read as one number: 2,750, 2,750.00, 1,50,000 or 2750,00.
    pub fn is_split_number(&self, index: usize) -> bool {
        if self.separator != b',' || index + 1 >= self.field_count {
            return false;
        }
        let (first, second) = (self.get_raw_field(index).trim_ascii_start(), self.get_raw_field(index + 1));
        let first = first.strip_prefix(b"-").or(first.strip_prefix(b"+")).unwrap_or(first);
        let count_digits = |index: usize| {
            let group = self.get_raw_field(index).trim_ascii_end().split(|byte| *byte == b'.').next()?;
            group.iter().all(u8::is_ascii_digit).then_some(group.len())
        };
        let has_groups = || {
            (index + 1..self.field_count).map(count_digits).find(|count| *count != Some(2)) == Some(Some(3))
        };
        matches!(first, [b'1'..=b'9', ..])
            && first.iter().all(u8::is_ascii_digit)
            && (first.len() <= 3 && has_groups() || second.trim_ascii_end() == b"00")
            && !self.quotes.quoted_indexes.iter().any(|quoted| (index..=index + 1).contains(quoted))
    }

    fn get_raw_field(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.field_ends[previous]);
        &self.bytes[start..self.field_ends[index]]
    }

    fn parse_record(&mut self) -> Result<bool> {
        self.skip_line_breaks()?;
        self.line = self.lines.break_count + 1;
        self.field_count = 0;
        self.quotes = QuoteChecker::default();
        let (line, mut byte_count) = (self.line, 0);
        loop {
            let input = self.input.fill_buf()?;
            let is_end_of_file = input.is_empty();
            let (result, read_count, written_count, field_count) = self.parser.read_record(
                input,
                &mut self.bytes[byte_count..],
                &mut self.field_ends[self.field_count..],
            );
            self.lines.count_breaks(&input[..read_count]);
            self.quotes.check_bytes(&input[..read_count], self.separator);
            self.input.consume(read_count);
            byte_count += written_count;
            self.field_count += field_count;
            match result {
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::Record => {
                    self.is_unterminated = is_end_of_file && !self.quotes.has_closed_value();
                    return Ok(true);
                }
                ReadRecordResult::End => return Ok(false),
                ReadRecordResult::OutputFull => bail!(
                    "line {line}: the row exceeds {MAX_RECORD_BYTES} bytes; check for an unclosed quotation mark"
                ),
                ReadRecordResult::OutputEndsFull => {
                    bail!("line {line}: the row exceeds {MAX_FIELD_COUNT} fields")
                }
            }
        }
    }

    fn skip_line_breaks(&mut self) -> Result<()> {
        loop {
            let input = self.input.fill_buf()?;
            let length = input.iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
            if length == 0 {
                return Ok(());
            }
            self.lines.count_breaks(&input[..length]);
            self.input.consume(length);
        }
    }
}

/// Counts LF, CR and CRLF as one line break each.
#[derive(Default)]
struct LineCounter {
    break_count: u64,
    last_byte: u8,
}

impl LineCounter {
    fn count_breaks(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            self.break_count += u64::from(byte == b'\r' || (byte == b'\n' && self.last_byte != b'\r'));
            self.last_byte = byte;
        }
    }
}
