//! The columns of a log entry in exports and in the sink. They equal the fields of `GET /v1/log`.

use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Currency, Entry};

use crate::table::{Column, ColumnType, Value};

pub const ENTRY_COLUMNS: [Column; 15] = [
    ("position", ColumnType::Unsigned),
    ("height", ColumnType::Unsigned),
    ("id", ColumnType::Text),
    ("debit", ColumnType::Unsigned),
    ("credit", ColumnType::Unsigned),
    ("amount", ColumnType::Decimal),
    ("status", ColumnType::Label),
    ("reason", ColumnType::Label),
    ("kind", ColumnType::Label),
    ("timestamp", ColumnType::Time),
    ("linked", ColumnType::Boolean),
    ("code", ColumnType::Unsigned),
    ("reference", ColumnType::Label),
    ("signer", ColumnType::Unsigned),
    ("currency", ColumnType::Label),
];

pub fn build_entry_row<'a>(
    logged: &'a LoggedEntry,
    currency: &'a Option<Currency>,
) -> [Value<'a>; ENTRY_COLUMNS.len()] {
    let Entry { operation, signer, result, .. } = &logged.entry;
    [
        Value::Unsigned(logged.position),
        Value::Unsigned(logged.height),
        Value::Id(operation.id),
        Value::Unsigned(operation.debit),
        Value::Unsigned(operation.credit),
        Value::Decimal(operation.amount.into()),
        Value::from_label(result.get_status()),
        result.get_reason().map_or(Value::Null, Value::from_label),
        Value::from_label(operation.kind.get_name()),
        Value::Time(logged.timestamp_us),
        Value::Boolean(operation.linked),
        Value::Unsigned(operation.code.into()),
        Value::Hex(&operation.reference),
        Value::Unsigned((*signer).into()),
        Value::from_currency(currency),
    ]
}
