//! The stored blocks that are not known to be ancestors of the final block.
//!
//! No hash link crosses the gap that a state sync leaves, and a restore may have replaced the blocks below it. The log
//! hides them, as if it did not hold them, until the last one is confirmed.

use std::ops::RangeInclusive;

use attestlog_types::holdings::subtract_ranges;
use attestlog_types::{Hash, Header};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Log, LogState};
use crate::catalog::HeldRange;
use crate::container::{ContainerReader, ContainerWriter, Footer};
use crate::error::Result;
use crate::file_system::OpenMode;
use crate::reader::LogReader;

/// In the segment directory, so that it is removed together with the blocks that it describes.
const FILE_NAME: &str = "unconfirmed";

/// The last block below a gap. Its confirmation covers the blocks down to the next `UnconfirmedBlock`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnconfirmedBlock {
    pub height: u64,
    pub hash: Hash,
    /// Whether this node finalized the block, so that a mismatch is a fork. Otherwise it was imported.
    pub was_final: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnconfirmedList {
    /// Ascending. The last one hides every height up to its own.
    pub blocks: Vec<UnconfirmedBlock>,
    /// The height of a proven fork.
    pub fork_height: Option<u64>,
}

impl Footer for UnconfirmedList {
    const MAGIC: [u8; 8] = *b"ATLGUNCO";
}

impl Log {
    pub(super) fn load_unconfirmed_list(&self) {
        let (cluster_id, final_height) =
            (self.genesis.get_cluster_id(), self.state.read().chain.get_tip().header.height);
        let mut list =
            match ContainerReader::open(&self.segment_directory, FILE_NAME, OpenMode::Read, cluster_id) {
                Ok((_, list)) => list,
                Err(error) if error.is_file_missing() => return,
                Err(error) => {
                    tracing::error!("the blocks below each gap need a new confirmation: {error}");
                    self.rebuild_unconfirmed_list()
                }
            };
        // A crash preceded the checkpoint that would have left a gap above the others.
        list.blocks.retain(|block| block.height < final_height);
        self.set_unconfirmed_list(list, false);
    }

    /// An unreadable block gets a hash that matches none, so its segment is set aside and fetched again.
    fn rebuild_unconfirmed_list(&self) -> UnconfirmedList {
        let ranges = self.state.read().compute_ranges();
        let blocks = ranges.iter().map(|range| {
            let height = range.last_height;
            let unsealed_hash = self.state.read().chain.find_final(height).map(|entry| entry.hash);
            let hash =
                unsealed_hash.or_else(|| Some(self.read_sealed_header(height).ok()??.1.compute_hash()));
            UnconfirmedBlock { height, hash: hash.unwrap_or(Hash::ZERO), was_final: unsealed_hash.is_some() }
        });
        UnconfirmedList { blocks: blocks.collect(), fork_height: None }
    }

    /// Durably applies `change`. The caller holds the lock of the maintenance.
    pub fn update_unconfirmed_list(&self, change: impl FnOnce(&mut UnconfirmedList)) -> Result<()> {
        let state = self.state.read();
        let mut list = state.unconfirmed.clone();
        change(&mut list);
        if state.is_unconfirmed_list_stored && list == state.unconfirmed {
            return Ok(());
        }
        drop(state);
        let directory = &self.segment_directory;
        if list == UnconfirmedList::default() {
            directory.remove_file(FILE_NAME)?;
            directory.sync()?;
        } else {
            ContainerWriter::create(directory, FILE_NAME, self.genesis.get_cluster_id())?
                .commit(FILE_NAME, &list)?;
        }
        self.set_unconfirmed_list(list, true);
        Ok(())
    }

    fn set_unconfirmed_list(&self, list: UnconfirmedList, is_stored: bool) {
        let mut state = self.state.write();
        state.catalog.set_hidden_height(list.blocks.last().map_or(0, |block| block.height));
        state.fork_height = state.fork_height.or(list.fork_height);
        (state.unconfirmed, state.is_unconfirmed_list_stored) = (list, is_stored);
    }
}

impl LogState {
    /// Returns the stored heights that are hidden, except those whose loss is accepted.
    pub fn list_unconfirmed_ranges(&self) -> Vec<RangeInclusive<u64>> {
        let sealed = self.catalog.get_hidden_segments().iter().map(|segment| segment.range.get_heights());
        let entries = self.chain.iter_final_from(|_| true).take_while(|it| self.is_hidden(it.header.height));
        let unsealed = entries.filter(|it| it.source.is_some()).map(|it| it.header.height..=it.header.height);
        subtract_ranges(sealed.chain(unsealed), self.policy.accepted_losses.iter().cloned())
    }
}

impl LogReader {
    /// Returns the height and the hash of the highest stored block that is hidden until it is confirmed.
    pub fn get_unconfirmed_block(&self) -> Option<(u64, Hash)> {
        self.log.state.read().unconfirmed.blocks.last().map(|block| (block.height, block.hash))
    }

    /// Returns the header of [`Self::get_unconfirmed_block`], unless retention has removed it.
    pub fn read_unconfirmed_header(&self) -> Result<Option<Header>> {
        let state = self.log.state.read();
        let Some(&UnconfirmedBlock { height, .. }) = state.unconfirmed.blocks.last() else { return Ok(None) };
        let sealed = Some(state.chain.get_sealed()).filter(|entry| entry.header.height == height);
        if let Some(entry) = state.chain.find_final(height).or(sealed) {
            return Ok(Some(entry.header));
        }
        let segment = state.catalog.get_hidden_segments().last().copied();
        drop(state);
        let segment = segment.filter(|segment| segment.range.last_height == height);
        segment.map(|segment| self.log.read_segment_header(segment, height)).transpose()
    }

    /// Returns whether [`Self::get_unconfirmed_block`] would confirm a block with a timestamp in `times_us`. The last block
    /// alone does not tell, because the clocks of the recovered log may be behind it.
    pub fn has_unconfirmed_block_in(&self, times_us: &RangeInclusive<u64>) -> Result<bool> {
        let state = self.log.state.read();
        let mut heights = state.unconfirmed.blocks.iter().rev().map(|block| block.height);
        let (last_height, lower_height) = (heights.next().unwrap_or(0), heights.next().unwrap_or(0));
        let is_reached =
            |it: &HeldRange| it.last_timestamp_us >= *times_us.start() && it.last_height > lower_height;
        let is_match = |it: &Header| {
            (lower_height + 1..=last_height).contains(&it.height) && times_us.contains(&it.timestamp_us)
        };
        let unsealed = state.chain.iter_final_from(|it| is_reached(&HeldRange::from_header(it))).next();
        if unsealed.into_iter().chain([state.chain.get_sealed()]).any(|entry| is_match(&entry.header)) {
            return Ok(true);
        }
        let segment = state.catalog.get_hidden_segments().iter().find(|it| is_reached(&it.range)).copied();
        drop(state);
        let Some(segment) = segment else { return Ok(false) };
        Ok(self.log.read_frame_headers(segment, is_reached)?.1.headers.iter().any(is_match))
    }

    /// Returns the height at which a certified log contradicts this one, if that is known.
    pub fn get_fork_height(&self) -> Option<u64> {
        self.log.state.read().fork_height
    }

    /// Whether `get_fork_height` survives a restart.
    pub fn is_fork_stored(&self) -> bool {
        self.log.state.read().unconfirmed.fork_height.is_some()
    }

    /// Records a fork in memory. One peer with a replaced log can cause that, so it must not outlast a restart.
    pub fn record_fork(&self, height: u64) {
        self.log.state.write().fork_height.get_or_insert(height);
    }

    /// Counts the segments that this process has set aside. A change invalidates whatever is cached by height.
    pub fn get_replaced_segment_count(&self) -> u64 {
        self.log.state.read().replaced_segment_count
    }
}
