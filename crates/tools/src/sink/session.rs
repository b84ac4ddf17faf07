//! A connection that never waits without a limit, and keeps no state between transactions, so that it
//! works through a pooler in transaction mode.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_postgres::config::Host;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Config, Row};

use super::failure::{ConnectionFailure, run_with_timeout};
use super::settings::{Server, load_servers};

/// The server ends the transaction of a sink that is paused or cut off, which frees the cursor for another,
/// and a statement that the sink has stopped waiting for.
const IDLE_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(10);
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(15);
/// Above `statement_timeout`, whose error says more.
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns a configuration for each address of the host's name. The driver would give them all one timeout, and libpq
/// gives each its own.
async fn split_by_address(config: &Config) -> Option<Vec<Config>> {
    let ([Host::Tcp(name)], []) = (config.get_hosts(), config.get_hostaddrs()) else { return None };
    let addresses = tokio::net::lookup_host((name.as_str(), 0)).await.ok()?;
    Some(addresses.map(|address| config.clone().hostaddr(address.ip()).clone()).collect())
}

#[derive(Clone)]
pub struct Session {
    client: Arc<Client>,
    /// Multiplies the timeouts.
    timeout_factor: u32,
    /// Dropping the last clone closes the socket, also while a reply is outstanding.
    _connection: Arc<JoinSet<Result<(), tokio_postgres::Error>>>,
}

impl Session {
    /// Connects to the first server of `connection_string` that accepts.
    pub async fn connect(connection_string: &str) -> Result<Self> {
        let mut result = Err(anyhow!("the connection string names no host"));
        let mut is_first_attempt = true;
        'servers: for Server { config, tls, connect_timeout } in load_servers(connection_string)? {
            let configs = timeout(connect_timeout, split_by_address(&config)).await.ok().flatten();
            for config in configs.unwrap_or_else(|| vec![config]) {
                if let (Err(error), false) = (&result, std::mem::take(&mut is_first_attempt)) {
                    tracing::warn!("trying the next host or address: {error:#}");
                }
                let connect = async { Ok(config.connect(tls.clone()).await?) };
                result = run_with_timeout(connect_timeout, connect).await.context(ConnectionFailure);
                if result.is_ok() {
                    break 'servers;
                }
            }
        }
        let ((client, connection), mut task) = (result?, JoinSet::new());
        // The client's next call reports a failure of the connection.
        task.spawn(connection);
        Ok(Self { client: client.into(), timeout_factor: 1, _connection: task.into() })
    }

    /// Returns a handle of the same connection whose timeouts are `timeout_factor` times the default.
    pub fn with_timeout_factor(&self, timeout_factor: u32) -> Self {
        Self { timeout_factor, ..self.clone() }
    }

    pub async fn begin_transaction(&self) -> Result<()> {
        let [idle_seconds, statement_seconds] = [IDLE_TRANSACTION_TIMEOUT, STATEMENT_TIMEOUT]
            .map(|timeout| (timeout * self.timeout_factor).as_secs());
        self.execute_script(&format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '{idle_seconds}s';
             SET LOCAL statement_timeout = '{statement_seconds}s'"
        ))
        .await
    }

    pub async fn execute_script(&self, statements: &str) -> Result<()> {
        run_with_timeout(REPLY_TIMEOUT * self.timeout_factor, async {
            Ok(self.client.batch_execute(statements).await?)
        })
        .await
    }

    /// Runs an unnamed statement, whose parameters are all text.
    pub async fn query_rows(&self, statement: &str, parameters: &[String]) -> Result<Vec<Row>> {
        let parameters: Vec<_> =
            parameters.iter().map(|text| (text as &(dyn ToSql + Sync), Type::TEXT)).collect();
        run_with_timeout(REPLY_TIMEOUT * self.timeout_factor, async {
            Ok(self.client.query_typed(statement, &parameters).await?)
        })
        .await
    }

    /// Runs a transaction of one statement. The server has all of its data before it locks a row, and the
    /// commit follows without a round trip, so a sink that is cut off blocks no other. `COPY` would hold the
    /// locks while it waits for data, and no timeout of the server ends that wait.
    pub async fn run_transaction(&self, statement: &str, parameters: &[String]) -> Result<Vec<Row>> {
        self.begin_transaction().await?;
        let (rows, commit) =
            tokio::join!(biased; self.query_rows(statement, parameters), self.execute_script("COMMIT"));
        rows.and_then(|rows| commit.map(|()| rows))
    }
}
