//! Durable writes and permission checks for configuration and secret files.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use attestlog_types::SigningKey;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

const PUBLIC_MODE: u32 = 0o644;
const SECRET_MODE: u32 = 0o600;
const GROUP_AND_OTHER_BITS: u32 = 0o077;

/// A file that appears at its path, complete and durable, only on [`Self::commit`].
pub struct AtomicFile {
    path: PathBuf,
    file: NamedTempFile,
    is_secret: bool,
}

impl AtomicFile {
    /// Creates missing parent directories.
    pub fn create(path: &Path) -> Result<Self> {
        Self::create_with_secrecy(path, false)
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).with_context(|| describe_write_error(&self.path))
    }

    /// Writes what was appended to the disk, which leaves less for `commit` to write at once.
    pub fn sync_data(&self) -> Result<()> {
        self.file.as_file().sync_data().with_context(|| describe_write_error(&self.path))
    }

    pub fn commit(self) -> Result<()> {
        let Self { path, file, is_secret } = self;
        let sync_and_rename = || -> io::Result<()> {
            file.as_file().sync_all()?;
            if is_secret { file.persist_noclobber(&path) } else { file.persist(&path) }?;
            File::open(get_parent(&path))?.sync_all()
        };
        sync_and_rename().with_context(|| describe_write_error(&path))
    }

    fn create_with_secrecy(path: &Path, is_secret: bool) -> Result<Self> {
        let permissions = Permissions::from_mode(if is_secret { SECRET_MODE } else { PUBLIC_MODE });
        let file = fs::create_dir_all(get_parent(path))
            .and_then(|()| tempfile::Builder::new().permissions(permissions).tempfile_in(get_parent(path)))
            .with_context(|| describe_write_error(path))?;
        Ok(Self { path: path.to_owned(), file, is_secret })
    }
}

/// Replaces `path` atomically and durably.
pub fn write_file(path: &Path, contents: &str) -> Result<()> {
    let mut file = AtomicFile::create(path)?;
    file.append(contents.as_bytes())?;
    file.commit()
}

/// Creates `path` with mode 0600. Fails if it exists, because a secret cannot be recomputed.
pub fn write_secret(path: &Path, secret: &str) -> Result<()> {
    let mut file = AtomicFile::create_with_secrecy(path, true)?;
    file.append(format!("{secret}\n").as_bytes())?;
    file.commit()
}

/// Reads a secret without surrounding white space. Refuses a file that other users can access.
pub fn read_secret(path: &Path) -> Result<String> {
    let mut file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(
        mode & GROUP_AND_OTHER_BITS == 0,
        "{0} has mode {mode:04o}, which lets other users access it; run `chmod 600 {0}`",
        path.display()
    );
    let mut text = String::new();
    file.read_to_string(&mut text).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim().to_owned())
}

/// Reads a key or seed file: 64 hexadecimal digits.
pub fn read_seed(path: &Path) -> Result<[u8; 32]> {
    // The decoder's error would quote part of the secret.
    let seed = hex::FromHex::from_hex(read_secret(path)?).ok();
    seed.with_context(|| format!("{} must contain exactly 64 hexadecimal digits", path.display()))
}

pub fn read_key(path: &Path) -> Result<SigningKey> {
    read_seed(path).map(SigningKey::from_seed)
}

pub fn write_seed(path: &Path, seed: &[u8; 32]) -> Result<()> {
    write_secret(path, &hex::encode(seed))
}

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}

/// Returns the default value if `path` does not exist.
pub fn read_optional_toml<T: DeserializeOwned + Default>(path: &Path) -> Result<T> {
    if matches!(path.try_exists(), Ok(false)) { Ok(T::default()) } else { read_toml(path) }
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write_file(path, &toml::to_string(value)?)
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn describe_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
