//! Refuses settings that would stall the log, lose data or have no effect. `docs/configuration.md` lists the ranges.

use std::fmt::Display;
use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use attestlog_types::MAX_BLOCK_ENTRIES;
use humantime_serde::re::humantime;

use super::{GatewayConfig, HttpConfig, ListenConfig, NodeConfig, TuningConfig, get_default_data_directory};
use crate::check_local_path;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_hours(24);
const YEAR: Duration = Duration::from_secs(31_557_600);
pub const WORKER_THREADS: RangeInclusive<usize> = 1..=1024;
/// Above any real count, and far from overflowing in sums.
const MAX_ENTRY_COUNT: u64 = 1 << 50;

/// Fails if the setting `key` has a `value` outside `range`.
pub fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<()> {
    let Some(value) = value else { return Ok(()) };
    ensure!(
        range.contains(&value),
        "{key} is {value}, but must be from {} to {}",
        range.start(),
        range.end()
    );
    Ok(())
}

/// Like [`check_range`], with durations spelled as in the settings.
pub fn check_duration(key: &str, value: Option<Duration>, range: RangeInclusive<Duration>) -> Result<()> {
    let (min, max) = range.into_inner();
    check_range(key, value.map(humantime::Duration::from), min.into()..=max.into())
}

/// Parses a command-line duration from 1 ms to a year. A longer one could overflow a deadline.
pub fn parse_timeout(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    check_duration("the duration", Some(duration), Duration::from_millis(1)..=YEAR).map(|()| duration)
}

/// Like [`parse_timeout`], and accepts zero.
pub fn parse_delay(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    check_duration("the duration", Some(duration), Duration::ZERO..=YEAR).map(|()| duration)
}

impl NodeConfig {
    /// `root` is the cluster directory, and `name` the node's.
    pub(crate) fn validate_and_resolve(&mut self, root: &Path, name: &str) -> Result<()> {
        check_range("worker_threads", self.worker_threads.map(NonZeroUsize::get), WORKER_THREADS)?;
        check_duration("retention", self.retention, SECOND..=100 * YEAR)?;
        resolve_path(root, "data_directory", &mut self.data_directory)?;
        resolve_path(root, "archive_directory", &mut self.archive_directory)?;
        self.resolve_archives(root)?;
        self.validate_directories(root, name)?;
        self.listen.validate()?;
        self.tuning.validate()?;
        self.http.validate_and_resolve(root)
    }

    /// Operators empty a data directory to repair a node, so it must hold nothing that cannot be downloaded.
    fn validate_directories(&self, root: &Path, name: &str) -> Result<()> {
        let resolve_links = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let data_directory =
            self.data_directory.clone().unwrap_or_else(|| get_default_data_directory(root, name));
        let node_directory = root.join("nodes").join(name);
        ensure!(
            !node_directory.starts_with(&data_directory)
                && !resolve_links(&node_directory).starts_with(resolve_links(&data_directory)),
            "data_directory is {data_directory:?}, but must not contain the node's key and settings"
        );
        self.validate_archives(&data_directory)
    }
}

impl GatewayConfig {
    pub(crate) fn validate_and_resolve(&mut self, root: &Path) -> Result<()> {
        check_range("worker_threads", self.worker_threads.map(NonZeroUsize::get), WORKER_THREADS)?;
        check_duration("drain_delay", self.drain_delay, Duration::ZERO..=300 * SECOND)?;
        check_port("listen", self.listen)?;
        self.http.validate_and_resolve(root)
    }
}

impl HttpConfig {
    fn validate_and_resolve(&mut self, root: &Path) -> Result<()> {
        ensure!(
            self.tls_certificate.is_some() == self.tls_private_key.is_some(),
            "http.tls_certificate and http.tls_private_key must be set together"
        );
        check_range("http.max_connections", Some(self.max_connections), 1..=1 << 20)?;
        check_duration("http.idle_timeout", Some(self.idle_timeout), SECOND..=DAY)?;
        resolve_path(root, "http.tls_certificate", &mut self.tls_certificate)?;
        resolve_path(root, "http.tls_private_key", &mut self.tls_private_key)
    }
}

impl ListenConfig {
    fn validate(&self) -> Result<()> {
        let settings =
            [("listen.peer", self.peer), ("listen.client", self.client), ("listen.http", self.http)];
        for (index, (key, address)) in settings.into_iter().enumerate() {
            check_port(key, address)?;
            let Some(address) = address else { continue };
            for (other_key, other_address) in &settings[..index] {
                ensure!(
                    *other_address != Some(address),
                    "{other_key} and {key} are both {address}, but must differ"
                );
            }
        }
        Ok(())
    }
}

impl TuningConfig {
    fn validate(&self) -> Result<()> {
        let from_millis = Duration::from_millis;
        // An idle sequencer cuts a block every 200 ms, which bounds the spacing from above and the timers from below.
        check_duration(
            "tuning.min_block_spacing",
            self.min_block_spacing,
            Duration::ZERO..=from_millis(200),
        )?;
        check_duration("tuning.progress_timeout", self.progress_timeout, from_millis(250)..=60 * SECOND)?;
        check_duration("tuning.term", self.term, from_millis(200)..=DAY)?;
        if let (Some(spacing), Some(timeout)) = (self.min_block_spacing, self.progress_timeout) {
            ensure!(
                timeout >= 2 * spacing,
                "tuning.progress_timeout is {timeout:?}, but must be at least twice tuning.min_block_spacing ({spacing:?})"
            );
        }
        let unfinalized_limit = self.max_unfinalized_blocks.map(NonZeroU64::get);
        check_range("tuning.max_unfinalized_blocks", unfinalized_limit, 1..=16)?;
        let unlocked_limit = self.max_unlocked_blocks.map(NonZeroU64::get);
        check_range("tuning.max_unlocked_blocks", unlocked_limit, 1..=16)?;
        if let (Some(unlocked_limit), Some(unfinalized_limit)) = (unlocked_limit, unfinalized_limit) {
            ensure!(
                unlocked_limit <= unfinalized_limit,
                "tuning.max_unlocked_blocks is {unlocked_limit}, but must be at most tuning.max_unfinalized_blocks \
                 ({unfinalized_limit})"
            );
        }
        // Overload lowers the limit in use to an eighth, which must not be zero.
        let block_operations = self.max_block_operations.map(NonZeroUsize::get);
        check_range("tuning.max_block_operations", block_operations, 8..=MAX_BLOCK_ENTRIES)?;
        check_range("tuning.snapshot_interval_entries", self.snapshot_interval_entries, 1..=MAX_ENTRY_COUNT)?;
        // A node that is ten blocks behind is not lagging, and must not download the state for it.
        check_range("tuning.max_replay_entries", self.max_replay_entries, 1000..=MAX_ENTRY_COUNT)?;
        let recovery_delay_us = Some(self.dissemination.recovery_delay_us_per_megabyte);
        check_range("tuning.dissemination.recovery_delay_us_per_megabyte", recovery_delay_us, 0..=100_000)
    }
}

/// Port 0 would bind a random port that nobody dials.
fn check_port(key: &str, address: Option<SocketAddr>) -> Result<()> {
    check_range(&format!("the port of {key}"), address.map(|address| address.port()), 1..=u16::MAX)
}

fn resolve_path(root: &Path, key: &str, path: &mut Option<PathBuf>) -> Result<()> {
    if let Some(path) = path {
        check_local_path(key, path)?;
        *path = root.join(&path);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_path_setting_refuses_a_url() {
        let settings = r#"
            retention = "1d"
            data_directory = "PATH/data"
            archive_directory = "PATH/archive"
            http.tls_certificate = "PATH/certificate"
            http.tls_private_key = "PATH/key""#;
        for key in ["data_directory", "archive_directory", "http.tls_certificate", "http.tls_private_key"] {
            let text = settings.replace(&format!("{key} = \"PATH"), &format!("{key} = \"s3://bucket"));
            let mut config: NodeConfig = toml::from_str(&text).unwrap();
            let message = config.validate_and_resolve(Path::new("/cluster"), "node").unwrap_err().to_string();
            assert!(message.starts_with(&format!("{key} is a URL")), "{message}");
        }
    }
}
