//! The end of the journal, recorded outside the data directory. A consistent older copy of that directory has no
//! damage of its own, so only this record shows that it lacks synced votes.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::Path;

use attestlog_types::Hash;

use super::MAX_SEQUENCE;
use super::record::{CarriedState, FileEnd};
use crate::config::WatermarkConfig;
use crate::error::{IoContext, Result};
use crate::manifest::Condition;

/// It is written after each sync of the journal, so it is never ahead of an intact one.
pub(super) struct Watermark {
    config: WatermarkConfig,
    cluster_id: Hash,
    /// The open file, and the sequence of the journal file that it durably names.
    file: Option<(File, u32)>,
    is_failing: bool,
}

impl Watermark {
    pub fn new(config: WatermarkConfig, cluster_id: Hash) -> Self {
        Self { config, cluster_id, file: None, is_failing: false }
    }

    /// Returns `None` for a missing, corrupt or foreign file, which proves nothing. An upgrade or a power loss can
    /// leave one on every verifier at once.
    pub fn read_end(&self) -> Result<Option<FileEnd>> {
        let bytes = match fs::read(&self.config.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_path("read", &self.config.path)?,
        };
        let end = borsh::from_slice::<(Hash, FileEnd, u32)>(&bytes).ok().map(|(_, end, _)| end);
        Ok(end.filter(|end| end.sequence < MAX_SEQUENCE && self.encode_end(*end) == bytes))
    }

    /// A failure leaves an earlier end, which is still a true lower bound, so the node continues.
    pub fn record_end(&mut self, end: FileEnd, state: &CarriedState) {
        // Until such a disk signs, an earlier one lacks no vote. It may be the directory below a late mount.
        if state.condition != Condition::Intact || (self.config.is_unsigned_amnesiac)(&state.safety) {
            return;
        }
        let result = self.write_end(end);
        if let (Err(error), false) = (&result, self.is_failing) {
            let path = self.config.path.display();
            tracing::warn!("cannot write {path}, which exposes an old copy of the data directory: {error}");
        }
        self.is_failing = result.is_err();
    }

    /// Syncs once for each journal file. A second sync for every vote would double its latency.
    fn write_end(&mut self, end: FileEnd) -> io::Result<()> {
        let bytes = self.encode_end(end);
        if let Some((file, _)) = self.file.as_ref().filter(|(_, sequence)| *sequence == end.sequence) {
            return file.write_all_at(&bytes, 0);
        }
        let is_new = !self.config.path.exists();
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(&self.config.path)?;
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_data()?;
        if let Some(directory) = self.config.path.parent().filter(|_| is_new) {
            adopt_directory_owner(&file, directory)?;
            File::open(directory)?.sync_all()?;
        }
        self.file = Some((file, end.sequence));
        Ok(())
    }

    fn encode_end(&self, end: FileEnd) -> Vec<u8> {
        let mut bytes = borsh::to_vec(&(self.cluster_id, end)).expect("a vector accepts every write");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }
}

/// `attestlog recover` may run as root, and the node's own user must be able to write the file afterwards.
fn adopt_directory_owner(file: &File, directory: &Path) -> io::Result<()> {
    let owner = fs::metadata(directory)?.uid();
    if file.metadata()?.uid() == 0 && owner != 0 { fchown(file, Some(owner), None) } else { Ok(()) }
}
