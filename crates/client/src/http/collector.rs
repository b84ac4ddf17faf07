//! Derives the outcomes of one call from the evidence of any number of replies.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use attestlog_types::{AbsenceStatement, Committee, NodeIndex, Operation, ResultCode, TransferId};
use bytes::Bytes;

use super::lookup::LookupItem;
use super::{HttpReader, Shared};
use crate::submitter::{is_attempt_expired, reconcile_group, reconcile_ids};
use crate::verifier::{Evidence, IdClaim, Survey};
use crate::{LookupResult, Outcome, PendingCause, ReadError, Receipt, UnknownReason, get_unix_time_us};

/// An outcome with the proofs that a third party can check.
#[derive(Clone, Debug)]
pub struct OutcomeReport {
    pub id: TransferId,
    pub outcome: Outcome,
    /// The canonical `RangeReceipt` of the entry in `outcome`.
    pub portable_receipt: Option<Bytes>,
    /// The statements that prove `Expired`.
    pub absence: Vec<Arc<AbsenceStatement>>,
    /// Whether the log holds an id of this linked group in a group with other members.
    pub group_differs: bool,
    /// The diagnosis of `Pending`.
    pub detail: Option<String>,
}

impl OutcomeReport {
    pub(super) fn new(id: TransferId, outcome: Outcome) -> Self {
        Self { id, outcome, portable_receipt: None, absence: Vec::new(), group_differs: false, detail: None }
    }
}

/// What is known about one id.
struct Member {
    item: LookupItem,
    /// As the caller has set it, whereas a lookup's `item` adopts the link of a keyed call.
    is_linked: bool,
    is_pruned: bool,
    /// A gateway claims that the id's group conflicts with an entry that the token may not see.
    has_conflict_claim: bool,
}

const PENDING: Outcome = Outcome::Pending(PendingCause::NoReceipt);

fn is_open(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Pending(cause) if *cause != PendingCause::ExpiredNeighbor)
}

pub(super) struct Collector<'a> {
    shared: &'a Shared,
    members: Vec<Member>,
    survey: Survey,
    confirmed: Option<Arc<Committee>>,
    /// By member, after the rules for groups.
    outcomes: Vec<Outcome>,
    /// The linked groups that have a pending member.
    open_groups: Vec<Range<usize>>,
    /// A lookup may name one member of a group by itself.
    pub is_submission: bool,
    pub detail: Option<String>,
}

impl<'a> Collector<'a> {
    pub fn new(
        shared: &'a Shared,
        items: &[LookupItem],
        groups: Vec<Range<usize>>,
        is_submission: bool,
    ) -> Self {
        let create_member = |&item| Member {
            item,
            is_linked: LookupItem::is_linked(&item),
            is_pruned: false,
            has_conflict_claim: false,
        };
        let (members, outcomes) = (items.iter().map(create_member).collect(), vec![PENDING; items.len()]);
        let survey = Survey::default();
        Self {
            shared,
            members,
            survey,
            confirmed: None,
            outcomes,
            open_groups: groups,
            is_submission,
            detail: None,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.open_groups.is_empty()
    }

    /// Returns whole groups, because a part of a group could commit by itself.
    pub fn iter_open_items(&self) -> impl Iterator<Item = &LookupItem> {
        self.open_groups.iter().flat_map(|group| &self.members[group.clone()]).map(|member| &member.item)
    }

    /// Each of `replies` has the index of its server among the readers. `confirmed` is the committee whose statements count.
    pub fn add_replies(
        &mut self,
        replies: impl IntoIterator<Item = (NodeIndex, Arc<Evidence>)>,
        confirmed: Option<Arc<Committee>>,
    ) {
        self.survey.replies.extend(replies);
        self.confirmed = confirmed.or(self.confirmed.take());
        self.update_members(|_, _| {});
    }

    /// A keyed call adds its key and its links to the caller's operations, so a lookup of those need not have them.
    /// Call this before [`Self::add_replies`].
    pub async fn adopt_logged_keys(&mut self, reader: &HttpReader, survey: &Survey) -> Result<(), ReadError> {
        let mut pairs = Vec::new();
        for member in &mut self.members {
            if let LookupItem::Operation(operation) = &mut member.item
                && let Some(proven) = survey.find_outcome(&operation.id)
            {
                pairs.push((operation, &proven.receipt));
            }
        }
        let lacking_links =
            pairs.iter().filter(|(it, logged)| !it.linked && logged.get_entry().operation.linked);
        let receipts = Vec::from_iter(lacking_links.map(|(_, logged)| Receipt::clone(logged)));
        let keyed_positions = reader.find_keyed_positions(receipts).await?;
        for (operation, logged) in pairs {
            operation.idempotency_key =
                operation.idempotency_key.or(logged.get_entry().operation.idempotency_key);
            operation.linked |= keyed_positions.contains(&logged.get_position());
        }
        Ok(())
    }

    /// `evidence` is a gateway's reply to a submission. It withholds no entry from a client that has a signer.
    pub fn add_conflict_claims(&mut self, evidence: &Evidence) {
        if self.shared.settings.signer.is_none() {
            for member in &mut self.members {
                member.has_conflict_claim |=
                    evidence.get_claim(&member.item.get_id()) == IdClaim::Unavailable;
            }
        }
    }

    /// Returns whether a gateway withholds the proof for every open group, so that a retry is of no use.
    pub fn are_open_groups_undisclosed(&self) -> bool {
        self.open_groups.iter().all(|group| self.members[group.start].has_conflict_claim)
    }

    /// No proof can show `HistoryPruned`, so call this only after asking every server. At least half must
    /// claim it, among them a gateway, which speaks for all nodes. A client without gateways needs every node.
    pub fn accept_pruned_claims(&mut self) {
        let Shared { gateways, reader, .. } = self.shared;
        let server_count = reader.get_transport().pool.servers.len();
        // The gateways that make the claim also set the clock.
        let now_us = reader.get_time_us().min(get_unix_time_us());
        self.update_members(|member, survey| {
            let id = member.item.get_id();
            let peers = BTreeSet::from_iter(survey.iter_claimants(&id, IdClaim::Pruned));
            let window_us = reader.get_genesis().get_id_window_us(&id);
            // The readers begin with the gateways.
            let covers_all_nodes = peers.len() == server_count
                || peers.first().is_some_and(|peer| usize::from(*peer) < gateways.servers.len());
            member.is_pruned =
                2 * peers.len() >= server_count && covers_all_nodes && *window_us.end() < now_us;
        });
    }

    fn update_members(&mut self, mut update: impl FnMut(&mut Member, &Survey)) {
        let genesis = self.shared.settings.verifier.get_genesis();
        let first_time_ms =
            *genesis.get_admitted_id_times(self.shared.reader.get_clock().get_time_us()).start();
        self.open_groups.retain(|group| {
            let (members, outcomes) = (&mut self.members[group.clone()], &mut self.outcomes[group.clone()]);
            for (member, outcome) in members.iter_mut().zip(&mut *outcomes) {
                update(member, &self.survey);
                *outcome = match self.survey.find_proven_result(
                    genesis,
                    self.confirmed.as_deref(),
                    &member.item.get_id(),
                ) {
                    Some(LookupResult::Found(receipt)) => {
                        let expected = *member.item.get_operation().unwrap_or(&receipt.get_entry().operation);
                        Outcome::from_receipt(&expected, receipt)
                    }
                    Some(LookupResult::Expired) => Outcome::Expired,
                    Some(LookupResult::Unknown(reason)) => Outcome::Unknown(reason),
                    _ if member.is_pruned => Outcome::Unknown(UnknownReason::HistoryPruned),
                    _ => PENDING,
                };
            }
            if self.is_submission || members.len() > 1 {
                let group =
                    Vec::from_iter(members.iter().filter_map(|member| member.item.get_operation().copied()));
                reconcile_partial_group(&group, outcomes, self.is_submission);
                if self.is_submission && is_attempt_expired(&group, outcomes.iter().map(Some), first_time_ms)
                {
                    for (member, outcome) in group.iter().zip(&mut *outcomes) {
                        if is_open(outcome) && first_time_ms <= member.id.get_time_ms() {
                            *outcome = Outcome::Pending(PendingCause::ExpiredNeighbor);
                        }
                    }
                }
            }
            outcomes.iter().any(is_open)
        });
    }

    pub fn into_reports(self) -> impl Iterator<Item = OutcomeReport> {
        let Self { members, survey, confirmed, outcomes, detail, is_submission, .. } = self;
        let (mut is_group_start, mut group_differs) = (true, false);
        members.into_iter().zip(outcomes).map(move |(member, outcome)| {
            let is_linked = member.is_linked;
            if is_group_start {
                let is_suffix = outcome.get_receipt().and_then(Receipt::get_linked_predecessor).is_some();
                group_differs = (is_submission && is_suffix) || (is_linked && outcome.is_conflict());
            }
            is_group_start = !is_linked;
            let outcome = match outcome {
                // Another id may have paid, which `Rejected` would deny.
                Outcome::Rejected { reason: ResultCode::DuplicateKey, receipt } if !is_submission => {
                    Outcome::Conflict(receipt)
                }
                outcome => outcome,
            };
            let is_pending = matches!(outcome, Outcome::Pending(_));
            let id = member.item.get_id();
            let signers = confirmed.as_ref().filter(|_| matches!(outcome, Outcome::Expired));
            OutcomeReport {
                id,
                portable_receipt: outcome
                    .get_receipt()
                    .and_then(|_| survey.find_outcome(&id)?.portable_receipt.clone()),
                absence: signers.map(|committee| survey.list_statements(committee, &id)).unwrap_or_default(),
                group_differs: group_differs || matches!(outcome, Outcome::GroupConflict(_)),
                detail: is_pending.then(|| {
                    detail.clone().unwrap_or_else(|| "no request was sent before the timeout".into())
                }),
                outcome,
            }
        })
    }
}

/// Applies `reconcile_group` to receipts that may lack their predecessor. A gateway omits an unlinked one, which may
/// be another customer's entry, so a faulty server can omit a linked one.
fn reconcile_partial_group(group: &[Operation], outcomes: &mut [Outcome], is_submission: bool) {
    // A missing predecessor shows a conflict only once the previous member is known to be elsewhere.
    for index in 1..outcomes.len() {
        let lacks_predecessor = !outcomes[index].is_conflict()
            && outcomes[index]
                .get_receipt()
                .is_some_and(|receipt| receipt.get_linked_predecessor().is_none());
        if lacks_predecessor && matches!(outcomes[index - 1], Outcome::Pending(_)) {
            outcomes[index] = PENDING;
        }
    }
    // A lookup does not read the key.
    if is_submission {
        reconcile_group(group, outcomes)
    } else {
        reconcile_ids(group, outcomes)
    }
    // A whole group that failed also holds the member that stopped it, so these are the end of a longer one.
    // A member with a key is always the first.
    let is_linked_failure =
        |outcome: &Outcome| matches!(outcome, Outcome::Rejected { reason: ResultCode::LinkedFailed, .. });
    if group[0].idempotency_key.is_none() && outcomes.iter().all(is_linked_failure) {
        outcomes
            .iter_mut()
            .for_each(|outcome| *outcome = Outcome::GroupConflict(outcome.get_receipt().cloned()));
    }
}
