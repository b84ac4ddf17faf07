//! Decides from the peers' statements whether the log is safe, and whether the history gate may open.
//!
//! For each block that is neither archived nor given up, verifiers with more than half of the stake either hold it, are behind their gates, or lie.
//! That is true of the block's voters, and a wipe only moves one behind its gate. It leaves by holding the
//! block, or on statements from another such majority. A signer may be wiped before its statement arrives,
//! but if it has left its gate again, it did so on later statements, whose signers are then that majority.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use attestlog_replica::Replica;
use attestlog_storage::GapAssessment;
use attestlog_types::holdings::{Holdings, has_overlap, subtract_ranges};
use attestlog_types::{Committee, NodeIndex, Role};
use borsh::BorshSerialize;

use crate::coverage::{
    AssessedRange, Assessor, RangeAtRisk, Shortage, assess_ranges, has_enough_statements, list_ranges_at_risk,
};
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
    /// See `CatchUp::is_own_gap_safe`.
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

    pub fn is_own_gap_safe(&self) -> bool {
        self.is_own_gap_safe
    }

    /// Call it when the node's final height jumps, which the last assessment does not cover.
    pub fn reset_assessment(&mut self) {
        (self.ranges_at_risk, self.is_own_gap_safe, self.next_assessment_us) = (None, false, 0);
    }

    /// Returns the peers that state that they hold any of `heights`, in ascending order.
    pub fn list_holders(&self, heights: &RangeInclusive<u64>) -> Vec<NodeIndex> {
        let holders =
            self.poll.iter_holdings().filter(|(_, stated)| has_overlap(&stated.held_ranges, heights));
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
        let (membership, reader) = (replica.get_membership(), replica.chain.get_reader());
        let (committee, node, own) = (membership.epochs.get_latest(), replica.node, reader.read_holdings());
        let holdings: BTreeMap<NodeIndex, Holdings> =
            self.poll.iter_holdings().chain([(node, &own)]).map(|(peer, it)| (peer, it.clone())).collect();
        let has_all_statements = committee.get_nodes().all(|peer| holdings.contains_key(&peer));
        let is_round_complete =
            has_all_statements || self.first_round_end_us.is_some_and(|end_us| now_us >= end_us);
        let assessor = Assessor {
            node: Some(node),
            archived: reader.get_archived_heights(),
            is_discarding: reader.discards_expired_blocks(),
            is_first_round: !is_round_complete,
        };
        let mut lacked = assess_ranges(committee, &holdings, &assessor, own.durable_height);
        lacked.retain(|range| range.is_lacked);
        reader.set_gap_assessment(self.assess_gaps(&lacked, has_all_statements));

        let blocks_gate = |range: &&AssessedRange| match range.shortage {
            None => false,
            // The vote never waits for an archive.
            Some(Shortage::UnconfirmedArchive) => !has_enough_statements(committee, &holdings, &assessor),
            Some(_) if range.is_accepted => {
                let has_source =
                    (range.has_copy || !is_round_complete) && !is_unavailable(*range.heights.end());
                replica.role != Role::Verifier && has_source
            }
            Some(_) => true,
        };
        let blocking = Vec::from_iter(lacked.iter().filter(blocks_gate));
        self.is_own_gap_safe |= blocking.iter().all(|range| has_all_statements && !range.has_copy);
        if self.is_checking && blocking.is_empty() {
            self.is_checking = false;
            outputs.push(Output::HistoryChecked);
        }

        let current_us = own.final_timestamp_us.saturating_sub(self.poll.get_validity_us() + MAX_LAG_US);
        let has_outdated_statement = holdings.values().any(|stated| stated.final_timestamp_us < current_us);
        let ranges = list_ranges_at_risk(committee, holdings, &assessor, own.durable_height, current_us);
        let lacked_ranges = select_heights(&lacked, |_| true);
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

    fn assess_gaps(&mut self, lacked: &[AssessedRange], has_all_statements: bool) -> GapAssessment {
        // A peer that falls silent gains no blocks by that, so an earlier conclusion lasts until a copy appears.
        let lost = select_heights(lacked, |range| has_all_statements && !range.has_copy);
        let stored = select_heights(lacked, |range| range.has_copy);
        self.unobtainable_ranges = subtract_ranges(self.unobtainable_ranges.drain(..).chain(lost), stored);
        let is_settled = |range: &AssessedRange| {
            let is_unobtainable =
                || subtract_ranges([range.heights.clone()], self.unobtainable_ranges.clone()).is_empty();
            !range.has_copy && (range.is_archived || (range.is_accepted && is_unobtainable()))
        };
        GapAssessment {
            unobtainable_ranges: self.unobtainable_ranges.clone(),
            settled_ranges: select_heights(lacked, is_settled),
            disputed_ranges: select_heights(lacked, |range| range.is_disputed),
        }
    }
}

fn select_heights(
    ranges: &[AssessedRange],
    is_selected: impl Fn(&AssessedRange) -> bool,
) -> Vec<RangeInclusive<u64>> {
    subtract_ranges(ranges.iter().filter(|range| is_selected(range)).map(|range| range.heights.clone()), [])
}
