//! Lays out a new cluster on this machine.

use std::fmt::Write;
use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use attestlog_config::{ClusterDirectory, NodeAddresses, get_worker_thread_count};
use attestlog_types::Role;
use attestlog_types::epoch::{EpochChain, EpochConfig};
use attestlog_types::genesis::MAX_NODES;
use clap::Args;

use super::ports::{choose_base_port, choose_further_ports};
use crate::epoch::NewNode;
use crate::setup::{
    ClusterPlan, GatewayPlan, GenesisArguments, NodePlan, PORTS_PER_NODE, create_node_addresses,
    get_role_name, initialize_node, is_node_initialized, write_cluster,
};

const HOST: &str = "127.0.0.1";
const DEFAULT_SEQUENCER_COUNT: u16 = 4;
const DEFAULT_VERIFIER_COUNT: u16 = 31;

#[derive(Args, Default, PartialEq)]
pub struct TopologyArguments {
    /// The number of sequencers [default: 4].
    #[arg(long, value_name = "COUNT")]
    pub sequencers: Option<u16>,
    /// The number of verifiers [default: the length of --stakes, or 31].
    #[arg(long, value_name = "COUNT")]
    pub verifiers: Option<u16>,
    /// The number of observers [default: 0].
    #[arg(long, value_name = "COUNT")]
    pub observers: Option<u16>,
    /// One stake for each verifier, separated by commas [default: 1 each].
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(1..))]
    pub stakes: Vec<u64>,
    /// The gateway's port. Each node takes three of the following ports [default: a free range].
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
}

impl TopologyArguments {
    fn list_stakes(&self) -> Result<Vec<u64>> {
        if self.stakes.is_empty() {
            return Ok(vec![1; self.verifiers.unwrap_or(DEFAULT_VERIFIER_COUNT).into()]);
        }
        let stake_count = self.stakes.len();
        let verifier_count = self.verifiers.map_or(stake_count, usize::from);
        ensure!(
            verifier_count == stake_count,
            "--stakes lists {stake_count} stakes, but --verifiers is {verifier_count}"
        );
        Ok(self.stakes.clone())
    }
}

/// Writes a new cluster to `directory`. Returns false, and changes nothing, if it holds one already.
pub fn create_local_cluster(
    directory: &ClusterDirectory,
    topology: &TopologyArguments,
    genesis: &GenesisArguments,
) -> Result<bool> {
    let _lock = directory.lock()?;
    if directory.has_genesis()? {
        return Ok(false);
    }
    write_cluster(directory, &build_plan(topology)?, genesis)?;
    Ok(true)
}

fn build_plan(topology: &TopologyArguments) -> Result<ClusterPlan> {
    let stakes_by_role = [
        (Role::Verifier, topology.list_stakes()?),
        (Role::Sequencer, vec![0; topology.sequencers.unwrap_or(DEFAULT_SEQUENCER_COUNT).into()]),
        (Role::Observer, vec![0; topology.observers.unwrap_or(0).into()]),
    ];
    let node_count: usize = stakes_by_role.iter().map(|(_, stakes)| stakes.len()).sum();
    ensure!(node_count <= MAX_NODES, "the cluster would have {node_count} nodes; the limit is {MAX_NODES}");
    let base_port = choose_base_port(topology.base_port, 1 + node_count * usize::from(PORTS_PER_NODE))?;
    let core_count = get_worker_thread_count(None);

    let mut nodes = Vec::new();
    for (role, stakes) in stakes_by_role {
        let worker_threads = choose_thread_count(role, node_count);
        for (index, stake) in stakes.into_iter().enumerate() {
            let name = format!("{}-{index}", get_role_name(role));
            let first_port = base_port + 1 + PORTS_PER_NODE * nodes.len() as u16;
            nodes.push(NodePlan { worker_threads, ..NodePlan::new(&name, role, stake, HOST, first_port) });
        }
    }
    // 50,000 fresh reads a second keep four threads nearly busy, and then queue. See `journal/fresh-reads.md`.
    let gateway_threads =
        choose_thread_count(Role::Sequencer, node_count).max(NonZeroUsize::new(core_count / 4));
    let gateway = GatewayPlan { worker_threads: gateway_threads, ..GatewayPlan::new(HOST, base_port) };
    Ok(ClusterPlan { shares_cores: node_count >= core_count, ..ClusterPlan::new(nodes, gateway) })
}

/// All verifiers work at once, so each gets an equal share of the cores. The active sequencer and the gateway
/// serve every client and get more.
fn choose_thread_count(role: Role, node_count: usize) -> Option<NonZeroUsize> {
    let core_count = get_worker_thread_count(None);
    let equal_share = core_count.div_ceil(node_count + 1);
    NonZeroUsize::new(if role == Role::Sequencer { equal_share.max(core_count / 8) } else { equal_share })
}

/// Returns names that no node has had, each with free ports.
pub fn plan_added_nodes(
    directory: &ClusterDirectory,
    epochs: &EpochChain,
    role: Role,
    count: u16,
) -> Result<Vec<(String, NodeAddresses)>> {
    let addresses = directory.load_addresses()?;
    let node_addresses = addresses.nodes.values().flat_map(NodeAddresses::list_addresses);
    let used_addresses = node_addresses.chain([&addresses.gateway]);
    let used_ports = used_addresses.filter_map(|address| address.rsplit_once(':')?.1.parse().ok()).collect();
    let base_port = choose_further_ports(&used_ports, usize::from(count) * usize::from(PORTS_PER_NODE))?;
    let names = (0..).map(|index| format!("{}-{index}", get_role_name(role)));
    let names = names
        .filter(|name| epochs.find_member_by_name(name).is_none() && !is_node_initialized(directory, name));
    let ports = (0..count).map(|index| base_port + index * PORTS_PER_NODE);
    Ok(names.zip(ports).map(|(name, port)| (name, create_node_addresses(HOST, port))).collect())
}

/// Returns the settings that let a new node read the archives of a member, preferably one of its `role`, since it cannot
/// pass its history gate without the pruned blocks. It also gets the retention of such a member of its role.
fn copy_history_settings(directory: &ClusterDirectory, config: &EpochConfig, role: Role) -> Result<String> {
    let members =
        config.nodes.iter().filter_map(|it| Some((it.role, directory.parse_node_config(&it.name).ok()?)));
    let readers = members.filter(|(_, settings)| !settings.list_archives().is_empty());
    let Some((member_role, settings)) = readers.min_by_key(|(member_role, _)| *member_role != role) else {
        return Ok(String::new());
    };
    let locations = Vec::from_iter(settings.list_archives().into_iter().map(|archive| archive.location));
    let mut text = format!("archives = {}\n", serde_json::to_string(&locations)?);
    if let Some(retention) = settings.retention.filter(|_| member_role == role) {
        writeln!(text, "retention = \"{}\"", humantime::format_duration(retention))?;
        writeln!(text, "min_archive_count = {}", locations.len())?;
    }
    Ok(text)
}

/// Writes the addresses, settings and first disks of the `nodes` that `config` adds.
pub fn create_added_nodes(
    directory: &ClusterDirectory,
    nodes: &[NewNode],
    config: &EpochConfig,
) -> Result<()> {
    let (_lock, genesis, node_count) = (directory.lock()?, directory.load_genesis()?, config.nodes.len());
    let shares_cores = node_count >= get_worker_thread_count(None);
    let plan = ClusterPlan { shares_cores, ..ClusterPlan::new(Vec::new(), GatewayPlan::new(HOST, 0)) };
    for NewNode { name, role, addresses, .. } in nodes {
        let node = NodePlan {
            worker_threads: choose_thread_count(*role, node_count),
            ..NodePlan::new(name, *role, 0, HOST, 0)
        };
        let history_settings = copy_history_settings(directory, config, *role)?;
        plan.write_node_settings(directory, &node, config.limits.block_interval_ms, &history_settings)?;
        initialize_node(directory, &genesis, name, false)?;
        // A copy of this file then finds the cluster after every genesis node has left.
        directory.add_node_addresses(name, addresses)?;
    }
    Ok(())
}
