//! The final blocks that a writer archives, and that a read-back compares with.

use std::sync::Arc;

use attestlog_storage::LogReader;
use attestlog_types::{Block, Certificate, Header};

use crate::error::Result;

pub trait BlockSource {
    fn read_header(&self, height: u64) -> Result<Header>;

    fn read_block(&self, height: u64) -> Result<Arc<Block>>;

    /// Returns the block's own finality certificate, if the source has kept it.
    fn read_certificate(&self, height: u64) -> Result<Option<Certificate>>;
}

impl BlockSource for LogReader {
    fn read_header(&self, height: u64) -> Result<Header> {
        Ok(self.read_header(height)?)
    }

    fn read_block(&self, height: u64) -> Result<Arc<Block>> {
        Ok(self.read_block(height)?)
    }

    fn read_certificate(&self, height: u64) -> Result<Option<Certificate>> {
        Ok(self.read_certificate(height)?)
    }
}
