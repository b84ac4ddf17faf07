//! The opening cut-off of an export of entries, which needs only the blocks after it.

use anyhow::{Context, Result, ensure};
use attestlog_types::{Block, Header};
use serde::{Serialize, Serializer};
use serde_json::json;

use crate::chain::{BlockBatch, InvalidLog, scan_chain};
use crate::cutoff::{Cutoff, resolve_cutoff};
use crate::output::ChainPoint;
use crate::source::Source;

/// Each header is proven final.
#[derive(Clone, Copy, Debug)]
pub enum PeriodStart {
    After(Header),
    /// The period's first block. The source lacks its parent.
    At(Header),
}

impl From<&Header> for PeriodStart {
    fn from(header: &Header) -> Self {
        Self::After(*header)
    }
}

impl PeriodStart {
    pub fn resolve(source: &Source, cutoff: Cutoff) -> Result<Self> {
        match (resolve_cutoff(source, Some(cutoff)), cutoff) {
            (Err(error), Cutoff::Height(height)) => {
                source.read_header(height.saturating_add(1)).map(Self::At).or(Err(error))
            }
            (result, _) => result.map(Self::After),
        }
    }

    /// Returns the height before the period.
    pub fn get_height(&self) -> u64 {
        match self {
            Self::After(parent) => parent.height,
            Self::At(first) => first.height - 1,
        }
    }

    /// Like `scan_chain`.
    pub fn scan_blocks(
        &self,
        source: &Source,
        end: &Header,
        mut consume: impl FnMut(BlockBatch) -> Result<()>,
    ) -> Result<()> {
        let first = match self {
            Self::After(parent) => return scan_chain(source, parent, end, consume),
            Self::At(first) if first.height > end.height => return Ok(()),
            Self::At(first) => first,
        };
        // A source uses only the parent's height and end position.
        let parent = Header { height: self.get_height(), entry_count: 0, ..*first };
        let bytes = source.read_batch(&parent, first.height)?.blocks.into_iter().next();
        let block = Block::decode(bytes.context(InvalidLog::new(first.height, "the block is missing"))?)
            .map_err(|error| InvalidLog::new(first.height, error))?;
        ensure!(
            block.get_header() == first,
            InvalidLog::new(first.height, "the block is not the one that was certified")
        );
        consume(BlockBatch { blocks: vec![block], certificate_count: 0 })?;
        scan_chain(source, first, end, consume)
    }
}

impl Serialize for PeriodStart {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::After(parent) => ChainPoint::from(parent).serialize(serializer),
            Self::At(first) => {
                json!({"height": self.get_height(), "end_position": first.first_position, "chain_head": first.parent_hash})
                    .serialize(serializer)
            }
        }
    }
}
