//! The open batches of every origin, this sequencer included, and how a leader fills a block from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_consensus::MAX_BLOCK_ENVELOPES;
use attestlog_types::{Envelope, MAX_BLOCK_BODY_BYTES, MAX_BLOCK_ENTRIES, NodeIndex};

use super::envelope::HashedEnvelope;
use super::limits::{IntakeLimits, PRIORITY_SHARE_COUNT, STREAM_TIMEOUT_US};
use super::message::{Batch, MAX_REQUESTED_BATCHES, StreamMessage, StreamPosition};

/// What a block can still take.
pub(crate) struct BlockSpace {
    operation_count: usize,
    byte_count: usize,
    envelope_count: usize,
}

impl BlockSpace {
    pub fn new(max_operations: usize) -> Self {
        let operation_count = max_operations.min(MAX_BLOCK_ENTRIES);
        Self { operation_count, byte_count: MAX_BLOCK_BODY_BYTES, envelope_count: MAX_BLOCK_ENVELOPES }
    }

    /// Returns whether `envelope` fits. A block's first envelope does, even if it has too many operations.
    pub fn try_reserve(&mut self, envelope: &Envelope) -> bool {
        let (operation_count, byte_count) = (envelope.get_operations().len(), envelope.as_bytes().len());
        let fits = self.envelope_count == MAX_BLOCK_ENVELOPES
            || (self.envelope_count > 0
                && operation_count <= self.operation_count
                && byte_count <= self.byte_count);
        if fits {
            self.operation_count = self.operation_count.saturating_sub(operation_count);
            self.byte_count -= byte_count;
            self.envelope_count -= 1;
        }
        fits
    }
}

#[derive(Default)]
struct Stream {
    position: StreamPosition,
    /// By number, each with its weight.
    batches: BTreeMap<u64, (Batch, usize)>,
    weight: usize,
    /// By `is_bulk` and number, the batches that the builder has not finished, each with the index of its next envelope.
    untaken: BTreeMap<(bool, u64), (Batch, usize)>,
    untaken_weight: usize,
    /// When its next envelope is due, in the virtual time of all streams.
    start_time: u64,
    /// `position.end_number` at the previous repair. A later batch may still be in transit.
    expected_end_number: u64,
    update_us: u64,
    is_ignored: bool,
}

impl Stream {
    fn peek_envelope(&self) -> Option<&Arc<HashedEnvelope>> {
        self.untaken.first_key_value().map(|(_, (batch, index))| &batch[*index])
    }

    fn pop_envelope(&mut self) {
        let Some(mut entry) = self.untaken.first_entry() else { return };
        let (batch, index) = entry.get_mut();
        self.untaken_weight -= batch[*index].get_weight();
        *index += 1;
        if *index == batch.len() {
            entry.remove();
        }
    }

    fn remove_closed_batches(&mut self) -> Vec<Batch> {
        let mut closed = Vec::new();
        while let Some(entry) =
            self.batches.first_entry().filter(|it| *it.key() < self.position.first_open_number)
        {
            let (number, (batch, weight)) = entry.remove_entry();
            self.weight -= weight;
            if let Some((_, index)) = self.untaken.remove(&(batch[0].is_bulk, number)) {
                self.untaken_weight -= batch[index..].iter().map(|hashed| hashed.get_weight()).sum::<usize>();
            }
            closed.push(batch);
        }
        closed
    }
}

pub(super) struct Streams {
    limits: IntakeLimits,
    /// By origin.
    streams: BTreeMap<NodeIndex, Stream>,
    virtual_time: u64,
}

impl Streams {
    pub fn new(limits: IntakeLimits) -> Self {
        Self { limits, streams: BTreeMap::new(), virtual_time: 0 }
    }

    /// Returns the weight that the builder has not examined.
    pub fn get_untaken_weight(&self) -> usize {
        self.streams.values().map(|stream| stream.untaken_weight).sum()
    }

    /// Returns the batches that `position` closes.
    pub fn advance_position(
        &mut self,
        origin: NodeIndex,
        position: StreamPosition,
        now_us: u64,
    ) -> Vec<Batch> {
        let stream = self.streams.entry(origin).or_default();
        if stream.is_ignored {
            return Vec::new();
        }
        if stream.position.session != position.session {
            *stream = Stream { position, start_time: stream.start_time, ..Stream::default() };
        }
        stream.update_us = now_us;
        stream.position.first_open_number = stream.position.first_open_number.max(position.first_open_number);
        stream.position.end_number = stream.position.end_number.max(position.end_number);
        stream.remove_closed_batches()
    }

    /// Keeps `batch` if it is new and fits into the window. `advance_position` must precede it.
    pub fn add_batch(&mut self, origin: NodeIndex, position: StreamPosition, batch: &Batch) {
        let stream = self.streams.get_mut(&origin).filter(|stream| !stream.is_ignored);
        let Some((stream, number)) = stream.zip(position.end_number.checked_sub(1)) else { return };
        let weight = batch.iter().map(|hashed| hashed.get_weight()).sum();
        let is_accepted = number >= stream.position.first_open_number
            && !stream.batches.contains_key(&number)
            && stream.weight + weight <= self.limits.get_max_received_weight();
        if is_accepted {
            stream.batches.insert(number, (batch.clone(), weight));
            stream.untaken.insert((batch[0].is_bulk, number), (batch.clone(), 0));
            stream.weight += weight;
            stream.untaken_weight += weight;
            stream.start_time = stream.start_time.max(self.virtual_time);
        }
    }

    /// For an origin that has sent a forgery, which an honest one would have found itself.
    pub fn ignore_origin(&mut self, origin: NodeIndex, now_us: u64) {
        let ignored = Stream { is_ignored: true, update_us: now_us, ..Stream::default() };
        self.streams.insert(origin, ignored);
    }

    /// Drops the streams of silent origins, and returns the requests for the batches that the others have sent in vain.
    pub fn repair_streams(&mut self, now_us: u64) -> Vec<(NodeIndex, StreamMessage)> {
        self.streams.retain(|_, stream| now_us < stream.update_us + STREAM_TIMEOUT_US);
        let create_request = |(origin, stream): (&NodeIndex, &mut Stream)| {
            let StreamPosition { session, first_open_number, end_number } = stream.position;
            let expected = first_open_number..std::mem::replace(&mut stream.expected_end_number, end_number);
            let missing = expected.filter(|number| !stream.batches.contains_key(number));
            let numbers: Vec<_> = missing.take(MAX_REQUESTED_BATCHES).collect();
            (!numbers.is_empty()).then_some((*origin, StreamMessage::Request { session, numbers }))
        };
        self.streams.iter_mut().filter_map(create_request).collect()
    }

    /// Makes the builder examine every open envelope again, because the blocks that took some may be abandoned.
    pub fn rewind_streams(&mut self) {
        for stream in self.streams.values_mut() {
            stream.untaken = stream
                .batches
                .iter()
                .map(|(number, (batch, _))| ((batch[0].is_bulk, *number), (batch.clone(), 0)))
                .collect();
            (stream.untaken_weight, stream.start_time) = (stream.weight, self.virtual_time);
        }
    }

    /// Fills `space` from all streams in equal shares, of which `preferred_origin` gets `PRIORITY_SHARE_COUNT`. An
    /// envelope for which `is_new` is false takes no share. Returns the envelopes with their origins.
    pub fn take_envelopes(
        &mut self,
        mut space: BlockSpace,
        preferred_origin: Option<NodeIndex>,
        mut is_new: impl FnMut(&HashedEnvelope) -> bool,
    ) -> Vec<(NodeIndex, Arc<HashedEnvelope>)> {
        let mut taken = Vec::new();
        while let Some((&origin, stream)) =
            (self.streams.iter_mut().filter(|(_, stream)| !stream.untaken.is_empty()))
                .min_by_key(|(origin, stream)| (stream.start_time, Some(**origin) != preferred_origin))
        {
            if let Some(hashed) = stream.peek_envelope().filter(|hashed| is_new(hashed)).cloned() {
                if !space.try_reserve(&hashed.envelope) {
                    break;
                }
                let cost_factor = if Some(origin) == preferred_origin { 1 } else { PRIORITY_SHARE_COUNT };
                self.virtual_time = stream.start_time;
                stream.start_time += (cost_factor * hashed.get_weight()) as u64;
                taken.push((origin, hashed));
            }
            stream.pop_envelope();
        }
        taken
    }
}
