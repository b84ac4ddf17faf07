//! States: a manifest with the finality proof of its block, and chunks that the snapshots share.

use attestlog_types::chunk::StateChunk;
use attestlog_types::manifest::StateManifest;
use attestlog_types::{Domain, FinalityProof, Hash, IncarnationId, VerifyError};
use bytes::Bytes;

use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::name::LOGS_PREFIX;
use crate::reader::ArchiveReader;
use crate::store::map_concurrently;

const MANIFEST_DOMAIN: Domain = Domain::new("attestlog/archive/snapshot");
/// Far above the roots of the largest state.
const MAX_MANIFEST_BYTES: u64 = 64 << 20;

struct SnapshotName {
    incarnation: IncarnationId,
    timestamp_us: u64,
    height: u64,
    /// Of the manifest's object.
    hash: Hash,
}

fn format_snapshot_prefix(incarnation: IncarnationId) -> String {
    format!("{LOGS_PREFIX}/{incarnation}/snapshots")
}

impl SnapshotName {
    fn new(finality: &FinalityProof, bytes: &[u8]) -> Self {
        Self {
            incarnation: finality
                .certificate
                .as_ref()
                .map(|certificate| certificate.incarnation)
                .unwrap_or_default(),
            timestamp_us: finality.header.timestamp_us,
            height: finality.header.height,
            hash: MANIFEST_DOMAIN.hash_bytes(bytes),
        }
    }

    fn parse(incarnation: IncarnationId, file_name: &str) -> Option<Self> {
        let (timestamp_us, remainder) = file_name.split_once('-')?;
        let (height, hash) = remainder.split_once('.')?;
        Some(Self {
            incarnation,
            timestamp_us: timestamp_us.parse().ok()?,
            height: height.parse().ok()?,
            hash: hash.parse().ok()?,
        })
    }

    fn format_path(&self) -> String {
        let Self { incarnation, timestamp_us, height, hash } = self;
        format!("{}/{timestamp_us}-{height:012}.{hash}", format_snapshot_prefix(*incarnation))
    }
}

/// Trailing cells of zeros leave a root unchanged, so the path has their count too. `manifest` has the chunk `index`.
fn format_chunk_path(manifest: &StateManifest, index: u32) -> String {
    let (root, cell_count) = manifest.get_chunk(index).expect("the manifest has the chunk");
    format!("chunks/{index:08x}-{cell_count}-{root}")
}

/// The state after a final block. Its manifest is verified, and its proof depends on no retired key.
pub struct ArchivedState<'a> {
    archive: &'a Archive,
    pub finality: FinalityProof,
    pub manifest: StateManifest,
}

impl ArchivedState<'_> {
    /// Returns the verified chunk. `index` is one of the manifest's.
    pub fn read_chunk(&self, index: u32) -> Result<StateChunk> {
        self.archive.read_chunk(&self.manifest, index)
    }

    /// Verifies every chunk.
    pub fn read_back_chunks(&self) -> Result<()> {
        map_concurrently(&self.manifest.list_chunk_indexes(), |index| self.read_chunk(*index).map(drop))
            .into_iter()
            .collect()
    }
}

impl Archive {
    /// Writes the chunks that are missing or damaged, and then the manifest, so a listed snapshot is whole. `manifest` is that
    /// of the block of `finality`, and `read_chunk_bytes` returns the `StateChunk::encode` of one of its chunks.
    pub fn write_snapshot(
        &self,
        finality: &FinalityProof,
        manifest: &StateManifest,
        read_chunk_bytes: impl Fn(u32) -> Result<Bytes> + Sync,
    ) -> Result<()> {
        self.check_descriptor()?;
        let results = map_concurrently(&manifest.list_chunk_indexes(), |index| {
            match self.read_chunk(manifest, *index) {
                Err(ArchiveError::MissingObject { .. } | ArchiveError::Damaged { .. }) => self
                    .store
                    .write_object(&format_chunk_path(manifest, *index), vec![read_chunk_bytes(*index)?]),
                result => result.map(drop),
            }
        });
        results.into_iter().collect::<Result<()>>()?;
        let bytes = borsh::to_vec(&(finality, manifest)).expect("a vector accepts every write");
        self.store.write_object(&SnapshotName::new(finality, &bytes).format_path(), vec![bytes.into()])
    }

    fn read_chunk(&self, manifest: &StateManifest, index: u32) -> Result<StateChunk> {
        let path = format_chunk_path(manifest, index);
        let bytes = self.store.read_object(&path, StateChunk::MAX_ENCODED_BYTES as u64)?;
        (StateChunk::decode(&bytes)
            .ok()
            .filter(|chunk| chunk.index == index && manifest.matches_chunk(chunk)))
        .ok_or_else(|| self.store.create_damage_error(&path, "it does not match the root in its name"))
    }
}

impl<'a> ArchiveReader<'a> {
    /// Returns the latest snapshot up to `max_timestamp_us` whose manifest verifies. It is an error if the log has some and none does.
    pub fn find_snapshot(&self, max_timestamp_us: u64) -> Result<Option<ArchivedState<'a>>> {
        let mut names = Vec::new();
        for incarnation in self.epochs.get_lineage().iter_incarnations() {
            let file_names = self.archive.store.list_names(&format_snapshot_prefix(incarnation))?.objects;
            names.extend(
                file_names.iter().filter_map(|file_name| SnapshotName::parse(incarnation, file_name)),
            );
        }
        names.retain(|name| name.timestamp_us <= max_timestamp_us);
        names.sort_by_key(|name| std::cmp::Reverse(name.height));
        let mut first_error = None;
        for name in names {
            match self.open_snapshot(&name) {
                Ok(state) => return Ok(Some(state)),
                Err(ArchiveError::InvalidProof { error: VerifyError::ReplacedBlock { .. }, .. }) => {}
                // An earlier snapshot would cost a longer replay only because of an outage.
                Err(error @ ArchiveError::Unavailable { .. }) => return Err(error),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        first_error.map_or(Ok(None), Err)
    }

    fn open_snapshot(&self, name: &SnapshotName) -> Result<ArchivedState<'a>> {
        let (store, path) = (&self.archive.store, name.format_path());
        let bytes = store.read_object(&path, MAX_MANIFEST_BYTES)?;
        let (finality, manifest) = (borsh::from_slice::<(FinalityProof, StateManifest)>(&bytes).ok())
            .filter(|(finality, _)| SnapshotName::new(finality, &bytes).format_path() == path)
            .ok_or_else(|| store.create_damage_error(&path, "it does not match its name"))?;
        let create_error = |error| ArchiveError::InvalidProof { url: store.format_url(&path), error };
        self.epochs.verify_finality(&finality).map_err(create_error)?;
        if !manifest.matches_header(&finality.header) {
            return Err(store.create_damage_error(&path, "the manifest does not match state_root"));
        }
        Ok(ArchivedState {
            archive: self.archive,
            finality: self.anchor_finality(finality, create_error)?,
            manifest,
        })
    }
}
