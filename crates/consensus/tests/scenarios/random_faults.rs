//! Random crashes, pauses, partitions and message loss. `crates/simulator` does this at length on the real
//! ledger and storage; this is the quick form for work on the core.

use attestlog_consensus::{CoreConfig, Report};
use attestlog_types::testing::TestCluster;
use rand::Rng;

use crate::cluster::{Cluster, MS, SECOND};

pub fn apply_random_fault(cluster: &mut Cluster) {
    let node = cluster.committee.get_nodes().choose_node(|indexes| cluster.random.random_range(indexes));
    match (cluster.is_running(node), cluster.random.random_range(0..10)) {
        (false, _) => cluster.start_node(node),
        (true, 0) => cluster.kill_node(node),
        (true, 1) => {
            cluster.kill_node(node);
            cluster.start_node(node);
        }
        (true, 2) => cluster.pause_node(node),
        (true, 3) => {
            let (senders, recipients): (u16, u16) = cluster.random.random();
            cluster.filter = Box::new(move |from, to, _| (senders >> from) & (recipients >> to) & 1 == 0);
        }
        (true, 4) => cluster.loss_probability = cluster.random.random_range(0.0..0.3),
        (true, 5) => cluster.max_delay_us = cluster.random.random_range(100..50 * MS),
        (true, _) => cluster.resume_node(node),
    }
}

fn run_seed(seed: u64) {
    let config = CoreConfig { term_us: 400 * MS, long_term_us: 400 * MS, ..CoreConfig::default() };
    let mut cluster =
        Cluster::start_with(TestCluster::new(&[3, 2, 2, 2, 1], 1 + seed as usize % 4, 1), config, seed);
    for _ in 0..60 {
        apply_random_fault(&mut cluster);
        let duration_us = cluster.random.random_range(0..200 * MS);
        cluster.run_for(duration_us);
    }
    cluster.filter = Box::new(|_, _, _| true);
    (cluster.loss_probability, cluster.max_delay_us) = (0.0, 500);
    for node in cluster.committee.get_nodes() {
        if cluster.is_running(node) { cluster.resume_node(node) } else { cluster.start_node(node) }
    }
    cluster.wait_until_healthy(3 * SECOND);
    let reports: Vec<&Report> = cluster.nodes.iter().flat_map(|node| &node.reports).collect();
    assert!(reports.is_empty(), "{reports:?}");
    assert!(cluster.nodes.iter().all(|node| node.state_syncs.is_empty()));
}

/// `SEEDS=100..5000` runs other seeds.
#[test]
fn log_agrees_during_random_faults_and_resumes_after_them() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..24".into());
    let (start, end) = seeds.split_once("..").expect("SEEDS has the form START..END");
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run_seed(seed);
    }
}
