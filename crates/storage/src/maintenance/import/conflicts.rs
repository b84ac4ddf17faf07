//! Compares stored blocks with hashes of the certified log, so that the log never joins two histories.
//!
//! A mismatch with a final block of the journal is a fork, and changes no block. A segment that mismatches is set
//! aside, and fetched again. Neither is deleted: it may be the only copy of acknowledged payments.

use attestlog_types::{Hash, Header};

use crate::catalog::Segment;
use crate::error::{Result, StorageError};
use crate::maintenance::{Context, Maintenance};

const REPLACED_SUFFIX: &str = ".replaced";

impl Maintenance {
    /// Precedes the imports of a state sync to `target`. It sets aside what an earlier attempt imported from another
    /// log, and fails if `target` contradicts a final block.
    pub fn check_sync_target(&self, target: &Header) -> Result<()> {
        let context = &self.tasks.lock().context;
        for header in [target, &self.reader.get_final_header()] {
            context.apply_certified_hash(header.height, header.compute_hash())?;
            context.set_aside_unlinked_child(header)?;
        }
        Ok(())
    }

    /// Durably records that the cluster's log has replaced the final block at `height`.
    pub fn store_fork(&self, height: u64) -> Result<()> {
        self.reader.log.store_fork(height)
    }
}

impl Context {
    /// An interrupted state sync leaves segments and a snapshot above the final height. If a recovery has followed the
    /// final block, those above its base may be of the replaced log.
    pub(in crate::maintenance) fn set_aside_replaced_downloads(&self) -> Result<()> {
        let (tip, epochs) = (self.log.state.read().chain.get_tip().clone(), self.reader.get_epochs());
        let incarnation = tip.certificate.map(|it| it.incarnation).unwrap_or_default();
        let Ok([recovery, ..]) = epochs.get_lineage().find_later_proofs(incarnation) else { return Ok(()) };
        let kept_height = recovery.proposal.base.height.max(tip.header.height);
        let segments =
            self.log.state.read().catalog.get_segments_from(|it| it.last_height > kept_height).to_vec();
        segments.into_iter().try_for_each(|segment| self.set_aside_segment(segment))?;
        let mut heights = self.snapshots.list_heights()?.into_iter().filter(|height| *height > kept_height);
        heights.try_for_each(|height| self.snapshots.remove(height))
    }

    pub(super) fn apply_certified_hash(&self, height: u64, hash: Hash) -> Result<()> {
        let state = self.log.state.read();
        let sealed = Some(state.chain.get_sealed()).filter(|entry| entry.header.height == height);
        let final_hash = state.chain.find_final(height).or(sealed).map(|entry| entry.hash);
        drop(state);
        match final_hash.filter(|own_hash| *own_hash != hash) {
            Some(own_hash) => {
                self.reader.record_fork(height);
                Err(StorageError::InvalidArgument(format!(
                    "the certified log has block {hash} at height {height}, but this node finalized {own_hash}"
                )))
            }
            None => self.check_sealed_block(height, hash).map(drop),
        }
    }

    /// Returns whether a segment holds the certified block with `hash`. A segment with another block is set aside.
    pub(in crate::maintenance) fn check_sealed_block(&self, height: u64, hash: Hash) -> Result<bool> {
        match self.log.read_sealed_header(height) {
            Ok(Some((segment, header))) if header.compute_hash() != hash => {
                self.set_aside_segment(segment).map(|()| false)
            }
            Ok(found) => Ok(found.is_some()),
            // The repair turns the block into a gap, whose backfill compares the block below.
            Err(error) if error.is_damage() => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Sets aside the segment above the certified `header` and the final height, if it descends from another block.
    pub(super) fn set_aside_unlinked_child(&self, header: &Header) -> Result<()> {
        if header.height >= self.reader.get_final_height()
            && let Some((segment, child)) = self.log.read_sealed_header(header.height + 1)?
            && child.parent_hash != header.compute_hash()
        {
            self.set_aside_segment(segment)?;
        }
        Ok(())
    }

    fn set_aside_segment(&self, segment: Segment) -> Result<()> {
        let (directory, name) = (&self.log.segment_directory, segment.range.format_file_name());
        let new_name = format!("{name}{REPLACED_SUFFIX}");
        directory.rename_file(&name, &new_name)?;
        self.log.replace_segments(&[segment], &[]);
        self.log.state.write().replaced_segment_count += 1;
        tracing::error!(
            "the certified log may have other blocks at heights {} to {}; the stored ones are now in {}",
            segment.range.first_height,
            segment.range.last_height,
            directory.path.join(new_name).display()
        );
        directory.sync()
    }
}
