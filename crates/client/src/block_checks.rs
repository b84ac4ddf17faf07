//! Checks of encoded blocks against a final header.

use std::sync::Arc;

use attestlog_types::{Block, DecodeError, Header};
use bytes::Bytes;

use crate::NodeError;

/// Checks that the headers of `blocks` form a chain from `from_height` to `last_header`.
pub(crate) fn check_header_chain(
    from_height: u64,
    blocks: &[Bytes],
    last_header: &Header,
) -> Result<(), NodeError> {
    let mut parent: Option<Header> = None;
    for bytes in blocks {
        let header = decode_header(bytes)?;
        match &parent {
            Some(parent) => header.check_parent(parent, &parent.compute_hash())?,
            None if header.height == from_height => {}
            None => {
                return Err(NodeError::InvalidReply(format!(
                    "the first block is not at height {from_height}"
                )));
            }
        }
        parent = Some(header);
    }
    if parent.as_ref() != Some(last_header) {
        return Err(NodeError::InvalidReply("the last block does not have the certified header".into()));
    }
    Ok(())
}

pub(crate) fn decode_header(block: &Bytes) -> Result<Header, NodeError> {
    Ok(Header::decode(&mut &block[..])?)
}

pub(crate) fn decode_blocks(blocks: Vec<Bytes>) -> Result<Vec<Arc<Block>>, DecodeError> {
    blocks.into_iter().map(|bytes| Block::decode(bytes).map(Arc::new)).collect()
}

/// Returns whether `header` may be the head of a live log at `now_us`. With a wrong clock, none is.
pub(crate) fn is_recent(header: &Header, now_us: u64) -> bool {
    const MAX_AGE_US: u64 = 2_000_000;
    header.timestamp_us.abs_diff(now_us) <= MAX_AGE_US
}
