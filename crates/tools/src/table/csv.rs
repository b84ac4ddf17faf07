//! CSV rows. An empty field is null.

use super::{Column, Value};

pub fn format_column_names(columns: &[Column]) -> String {
    columns.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(",")
}

pub fn append_csv_row(row: &[Value], output: &mut Vec<u8>) {
    for (index, value) in row.iter().enumerate() {
        value.append_text(output);
        output.push(if index + 1 == row.len() { b'\n' } else { b',' });
    }
}
