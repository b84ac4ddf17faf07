//! One task for each peer and lane. It dials, adopts accepted connections and reports link events.
//!
//! The newest connection always carries this node's frames, because an older one may be half-open.
//! The one before it is still read: when both ends dial at once, they may disagree on which is the
//! newest, and closing either would lose frames and report a false disconnection.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use attestlog_types::{NodeIndex, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

use super::budgets::Usage;
use super::connection::Connection;
use super::lane::Lane;
use super::mesh::{Mesh, MeshMembership};
use crate::error::{ConnectError, ReadError};
use crate::handshake::SecureStream;
use crate::queue::FrameQueue;

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(250);
/// What a new connection counts for in the peer's budget.
const HANDSHAKE_COST: Duration = Duration::from_millis(1);

/// The part of a link that other tasks use.
pub(super) struct Link {
    pub queue: FrameQueue,
    pub is_connected: AtomicBool,
    /// See `PeerNetwork::take_frame_progress`.
    pub has_frame_progress: AtomicBool,
    /// The newest accepted connection that the link's task has not adopted yet, and the key that this node presented.
    offered_stream: Mutex<Option<Box<(SecureStream, PublicKey)>>>,
    stream_offered: Notify,
}

impl Link {
    pub fn new(lane: Lane) -> Self {
        Self {
            queue: FrameQueue::new(lane.get_max_frame_bytes(), lane.get_max_queued_bytes()),
            is_connected: AtomicBool::new(false),
            has_frame_progress: AtomicBool::new(false),
            offered_stream: Mutex::new(None),
            stream_offered: Notify::new(),
        }
    }

    pub fn offer_stream(&self, stream: SecureStream, own_key: PublicKey) {
        *self.offered_stream.lock() = Some(Box::new((stream, own_key)));
        self.stream_offered.notify_one();
    }
}

type Dial = AbortOnDropHandle<Result<(SecureStream, PublicKey), ConnectError>>;

struct LinkTask<'a> {
    mesh: &'a Arc<Mesh>,
    link: &'a Link,
    peer: NodeIndex,
    lane: Lane,
    current: Option<Connection<'a>>,
    previous: Option<Connection<'a>>,
    /// A dial is never cancelled, because the peer may have adopted its connection already.
    dial: Option<Dial>,
    redial_delay: Duration,
    last_dial_error: String,
    membership: watch::Receiver<MeshMembership>,
    own_key: PublicKey,
    /// This node's key has changed, so `current` must be replaced before the peer retires the old one.
    must_redial: bool,
}

pub(super) async fn run_link(mesh: Arc<Mesh>, peer: NodeIndex, lane: Lane) {
    let Some(link) = mesh.get_link(peer, lane) else { return };
    let membership = mesh.membership.subscribe();
    let own_key = membership.borrow().identity.public_key;
    let mut task = LinkTask {
        mesh: &mesh,
        link,
        peer,
        lane,
        current: None,
        previous: None,
        dial: None,
        redial_delay: Duration::ZERO,
        last_dial_error: String::new(),
        membership,
        own_key,
        must_redial: false,
    };
    loop {
        task.handle_next_event().await;
    }
}

impl LinkTask<'_> {
    async fn handle_next_event(&mut self) {
        let is_member = self.mesh.get_roster().nodes.is_member(self.peer);
        let may_dial = is_member && (self.current.is_none() || self.must_redial) && self.dial.is_none();
        let is_persistent = self.must_redial || self.mesh.is_persistent(self.peer, self.lane);
        tokio::select! {
            biased;
            Ok(()) = self.membership.changed() => self.apply_membership(),
            () = wait_for_offer(self.mesh, self.link, self.peer, self.lane) => {
                let offer = self.link.offered_stream.lock().take();
                if let Some((stream, own_key)) = offer.map(|offer| *offer) {
                    self.adopt_stream(stream, own_key);
                }
            }
            result = wait_if_present(&mut self.dial) => {
                self.dial = None;
                match result.unwrap_or_else(|error| Err(ConnectError::Io(error.into()))) {
                    Ok((stream, own_key)) => self.adopt_stream(stream, own_key),
                    Err(error) => self.handle_dial_failure(&error),
                }
            }
            _ = wait_if_present(&mut self.previous) => self.previous = None,
            error = wait_if_present(&mut self.current) => self.handle_closure(&error),
            () = wait_until_dial_due(self.link, self.redial_delay, is_persistent), if may_dial => {
                let dial = self.mesh.clone().dial_peer(self.peer, self.lane);
                self.dial = Some(AbortOnDropHandle::new(self.mesh.runtimes.background.spawn(dial)));
            }
        }
    }

    fn apply_membership(&mut self) {
        let own_key = self.membership.borrow_and_update().identity.public_key;
        self.must_redial |=
            std::mem::replace(&mut self.own_key, own_key) != own_key && self.current.is_some();
        if self.previous.as_ref().is_some_and(|connection| !self.is_admitted(connection)) {
            self.previous = None;
        }
        if self.current.as_ref().is_some_and(|connection| !self.is_admitted(connection)) {
            self.handle_closure(&ReadError::KeyRetired);
        }
        if !self.mesh.get_roster().nodes.is_member(self.peer) {
            self.link.queue.discard_frames();
        }
    }

    fn is_admitted(&self, connection: &Connection) -> bool {
        connection.remote_key.is_some_and(|key| self.mesh.get_roster().admits_key(self.peer, &key))
    }

    /// `own_key` is the key that this node presented, which may have changed during the handshake.
    fn adopt_stream(&mut self, stream: SecureStream, own_key: PublicKey) {
        let connection = Connection::new(stream, self.mesh, &self.link.queue, self.peer, self.lane);
        // The key may have been retired since its handshake.
        if !self.is_admitted(&connection) {
            return;
        }
        // Whoever holds a node's previous key must not take over the link to that node.
        let is_retired = |connection: &Connection| self.mesh.is_retired_key(connection.remote_key);
        if is_retired(&connection) && self.current.as_ref().is_some_and(|current| !is_retired(current)) {
            return;
        }
        self.must_redial = own_key != self.own_key;
        self.previous = self.current.replace(connection).inspect(Connection::stop_sending);
        self.mesh.charge_usage(self.peer, self.lane, Usage::from_time(HANDSHAKE_COST));
        self.redial_delay = MIN_REDIAL_DELAY;
        self.last_dial_error.clear();
        self.link.is_connected.store(true, Relaxed);
        self.mesh.get_counters(self.lane).opened_connections.add(1);
        tracing::debug!(peer = self.get_peer_name(), lane = self.lane.get_name(), "connected");
        if self.lane == Lane::Control {
            self.mesh.handler.handle_connected(self.peer);
        }
    }

    fn handle_closure(&mut self, error: &ReadError) {
        (self.current, self.previous, self.must_redial) = (None, None, false);
        self.link.is_connected.store(false, Relaxed);
        let (peer, lane) = (self.get_peer_name(), self.lane.get_name());
        match error {
            ReadError::Closed | ReadError::Io(_) | ReadError::KeyRetired if self.lane == Lane::Control => {
                tracing::info!(peer, lane, "disconnected: {error}");
            }
            ReadError::Closed | ReadError::Io(_) | ReadError::KeyRetired => {
                tracing::debug!(peer, lane, "disconnected: {error}")
            }
            _ => tracing::warn!(peer, lane, "disconnected after an invalid frame: {error}"),
        }
        if self.lane == Lane::Control {
            self.mesh.handler.handle_disconnected(self.peer);
        }
    }

    fn handle_dial_failure(&mut self, error: &ConnectError) {
        self.redial_delay = (self.redial_delay * 2).clamp(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY);
        if self.current.is_some() {
            return;
        }
        // A peer that returns gets current frames first, and an unreachable one holds no memory.
        self.mesh.get_counters(self.lane).dropped_frames.add(self.link.queue.discard_frames());
        let message = format!("cannot connect to {}: {error}", self.mesh.get_peer_address(self.peer));
        if message == self.last_dial_error {
            return;
        }
        let (peer, lane) = (self.get_peer_name(), self.lane.get_name());
        match error {
            ConnectError::WrongKey { .. } | ConnectError::Rejected(_) => {
                tracing::warn!(peer, lane, "{message}")
            }
            _ if self.lane == Lane::Control => tracing::info!(peer, lane, "{message}"),
            _ => tracing::debug!(peer, lane, "{message}"),
        }
        self.last_dial_error = message;
    }

    fn get_peer_name(&self) -> String {
        self.mesh.get_roster().format_name(self.peer)
    }
}

/// A peer that reconnects again and again waits like one that floods. Cancel safe.
async fn wait_for_offer(mesh: &Mesh, link: &Link, peer: NodeIndex, lane: Lane) {
    while link.offered_stream.lock().is_none() {
        link.stream_offered.notified().await;
    }
    mesh.wait_for_budget(peer, lane).await;
}

async fn wait_if_present<F: Future + Unpin>(future: &mut Option<F>) -> F::Output {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}

async fn wait_until_dial_due(link: &Link, delay: Duration, is_persistent: bool) {
    if !delay.is_zero() {
        // The jitter keeps the two ends from dialing at the same moment.
        tokio::time::sleep(rand::random_range(delay / 2..=delay)).await;
    }
    if !is_persistent {
        poll_fn(|context| link.queue.poll_ready(context)).await;
    }
}
