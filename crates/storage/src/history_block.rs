//! A block that waits for its import.

use std::sync::Arc;

use attestlog_types::{Block, Hash, Header};
use bytes::Bytes;

use crate::error::{Result, StorageError};

/// A block that has been checked against its header.
#[derive(Clone, Debug)]
pub struct HistoryBlock {
    pub(crate) header: Header,
    pub(crate) hash: Hash,
    content: Content,
}

#[derive(Clone, Debug)]
enum Content {
    Decoded(Arc<Block>),
    Encoded(Bytes),
}

impl From<Arc<Block>> for HistoryBlock {
    fn from(block: Arc<Block>) -> Self {
        Self { header: *block.get_header(), hash: block.get_hash(), content: Content::Decoded(block) }
    }
}

impl HistoryBlock {
    /// Keeps only the encoding, which takes less than half of the memory. The import decodes it again.
    pub fn new_encoded(block: &Block) -> Self {
        let content = Content::Encoded(block.as_bytes().clone());
        Self { header: *block.get_header(), hash: block.get_hash(), content }
    }

    pub(crate) fn decode_block(&self) -> Result<Arc<Block>> {
        match &self.content {
            Content::Decoded(block) => Ok(block.clone()),
            Content::Encoded(bytes) => Block::decode(bytes.clone())
                .map(Arc::new)
                .map_err(|error| StorageError::InvalidArgument(format!("cannot import a block: {error}"))),
        }
    }
}
