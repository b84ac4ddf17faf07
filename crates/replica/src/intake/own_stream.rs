//! The stream of which this sequencer is the origin: its numbered batches, until each envelope has an answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use attestlog_types::budget::ResendBackoff;
use attestlog_types::{Hash, NodeIndex};

use super::envelope::HashedEnvelope;
use super::lag::StreamLag;
use super::limits::{IntakeLimits, MAX_OWN_DELAY_US, REPAIR_INTERVAL_US};
use super::message::{Batch, StreamMessage, StreamPosition};
use super::window::{Sample, Window};

struct OpenBatch {
    envelopes: Batch,
    /// The envelopes before this index have their answers.
    first_open_index: usize,
    weight: usize,
    /// The weight of the stream with this batch.
    stream_weight: usize,
    append_us: u64,
    /// `OwnStream::final_weight` and `OwnStream::led_us` at that time.
    final_weight: u64,
    led_us: u64,
}

#[derive(Default)]
struct Recipient {
    end_number: u64,
    /// The last position that it was sent.
    first_open_number: u64,
    next_reply_us: u64,
    /// By number, for the open batches that it has requested.
    backoffs: BTreeMap<u64, ResendBackoff>,
}

pub(super) struct OwnStream {
    limits: IntakeLimits,
    session: u64,
    /// The number of the first of `batches`.
    first_open_number: u64,
    batches: VecDeque<OpenBatch>,
    weight: usize,
    pub window: Window,
    /// The weight of all final blocks so far.
    final_weight: u64,
    /// How long other leaders had held the oldest batch back at the last step.
    held_us: u64,
    /// The largest `get_term_window` since the queue was last empty in this term, so that the whole backlog enters blocks.
    leading_size: usize,
    pub is_leading: bool,
    /// The sum of this sequencer's terms so far.
    led_us: u64,
    pub lag: StreamLag,
    recipients: BTreeMap<NodeIndex, Recipient>,
}

impl OwnStream {
    pub fn new(limits: IntakeLimits, session: u64) -> Self {
        Self {
            limits,
            session,
            first_open_number: 0,
            batches: VecDeque::new(),
            weight: 0,
            window: Window::new(limits),
            final_weight: 0,
            held_us: 0,
            leading_size: 0,
            is_leading: false,
            led_us: 0,
            lag: StreamLag::default(),
            recipients: BTreeMap::new(),
        }
    }

    pub fn get_weight(&self) -> usize {
        self.weight
    }

    pub fn get_term_window(&self) -> usize {
        self.window.get_term_size(self.held_us)
    }

    pub fn get_room(&self) -> usize {
        // Until the own term, a backlog waits in the queue, where it costs the other sequencers nothing.
        let size = self.window.size.max(self.leading_size);
        size.saturating_sub(self.weight)
    }

    /// `has_queue` says whether envelopes waited for the stream during `elapsed_us`.
    pub fn advance_time(&mut self, elapsed_us: u64, has_queue: bool) {
        let term_size = Some(self.get_term_window()).filter(|size| *size > self.window.size);
        self.leading_size = match self.is_leading && has_queue {
            true => self.leading_size.max(term_size.unwrap_or(0)),
            false => 0,
        };
        self.led_us += u64::from(self.is_leading) * elapsed_us;
        self.lag.advance_time(elapsed_us, has_queue && self.get_room() == 0);
    }

    pub fn get_position(&self) -> StreamPosition {
        let Self { session, first_open_number, .. } = *self;
        StreamPosition {
            session,
            first_open_number,
            end_number: first_open_number + self.batches.len() as u64,
        }
    }

    pub fn append_batch(&mut self, envelopes: Batch, now_us: u64) {
        let weight = envelopes.iter().map(|hashed| hashed.get_weight()).sum();
        self.weight += weight;
        let stream_weight = self.weight;
        self.batches.push_back(OpenBatch {
            envelopes,
            first_open_index: 0,
            weight,
            stream_weight,
            append_us: now_us,
            final_weight: self.final_weight,
            led_us: self.led_us,
        });
    }

    /// Iterates from the oldest envelope that may lack an answer, each with the time at which it was appended.
    pub fn iter_envelopes(&self) -> impl Iterator<Item = (&Arc<HashedEnvelope>, u64)> {
        self.batches.iter().flat_map(|batch| {
            batch.envelopes[batch.first_open_index..].iter().map(|hashed| (hashed, batch.append_us))
        })
    }

    pub fn record_final_block(&mut self, weight: usize) {
        self.final_weight += weight as u64;
    }

    /// Drops the leading batches without an open envelope.
    pub fn close_batches(
        &mut self,
        is_open: impl Fn(&Arc<HashedEnvelope>) -> bool,
        is_included: impl Fn(&Hash) -> bool,
        now_us: u64,
    ) {
        let previous_weight = self.weight;
        while let Some(batch) = self.batches.front_mut() {
            let remaining = &batch.envelopes[batch.first_open_index..];
            batch.first_open_index += remaining.iter().take_while(|hashed| !is_open(hashed)).count();
            if batch.first_open_index < batch.envelopes.len() {
                break;
            }
            // A refusal takes no block, so its latency says nothing about the capacity.
            if is_included(&batch.envelopes[0].hash) {
                let OpenBatch { weight, stream_weight, append_us, final_weight, led_us, .. } = *batch;
                let final_weight = (self.final_weight - final_weight) as usize;
                let (latency_us, own_term_us) = (now_us - append_us, self.led_us - led_us);
                let sample = Sample { weight, stream_weight, final_weight, latency_us, own_term_us };
                self.window.record_sample(sample);
            }
            self.weight -= batch.weight;
            self.first_open_number += 1;
            self.batches.pop_front();
        }
        let repaid_us =
            (previous_weight - self.weight) as u64 * 1_000_000 / self.limits.get_promised_weight_per_second();
        self.lag.record_service(repaid_us, self.batches.front().map_or(0, |batch| now_us - batch.append_us));
        let held_batch = self.batches.front().filter(|batch| self.led_us - batch.led_us < MAX_OWN_DELAY_US);
        self.held_us = held_batch.map_or(0, |batch| now_us - batch.append_us);
    }

    fn create_update(&self, number: u64) -> Option<StreamMessage> {
        let batch = self.batches.get(number.checked_sub(self.first_open_number)? as usize)?;
        let position = StreamPosition { end_number: number + 1, ..self.get_position() };
        Some(StreamMessage::Update { position, batch: Some(batch.envelopes.clone()) })
    }

    /// Returns the batches that `peer` has not been sent. It omits those whose envelopes all pass `is_included`: if their
    /// block is abandoned, `peer` asks for them.
    pub fn take_unsent_batches(
        &mut self,
        peer: NodeIndex,
        is_included: impl Fn(&Hash) -> bool,
    ) -> Vec<StreamMessage> {
        let StreamPosition { first_open_number, end_number, .. } = self.get_position();
        let recipient = self.recipients.entry(peer).or_default();
        let first_number = std::mem::replace(&mut recipient.end_number, end_number).max(first_open_number);
        let is_needed = |number: &u64| {
            let batch = &self.batches[(number - first_open_number) as usize];
            !batch.envelopes.iter().rev().all(|hashed| is_included(&hashed.hash))
        };
        (first_number..end_number).filter(is_needed).filter_map(|number| self.create_update(number)).collect()
    }

    /// Returns the position for each recipient that may hold or lack a batch of which it has not heard the last.
    pub fn list_announcements(&mut self) -> Vec<(NodeIndex, StreamMessage)> {
        let position = self.get_position();
        let create_announcement = |(peer, recipient): (&NodeIndex, &mut Recipient)| {
            let previous_number =
                std::mem::replace(&mut recipient.first_open_number, position.first_open_number);
            let position = StreamPosition { end_number: recipient.end_number, ..position };
            (previous_number < recipient.end_number)
                .then_some((*peer, StreamMessage::Update { position, batch: None }))
        };
        self.recipients.iter_mut().filter_map(create_announcement).collect()
    }

    /// Answers at most two requests of a peer in a repair interval, each with at most one window. It omits the
    /// batches that may still be in transit.
    pub fn answer_request(
        &mut self,
        peer: NodeIndex,
        session: u64,
        mut numbers: Vec<u64>,
        now_us: u64,
    ) -> Vec<StreamMessage> {
        let recipient = self.recipients.entry(peer).or_default();
        if session != self.session || now_us < recipient.next_reply_us {
            return Vec::new();
        }
        recipient.next_reply_us = now_us + REPAIR_INTERVAL_US / 2;
        numbers.sort_unstable();
        numbers.dedup();
        recipient.backoffs.retain(|number, _| *number >= self.first_open_number);
        let find_batch =
            |number: &u64| self.batches.get(number.checked_sub(self.first_open_number)? as usize);
        numbers.retain(|number| {
            find_batch(number).is_some() && recipient.backoffs.get(number).is_none_or(|it| it.is_due(now_us))
        });
        let envelopes = numbers.iter().filter_map(find_batch).flat_map(|batch| batch.envelopes.iter());
        let byte_count = envelopes.map(|hashed| hashed.envelope.as_bytes().len()).sum();
        for number in &numbers {
            recipient.backoffs.entry(*number).or_default().record_copy(byte_count, now_us);
        }
        numbers.into_iter().filter_map(|number| self.create_update(number)).collect()
    }
}
