//! Collects a report of each node: from the node if it runs, and otherwise from its data directory on this machine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use attestlog_config::{ClusterDirectory, NodeAddresses, files};
use attestlog_network::{ConnectError, connect_socket, fetch_recovery_report};
use attestlog_recovery::NodeReport;
use attestlog_storage::{StorageError, open_archive};
use attestlog_types::epoch::{EpochChain, EpochConfig, Member};
use attestlog_types::{Genesis, PublicKey, Role, SigningKey};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Exclusions;
use super::local_archives::LocalArchives;

/// A node answers only once it has loaded its state.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Reports {
    /// Each node that an epoch or `addresses.toml` gives an address.
    pub addresses: BTreeMap<String, NodeAddresses>,
    /// Every known name, also without an address.
    pub names: BTreeSet<String>,
    pub running_names: BTreeSet<String>,
    /// It lacks the nodes that neither run nor have a log here.
    pub results: BTreeMap<String, Result<NodeReport>>,
    /// The members of every known epoch.
    members: Vec<Member>,
}

impl Reports {
    /// The data directory of `own_name` counts even if it is empty. An excluded node gets less time.
    pub(super) fn collect(
        directory: &ClusterDirectory,
        known: &EpochChain,
        exclusions: &Exclusions,
        own_name: Option<&str>,
    ) -> Result<Self> {
        let (mut reports, local_names) = (Self::default(), directory.list_node_names()?);
        reports.addresses.extend(directory.load_addresses()?.nodes);
        reports.names.extend(reports.addresses.keys().cloned().chain(local_names.iter().cloned()));
        reports.add_members(known.get_committees().iter().map(|committee| &**committee.get_config()));
        let keys =
            Arc::new(Vec::from_iter(local_names.iter().flat_map(|name| list_node_keys(directory, name))));
        ensure!(
            !keys.is_empty(),
            "{} holds no node's key, which the other nodes require",
            directory.get_path().display()
        );
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut asked_names, genesis) = (BTreeSet::new(), known.get_genesis());
        let mut archives = LocalArchives::new(directory, known);
        // A report can prove an epoch with further members.
        while let new_names = Vec::from_iter(reports.names.difference(&asked_names).cloned())
            && !new_names.is_empty()
        {
            let mut fetches = JoinSet::new();
            for name in &new_names {
                let Some(addresses) = reports.addresses.get(name).cloned() else { continue };
                let is_verifier =
                    reports.members.iter().any(|it| it.name == *name && it.role == Role::Verifier);
                // A verifier stores its nonce, and a node lists its archives, just after its start.
                let needs_archives = !exclusions.without_archives;
                let is_complete = move |report: &NodeReport| {
                    (!is_verifier || report.disk_nonce.is_some())
                        && !(needs_archives && report.has_unlisted_archive)
                };
                let reply_timeout =
                    if exclusions.without.contains(name) { CONNECT_TIMEOUT } else { REPLY_TIMEOUT };
                let fetch =
                    fetch_report(addresses, genesis.clone(), keys.clone(), is_complete, reply_timeout);
                let name = name.clone();
                fetches.spawn_on(async move { Some((name, fetch.await?)) }, runtime.handle());
            }
            let mut replies = BTreeMap::from_iter(runtime.block_on(fetches.join_all()).into_iter().flatten());
            for name in new_names {
                let reply = replies.remove(&name);
                let is_running = reply.is_some();
                reports.running_names.extend(is_running.then(|| name.clone()));
                let result = match reply {
                    Some(reply) => reply.and_then(|(key, report)| {
                        reports.check_sender(&name, &key, &report).map(|()| Some(report))
                    }),
                    None => read_local_report(directory, genesis, &name, own_name == Some(&name)),
                };
                let add_archives = |mut report: NodeReport| {
                    report.archive_height = match exclusions.without_archives {
                        true => 0,
                        false => archives.find_last_height(&name, is_running.then_some(&report))?,
                    };
                    Ok(report)
                };
                let result = result.and_then(|it| it.map(add_archives).transpose());
                if let Ok(Some(report)) = &result {
                    let mut chain = EpochChain::new(genesis.clone());
                    // The survey reports invalid links.
                    let _ = chain.append_links(report.links.iter().cloned());
                    reports.add_members(
                        chain.get_committees().iter().map(|committee| &**committee.get_config()),
                    );
                }
                reports.results.extend(result.transpose().map(|result| (name.clone(), result)));
                asked_names.insert(name);
            }
        }
        Ok(reports)
    }

    fn add_members<'a>(&mut self, configs: impl DoubleEndedIterator<Item = &'a EpochConfig>) {
        for member in configs.rev().flat_map(|config| &config.nodes) {
            if self.members.iter().all(|known| known.public_key != member.public_key) {
                self.members.push(member.clone());
                self.names.insert(member.name.clone());
                if let Some(addresses) = &member.addresses {
                    self.addresses.entry(member.name.clone()).or_insert_with(|| addresses.clone());
                }
            }
        }
    }

    /// Another process at the address of `name` could hide that node's blocks. A key that no known epoch has may be that
    /// of a later one, which the report must then prove.
    fn check_sender(&self, name: &str, key: &PublicKey, report: &NodeReport) -> Result<()> {
        let later_members = report.iter_epoch_proofs().flat_map(|proof| &proof.next_config.nodes);
        let mut members =
            self.members.iter().chain(later_members).filter(|member| member.name == name).peekable();
        ensure!(
            members.peek().is_none() || members.any(|it| it.public_key == *key),
            "a process with the key {key} answers at its address"
        );
        Ok(())
    }
}

/// A restore can drop the epoch of a node's key, or precede it.
fn list_node_keys(directory: &ClusterDirectory, name: &str) -> Vec<SigningKey> {
    let paths = [directory.get_node_key_path(name), directory.get_next_node_key_path(name)];
    paths
        .iter()
        .filter_map(|path| files::read_key(path).ok())
        .chain(directory.list_retired_keys(name))
        .collect()
}

/// Returns `None` if the node does not run.
async fn fetch_report(
    addresses: NodeAddresses,
    genesis: Arc<Genesis>,
    keys: Arc<Vec<SigningKey>>,
    is_complete: impl Fn(&NodeReport) -> bool,
    reply_timeout: Duration,
) -> Option<Result<(PublicKey, NodeReport)>> {
    let mut last_result = Err(anyhow!("it does not answer within {} s", reply_timeout.as_secs()));
    let poll_report = async {
        // While a node loads its state, only its client port is open.
        let is_open = async |address| connect_socket(address, CONNECT_TIMEOUT / 2).await.is_ok();
        while tokio::join!(is_open(&addresses.peer), is_open(&addresses.client)) != (false, false) {
            let mut result = fetch_recovery_report(&addresses.peer, genesis.get_cluster_id(), &keys[0]).await;
            for key in &keys[1..] {
                if matches!(result, Err(ConnectError::Rejected(_))) {
                    result = fetch_recovery_report(&addresses.peer, genesis.get_cluster_id(), key).await;
                }
            }
            let is_rejected = matches!(result, Err(ConnectError::Rejected(_)));
            last_result = result.map_err(anyhow::Error::from).and_then(|(key, bytes)| {
                Ok((
                    key,
                    borsh::from_slice::<Result<NodeReport, String>>(&bytes)?.map_err(anyhow::Error::msg)?,
                ))
            });
            if is_rejected || last_result.as_ref().is_ok_and(|(_, it)| is_complete(it)) {
                return true;
            }
            sleep(RETRY_DELAY).await;
        }
        false
    };
    timeout(reply_timeout, poll_report).await.unwrap_or(true).then_some(last_result)
}

/// The node's real disk may be elsewhere if its key is not here, or if this one has never held a certificate.
fn read_local_report(
    directory: &ClusterDirectory,
    genesis: &Arc<Genesis>,
    name: &str,
    is_own: bool,
) -> Result<Option<NodeReport>> {
    if !directory.get_node_key_path(name).exists() {
        return Ok(None);
    }
    if is_own {
        return Ok(Some(NodeReport::read(&super::local_nodes::open_node_store(directory, name)?.reader)?));
    }
    let Some(log) = ignore_absent_log(open_archive(&directory.get_data_directory(name)?, genesis.clone()))?
    else {
        return Ok(None);
    };
    Ok(Some(NodeReport::read(&log)?).filter(|report| !report.is_unused()))
}

/// Most nodes have no directory on this machine.
pub(super) fn ignore_absent_log<T>(result: Result<T, StorageError>) -> Result<Option<T>> {
    match result {
        Err(StorageError::NoLog { path }) => {
            let entries = path.join("segments").read_dir().into_iter().flatten().flatten();
            let has_segment =
                entries.map(|it| it.path()).any(|it| it.extension() == Some("segment".as_ref()));
            ensure!(!has_segment, "{} has segments but no manifest", path.display());
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}
