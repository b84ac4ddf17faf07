//! Which failures of PostgreSQL a retry can outlast.

use std::io;
use std::time::Duration;

use anyhow::Result;
use tokio_postgres::error::SqlState;

/// Connection exception, transaction rollback, insufficient resources, operator intervention (which includes
/// `statement_timeout` and restarts) and system error. A pooler reports its own failures in the first class.
const TRANSIENT_CLASSES: [&str; 5] = ["08", "40", "53", "57", "58"];
const TRANSIENT_STATES: [&str; 6] = [
    "25006", // read_only_sql_transaction: a failover, or a managed server whose disk is full
    "25P03", // idle_in_transaction_session_timeout
    "25P04", // transaction_timeout
    "55000", // object_not_in_prerequisite_state: the database does not accept connections at present
    "55006", // object_in_use
    "55P03", // lock_not_available
];

#[derive(Debug, thiserror::Error)]
#[error("PostgreSQL did not answer within {0:?}")]
pub struct DatabaseTimeout(Duration);

#[derive(Debug, thiserror::Error)]
#[error("cannot connect to PostgreSQL")]
pub struct ConnectionFailure;

/// Returns whether a smaller statement may avoid `error`.
pub fn is_timeout(error: &anyhow::Error) -> bool {
    let timeout_states = [SqlState::QUERY_CANCELED, SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT];
    // The server closes the connection if the parameters arrive too slowly.
    let is_server_timeout =
        |error: &tokio_postgres::Error| error.code().is_none_or(|state| timeout_states.contains(state));
    error.is::<DatabaseTimeout>() || error.downcast_ref().is_some_and(is_server_timeout)
}

pub async fn run_with_timeout<T>(timeout: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(timeout, work).await.map_err(|_| DatabaseTimeout(timeout))?
}

/// Before a first connection, a refused socket or a pooler's error more often means a wrong address or
/// password than an outage, so `has_connected` decides those.
pub fn is_transient(error: &anyhow::Error, has_connected: bool) -> bool {
    let is_connection_failure = error.is::<ConnectionFailure>();
    let Some(error) = error.downcast_ref::<tokio_postgres::Error>() else {
        return error.is::<DatabaseTimeout>();
    };
    if let Some(state) = error.code() {
        let is_listed = TRANSIENT_CLASSES.iter().any(|class| state.code().starts_with(class))
            || TRANSIENT_STATES.contains(&state.code());
        return is_listed && (has_connected || *state != SqlState::PROTOCOL_VIOLATION);
    }
    match std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<io::Error>()) {
        // An invalid certificate.
        Some(cause) if cause.get_ref().is_some_and(|inner| inner.is::<rustls::Error>()) => false,
        Some(_) => has_connected,
        // A server that cannot fork answers a request for TLS as if it had none.
        None => has_connected && (error.is_closed() || is_connection_failure),
    }
}
