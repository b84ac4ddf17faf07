//! Durable writes and permission checks for configuration and secret files.

mod atomic_file;
mod path_lock;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use attestlog_types::SigningKey;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use atomic_file::AtomicFile;
pub use path_lock::PathLock;

pub(crate) const PUBLIC_MODE: u32 = 0o644;
pub const PRIVATE_MODE: u32 = 0o600;
/// The kernel's limit on a chain of symbolic links.
const MAX_SYMLINK_COUNT: usize = 40;

/// Replaces `path` atomically and durably.
pub fn write_file(path: &Path, contents: &str) -> Result<()> {
    let mut file = AtomicFile::create(path)?;
    file.append(contents.as_bytes())?;
    file.commit()
}

/// Like [`write_file`] for an existing file, but keeps its inode, so that hard links and bind mounts of the file
/// see `contents` too. `path` names a complete file throughout. The caller must exclude other writers.
pub(crate) fn rewrite_inode(path: &Path, contents: &str) -> Result<()> {
    let inode_path = path.with_added_extension("attestlog-link");
    let rewrite = || -> Result<()> {
        // An interrupted call leaves the link. Removing it lets mounts of that inode see that it is deleted.
        if inode_path.exists() {
            fs::remove_file(&inode_path)?;
        }
        fs::hard_link(path, &inode_path)?;
        write_file(path, contents)?;
        let mut inode = open_for_rewrite(&inode_path)?;
        // Padding makes this one write, so a reader of the inode never sees it empty.
        let padding = "\n".repeat((inode.metadata()?.len() as usize).saturating_sub(contents.len()));
        inode.write_all(format!("{contents}{padding}").as_bytes())?;
        inode.set_len(contents.len() as u64)?;
        inode.sync_all()?;
        fs::rename(&inode_path, path)?;
        Ok(sync_parent(path)?)
    };
    rewrite().with_context(|| format!("cannot write {}", path.display()))
}

/// Also opens a file that its owner has made read-only, and leaves its mode unchanged.
fn open_for_rewrite(path: &Path) -> io::Result<File> {
    let open_file = || File::options().write(true).open(path);
    open_file().or_else(|_| {
        let permissions = path.metadata()?.permissions();
        fs::set_permissions(path, fs::Permissions::from_mode(permissions.mode() | 0o200))?;
        let file = open_file();
        fs::set_permissions(path, permissions).and(file)
    })
}

/// Creates `path` with mode 0600. Fails if it exists, because a secret cannot be recomputed.
pub fn write_secret(path: &Path, secret: &str) -> Result<()> {
    let mut file = AtomicFile::create_with_mode(path, PRIVATE_MODE, false)?;
    file.append(format!("{secret}\n").as_bytes())?;
    file.commit()
}

/// Reads a secret without surrounding white space. Refuses a file that other users can access.
pub fn read_secret(path: &Path) -> Result<String> {
    let mut file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let metadata = file.metadata()?;
    let mode = metadata.mode() & 0o777;
    // systemd and Kubernetes provide a secret as a read-only file or as root's, which the service reads through
    // the group bits. On the user's own writable file, those bits are an accident of the umask.
    let is_provided = mode & 0o200 == 0 || metadata.uid() != rustix::process::geteuid().as_raw();
    ensure!(
        mode & if is_provided { 0o037 } else { 0o077 } == 0,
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
    let result = toml::from_str(&read_text(path)?);
    result
        .map_err(|error| anyhow::Error::msg(mask_secrets(&error.to_string())))
        .with_context(|| format!("{} is invalid", path.display()))
}

/// Masks what may be a token, a key or a line of a PEM file in `text`, which quotes an operator's input.
pub fn mask_secrets(text: &str) -> String {
    // A shorter run of decimal digits is a number.
    let is_hexadecimal_secret =
        |run: &[u8]| run.len() >= 12 && (run.len() > 20 || !run.iter().all(u8::is_ascii_digit));
    let is_base64_secret =
        |run: &[u8]| run.len() >= 20 && run.iter().filter(|byte| byte.is_ascii_uppercase()).count() >= 4;
    let text = mask_runs(text, |byte| byte.is_ascii_alphanumeric() || b"+/".contains(byte), is_base64_secret);
    mask_runs(&text, u8::is_ascii_hexdigit, is_hexadecimal_secret)
}

fn mask_runs(text: &str, is_digit: impl Fn(&u8) -> bool, is_secret: impl Fn(&[u8]) -> bool) -> String {
    let mut bytes = text.as_bytes().to_vec();
    bytes.split_mut(|byte| !is_digit(byte)).filter(|run| is_secret(run)).for_each(|run| run.fill(b'*'));
    String::from_utf8_lossy(&bytes).into_owned()
}

/// Returns the default value if `path` does not exist. A dangling symbolic link is an error.
pub fn read_optional_toml<T: DeserializeOwned + Default>(path: &Path) -> Result<T> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        _ => read_toml(path),
    }
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write_file(path, &toml::to_string(value)?)
}

/// Returns the path at the end of the symbolic links that start at `path`. That file need not exist.
pub fn follow_symlinks(path: &Path) -> Result<PathBuf> {
    let mut target = path.to_owned();
    for _ in 0..MAX_SYMLINK_COUNT {
        let Ok(next) = fs::read_link(&target) else { return Ok(target) };
        target = get_parent(&target).join(next);
    }
    bail!("{} is a chain of more than {MAX_SYMLINK_COUNT} symbolic links", path.display())
}

/// Excludes other processes that lock the directory that holds `path`, until the result is dropped.
pub fn lock_parent_directory(path: &Path) -> Result<File> {
    lock_directory(get_parent(path))
}

pub(crate) fn lock_directory(path: &Path) -> Result<File> {
    let file = fs::create_dir_all(path).and_then(|()| File::open(path));
    let locked_file = file.and_then(|file| file.lock().map(|()| file));
    locked_file.with_context(|| format!("cannot lock the directory {}", path.display()))
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

pub fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
