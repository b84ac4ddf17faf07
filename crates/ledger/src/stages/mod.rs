//! The three stages of executing a block. Each locks only its own part of the ledger, so three threads can prepare,
//! apply and seal consecutive blocks at once.
//!
//! | Stage | Writes | Reads |
//! | --- | --- | --- |
//! | Prepare | The id window | The account index, on the pool |
//! | Apply | The cells, the indexes and the key queue | |
//! | Seal | The trees and the history | Copies of the changed leaves |
//!
//! Blocks pass each stage in the order in which they were prepared. After an error in any stage, the later blocks fail
//! with `ExecutionError::Discarded`, and the caller rolls the ledger back.

mod apply;
mod lookups;
mod prepare;
mod seal;

use std::sync::Arc;

pub use apply::AppliedBlock;
pub use prepare::PreparedBlock;
pub(crate) use prepare::{PreparedTip, check_timestamp};

/// Identifies one ledger between two rollbacks.
#[derive(Clone, Debug, Default)]
pub(crate) struct Branch(Arc<()>);

impl PartialEq for Branch {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// Names a block from its preparation on, before it has a hash.
#[derive(Clone, Debug, PartialEq)]
pub struct BlockTicket {
    branch: Branch,
    height: u64,
}

impl BlockTicket {
    pub fn get_height(&self) -> u64 {
        self.height
    }
}
