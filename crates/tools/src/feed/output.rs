//! The feed's output file. Every entry reaches it, or one of the files that rotation makes of it, once.
//!
//! A file that has lines continues after the last one. The cursor takes over when rotation has emptied it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use attestlog_client::{BlockCursor, get_unix_time_us};
use attestlog_clock::read_boot_id;
use attestlog_types::{Hash, Header};

use super::cursor::{Cursor, CursorFile, get_birth_time_us, get_change_time_us, open_locked};
use super::lines::{parse_position, read_first_position, read_tail, truncate_at_hole};
use super::readers::ReaderWatch;
use super::rotation::{RotatedEnd, find_rotated_end};

const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel dates files by a clock that advances only every 1 to 10 ms, and later on a busy virtual machine.
const MAX_FILE_TIME_LAG_US: u64 = 100_000;

pub struct FeedFile {
    path: PathBuf,
    file: File,
    /// What the file's length is unless something else has changed it.
    length: u64,
    /// The file's last complete line and any partial one after it. The feed produces these bytes again and
    /// skips them, which completes a torn line and exposes a file from another log.
    overlap: Vec<u8>,
    reader_watch: ReaderWatch,
    cursor_file: CursorFile,
    cursor: Cursor,
    has_cursor: bool,
    /// Whether the stored cursor describes `file`.
    is_same_file: bool,
    /// A second sync would report success although the data is lost.
    has_failed_sync: bool,
    /// Syncs in the background, and returns the position and the length that it made durable.
    sync_thread: Option<JoinHandle<io::Result<(u64, u64)>>>,
    last_sync_time: Instant,
}

impl FeedFile {
    pub fn open(path: &Path, cursor_path: &Path, cluster_id: Hash) -> Result<Self> {
        let (cursor_file, cursor) = CursorFile::open(cursor_path)?;
        let has_cursor = cursor.is_some();
        let cursor = cursor.unwrap_or(Cursor { cluster_id, ..Cursor::default() });
        ensure!(
            cursor.cluster_id == cluster_id,
            "{} belongs to the cluster {}, not {cluster_id}",
            cursor_path.display(),
            cursor.cluster_id
        );
        let is_new = !path.exists();
        let file = open_locked(File::options().append(true), path)?;
        let is_same_file = has_cursor && !is_new && cursor.describes_file(&file.metadata()?);
        if is_same_file && read_first_position(&file).is_none_or(|first| first == cursor.first) {
            truncate_at_hole(&file, cursor.synced_bytes)?;
        }
        let (length, overlap) = (file.metadata()?.len(), read_tail(&file)?);
        // The path may have been rotated already.
        let reader_watch = ReaderWatch::new(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref())
            .with_context(|| {
                format!("cannot watch {}; check the limits in /proc/sys/fs/inotify", path.display())
            })?;
        let (sync_thread, last_sync_time) = (None, Instant::now());
        Ok(Self {
            path: path.to_owned(),
            file,
            length,
            overlap,
            reader_watch,
            cursor_file,
            cursor,
            has_cursor,
            is_same_file,
            has_failed_sync: false,
            sync_thread,
            last_sync_time,
        })
    }

    /// Returns the highest block that an earlier run has seen, and the position after its last line.
    pub fn get_last_block(&self) -> Option<(BlockCursor, u64)> {
        let block = BlockCursor { height: self.cursor.height, hash: self.cursor.hash };
        self.has_cursor.then_some((block, self.cursor.written))
    }

    /// Returns the position from which to produce lines, unless this is the first run. `chosen_position` applies only
    /// if the files do not decide it.
    pub fn find_resume_position(
        &mut self,
        head: &Header,
        chosen_position: Option<u64>,
    ) -> Result<Option<u64>> {
        let (name, cursor) = (self.path.display(), &self.cursor);
        if self.overlap.contains(&b'\n') {
            let position = parse_position(&self.overlap)
                .with_context(|| format!("the last line of {name} is not a feed entry"))?;
            let end_position = head.get_end_position();
            ensure!(
                position < end_position,
                "{name} ends at position {position}, but this cluster's log has {end_position} entries"
            );
            ensure!(
                position + 1 >= cursor.first,
                "{name} ends at position {position}, but a later file began at {}; move it away",
                cursor.first
            );
            // The cursor's block confirms a line that this feed wrote, so the line's own block may be pruned.
            let is_confirmed = self.is_same_file && position + 1 == cursor.written;
            if is_confirmed && self.overlap.ends_with(b"\n") {
                self.overlap.clear();
                return Ok(Some(position + 1));
            }
            return Ok(Some(position));
        }
        if !self.has_cursor || !self.overlap.is_empty() {
            return Ok(self.has_cursor.then_some(cursor.first));
        }
        let truncation_time_us = self.is_same_file.then_some(get_change_time_us(&self.file.metadata()?));
        let position = match find_rotated_end(&self.path, cursor, truncation_time_us)? {
            RotatedEnd::Known(position) => position,
            RotatedEnd::Undecided { min_position, cause } => {
                let max_position =
                    if cursor.may_have_lost_writes() { head.get_end_position() } else { cursor.pending };
                let only_position = (max_position <= min_position).then_some(min_position);
                let is_possible = |position: &u64| {
                    (cursor.first + u64::from(cursor.is_chosen)..=max_position).contains(position)
                };
                only_position.or(chosen_position.filter(is_possible)).with_context(|| {
                    format!(
                        "cannot tell whether the rotated {name} holds positions {min_position} to {}: {cause}. Pass \
                         --resume-from with the position of its last complete line plus 1, from {min_position} to \
                         {max_position}",
                        max_position - 1
                    )
                })?
            }
        };
        if position < cursor.written {
            tracing::warn!(
                "the rotated {name} lacks positions {position} to {}; writing them again",
                cursor.written - 1
            );
        }
        self.cursor.is_chosen =
            chosen_position == Some(position) || cursor.is_chosen && position == cursor.first;
        Ok(Some(position))
    }

    /// Durably records that the lines continue at `position`, after the block `parent`.
    pub fn start_at(&mut self, position: u64, parent: BlockCursor) -> Result<()> {
        let first = read_first_position(&self.file).unwrap_or(position);
        let metadata = self.file.metadata()?;
        if self.length == 0 {
            self.cursor.start_us = get_change_time_us(&metadata);
        }
        (self.cursor.birth_us, self.cursor.is_running) = (get_birth_time_us(&metadata), true);
        let (inode, boot_id, time_us) = (metadata.ino(), read_boot_id(), get_unix_time_us());
        self.cursor = Cursor { written: position, inode, first, boot_id, time_us, ..self.cursor.clone() };
        self.cursor.pending = position;
        if self.overlap.contains(&b'\n') {
            (self.cursor.written, self.cursor.pending) = (position + 1, position + 1);
        }
        self.record_block(parent);
        self.sync_files()
    }

    /// Appends `lines`, which are the entries up to `end_position` and the end of `last_block`. Returns
    /// `false` if the file was rotated, in which case the caller must open it again.
    pub fn append_lines(&mut self, lines: &[u8], end_position: u64, last_block: BlockCursor) -> Result<bool> {
        let new_lines = self.skip_overlap(lines)?;
        if self.is_rotated() {
            return Ok(false);
        }
        // Keeps the queue short, and dates each event.
        self.reader_watch.detect_incomplete_copy()?;
        if !new_lines.is_empty() {
            self.write_lines(&new_lines, end_position)?;
            if !self.confirm_write(new_lines.len() as u64)? {
                return Ok(false);
            }
        }
        self.record_block(last_block);
        self.poll_sync()?;
        self.write_cursor()?;
        Ok(true)
    }

    pub(super) fn write_lines(&mut self, lines: &[u8], end_position: u64) -> Result<()> {
        (self.cursor.pending, self.cursor.time_us) = (end_position, get_unix_time_us());
        self.write_cursor()?;
        if let Err(error) = self.file.write_all(lines) {
            self.record_partial_write()?;
            return Err(error).with_context(|| format!("cannot write {}", self.path.display()));
        }
        self.length += lines.len() as u64;
        Ok(())
    }

    /// Returns `false` if a deletion or a truncation has raced with the last write, of `byte_count` bytes.
    pub(super) fn confirm_write(&mut self, byte_count: u64) -> Result<bool> {
        let metadata = self.file.metadata()?;
        if metadata.nlink() > 0 && metadata.len() >= self.length {
            self.cursor.written = self.cursor.pending;
            return Ok(true);
        }
        // The lines that the truncation dropped must precede these.
        if metadata.len() == byte_count {
            self.file.set_len(0)?;
        }
        // A write from before the truncation stays pending, because the copy may have it.
        if metadata.nlink() == 0 || metadata.len() > 0 {
            self.cursor.pending = self.cursor.written;
        }
        Ok(false)
    }

    fn is_rotated(&self) -> bool {
        let is_current =
            |metadata: fs::Metadata| metadata.ino() == self.cursor.inode && metadata.len() == self.length;
        !fs::metadata(&self.path).is_ok_and(is_current)
    }

    /// The complete lines of a failed write are delivered.
    fn record_partial_write(&mut self) -> Result<()> {
        let end_position = parse_position(&read_tail(&self.file)?).map_or(0, |position| position + 1);
        self.cursor.written = self.cursor.written.max(end_position);
        self.cursor.pending = self.cursor.written;
        self.length = self.length.max(self.file.metadata()?.len());
        Ok(())
    }

    /// Makes the cursor exact, so that the output can be removed also after a reboot.
    pub fn close_files(mut self) -> Result<()> {
        // A rotation that the feed has not handled may have dropped lines.
        self.cursor.is_running = self.is_rotated();
        // Otherwise a file from a rotation after this exit could seem older than the last write.
        let delay_us = (self.cursor.time_us + MAX_FILE_TIME_LAG_US).saturating_sub(get_unix_time_us());
        thread::sleep(Duration::from_micros(delay_us.min(MAX_FILE_TIME_LAG_US)));
        self.sync_files()
    }

    /// Returns the part of `lines` that the file lacks.
    fn skip_overlap<'a>(&mut self, mut lines: &'a [u8]) -> Result<std::borrow::Cow<'a, [u8]>> {
        while let Some(line) =
            lines.split_inclusive(|byte| *byte == b'\n').next().filter(|_| !self.overlap.is_empty())
        {
            lines = &lines[line.len()..];
            let forms = [line.to_vec(), remove_currency(line)];
            let form =
                forms.iter().find(|form| form.starts_with(&self.overlap) || self.overlap.starts_with(form));
            let form = form.with_context(|| {
                format!("the end of {} does not match this cluster's log", self.path.display())
            })?;
            let matched_length = self.overlap.drain(..form.len().min(self.overlap.len())).len();
            if matched_length < form.len() {
                return Ok([&form[matched_length..], lines].concat().into());
            }
        }
        Ok(lines.into())
    }

    fn record_block(&mut self, block: BlockCursor) {
        if block.height >= self.cursor.height {
            (self.cursor.height, self.cursor.hash) = (block.height, block.hash);
        }
    }

    /// A file whose end has not matched the log yet may be foreign, and must not change the cursor.
    fn write_cursor(&self) -> Result<()> {
        if self.overlap.is_empty() { self.cursor_file.write_cursor(&self.cursor) } else { Ok(()) }
    }

    /// A sync on the feed's own thread would add its duration to the lag of the next entries.
    fn poll_sync(&mut self) -> Result<()> {
        if self.sync_thread.as_ref().is_some_and(JoinHandle::is_finished) {
            self.join_sync()?;
        }
        let is_due =
            self.cursor.synced < self.cursor.written && self.last_sync_time.elapsed() >= SYNC_INTERVAL;
        if is_due && self.sync_thread.is_none() {
            let (files, marks) = (
                [self.file.try_clone()?, self.cursor_file.file.try_clone()?],
                (self.cursor.written, self.length),
            );
            self.sync_thread =
                Some(thread::spawn(move || files.iter().try_for_each(File::sync_data).map(|()| marks)));
            self.last_sync_time = Instant::now();
        }
        Ok(())
    }

    fn join_sync(&mut self) -> Result<()> {
        if let Some(thread) = self.sync_thread.take() {
            let marks = thread.join().expect("a sync does not panic");
            self.has_failed_sync |= marks.is_err();
            (self.cursor.synced, self.cursor.synced_bytes) =
                marks.with_context(|| format!("cannot sync {}", self.path.display()))?;
        }
        Ok(())
    }

    /// Makes every line and then the cursor durable.
    pub fn sync_files(&mut self) -> Result<()> {
        self.join_sync()?;
        ensure!(!self.has_failed_sync, "an earlier sync of {} failed", self.path.display());
        self.file
            .sync_data()
            .inspect_err(|_| self.has_failed_sync = true)
            .with_context(|| format!("cannot sync {}", self.path.display()))?;
        (self.cursor.synced, self.cursor.synced_bytes) = (self.cursor.written, self.length);
        self.cursor.is_moved =
            self.file.metadata()?.nlink() == 0 && self.reader_watch.detect_incomplete_copy()?;
        self.write_cursor()?;
        self.cursor_file
            .file
            .sync_data()
            .with_context(|| format!("cannot sync {}", self.cursor_file.path.display()))
    }
}

/// Returns `line` as release 0.1.0 wrote it. The currency is the last field.
fn remove_currency(line: &[u8]) -> Vec<u8> {
    let length = line.iter().rposition(|byte| *byte == b',').unwrap_or_default();
    [&line[..length], b"}\n"].concat()
}
