//! Writes a new cluster directory from a description of its processes.

use std::fmt::Write;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use attestlog_config::{
    Addresses, ClusterDirectory, GATEWAY_NAME, NodeAddresses, SUBMITTER_COUNT, Scope, TokenFile, TokenRecord,
    derive_submitter_key, files,
};
use attestlog_types::{Genesis, GenesisNode, Permissions, PublicKey, Role, Signer};

use super::first_disk::{initialize_node, remove_unused_first_disk};
use super::genesis::GenesisArguments;
use super::secrets::SecretSource;

/// The peer, client and HTTP ports, in this order.
pub const PORTS_PER_NODE: u16 = 3;
pub const OPERATOR_NAME: &str = "operator";
pub const CLIENT_TOKEN_NAME: &str = "client";
/// A faulty node can reuse a token that it receives, so these exclude `submit`.
const NODE_TOKEN_SCOPES: &[Scope] = &[Scope::Read, Scope::Relay];
/// Every node spends about a millisecond of CPU on a block of any size. On shared cores, overlapping blocks
/// only wait for each other, so fewer and larger ones are faster. Waiting for each lock spaces them enough.
/// See `journal/local-cluster.md`.
const SHARED_CORE_TUNING: &str = "\
tuning.max_unlocked_blocks = 1
tuning.backlog_operations = 16384
tuning.min_block_spacing = \"4ms\"
";

pub struct ClusterPlan {
    pub nodes: Vec<NodePlan>,
    pub gateway: GatewayPlan,
    pub operator_public_key: Option<PublicKey>,
    pub submitter_count: usize,
    pub secrets: SecretSource,
    pub genesis_time: SystemTime,
    pub is_replacement: bool,
    pub allow_plain_http: bool,
    /// Gives `client/token` the `submit` scope. Commands present that token to nodes, so this suits only a
    /// cluster whose nodes are all trusted with the keys.
    pub has_trusted_nodes: bool,
    /// The nodes run on one machine, with at most one core for each.
    pub shares_cores: bool,
}

pub struct NodePlan {
    pub name: String,
    pub role: Role,
    pub stake: u64,
    pub addresses: NodeAddresses,
    /// Set when the node's operator holds the private key elsewhere.
    pub public_key: Option<PublicKey>,
    pub worker_threads: Option<NonZeroUsize>,
}

pub struct GatewayPlan {
    pub address: String,
    pub public_key: Option<PublicKey>,
    pub worker_threads: Option<NonZeroUsize>,
}

pub fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Verifier => "verifier",
        Role::Sequencer => "sequencer",
        Role::Observer => "observer",
    }
}

pub fn parse_role(text: &str) -> Result<Role> {
    let mut roles = [Role::Verifier, Role::Sequencer, Role::Observer].into_iter();
    let role = roles.find(|&role| text.eq_ignore_ascii_case(get_role_name(role)));
    role.with_context(|| format!("the role {text:?} is not verifier, sequencer or observer"))
}

pub fn create_node_addresses(host: &str, first_port: u16) -> NodeAddresses {
    let [peer, client, http] = [0, 1, 2].map(|offset| format!("{host}:{}", first_port + offset));
    NodeAddresses { peer, client, http }
}

impl NodePlan {
    pub fn new(name: &str, role: Role, stake: u64, host: &str, first_port: u16) -> Self {
        let addresses = create_node_addresses(host, first_port);
        Self { name: name.to_owned(), role, stake, addresses, public_key: None, worker_threads: None }
    }
}

impl GatewayPlan {
    pub fn new(host: &str, port: u16) -> Self {
        Self { address: format!("{host}:{port}"), public_key: None, worker_threads: None }
    }
}

/// Writes every file of a new cluster. The caller holds the directory's lock. `genesis.json`
/// comes last, so a directory that has one is complete.
pub fn write_cluster(
    directory: &ClusterDirectory,
    plan: &ClusterPlan,
    arguments: &GenesisArguments,
) -> Result<Genesis> {
    let nodes = plan.nodes.iter().map(|node| (node.name.clone(), node.addresses.clone())).collect();
    let addresses = Addresses { gateway: plan.gateway.address.clone(), nodes };
    addresses.validate()?;
    let (nodes, signers) = (plan.create_node_keys(directory)?, plan.create_signer_keys(directory)?);
    let genesis =
        arguments.build_genesis(&directory.get_genesis_path(), plan.genesis_time, nodes, signers)?;

    files::write_toml(&directory.get_addresses_path(), &addresses)?;
    plan.write_tokens(directory)?;
    plan.write_settings(&directory.get_gateway_config_path(), plan.gateway.worker_threads, "")?;
    for node in plan.nodes.iter().filter(|node| node.public_key.is_none()) {
        plan.write_node_settings(directory, node, genesis.get_document().block_interval_ms, "")?;
        remove_unused_first_disk(directory, &node.name)?;
        initialize_node(directory, &genesis, &node.name, plan.is_replacement)?;
    }
    files::write_file(&directory.get_genesis_path(), &genesis.to_json())?;
    Ok(genesis)
}

impl ClusterPlan {
    pub fn new(nodes: Vec<NodePlan>, gateway: GatewayPlan) -> Self {
        Self {
            nodes,
            gateway,
            operator_public_key: None,
            submitter_count: SUBMITTER_COUNT,
            secrets: SecretSource::Random,
            genesis_time: SystemTime::now(),
            is_replacement: false,
            allow_plain_http: false,
            has_trusted_nodes: true,
            shares_cores: false,
        }
    }

    fn create_node_keys(&self, directory: &ClusterDirectory) -> Result<Vec<GenesisNode>> {
        let mut nodes = Vec::new();
        for NodePlan { name, role, stake, public_key, .. } in &self.nodes {
            let public_key = self.resolve_key(*public_key, &directory.get_node_key_path(name), name)?;
            nodes.push(GenesisNode { name: name.clone(), role: *role, stake: *stake, public_key });
        }
        nodes.sort_by_key(|node| node.role);
        Ok(nodes)
    }

    /// Returns the operator, the gateway and the submitters, in this order.
    fn create_signer_keys(&self, directory: &ClusterDirectory) -> Result<Vec<Signer>> {
        let operator_key =
            self.resolve_key(self.operator_public_key, &directory.get_operator_key_path(), OPERATOR_NAME)?;
        let gateway_key =
            self.resolve_key(self.gateway.public_key, &directory.get_gateway_key_path(), GATEWAY_NAME)?;
        let create_signer = |public_key, permissions| Signer { public_key, permissions, revoked: false };
        let payment_permissions = Permissions::TRANSFER | Permissions::DEBIT_ISSUER;
        // Each token's mask narrows the gateway's permissions to its scopes.
        let gateway_permissions = payment_permissions | Permissions::FREEZE | Permissions::LIMITS;
        let mut signers = vec![
            create_signer(operator_key, Permissions::ALL),
            create_signer(gateway_key, gateway_permissions),
        ];
        if self.submitter_count > 0 {
            let seed =
                self.secrets.load_or_create_seed(&directory.get_submitter_seed_path(), "submitters")?;
            let keys =
                (0..self.submitter_count).map(|index| derive_submitter_key(&seed, index).get_public_key());
            signers.extend(keys.map(|key| create_signer(key, payment_permissions)));
        }
        Ok(signers)
    }

    fn resolve_key(
        &self,
        public_key: Option<PublicKey>,
        key_path: &Path,
        owner_name: &str,
    ) -> Result<PublicKey> {
        public_key.map_or_else(|| self.secrets.load_or_create_key(key_path, owner_name), Ok)
    }

    fn write_tokens(&self, directory: &ClusterDirectory) -> Result<()> {
        let mut file = TokenFile::default();
        let client_scopes = if self.has_trusted_nodes { &Scope::ALL } else { NODE_TOKEN_SCOPES };
        for (name, path, scopes) in [
            (CLIENT_TOKEN_NAME, directory.get_token_path(), client_scopes),
            (GATEWAY_NAME, directory.get_gateway_token_path(), NODE_TOKEN_SCOPES),
        ] {
            let token = self.secrets.load_or_create_token(&path, name)?;
            file.tokens.insert(name.to_owned(), TokenRecord::new(&token, scopes.iter().copied()));
        }
        files::write_toml(&directory.get_token_file_path(), &file)
    }

    pub fn write_node_settings(
        &self,
        directory: &ClusterDirectory,
        node: &NodePlan,
        block_interval_ms: Option<u32>,
        history_settings: &str,
    ) -> Result<()> {
        let is_tuned = self.shares_cores && node.role == Role::Sequencer && block_interval_ms.is_none();
        let tuning = if is_tuned { SHARED_CORE_TUNING } else { "" };
        self.write_settings(
            &directory.get_node_config_path(&node.name),
            node.worker_threads,
            &[history_settings, tuning].concat(),
        )
    }

    /// Keeps a file that the operator prepared, and omits defaults so that upgrades can change them.
    fn write_settings(&self, path: &Path, worker_threads: Option<NonZeroUsize>, tuning: &str) -> Result<()> {
        if path.try_exists()? {
            return Ok(());
        }
        let mut text = "# docs/configuration.md lists every setting.\n".to_owned();
        if let Some(count) = worker_threads {
            writeln!(text, "worker_threads = {count}")?;
        }
        text.push_str(tuning);
        if self.allow_plain_http {
            writeln!(text, "\n[http]\nallow_plain_http = true")?;
        }
        files::write_file(path, &text)
    }
}
