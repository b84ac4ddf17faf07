//! What verifiers report in freshness rounds.

use attestlog_consensus::CoreConfig;
use attestlog_types::NodeIndex;
use attestlog_types::testing::TestCluster;
use rand::Rng;

use crate::cluster::{Cluster, MS, SECOND};
use crate::random_faults::apply_random_fault;
use crate::restart::wipe_node;

fn get_commit_height(cluster: &Cluster, verifier: NodeIndex) -> Option<u64> {
    cluster.nodes[usize::from(verifier)].process.as_ref()?.core.get_commit_height()
}

fn is_quorum(cluster: &Cluster, predicate: impl Fn(Option<u64>) -> bool) -> bool {
    let genesis = &cluster.genesis;
    let verifiers = genesis
        .get_first_committee()
        .get_verifiers()
        .filter(|verifier| predicate(get_commit_height(cluster, *verifier)));
    genesis
        .get_first_committee()
        .is_quorum(verifiers.map(|verifier| genesis.get_first_committee().get_stake(verifier)).sum())
}

/// After every event, the signers of the highest final block report at least its height, or nothing. A caller's
/// quorum then has an honest member that exposes the block, even if the faulty stake denies it.
fn run_checked(cluster: &mut Cluster, duration_us: u64) {
    let end_us = cluster.now_us + duration_us;
    cluster.wait_until(duration_us + 10 * SECOND, |cluster| {
        let final_height = cluster.get_height();
        let is_covered = is_quorum(cluster, |height| height.is_none_or(|height| height >= final_height));
        assert!(is_covered, "a blocking set reports less than the final height {final_height}");
        cluster.now_us >= end_us
    });
}

#[test]
fn commit_heights_cover_every_final_block_during_faults_and_become_final_after_them() {
    for seed in 0..12 {
        println!("seed {seed}");
        let config = CoreConfig { term_us: 400 * MS, long_term_us: 400 * MS, ..CoreConfig::default() };
        let mut cluster = Cluster::start_with(TestCluster::new(&[3, 2, 2, 2, 1], 3, 1), config, seed);
        for step in 0..40 {
            if step == 20 && cluster.is_running(1) {
                wipe_node(&mut cluster, 1);
            }
            apply_random_fault(&mut cluster);
            let duration_us = cluster.random.random_range(0..200 * MS);
            run_checked(&mut cluster, duration_us);
        }
        cluster.filter = Box::new(|_, _, _| true);
        (cluster.loss_probability, cluster.max_delay_us, cluster.load_interval_us) = (0.0, 500, None);
        for node in cluster.committee.get_nodes() {
            if cluster.is_running(node) { cluster.resume_node(node) } else { cluster.start_node(node) }
        }
        run_checked(&mut cluster, 3 * SECOND);
        cluster.wait_until(SECOND, |cluster| {
            is_quorum(cluster, |height| height.is_some_and(|height| height <= cluster.get_height()))
        });
    }
}

#[test]
fn starting_and_amnesiac_verifiers_report_nothing() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(SECOND);
    let final_height = cluster.get_height();
    cluster.kill_node(0);
    cluster.start_node(0);
    assert_eq!(get_commit_height(&cluster, 0), None);
    cluster.wait_until(SECOND, |cluster| get_commit_height(cluster, 0).is_some());
    assert!(get_commit_height(&cluster, 0) >= Some(final_height));

    wipe_node(&mut cluster, 0);
    cluster.wait_until(10 * SECOND, |cluster| get_commit_height(cluster, 0).is_some());
    assert!(!cluster.get_status(0).amnesiac && get_commit_height(&cluster, 0) >= Some(final_height));
}
