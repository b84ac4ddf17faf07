//! Messages between nodes.

use std::sync::Arc;

use attestlog_types::epoch::EpochProof;
use attestlog_types::transfers::MIN_ANNOUNCED_BYTES;
use attestlog_types::{
    Block, Certificate, DecodeError, Envelope, FinalityProof, Hash, MAX_BLOCK_ENTRIES, NodeIndex, Signature,
    Vote,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Certificates, Complaint, Dissent, Evidence, HandoverCertificate, HandshakeReply, Proposal, RotationCause,
    Score, SkipCertificate, Timeout, TimeoutSet, TipReport,
};

/// The most blocks in one `Message::FinalBlocks`.
pub const MAX_FINAL_BLOCKS: u32 = 256;
/// A `Message::FinalBlocks` takes no further block once it holds this many block bytes.
pub const MAX_FINAL_BLOCKS_BYTES: usize = 4 << 20;
/// The most proofs in one `Message::EpochProofs`, whose recipient verifies them on its consensus thread.
pub const MAX_EPOCH_PROOFS: usize = 16;
/// The most chain tips in a verifier's report.
pub const MAX_REPORTED_TIPS: usize = 16;

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    strum::IntoStaticStr,
    strum::EnumDiscriminants,
)]
#[strum_discriminants(name(MessageKind), derive(strum::FromRepr))]
#[strum(serialize_all = "snake_case")]
pub enum Message {
    /// A retransmission omits `block`, and a node that lacks it fetches it.
    Proposal {
        proposal: Proposal,
        block: Option<Arc<Block>>,
    },
    /// The sender's `Attest` or `Commit`.
    Vote {
        vote: Vote,
        signature: Signature,
    },
    /// A lock certificate or a finality certificate.
    Certificate(Certificate),

    /// The sequencer of `view` has stopped cutting, so the streams go to its successor.
    TermEnding {
        view: u64,
    },
    /// The sequencer of `view` ends or declines its term. `lock` is that of its last block, so that a
    /// verifier commits and times out with one sync.
    EndTerm {
        view: u64,
        lock: Option<Certificate>,
    },
    Timeout(Box<Timeout>),
    /// The timeouts of a blocking set, relayed by a sequencer.
    BlockingTimeouts(TimeoutSet),
    Handover(HandoverCertificate),
    /// The sequencer of `view` asks for a report that it missed.
    TipsRequest {
        view: u64,
    },
    /// A report, sent in `view`.
    Tips {
        view: u64,
        report: TipReport,
    },

    /// Sequencers send this periodically, and a node that finds itself behind requests certificates.
    Heartbeat {
        view: u64,
        certified_height: u64,
        score: Score,
    },
    CertificatesRequest,
    /// The answer to a request or to a stale message.
    Certificates(Box<Certificates>),
    HandshakeRequest {
        nonce: [u8; 32],
    },
    HandshakeReply(Box<HandshakeReply>),

    BlockRequest {
        height: u64,
        block_hash: Hash,
    },
    Block(Arc<Block>),
    FinalBlocksRequest {
        from_height: u64,
        max_blocks: u32,
    },
    /// Consecutive final blocks from the requested height. `proof.header` is the last block's header.
    FinalBlocks {
        blocks: Vec<Arc<Block>>,
        proof: Box<FinalityProof>,
    },
    /// The sender's log, which ends at `final_height`, does not hold `from_height`. A busy sender states 0, which
    /// claims no pruning.
    BlocksUnavailable {
        from_height: u64,
        final_height: u64,
    },

    Dissent(Box<Dissent>),
    Evidence(Box<Evidence>),

    /// A verifier measures its round trip to a sequencer.
    Ping {
        sent_us: u64,
        /// A sequencer in the sender's site, if most are not.
        nearest_sequencer: Option<NodeIndex>,
        /// The shortest recent round trip to the recipient, or 0 if the sender has too few samples.
        round_trip_us: u64,
    },
    Pong {
        sent_us: u64,
    },
    Complaint(Complaint),
    Skip(SkipCertificate),
    /// From an origin to the verifiers, and from them to the sequencer of `view`.
    Overdue {
        view: u64,
        envelope: Envelope,
    },

    /// Asks for a block that is not final, and for its ancestors.
    ChainRequest {
        height: u64,
        block_hash: Hash,
        max_blocks: u32,
    },
    /// Each block is followed by its parent. It has the limits of `FinalBlocks`.
    Chain(Vec<Arc<Block>>),
    EpochProofsRequest {
        from_epoch: u64,
    },
    /// Consecutive proofs. It answers a request, or any message of an ended epoch (E5).
    EpochProofs(Vec<Arc<EpochProof>>),
    /// From a verifier, how long its syncs take. From a sequencer, how long those of a quorum take. 0 withdraws it.
    SlowSyncs {
        duration_us: u64,
    },
    /// The sender has queued a large `Block`, `Chain` or `FinalBlocks` on another lane.
    Announcement(Announcement),
    /// A verifier has received a large `Overdue` from the recipient, which paces its reports by this.
    OverdueAcknowledgement,

    /// A sequencer measures its own stalls.
    Probe {
        sent_us: u64,
    },
    ProbeReply {
        sent_us: u64,
    },
    /// A sequencer's score has changed since its last heartbeat.
    Score(Score),
    /// A verifier asks that the term of `view` end after `CoreConfig::term_us`.
    RotationRequest {
        view: u64,
        cause: RotationCause,
    },
    /// The sequencer of `view` has proposed nothing after `height`, and may now be silent until its next heartbeat.
    Idle {
        view: u64,
        height: u64,
    },
}

/// Describes a reply with blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub first_height: u64,
    pub last_height: u64,
    pub byte_count: u32,
}

impl Announcement {
    pub fn contains_height(&self, height: u64) -> bool {
        (self.first_height..=self.last_height).contains(&height)
    }
}

/// Which connection a message should use, so that votes never queue behind blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    Control,
    /// Holds one block, digests of one, or an envelope. A small proposal may use the control connection.
    Bulk,
    Sync,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        borsh::to_vec(self).expect("a vector accepts every write").into()
    }

    /// Decoding hashes every block, so it belongs on another thread than the core.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let message: Self = borsh::from_slice(bytes)
            .map_err(|error| DecodeError::new(format!("consensus message: {error}")))?;
        message.check_limits()?;
        Ok(message)
    }

    /// Returns the view that the sender is in, or has just left, if the message shows it.
    pub fn find_view(&self) -> Option<u64> {
        match self {
            Self::Proposal { proposal, .. } => Some(proposal.view),
            Self::Vote { vote, .. } | Self::Certificate(Certificate { vote, .. }) => Some(vote.view),
            Self::TermEnding { view }
            | Self::EndTerm { view, .. }
            | Self::TipsRequest { view }
            | Self::Heartbeat { view, .. } => Some(*view),
            Self::Timeout(timeout) => Some(timeout.view),
            Self::Handover(handover) => Some(handover.timeouts.view),
            _ => None,
        }
    }

    /// Returns what must be sent ahead of this message, if it is a large reply with blocks.
    pub fn create_announcement(&self) -> Option<Announcement> {
        let blocks = match self {
            Self::Block(block) => std::slice::from_ref(block),
            Self::Chain(blocks) | Self::FinalBlocks { blocks, .. } => blocks,
            _ => return None,
        };
        let heights = || blocks.iter().map(|block| block.get_height());
        let byte_count = blocks.iter().map(|block| block.as_bytes().len()).sum::<usize>();
        let announcement = Announcement {
            first_height: heights().min()?,
            last_height: heights().max()?,
            byte_count: byte_count.try_into().ok()?,
        };
        (byte_count >= MIN_ANNOUNCED_BYTES).then_some(announcement)
    }

    pub fn get_traffic_class(&self) -> TrafficClass {
        match self {
            Self::Proposal { block: Some(_), .. }
            | Self::Block(_)
            | Self::Dissent(_)
            | Self::EpochProofs(_)
            | Self::Overdue { .. } => TrafficClass::Bulk,
            Self::FinalBlocks { .. } | Self::Chain(_) => TrafficClass::Sync,
            _ => TrafficClass::Control,
        }
    }

    /// Checks the lists that the core retains. Signature lists are bounded by their verification.
    pub(crate) fn check_limits(&self) -> Result<(), DecodeError> {
        let (field, length, limit) = match self {
            Self::Timeout(timeout) => ("report", timeout.report.count_longest_list(), MAX_REPORTED_TIPS),
            Self::Tips { report, .. } => ("report", report.count_longest_list(), MAX_REPORTED_TIPS),
            Self::FinalBlocks { blocks, .. } | Self::Chain(blocks) => {
                ("blocks", blocks.len(), MAX_FINAL_BLOCKS as usize)
            }
            Self::EpochProofs(proofs) => ("proofs", proofs.len(), MAX_EPOCH_PROOFS),
            Self::Dissent(dissent) => ("entry_digests", dissent.trace.entry_digests.len(), MAX_BLOCK_ENTRIES),
            _ => return Ok(()),
        };
        if length > limit {
            return Err(DecodeError::new(format!("{field} has {length} elements, and the limit is {limit}")));
        }
        Ok(())
    }
}
