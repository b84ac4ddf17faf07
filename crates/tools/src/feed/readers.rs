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
    /// Whether a write followed the last read of the last program that opened the file.
    has_unread_write: bool,
    last_close_time: Option<Instant>,
    has_incomplete_copy: bool,
}

impl ReaderWatch {
    pub fn new(path: &Path) -> io::Result<Self> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let reads = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::CLOSE;
        inotify::add_watch(&inotify, path, reads | WatchFlags::MODIFY | WatchFlags::ATTRIB)?;
        Ok(Self {
            inotify,
            open_count: 0,
            has_unread_write: false,
            last_close_time: None,
            has_incomplete_copy: false,
        })
    }

    /// Processes the queued events. Returns whether the file's attributes last changed, as they do in a deletion,
    /// shortly after a program had read it without its last write.
    pub fn detect_incomplete_copy(&mut self) -> io::Result<bool> {
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        loop {
            let events = match reader.next() {
                Err(Errno::WOULDBLOCK) => return Ok(self.has_incomplete_copy),
                event => event?.events(),
            };
            if events.contains(ReadFlags::OPEN) {
                (self.open_count, self.has_unread_write) = (self.open_count + 1, false);
            } else if events.contains(ReadFlags::ACCESS) {
                // With several readers, this one may be `tail -f`.
                self.has_unread_write &= self.open_count != 1;
            } else if events.contains(ReadFlags::MODIFY) {
                self.has_unread_write = true;
            } else if events.intersects(ReadFlags::CLOSE_NOWRITE | ReadFlags::CLOSE_WRITE) {
                (self.open_count, self.last_close_time) =
                    (self.open_count.saturating_sub(1), Some(Instant::now()));
            } else if events.contains(ReadFlags::ATTRIB) {
                let is_recent = |time: Instant| time.elapsed() <= Duration::from_micros(MAX_ROTATION_US);
                self.has_incomplete_copy =
                    self.has_unread_write && self.last_close_time.is_some_and(is_recent);
            }
        }
    }
}
