//! The executor's look at this sequencer's open envelopes: it refuses those that no leader will take, and finds the one
//! to report if the stream is passed over.

use std::mem;
use std::sync::Arc;

use attestlog_consensus::{EnvelopeState, OverdueEnvelope, OverdueSearch};
use attestlog_types::Hash;
use attestlog_types::wire::Refusal;

use super::limits::{MAX_LAG_US, NEW_VIEW_GRACE_US, PRIORITY_DELAY_US, PRIORITY_SHARE_COUNT};
use super::{HashedEnvelope, Intake, RecentBlock, SharedStreams};
use crate::Executor;
use crate::admission::{check_ids, find_unpermitted_groups};

/// Bounds the list while the executor does not run. A search reviews an omitted envelope once it is in the stream.
const MAX_UNREVIEWED_ENVELOPES: usize = 1 << 16;

#[derive(Default)]
pub(super) struct ReviewState {
    unreviewed: Vec<Hash>,
    /// The executor's tip at the last search.
    tip_hash: Option<Hash>,
    tip_weight: usize,
    /// Decaying sums over the last blocks: of this sequencer's envelopes, and of all.
    recent_weights: (usize, usize),
}

impl ReviewState {
    pub fn add_envelope(&mut self, hash: Hash) {
        self.unreviewed.extend((self.unreviewed.len() < MAX_UNREVIEWED_ENVELOPES).then_some(hash));
    }
}

impl Intake {
    fn is_waiting(&self, hash: &Hash) -> bool {
        self.open_envelopes.contains_key(hash) && !self.recent_blocks.contains_envelope(hash)
    }

    /// Returns the envelopes to review, each with whether it still waits in the queue for a full window.
    fn take_unreviewed(&mut self, includes_stream: bool) -> Vec<(Arc<HashedEnvelope>, bool)> {
        let mut hashes = mem::take(&mut self.review.unreviewed);
        if includes_stream {
            hashes.extend(self.own_stream.iter_envelopes().map(|(hashed, _)| hashed.hash));
        }
        let is_window_full = self.own_stream.get_room() == 0;
        let open = hashes.iter().filter_map(|hash| self.open_envelopes.get(hash));
        let waiting = open.filter(|open| !self.recent_blocks.contains_envelope(&open.hashed.hash));
        waiting.map(|open| (open.hashed.clone(), is_window_full && open.queue_key.is_some())).collect()
    }

    fn find_overdue_envelope(
        &mut self,
        search: &OverdueSearch,
        streams: &SharedStreams,
    ) -> Option<OverdueEnvelope> {
        let tip_hash = self.recent_blocks.get_tip().map(|tip| tip.get_block().get_hash());
        let has_new_block = mem::replace(&mut self.review.tip_hash, tip_hash) != tip_hash;
        let (oldest, append_us) = self
            .own_stream
            .iter_envelopes()
            .find(|(hashed, _)| self.open_envelopes.contains_key(&hashed.hash))?;
        let wait_us = search.now_us.saturating_sub(append_us);
        if wait_us >= PRIORITY_DELAY_US + search.block_interval_us {
            streams.prefer_own_stream(search.now_us + 2 * PRIORITY_DELAY_US);
        }
        let is_overdue = |(_, append_us): &(_, u64)| {
            search.view_start_us.max(*append_us) + search.timeout_us + search.block_interval_us
                <= search.now_us
        };
        let omitted =
            self.own_stream.iter_envelopes().take_while(is_overdue).find(|it| self.is_waiting(&it.0.hash));
        let omitted =
            omitted.filter(|_| has_new_block && !self.has_share_of_full_tip(search.sequencer_count));
        let lag_us = self.own_stream.lag.get_lag_us(search.now_us.saturating_sub(self.now_us));
        // Under load a handover itself causes a lag, and a report of that would cause the next handover.
        let is_view_new = search.now_us < search.view_start_us + NEW_VIEW_GRACE_US;
        let max_lag_us = MAX_LAG_US + search.block_interval_us + u64::from(is_view_new) * NEW_VIEW_GRACE_US;
        if omitted.is_none() && lag_us < max_lag_us && wait_us.max(lag_us) < search.starvation_us {
            return None;
        }
        let envelope = omitted.map_or(oldest, |(hashed, _)| hashed).envelope.clone();
        // The builder skipped it for a reason that has passed, such as a wrong clock, and no other leader may follow.
        if self.own_stream.is_leading && self.is_waiting(&oldest.hash) && streams.get_untaken_weight() == 0 {
            streams.request_rewind();
        }
        Some(OverdueEnvelope { envelope, blames_leader: omitted.is_some() })
    }

    /// An honest leader omits envelopes only from a full block, and then gives each stream a share. That can be less
    /// than one envelope, so it is measured over several blocks.
    fn has_share_of_full_tip(&self, sequencer_count: usize) -> bool {
        let (own_weight, total_weight) = self.review.recent_weights;
        self.review.tip_weight >= self.limits.get_min_full_block_weight()
            && PRIORITY_SHARE_COUNT * sequencer_count * own_weight >= total_weight
    }

    pub(super) fn record_tip_weights(&mut self, tip: &RecentBlock) {
        let own_envelopes = tip.get_hashes().iter().filter_map(|hash| self.open_envelopes.get(hash));
        let own_weight: usize = own_envelopes.map(|open| open.hashed.get_weight()).sum();
        let ReviewState { tip_weight, recent_weights: (own_sum, total_sum), .. } = &mut self.review;
        *tip_weight = tip.get_weight();
        (*own_sum, *total_sum) = (*own_sum * 3 / 4 + own_weight, *total_sum * 3 / 4 + *tip_weight);
    }
}

impl Executor {
    /// Reviews the envelopes that have arrived since the last call. Call it when no request waits.
    pub fn review_new_envelopes(&mut self) {
        self.review_envelopes(false);
    }

    pub(crate) fn find_overdue_envelope(&mut self, search: OverdueSearch) -> Option<OverdueEnvelope> {
        self.last_search = Some(search.clone());
        self.review_envelopes(true);
        self.replica.apply_intake_events().find_overdue_envelope(&search, &self.replica.streams)
    }

    fn review_envelopes(&mut self, includes_stream: bool) {
        let Some(search) = &self.last_search else { return };
        // New envelopes can wait for the next call, and the executor should not wait for the lock.
        let intake = if includes_stream {
            Some(self.replica.apply_intake_events())
        } else {
            self.replica.intake.try_lock()
        };
        let Some(envelopes) = intake.map(|mut intake| intake.take_unreviewed(includes_stream)) else {
            return;
        };
        let published_end = self.replica.chain.get_head().get_end_position();
        let ledger_guard = self.replica.ledger.read();
        let Some(ledger) = ledger_guard.as_ref().filter(|_| !envelopes.is_empty()) else { return };
        let final_signers = ledger.get_parent_signers(self.replica.chain.get_head().compute_hash()).ok();
        let mut refusals = Vec::new();
        let get_first_id = |hashed: &HashedEnvelope| hashed.envelope.get_operations()[0].id;
        ledger.prefetch_ids(envelopes.iter().map(|(hashed, _)| get_first_id(hashed)));
        let sealed_end = ledger.get_tip().get_end_position();
        for (hashed, is_backlogged) in envelopes {
            // It is probably in a block that is under way, which `check_ids` would confirm by looking up every id.
            if ledger.find_id(get_first_id(&hashed)).is_some_and(|position| position >= sealed_end) {
                continue;
            }
            let signer =
                final_signers.as_ref().and_then(|signers| signers.get_signer(hashed.envelope.get_signer()));
            let refusal = match check_ids(ledger, published_end, &hashed.envelope, &search.timestamps_us) {
                EnvelopeState::Inadmissible => Some(Refusal::AlreadyLogged),
                EnvelopeState::Unfinalized => None,
                _ if signer.is_some_and(|signer| signer.revoked) => Some(Refusal::RevokedSigner),
                _ if search.quarantined_envelopes.contains(&hashed.hash) => Some(Refusal::Quarantined),
                _ if let Some(is_affected) = find_unpermitted_groups(ledger, &hashed.envelope) => {
                    Some(Refusal::MissingPermission { is_affected })
                }
                // Without a backlog a block has room for duplicates, and returning them would only add latency.
                _ if is_backlogged => {
                    (self.duplicate_filter.find_duplicates(&hashed, |id| ledger.find_id(id).is_some()))
                        .map(|is_logged| Refusal::PartlyLogged { is_logged })
                }
                _ => None,
            };
            refusals.extend(refusal.map(|refusal| (hashed.hash, refusal)));
        }
        drop(ledger_guard);
        if refusals.is_empty() {
            return;
        }
        // An envelope of a block that was still queued as an event counts as logged above, and must get its receipt.
        let mut intake = self.replica.apply_intake_events();
        for (hash, refusal) in refusals {
            // Once in the stream, it would enter a block beside its replacement.
            let is_queued = intake.open_envelopes.get(&hash).is_some_and(|open| open.queue_key.is_some());
            if intake.is_waiting(&hash) && (is_queued || !matches!(refusal, Refusal::PartlyLogged { .. })) {
                intake.refuse_envelope(&hash, refusal);
            }
        }
    }
}
