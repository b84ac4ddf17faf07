//! Chooses the verifiers that a round asks first. Between machines, the packets of rounds slow payments.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use attestlog_types::{Committee, NodeIndex};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::find_quorum_bound;
use crate::reply_delays::{ReplyDelays, add_tolerance};

const DEMOTION_DURATION: Duration = Duration::from_secs(2);
/// A round asks this fraction of the stake beyond a quorum, so that it need not wait for the slowest replies.
const STAKE_PER_MARGIN: u64 = 10;

pub(super) struct QueryOrder {
    pub delays: ReplyDelays,
    /// Spreads callers over the verifiers of equal stake.
    rotation: usize,
    demotion_ends: Mutex<HashMap<NodeIndex, Instant>>,
}

pub(super) struct RoundPlan {
    /// The verifiers to ask at once, and at most one further node, whose delay this measures.
    pub first_nodes: Vec<NodeIndex>,
    /// The remaining verifiers, in order of preference.
    pub other_verifiers: Vec<NodeIndex>,
    /// The expected delay of the fastest quorum.
    pub quorum_delay: Duration,
}

impl QueryOrder {
    pub fn new(rotation: usize) -> Self {
        Self { delays: ReplyDelays::default(), rotation, demotion_ends: Mutex::default() }
    }

    /// Prefers the highest stakes among the verifiers that are about as prompt as the fastest quorum, and then the
    /// shortest delays.
    pub fn plan_round(&self, committee: &Committee, now: Instant) -> RoundPlan {
        let demotion_ends = self.demotion_ends.lock();
        let estimate_delay = |verifier| match demotion_ends.get(&verifier) {
            Some(end) if now < *end => Duration::MAX,
            _ => self.delays.estimate_delay(verifier, now).unwrap_or_default(),
        };
        let mut verifiers = Vec::from_iter(committee.get_verifiers().map(|it| (it, estimate_delay(it))));
        let mut delays =
            Vec::from_iter(verifiers.iter().map(|(it, delay)| (*delay, committee.get_stake(*it))));
        delays.sort_unstable();
        let quorum_delay = find_quorum_bound(committee, &delays).expect("all verifiers are a quorum");
        let max_prompt_delay = add_tolerance(quorum_delay);
        verifiers.rotate_left(self.rotation % delays.len());
        verifiers
            .sort_by_key(|(it, delay)| (max_prompt_delay.max(*delay), Reverse(committee.get_stake(*it))));

        let (margin, mut asked_stake) = (committee.get_total_stake().div_ceil(STAKE_PER_MARGIN), 0u64);
        let (mut first_nodes, mut other_verifiers): (Vec<_>, Vec<_>) =
            verifiers.into_iter().map(|(verifier, _)| verifier).partition(|verifier| {
                let is_needed = !committee.is_quorum(asked_stake.saturating_sub(margin));
                asked_stake += committee.get_stake(*verifier);
                is_needed
            });
        let unasked_nodes = other_verifiers.iter().copied().chain(committee.get_observers());
        if let Some(probe) = self.delays.select_probe(unasked_nodes, now) {
            other_verifiers.retain(|verifier| *verifier != probe);
            first_nodes.push(probe);
        }
        RoundPlan { first_nodes, other_verifiers, quorum_delay }
    }

    pub fn demote_verifiers(&self, verifiers: impl Iterator<Item = NodeIndex>, now: Instant) {
        self.demotion_ends.lock().extend(verifiers.map(|verifier| (verifier, now + DEMOTION_DURATION)));
    }
}

/// Takes verifiers from `others` until they hold the stake of `failed`, so that those asked remain a quorum.
pub(super) fn take_replacements(
    committee: &Committee,
    failed: NodeIndex,
    others: &mut impl Iterator<Item = NodeIndex>,
) -> impl Iterator<Item = NodeIndex> {
    let mut missing_stake = committee.get_stake(failed);
    std::iter::from_fn(move || {
        let verifier = if missing_stake > 0 { others.next()? } else { return None };
        missing_stake = missing_stake.saturating_sub(committee.get_stake(verifier));
        Some(verifier)
    })
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;
    use crate::reply_delays::tests::record_reply;

    #[tokio::test(start_paused = true)]
    async fn highest_stakes_are_asked_unless_they_are_slow_or_demoted() {
        let cluster = TestCluster::new(&[1, 5, 1, 5, 1, 5, 1, 1], 1, 0);
        let (committee, order) = (cluster.genesis.get_first_committee(), QueryOrder::new(0));
        let split_nodes = |now| {
            let plan = order.plan_round(committee, now);
            (plan.first_nodes, plan.other_verifiers)
        };
        assert_eq!(split_nodes(Instant::now()), (vec![1, 3, 5, 0, 2], vec![4, 6, 7]));

        for (verifier, delay_ms) in [(4, 60), (0, 40), (6, 2), (7, 2), (2, 32), (1, 30), (3, 30), (5, 30)] {
            record_reply(&order.delays, verifier, delay_ms).await;
        }
        let now = Instant::now();
        // Verifier 4 has the oldest estimate, so it is the probe.
        assert_eq!(split_nodes(now), (vec![1, 3, 5, 2, 4], vec![6, 7, 0]));
        order.demote_verifiers([2].into_iter(), now);
        assert_eq!(split_nodes(now), (vec![1, 3, 5, 6, 4], vec![7, 0, 2]));
        assert_eq!(split_nodes(now + DEMOTION_DURATION).0, [1, 3, 5, 2, 4]);
    }
}
