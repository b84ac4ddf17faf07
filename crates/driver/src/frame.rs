//! Every frame that one node sends to another.

use attestlog_catchup::SyncMessage;
use attestlog_clock::ClockMessage;
use attestlog_consensus::{Message, TrafficClass};
use attestlog_network::Lane;
use attestlog_replica::StreamMessage;
use attestlog_types::freshness_proof::CommitStatement;
use attestlog_types::health::SurveyMessage;
use attestlog_types::transfers::MIN_ANNOUNCED_BYTES;
use attestlog_types::{DecodeError, Hash, NodeIndex};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// A smaller block delays a vote by less than a second connection's wake-ups would.
const MAX_CONTROL_BLOCK_BYTES: usize = 64 << 10;

/// Encoded as one byte of `FrameKind`, and the payload.
#[derive(Clone, Debug, BorshSerialize, strum::EnumDiscriminants)]
#[strum_discriminants(name(FrameKind), derive(strum::FromRepr))]
pub enum PeerFrame {
    Consensus(Message),
    Sync(SyncMessage),
    Stream(StreamMessage),
    CommitHeight(CommitHeightMessage),
    /// From a sequencer that lacks a quorum: the verifiers that it does not hear, in ascending order.
    SilentVerifiers(Vec<NodeIndex>),
    Clock(ClockMessage),
    Survey(SurveyMessage),
}

/// `Query::CommitHeight` and `Query::CommitStatement` between nodes, for the freshness rounds that a node runs for its callers.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum CommitHeightMessage {
    Request { request_id: u64 },
    Reply { request_id: u64, height: Option<u64> },
    StatementRequest { request_id: u64, challenge: Hash },
    StatementReply { request_id: u64, statement: Option<CommitStatement> },
}

impl FrameKind {
    /// Returns the kind of the encoded frame `bytes` and its payload, without decoding that.
    pub fn split_frame(bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let (&tag, payload) = bytes.split_first().ok_or_else(|| DecodeError::new("the frame is empty"))?;
        let kind = Self::from_repr(tag.into());
        Ok((kind.ok_or_else(|| DecodeError::new(format!("frame kind {tag} is unknown")))?, payload))
    }
}

impl PeerFrame {
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.compute_length());
        self.serialize(&mut bytes).expect("a vector accepts every write");
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (kind, payload) = FrameKind::split_frame(bytes)?;
        match kind {
            FrameKind::Consensus => Message::decode(payload).map(Self::Consensus),
            FrameKind::Sync => SyncMessage::decode(payload).map(Self::Sync),
            FrameKind::Stream => StreamMessage::decode(payload).map(Self::Stream),
            FrameKind::CommitHeight => borsh::from_slice(payload)
                .map(Self::CommitHeight)
                .map_err(|error| DecodeError::new(format!("commit height message: {error}"))),
            FrameKind::Clock => borsh::from_slice(payload)
                .map(Self::Clock)
                .map_err(|error| DecodeError::new(format!("clock message: {error}"))),
            FrameKind::SilentVerifiers => borsh::from_slice(payload)
                .map(Self::SilentVerifiers)
                .map_err(|error| DecodeError::new(format!("list of silent verifiers: {error}"))),
            FrameKind::Survey => borsh::from_slice(payload)
                .map(Self::Survey)
                .map_err(|error| DecodeError::new(format!("survey message: {error}"))),
        }
    }

    /// Returns the length of `encode`'s result, without copying a block.
    pub fn compute_length(&self) -> usize {
        borsh::object_length(self).expect("a frame's length fits in usize")
    }

    /// Whether the answer is of `FrameClass::Reply`.
    pub fn expects_reply(&self) -> bool {
        matches!(
            self,
            Self::Consensus(
                Message::BlockRequest { .. }
                    | Message::ChainRequest { .. }
                    | Message::FinalBlocksRequest { .. }
            ) | Self::Sync(SyncMessage::Request(_))
        )
    }

    /// Returns what must be sent ahead of this frame, if it is a large reply.
    pub fn create_announcement(&self) -> Option<Self> {
        match self {
            Self::Consensus(message) => {
                Some(Self::Consensus(Message::Announcement(message.create_announcement()?)))
            }
            Self::Sync(SyncMessage::Reply(request, _)) => {
                let byte_count =
                    Some(self.compute_length()).filter(|length| *length >= MIN_ANNOUNCED_BYTES)?;
                Some(Self::Sync(SyncMessage::Announcement(*request, byte_count.try_into().ok()?)))
            }
            _ => None,
        }
    }

    pub fn select_lane(&self) -> Lane {
        match self {
            Self::Consensus(Message::Proposal { .. }) if self.compute_length() <= MAX_CONTROL_BLOCK_BYTES => {
                Lane::Control
            }
            Self::Consensus(message) => match message.get_traffic_class() {
                TrafficClass::Control => Lane::Control,
                TrafficClass::Bulk => Lane::Bulk,
                TrafficClass::Sync => Lane::Sync,
            },
            Self::Sync(_) => Lane::Sync,
            // The recipient's consensus thread would have to decode a frame of the Control lane.
            Self::Stream(_) | Self::CommitHeight(_) | Self::Clock(_) | Self::SilentVerifiers(_) => Lane::Bulk,
            Self::Survey(_) => Lane::Bulk,
        }
    }
}

#[cfg(test)]
mod tests {
    use attestlog_catchup::SyncRequest;

    use super::*;

    #[test]
    fn each_kind_decodes_as_itself() {
        let frames = [
            PeerFrame::Consensus(Message::CertificatesRequest),
            PeerFrame::Sync(SyncMessage::Request(SyncRequest::Head)),
            PeerFrame::Stream(StreamMessage::Request { session: 7, numbers: vec![1] }),
            PeerFrame::Clock(ClockMessage::Request { sent_us: 7 }),
            PeerFrame::CommitHeight(CommitHeightMessage::Request { request_id: 7 }),
            PeerFrame::SilentVerifiers(vec![1, 2]),
            PeerFrame::Survey(SurveyMessage::Request),
        ];
        for frame in frames {
            let bytes = frame.encode();
            assert_eq!(bytes.len(), frame.compute_length());
            assert_eq!(FrameKind::from(PeerFrame::decode(&bytes).unwrap()), FrameKind::from(&frame));
        }
    }

    #[test]
    fn error_names_the_protocol_of_a_malformed_frame() {
        let describe_error = |bytes: &[u8]| PeerFrame::decode(bytes).unwrap_err().to_string();
        assert!(describe_error(&[]).contains("empty"));
        assert!(describe_error(&[9]).contains("frame kind 9"));
        assert!(describe_error(&[FrameKind::Sync as u8, 200]).contains("catch-up message"));
    }
}
