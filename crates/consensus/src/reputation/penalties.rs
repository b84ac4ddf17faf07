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
    end_us: u64,
    doubling_count: u32,
    /// The sequencer has not completed a good term since.
    needs_probation: bool,
}

#[derive(Debug)]
pub(crate) struct Penalties {
    base_penalty_us: u64,
    penalties: BTreeMap<NodeIndex, Penalty>,
    warning_times_us: BTreeMap<NodeIndex, u64>,
}

impl Penalties {
    pub fn new(base_penalty_us: u64) -> Self {
        Self { base_penalty_us, penalties: BTreeMap::new(), warning_times_us: BTreeMap::new() }
    }

    pub fn find_reason(&self, sequencer: NodeIndex, now_us: u64) -> Option<ComplaintReason> {
        self.penalties.get(&sequencer).filter(|penalty| now_us < penalty.end_us).map(|penalty| penalty.reason)
    }

    pub fn is_on_probation(&self, sequencer: NodeIndex) -> bool {
        self.penalties.get(&sequencer).is_some_and(|penalty| penalty.needs_probation)
    }

    /// For an offence that a fault elsewhere could also explain. The first one is only a warning.
    pub fn record_suspicion(&mut self, sequencer: NodeIndex, reason: ComplaintReason, now_us: u64) {
        let warning_us = self.warning_times_us.insert(sequencer, now_us);
        if self.is_on_probation(sequencer)
            || warning_us.is_some_and(|time_us| now_us < time_us + WARNING_PENALTIES * self.base_penalty_us)
        {
            self.record_offence(sequencer, reason, now_us);
        }
    }

    pub fn record_offence(&mut self, sequencer: NodeIndex, reason: ComplaintReason, now_us: u64) {
        let memory_us = MEMORY_PENALTIES * self.base_penalty_us;
        let previous = self.penalties.get(&sequencer).filter(|penalty| now_us < penalty.end_us + memory_us);
        // One term can yield several offences, which count once.
        let doubling_count =
            previous.map_or(0, |penalty| penalty.doubling_count + u32::from(now_us >= penalty.end_us));
        // The longer a failed probation stalls payments, the rarer it must be to stay out of the 99th percentile.
        let min_doubling_count = match reason {
            ComplaintReason::Censoring | ComplaintReason::Lying => 2,
            ComplaintReason::Stalled => 1,
            _ => 0,
        };
        let doubling_count = doubling_count.clamp(min_doubling_count, MAX_DOUBLINGS);
        let end_us = now_us + (self.base_penalty_us << doubling_count);
        let is_milder = previous.is_some_and(|penalty| now_us < penalty.end_us && reason < penalty.reason);
        if !is_milder {
            self.penalties
                .insert(sequencer, Penalty { reason, end_us, doubling_count, needs_probation: true });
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
        let (mut penalties, mut now_us) = (Penalties::new(30), 0);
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
    fn suspicion_counts_when_repeated_soon() {
        let mut penalties = Penalties::new(30);
        for (now_us, is_listed) in [(0, false), (60, false), (119, true)] {
            penalties.record_suspicion(0, ComplaintReason::Overrun, now_us);
            assert_eq!(penalties.find_reason(0, now_us).is_some(), is_listed);
        }
    }
}
