//! A sequencer's client connections, and what each has been told about its state.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_types::wire::{ServerMessage, encode_frame};
use bytes::Bytes;

use crate::{ClientId, SubmitterRecord};

/// A paced announcement takes this many batch intervals. That is less than the 100 ms for which a client lets two
/// sequencers accept.
const ANNOUNCEMENT_STEP_COUNT: usize = 24;
/// A client that forwards sends fewer envelopes directly in one term, as trials and hedges.
const MIN_DIRECT_ENVELOPE_COUNT: usize = 4;

/// The sending half of a client connection. It must not block.
pub trait ClientSink: Send + Sync {
    /// Queues `frames` together, so that they leave in one write.
    fn send_frames(&self, frames: Vec<Bytes>);

    /// Returns where the outcomes of this connection's envelopes are recorded.
    fn get_record(&self) -> Option<Arc<SubmitterRecord>> {
        None
    }
}

struct Connection {
    sink: Arc<dyn ClientSink>,
    /// The last value of `Accepting` that it was sent.
    was_told_accepting: bool,
    /// Since this node last began to accept.
    direct_envelope_count: usize,
}

impl Connection {
    fn send_frames(&mut self, is_accepting: bool, mut frames: Vec<Bytes>) {
        if std::mem::replace(&mut self.was_told_accepting, is_accepting) != is_accepting {
            frames.insert(0, encode_frame(&ServerMessage::Accepting(is_accepting)));
        }
        if !frames.is_empty() {
            self.sink.send_frames(frames);
        }
    }
}

#[derive(Default)]
pub(super) struct Connections {
    connections: BTreeMap<ClientId, Connection>,
    next_client_id: ClientId,
    is_accepting: bool,
    offers_forwarding: bool,
    /// The clients that may not know `is_accepting` yet.
    unannounced: Vec<ClientId>,
}

impl Connections {
    pub fn add_client(&mut self, sink: Arc<dyn ClientSink>) -> ClientId {
        let offer = self.offers_forwarding.then_some(ServerMessage::Forwarding(true));
        let messages = offer.into_iter().chain([ServerMessage::Accepting(self.is_accepting)]);
        sink.send_frames(messages.map(|message| encode_frame(&message)).collect());
        self.next_client_id += 1;
        let connection = Connection { sink, was_told_accepting: self.is_accepting, direct_envelope_count: 0 };
        self.connections.insert(self.next_client_id, connection);
        self.next_client_id
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.connections.remove(&client);
    }

    pub fn get_count(&self) -> usize {
        self.connections.len()
    }

    pub fn has_client(&self, client: ClientId) -> bool {
        self.connections.contains_key(&client)
    }

    pub fn get_record(&self, client: ClientId) -> Option<Arc<SubmitterRecord>> {
        self.connections.get(&client)?.sink.get_record()
    }

    /// For frames whose order among the announcements does not matter.
    pub fn get_sink(&mut self, client: ClientId) -> Option<Arc<dyn ClientSink>> {
        self.send_frames(client, Vec::new());
        Some(self.connections.get(&client)?.sink.clone())
    }

    pub fn is_accepting(&self) -> bool {
        self.is_accepting
    }

    /// A client that sends directly must know at once whether that is right.
    pub fn record_direct_envelope(&mut self, client: ClientId) {
        if let Some(connection) = self.connections.get_mut(&client) {
            connection.direct_envelope_count += 1;
            connection.send_frames(self.is_accepting, Vec::new());
        }
    }

    /// Hundreds of packets would delay the votes of a scheduled handover by 10 ms. Clients that forward reach the
    /// leader whatever they believe, so they learn of it with their next receipt, or from `announce_next_step`.
    pub fn set_accepting(&mut self, is_accepting: bool, is_scheduled: bool) {
        if std::mem::replace(&mut self.is_accepting, is_accepting) == is_accepting {
            return;
        }
        self.unannounced.clear();
        for (client, connection) in &mut self.connections {
            let is_direct = connection.direct_envelope_count >= MIN_DIRECT_ENVELOPE_COUNT;
            if is_scheduled && self.offers_forwarding && !is_direct {
                self.unannounced.push(*client);
            } else {
                connection.send_frames(is_accepting, Vec::new());
            }
            if is_accepting {
                connection.direct_envelope_count = 0;
            }
        }
    }

    /// Returns false if every client has been told.
    pub fn announce_next_step(&mut self) -> bool {
        let count =
            self.connections.len().div_ceil(ANNOUNCEMENT_STEP_COUNT).max(1).min(self.unannounced.len());
        for client in self.unannounced.split_off(self.unannounced.len() - count) {
            self.send_frames(client, Vec::new());
        }
        count > 0
    }

    pub fn set_forwarding_offer(&mut self, offers_forwarding: bool) {
        if std::mem::replace(&mut self.offers_forwarding, offers_forwarding) != offers_forwarding {
            let frame = encode_frame(&ServerMessage::Forwarding(offers_forwarding));
            for connection in self.connections.values_mut() {
                connection.send_frames(self.is_accepting, vec![frame.clone()]);
            }
        }
    }

    pub fn send_frames(&mut self, client: ClientId, frames: Vec<Bytes>) {
        if let Some(connection) = self.connections.get_mut(&client) {
            connection.send_frames(self.is_accepting, frames);
        }
    }
}
