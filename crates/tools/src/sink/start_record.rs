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
use tokio_postgres::config::Host;

use super::database::Database;
use super::failure::is_transient;
use super::settings::{Server, load_servers};

const DIRECTORY_NAME: &str = "sink-starts";

#[derive(Default, Deserialize, PartialEq, Serialize)]
struct StartRecord {
    position: Option<u64>,
    timeline: Option<String>,
}

pub struct StartFile {
    /// One file for the database system, which a physical standby shares under any address, and one for the addresses,
    /// which a logical replica takes over.
    paths: [PathBuf; 2],
    /// PostgreSQL's timeline, which changes in each promotion, and the server's start time, because two promoted
    /// standbys can have one timeline number. `None` if the server does not show them.
    timeline: Option<String>,
}

impl StartFile {
    /// Returns the files in `cluster_directory` for the table of `database`.
    pub async fn find(
        cluster_directory: &Path,
        cluster_id: Hash,
        database: &Database,
        connection_string: &str,
    ) -> Result<Self> {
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
        let paths = [system, format_addresses(connection_string)?].map(|server| {
            let digest = Sha256::digest(format!("{cluster_id} {server} {schema} {}", database.entry_table));
            cluster_directory.join(DIRECTORY_NAME).join(format!("{}.toml", const_hex::encode(&digest[..16])))
        });
        Ok(Self { paths, timeline })
    }

    /// Returns the first position of the missing table if a failover may have lost it. On the same timeline it was
    /// dropped on purpose.
    pub fn read_lost_start(&self) -> Result<Option<u64>> {
        let mut starts = Vec::new();
        for path in &self.paths {
            let record: StartRecord = read_optional_toml(path)?;
            if self.timeline.is_some() && record.timeline == self.timeline {
                return Ok(None);
            }
            starts.extend(record.position.map(|position| (position, path)));
        }
        let Some((position, path)) = starts.into_iter().min() else { return Ok(None) };
        tracing::warn!(
            "a failover may have lost the table; creating it again, at the latest from position {position}, which {} records",
            path.display()
        );
        Ok(Some(position))
    }

    pub fn record_start(&self, position: u64) -> Result<()> {
        let record = StartRecord { position: Some(position), timeline: self.timeline.clone() };
        for path in &self.paths {
            if !read_optional_toml(path).is_ok_and(|stored: StartRecord| stored == record) {
                let directory = get_parent(path);
                let result = fs::create_dir_all(directory).and_then(|()| sync_parent(directory));
                result.with_context(|| format!("cannot create {}", directory.display()))?;
                write_toml(path, &record)?;
            }
        }
        Ok(())
    }
}

/// Returns the hosts and ports of `connection_string`, in a fixed order.
fn format_addresses(connection_string: &str) -> Result<String> {
    let format_server = |Server { config, .. }| {
        let hosts = config.get_hosts().iter().map(|host| match host {
            Host::Tcp(name) => name.clone(),
            Host::Unix(path) => path.display().to_string(),
        });
        let addresses = config.get_hostaddrs().iter().map(ToString::to_string);
        Vec::from_iter(hosts.chain(addresses).chain(config.get_ports().iter().map(u16::to_string))).join(":")
    };
    let mut servers = Vec::from_iter(load_servers(connection_string)?.into_iter().map(format_server));
    servers.sort_unstable();
    Ok(servers.join(","))
}

/// `pg_current_wal_lsn` fails with this state, which is otherwise transient, on a standby and on some managed servers.
fn is_unsupported(error: &anyhow::Error) -> bool {
    let state = error.downcast_ref().and_then(tokio_postgres::Error::code);
    state == Some(&tokio_postgres::error::SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)
}
