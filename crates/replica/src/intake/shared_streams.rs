//! The builder's half of the intake: the streams of all origins, which the network, the intake thread and the selection share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use attestlog_types::{Block, Hash, NodeIndex};
use parking_lot::Mutex;

use super::message::{Batch, StreamMessage, StreamPosition};
use super::streams::{BlockSpace, Streams};
use super::{HashedEnvelope, IntakeLimits};

/// The core is told the untaken weight whenever it passes a multiple of this, or stops being zero.
const REPORT_STEP_WEIGHT: usize = 2048;

struct State {
    streams: Streams,
    is_builder: bool,
    /// The monotonic time of the intake's last step, and until when the own stream has priority.
    now_us: u64,
    priority_end_us: u64,
    /// Of the block for which envelopes were last taken. `None` makes the next selection rewind the streams.
    selection_timestamp_us: Option<u64>,
}

pub(crate) struct SharedStreams {
    node: NodeIndex,
    state: Mutex<State>,
    /// A copy for the consensus thread.
    untaken_weight: AtomicUsize,
    /// The timestamp and the hash of the last block that this sequencer built.
    last_built: Mutex<Option<(u64, Hash)>>,
}

/// The untaken weight before and after an update.
pub(super) struct WeightChange {
    pub previous_weight: usize,
    pub weight: usize,
    /// The core must be told.
    pub is_reportable: bool,
}

impl SharedStreams {
    pub fn new(node: NodeIndex) -> Self {
        let streams = Streams::new(IntakeLimits::default());
        let state =
            State { streams, is_builder: false, now_us: 0, priority_end_us: 0, selection_timestamp_us: None };
        Self { node, state: state.into(), untaken_weight: 0.into(), last_built: Mutex::default() }
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let output = update(&mut state);
        self.untaken_weight.store(state.streams.get_untaken_weight(), Ordering::Release);
        output
    }

    pub(super) fn reset_streams(&self, limits: IntakeLimits) {
        self.update_state(|state| state.streams = Streams::new(limits));
    }

    pub(super) fn get_untaken_weight(&self) -> usize {
        self.untaken_weight.load(Ordering::Acquire)
    }

    pub(super) fn set_builder_role(&self, is_builder: bool) {
        self.update_state(|state| {
            if is_builder && !state.is_builder {
                state.streams.rewind_streams();
            }
            state.is_builder = is_builder;
        })
    }

    /// Until the monotonic time `end_us`, the own stream gets `PRIORITY_SHARE_COUNT` shares of a block.
    pub(super) fn prefer_own_stream(&self, end_us: u64) {
        self.state.lock().priority_end_us = end_us;
    }

    /// Returns the requests for missing batches if `is_repair_due`.
    pub(super) fn advance_time(&self, now_us: u64, is_repair_due: bool) -> Vec<(NodeIndex, StreamMessage)> {
        self.update_state(|state| {
            state.now_us = now_us;
            if is_repair_due { state.streams.repair_streams(now_us) } else { Vec::new() }
        })
    }

    pub(super) fn apply_update(
        &self,
        origin: NodeIndex,
        position: StreamPosition,
        batch: Option<&Batch>,
    ) -> WeightChange {
        // The closed batches are freed after the lock is released.
        let (change, _closed_batches) = self.update_state(|State { streams, is_builder, now_us, .. }| {
            // They go first, so that they cannot hide the arrival of a new one.
            let closed_batches = streams.advance_position(origin, position, *now_us);
            let previous_weight = streams.get_untaken_weight();
            batch.inspect(|batch| streams.add_batch(origin, position, batch));
            let weight = streams.get_untaken_weight();
            let is_reportable = *is_builder
                && weight.div_ceil(REPORT_STEP_WEIGHT) > previous_weight.div_ceil(REPORT_STEP_WEIGHT);
            (WeightChange { previous_weight, weight, is_reportable }, closed_batches)
        });
        change
    }

    /// Returns the envelopes for a block with `timestamp_us`, each with its origin. `parent_hash` is `None` for a child
    /// of the block of the previous call. An envelope for which `is_new` is false takes no space.
    pub fn take_envelopes(
        &self,
        parent_hash: Option<Hash>,
        timestamp_us: u64,
        space: BlockSpace,
        is_new: impl FnMut(&HashedEnvelope) -> bool,
    ) -> Vec<(NodeIndex, Arc<HashedEnvelope>)> {
        let last_built = self.last_built.lock().take();
        self.update_state(|state| {
            let is_parent =
                |previous_us| parent_hash.is_none_or(|hash| last_built == Some((previous_us, hash)));
            if !state.selection_timestamp_us.replace(timestamp_us).is_some_and(is_parent) {
                state.streams.rewind_streams();
            }
            let preferred_origin = (state.now_us < state.priority_end_us).then_some(self.node);
            state.streams.take_envelopes(space, preferred_origin, is_new)
        })
    }

    pub(super) fn record_built_block(&self, block: &Block) {
        *self.last_built.lock() = Some((block.get_header().timestamp_us, block.get_hash()));
    }

    /// Makes the builder examine every open envelope again for its next block.
    pub(super) fn request_rewind(&self) {
        self.state.lock().selection_timestamp_us = None;
    }

    pub fn record_forgery(&self, origin: NodeIndex) {
        if origin != self.node {
            tracing::warn!(origin, "ignoring the stream of a sequencer that sent a forged envelope");
            self.update_state(|state| state.streams.ignore_origin(origin, state.now_us));
        }
    }
}
