//! The times at which nodes handled sampled envelopes and blocks. `docs/stages.md` describes the stages.
//!
//! Each time is in microseconds of one process's monotonic clock. Nothing here is signed, so it serves diagnosis only.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use strum::{EnumCount, IntoStaticStr};

use crate::{Hash, NodeIndex};

/// One envelope in this many is traced.
pub const SAMPLING_INTERVAL: u64 = 16;
/// The limits of one `Query::Traces`.
pub const MAX_QUERIED_ENVELOPES: usize = 4096;
pub const MAX_QUERIED_BLOCKS: usize = 1024;

/// Identifies a sampled envelope.
pub type TraceId = u64;
/// A block's height and hash.
pub type BlockKey = (u64, Hash);

/// Returns `None` unless the envelope is sampled. Its signature decides, so all processes agree without a message.
pub fn find_trace_id(envelope_bytes: &[u8]) -> Option<TraceId> {
    let id = u64::from_le_bytes(*envelope_bytes.last_chunk::<64>()?.first_chunk()?);
    id.is_multiple_of(SAMPLING_INTERVAL).then_some(id)
}

/// The parts of a payment's latency, in the order of its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PaymentStage {
    Generator,
    ClientBacklog,
    ClientSigning,
    ClientRetry,
    NetworkToOrigin,
    OriginQueue,
    OriginVerification,
    OriginForwarding,
    NetworkToLeader,
    WaitHandover,
    WaitFullBlocks,
    WaitTimer,
    WaitParentBuild,
    WaitPipeline,
    Build,
    Dissemination,
    VerifierExecution,
    AttestSync,
    AttestSend,
    AttestNetwork,
    LockAssembly,
    LockNetwork,
    CommitSync,
    CommitSend,
    CommitNetwork,
    CertificateAssembly,
    CertificateNetwork,
    Publication,
    ReceiptBuilding,
    NetworkToClient,
    ClientCertificate,
    ClientReceipt,
    /// Time between two records that are not consecutive, because a node did not supply those between them.
    Unattributed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount)]
pub enum EnvelopeEvent {
    /// From a client.
    Received,
    Dequeued,
    Verified,
    /// In a batch of `EnvelopeTrace::origin`.
    BatchReceived,
    ReceiptEncoded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount)]
pub enum BlockEvent {
    /// The first cut of the term. This event and those up to `Proposed` occur only on the sequencer that built the block.
    TermStarted,
    ParentCut,
    SpacingElapsed,
    ParentProposed,
    PipelineOpened,
    Cut,
    Proposed,
    /// The whole body has arrived, and is not decoded yet.
    Received,
    Executed,
    AttestSynced,
    AttestSent,
    /// The vote that completed this node's lock certificate has arrived.
    AttestQuorum,
    /// The lock certificate is assembled, or has arrived.
    Locked,
    CommitSynced,
    CommitSent,
    CommitQuorum,
    Certified,
    Published,
}

/// The first time of something, for each node that it concerned.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PeerTimes(pub Vec<(NodeIndex, u64)>);

impl PeerTimes {
    pub fn find_time_us(&self, peer: NodeIndex) -> Option<u64> {
        self.0.iter().find(|(node, _)| *node == peer).map(|(_, time_us)| *time_us)
    }

    pub fn record_time(&mut self, peer: NodeIndex, time_us: u64) {
        if self.find_time_us(peer).is_none() {
            self.0.push((peer, time_us));
        }
    }
}

/// What one sequencer did with a sampled envelope.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeTrace {
    /// By `EnvelopeEvent`, its first occurrence.
    pub times_us: [Option<u64>; EnvelopeEvent::COUNT],
    /// The sequencer whose stream brought it first, which may be this one.
    pub origin: Option<NodeIndex>,
    /// When this sequencer sent its batch.
    pub batch_sends: PeerTimes,
}

impl EnvelopeTrace {
    pub fn find_time_us(&self, event: EnvelopeEvent) -> Option<u64> {
        self.times_us[event as usize]
    }
}

/// What one node did with a block.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct BlockTrace {
    /// By `BlockEvent`, its first occurrence.
    pub times_us: [Option<u64>; BlockEvent::COUNT],
    /// The senders of the votes of `BlockEvent::AttestQuorum` and `BlockEvent::CommitQuorum`.
    pub last_attester: Option<NodeIndex>,
    pub last_committer: Option<NodeIndex>,
    /// When the `Attest` votes arrived.
    pub attest_arrivals: PeerTimes,
}

impl BlockTrace {
    pub fn find_time_us(&self, event: BlockEvent) -> Option<u64> {
        self.times_us[event as usize]
    }

    /// Divides the time from an envelope's arrival at the builder to the cut among its causes, in microseconds.
    pub fn split_wait(&self, arrival_us: u64) -> [(PaymentStage, u64); 5] {
        let mut time_us = arrival_us;
        let mut advance_to = |event| {
            let duration_us = self.find_time_us(event).unwrap_or(0).saturating_sub(time_us);
            time_us += duration_us;
            duration_us
        };
        let handover_us = advance_to(BlockEvent::TermStarted);
        let full_blocks_us = advance_to(BlockEvent::ParentCut);
        let spacing_us = advance_to(BlockEvent::SpacingElapsed);
        let parent_build_us = advance_to(BlockEvent::ParentProposed);
        let pipeline_us = advance_to(BlockEvent::PipelineOpened);
        let wakeup_us = advance_to(BlockEvent::Cut);
        [
            (PaymentStage::WaitHandover, handover_us),
            (PaymentStage::WaitFullBlocks, full_blocks_us),
            (PaymentStage::WaitTimer, spacing_us + wakeup_us),
            (PaymentStage::WaitParentBuild, parent_build_us),
            (PaymentStage::WaitPipeline, pipeline_us),
        ]
    }
}

/// Those of the requested traces that a node still holds.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct NodeTraces {
    pub envelopes: BTreeMap<TraceId, EnvelopeTrace>,
    pub blocks: BTreeMap<BlockKey, BlockTrace>,
}
