//! Runs the calls of a file system on one thread, so that a stalled volume cannot block its callers for good.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use super::{AlignedBuffer, DirectoryLock, File, FileSystem, OpenMode};

#[derive(Clone)]
struct Worker {
    jobs: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    timeout: Duration,
    /// The calls that timed out and have not returned yet. Further calls fail at once meanwhile.
    overdue_count: Arc<AtomicU64>,
}

impl Worker {
    fn queue_job(&self, job: impl FnOnce() + Send + 'static) {
        // The thread outlives every sender, unless a job panicked. Calls then fail.
        let _ = self.jobs.send(Box::new(job));
    }

    fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.overdue_count.load(Ordering::Relaxed) == 0 {
            let (sender, receiver) = mpsc::channel();
            self.queue_job(move || drop(sender.send(call())));
            if let Ok(result) = receiver.recv_timeout(self.timeout) {
                return result;
            }
            let overdue_count = self.overdue_count.clone();
            overdue_count.fetch_add(1, Ordering::Relaxed);
            self.queue_job(move || _ = overdue_count.fetch_sub(1, Ordering::Relaxed));
        }
        let message = format!("the volume has not answered for over {:?}", self.timeout);
        Err(io::Error::new(io::ErrorKind::TimedOut, message))
    }
}

pub(super) struct TimeoutFileSystem {
    inner: Arc<dyn FileSystem>,
    worker: Worker,
}

impl TimeoutFileSystem {
    pub fn new(inner: Arc<dyn FileSystem>, timeout: Duration) -> io::Result<Self> {
        let (jobs, receiver) = mpsc::channel();
        let worker = Worker { jobs, timeout, overdue_count: Arc::default() };
        std::thread::Builder::new()
            .name("archive".into())
            .spawn(move || receiver.iter().for_each(|job| job()))?;
        Ok(Self { inner, worker })
    }

    fn run_call<T: Send + 'static>(
        &self,
        path: &Path,
        call: impl FnOnce(&dyn FileSystem, &Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (inner, path) = (self.inner.clone(), path.to_owned());
        self.worker.run_call(move || call(&*inner, &path))
    }
}

impl FileSystem for TimeoutFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let file = self.run_call(path, move |inner, path| inner.open_file(path, mode))?;
        Ok(Arc::new(TimeoutFile { inner: Some(file), worker: self.worker.clone() }))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.run_call(path, |inner, path| inner.create_directory(path))
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<String>> {
        self.run_call(path, |inner, path| inner.list_files(path))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        let to = to.to_owned();
        self.run_call(from, move |inner, from| inner.rename_file(from, &to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.run_call(path, |inner, path| inner.remove_file(path))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.run_call(path, |inner, path| inner.sync_directory(path))
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Option<DirectoryLock>> {
        self.run_call(path, |inner, path| inner.lock_directory(path))
    }
}

struct TimeoutFile {
    /// `None` only during `drop`.
    inner: Option<Arc<dyn File>>,
    worker: Worker,
}

impl TimeoutFile {
    fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.inner.clone().expect("the file is open");
        self.worker.run_call(move || call(&*file))
    }
}

impl Drop for TimeoutFile {
    /// Closing a file can block too.
    fn drop(&mut self) {
        let file = self.inner.take();
        self.worker.queue_job(|| drop(file));
    }
}

impl File for TimeoutFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (mut copy, length) = (AlignedBuffer::default(), buffer.len());
        let (byte_count, mut copy) =
            self.run_call(move |file| Ok((file.read_at(copy.get_slice(length), offset)?, copy)))?;
        buffer[..byte_count].copy_from_slice(&copy.get_slice(length)[..byte_count]);
        Ok(byte_count)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut copy, length) = (AlignedBuffer::default(), bytes.len());
        copy.get_slice(length).copy_from_slice(bytes);
        self.run_call(move |file| file.write_at(copy.get_slice(length), offset))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.run_call(|file| file.sync_data())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.run_call(|file| file.get_length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.run_call(move |file| file.set_length(length))
    }
}
