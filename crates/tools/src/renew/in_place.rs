//! Replaces an input file without losing what another process appends to it.

use std::fs::{self, File, Metadata};
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use attestlog_config::files::{AtomicFile, PathLock};

const ADVICE: &str = "stop the program that writes it, or pass another --output";
const WRITER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct ReplacedInput<'a> {
    path: &'a Path,
    file: File,
    /// From before the first read.
    metadata: Metadata,
}

impl<'a> ReplacedInput<'a> {
    /// Returns `None` unless `output_path` names the unread `input`, or a file that has just replaced it.
    pub fn open(input: &File, input_path: &Path, output_path: &'a Path) -> Result<Option<Self>> {
        let metadata = input.metadata()?;
        let is_input = |output: Metadata| (output.dev(), output.ino()) == (metadata.dev(), metadata.ino());
        let is_same_path =
            input_path.canonicalize().is_ok_and(|path| Some(path) == output_path.canonicalize().ok());
        if !(metadata.is_file() && (is_same_path || fs::metadata(output_path).is_ok_and(is_input))) {
            return Ok(None);
        }
        Ok(Some(Self { path: output_path, file: input.try_clone()?, metadata }))
    }

    /// Fails if replacing the file would lose a past or future write.
    fn check_unchanged(&self) -> Result<()> {
        ensure!(!has_writer(&self.file), "another process has it open for writing; {ADVICE}");
        let get_version = |metadata: &Metadata| (metadata.ino(), metadata.len(), metadata.modified().ok());
        let is_unchanged = get_version(&fs::metadata(self.path)?) == get_version(&self.metadata);
        ensure!(is_unchanged, "it changed during the renewal; {ADVICE}");
        Ok(())
    }

    pub fn replace_file(mut self, mut output: AtomicFile) -> Result<()> {
        output.prepare_commit()?;
        // Excludes another renewal. Not every file system has locks.
        let _lock = PathLock::acquire(self.path).ok();
        self.check_unchanged()?;
        output.commit()?;
        self.copy_late_writes()
    }

    /// A process that opened the file between the check and the rename writes to the replaced inode.
    fn copy_late_writes(&mut self) -> Result<()> {
        let deadline = Instant::now() + WRITER_TIMEOUT;
        while has_writer(&self.file) && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
        let (is_closed, mut appended) = (!has_writer(&self.file), Vec::new());
        self.file.seek(SeekFrom::Start(self.metadata.len()))?;
        if self.file.read_to_end(&mut appended)? > 0 {
            let mut output = File::options().append(true).open(self.path)?;
            output.write_all(&appended).and_then(|()| output.sync_data())?;
        }
        ensure!(
            is_closed,
            "another process opened it as it was replaced; restart that process, or its writes are lost"
        );
        ensure!(
            appended.is_empty(),
            "documents were appended as it was replaced, and are not renewed; {ADVICE}"
        );
        Ok(())
    }
}

/// The kernel refuses a read lease on a file that is open for writing. Returns false where it grants no leases: on
/// NFS, and to a user other than the owner and root.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "file leases have no safe binding")]
fn has_writer(file: &File) -> bool {
    const F_SETSIG: libc::c_int = 10;
    if rustix::fs::fstatfs(file).is_ok_and(|status| status.f_type == rustix::fs::NFS_SUPER_MAGIC) {
        return false;
    }
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: `file` keeps the descriptor open, and each command takes one integer.
    let run_command = |command, value: libc::c_int| unsafe { libc::fcntl(descriptor, command, value) } == 0;
    // A writer that arrives during the lease raises this signal. The default, SIGIO, would end the process.
    if run_command(F_SETSIG, libc::SIGURG) && run_command(libc::F_SETLEASE, libc::F_RDLCK) {
        run_command(libc::F_SETLEASE, libc::F_UNLCK);
        return false;
    }
    std::io::Error::last_os_error().kind() == std::io::ErrorKind::WouldBlock
}

#[cfg(not(target_os = "linux"))]
fn has_writer(_: &File) -> bool {
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_that_another_renewal_has_just_replaced_is_not_written_back() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("receipts");
        fs::write(&path, "old\n").unwrap();
        let file = File::open(&path).unwrap();
        attestlog_config::files::write_file(&path, "renewed\nappended\n").unwrap();
        let input = ReplacedInput::open(&file, &path, &path).unwrap().unwrap();
        assert!(input.replace_file(AtomicFile::create(&path).unwrap()).is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), "renewed\nappended\n");
    }

    #[test]
    fn open_writer_prevents_the_replacement_and_a_late_write_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("receipts");
        fs::write(&path, "old\n").unwrap();
        let mut input = ReplacedInput::open(&File::open(&path).unwrap(), &path, &path).unwrap().unwrap();
        let mut writer = File::options().append(true).open(&path).unwrap();
        assert!(input.check_unchanged().unwrap_err().to_string().contains("open for writing"));

        attestlog_config::files::write_file(&path, "renewed\n").unwrap();
        writer.write_all(b"late\n").unwrap();
        drop(writer);
        assert!(input.copy_late_writes().unwrap_err().to_string().contains("not renewed"));
        assert_eq!(fs::read_to_string(&path).unwrap(), "renewed\nlate\n");
    }
}
