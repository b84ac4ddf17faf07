//! Splits CSV text into records of bounded size and tracks the line on which each starts.

use std::io::BufRead;

use anyhow::{Result, bail};
use csv_core::ReadRecordResult;

pub(super) const MAX_RECORD_BYTES: usize = 64 * 1024;
const MAX_FIELD_COUNT: usize = 1024;

/// Uses `csv_core` because the `csv` crate neither bounds a record nor reports the right line
/// after a blank line or a CRLF.
pub(super) struct RecordReader<R> {
    input: R,
    parser: csv_core::Reader,
    lines: LineCounter,
    bytes: Box<[u8]>,
    field_ends: Box<[usize]>,
    pub field_count: usize,
    /// The 1-based line on which the current record starts.
    pub line: u64,
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, separator: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(separator).build(),
            lines: LineCounter::default(),
            bytes: vec![0; MAX_RECORD_BYTES].into(),
            field_ends: vec![0; MAX_FIELD_COUNT].into(),
            field_count: 0,
            line: 0,
        }
    }

    /// Advances to the next record that has a non-blank field. Returns false at the end.
    pub fn read_record(&mut self) -> Result<bool> {
        while self.parse_record()? {
            if (0..self.field_count).any(|index| !self.get_field(index).is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the field without surrounding white space; empty if the record is shorter.
    pub fn get_field(&self, index: usize) -> &[u8] {
        if index >= self.field_count {
            return &[];
        }
        let start = index.checked_sub(1).map_or(0, |previous| self.field_ends[previous]);
        let field = self.bytes[start..self.field_ends[index]].trim_ascii();
        if field.is_ascii() {
            return field;
        }
        str::from_utf8(field).map_or(field, |text| text.trim().as_bytes())
    }

    fn parse_record(&mut self) -> Result<bool> {
        self.skip_line_breaks()?;
        self.line = self.lines.break_count + 1;
        self.field_count = 0;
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
            self.input.consume(read_count);
            byte_count += written_count;
            self.field_count += field_count;
            match result {
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::Record if is_end_of_file && self.has_unclosed_quote() => {
                    bail!("line {line}: a quotation mark is never closed")
                }
                ReadRecordResult::Record => return Ok(true),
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

    /// An unclosed quotation mark makes the rest of the file one field, which would drop rows.
    fn has_unclosed_quote(&self) -> bool {
        self.lines.break_count >= self.line && self.lines.last_byte != b'"'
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
