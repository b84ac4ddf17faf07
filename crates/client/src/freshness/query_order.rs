//! Chooses the verifiers that a round asks first. Between machines, the packets of rounds slow payments.

use std::cmp::Reverse;
use std::time::Duration;

use attestlog_types::{Committee, NodeIndex};
use tokio::time::Instant;

const DEMOTION_DURATION: Duration = Duration::from_secs(2);
/// A round asks this fraction of the stake beyond a quorum, so that it need not wait for the slowest replies.
const STAKE_PER_MARGIN: u64 = 10;

pub(super) struct QueryOrder {
    /// Highest stake first, each with the end of its demotion.
    verifiers: Vec<(NodeIndex, Option<Instant>)>,
}

impl QueryOrder {
    /// `rotation` spreads callers over the verifiers of equal stake.
    pub fn new(committee: &Committee, rotation: usize) -> Self {
        let mut verifiers: Vec<_> = committee.get_verifiers().map(|verifier| (verifier, None)).collect();
        verifiers.rotate_left(rotation % committee.get_verifiers().len());
        verifiers.sort_by_key(|(verifier, _)| Reverse(committee.get_stake(*verifier)));
        Self { verifiers }
    }

    /// Returns the verifiers to ask at once, and the others in order of preference.
    pub fn split_verifiers(&self, committee: &Committee, now: Instant) -> (Vec<NodeIndex>, Vec<NodeIndex>) {
        let mut verifiers = self.verifiers.clone();
        verifiers.sort_by_key(|(_, demotion_end)| demotion_end.is_some_and(|time| now < time));
        let (margin, mut asked_stake) = (committee.get_total_stake().div_ceil(STAKE_PER_MARGIN), 0u64);
        verifiers.into_iter().map(|(verifier, _)| verifier).partition(|verifier| {
            let is_needed = !committee.is_quorum(asked_stake.saturating_sub(margin));
            asked_stake += committee.get_stake(*verifier);
            is_needed
        })
    }

    pub fn demote_verifiers(&mut self, verifiers: &[NodeIndex], now: Instant) {
        for (_, demotion_end) in
            self.verifiers.iter_mut().filter(|(verifier, _)| verifiers.contains(verifier))
        {
            *demotion_end = Some(now + DEMOTION_DURATION);
        }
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

    #[test]
    fn highest_stakes_are_asked_unless_they_are_demoted() {
        let cluster = TestCluster::new(&[1, 5, 1, 5, 1, 5, 1, 1], 1, 0);
        let (committee, now) = (cluster.genesis.get_first_committee(), Instant::now());
        let mut order = QueryOrder::new(committee, 0);
        assert_eq!(order.split_verifiers(committee, now), (vec![1, 3, 5, 0], vec![2, 4, 6, 7]));
        order.demote_verifiers(&[0], now);
        assert_eq!(order.split_verifiers(committee, now), (vec![1, 3, 5, 2], vec![4, 6, 7, 0]));
        assert_eq!(order.split_verifiers(committee, now + DEMOTION_DURATION).0, [1, 3, 5, 0]);
    }
}
