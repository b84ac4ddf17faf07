//! The columns of a log entry in exports and in the sink. They equal the fields of `GET /v1/log`.

use attestlog_types::entry::EntryFields;
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Currency, Entry};

use crate::table::{Column, ColumnType, Value};

pub const ENTRY_COLUMNS: [Column; 31] = [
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
    ("requested_amount", ColumnType::Decimal),
    ("released_amount", ColumnType::Decimal),
    ("hold_id", ColumnType::Text),
    ("timeout_seconds", ColumnType::Unsigned),
    ("min_balance", ColumnType::Decimal),
    ("max_balance", ColumnType::Decimal),
    ("direction", ColumnType::Label),
    ("idempotency_key_hash", ColumnType::Text),
    ("first_position", ColumnType::Unsigned),
    ("origin", ColumnType::Label),
    ("mask", ColumnType::Unsigned),
    ("batch_content", ColumnType::Text),
    ("changed_direction", ColumnType::Label),
    ("previous_permissions", ColumnType::Unsigned),
    ("previous_min_balance", ColumnType::Decimal),
    ("previous_max_balance", ColumnType::Decimal),
];

pub fn build_entry_row<'a>(
    logged: &LoggedEntry,
    currency: &'a Option<Currency>,
) -> [Value<'a>; ENTRY_COLUMNS.len()] {
    let Entry { operation, signer, result, .. } = &logged.entry;
    let fields = EntryFields::from(&logged.entry);
    [
        Value::Unsigned(logged.position),
        Value::Unsigned(logged.height),
        Value::Id(operation.id),
        Value::Unsigned(fields.debit),
        Value::Unsigned(fields.credit),
        Value::Decimal(fields.amount.into()),
        Value::from_label(result.get_status()),
        result.get_reason().map_or(Value::Null, Value::from_label),
        Value::from_label(operation.kind.get_name()),
        Value::Time(logged.timestamp_us),
        Value::Boolean(operation.linked),
        Value::Unsigned(operation.code.into()),
        Value::Hex(operation.reference),
        Value::Unsigned((*signer).into()),
        Value::from_currency(currency),
        Value::from_amount(fields.requested_amount),
        Value::from_amount(fields.released_amount),
        fields.hold_id.map_or(Value::Null, Value::Id),
        to_unsigned(fields.timeout_seconds),
        Value::from_amount(fields.min_balance),
        Value::from_amount(fields.max_balance),
        Value::from_direction(fields.direction),
        fields.idempotency_key_hash.map_or(Value::Null, |key| Value::Hex(key.0)),
        to_unsigned(fields.first_position),
        fields.origin.map_or(Value::Null, Value::HexInteger),
        to_unsigned(fields.mask.map(|mask| mask.0)),
        fields.batch_content.map_or(Value::Null, Value::Hex),
        Value::from_direction(fields.changed_direction),
        to_unsigned(fields.previous_permissions.map(|permissions| permissions.0)),
        Value::from_amount(fields.previous_min_balance),
        Value::from_amount(fields.previous_max_balance),
    ]
}

fn to_unsigned(value: Option<impl Into<u64>>) -> Value<'static> {
    value.map_or(Value::Null, |value| Value::Unsigned(value.into()))
}
