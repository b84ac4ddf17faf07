//! When statements open the gate of verifier 0, which lacks the heights from 6 that a state sync skipped.

use std::collections::BTreeMap;

use attestlog_catchup::{
    HoldingStatement, RangeAtRisk, Shortage, SyncReply, SyncRequest, list_ranges_at_risk,
};
use attestlog_types::holdings::{Holdings, PERMANENT_LIFETIME_MS};
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{GenesisNode, NodeIndex, Role};

use crate::backfill::create_cluster_with_gap;
use crate::cluster::{Cluster, SECOND_US};

/// Returns whether the gate opens while no peer serves a block, and each states what `change` leaves.
fn does_gate_open(change: impl Fn(NodeIndex, &mut Holdings) + 'static) -> bool {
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
    run_check(&mut cluster)
}

fn run_check(cluster: &mut Cluster) -> bool {
    cluster.restart_catch_up(Default::default());
    cluster.catch_up.check_history();
    cluster.run_for(10 * SECOND_US);
    cluster.is_history_checked
}

fn remove_old_blocks(holdings: &mut Holdings) {
    holdings.held_ranges = vec![50..=holdings.durable_height];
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

#[test]
fn pruning_opens_the_gate_only_if_a_majority_prunes() {
    let prune_from = |first_pruning_peer| {
        move |peer, holdings: &mut Holdings| {
            if peer >= first_pruning_peer {
                remove_old_blocks(holdings);
                (holdings.has_retention, holdings.expired_height) = (true, 60);
            }
        }
    };
    assert!(does_gate_open(prune_from(1)));
    assert!(!does_gate_open(prune_from(2)));
    assert!(!does_gate_open(prune_from(3)));
}

#[test]
fn loss_that_only_half_of_the_stake_accepted_keeps_the_gate_closed() {
    let accept_up_to = |last_accepting_peer| {
        move |peer, holdings: &mut Holdings| {
            remove_old_blocks(holdings);
            holdings.accepted_losses.extend((peer <= last_accepting_peer).then_some(1..=49));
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

#[test]
fn ranges_at_risk_depend_on_stake_until_they_are_pruned_and_then_on_copies() {
    let genesis = TestCluster::with_changes(&[3, 1, 1, 1], 1, 1, |genesis| {
        for name in ["observer-0", "observer-1"] {
            let public_key = derive_test_key(name).get_public_key();
            genesis.nodes.push(GenesisNode { name: name.into(), role: Role::Observer, stake: 0, public_key });
        }
    })
    .genesis;
    let hold_from = |first_height, expired_height| Holdings {
        durable_height: 100,
        held_ranges: vec![first_height..=100],
        expired_height,
        ..Holdings::default()
    };
    let assess = |holdings: &BTreeMap<_, _>| {
        list_ranges_at_risk(genesis.get_first_committee(), holdings.clone(), None, 100, u64::MAX)
    };

    let mut holdings = BTreeMap::from([(0, hold_from(11, 0)), (1, hold_from(21, 0)), (5, hold_from(6, 0))]);
    let minority = |holding_stake| Shortage::Minority { holding_stake, total_stake: 6 };
    let expected = [(1..=5, Shortage::NoCopy), (6..=10, minority(0)), (11..=20, minority(3))];
    assert_eq!(assess(&holdings), expected.map(|(heights, shortage)| RangeAtRisk { heights, shortage }));

    holdings.extend([(0, hold_from(21, 20)), (1, hold_from(21, 20)), (5, hold_from(1, 0))]);
    assert_eq!(assess(&holdings), [RangeAtRisk { heights: 1..=20, shortage: Shortage::SingleCopy }]);
    let archive = Holdings { archived_ranges: vec![1..=20], ..hold_from(21, 20) };
    for second_copy in [hold_from(1, 0), archive] {
        holdings.insert(6, second_copy);
        assert_eq!(assess(&holdings), []);
    }
    // No node is meant to keep them.
    holdings.extend([(5, hold_from(21, 20)), (6, hold_from(21, 20))]);
    assert_eq!(assess(&holdings), []);
}

/// Nodes 0 to 4 are verifiers with the stakes 3, 3, 2, 1 and 1, and nodes from 6 on are observers. Each has a
/// lifetime, a first held height and an expired height.
fn list_shortages(own_node: NodeIndex, nodes: &[(u64, u64, u64)]) -> Vec<Shortage> {
    let cluster = TestCluster::with_changes(&[3, 3, 2, 1, 1], 1, 1, |genesis| {
        for name in (6..nodes.len()).map(|node| format!("observer-{node}")) {
            let public_key = derive_test_key(&name).get_public_key();
            genesis.nodes.push(GenesisNode { name, role: Role::Observer, stake: 0, public_key });
        }
    });
    let holdings = nodes.iter().map(|&(lifetime_ms, first_height, expired_height)| Holdings {
        durable_height: 100,
        held_ranges: vec![first_height..=100],
        has_retention: lifetime_ms < PERMANENT_LIFETIME_MS,
        expired_height,
        lifetime_ms: Some(lifetime_ms),
        ..Holdings::default()
    });
    let committee = cluster.genesis.get_first_committee();
    let ranges = list_ranges_at_risk(committee, (0..).zip(holdings).collect(), Some(own_node), 100, u64::MAX);
    ranges.into_iter().map(|range| range.shortage).collect()
}

#[test]
fn copy_replaces_only_one_that_lasts_no_longer() {
    for short in [(90, 1, 0), (90, 41, 60)] {
        assert_eq!(list_shortages(4, &[short, short, short, short, (90, 95, 0), short]), []);
        for lifetime_ms in [700, PERMANENT_LIFETIME_MS] {
            let (keeper, wiped) = ((lifetime_ms, 1, 0), (lifetime_ms, 95, 0));
            assert_eq!(list_shortages(4, &[short, short, short, keeper, keeper, short]), []);
            assert_eq!(list_shortages(4, &[short, short, short, keeper, wiped, short]), [Shortage::OwnCopy]);
            assert_eq!(
                list_shortages(3, &[short, short, short, keeper, wiped, short]),
                [Shortage::SingleCopy]
            );
            let assess = |node, observers: &[_]| list_shortages(node, &[&[short; 6], observers].concat());
            assert_eq!(assess(0, &[short]), []);
            assert_eq!(assess(0, &[keeper, wiped]), [Shortage::SingleCopy]);
            assert_eq!(assess(7, &[keeper, wiped]), [Shortage::OwnCopy]);
            assert_eq!(assess(8, &[keeper, keeper, wiped]), []);
        }
    }
}

#[test]
fn expired_blocks_that_await_archiving_are_at_risk_once_the_majority_has_pruned_them() {
    let archiving = (PERMANENT_LIFETIME_MS, 1, 60);
    let assess = |observers: &[_]| list_shortages(0, &[&[(90, 41, 60); 6], observers].concat());
    assert_eq!(assess(&[archiving]), [Shortage::SingleCopy]);
    assert_eq!(assess(&[archiving, archiving]), []);
}

#[test]
fn liar_and_pruning_minority_do_not_make_a_wiped_keeper_safe() {
    let (pruning, keeper) = ((90, 41, 60), (PERMANENT_LIFETIME_MS, 1, 0));
    for liar in [pruning, keeper, (PERMANENT_LIFETIME_MS, 1, 60), (90, 1, 60)] {
        let nodes = [liar, pruning, pruning, keeper, (PERMANENT_LIFETIME_MS, 95, 0), pruning];
        assert_ne!(list_shortages(4, &nodes), [], "{liar:?}");
    }
}

/// Has pruned up to height 40 under a shorter retention, so none of its blocks has expired.
const RAISED_RETENTION: (u64, u64, u64) = (700, 41, 40);

#[test]
fn raised_retention_of_the_verifiers_does_not_make_a_wiped_observer_safe() {
    let observers = [(700, 1, 0), (700, 95, 0)];
    assert_eq!(list_shortages(7, &[&[RAISED_RETENTION; 6][..], &observers].concat()), [Shortage::OwnCopy]);
}

/// Open: the observer keeps blocks no longer than the verifiers now do, so it counts as no keeper.
#[test]
#[should_panic(expected = "the only copy is not reported")]
fn only_copy_of_blocks_that_a_shorter_retention_pruned_is_at_risk() {
    let shortages = list_shortages(6, &[&[RAISED_RETENTION; 6][..], &[(700, 1, 0)]].concat());
    assert_eq!(shortages, [Shortage::SingleCopy], "the only copy is not reported");
}
