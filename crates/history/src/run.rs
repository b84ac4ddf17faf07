//! An immutable file with the sorted postings of a range of heights, named `FIRST-END-PAGES-HASH.run`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use attestlog_types::Hash;
use itertools::{Either, Itertools};
use tempfile::NamedTempFile;

use crate::error::{HistoryError, Result};
use crate::page::{PAGE_BYTES, PageContext, Posting};

/// Part of every checksum, so a change makes nodes rebuild their indexes.
const FORMAT_VERSION: u64 = 1;
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// A merge syncs this often, so that one large writeback does not delay the journal's syncs.
const SYNC_INTERVAL_PAGES: u64 = 1024;

/// Identifies the blocks that a run indexes. Heights do not, because a restore can replace blocks.
#[derive(Clone, Copy)]
pub struct RunOrigin {
    pub last_hash: Hash,
    /// `FinalLog::get_generation` before the blocks were read.
    pub generation: u64,
}

pub struct Run {
    pub heights: Range<u64>,
    pub origin: RunOrigin,
    pub page_count: u64,
    pub path: PathBuf,
    cluster_id: Hash,
    file: File,
    is_damaged: AtomicBool,
}

fn create_page_context(cluster_id: &Hash, heights: &Range<u64>, page_index: u64) -> PageContext {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&cluster_id.0);
    hasher.update(
        [FORMAT_VERSION, heights.start, heights.end, page_index].map(u64::to_le_bytes).as_flattened(),
    );
    PageContext { base_height: heights.start, checksum_seed: hasher.finalize() }
}

/// A complete run that is not visible under its name yet. Dropping it removes the file.
pub struct PendingRun {
    run: Run,
    file: NamedTempFile,
}

impl PendingRun {
    /// Writes and syncs the ascending `postings`, which are all of those in `heights`.
    pub fn write(
        directory: &Path,
        cluster_id: Hash,
        heights: Range<u64>,
        origin: RunOrigin,
        mut postings: impl Iterator<Item = Posting>,
    ) -> Result<Self> {
        let file = NamedTempFile::new_in(directory)?;
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file.as_file().try_clone()?);
        let mut page_count = 0;
        while let Some(page) =
            create_page_context(&cluster_id, &heights, page_count).encode_page(&mut postings)
        {
            writer.write_all(&page)?;
            page_count += 1;
            if page_count % SYNC_INTERVAL_PAGES == 0 {
                writer.get_ref().sync_data()?;
            }
        }
        let run_file = writer.into_inner().map_err(|error| error.into_error())?;
        run_file.sync_data()?;
        let path = directory
            .join(format!("{:012}-{:012}-{page_count}-{}.run", heights.start, heights.end, origin.last_hash));
        let run =
            Run { heights, origin, page_count, path, cluster_id, file: run_file, is_damaged: false.into() };
        Ok(Self { run, file })
    }

    /// The directory needs no sync: a run that a power loss removes is rebuilt.
    pub fn commit(self) -> Result<Run> {
        self.file.persist(&self.run.path).map_err(|error| error.error)?;
        Ok(self.run)
    }
}

impl Run {
    /// Returns `None` if `path` is not a complete run.
    pub fn open(path: &Path, cluster_id: Hash, generation: u64) -> Result<Option<Self>> {
        let parse_name = || {
            let fields = path.file_name()?.to_str()?.strip_suffix(".run")?.split('-');
            let (first, end, page_count, hash) = fields.collect_tuple()?;
            let [first, end, page_count] = [first, end, page_count].map(|field| field.parse::<u64>().ok());
            Some((first?..end?, page_count?, RunOrigin { last_hash: hash.parse().ok()?, generation }))
        };
        let Some((heights, page_count, origin)) = parse_name() else { return Ok(None) };
        let file = File::open(path)?;
        let is_complete = Some(file.metadata()?.len()) == page_count.checked_mul(PAGE_BYTES as u64);
        let run = Self {
            heights,
            origin,
            page_count,
            path: path.into(),
            cluster_id,
            file,
            is_damaged: false.into(),
        };
        Ok((is_complete && !run.heights.is_empty()).then_some(run))
    }

    /// Returns whether a read has failed, in which case the run must be rebuilt.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    fn read_page(&self, page_index: u64, max_count: usize) -> Result<Vec<Posting>> {
        let context = create_page_context(&self.cluster_id, &self.heights, page_index);
        let mut page = [0; PAGE_BYTES];
        let read = self.file.read_exact_at(&mut page, page_index * PAGE_BYTES as u64);
        read.ok().and_then(|()| context.decode_page(&page, max_count)).ok_or_else(|| {
            self.is_damaged.store(true, Ordering::Relaxed);
            HistoryError::Damaged { path: self.path.clone(), page_index }
        })
    }

    pub fn iter_postings(&self, first_page: u64) -> impl Iterator<Item = Result<Posting>> + '_ {
        (first_page..self.page_count).flat_map(|page_index| match self.read_page(page_index, usize::MAX) {
            Ok(postings) => Either::Left(postings.into_iter().map(Ok)),
            Err(error) => Either::Right(std::iter::once(Err(error))),
        })
    }

    /// Returns those of `heights` whose blocks name `account`, in ascending order.
    pub fn find_heights(
        &self,
        account: u64,
        heights: Range<u64>,
    ) -> Result<impl Iterator<Item = Result<u64>>> {
        let [start, end] = [heights.start, heights.end].map(|height| Posting { account, height });
        // Finds the last page that begins at or before `start`.
        let mut pages = 0..self.page_count;
        while pages.end - pages.start > 1 {
            let middle = pages.start.midpoint(pages.end);
            pages =
                if self.read_page(middle, 1)?[0] <= start { middle..pages.end } else { pages.start..middle };
        }
        let postings = self.iter_postings(pages.start).filter_ok(move |posting| *posting >= start);
        let matches =
            postings.take_while(move |posting| !posting.as_ref().is_ok_and(|posting| *posting >= end));
        Ok(matches.map_ok(|posting| posting.height))
    }
}
