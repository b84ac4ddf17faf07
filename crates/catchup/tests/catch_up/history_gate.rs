//! When statements open the gate of verifier 0, which lacks the heights from 6 that a state sync skipped.

use std::collections::BTreeMap;

use attestlog_catchup::{
    Assessor, HoldingStatement, RangeAtRisk, Shortage, SyncReply, SyncRequest, list_ranges_at_risk,
};
use attestlog_storage::ArchivedHeights;
use attestlog_types::NodeIndex;
use attestlog_types::holdings::Holdings;
use attestlog_types::testing::TestCluster;

use crate::backfill::create_cluster_with_gap;
use crate::cluster::{Cluster, SECOND_US};

/// Returns whether the gate opens while no peer serves a block, and each states what `change` leaves.
fn does_gate_open(change: impl Fn(NodeIndex, &mut Holdings) + 'static) -> bool {
    run_check(&mut create_cluster_with_statements(change))
}

fn create_cluster_with_statements(change: impl Fn(NodeIndex, &mut Holdings) + 'static) -> Cluster {
    let mut cluster = create_cluster_with_gap(100);
    let (genesis, keys) = (cluster.keys.genesis.clone(), cluster.keys.node_keys.clone());
    cluster.filter = Box::new(move |peer, request, reply| match (request, reply) {
        (SyncRequest::Holdings { nonce }, SyncReply::Holdings(mut statement)) => {
            change(peer, &mut statement.holdings);
            let statement = HoldingStatement::sign(
                genesis.get_first_committee(),
                &keys[usize::from(peer)],
                nonce,
                statement.holdings,
            );
            Some(SyncReply::Holdings(Box::new(statement)))
        }
        _ => Some(SyncReply::Unavailable),
    });
    cluster
}

fn run_check(cluster: &mut Cluster) -> bool {
    cluster.restart_catch_up(Default::default());
    cluster.catch_up.check_history();
    cluster.run_for(10 * SECOND_US);
    cluster.is_history_checked
}

fn remove_old_blocks(holdings: &mut Holdings) {
    holdings.held_ranges = vec![30..=holdings.durable_height];
}

#[test]
fn gate_needs_more_than_half_of_the_stake_for_every_lacked_height() {
    assert!(does_gate_open(|_, _| {}));
    // Half of the stake and the sequencer hold height 20.
    assert!(!does_gate_open(|peer, holdings| {
        if peer == 3 {
            holdings.held_ranges = vec![1..=19, 21..=holdings.durable_height];
        }
    }));
    // Verifier 0 holds the first five itself.
    assert!(does_gate_open(|_, holdings| holdings.held_ranges = vec![6..=holdings.durable_height]));
}

/// Returns whether the gate opens, and the shortages, if every peer has pruned the heights below 30.
fn check_with_archives(archived: ArchivedHeights) -> (bool, Vec<Shortage>) {
    let mut cluster = create_cluster_with_statements(|_, holdings| remove_old_blocks(holdings));
    cluster.nodes[0].store.reader.set_archived_heights(archived);
    let is_open = run_check(&mut cluster);
    (is_open, cluster.catch_up.get_ranges_at_risk().unwrap().iter().map(|range| range.shortage).collect())
}

fn list_in_archives(last_height: u64) -> ArchivedHeights {
    let stored = vec![1..=last_height];
    ArchivedHeights { has_archives: true, is_complete: true, stored, ..ArchivedHeights::default() }
}

#[test]
fn pruned_heights_must_be_in_the_own_archives() {
    assert_eq!(check_with_archives(list_in_archives(29)), (true, vec![]));
    assert_eq!(check_with_archives(list_in_archives(28)), (false, vec![Shortage::NoCopy]));
    assert_eq!(check_with_archives(ArchivedHeights::default()), (false, vec![Shortage::NoCopy]));
    assert!(!does_gate_open(|_, holdings| {
        remove_old_blocks(holdings);
        holdings.archived_ranges = vec![1..=29];
    }));
}

#[test]
fn unreachable_archive_delays_history_safe_but_not_the_gate() {
    for stored in [vec![], vec![1..=29]] {
        let archived = ArchivedHeights { has_archives: true, stored, ..ArchivedHeights::default() };
        assert_eq!(check_with_archives(archived), (true, vec![Shortage::UnconfirmedArchive]));
    }
    let read_back =
        ArchivedHeights { has_archives: true, prunable: vec![1..=29], ..ArchivedHeights::default() };
    assert_eq!(check_with_archives(read_back), (true, vec![]));
}

#[test]
fn listing_does_not_count_against_the_objection_of_a_third_of_the_stake() {
    let unreachable = ArchivedHeights { has_archives: true, ..ArchivedHeights::default() };
    let read_back = ArchivedHeights { prunable: vec![1..=29], ..list_in_archives(29) };
    for (archived, objector_count, is_open) in [
        (list_in_archives(29), 1, true),
        (list_in_archives(29), 2, false),
        (unreachable, 2, true),
        (read_back, 2, true),
    ] {
        let mut cluster =
            create_cluster_with_statements(move |peer, holdings| match peer <= objector_count {
                true => holdings.unarchived_ranges = vec![20..=29],
                false => remove_old_blocks(holdings),
            });
        cluster.nodes[0].store.reader.set_archived_heights(archived.clone());
        assert_eq!(run_check(&mut cluster), is_open, "{objector_count} objectors, {archived:?}");
    }
}

#[test]
fn unreachable_archive_does_not_stand_for_blocks_that_a_wiped_peer_still_awaits() {
    let mut cluster = create_cluster_with_statements(|peer, holdings| match peer {
        3 => {
            remove_old_blocks(holdings);
            holdings.awaited_ranges = vec![1..=29];
        }
        _ => holdings.unarchived_ranges = vec![20..=29],
    });
    let archived = ArchivedHeights { has_archives: true, ..ArchivedHeights::default() };
    cluster.nodes[0].store.reader.set_archived_heights(archived);
    assert!(!run_check(&mut cluster));
}

#[test]
fn listing_counts_only_with_the_statements_of_a_quorum() {
    for (peer_count, is_open) in [(1, false), (2, true)] {
        let mut cluster = create_cluster_with_statements(|_, holdings| remove_old_blocks(holdings));
        let mut filter = cluster.filter;
        cluster.filter =
            Box::new(move |peer, request, reply| filter(peer, request, reply).filter(|_| peer <= peer_count));
        cluster.nodes[0].store.reader.set_archived_heights(list_in_archives(200));
        assert_eq!(run_check(&mut cluster), is_open, "{peer_count} peers");
    }
}

#[test]
fn archived_heights_that_no_peer_holds_are_not_missing() {
    let mut cluster = create_cluster_with_statements(|_, holdings| remove_old_blocks(holdings));
    let reader = cluster.nodes[0].store.reader.clone();
    let missing_count = reader.count_missing_blocks();
    reader.set_archived_heights(list_in_archives(200));
    assert!(run_check(&mut cluster));
    assert_eq!(reader.count_missing_blocks(), missing_count - 24);
}

#[test]
fn loss_that_only_half_of_the_stake_accepted_keeps_the_gate_closed() {
    let accept_up_to = |last_accepting_peer| {
        move |peer, holdings: &mut Holdings| {
            remove_old_blocks(holdings);
            holdings.accepted_losses.extend((peer <= last_accepting_peer).then_some(1..=29));
        }
    };
    assert!(!does_gate_open(accept_up_to(2)));
    assert!(does_gate_open(accept_up_to(3)));
}

#[test]
fn malformed_replayed_and_foreign_statements_do_not_count() {
    assert!(!does_gate_open(|peer, holdings| match peer {
        1 => holdings.held_ranges = vec![1..=holdings.durable_height; 3],
        _ => remove_old_blocks(holdings),
    }));
    let mut cluster = create_cluster_with_gap(100);
    let holdings = cluster.nodes[3].store.reader.read_holdings();
    for (signer, is_current_nonce, is_valid) in [(3, false, false), (2, true, false), (3, true, true)] {
        let (genesis, key) = (cluster.keys.genesis.clone(), cluster.keys.node_keys[signer].clone());
        let holdings = holdings.clone();
        cluster.filter = Box::new(move |peer, request, reply| match request {
            SyncRequest::Holdings { nonce } if peer == 3 => {
                let nonce = if is_current_nonce { nonce } else { [0; 32] };
                Some(SyncReply::Holdings(Box::new(HoldingStatement::sign(
                    genesis.get_first_committee(),
                    &key,
                    nonce,
                    holdings.clone(),
                ))))
            }
            SyncRequest::Holdings { .. } => Some(reply),
            _ => Some(SyncReply::Unavailable),
        });
        assert_eq!(run_check(&mut cluster), is_valid, "signer {signer}, current nonce: {is_current_nonce}");
    }
}

#[test]
fn gate_opens_without_statements_once_the_log_is_backfilled() {
    let mut cluster = create_cluster_with_gap(100);
    cluster.filter =
        Box::new(|_, request, reply| (!matches!(request, SyncRequest::Holdings { .. })).then_some(reply));
    assert!(run_check(&mut cluster) && cluster.is_log_complete());
}

fn hold_from(first_height: u64) -> Holdings {
    Holdings { durable_height: 100, held_ranges: vec![first_height..=100], ..Holdings::default() }
}

fn backfill_from(first_height: u64) -> Holdings {
    Holdings { awaited_ranges: vec![1..=first_height - 1], ..hold_from(first_height) }
}

/// Nodes 0 to 3 are verifiers with the stakes 3, 1, 1 and 1, and nodes 4 and 5 have none.
fn assess(holdings: &[(NodeIndex, Holdings)], assessor: &Assessor) -> Vec<RangeAtRisk> {
    let committee = TestCluster::new(&[3, 1, 1, 1], 2, 1).committee;
    list_ranges_at_risk(&committee, holdings.iter().cloned().collect(), assessor, 100, u64::MAX)
}

fn list_shortages(holdings: &[(NodeIndex, Holdings)], assessor: &Assessor) -> Vec<Shortage> {
    assess(holdings, assessor).into_iter().map(|range| range.shortage).collect()
}

fn create_assessor(node: NodeIndex) -> Assessor {
    Assessor { node: Some(node), ..Assessor::default() }
}

#[test]
fn tool_counts_the_stake_and_the_archives_of_all_nodes() {
    let assess =
        |holdings: &[_]| assess(holdings, &Assessor::from_tool(&BTreeMap::from_iter(holdings.to_vec())));
    let mut holdings = [(0, backfill_from(11)), (1, backfill_from(21)), (5, backfill_from(6))];
    let minority = |holding_stake| Shortage::Minority { holding_stake, total_stake: 6 };
    let expected = [(1..=5, Shortage::NoCopy), (6..=10, minority(0)), (11..=20, minority(3))];
    assert_eq!(assess(&holdings), expected.map(|(heights, shortage)| RangeAtRisk { heights, shortage }));
    holdings[2].1.archived_ranges = vec![1..=20];
    assert_eq!(assess(&holdings), []);
    holdings[2].1.has_unlisted_archive = true;
    assert_eq!(assess(&holdings)[0], RangeAtRisk { heights: 1..=5, shortage: Shortage::UnconfirmedArchive });
}

#[test]
fn holder_reports_a_minority_only_while_a_majority_expects_the_heights() {
    let assess = |verifier: Holdings| {
        list_shortages(&[(0, verifier), (1, hold_from(1)), (4, hold_from(1))], &create_assessor(4))
    };
    assert_eq!(assess(backfill_from(41)), [Shortage::Minority { holding_stake: 1, total_stake: 6 }]);
    assert_eq!(assess(hold_from(41)), []);
}

#[test]
fn node_that_discards_nothing_backfills_what_the_verifiers_discard_while_a_copy_exists() {
    let discarding = Holdings { accepted_losses: vec![1..=60], ..hold_from(41) };
    let mut holdings = vec![(0, discarding.clone()), (1, discarding), (4, backfill_from(95))];
    assert_eq!(
        assess(&holdings, &create_assessor(4)),
        [RangeAtRisk { heights: 41..=60, shortage: Shortage::OwnCopy }]
    );
    assert_eq!(assess(&holdings, &Assessor { is_discarding: true, ..create_assessor(4) }), []);
    holdings[2].1 = hold_from(41);
    assert_eq!(assess(&holdings, &create_assessor(4)), []);
    holdings[2].1.unreadable_ranges = vec![1..=40];
    assert_eq!(list_shortages(&holdings, &create_assessor(4)), [Shortage::NoCopy]);
    holdings.push((5, hold_from(1)));
    assert_eq!(
        assess(&holdings, &create_assessor(4)),
        [RangeAtRisk { heights: 1..=40, shortage: Shortage::OwnCopy }]
    );
}

#[test]
fn liar_and_discarding_minority_do_not_make_a_wiped_node_safe() {
    let discarding = Holdings { accepted_losses: vec![1..=60], ..hold_from(41) };
    for liar in
        [discarding.clone(), hold_from(1), Holdings { archived_ranges: vec![1..=100], ..hold_from(41) }]
    {
        let holdings = [(0, backfill_from(41)), (1, liar), (2, discarding.clone()), (3, hold_from(1))];
        assert_ne!(assess(&holdings, &create_assessor(0)), [], "{holdings:?}");
    }
}
