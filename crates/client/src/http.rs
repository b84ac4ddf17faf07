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

mod attested;
mod batcher;
mod collector;
mod connector;
mod error;
mod follower;
mod keyed;
mod keyed_members;
mod lookup;
mod pool;
mod reads;
mod renewal;
mod server;
mod submit;
mod time;
mod transport;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use attestlog_types::epoch::EpochChain;
use attestlog_types::{Currency, Genesis, KeyHash, SignerIndex, SigningKey, TransferId};
use tokio::sync::OnceCell;
use tokio::time::Instant;

pub use collector::OutcomeReport;
pub use connector::{Authorities, ProxyRule, TcpConnector, create_tcp_connector};
pub use error::ClientError;
pub use follower::{Cursor, EntryBatch, FollowerState};
pub use lookup::LookupItem;
use pool::ServerPool;
pub use reads::{AccountRead, ProvenAccount};
use server::Server;
pub use transport::HttpTransport;

use crate::clock::read_random_bytes;
pub use crate::verifier::{ProofVerifier, decode_proof};
use crate::{Reader, get_cluster_time_us};

/// Makes one attempt at each read, in which it asks each server at most once.
pub type HttpReader = Reader<HttpTransport>;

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
    pub proxy_rule: ProxyRule,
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

struct Shared {
    settings: Arc<Settings>,
    gateways: ServerPool,
    /// Its servers back off separately from the same URLs in `gateways`.
    reader: HttpReader,
    /// `reader` with a `min_height` of 0. Only the reads of one reader share requests.
    any_height_reader: HttpReader,
    clock_start: OnceCell<()>,
    /// The size of the next request for blocks. All servers share it, as they may share a slow link.
    run_bytes: AtomicU32,
}

/// What every server's requests use.
struct Settings {
    verifier: Arc<ProofVerifier>,
    signer: Option<(SignerIndex, SigningKey)>,
    key_namespace: String,
    allowed_currencies: Vec<Currency>,
    failure_logger: Option<FailureLogger>,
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
        Self::from_verifier(ProofVerifier::new(epochs).into(), config)
    }

    /// Returns a client with connections of its own. It shares everything that this one has verified, or will.
    pub fn with_new_connections(&self, config: ClientConfig) -> Result<Self, ClientError> {
        Self::from_verifier(self.get_verifier().clone(), config)
    }

    /// In a child of `fork`, makes this new client detect the loss of a block that `parent` has verified.
    pub fn inherit_headers(&self, parent: &Self) {
        self.get_verifier().inherit_state(parent.get_verifier());
    }

    fn from_verifier(verifier: Arc<ProofVerifier>, config: ClientConfig) -> Result<Self, ClientError> {
        if config.gateway_urls.is_empty() && config.node_urls.is_empty() {
            return Err(ClientError::Invalid("gateway_urls and node_urls need at least one URL".into()));
        }
        let urls = config.gateway_urls.iter().chain(&config.node_urls);
        let tls_config = connector::create_tls_config(&config.authorities, urls)?;
        verifier.raise_floor_height(config.verified_height);
        let settings = Arc::new(Settings {
            verifier: verifier.clone(),
            signer: config.signer,
            key_namespace: config.key_namespace.unwrap_or_else(|| "default".into()),
            allowed_currencies: config.allowed_currencies,
            failure_logger: config.failure_logger,
        });
        let create_servers = |urls: &[String], token: &str, is_gateway| -> Result<Vec<_>, _> {
            let create_connector = |uri: &_| connector::create_connector(uri, &tls_config, config.proxy_rule);
            urls.iter()
                .map(|url| Server::new(url, token, is_gateway, create_connector, settings.clone()))
                .collect()
        };
        let create_gateways = || create_servers(&config.gateway_urls, &config.gateway_token, true);
        let nodes = create_servers(&config.node_urls, &config.node_token, false)?;
        let transport = HttpTransport::new(ServerPool::new(create_gateways()?.into_iter().chain(nodes)));
        let reader =
            Reader::from_transport(verifier, transport, Arc::default()).with_timeout(reads::READ_TIMEOUT);
        let shared = Shared {
            gateways: ServerPool::new(create_gateways()?),
            any_height_reader: reader.with_min_height(0),
            reader,
            clock_start: OnceCell::new(),
            run_bytes: reads::RUN_BYTES.into(),
            settings,
        };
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
        self.shared.reader.get_floor_height()
    }

    pub fn get_verifier(&self) -> &Arc<ProofVerifier> {
        &self.shared.settings.verifier
    }

    fn create_deadline(&self) -> Instant {
        Instant::now() + self.timeout
    }

    /// Returns the reader behind this client's reads. It can also read states and past headers.
    pub fn get_reader(&self) -> HttpReader {
        match self.min_height {
            None => self.shared.reader.clone(),
            Some(height) if height <= self.get_verified_height() => self.shared.any_height_reader.clone(),
            Some(height) => self.shared.reader.with_min_height(height),
        }
    }

    fn get_readers(&self) -> &ServerPool {
        &self.shared.reader.get_transport().pool
    }
}

/// Like [`generate_id`](crate::generate_id), whose generator would repeat its output in the children of a `fork`.
pub fn generate_fork_safe_id() -> TransferId {
    create_fork_safe_id(get_cluster_time_us() / 1000)
}

pub(crate) fn create_fork_safe_id(time_ms: u64) -> TransferId {
    TransferId::new(time_ms, u128::from_le_bytes(read_random_bytes()))
}
