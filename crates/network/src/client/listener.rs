//! The node's end of the client port.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_types::token::Credential;
use attestlog_types::wire::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Scopes};
use attestlog_types::{Hash, IncarnationId, PublicKey, SigningKey};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;

use super::connection::{ClientConnection, ConnectionLimits, TokenLimits, open_connection};
use super::slots::{ConnectionSlots, Slot};
use crate::descriptors::{MAX_CLIENT_CONNECTIONS, MAX_PENDING_HANDSHAKES};
use crate::error::{ConnectError, Rejection, StartError};
use crate::handshake::accept_connection;
use crate::listener::run_listener;
use crate::socket::bind_listener;
use crate::tls::create_acceptor;

/// Maps a token to its scopes, or to `None` if it is unknown or revoked. It must not block.
pub type Authorizer = Arc<dyn Fn(&Credential) -> Option<Scopes> + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub struct ClientLimits {
    pub max_connections: usize,
    pub max_pending_handshakes: usize,
    /// The bound on each connection's send queue.
    pub max_queued_bytes: usize,
    /// How often the token of a silent connection is authorized again. Each request and each write does that too.
    pub token_check_interval: Duration,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            max_connections: MAX_CLIENT_CONNECTIONS,
            max_pending_handshakes: MAX_PENDING_HANDSHAKES,
            max_queued_bytes: 16 << 20,
            token_check_interval: Duration::from_millis(500),
        }
    }
}

/// Yields authenticated connections. Dropping it closes the port but not the accepted connections.
pub struct ClientListener {
    local_address: SocketAddr,
    connections: mpsc::Receiver<ClientConnection>,
    admission: Weak<Admission>,
    _accept_task: JoinSet<()>,
}

impl ClientListener {
    /// Listens on `address` (`host:port`). Handshakes and writing tasks run on the current runtime.
    pub fn bind(
        address: &str,
        key: &SigningKey,
        cluster_id: Hash,
        incarnation: IncarnationId,
        authorize: Authorizer,
        limits: ClientLimits,
    ) -> Result<Self, StartError> {
        let (listener, local_address) = bind_listener(address)?;
        let (output, connections) = mpsc::channel(64);
        let connection_slots = ConnectionSlots::new(limits.max_connections);
        tokio::spawn(check_tokens(
            Arc::downgrade(&connection_slots),
            authorize.clone(),
            limits.token_check_interval,
        ));
        let admission = Arc::new(Admission {
            acceptor: Mutex::new(create_acceptor(key)?),
            cluster_id,
            incarnation,
            authorize,
            limits,
            connection_slots,
            output,
        });
        let weak_admission = Arc::downgrade(&admission);
        let mut accept_task = JoinSet::new();
        accept_task.spawn(run_listener(
            listener,
            "client",
            limits.max_pending_handshakes,
            move |socket, address| admission.clone().admit_client(socket, address),
        ));
        Ok(Self { local_address, connections, admission: weak_admission, _accept_task: accept_task })
    }

    /// Changes the key of later handshakes. Open connections stay.
    pub fn set_key(&self, key: &SigningKey) -> Result<(), StartError> {
        if let Some(admission) = self.admission.upgrade() {
            *admission.acceptor.lock() = create_acceptor(key)?;
        }
        Ok(())
    }

    /// Returns the next connection, or `None` once the runtime shuts down. Cancel safe.
    pub async fn accept(&mut self) -> Option<ClientConnection> {
        self.connections.recv().await
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

struct Admission {
    acceptor: Mutex<TlsAcceptor>,
    cluster_id: Hash,
    incarnation: IncarnationId,
    authorize: Authorizer,
    limits: ClientLimits,
    connection_slots: Arc<ConnectionSlots>,
    output: mpsc::Sender<ClientConnection>,
}

impl Admission {
    async fn admit_client(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
    ) -> Result<(), ConnectError> {
        let admit = |key, token| {
            self.acquire_slot(key, token).map(|slot| ((slot.activity.scopes, self.incarnation), slot))
        };
        let acceptor = self.acceptor.lock().clone();
        let (stream, slot) = accept_connection(socket, &acceptor, self.cluster_id, admit).await?;
        let (authorize, credential, scopes) = (self.authorize.clone(), slot.credential, slot.activity.scopes);
        let limits = ConnectionLimits {
            max_sent_frame_bytes: MAX_REPLY_BYTES,
            max_received_frame_bytes: MAX_REQUEST_BYTES,
            max_queued_bytes: self.limits.max_queued_bytes,
            token: Some(TokenLimits {
                is_authorized: Arc::new(move || authorize(&credential) == Some(scopes)),
                activity: slot.activity.clone(),
            }),
        };
        let revoked = async move {
            slot.activity.evicted.cancelled().await;
            drop(slot);
        };
        let mut connection = open_connection(stream, address, scopes, limits, revoked);
        connection.credential = Some(credential);
        // If the listener was dropped, so is the connection.
        let _ = self.output.send(connection).await;
        Ok(())
    }

    fn acquire_slot(&self, key: Option<PublicKey>, token: Option<String>) -> Result<Slot, Rejection> {
        let credential = token.as_deref().map(Credential::from_bearer).or(key.map(Credential::TokenKey));
        let credential = credential.ok_or(Rejection::InvalidToken)?;
        let scopes = (self.authorize)(&credential).ok_or(Rejection::InvalidToken)?;
        let limit = self.limits.max_connections as u64;
        self.connection_slots.acquire_slot(credential, scopes).ok_or(Rejection::TooManyConnections { limit })
    }
}

/// Runs until the listener and every connection have ended. One timer serves all, so that idle ones cost nothing.
async fn check_tokens(slots: Weak<ConnectionSlots>, authorize: Authorizer, interval: Duration) {
    while slots.upgrade().map(|slots| slots.evict_unauthorized(&*authorize)).is_some() {
        sleep(interval).await;
    }
}
