//! What consensus writes to disk, and what it gets back at start-up.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::epoch::EpochProof;
use crate::{Block, Certificate, Header};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// A block that may or may not become final.
    Block(Arc<Block>),
    /// Voting state, opaque to storage. The latest value for each key survives.
    Safety { key: u8, value: Bytes },
    /// Finalizes a block and its ancestors, all of which were appended earlier.
    Finality(Certificate),
    /// Continues the chain from a final header whose state came from peers, leaving a gap below it.
    Checkpoint { header: Box<Header>, certificate: Certificate },
    /// Ends the latest stored epoch. It is durable before any later record, and never pruned.
    Epoch(Arc<EpochProof>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCondition {
    /// Nothing shows a loss. The disk may still be an old copy.
    Intact,
    /// The directory was not written by `init`, or has been wiped.
    Empty,
    /// Synced data is missing or corrupt.
    Damaged,
    /// The directory was restored from a backup.
    Restored,
}

#[derive(Clone, Debug)]
pub struct RecoveredState {
    pub disk: DiskCondition,
    pub safety: BTreeMap<u8, Bytes>,
    pub final_header: Header,
    /// `None` at height 0.
    pub final_certificate: Option<Certificate>,
    /// Blocks above `final_header` on any fork, in the order of appending.
    pub unfinalized_blocks: Vec<Arc<Block>>,
}
