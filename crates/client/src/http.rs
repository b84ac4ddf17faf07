//! A client of the gateways' and nodes' HTTP ports, which trusts the genesis and no server. The Python and Java
//! packages are bindings to it.
//!
//! ```no_run
//! # async fn pay(genesis: std::sync::Arc<attestlog_types::Genesis>) -> anyhow::Result<()> {
//! use attestlog_client::generate_id;
//! use attestlog_client::http::{Client, ClientConfig};
//! use attestlog_types::Operation;
//!
//! let gateway_urls = vec!["https://gateway.example:7000".into()];
//! let config = ClientConfig { gateway_urls, gateway_token: "...".into(), ..ClientConfig::default() };
//! let client = Client::new(genesis, config)?;
//! client.synchronize_clock().await;
//! let reports = client.submit(&[Operation::new_transfer(generate_id(), 1, 2, 250)]).await?;
//! println!("{}", reports[0].outcome.get_status());
//! # Ok(())
//! # }
//! ```

mod accounts;
mod batcher;
mod blocks;
mod collector;
mod connector;
mod continuity;
mod epochs;
mod error;
mod evidence;
mod follower;
mod fork_safe_lock;
mod freshness;
mod keyed;
mod keyed_members;
mod lookup;
mod pool;
mod renewal;
mod replaced_epoch;
mod replaced_log;
mod server;
mod submit;
mod time;
mod verifier;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_types::epoch::EpochChain;
use attestlog_types::{Currency, Genesis, KeyHash, SignerIndex, SigningKey, TransferId};
use rand::TryRngCore;
use rand::rngs::OsRng;
use tokio::sync::OnceCell;
use tokio::time::Instant;

pub use accounts::{AccountRead, ProvenAccount};
pub use collector::OutcomeReport;
pub use connector::{Authorities, TcpConnector, create_tcp_connector};
pub use error::ClientError;
pub use follower::{Cursor, EntryBatch, FollowerState};
pub use lookup::LookupItem;
use pool::ServerPool;
use server::Server;
pub use verifier::{ProofVerifier, decode_proof};

use crate::clock::ClusterClock;
use crate::get_cluster_time_us;
use crate::stated_pauses::StatedPauses;

/// Holds the cluster id of the genesis that a client trusts. A gateway of another cluster refuses its submissions.
pub const CLUSTER_HEADER: &str = "attestlog-cluster";

/// Identifies the namespace of the keys in an envelope that a client signed. A gateway refuses another than its token's.
pub const KEY_NAMESPACE_HEADER: &str = "attestlog-key-namespace";

/// The `type` of a gateway's 503 for an operation that its key lacks a permission for. Other operations can proceed.
pub const MISSING_PERMISSION_PROBLEM: &str = "urn:attestlog:missing-permission";

/// Returns the value of [`KEY_NAMESPACE_HEADER`]. It is a hash, since a header cannot hold every text.
pub fn encode_key_namespace(namespace: &str) -> String {
    KeyHash::new(namespace, KEY_NAMESPACE_HEADER).expect("the header's name is a valid key").to_string()
}

/// Takes a description of each failure of a server, and whether its reply was false. It must not block.
pub type FailureLogger = Arc<dyn Fn(bool, String) + Send + Sync>;

#[derive(Clone, Default)]
pub struct ClientConfig {
    /// Take submissions and reads.
    pub gateway_urls: Vec<String>,
    pub gateway_token: String,
    /// Take reads, and recover outcomes whose reply was lost.
    pub node_urls: Vec<String>,
    /// Must not have the `submit` scope: a faulty node could use it to have a gateway sign any transfer.
    pub node_token: String,
    /// Without one, the gateway signs.
    pub signer: Option<(SignerIndex, SigningKey)>,
    /// That of `gateway_token`, for idempotency keys. Without one, it is `default`.
    pub key_namespace: Option<String>,
    /// Codes outside ISO 4217 that a new account may have.
    pub allowed_currencies: Vec<Currency>,
    /// The [`Client::get_verified_height`] of an earlier client.
    pub verified_height: u64,
    pub authorities: Authorities,
    /// Without one, failures are `tracing` events.
    pub failure_logger: Option<FailureLogger>,
}

/// Clones share connections, requests, verified certificates and the verified height.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    timeout: Duration,
    /// `None` for fresh reads.
    min_height: Option<u64>,
}

type CheckTime = tokio::sync::Mutex<Option<Instant>>;

struct Shared {
    trust: Arc<Trust>,
    clock: ClusterClock,
    clock_start: OnceCell<()>,
    /// When a lookup last checked for a restore. It is locked during that check.
    lookup_check_time: Arc<CheckTime>,
    /// By `min_height`, the start of the last check that let an absence count. It is locked during such a check.
    absence_checks: std::sync::Mutex<HashMap<Option<u64>, Weak<CheckTime>>>,
    gateways: ServerPool,
    nodes: ServerPool,
    /// The gateways, then the nodes. They back off separately from the same URLs in the pools above.
    readers: ServerPool,
}

/// The state that every server's requests use.
struct Trust {
    verifier: Arc<ProofVerifier>,
    verified_height: Arc<AtomicU64>,
    continuity: Arc<continuity::LogContinuity>,
    epoch_confirmer: epochs::EpochConfirmer,
    boundary_check: replaced_epoch::BoundaryCheck,
    /// By the URL of a node.
    stated_pauses: StatedPauses<String>,
    /// The size of the next request for blocks. All servers share it, as they may share a slow link.
    run_bytes: AtomicU32,
    signer: Option<(SignerIndex, SigningKey)>,
    key_namespace: String,
    allowed_currencies: Vec<Currency>,
    failure_logger: Option<FailureLogger>,
}

impl Trust {
    fn get_verified_height(&self) -> u64 {
        self.verified_height.load(Ordering::SeqCst)
    }

    fn raise_verified_height(&self, height: u64) {
        self.verified_height.fetch_max(height, Ordering::SeqCst);
    }
}

impl Client {
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
    /// Longer timeouts are lowered to this, so that a deadline cannot overflow.
    const MAX_TIMEOUT: Duration = Duration::from_secs(10 * 365 * 86_400);

    /// Connections open on first use.
    pub fn new(genesis: Arc<Genesis>, config: ClientConfig) -> Result<Self, ClientError> {
        Self::from_epochs(EpochChain::new(genesis), config)
    }

    /// Starts from the epochs of an earlier client's verifier, or from a chain that requires a checkpoint.
    pub fn from_epochs(epochs: EpochChain, config: ClientConfig) -> Result<Self, ClientError> {
        Self::from_verified_state(ProofVerifier::new(epochs).into(), Arc::default(), Arc::default(), config)
    }

    /// Returns a client with connections of its own. It shares everything that this one has verified, or will.
    pub fn with_new_connections(&self, config: ClientConfig) -> Result<Self, ClientError> {
        let Trust { verifier, verified_height, continuity, .. } = &*self.shared.trust;
        Self::from_verified_state(verifier.clone(), verified_height.clone(), continuity.clone(), config)
    }

    fn from_verified_state(
        verifier: Arc<ProofVerifier>,
        verified_height: Arc<AtomicU64>,
        continuity: Arc<continuity::LogContinuity>,
        config: ClientConfig,
    ) -> Result<Self, ClientError> {
        if config.gateway_urls.is_empty() && config.node_urls.is_empty() {
            return Err(ClientError::Invalid("gateway_urls and node_urls need at least one URL".into()));
        }
        let urls = config.gateway_urls.iter().chain(&config.node_urls);
        let tls_config = connector::create_tls_config(&config.authorities, urls)?;
        let trust = Arc::new(Trust {
            verifier,
            verified_height,
            continuity,
            epoch_confirmer: Default::default(),
            boundary_check: Default::default(),
            stated_pauses: Default::default(),
            run_bytes: blocks::RUN_BYTES.into(),
            signer: config.signer,
            key_namespace: config.key_namespace.unwrap_or_else(|| "default".into()),
            allowed_currencies: config.allowed_currencies,
            failure_logger: config.failure_logger,
        });
        trust.raise_verified_height(config.verified_height);
        let create_servers = |urls: &[String], token: &str, is_gateway| -> Result<Vec<_>, _> {
            urls.iter().map(|url| Server::new(url, token, is_gateway, &tls_config, trust.clone())).collect()
        };
        let create_gateways = || create_servers(&config.gateway_urls, &config.gateway_token, true);
        let create_nodes = || create_servers(&config.node_urls, &config.node_token, false);
        let shared = Shared {
            gateways: ServerPool::new(create_gateways()?),
            nodes: ServerPool::new(create_nodes()?),
            readers: ServerPool::new(create_gateways()?.into_iter().chain(create_nodes()?)),
            clock: ClusterClock::new(),
            clock_start: OnceCell::new(),
            lookup_check_time: Arc::default(),
            absence_checks: Default::default(),
            trust,
        };
        shared.trust.epoch_confirmer.set_servers(&shared.readers.servers);
        Ok(Self { shared: Arc::new(shared), timeout: Self::DEFAULT_TIMEOUT, min_height: None })
    }

    /// Returns a client whose calls end after `timeout`, retries included.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(Self::MAX_TIMEOUT), ..self }
    }

    /// Returns a client whose reads wait for `min_height` instead of a freshness round, and so need no quorum.
    pub fn with_min_height(self, min_height: u64) -> Self {
        Self { min_height: Some(min_height), ..self }
    }

    /// Returns the highest height that a proof has shown. No later read of an account or the head is below it.
    pub fn get_verified_height(&self) -> u64 {
        self.shared.trust.get_verified_height()
    }

    pub fn get_verifier(&self) -> &Arc<ProofVerifier> {
        &self.shared.trust.verifier
    }

    fn create_deadline(&self) -> Instant {
        Instant::now() + self.timeout
    }

    /// Returns the lowest height at which current state may be read.
    fn get_floor_height(&self) -> u64 {
        self.get_verified_height().max(self.min_height.unwrap_or(0))
    }

    fn is_fresh(&self) -> bool {
        self.min_height.is_none()
    }
}

/// Like [`generate_id`](crate::generate_id), whose generator would repeat its output in the children of a `fork`.
pub fn generate_fork_safe_id() -> TransferId {
    create_fork_safe_id(get_cluster_time_us() / 1000)
}

pub(crate) fn create_fork_safe_id(time_ms: u64) -> TransferId {
    TransferId::new(time_ms, u128::from_le_bytes(read_random_bytes()))
}

fn read_random_bytes() -> [u8; 16] {
    let mut bytes = [0; 16];
    OsRng.try_fill_bytes(&mut bytes).expect("the system has a source of random bytes");
    bytes
}
