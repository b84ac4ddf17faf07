//! Remembers where each node's log begins, to tell whether a node that gives no answer may hold an old block.

use std::collections::HashSet;
use std::time::Duration;

use attestlog_types::holdings::{HOLDINGS_VERSION, Holdings};
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Committee, Header, NodeIndex};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use super::{Reader, make_mismatch_error};
use crate::{NodeError, ReadError};

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(100);

impl Reader {
    /// Polls every node for its oldest block, and never returns. Without it, an id is reported as pruned only if every
    /// node says so. With it, a node whose log was last seen to begin later need not answer.
    pub async fn follow_retention(self) {
        loop {
            let nodes = self.get_committee().get_nodes();
            let interval = MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * nodes.len() as u32);
            let polls = join_all(nodes.map(|node| timeout(interval, self.poll_oldest_header(node))));
            tokio::join!(polls, sleep(interval));
        }
    }

    /// Returns which blocks `node` says that it holds, **unverified**.
    pub async fn read_holdings(&self, node: NodeIndex) -> Result<Holdings, ReadError> {
        let result = timeout(self.timeout, self.query_holdings(node)).await;
        result
            .map_err(|_| ReadError::Timeout(self.timeout))?
            .map_err(|error| self.make_node_error(node, error))
    }

    async fn query_holdings(&self, node: NodeIndex) -> Result<Holdings, NodeError> {
        let connection = self.get_connection(node);
        let Answer::Status(status) = connection.send_request(0, Query::Status).await?.answer else {
            return Err(make_mismatch_error());
        };
        let is_basic = status.latest_protocol_version < HOLDINGS_VERSION;
        let query = if is_basic { Query::BasicHoldings } else { Query::Holdings };
        let holdings = match connection.send_request(0, query).await?.answer {
            Answer::Holdings(holdings) => *holdings,
            Answer::BasicHoldings(basic) => basic.0,
            _ => return Err(make_mismatch_error()),
        };
        Some(holdings).filter(Holdings::is_well_formed).ok_or_else(make_mismatch_error)
    }

    /// The header needs no proof: a node can disclaim only its own blocks with it.
    async fn poll_oldest_header(&self, node: NodeIndex) -> Result<(), NodeError> {
        let (connection, headers) = (self.get_connection(node), &self.get_cluster().oldest_headers);
        let holdings = self.query_holdings(node).await?;
        let height = holdings.held_ranges.first().map_or(1, |range| *range.start());
        if height <= 1 || holdings.awaited_ranges.first().is_some_and(|range| *range.start() < height) {
            headers.lock().remove(&node);
        } else if headers.lock().get(&node).is_none_or(|header| header.height != height) {
            let reply = connection.send_request(0, Query::Finality(BlockSelector::Height(height))).await?;
            let Answer::Finality(proof) = reply.answer else { return Err(make_mismatch_error()) };
            headers.lock().insert(node, proof.header);
        }
        Ok(())
    }

    /// Returns whether no node can hold some data: a quorum is among `lacking_nodes`, and the oldest block of each other
    /// node satisfies `is_after_data`.
    pub(super) fn is_lacked_everywhere(
        &self,
        committee: &Committee,
        lacking_nodes: &HashSet<NodeIndex>,
        is_after_data: impl Fn(&Header) -> bool,
    ) -> bool {
        let headers = self.get_cluster().oldest_headers.lock();
        let lacks_data =
            |node| lacking_nodes.contains(&node) || headers.get(&node).is_some_and(&is_after_data);
        let stake = lacking_nodes.iter().map(|node| committee.get_stake(*node)).sum();
        self.pinned_node.is_some() || (committee.is_quorum(stake) && committee.get_nodes().all(lacks_data))
    }
}
