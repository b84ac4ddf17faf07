//! Reads of log entries by position.

use std::collections::HashSet;
use std::sync::Arc;

use attestlog_types::BlockReceipt;
use attestlog_types::wire::{Answer, Query, QueryReply};

use super::failover::Verdict;
use super::{Reader, check_match, make_mismatch_error};
use crate::{ReadError, Receipt};

impl Reader {
    /// Returns `count` entries from the final `position`, or those up to the end of its block. Returns `None` if
    /// retention has removed that block everywhere.
    pub async fn read_entries(&self, position: u64, count: usize) -> Result<Option<Vec<Receipt>>, ReadError> {
        let mut pruned_nodes = HashSet::new();
        let judge = |node, reply: QueryReply| {
            let Answer::Entries(receipt) = reply.answer else { return Err(make_mismatch_error()) };
            let Some(mut receipt) = receipt else {
                pruned_nodes.insert(node);
                return Ok(Verdict::AskVerifiers);
            };
            let remaining_count = receipt.finality.header.get_end_position().saturating_sub(position);
            let positions = (0..receipt.indexes.len()).map(|index| receipt.get_position(index));
            let expected_count = remaining_count.min(count as u64).max(1);
            check_match(positions.eq(position..position.saturating_add(expected_count)))?;
            receipt.check_inclusion()?;
            self.get_cluster().verify_finality(&mut receipt.finality)?;
            Ok(Verdict::Accept(Arc::<BlockReceipt>::from(receipt)))
        };
        let query = Query::Entries { position, count: count.try_into().unwrap_or(u32::MAX) };
        match self.query_nodes(self.get_min_height(), query, None, judge).await {
            Ok(receipt) => Ok(Some(
                (0..receipt.entries.len()).map(|index| Receipt::new(receipt.clone(), index)).collect(),
            )),
            Err(ReadError::Unconfirmed) if self.is_exhaustive(&self.get_committee(), &pruned_nodes) => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}
