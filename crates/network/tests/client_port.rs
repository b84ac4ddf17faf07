//! The client port over loopback.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use attestlog_network::{
    ClientConnection, ClientLimits, ClientListener, ConnectError, ReadError, Rejection, SendError,
    connect_client,
};
use attestlog_types::Hash;
use attestlog_types::testing::derive_test_key;
use attestlog_types::token::{Credential, derive_token_key, format_token};
use attestlog_types::wire::{MAX_REQUEST_BYTES, Scopes};
use bytes::Bytes;
use common::{wait_until, with_timeout};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const CLUSTER_ID: Hash = Hash([1; 32]);
const TOKEN: &str = "valid-token";
const VERSION_1_TOKEN: &str = "attestlog_0707070707070707070707070707070707070707070707070707070707070707";
const SCOPES: Scopes = Scopes { read: true, relay: false, submit: false, monitor: true };

struct Server {
    listener: ClientListener,
    address: String,
    is_revoked: Arc<AtomicBool>,
}

impl Server {
    fn start(limits: ClientLimits) -> Self {
        let is_revoked = Arc::new(AtomicBool::new(false));
        let flag = is_revoked.clone();
        let credentials = [
            Credential::TokenKey(derive_token_key(TOKEN).get_public_key()),
            Credential::from_bearer(VERSION_1_TOKEN),
        ];
        let authorize = Arc::new(move |credential: &Credential| {
            (credentials.contains(credential) && !flag.load(Ordering::SeqCst)).then_some(SCOPES)
        });
        let listener = ClientListener::bind(
            "127.0.0.1:0",
            &derive_test_key("node"),
            CLUSTER_ID,
            Default::default(),
            authorize,
            limits,
        )
        .unwrap();
        Self { address: listener.get_local_address().to_string(), listener, is_revoked }
    }

    async fn dial(
        &self,
        key_label: &str,
        cluster_id: Hash,
        token: &str,
    ) -> Result<ClientConnection, ConnectError> {
        connect_client(&self.address, derive_test_key(key_label).get_public_key(), cluster_id, token).await
    }

    /// Returns the client's end and the node's end.
    async fn connect(&mut self) -> (ClientConnection, ClientConnection) {
        let client = self.dial("node", CLUSTER_ID, TOKEN).await.unwrap();
        (client, with_timeout(self.listener.accept()).await.unwrap())
    }
}

#[tokio::test]
async fn node_learns_only_the_public_key_of_a_token() {
    let (token, key) = (format_token(&[7; 32]), derive_test_key("node"));
    let (authorize, limits) = (Arc::new(|_: &Credential| Some(SCOPES)), ClientLimits::default());
    let mut listener =
        ClientListener::bind("127.0.0.1:0", &key, CLUSTER_ID, Default::default(), authorize, limits).unwrap();
    let address = listener.get_local_address().to_string();
    let _client = connect_client(&address, key.get_public_key(), CLUSTER_ID, &token).await.unwrap();
    // A token in the `Hello` would give `Credential::TokenHash`.
    let credential = with_timeout(listener.accept()).await.unwrap().credential;
    assert_eq!(credential, Some(Credential::TokenKey(derive_token_key(&token).get_public_key())));
}

#[tokio::test]
async fn token_without_a_public_key_in_its_record_connects() {
    let server = Server::start(ClientLimits::default());
    assert_eq!(server.dial("node", CLUSTER_ID, VERSION_1_TOKEN).await.unwrap().scopes, SCOPES);
}

#[tokio::test]
async fn frames_arrive_in_order_in_both_directions() {
    let (mut client, mut node) = Server::start(ClientLimits::default()).connect().await;
    assert_eq!((client.scopes, node.scopes), (SCOPES, SCOPES));
    let frames: Vec<Bytes> =
        (0..3000).chain([MAX_REQUEST_BYTES]).map(|length| vec![length as u8; length].into()).collect();
    let (sender, sent) = (client.sender.clone(), frames.clone());
    std::thread::spawn(move || sent.into_iter().try_for_each(|frame| sender.send(frame)))
        .join()
        .unwrap()
        .unwrap();
    for _ in &frames {
        node.sender.send(with_timeout(node.reader.read_frame()).await.unwrap()).unwrap();
    }
    for expected in &frames {
        assert_eq!(&with_timeout(client.reader.read_frame()).await.unwrap(), expected);
    }
    let oversized = client.sender.send(vec![0; MAX_REQUEST_BYTES + 1].into());
    assert!(matches!(oversized, Err(SendError::FrameTooLarge { .. })));
}

#[tokio::test]
async fn errors_name_the_cause() {
    let server = Server::start(ClientLimits::default());
    assert!(matches!(server.dial("other", CLUSTER_ID, TOKEN).await, Err(ConnectError::WrongKey { .. })));
    let other_cluster = server.dial("node", Hash::ZERO, TOKEN).await;
    assert!(matches!(other_cluster, Err(ConnectError::Rejected(Rejection::OtherCluster { .. }))));
    let invalid_token = server.dial("node", CLUSTER_ID, "invalid").await;
    assert!(matches!(invalid_token, Err(ConnectError::Rejected(Rejection::InvalidToken))));
}

#[tokio::test]
async fn revoked_token_loses_its_open_connection() {
    let limits = ClientLimits { token_check_interval: Duration::from_millis(10), ..ClientLimits::default() };
    let mut server = Server::start(limits);
    let (mut client, mut node) = server.connect().await;
    server.is_revoked.store(true, Ordering::SeqCst);
    assert!(matches!(with_timeout(node.reader.read_frame()).await, Err(ReadError::Closed)));
    assert_eq!(node.sender.send(Bytes::new()), Err(SendError::Closed));
    drop(node);
    assert!(with_timeout(client.reader.read_frame()).await.is_err());
    assert!(client.sender.is_closed());
}

#[tokio::test]
async fn request_after_a_revocation_is_not_delivered_even_before_the_periodic_check() {
    let limits = ClientLimits { token_check_interval: Duration::from_secs(3600), ..ClientLimits::default() };
    let mut server = Server::start(limits);
    let (client, mut node) = server.connect().await;
    server.is_revoked.store(true, Ordering::SeqCst);
    client.sender.send(Bytes::from_static(b"request")).unwrap();
    assert!(matches!(with_timeout(node.reader.read_frame()).await, Err(ReadError::Closed)));
}

#[tokio::test]
async fn reply_after_a_revocation_is_not_delivered_even_before_the_periodic_check() {
    let limits = ClientLimits { token_check_interval: Duration::from_secs(3600), ..ClientLimits::default() };
    let mut server = Server::start(limits);
    let (mut client, node) = server.connect().await;
    server.is_revoked.store(true, Ordering::SeqCst);
    node.sender.send(Bytes::from_static(b"reply")).unwrap();
    assert!(with_timeout(client.reader.read_frame()).await.is_err());
}

#[tokio::test]
async fn connection_limit_frees_the_slot_of_a_closed_connection() {
    let mut server = Server::start(ClientLimits { max_connections: 1, ..ClientLimits::default() });
    let first = server.connect().await;
    let second = server.dial("node", CLUSTER_ID, TOKEN).await;
    assert!(matches!(second, Err(ConnectError::Rejected(Rejection::TooManyConnections { limit: 1 }))));
    drop(first);
    wait_until(async || server.dial("node", CLUSTER_ID, TOKEN).await.is_ok()).await;
}

#[tokio::test]
async fn full_queue_refuses_frames_and_drains_after_the_reader_is_dropped() {
    let limits = ClientLimits { max_queued_bytes: 100_000, ..ClientLimits::default() };
    let (mut client, node) = Server::start(limits).connect().await;
    let frame = Bytes::from(vec![7; 30_000]);
    let queued_count = (0..10).take_while(|_| node.sender.send(frame.clone()).is_ok()).count();
    assert_eq!(queued_count, 3);
    with_timeout(node.sender.send_when_ready(frame.clone())).await.unwrap();
    drop(node);
    for _ in 0..4 {
        assert_eq!(with_timeout(client.reader.read_frame()).await.unwrap(), frame);
    }
    assert!(matches!(with_timeout(client.reader.read_frame()).await, Err(ReadError::Closed)));
}

#[tokio::test]
async fn plain_text_and_idle_connections_do_not_affect_clients() {
    let mut server = Server::start(ClientLimits { max_connections: 1, ..ClientLimits::default() });
    let _idle = TcpStream::connect(&server.address).await.unwrap();
    let mut plain = TcpStream::connect(&server.address).await.unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let _closed_or_reset = with_timeout(plain.read_to_end(&mut Vec::new())).await;
    assert_eq!(server.connect().await.0.scopes, SCOPES);
}
