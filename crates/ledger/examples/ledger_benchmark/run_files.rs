//! Moves the full runs of keys to a file, as a node's snapshots do.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use attestlog_ledger::{Ledger, RunBytes};
use attestlog_types::chunk::ChunkId;
use attestlog_types::manifest::RUN_KEYS;

pub struct RunFile {
    file: Arc<File>,
    length: u64,
    stored_run_count: u64,
}

struct StoredRun {
    file: Arc<File>,
    offset: u64,
}

impl RunBytes for StoredRun {
    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; range.len()];
        self.file.read_exact_at(&mut bytes, self.offset + range.start as u64).map(|()| bytes)
    }
}

impl RunFile {
    pub fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self { file: Arc::new(tempfile::tempfile_in(directory)?), length: 0, stored_run_count: 0 })
    }

    pub fn store_new_runs(&mut self, ledger: &Ledger) -> crate::Result {
        let (height, mut runs) = (ledger.get_final_height(), BTreeMap::new());
        let manifest = ledger.read_manifest(height)?;
        let keys = manifest.tables.keys;
        for run in self.stored_run_count.max(keys.get_runs().start)..keys.end / RUN_KEYS {
            let index = ChunkId::KeyRun(run).get_index();
            let bytes = ledger.read_chunk(height, index)?.encode();
            self.file.write_all_at(&bytes, self.length)?;
            runs.insert(index, StoredRun { file: self.file.clone(), offset: self.length });
            (self.length, self.stored_run_count) = (self.length + bytes.len() as u64, run + 1);
        }
        ledger.attach_runs(&manifest, |index| runs.remove(&index).map(|run| Box::new(run) as _));
        Ok(())
    }
}
