//! `attestlog init`, `keygen` and `init-node`, and the creation of a cluster directory.

mod first_disk;
mod genesis;
mod hosts;
mod plan;
mod secrets;
mod summary;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use attestlog_config::{ClusterDirectory, GATEWAY_NAME, SUBMITTER_COUNT, WORKER_THREADS, check_range};
use attestlog_node::fetch_node_epochs;
use attestlog_types::PublicKey;
use attestlog_types::epoch::{EpochChain, NODE_NAME_RULE, is_valid_node_name};
use clap::Args;
use serde_json::json;

use crate::output::{print_json, print_line};
pub use first_disk::{check_node_is_initialized, initialize_node, is_node_initialized};
pub use genesis::GenesisArguments;
pub use plan::{
    CLIENT_TOKEN_NAME, ClusterPlan, GatewayPlan, NodePlan, PORTS_PER_NODE, create_node_addresses,
    get_role_name, parse_role, write_cluster,
};
use secrets::SecretSource;
pub use summary::{GenesisSummary, list_member_warnings};

#[derive(Args)]
#[command(group = clap::ArgGroup::new("initial_state").required(true).args(["accounts", "accounts_file"]))]
pub struct InitArguments {
    /// The cluster directory to create.
    #[arg(long)]
    dir: PathBuf,
    /// A CSV file with the columns name and host, and optionally role, port, stake and public_key.
    #[arg(long, alias = "hosts-file", value_name = "FILE")]
    hosts: PathBuf,
    /// The first port on each host, for rows without a port.
    #[arg(long, default_value_t = 7400, value_name = "PORT")]
    base_port: u16,
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The public key of the signer with all permissions [default: create client/operator.key].
    #[arg(long, value_name = "HEX")]
    operator_public_key: Option<PublicKey>,
    /// How many signer keys to derive for `bench`. They can move any funds, so a production cluster
    /// must have none [default: 0, or 512 with --seed-file].
    #[arg(long, value_name = "COUNT")]
    submitters: Option<u16>,
    /// Derive every key and token from this secret file, so that each host of a test cluster can
    /// run the same command. Whoever has the file controls the cluster.
    #[arg(long, requires = "genesis_time", value_name = "FILE")]
    seed_file: Option<PathBuf>,
    /// The time of block 0, in Unix seconds or as 2030-01-31T12:00:00Z [default: now].
    #[arg(long, value_parser = parse_genesis_time, value_name = "TIME")]
    genesis_time: Option<SystemTime>,
    /// Rebuild the directory of a cluster that has already run. Its nodes start with empty disks.
    #[arg(long, requires = "seed_file")]
    replacement: bool,
    /// Serve HTTP without TLS on every interface, which exposes tokens to the network.
    #[arg(long)]
    allow_plain_http: bool,
    /// The worker thread count of each process [default: its machine's core count].
    #[arg(long, value_name = "COUNT")]
    worker_threads: Option<NonZeroUsize>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct KeygenArguments {
    /// The cluster directory, which need not exist yet.
    #[arg(long)]
    dir: PathBuf,
    /// A node's name, or "gateway" or "operator". An existing key is kept.
    #[arg(long)]
    name: String,
    /// Create the key that replaces a member's current one, for `epoch propose --rekey`.
    #[arg(long)]
    next: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct InitNodeArguments {
    /// The cluster directory, with the shared genesis and the node's key.
    #[arg(long)]
    dir: PathBuf,
    /// The node's name in the genesis, or in a proposal that `epoch approve` has signed here.
    #[arg(long)]
    name: String,
    /// The node has run before, on another machine. It starts with an empty disk.
    #[arg(long)]
    replacement: bool,
}

pub fn run_init(arguments: &InitArguments) -> Result<()> {
    check_range("--worker-threads", arguments.worker_threads.map(NonZeroUsize::get), WORKER_THREADS)?;
    check_range("--base-port", Some(arguments.base_port), 1..=u16::MAX)?;
    let (mut nodes, mut gateway) =
        hosts::read_hosts_file(&arguments.hosts, arguments.base_port, &arguments.genesis.columns)?;
    nodes.iter_mut().for_each(|node| node.worker_threads = arguments.worker_threads);
    gateway.worker_threads = arguments.worker_threads;
    // Only a test cluster gets extra keys that move funds by default.
    let is_test_cluster = arguments.seed_file.is_some() && arguments.operator_public_key.is_none();
    let default_submitter_count = if is_test_cluster { SUBMITTER_COUNT } else { 0 };
    let plan = ClusterPlan {
        operator_public_key: arguments.operator_public_key,
        submitter_count: arguments.submitters.map_or(default_submitter_count, usize::from),
        secrets: arguments
            .seed_file
            .as_deref()
            .map_or(Ok(SecretSource::Random), SecretSource::read_seed_file)?,
        genesis_time: arguments.genesis_time.unwrap_or_else(SystemTime::now),
        is_replacement: arguments.replacement,
        allow_plain_http: arguments.allow_plain_http,
        has_trusted_nodes: arguments.seed_file.is_some(),
        ..ClusterPlan::new(nodes, gateway)
    };
    let directory = ClusterDirectory::new(&arguments.dir)?;
    let _lock = directory.lock()?;
    ensure!(
        !directory.has_genesis()?,
        "{} exists; a genesis is never replaced",
        directory.get_genesis_path().display()
    );
    let genesis = write_cluster(&directory, &plan, &arguments.genesis)?;
    let (cluster_id, node_count, account_count) =
        (genesis.get_cluster_id(), genesis.nodes.len(), genesis.account_count);
    let summary = GenesisSummary::load(&directory)?;
    if arguments.json {
        let mut report = serde_json::to_value(&summary)?;
        report["cluster_id"] = json!(cluster_id);
        report["node_count"] = json!(node_count);
        report["account_count"] = json!(account_count);
        return print_json(&report);
    }
    let path = directory.get_path().display();
    print_line(format!(
        "Wrote cluster {cluster_id} with {node_count} nodes and {account_count} accounts to {path}"
    ))?;
    summary.print_lines(false)
}

pub fn run_keygen(arguments: &KeygenArguments) -> Result<()> {
    let (directory, name) = (ClusterDirectory::new(&arguments.dir)?, arguments.name.as_str());
    let public_key = match name {
        _ if arguments.next => create_next_key(&directory, &directory.load_epoch_chain()?, name)?,
        GATEWAY_NAME => SecretSource::Random.load_or_create_key(&directory.get_gateway_key_path(), name)?,
        plan::OPERATOR_NAME => {
            SecretSource::Random.load_or_create_key(&directory.get_operator_key_path(), name)?
        }
        _ => create_node_key(&directory, name)?,
    };
    if arguments.json {
        print_json(&json!({"name": name, "public_key": public_key}))
    } else {
        print_line(public_key)
    }
}

/// Keeps an existing key.
pub fn create_node_key(directory: &ClusterDirectory, name: &str) -> Result<PublicKey> {
    ensure!(is_valid_node_name(name), "--name {name:?} {NODE_NAME_RULE}");
    SecretSource::Random.load_or_create_key(&directory.get_node_key_path(name), name)
}

/// Keeps an existing next key, unless the latest of `epochs` uses it already.
pub fn create_next_key(directory: &ClusterDirectory, epochs: &EpochChain, name: &str) -> Result<PublicKey> {
    let member = epochs.get_latest().get_config().find_member_by_name(name);
    directory
        .promote_next_key(member.with_context(|| format!("the cluster has no member named {name:?}"))?)?;
    SecretSource::Random.load_or_create_key(&directory.get_next_node_key_path(name), name)
}

pub fn run_init_node(arguments: &InitNodeArguments) -> Result<()> {
    let (directory, name) = (ClusterDirectory::open(&arguments.dir)?, &arguments.name);
    let _lock = directory.lock()?;
    // A first disk is only for a key that has never voted, and a later epoch's key may have.
    let (epochs, advice) = match arguments.replacement {
        true => (
            fetch_node_epochs(&directory, name)?,
            "a running node in addresses.toml or a copy of epochs.bin must supply that epoch",
        ),
        false => (directory.load_epoch_chain()?, "pass --replacement"),
    };
    let check_key = || {
        let (expected_key, public_key) = (
            directory.find_member(&epochs, name)?.public_key,
            directory.load_node_key(name)?.get_public_key(),
        );
        ensure!(
            directory.find_node_key(name, &expected_key)?.is_some(),
            "{name} has the public key {public_key}, but the cluster lists {expected_key}"
        );
        Ok(())
    };
    let (genesis, epoch) = (epochs.get_genesis(), epochs.get_latest().epoch);
    check_key().map_err(|error| {
        anyhow!("{error:#}. If {name} has run with this key after epoch {epoch}, {advice}")
    })?;
    initialize_node(&directory, genesis, name, arguments.replacement)?;
    print_line(format!("Initialized {name} in cluster {}", genesis.get_cluster_id()))
}

fn parse_genesis_time(text: &str) -> Result<SystemTime> {
    let time = match text.parse() {
        Ok(seconds) => {
            UNIX_EPOCH.checked_add(Duration::from_secs(seconds)).context("the time is out of range")?
        }
        Err(_) => humantime::parse_rfc3339_weak(text)?,
    };
    // No block can be certified before the genesis time.
    ensure!(time <= SystemTime::now() + Duration::from_secs(60), "the time is in the future");
    Ok(time)
}
