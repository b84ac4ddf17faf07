//! The lower bound on a block's timestamp.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use attestlog_consensus::Message;
use attestlog_types::{Hash, NodeIndex};

use crate::cluster::{Cluster, MS, SECOND};
use crate::lying_sequencers::{build_block, propose_block, run_with_heartbeats};

pub fn advance_clocks(cluster: &mut Cluster, nodes: impl Iterator<Item = NodeIndex>, step_us: u64) {
    nodes.for_each(|node| cluster.get_node(node).clock_offset_us += step_us);
}

/// Pauses the leader of an idle cluster. Returns it, and the blocks that verifiers vote for from now on.
fn pause_leader(cluster: &mut Cluster) -> (NodeIndex, Rc<RefCell<BTreeSet<Hash>>>) {
    cluster.load_interval_us = None;
    cluster.run_for(310 * MS);
    let (leader, voted_hashes) = (cluster.get_sequencer(0), Rc::new(RefCell::new(BTreeSet::new())));
    cluster.pause_node(leader);
    let recorded = voted_hashes.clone();
    cluster.filter = Box::new(move |_, _, message| {
        if let Message::Vote { vote, .. } = message {
            recorded.borrow_mut().insert(vote.block_hash);
        }
        true
    });
    (leader, voted_hashes)
}

#[test]
fn old_block_is_not_attested_even_under_a_current_child() {
    for (age_us, expected_count) in [(3_900 * MS, 2), (4_100 * MS, 0)] {
        let mut cluster = Cluster::start_default(4);
        let (liar, voted_hashes) = pause_leader(&mut cluster);
        let (view, head) = (cluster.get_view(), *cluster.final_headers.last().unwrap());
        let old_block = build_block(&mut cluster, &head, 0, &[]);
        advance_clocks(&mut cluster, 0..4, age_us);
        let child = build_block(&mut cluster, old_block.get_header(), 0, &[]);
        propose_block(&mut cluster, view, old_block);
        propose_block(&mut cluster, view, child);
        run_with_heartbeats(&mut cluster, liar, 50 * MS);
        assert_eq!(voted_hashes.borrow().len(), expected_count, "age {age_us} us");
    }
}

#[test]
fn block_that_becomes_old_during_its_execution_is_attested() {
    let mut cluster = Cluster::start_default(4);
    let (leader, voted_hashes) = pause_leader(&mut cluster);
    let (view, head) = (cluster.get_view(), *cluster.final_headers.last().unwrap());
    let block = build_block(&mut cluster, &head, 0, &[]);
    propose_block(&mut cluster, view, block.clone());
    assert!(voted_hashes.borrow().is_empty());
    advance_clocks(&mut cluster, 0..4, 30 * SECOND);
    run_with_heartbeats(&mut cluster, leader, 50 * MS);
    assert!(voted_hashes.borrow().contains(&block.get_hash()));
}

#[test]
fn age_limit_widens_until_the_log_resumes() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(310 * MS);
    advance_clocks(&mut cluster, 0..4, 30 * SECOND);
    cluster.run_for(50 * MS);
    let height = cluster.get_height();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_height(), height);
    cluster.wait_until(60 * SECOND, |cluster| cluster.get_height() > height);
}
