//! The layout of a cluster directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use attestlog_network::{ClientAddresses, ClientFiles, EpochStore, PeerConfig};
use attestlog_types::epoch::{EpochChain, Member};
use attestlog_types::{Genesis, Membership, NodeIndex, Roster, SigningKey};

use crate::addresses::{derive_http_listen_address, derive_listen_address};
use crate::settings::get_default_data_directory;
use crate::{
    Addresses, GatewayConfig, GenesisAccounts, ListenAddresses, NodeAddresses, NodeConfig, TokenStore, files,
    genesis_files,
};

/// The gateway's name wherever a node's name may appear.
pub const GATEWAY_NAME: &str = "gateway";
/// How many submitter keys the genesis of a test cluster holds.
pub const SUBMITTER_COUNT: usize = 512;

/// Returns submitter key `index` of the seed in `client/submitters.seed`.
pub fn derive_submitter_key(seed: &[u8; 32], index: usize) -> SigningKey {
    SigningKey::from_seed(blake3::keyed_hash(seed, &(index as u64).to_le_bytes()).into())
}

/// A directory that `attestlog init` or `attestlog cluster up` wrote. Files are read on demand,
/// so a host needs only those that its own process uses.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    root: PathBuf,
}

/// Paths.
impl ClusterDirectory {
    /// Refers to `path`, which need not exist yet.
    pub fn new(path: impl AsRef<Path>) -> Result<Self> {
        crate::check_local_path("the cluster directory", path.as_ref())?;
        Ok(Self { root: std::path::absolute(path).context("the cluster directory's path is invalid")? })
    }

    /// Fails unless `path` holds a genesis.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let directory = Self::new(path)?;
        ensure!(
            directory.has_genesis()?,
            "{} is not a cluster directory: it has no genesis.json; \
             copy the cluster's genesis there, or create a cluster with `attestlog cluster up` or `attestlog init`",
            directory.root.display()
        );
        Ok(directory)
    }

    pub fn has_genesis(&self) -> Result<bool> {
        let path = self.get_genesis_path();
        path.try_exists().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Creates the directory if necessary, and excludes other commands that change it until the
    /// result is dropped. The lock is not reentrant.
    pub fn lock(&self) -> Result<File> {
        files::lock_directory(&self.root)
    }

    /// Returns an absolute path.
    pub fn get_path(&self) -> &Path {
        &self.root
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.root.join("genesis.json")
    }

    pub fn get_addresses_path(&self) -> PathBuf {
        self.root.join("addresses.toml")
    }

    pub fn get_token_file_path(&self) -> PathBuf {
        self.root.join("tokens.toml")
    }

    pub fn get_token_path(&self) -> PathBuf {
        self.root.join("client/token")
    }

    pub fn get_operator_key_path(&self) -> PathBuf {
        self.root.join("client/operator.key")
    }

    pub fn get_submitter_seed_path(&self) -> PathBuf {
        self.root.join("client/submitters.seed")
    }

    /// Holds the gateway's secrets and settings.
    pub fn get_gateway_directory(&self) -> PathBuf {
        self.root.join(GATEWAY_NAME)
    }

    pub fn get_gateway_key_path(&self) -> PathBuf {
        self.get_gateway_directory().join("gateway.key")
    }

    pub fn get_gateway_token_path(&self) -> PathBuf {
        self.get_gateway_directory().join("token")
    }

    pub fn get_gateway_config_path(&self) -> PathBuf {
        self.get_gateway_directory().join("gateway.toml")
    }

    /// Holds the node's key and settings, which must survive the loss of its data directory.
    pub fn get_node_directory(&self, name: &str) -> PathBuf {
        self.root.join("nodes").join(name)
    }

    pub fn get_node_key_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("node.key")
    }

    pub fn get_node_config_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("node.toml")
    }

    /// Returns `data_directory` from the node's settings, or `data/NAME`.
    pub fn get_data_directory(&self, name: &str) -> Result<PathBuf> {
        let path = self.parse_node_config(name)?.data_directory.map(|path| self.root.join(path));
        Ok(path.unwrap_or_else(|| get_default_data_directory(&self.root, name)))
    }
}

/// Contents.
impl ClusterDirectory {
    pub fn load_genesis(&self) -> Result<Arc<Genesis>> {
        genesis_files::load_genesis_file(&self.get_genesis_path())
    }

    pub fn read_genesis_accounts(&self, genesis: &Genesis) -> Result<GenesisAccounts> {
        genesis_files::read_genesis_accounts(&self.get_genesis_path(), genesis)
    }

    /// Returns `addresses.toml`, completed with the addresses that later epochs have given their new nodes.
    pub fn load_addresses(&self) -> Result<Addresses> {
        let mut addresses = self.load_address_file()?;
        for (name, node) in self.list_epoch_addresses()? {
            addresses.nodes.entry(name).or_insert(node);
        }
        Ok(addresses)
    }

    /// Appends an entry to `addresses.toml`, which keeps its comments. The caller holds the directory's lock.
    pub fn add_node_addresses(&self, name: &str, addresses: &NodeAddresses) -> Result<()> {
        if self.load_address_file()?.nodes.contains_key(name) {
            return Ok(());
        }
        let (path, entry) = (self.get_addresses_path(), toml::to_string(addresses)?);
        files::write_file(&path, &format!("{}\n[nodes.{name}]\n{entry}", files::read_text(&path)?))
    }

    /// Returns the names under `nodes/`.
    pub fn list_node_names(&self) -> Result<Vec<String>> {
        let path = self.get_node_directory("");
        let entries = if path.exists() { path.read_dir()?.collect::<Result<_, _>>()? } else { Vec::new() };
        Ok(entries
            .iter()
            .filter(|it| it.path().is_dir())
            .filter_map(|it| it.file_name().into_string().ok())
            .collect())
    }

    fn load_address_file(&self) -> Result<Addresses> {
        let path = self.get_addresses_path();
        let addresses: Addresses = files::read_toml(&path)?;
        addresses.validate().with_context(|| format!("{} is invalid", path.display()))?;
        Ok(addresses)
    }

    pub fn open_token_store(&self) -> Result<Arc<TokenStore>> {
        TokenStore::open(&self.get_token_file_path()).map(Arc::new)
    }

    /// Returns the token that command-line clients use.
    pub fn load_token(&self) -> Result<String> {
        files::read_secret(&self.get_token_path())
    }

    /// Returns the token that the gateway presents to nodes.
    pub fn load_gateway_token(&self) -> Result<String> {
        files::read_secret(&self.get_gateway_token_path())
    }

    pub fn load_operator_key(&self) -> Result<SigningKey> {
        files::read_key(&self.get_operator_key_path())
    }

    /// `Genesis::find_signer` gives the key's signer index, if the genesis holds it.
    pub fn load_submitter_key(&self, index: usize) -> Result<SigningKey> {
        Ok(derive_submitter_key(&files::read_seed(&self.get_submitter_seed_path())?, index))
    }

    pub fn load_gateway_key(&self) -> Result<SigningKey> {
        files::read_key(&self.get_gateway_key_path())
    }

    pub fn load_node_key(&self, name: &str) -> Result<SigningKey> {
        files::read_key(&self.get_node_key_path(name))
    }

    /// An absent file means default settings.
    pub fn load_node_config(&self, name: &str) -> Result<NodeConfig> {
        let path = self.get_node_config_path(name);
        let mut config = self.parse_node_config(name)?;
        config
            .validate_and_resolve(&self.root, name)
            .with_context(|| format!("{} is invalid", path.display()))?;
        Ok(config)
    }

    /// An absent file means default settings.
    pub fn load_gateway_config(&self) -> Result<GatewayConfig> {
        let path = self.get_gateway_config_path();
        let mut config = self.parse_gateway_config()?;
        config.validate_and_resolve(&self.root).with_context(|| format!("{} is invalid", path.display()))?;
        Ok(config)
    }

    /// Returns the settings as written, for commands that must locate a node whose settings are out of range.
    pub fn parse_node_config(&self, name: &str) -> Result<NodeConfig> {
        files::read_optional_toml(&self.get_node_config_path(name))
    }

    /// Like [`Self::parse_node_config`].
    pub fn parse_gateway_config(&self) -> Result<GatewayConfig> {
        files::read_optional_toml(&self.get_gateway_config_path())
    }

    /// Returns the `[listen]` settings of the node, completed from `addresses.toml`.
    pub fn load_listen_addresses(&self, name: &str) -> Result<ListenAddresses> {
        let NodeConfig { listen, http, .. } = self.parse_node_config(name)?;
        let addresses = self.load_addresses()?;
        let node = addresses.get(name)?;
        Ok(ListenAddresses {
            peer: listen.peer.unwrap_or(derive_listen_address(&node.peer)?),
            client: listen.client.unwrap_or(derive_listen_address(&node.client)?),
            http: listen.http.unwrap_or(derive_http_listen_address(&node.http, &http)?),
        })
    }

    /// Returns what the node of `membership` needs to join its peers.
    pub fn load_peer_config(&self, membership: &Membership) -> Result<PeerConfig> {
        let (name, addresses) = (&membership.own.name, self.load_roster_addresses(&membership.roster)?);
        Ok(PeerConfig {
            roster: membership.roster.clone(),
            node: membership.own.id,
            key: membership.key.clone(),
            listen_address: self.load_listen_addresses(name)?.peer.to_string(),
            peer_addresses: addresses.into_iter().map(|(node, addresses)| (node, addresses.peer)).collect(),
            dissemination: self.load_node_config(name)?.tuning.dissemination,
        })
    }

    /// Takes each node's entry in `addresses.toml`, or else the addresses that its epoch gives it.
    pub fn load_roster_addresses(&self, roster: &Roster) -> Result<BTreeMap<NodeIndex, NodeAddresses>> {
        let file = self.load_address_file()?;
        let find_addresses = |(node, member): (_, &Member)| {
            Ok((
                node,
                file.get(&member.name).or_else(|error| member.addresses.as_ref().ok_or(error))?.clone(),
            ))
        };
        roster.nodes.iter_members().map(find_addresses).collect()
    }

    pub fn load_gateway_listen_address(&self) -> Result<SocketAddr> {
        let GatewayConfig { listen, http, .. } = self.parse_gateway_config()?;
        Ok(listen.unwrap_or(derive_http_listen_address(&self.load_addresses()?.gateway, &http)?))
    }
}

impl ClientFiles for ClusterDirectory {
    fn load_client_files(&self) -> Result<(EpochChain, impl ClientAddresses, String)> {
        Ok((self.load_epoch_chain()?, self.load_addresses()?, self.load_token()?))
    }

    /// A read-only directory is no error: its clients fetch the proofs at each start.
    fn create_epoch_store(&self) -> EpochStore {
        let directory = self.clone();
        Arc::new(move |epochs| {
            if let Err(error) = directory.save_epoch_chain(epochs) {
                tracing::debug!("cannot store the epoch proofs: {error:#}");
            }
        })
    }
}
