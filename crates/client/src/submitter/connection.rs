//! Keeps a connection to one sequencer and turns its messages into events.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use attestlog_network::{ClientConnection, FrameReader, FrameSender};
use attestlog_types::NodeIndex;
use attestlog_types::wire::ServerMessage;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use super::event::{Event, EventDecoder};
use super::round_trip::RoundTripMeter;
use super::trace::ReplyTrace;
use crate::NodeError;
use crate::cluster::{Cluster, read_message};
use crate::reader::Connections;

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
/// Short, because a restarted sequencer can lead soon after it listens.
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// How long a removed sequencer may still send the receipts of its last blocks.
pub const REMOVAL_GRACE: Duration = Duration::from_secs(2);

pub(super) enum ConnectionEvent {
    Connected(FrameSender),
    /// Also sent when connecting fails.
    Disconnected(NodeError),
    Message(Event),
}

pub(super) struct SequencerConnection {
    pub cluster: Arc<Cluster>,
    pub query_connections: Arc<Connections>,
    pub node: NodeIndex,
    /// The index among the sequencers, which tags each event.
    pub index: usize,
    pub events: mpsc::Sender<(usize, ConnectionEvent)>,
    /// Changes when the engine sends an envelope.
    pub activity: watch::Receiver<()>,
}

impl SequencerConnection {
    /// Runs until the task is aborted, or shortly after the sequencer has left.
    pub async fn run(self) {
        let wait_for_removal = async {
            let mut epochs = self.cluster.subscribe_to_epochs();
            drop(epochs.wait_for(|epochs| !epochs.get_latest().is_sequencer(self.node)).await);
            sleep(REMOVAL_GRACE).await;
        };
        tokio::select! {
            () = self.maintain_connection() => {}
            () = wait_for_removal => {}
        }
        self.send_event(ConnectionEvent::Disconnected(NodeError::Unreachable(
            "it has left the cluster".into(),
        )))
        .await;
    }

    async fn maintain_connection(&self) {
        let mut delay = MIN_RECONNECT_DELAY;
        loop {
            let start_time = Instant::now();
            let error = match self.cluster.connect_node(self.node).await {
                Ok(mut connection) => {
                    let Err(error) = self.serve_connection(&mut connection).await;
                    connection.sender.close();
                    error
                }
                Err(error) => error,
            };
            self.send_event(ConnectionEvent::Disconnected(error)).await;
            if start_time.elapsed() > MAX_RECONNECT_DELAY {
                delay = MIN_RECONNECT_DELAY;
            }
            sleep(delay.mul_f32(rand::random_range(0.5..1.0))).await;
            delay = (delay * 2).min(MAX_RECONNECT_DELAY);
        }
    }

    async fn serve_connection(&self, connection: &mut ClientConnection) -> Result<Infallible, NodeError> {
        self.send_event(ConnectionEvent::Connected(connection.sender.clone())).await;
        let meter = RoundTripMeter::default();
        tokio::select! {
            result = self.forward_messages(&mut connection.reader, &meter) => result,
            never = meter.send_pings(&connection.sender, self.activity.clone()) => Ok(never),
        }
    }

    /// Certificates are verified here, so that a flood of false ones delays no other connection.
    async fn forward_messages(
        &self,
        reader: &mut FrameReader,
        meter: &RoundTripMeter,
    ) -> Result<Infallible, NodeError> {
        let (mut decoder, mut trace) = (EventDecoder::default(), None);
        loop {
            let mut message = read_message(reader).await?;
            let finality_time = matches!(message, ServerMessage::Finality(_)).then(std::time::Instant::now);
            match &mut message {
                ServerMessage::Pong => {
                    if let Some(round_trip) = meter.record_pong() {
                        self.send_event(ConnectionEvent::Message(Event::RoundTrip(round_trip))).await;
                    }
                }
                ServerMessage::Epoch(proof) => {
                    self.cluster.handle_epoch_notice(self.node, proof.clone()).await?
                }
                ServerMessage::Finality(proof) => {
                    self.cluster.ensure_started(self.node).await?;
                    self.query_connections.anchor_finality(self.node, proof).await?
                }
                _ => {}
            }
            let event = decoder.decode_message(message, |proof| self.cluster.verify_finality(proof))?;
            if let Some(arrival_time) = finality_time {
                let verification_time = std::time::Instant::now();
                trace = Some(ReplyTrace { sequencer: self.node, arrival_time, verification_time });
            }
            if let Some(mut event) = event {
                if let Event::Receipt(claim) = &mut event {
                    claim.trace = trace;
                }
                self.send_event(ConnectionEvent::Message(event)).await;
            }
        }
    }

    async fn send_event(&self, event: ConnectionEvent) {
        // The receiver is dropped only together with this task.
        let _ = self.events.send((self.index, event)).await;
    }
}
