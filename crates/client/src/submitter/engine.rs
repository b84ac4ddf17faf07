//! The submitter's task: batches operations, sends envelopes and checks receipts.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use attestlog_network::FrameSender;
use attestlog_types::wire::{ClientRequest, Refusal, encode_frame};
use attestlog_types::{
    BlockReceipt, Entry, Envelope, MAX_ENVELOPE_OPERATIONS, Operation, RangeReceipt, SignerIndex, SigningKey,
};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::connection::{Event, ReceiptClaim, SequencerConnection};
use super::partition::partition_envelope;
use super::recovery::{Lookup, Recovery, Timing, classify_timing};
use super::router::{Release, RequestId, Router};
use super::signers::SignerCache;
use super::submission::{Content, Part, Submission, SubmissionTable, push_part};
use super::{SubmitterConfig, SubmitterStatistics};
use crate::{NodeError, Outcome, PendingCause, Reader, Receipt, get_unix_time_us};

/// The most submissions or events handled between two sends.
const INPUT_BATCH_SIZE: usize = 256;
const IDLE_WAKEUP_INTERVAL: Duration = Duration::from_secs(3600);
/// Every node verifies every envelope's signature, so a slow cluster gets fewer and larger envelopes: a batch
/// waits for this fraction of the last receipt's latency. See `journal/local-cluster.md`.
const LATENCY_PER_LINGER: u32 = 8;
/// The limit on that wait, in multiples of `SubmitterConfig::linger`.
const MAX_LINGER_FACTOR: u32 = 8;

/// A replacement discards any receipt of the envelope that it replaces, so a lying sequencer must get few.
const MAX_REPLACEMENT_COUNT: RequestId = 4;
/// Envelopes are sent in the order of their request ids. The gaps let an envelope's replacement keep its rank.
const REQUEST_ID_STEP: RequestId = MAX_REPLACEMENT_COUNT + 1;

/// The operations of the next envelope.
struct Batch {
    operations: Vec<Operation>,
    parts: Vec<Part>,
    seal_time: Instant,
}

struct RoutedEnvelope {
    envelope: Envelope,
    /// In the order of the envelope's operations.
    parts: Vec<Part>,
    /// Removed from the envelopes that this one replaces. Their ids may lie in blocks that are not final yet,
    /// so they are looked up after this envelope's receipt.
    logged_parts: Vec<Part>,
    /// Zero if it was signed elsewhere.
    remaining_replacement_count: RequestId,
    route_time: Instant,
    was_sent: bool,
    is_being_looked_up: bool,
}

impl RoutedEnvelope {
    fn new(envelope: Envelope, parts: Vec<Part>, remaining_replacement_count: RequestId) -> Self {
        let (logged_parts, route_time) = (Vec::new(), Instant::now());
        Self {
            envelope,
            parts,
            logged_parts,
            remaining_replacement_count,
            route_time,
            was_sent: false,
            is_being_looked_up: false,
        }
    }
}

pub(super) struct Engine {
    reader: Reader,
    signer: SignerIndex,
    key: SigningKey,
    config: SubmitterConfig,
    submissions: SubmissionTable,
    batch: Option<Batch>,
    last_seal_time: Option<Instant>,
    linger: Duration,
    envelopes: BTreeMap<RequestId, RoutedEnvelope>,
    next_request_id: RequestId,
    router: Router,
    /// By sequencer index, while connected.
    senders: Vec<Option<FrameSender>>,
    recovery: Recovery,
    statistics: Arc<Mutex<SubmitterStatistics>>,
    is_accepting: watch::Sender<bool>,
}

impl Engine {
    pub fn new(
        reader: Reader,
        signers: Arc<SignerCache>,
        signer: SignerIndex,
        key: SigningKey,
        config: SubmitterConfig,
    ) -> Self {
        let sequencer_count = reader.get_genesis().get_sequencers().len();
        Self {
            recovery: Recovery::new(reader.clone(), signers),
            reader,
            signer,
            key,
            config,
            submissions: SubmissionTable::default(),
            batch: None,
            last_seal_time: None,
            linger: config.linger,
            envelopes: BTreeMap::new(),
            next_request_id: 0,
            router: Router::new(sequencer_count),
            senders: vec![None; sequencer_count],
            statistics: Arc::default(),
            is_accepting: watch::Sender::new(false),
        }
    }

    pub fn subscribe_to_state(&self) -> (Arc<Mutex<SubmitterStatistics>>, watch::Receiver<bool>) {
        (self.statistics.clone(), self.is_accepting.subscribe())
    }

    /// Runs until `submissions` is closed.
    pub async fn run(mut self, mut submissions: mpsc::UnboundedReceiver<Submission>) {
        let (event_sender, mut events) = mpsc::channel(INPUT_BATCH_SIZE);
        let mut connections = JoinSet::new();
        for (index, node) in self.reader.get_genesis().get_sequencers().enumerate() {
            let cluster = self.reader.get_cluster().clone();
            connections
                .spawn(SequencerConnection { cluster, node, index, events: event_sender.clone() }.run());
        }
        let (mut new_submissions, mut new_events) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            tokio::select! {
                count = submissions.recv_many(&mut new_submissions, INPUT_BATCH_SIZE) => {
                    if count == 0 {
                        return self.senders.iter().flatten().for_each(FrameSender::close);
                    }
                    for submission in new_submissions.drain(..) {
                        let part = self.submissions.insert(submission);
                        self.admit_part(part);
                    }
                }
                _ = events.recv_many(&mut new_events, INPUT_BATCH_SIZE) => {
                    new_events.drain(..).for_each(|(index, event)| self.handle_event(index, event));
                }
                Some(batch) = self.recovery.wait_for_batch() => {
                    for request_id in self.recovery.apply_batch(batch, &mut self.submissions) {
                        self.remove_envelope(request_id, None);
                    }
                }
                () = &mut timer => {}
            }
            let deadline = self.run_due_work(Instant::now());
            // A timer that fires too early costs less than resetting it for every receipt.
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
        }
    }

    /// Returns when it must run again.
    fn run_due_work(&mut self, now: Instant) -> Instant {
        if self.submissions.remove_timed_out(now) {
            self.remove_abandoned_envelopes();
        }
        while let Some(part) = self.recovery.pop_due_resend(now) {
            self.admit_part(part);
        }
        if self.batch.as_ref().is_some_and(|batch| batch.seal_time <= Instant::now()) {
            self.seal_batch();
        }
        self.send_envelopes(now);
        let lookup_count = self.recovery.start_lookups(&self.submissions);
        self.statistics.lock().lookup_count += lookup_count as u64;
        let deadlines = [
            self.batch.as_ref().map(|batch| batch.seal_time),
            self.submissions.get_next_deadline(),
            self.router.get_next_deadline(),
            self.recovery.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().min().unwrap_or(now + IDLE_WAKEUP_INTERVAL)
    }

    /// Sends the groups of `part` that can enter a block now, and hands the others to the slow path.
    fn admit_part(&mut self, part: Part) {
        let Some(submission) = self.submissions.get_unresolved(&part) else { return };
        let content = submission.content.clone();
        let now_us = get_unix_time_us();
        for range in content.split_units(part.range.clone()) {
            let operations = &content.get_operations()[range.clone()];
            let unit = Part { range, ..part };
            match (classify_timing(self.reader.get_genesis(), now_us, operations.iter()), &content) {
                (Timing::Current, Content::Unsigned(_)) => self.add_to_batch(unit, operations),
                (Timing::Current, Content::Signed(envelope)) => {
                    self.route_new_envelope(RoutedEnvelope::new(envelope.clone(), vec![unit], 0))
                }
                (Timing::Past, _) => {
                    self.submissions
                        .set_cause(std::slice::from_ref(&unit), &PendingCause::LookupInconclusive);
                    self.recovery.queue_lookup(Lookup::from_part(unit));
                }
                (Timing::Future(delay), _) => {
                    self.recovery.hold_future_part(unit, delay, &mut self.submissions)
                }
            }
        }
    }

    fn add_to_batch(&mut self, group: Part, operations: &[Operation]) {
        let limit = self.config.max_envelope_operations.min(MAX_ENVELOPE_OPERATIONS);
        if self.batch.as_ref().is_some_and(|batch| batch.operations.len() + operations.len() > limit) {
            self.seal_batch();
        }
        let batch = self.batch.get_or_insert_with(|| {
            let (now, linger) = (Instant::now(), self.linger);
            let is_idle = self.last_seal_time.is_none_or(|time| now >= time + linger);
            Batch {
                operations: Vec::new(),
                parts: Vec::new(),
                seal_time: if is_idle { now } else { now + linger },
            }
        });
        batch.operations.extend_from_slice(operations);
        push_part(&mut batch.parts, group);
        if batch.operations.len() >= limit {
            self.seal_batch();
        }
    }

    fn seal_batch(&mut self) {
        let Some(Batch { operations, parts, .. }) = self.batch.take() else { return };
        let envelope = self.sign_envelope(operations);
        self.last_seal_time = Some(Instant::now());
        self.route_new_envelope(RoutedEnvelope::new(envelope, parts, MAX_REPLACEMENT_COUNT));
    }

    fn sign_envelope(&self, operations: Vec<Operation>) -> Envelope {
        Envelope::sign(self.reader.get_genesis(), self.signer, &self.key, operations)
            .expect("a batch holds whole groups of checked operations, within the envelope limit")
    }

    fn route_new_envelope(&mut self, routed: RoutedEnvelope) {
        let mut statistics = self.statistics.lock();
        statistics.envelope_count += 1;
        statistics.operation_count += routed.envelope.get_operations().len() as u64;
        drop(statistics);
        self.route_envelope(self.next_request_id, routed);
        self.next_request_id += REQUEST_ID_STEP;
    }

    fn route_envelope(&mut self, request_id: RequestId, routed: RoutedEnvelope) {
        self.router.add_envelope(request_id, routed.envelope.get_operations().len(), routed.route_time);
        self.envelopes.insert(request_id, routed);
    }

    /// Replaces an envelope with one that omits the groups that `is_logged` flags. The flags are only a hint:
    /// a group that the lookup does not find is sent again. Returns false if the envelope must stay as it is.
    fn replace_envelope(&mut self, request_id: RequestId, is_logged: &[bool]) -> bool {
        let Some(routed) =
            self.envelopes.get_mut(&request_id).filter(|routed| routed.remaining_replacement_count > 0)
        else {
            return false;
        };
        let Some(mut partition) =
            partition_envelope(routed.envelope.get_operations(), &routed.parts, is_logged)
        else {
            return false;
        };
        let mut logged_parts = mem::take(&mut routed.logged_parts);
        logged_parts.append(&mut partition.logged_parts);
        let remaining_count = routed.remaining_replacement_count - 1;
        self.remove_envelope(request_id, None);
        let replacement = RoutedEnvelope::new(
            self.sign_envelope(partition.new_operations),
            partition.new_parts,
            remaining_count,
        );
        self.route_envelope(request_id + 1, RoutedEnvelope { logged_parts, was_sent: true, ..replacement });
        true
    }

    fn send_envelopes(&mut self, now: Instant) {
        self.router.send_envelopes(now, |index, request_id| {
            let (Some(sender), Some(routed)) = (&self.senders[index], self.envelopes.get_mut(&request_id))
            else {
                return false;
            };
            let request = ClientRequest::Submit { request_id, envelope: routed.envelope.clone() };
            if sender.send(encode_frame(&request)).is_err() {
                return false;
            }
            if mem::replace(&mut routed.was_sent, true) {
                self.statistics.lock().resent_count += routed.envelope.get_operations().len() as u64;
            } else {
                self.submissions.set_cause(&routed.parts, &PendingCause::NoReceipt);
            }
            true
        });
    }

    fn remove_envelope(
        &mut self,
        request_id: RequestId,
        receipt_sender: Option<usize>,
    ) -> Option<RoutedEnvelope> {
        self.router.remove_envelope(request_id, receipt_sender);
        let mut routed = self.envelopes.remove(&request_id)?;
        self.recovery.queue_lookup(Lookup::from_parts(mem::take(&mut routed.logged_parts)));
        Some(routed)
    }

    /// Stops sending the oldest envelopes once nobody waits for them.
    fn remove_abandoned_envelopes(&mut self) {
        while let Some((&request_id, routed)) = self.envelopes.first_key_value()
            && self.submissions.are_resolved(&routed.parts)
        {
            self.remove_envelope(request_id, None);
        }
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        self.router.forwarders.record_activity(index);
        match event {
            Event::Receipt(claim) => return self.handle_receipt(index, claim),
            Event::Refused(request_id, refusal) => return self.handle_refusal(index, request_id, refusal),
            Event::Connected(sender) => self.senders[index] = Some(sender),
            Event::Accepting(is_accepting) => {
                self.router.handle_accepting(index, is_accepting, Instant::now())
            }
            Event::Forwarding(offers_forwarding) => {
                self.router.forwarders.set_offer(index, offers_forwarding)
            }
            Event::Disconnected(error) => self.handle_disconnect(index, error),
        }
        let is_accepting = self.router.has_accepting_sequencer();
        self.statistics.lock().has_accepting_sequencer = is_accepting;
        self.is_accepting.send_replace(is_accepting);
    }

    fn handle_disconnect(&mut self, index: usize, error: NodeError) {
        let genesis = self.reader.get_genesis();
        let name = &genesis.nodes[usize::from(genesis.get_sequencers().start) + index].name;
        if matches!(error, NodeError::InvalidReply(_)) {
            tracing::warn!("disconnecting from {name}: {error}");
        }
        self.statistics.lock().last_connection_error = Some(format!("{name}: {error}"));
        if let Some(sender) = self.senders[index].take() {
            sender.close();
        }
        self.router.handle_disconnect(index);
    }

    /// No refusal ends an envelope: the sequencer may lie, and another may hold a copy.
    fn handle_refusal(&mut self, index: usize, request_id: RequestId, refusal: Refusal) {
        let release = match &refusal {
            Refusal::PartlyLogged { is_logged }
                if self.router.is_held(index, request_id) && self.replace_envelope(request_id, is_logged) =>
            {
                return self.statistics.lock().refused_count += is_logged.len() as u64;
            }
            // The sequencer includes an envelope that it gets for the second time.
            Refusal::NotSequencer | Refusal::PartlyLogged { .. } => Release::NotSequencer,
            Refusal::Overloaded { .. } => Release::Overloaded,
            _ => Release::Declined,
        };
        let was_held = self.router.handle_release(index, request_id, release, Instant::now());
        let Some(routed) = self.envelopes.get_mut(&request_id).filter(|_| was_held) else { return };
        self.statistics.lock().refused_count += routed.envelope.get_operations().len() as u64;
        let suspected_signer = (refusal == Refusal::RevokedSigner).then(|| routed.envelope.get_signer());
        if release != Release::NotSequencer {
            self.submissions.set_cause(&routed.parts, &PendingCause::Refused(refusal));
        }
        // Whatever the reason, its ids may have earlier outcomes, and will expire otherwise.
        if release == Release::Declined && !mem::replace(&mut routed.is_being_looked_up, true) {
            self.recovery.queue_lookup(Lookup::from_parts(mem::take(&mut routed.logged_parts)));
            self.recovery.queue_lookup(Lookup {
                parts: routed.parts.clone(),
                request_id: Some(request_id),
                suspected_signer,
            });
        }
    }

    fn handle_receipt(&mut self, index: usize, claim: ReceiptClaim) {
        let request_id = claim.request_id;
        let Some(routed) = self.envelopes.get(&request_id) else { return };
        let receipt = match verify_receipt(&routed.envelope, claim) {
            Ok(receipt) => Arc::new(receipt.into()),
            Err(error) => return self.handle_disconnect(index, error),
        };
        self.router.forwarders.record_receipt(index, routed.route_time.elapsed());
        self.linger = (routed.route_time.elapsed() / LATENCY_PER_LINGER)
            .clamp(self.config.linger, self.config.linger.saturating_mul(MAX_LINGER_FACTOR));
        let mut first_entry_index = 0;
        for part in self.remove_envelope(request_id, Some(index)).into_iter().flat_map(|routed| routed.parts)
        {
            self.resolve_part(&part, &receipt, first_entry_index);
            first_entry_index += part.range.len();
        }
    }

    /// Reports the outcomes in `block_receipt`. Groups with a `duplicate` or `out_of_window` entry are looked up.
    fn resolve_part(&mut self, part: &Part, block_receipt: &Arc<BlockReceipt>, first_entry_index: usize) {
        self.submissions.update(part.submission_id, |submission| {
            for (index, entry_index) in part.range.clone().zip(first_entry_index..) {
                let entry = &block_receipt.entries[entry_index];
                if entry.result.is_outcome() {
                    let receipt = Receipt::new(block_receipt.clone(), entry_index);
                    submission.resolve_operation(index, Outcome::from_receipt(&entry.operation, receipt));
                }
            }
            if submission.has_unresolved(part.range.clone()) {
                submission.cause = PendingCause::LookupInconclusive;
                let units = submission.content.split_units(part.range.clone());
                for range in units.filter(|range| submission.has_unresolved(range.clone())) {
                    self.recovery.queue_lookup(Lookup::from_part(Part { range, ..*part }));
                }
            }
        });
    }
}

/// Builds the entries from the envelope that was sent, so a valid proof covers every field of it.
fn verify_receipt(envelope: &Envelope, claim: ReceiptClaim) -> Result<RangeReceipt, NodeError> {
    let ReceiptClaim { finality, first_index, results, proof, .. } = claim;
    let (operations, signer) = (envelope.get_operations(), envelope.get_signer());
    if results.len() != operations.len() {
        let message = format!("a receipt has {} results for {} operations", results.len(), operations.len());
        return Err(NodeError::InvalidReply(message));
    }
    let entries = operations
        .iter()
        .zip(results)
        .map(|(&operation, result)| Entry { operation, signer, result })
        .collect();
    let range = RangeReceipt { finality: Arc::unwrap_or_clone(finality), first_index, entries, proof };
    range.check_inclusion()?;
    Ok(range)
}
