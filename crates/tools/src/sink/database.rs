//! The sink's two tables: the entries, and a one-row cursor that changes in the same transaction.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attestlog_types::{Block, Hash, Header};
use bytes::Bytes;
use futures_util::SinkExt;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::entry_row::{ENTRY_COLUMNS, build_entry_row};
use crate::table::{append_csv_row, format_column_names};

/// The server ends the transaction of a sink that is paused or cut off, which frees the cursor for another.
const SESSION_SETTINGS: &str = "SET idle_in_transaction_session_timeout = '10s'";
const NETWORK_TIMEOUT: Duration = Duration::from_secs(10);

/// PostgreSQL has no unsigned 64-bit integer, so account ids and amounts are `numeric(20)`.
const ENTRY_TABLE_DEFINITION: &str = "(
    position bigint PRIMARY KEY, height bigint NOT NULL, id uuid NOT NULL,
    debit numeric(20) NOT NULL, credit numeric(20) NOT NULL, amount numeric(20) NOT NULL,
    status text NOT NULL, reason text, kind text NOT NULL, timestamp timestamptz NOT NULL,
    linked boolean NOT NULL, code integer NOT NULL, reference text NOT NULL, signer integer NOT NULL)";
const CURSOR_TABLE_DEFINITION: &str = "(
    cluster_id text PRIMARY KEY, height bigint NOT NULL, chain_head text NOT NULL, end_position bigint NOT NULL)";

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

/// The last block whose entries are all in the table.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    pub height: u64,
    pub chain_head: Hash,
}

pub struct Database {
    client: Client,
    /// Quoted identifiers.
    entry_table: String,
    cursor_table: String,
}

impl Database {
    pub async fn connect(config: &Config, TableName(name): &TableName) -> Result<Self> {
        let mut config = config.clone();
        config
            .connect_timeout(NETWORK_TIMEOUT)
            .tcp_user_timeout(NETWORK_TIMEOUT)
            .keepalives_idle(NETWORK_TIMEOUT);
        let (client, connection) =
            config.connect(create_tls_connector()?).await.context("cannot connect to PostgreSQL")?;
        // The client's next call reports a failure of the connection.
        tokio::spawn(connection);
        client.batch_execute(SESSION_SETTINGS).await?;
        Ok(Self { client, entry_table: format!("\"{name}\""), cursor_table: format!("\"{name}_cursor\"") })
    }

    /// Creates both tables if neither exists, and returns the cursor.
    pub async fn open_cursor(&mut self, genesis_header: &Header) -> Result<Cursor> {
        let Self { client, entry_table, cursor_table } = self;
        let cluster_id = genesis_header.cluster_id.to_string();
        let transaction = client.transaction().await?;
        transaction.execute("SELECT pg_advisory_xact_lock(hashtext($1))", &[entry_table]).await?;
        let statement = "SELECT to_regclass($1) IS NOT NULL, to_regclass($2) IS NOT NULL";
        let row = transaction.query_one(statement, &[entry_table, cursor_table]).await?;
        let (has_entries, has_cursor): (bool, bool) = (row.try_get(0)?, row.try_get(1)?);
        ensure!(
            has_entries == has_cursor,
            "only one of the tables {entry_table} and {cursor_table} exists; choose another --table"
        );
        if !has_cursor {
            transaction
                .batch_execute(&format!("CREATE TABLE {entry_table} {ENTRY_TABLE_DEFINITION}"))
                .await?;
            transaction
                .batch_execute(&format!("CREATE TABLE {cursor_table} {CURSOR_TABLE_DEFINITION}"))
                .await?;
            let statement = format!("INSERT INTO {cursor_table} VALUES ($1, 0, $2, 0)");
            transaction
                .execute(&statement, &[&cluster_id, &genesis_header.compute_hash().to_string()])
                .await?;
        }
        let statement = format!(
            "SELECT cluster_id, height, chain_head, end_position,
                    (SELECT coalesce(max(position) + 1, 0) FROM {entry_table}) FROM {cursor_table}"
        );
        let row = transaction.query_opt(&statement, &[]).await?;
        let row = row.with_context(|| format!("the table {cursor_table} is empty"))?;
        transaction.commit().await?;
        let (owner, cursor_end, table_end): (&str, i64, i64) =
            (row.try_get(0)?, row.try_get(3)?, row.try_get(4)?);
        ensure!(
            owner == cluster_id,
            "the table {entry_table} belongs to the cluster {owner}, not {cluster_id}"
        );
        ensure!(
            cursor_end == table_end,
            "the table {entry_table} ends at position {table_end}, but its cursor at {cursor_end}; \
             something else has changed it"
        );
        Ok(Cursor {
            height: row.try_get::<_, i64>(1)?.try_into()?,
            chain_head: row.try_get::<_, &str>(2)?.parse()?,
        })
    }

    /// Stores `blocks`, which follow `cursor`, and returns the new cursor. Returns `None` and stores
    /// nothing if another sink has moved the cursor.
    pub async fn append_blocks(&mut self, cursor: Cursor, blocks: &[Arc<Block>]) -> Result<Option<Cursor>> {
        let Self { client, entry_table, cursor_table } = self;
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(Some(cursor)) };
        ensure!(
            first.get_header().parent_hash == cursor.chain_head,
            "the table {entry_table} holds another chain: it differs from the log at height {}",
            cursor.height
        );
        let mut rows = Vec::new();
        for logged in blocks.iter().flat_map(|block| block.iter_logged_entries()) {
            append_csv_row(&build_entry_row(&logged), &mut rows);
        }
        let transaction = client.transaction().await?;
        // This compare-and-swap also locks the row, so concurrent sinks take turns.
        let statement = format!(
            "UPDATE {cursor_table} SET height = $1, chain_head = $2, end_position = $3 WHERE chain_head = $4"
        );
        let (height, end_position) =
            (i64::try_from(last.get_height())?, i64::try_from(last.get_header().get_end_position())?);
        let (new_head, old_head) = (last.get_hash().to_string(), cursor.chain_head.to_string());
        if transaction.execute(&statement, &[&height, &new_head, &end_position, &old_head]).await? != 1 {
            return Ok(None);
        }
        let statement =
            format!("COPY {entry_table} ({}) FROM STDIN (FORMAT csv)", format_column_names(&ENTRY_COLUMNS));
        let mut copy = std::pin::pin!(transaction.copy_in(&statement).await?);
        copy.send(Bytes::from(rows)).await?;
        copy.finish().await?;
        transaction.commit().await?;
        Ok(Some(Cursor { height: last.get_height(), chain_head: last.get_hash() }))
    }
}

/// Trusts the system's certificate authorities, or those in `SSL_CERT_FILE`.
fn create_tls_connector() -> Result<MakeRustlsConnect> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let config = rustls::ClientConfig::builder_with_provider(attestlog_network::create_tls_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(MakeRustlsConnect::new(config))
}

/// Returns whether `error` is a lost connection, or a server that is restarting or short of resources.
pub fn is_transient(error: &anyhow::Error) -> bool {
    let Some(error) = error.downcast_ref::<tokio_postgres::Error>() else { return false };
    match error.code() {
        // Connection exception, transaction rollback, insufficient resources, operator intervention.
        Some(state) => {
            ["08", "40", "53", "57"].iter().any(|class| state.code().starts_with(class))
                || *state == SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT
        }
        None => {
            error.is_closed()
                || std::error::Error::source(error).is_some_and(|cause| cause.is::<std::io::Error>())
        }
    }
}
