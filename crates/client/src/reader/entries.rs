//! Reads of log entries by position. Concurrent reads of nearby entries share a query, as after an outage, when
//! most retries are of the same few blocks. See `journal/idempotent-retries.md`.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{Answer, Query, QueryReply};
use attestlog_types::{BlockReceipt, MAX_ENVELOPE_OPERATIONS};
use tokio::sync::oneshot;

use super::{Reader, Transport, Verdict, check_match, make_mismatch_error};
use crate::{ReadError, Receipt};

const BATCH_DELAY: Duration = Duration::from_millis(1);
/// A query of its own costs more than this many unneeded entries.
const MAX_GAP_ENTRIES: u64 = 64;
const MAX_SHARED_ENTRIES: u64 = 1024;

type EntriesResult = Result<Option<Vec<Receipt>>, ReadError>;

pub(super) struct EntryRead {
    positions: Range<u64>,
    sender: oneshot::Sender<EntriesResult>,
}

impl<T: Transport> Reader<T> {
    /// Returns `count` entries, at most 8,192, from the final `position`, or those up to the end of its block. Returns `None` if
    /// retention has removed that block everywhere.
    pub async fn read_entries(&self, position: u64, count: usize) -> EntriesResult {
        if count == 0 {
            return Err(ReadError::InvalidQuery("count is 0, expected at least 1".into()));
        }
        let (count, (sender, receiver)) = (count.min(MAX_ENVELOPE_OPERATIONS), oneshot::channel());
        let read = EntryRead { positions: position..position.saturating_add(count as u64), sender };
        let is_first = {
            let mut queue = self.queues.entries.lock().expect("no holder panics");
            queue.push(read);
            queue.len() == 1
        };
        if is_first {
            tokio::spawn(self.clone().flush_entry_queue());
        }
        // The sender is dropped only with the runtime that ran the query.
        receiver.await.unwrap_or(Err(ReadError::Timeout(self.timeout)))
    }

    async fn flush_entry_queue(self) {
        tokio::time::sleep(BATCH_DELAY).await;
        let mut reads = std::mem::take(&mut *self.queues.entries.lock().expect("no holder panics"));
        reads.sort_unstable_by_key(|read| read.positions.start);
        let mut reads = reads.into_iter().peekable();
        while let Some(first) = reads.next() {
            let Range { start, mut end } = first.positions;
            let mut run = VecDeque::from([first]);
            while let Some(read) = reads.next_if(|EntryRead { positions, .. }| {
                positions.start.saturating_sub(end) <= MAX_GAP_ENTRIES
                    && positions.end.max(end) - start <= MAX_SHARED_ENTRIES
            }) {
                end = end.max(read.positions.end);
                run.push_back(read);
            }
            tokio::spawn(self.clone().answer_entry_reads(run, end));
        }
    }

    /// `reads` ascend by their first position, and none goes beyond `end_position`. Each query covers one block.
    async fn answer_entry_reads(self, mut reads: VecDeque<EntryRead>, end_position: u64) {
        while let Some(first) = reads.pop_front() {
            let start = first.positions.start;
            // Only a position that seems not to be final needs a node that has reached the floor height.
            let result = match self.query_entries(start..end_position, 0).await {
                Err(ReadError::NotFound(_)) => {
                    self.query_entries(start..end_position, self.get_min_height()).await
                }
                result => result,
            };
            let receipts = match result {
                Ok(Some(receipts)) => receipts,
                Ok(None) => {
                    let _ = first.sender.send(Ok(None));
                    continue;
                }
                Err(error) => {
                    let senders = std::iter::once(first).chain(reads).map(|read| read.sender);
                    return senders.for_each(|sender| drop(sender.send(Err(error.clone()))));
                }
            };
            let end = start + receipts.len() as u64;
            let covered_count = reads.partition_point(|read| read.positions.start < end);
            for EntryRead { positions, sender } in std::iter::once(first).chain(reads.drain(..covered_count))
            {
                let indexes = (positions.start - start) as usize..(positions.end.min(end) - start) as usize;
                let _ = sender.send(Ok(Some(receipts[indexes].to_vec())));
            }
        }
    }

    async fn query_entries(&self, range: Range<u64>, min_height: u64) -> EntriesResult {
        let (position, count) = (range.start, range.end - range.start);
        let mut pruned_nodes = HashSet::new();
        let judge = |node, reply: QueryReply| {
            let Answer::Entries(receipt) = reply.answer else { return Err(make_mismatch_error()) };
            let Some(mut receipt) = receipt else {
                pruned_nodes.insert(node);
                return Ok(Verdict::AskVerifiers);
            };
            let remaining_count = receipt.finality.header.get_end_position().saturating_sub(position);
            let positions = (0..receipt.indexes.len()).map(|index| receipt.get_position(index));
            let expected_count = remaining_count.min(count).max(1);
            check_match(positions.eq(position..position.saturating_add(expected_count)))?;
            receipt.check_inclusion()?;
            self.get_verifier().verify_finality(&mut receipt.finality)?;
            Ok(Verdict::Accept(Arc::<BlockReceipt>::from(receipt)))
        };
        let query = Query::Entries { position, count: count.try_into().unwrap_or(u32::MAX) };
        match self.query_nodes(min_height, query, None, judge).await {
            Ok(receipt) => Ok(Some(
                (0..receipt.entries.len()).map(|index| Receipt::new(receipt.clone(), index)).collect(),
            )),
            Err(ReadError::Unconfirmed)
                if self.is_lacked_everywhere(&self.get_committee(), &pruned_nodes, |oldest| {
                    oldest.first_position > position
                }) =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}
