//! One node's query connection. It opens on first use and again after a failure.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use attestlog_network::ClientConnection;
use attestlog_types::wire::{ClientRequest, Query, QueryError, QueryReply, ServerMessage, encode_frame};
use attestlog_types::{NodeIndex, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::replaced_log::HeadCheck;
use crate::NodeError;
use crate::cluster::{Cluster, read_message};

const MAX_QUERIES_IN_FLIGHT: usize = 4096;
/// After a failed connection attempt, queries fail at once for this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// How long a failed or slow node is asked only after all others.
const DEMOTION_DURATION: Duration = Duration::from_secs(5);

type ReplySender = oneshot::Sender<Result<QueryReply, NodeError>>;

struct Request {
    min_height: u64,
    query: Query,
    reply: ReplySender,
}

pub(super) struct NodeConnection {
    cluster: Arc<Cluster>,
    node: NodeIndex,
    /// The node's key when this was created. Later sessions may use a newer one.
    pub key: Option<PublicKey>,
    requests: OnceLock<mpsc::Sender<Request>>,
    demoted_until: Mutex<Option<Instant>>,
    /// How many sessions have been opened.
    session_count: Arc<AtomicU64>,
    /// The `session_count` at which the node last showed that its log holds the latest verified header.
    checked_session: AtomicU64,
    pub head_check: HeadCheck,
}

impl NodeConnection {
    pub fn new(cluster: Arc<Cluster>, node: NodeIndex) -> Self {
        Self {
            key: cluster.read_member(node, |member| member.public_key),
            cluster,
            node,
            requests: OnceLock::new(),
            demoted_until: Mutex::new(None),
            session_count: Arc::default(),
            checked_session: AtomicU64::new(0),
            head_check: HeadCheck::default(),
        }
    }

    pub fn get_session(&self) -> u64 {
        self.session_count.load(Ordering::SeqCst)
    }

    /// Returns the number of the current session, unless it has been marked as checked.
    pub fn find_unchecked_session(&self) -> Option<u64> {
        let session = self.get_session();
        (self.checked_session.load(Ordering::SeqCst) < session).then_some(session)
    }

    pub fn mark_session_checked(&self, session: u64) {
        self.checked_session.fetch_max(session, Ordering::SeqCst);
    }

    /// Returns the node's unverified reply. It has no timeout.
    pub async fn send_request(&self, min_height: u64, query: Query) -> Result<QueryReply, NodeError> {
        let requests = self.requests.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(MAX_QUERIES_IN_FLIGHT);
            tokio::spawn(run_connection(
                self.cluster.clone(),
                self.node,
                self.session_count.clone(),
                receiver,
            ));
            sender
        });
        let (reply, receiver) = oneshot::channel();
        requests.try_send(Request { min_height, query, reply }).map_err(|_| QueryError::Overloaded)?;
        receiver.await.unwrap_or_else(|_| Err(NodeError::Unreachable("the connection was closed".into())))
    }

    pub fn demote_node(&self) {
        *self.demoted_until.lock() = Some(Instant::now() + DEMOTION_DURATION);
    }

    pub fn is_demoted(&self, now: Instant) -> bool {
        self.demoted_until.lock().is_some_and(|until| now < until)
    }
}

/// Ends when the `NodeConnection` is dropped.
async fn run_connection(
    cluster: Arc<Cluster>,
    node: NodeIndex,
    session_count: Arc<AtomicU64>,
    mut requests: mpsc::Receiver<Request>,
) {
    let mut last_failure: Option<(Instant, NodeError)> = None;
    while let Some(request) = requests.recv().await {
        let connection = match &last_failure {
            Some((time, error)) if time.elapsed() < RECONNECT_DELAY => Err(error.clone()),
            _ => cluster.connect_node(node).await.inspect_err(|error| {
                last_failure = Some((Instant::now(), error.clone()));
            }),
        };
        match connection {
            Ok(connection) => {
                session_count.fetch_add(1, Ordering::SeqCst);
                Session::new(connection).serve_requests(&cluster, node, request, &mut requests).await;
            }
            Err(error) => drop(request.reply.send(Err(error))),
        }
    }
}

struct Session {
    connection: ClientConnection,
    replies: HashMap<u64, ReplySender>,
    next_request_id: u64,
}

impl Session {
    fn new(connection: ClientConnection) -> Self {
        Self { connection, replies: HashMap::new(), next_request_id: 0 }
    }

    async fn serve_requests(
        mut self,
        cluster: &Arc<Cluster>,
        node: NodeIndex,
        first_request: Request,
        requests: &mut mpsc::Receiver<Request>,
    ) {
        self.send_request(first_request);
        let error = loop {
            tokio::select! {
                request = requests.recv() => match request {
                    Some(request) => self.send_request(request),
                    None => return self.connection.sender.close(),
                },
                message = read_message(&mut self.connection.reader) => match message {
                    Ok(ServerMessage::Epoch(proof)) => {
                        if let Err(error) = cluster.handle_epoch_notice(node, proof).await {
                            break error;
                        }
                    }
                    Ok(message) => self.handle_message(message),
                    Err(error) => break error,
                },
            }
        };
        self.connection.sender.close();
        for (_, reply) in self.replies {
            let _ = reply.send(Err(error.clone()));
        }
    }

    fn send_request(&mut self, Request { min_height, query, reply }: Request) {
        if reply.is_closed() {
            return;
        }
        if self.replies.len() >= MAX_QUERIES_IN_FLIGHT {
            self.replies.retain(|_, reply| !reply.is_closed());
        }
        let request_id = self.next_request_id;
        self.next_request_id += 1;
        let frame = encode_frame(&ClientRequest::Query { request_id, min_height, query });
        if self.replies.len() < MAX_QUERIES_IN_FLIGHT && self.connection.sender.send(frame).is_ok() {
            self.replies.insert(request_id, reply);
        } else {
            let _ = reply.send(Err(QueryError::Overloaded.into()));
        }
    }

    fn handle_message(&mut self, message: ServerMessage) {
        if let ServerMessage::Reply { request_id, reply } = message
            && let Some(sender) = self.replies.remove(&request_id)
        {
            let _ = sender.send(reply.map(|reply| *reply).map_err(NodeError::Query));
        }
    }
}
