//! Finds out which logged members of linked groups belong to a keyed call. Only a group's first member has the key.

use std::collections::{HashMap, HashSet};

use attestlog_types::{MAX_ENVELOPE_OPERATIONS, Operation};
use futures_util::stream::{self, StreamExt, TryStreamExt};

use super::HttpReader;
use crate::{ReadError, Receipt};

const MAX_CONCURRENT_BLOCKS: usize = 64;
/// Most groups are short. Each further read of a block is this many times as long.
const FIRST_READ_COUNT: u64 = 32;

impl HttpReader {
    /// Returns the positions of those `members` whose group has a key.
    pub(super) async fn find_keyed_positions(
        &self,
        mut members: Vec<Receipt>,
    ) -> Result<HashSet<u64>, ReadError> {
        members.sort_unstable_by_key(Receipt::get_position);
        let blocks = members.chunk_by(|left, right| left.get_height() == right.get_height());
        let searches = Vec::from_iter(blocks.map(|members| self.search_block(members)));
        let positions = stream::iter(searches).buffer_unordered(MAX_CONCURRENT_BLOCKS).try_concat().await?;
        Ok(HashSet::from_iter(positions))
    }

    /// `members` are of one block, which holds their whole groups, and ascend by position.
    async fn search_block(&self, members: &[Receipt]) -> Result<Vec<u64>, ReadError> {
        let mut operations = HashMap::<u64, Operation>::new();
        for receipt in
            members.iter().flat_map(|it| it.get_linked_predecessor().into_iter().chain([it.clone()]))
        {
            operations.insert(receipt.get_position(), receipt.get_entry().operation);
        }
        let (header, mut read_count) = (members[0].get_header(), FIRST_READ_COUNT);
        let (mut group_start, mut keyed_positions) = (u64::MAX, Vec::new());
        for position in members.iter().rev().map(Receipt::get_position) {
            group_start = group_start.min(position);
            while operations[&group_start].idempotency_key.is_none() && group_start > header.first_position {
                if !operations.contains_key(&(group_start - 1)) {
                    let start = header.first_position.max(group_start.saturating_sub(read_count));
                    let receipts = self.read_entries(start, (group_start - start) as usize).await?;
                    let receipts = receipts.filter(|receipts| receipts[0].get_header() == header);
                    let receipts =
                        receipts.ok_or_else(|| ReadError::NotFound(format!("position {start} is pruned")))?;
                    operations.extend((start..).zip(receipts.iter().map(|it| it.get_entry().operation)));
                    read_count = (FIRST_READ_COUNT * read_count).min(MAX_ENVELOPE_OPERATIONS as u64);
                }
                if !operations[&(group_start - 1)].linked {
                    break;
                }
                group_start -= 1;
            }
            keyed_positions.extend(operations[&group_start].idempotency_key.map(|_| position));
        }
        Ok(keyed_positions)
    }
}
