//! The version of a directory, which its manifest states: the highest block format that it may hold.
//!
//! A directory keeps version 1, which release 0.1.0 can open, until just before it first stores a header of
//! format 2. No such header exists until a quorum runs a newer release, so an operator can go back until then.
//! The migration is one atomic replacement of the manifest. No other file is rewritten.

use attestlog_types::Header;

use crate::error::Result;
use crate::log::Log;
use crate::manifest::Manifest;

impl Log {
    /// Replaces the manifest, but never lowers its version.
    pub fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        let mut stored = self.stored_manifest.lock();
        let version = stored.as_ref().map_or(manifest.version, |stored| stored.version.max(manifest.version));
        self.replace_manifest(&mut stored, Manifest { version, ..manifest.clone() })
    }

    /// Must succeed before `header` is written to any file of the directory.
    pub fn raise_version(&self, header: &Header) -> Result<()> {
        let (mut stored, version) = (self.stored_manifest.lock(), u32::from(header.version));
        let Some(manifest) = stored.as_ref().filter(|stored| stored.version < version).cloned() else {
            return Ok(());
        };
        self.replace_manifest(&mut stored, Manifest { version, ..manifest })?;
        tracing::info!(version, height = header.height, "raised the version of the data directory");
        Ok(())
    }

    fn replace_manifest(&self, stored: &mut Option<Manifest>, manifest: Manifest) -> Result<()> {
        manifest.write(&self.directory, self.genesis.get_cluster_id())?;
        *stored = Some(manifest);
        Ok(())
    }
}
