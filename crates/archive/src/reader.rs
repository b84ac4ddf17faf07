//! Verified reads across the objects of an archive. Where several objects hold a block, any that verifies is taken.

use std::cell::RefCell;
use std::collections::HashMap;

use attestlog_storage::HeldRange;
use attestlog_types::epoch::{EpochChain, HeaderPath};
use attestlog_types::{FinalityProof, Header, RangeReceipt, TransferId, VerifyError};

use crate::archive::Archive;
use crate::catalog::{Catalog, Coordinate};
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::object::{BlockObject, CertifiedBlocks};
use crate::source::BlockSource;
use crate::store::map_concurrently;

/// A view of the log of one incarnation. It caches listings, so create another to see later objects.
pub struct ArchiveReader<'a> {
    pub(crate) archive: &'a Archive,
    pub(crate) epochs: EpochChain,
    pub(crate) catalog: Catalog<'a>,
}

impl<'a> ArchiveReader<'a> {
    /// `epochs` are a node's own, or from [`Archive::read_epochs`].
    pub fn new(archive: &'a Archive, epochs: EpochChain) -> Result<Self> {
        Ok(Self { archive, catalog: Catalog::list_days(&archive.store, epochs.get_lineage())?, epochs })
    }

    /// Reads the log that the archive's own links lead to, even if a recovery has replaced it since. `known_epochs` serve
    /// only if links are lost or ambiguous.
    pub fn open(archive: &'a Archive, known_epochs: &EpochChain) -> Result<Self> {
        match Self::open_with_own_links(archive, known_epochs) {
            Err(error @ ArchiveError::Unavailable { .. }) => Err(error),
            Err(_) => Self::new(archive, archive.read_epochs(known_epochs)?),
            reader => reader,
        }
    }

    /// Fails unless a reader with only the genesis of `known_epochs` can verify the last block.
    pub fn open_with_own_links(archive: &'a Archive, known_epochs: &EpochChain) -> Result<Self> {
        let reader =
            Self::new(archive, archive.read_epochs(&EpochChain::new(known_epochs.get_genesis().clone()))?)?;
        match reader.read_finality(reader.catalog.find_last_height()?) {
            Err(error @ ArchiveError::InvalidProof { .. }) => Err(error),
            _ => Ok(reader),
        }
    }

    pub fn get_epochs(&self) -> &EpochChain {
        &self.epochs
    }

    /// Returns the proof of the block at `height`. Its keys may have retired.
    pub fn read_finality(&self, height: u64) -> Result<FinalityProof> {
        if height == 0 {
            let header = *self.epochs.get_genesis().get_header();
            return Ok(FinalityProof { header, descendants: Vec::new(), certificate: None });
        }
        self.try_objects(&self.catalog.find_by_height(height)?, height, |_, object| {
            object.read_finality(|range| range.last_height >= height, &self.epochs)
        })
    }

    /// Returns the height of the first held block whose timestamp is at least `timestamp_us`.
    pub fn find_height_by_time(&self, timestamp_us: u64) -> Result<Option<u64>> {
        self.find_height(Coordinate::TimeUs, timestamp_us, |range| range.last_timestamp_us >= timestamp_us)
    }

    /// Returns the height of the first held block with an entry at or above `position`.
    pub fn find_height_by_position(&self, position: u64) -> Result<Option<u64>> {
        self.find_height(Coordinate::Position, position, |range| range.end_position > position)
    }

    fn find_height(
        &self,
        coordinate: Coordinate,
        value: u64,
        predicate: impl Fn(&HeldRange) -> bool,
    ) -> Result<Option<u64>> {
        let Some(first) = self.catalog.find_first_object(coordinate, value)? else { return Ok(None) };
        let mut names = self.catalog.find_by_height(first.range.first_height)?;
        names.retain(|name| predicate(&name.range));
        let read_finality = |_: &_, object: &BlockObject| object.read_finality(&predicate, &self.epochs);
        Ok(Some(self.try_objects(&names, first.range.first_height, read_finality)?.header.height))
    }

    /// Verifies a permanent object with the block at `height`, and checks that it ends with a block of `source`. The caller
    /// may then delete its own copy of the returned range, and keeps the name for later reads.
    pub fn read_back(&self, source: &impl BlockSource, height: u64) -> Result<ObjectName> {
        self.read_back_matching(source, height, |name| !name.is_tail())
    }

    pub(crate) fn read_back_matching(
        &self,
        source: &impl BlockSource,
        height: u64,
        is_eligible: impl Fn(&ObjectName) -> bool,
    ) -> Result<ObjectName> {
        let mut names = self.catalog.find_by_height(height)?;
        names.retain(is_eligible);
        // An object that only overlaps the height would make a caller read each one twice.
        names.sort_by_key(|name| std::cmp::Reverse(name.next_height > height));
        self.try_objects(&names, height, |name, object| {
            let last_height = name.range.last_height;
            if source.read_header(last_height)?.compute_hash() != name.last_hash {
                return Err(object.create_proof_error(VerifyError::NotInLog { height: last_height }));
            }
            object.verify_blocks(&self.epochs, |_| Ok(()))?;
            self.archive.check_descriptor().map(|()| *name)
        })
    }

    pub(crate) fn list_tails(&self) -> Result<Vec<ObjectName>> {
        self.catalog.list_tails()
    }

    /// Passes every block above `parent` to `visit`, in order and once, and returns the last header. A gap is an error.
    ///
    /// The last header may be certified by retired keys; see `EpochChain::check_certifying_keys`. An error of `visit` is
    /// returned unchanged.
    pub fn visit_blocks<E: From<ArchiveError>>(
        &self,
        mut parent: Header,
        mut visit: impl FnMut(CertifiedBlocks) -> Result<(), E>,
    ) -> Result<Header, E> {
        let last_height = self.catalog.find_last_height()?;
        while parent.height < last_height {
            let height = parent.height + 1;
            let mut visit_result = Ok(());
            let result = self.try_objects(&self.catalog.find_by_height(height)?, height, |_, object| {
                object.verify_blocks(&self.epochs, |mut span| {
                    span.blocks.retain(|block| block.get_height() > parent.height);
                    if let (Some(first), Some(last), Ok(())) =
                        (span.blocks.first(), span.blocks.last(), &visit_result)
                    {
                        (first.get_header().check_parent(&parent, &parent.compute_hash()))
                            .map_err(|error| object.create_proof_error(error))?;
                        parent = *last.get_header();
                        visit_result = visit(span);
                    }
                    Ok(())
                })
            });
            visit_result?;
            result?;
        }
        Ok(parent)
    }

    /// Returns the receipt of the entry at `position`, or `None` if no name includes it. It depends on no retired key.
    pub fn read_receipt(&self, position: u64) -> Result<Option<RangeReceipt>> {
        let names = self.catalog.find_objects(Coordinate::Position, position..=position)?;
        let Some(first) = names.first() else { return Ok(None) };
        let receipt = self.try_objects(&names, first.range.first_height, |_, object| {
            self.anchor_receipt(object.read_receipt(position, &self.epochs)?, object)
        });
        receipt.map(Some)
    }

    /// Returns the receipt of the outcome of `id`. It depends on no retired key.
    ///
    /// `None` is no evidence of absence: an object may be missing, and its index is only as true as its writer. Absence
    /// needs [`BlockObject::find_receipt`] on objects that the caller has read back.
    pub fn find_receipt(&self, id: &TransferId) -> Result<Option<RangeReceipt>> {
        let names =
            self.catalog.find_objects(Coordinate::TimeUs, self.epochs.get_genesis().get_id_window_us(id))?;
        let results = map_concurrently(&names, |name| {
            let object = BlockObject::open(self.archive, name)?;
            object
                .find_receipt(id, &self.epochs)?
                .map(|receipt| self.anchor_receipt(receipt, &object))
                .transpose()
        });
        results.into_iter().filter_map(Result::transpose).min_by_key(Result::is_err).transpose()
    }

    fn anchor_receipt(&self, receipt: RangeReceipt, object: &BlockObject) -> Result<RangeReceipt> {
        let finality = self.anchor_finality(receipt.finality, |error| object.create_proof_error(error))?;
        Ok(RangeReceipt { finality, ..receipt })
    }

    /// Returns a proof of the block at `height` that depends on no retired key.
    pub fn read_anchored_finality(&self, height: u64) -> Result<FinalityProof> {
        let create_error = |error| ArchiveError::InvalidProof { url: self.archive.format_url(), error };
        self.anchor_finality(self.read_finality(height)?, create_error)
    }

    /// If retired keys certify the verified `finality`, returns the path to the boundary of its epoch instead.
    pub(crate) fn anchor_finality(
        &self,
        finality: FinalityProof,
        create_error: impl Fn(VerifyError) -> ArchiveError,
    ) -> Result<FinalityProof> {
        let header @ Header { epoch, height, .. } = finality.header;
        let is_retired = self.epochs.check_certifying_keys(finality.get_certified_header()).is_err();
        let Some(proof) = self.epochs.get_proof(epoch).filter(|_| is_retired) else { return Ok(finality) };
        let known_headers = finality.descendants.iter().chain([&header]);
        let mut headers = HashMap::from_iter(known_headers.map(|header| (header.height, *header)));
        self.fetch_headers(HeaderPath::list_heights(height, proof.boundary.height), &mut headers)?;
        // Headers of format 1 have no skip links, so the path may need further ones.
        let headers = RefCell::new(headers);
        let path = HeaderPath::collect(height, proof.boundary, |height| {
            let mut headers = headers.borrow_mut();
            self.fetch_headers(vec![height], &mut headers).map(|()| headers[&height])
        })?;
        if path.header != header {
            return Err(create_error(VerifyError::RetiredEpoch { epoch, height }));
        }
        let finality = FinalityProof {
            header,
            descendants: path.descendants,
            certificate: Some(proof.certificate.clone()),
        };
        self.epochs.verify_anchored_finality(&finality).map(|()| finality).map_err(create_error)
    }

    /// Adds the unverified headers at the descending `heights`, in three rounds of concurrent requests.
    fn fetch_headers(&self, mut heights: Vec<u64>, headers: &mut HashMap<u64, Header>) -> Result<()> {
        heights.retain(|height| !headers.contains_key(height));
        let candidates =
            map_concurrently(&heights, |height| Ok((*height, self.catalog.find_by_height(*height)?)));
        let candidates = candidates.into_iter().collect::<Result<Vec<_>>>()?;
        let groups = Vec::from_iter(candidates.chunk_by(|left, right| left.1 == right.1));
        let results = map_concurrently(&groups, |group| {
            let heights = Vec::from_iter(group.iter().map(|(height, _)| *height));
            self.try_objects(&group[0].1, heights[0], |_, object| object.read_headers(&heights))
        });
        for result in results {
            headers.extend(result?.into_iter().map(|header| (header.height, header)));
        }
        Ok(())
    }

    /// Returns the first success of `read`, or else the first error. `names` are those that include `height`.
    pub(crate) fn try_objects<T>(
        &self,
        names: &[ObjectName],
        height: u64,
        mut read: impl FnMut(&ObjectName, &BlockObject) -> Result<T>,
    ) -> Result<T> {
        let mut first_error = None;
        for name in names {
            match BlockObject::open(self.archive, name).and_then(|object| read(name, &object)) {
                Ok(value) => return Ok(value),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        Err(first_error
            .unwrap_or_else(|| ArchiveError::MissingBlock { url: self.archive.format_url(), height }))
    }
}
