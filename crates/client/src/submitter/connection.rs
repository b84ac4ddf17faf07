//! Keeps a connection to one sequencer and turns its messages into events.

use std::sync::Arc;
use std::time::Duration;

use attestlog_network::{FrameReader, FrameSender};
use attestlog_types::wire::{Refusal, ServerMessage};
use attestlog_types::{FinalityProof, Hash, NodeIndex, ResultCode};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::router::RequestId;
use crate::NodeError;
use crate::cluster::{Cluster, read_message};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
/// Short, because a restarted sequencer can lead soon after it listens.
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(250);

/// A receipt whose block is verified to be final, but whose entries are not checked yet.
pub(super) struct ReceiptClaim {
    pub request_id: RequestId,
    pub finality: Arc<FinalityProof>,
    pub first_index: u32,
    pub results: Vec<ResultCode>,
    pub proof: Vec<Hash>,
}

pub(super) enum Event {
    Connected(FrameSender),
    /// Also sent when connecting fails.
    Disconnected(NodeError),
    Accepting(bool),
    Forwarding(bool),
    Receipt(ReceiptClaim),
    Refused(RequestId, Refusal),
}

pub(super) struct SequencerConnection {
    pub cluster: Arc<Cluster>,
    pub node: NodeIndex,
    /// The index among the sequencers, which tags each event.
    pub index: usize,
    pub events: mpsc::Sender<(usize, Event)>,
}

impl SequencerConnection {
    /// Runs until the task is aborted.
    pub async fn run(self) {
        let mut delay = MIN_RECONNECT_DELAY;
        loop {
            let start_time = Instant::now();
            let error = match self.cluster.connect_node(self.node).await {
                Ok(mut connection) => {
                    self.send_event(Event::Connected(connection.sender.clone())).await;
                    let Err(error) = self.forward_messages(&mut connection.reader).await;
                    connection.sender.close();
                    error
                }
                Err(error) => error,
            };
            self.send_event(Event::Disconnected(error)).await;
            if start_time.elapsed() > MAX_RECONNECT_DELAY {
                delay = MIN_RECONNECT_DELAY;
            }
            sleep(delay.mul_f32(rand::random_range(0.5..1.0))).await;
            delay = (delay * 2).min(MAX_RECONNECT_DELAY);
        }
    }

    /// Certificates are verified here, so that a flood of false ones delays no other connection.
    async fn forward_messages(
        &self,
        reader: &mut FrameReader,
    ) -> Result<std::convert::Infallible, NodeError> {
        let mut current_finality = None;
        loop {
            let event = match read_message(reader).await? {
                ServerMessage::Accepting(is_accepting) => Event::Accepting(is_accepting),
                ServerMessage::Forwarding(offers_forwarding) => Event::Forwarding(offers_forwarding),
                ServerMessage::Finality(mut proof) => {
                    self.cluster.verify_finality(&mut proof)?;
                    current_finality = Some(Arc::from(proof));
                    continue;
                }
                ServerMessage::Receipt { request_id, first_index, results, proof } => {
                    let missing = || NodeError::InvalidReply("a receipt precedes its finality proof".into());
                    let finality = current_finality.clone().ok_or_else(missing)?;
                    Event::Receipt(ReceiptClaim { request_id, finality, first_index, results, proof })
                }
                ServerMessage::Refused { request_id, refusal } => Event::Refused(request_id, refusal),
                ServerMessage::Reply { .. } => continue,
            };
            self.send_event(event).await;
        }
    }

    async fn send_event(&self, event: Event) {
        // The receiver is dropped only together with this task.
        let _ = self.events.send((self.index, event)).await;
    }
}
