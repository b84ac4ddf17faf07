//! Detects a program that reads the output and then deletes it, as `xz` and a move to another file system do.
//!
//! Its copy lacks the lines written after its last read, and may be anywhere.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use super::rotation::MAX_ROTATION_US;

pub struct ReaderWatch {
    inotify: OwnedFd,
    open_count: usize,
    /// Whether a write followed the first of the latest overlapping opens. A later read proves nothing: it may be
    /// another program's, and `tar` reads only the length that the file had when it opened it.
    has_unread_write: bool,
    /// Of an open or a close. A mover may delete the file before it closes it, and `tail -f` opens it only once.
    last_use_time: Option<Instant>,
    /// The queued events are later. They have no time of their own, and nothing reads them while the log is stopped.
    last_poll_time: Instant,
    /// Whether no open has followed a rename yet.
    is_newly_renamed: bool,
    has_incomplete_copy: bool,
}

impl ReaderWatch {
    pub fn new(path: &Path) -> io::Result<Self> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        // ACCESS only keeps the kernel from merging two opens or two closes.
        let reads = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::CLOSE;
        inotify::add_watch(
            &inotify,
            path,
            reads | WatchFlags::MODIFY | WatchFlags::ATTRIB | WatchFlags::MOVE_SELF,
        )?;
        Ok(Self {
            inotify,
            open_count: 0,
            has_unread_write: false,
            last_use_time: None,
            last_poll_time: Instant::now(),
            is_newly_renamed: false,
            has_incomplete_copy: false,
        })
    }

    /// Processes the queued events. Returns whether the file's attributes last changed, as they do in a deletion,
    /// shortly after a program had read it, possibly without its last write.
    pub fn detect_incomplete_copy(&mut self) -> io::Result<bool> {
        let earliest_event_time = std::mem::replace(&mut self.last_poll_time, Instant::now());
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        loop {
            let events = match reader.next() {
                Err(Errno::WOULDBLOCK) => return Ok(self.has_incomplete_copy),
                event => event?.events(),
            };
            if events.contains(ReadFlags::OPEN) {
                // A reader from before a rename, such as `tail -f`, does not delete the file under its new name.
                self.has_unread_write &= !std::mem::take(&mut self.is_newly_renamed) && self.open_count > 0;
                (self.open_count, self.last_use_time) = (self.open_count + 1, Some(Instant::now()));
            } else if events.contains(ReadFlags::MOVE_SELF) {
                self.is_newly_renamed = true;
            } else if events.contains(ReadFlags::MODIFY) {
                self.has_unread_write = true;
            } else if events.intersects(ReadFlags::CLOSE_NOWRITE | ReadFlags::CLOSE_WRITE) {
                (self.open_count, self.last_use_time) =
                    (self.open_count.saturating_sub(1), Some(Instant::now()));
            } else if events.contains(ReadFlags::ATTRIB) {
                let is_recent = |time| earliest_event_time <= time + Duration::from_micros(MAX_ROTATION_US);
                self.has_incomplete_copy = self.has_unread_write && self.last_use_time.is_some_and(is_recent);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Write;

    use super::*;

    fn create_output(path: &Path) -> (File, ReaderWatch) {
        (File::create(path).unwrap(), ReaderWatch::new(path).unwrap())
    }

    #[test]
    fn deletion_during_an_outage_is_dated_by_its_start() {
        for is_outage in [true, false] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("feed");
            let (mut file, mut watch) = create_output(&path);
            fs::read(&path).unwrap();
            file.write_all(b"line").unwrap();
            assert!(!watch.detect_incomplete_copy().unwrap());
            let delay = Duration::from_micros(2 * MAX_ROTATION_US);
            watch.last_use_time = watch.last_use_time.map(|time| time - delay);
            watch.last_poll_time -= delay * u32::from(is_outage);
            fs::remove_file(&path).unwrap();
            assert_eq!(watch.detect_incomplete_copy().unwrap(), is_outage);
        }
    }

    #[test]
    fn copy_after_a_rename_is_complete_beside_a_follower_unless_a_write_overlaps_it() {
        for has_late_write in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let [path, new_path] = ["feed", "feed.1"].map(|name| directory.path().join(name));
            let (mut file, mut watch) = create_output(&path);
            let _follower = File::open(&path).unwrap();
            file.write_all(b"line").unwrap();
            fs::rename(&path, &new_path).unwrap();
            let copier = File::open(&new_path).unwrap();
            if has_late_write {
                file.write_all(b"line").unwrap();
                fs::read(&new_path).unwrap();
            }
            drop(copier);
            fs::remove_file(&new_path).unwrap();
            assert_eq!(watch.detect_incomplete_copy().unwrap(), has_late_write);
        }
    }
}
