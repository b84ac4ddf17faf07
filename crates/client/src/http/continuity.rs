//! Detects a restore that has dropped a block which this client has verified.
//!
//! The client sees single headers, and no connection tells it of a restore, since gateways restart behind load
//! balancers. But a restore leaves a pause between block times. So a read checks the header before each pause again.

use std::cmp::Reverse;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use attestlog_types::Header;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply, encode_frame};
use tokio::time::Instant;

use super::error::ServerError;
use super::server::Server;
use super::{Client, ClientError, OutcomeReport};
use crate::{LogChange, Outcome, ReadError};

/// Less than any restore takes.
const MIN_PAUSE: Duration = Duration::from_secs(2);
/// A client that only submits keeps the headers before its longest pauses, so that a submission needs no query.
const MAX_UNCHECKED_HEADERS: usize = 8;

#[derive(Default)]
pub(super) struct LogContinuity(Mutex<State>);

#[derive(Default)]
struct State {
    /// The verified header with the latest timestamp, and when it arrived.
    latest: Option<(Header, Instant)>,
    /// Each with the microseconds until the next verified header, longest first.
    unchecked: Vec<(Header, u64)>,
    replaced_height: Option<u64>,
}

impl LogContinuity {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }

    /// A replaced log has only earlier timestamps, so a server that still holds one cannot stop the client.
    pub fn record_header(&self, header: &Header) {
        let state = &mut *self.lock_state();
        if let Some((latest, _)) = state.latest {
            let pause_us = header.timestamp_us.saturating_sub(latest.timestamp_us);
            if pause_us == 0 {
                return;
            } else if header.height <= latest.height {
                state.replaced_height.get_or_insert(latest.height);
            } else if Duration::from_micros(pause_us) >= MIN_PAUSE {
                state.unchecked.insert(0, (latest, pause_us));
                state.unchecked.sort_by_key(|(_, pause_us)| Reverse(*pause_us));
                state.unchecked.truncate(MAX_UNCHECKED_HEADERS);
            }
        }
        state.latest = Some((*header, Instant::now()));
    }

    fn check_log_unchanged(&self) -> Result<(), ClientError> {
        let Some(height) = self.lock_state().replaced_height else { return Ok(()) };
        let cause = ReadError::LogChanged(LogChange::Replaced { height });
        Err(ClientError::LogDiverged(format!(
            "{cause}; reconcile this client's receipts, and create a new client"
        )))
    }

    fn find_unchecked_header(&self) -> Option<Header> {
        self.lock_state().unchecked.first().map(|(header, _)| *header)
    }
}

impl Server {
    /// Returns the verified header at `height`, or `None` if this server says that it is pruned.
    pub(super) async fn fetch_retained_header(&self, height: u64) -> Result<Option<Header>, ServerError> {
        let request = encode_frame(&(height, Query::Finality(BlockSelector::Height(height))));
        let reply: Result<QueryReply, QueryError> = self.post_request("/v1/query", request).await?;
        match reply.map(|reply| reply.answer) {
            Ok(Answer::Finality(mut proof)) if proof.header.height == height => {
                self.verify_finality(&mut proof).await?;
                Ok(Some(proof.header))
            }
            Ok(_) => Err(ServerError::new_mismatch()),
            Err(QueryError::Pruned(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Compares the unchecked headers with this server's log.
    async fn check_earlier_headers(&self) -> Result<(), ServerError> {
        let continuity = &self.trust.continuity;
        while let Some(known) = continuity.find_unchecked_header() {
            if let Some(header) = self.fetch_retained_header(known.height).await?.filter(|it| *it != known) {
                if header.timestamp_us <= known.timestamp_us {
                    let message = format!("the block at height {} is of a replaced log", known.height);
                    return Err(ServerError::InvalidReply(message));
                }
                continuity.lock_state().replaced_height.get_or_insert(known.height);
            }
            continuity.lock_state().unchecked.retain(|(header, _)| *header != known);
        }
        Ok(())
    }
}

impl Client {
    /// Runs a read of the current state, which must reflect every verified header. A follower compares its cursor instead.
    pub(super) async fn run_checked_read<'a, T, F: Future<Output = Result<T, ServerError>>>(
        &'a self,
        read: impl Fn(&'a Arc<Server>, Duration) -> F,
    ) -> Result<T, ClientError> {
        let continuity = &self.shared.trust.continuity;
        continuity.check_log_unchanged()?;
        let read_and_check = |server: &'a Arc<Server>, duration| {
            let reply = read(server, duration);
            async move {
                let value = reply.await?;
                // Boxed, since it is rare and would enlarge the future of every read.
                if continuity.find_unchecked_header().is_some() {
                    Box::pin(server.check_earlier_headers()).await?;
                }
                Ok(value)
            }
        };
        let result = self.shared.readers.run_read(self.create_deadline(), read_and_check).await;
        continuity.check_log_unchanged().and(result)
    }

    /// An absence names no block, so it cannot show that a restore has dropped the id's outcome.
    pub(super) async fn check_expired_outcomes(
        &self,
        reports: &[OutcomeReport],
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let continuity = &self.shared.trust.continuity;
        let has_paused = continuity.lock_state().latest.is_some_and(|(_, time)| time.elapsed() >= MIN_PAUSE);
        if has_paused && reports.iter().any(|report| matches!(report.outcome, Outcome::Expired)) {
            self.clone().with_timeout(deadline.saturating_duration_since(Instant::now())).read_head().await?;
        }
        continuity.check_log_unchanged()
    }
}
