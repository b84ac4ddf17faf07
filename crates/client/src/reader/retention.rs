//! Remembers where each node's log begins, to tell whether a node that gives no answer may hold an old block.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use attestlog_types::holdings::{Holdings, LogStart};
use attestlog_types::wire::{Answer, Query};
use attestlog_types::{Committee, NodeIndex};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use super::{Reader, make_mismatch_error};
use crate::ReadError;

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(100);

type PeerLogStarts = HashMap<NodeIndex, LogStart>;

/// Returns the latest start of the log of `node` that a blocking set of `reports` supports, so that a correct verifier has
/// seen `node` state that one or a later one.
fn find_reported_start(
    committee: &Committee,
    reports: &HashMap<NodeIndex, PeerLogStarts>,
    node: NodeIndex,
) -> Option<LogStart> {
    let find_supported_value = |select_value: fn(&LogStart) -> u64| {
        let select_report = |(reporter, starts): (&NodeIndex, &PeerLogStarts)| {
            Some((Reverse(select_value(starts.get(&node)?)), committee.get_stake(*reporter)))
        };
        let (mut values, mut total_stake) = (Vec::from_iter(reports.iter().filter_map(select_report)), 0);
        values.sort_unstable();
        values.into_iter().find_map(|(Reverse(value), stake)| {
            total_stake += stake;
            committee.is_blocking(total_stake).then_some(value)
        })
    };
    Some(LogStart {
        height: find_supported_value(|start| start.height)?,
        first_position: find_supported_value(|start| start.first_position)?,
        timestamp_us: find_supported_value(|start| start.timestamp_us)?,
    })
}

impl Reader {
    /// Polls every node for its oldest block, and never returns. Without it, an id is reported as pruned only if every
    /// node says so. With it, a node whose log was last seen to begin later need not answer. For a node that has never
    /// answered, it uses what the verifiers last saw.
    pub async fn follow_retention(self) {
        let mut seen_nodes = HashSet::new();
        loop {
            let committee = self.get_committee();
            let nodes = committee.get_nodes();
            let interval = MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * nodes.len() as u32);
            let polls = join_all(nodes.map(|node| timeout(interval, self.poll_log_start(node))));
            let update_unseen_nodes = async {
                let results = committee.get_nodes().zip(polls.await);
                let reports: HashMap<_, _> =
                    results.filter_map(|(node, result)| Some((node, result.ok()?.ok()?))).collect();
                seen_nodes.extend(reports.keys().copied());
                let mut headers = self.get_cluster().oldest_headers.lock();
                for node in committee.get_nodes().filter(|node| !seen_nodes.contains(node)) {
                    match find_reported_start(&committee, &reports, node) {
                        Some(start) => headers.insert(node, start),
                        None => headers.remove(&node),
                    };
                }
            };
            tokio::join!(update_unseen_nodes, sleep(interval));
        }
    }

    /// Returns which blocks `node` says that it holds, **unverified**.
    pub async fn read_holdings(&self, node: NodeIndex) -> Result<Holdings, ReadError> {
        match self.query_node(node, Query::Holdings).await?.answer {
            Answer::Holdings(holdings) if holdings.is_well_formed() => Ok(*holdings),
            _ => Err(self.make_node_error(node, make_mismatch_error())),
        }
    }

    /// The start needs no proof: a node can disclaim only its own blocks with it. Returns what it reports of its peers.
    async fn poll_log_start(&self, node: NodeIndex) -> Result<PeerLogStarts, ReadError> {
        let holdings = self.read_holdings(node).await?;
        let mut headers = self.get_cluster().oldest_headers.lock();
        // `held_ranges` also omits blocks that await a repair, so it does not show where the log begins.
        match holdings.log_start {
            Some(start) => headers.insert(node, start),
            None => headers.remove(&node),
        };
        Ok(holdings.peer_log_starts.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    #[test]
    fn no_minority_moves_the_start_of_a_silent_node() {
        let committee = TestCluster::new(&[3, 2, 2, 2], 2, 1).committee;
        let create_start = |height, timestamp_us| LogStart { height, first_position: height, timestamp_us };
        let find_start = |reports: &[(NodeIndex, LogStart)]| {
            let reports = reports.iter().map(|(reporter, start)| (*reporter, [(5, *start)].into())).collect();
            find_reported_start(&committee, &reports, 5)
        };
        let (honest, false_start) = (create_start(10, 100), create_start(9, u64::MAX));
        assert_eq!(find_start(&[(1, false_start), (4, false_start)]), None);
        assert_eq!(find_start(&[(1, false_start), (2, honest), (3, honest)]), Some(honest));
    }
}
