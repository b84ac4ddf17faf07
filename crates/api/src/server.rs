//! Accepts HTTP/1.1 connections, with or without TLS, within the connection and time limits.

mod connections;
mod tls;
mod unread_body;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use attestlog_config::HttpConfig;
use axum::Router;
use axum::response::IntoResponse;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

pub(crate) use connections::Connection;
use connections::ConnectionTable;
use unread_body::SharedBody;

const MAX_HEADER_BYTES: usize = 16 * 1024;
/// hyper's default is 408 KiB for each connection, outside every quota.
const MAX_BUFFER_BYTES: usize = 64 * 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a client may leave its response unread.
#[cfg(target_os = "linux")]
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);
/// A submission takes up to 10 s, so one whose body arrives later in the drain could lose its reply.
const DRAIN_ADMISSION_TIMEOUT: Duration = Duration::from_secs(4);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("cannot listen on HTTP address {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(
        "HTTP address {0} is not a loopback address, so tokens would cross the network unencrypted: set \
         tls_certificate and tls_private_key in the [http] section, or set allow_plain_http = true"
    )]
    TlsRequired(SocketAddr),
    #[error("tls_certificate and tls_private_key must be set together")]
    IncompleteTlsConfig,
    #[error("tls_certificate and tls_private_key take the paths of PEM files, not their contents")]
    InlinePem,
    #[error("cannot read PEM file {}: {cause}", path.display())]
    Pem { path: PathBuf, cause: String },
    #[error("cannot read tls_private_key: {0}")]
    PrivateKey(String),
    #[error("tls_certificate and tls_private_key are not usable: {0}")]
    Tls(rustls::Error),
    #[error("cannot listen for SIGHUP: {0}")]
    Signal(io::Error),
}

/// A bound socket. Binding is separate from [`serve`] so that a wrong configuration fails at start-up.
pub struct HttpListener {
    listener: TcpListener,
    local_address: SocketAddr,
    tls_acceptor: Option<watch::Receiver<TlsAcceptor>>,
    max_connections: usize,
    max_sockets: usize,
    idle_timeout: Duration,
}

impl HttpListener {
    /// Refuses plain HTTP off loopback unless `config` allows it. Call it inside a tokio runtime.
    pub fn bind(address: SocketAddr, config: &HttpConfig) -> Result<Self, BindError> {
        let to_error = |cause| BindError::Listen { address, cause };
        let tls_acceptor = tls::watch_certificate(config)?;
        if tls_acceptor.is_none() && !address.ip().is_loopback() && !config.allow_plain_http {
            return Err(BindError::TlsRequired(address));
        }
        let listener = attestlog_network::open_listener(address).map_err(to_error)?;
        let local_address = listener.local_addr().map_err(to_error)?;
        let HttpConfig { max_connections, idle_timeout, .. } = *config;
        Ok(Self {
            listener,
            local_address,
            tls_acceptor,
            max_connections,
            max_sockets: usize::MAX,
            idle_timeout,
        })
    }

    /// Keeps the server within its share of the open-file limit.
    pub fn with_max_sockets(self, max_sockets: usize) -> Self {
        Self { max_sockets, ..self }
    }

    /// Returns another handle of the socket, which stays open until both are dropped.
    pub fn try_clone(&self) -> io::Result<Self> {
        let listener = TcpListener::from_std(self.listener.as_fd().try_clone_to_owned()?.into())?;
        Ok(Self { listener, tls_acceptor: self.tls_acceptor.clone(), ..*self })
    }

    pub fn get_url(&self) -> String {
        let scheme = if self.tls_acceptor.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.local_address)
    }
}

/// Serves `router` until `shutdown` completes, then answers the requests in progress and returns.
pub async fn serve(listener: HttpListener, router: Router, shutdown: impl Future<Output = ()>) {
    let HttpListener { listener, tls_acceptor, max_connections, max_sockets, idle_timeout, .. } = listener;
    let table = ConnectionTable::new(max_connections, max_sockets);
    if table.max_authenticated < max_connections {
        let limit = table.max_authenticated;
        tracing::info!(max_connections, limit, "the limit on open files lowers http.max_connections");
    }
    let server = Arc::new(HttpServer::new(router, idle_timeout));
    let (connections, stopping) = (TaskTracker::new(), CancellationToken::new());
    let mut shutdown = std::pin::pin!(shutdown);
    loop {
        let (stream, permit) = tokio::select! {
            accepted = async { (accept_connection(&listener).await, table.reserve_socket().await) } => accepted,
            () = &mut shutdown => break,
        };
        // A child token for each connection: polling one shared token would contend on its mutex.
        let (server, connection) = (server.clone(), table.add_connection(stopping.child_token()));
        let tls_acceptor = tls_acceptor.as_ref().map(|acceptor| acceptor.borrow().clone());
        connections.spawn(async move {
            let serving = server.serve_socket(stream, tls_acceptor, &connection);
            if let Some(Err(error)) = connection.signals.abort.run_until_cancelled(serving).await {
                tracing::debug!(%error, "HTTP connection failed");
            }
            drop(permit);
        });
    }
    drop(listener);
    table.end_admissions(DRAIN_ADMISSION_TIMEOUT);
    stopping.cancel();
    connections.close();
    if timeout(DRAIN_TIMEOUT, connections.wait()).await.is_err() {
        tracing::warn!(connection_count = connections.len(), "HTTP connections still open at shutdown");
    }
}

async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            // Usually the system's limit on open files, which clears when connections close.
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

struct HttpServer {
    router: Router,
    builder: http1::Builder,
}

impl HttpServer {
    fn new(router: Router, idle_timeout: Duration) -> Self {
        let mut builder = http1::Builder::new();
        // hyper starts the header timer when a connection becomes idle.
        builder.timer(TokioTimer::new()).header_read_timeout(idle_timeout).max_header_size(MAX_HEADER_BYTES);
        builder.max_buf_size(MAX_BUFFER_BYTES);
        // `with_state` converts the handlers to routes once, instead of on every request.
        Self { router: router.with_state(()), builder }
    }

    async fn serve_socket(
        &self,
        stream: TcpStream,
        tls_acceptor: Option<TlsAcceptor>,
        connection: &Arc<Connection>,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(WRITE_TIMEOUT))?;
        match tls_acceptor {
            Some(acceptor) => {
                let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
                self.serve_stream(stream, connection).await
            }
            None => self.serve_stream(stream, connection).await,
        }
    }

    async fn serve_stream(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: &Arc<Connection>,
    ) -> io::Result<()> {
        let service = service_fn(|mut request: Request<Incoming>| {
            connection.begin_request();
            request.extensions_mut().insert(connection.clone());
            let request = SharedBody::wrap_request(request);
            let (body, connection) = (request.body().clone(), connection.clone());
            let routing = self.router.clone().oneshot(request);
            async move {
                let Ok(response) = routing.await;
                let problem =
                    connection.replace_read_grant(None).and_then(|grant| grant.check_validity().err());
                let mut response = problem.map_or(response, IntoResponse::into_response);
                body.finish_request(&mut response).await;
                connection.end_request();
                Ok::<_, Infallible>(response)
            }
        });
        let mut serving = std::pin::pin!(self.builder.serve_connection(TokioIo::new(stream), service));
        let result = match connection.signals.close.run_until_cancelled(serving.as_mut()).await {
            Some(result) => result,
            None => {
                serving.as_mut().graceful_shutdown();
                serving.await
            }
        };
        result.map_err(io::Error::other)
    }
}
