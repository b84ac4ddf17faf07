//! A submitter's connection to one sequencer. Like TCP, it keeps the order and hides a loss as a delay.

use std::sync::Arc;

use attestlog_client::engine::EventDecoder;
use attestlog_replica::{ClientId, ClientSink};
use attestlog_types::NodeIndex;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;

use crate::world::{ProcessIndex, RETRANSMISSION_DELAY_US, World};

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
    pub to_sequencer: Stream,
    pub to_submitter: Stream,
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
