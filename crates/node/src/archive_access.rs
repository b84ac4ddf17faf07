//! The node's archives as one query or one step of the history index reads them.

use std::collections::BTreeMap;
use std::error::Error;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use attestlog_archive::{ArchiveSet, Coordinate};
use attestlog_history::{HistoryError, RunArchive, RunId};
use attestlog_replica::{ArchivedLog, LogView};
use attestlog_storage::StorageError;
use attestlog_storage::codec::EncodedFrame;
use attestlog_types::epoch::EpochChain;
use attestlog_types::wire::BlockSelector;
use attestlog_types::{BlockReceipt, FinalityProof, TransferId};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::shared::Shared;

#[derive(Clone, Copy)]
pub enum AccessLimit {
    /// Every call fails at once, for a thread or a slot that must not wait for an archive.
    Denied,
    /// Every call after this time fails.
    Deadline(Instant),
    Unlimited,
}

pub struct ArchiveAccess<'a> {
    pub shared: &'a Shared,
    limit: AccessLimit,
    was_requested: AtomicBool,
    /// A query mostly needs one block's proof several times.
    last_finality: Mutex<Option<FinalityProof>>,
}

impl<'a> ArchiveAccess<'a> {
    pub fn new(shared: &'a Shared, limit: AccessLimit) -> Self {
        Self { shared, limit, was_requested: false.into(), last_finality: None.into() }
    }

    pub fn get_log(&self) -> LogView<'_> {
        LogView {
            chain: &self.shared.replica.chain,
            archive: (!self.shared.archives.is_empty()).then_some(self),
        }
    }

    /// Returns whether a read has needed an archive.
    pub fn was_requested(&self) -> bool {
        self.was_requested.load(Ordering::Relaxed)
    }

    fn run_read<T, E: ToString>(
        &self,
        read: impl FnOnce(&ArchiveSet, &EpochChain) -> Result<T, E>,
    ) -> Result<T, StorageError> {
        self.was_requested.store(true, Ordering::Relaxed);
        let result = match self.limit {
            AccessLimit::Denied => Err("they are slow, or too many reads wait for them".into()),
            AccessLimit::Deadline(deadline) if Instant::now() > deadline => {
                Err("the read takes too long".into())
            }
            _ => read(&self.shared.archives, &self.shared.replica.get_membership().epochs)
                .map_err(|it| it.to_string()),
        };
        result.map_err(|cause| StorageError::Archive(format!("cannot read the archives: {cause}")))
    }

    fn run_history_read<T, E: ToString>(
        &self,
        read: impl FnOnce(&ArchiveSet) -> Result<T, E>,
    ) -> Result<T, HistoryError> {
        self.run_read(|archives, _| read(archives)).map_err(|error| HistoryError::Log(error.to_string()))
    }

    fn find_cached_finality(&self, height: u64) -> Option<FinalityProof> {
        let FinalityProof { header, descendants, certificate } = self.last_finality.lock().clone()?;
        let mut headers =
            std::iter::once(header).chain(descendants).skip_while(|header| header.height != height);
        Some(FinalityProof { header: headers.next()?, descendants: headers.collect(), certificate })
    }
}

impl ArchivedLog for ArchiveAccess<'_> {
    fn read_finality(
        &self,
        last_height: u64,
        selector: BlockSelector,
    ) -> Result<Option<FinalityProof>, StorageError> {
        let (coordinate, value) = match selector {
            BlockSelector::Height(height) => match self.find_cached_finality(height) {
                Some(proof) => return Ok(Some(proof)),
                None => (Coordinate::Height, height),
            },
            BlockSelector::Latest => (Coordinate::Height, last_height),
            BlockSelector::Position(position) => (Coordinate::Position, position),
            BlockSelector::TimeUs(time_us) => (Coordinate::TimeUs, time_us),
        };
        let proof =
            self.run_read(|archives, epochs| archives.read_finality(epochs, last_height, coordinate, value))?;
        self.last_finality.lock().clone_from(&proof);
        Ok(proof)
    }

    fn read_receipt(
        &self,
        indexes: &[u32],
        finality: &FinalityProof,
    ) -> Result<Option<BlockReceipt>, StorageError> {
        self.run_read(|archives, epochs| archives.read_receipt(epochs, indexes, finality))
    }

    fn read_blocks(&self, from_height: u64, max_bytes: usize) -> Result<Option<Vec<Bytes>>, StorageError> {
        self.run_read(|archives, epochs| archives.read_blocks(epochs, from_height, max_bytes))
    }

    fn read_frames(
        &self,
        last_height: u64,
        ranges: &[Range<u64>],
    ) -> Result<Vec<EncodedFrame>, StorageError> {
        self.run_read(|archives, epochs| archives.read_frames(epochs, last_height, ranges))
    }

    fn find_outcomes(
        &self,
        heights: &RangeInclusive<u64>,
        ids: &[TransferId],
        receipts: &mut Vec<BlockReceipt>,
    ) -> Result<BTreeMap<TransferId, Vec<RangeInclusive<u64>>>, StorageError> {
        let outcomes = self.run_read(|archives, epochs| archives.find_outcomes(epochs, heights, ids))?;
        receipts.extend(outcomes.receipts);
        Ok(outcomes.remaining_ids)
    }
}

type ReadRun<'a> = &'a dyn Fn(Range<u64>) -> Result<Vec<u8>, HistoryError>;

fn box_errors(read: ReadRun<'_>) -> impl Fn(Range<u64>) -> Result<Vec<u8>, Box<dyn Error>> {
    move |range| Ok(read(range)?)
}

impl RunArchive for ArchiveAccess<'_> {
    fn read_run(
        &self,
        id: &RunId,
        bytes: Range<u64>,
        is_valid: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Option<Vec<u8>>, HistoryError> {
        self.run_history_read(|archives| archives.read_run(&id.format_name(), bytes, is_valid))
    }

    fn write_run(&self, id: &RunId, read: ReadRun) -> Result<(), HistoryError> {
        self.run_history_read(|archives| {
            archives.write_run(&id.format_name(), id.get_length(), &box_errors(read))
        })
    }

    fn read_back_run(&self, id: &RunId, read: ReadRun) -> Result<bool, HistoryError> {
        self.run_history_read(|archives| {
            archives.read_back_run(&id.format_name(), id.get_length(), &box_errors(read))
        })
    }
}
