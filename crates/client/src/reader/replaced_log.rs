//! Refuses the proofs of a node that has missed a restore and reaches no peer. Its certificates stay valid, and an
//! old block conflicts with no header that the reader knows. But its head is stale, and the verifiers contradict it.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::Header;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::connection::NodeConnection;
use super::connections::Connections;
use crate::block_checks::is_recent;
use crate::cluster::describe_replaced_log;
use crate::{NodeError, get_cluster_time_us};

/// A read with a minimum height needs no verifier, so it goes on without their verdict after this time.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
const UNDECIDED_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
enum HeadState {
    InLog,
    Replaced { height: u64 },
    Undecided { end_time: Instant },
}

/// The last result for one node, with its session. A node changes its log only when it restarts.
#[derive(Default)]
pub(super) struct HeadCheck(Mutex<Option<(u64, HeadState)>>);

impl HeadCheck {
    fn find_state(&self, session: u64) -> Option<HeadState> {
        let (_, state) = self.0.lock().filter(|(checked_session, _)| *checked_session == session)?;
        Some(state)
            .filter(|it| !matches!(it, HeadState::Undecided { end_time } if *end_time <= Instant::now()))
    }

    pub fn has_passed(&self, session: u64) -> bool {
        matches!(self.find_state(session), Some(HeadState::InLog | HeadState::Undecided { .. }))
    }
}

impl NodeConnection {
    /// The header is unverified, so it counts only as this node's word.
    async fn query_header(&self, selector: BlockSelector) -> Option<Header> {
        let Answer::Finality(proof) = self.send_request(0, Query::Finality(selector)).await.ok()?.answer
        else {
            return None;
        };
        Some(proof.header)
    }

    /// Returns whether this node's log holds `header`, if it can tell.
    async fn find_header(&self, header: &Header) -> Option<bool> {
        let head = self.query_header(BlockSelector::Latest).await?;
        if head.height < header.height {
            return (head.timestamp_us >= header.timestamp_us).then_some(false);
        }
        Some(self.query_header(BlockSelector::Height(header.height)).await? == *header)
    }
}

impl Connections {
    /// `header` is the highest in a reply of `connection`.
    pub(super) async fn check_node_head(
        self: Arc<Self>,
        connection: Arc<NodeConnection>,
        header: Header,
    ) -> Result<(), NodeError> {
        let session = connection.get_session();
        let state = match connection.head_check.find_state(session) {
            Some(state) => state,
            // A task, so that reads with a shorter timeout do not cancel it every time.
            None => tokio::spawn(async move {
                let state = self.classify_head(&connection, &header).await;
                *connection.head_check.0.lock() = Some((session, state));
                state
            })
            .await
            .map_err(|error| NodeError::Unreachable(error.to_string()))?,
        };
        match state {
            HeadState::Replaced { height } => Err(describe_replaced_log(height)),
            HeadState::InLog | HeadState::Undecided { .. } => Ok(()),
        }
    }

    async fn classify_head(&self, connection: &NodeConnection, header: &Header) -> HeadState {
        // A restore takes longer than a header is recent.
        if is_recent(header, get_cluster_time_us()) {
            return HeadState::InLog;
        }
        let head = timeout_at(Instant::now() + CHECK_TIMEOUT, connection.query_header(BlockSelector::Latest));
        let head = head.await.ok().flatten().unwrap_or(*header);
        if is_recent(&head, get_cluster_time_us()) {
            return HeadState::InLog;
        }
        match self.find_header_in_log(&head).await {
            Some(true) => HeadState::InLog,
            Some(false) => HeadState::Replaced { height: head.height },
            None => HeadState::Undecided { end_time: Instant::now() + UNDECIDED_DURATION },
        }
    }

    /// Returns whether the log holds `header`, if a blocking set of verifiers agrees on that.
    pub(crate) async fn find_header_in_log(&self, header: &Header) -> Option<bool> {
        let (committee, deadline) = (self.cluster.get_committee(), Instant::now() + CHECK_TIMEOUT);
        let ask_verifier = async |node| (node, self.get_connection(node).find_header(header).await);
        let (mut replies, mut stakes) =
            (FuturesUnordered::from_iter(committee.get_verifiers().map(ask_verifier)), [0; 2]);
        loop {
            if let (node, Some(is_held)) = timeout_at(deadline, replies.next()).await.ok()?? {
                stakes[usize::from(is_held)] += committee.get_stake(node);
                if committee.is_blocking(stakes[usize::from(is_held)]) {
                    return Some(is_held);
                }
            }
        }
    }
}
