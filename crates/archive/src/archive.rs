//! An open archive, and the descriptor that binds a location to one cluster.

use attestlog_types::Hash;
use serde::{Deserialize, Serialize};

use crate::error::{ArchiveError, Result};
use crate::name::LOGS_PREFIX;
use crate::object::SectionCache;
use crate::store::Store;

const DESCRIPTOR_PATH: &str = "archive.json";
const MAX_DESCRIPTOR_BYTES: u64 = 64 << 10;
/// The version of the names and of every kind of object.
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Descriptor {
    format_version: u32,
    cluster_id: Hash,
}

/// A location whose descriptor names the expected cluster.
pub struct Archive {
    pub(crate) store: Store,
    pub(crate) cluster_id: Hash,
    pub(crate) section_cache: SectionCache,
}

impl Archive {
    pub fn open(store: Store, cluster_id: Hash) -> Result<Self> {
        let archive = Self { store, cluster_id, section_cache: SectionCache::default() };
        archive.check_descriptor().map(|()| archive)
    }

    /// Like [`Self::open`], and also reads a location that has objects and has lost its descriptor. Each object names its
    /// cluster too. Writes and read-backs still fail.
    pub fn open_damaged(store: Store, cluster_id: Hash) -> Result<Self> {
        let archive = Self { store, cluster_id, section_cache: SectionCache::default() };
        match archive.check_descriptor() {
            Err(error @ (ArchiveError::NoArchive { .. } | ArchiveError::Damaged { .. }))
                if !archive.store.list_names(LOGS_PREFIX)?.prefixes.is_empty() =>
            {
                tracing::error!("{DESCRIPTOR_PATH} is missing or damaged: {error}");
                Ok(archive)
            }
            result => result.map(|()| archive),
        }
    }

    /// Like [`Self::open`], and makes an empty location an archive.
    pub fn open_or_create(store: Store, cluster_id: Hash) -> Result<Self> {
        let listing = store.list_names("")?;
        // The root of a new volume has lost+found.
        if listing.objects.is_empty() && listing.prefixes.iter().all(|name| name == "lost+found") {
            return Self::create(store, cluster_id);
        }
        Self::open(store, cluster_id).map_err(|error| match error {
            ArchiveError::NoArchive { url } => ArchiveError::NotEmpty { url },
            error => error,
        })
    }

    /// Keeps a descriptor that exists. So of two clusters that both found the location empty, only one opens it.
    pub(crate) fn create(store: Store, cluster_id: Hash) -> Result<Self> {
        let descriptor = Descriptor { format_version: FORMAT_VERSION, cluster_id };
        let bytes = serde_json::to_vec(&descriptor).expect("a descriptor is valid JSON");
        store.create_object(DESCRIPTOR_PATH, bytes.into())?;
        Self::open(store, cluster_id)
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }

    pub(crate) fn format_url(&self) -> String {
        self.store.get_location().to_string()
    }

    /// Writes and read-backs repeat this. Otherwise both would succeed in the mount point of a volume that has gone.
    pub(crate) fn check_descriptor(&self) -> Result<()> {
        let (store, expected, url) = (&self.store, self.cluster_id, self.format_url());
        let bytes = match store.read_object(DESCRIPTOR_PATH, MAX_DESCRIPTOR_BYTES) {
            Err(ArchiveError::MissingObject { .. }) => return Err(ArchiveError::NoArchive { url }),
            result => result?,
        };
        let Descriptor { format_version, cluster_id } = serde_json::from_slice(&bytes)
            .map_err(|error| store.create_damage_error(DESCRIPTOR_PATH, error))?;
        if format_version != FORMAT_VERSION {
            return Err(ArchiveError::UnsupportedVersion {
                url,
                actual: format_version,
                expected: FORMAT_VERSION,
            });
        }
        if cluster_id != expected {
            return Err(ArchiveError::WrongCluster { url, actual: cluster_id, expected });
        }
        Ok(())
    }
}
