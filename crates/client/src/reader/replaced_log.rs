//! Refuses the proofs of a node that has missed a restore and reaches no peer. Its certificates stay valid, and an
//! old block conflicts with no header that the reader knows. But its head is stale, and the verifiers contradict it.
//! If it lies about its head, the time of the block shows that it is replaced.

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
use crate::cluster::{describe_replaced_log, describe_unreached_height};
use crate::{NodeError, get_cluster_time_us};

/// A read with a minimum height needs no verifier, so it goes on without their verdict after this time.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the collection of pauses waits for a quorum, once a blocking set has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);
const UNDECIDED_DURATION: Duration = Duration::from_secs(5);
const UNREACHED_DURATION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum HeaderPresence {
    Held,
    Contradicted,
    /// The commit height is lower, as in a restored log without a new block.
    Unreached,
}

#[derive(Clone, Copy)]
enum HeadState {
    InLog,
    Replaced { height: u64 },
    Unreached { height: u64, end_time: Instant },
    Undecided { end_time: Instant },
}

/// The last result for one node, with its session. A node changes its log only when it restarts.
#[derive(Default)]
pub(super) struct HeadCheck(Mutex<Option<(u64, HeadState)>>);

impl HeadCheck {
    fn find_state(&self, session: u64) -> Option<HeadState> {
        let (_, state) = self.0.lock().filter(|(checked_session, _)| *checked_session == session)?;
        match state {
            HeadState::Unreached { end_time, .. } | HeadState::Undecided { end_time } => {
                (Instant::now() < end_time).then_some(state)
            }
            HeadState::InLog | HeadState::Replaced { .. } => Some(state),
        }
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
    async fn find_header(&self, header: &Header) -> Option<HeaderPresence> {
        match self.query_header(BlockSelector::Latest).await {
            Some(head) if head.height >= header.height => {
                let is_held = self.query_header(BlockSelector::Height(header.height)).await? == *header;
                Some(if is_held { HeaderPresence::Held } else { HeaderPresence::Contradicted })
            }
            Some(head) if head.timestamp_us >= header.timestamp_us => Some(HeaderPresence::Contradicted),
            _ => {
                let answer = self.send_request(0, Query::CommitHeight).await.ok()?.answer;
                matches!(answer, Answer::CommitHeight(height) if height < header.height)
                    .then_some(HeaderPresence::Unreached)
            }
        }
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
            HeadState::Unreached { height, .. } => Err(describe_unreached_height(height)),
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
            Some(HeaderPresence::Held) => HeadState::InLog,
            Some(HeaderPresence::Contradicted) => HeadState::Replaced { height: head.height },
            Some(HeaderPresence::Unreached) => {
                HeadState::Unreached { height: head.height, end_time: Instant::now() + UNREACHED_DURATION }
            }
            None => HeadState::Undecided { end_time: Instant::now() + UNDECIDED_DURATION },
        }
    }

    /// Asks the verifiers about each of `headers` that lies in a stated pause. If they cannot tell, as after pruning, it
    /// is replaced if a blocking set states that pause.
    pub(super) async fn check_stated_pauses(self: &Arc<Self>, headers: &[Header]) -> Result<(), NodeError> {
        if headers.is_empty() {
            return Ok(());
        }
        self.stated_pauses.ensure_recent(|| self.clone().collect_pauses()).await;
        let committee = self.cluster.get_committee();
        for header in headers {
            let nodes = self.stated_pauses.list_sources(header);
            if nodes.is_empty() {
                continue;
            }
            let is_replaced = match self.find_header_in_log(header).await {
                Some(presence) => presence != HeaderPresence::Held,
                None => committee.is_blocking(nodes.iter().map(|node| committee.get_stake(*node)).sum()),
            };
            if is_replaced {
                return Err(describe_replaced_log(header.height));
            }
            // Otherwise a false pause would cost these queries for every block.
            nodes.iter().for_each(|node| self.stated_pauses.remove_source(node));
        }
        Ok(())
    }

    /// A blocking set includes a correct verifier, and the correct ones of a quorum are a blocking set.
    async fn collect_pauses(self: Arc<Self>) {
        let (committee, mut deadline) = (self.cluster.get_committee(), Instant::now() + CHECK_TIMEOUT);
        let ask_verifier = async |node| (node, self.get_connection(node).query_holdings().await);
        let (mut replies, mut stake) =
            (FuturesUnordered::from_iter(committee.get_verifiers().map(ask_verifier)), 0);
        while !committee.is_quorum(stake)
            && let Ok(Some((node, reply))) = timeout_at(deadline, replies.next()).await
        {
            if let Ok(holdings) = reply {
                stake += committee.get_stake(node);
                self.stated_pauses.record_holdings(node, holdings);
            }
            if committee.is_blocking(stake) {
                deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
    }

    /// Returns whether the log holds `header`, if a blocking set of verifiers agrees on that. `Unreached` needs a quorum
    /// of the header's epoch: in one log, each has a member that reports at least the height of every final block.
    pub(crate) async fn find_header_in_log(&self, header: &Header) -> Option<HeaderPresence> {
        let (committee, deadline) = (self.cluster.get_committee(), Instant::now() + CHECK_TIMEOUT);
        let ask_verifier = async |node| (node, self.get_connection(node).find_header(header).await);
        let (mut replies, mut stakes) =
            (FuturesUnordered::from_iter(committee.get_verifiers().map(ask_verifier)), [0; 3]);
        loop {
            if let (node, Some(presence)) = timeout_at(deadline, replies.next()).await.ok()?? {
                let stake = &mut stakes[presence as usize];
                *stake += committee.get_stake(node);
                let is_decided = match presence {
                    HeaderPresence::Unreached => {
                        header.epoch == committee.epoch && committee.is_quorum(*stake)
                    }
                    HeaderPresence::Held | HeaderPresence::Contradicted => committee.is_blocking(*stake),
                };
                if is_decided {
                    return Some(presence);
                }
            }
        }
    }
}
