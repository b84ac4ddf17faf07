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
    has_incomplete_copy: bool,
}

impl ReaderWatch {
    pub fn new(path: &Path) -> io::Result<Self> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        // ACCESS only keeps the kernel from merging two opens or two closes.
        let reads = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::CLOSE;
        inotify::add_watch(&inotify, path, reads | WatchFlags::MODIFY | WatchFlags::ATTRIB)?;
        Ok(Self {
            inotify,
            open_count: 0,
            has_unread_write: false,
            last_use_time: None,
            has_incomplete_copy: false,
        })
    }

    /// Processes the queued events. Returns whether the file's attributes last changed, as they do in a deletion,
    /// shortly after a program had read it, possibly without its last write.
    pub fn detect_incomplete_copy(&mut self) -> io::Result<bool> {
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        loop {
            let events = match reader.next() {
                Err(Errno::WOULDBLOCK) => return Ok(self.has_incomplete_copy),
                event => event?.events(),
            };
            if events.contains(ReadFlags::OPEN) {
                self.has_unread_write &= self.open_count > 0;
                (self.open_count, self.last_use_time) = (self.open_count + 1, Some(Instant::now()));
            } else if events.contains(ReadFlags::MODIFY) {
                self.has_unread_write = true;
            } else if events.intersects(ReadFlags::CLOSE_NOWRITE | ReadFlags::CLOSE_WRITE) {
                (self.open_count, self.last_use_time) =
                    (self.open_count.saturating_sub(1), Some(Instant::now()));
            } else if events.contains(ReadFlags::ATTRIB) {
                let is_recent = |time: Instant| time.elapsed() <= Duration::from_micros(MAX_ROTATION_US);
                self.has_incomplete_copy = self.has_unread_write && self.last_use_time.is_some_and(is_recent);
            }
        }
    }
}
