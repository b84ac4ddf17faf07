//! The time of a node without an anchor, and when that time becomes its anchor.
//!
//! Anchors spread to every node, and a forward step cannot be undone. So a node that lacks the evidence for an
//! anchor keeps an estimate, which it reports to no other node.

use attestlog_types::Committee;

use crate::{Samples, Tie, get_tolerance_us};

/// The readings of the verifiers that answer a node without an anchor.
pub(crate) struct Survey<'a> {
    pub committee: &'a Committee,
    /// The time of each verifier that has an anchor.
    pub anchors: Samples,
    /// `anchors`, and the wall clock of each other verifier.
    pub clocks: Samples,
    /// This machine's wall clock, which selects an offset within the bounds of a reading.
    pub wall_offset_us: i64,
}

impl Survey<'_> {
    /// Returns the offset on which the anchors of a blocking set agree. One of them is honest.
    pub fn find_agreed_anchor_us(&self) -> Option<i64> {
        let offset_us =
            self.anchors.find_median(self.committee, Tie::Later)?.clamp_offset(self.wall_offset_us);
        self.committee
            .is_blocking(self.anchors.sum_agreeing_stake(self.committee, offset_us))
            .then_some(offset_us)
    }

    /// Returns the latest time that a quorum's clocks have reached. One slow clock in that quorum would stop the
    /// log, so a later time counts too if every anchor and more than half of all stake have reached it. So does
    /// one that the anchors of a blocking set have reached, since one of them is honest even if they disagree.
    pub fn estimate_offset_us(&self) -> Option<i64> {
        let find_offset_us = |samples: &Samples, is_sufficient: &dyn Fn(u64) -> bool| {
            Some(samples.find_latest_reached(is_sufficient)?.clamp_offset(self.wall_offset_us))
        };
        let (total_stake, anchor_stake) = (self.committee.get_total_stake(), self.anchors.sum_stake());
        let quorum_us = find_offset_us(&self.clocks, &|stake| self.committee.is_quorum(stake))?;
        let majority_us = find_offset_us(&self.clocks, &|stake| stake > total_stake / 2)?;
        let anchors_us = find_offset_us(&self.anchors, &|stake| stake == anchor_stake);
        let blocking_us = find_offset_us(&self.anchors, &|stake| self.committee.is_blocking(stake));
        blocking_us.max(Some(quorum_us.max(majority_us.min(anchors_us.unwrap_or(i64::MAX)))))
    }

    pub fn is_cold_start(&self) -> bool {
        self.committee.is_quorum(self.clocks.sum_stake() - self.anchors.sum_stake())
    }

    /// Such a quorum holds an honest anchor, or could have caused a cold start at `offset_us` anyway.
    pub fn has_agreeing_quorum(&self, offset_us: i64) -> bool {
        self.committee.is_quorum(self.clocks.sum_agreeing_stake(self.committee, offset_us))
    }

    /// Whether the estimate `offset_us` is the median of all stake, whatever the missing verifiers would answer.
    pub fn is_median(&self, offset_us: i64) -> bool {
        let (total_stake, tolerance_us) =
            (self.committee.get_total_stake(), get_tolerance_us(self.committee));
        let sum_stake = |sign: i64| {
            self.clocks.sum_matching_stake(|range| {
                sign * (range.clamp_offset(offset_us) - offset_us) <= tolerance_us
            })
        };
        sum_stake(1) >= total_stake.div_ceil(2) && sum_stake(-1) > total_stake / 2
    }
}
