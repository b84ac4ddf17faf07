//! The sink's two tables: the entries, and a one-row cursor that changes in the same transaction.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use attestlog_client::BlockCursor;
use attestlog_types::{Hash, Header};

use super::session::Session;
use crate::entry_row::{ENTRY_COLUMNS, build_entry_row};
use crate::follow::RowBatch;
use crate::table::{Value, format_column_names};

/// In the order of `ENTRY_COLUMNS`. PostgreSQL has no unsigned 64-bit integer, so account ids and amounts are
/// `numeric(20)`.
const ENTRY_TYPES: [(&str, &str); ENTRY_COLUMNS.len()] = [
    ("bigint", "PRIMARY KEY"),
    ("bigint", "NOT NULL"),
    ("uuid", "NOT NULL"),
    ("numeric(20)", "NOT NULL"),
    ("numeric(20)", "NOT NULL"),
    ("numeric(20)", "NOT NULL"),
    ("text", "NOT NULL"),
    ("text", "NULL"),
    ("text", "NOT NULL"),
    ("timestamptz", "NOT NULL"),
    ("boolean", "NOT NULL"),
    ("integer", "NOT NULL"),
    ("text", "NOT NULL"),
    ("integer", "NOT NULL"),
    ("text", "NULL"),
    ("numeric(20)", "NULL"),
    ("numeric(20)", "NULL"),
    ("uuid", "NULL"),
    ("integer", "NULL"),
    ("numeric(20)", "NULL"),
    ("numeric(20)", "NULL"),
    ("text", "NULL"),
    ("text", "NULL"),
    ("bigint", "NULL"),
    ("text", "NULL"),
    ("smallint", "NULL"),
    ("text", "NULL"),
    ("text", "NULL"),
    ("smallint", "NULL"),
    ("numeric(20)", "NULL"),
    ("numeric(20)", "NULL"),
];
/// A table of release 0.1.0 has this many of the columns.
const RELEASED_COLUMN_COUNT: usize = 14;
/// The rows from `backfill_position` to before `backfill_end` still lack their currency.
const CURSOR_TABLE_DEFINITION: &str = "(
    cluster_id text PRIMARY KEY, height bigint NOT NULL, chain_head text NOT NULL, end_position bigint NOT NULL,
    backfill_position bigint NOT NULL DEFAULT 0, backfill_end bigint NOT NULL DEFAULT 0,
    start_position bigint NOT NULL DEFAULT 0)";

/// An identifier that needs no escaping and leaves room for the cursor table's suffix.
#[derive(Clone, Debug)]
pub struct TableName(String);

impl FromStr for TableName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_plain = text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
        ensure!(
            is_plain && (1..=56).contains(&text.len()),
            "expected 1 to 56 of the characters a-z, 0-9 and _"
        );
        Ok(Self(text.into()))
    }
}

/// The first row of a new table, and the block before it.
pub struct TableStart {
    pub parent: BlockCursor,
    pub position: u64,
}

pub struct TableCursor {
    /// The last block that the table holds completely.
    pub block: BlockCursor,
    pub start_position: u64,
    pub end_position: u64,
    /// The hash of the next block, if `end_position` is inside it. It follows the parent's in `chain_head`, because a
    /// new column would need the table's owner and an exclusive lock.
    pub split_block_hash: Option<Hash>,
}

pub struct Database {
    pub session: Session,
    /// Quoted identifiers.
    pub entry_table: String,
    pub cursor_table: String,
}

impl Database {
    pub fn new(session: Session, TableName(name): &TableName) -> Self {
        Self { session, entry_table: format!("\"{name}\""), cursor_table: format!("\"{name}_cursor\"") }
    }

    /// If neither table exists, it creates both at `start`, or returns `None` without one.
    pub async fn open_cursor(
        &self,
        genesis_header: &Header,
        start: Option<TableStart>,
    ) -> Result<Option<TableCursor>> {
        let Self { session, entry_table, cursor_table } = self;
        session.begin_transaction().await?;
        session.execute_script(&format!("SELECT pg_advisory_xact_lock(hashtext('{entry_table}'))")).await?;
        let statement = format!(
            "SELECT to_regclass('{entry_table}') IS NOT NULL, to_regclass('{cursor_table}') IS NOT NULL, EXISTS (
                 SELECT FROM pg_attribute WHERE attrelid = to_regclass('{cursor_table}') AND attname = 'backfill_end')"
        );
        let rows = session.query_rows(&statement, &[]).await?;
        let row = rows.first().context("the query for the tables returned no row")?;
        let (has_entries, has_cursor, is_upgraded): (bool, bool, bool) =
            (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
        ensure!(
            has_entries == has_cursor,
            "only one of the tables {entry_table} and {cursor_table} exists; choose another --table"
        );
        if !has_cursor {
            let Some(start) = start else { return session.execute_script("COMMIT").await.map(|()| None) };
            self.create_tables(genesis_header, start).await?;
        }
        let cursor = self.read_cursor(genesis_header).await?;
        if has_cursor && !is_upgraded {
            self.upgrade_tables().await?;
        }
        session.execute_script("COMMIT").await?;
        Ok(Some(cursor))
    }

    async fn create_tables(
        &self,
        genesis_header: &Header,
        TableStart { parent, position }: TableStart,
    ) -> Result<()> {
        let Self { session, entry_table, cursor_table } = self;
        // A crash of one server process can lose an asynchronous commit, which would look like a deliberate DROP.
        let statements = format!(
            "CREATE TABLE {entry_table} ({}); CREATE TABLE {cursor_table} {CURSOR_TABLE_DEFINITION};
             INSERT INTO {cursor_table} VALUES ('{}', {}, '{}', {position}, 0, 0, {position});
             SELECT set_config('synchronous_commit', 'local', true)
             WHERE current_setting('synchronous_commit') = 'off'",
            list_column_definitions().join(", "),
            genesis_header.cluster_id,
            parent.height,
            parent.hash
        );
        session.execute_script(&statements).await
    }

    /// Upgrades the tables of release 0.1.0. It rewrites no row, so it takes no time in a large table.
    async fn upgrade_tables(&self) -> Result<()> {
        let Self { session, entry_table, cursor_table } = self;
        let statements = format!(
            "ALTER TABLE {cursor_table} ADD backfill_position bigint NOT NULL DEFAULT 0,
                                        ADD backfill_end bigint NOT NULL DEFAULT 0;
             UPDATE {cursor_table} SET backfill_end = end_position;
             ALTER TABLE {entry_table} ADD {}",
            list_column_definitions()[RELEASED_COLUMN_COUNT..].join(", ADD ")
        );
        session
            .execute_script(&statements)
            .await
            .with_context(|| format!("cannot add the new columns to {entry_table}"))
    }

    async fn read_cursor(&self, genesis_header: &Header) -> Result<TableCursor> {
        let Self { session, entry_table, cursor_table } = self;
        // A cursor from before release 0.2.0 has no `start_position`.
        let statement = format!(
            "SELECT cluster_id, height, chain_head, end_position,
                    coalesce((SELECT max(position) + 1 FROM {entry_table}),
                             (to_jsonb(cursor_row) ->> 'start_position')::bigint, 0),
                    coalesce((to_jsonb(cursor_row) ->> 'start_position')::bigint, 0)
             FROM {cursor_table} AS cursor_row"
        );
        let rows = session.query_rows(&statement, &[]).await?;
        let [row] = &rows[..] else {
            anyhow::bail!("the table {cursor_table} has {} rows, expected 1", rows.len())
        };
        let (owner, cursor_end, table_end): (&str, i64, i64) =
            (row.try_get(0)?, row.try_get(3)?, row.try_get(4)?);
        let cluster_id = genesis_header.cluster_id.to_string();
        ensure!(
            owner == cluster_id,
            "the table {entry_table} belongs to the cluster {owner}, not {cluster_id}"
        );
        ensure!(
            cursor_end == table_end,
            "the table {entry_table} ends at position {table_end}, but its cursor at {cursor_end}; \
             something else has changed it"
        );
        let mut hashes = row.try_get::<_, &str>(2)?.split(' ');
        let block = BlockCursor {
            height: row.try_get::<_, i64>(1)?.try_into()?,
            hash: hashes.next().unwrap_or_default().parse()?,
        };
        Ok(TableCursor {
            block,
            start_position: row.try_get::<_, i64>(5)?.try_into()?,
            end_position: cursor_end.try_into()?,
            split_block_hash: hashes.next().map(str::parse).transpose()?,
        })
    }

    /// Stores the rows of `batch` at `positions` if the cursor is directly before them, and returns whether it was.
    /// Otherwise another sink has moved the cursor, or the database has lost a commit in a failover. `positions` may
    /// end before the batch only if that has one block.
    pub async fn append_rows(
        &self,
        batch: &RowBatch,
        positions: Range<u64>,
        timeout_factor: u32,
    ) -> Result<bool> {
        let Self { session, entry_table, cursor_table } = self;
        let (Some(first), Some(last)) = (batch.blocks.first(), batch.blocks.last()) else { return Ok(true) };
        let mut arrays = ENTRY_COLUMNS.map(|_| ArrayLiteral::default());
        for (logged, currency) in batch.iter_rows().filter(|(logged, _)| positions.contains(&logged.position))
        {
            arrays
                .iter_mut()
                .zip(build_entry_row(&logged, currency))
                .for_each(|(array, value)| array.push_value(value));
        }
        // A subquery keeps the planner from parsing each array once more for its estimates.
        let columns = (1..)
            .zip(ENTRY_TYPES)
            .map(|(number, (sql_type, _))| format!("unnest((SELECT ${number}::{sql_type}[]))"));
        let (parent_height, parent_hash) = (first.get_height() - 1, first.get_header().parent_hash);
        let assignments = if positions.end < last.get_header().get_end_position() {
            format!("height = {parent_height}, chain_head = '{parent_hash} {}'", last.get_hash())
        } else {
            format!("height = {}, chain_head = '{}'", last.get_height(), last.get_hash())
        };
        // The compare-and-swap also locks the cursor's row, so concurrent sinks take turns. A lower height with the
        // same position lacks only empty blocks, which may be pruned.
        let statement = format!(
            "WITH moved AS (UPDATE {cursor_table} SET {assignments}, end_position = {}
                            WHERE (chain_head LIKE '{parent_hash}%' OR height < {parent_height}) AND end_position = {}
                            RETURNING 1),
                  stored AS (INSERT INTO {entry_table} ({}) SELECT {} FROM moved)
             SELECT FROM moved",
            positions.end,
            positions.start,
            format_column_names(&ENTRY_COLUMNS),
            columns.collect::<Vec<_>>().join(", ")
        );
        let session = session.with_timeout_factor(timeout_factor);
        Ok(!session.run_transaction(&statement, &arrays.map(ArrayLiteral::into_text)).await?.is_empty())
    }
}

fn list_column_definitions() -> Vec<String> {
    let columns = ENTRY_COLUMNS.iter().zip(ENTRY_TYPES);
    columns.map(|((name, _), (sql_type, constraint))| format!("{name} {sql_type} {constraint}")).collect()
}

/// The text of a PostgreSQL array. No `Value` needs quoting.
#[derive(Default)]
struct ArrayLiteral(Vec<u8>);

impl ArrayLiteral {
    fn push_value(&mut self, value: Value) {
        if !self.0.is_empty() {
            self.0.push(b',');
        }
        if matches!(value, Value::Null) { Value::from_label("NULL") } else { value }.append_text(&mut self.0);
    }

    fn into_text(self) -> String {
        format!("{{{}}}", String::from_utf8_lossy(&self.0))
    }
}

pub fn format_array<'a>(values: impl Iterator<Item = Value<'a>>) -> String {
    let mut array = ArrayLiteral::default();
    values.for_each(|value| array.push_value(value));
    array.into_text()
}
