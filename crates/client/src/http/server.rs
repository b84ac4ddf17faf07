//! Requests to one untrusted server, and its backoff.

use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use attestlog_types::wire::{MAX_REPLY_BYTES, Query, QueryError, QueryReply, encode_frame};
use borsh::BorshDeserialize;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::Body;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue, LOCATION, RETRY_AFTER, USER_AGENT};
use hyper::{Method, Request, Uri};
use hyper_util::client::legacy;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde_json::Value;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::batcher::Batcher;
use super::connector::Connector;
use super::error::{ServerError, quote_text};
use super::lookup::LookupRequest;
use super::submit::SubmitRequest;
use super::{
    CLUSTER_HEADER, ClientError, KEY_NAMESPACE_HEADER, MISSING_PERMISSION_PROBLEM, Settings,
    encode_key_namespace,
};
use crate::NodeError;

/// HTTP/1.1 needs a connection for each.
const MAX_QUERIES_IN_FLIGHT: usize = 512;
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const MAX_RETRY_AFTER_SECONDS: u64 = 60;
/// Below the idle timeouts of common load balancers.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// A proxy may send other 4xx codes, such as 408 or 499, after it has forwarded the request.
const REFUSAL_CODES: [u16; 7] = [400, 401, 403, 404, 405, 413, 422];

pub(super) struct Server {
    /// Without a trailing slash.
    pub url: String,
    pub is_gateway: bool,
    pub settings: Arc<Settings>,
    /// One for each variant of the request.
    pub submissions: [Batcher<SubmitRequest>; 3],
    /// One for either value of the request's flag.
    pub lookups: [Batcher<LookupRequest>; 3],
    query_slots: Semaphore,
    /// With its time.
    last_failure: Mutex<Option<(Instant, ServerError)>>,
    connections: legacy::Client<Connector, Full<Bytes>>,
    authorization: HeaderValue,
    cluster_id: HeaderValue,
    key_namespace: HeaderValue,
    health: Mutex<Health>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Health {
    /// No request is sent before this time.
    pub retry_time: Option<Instant>,
    demotion_time: Option<Instant>,
    /// Of the first failure that may have been particular to one call, and has not led to a demotion or success yet.
    call_failure_time: Option<Instant>,
    pub success_time: Option<Instant>,
    /// The calls that shared a request all report its failure. Until this time, those count as one.
    repeat_time: Option<Instant>,
    failure_count: u32,
}

impl Health {
    fn record_call_failure(&mut self, now: Instant) {
        self.call_failure_time.get_or_insert(now);
    }

    /// A failure that may be particular to one call counts only once another server has succeeded since. Otherwise it
    /// could put a server that never answers first.
    fn update_demotion_time(&mut self, pool_success_time: Option<Instant>) -> Option<Instant> {
        let failure_time = self.call_failure_time.take_if(|time| Some(*time) < pool_success_time);
        self.demotion_time = self.demotion_time.max(failure_time);
        self.demotion_time
    }
}

impl Server {
    pub fn new(
        url: &str,
        token: &str,
        is_gateway: bool,
        create_connector: impl Fn(&Uri) -> Result<Connector, ClientError>,
        settings: Arc<Settings>,
    ) -> Result<Self, ClientError> {
        let url = url.trim().trim_end_matches('/');
        if url.contains('@') {
            return Err(ClientError::Invalid("a server URL must not hold a user name or password".into()));
        }
        let is_supported = |uri: &Uri| {
            matches!(uri.scheme_str(), Some("http" | "https"))
                && uri.host().is_some_and(|host| !host.is_empty())
        };
        let uri = url.parse().ok().filter(|uri| is_supported(uri) && !url.contains(['?', '#'])).ok_or_else(
            || {
                ClientError::Invalid(format!(
                    "a server URL must have the form http[s]://HOST[:PORT][/PATH], got {url:?}"
                ))
            },
        )?;
        let authorization = HeaderValue::try_from(format!("Bearer {token}")).ok();
        let authorization =
            authorization.filter(|_| !token.is_empty() && token.is_ascii()).ok_or_else(|| {
                ClientError::Invalid(format!(
                    "{url} needs a gateway_token or node_token of printable ASCII, without a newline"
                ))
            })?;
        let connections = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .build(create_connector(&uri)?);
        let cluster_id = settings.verifier.get_genesis().get_cluster_id().to_string();
        let [cluster_id, key_namespace] = [cluster_id, encode_key_namespace(&settings.key_namespace)]
            .map(|digits| digits.try_into().expect("hexadecimal digits are a valid header value"));
        Ok(Self {
            url: url.into(),
            is_gateway,
            settings,
            submissions: Default::default(),
            lookups: Default::default(),
            query_slots: Semaphore::new(MAX_QUERIES_IN_FLIGHT),
            last_failure: Mutex::default(),
            connections,
            authorization,
            cluster_id,
            key_namespace,
            health: Mutex::default(),
        })
    }

    /// Returns the unverified reply to a POST of `body`. It has no timeout, and follows no redirect.
    pub async fn post_request<T: BorshDeserialize>(&self, path: &str, body: Bytes) -> Result<T, ServerError> {
        let body = self.send_http_request(Method::POST, path, body).await?;
        borsh::from_slice(&body).map_err(|error| ServerError::InvalidReply(error.to_string()))
    }

    /// Like [`Self::post_request`], for a GET.
    pub async fn fetch_body(&self, path: &str) -> Result<Bytes, ServerError> {
        self.send_http_request(Method::GET, path, Bytes::new()).await
    }

    async fn send_http_request(&self, method: Method, path: &str, body: Bytes) -> Result<Bytes, ServerError> {
        let request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url))
            .header(AUTHORIZATION, &self.authorization)
            .header(CLUSTER_HEADER, &self.cluster_id)
            .header(KEY_NAMESPACE_HEADER, &self.key_namespace)
            .header(USER_AGENT, concat!("attestlog/", env!("CARGO_PKG_VERSION")))
            .header(CONTENT_TYPE, "application/octet-stream")
            .body(Full::new(body))
            .map_err(|error| describe_transport_error(&error))?;
        let response =
            self.connections.request(request).await.map_err(|error| describe_transport_error(&error))?;
        let (parts, body) = response.into_parts();
        if body.size_hint().lower() > MAX_REPLY_BYTES as u64 {
            return Err(ServerError::ReplyTooLarge);
        }
        let body = Limited::new(body, MAX_REPLY_BYTES).collect().await;
        let body = body.map_err(|error| match error.is::<LengthLimitError>() {
            true => ServerError::ReplyTooLarge,
            false => describe_transport_error(&*error),
        });
        let body = body?.to_bytes();
        let status = parts.status.as_u16();
        if status == 200 {
            return Ok(body);
        }
        let detail = match parts.headers.get(LOCATION).filter(|_| parts.status.is_redirection()) {
            Some(location) => quote_text(&format!(
                "the server redirects to {location:?}; if you trust that address with the token, use it as the URL"
            )),
            None => quote_text(&String::from_utf8_lossy(&body)),
        };
        if REFUSAL_CODES.contains(&status) {
            return Err(ServerError::Refused { status, detail });
        }
        if serde_json::from_slice::<Value>(&body).is_ok_and(|it| it["type"] == MISSING_PERMISSION_PROBLEM) {
            return Err(ServerError::MissingPermission(detail));
        }
        let seconds = parts.headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let retry_after = Duration::from_secs(seconds.unwrap_or(0).min(MAX_RETRY_AFTER_SECONDS));
        let message = format!("HTTP {status}: {detail}");
        Err(match status {
            429 => ServerError::Overloaded { message, retry_after },
            _ => ServerError::Unavailable { message, retry_after },
        })
    }

    /// Returns the unverified reply.
    pub async fn send_query(
        &self,
        min_height: u64,
        query: Query,
    ) -> Result<Result<QueryReply, QueryError>, ServerError> {
        let _slot = self.query_slots.acquire().await;
        self.post_request("/v1/query", encode_frame(&(min_height, query))).await.map_err(
            |error| match error {
                // The query is valid, so that comes from a wrong URL, a proxy or another release.
                ServerError::Refused { status: 400 | 404, .. } => {
                    ServerError::new_unavailable(error.to_string())
                }
                error => error,
            },
        )
    }

    /// Records `error`, and returns it as that of a peer.
    pub fn record_read_failure(&self, error: &ServerError) -> NodeError {
        self.record_failure(error);
        match error {
            ServerError::Overloaded { .. } => QueryError::Overloaded.into(),
            error => NodeError::Unreachable(error.to_string()),
        }
    }

    pub fn find_failure_since(&self, start_time: Instant) -> Option<ServerError> {
        let failure = self.last_failure.lock().expect("no holder panics").clone();
        failure.filter(|(time, _)| *time >= start_time).map(|(_, error)| error)
    }

    pub fn get_health(&self) -> Health {
        *self.health.lock().expect("no holder panics")
    }

    /// Returns when this server was last moved to the end of its pool, whose latest success was at `pool_success_time`.
    pub fn update_demotion_time(&self, pool_success_time: Option<Instant>) -> Option<Instant> {
        self.health.lock().expect("no holder panics").update_demotion_time(pool_success_time)
    }

    pub fn record_success(&self) {
        let mut health = self.health.lock().expect("no holder panics");
        (health.failure_count, health.call_failure_time, health.success_time) =
            (0, None, Some(Instant::now()));
    }

    pub fn lower_priority(&self) {
        self.health.lock().expect("no holder panics").demotion_time = Some(Instant::now());
    }

    /// Moves this server to the end of its pool, and delays the next request. Returns a description of `error`.
    pub fn record_failure(&self, error: &ServerError) -> String {
        let (now, description) = (Instant::now(), format!("{}: {error}", self.url));
        let mut health = self.health.lock().expect("no holder panics");
        let is_repeated = health.repeat_time.is_some_and(|time| now < time);
        if !is_repeated {
            let backoff = MAX_BACKOFF.min(MIN_BACKOFF * (1 << health.failure_count.min(8)));
            health.repeat_time = Some(now + backoff.mul_f64(rand::random_range(0.5..1.0)));
            health.failure_count = health.failure_count.saturating_add(1);
        }
        let retry_time = match error {
            // These can be particular to one call, which must not delay the others.
            ServerError::Timeout
            | ServerError::Inconclusive(_)
            | ServerError::Refused { .. }
            | ServerError::MissingPermission(_) => None,
            ServerError::Unavailable { retry_after, .. } | ServerError::Overloaded { retry_after, .. } => {
                health.repeat_time.map(|time| time + *retry_after)
            }
            ServerError::InvalidReply(_) | ServerError::ReplyTooLarge => health.repeat_time,
        };
        match retry_time {
            Some(_) => health.demotion_time = Some(now),
            None => health.record_call_failure(now),
        }
        health.retry_time = health.retry_time.max(retry_time);
        drop(health);
        *self.last_failure.lock().expect("no holder panics") = Some((now, error.clone()));
        if !is_repeated {
            self.log_failure(matches!(error, ServerError::InvalidReply(_)), description.clone());
        }
        description
    }

    fn log_failure(&self, is_false_reply: bool, description: String) {
        match &self.settings.failure_logger {
            Some(logger) => logger(is_false_reply, description),
            None if is_false_reply => tracing::warn!("{description}"),
            None => tracing::info!("{description}"),
        }
    }
}

fn describe_transport_error(error: &(dyn Error + 'static)) -> ServerError {
    let causes = std::iter::successors(Some(error), |error| (*error).source());
    ServerError::new_unavailable(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn success_of_another_server_demotes_and_a_later_timeout_does_not_undo_it() {
        let (mut health, start_time) = (Health::default(), Instant::now());
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        health.record_call_failure(get_time(1));
        assert_eq!(health.update_demotion_time(Some(get_time(0))), None);
        for seconds in [3, 4] {
            health.record_call_failure(get_time(seconds));
            assert_eq!(health.update_demotion_time(Some(get_time(2))), Some(get_time(1)));
        }
        assert_eq!(health.update_demotion_time(Some(get_time(5))), Some(get_time(4)));
    }
}
