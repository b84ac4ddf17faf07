//! The footer of a snapshot: its manifest, and the location of each chunk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};

use attestlog_types::manifest::TablesManifest;
use attestlog_types::state::StateManifest;
use attestlog_types::{DecodeError, Header};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::container::{Footer, Section};
use crate::error::{Result, StorageError};

/// The number in the name of a pack.
pub(super) type PackId = u64;
/// Stands for the snapshot's own file, which holds every chunk in a backup and in releases up to 0.3.0.
pub(super) const OWN_FILE: PackId = 0;

#[derive(Clone, Copy)]
pub(super) struct ChunkLocation {
    pub pack: PackId,
    pub section: Section,
}

/// By chunk index.
pub(super) type ChunkLocations = BTreeMap<u32, ChunkLocation>;

pub(super) struct SnapshotFooter {
    pub header: Header,
    pub manifest: StateManifest,
    pub chunks: ChunkLocations,
}

impl SnapshotFooter {
    pub fn get_location(&self, index: u32) -> Result<ChunkLocation> {
        let create_message = || format!("the snapshot of height {} has no chunk {index}", self.header.height);
        self.chunks.get(&index).copied().ok_or_else(|| StorageError::InvalidArgument(create_message()))
    }

    pub fn list_packs(&self) -> BTreeSet<PackId> {
        self.chunks.values().map(|location| location.pack).collect()
    }
}

/// The sections and the packs are in the manifest's order. Footers of earlier formats end before the tables or the packs.
impl BorshSerialize for SnapshotFooter {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let StateManifest { account_count, chunk_roots, signers, tables } = &self.manifest;
        let locations = self.manifest.list_chunk_indexes().into_iter().map(|index| self.chunks[&index]);
        let (packs, sections): (Vec<_>, Vec<_>) = locations.map(|it| (it.pack, it.section)).unzip();
        (self.header, account_count, chunk_roots, signers, sections).serialize(writer)?;
        if packs.iter().any(|pack| *pack != OWN_FILE) {
            (tables, packs).serialize(writer)
        } else if **tables != TablesManifest::default() {
            tables.serialize(writer)
        } else {
            Ok(())
        }
    }
}

impl BorshDeserialize for SnapshotFooter {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (header, account_count, chunk_roots, signers, sections) =
            <(_, _, _, _, Vec<Section>)>::deserialize_reader(reader)?;
        let mut remainder = Vec::new();
        reader.read_to_end(&mut remainder)?;
        let remainder = &mut &remainder[..];
        let tables =
            if remainder.is_empty() { Box::default() } else { BorshDeserialize::deserialize(remainder)? };
        let packs: Vec<PackId> =
            if remainder.is_empty() { vec![OWN_FILE; sections.len()] } else { borsh::from_slice(remainder)? };
        let manifest = StateManifest { account_count, chunk_roots, signers, tables };
        let indexes = manifest.is_well_formed().then(|| manifest.list_chunk_indexes());
        let indexes = indexes.filter(|indexes| [sections.len(), packs.len()] == [indexes.len(); 2]);
        let indexes = indexes.ok_or_else(|| DecodeError::new("the sections do not match the manifest"))?;
        let locations =
            packs.into_iter().zip(sections).map(|(pack, section)| ChunkLocation { pack, section });
        Ok(Self { header, manifest, chunks: indexes.into_iter().zip(locations).collect() })
    }
}

impl Footer for SnapshotFooter {
    const MAGIC: [u8; 8] = *b"ATLGSNAP";
}
