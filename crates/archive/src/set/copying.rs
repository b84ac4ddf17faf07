//! Gives a new or emptied archive what another has beside its blocks: the earlier states, and the mark of an expiry.

use attestlog_types::holdings::subtract_ranges;

use super::archiver::{Archiver, Pass};
use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::reader::ArchiveReader;
use crate::snapshot::SnapshotName;

impl Archiver {
    /// Copies one snapshot from below the archive's first, once the archive has the blocks that prove it. Returns whether
    /// more may remain.
    pub(super) fn copy_earlier_state(&mut self, pass: &Pass) -> Result<bool> {
        let mut has_more = false;
        for source in pass.set.members.iter().filter(|other| !std::ptr::eq(*other, pass.member)) {
            // The source's failures are conditions of the source.
            let Ok(archive) = source.get_usable_archive() else { continue };
            let Ok(reader) = ArchiveReader::new(&archive, pass.reader.epochs.clone()) else { continue };
            pass.copy_expiry_marker(&archive)?;
            let own_heights = pass.reader.list_snapshots()?.into_iter().map(|name| name.height);
            let heights = pass.expired_height + 1..own_heights.fold(self.skipped_snapshot_height, u64::min);
            let names = reader.list_snapshots().unwrap_or_default().into_iter();
            let Some(name) =
                names.filter(|name| heights.contains(&name.height)).max_by_key(|name| name.height)
            else {
                continue;
            };
            has_more = true;
            let source_heights = source.state.lock().stored.clone().unwrap_or_default();
            // The newest blocks reach the archives at slightly different times.
            let last_height = pass.stored.last().map_or(0, |heights| *heights.end());
            let lacked =
                subtract_ranges(source_heights, pass.stored.iter().cloned().chain([0..=pass.expired_height]));
            if name.height <= last_height
                && lacked.first().is_none_or(|heights| *heights.start() > last_height)
                && !pass.copy_snapshot(&reader, &name)?
            {
                self.skipped_snapshot_height = name.height;
            }
        }
        Ok(has_more)
    }
}

impl Pass<'_> {
    /// Any writer can set the marker, so it spreads only once the node's operator has accepted that loss.
    fn copy_expiry_marker(&self, source: &Archive) -> Result<()> {
        let height = source.read_expired_height().unwrap_or(0);
        let is_due = height > self.expired_height
            && self.stored.first().is_some_and(|heights| *heights.start() == height + 1)
            && subtract_ranges([1..=height], self.log.get_accepted_losses()).is_empty();
        if is_due { self.reader.archive.write_expiry_marker(height) } else { Ok(()) }
    }

    /// Returns `false` if the snapshot is damaged in the source, or of a replaced block.
    fn copy_snapshot(&self, source: &ArchiveReader, name: &SnapshotName) -> Result<bool> {
        let wrap_error = |error: ArchiveError| match error.is_damage() {
            true => error,
            false => ArchiveError::Unusable(error.to_string()),
        };
        let copy = || {
            let Some(state) = source.open_snapshot(name).map_err(wrap_error)? else { return Ok(false) };
            // The proof as stored, since that of `state` may have skip links.
            let (finality, manifest) = source.archive.read_manifest(name).map_err(wrap_error)?;
            let read_chunk = |index| Ok(state.read_chunk(index).map_err(wrap_error)?.encode());
            self.reader.archive.write_snapshot(&finality, &manifest, read_chunk).map(|()| true)
        };
        match copy() {
            Ok(true) => {
                self.reader.open_snapshot(name)?.map_or(Ok(()), |it| it.read_back_chunks()).map(|()| true)
            }
            Err(ArchiveError::Unusable(_)) => Ok(true),
            Err(error) if error.is_damage() => {
                tracing::warn!("cannot copy the state at height {}: {error}", name.height);
                Ok(false)
            }
            result => result,
        }
    }
}
