//! The slow path, for operations that a receipt did not settle: repeated, old and future ids.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::{Genesis, Operation, SignerIndex, TransferId};
use tokio::time::Instant;

use super::engine::Now;
use super::engine::submitters::SubmitterId;
use super::router::RequestId;
use super::submission::{Content, Part, SubmissionTable};
use crate::outcome::LookupLimits;
use crate::{LookupResult, Outcome, PendingCause};

/// In each `LaneKey`.
const MAX_CONCURRENT_LOOKUPS: usize = 4;
/// The ids of a batch share certificates and proofs, so a backlog of lookups gets cheaper as it grows.
const MAX_BATCH_IDS: usize = 8192;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Whether a group can enter a block, judged by the local clock. That clock only schedules work: it
/// never decides an outcome.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Timing {
    /// Holds the time until the window ends.
    Current(Duration),
    /// Every id is older than the window.
    Past,
    /// Some id is valid only after this delay. Sent earlier, it would make the rest of its group fail.
    Future(Duration),
}

pub(super) fn classify_timing<'a>(
    genesis: &Genesis,
    now_us: u64,
    operations: impl Iterator<Item = &'a Operation>,
) -> Timing {
    // Ids are ordered by their time first.
    let Some(newest_id) = operations.map(|operation| operation.id).max() else { return Timing::Past };
    let window_us = genesis.get_id_window_us(&newest_id);
    // Leaves room for a sequencer whose clock is behind, but never delays an id of the current time.
    let margin_us =
        u64::from(genesis.get_first_committee().max_clock_skew_ms.min(genesis.id_window_before_ms)) * 1000;
    match (window_us.start() + margin_us).checked_sub(now_us) {
        Some(delay_us) if delay_us > 0 => Timing::Future(Duration::from_micros(delay_us)),
        _ if now_us > *window_us.end() => Timing::Past,
        _ => Timing::Current(Duration::from_micros(window_us.end() - now_us)),
    }
}

/// A lying sequencer can stamp a block just after its parent, as far back as the id's window reaches. For an id older
/// than `max_clock_skew`, only a recent final header keeps that date near the call at `now_us`. Returns the timestamp
/// that this header needs, or 0 if the ids suffice.
pub(super) fn find_min_final_timestamp_us(genesis: &Genesis, now_us: u64, content: &Content) -> u64 {
    let (window_us, skew_us) = (
        u64::from(genesis.id_window_before_ms) * 1000,
        u64::from(genesis.get_first_committee().max_clock_skew_ms) * 1000,
    );
    let operations = content.get_operations();
    // An id past its window can enter a backdated block too, but is sent only in a signed envelope with a later one.
    let is_sent_whole = matches!(content, Content::Signed(..))
        && classify_timing(genesis, now_us, operations.iter()) != Timing::Past;
    let min_time_ms = if is_sent_whole { 0 } else { *genesis.get_admitted_id_times(now_us).start() };
    let old_id_times_ms = min_time_ms..now_us.saturating_sub(skew_us) / 1000;
    let has_old_id = operations.iter().any(|operation| old_id_times_ms.contains(&operation.id.get_time_ms()));
    if has_old_id { now_us.saturating_sub(window_us.max(skew_us)) } else { 0 }
}

/// Parts whose outcomes are to be looked up.
pub(super) struct Lookup {
    pub parts: Vec<Part>,
    /// The envelope of `parts`, if it is still routed and therefore needs no resending here.
    pub request_id: Option<RequestId>,
    /// The signer of that envelope, if a sequencer claims that it is revoked.
    pub suspected_signer: Option<SignerIndex>,
    /// Whether a quorum's replies have left an old id of it undecided, so that it must wait for every node.
    pub is_slow: bool,
    /// Whether `parts` wait for a more recent final header.
    pub needs_head: bool,
}

impl Lookup {
    pub fn from_part(part: Part) -> Self {
        Self::from_parts(vec![part])
    }

    pub fn from_parts(parts: Vec<Part>) -> Self {
        Self { parts, request_id: None, suspected_signer: None, is_slow: false, needs_head: false }
    }
}

/// The operation that an id was looked up for.
struct Origin {
    submission_id: u64,
    index: usize,
    suspected_signer: Option<SignerIndex>,
}

enum Step {
    LookUp(Lookup),
    Resend(Part),
}

/// Lookups share requests only within a lane, so that none waits for another submitter or origin, or for a slow one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct LaneKey {
    /// The submitter and the origin. `None` for lookups that have nothing unresolved.
    source: Option<(SubmitterId, u64)>,
    is_slow: bool,
}

#[derive(Default)]
struct Lane {
    queued: VecDeque<Lookup>,
    running_count: usize,
}

/// Ids for one call of `Reader::lookup_ids`.
pub struct LookupRequest {
    pub ids: Vec<TransferId>,
    /// One for each id.
    origins: Vec<Origin>,
    lookups: Vec<Lookup>,
    lane: LaneKey,
}

impl LookupRequest {
    pub(super) fn get_submitter(&self) -> Option<SubmitterId> {
        self.lane.source.map(|(submitter, _)| submitter)
    }

    pub(super) fn get_limits(&self) -> LookupLimits {
        LookupLimits { deadline: None, ends_at_quorum: !self.lane.is_slow }
    }

    pub(super) fn list_routed_envelopes(&self) -> Vec<RequestId> {
        self.lookups.iter().filter_map(|lookup| lookup.request_id).collect()
    }

    /// Adds the claims of refusals that came after an envelope's first. They count from the next request on.
    pub(super) fn update_suspected_signers(
        &mut self,
        find_signer: impl Fn(RequestId) -> Option<SignerIndex>,
    ) {
        for lookup in &mut self.lookups {
            lookup.suspected_signer = lookup.suspected_signer.or_else(|| find_signer(lookup.request_id?));
        }
    }

    /// Whether the caller must also read the latest final header, for `Now::final_timestamp_us`.
    pub fn needs_head(&self) -> bool {
        self.lookups.iter().any(|lookup| lookup.needs_head)
    }

    /// Returns the signers that a sequencer claims to be revoked.
    pub fn list_suspected_signers(&self) -> BTreeSet<SignerIndex> {
        self.lookups.iter().filter_map(|lookup| lookup.suspected_signer).collect()
    }
}

pub struct LookupReport {
    pub request: LookupRequest,
    /// One for each id, or none if the lookup failed.
    pub results: Vec<LookupResult>,
    /// The suspected signers that were revoked at or below the height of `results`.
    pub revoked_signers: BTreeSet<SignerIndex>,
}

pub(super) struct Recovery {
    genesis: Arc<Genesis>,
    /// Lookups that have no lane yet.
    queued: VecDeque<Lookup>,
    /// Those with a queued or running lookup.
    lanes: BTreeMap<LaneKey, Lane>,
    /// The second part of the key makes it unique.
    timers: BTreeMap<(Instant, u64), Step>,
    timer_count: u64,
}

impl Recovery {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            genesis,
            queued: VecDeque::new(),
            lanes: BTreeMap::new(),
            timers: BTreeMap::new(),
            timer_count: 0,
        }
    }

    pub fn queue_lookup(&mut self, lookup: Lookup) {
        if !lookup.parts.is_empty() {
            self.queued.push_back(lookup);
        }
    }

    /// Holds `part` until `resend_time`. If its submission times out before that, it is reported as pending now.
    pub fn hold_future_part(
        &mut self,
        part: Part,
        resend_time: Option<Instant>,
        submissions: &mut SubmissionTable,
    ) {
        submissions.update(part.submission_id, |submission| {
            submission.cause = PendingCause::FutureId;
            match resend_time.filter(|time| *time < submission.deadline) {
                Some(time) => self.schedule_step(time, Step::Resend(part)),
                None => part.range.for_each(|index| {
                    submission.resolve_operation(index, Outcome::Pending(PendingCause::FutureId));
                }),
            }
        });
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.timers.first_key_value().map(|((time, _), _)| *time)
    }

    /// Runs the timers up to `now`, stopping at each part that is due to be sent again.
    pub fn pop_due_resend(&mut self, now: Instant) -> Option<Part> {
        while self.get_next_deadline()? <= now {
            match self.timers.pop_first()?.1 {
                Step::LookUp(lookup) => self.queued.push_back(lookup),
                Step::Resend(part) => return Some(part),
            }
        }
        None
    }

    /// Takes queued lookups, many to a request.
    pub fn pop_request(&mut self, submissions: &SubmissionTable) -> Option<LookupRequest> {
        for lookup in self.queued.drain(..) {
            // A refused envelope is looked up as a whole, in the lane of its first origin.
            let source = lookup.parts.iter().find_map(|part| {
                let submission = submissions.get_unresolved(part)?;
                Some((submission.submitter, submission.content.get_origin(part.range.start)))
            });
            self.lanes
                .entry(LaneKey { source, is_slow: lookup.is_slow })
                .or_default()
                .queued
                .push_back(lookup);
        }
        let mut lanes = self.lanes.iter_mut();
        let (key, lane) =
            lanes.find(|(_, it)| !it.queued.is_empty() && it.running_count < MAX_CONCURRENT_LOOKUPS)?;
        lane.running_count += 1;
        let mut request =
            LookupRequest { ids: Vec::new(), origins: Vec::new(), lookups: Vec::new(), lane: *key };
        while request.ids.len() < MAX_BATCH_IDS
            && let Some(lookup) = lane.queued.pop_front()
        {
            for part in &lookup.parts {
                let submission = submissions.get_unresolved(part).into_iter();
                for (index, operation) in
                    submission.flat_map(|found| found.iter_unresolved(part.range.clone()))
                {
                    let (submission_id, suspected_signer) = (part.submission_id, lookup.suspected_signer);
                    request.origins.push(Origin { submission_id, index, suspected_signer });
                    request.ids.push(operation.id);
                }
            }
            request.lookups.push(lookup);
        }
        Some(request)
    }

    /// Reports what `report` proves and schedules the rest. Returns the envelopes that are now resolved.
    pub fn apply_report(
        &mut self,
        report: LookupReport,
        submissions: &mut SubmissionTable,
        now: Now,
    ) -> Vec<RequestId> {
        let LookupReport { request, results, revoked_signers } = report;
        self.lanes.entry(request.lane).and_modify(|lane| lane.running_count -= 1);
        self.lanes.retain(|_, lane| lane.running_count > 0 || !lane.queued.is_empty());
        let (mut slow_submissions, mut unused_members) = (BTreeSet::new(), Vec::new());
        for (Origin { submission_id, index, suspected_signer }, result) in
            request.origins.into_iter().zip(results)
        {
            let is_revoked = suspected_signer.is_some_and(|signer| revoked_signers.contains(&signer));
            let revocation = (is_revoked && matches!(result, LookupResult::Pending))
                .then_some(Outcome::Pending(PendingCause::RevokedSigner));
            submissions.update(submission_id, |submission| {
                let operation = &submission.content.get_operations()[index];
                if matches!(result, LookupResult::Unconfirmed)
                    && classify_timing(&self.genesis, now.wall_us, std::iter::once(operation)) == Timing::Past
                {
                    slow_submissions.insert(submission_id);
                }
                if matches!(result, LookupResult::Pending)
                    && classify_timing(&self.genesis, now.wall_us, std::iter::once(operation)) != Timing::Past
                {
                    unused_members.push((submission_id, index));
                }
                if let Some(outcome) = Outcome::from_lookup(operation, result).or(revocation) {
                    submission.resolve_operation(index, outcome);
                }
            });
        }
        let first_time_ms = *self.genesis.get_admitted_id_times(now.wall_us).start();
        for (submission_id, index) in unused_members {
            submissions.update(submission_id, |submission| submission.handle_unused_id(index, first_time_ms));
        }
        let mut resolved_envelopes = Vec::new();
        for mut lookup in request.lookups {
            lookup.parts.retain(|part| submissions.get_unresolved(part).is_some());
            if lookup.parts.is_empty() {
                resolved_envelopes.extend(lookup.request_id);
            } else {
                lookup.is_slow =
                    lookup.parts.iter().any(|part| slow_submissions.contains(&part.submission_id));
                self.schedule_retry(lookup, submissions, now);
            }
        }
        resolved_envelopes
    }

    fn schedule_retry(&mut self, mut lookup: Lookup, submissions: &mut SubmissionTable, now: Now) {
        let delay = MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(lookup.parts[0].lookup_count));
        let time = now.instant + delay.min(MAX_RETRY_DELAY);
        lookup.parts.iter_mut().for_each(|part| part.lookup_count += 1);
        if lookup.request_id.is_some() {
            return self.schedule_step(time, Step::LookUp(lookup));
        }
        submissions.set_cause(&lookup.parts, &PendingCause::LookupInconclusive);
        for part in lookup.parts {
            let submission = submissions.get_unresolved(&part).into_iter();
            let unresolved = submission.flat_map(|submission| submission.iter_unresolved(part.range.clone()));
            let operations = unresolved.map(|(_, operation)| operation);
            let step = match classify_timing(&self.genesis, now.wall_us, operations) {
                Timing::Past => Step::LookUp(Lookup { is_slow: lookup.is_slow, ..Lookup::from_part(part) }),
                Timing::Current(_) | Timing::Future(_) => Step::Resend(part),
            };
            self.schedule_step(time, step);
        }
    }

    fn schedule_step(&mut self, time: Instant, step: Step) {
        self.timer_count += 1;
        self.timers.insert((time, self.timer_count), step);
    }
}
