//! Adds the currency to rows that release 0.1.0 stored. It needs no old blocks, which may have been pruned.

use anyhow::{Context, Result};
use attestlog_types::{
    CurrencySource, MAX_ENVELOPE_OPERATIONS, Operation, OperationKind, ResultCode, TransferId,
};
use tokio_postgres::Row;
use zerocopy::TryFromBytes;

use super::database::{Database, format_array};
use crate::follow::Follower;
use crate::table::Value;

/// More than the longest linked group.
const BATCH_ROW_COUNT: usize = 2 * MAX_ENVELOPE_OPERATIONS;

/// Fills one batch of rows, and returns whether any was left to fill.
pub async fn backfill_currencies(database: &Database, follower: &Follower<'_>) -> Result<bool> {
    let Database { session, entry_table, cursor_table } = database;
    let statement = format!(
        "SELECT position, kind, coalesce(reason, status), debit::text, reference, linked FROM {entry_table}
         WHERE position >= (SELECT backfill_position FROM {cursor_table})
           AND position < (SELECT backfill_end FROM {cursor_table})
         ORDER BY position LIMIT {BATCH_ROW_COUNT}"
    );
    let rows = session.run_transaction(&statement, &[]).await?;
    let entries = rows.iter().map(parse_entry).collect::<Result<Vec<_>>>();
    let (mut operations, results): (Vec<_>, Vec<_>) =
        entries.with_context(|| format!("a row of {entry_table} is not a log entry"))?.into_iter().unzip();
    // A group that the limit cut belongs to the next batch.
    if let Some(last_index) = operations.iter().rposition(|operation: &Operation| !operation.linked) {
        operations.truncate(last_index + 1);
    }
    let positions: Vec<i64> = rows[..operations.len()].iter().map(|row| row.get(0)).collect();
    let Some(last_position) = positions.last() else { return Ok(false) };
    let sources: Vec<_> =
        (0..operations.len()).map(|index| CurrencySource::new(&operations, &results, index)).collect();
    let currencies = follower.read_currencies(&sources).await?;
    let statement = format!(
        "WITH moved AS (UPDATE {cursor_table} SET backfill_position = {last_position} + 1
                        WHERE backfill_position <= {last_position} RETURNING 1)
         UPDATE {entry_table} AS entry SET currency = filled.currency
         FROM unnest($1::bigint[], $2::text[]) AS filled(position, currency)
         WHERE entry.position = filled.position AND entry.position BETWEEN {} AND {last_position}
           AND EXISTS (SELECT FROM moved)",
        positions[0]
    );
    let parameters = [
        format_array(positions.iter().map(|position| Value::Decimal((*position).into()))),
        format_array(currencies.iter().map(Value::from_currency)),
    ];
    session.run_transaction(&statement, &parameters).await?;
    Ok(true)
}

/// Returns the fields that decide the currency. The others are zero.
fn parse_entry(row: &Row) -> Result<(Operation, ResultCode)> {
    let operation = Operation {
        kind: parse_name(row.try_get(1)?, OperationKind::get_name)?,
        reference: const_hex::decode_to_array(row.try_get::<_, &str>(4)?)?,
        linked: row.try_get(5)?,
        ..Operation::new_transfer(TransferId::new(0, 0), row.try_get::<_, &str>(3)?.parse()?, 0, 0)
    };
    Ok((operation, parse_name(row.try_get(2)?, ResultCode::get_name)?))
}

fn parse_name<T: Copy + TryFromBytes>(name: &str, get_name: fn(T) -> &'static str) -> Result<T> {
    let mut values = (0..=u8::MAX).filter_map(|byte| T::try_read_from_bytes(&[byte]).ok());
    values.find(|value| get_name(*value) == name).with_context(|| format!("the name {name:?} is unknown"))
}
