//! The settings of one process: `node.toml` and `gateway.toml`.

use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use attestlog_network::DisseminationConfig;
use serde::{Deserialize, Serialize};

/// `node.toml`. Loading resolves relative paths against the cluster directory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// Defaults to `data/NAME`; see [`crate::ClusterDirectory::get_data_directory`].
    pub data_directory: Option<PathBuf>,
    /// The size of each thread pool; see [`get_worker_thread_count`].
    pub worker_threads: Option<NonZeroUsize>,
    /// Sealed blocks older than this leave the data directory. `None` keeps every block.
    #[serde(with = "humantime_serde")]
    pub retention: Option<Duration>,
    /// Receives the blocks that `retention` removes.
    pub archive_directory: Option<PathBuf>,
    pub listen: ListenConfig,
    pub http: HttpConfig,
    pub tuning: TuningConfig,
}

/// Socket addresses to bind instead of those derived from `addresses.toml`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListenConfig {
    pub peer: Option<SocketAddr>,
    pub client: Option<SocketAddr>,
    pub http: Option<SocketAddr>,
}

/// The HTTP server of a node or the gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpConfig {
    /// A PEM certificate chain. Requires `tls_private_key`.
    pub tls_certificate: Option<PathBuf>,
    pub tls_private_key: Option<PathBuf>,
    /// Permits HTTP without TLS on an address other than loopback, which exposes bearer tokens
    /// to the network. Turn it on only behind a TLS proxy or on a test network.
    pub allow_plain_http: bool,
    pub max_connections: usize,
}

/// Performance parameters of a node. They never affect results.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TuningConfig {
    /// The shortest time between two blocks of a sequencer.
    #[serde(with = "humantime_serde")]
    pub min_block_spacing: Option<Duration>,
    /// How many blocks a sequencer keeps in the first voting round at once.
    pub max_unlocked_blocks: Option<NonZeroU64>,
    /// With this many operations waiting, `max_unlocked_blocks` does not apply.
    pub backlog_operations: Option<NonZeroUsize>,
    /// On the local cluster, 3 instead of 8 lowers a small submitter's p99 beside a bulk one by a fifth, but costs
    /// 2 to 12% of the highest rate. Lower it if latency under overload matters more. See `journal/retry-floods.md`.
    pub max_unfinalized_blocks: Option<NonZeroU64>,
    pub max_block_operations: Option<NonZeroUsize>,
    /// How long each sequencer leads. Set the same value on every node.
    #[serde(with = "humantime_serde")]
    pub term: Option<Duration>,
    /// How long a verifier waits for finality before it asks for the next sequencer.
    #[serde(with = "humantime_serde")]
    pub progress_timeout: Option<Duration>,
    /// With this many client connections, a standby sequencer takes envelopes and forwards them in batches.
    pub forwarding_min_connections: Option<usize>,
    /// How many entries a restart may have to replay.
    pub snapshot_interval_entries: Option<u64>,
    /// A node that is further behind than this downloads the state. Each block counts as 100 more entries.
    pub max_replay_entries: Option<u64>,
    /// The limit on what the node sends to all lagging peers together.
    pub serve_bytes_per_second: Option<NonZeroU64>,
    pub backfill_bytes_per_second: Option<NonZeroU64>,
    pub dissemination: DisseminationConfig,
}

/// `gateway.toml`. Loading resolves relative paths against the cluster directory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// The socket address to bind instead of the one derived from `addresses.toml`.
    pub listen: Option<SocketAddr>,
    /// See [`get_worker_thread_count`].
    pub worker_threads: Option<NonZeroUsize>,
    pub http: HttpConfig,
}

/// Returns `worker_threads` if it is set, and otherwise the number of usable cores.
pub fn get_worker_thread_count(worker_threads: Option<NonZeroUsize>) -> usize {
    worker_threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
}

impl Default for HttpConfig {
    fn default() -> Self {
        Self {
            tls_certificate: None,
            tls_private_key: None,
            allow_plain_http: false,
            max_connections: 16_384,
        }
    }
}

impl HttpConfig {
    pub fn has_tls(&self) -> bool {
        self.tls_certificate.is_some()
    }

    /// Returns the base URL of a server with these settings at `address` (`host:port`).
    pub fn format_url(&self, address: &str) -> String {
        format!("{}://{address}", if self.has_tls() { "https" } else { "http" })
    }

    pub(crate) fn validate_and_resolve(&mut self, root: &Path) -> Result<()> {
        ensure!(
            self.tls_certificate.is_some() == self.tls_private_key.is_some(),
            "http.tls_certificate and http.tls_private_key must be set together"
        );
        ensure!(self.max_connections > 0, "http.max_connections must be at least 1");
        resolve_paths(root, [&mut self.tls_certificate, &mut self.tls_private_key]);
        Ok(())
    }
}

impl NodeConfig {
    pub(crate) fn validate_and_resolve(&mut self, root: &Path) -> Result<()> {
        ensure!(
            self.retention != Some(Duration::ZERO),
            "retention must be longer than 0s; omit it to keep every block"
        );
        resolve_paths(root, [&mut self.data_directory, &mut self.archive_directory]);
        self.http.validate_and_resolve(root)
    }
}

fn resolve_paths(root: &Path, paths: [&mut Option<PathBuf>; 2]) {
    for path in paths.into_iter().flatten() {
        *path = root.join(&path);
    }
}
