//! Checks quotation marks. `csv_core` never reports an error: it joins rows or keeps a stray mark instead.

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    FieldStart,
    Unquoted,
    Quoted,
    /// After a mark that either closes the value or is the first of a doubled pair.
    AfterMark,
    /// In white space after the closing mark.
    Closed,
}

/// Follows the raw bytes of one record.
#[derive(Default)]
pub(super) struct QuoteChecker {
    state: State,
    error: Option<&'static str>,
    field_index: usize,
    pub quoted_indexes: Vec<usize>,
}

impl QuoteChecker {
    pub fn check_bytes(&mut self, bytes: &[u8], separator: u8) {
        for &byte in bytes {
            self.state = match (self.state, byte) {
                (State::Quoted, b'"') => State::AfterMark,
                (State::Quoted, _) | (State::AfterMark, b'"') => State::Quoted,
                (State::FieldStart, b'"') => {
                    self.quoted_indexes.push(self.field_index);
                    State::Quoted
                }
                _ if byte == separator || matches!(byte, b'\r' | b'\n') => {
                    self.field_index += 1;
                    State::FieldStart
                }
                (State::Unquoted, b'"') => self.record_error(
                    "a quotation mark is inside an unquoted value; \
                     a quoted value starts directly after the separator, and doubles the marks inside it",
                ),
                (State::FieldStart | State::Unquoted, _) => State::Unquoted,
                (State::AfterMark | State::Closed, b' ' | b'\t') => State::Closed,
                (State::AfterMark | State::Closed, _) => self.record_error(
                    "text follows a closing quotation mark; check this row for an unclosed quotation mark",
                ),
            };
        }
    }

    /// Valid at the end of the record.
    pub fn get_error(&self) -> Option<&'static str> {
        self.error.or((self.state == State::Quoted).then_some("a quotation mark is never closed"))
    }

    pub fn has_closed_value(&self) -> bool {
        matches!(self.state, State::AfterMark | State::Closed)
    }

    #[cold]
    fn record_error(&mut self, cause: &'static str) -> State {
        self.error.get_or_insert(cause);
        State::Unquoted
    }
}
