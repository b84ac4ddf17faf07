//! Sequencers that crash, pause or are cut off.

use crate::cluster::{Cluster, MS, SECOND};

/// Applies `fault` to the next `count` sequencers, and returns the longest gap in finality afterwards.
fn measure_gap_us(count: u64, fault: impl Fn(&mut Cluster, &[u16])) -> u64 {
    let mut cluster = Cluster::start_default(7);
    cluster.run_for(SECOND + 3 * MS);
    let start_us = cluster.now_us;
    let sequencers: Vec<_> = (0..count).map(|offset| cluster.get_sequencer(offset)).collect();
    fault(&mut cluster, &sequencers);
    cluster.run_for(10 * SECOND);
    cluster.get_longest_gap_us(start_us)
}

#[test]
fn killed_sequencers_cost_no_timer() {
    for count in 1..=3 {
        let gap_us =
            measure_gap_us(count, |cluster, nodes| nodes.iter().for_each(|node| cluster.kill_node(*node)));
        assert!(gap_us < 50 * MS, "{count} killed: {gap_us} us");
    }
}

#[test]
fn paused_or_partitioned_sequencers_cost_three_heartbeat_intervals() {
    for count in [1, 3] {
        let paused_us =
            measure_gap_us(count, |cluster, nodes| nodes.iter().for_each(|node| cluster.pause_node(*node)));
        let partitioned_us = measure_gap_us(count, |cluster, nodes| {
            let nodes = nodes.to_vec();
            cluster.filter = Box::new(move |from, to, _| !nodes.contains(&from) && !nodes.contains(&to));
        });
        assert!(
            paused_us.max(partitioned_us) < 250 * MS,
            "{count} sequencers: {paused_us} and {partitioned_us} us"
        );
    }
}

#[test]
fn resumed_sequencer_catches_up_and_leads_again() {
    let mut cluster = Cluster::start_default(4);
    let sequencer = cluster.get_sequencer(0);
    cluster.pause_node(sequencer);
    cluster.run_for(3 * SECOND);
    cluster.resume_node(sequencer);
    let start_us = cluster.now_us;
    cluster.wait_until_healthy(SECOND);
    // It yields for its own pause first.
    cluster.wait_until(4 * SECOND, |cluster| !cluster.get_status(sequencer).is_yielding);
    cluster.wait_until(7 * SECOND, |cluster| cluster.get_status(sequencer).leading);
    cluster.run_for(SECOND);
    assert!(cluster.get_status(sequencer).leading);
    assert!(cluster.get_longest_gap_us(start_us) < 50 * MS);
}
