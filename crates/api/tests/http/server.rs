//! The listener on loopback sockets: TLS, limits and shutdown.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use attestlog_api::{BindError, HttpListener, serve};
use attestlog_config::HttpConfig;
use axum::Router;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::fixture::MockService;

const LOOPBACK: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const MAX_SOCKETS: usize = 16;

fn bind_loopback(config: &HttpConfig) -> (HttpListener, String) {
    let listener = HttpListener::bind(LOOPBACK, config).unwrap().with_max_sockets(MAX_SOCKETS);
    let address = listener.get_url().split_once("://").unwrap().1.to_owned();
    (listener, address)
}

fn start_server(config: &HttpConfig) -> String {
    let (listener, address) = bind_loopback(config);
    tokio::spawn(serve(listener, MockService::new(&[1]).create_router(), std::future::pending()));
    address
}

async fn request_status(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> String {
    let request = "GET /v1/status HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer all\r\nconnection: close\r\n\r\n";
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn plain_http_off_loopback_is_refused_before_binding() {
    let result = HttpListener::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &HttpConfig::default());
    assert!(matches!(result, Err(BindError::TlsRequired(_))));
    let config = HttpConfig { tls_certificate: Some("certificate.pem".into()), ..HttpConfig::default() };
    assert!(matches!(HttpListener::bind(LOOPBACK, &config), Err(BindError::IncompleteTlsConfig)));
}

#[tokio::test]
async fn configured_certificate_enables_tls() {
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let (certificate, private_key) =
        (directory.path().join("certificate.pem"), directory.path().join("key.pem"));
    std::fs::write(&certificate, identity.cert.pem()).unwrap();
    attestlog_config::files::write_secret(&private_key, &identity.signing_key.serialize_pem()).unwrap();
    let config = HttpConfig {
        tls_certificate: Some(certificate),
        tls_private_key: Some(private_key),
        ..HttpConfig::default()
    };
    let stream = TcpStream::connect(start_server(&config)).await.unwrap();

    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let provider = attestlog_network::create_tls_provider();
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let client_config = builder.with_root_certificates(roots).with_no_client_auth();
    let connector = TlsConnector::from(Arc::new(client_config));
    let stream = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
    assert!(request_status(stream).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn connection_above_the_limit_gets_503_until_another_one_is_idle() {
    let address = start_server(&HttpConfig { max_connections: 1, ..HttpConfig::default() });
    let mut first_stream = TcpStream::connect(&address).await.unwrap();
    let head =
        "POST /v1/query HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer all\r\ncontent-length: 1\r\n";
    first_stream.write_all(format!("{head}expect: 100-continue\r\n\r\n").as_bytes()).await.unwrap();
    first_stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    // Longer than the idle time after which a connection yields its slot.
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let response = request_status(TcpStream::connect(&address).await.unwrap()).await;
    assert!(response.starts_with("HTTP/1.1 503") && response.contains("retry-after: 1"), "{response}");

    first_stream.write_all(b"x").await.unwrap();
    while !request_status(TcpStream::connect(&address).await.unwrap()).await.starts_with("HTTP/1.1 200") {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let mut response = String::new();
    first_stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 400"), "{response}");
}

#[tokio::test]
async fn connections_without_a_request_yield_their_sockets() {
    let address = start_server(&HttpConfig { max_connections: 1, ..HttpConfig::default() });
    let mut idle_streams = Vec::new();
    for _ in 0..3 * MAX_SOCKETS {
        idle_streams.push(TcpStream::connect(&address).await.unwrap());
    }
    assert!(request_status(TcpStream::connect(&address).await.unwrap()).await.starts_with("HTTP/1.1 200"));
    assert_eq!(idle_streams[0].read(&mut [0]).await.unwrap_or(0), 0);
}

#[tokio::test(start_paused = true)]
async fn idle_connection_outlives_the_idle_timeouts_of_load_balancers() {
    let short_config = HttpConfig { idle_timeout: Duration::from_secs(7), ..HttpConfig::default() };
    for (config, min_seconds, max_seconds) in [(HttpConfig::default(), 601, u64::MAX), (short_config, 7, 59)]
    {
        let mut stream = TcpStream::connect(start_server(&config)).await.unwrap();
        let start_time = tokio::time::Instant::now();
        // A paused clock jumps to the next timer while the socket is pending, so short timers bound each jump.
        while tokio::time::timeout(Duration::from_secs(1), stream.read(&mut [0])).await.is_err() {}
        assert!(
            (min_seconds..max_seconds).contains(&start_time.elapsed().as_secs()),
            "{:?}",
            start_time.elapsed()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn incomplete_header_is_disconnected() {
    let mut stream = TcpStream::connect(start_server(&HttpConfig::default())).await.unwrap();
    stream.write_all(b"GET /v1/status HTTP/1.1\r\n").await.unwrap();
    assert_eq!(stream.read(&mut [0; 64]).await.unwrap_or(0), 0);
}

#[tokio::test]
async fn shutdown_answers_the_request_in_progress() {
    let (listener, address) = bind_loopback(&HttpConfig::default());
    let request_started = Arc::new(Notify::new());
    let (handler_signal, handler_address) = (request_started.clone(), address.clone());
    let router = Router::new().fallback(async move || {
        handler_signal.notify_one();
        while TcpStream::connect(&handler_address).await.is_ok() {}
        "answered after the listener closed"
    });
    let stream = TcpStream::connect(&address).await.unwrap();
    let ((), response) =
        tokio::join!(serve(listener, router, request_started.notified()), request_status(stream));
    assert!(response.ends_with("answered after the listener closed"), "{response}");
}
