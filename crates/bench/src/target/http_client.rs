//! An HTTP/1.1 client for one server, whose connections run on the task that sends the request.
//!
//! The generator shares its host with the gateway. A general client parses a URL and wakes a connection
//! task twice for each request, and so takes more CPU than the gateway. See `journal/balance-reads.md`.

use std::path::Path;
use std::task::{Context as TaskContext, Waker};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use attestlog_client::http::{TcpConnector, create_tcp_connector};
use attestlog_network::{create_https_config, read_certificates};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue};
use hyper::{Method, Request, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::RootCertStore;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tower::ServiceExt;

/// Includes connecting.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct HttpClient {
    base_url: Uri,
    host: HeaderValue,
    authorization: HeaderValue,
    connector: HttpsConnector<TcpConnector>,
    /// The callers bound their concurrent requests, and so this.
    #[expect(clippy::vec_box, reason = "a connection is large, and moves twice for each request")]
    idle_connections: Mutex<Vec<Box<Connection>>>,
}

struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    /// Does the I/O while it is polled, and completes when the connection has closed.
    driver: http1::Connection<MaybeHttpsStream<TokioIo<TcpStream>>, Full<Bytes>>,
}

impl HttpClient {
    /// `ca_path` is a PEM file with certificates to trust besides the public roots.
    pub fn new(base_url: &str, token: &str, ca_path: Option<&Path>) -> Result<Self> {
        let url: Uri = base_url.parse().with_context(|| format!("invalid URL {base_url}"))?;
        let authority = url.authority().with_context(|| format!("URL {base_url} has no host"))?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {token}")).context("invalid token")?;
        authorization.set_sensitive(true);
        Ok(Self {
            host: authority.as_str().try_into()?,
            base_url: url,
            authorization,
            connector: create_connector(ca_path)?,
            idle_connections: Mutex::default(),
        })
    }

    /// Sends a POST if there is a `json_body`, and otherwise a GET. `path` is relative to the base URL.
    pub async fn send_request(&self, path: &str, json_body: Option<Vec<u8>>) -> Result<(StatusCode, Bytes)> {
        let mut request = Request::builder()
            .uri([self.base_url.path().trim_end_matches('/'), path].concat())
            .header(HOST, &self.host)
            .header(AUTHORIZATION, &self.authorization);
        if json_body.is_some() {
            request = request
                .method(Method::POST)
                .header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        }
        let request = request.body(json_body.map(Full::from).unwrap_or_default())?;
        let exchange = async {
            let mut connection = match self.take_idle_connection() {
                Some(connection) => connection,
                None => Box::pin(self.open_connection()).await?,
            };
            let (response, is_open) = connection.send_request(request).await;
            if is_open && response.is_ok() {
                self.idle_connections.lock().push(connection);
            }
            response
        };
        timeout(REQUEST_TIMEOUT, exchange)
            .await
            .map_err(|_| anyhow!("no response within {REQUEST_TIMEOUT:?}"))?
    }

    /// Discards the connections that the server has closed while they were idle.
    fn take_idle_connection(&self) -> Option<Box<Connection>> {
        std::iter::from_fn(|| self.idle_connections.lock().pop())
            .find_map(|mut connection| connection.is_open().then_some(connection))
    }

    async fn open_connection(&self) -> Result<Box<Connection>> {
        let stream = self.connector.clone().oneshot(self.base_url.clone()).await;
        let (sender, driver) = http1::handshake(stream.map_err(anyhow::Error::from_boxed)?).await?;
        Ok(Box::new(Connection { sender, driver }))
    }
}

impl Connection {
    fn is_open(&mut self) -> bool {
        std::pin::pin!(&mut self.driver).poll(&mut TaskContext::from_waker(Waker::noop())).is_pending()
    }

    /// Returns the response, and whether the connection is still open.
    async fn send_request(&mut self, request: Request<Full<Bytes>>) -> (Result<(StatusCode, Bytes)>, bool) {
        let response = self.sender.send_request(request);
        let mut response = std::pin::pin!(async {
            let response = response.await?;
            Ok((response.status(), response.collect().await?.to_bytes()))
        });
        tokio::select! {
            biased;
            result = &mut self.driver => match result {
                // The response that closed the connection is complete.
                Ok(()) => (response.await, false),
                Err(error) => (Err(error.into()), false),
            },
            response = &mut response => (response, true),
        }
    }
}

fn create_connector(ca_path: Option<&Path>) -> Result<HttpsConnector<TcpConnector>> {
    let certificates =
        ca_path.map(read_certificates).transpose().map_err(anyhow::Error::msg)?.unwrap_or_default();
    if let Some(path) = ca_path {
        let (valid_count, _) = RootCertStore::empty().add_parsable_certificates(certificates.iter().cloned());
        ensure!(valid_count > 0, "{} holds no valid certificate", path.display());
    }
    let public_roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
    let tls_config = create_https_config(public_roots, certificates).expect("the public roots are valid");
    Ok(HttpsConnectorBuilder::new()
        .with_tls_config(tls_config)
        .https_or_http()
        .enable_http1()
        .wrap_connector(create_tcp_connector()))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Answers one request for each of `responses` on the next connection, and then closes it.
    async fn serve_connection(listener: &TcpListener, responses: &[&str]) {
        let mut stream = BufReader::new(listener.accept().await.unwrap().0);
        for response in responses {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                assert_ne!(stream.read_line(&mut head).await.unwrap(), 0);
            }
            assert!(
                head.starts_with("GET /prefix/path HTTP/1.1\r\n") && head.contains("Bearer secret"),
                "{head}"
            );
            stream.write_all(response.as_bytes()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn connection_is_reused_until_the_server_closes_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/prefix/", listener.local_addr().unwrap());
        let client = HttpClient::new(&url, "secret", None).unwrap();
        let regular = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok";
        let closing = "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-length: 2\r\n\r\nno";
        let serve = async {
            serve_connection(&listener, &[regular, regular, closing]).await;
            serve_connection(&listener, &[regular, ""]).await;
            serve_connection(&listener, &[regular]).await;
        };
        let send_requests = async {
            let mut responses = Vec::new();
            for _ in 0..6 {
                responses.push(client.send_request("/path", None).await.ok());
            }
            responses
        };
        let success = || Some((StatusCode::OK, Bytes::from("ok")));
        let refusal = Some((StatusCode::SERVICE_UNAVAILABLE, Bytes::from("no")));
        assert_eq!(
            tokio::join!(serve, send_requests).1,
            [success(), success(), refusal, success(), None, success()]
        );
    }
}
