//! Starts, watches and stops the processes of a cluster directory on this machine.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use attestlog_config::{ClusterDirectory, GATEWAY_NAME, HttpConfig};
use attestlog_types::Role;

use super::probe::{ProcessStatus, StatusProbe};
use super::process::{BackgroundProcess, Lifetime, POLL_INTERVAL, stop_processes};

/// The sockets of a killed process can close slightly after its pid file is unlocked.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// A node or the gateway.
pub struct Member {
    pub name: String,
    /// `None` for the gateway.
    pub role: Option<Role>,
    pub stake: u64,
    pub process: BackgroundProcess,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Condition {
    Listening,
    /// Ready, and also voting if the member is a verifier.
    Ready,
}

pub struct LocalCluster {
    pub directory: ClusterDirectory,
    /// The nodes of the latest known epoch by id, then the gateway.
    pub members: Vec<Member>,
    /// The other nodes with a directory: those that have left, and those of a change that is not complete.
    pub other_nodes: Vec<Member>,
    pub lifetime: Lifetime,
    /// Setting this makes a running [`Self::start_members`] return an error.
    pub is_interrupted: Arc<AtomicBool>,
}

/// A member that [`LocalCluster::start_members`] is responsible for.
struct StartingMember<'a> {
    member: &'a Member,
    url: String,
    /// `None` if the process was running already.
    child: Option<Child>,
}

impl LocalCluster {
    pub fn open(directory: ClusterDirectory) -> Result<Self> {
        let epochs = directory.load_epoch_chain()?;
        let create_member = |name: &str, role, stake| Member {
            name: name.into(),
            role: Some(role),
            stake,
            process: BackgroundProcess::new(&directory.get_node_directory(name)),
        };
        let nodes = epochs.get_latest().iter_members();
        let mut members: Vec<_> =
            nodes.map(|(_, node)| create_member(&node.name, node.role, node.stake)).collect();
        let other_names = directory
            .list_node_names()?
            .into_iter()
            .filter(|name| epochs.get_latest().find_node(name).is_none());
        let other_nodes = other_names.map(|name| create_member(&name, Role::Observer, 0)).collect();
        let process = BackgroundProcess::new(&directory.get_gateway_directory());
        members.push(Member { name: GATEWAY_NAME.to_owned(), role: None, stake: 0, process });
        Ok(Self {
            directory,
            members,
            other_nodes,
            lifetime: Lifetime::Detached,
            is_interrupted: Arc::default(),
        })
    }

    pub fn get_member(&self, name: &str) -> Result<&Member> {
        self.members.iter().chain(&self.other_nodes).find(|member| member.name == name).with_context(|| {
            format!(
                "{} has no node named {name:?}; `cluster status` lists them",
                self.directory.get_path().display()
            )
        })
    }

    pub fn list_members(&self) -> Vec<&Member> {
        self.members.iter().collect()
    }

    pub fn load_url(&self, member: &Member) -> Result<String> {
        let (http, address) = self.load_http_settings(member)?;
        Ok(http.format_url(&address.to_string()))
    }

    pub fn fetch_status(&self, member: &Member) -> Result<Option<ProcessStatus>> {
        StatusProbe::new(&self.directory.load_token()?).fetch_status(&self.load_url(member)?)
    }

    /// Starts those of `members` that are not running, and waits until all meet `condition`.
    pub fn start_members(&self, members: &[&Member], condition: Condition, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let probe = StatusProbe::new(&self.directory.load_token()?);
        let mut starting = Vec::new();
        for &member in members {
            starting.push(StartingMember {
                member,
                url: self.load_url(member)?,
                child: self.spawn_if_stopped(member)?,
            });
        }
        // Members are probed one at a time, so that hundreds of starting nodes are not flooded.
        for index in 0..starting.len() {
            while !starting[index].meets_condition(&probe, condition)? {
                starting.iter_mut().try_for_each(|entry| self.check_is_running(entry))?;
                ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted by a signal");
                ensure!(Instant::now() < deadline, starting[index].describe_timeout(condition, timeout));
                sleep(POLL_INTERVAL);
            }
        }
        starting
            .iter_mut()
            .filter(|entry| entry.child.is_some())
            .try_for_each(|entry| self.check_is_running(entry))
    }

    pub fn stop_members(&self, members: &[&Member], grace_period: Duration) -> Result<()> {
        stop_processes(&members.iter().map(|member| &member.process).collect::<Vec<_>>(), grace_period)
    }

    /// Fails if a process that this command started has exited. Any other process is restarted,
    /// because it may have been handling a SIGKILL when this command first saw it running.
    fn check_is_running(&self, entry: &mut StartingMember) -> Result<()> {
        match &mut entry.child {
            None => entry.child = self.spawn_if_stopped(entry.member)?,
            Some(child) => {
                if let Some(exit_status) = child.try_wait()? {
                    bail!("{} exited ({exit_status}). {}", entry.member.name, describe_log(entry.member));
                }
            }
        }
        Ok(())
    }

    fn spawn_if_stopped(&self, member: &Member) -> Result<Option<Child>> {
        if member.process.read_pid()?.is_some() {
            return Ok(None);
        }
        let _lock = self.directory.lock()?;
        if member.process.read_pid()?.is_some() {
            return Ok(None);
        }
        wait_for_free_port(self.load_http_settings(member)?.1)
            .with_context(|| format!("cannot start {}", member.name))?;
        let mut command = Command::new(std::env::current_exe()?);
        match member.role {
            Some(_) => command.args(["node", "--name", &member.name]),
            None => command.arg("gateway"),
        };
        command.arg("--dir").arg(self.directory.get_path());
        member.process.spawn(command, self.lifetime).map(Some)
    }

    /// Returns the settings of the member's HTTP server and its address on this machine.
    fn load_http_settings(&self, member: &Member) -> Result<(HttpConfig, SocketAddr)> {
        let directory = &self.directory;
        let (http, mut address) = match member.role {
            Some(_) => (
                directory.parse_node_config(&member.name)?.http,
                directory.load_listen_addresses(&member.name)?.http,
            ),
            None => (directory.parse_gateway_config()?.http, directory.load_gateway_listen_address()?),
        };
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        Ok((http, address))
    }
}

impl StartingMember<'_> {
    fn meets_condition(&self, probe: &StatusProbe, condition: Condition) -> Result<bool> {
        let must_vote = self.member.role == Some(Role::Verifier);
        Ok(match condition {
            Condition::Listening => probe.is_listening(&self.url),
            Condition::Ready => probe
                .fetch_status(&self.url)?
                .is_some_and(|status| status.ready && (status.voting || !must_vote)),
        })
    }

    fn describe_timeout(&self, condition: Condition, timeout: Duration) -> String {
        let state = match (condition, self.member.role) {
            (Condition::Listening, _) => "listening",
            (Condition::Ready, Some(Role::Verifier)) => "ready and voting",
            (Condition::Ready, _) => "ready",
        };
        let (name, timeout) = (&self.member.name, humantime::format_duration(timeout));
        format!(
            "{name} is running but not {state} at {} after {timeout}. {}",
            self.url,
            describe_log(self.member)
        )
    }
}

fn describe_log(member: &Member) -> String {
    let tail = member.process.read_log_tail().unwrap_or_else(|error| format!("(unreadable: {error})"));
    format!("The end of {}:\n{tail}", member.process.log_path.display())
}

/// Without this check, another program's replies on `address` could be taken for the member's.
fn wait_for_free_port(address: SocketAddr) -> Result<()> {
    let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
    loop {
        match TcpListener::bind(address) {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL),
            result => return result.map(drop).with_context(|| format!("cannot listen on {address}")),
        }
    }
}
