//! Reads an object back whole, and records the outcome.

use attestlog_storage::LogReader;
use attestlog_types::{FinalityProof, VerifyError};

use super::Member;
use super::record::Defect;
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::object::BlockObject;
use crate::reader::ArchiveReader;

/// The verified end of an intact object.
pub(super) struct IntactObject {
    finality: FinalityProof,
    /// The node's log has its last block.
    is_in_log: bool,
}

impl Member {
    /// Verifies every byte of the object, and compares it with the blocks that `log` holds. A defect is recorded, and
    /// gives `None`. An error says nothing about the object.
    pub(super) fn verify_object(
        &self,
        reader: &ArchiveReader,
        log: Option<&LogReader>,
        name: &ObjectName,
    ) -> Result<Option<IntactObject>> {
        let (mut intact, mut foreign_height) = (None, None);
        let verify = |object: BlockObject| {
            object.verify_blocks(&reader.epochs, |span| {
                let mut is_in_log = false;
                for block in span.blocks.first().into_iter().chain(span.blocks.last()) {
                    let own_hash = log.and_then(|log| log.read_block_hash(block.get_height()).ok());
                    is_in_log = own_hash == Some(block.get_hash());
                    if own_hash.is_some() && !is_in_log {
                        foreign_height.get_or_insert(block.get_height());
                    }
                }
                intact = span.blocks.last().map(|block| {
                    let (header, certificate) = (*block.get_header(), Some(span.certificate));
                    IntactObject {
                        finality: FinalityProof { header, descendants: Vec::new(), certificate },
                        is_in_log,
                    }
                });
                Ok(())
            })
        };
        let defect = match self.pool.install(|| BlockObject::open(reader.archive, name).and_then(verify)) {
            Err(error @ ArchiveError::Unavailable { .. }) => return Err(error),
            Err(error) => Some(Defect { reason: error.to_string(), is_foreign: false }),
            Ok(()) => foreign_height.map(|height| Defect {
                reason: format!("it holds another block at height {height} than this node's log"),
                is_foreign: true,
            }),
        };
        // The mount point of a volume that has gone takes writes and lacks objects.
        reader.archive.check_descriptor()?;
        let intact = intact.filter(|_| defect.is_none());
        self.record.set_defect(name, defect);
        Ok(intact)
    }

    /// Like [`Self::verify_object`], and records the name of an intact object, which then permits pruning and proves absence.
    /// Returns whether it did.
    pub(super) fn read_back_object(
        &self,
        reader: &ArchiveReader,
        log: Option<&LogReader>,
        name: &ObjectName,
    ) -> Result<bool> {
        let Some(intact) = self.verify_object(reader, log, name)? else { return Ok(false) };
        if !intact.is_in_log {
            // Retired keys can certify any block.
            let url = reader.archive.store.format_url(&name.format_path());
            let create_error = |error: VerifyError| ArchiveError::InvalidProof { url: url.clone(), error };
            reader.anchor_finality(intact.finality, create_error)?;
        }
        self.record.add_name(name);
        Ok(true)
    }
}
