//! A run: the sorted postings of a range of positions, in memory, in a file, or in the archives.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use attestlog_storage::Cache;
use attestlog_types::Hash;
use attestlog_types::history::HistoryOrder;
use itertools::Itertools;
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::RunArchive;
use crate::error::{HistoryError, Result};
use crate::posting::{Change, Key, PageDecoder, Posting};
use crate::tree::{Directory, Section, write_tree};

const FILE_SUFFIX: &str = "run";
/// Of an empty file, whose name is the record that the archives' copies were read back.
const ARCHIVED_SUFFIX: &str = "archived";
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// A merge syncs this often, so that one large writeback does not delay the journal's syncs.
const SYNC_INTERVAL_BYTES: usize = 4 << 20;

/// By hash, so that it serves every run and never goes stale.
pub type DirectoryCache = Mutex<Cache<Hash, Arc<Directory>>>;

/// Determines every byte of a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunId {
    pub positions: Range<u64>,
    root: Section,
}

impl RunId {
    pub fn get_length(&self) -> u64 {
        self.root.get_range().end
    }

    /// Returns `FIRST-END-ROOT_OFFSET-ROOT_LENGTH-ROOT_HASH`.
    pub fn format_name(&self) -> String {
        let (Range { start, end }, Section { offset, length, hash }) = (&self.positions, self.root);
        format!("{start:016}-{end:016}-{offset}-{length}-{hash}")
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (start, end, offset, length, hash) = name.split('-').collect_tuple()?;
        let root =
            Section { offset: offset.parse().ok()?, length: length.parse().ok()?, hash: hash.parse().ok()? };
        root.offset.checked_add(root.length.into())?;
        Some(Self { positions: start.parse().ok()?..end.parse().ok()?, root })
            .filter(|id| !id.positions.is_empty())
    }
}

/// Identifies the blocks that a run indexes. Positions do not, because a restore can replace blocks.
#[derive(Clone, Copy)]
pub struct RunOrigin {
    /// Of the block with the last position.
    pub last_hash: Hash,
    /// `FinalLog::get_generation` before the blocks were read.
    pub generation: u64,
}

enum Content {
    Memory(Vec<u8>),
    File(File),
    Archived,
}

pub struct Run {
    pub id: RunId,
    pub origin: RunOrigin,
    content: Content,
    is_damaged: AtomicBool,
}

struct SyncingWriter<'a> {
    file: &'a File,
    unsynced_bytes: usize,
}

impl Write for SyncingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.flush()?;
        }
        self.file.write(bytes).inspect(|length| self.unsynced_bytes += length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.sync_data()
    }
}

/// A complete run that is not visible under its name yet. Dropping it removes the file.
pub struct PendingRun {
    pub run: Run,
    file: Option<NamedTempFile>,
}

impl PendingRun {
    /// Encodes the ascending `postings`, which are all of those at `positions`: into a synced file in `directory`, or else
    /// in memory.
    pub fn write(
        directory: Option<&Path>,
        positions: Range<u64>,
        origin: RunOrigin,
        postings: impl Iterator<Item = Posting>,
    ) -> Result<Self> {
        let file = directory.map(NamedTempFile::new_in).transpose()?;
        let (root, content) = match file.as_ref().map(NamedTempFile::as_file) {
            Some(file) => {
                let writer =
                    BufWriter::with_capacity(WRITE_BUFFER_BYTES, SyncingWriter { file, unsynced_bytes: 0 });
                (write_tree(postings, positions.start, writer)?, Content::File(file.try_clone()?))
            }
            None => {
                let mut bytes = Vec::new();
                (write_tree(postings, positions.start, &mut bytes)?, Content::Memory(bytes))
            }
        };
        Ok(Self {
            run: Run { id: RunId { positions, root }, origin, content, is_damaged: false.into() },
            file,
        })
    }

    /// Returns the record that the archives hold `run`.
    pub fn create_archived(directory: &Path, run: &Run) -> Result<Self> {
        let run = Run {
            id: run.id.clone(),
            origin: run.origin,
            content: Content::Archived,
            is_damaged: false.into(),
        };
        Ok(Self { run, file: Some(NamedTempFile::new_in(directory)?) })
    }

    /// The directory needs no sync: a run that a power loss removes is rebuilt.
    pub fn commit(self, directory: &Path) -> Result<Run> {
        if let Some((file, path)) = self.file.zip(self.run.get_path(directory)) {
            file.persist(path).map_err(|error| error.error)?;
        }
        Ok(self.run)
    }
}

impl Run {
    /// Returns `None` if `path` is not a complete run.
    pub fn open(path: &Path, generation: u64) -> Result<Option<Self>> {
        let parse_name = || {
            let (id, last_hash, suffix) = path.file_name()?.to_str()?.split('.').collect_tuple()?;
            Some((
                RunId::parse_name(id)?,
                RunOrigin { last_hash: last_hash.parse().ok()?, generation },
                suffix,
            ))
        };
        let (id, origin, content) = match parse_name() {
            Some((id, origin, ARCHIVED_SUFFIX)) => (id, origin, Content::Archived),
            Some((id, origin, FILE_SUFFIX)) if fs::metadata(path)?.len() == id.get_length() => {
                (id, origin, Content::File(File::open(path)?))
            }
            _ => return Ok(None),
        };
        Ok(Some(Self { id, origin, content, is_damaged: false.into() }))
    }

    fn get_path(&self, directory: &Path) -> Option<PathBuf> {
        let suffix = if self.is_archived() { ARCHIVED_SUFFIX } else { FILE_SUFFIX };
        let format_name = || format!("{}.{}.{suffix}", self.id.format_name(), self.origin.last_hash);
        (!self.is_in_memory()).then(|| directory.join(format_name()))
    }

    pub fn remove_file(&self, directory: &Path) -> Result<()> {
        match self.get_path(directory).map(fs::remove_file) {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub fn count_entries(&self) -> u64 {
        self.id.positions.end - self.id.positions.start
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(self.content, Content::Memory(_))
    }

    pub fn is_archived(&self) -> bool {
        matches!(self.content, Content::Archived)
    }

    /// Returns whether the run may be read. If not, it must be rebuilt.
    pub fn is_valid(&self, generation: u64) -> bool {
        // An archived run's blocks are pruned, and so were not replaced.
        !self.is_damaged.load(Ordering::Relaxed)
            && (self.origin.generation == generation || self.is_archived())
    }

    fn mark_damaged(&self) -> HistoryError {
        self.is_damaged.store(true, Ordering::Relaxed);
        HistoryError::Damaged {
            first_position: self.id.positions.start,
            last_position: self.id.positions.end - 1,
        }
    }

    /// Returns unverified bytes of a run that is not archived.
    pub fn read_bytes(&self, range: Range<u64>) -> Result<Vec<u8>> {
        match &self.content {
            Content::Memory(bytes) => Ok(bytes[range.start as usize..range.end as usize].to_vec()),
            Content::File(file) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                file.read_exact_at(&mut bytes, range.start).map(|()| bytes).map_err(|_| self.mark_damaged())
            }
            Content::Archived => Err(self.mark_damaged()),
        }
    }

    fn read_section(&self, section: &Section, archive: Option<&dyn RunArchive>) -> Result<Vec<u8>> {
        let is_valid = |bytes: &[u8]| self.is_in_memory() || section.matches_bytes(bytes);
        let bytes = match archive.filter(|_| self.is_archived()) {
            Some(archive) => archive.read_run(&self.id, section.get_range(), &is_valid)?,
            None => Some(self.read_bytes(section.get_range())?).filter(|bytes| is_valid(bytes)),
        };
        bytes.ok_or_else(|| self.mark_damaged())
    }

    fn read_directory(&self, section: &Section, archive: Option<&dyn RunArchive>) -> Result<Directory> {
        Ok(borsh::from_slice(&self.read_section(section, archive)?)?)
    }

    /// Yields the postings of each page of a run that is not archived, and so verifies every byte.
    pub fn iter_pages(&self) -> impl Iterator<Item = Result<Vec<Posting>>> + '_ {
        // Each with whether it is a page, the next one last.
        let mut sections = vec![(self.id.root, false)];
        let mut read_next_page = move || {
            while let Some((section, is_page)) = sections.pop() {
                if is_page {
                    let bytes = self.read_section(&section, None)?;
                    return Ok(Some(PageDecoder::new(&bytes, self.id.positions.start)?.0.collect()));
                }
                let Directory { holds_pages, children } = self.read_directory(&section, None)?;
                sections.extend(children.iter().rev().map(|(_, child)| (*child, holds_pages)));
            }
            Ok(None)
        };
        std::iter::from_fn(move || read_next_page().transpose())
    }
}

/// One account's postings in one page.
#[derive(Default)]
struct AccountPage {
    /// Of the run's postings before `postings`.
    earlier_change: Change,
    postings: Vec<Posting>,
    /// The previous page may have postings of the account.
    may_follow_postings: bool,
    /// The position of the account's first posting in the next page.
    next_position: Option<u64>,
}

/// Searches the runs for one query.
#[derive(Clone, Copy)]
pub struct RunSearch<'a> {
    pub account: u64,
    pub cache: &'a DirectoryCache,
    pub archive: Option<&'a dyn RunArchive>,
}

impl RunSearch<'_> {
    fn read_directory(&self, run: &Run, section: &Section) -> Result<Arc<Directory>> {
        if let Some(directory) = self.cache.lock().get(&section.hash) {
            return Ok(directory);
        }
        let directory = Arc::new(run.read_directory(section, self.archive)?);
        self.cache.lock().insert(section.hash, directory.clone(), 2 * section.length as usize);
        Ok(directory)
    }

    /// Reads the last page that begins before the account's `end_position`, or else the first page.
    fn read_page(&self, run: &Run, end_position: u64) -> Result<AccountPage> {
        let (mut section, mut next_key) = (run.id.root, None::<Key>);
        let first_key = loop {
            let Directory { holds_pages, children } = &*self.read_directory(run, &section)?;
            let index =
                children.partition_point(|(key, _)| *key < (self.account, end_position)).saturating_sub(1);
            let Some(child) = children.get(index) else { return Ok(AccountPage::default()) };
            (section, next_key) = (child.1, children.get(index + 1).map(|next| next.0).or(next_key));
            if *holds_pages {
                break child.0;
            }
        };
        let bytes = run.read_section(&section, self.archive)?;
        let (decoder, earlier_change) = PageDecoder::new(&bytes, run.id.positions.start)?;
        let postings = decoder.skip_while(|posting| posting.account < self.account);
        let begins_page = first_key.0 == self.account;
        Ok(AccountPage {
            earlier_change: if begins_page { earlier_change } else { Change::default() },
            postings: postings.take_while(|posting| posting.account == self.account).collect(),
            may_follow_postings: begins_page,
            next_position: next_key.filter(|key| key.0 == self.account).map(|key| key.1),
        })
    }

    /// Returns the postings of the page at the end of `positions` where `order` begins, ascending, and the positions that may
    /// have further ones.
    pub fn read_postings(
        &self,
        run: &Run,
        positions: &Range<u64>,
        order: HistoryOrder,
    ) -> Result<(Vec<Posting>, Range<u64>)> {
        let is_ascending = order == HistoryOrder::Ascending;
        let mut page = self.read_page(run, if is_ascending { positions.start + 1 } else { positions.end })?;
        let remaining = if is_ascending {
            page.next_position.unwrap_or(positions.end)..positions.end
        } else {
            let first_position = page.postings.first().map(Posting::get_position);
            positions.start
                ..first_position.filter(|it| page.may_follow_postings && *it < positions.end).unwrap_or(0)
        };
        page.postings.retain(|posting| positions.contains(&posting.get_position()));
        Ok((page.postings, remaining))
    }

    /// Sums the account's postings at `positions`, in at most two page reads.
    pub fn sum_changes(&self, run: &Run, positions: &Range<u64>) -> Result<Change> {
        let sum_below = |end_position: u64| {
            if end_position <= run.id.positions.start {
                return Ok::<_, HistoryError>(Change::default());
            }
            let page = self.read_page(run, end_position)?;
            let postings = page.postings.iter().take_while(|posting| posting.get_position() < end_position);
            Ok(postings.fold(page.earlier_change, |sum, posting| sum + posting.get_change()))
        };
        Ok(sum_below(positions.end)?.subtract(sum_below(positions.start)?))
    }
}
