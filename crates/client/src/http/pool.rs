//! The order in which servers are asked, and the attempts of a submission.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout_at};

use super::ClientError;
use super::error::{ServerError, quote_text};
use super::server::Server;
use crate::ReadError;

/// An attempt gets an equal share of the remaining time with the servers after it, but with no more than this many.
const MAX_SHARE_COUNT: usize = 4;

pub(super) struct ServerPool {
    pub servers: Vec<Arc<Server>>,
}

/// A server to ask, and until when.
pub(super) struct Attempt<'a> {
    pub index: usize,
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

    /// Returns the servers' indexes, the least recently demoted first.
    pub fn order_servers(&self) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.servers.len());
        let success_time = self.servers.iter().filter_map(|server| server.get_health().success_time).max();
        indexes.sort_by_cached_key(|index| self.servers[*index].update_demotion_time(success_time));
        indexes
    }

    /// Yields once each server that is not backing off. An attempt leaves time for the later servers, and for
    /// `fallback_count` others that the caller asks next.
    pub fn iter_attempts(
        &self,
        deadline: Instant,
        max_timeout: Duration,
        fallback_count: usize,
    ) -> impl Iterator<Item = Attempt<'_>> + Send {
        let mut remaining = self.order_servers().into_iter().map(|index| (index, &self.servers[index]));
        std::iter::from_fn(move || {
            let now = Some(Instant::now()).filter(|now| *now < deadline)?;
            let (index, server) =
                remaining.find(|(_, server)| server.get_health().retry_time <= Some(now))?;
            let share_count = MAX_SHARE_COUNT.min(1 + remaining.len() + fallback_count) as u32;
            Some(Attempt { index, server, deadline: now + max_timeout.min((deadline - now) / share_count) })
        })
    }

    /// Waits until a server has stopped backing off.
    pub async fn wait_for_server(&self) {
        let retry_time = self.servers.iter().map(|server| server.get_health().retry_time).min().flatten();
        if let Some(time) = retry_time.filter(|time| *time > Instant::now()) {
            sleep_until(time).await;
        }
    }

    /// Fails if at least half of the servers have last refused a request, since `start_time`.
    pub fn check_refusals(&self, start_time: Instant) -> Result<(), ClientError> {
        let failures = self.servers.iter().filter_map(|server| server.find_failure_since(start_time));
        let mut refusals = Vec::from_iter(failures.filter_map(|error| error.to_refusal()));
        if 2 * refusals.len() >= self.servers.len() { Err(refusals.swap_remove(0)) } else { Ok(()) }
    }

    /// Returns each server's last failure since `start_time`, and `error` unless it repeats one. Each follows a semicolon.
    pub fn describe_failures(&self, start_time: Instant, error: Option<ReadError>) -> String {
        let describe =
            |it: &Arc<Server>| Some(format!("; {}: {}", it.url, it.find_failure_since(start_time)?));
        let text: String = self.servers.iter().filter_map(describe).collect();
        let error = error.map(|error| format!("; {}", quote_text(&error.to_string())));
        error.filter(|error| !text.contains(error)).map_or(text.clone(), |error| text + &error)
    }
}
