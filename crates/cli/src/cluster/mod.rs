//! `attestlog cluster`: every node and the gateway as background processes on this machine.

mod local;
mod membership;
mod ports;
mod probe;
mod process;
mod scope_upgrade;
mod status;
mod topology;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use attestlog_config::{ClusterDirectory, GATEWAY_NAME};
use clap::{Args, Subcommand};

use crate::output::print_line;
use crate::setup::{GenesisArguments, GenesisSummary};
pub use local::{Condition, LocalCluster};
pub use process::{Lifetime, POLL_INTERVAL};
pub use topology::{TopologyArguments, create_local_cluster};

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create the cluster if it is new, start whatever is not running, and wait until all is ready.
    Up(UpArguments),
    /// Show the URL and pid of each process.
    Status {
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
        /// Print one JSON object, which includes the API token.
        #[arg(long)]
        json: bool,
    },
    /// Start one process and wait until it listens. The gateway also gets 6 s to become ready.
    Start {
        /// A node's name, or "gateway".
        name: String,
        #[command(flatten)]
        options: StartOptions,
    },
    /// Stop one process.
    Stop {
        /// A node's name, or "gateway".
        name: String,
        #[command(flatten)]
        options: StopOptions,
    },
    /// Stop every process. The data stays.
    Down(StopOptions),
    #[command(flatten)]
    Membership(membership::MembershipCommand),
}

#[derive(Args)]
pub struct UpArguments {
    #[command(flatten)]
    options: StartOptions,
    #[command(flatten)]
    topology: TopologyArguments,
    #[command(flatten)]
    genesis: GenesisArguments,
    /// Print the JSON object of `cluster status`.
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct StartOptions {
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// How long to wait before failing. Started processes keep running.
    #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = attestlog_config::parse_timeout)]
    timeout: Duration,
}

#[derive(Args)]
pub struct StopOptions {
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// How long to wait between SIGTERM and SIGKILL.
    #[arg(long, default_value = "10s", value_name = "DURATION", value_parser = attestlog_config::parse_delay)]
    grace_period: Duration,
}

pub fn run_cluster_command(command: ClusterCommand) -> Result<()> {
    let open_cluster = |path| LocalCluster::open(ClusterDirectory::open(path)?);
    match command {
        ClusterCommand::Up(arguments) => run_up(&arguments),
        ClusterCommand::Status { dir, json } => status::print_status(&open_cluster(dir)?, json),
        ClusterCommand::Start { name, options } => {
            let cluster = open_cluster(options.dir)?;
            run_start(&cluster, &name, options.timeout)
        }
        ClusterCommand::Stop { name, options } => {
            let cluster = open_cluster(options.dir)?;
            cluster.stop_members(&[cluster.get_member(&name)?], options.grace_period)
        }
        ClusterCommand::Down(options) => {
            let cluster = open_cluster(options.dir)?;
            let processes: Vec<_> = cluster.members.iter().chain(&cluster.other_nodes).collect();
            cluster.stop_members(&processes, options.grace_period)
        }
        ClusterCommand::Membership(command) => membership::run_membership_command(&command),
    }
}

/// A node may need its peers or a long download to become ready, so only the gateway is waited for. That too
/// needs a live log, which is no condition for starting it.
fn run_start(cluster: &LocalCluster, name: &str, timeout: Duration) -> Result<()> {
    const GATEWAY_READY_TIMEOUT: Duration = Duration::from_secs(6);
    let member = cluster.get_member(name)?;
    cluster.start_members(&[member], Condition::Listening, timeout)?;
    if member.role.is_none()
        && let Err(error) =
            cluster.start_members(&[member], Condition::Ready, GATEWAY_READY_TIMEOUT.min(timeout))
    {
        anyhow::ensure!(member.process.read_pid()?.is_some(), error);
        tracing::warn!("the gateway is running, and answers reads once the nodes finalize a new block");
    }
    Ok(())
}

fn run_up(arguments: &UpArguments) -> Result<()> {
    let UpArguments { options, topology, genesis, json } = arguments;
    let directory = ClusterDirectory::new(&options.dir)?;
    let path = directory.get_path().display().to_string();
    let is_new = create_local_cluster(&directory, topology, genesis)?;
    if is_new {
        GenesisSummary::load(&directory)?.print_lines(*json)?;
    } else if *topology != TopologyArguments::default() || *genesis != GenesisArguments::default() {
        tracing::warn!("{path} already holds a cluster, which keeps its settings");
    }
    let cluster = LocalCluster::open(directory)?;
    if let Err(error) = cluster.start_members(&cluster.list_members(), Condition::Ready, options.timeout) {
        anyhow::bail!(
            "{error:#}\n`attestlog cluster down --dir {path}` stops the processes that are running"
        );
    }
    // Payments work without it, for example if the administrator's key is kept elsewhere.
    if let Err(error) = scope_upgrade::upgrade_scopes(&cluster.directory) {
        tracing::warn!("the token in client/token keeps the scopes of release 0.1.0: {error:#}");
    }
    if *json {
        return status::print_status(&cluster, true);
    }
    let gateway_url = cluster.load_url(cluster.get_member(GATEWAY_NAME)?)?;
    print_line(format!("{} nodes and the gateway are ready at {gateway_url}", cluster.members.len() - 1))?;
    print_line(format!("The API token is in {}", cluster.directory.get_token_path().display()))
}
