//! What the engine does with the messages of a sequencer.

use std::mem;
use std::sync::Arc;

use attestlog_types::BlockReceipt;
use attestlog_types::wire::{Availability, MIN_RETURNED_OPERATIONS, Refusal};

use super::{Engine, RoutedEnvelope};
use crate::submitter::event::{Event, ReceiptClaim};
use crate::submitter::partition::partition_envelope;
use crate::submitter::recovery::Lookup;
use crate::submitter::router::{MAX_DELAY, RequestId};
use crate::submitter::submission::Part;
use crate::{ClientTrace, NodeError, Outcome, PendingCause, Receipt};

impl Engine {
    /// After an error the caller closes the connection, and calls `handle_disconnect`.
    pub fn handle_event(&mut self, index: usize, event: Event) -> Result<(), NodeError> {
        match event {
            Event::Receipt(claim) => self.handle_receipt(index, claim)?,
            Event::Refused(request_id, refusal) => self.handle_refusal(index, request_id, refusal),
            Event::Credit(credit) => self.router.get_link(index).credit = credit,
            Event::RoundTrip(round_trip) => {
                self.router.get_link(index).record_round_trip(round_trip);
                self.linger.set_longest_round_trip(self.router.get_longest_round_trip());
            }
            Event::Availability(availability) => {
                self.router.handle_availability(index, availability, self.now.instant);
                self.record_accepting(index, availability != Availability::Unavailable);
            }
        }
        Ok(())
    }

    pub fn handle_disconnect(&mut self, index: usize, error: &NodeError) {
        let name = &self.sequencers[index].1;
        if matches!(error, NodeError::InvalidReply(_)) {
            tracing::warn!("disconnecting from {name}: {error}");
        }
        self.router.handle_disconnect(index, self.now.instant);
        self.statistics.lock().last_connection_error = Some(format!("{name}: {error}"));
        self.record_accepting(index, false);
    }

    pub(super) fn record_unanswered_times(&mut self) {
        let times = &mut self.statistics.lock().unanswered_times;
        for (index, &(node, _)) in self.sequencers.iter().enumerate() {
            match self.router.get_link(index).find_unanswered_times() {
                Some(found) => times.insert(node, found),
                None => times.remove(&node),
            };
        }
    }

    fn record_accepting(&self, index: usize, is_accepting: bool) {
        let (mut statistics, (node, _)) = (self.statistics.lock(), &self.sequencers[index]);
        statistics.has_accepting_sequencer = self.has_accepting_sequencer();
        statistics.accepting_sequencers.remove(node);
        statistics.accepting_sequencers.extend(is_accepting.then_some(node));
    }

    /// No single refusal ends an envelope: the sequencer may lie, and another may hold a copy.
    fn handle_refusal(&mut self, index: usize, request_id: RequestId, refusal: Refusal) {
        let was_held = self.router.get_link(index).record_answer(request_id, self.now.instant);
        let Some(routed) = self.envelopes.get(&request_id).filter(|_| was_held) else { return };
        self.submitters.get(routed.submitter).shared.statistics.lock().refused_count +=
            routed.envelope.get_operations().len() as u64;
        if let Refusal::PartlyLogged { is_logged } = &refusal {
            // The sequencer takes an envelope that it gets for the second time.
            if !self.replace_envelope(request_id, is_logged) {
                self.router.handle_returned_envelope(index, request_id, self.now.instant);
            }
            return;
        }
        if let Refusal::KeyCapacityFull { is_affected } = &refusal
            && routed.envelope.get_operations().iter().any(|operation| operation.idempotency_key.is_some())
        {
            return self.handle_full_key_capacity(index, request_id, is_affected);
        }
        if let Refusal::MissingPermission { is_affected } = &refusal
            && self.split_envelope(request_id, is_affected)
        {
            return;
        }
        self.router.handle_refusal(index, request_id, self.now.instant);
        let routed = self.envelopes.get_mut(&request_id).expect("the envelope is still routed");
        if refusal == Refusal::RevokedSigner {
            routed.suspected_signer = Some(routed.envelope.get_signer());
        }
        self.submissions.set_cause(&routed.parts, &PendingCause::Refused(refusal));
        // Whatever the reason, its ids may have earlier outcomes, and will expire otherwise.
        if !mem::replace(&mut routed.is_being_looked_up, true) {
            self.recovery.queue_lookup(Lookup::from_parts(mem::take(&mut routed.logged_parts)));
            let parts = routed.parts.clone();
            self.recovery.queue_lookup(Lookup {
                request_id: Some(request_id),
                suspected_signer: routed.suspected_signer,
                ..Lookup::from_parts(parts)
            });
        }
    }

    /// Reports new keys as pending once every sequencer has refused them, so that they hold no capacity until their
    /// deadline. The connected ones would not do: a liar can be the first to connect.
    fn handle_full_key_capacity(&mut self, index: usize, request_id: RequestId, is_affected: &[bool]) {
        if is_affected.contains(&false) {
            if !self.split_envelope(request_id, is_affected) {
                self.router.handle_returned_envelope(index, request_id, self.now.instant);
            }
            return;
        }
        let routed = self.envelopes.get_mut(&request_id).expect("the envelope is still routed");
        routed.full_sequencers.push(index);
        self.submissions.set_cause(&routed.parts, &PendingCause::KeyCapacityExceeded);
        if !self.member_indexes.iter().all(|other| routed.full_sequencers.contains(other)) {
            self.router.handle_refusal(index, request_id, self.now.instant);
            return self.router.handle_inconclusive_lookup(request_id, self.now.instant);
        }
        for part in self.remove_envelope(request_id).into_iter().flat_map(|routed| routed.parts) {
            self.submissions.update(part.submission_id, |submission| {
                let outcome = Outcome::Pending(PendingCause::KeyCapacityExceeded);
                part.range.for_each(|index| submission.resolve_operation(index, outcome.clone()));
            });
        }
    }

    /// Replaces an envelope with one that omits the groups that `is_logged` flags. The flags are only a hint:
    /// a group that the lookup does not find is sent again. Returns false if the envelope must stay as it is.
    fn replace_envelope(&mut self, request_id: RequestId, is_logged: &[bool]) -> bool {
        let Some(routed) = self.envelopes.get_mut(&request_id).filter(|routed| {
            routed.remaining_replacement_count > 0
                && routed.envelope.get_operations().len() >= MIN_RETURNED_OPERATIONS
        }) else {
            return false;
        };
        let Some(mut partition) =
            partition_envelope(routed.envelope.get_operations(), &routed.parts, is_logged)
        else {
            return false;
        };
        let mut logged_parts = mem::take(&mut routed.logged_parts);
        logged_parts.append(&mut partition.logged_parts);
        let (remaining_count, route_time) = (routed.remaining_replacement_count - 1, routed.route_time);
        let id = routed.submitter;
        self.remove_envelope(request_id);
        let replacement = RoutedEnvelope::new(
            id,
            self.sign_envelope(id, partition.new_operations),
            partition.new_parts,
            remaining_count,
            route_time,
        );
        self.route_envelope(request_id + 1, RoutedEnvelope { logged_parts, was_sent: true, ..replacement });
        true
    }

    /// Replaces an envelope with one of the groups that `is_affected` flags and one of the others, so that these do not
    /// wait for a permission or for capacity. Returns false if the envelope must stay as it is.
    fn split_envelope(&mut self, request_id: RequestId, is_affected: &[bool]) -> bool {
        let Some(routed) =
            self.envelopes.get(&request_id).filter(|it| it.relay_origin.is_none() && !it.was_split)
        else {
            return false;
        };
        let omit_groups =
            |flags: &[bool]| partition_envelope(routed.envelope.get_operations(), &routed.parts, flags);
        let is_unaffected = Vec::from_iter(is_affected.iter().map(|flag| !flag));
        let Some(partitions) = omit_groups(is_affected).zip(omit_groups(&is_unaffected)) else {
            return false;
        };
        let (id, route_time) = (routed.submitter, routed.route_time);
        self.remove_envelope(request_id);
        for (offset, partition) in [(1, partitions.0), (2, partitions.1)] {
            let envelope = self.sign_envelope(id, partition.new_operations);
            let routed = RoutedEnvelope::new(id, envelope, partition.new_parts, 0, route_time);
            self.route_envelope(
                request_id + offset,
                RoutedEnvelope { was_sent: true, was_split: true, ..routed },
            );
        }
        true
    }

    fn handle_receipt(&mut self, index: usize, claim: ReceiptClaim) -> Result<(), NodeError> {
        let request_id = claim.request_id;
        self.router.get_link(index).record_answer(request_id, self.now.instant);
        let Some(routed) = self.envelopes.get(&request_id) else { return Ok(()) };
        let reply_trace = claim.trace;
        let receipt: Arc<BlockReceipt> = Arc::new(claim.verify(&routed.envelope)?.into());
        let trace = routed
            .trace
            .as_ref()
            .zip(reply_trace)
            .map(|(send, reply)| send.finish(reply, &receipt.finality.header));
        self.router.handle_receipt(index, request_id, self.now.instant);
        self.submitters.get(routed.submitter).shared.statistics.lock().receipt_count +=
            u64::from(self.now.instant - routed.route_time <= MAX_DELAY);
        self.linger.record_receipt(self.now.instant - routed.route_time, self.now.instant);
        let mut first_entry_index = 0;
        for part in self.remove_envelope(request_id).into_iter().flat_map(|routed| routed.parts) {
            self.resolve_part(&part, &receipt, first_entry_index, &trace);
            first_entry_index += part.range.len();
        }
        Ok(())
    }

    /// Reports the outcomes in `block_receipt`. Groups with a `duplicate` or `out_of_window` entry are looked up.
    fn resolve_part(
        &mut self,
        part: &Part,
        block_receipt: &Arc<BlockReceipt>,
        first_entry_index: usize,
        trace: &Option<Arc<ClientTrace>>,
    ) {
        self.submissions.update(part.submission_id, |submission| {
            for (index, entry_index) in part.range.clone().zip(first_entry_index..) {
                let entry = &block_receipt.entries[entry_index];
                if entry.result.is_outcome() {
                    let receipt = Receipt::new(block_receipt.clone(), entry_index).with_trace(trace.clone());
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
