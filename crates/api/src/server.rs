//! Accepts HTTP/1.1 connections, with or without TLS, within the connection and time limits.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use attestlog_config::HttpConfig;
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::problem::Problem;

/// hyper starts this timer when a connection becomes idle, so it is also the keep-alive timeout.
const HEADER_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_HEADER_BYTES: usize = 16 * 1024;
/// Applies to the TLS handshake, and to the request header of a connection that will be refused.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than the longest wait of any handler, so a clean shutdown answers every accepted request.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);
/// Connections above `max_connections` that receive a 503. Further ones are closed without a reply.
const MAX_REFUSED_CONNECTIONS: usize = 256;
const LISTEN_BACKLOG: u32 = 4096;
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
    #[error("cannot read PEM file {}: {cause}", path.display())]
    Pem { path: PathBuf, cause: pem::Error },
    #[error("tls_certificate and tls_private_key are not usable: {0}")]
    Tls(rustls::Error),
}

/// A bound socket. Binding is separate from [`serve`] so that a wrong configuration fails at start-up.
pub struct HttpListener {
    listener: TcpListener,
    local_address: SocketAddr,
    tls_acceptor: Option<TlsAcceptor>,
    max_connections: usize,
}

impl HttpListener {
    /// Refuses plain HTTP off loopback unless `config` allows it. Call it inside a tokio runtime.
    pub fn bind(address: SocketAddr, config: &HttpConfig) -> Result<Self, BindError> {
        let to_error = |cause| BindError::Listen { address, cause };
        let tls_acceptor = match (&config.tls_certificate, &config.tls_private_key) {
            (Some(certificate), Some(private_key)) => Some(load_tls_acceptor(certificate, private_key)?),
            (None, None) => None,
            _ => return Err(BindError::IncompleteTlsConfig),
        };
        if tls_acceptor.is_none() && !address.ip().is_loopback() && !config.allow_plain_http {
            return Err(BindError::TlsRequired(address));
        }
        let listener = open_socket(address).map_err(to_error)?;
        let local_address = listener.local_addr().map_err(to_error)?;
        Ok(Self { listener, local_address, tls_acceptor, max_connections: config.max_connections })
    }

    pub fn get_url(&self) -> String {
        let scheme = if self.tls_acceptor.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.local_address)
    }
}

fn open_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn load_tls_acceptor(certificate_path: &Path, private_key_path: &Path) -> Result<TlsAcceptor, BindError> {
    let certificates = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .map_err(|cause| BindError::Pem { path: certificate_path.to_owned(), cause })?;
    let private_key = PrivateKeyDer::from_pem_file(private_key_path)
        .map_err(|cause| BindError::Pem { path: private_key_path.to_owned(), cause })?;
    let config = ServerConfig::builder_with_provider(attestlog_network::create_tls_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(certificates, private_key))
        .map_err(BindError::Tls)?;
    Ok(TlsAcceptor::from(Arc::new(config)))
}

/// Serves `router` until `shutdown` completes, then answers the requests in progress and returns.
pub async fn serve(listener: HttpListener, router: Router, shutdown: impl Future<Output = ()>) {
    let HttpListener { listener, tls_acceptor, max_connections, .. } = listener;
    let regular = ConnectionClass::new(router, max_connections, HEADER_TIMEOUT, true);
    let refusal = Router::new().fallback(async move || {
        Problem::unavailable(format!("the server has reached max_connections = {max_connections}"))
    });
    let refused = ConnectionClass::new(refusal, MAX_REFUSED_CONNECTIONS, HANDSHAKE_TIMEOUT, false);
    let (connections, stopping) = (TaskTracker::new(), CancellationToken::new());
    let mut shutdown = std::pin::pin!(shutdown);
    loop {
        let stream = tokio::select! {
            stream = accept_connection(&listener) => stream,
            () = &mut shutdown => break,
        };
        let Some((class, permit)) = [&regular, &refused]
            .into_iter()
            .find_map(|class| Some((class.clone(), class.permits.clone().try_acquire_owned().ok()?)))
        else {
            continue;
        };
        // A child token for each connection: polling one shared token would contend on its mutex.
        let (tls_acceptor, stopping) = (tls_acceptor.clone(), stopping.child_token());
        connections.spawn(async move {
            if let Err(error) = class.serve_socket(stream, tls_acceptor, stopping).await {
                tracing::debug!(%error, "HTTP connection failed");
            }
            drop(permit);
        });
    }
    drop(listener);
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
            // Usually the file descriptor limit, which clears when connections close.
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Connections that share a router, protocol options and a limit on their number.
struct ConnectionClass {
    router: Router,
    builder: http1::Builder,
    permits: Arc<Semaphore>,
}

impl ConnectionClass {
    fn new(router: Router, limit: usize, header_timeout: Duration, keep_alive: bool) -> Arc<Self> {
        let mut builder = http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(header_timeout)
            .max_header_size(MAX_HEADER_BYTES)
            .keep_alive(keep_alive);
        let permits = Arc::new(Semaphore::new(limit.min(Semaphore::MAX_PERMITS)));
        // `with_state` converts the handlers to routes once, instead of on every request.
        Arc::new(Self { router: router.with_state(()), builder, permits })
    }

    async fn serve_socket(
        &self,
        stream: TcpStream,
        tls_acceptor: Option<TlsAcceptor>,
        stopping: CancellationToken,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        // Closes the connection of a peer that has stopped reading its response.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(HEADER_TIMEOUT))?;
        match tls_acceptor {
            Some(acceptor) => {
                let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
                self.serve_stream(stream, stopping).await
            }
            None => self.serve_stream(stream, stopping).await,
        }
    }

    async fn serve_stream(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        stopping: CancellationToken,
    ) -> io::Result<()> {
        let service = TowerToHyperService::new(self.router.clone());
        let mut connection = std::pin::pin!(self.builder.serve_connection(TokioIo::new(stream), service));
        let result = match stopping.run_until_cancelled(connection.as_mut()).await {
            Some(result) => result,
            None => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        result.map_err(io::Error::other)
    }
}
