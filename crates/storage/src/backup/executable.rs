//! How far a node can execute a log with gaps. Without that state, a cluster that is restored from it never starts.

use std::ops::RangeInclusive;

use attestlog_types::{Genesis, Header};

use super::cut_segments;
use crate::catalog::{HeldRange, coalesce_ranges};
use crate::chain::Chain;
use crate::error::Result;
use crate::file_system::Directory;
use crate::maintenance::QUARANTINE_SUFFIX;
use crate::manifest::CertifiedHeader;
use crate::reader::LogReader;
use crate::snapshot::{Snapshot, SnapshotStore, compute_window_start_us};

/// Returns the heights whose state follows from `segments` and `snapshot`, or from the genesis without one. The range is
/// empty if the snapshot's id window is not whole.
pub(super) fn find_executable_heights(
    genesis: &Genesis,
    segments: &[HeldRange],
    snapshot: Option<&Header>,
) -> RangeInclusive<u64> {
    let base = snapshot.unwrap_or(genesis.get_header());
    let (first_height, start_us) = (base.height.max(1), compute_window_start_us(genesis, base));
    let run = coalesce_ranges(segments.iter().copied()).into_iter().find(|run| {
        run.get_heights().contains(&first_height)
            && (run.first_height == 1 || run.first_timestamp_us <= start_us)
    });
    first_height..=run.map_or(0, |run| run.last_height)
}

impl LogReader {
    /// Like [`Self::open_latest_snapshot`], at or below `max_height`.
    pub fn open_snapshot_up_to(&self, max_height: u64) -> Result<Option<Snapshot>> {
        SnapshotStore::new(self.log.clone(), usize::MAX).open_latest(max_height)
    }

    /// Returns the height of the newest snapshot whose id window is whole, or 0.
    pub fn find_loadable_height(&self) -> Result<u64> {
        let (snapshots, ranges) = (SnapshotStore::new(self.log.clone(), usize::MAX), self.get_ranges());
        let mut max_height = self.get_final_height();
        while let Some(header) = snapshots.open_latest(max_height)?.map(|snapshot| *snapshot.get_header()) {
            if header.height == 0
                || !find_executable_heights(&self.log.genesis, &ranges, Some(&header)).is_empty()
            {
                return Ok(header.height);
            }
            max_height = header.height - 1;
        }
        Ok(0)
    }
}

/// Ends `source` and its copy in `directory` at the last of `heights` that has a certificate, and returns that height.
/// The later blocks are quarantined, so that a node imports them if its cluster's log links to them.
pub(super) fn truncate_copy(
    source: &LogReader,
    directory: &Directory,
    heights: RangeInclusive<u64>,
) -> Result<Option<u64>> {
    let find_certificate = |height| source.read_certificate(height).transpose();
    let Some(certificate) = heights.rev().find_map(find_certificate).transpose()? else { return Ok(None) };
    let header = source.read_header(certificate.vote.height)?;
    let quarantine_file = |name: &str| directory.rename_file(name, &format!("{name}{QUARANTINE_SUFFIX}"));
    cut_segments(source, directory, header.height, quarantine_file)?;
    let log = &source.log;
    log.state.write().chain = Chain::new(&log.genesis, Some(CertifiedHeader { header, certificate }));
    Ok(Some(header.height))
}
