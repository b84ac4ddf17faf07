//! Decides which worker handles a peer's frame. It runs on the thread that received the frame.

use attestlog_catchup::SyncMessage;
use attestlog_clock::ClockMessage;
use attestlog_consensus::Input;
use attestlog_replica::{Replica, StreamMessage};
use attestlog_types::freshness_proof::CommitStatement;
use attestlog_types::{DecodeError, NodeIndex};

use crate::{CatchUpEvent, CommitHeightMessage, PeerFrame, ServerJob};

#[expect(clippy::large_enum_variant, reason = "the largest variant is the most frequent")]
pub enum Delivery {
    Core(Input),
    Server(ServerJob),
    CatchUp(CatchUpEvent),
    /// For `Replica::handle_stream_message`.
    Stream(StreamMessage),
    /// To be sent back to the peer.
    Reply(CommitHeightMessage),
    /// For this node's freshness rounds.
    CommitHeight {
        request_id: u64,
        height: Option<u64>,
    },
    /// Likewise.
    CommitStatement {
        request_id: u64,
        statement: Option<CommitStatement>,
    },
    /// For this node's status. Each appears once.
    SilentVerifiers(Vec<NodeIndex>),
    /// For this node's `NodeClock`.
    Clock(ClockMessage),
    /// For this node's status.
    Survey(attestlog_types::health::SurveyMessage),
}

/// Fails if `from` may not send `frame` to this node.
pub fn route_frame(replica: &Replica, from: NodeIndex, frame: PeerFrame) -> Result<Delivery, DecodeError> {
    Ok(match frame {
        PeerFrame::Consensus(message) => Delivery::Core(Input::Message { from, message }),
        PeerFrame::Sync(SyncMessage::Request(request)) => Delivery::Server(ServerJob::Sync(request)),
        PeerFrame::Sync(SyncMessage::Reply(request, reply)) => {
            Delivery::CatchUp(CatchUpEvent::Reply { from, request, reply })
        }
        PeerFrame::Sync(SyncMessage::Announcement(request, byte_count)) => {
            Delivery::CatchUp(CatchUpEvent::Announcement { from, request, byte_count })
        }
        PeerFrame::CommitHeight(CommitHeightMessage::Request { request_id }) => {
            Delivery::Reply(CommitHeightMessage::Reply { request_id, height: replica.get_commit_height() })
        }
        PeerFrame::CommitHeight(CommitHeightMessage::Reply { request_id, height }) => {
            Delivery::CommitHeight { request_id, height }
        }
        PeerFrame::CommitHeight(CommitHeightMessage::StatementRequest { request_id, challenge }) => {
            let statement = replica.sign_commit_height(&challenge);
            Delivery::Reply(CommitHeightMessage::StatementReply { request_id, statement })
        }
        PeerFrame::CommitHeight(CommitHeightMessage::StatementReply { request_id, statement }) => {
            Delivery::CommitStatement { request_id, statement }
        }
        PeerFrame::Clock(message) => Delivery::Clock(message),
        PeerFrame::Survey(message) => Delivery::Survey(message),
        PeerFrame::SilentVerifiers(verifiers) => {
            if !verifiers.is_sorted_by(|a, b| a < b) {
                return Err(DecodeError::new("the silent verifiers are not in ascending order"));
            }
            Delivery::SilentVerifiers(verifiers)
        }
        PeerFrame::Stream(message) => Delivery::Stream(message),
    })
}

/// Returns what the core and catch-up must learn when the Control connection to `peer` has closed.
pub fn route_disconnection(peer: NodeIndex) -> [Delivery; 2] {
    [Delivery::Core(Input::PeerDisconnected(peer)), Delivery::CatchUp(CatchUpEvent::Disconnected(peer))]
}
