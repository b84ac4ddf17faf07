//! Derives the outcomes of one call from the evidence of any number of replies.

use std::ops::Range;
use std::sync::Arc;

use attestlog_types::{AbsenceStatement, Operation, ResultCode, TransferId};
use bytes::Bytes;

use super::error::ServerError;
use super::evidence::{Evidence, ProvenOutcome};
use super::lookup::LookupItem;
use super::server::Server;
use super::verifier::is_blocking_set;
use super::{ProofVerifier, Shared};
use crate::submitter::{is_attempt_expired, reconcile_group, reconcile_ids};
use crate::{Outcome, PendingCause, Receipt, UnknownReason, get_unix_time_us};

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
    proven: Option<ProvenOutcome>,
    /// Each with its epoch.
    statements: Vec<(u64, Arc<AbsenceStatement>)>,
    /// The URLs of the servers that claim that the id's part of the log is pruned.
    pruned_urls: Vec<String>,
    is_pruned: bool,
    /// A gateway claims that the id's group conflicts with an entry that the token may not see.
    has_conflict_claim: bool,
}

impl Member {
    fn add_evidence(&mut self, server: &Server, evidence: &Evidence) {
        let id = self.item.get_id();
        if let Some(proven) = evidence.outcomes.get(&id)
            && (self.proven.is_none() || proven.receipt.get_linked_predecessor().is_some())
        {
            self.proven = Some(proven.clone());
            return;
        }
        for statement in evidence.statements.get(&id).into_iter().flatten() {
            self.statements.retain(|(_, known)| known.verifier != statement.verifier);
            self.statements.push((evidence.epoch, statement.clone()));
        }
        if evidence.pruned_ids.contains(&id) && !self.pruned_urls.contains(&server.url) {
            self.pruned_urls.push(server.url.clone());
        }
    }

    fn get_outcome(&mut self, verifier: &ProofVerifier) -> Outcome {
        let id = self.item.get_id();
        if let Some(ProvenOutcome { receipt, .. }) = &self.proven {
            let expected = self.item.get_operation().unwrap_or(&receipt.get_entry().operation);
            return Outcome::from_receipt(expected, receipt.clone());
        }
        let committee = verifier.get_committee();
        self.statements.retain(|(epoch, _)| *epoch == committee.epoch);
        if is_blocking_set(&committee, self.statements.iter().map(|(_, statement)| statement.verifier)) {
            let reason = UnknownReason::for_absent_id(verifier.get_genesis(), &id);
            return reason.map_or(Outcome::Expired, Outcome::Unknown);
        }
        if self.is_pruned { Outcome::Unknown(UnknownReason::HistoryPruned) } else { PENDING }
    }
}

const PENDING: Outcome = Outcome::Pending(PendingCause::NoReceipt);

fn is_open(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Pending(cause) if *cause != PendingCause::ExpiredNeighbor)
}

pub(super) struct Collector<'a> {
    shared: &'a Shared,
    members: Vec<Member>,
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
            proven: None,
            statements: Vec::new(),
            pruned_urls: Vec::new(),
            is_pruned: false,
            has_conflict_claim: false,
        };
        let (members, outcomes) = (items.iter().map(create_member).collect(), vec![PENDING; items.len()]);
        Self { shared, members, outcomes, open_groups: groups, is_submission, detail: None }
    }

    pub fn is_complete(&self) -> bool {
        self.open_groups.is_empty()
    }

    /// Returns whole groups, because a part of a group could commit by itself.
    pub fn iter_open_items(&self) -> impl Iterator<Item = &LookupItem> {
        self.open_groups.iter().flat_map(|group| &self.members[group.clone()]).map(|member| &member.item)
    }

    pub fn add_evidence(&mut self, server: &Server, evidence: &Evidence) {
        self.update_members(|member| member.add_evidence(server, evidence));
    }

    /// A keyed call adds its key and its links to the caller's operations, so a lookup of those need not have them.
    /// Call this before [`Self::add_evidence`].
    pub async fn adopt_logged_keys(
        &mut self,
        server: &Server,
        evidence: &Evidence,
    ) -> Result<(), ServerError> {
        let mut pairs = Vec::new();
        for member in self.members.iter_mut().filter(|member| member.proven.is_none()) {
            if let LookupItem::Operation(operation) = &mut member.item
                && let Some(proven) = evidence.outcomes.get(&operation.id)
            {
                pairs.push((operation, &proven.receipt));
            }
        }
        let lacking_links =
            pairs.iter().filter(|(it, logged)| !it.linked && logged.get_entry().operation.linked);
        let receipts = Vec::from_iter(lacking_links.map(|(_, logged)| Receipt::clone(logged)));
        let keyed_positions = server.find_keyed_positions(receipts).await?;
        for (operation, logged) in pairs {
            operation.idempotency_key =
                operation.idempotency_key.or(logged.get_entry().operation.idempotency_key);
            operation.linked |= keyed_positions.contains(&logged.get_position());
        }
        Ok(())
    }

    /// `evidence` is a gateway's reply to a submission. It withholds no entry from a client that has a signer.
    pub fn add_conflict_claims(&mut self, evidence: &Evidence) {
        if self.shared.trust.signer.is_none() && !evidence.unavailable_ids.is_empty() {
            for member in &mut self.members {
                member.has_conflict_claim |= evidence.unavailable_ids.contains(&member.item.get_id());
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
        let Shared { gateways, nodes, readers, trust, clock, .. } = self.shared;
        // The gateways that make the claim also set `clock`.
        let now_us = clock.get_time_us().min(get_unix_time_us());
        self.update_members(|member| {
            let has_claimed = |server: &Arc<Server>| member.pruned_urls.contains(&server.url);
            let window_us = trust.verifier.get_genesis().get_id_window_us(&member.item.get_id());
            let covers_all_nodes = match gateways.servers.is_empty() {
                true => nodes.servers.iter().all(has_claimed),
                false => gateways.servers.iter().any(has_claimed),
            };
            member.is_pruned = 2 * member.pruned_urls.len() >= readers.servers.len()
                && covers_all_nodes
                && *window_us.end() < now_us;
        });
    }

    fn update_members(&mut self, mut update: impl FnMut(&mut Member)) {
        let genesis = self.shared.trust.verifier.get_genesis();
        let first_time_ms = *genesis.get_admitted_id_times(self.shared.clock.get_time_us()).start();
        self.open_groups.retain(|group| {
            let (members, outcomes) = (&mut self.members[group.clone()], &mut self.outcomes[group.clone()]);
            for (member, outcome) in members.iter_mut().zip(&mut *outcomes) {
                update(member);
                *outcome = member.get_outcome(&self.shared.trust.verifier);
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
        let Self { members, outcomes, detail, is_submission, .. } = self;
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
            OutcomeReport {
                id: member.item.get_id(),
                portable_receipt: outcome
                    .get_receipt()
                    .and(member.proven)
                    .map(|proven| proven.portable_receipt),
                absence: if matches!(outcome, Outcome::Expired) {
                    member.statements.into_iter().map(|(_, statement)| statement).collect()
                } else {
                    Vec::new()
                },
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
