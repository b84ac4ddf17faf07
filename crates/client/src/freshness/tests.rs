//! Rounds against 31 simulated verifiers with the stakes 1 to 31, in virtual time.

use std::collections::HashMap;
use std::future::pending;
use std::ops::RangeInclusive;

use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{GenesisNode, Role};
use tokio::time::sleep;

use super::*;

const FINAL_HEIGHT: u64 = 7;
const ROUND_TRIP: Duration = Duration::from_millis(2);
const READ_INTERVAL: Duration = Duration::from_millis(10);
const OBSERVER: NodeIndex = 32;
/// They hold 145 of 496, which is more than the margin of a round and less than a third.
const LARGEST_VERIFIERS: RangeInclusive<NodeIndex> = 26..=30;

struct SimulatedCluster {
    committee: Arc<Committee>,
    /// The delay and the reported height of each node that differs from `ROUND_TRIP` and `FINAL_HEIGHT`.
    replies: Mutex<HashMap<NodeIndex, (Duration, u64)>>,
    queried_nodes: Mutex<Vec<NodeIndex>>,
}

impl RoundTransport for SimulatedCluster {
    fn get_committee(&self) -> Arc<Committee> {
        self.committee.clone()
    }

    async fn query_commit_height(&self, node: NodeIndex) -> Result<u64, NodeError> {
        self.queried_nodes.lock().push(node);
        let (delay, height) = self.replies.lock().get(&node).copied().unwrap_or((ROUND_TRIP, FINAL_HEIGHT));
        sleep(delay).await;
        if node == OBSERVER { Err(QueryError::NotReady.into()) } else { Ok(height) }
    }

    async fn wait_for_final_height(&self, height: u64) {
        if height > FINAL_HEIGHT {
            pending().await
        }
    }
}

type Rounds = Arc<FreshnessRounds<SimulatedCluster>>;

fn create_rounds() -> Rounds {
    let cluster = TestCluster::with_changes(&Vec::from_iter(1..=31), 1, 0, |document| {
        let (name, public_key) = ("observer-0".into(), derive_test_key("observer-0").get_public_key());
        document.nodes.push(GenesisNode { name, role: Role::Observer, stake: 0, public_key });
    });
    let (replies, queried_nodes) = Default::default();
    FreshnessRounds::new(SimulatedCluster { committee: cluster.committee, replies, queried_nodes })
}

fn set_replies(rounds: &Rounds, nodes: impl Iterator<Item = NodeIndex>, delay: Duration, height: u64) {
    rounds.transport.replies.lock().extend(nodes.map(|node| (node, (delay, height))));
}

/// Runs `read_count` reads, one at a time. Returns the longest delay of a read, and the nodes that they asked.
async fn run_reads(rounds: &Rounds, read_count: usize) -> (Duration, Vec<NodeIndex>) {
    let mut max_delay = Duration::ZERO;
    for _ in 0..read_count {
        let start_time = Instant::now();
        assert_eq!(rounds.confirm_height(MAX_ROUND_DURATION).await, Ok(FINAL_HEIGHT));
        max_delay = max_delay.max(start_time.elapsed());
        sleep(READ_INTERVAL).await;
    }
    (max_delay, std::mem::take(&mut rounds.transport.queried_nodes.lock()))
}

fn count_queries(queried_nodes: &[NodeIndex], node: NodeIndex) -> usize {
    queried_nodes.iter().filter(|other| **other == node).count()
}

#[tokio::test(start_paused = true)]
async fn rounds_avoid_slow_verifiers_until_they_recover() {
    let rounds = create_rounds();
    run_reads(&rounds, 50).await;
    set_replies(&rounds, LARGEST_VERIFIERS, Duration::from_millis(15), FINAL_HEIGHT);
    assert_eq!(run_reads(&rounds, 1).await.0, Duration::from_millis(15));
    assert_eq!(run_reads(&rounds, 100).await.0, ROUND_TRIP);

    set_replies(&rounds, LARGEST_VERIFIERS, ROUND_TRIP, FINAL_HEIGHT);
    run_reads(&rounds, 1000).await;
    assert_eq!(count_queries(&run_reads(&rounds, 10).await.1, 30), 10);
}

#[tokio::test(start_paused = true)]
async fn silent_verifiers_delay_only_one_round() {
    let rounds = create_rounds();
    run_reads(&rounds, 50).await;
    set_replies(&rounds, LARGEST_VERIFIERS, 2 * MAX_ROUND_DURATION, FINAL_HEIGHT);
    assert_eq!(run_reads(&rounds, 1).await.0, ROUND_TRIP + HEDGE_DELAY + ROUND_TRIP);
    let (max_delay, queried_nodes) = run_reads(&rounds, 100).await;
    assert_eq!(max_delay, ROUND_TRIP);
    // The 26 others hold less than a quorum and its margin, so the margin adds one of the five.
    assert_eq!(LARGEST_VERIFIERS.filter(|node| queried_nodes.contains(node)).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn prompt_liars_neither_lower_the_height_nor_delay_more_than_one_round() {
    for false_height in [0, FINAL_HEIGHT + 1, u64::MAX] {
        let rounds = create_rounds();
        set_replies(&rounds, LARGEST_VERIFIERS, Duration::ZERO, false_height);
        run_reads(&rounds, 1).await;
        assert_eq!(run_reads(&rounds, 100).await.0, ROUND_TRIP, "{false_height}");
    }
}

#[tokio::test(start_paused = true)]
async fn rounds_across_sites_ask_no_more_verifiers_and_measure_every_node() {
    let (rounds, remote_delay) = (create_rounds(), Duration::from_millis(30));
    set_replies(&rounds, (0..31).filter(|node| node % 4 != 0), remote_delay, FINAL_HEIGHT);
    run_reads(&rounds, 50).await;
    let (max_delay, queried_nodes) = run_reads(&rounds, 100).await;
    // 17 verifiers hold a quorum and its margin, and each round has one probe.
    assert_eq!((max_delay, queried_nodes.len()), (remote_delay, 100 * 18));
    let estimate_delay = |node| rounds.get_reply_delays().estimate_delay(node, Instant::now());
    assert_eq!([0, 1, OBSERVER].map(estimate_delay), [ROUND_TRIP, remote_delay, ROUND_TRIP].map(Some));
}
