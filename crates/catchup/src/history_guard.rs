//! Decides from the peers' statements whether the log is safe, and whether the history gate may open.
//!
//! For each block, verifiers with more than half of the stake either hold it, are behind their gates, or lie.
//! That is true of the block's voters, and a wipe only moves one behind its gate. It leaves by holding the
//! block, or on statements from another such majority. A signer may be wiped before its statement arrives,
//! but if it has left its gate again, it did so on later statements, whose signers are then that majority.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_replica::Replica;
use attestlog_types::holdings::{Holdings, has_overlap, subtract_ranges};
use attestlog_types::{Committee, NodeIndex, Role};
use borsh::BorshSerialize;

use crate::coverage::{Coverage, RangeAtRisk, Subject, compute_coverage, list_ranges_at_risk};
use crate::readiness::HoldingsSurvey;
use crate::statements::StatementPoll;
use crate::{Output, SyncReply};

const ASSESSMENT_INTERVAL_US: u64 = 250_000;
/// After its start, a node waits this long for every peer's statement before it reports a shortage.
const FIRST_ROUND_TIMEOUT_US: u64 = 1_000_000;
/// How far a correct node's final block may lag behind this node's, in addition to the age of its statement.
const MAX_LAG_US: u64 = 2_000_000;

pub(crate) struct HistoryGuard {
    poll: StatementPoll,
    /// `Action::CheckHistory` has no answer yet.
    is_checking: bool,
    /// See `HoldingsSurvey::is_own_gap_safe`.
    is_own_gap_safe: bool,
    first_round_end_us: Option<u64>,
    next_assessment_us: u64,
    /// `None` while unknown.
    ranges_at_risk: Option<Vec<RangeAtRisk>>,
    /// The time of the own final block at the last assessment.
    final_timestamp_us: u64,
    /// The first block after a stall outdates every statement. Until this time, a new shortage is reported as unknown.
    renewal_end_us: u64,
    is_shortage_unconfirmed: bool,
    is_backfill_urgent: bool,
    /// The lacked heights that every member has stated to lack too.
    unobtainable_ranges: Vec<RangeInclusive<u64>>,
    /// The statements of the last assessment, once every peer has had time to answer.
    survey: Option<Arc<HoldingsSurvey>>,
}

impl HistoryGuard {
    pub fn new(committee: &Committee, seed: impl BorshSerialize) -> Self {
        Self {
            poll: StatementPoll::new(committee, seed),
            is_checking: false,
            is_own_gap_safe: false,
            first_round_end_us: None,
            next_assessment_us: 0,
            ranges_at_risk: None,
            final_timestamp_us: 0,
            renewal_end_us: 0,
            is_shortage_unconfirmed: false,
            is_backfill_urgent: false,
            unobtainable_ranges: Vec::new(),
            survey: None,
        }
    }

    pub fn start_check(&mut self) {
        (self.is_checking, self.next_assessment_us) = (true, 0);
    }

    pub fn is_checking(&self) -> bool {
        self.is_checking
    }

    /// Whether this node lacks blocks that too few others hold.
    pub fn is_backfill_urgent(&self) -> bool {
        self.is_backfill_urgent
    }

    pub fn get_ranges_at_risk(&self) -> Option<&[RangeAtRisk]> {
        self.ranges_at_risk.as_deref().filter(|_| !self.is_shortage_unconfirmed)
    }

    pub fn get_survey(&self) -> Option<Arc<HoldingsSurvey>> {
        self.survey.clone()
    }

    /// Call it when the node's final height jumps, which the last assessment does not cover.
    pub fn reset_assessment(&mut self) {
        (self.ranges_at_risk, self.survey, self.next_assessment_us) = (None, None, 0);
        self.is_own_gap_safe = false;
    }

    /// Returns the peers that state that they hold any of `heights`, in ascending order.
    pub fn list_holders(&self, heights: &RangeInclusive<u64>) -> Vec<NodeIndex> {
        let holders = self.poll.iter_holdings().filter(|(_, stated)| stated.stores_any(heights));
        holders.map(|(peer, _)| peer).collect()
    }

    pub fn handle_statement(
        &mut self,
        replica: &Replica,
        peer: NodeIndex,
        nonce: [u8; 32],
        reply: SyncReply,
    ) {
        if !self.poll.record_statement(&replica.get_membership().roster.nodes, peer, nonce, reply) {
            return;
        }
        let stated = self.poll.iter_holdings().find(|(node, _)| *node == peer);
        replica.stated_log_starts.lock().extend(stated.map(|(_, it)| (peer, it.log_start)));
        if self.is_waiting() {
            self.next_assessment_us = 0;
        }
    }

    pub fn handle_disconnection(&mut self, peer: NodeIndex) {
        self.poll.record_disconnection(peer);
    }

    fn is_waiting(&self) -> bool {
        self.is_checking || self.ranges_at_risk.is_none()
    }

    /// Returns the time of the next round of requests.
    pub fn request_statements(&mut self, peers: &[NodeIndex], now_us: u64, outputs: &mut Vec<Output>) -> u64 {
        self.first_round_end_us.get_or_insert(now_us + FIRST_ROUND_TIMEOUT_US);
        self.poll.expire_statements(now_us);
        self.poll.request_statements(peers, self.is_waiting(), now_us, outputs)
    }

    /// Must not run during a state sync, whose gap the log does not show yet. `is_unavailable` tells whether
    /// the backfill has asked every peer for a height in vain.
    pub fn assess_history(
        &mut self,
        replica: &Replica,
        is_unavailable: impl Fn(u64) -> bool,
        now_us: u64,
        outputs: &mut Vec<Output>,
    ) {
        if now_us < self.next_assessment_us {
            return;
        }
        self.next_assessment_us = now_us + ASSESSMENT_INTERVAL_US;
        let membership = replica.get_membership();
        let (committee, node, own) =
            (membership.epochs.get_latest(), replica.node, replica.chain.get_reader().read_holdings());
        let holdings: BTreeMap<NodeIndex, Holdings> =
            self.poll.iter_holdings().chain([(node, &own)]).map(|(peer, it)| (peer, it.clone())).collect();
        let has_all_statements = committee.get_nodes().all(|peer| holdings.contains_key(&peer));
        let is_round_complete =
            has_all_statements || self.first_round_end_us.is_some_and(|end_us| now_us >= end_us);
        let lacked_ranges = own.list_lacked_ranges();
        let subject = Subject::from_own_node(Some(node), &holdings);
        let mut lacked = compute_coverage(committee, &holdings, subject, own.durable_height);
        lacked.retain(|(heights, _)| has_overlap(&lacked_ranges, heights));

        // A peer that falls silent gains no blocks by that, so an earlier conclusion lasts until a copy appears.
        let (lost, stored): (Vec<_>, Vec<_>) = lacked.iter().partition(|(_, it)| !it.has_stored_copy());
        let lost = lost.into_iter().filter(|_| has_all_statements).map(|(heights, _)| heights.clone());
        let stored = stored.into_iter().map(|(heights, _)| heights.clone());
        self.unobtainable_ranges = subtract_ranges(self.unobtainable_ranges.drain(..).chain(lost), stored);
        replica.chain.get_reader().set_unobtainable_ranges(self.unobtainable_ranges.clone());

        // A wipe erases the pruned height. After `retention` was raised, no held block has expired to restore it.
        if let Some(gap) = lacked_ranges.first().filter(|gap| *gap.start() == own.expired_height + 1)
            && own.has_retention
            && has_all_statements
            && is_unavailable(*gap.end())
            && lacked.iter().all(|(heights, it)| heights.start() > gap.end() || it.is_discarded(committee))
        {
            replica.chain.get_reader().record_discarded_height(*gap.end());
        }

        // A verifier's vote does not wait for lasting copies. Another role may be one of the last keepers, so it
        // waits while a peer can supply the heights.
        let blocks_gate = |(heights, coverage): &(RangeInclusive<u64>, Coverage)| {
            let has_source =
                (coverage.copy_count > 0 || !is_round_complete) && !is_unavailable(*heights.end());
            !(coverage.is_settled(committee) || coverage.is_pruned(committee))
                || (replica.role != Role::Verifier && has_source && !coverage.is_replaced(committee))
        };
        lacked.retain(blocks_gate);
        self.is_own_gap_safe |= lacked.iter().all(|(_, it)| has_all_statements && it.copy_count == 0);
        if self.is_checking && lacked.is_empty() {
            self.is_checking = false;
            outputs.push(Output::HistoryChecked);
        }

        let current_us = own.final_timestamp_us.saturating_sub(self.poll.get_validity_us() + MAX_LAG_US);
        self.survey = is_round_complete.then(|| {
            let mut survey = HoldingsSurvey::new(holdings.clone(), own.durable_height, current_us);
            survey.is_own_gap_safe = self.is_own_gap_safe;
            Arc::new(survey)
        });
        let has_outdated_statement = holdings.values().any(|stated| stated.final_timestamp_us < current_us);
        let ranges = list_ranges_at_risk(committee, holdings, Some(node), own.durable_height, current_us);
        self.is_backfill_urgent = self.is_checking
            || (is_round_complete && ranges.iter().any(|range| has_overlap(&lacked_ranges, &range.heights)));
        let previous_us = std::mem::replace(&mut self.final_timestamp_us, own.final_timestamp_us);
        if previous_us > 0
            && own.final_timestamp_us > previous_us + MAX_LAG_US
            && now_us >= self.renewal_end_us
        {
            self.renewal_end_us = now_us + self.poll.get_interval_us() + FIRST_ROUND_TIMEOUT_US;
        }
        self.is_shortage_unconfirmed = now_us < self.renewal_end_us
            && has_outdated_statement
            && !ranges.is_empty()
            && self.get_ranges_at_risk().is_none_or(<[_]>::is_empty);
        self.ranges_at_risk = (is_round_complete || ranges.is_empty()).then_some(ranges);
    }
}
