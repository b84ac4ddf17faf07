//! The work of the intake's own thread: receipts, credits and batches. Whatever takes long happens outside the lock.

use std::mem;
use std::sync::Arc;

use attestlog_ledger::{SignerTable, run_concurrently};
use attestlog_types::trace::EnvelopeEvent;
use attestlog_types::wire::{Availability, Refusal, ServerMessage, encode_frame};
use attestlog_types::{Block, NodeIndex};
use rayon::ThreadPool;

use super::envelope::{HashedEnvelope, verify_envelopes};
use super::limits::{BATCH_INTERVAL_US, MAX_BATCH_WEIGHT, MAX_EARLY_WEIGHT, REPAIR_INTERVAL_US, STALL_US};
use super::message::Batch;
use super::{Answer, ClientSink, Intake, RecentBlock, Request, StreamMessage, StreamPosition};
use crate::{Replica, TraceHook};

/// Fewer signatures take under a millisecond, and waking the pool would double their processor time.
const MIN_POOLED_SIGNATURES: usize = 128;

/// What the caller of `Replica::run_intake_step` must do.
#[derive(Debug)]
pub struct IntakeStep {
    pub messages: Vec<(NodeIndex, StreamMessage)>,
    /// The core must be told `Replica::get_untaken_weight`.
    pub has_new_weight: bool,
    /// The latest monotonic time of the next step.
    pub deadline_us: u64,
}

/// Everything that one client gets in a step.
struct Reply {
    sink: Arc<dyn ClientSink>,
    answers: Vec<(Request, Answer)>,
    credit: Option<u64>,
    availability: Option<Availability>,
}

impl Reply {
    fn send_frames(self, trace_hook: &TraceHook) {
        let (mut frames, mut proven_height) = (Vec::new(), None);
        for (Request { request_id, .. }, answer) in self.answers {
            match answer {
                Answer::Receipt { block, envelope_index } => {
                    if proven_height.replace(block.get_block().get_height()) != proven_height {
                        frames.extend(block.finality_frame.get().cloned());
                    }
                    frames.push(block.encode_receipt(envelope_index, request_id));
                    trace_hook.report_receipt(block.get_block(), envelope_index);
                }
                Answer::Refusal(refusal) => {
                    if matches!(
                        refusal,
                        Refusal::InvalidSignature | Refusal::InvalidAddSigner | Refusal::UnknownSigner
                    ) {
                        self.sink.record_invalid_envelope();
                    }
                    frames.push(encode_frame(&ServerMessage::Refused { request_id, refusal }));
                }
            }
        }
        frames.extend(self.credit.map(|credit| encode_frame(&ServerMessage::Credit(credit))));
        frames.extend(self.availability.map(|it| encode_frame(&ServerMessage::Availability(it))));
        if !frames.is_empty() {
            self.sink.send_frames(frames);
        }
    }
}

impl Intake {
    fn take_replies(&mut self) -> Vec<Reply> {
        let answers = mem::take(&mut self.answers);
        if answers.is_empty() {
            return Vec::new();
        }
        for (request, _) in answers.values().flatten() {
            self.credits.release_request(request);
        }
        self.credits.update_levels(self.get_total_credit());
        let create_reply = |(client, answers)| {
            let credit = self.credits.grant_credit(client);
            let availability = self.credits.announce_availability(client);
            Some(Reply { sink: self.credits.get_sink(client)?.clone(), answers, credit, availability })
        };
        answers.into_iter().filter_map(create_reply).collect()
    }

    fn time_final_block(&mut self, block: &Block, now_us: u64) {
        let is_settled =
            |(timed, _): &mut (Arc<RecentBlock>, _)| timed.get_block().get_height() <= block.get_height();
        if let Some((timed, Some(start_us))) = self.timed_block.take_if(is_settled)
            && timed.get_block().get_hash() == block.get_hash()
        {
            self.own_stream.window.record_block_latency(timed.get_weight(), now_us - start_us);
        }
    }

    fn close_batches(&mut self) {
        // An envelope that was refused can be admitted again, and then waits for a batch of its own.
        let is_open = |hashed: &Arc<HashedEnvelope>| {
            self.open_envelopes.get(&hashed.hash).is_some_and(|open| Arc::ptr_eq(&open.hashed, hashed))
        };
        let is_included = |hash: &_| self.recent_blocks.contains_envelope(hash);
        self.own_stream.close_batches(is_open, is_included, self.now_us);
        self.announce_larger_credit();
    }

    fn has_next_batch(&self) -> bool {
        !self.queue.is_empty() && self.own_stream.get_room() > 0
    }

    fn take_next_batch(&mut self) -> Vec<Arc<HashedEnvelope>> {
        if !self.has_next_batch() || self.now_us < self.next_batch_us {
            return Vec::new();
        }
        let (mut envelopes, mut room) = (Vec::new(), self.own_stream.get_room().min(MAX_BATCH_WEIGHT));
        while room > 0
            && let Some(hashed) = self.queue.pop_envelope()
        {
            room = room.saturating_sub(hashed.get_weight());
            self.open_envelopes.entry(hashed.hash).and_modify(|open| open.queue_key = None);
            envelopes.push(hashed);
        }
        self.next_batch_us = self.now_us + if room > 0 { BATCH_INTERVAL_US } else { 0 };
        envelopes
    }

    /// Queues the receipts of the final blocks, whichever sequencer built them. Returns the blocks that they displace.
    fn answer_final_blocks(&mut self, now_us: u64) -> Vec<Arc<RecentBlock>> {
        let mut old_blocks = Vec::new();
        for recent in mem::take(&mut self.final_blocks) {
            self.own_stream.record_final_block(recent.get_weight());
            (self.finality_us, self.has_unannounced_leader) = (now_us, false);
            self.time_final_block(recent.get_block(), now_us);
            for (envelope_index, hash) in recent.get_hashes().iter().enumerate() {
                self.answer_envelope(hash, || Answer::Receipt { block: recent.clone(), envelope_index });
            }
            old_blocks.extend(self.recent_blocks.drop_old_blocks(recent.get_block()));
        }
        old_blocks
    }

    /// Returns the updates of the own stream, for this sequencer's builder.
    fn append_batches(
        &mut self,
        envelopes: Vec<Arc<HashedEnvelope>>,
    ) -> Vec<(StreamPosition, Option<Batch>)> {
        let mut updates = vec![(self.own_stream.get_position(), None)];
        let (bulk, sparse): (Vec<_>, Vec<_>) = envelopes.into_iter().partition(|hashed| hashed.is_bulk);
        for batch in [sparse, bulk].into_iter().filter(|batch| !batch.is_empty()).map(Arc::new) {
            self.own_stream.append_batch(batch.clone(), self.now_us);
            updates.push((self.own_stream.get_position(), Some(batch)));
        }
        updates
    }

    /// Also returns whether a repair is due.
    fn finish_step(&mut self) -> (IntakeStep, bool) {
        let mut messages = mem::take(&mut self.messages);
        let stall_us = self.find_stall_time_us();
        messages.extend(self.take_unsent_batches(stall_us <= self.now_us));
        let is_repair_due = self.now_us >= self.next_repair_us;
        if is_repair_due {
            self.next_repair_us = self.now_us + REPAIR_INTERVAL_US;
            messages.extend(self.own_stream.list_announcements());
        }
        let batch_us = if self.has_next_batch() { self.next_batch_us } else { u64::MAX };
        let stall_us = if stall_us > self.now_us { stall_us } else { u64::MAX };
        let deadline_us = self.next_repair_us.min(batch_us).min(stall_us);
        (IntakeStep { messages, has_new_weight: false, deadline_us }, is_repair_due)
    }

    /// Returns when the leader counts as stalled, unless a block becomes final. It never does while the window holds
    /// envelopes back, because a second recipient would add to that overload.
    fn find_stall_time_us(&self) -> u64 {
        let oldest = self.own_stream.iter_envelopes().next().filter(|_| self.own_stream.get_room() > 0);
        oldest.map_or(u64::MAX, |(_, append_us)| {
            append_us.max(self.finality_us) + STALL_US + self.own_stream.window.block_interval_us
        })
    }

    fn take_unsent_batches(&mut self, is_stalled: bool) -> Vec<(NodeIndex, StreamMessage)> {
        // The blocks of a stalled or replaced leader may be abandoned.
        let omits_included = !is_stalled && !self.has_unannounced_leader;
        // A leader may be stalled by its own link.
        let successor = self.successor.filter(|_| is_stalled && !self.own_stream.is_leading);
        let mut messages = Vec::new();
        for &peer in self.builders.iter().chain(&successor).filter(|peer| **peer != self.node) {
            let is_included = |hash: &_| omits_included && self.recent_blocks.contains_envelope(hash);
            let updates = self.own_stream.take_unsent_batches(peer, is_included);
            messages.extend(updates.into_iter().map(|update| (peer, update)));
        }
        messages
    }
}

impl Replica {
    /// Only one thread of a sequencer calls it. `now_us` is monotonic.
    pub fn run_intake_step(&self, now_us: u64, pool: Option<&ThreadPool>) -> IntakeStep {
        let committee = self.get_committee();
        let mut intake = self.apply_intake_events();
        let old_blocks = intake.answer_final_blocks(now_us);
        let elapsed_us = now_us.saturating_sub(mem::replace(&mut intake.now_us, now_us));
        intake.timed_block.iter_mut().for_each(|(_, start_us)| *start_us = start_us.or(Some(now_us)));
        let has_queue = !intake.queue.is_empty();
        intake.own_stream.advance_time(elapsed_us, has_queue);
        intake.own_stream.window.block_interval_us =
            u64::from(committee.block_interval_ms.unwrap_or(0)) * 1000;
        intake.own_stream.window.sequencer_count = committee.get_sequencers().count();
        intake.close_batches();
        intake.update_availability();
        let (replies, mut envelopes) = (intake.take_replies(), intake.take_next_batch());
        drop(intake);
        self.trace_hook.report_envelopes(&envelopes, EnvelopeEvent::Dequeued);
        let pool = pool.filter(|_| envelopes.len() >= MIN_POOLED_SIGNATURES);
        run_concurrently(
            pool,
            usize::MAX,
            || replies.into_iter().for_each(|reply| reply.send_frames(&self.trace_hook)),
            || self.refuse_invalid_envelopes(&mut envelopes, pool),
        );
        self.refuse_excess_keys(&mut envelopes);
        self.trace_hook.report_envelopes(&envelopes, EnvelopeEvent::Verified);
        drop(old_blocks);
        let mut intake = self.intake.lock();
        let updates = intake.append_batches(envelopes);
        let (mut step, is_repair_due) = intake.finish_step();
        drop(intake);
        step.messages.extend(self.streams.advance_time(now_us, is_repair_due));
        for (position, batch) in updates {
            step.has_new_weight |=
                self.streams.apply_update(self.node, position, batch.as_ref()).is_reportable;
        }
        step
    }

    /// A final signer keeps its key, so what passes here is no forgery at any other honest node.
    fn refuse_invalid_envelopes(&self, envelopes: &mut Vec<Arc<HashedEnvelope>>, pool: Option<&ThreadPool>) {
        if envelopes.is_empty() {
            return;
        }
        let signers = self.get_final_signers();
        let mut invalid = verify_envelopes(&self.genesis, &signers, envelopes, pool);
        let is_unknown =
            |index: &usize| signers.get_signer(envelopes[*index].envelope.get_signer()).is_none();
        invalid.extend((0..envelopes.len()).filter(is_unknown).map(|index| (index, Refusal::UnknownSigner)));
        invalid.sort_unstable_by_key(|(index, _)| *index);
        for (index, refusal) in invalid.into_iter().rev() {
            self.intake.lock().refuse_envelope(&envelopes.remove(index).hash, refusal);
        }
    }

    /// Returns the latest that could be read without waiting for the executor.
    fn get_final_signers(&self) -> Arc<SignerTable> {
        let head_hash = self.chain.get_head().compute_hash();
        let current =
            self.ledger.try_read().and_then(|ledger| ledger.as_ref()?.get_parent_signers(head_hash).ok());
        let mut signers = self.final_signers.lock();
        *signers = current.unwrap_or_else(|| signers.clone());
        signers.clone()
    }

    /// Handles a message of the sequencer `peer`, on the thread that received it. It calls `report_weight` if the core
    /// must be told `Replica::get_untaken_weight`.
    pub fn handle_stream_message(
        &self,
        peer: NodeIndex,
        message: StreamMessage,
        report_weight: impl FnOnce(),
    ) {
        let (position, batch) = match message {
            StreamMessage::Update { position, batch } => (position, batch),
            StreamMessage::Request { session, numbers } => {
                let mut intake = self.intake.lock();
                let now_us = intake.now_us;
                let updates = intake.own_stream.answer_request(peer, session, numbers, now_us);
                intake.messages.extend(updates.into_iter().map(|update| (peer, update)));
                return intake.request_step();
            }
        };
        let change = self.streams.apply_update(peer, position, batch.as_ref());
        let is_light = (change.previous_weight + 1..=MAX_EARLY_WEIGHT).contains(&change.weight);
        if change.is_reportable {
            report_weight();
        }
        // This only saves the builder time. It still finds each forgery, and ignores that stream.
        if let Some(batch) = batch.filter(|batch| is_light && !batch[0].is_bulk) {
            verify_envelopes(&self.genesis, &self.get_final_signers(), &batch, None);
        }
    }
}
