//! Failover between servers, within one deadline.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout_at};

use super::ClientError;
use super::error::ServerError;
use super::server::Server;

/// A server waits up to 5 s for `min_height`.
const READ_TIMEOUT: Duration = Duration::from_secs(7);
/// An attempt gets an equal share of the remaining time with the servers after it, but with no more than this many.
const MAX_SHARE_COUNT: usize = 4;
/// The shortest time between the rounds of one read. Not every failure makes its server back off.
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct ServerPool {
    pub servers: Vec<Arc<Server>>,
}

/// A server to ask, and until when.
pub(super) struct Attempt<'a> {
    pub server: &'a Arc<Server>,
    pub deadline: Instant,
}

impl Attempt<'_> {
    pub async fn run_request<T>(
        &self,
        request: impl Future<Output = Result<T, ServerError>>,
    ) -> Result<T, ServerError> {
        timeout_at(self.deadline, request).await.unwrap_or(Err(ServerError::Timeout))
    }
}

impl ServerPool {
    /// Keeps the first of the servers that have the same URL.
    pub fn new(candidates: impl IntoIterator<Item = Server>) -> Self {
        let mut servers: Vec<Arc<Server>> = Vec::new();
        for candidate in candidates {
            if servers.iter().all(|server| server.url != candidate.url) {
                servers.push(candidate.into());
            }
        }
        Self { servers }
    }

    /// Yields once each server that is not backing off, the least recently demoted first. An attempt leaves time for
    /// the later servers, and for `fallback_count` others that the caller asks next.
    pub fn iter_attempts(
        &self,
        deadline: Instant,
        max_timeout: Duration,
        fallback_count: usize,
    ) -> impl Iterator<Item = Attempt<'_>> + Send {
        let mut servers: Vec<_> = self.servers.iter().collect();
        let success_time = servers.iter().filter_map(|server| server.get_health().success_time).max();
        servers.sort_by_cached_key(|server| server.update_demotion_time(success_time));
        let mut remaining = servers.into_iter();
        std::iter::from_fn(move || {
            let now = Some(Instant::now()).filter(|now| *now < deadline)?;
            let server = remaining.find(|server| server.get_health().retry_time <= Some(now))?;
            let share_count = MAX_SHARE_COUNT.min(1 + remaining.len() + fallback_count) as u32;
            Some(Attempt { server, deadline: now + max_timeout.min((deadline - now) / share_count) })
        })
    }

    /// Waits until a server has stopped backing off.
    pub async fn wait_for_server(&self, deadline: Instant) {
        let retry_time = self.servers.iter().map(|server| server.get_health().retry_time).min().flatten();
        if let Some(time) = retry_time.filter(|time| *time > Instant::now()) {
            sleep_until(time.min(deadline)).await;
        }
    }

    /// Returns the first result of `read` that is not an error. `read` takes a server and the attempt's duration.
    pub async fn run_read<'a, T, F: Future<Output = Result<T, ServerError>>>(
        &'a self,
        deadline: Instant,
        read: impl Fn(&'a Arc<Server>, Duration) -> F,
    ) -> Result<T, ClientError> {
        let (mut failures, mut refusals) = (BTreeMap::new(), BTreeMap::new());
        let (mut max_timeout, mut has_replaced_epoch) = (READ_TIMEOUT, false);
        while Instant::now() < deadline {
            let retry_time = Instant::now() + RETRY_DELAY;
            let round_timeout = max_timeout;
            for attempt in self.iter_attempts(deadline, round_timeout, 0) {
                let server = attempt.server;
                let error = match attempt.run_request(read(server, attempt.deadline - Instant::now())).await {
                    Ok(value) => {
                        server.record_success();
                        return Ok(value);
                    }
                    Err(error) => error,
                };
                // One block may need longer on a slow link.
                if matches!(error, ServerError::Timeout) {
                    max_timeout = round_timeout.saturating_mul(2);
                }
                has_replaced_epoch |= matches!(error, ServerError::ReplacedEpoch { .. });
                refusals.extend(error.to_refusal().map(|refusal| (&server.url, refusal)));
                let description = server.record_failure(&error);
                // A request that its deadline interrupted diagnoses less than the one before it.
                if !matches!(error, ServerError::Timeout) || !failures.contains_key(&server.url) {
                    failures.insert(&server.url, description);
                }
            }
            if 2 * refusals.len() >= self.servers.len()
                && let Some((_, refusal)) = refusals.pop_first()
            {
                return Err(refusal);
            }
            sleep_until(retry_time.min(deadline)).await;
            self.wait_for_server(deadline).await;
        }
        let causes: String = failures.values().map(|failure| format!("; {failure}")).collect();
        // Retired keys may have signed the evidence, so it counts only if no server has the known log.
        if has_replaced_epoch {
            return Err(ClientError::LogDiverged(format!(
                "no server has the log that this client has verified{causes}"
            )));
        }
        Err(ClientError::Unavailable(format!("timeout without a verified reply{causes}")))
    }
}
