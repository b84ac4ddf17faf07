//! An empty location, with direct access to its objects.

use std::sync::Arc;

use attestlog_archive::{Archive, Location, Store};
use futures_util::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::log::TestLog;

macro_rules! assert_error {
    ($result:expr, $pattern:pat) => {{
        use attestlog_archive::ArchiveError::*;
        let error = $result.err();
        assert!(matches!(error, Some($pattern)), "got {error:?}, expected {}", stringify!($pattern));
    }};
}
pub(crate) use assert_error;

pub struct TestStorage {
    pub location: Location,
    pub variables: Vec<(String, String)>,
    client: Arc<dyn ObjectStore>,
    runtime: Runtime,
    _directory: Option<TempDir>,
}

impl TestStorage {
    pub fn new(location: Location, variables: Vec<(String, String)>, client: Arc<dyn ObjectStore>) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Self { location, variables, client, runtime, _directory: None }
    }

    pub fn create_directory() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let client = Arc::new(LocalFileSystem::new_with_prefix(&directory).unwrap());
        let storage = Self::new(Location::Directory(directory.path().into()), Vec::new(), client);
        Self { _directory: Some(directory), ..storage }
    }

    pub fn connect(&self) -> Store {
        Store::connect(&self.location, self.variables.clone()).unwrap()
    }

    pub fn open_archive(&self, log: &TestLog) -> Archive {
        Archive::open_or_create(self.connect(), log.get_genesis_header().cluster_id).unwrap()
    }

    /// Returns the sorted paths that contain `pattern`.
    pub fn list_paths(&self, pattern: &str) -> Vec<String> {
        let objects: Vec<_> = self.runtime.block_on(self.client.list(None).try_collect()).unwrap();
        let mut paths = Vec::from_iter(objects.into_iter().map(|object| object.location.to_string()));
        paths.retain(|path| path.contains(pattern));
        paths.sort();
        paths
    }

    pub fn read_object(&self, path: &str) -> Vec<u8> {
        self.runtime.block_on(async { self.client.get(&path.into()).await?.bytes().await }).unwrap().into()
    }

    pub fn write_object(&self, path: &str, bytes: &[u8]) {
        self.runtime.block_on(self.client.put(&path.into(), bytes.to_vec().into())).unwrap();
    }

    pub fn delete_object(&self, path: &str) {
        self.runtime.block_on(self.client.delete(&path.into())).unwrap();
    }
}
