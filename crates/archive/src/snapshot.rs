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

/// A claim, until the snapshot is opened.
pub struct SnapshotName {
    incarnation: IncarnationId,
    pub timestamp_us: u64,
    pub height: u64,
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

    pub(crate) fn format_path(&self) -> String {
        let Self { incarnation, timestamp_us, height, hash } = self;
        format!("{}/{timestamp_us}-{height:012}.{hash}", format_snapshot_prefix(*incarnation))
    }
}

/// Trailing cells of zeros leave a root unchanged, so the path has their count too. `manifest` has the chunk `index`.
pub(crate) fn format_chunk_path(manifest: &StateManifest, index: u32) -> String {
    let (root, cell_count) = manifest.get_chunk(index).expect("the manifest has the chunk");
    format!("chunks/{index:08x}-{cell_count}-{root}")
}

/// The state after a final block. Its manifest and its proof are verified.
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
        self.archive.check_no_expiry_runs()?;
        self.verify_chunks()
    }

    pub(crate) fn verify_chunks(&self) -> Result<()> {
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

    pub(crate) fn list_snapshots(&self, incarnation: IncarnationId) -> Result<Vec<SnapshotName>> {
        let file_names = self.store.list_names(&format_snapshot_prefix(incarnation))?.objects;
        Ok(file_names.iter().filter_map(|file_name| SnapshotName::parse(incarnation, file_name)).collect())
    }

    /// Checks the object only against its name.
    pub(crate) fn read_manifest(&self, name: &SnapshotName) -> Result<(FinalityProof, StateManifest)> {
        let path = name.format_path();
        let bytes = self.store.read_object(&path, MAX_MANIFEST_BYTES)?;
        (borsh::from_slice::<(FinalityProof, StateManifest)>(&bytes).ok())
            .filter(|(finality, manifest)| {
                SnapshotName::new(finality, &bytes).format_path() == path && manifest.is_well_formed()
            })
            .ok_or_else(|| self.store.create_damage_error(&path, "it does not match its name"))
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
    /// Returns the latest snapshot up to `max_timestamp_us` whose manifest verifies, with a proof that depends on no retired
    /// key. It is an error if the log has some and none does.
    pub fn find_snapshot(&self, max_timestamp_us: u64) -> Result<Option<ArchivedState<'a>>> {
        let mut first_error = None;
        for name in self.list_snapshots()?.iter().filter(|name| name.timestamp_us <= max_timestamp_us) {
            let url = self.archive.store.format_url(&name.format_path());
            let anchor_state = |state: ArchivedState<'a>| {
                let create_error = |error| ArchiveError::InvalidProof { url: url.clone(), error };
                Ok(ArchivedState { finality: self.anchor_finality(state.finality, create_error)?, ..state })
            };
            match self.open_snapshot(name).and_then(|state| state.map(anchor_state).transpose()) {
                Ok(None) => {}
                // An earlier snapshot would cost a longer replay only because of an outage.
                result @ (Ok(_) | Err(ArchiveError::Unavailable { .. })) => return result,
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        first_error.map_or(Ok(None), Err)
    }

    /// Returns the snapshots of the lineage, the highest first.
    pub fn list_snapshots(&self) -> Result<Vec<SnapshotName>> {
        let mut names = Vec::new();
        for incarnation in self.epochs.get_lineage().iter_incarnations() {
            names.extend(self.archive.list_snapshots(incarnation)?);
        }
        names.sort_by_key(|name| std::cmp::Reverse(name.height));
        Ok(names)
    }

    /// Returns `None` if a recovery has replaced the snapshot's block. The keys of its proof may have retired.
    pub fn open_snapshot(&self, name: &SnapshotName) -> Result<Option<ArchivedState<'a>>> {
        let (store, path) = (&self.archive.store, name.format_path());
        let (finality, manifest) = self.archive.read_manifest(name)?;
        match self.epochs.verify_finality(&finality) {
            Ok(()) => {}
            Err(VerifyError::ReplacedBlock { .. }) => return Ok(None),
            Err(error) => return Err(ArchiveError::InvalidProof { url: store.format_url(&path), error }),
        }
        if !manifest.matches_header(&finality.header) {
            return Err(store.create_damage_error(&path, "the manifest does not match state_root"));
        }
        Ok(Some(ArchivedState { archive: self.archive, finality, manifest }))
    }

    /// Yields the snapshots of `names` that open, and logs the others. Only an outage is an error.
    pub fn iter_snapshots(
        &self,
        names: impl IntoIterator<Item = SnapshotName>,
    ) -> impl Iterator<Item = Result<ArchivedState<'a>>> {
        names.into_iter().filter_map(|name| match self.open_snapshot(&name) {
            Err(error) if error.is_damage() => {
                tracing::error!("skipping a snapshot: {error}");
                None
            }
            result => result.transpose(),
        })
    }
}
