//! Detects a restore that has dropped a block which this client has verified.
//!
//! The client sees single headers, and no connection tells it of a restore, since gateways restart behind load
//! balancers. But a restore leaves a pause between block times. So a read checks the header before each pause again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::Header;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply, encode_frame};
use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout, timeout_at};

use super::error::ServerError;
use super::fork_safe_lock::ForkSafeLock;
use super::server::Server;
use super::{Client, ClientError, OutcomeReport};
use crate::{LogChange, Outcome, PendingCause, ReadError};

/// Less than any restore takes.
const MIN_PAUSE: Duration = Duration::from_secs(2);
/// A client that only submits checks its oldest headers in the background once it has more.
const MAX_WAITING_HEADERS: usize = 8;
/// Reached only while those checks fail, as with a token that cannot read.
const MAX_UNCHECKED_HEADERS: usize = 64;
/// Above the time that a gateway waits for a silent node.
const CHECK_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a read waits for the other servers, once its own has shown the block.
const COMPARISON_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a lookup without an expired id waits for the check.
const OPTIONAL_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LogContinuity(ForkSafeLock<State>);

#[derive(Clone, Default)]
struct State {
    /// The verified header with the latest timestamp, and when it arrived.
    latest: Option<(Header, Instant)>,
    /// Oldest first. One that no server could supply has the time of its next check, which no read waits for.
    unchecked: VecDeque<(Header, Option<Instant>)>,
    replaced_height: Option<u64>,
}

impl State {
    fn iter_waiting_headers(&self) -> impl DoubleEndedIterator<Item = Header> {
        self.unchecked.iter().filter(|(_, retry_time)| retry_time.is_none()).map(|(header, _)| *header)
    }

    /// A replaced log has only earlier timestamps, so a server that still holds one cannot stop the client.
    /// Returns the headers that must be checked now.
    fn record_header(&mut self, header: &Header) -> Vec<Header> {
        let mut due_headers = Vec::new();
        if let Some((latest, _)) = self.latest {
            let pause_us = header.timestamp_us.saturating_sub(latest.timestamp_us);
            if pause_us == 0 {
                // Then one of the two is of a replaced log, and it may be `latest` if that was dated ahead.
                let is_inconsistent = header.height >= latest.height && *header != latest;
                if is_inconsistent && self.unchecked.iter().all(|(known, _)| *known != latest) {
                    self.unchecked.push_back((latest, None));
                }
                return due_headers;
            } else if !may_descend_from(header, &latest) {
                self.replaced_height.get_or_insert(latest.height);
            } else if Duration::from_micros(pause_us) >= MIN_PAUSE {
                self.unchecked.drain(..(self.unchecked.len() + 1).saturating_sub(MAX_UNCHECKED_HEADERS));
                self.unchecked.push_back((latest, None));
                // Two for each new one, so that the list shrinks again after failures.
                due_headers.extend(self.iter_waiting_headers().rev().skip(MAX_WAITING_HEADERS).take(2));
            }
        }
        self.latest = Some((*header, Instant::now()));
        due_headers
    }
}

/// Returns whether a log can hold `header` after `earlier`, as far as the two show.
fn may_descend_from(header: &Header, earlier: &Header) -> bool {
    header.height > earlier.height
        && (header.height > earlier.height + 1 || header.parent_hash == earlier.compute_hash())
}

impl LogContinuity {
    pub fn get_latest_header(&self) -> Option<Header> {
        self.0.read_value(|state| state.latest.map(|(header, _)| header))
    }

    pub fn record_replacement(&self, height: u64) {
        self.0.update_value(|state| state.replaced_height = state.replaced_height.or(Some(height)));
    }

    fn check_log_unchanged(&self) -> Result<(), ClientError> {
        let Some(height) = self.0.read_value(|state| state.replaced_height) else { return Ok(()) };
        let cause = ReadError::LogChanged(LogChange::Replaced { height });
        Err(ClientError::LogDiverged(format!(
            "{cause}; reconcile this client's receipts, and create a new client"
        )))
    }

    /// Returns the headers whose check a read waits for, and those whose next check is due.
    fn take_due_headers(&self) -> (Vec<Header>, Vec<Header>) {
        let (now, mut retried_headers) = (Instant::now(), Vec::new());
        self.0.update_value(|state| {
            for (header, retry_time) in &mut state.unchecked {
                if retry_time.is_some_and(|time| time <= now) {
                    *retry_time = Some(now + RETRY_INTERVAL);
                    retried_headers.push(*header);
                }
            }
            (state.iter_waiting_headers().collect(), retried_headers)
        })
    }
}

/// What a server has at a final height.
enum HeldHeader {
    Present(Box<Header>),
    Pruned,
    /// A server or node that may hold the block does not answer.
    PossiblyPruned,
}

impl Server {
    /// Call it with each verified header of a reply.
    pub(super) fn record_header(&self, header: &Header) {
        let due_headers = self.trust.continuity.0.update_value(|state| state.record_header(header));
        if !due_headers.is_empty() {
            // This server may be one that takes only submissions.
            let servers = self.trust.epoch_confirmer.list_servers();
            tokio::spawn(async move {
                for server in servers {
                    if server.check_headers(due_headers.clone()).await.is_ok() {
                        return;
                    }
                }
            });
        }
    }

    /// Returns the verified header at `height`, or `None` if this server says that it is pruned.
    pub(super) async fn fetch_retained_header(&self, height: u64) -> Result<Option<Header>, ServerError> {
        match self.fetch_held_header(height).await? {
            HeldHeader::Present(header) => Ok(Some(*header)),
            HeldHeader::Pruned => Ok(None),
            HeldHeader::PossiblyPruned => Err(ServerError::Inconclusive(format!(
                "a node that may hold height {height} does not answer"
            ))),
        }
    }

    async fn fetch_held_header(&self, height: u64) -> Result<HeldHeader, ServerError> {
        let request = encode_frame(&(height, Query::Finality(BlockSelector::Height(height))));
        let reply =
            timeout(CHECK_TIMEOUT, self.post_request::<Result<QueryReply, QueryError>>("/v1/query", request));
        match reply.await.map_err(|_| ServerError::Timeout)??.map(|reply| reply.answer) {
            Ok(Answer::Finality(mut proof)) if proof.header.height == height => {
                self.verify_finality(&mut proof).await?;
                Ok(HeldHeader::Present(Box::new(proof.header)))
            }
            Ok(_) => Err(ServerError::new_mismatch()),
            Err(QueryError::Pruned(_)) => Ok(HeldHeader::Pruned),
            Err(QueryError::PossiblyPruned(_)) => Ok(HeldHeader::PossiblyPruned),
            Err(error) => Err(error.into()),
        }
    }

    /// Compares `headers` with this server's log. Boxed, since verifying a header can start it.
    fn check_headers(self: Arc<Self>, headers: Vec<Header>) -> BoxFuture<'static, Result<(), ServerError>> {
        Box::pin(async move {
            join_all(headers.iter().map(|known| self.check_header(known))).await.into_iter().collect()
        })
    }

    /// Like `check_headers`, but concurrent reads share one check and its failure. Each would otherwise open a
    /// connection to every server.
    async fn check_waiting_headers(self: Arc<Self>, mut headers: Vec<Header>) -> Result<(), ServerError> {
        let call_time = Instant::now();
        let mut last_failure = self.header_check.lock().await;
        self.trust.continuity.0.read_value(|state| {
            headers.retain(|header| state.iter_waiting_headers().any(|waiting| waiting == *header));
        });
        match &*last_failure {
            _ if headers.is_empty() => Ok(()),
            Some((end_time, error)) if *end_time > call_time => Err(error.clone()),
            _ => (self.clone().check_headers(headers).await)
                .inspect_err(|error| *last_failure = Some((Instant::now(), error.clone()))),
        }
    }

    async fn check_header(&self, known: &Header) -> Result<(), ServerError> {
        let mut held = self.fetch_held_header(known.height).await?;
        // One server's lack of the block does not dismiss it.
        let servers = self.trust.epoch_confirmer.list_servers();
        let other_servers = servers.iter().filter(|server| server.url != self.url);
        let mut replies =
            FuturesUnordered::from_iter(other_servers.map(|it| it.fetch_held_header(known.height)));
        while !matches!(held, HeldHeader::Present(_))
            && let Some(reply) = replies.next().await
        {
            match reply {
                Ok(HeldHeader::Pruned) => {}
                Ok(other) => held = other,
                Err(_) => held = HeldHeader::PossiblyPruned,
            }
        }
        // Nor does its old proof of that block. A newer block at that height needs no trust.
        let deadline = Instant::now() + COMPARISON_TIMEOUT;
        while matches!(&held, HeldHeader::Present(header) if **header == *known)
            && let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await
        {
            if let Ok(HeldHeader::Present(header)) = reply
                && header.timestamp_us > known.timestamp_us
            {
                held = HeldHeader::Present(header);
            }
        }
        if let HeldHeader::Present(header) = &held
            && **header != *known
        {
            // An older block is usually the replaced one, so the verifiers must confirm it.
            if header.timestamp_us <= known.timestamp_us && self.confirm_header(header).await.is_err() {
                let message = format!("the block at height {} is of a replaced log", known.height);
                return Err(ServerError::InvalidReply(message));
            }
            self.trust.continuity.record_replacement(known.height);
        }
        self.trust.continuity.0.update_value(|state| {
            if matches!(held, HeldHeader::PossiblyPruned) {
                let unchecked = state.unchecked.iter_mut().filter(|(header, _)| header == known);
                unchecked.for_each(|(_, retry_time)| *retry_time = Some(Instant::now() + RETRY_INTERVAL));
            } else {
                state.unchecked.retain(|(header, _)| header != known);
            }
        });
        Ok(())
    }
}

impl Client {
    /// In a child of `fork`, makes this new client detect the loss of a block that `parent` has verified.
    pub fn inherit_headers(&self, parent: &Self) {
        let inherited = parent.shared.trust.continuity.0.read_value(State::clone);
        self.shared.trust.continuity.0.update_value(|state| *state = inherited);
    }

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
                let (waiting_headers, retried_headers) = continuity.take_due_headers();
                if !retried_headers.is_empty() {
                    tokio::spawn(server.clone().check_headers(retried_headers));
                }
                if !waiting_headers.is_empty() {
                    // It outlives a call whose timeout is shorter than a gateway's wait for a silent node.
                    let check = tokio::spawn(server.clone().check_waiting_headers(waiting_headers));
                    check.await.map_err(|error| ServerError::new_unavailable(error.to_string()))??;
                }
                Ok(value)
            }
        };
        let result = self.shared.readers.run_read(self.create_deadline(), read_and_check).await;
        continuity.check_log_unchanged().and(result)
    }

    /// After a pause, fails if a restore has dropped a verified block. An absence names no block, so it counts only if
    /// that check succeeds. Other outcomes hold in the restored log too, so they do not wait long for it.
    pub(super) async fn check_outcomes(
        &self,
        reports: &mut [OutcomeReport],
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let continuity = &self.shared.trust.continuity;
        let has_paused = continuity.0.read_value(|state| {
            state.latest.is_some_and(|(_, time)| time.elapsed() >= MIN_PAUSE) || !state.unchecked.is_empty()
        });
        let is_expired = |report: &OutcomeReport| matches!(report.outcome, Outcome::Expired);
        if !has_paused || reports.iter().all(|report| matches!(report.outcome, Outcome::Pending(_))) {
            return continuity.check_log_unchanged();
        }
        if !reports.iter().any(is_expired) {
            // The outcomes count without it.
            let _ = timeout_at(deadline, self.run_shared_check()).await;
        } else if let Err(error) = self.run_absence_check(deadline).await {
            for report in reports.iter_mut().filter(|report| is_expired(report)) {
                let detail =
                    Some(format!("the id has no outcome, and the check for a restore failed: {error}"));
                *report = OutcomeReport {
                    detail,
                    ..OutcomeReport::new(report.id, Outcome::Pending(PendingCause::NoReceipt))
                };
            }
        }
        continuity.check_log_unchanged()
    }

    /// Reads the head, unless a concurrent lookup has begun an equal read since this call, and that has succeeded.
    async fn run_absence_check(&self, deadline: Instant) -> Result<(), String> {
        let call_time = Instant::now();
        let check = {
            let mut checks = self.shared.absence_checks.lock().expect("no holder panics");
            checks.retain(|_, check| check.strong_count() > 0);
            let entry = checks.entry(self.min_height).or_default();
            let check = entry.upgrade().unwrap_or_default();
            *entry = Arc::downgrade(&check);
            check
        };
        let lock = timeout_at(deadline, check.lock()).await;
        let mut last_check = lock.map_err(|_| "an earlier check has outlasted the timeout")?;
        if last_check.is_some_and(|time| time > call_time) {
            return Ok(());
        }
        let start_time = Instant::now();
        let client = self.clone().with_timeout(deadline.saturating_duration_since(start_time));
        client.read_head().await.map_err(|error| error.to_string())?;
        *last_check = Some(start_time);
        Ok(())
    }

    /// Reads the head, unless a concurrent or recent lookup has. Each would otherwise open its own connections.
    async fn run_shared_check(&self) {
        let client = self.clone().with_min_height(0).with_timeout(OPTIONAL_CHECK_TIMEOUT);
        let mut check_time = self.shared.lookup_check_time.clone().lock_owned().await;
        if check_time.is_none_or(|time| time.elapsed() >= MIN_PAUSE) {
            // A task, so that lookups with a shorter timeout do not cancel it every time.
            let check = tokio::spawn(async move {
                let _ = client.read_head().await;
                *check_time = Some(Instant::now());
            });
            let _ = check.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;
    use crate::http::ClientConfig;

    #[test]
    fn child_inherits_the_headers_while_its_parent_updates_them() {
        let genesis = TestCluster::new(&[1], 1, 1).genesis;
        let node_urls = vec!["http://127.0.0.1:1".into()];
        let config = ClientConfig { node_urls, node_token: "token".into(), ..ClientConfig::default() };
        let [parent, child] = [(); 2].map(|()| Client::new(genesis.clone(), config.clone()).unwrap());
        let state = &parent.shared.trust.continuity.0;
        state.update_value(|state| state.record_header(genesis.get_header()));
        state.update_value(|_| child.inherit_headers(&parent));
        assert_eq!(child.shared.trust.continuity.get_latest_header().as_ref(), Some(genesis.get_header()));
    }
}
