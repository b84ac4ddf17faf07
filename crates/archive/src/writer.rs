//! Brings an archive up to a log's head. Any number of writers may run at once, and each may stop at any point.

use std::ops::RangeInclusive;

use attestlog_types::epoch::EpochChain;

use crate::archive::Archive;
use crate::catalog::Catalog;
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::object::{ObjectLimits, encode_object};
use crate::reader::ArchiveReader;
use crate::source::BlockSource;

/// Like a reader, it caches listings. Nothing that it writes counts until it has been read back.
pub struct ArchiveWriter<'a, S> {
    archive: &'a Archive,
    source: &'a S,
    epochs: EpochChain,
    limits: ObjectLimits,
    catalog: Catalog<'a>,
}

impl<'a, S: BlockSource> ArchiveWriter<'a, S> {
    /// Writes the links of `epochs`, which are those of `source`, so that no object precedes its proofs.
    pub fn new(
        archive: &'a Archive,
        source: &'a S,
        epochs: EpochChain,
        limits: ObjectLimits,
    ) -> Result<Self> {
        archive.check_descriptor()?;
        archive.write_links(&epochs)?;
        Ok(Self {
            archive,
            source,
            catalog: Catalog::list_days(&archive.store, epochs.get_lineage())?,
            epochs,
            limits,
        })
    }

    /// Writes each object within `heights` that no name in the archive covers. The last of `heights` has its certificate.
    /// Returns the height from which the remaining blocks reach no object's end.
    pub fn append_objects(&mut self, heights: RangeInclusive<u64>) -> Result<u64> {
        let (mut height, last_height) = heights.into_inner();
        while height <= last_height {
            height = match self.find_stored_end(height, last_height)? {
                Some(next_height) => next_height,
                None => match self.find_object_end(height, last_height)? {
                    Some(end_height) => self.write_object(height..=end_height)?.next_height,
                    None => break,
                },
            };
        }
        Ok(height)
    }

    /// Writes one permanent object, whatever the archive holds. This repairs a damaged object, and ends a range below a gap.
    /// If the returned `next_height` lies within `heights`, they have exceeded [`ObjectLimits::byte_count`].
    pub fn write_object(&mut self, heights: RangeInclusive<u64>) -> Result<ObjectName> {
        let (name, bytes) = encode_object(self.source, *heights.start(), *heights.end(), &self.limits)?;
        self.store_object(name, bytes)
    }

    pub(crate) fn store_object(
        &mut self,
        mut name: ObjectName,
        bytes: Vec<bytes::Bytes>,
    ) -> Result<ObjectName> {
        name.day = Some(self.catalog.assign_prefix(name.incarnation, &name.range));
        self.archive.store.write_object(&name.format_path(), bytes).map(|()| name)
    }

    /// Like [`Self::append_objects`], and writes the remaining blocks as a tail. Then deletes each earlier tail within
    /// `heights` whose blocks it has read back from other objects.
    pub fn append_with_tail(&mut self, heights: RangeInclusive<u64>) -> Result<()> {
        let mut height = self.append_objects(heights.clone())?;
        while height <= *heights.end() {
            let (name, bytes) = encode_object(self.source, height, *heights.end(), &self.limits)?;
            self.archive.store.write_object(&name.format_path(), bytes)?;
            height = name.next_height;
        }
        let reader = ArchiveReader::new(self.archive, self.epochs.clone())?;
        for tail in reader.list_tails()? {
            if heights.contains(&tail.range.first_height) && tail.range.last_height < *heights.end() {
                self.delete_covered_tail(&reader, &tail)?;
            }
        }
        Ok(())
    }

    fn delete_covered_tail(&self, reader: &ArchiveReader, tail: &ObjectName) -> Result<()> {
        // Only a higher tail counts, so that two writers never delete each other's.
        let is_eligible =
            |name: &ObjectName| !name.is_tail() || name.range.last_height > tail.range.last_height;
        let mut height = tail.range.first_height;
        while height <= tail.range.last_height {
            height = match reader.read_back_matching(self.source, height, is_eligible) {
                // A tail of more than `byte_count` has several objects.
                Err(ArchiveError::MissingBlock { .. }) => return Ok(()),
                result => result?.range.last_height + 1,
            };
        }
        self.archive.store.delete_object(&tail.format_path())
    }

    /// Returns the `next_height` of a permanent object at `height` whose name the source confirms.
    fn find_stored_end(&self, height: u64, last_height: u64) -> Result<Option<u64>> {
        for name in self.catalog.find_by_height(height)? {
            if !name.is_tail()
                && name.next_height > height
                && name.range.last_height <= last_height
                && self.source.read_header(name.range.last_height)?.compute_hash() == name.last_hash
            {
                return Ok(Some(name.next_height));
            }
        }
        Ok(None)
    }

    pub(crate) fn find_object_end(&self, first_height: u64, last_height: u64) -> Result<Option<u64>> {
        let mut next = Some(self.source.read_header(first_height)?);
        while let Some(header) = next {
            next = (header.height < last_height)
                .then(|| self.source.read_header(header.height + 1))
                .transpose()?;
            if self.limits.is_object_end(&header, next.as_ref()) {
                return Ok(Some(header.height));
            }
        }
        Ok(None)
    }
}
