//! Keeps a table's first position outside the database, because a failover can lose the table with its cursor.
//!
//! `--from now` and `--from oldest` would then resolve to a later position.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use attestlog_config::files::{get_parent, read_optional_toml, sync_parent, write_toml};
use attestlog_types::Hash;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::database::Database;
use super::failure::is_transient;

const DIRECTORY_NAME: &str = "sink-starts";

#[derive(Default, Deserialize, PartialEq, Serialize)]
struct StartRecord {
    position: Option<u64>,
    timeline: Option<String>,
}

pub struct StartFile {
    path: PathBuf,
    /// PostgreSQL's timeline, which changes in each promotion, and the server's start time, because two promoted
    /// standbys can have one timeline number. `None` if the server does not show them.
    timeline: Option<String>,
}

impl StartFile {
    /// Returns the file in `cluster_directory` for the table of `database`. A primary and its standbys share it.
    pub async fn find(cluster_directory: &Path, cluster_id: Hash, database: &Database) -> Result<Self> {
        let read_value = async |expression: &str| {
            match database.session.run_transaction(&format!("SELECT ({expression})::text"), &[]).await {
                Ok(rows) => Ok(rows.first().and_then(|row| row.get::<_, Option<String>>(0))),
                Err(error) if is_transient(&error, true) && !is_unsupported(&error) => Err(error),
                // Managed servers restrict these functions.
                Err(_) => Ok(None),
            }
        };
        let system =
            read_value("SELECT system_identifier FROM pg_control_system()").await?.unwrap_or_default();
        let schema = read_value("current_database() || '.' || current_schema()").await?.unwrap_or_default();
        let timeline = read_value("left(pg_walfile_name(pg_current_wal_lsn()), 8) || ' ' || extract(epoch FROM pg_postmaster_start_time())").await?;
        let digest = Sha256::digest(format!("{cluster_id} {system} {schema} {}", database.entry_table));
        let name = format!("{}.toml", const_hex::encode(&digest[..16]));
        Ok(Self { path: cluster_directory.join(DIRECTORY_NAME).join(name), timeline })
    }

    /// Returns the first position of the missing table if a failover may have lost it. On the same timeline it was
    /// dropped on purpose.
    pub fn read_lost_start(&self) -> Result<Option<u64>> {
        let record: StartRecord = read_optional_toml(&self.path)?;
        let position =
            record.position.filter(|_| self.timeline.is_none() || record.timeline != self.timeline);
        if let Some(position) = position {
            tracing::warn!(
                "a failover may have lost the table; creating it again from position {position}, which {} records",
                self.path.display()
            );
        }
        Ok(position)
    }

    /// The cluster directory may be read-only, so a failure does not stop the sink.
    pub fn record_start(&self, position: u64) {
        let record = StartRecord { position: Some(position), timeline: self.timeline.clone() };
        if read_optional_toml(&self.path).is_ok_and(|stored: StartRecord| stored == record) {
            return;
        }
        let directory = get_parent(&self.path);
        let result = fs::create_dir_all(directory).and_then(|()| sync_parent(directory));
        let result = result.with_context(|| format!("cannot create {}", directory.display()));
        if let Err(error) = result.and_then(|()| write_toml(&self.path, &record)) {
            tracing::warn!(
                "{error:#}; pass --from {position} so that a restart after a failover skips no entries"
            );
        }
    }
}

/// `pg_current_wal_lsn` fails with this state, which is otherwise transient, on a standby and on some managed servers.
fn is_unsupported(error: &anyhow::Error) -> bool {
    let state = error.downcast_ref().and_then(tokio_postgres::Error::code);
    state == Some(&tokio_postgres::error::SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)
}
