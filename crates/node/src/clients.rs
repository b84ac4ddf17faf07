//! Serves the binary client port.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use attestlog_api::QueryService;
use attestlog_api::scheduling::{Party, run_as_party};
use attestlog_network::{ClientConnection, ClientListener, FrameReader, FrameSender};
use attestlog_replica::{ClientId, ClientSink, PooledEnvelope, Submissions, SubmitterRecord};
use attestlog_types::wire::{ClientRequest, Query, QueryError, Refusal, Scopes, ServerMessage, encode_frame};
use bytes::Bytes;
use parking_lot::MutexGuard;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use crate::client_budget::{ConnectionBudget, NodeBudget};
use crate::service::{MAX_INLINE_ACCOUNT_IDS, MAX_SMALL_LOOKUP_IDS, NodeService};
use crate::shared::{Event, Shared};

/// Queries whose replies can take megabytes each, or that occupy a thread for slow reads for long.
const MAX_LARGE_QUERIES_PER_CONNECTION: usize = 8;

/// Estimates of the processor time of a request.
const REQUEST_COST: Duration = Duration::from_micros(20);
const BYTE_COST: Duration = Duration::from_nanos(4);
const SCREENING_COST: Duration = Duration::from_micros(70);
/// A request that no correct client sends counts as this many.
const INVALID_REQUEST_FACTOR: u32 = 8;
/// A receipt ends the throttling of a connection within this time.
const THROTTLE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

struct ConnectionSink(FrameSender, Arc<SubmitterRecord>);

impl ClientSink for ConnectionSink {
    fn get_record(&self) -> Option<Arc<SubmitterRecord>> {
        Some(self.1.clone())
    }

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
    party: Party,
    client: ClientId,
    budget: Arc<ConnectionBudget>,
    large_query_slots: Arc<Semaphore>,
}

pub async fn serve_clients(mut listener: ClientListener, shared: Arc<Shared>, service: Arc<NodeService>) {
    let (mut node_budget, party_hasher) = (NodeBudget::new(), RandomState::new());
    let mut memberships = shared.membership.subscribe();
    loop {
        let connection = tokio::select! {
            Ok(()) = memberships.changed() => {
                if let Err(error) = listener.set_key(&memberships.borrow_and_update().key) {
                    shared.send_event(Event::Failure(error.into()));
                }
                continue;
            }
            connection = listener.accept() => connection,
        };
        let Some(connection) = connection else { return };
        let ClientConnection { sender, reader, scopes, remote_address, credential } = connection;
        let budget =
            node_budget.create_connection_budget(credential, remote_address.ip(), shared.get_monotonic_us());
        let sink = Arc::new(ConnectionSink(sender, budget.record.clone()));
        let session = Session {
            client: shared.replica.submissions.lock().add_client(sink.clone()),
            shared: shared.clone(),
            service: service.clone(),
            sink,
            scopes,
            party: party_hasher.hash_one((credential, remote_address.ip())),
            budget: Arc::new(budget),
            large_query_slots: Arc::new(Semaphore::new(MAX_LARGE_QUERIES_PER_CONNECTION)),
        };
        tokio::spawn(async move {
            let result = tokio::select! {
                biased;
                () = session.announce_epochs() => Ok(()),
                result = session.serve_requests(reader) => result,
            };
            if let Err(error) = result {
                tracing::warn!(%remote_address, %error, "closing a client connection after a malformed request");
            }
            session.shared.replica.submissions.lock().remove_client(session.client);
        });
    }
}

/// Whether a request's signature was verified on arrival.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Screening {
    Unneeded,
    /// The envelope is refused or joins an earlier copy, whatever its signature.
    Skipped,
    Done,
}

/// Returns what a request of `frame_bytes` counts for in its party's budget. An accepted query is free here, and an
/// accepted envelope counts only if it is refused later.
fn estimate_cost(frame_bytes: usize, screening: Screening, refusal: Option<&ServerMessage>) -> Duration {
    let cost = REQUEST_COST
        + BYTE_COST * frame_bytes as u32
        + SCREENING_COST * u32::from(screening == Screening::Done);
    match refusal {
        None if screening != Screening::Skipped => Duration::ZERO,
        None
        | Some(ServerMessage::Refused {
            refusal: Refusal::NotSequencer | Refusal::Overloaded { .. }, ..
        })
        | Some(ServerMessage::Reply { reply: Err(QueryError::Overloaded), .. } | ServerMessage::Pong) => cost,
        Some(_) => cost * INVALID_REQUEST_FACTOR,
    }
}

impl Session {
    /// An idle client must learn of new sequencers too. Returns only when the node stops.
    async fn announce_epochs(&self) {
        let (mut memberships, mut announced_epoch) = (self.shared.membership.subscribe(), 0);
        while let Ok(epochs) =
            memberships.wait_for(|it| it.committee.epoch > announced_epoch).await.map(|it| it.epochs.clone())
        {
            announced_epoch = epochs.get_latest().epoch;
            let proof = epochs.get_proofs(announced_epoch - 1)[0].clone();
            self.sink.send_frames(vec![encode_frame(&ServerMessage::Epoch(proof))]);
        }
    }

    /// Returns when the connection closes, or with the error of a malformed request.
    async fn serve_requests(&self, mut reader: FrameReader) -> std::io::Result<()> {
        while let Ok(frame) = reader.read_frame().await {
            let submit_id = ClientRequest::find_submit_id(&frame);
            let (screening, refusal) = match submit_id.filter(|_| !self.scopes.relay) {
                Some(request_id) => (
                    Screening::Unneeded,
                    Some(ServerMessage::Refused { request_id, refusal: Refusal::Forbidden }),
                ),
                None => self.handle_request(&frame)?,
            };
            let cost = estimate_cost(frame.len(), screening, refusal.as_ref());
            if let Some(refusal) = refusal {
                self.sink.send_frames(vec![self.budget.charge_refusal(encode_frame(&refusal)).await]);
            }
            if (!cost.is_zero() || submit_id.is_some())
                && let delay = self.budget.charge_waste(cost, self.shared.get_monotonic_us())
                && !delay.is_zero()
            {
                self.shared.metrics.client_throttles.inc();
                let deadline = Instant::now() + delay;
                while Instant::now() < deadline && !self.budget.record.is_productive() {
                    sleep_until(deadline.min(Instant::now() + THROTTLE_CHECK_INTERVAL)).await;
                }
            }
        }
        Ok(())
    }

    /// Returns the immediate answer, if there is one. It is charged as a refusal.
    fn handle_request(&self, frame: &[u8]) -> std::io::Result<(Screening, Option<ServerMessage>)> {
        Ok(match borsh::from_slice(frame)? {
            ClientRequest::Submit { request_id, may_forward, envelope } => {
                let (screening, admission) =
                    self.submit_envelope(request_id, may_forward, PooledEnvelope::new(envelope));
                match admission {
                    Ok(true) => self.shared.send_event(Event::PoolGrew),
                    Err(Refusal::Overloaded { .. }) => drop(self.shared.metrics.refusals.inc()),
                    _ => {}
                }
                self.shared.replica.verify_pooled_envelopes();
                (screening, admission.err().map(|refusal| ServerMessage::Refused { request_id, refusal }))
            }
            ClientRequest::Ping => (Screening::Unneeded, Some(ServerMessage::Pong)),
            ClientRequest::Query { request_id, min_height, query } => {
                let error = self.start_query(request_id, min_height, query, frame.len()).err();
                (
                    Screening::Unneeded,
                    error.map(|error| ServerMessage::Reply { request_id, reply: Err(error) }),
                )
            }
        })
    }

    fn submit_envelope(
        &self,
        request_id: u64,
        may_forward: bool,
        mut pooled: PooledEnvelope,
    ) -> (Screening, Result<bool, Refusal>) {
        #[cfg(feature = "fault-injection")]
        if crate::faults::is_censored(&pooled.envelope) {
            return (Screening::Unneeded, Ok(false));
        }
        let (replica, record) = (&self.shared.replica, &self.budget.record);
        let mut submissions = replica.submissions.lock();
        let is_suspect = record.needs_screening() || !record.is_productive();
        let screening = match record.needs_screening() {
            _ if is_suspect && !submissions.would_add_envelope(self.client, &pooled.hash, may_forward) => {
                Screening::Skipped
            }
            true => Screening::Done,
            false => Screening::Unneeded,
        };
        if screening == Screening::Done {
            let screen = || replica.screen_envelopes(record, &mut [&mut pooled]).pop();
            if let Some((_, refusal)) = MutexGuard::unlocked(&mut submissions, screen) {
                return (screening, Err(refusal));
            }
        }
        let submit =
            if may_forward { Submissions::submit_or_forward_envelope } else { Submissions::submit_envelope };
        (screening, submit(&mut submissions, self.client, request_id, pooled))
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
        tokio::spawn(run_as_party(self.party, async move {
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
        }));
        Ok(())
    }
}

fn is_large_query(query: &Query) -> bool {
    match query {
        Query::Blocks { .. }
        | Query::StateChunk { .. }
        | Query::StateManifest { .. }
        | Query::AccountHistory { .. } => true,
        Query::Lookup { ids } => ids.len() > MAX_SMALL_LOOKUP_IDS,
        Query::Accounts { ids, .. } => ids.len() > MAX_INLINE_ACCOUNT_IDS,
        _ => false,
    }
}
