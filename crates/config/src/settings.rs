//! The settings of one process: `node.toml` and `gateway.toml`.

mod archives;
mod validation;

use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use attestlog_network::DisseminationConfig;
use serde::{Deserialize, Serialize};

pub use archives::ArchiveConfig;
pub use validation::{WORKER_THREADS, check_duration, check_range, parse_delay, parse_timeout};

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
    /// Directories or `s3://BUCKET/PREFIX`. The node prunes only what it has read back from all of them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub writes_archives: bool,
    /// How many archives `retention` needs: by default 2, or 1 with `archive_directory`.
    pub min_archive_count: Option<usize>,
    /// How often a writer archives the state.
    #[serde(with = "humantime_serde")]
    pub archive_snapshot_interval: Option<Duration>,
    /// One more archive, which the node writes whatever `writes_archives` says.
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
    /// How long a connection may stay open without a request. It must exceed the idle timeout of a load
    /// balancer, which would otherwise send requests into connections that are being closed.
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Duration,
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
    /// Up to this many verifiers send their attestations to each other. Set the same value on every node.
    pub max_mesh_verifiers: Option<usize>,
    /// How long each sequencer leads. Set the same value on every node.
    #[serde(with = "humantime_serde")]
    pub term: Option<Duration>,
    /// How long a verifier waits for finality before it asks for the next sequencer.
    #[serde(with = "humantime_serde")]
    pub progress_timeout: Option<Duration>,
    /// How many entries a restart may have to replay.
    pub snapshot_interval_entries: Option<u64>,
    /// The entries of one archived run of the account history index. Set the same value on every node.
    pub history_run_entries: Option<NonZeroU64>,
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
    /// How long a gateway whose readiness is being probed keeps serving after SIGTERM.
    #[serde(with = "humantime_serde")]
    pub drain_delay: Option<Duration>,
    pub http: HttpConfig,
}

/// Returns `worker_threads` if it is set, and otherwise the number of usable cores.
pub fn get_worker_thread_count(worker_threads: Option<NonZeroUsize>) -> usize {
    worker_threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
}

pub(crate) fn get_default_data_directory(root: &Path, name: &str) -> PathBuf {
    root.join("data").join(name)
}

impl Default for HttpConfig {
    fn default() -> Self {
        Self {
            tls_certificate: None,
            tls_private_key: None,
            allow_plain_http: false,
            max_connections: 16_384,
            // Above the 60 s of most load balancers and the 600 s of Google Cloud's.
            idle_timeout: Duration::from_secs(620),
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
}
