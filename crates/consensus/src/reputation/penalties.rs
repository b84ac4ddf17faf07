//! Which sequencers have lost their turns for what they did while leading, and for how long.

use std::collections::BTreeMap;

use attestlog_types::NodeIndex;

use crate::ComplaintReason;

const MAX_DOUBLINGS: u32 = 5;
/// A second ambiguous offence within this many base penalties counts.
const WARNING_PENALTIES: u64 = 2;
/// Offences are forgotten this many base penalties after the last penalty ended.
const MEMORY_PENALTIES: u64 = 20;

#[derive(Clone, Copy, Debug)]
struct Penalty {
    reason: ComplaintReason,
    /// A fault elsewhere could also explain the offence.
    is_ambiguous: bool,
    end_us: u64,
    doubling_count: u32,
    /// The sequencer has not completed a good term since.
    needs_probation: bool,
}

#[derive(Debug)]
pub(crate) struct Penalties {
    base_penalty_us: u64,
    sequencer_count: usize,
    warning_window_us: u64,
    penalties: BTreeMap<NodeIndex, Penalty>,
    warning_times_us: BTreeMap<NodeIndex, u64>,
}

impl Penalties {
    /// Long terms add `extra_cycle_us` to the time between two turns of a sequencer.
    pub fn new(base_penalty_us: u64, extra_cycle_us: u64, sequencer_count: usize) -> Self {
        Self {
            warning_window_us: WARNING_PENALTIES * base_penalty_us + extra_cycle_us,
            base_penalty_us,
            sequencer_count,
            penalties: BTreeMap::new(),
            warning_times_us: BTreeMap::new(),
        }
    }

    pub fn find_reason(&self, sequencer: NodeIndex, now_us: u64) -> Option<ComplaintReason> {
        self.penalties.get(&sequencer).filter(|penalty| now_us < penalty.end_us).map(|penalty| penalty.reason)
    }

    pub fn is_on_probation(&self, sequencer: NodeIndex) -> bool {
        self.penalties.get(&sequencer).is_some_and(|penalty| penalty.needs_probation)
    }

    /// For an offence that a fault elsewhere could also explain. The first one is only a warning.
    pub fn record_suspicion(&mut self, sequencer: NodeIndex, reason: ComplaintReason, now_us: u64) {
        if self.is_on_probation(sequencer) || self.list_warned_sequencers(now_us).contains(&sequencer) {
            self.start_penalty(sequencer, reason, true, now_us);
        }
        self.record_warning(sequencer, now_us);
    }

    pub fn record_offence(&mut self, sequencer: NodeIndex, reason: ComplaintReason, now_us: u64) {
        let is_ambiguous = reason < ComplaintReason::Censoring;
        self.start_penalty(sequencer, reason, is_ambiguous, now_us);
        if is_ambiguous {
            self.record_warning(sequencer, now_us);
        }
    }

    fn list_warned_sequencers(&self, now_us: u64) -> Vec<NodeIndex> {
        let warnings =
            self.warning_times_us.iter().filter(|(_, time_us)| now_us < **time_us + self.warning_window_us);
        warnings.map(|(sequencer, _)| *sequencer).collect()
    }

    /// If most sequencers have trouble, as on a busy machine, none is worse than its peers.
    pub fn record_warning(&mut self, sequencer: NodeIndex, now_us: u64) {
        self.warning_times_us.insert(sequencer, now_us);
        if 2 * self.list_warned_sequencers(now_us).len() > self.sequencer_count {
            self.penalties.retain(|_, penalty| !penalty.is_ambiguous);
        }
    }

    fn start_penalty(
        &mut self,
        sequencer: NodeIndex,
        reason: ComplaintReason,
        is_ambiguous: bool,
        now_us: u64,
    ) {
        let memory_us = MEMORY_PENALTIES * self.base_penalty_us;
        let previous = self.penalties.get(&sequencer).filter(|penalty| now_us < penalty.end_us + memory_us);
        // One term can yield several offences, which count once.
        let doubling_count =
            previous.map_or(0, |penalty| penalty.doubling_count + u32::from(now_us >= penalty.end_us));
        // The longer a failed probation stalls payments, the rarer it must be to stay out of the 99th percentile.
        let min_doubling_count = match reason {
            ComplaintReason::Censoring | ComplaintReason::Lying => 2,
            ComplaintReason::Stalled | ComplaintReason::Backdating => 1,
            _ => 0,
        };
        let doubling_count = doubling_count.clamp(min_doubling_count, MAX_DOUBLINGS);
        let end_us = now_us + (self.base_penalty_us << doubling_count);
        let is_milder = previous.is_some_and(|previous| {
            now_us < previous.end_us && (!is_ambiguous, reason) < (!previous.is_ambiguous, previous.reason)
        });
        if !is_milder {
            let penalty = Penalty { reason, is_ambiguous, end_us, doubling_count, needs_probation: true };
            self.penalties.insert(sequencer, penalty);
        }
    }

    /// Also ends a running penalty, which too few other verifiers shared.
    pub fn record_good_term(&mut self, sequencer: NodeIndex, now_us: u64) {
        if let Some(penalty) = self.penalties.get_mut(&sequencer) {
            (penalty.end_us, penalty.needs_probation) = (penalty.end_us.min(now_us), false);
        }
    }

    pub fn clear(&mut self) {
        self.penalties.clear();
        self.warning_times_us.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_end_us(penalties: &Penalties, start_us: u64) -> u64 {
        (start_us..).find(|now_us| penalties.find_reason(0, *now_us).is_none()).unwrap()
    }

    #[test]
    fn penalty_doubles_up_to_a_limit_and_is_forgotten() {
        let (mut penalties, mut now_us) = (Penalties::new(30, 0, 4), 0);
        for expected_us in [30, 60, 120, 240, 480, 960, 960] {
            penalties.record_offence(0, ComplaintReason::Slow, now_us);
            penalties.record_offence(0, ComplaintReason::Slow, now_us);
            assert_eq!(find_end_us(&penalties, now_us) - now_us, expected_us);
            now_us += expected_us;
        }
        penalties.record_offence(0, ComplaintReason::Slow, now_us + 600);
        assert_eq!(find_end_us(&penalties, now_us + 600), now_us + 630);
    }

    #[test]
    fn trouble_of_most_sequencers_lifts_only_the_ambiguous_penalties() {
        let mut penalties = Penalties::new(30, 0, 4);
        penalties.record_offence(0, ComplaintReason::Lying, 0);
        penalties.record_offence(1, ComplaintReason::Slow, 0);
        for (sequencer, expected_reason) in [(2, Some(ComplaintReason::Slow)), (3, None)] {
            penalties.record_suspicion(sequencer, ComplaintReason::Stalled, 1);
            assert_eq!(penalties.find_reason(1, 1), expected_reason);
        }
        assert_eq!(penalties.find_reason(0, 1), Some(ComplaintReason::Lying));
    }

    #[test]
    fn suspicion_counts_when_repeated_soon() {
        let mut penalties = Penalties::new(30, 0, 4);
        for (now_us, is_listed) in [(0, false), (60, false), (119, true)] {
            penalties.record_suspicion(0, ComplaintReason::Overrun, now_us);
            assert_eq!(penalties.find_reason(0, now_us).is_some(), is_listed);
        }
    }
}
