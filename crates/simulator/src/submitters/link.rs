//! A submitter's connection to one sequencer. Like TCP, it keeps the order and hides a loss as a delay.

use std::sync::Arc;

use attestlog_client::engine::EventDecoder;
use attestlog_replica::{ClientId, ClientSink};
use attestlog_types::NodeIndex;
use attestlog_types::wire::{ClientRequest, encode_frame};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;

use super::SubmitterEvent;
use crate::costs::{Connection, Contents, FrameSize};
use crate::world::{Event, ProcessIndex, RETRANSMISSION_DELAY_US, World};
use crate::{MILLISECOND, SECOND};

const MIN_PING_INTERVAL_US: u64 = 125 * MILLISECOND;
const MAX_PING_INTERVAL_US: u64 = 2 * SECOND;

/// Names one connection for good, so that the frames of a closed one are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkId {
    pub submitter: usize,
    /// The index in `Engine::iter_sequencers`.
    pub sequencer: usize,
    pub node: NodeIndex,
    pub serial: u64,
}

impl LinkId {
    pub fn get_process_index(self) -> ProcessIndex {
        self.node.into()
    }
}

/// What all sequencers have written since it was last emptied.
pub(super) type Outbox = Arc<Mutex<Vec<(LinkId, Vec<Bytes>)>>>;

pub(super) struct LinkSink {
    pub id: LinkId,
    pub outbox: Outbox,
}

impl ClientSink for LinkSink {
    fn send_frames(&self, frames: Vec<Bytes>) {
        self.outbox.lock().push((self.id, frames));
    }
}

pub(super) struct Link {
    pub id: LinkId,
    pub boot: u64,
    pub client: ClientId,
    pub decoder: EventDecoder,
    /// The connection was cut off without notice, and carries nothing any more.
    pub is_broken: bool,
    /// The time of the unanswered ping, and the earliest time of the next one.
    pub ping_us: Option<u64>,
    pub next_ping_us: u64,
    pub ping_interval_us: u64,
    pub to_sequencer: Stream,
    pub to_submitter: Stream,
}

impl Link {
    /// Follows the schedule of the production connection.
    pub fn send_due_ping(&mut self, world: &mut World) {
        if self.ping_us.is_none() && world.now_us >= self.next_ping_us {
            self.ping_interval_us =
                (2 * self.ping_interval_us).clamp(MIN_PING_INTERVAL_US, MAX_PING_INTERVAL_US);
            (self.ping_us, self.next_ping_us) = (Some(world.now_us), world.now_us + self.ping_interval_us);
            self.send_frame(world, encode_frame(&ClientRequest::Ping), Contents::default());
        }
    }

    pub fn send_frame(&mut self, world: &mut World, frame: Bytes, contents: Contents) {
        if !self.is_broken {
            let delay_us = self.to_sequencer.draw_delay(world, self.id, 0);
            let connection =
                Connection::FromSubmitter { submitter: self.id.submitter, to: self.id.get_process_index() };
            let size = FrameSize { byte_count: frame.len(), contents };
            world.transmit_frame(
                connection,
                size,
                delay_us,
                Event::Submitter(SubmitterEvent::Request(self.id, frame)),
            );
        }
    }
}

#[derive(Default)]
pub(super) struct Stream {
    last_arrival_us: u64,
}

impl Stream {
    /// Returns the delay of a frame that is sent now.
    pub fn draw_delay(&mut self, world: &mut World, id: LinkId, extra_delay_us: u64) -> u64 {
        let is_lost = world.rng.random_bool(world.network.faults.loss_probability);
        let delay_us = extra_delay_us
            + world.draw_link_delay(id.submitter as NodeIndex, id.node)
            + if is_lost { RETRANSMISSION_DELAY_US } else { 0 };
        self.last_arrival_us = self.last_arrival_us.max(world.now_us + delay_us);
        self.last_arrival_us - world.now_us
    }
}
