//! Opens a log by its location, in whichever format it has.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::Result;
use attestlog_archive::{Archive, ArchiveError, Location, Store};
use attestlog_types::Hash;

/// A directory or `s3://BUCKET/PREFIX`. It is parsed after clap has finished, whose errors would quote a password.
#[derive(Clone, Debug)]
pub struct LocationArgument(OsString);

impl From<OsString> for LocationArgument {
    fn from(text: OsString) -> Self {
        Self(text)
    }
}

impl LocationArgument {
    pub fn parse(&self) -> Result<Location, ArchiveError> {
        Ok(match self.0.to_string_lossy().parse()? {
            Location::Directory(_) => Location::Directory(self.0.clone().into()),
            location => location,
        })
    }
}

pub enum LogFormat {
    /// A data directory, or an archive or a backup of release 0.3.0 or earlier.
    Segments(PathBuf),
    Objects(Box<Archive>),
}

impl LogFormat {
    /// With `skips_damage`, an archive opens without its descriptor.
    pub fn detect(location: &Location, cluster_id: Hash, skips_damage: bool) -> Result<Self, ArchiveError> {
        if let Location::Directory(path) = location {
            let has_file = |name| path.join(name).exists();
            // During an import in place, the objects are not whole yet.
            if has_file("segments") || !(has_file("archive.json") || has_file("logs")) {
                return Ok(Self::Segments(path.clone()));
            }
        }
        let open_archive = if skips_damage { Archive::open_damaged } else { Archive::open };
        open_archive(connect_store(location)?, cluster_id).map(|archive| Self::Objects(archive.into()))
    }
}

pub fn connect_store(location: &Location) -> Result<Store, ArchiveError> {
    let variables =
        std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    Store::connect(location, variables)
}
