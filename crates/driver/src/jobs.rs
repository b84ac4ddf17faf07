//! Work that leaves the consensus thread, and how each worker performs it.

use std::collections::VecDeque;

use attestlog_catchup::{CatchUp, Priority, SyncMessage, SyncReply, SyncRequest, answer_request};
use attestlog_consensus::{ExecutionRequest, StateSyncReason};
use attestlog_replica::{Executor, Replica};
use attestlog_types::NodeIndex;

use crate::PeerFrame;

/// A request for this few blocks comes from a peer that missed live ones, and has a short timeout.
const MAX_URGENT_BLOCKS: u32 = 16;

#[derive(Debug)]
pub enum ExecutionJob {
    Request(ExecutionRequest),
    /// Only frees memory.
    Finalize {
        height: u64,
    },
}

impl ExecutionJob {
    /// A job that is not urgent may wait for the next one that is.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Request(_))
    }
}

/// The jobs that the executor took from its queue at once.
#[derive(Default)]
pub struct ExecutionBatch {
    requests: VecDeque<ExecutionRequest>,
    final_height: Option<u64>,
}

impl ExecutionBatch {
    pub fn new(jobs: Vec<ExecutionJob>) -> Self {
        let mut batch = Self::default();
        for job in jobs {
            match job {
                ExecutionJob::Request(request) => batch.requests.push_back(request),
                ExecutionJob::Finalize { height } => batch.final_height = Some(height),
            }
        }
        batch
    }

    /// Finalizes the ledger and reviews envelopes only when no request is left, because a vote waits for those.
    pub fn pop_request(&mut self, executor: &mut Executor) -> Option<ExecutionRequest> {
        if let Some(height) = self.final_height.take_if(|_| self.requests.is_empty()) {
            executor.finalize_height(height);
        }
        let request = self.requests.pop_front();
        if request.is_none() {
            executor.review_new_envelopes();
        }
        request
    }
}

/// A request of a lagging peer.
#[derive(Debug, PartialEq)]
pub enum ServerJob {
    Sync(SyncRequest),
    /// `Action::ServeBlocks`.
    Replay {
        from_height: u64,
        max_blocks: u32,
    },
}

impl ServerJob {
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Sync(request) => request.get_priority(),
            Self::Replay { max_blocks: ..=MAX_URGENT_BLOCKS, .. } => Priority::Urgent,
            Self::Replay { .. } => Priority::Normal,
        }
    }

    /// May block on the disk. `now_us` is monotonic.
    pub fn build_reply(self, replica: &Replica, peer: NodeIndex, now_us: u64) -> PeerFrame {
        match self {
            Self::Sync(request) => {
                let reply = answer_request(replica, peer, &request, now_us);
                PeerFrame::Sync(SyncMessage::Reply(request, reply))
            }
            Self::Replay { from_height, max_blocks } => {
                PeerFrame::Consensus(replica.serve_blocks(from_height, max_blocks))
            }
        }
    }
}

#[derive(Debug)]
pub enum CatchUpEvent {
    StartStateSync { reason: StateSyncReason, min_height: u64 },
    CheckHistory,
    Reply { from: NodeIndex, request: SyncRequest, reply: SyncReply },
    Announcement { from: NodeIndex, request: SyncRequest, byte_count: u32 },
    Disconnected(NodeIndex),
}

impl CatchUpEvent {
    /// `now_us` is monotonic.
    pub fn apply_to(self, catch_up: &mut CatchUp, now_us: u64) {
        match self {
            Self::StartStateSync { reason, min_height } => {
                catch_up.start_state_sync(reason, min_height, now_us)
            }
            Self::CheckHistory => catch_up.check_history(),
            Self::Reply { from, request, reply } => catch_up.handle_reply(from, request, reply, now_us),
            Self::Announcement { from, request, byte_count } => {
                catch_up.handle_announcement(from, request, byte_count, now_us)
            }
            Self::Disconnected(peer) => catch_up.handle_disconnection(peer, now_us),
        }
    }
}
