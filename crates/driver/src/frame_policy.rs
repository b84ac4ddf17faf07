//! Which frames a peer may send, judged by role, lane and size before anything is decoded.

use attestlog_consensus::MessageKind;
use attestlog_network::{FrameClass, Lane, compute_max_message_bytes};
use attestlog_types::{
    Committee, DecodeError, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENVELOPE_BYTES, NodeIndex,
};
use borsh::BorshSerialize;

use crate::{FrameKind, PeerFrame};

/// The first byte of an encoded `SyncMessage::Reply`.
const SYNC_REPLY_TAG: u8 = 1;

/// Above any result of `select_epoch_proofs`.
const MAX_EPOCH_PROOFS_BYTES: usize = 2 << 20;

/// What is known of a frame without decoding it.
#[derive(Clone, Copy, Debug)]
pub struct FrameSummary {
    /// The tags of the `PeerFrame` and of the message in it.
    tags: Option<[u8; 2]>,
    length: usize,
    lane: Lane,
}

impl FrameSummary {
    pub fn from_bytes(bytes: &[u8], lane: Lane) -> Self {
        Self { tags: bytes.first_chunk().copied(), length: bytes.len(), lane }
    }

    pub fn from_frame(frame: &PeerFrame) -> Self {
        let mut tags = [0; 2];
        // The encoding ends with an error once `tags` is full.
        let _ = frame.serialize(&mut &mut tags[..]);
        Self { tags: Some(tags), length: frame.compute_length(), lane: frame.select_lane() }
    }

    /// Fails if no honest node in the role of `from` sends such a frame to `to`. `committee` is `Roster::nodes`.
    pub fn classify(
        &self,
        committee: &Committee,
        from: NodeIndex,
        to: NodeIndex,
    ) -> Result<FrameClass, DecodeError> {
        let Self { length, lane, .. } = *self;
        let tags = self.tags.ok_or_else(|| DecodeError::new(format!("the frame has {length} bytes")))?;
        let kind = FrameKind::split_frame(&tags)?.0;
        let message_kind = MessageKind::from_repr(tags[1].into()).filter(|_| kind == FrameKind::Consensus);
        let is_from_sequencer = committee.is_sequencer(from);
        let is_verifier_to_sequencer = committee.is_verifier(from) && committee.is_sequencer(to);
        // `content_bytes` is what the frame may hold besides signature lists. The lane limits a reply.
        let (is_permitted, content_bytes) = match (kind, message_kind, lane) {
            (_, Some(MessageKind::Block), Lane::Bulk)
            | (_, Some(MessageKind::Chain | MessageKind::FinalBlocks), Lane::Sync) => {
                return Ok(FrameClass::Reply);
            }
            (FrameKind::Sync, _, Lane::Sync) if tags[1] == SYNC_REPLY_TAG => return Ok(FrameClass::Reply),
            (FrameKind::Sync, _, Lane::Sync)
            | (FrameKind::CommitHeight | FrameKind::Clock | FrameKind::Survey, _, Lane::Bulk) => (true, 0),
            (FrameKind::SilentVerifiers, _, Lane::Bulk) => {
                (is_from_sequencer && !committee.is_sequencer(to), 0)
            }
            (FrameKind::Stream, _, Lane::Bulk) => {
                (is_from_sequencer && committee.is_sequencer(to), MAX_BLOCK_BYTES)
            }
            (_, Some(MessageKind::EpochProofs), Lane::Bulk) => (true, MAX_EPOCH_PROOFS_BYTES),
            (_, Some(MessageKind::Dissent), Lane::Bulk) => (is_verifier_to_sequencer, 8 * MAX_BLOCK_ENTRIES),
            (
                _,
                None
                | Some(
                    MessageKind::Block | MessageKind::Chain | MessageKind::FinalBlocks | MessageKind::Dissent,
                ),
                _,
            )
            | (_, _, Lane::Sync) => (false, 0),
            (_, Some(MessageKind::Overdue), _) => {
                (is_from_sequencer || is_verifier_to_sequencer, MAX_ENVELOPE_BYTES)
            }
            (_, Some(MessageKind::Proposal), _) => (is_from_sequencer, MAX_BLOCK_BYTES),
            (_, Some(MessageKind::Vote), _) => (committee.is_verifier(from) && lane == Lane::Control, 0),
            (
                _,
                Some(
                    MessageKind::Timeout
                    | MessageKind::Tips
                    | MessageKind::Complaint
                    | MessageKind::OverdueAcknowledgement
                    | MessageKind::ProbeReply
                    | MessageKind::RotationRequest
                    | MessageKind::Ping,
                ),
                _,
            ) => (is_verifier_to_sequencer && lane == Lane::Control, 0),
            // A sequencer's broadcast arrives on Bulk if it is relayed.
            (_, Some(_), _) => (lane == Lane::Control || is_from_sequencer, 0),
        };
        if is_permitted && length <= content_bytes + compute_max_message_bytes(committee) {
            return Ok(FrameClass::Message);
        }
        let kind = message_kind.map_or_else(|| format!("{kind:?}"), |kind| format!("{kind:?}"));
        let lane = lane.get_name();
        Err(DecodeError::new(format!(
            "this peer may not send a {kind} frame of {length} bytes on the {lane} lane"
        )))
    }
}

#[cfg(test)]
mod tests {
    use attestlog_catchup::{SyncMessage, SyncReply, SyncRequest};
    use attestlog_consensus::{Certificates, HandoverCertificate, Message, TimeoutSet, TimeoutSignature};
    use attestlog_types::testing::TestCluster;

    use super::*;

    #[test]
    fn kind_lane_role_and_size_decide() {
        let committee = TestCluster::new(&[1; 4], 2, 1).committee;
        let (verifier, sequencer) = (0, 4);
        let classify = |kind: MessageKind, length, lane, from| {
            let summary = FrameSummary { tags: Some([FrameKind::Consensus as u8, kind as u8]), length, lane };
            summary.classify(&committee, from, 5).ok()
        };
        assert_eq!(
            classify(MessageKind::Proposal, 4 << 20, Lane::Bulk, sequencer),
            Some(FrameClass::Message)
        );
        assert_eq!(classify(MessageKind::Proposal, 200, Lane::Bulk, verifier), None);
        assert_eq!(classify(MessageKind::Vote, 200, Lane::Control, verifier), Some(FrameClass::Message));
        assert_eq!(classify(MessageKind::Vote, 200, Lane::Control, sequencer), None);
        assert!(classify(MessageKind::Overdue, MAX_ENVELOPE_BYTES + 16, Lane::Bulk, verifier).is_some());
        assert_eq!(classify(MessageKind::Certificate, 1 << 20, Lane::Bulk, sequencer), None);
        assert_eq!(
            classify(MessageKind::FinalBlocks, 8 << 20, Lane::Sync, verifier),
            Some(FrameClass::Reply)
        );
        for kind in [MessageKind::FinalBlocks, MessageKind::Chain, MessageKind::Block, MessageKind::Dissent] {
            assert_eq!(classify(kind, 200, Lane::Control, verifier), None);
        }
        for bytes in [&[][..], &[0], &[0, 255], &[255, 0]] {
            assert!(FrameSummary::from_bytes(bytes, Lane::Control).classify(&committee, 0, 5).is_err());
        }
        let reply = PeerFrame::Sync(SyncMessage::Reply(SyncRequest::Head, SyncReply::Unavailable));
        assert_eq!(FrameSummary::from_frame(&reply).classify(&committee, 0, 5), Ok(FrameClass::Reply));
    }

    #[test]
    fn certificates_that_all_of_301_verifiers_signed_are_permitted() {
        let keys = TestCluster::new(&[1; 301], 1, 1);
        let vote = keys.certify_header(keys.committee.get_base_header()).vote;
        let lock = Some(keys.sign_certificate(vote, 0..301));
        let signature = TimeoutSignature::sign(&keys.committee, 0, &keys.node_keys[0], 1, Default::default());
        let timeouts = TimeoutSet { view: 1, signatures: vec![signature; 301] };
        let handover = Some(HandoverCertificate { timeouts, lock: lock.clone() });
        let message =
            Message::Certificates(Box::new(Certificates { handover, finality: lock.clone(), lock }));
        let summary = FrameSummary::from_frame(&PeerFrame::Consensus(message));
        assert_eq!(summary.classify(&keys.committee, 0, 301), Ok(FrameClass::Message));
    }
}
