//! Serves the binary client port.

use std::sync::Arc;

use attestlog_api::QueryService;
use attestlog_network::{ClientConnection, ClientListener, FrameSender};
use attestlog_replica::{ClientId, ClientSink, PooledEnvelope};
use attestlog_types::Envelope;
use attestlog_types::wire::{ClientRequest, Query, QueryError, Refusal, Scopes, ServerMessage, encode_frame};
use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::service::NodeService;
use crate::shared::{Event, Shared};

const MAX_QUERIES_PER_CONNECTION: usize = 4096;
/// Queries whose replies can take megabytes each.
const MAX_LARGE_QUERIES_PER_CONNECTION: usize = 8;

struct ConnectionSink(FrameSender);

impl ClientSink for ConnectionSink {
    fn send_frame(&self, frame: Bytes) {
        #[cfg(feature = "fault-injection")]
        let Some(frame) = crate::faults::alter_client_frame(frame) else { return };
        // A client that misses an answer must reconnect and resend.
        if self.0.send(frame).is_err() {
            self.0.close();
        }
    }
}

struct Session {
    shared: Arc<Shared>,
    service: Arc<NodeService>,
    sink: Arc<ConnectionSink>,
    scopes: Scopes,
    client: ClientId,
    query_slots: Arc<Semaphore>,
    large_query_slots: Arc<Semaphore>,
}

pub async fn serve_clients(mut listener: ClientListener, shared: Arc<Shared>, service: Arc<NodeService>) {
    while let Some(ClientConnection { sender, mut reader, scopes, remote_address }) = listener.accept().await
    {
        let sink = Arc::new(ConnectionSink(sender));
        let session = Session {
            client: shared.replica.submissions.lock().add_client(sink.clone()),
            shared: shared.clone(),
            service: service.clone(),
            sink,
            scopes,
            query_slots: Arc::new(Semaphore::new(MAX_QUERIES_PER_CONNECTION)),
            large_query_slots: Arc::new(Semaphore::new(MAX_LARGE_QUERIES_PER_CONNECTION)),
        };
        tokio::spawn(async move {
            while let Ok(frame) = reader.read_frame().await {
                match borsh::from_slice(&frame) {
                    Ok(ClientRequest::Submit { request_id, envelope }) => {
                        session.submit_envelope(request_id, envelope)
                    }
                    Ok(ClientRequest::Query { request_id, min_height, query }) => {
                        session.start_query(request_id, min_height, query)
                    }
                    Err(error) => {
                        tracing::warn!(%remote_address, %error, "closing a client connection after a malformed request");
                        break;
                    }
                }
            }
            session.shared.replica.submissions.lock().remove_client(session.client);
        });
    }
}

impl Session {
    fn submit_envelope(&self, request_id: u64, envelope: Envelope) {
        #[cfg(feature = "fault-injection")]
        if crate::faults::is_censored(&envelope) {
            return;
        }
        let admission = if self.scopes.relay {
            let pooled = PooledEnvelope { hash: envelope.compute_hash(), envelope };
            self.shared.replica.submissions.lock().submit_envelope(self.client, request_id, pooled)
        } else {
            Err(Refusal::Forbidden)
        };
        match admission {
            Ok(true) => self.shared.send_event(Event::PoolGrew),
            Ok(false) => {}
            Err(refusal) => {
                if matches!(refusal, Refusal::Overloaded { .. }) {
                    self.shared.metrics.refusals.inc();
                }
                self.sink.send_frame(encode_frame(&ServerMessage::Refused { request_id, refusal }));
            }
        }
    }

    fn start_query(&self, request_id: u64, min_height: u64, query: Query) {
        let encode_reply = move |reply| encode_frame(&ServerMessage::Reply { request_id, reply });
        if !self.scopes.allows_query(&query) {
            return self.sink.send_frame(encode_reply(Err(QueryError::Forbidden)));
        }
        let Ok(slot) = self.query_slots.clone().try_acquire_owned() else {
            return self.sink.send_frame(encode_reply(Err(QueryError::Overloaded)));
        };
        let is_large = match &query {
            Query::Blocks { .. }
            | Query::StateChunk { .. }
            | Query::StateManifest { .. }
            | Query::AccountHistory { .. } => true,
            Query::Lookup { ids } => ids.len() > 16,
            _ => false,
        };
        let large_slots = is_large.then(|| self.large_query_slots.clone());
        let (service, sink) = (self.service.clone(), self.sink.clone());
        #[cfg(feature = "fault-injection")]
        let service = crate::faults::LyingService { service, replica: self.shared.replica.clone() };
        tokio::spawn(async move {
            let _large_slot = match large_slots {
                Some(slots) => slots.acquire_owned().await.ok(),
                None => None,
            };
            if !sink.0.is_closed() {
                let reply = service.run_query(min_height, query).await.map(Box::new);
                let _ = sink.0.send_when_ready(encode_reply(reply)).await;
            }
            drop(slot);
        });
    }
}
