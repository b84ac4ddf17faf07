//! A member's conditions for the scheduled epoch. The ledger activates it only with the statements of five sixths of
//! the new stake, so correct members enforce what no block can show, such as which node holds which blocks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_replica::Replica;
use attestlog_types::epoch::{EpochConfig, Readiness};
use attestlog_types::holdings::{Holdings, PERMANENT_LIFETIME_MS, subtract_ranges};
use attestlog_types::protocol_version::{get_latest_version, get_supported_versions};
use attestlog_types::{Committee, NodeIndex, PublicKey, Role, SigningKey};

use crate::coverage::{Coverage, Subject, compute_coverage, extend_current_holdings};

/// From the node's status.
pub struct MemberHealth {
    pub is_ready: bool,
    pub is_voting: bool,
    pub problem: Option<String>,
}

/// Which of the heights up to `last_height` each reachable node holds.
#[derive(Clone)]
pub struct HoldingsSurvey {
    holdings: BTreeMap<NodeIndex, Holdings>,
    last_height: u64,
    /// By node, how long it keeps a block. The caller may add the last statements of nodes that are silent now.
    pub lifetimes_ms: BTreeMap<NodeIndex, u64>,
    /// Since the surveying node's start and its last state sync, the blocks that it lacks have met the conditions of
    /// the history gate, or every member has stated that it lacks them too.
    pub is_own_gap_safe: bool,
}

impl HoldingsSurvey {
    /// `holdings` must be well formed. A node whose final block is older than `current_timestamp_us` lags.
    pub fn new(
        mut holdings: BTreeMap<NodeIndex, Holdings>,
        last_height: u64,
        current_timestamp_us: u64,
    ) -> Self {
        extend_current_holdings(&mut holdings, last_height, current_timestamp_us);
        let lifetimes_ms = holdings.iter().map(|(node, stated)| (*node, stated.get_lifetime_ms())).collect();
        Self { holdings, last_height, lifetimes_ms, is_own_gap_safe: false }
    }

    /// Fails while a node that `scheduled` removes from `current` keeps heights that the others do not keep as long.
    ///
    /// A silent node may only be restarting, so it is assumed to hold every height for its last stated lifetime. A
    /// node that has stated none to `own_node` keeps them for ever, unless it is no observer and older members can
    /// judge it.
    pub fn check_handover(
        &self,
        own_node: NodeIndex,
        current: &Committee,
        scheduled: &Arc<EpochConfig>,
    ) -> Result<(), String> {
        let next = Committee::new(scheduled.clone(), *current.get_base_header());
        let can_defer = can_defer_to_older_verifiers(own_node, &next);
        let mut remaining = self.holdings.clone();
        remaining.retain(|node, _| next.is_member(*node));
        for (node, member) in current.iter_members().filter(|(node, _)| !next.is_member(*node)) {
            let stated = self.holdings.get(&node);
            let default_ms = (member.role == Role::Observer || !can_defer).then_some(PERMANENT_LIFETIME_MS);
            let lifetime_ms = self.lifetimes_ms.get(&node).copied().or(default_ms);
            let Some(lifetime_ms) = lifetime_ms else { continue };
            let kept_ranges = stated
                .map_or(vec![1..=self.last_height], |it| list_kept_ranges(it, lifetime_ms, self.last_height));
            let Some(first_height) = kept_ranges.first().map(|range| *range.start()) else { continue };
            let subject = Subject { own_node: None, lifetime_ms };
            let coverage = compute_coverage(&next, &remaining, subject, self.last_height);
            // The log grows after the operator has given up the node's blocks, so that also covers the newer ones.
            // An earlier loss is no such consent, and includes no block that still has a copy.
            let has_consent =
                coverage.iter().any(|(heights, it)| heights.contains(&first_height) && it.is_accepted(&next))
                    && coverage.iter().any(|(_, it)| it.is_accepted(&next) && it.copy_count > 0);
            let is_safe = |it: &Coverage| {
                it.is_handed_over(&next) || (has_consent && it.copy_count > 0 && !it.has_observer())
            };
            let safe_ranges = coverage.iter().filter(|(_, it)| is_safe(it));
            let ranges = subtract_ranges(kept_ranges, safe_ranges.map(|(heights, _)| heights.clone()));
            if let Some((first, last)) = ranges.first().zip(ranges.last()) {
                // Without an observer, the range grows as the others prune, so a narrower consent would never suffice.
                let has_observer = coverage.last().is_some_and(|(_, it)| it.has_observer());
                let last_height = if has_observer { *last.end() } else { self.last_height };
                return Err(describe_dependency(&member.name, *first.start()..=last_height));
            }
        }
        Ok(())
    }
}

/// The oldest verifiers with over a sixth of the stake never defer, so their objection alone prevents an activation.
fn can_defer_to_older_verifiers(node: NodeIndex, next: &Committee) -> bool {
    let older_stake: u64 = next.get_verifiers().filter(|it| *it < node).map(|it| next.get_stake(it)).sum();
    !next.is_verifier(node) || older_stake > next.get_total_stake() / 6
}

/// Returns the heights up to `last_height` that leave with a node: also those that followed its statement, and those
/// that it cannot read for now.
fn list_kept_ranges(stated: &Holdings, lifetime_ms: u64, last_height: u64) -> Vec<RangeInclusive<u64>> {
    let later = [stated.durable_height + 1..=last_height];
    let stored = [&stated.held_ranges[..], &stated.unreadable_ranges, &later].concat();
    let expired = (lifetime_ms < PERMANENT_LIFETIME_MS).then_some(0..=stated.expired_height);
    let kept = subtract_ranges(stored, expired).into_iter().chain(stated.archived_ranges.clone());
    subtract_ranges(kept, [0..=0, last_height + 1..=u64::MAX])
}

fn describe_dependency(name: &str, heights: RangeInclusive<u64>) -> String {
    let (first, last) = heights.into_inner();
    format!(
        "heights {first} to {last} are not safe without {name}; keep it running until the next epoch's observers \
         have backfilled them, or give them up with `attestlog accept-loss --force --heights {first}-{last}`, \
         and after the change delete each accepted-losses.toml, or only that entry if it has others, so that wipes \
         wait for those heights again"
    )
}

/// Returns `None` if no change is scheduled, and otherwise the statement of `replica` or why there is none.
///
/// `load_key` returns the private key of the node's scheduled public key.
pub fn state_readiness(
    replica: &Replica,
    health: MemberHealth,
    survey: Option<&HoldingsSurvey>,
    load_key: impl FnOnce(&PublicKey) -> Result<SigningKey, String>,
) -> Option<Result<Readiness, String>> {
    let membership = replica.get_membership();
    let (config, epochs) = (membership.scheduled.as_ref()?, &membership.epochs);
    let sign_statement = || {
        let member = config.find_member(replica.node).ok_or("it is not a member of the scheduled epoch")?;
        let version = config.protocol_version;
        if !get_supported_versions().contains(&version) {
            let latest_version = get_latest_version();
            return Err(format!(
                "its binary lacks protocol version {version}; its latest is {latest_version}"
            ));
        }
        epochs.check_successor(config).map_err(|error| error.to_string())?;
        let key = load_key(&member.public_key)?;
        if !health.is_ready || (!health.is_voting && membership.committee.is_verifier(member.id)) {
            return Err(health.problem.unwrap_or("it is catching up".into()));
        }
        if epochs.get_latest().get_nodes().any(|node| config.find_member(node).is_none()) {
            // A survey from before the first block shows no node as a keeper.
            let survey = survey.filter(|survey| survey.last_height > 0);
            let survey = survey.ok_or("it does not know yet which blocks its peers hold")?;
            survey.check_handover(replica.node, epochs.get_latest(), config)?;
        }
        let holds_history = replica.chain.get_reader().count_missing_blocks() == 0;
        let timestamp_us = replica.chain.get_head().timestamp_us;
        Ok(Readiness::sign(&config.compute_hash(), member.id, &key, timestamp_us, holds_history))
    };
    Some(sign_statement())
}

#[cfg(test)]
mod tests {
    use attestlog_types::holdings::LogStart;
    use attestlog_types::testing::{TestCluster, derive_test_key};

    use super::*;

    const LEAVING: [NodeIndex; 2] = [5, 6];

    fn hold_from(first_height: u64, expired_height: Option<u64>) -> Holdings {
        Holdings {
            durable_height: 100,
            held_ranges: vec![first_height..=100],
            has_retention: expired_height.is_some(),
            expired_height: expired_height.unwrap_or(0),
            lifetime_ms: expired_height.map(|_| 90),
            ..Holdings::default()
        }
    }

    /// Verifiers 0 to 3 and sequencer 4 prune up to height 60, and observers 5 and 6 hold everything, unless `edits`
    /// say otherwise. The change removes `removed`, and adds `added_count` observers from id 7 on.
    fn check_change(
        removed: &[NodeIndex],
        added_count: u16,
        edits: &[(NodeIndex, Option<Holdings>)],
    ) -> Result<(), String> {
        check_change_on(3, &[], removed, added_count, edits)
    }

    /// `own_node` judges the change, and remembers `lifetimes_ms` of silent nodes.
    fn check_change_on(
        own_node: NodeIndex,
        lifetimes_ms: &[(NodeIndex, u64)],
        removed: &[NodeIndex],
        added_count: u16,
        edits: &[(NodeIndex, Option<Holdings>)],
    ) -> Result<(), String> {
        let cluster = TestCluster::new(&[1; 4], 1, 1);
        let add_observers = |config: &EpochConfig, count| {
            let mut config = config.clone();
            for _ in 0..count {
                let name = format!("observer-{}", config.next_node_id);
                config.add_member(&name, Role::Observer, 0, derive_test_key(&name).get_public_key());
            }
            config
        };
        let current = add_observers(cluster.committee.get_config(), 2);
        let mut scheduled = add_observers(&current, added_count);
        scheduled.nodes.retain(|member| !removed.contains(&member.id));
        let mut holdings = BTreeMap::from_iter((0..5).map(|node| (node, hold_from(41, Some(60)))));
        holdings.extend(LEAVING.map(|node| (node, hold_from(1, None))));
        for (node, stated) in edits {
            holdings.remove(node);
            holdings.extend(stated.clone().map(|stated| (*node, stated)));
        }
        let current = Committee::new(current.into(), *cluster.genesis.get_header());
        let mut survey = HoldingsSurvey::new(holdings, 100, u64::MAX);
        survey.lifetimes_ms.extend(lifetimes_ms.iter().copied());
        survey.check_handover(own_node, &current, &scheduled.into())
    }

    #[test]
    fn oldest_remaining_verifier_takes_a_silent_stranger_for_a_keeper() {
        let mut edits = Vec::from(LEAVING.map(|node| (node, Some(hold_from(41, Some(60))))));
        edits.push((0, None));
        assert!(check_change_on(1, &[], &[0], 0, &edits).unwrap_err().starts_with("heights 1 to 100 "));
        assert_eq!(check_change_on(1, &[(0, 90)], &[0], 0, &edits), Ok(()));
        for own_node in [2, 4, 5] {
            assert_eq!(check_change_on(own_node, &[], &[0], 0, &edits), Ok(()));
        }
        assert_eq!(check_change_on(1, &[], &[0], 0, &[(0, None)]), Ok(()));
    }

    #[test]
    fn raised_retention_replaces_no_block_that_was_pruned_before() {
        let keeper = Some(Holdings { lifetime_ms: Some(700), ..hold_from(1, Some(0)) });
        let raise_retention = |age_ms: u64| {
            let log_start = Some(LogStart { height: 41, first_position: 0, timestamp_us: 0 });
            let (lifetime_ms, final_timestamp_us) = (Some(800), 1000 * age_ms);
            Some(Holdings { lifetime_ms, final_timestamp_us, log_start, ..hold_from(41, Some(40)) })
        };
        for keeper in [keeper, None] {
            let check_removal = |age_ms| {
                let edits = [(5, keeper.clone()), (6, raise_retention(age_ms))];
                check_change_on(3, &[(5, 700)], &[5], 0, &edits)
            };
            assert!(check_removal(699).unwrap_err().starts_with("heights 1 to "));
            assert_eq!(check_removal(700), Ok(()));
        }
    }

    #[test]
    fn new_observers_must_hold_what_the_leaving_ones_keep() {
        let backfill_to = |node, first_height| (node, Some(hold_from(first_height, None)));
        let message = check_change(&LEAVING, 2, &[backfill_to(7, 1), backfill_to(8, 51)]).unwrap_err();
        assert!(message.starts_with("heights 1 to 50 are not safe without observer-5"), "{message}");
        assert_eq!(check_change(&LEAVING, 2, &[backfill_to(7, 1), backfill_to(8, 1)]), Ok(()));
        assert_eq!(check_change(&LEAVING, 1, &[backfill_to(7, 1)]), Ok(()));
        assert!(check_change(&LEAVING, 1, &[backfill_to(7, 41), (5, None), (6, None)]).is_err());
        // The verifiers still hold every block, and would prune while the observer backfills.
        let mut edits = Vec::from_iter((0..5).map(|node| (node, Some(hold_from(1, Some(0))))));
        edits.push(backfill_to(7, 90));
        assert!(check_change(&LEAVING, 1, &edits).is_err());
    }

    #[test]
    fn last_keeper_does_not_leave_before_the_first_pruning() {
        let retain = |lifetime_ms| Some(Holdings { lifetime_ms: Some(lifetime_ms), ..hold_from(1, Some(0)) });
        let others = Vec::from_iter((0..7).map(|node| (node, retain(90))));
        for (node, lifetime_ms) in
            [(0, 700), (4, PERMANENT_LIFETIME_MS), (5, 700), (5, PERMANENT_LIFETIME_MS)]
        {
            let mut edits = [&others[..], &[(node, retain(lifetime_ms))]].concat();
            assert!(check_change(&[node], 0, &edits).unwrap_err().starts_with("heights 1 to 100 "));
            assert_eq!(check_change(&[1], 0, &edits), Ok(()));
            edits.push((2, retain(lifetime_ms)));
            assert_eq!(check_change(&[node], 0, &edits), Ok(()));
        }
    }

    #[test]
    fn last_keeper_does_not_leave_on_a_statement_that_omits_its_blocks() {
        let before_first_block = Holdings::default();
        let unreadable = Holdings { unreadable_ranges: vec![1..=60], ..hold_from(61, None) };
        for keeper in [before_first_block, unreadable] {
            // The other observer lacks the oldest blocks.
            let edits = [(5, Some(keeper)), (6, Some(hold_from(61, None)))];
            let message = check_change(&[5], 0, &edits).unwrap_err();
            assert!(
                message.starts_with("heights 1 to 60 ") && message.contains("accepted-losses.toml"),
                "{message}"
            );
        }
    }

    /// Known limit: no statement can prove what a disk holds, and the liar could equally delete a real copy afterwards.
    #[test]
    #[should_panic(expected = "the last keepers leave")]
    fn false_claim_of_an_archive_does_not_let_the_last_keepers_leave() {
        let liar = Holdings { archived_ranges: vec![1..=40], lifetime_ms: None, ..hold_from(41, Some(60)) };
        assert!(check_change(&LEAVING, 0, &[(0, Some(liar))]).is_err(), "the last keepers leave");
    }

    #[test]
    fn earlier_loss_is_no_consent_to_the_removal_of_the_last_keeper() {
        let accept_loss = |holdings| Some(Holdings { accepted_losses: vec![1..=40], ..holdings });
        let mut edits = Vec::from_iter((0..7).map(|node| (node, accept_loss(hold_from(41, Some(0))))));
        edits.push((5, accept_loss(hold_from(41, None))));
        assert!(check_change(&[5], 0, &edits).unwrap_err().starts_with("heights 41 to 100 "));
        edits.push((5, None));
        assert!(check_change(&[5], 0, &edits).unwrap_err().starts_with("heights 41 to 100 "));
    }

    #[test]
    fn last_keeper_leaves_only_after_an_archive_a_retention_or_an_accepted_loss() {
        assert_eq!(check_change(&[0, 5], 0, &[(5, None)]), Ok(()));
        assert!(check_change(&[5], 0, &[(6, None)]).is_err());
        assert!(check_change(&LEAVING, 0, &[]).unwrap_err().starts_with("heights 1 to 100 "));
        let archive =
            Some(Holdings { archived_ranges: vec![1..=40], lifetime_ms: None, ..hold_from(41, Some(60)) });
        assert_eq!(check_change(&LEAVING, 0, &[(0, archive.clone())]), Ok(()));
        let pruning = LEAVING.map(|node| (node, Some(hold_from(41, Some(59)))));
        assert_eq!(check_change(&LEAVING, 0, &pruning), Ok(()));
        for keeper in [archive, Some(hold_from(1, None))] {
            assert!(check_change(&[4], 0, &[&pruning[..], &[(4, keeper)]].concat()).is_err());
        }
        let accepting = Holdings { accepted_losses: vec![1..=60], ..hold_from(41, Some(60)) };
        let edits = Vec::from_iter((0..3).map(|node| (node, Some(accepting.clone()))));
        assert_eq!(check_change(&LEAVING, 0, &edits), Ok(()));
        assert!(check_change(&LEAVING, 0, &edits[1..]).is_err());
    }
}
