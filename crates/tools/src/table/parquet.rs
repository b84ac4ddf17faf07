//! Buffers one row group at a time and writes it as Parquet.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parquet::basic::{Compression, ZstdLevel};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::{Column, ColumnType, Value};

const ROW_GROUP_ROWS: usize = 1 << 17;
const SUMMARY_KEY: &str = "attestlog";

/// The values of one column in the current row group.
#[derive(Default)]
struct ColumnBuffer {
    /// For each row, 0 if it is null and 1 otherwise.
    definition_levels: Vec<i16>,
    integers: Vec<i64>,
    bytes: Vec<u8>,
    /// Where each value ends in `bytes`.
    value_ends: Vec<usize>,
}

impl ColumnBuffer {
    fn push_value(&mut self, value: &Value) {
        self.definition_levels.push((!matches!(value, Value::Null)).into());
        match value {
            Value::Null => return,
            // Parquet stores an unsigned integer as the signed one with the same bits.
            Value::Unsigned(value) | Value::Time(value) => return self.integers.push(value.cast_signed()),
            Value::Boolean(value) => return self.integers.push((*value).into()),
            Value::Decimal(value) => self.bytes.extend_from_slice(&value.to_be_bytes()),
            Value::Text(_) | Value::Id(_) | Value::Hex(_) | Value::HexInteger(_) => {
                value.append_text(&mut self.bytes)
            }
        }
        self.value_ends.push(self.bytes.len());
    }

    fn split_bytes<T: From<ByteArray>>(&mut self) -> Vec<T> {
        let mut bytes = Bytes::from(std::mem::take(&mut self.bytes));
        let mut start = 0;
        let take_value =
            |&end| ByteArray::from(bytes.split_to(end - std::mem::replace(&mut start, end))).into();
        self.value_ends.iter().map(take_value).collect()
    }

    fn write_values(mut self, writer: &mut ColumnWriter) -> Result<()> {
        let definition_levels = std::mem::take(&mut self.definition_levels);
        let levels = Some(&definition_levels[..]);
        match writer {
            ColumnWriter::Int64ColumnWriter(writer) => writer.write_batch(&self.integers, levels, None),
            ColumnWriter::BoolColumnWriter(writer) => {
                let values: Vec<bool> = self.integers.iter().map(|value| *value != 0).collect();
                writer.write_batch(&values, levels, None)
            }
            ColumnWriter::ByteArrayColumnWriter(writer) => {
                writer.write_batch(&self.split_bytes(), levels, None)
            }
            ColumnWriter::FixedLenByteArrayColumnWriter(writer) => {
                writer.write_batch(&self.split_bytes(), levels, None)
            }
            _ => unreachable!("the schema has no other physical type"),
        }?;
        Ok(())
    }
}

pub struct ParquetWriter<W: Write + Send> {
    writer: SerializedFileWriter<W>,
    buffers: Vec<ColumnBuffer>,
    buffered_row_count: usize,
}

impl<W: Write + Send> ParquetWriter<W> {
    pub fn new(output: W, columns: &[Column]) -> Result<Self> {
        let fields: String = columns.iter().map(format_field).collect();
        let schema = parse_message_type(&format!("message attestlog {{ {fields} }}"))?;
        let mut properties = WriterProperties::builder()
            .set_created_by("attestlog".into())
            .set_compression(Compression::ZSTD(ZstdLevel::try_new(1)?))
            .set_dictionary_enabled(false);
        for (name, _) in columns.iter().filter(|(_, column_type)| matches!(column_type, ColumnType::Label)) {
            properties = properties.set_column_dictionary_enabled((*name).into(), true);
        }
        Ok(Self {
            writer: SerializedFileWriter::new(output, Arc::new(schema), Arc::new(properties.build()))?,
            buffers: columns.iter().map(|_| ColumnBuffer::default()).collect(),
            buffered_row_count: 0,
        })
    }

    pub fn write_row(&mut self, row: &[Value]) -> Result<()> {
        assert_eq!(row.len(), self.buffers.len(), "one value for each column");
        for (buffer, value) in self.buffers.iter_mut().zip(row) {
            buffer.push_value(value);
        }
        self.buffered_row_count += 1;
        if self.buffered_row_count == ROW_GROUP_ROWS {
            self.write_row_group()?;
        }
        Ok(())
    }

    pub fn finish(mut self, summary: String) -> Result<W> {
        if self.buffered_row_count > 0 {
            self.write_row_group()?;
        }
        self.writer.append_key_value_metadata(KeyValue::new(SUMMARY_KEY.into(), summary));
        Ok(self.writer.into_inner()?)
    }

    fn write_row_group(&mut self) -> Result<()> {
        let mut row_group = self.writer.next_row_group()?;
        for buffer in &mut self.buffers {
            let mut column = row_group.next_column()?.context("the Parquet schema lacks a column")?;
            std::mem::take(buffer).write_values(column.untyped())?;
            column.close()?;
        }
        row_group.close()?;
        self.buffered_row_count = 0;
        Ok(())
    }
}

fn format_field((name, column_type): &Column) -> String {
    match column_type {
        ColumnType::Unsigned => format!("optional int64 {name} (INTEGER(64,false));"),
        ColumnType::Decimal => format!("optional fixed_len_byte_array(16) {name} (DECIMAL(38,0));"),
        ColumnType::Time => format!("optional int64 {name} (TIMESTAMP(MICROS,true));"),
        ColumnType::Boolean => format!("optional boolean {name};"),
        ColumnType::Label | ColumnType::Text => format!("optional binary {name} (STRING);"),
    }
}
