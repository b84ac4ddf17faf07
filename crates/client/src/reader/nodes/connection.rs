//! One node's query connection. It opens on first use and again after a failure.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use attestlog_network::ClientConnection;
use attestlog_types::wire::{ClientRequest, Query, QueryError, QueryReply, ServerMessage, encode_frame};
use attestlog_types::{NodeIndex, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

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
}

impl NodeConnection {
    pub fn new(cluster: Arc<Cluster>, node: NodeIndex, key: Option<PublicKey>) -> Self {
        Self { cluster, node, key, requests: OnceLock::new(), demoted_until: Mutex::new(None) }
    }

    /// Returns the node's unverified reply. It has no timeout.
    pub async fn send_request(&self, min_height: u64, query: Query) -> Result<QueryReply, NodeError> {
        let requests = self.requests.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(MAX_QUERIES_IN_FLIGHT);
            tokio::spawn(run_connection(self.cluster.clone(), self.node, receiver));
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
async fn run_connection(cluster: Arc<Cluster>, node: NodeIndex, mut requests: mpsc::Receiver<Request>) {
    let mut last_failure: Option<(Instant, NodeError)> = None;
    while let Some(request) = requests.recv().await {
        let connection = match &last_failure {
            Some((time, error)) if time.elapsed() < RECONNECT_DELAY => Err(error.clone()),
            _ => cluster.open_connection(node).await.inspect_err(|error| {
                last_failure = Some((Instant::now(), error.clone()));
            }),
        };
        match connection {
            Ok(connection) => {
                let session = Session {
                    cluster: &cluster,
                    node,
                    connection,
                    replies: HashMap::new(),
                    next_request_id: 0,
                };
                session.serve_requests(request, &mut requests).await;
            }
            Err(error) => drop(request.reply.send(Err(error))),
        }
    }
}

struct Session<'a> {
    cluster: &'a Arc<Cluster>,
    node: NodeIndex,
    connection: ClientConnection,
    replies: HashMap<u64, ReplySender>,
    next_request_id: u64,
}

impl Session<'_> {
    async fn serve_requests(mut self, first_request: Request, requests: &mut mpsc::Receiver<Request>) {
        self.send_request(first_request);
        let error = loop {
            tokio::select! {
                request = requests.recv() => match request {
                    Some(request) => self.send_request(request),
                    None => return self.connection.sender.close(),
                },
                message = read_message(&mut self.connection.reader) => match message {
                    Ok(ServerMessage::Epoch(proof)) => {
                        if self.cluster.check_incarnation(self.node, self.connection.incarnation).is_ok()
                            && let Err(error) = self.cluster.handle_epoch_notice(self.node, proof).await
                        {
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
        if !is_diagnostic(&query)
            && let Err(error) = self.cluster.check_incarnation(self.node, self.connection.incarnation)
        {
            return drop(reply.send(Err(error)));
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

/// Returns whether `query` is about the node itself, so that it may be of any incarnation.
fn is_diagnostic(query: &Query) -> bool {
    matches!(query, Query::Status | Query::Reports | Query::Delays | Query::Traces { .. })
}
