//! Serves the binary client port.

use std::sync::Arc;

use attestlog_api::QueryService;
use attestlog_network::{ClientConnection, ClientListener, FrameSender};
use attestlog_replica::{ClientId, ClientSink, PooledEnvelope, Submissions};
use attestlog_types::Envelope;
use attestlog_types::wire::{ClientRequest, Query, QueryError, Refusal, Scopes, ServerMessage, encode_frame};
use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::client_budget::{ConnectionBudget, NodeBudget};
use crate::service::{MAX_INLINE_ACCOUNT_IDS, NodeService};
use crate::shared::{Event, Shared};

/// Queries whose replies can take megabytes each, or that occupy a thread for slow reads for long.
const MAX_LARGE_QUERIES_PER_CONNECTION: usize = 8;

struct ConnectionSink(FrameSender);

impl ClientSink for ConnectionSink {
    fn send_frames(&self, frames: Vec<Bytes>) {
        #[cfg(feature = "fault-injection")]
        let frames = frames.into_iter().filter_map(crate::faults::alter_client_frame);
        // A client that misses an answer must reconnect and resend.
        if self.0.send_all(frames).is_err() {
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
    budget: Arc<ConnectionBudget>,
    large_query_slots: Arc<Semaphore>,
}

pub async fn serve_clients(mut listener: ClientListener, shared: Arc<Shared>, service: Arc<NodeService>) {
    let budget = NodeBudget::new();
    while let Some(ClientConnection { sender, mut reader, scopes, remote_address }) = listener.accept().await
    {
        let sink = Arc::new(ConnectionSink(sender));
        let session = Session {
            client: shared.replica.submissions.lock().add_client(sink.clone()),
            shared: shared.clone(),
            service: service.clone(),
            sink,
            scopes,
            budget: Arc::new(budget.create_connection_budget()),
            large_query_slots: Arc::new(Semaphore::new(MAX_LARGE_QUERIES_PER_CONNECTION)),
        };
        tokio::spawn(async move {
            while let Ok(frame) = reader.read_frame().await {
                let refusal = match borsh::from_slice(&frame) {
                    Ok(ClientRequest::Submit { request_id, may_forward, envelope }) => session
                        .submit_envelope(request_id, may_forward, envelope)
                        .err()
                        .map(|refusal| ServerMessage::Refused { request_id, refusal }),
                    Ok(ClientRequest::Query { request_id, min_height, query }) => session
                        .start_query(request_id, min_height, query, frame.len())
                        .err()
                        .map(|error| ServerMessage::Reply { request_id, reply: Err(error) }),
                    Err(error) => {
                        tracing::warn!(%remote_address, %error, "closing a client connection after a malformed request");
                        break;
                    }
                };
                if let Some(refusal) = refusal {
                    session
                        .sink
                        .send_frames(vec![session.budget.charge_refusal(encode_frame(&refusal)).await]);
                }
            }
            session.shared.replica.submissions.lock().remove_client(session.client);
        });
    }
}

impl Session {
    fn submit_envelope(&self, request_id: u64, may_forward: bool, envelope: Envelope) -> Result<(), Refusal> {
        #[cfg(feature = "fault-injection")]
        if crate::faults::is_censored(&envelope) {
            return Ok(());
        }
        if !self.scopes.relay {
            return Err(Refusal::Forbidden);
        }
        let pooled = PooledEnvelope { hash: envelope.compute_hash(), envelope };
        let submit =
            if may_forward { Submissions::submit_or_forward_envelope } else { Submissions::submit_envelope };
        let admission = submit(&mut self.shared.replica.submissions.lock(), self.client, request_id, pooled);
        match admission {
            Ok(true) => self.shared.send_event(Event::PoolGrew),
            Err(Refusal::Overloaded { .. }) => drop(self.shared.metrics.refusals.inc()),
            Ok(false) | Err(_) => {}
        }
        admission.map(drop)
    }

    /// `query_bytes` is the size of the request, which counts against the budget until the reply does.
    fn start_query(
        &self,
        request_id: u64,
        min_height: u64,
        query: Query,
        query_bytes: usize,
    ) -> Result<(), QueryError> {
        if !self.scopes.allows_query(&query) {
            return Err(QueryError::Forbidden);
        }
        let reservation = self.budget.reserve_bytes(query_bytes).ok_or(QueryError::Overloaded)?;
        let large_slots = is_large_query(&query).then(|| self.large_query_slots.clone());
        let (service, sink, budget) = (self.service.clone(), self.sink.clone(), self.budget.clone());
        #[cfg(feature = "fault-injection")]
        let service = crate::faults::LyingService { service, replica: self.shared.replica.clone() };
        tokio::spawn(async move {
            let _large_slot = match large_slots {
                Some(slots) => slots.acquire_owned().await.ok(),
                None => None,
            };
            if sink.0.is_closed() {
                return;
            }
            let encode_reply = |reply| encode_frame(&ServerMessage::Reply { request_id, reply });
            let frame = encode_reply(service.run_query(min_height, query).await.map(Box::new));
            drop(reservation);
            match budget
                .charge_reply(frame)
                .or_else(|| budget.charge_reply(encode_reply(Err(QueryError::Overloaded))))
            {
                Some(frame) => drop(sink.0.send_when_ready(frame).await),
                None => sink.0.close(),
            }
        });
        Ok(())
    }
}

fn is_large_query(query: &Query) -> bool {
    match query {
        Query::Blocks { .. }
        | Query::StateChunk { .. }
        | Query::StateManifest { .. }
        | Query::AccountHistory { .. } => true,
        Query::Lookup { ids } => ids.len() > 16,
        Query::Accounts { ids, .. } => ids.len() > MAX_INLINE_ACCOUNT_IDS,
        _ => false,
    }
}
