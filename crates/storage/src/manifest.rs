//! The small file that says where the segments end and the journal begins.

use attestlog_types::record::DiskCondition;
use attestlog_types::{Certificate, Hash, Header};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::container::{ContainerReader, ContainerWriter, Footer, STORAGE_VERSION};
use crate::error::Result;
use crate::file_system::{Directory, OpenMode};
use crate::journal::MAX_SEQUENCE;

pub(crate) const MANIFEST_NAME: &str = "manifest";
/// A larger height is forged.
const MAX_HEIGHT: u64 = u64::MAX / 2;

/// The stored form of [`DiskCondition`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Condition {
    Intact,
    Empty,
    Damaged,
    Restored,
}

impl From<Condition> for DiskCondition {
    fn from(condition: Condition) -> Self {
        match condition {
            Condition::Intact => Self::Intact,
            Condition::Empty => Self::Empty,
            Condition::Damaged => Self::Damaged,
            Condition::Restored => Self::Restored,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CertifiedHeader {
    pub header: Header,
    pub certificate: Certificate,
}

impl CertifiedHeader {
    /// Does not check signatures. It ensures that arithmetic on the height cannot overflow.
    pub fn is_well_formed(&self) -> bool {
        (1..=MAX_HEIGHT).contains(&self.header.height) && self.certificate.vote.height == self.header.height
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    /// Applies until the first journal file is written.
    pub initial_condition: Condition,
    /// Journal files with a lower sequence number are free for reuse.
    pub first_sequence: u32,
    /// A journal file that is known to be durable; 0 if there is none yet.
    pub durable_sequence: u32,
    /// The block that the journal continues from; `None` for the genesis.
    pub sealed: Option<CertifiedHeader>,
    /// Recent checkpoints at or below `sealed` whose blocks may not be backfilled yet.
    pub checkpoints: Vec<CertifiedHeader>,
    /// Retention has removed the blocks up to this height.
    pub pruned_height: u64,
    /// Stored in the trailer. See `version.rs`.
    #[borsh(skip)]
    pub version: u32,
}

impl Footer for Manifest {
    const MAGIC: [u8; 8] = *b"ATLGMANI";

    /// A backup or an archive has the version of its last block.
    fn get_version(&self) -> u32 {
        self.version.max(self.sealed.as_ref().map_or(0, |sealed| sealed.header.version.into()))
    }
}

impl Manifest {
    pub fn new(initial_condition: Condition) -> Self {
        Self {
            initial_condition,
            first_sequence: 1,
            durable_sequence: 0,
            sealed: None,
            checkpoints: Vec::new(),
            pruned_height: 0,
            version: STORAGE_VERSION,
        }
    }

    pub fn read(directory: &Directory, cluster_id: Hash) -> Result<Option<Self>> {
        match ContainerReader::open::<Self>(directory, MANIFEST_NAME, OpenMode::Read, cluster_id) {
            Ok((reader, manifest)) if manifest.is_well_formed() => {
                Ok(Some(Self { version: reader.version, ..manifest }))
            }
            Ok((reader, _)) => {
                Err(reader.create_damage_error("a sequence number or a height is out of range"))
            }
            Err(error) if error.is_file_missing() => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn is_well_formed(&self) -> bool {
        self.first_sequence.max(self.durable_sequence) <= MAX_SEQUENCE
            && self.pruned_height <= MAX_HEIGHT
            && self.sealed.iter().chain(&self.checkpoints).all(CertifiedHeader::is_well_formed)
    }

    pub fn write(&self, directory: &Directory, cluster_id: Hash) -> Result<()> {
        ContainerWriter::create(directory, MANIFEST_NAME, cluster_id)?.commit(MANIFEST_NAME, self)
    }
}
