//! Reads the chunks of one snapshot.

use std::collections::BTreeMap;

use attestlog_types::Header;
use attestlog_types::state::{StateChunk, StateManifest};
use bytes::Bytes;

use super::footer::{ChunkLocation, ChunkLocations, OWN_FILE, PackId, SnapshotFooter};
use super::packs::{StoredChunk, format_pack_name};
use super::{SnapshotStore, format_file_name};
use crate::container::{ContainerReader, ContainerWriter};
use crate::error::Result;
use crate::file_system::{Directory, OpenMode};

/// An open snapshot. Any number of threads may read chunks at once.
pub struct Snapshot {
    store: SnapshotStore,
    footer: SnapshotFooter,
    files: BTreeMap<PackId, ContainerReader>,
}

impl Snapshot {
    /// Opens every pack of `footer`, so that their removal cannot interrupt a reader.
    pub(super) fn open(
        store: &SnapshotStore,
        own_file: ContainerReader,
        footer: SnapshotFooter,
    ) -> Result<Self> {
        let mut files = BTreeMap::new();
        for pack in footer.list_packs().into_iter().filter(|pack| *pack != OWN_FILE) {
            let name = format_pack_name(pack);
            match ContainerReader::open_sections(&store.directory, &name, OpenMode::ReadDirect) {
                Err(error) if error.is_file_missing() => {
                    return Err(own_file.create_damage_error(format!("its pack {name} is missing")));
                }
                file => files.insert(pack, file?),
            };
        }
        files.insert(OWN_FILE, own_file);
        Ok(Self { store: store.clone(), footer, files })
    }

    pub fn get_header(&self) -> &Header {
        &self.footer.header
    }

    pub fn get_manifest(&self) -> &StateManifest {
        &self.footer.manifest
    }

    /// Returns `StateChunk::encode` of the chunk, verified by its checksum.
    pub fn read_chunk_bytes(&self, index: u32) -> Result<Bytes> {
        let ChunkLocation { pack, section } = self.footer.get_location(index)?;
        Ok(self.files[&pack].read_section(section).inspect_err(|_| self.report_damage(index))?.into())
    }

    pub fn read_chunk(&self, index: u32) -> Result<StateChunk> {
        let file = &self.files[&self.footer.get_location(index)?.pack];
        let chunk = StateChunk::decode(&self.read_chunk_bytes(index)?);
        chunk.inspect_err(|_| self.report_damage(index)).map_err(|error| file.create_damage_error(error))
    }

    /// Keeps later snapshots from sharing the pack of the chunk `index`. Call it if the chunk does not match its root.
    pub fn report_damage(&self, index: u32) {
        self.store.packs.lock().damaged_packs.extend(self.footer.chunks.get(&index).map(|it| it.pack));
    }

    /// May fail once the snapshot is removed.
    pub fn open_chunk(&self, index: u32) -> Result<StoredChunk> {
        self.store.open_chunk(&self.footer, index)
    }

    /// Writes the snapshot as one file, which needs no pack.
    pub(crate) fn copy_to(self, directory: &Directory) -> Result<()> {
        let mut file = ContainerWriter::create(directory, "copy", self.footer.header.cluster_id)?;
        let mut chunks = ChunkLocations::new();
        for &index in self.footer.chunks.keys() {
            let section = file.append_section(&self.read_chunk_bytes(index)?)?;
            chunks.insert(index, ChunkLocation { pack: OWN_FILE, section });
        }
        file.commit(&format_file_name(self.footer.header.height), &SnapshotFooter { chunks, ..self.footer })
    }
}
