//! Finds out which logged members of linked groups belong to a keyed call. Only a group's first member has the key.

use std::collections::HashSet;

use attestlog_types::MAX_ENVELOPE_OPERATIONS;
use attestlog_types::wire::{Answer, Query};
use futures_util::stream::{self, StreamExt, TryStreamExt};

use super::error::ServerError;
use super::server::Server;
use crate::Receipt;

const MAX_CONCURRENT_READS: usize = 32;
/// How many entries before a member are read to find the start of its group. Most groups are short.
const READ_COUNTS: [u64; 3] = [16, 512, MAX_ENVELOPE_OPERATIONS as u64];

impl Server {
    /// Returns the positions of those `members` whose group has a key. Each is linked to the next entry.
    pub(super) async fn find_keyed_positions(
        &self,
        mut members: Vec<Receipt>,
    ) -> Result<HashSet<u64>, ServerError> {
        members.sort_unstable_by_key(Receipt::get_position);
        let mut reads = Vec::new();
        for run in members.chunk_by(|left, right| left.get_position() + 1 == right.get_position()) {
            reads.push(async move { Ok(if self.has_keyed_group(&run[0]).await? { run } else { &[] }) });
        }
        let runs: Result<Vec<_>, ServerError> =
            stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS).try_collect().await;
        Ok(runs?.into_iter().flatten().map(Receipt::get_position).collect())
    }

    async fn has_keyed_group(&self, member: &Receipt) -> Result<bool, ServerError> {
        let has_key = |receipt: &Receipt| receipt.get_entry().operation.idempotency_key.is_some();
        if has_key(member) || member.get_linked_predecessor().is_some_and(|it| has_key(&it)) {
            return Ok(true);
        }
        let (header, end) = (member.get_header(), member.get_position());
        for count in READ_COUNTS {
            // A group lies within one block.
            let start = header.first_position.max(end.saturating_sub(count));
            if start == end {
                break;
            }
            let query = Query::Entries { position: start, count: (end - start) as u32 };
            let receipt = match self.send_query(header.height, false, query).await? {
                Answer::Entries(Some(receipt)) if receipt.finality.header == *header => receipt,
                Answer::Entries(None) => {
                    return Err(ServerError::Inconclusive(format!("position {start} is pruned")));
                }
                _ => return Err(ServerError::new_mismatch()),
            };
            if !(0..receipt.indexes.len()).map(|index| receipt.get_position(index)).eq(start..end) {
                return Err(ServerError::new_mismatch());
            }
            receipt.check_inclusion()?;
            let mut operations = receipt.entries.iter().rev().map(|entry| &entry.operation);
            if let Some(operation) = operations.find(|it| !it.linked || it.idempotency_key.is_some()) {
                return Ok(operation.linked);
            }
            if start == header.first_position {
                break;
            }
        }
        Ok(false)
    }
}
