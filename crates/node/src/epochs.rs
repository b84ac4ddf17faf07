//! Finds the node's membership at start-up, and keeps its files and its peers' addresses in step with them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use attestlog_clock::MachineTime;
use attestlog_config::ClusterDirectory;
use attestlog_driver::check_protocol_version;
use attestlog_network::{EpochStore, PeerNetwork, fetch_epoch_proofs};
use attestlog_storage::{JournalWriter, LogReader};
use attestlog_types::epoch::{EpochChain, EpochProof, Member};
use attestlog_types::membership::is_in_transition;
use attestlog_types::record::Record;
use attestlog_types::{Membership, SigningKey};
use rand::seq::IteratorRandom;
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::shared::{Event, Shared};

/// A node without a new final block for this long may know no current member, and asks for proofs.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_POLLED_ADDRESSES: usize = 8;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether to ask the other nodes for later epochs even if the known ones suffice to start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProofFetch {
    IfNeeded,
    Always,
}

/// Returns the membership of the node `name`, whose log is `reader`, and stores the proofs that the log lacks.
pub fn load_membership(
    directory: &ClusterDirectory,
    name: &str,
    (reader, writer): (&LogReader, &mut JournalWriter),
    fetch: ProofFetch,
) -> Result<Arc<Membership>> {
    let (mut epochs, head) = (directory.load_epoch_chain()?, reader.get_final_header());
    let result = epochs.append_proofs(reader.get_epochs().get_proofs(0).iter().cloned());
    result.context("the epochs of the data directory contradict those of the cluster directory")?;
    let is_sufficient = |epochs: &EpochChain| {
        find_own_member(directory, epochs, name).is_ok() && epochs.get_latest().epoch >= head.epoch
    };
    if fetch == ProofFetch::Always || !is_sufficient(&epochs) {
        fetch_all_proofs(directory, &directory.load_node_key(name)?, &mut epochs)?;
    }
    check_protocol_version(&epochs)?;
    let (own, key) = find_own_member(directory, &epochs, name)?;
    let new_proofs = epochs.get_proofs(reader.get_epochs().get_latest().epoch);
    writer.append(&new_proofs.iter().cloned().map(Record::Epoch).collect::<Vec<_>>())?;
    let is_in_transition = is_in_transition(&epochs, &head, MachineTime::read().wall_us);
    Ok(Arc::new(Membership::new(epochs, None, is_in_transition, own, key)))
}

/// A name can return with a new id after its removal, so the key decides among the nodes outside the latest epoch.
fn find_own_member(
    directory: &ClusterDirectory,
    epochs: &EpochChain,
    name: &str,
) -> Result<(Member, SigningKey)> {
    epochs.check_checkpoint_reached().context("no node has supplied the epochs up to the checkpoint")?;
    let (latest, scheduled) = (epochs.get_latest(), directory.load_scheduled_config(epochs)?);
    let earlier_configs = epochs.get_committees().iter().rev().map(|committee| &**committee.get_config());
    let candidates: Vec<_> = match latest.get_config().find_member_by_name(name) {
        Some(member) => vec![member],
        None => {
            scheduled.iter().chain(earlier_configs).filter_map(|it| it.find_member_by_name(name)).collect()
        }
    };
    for member in candidates {
        if let Some(key) = directory.find_node_key(name, &member.public_key)? {
            return Ok((member.clone(), key));
        }
    }
    let expected = directory.find_member(epochs, name)?.public_key;
    bail!("the key of {name} is not {expected}, which it has in epoch {} of the cluster", latest.epoch)
}

fn fetch_all_proofs(directory: &ClusterDirectory, key: &SigningKey, epochs: &mut EpochChain) -> Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    loop {
        let (epoch, addresses) = (epochs.get_latest().epoch, list_known_addresses(directory, epochs));
        for proofs in runtime.block_on(fetch_proofs(addresses, epochs, key)) {
            // Anybody can answer, and the proofs before an invalid one still count.
            let _ = epochs.append_proofs(proofs);
        }
        if epochs.get_latest().epoch == epoch {
            return Ok(());
        }
    }
}

/// Any former member can supply the proofs that lead to the current ones.
fn list_known_addresses(directory: &ClusterDirectory, epochs: &EpochChain) -> BTreeSet<String> {
    let listed = directory.load_addresses().into_iter().flat_map(|addresses| addresses.nodes.into_values());
    let members = epochs.get_latest().iter_members().filter_map(|(_, member)| member.addresses.clone());
    listed.chain(members).map(|addresses| addresses.peer).collect()
}

/// Returns the replies that hold a proof. They are not verified.
async fn fetch_proofs(
    addresses: impl IntoIterator<Item = String>,
    epochs: &EpochChain,
    key: &SigningKey,
) -> Vec<Vec<Arc<EpochProof>>> {
    let (cluster_id, from_epoch) = (epochs.get_genesis().get_cluster_id(), epochs.get_latest().epoch);
    let fetch = |(address, key): (String, SigningKey)| async move {
        let reply = timeout(FETCH_TIMEOUT, fetch_epoch_proofs(&address, cluster_id, &key, from_epoch)).await;
        borsh::from_slice::<Vec<_>>(&reply.ok()?.ok()?).ok().filter(|proofs| !proofs.is_empty())
    };
    let fetches: JoinSet<_> = addresses.into_iter().map(|address| fetch((address, key.clone()))).collect();
    fetches.join_all().await.into_iter().flatten().collect()
}

pub fn start_epoch_threads(
    shared: &Arc<Shared>,
    directory: &ClusterDirectory,
    network: &PeerNetwork,
) -> Result<()> {
    let (watched, watched_directory, watched_network) = (shared.clone(), directory.clone(), network.clone());
    directory.watch_named_addresses(directory.load_addresses()?, move |_, _| {
        set_peer_addresses(&watched_directory, &watched_network, &watched.replica.get_membership());
    })?;
    let (directory, network) = (directory.clone(), network.clone());
    let node_directory = directory.get_node_directory(&shared.replica.get_membership().own.name);
    let epoch_store = directory.start_service_epoch_store(node_directory)?;
    Ok(shared.spawn_thread("epochs", move |shared| {
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            tokio::join!(
                apply_memberships(shared, &directory, &network, epoch_store),
                poll_proofs(shared, &directory)
            );
        });
        Ok(())
    })?)
}

fn set_peer_addresses(directory: &ClusterDirectory, network: &PeerNetwork, membership: &Membership) {
    for (node, member) in membership.roster.nodes.iter_members() {
        member.addresses.iter().for_each(|addresses| network.set_peer_address(node, addresses.peer.clone()));
    }
    match directory.load_roster_addresses(&membership.roster) {
        Ok(addresses) => addresses.into_iter().for_each(|(node, it)| network.set_peer_address(node, it.peer)),
        Err(error) => tracing::error!("cannot update the peers' addresses: {error:#}"),
    }
}

async fn apply_memberships(
    shared: &Shared,
    directory: &ClusterDirectory,
    network: &PeerNetwork,
    epoch_store: EpochStore,
) {
    let mut memberships = shared.membership.subscribe();
    loop {
        let membership = memberships.borrow_and_update().clone();
        set_peer_addresses(directory, network, &membership);
        if membership.committee.epoch > 0 {
            epoch_store(&membership.epochs);
            // The old key goes only once the new epoch has a final block. Until then, a power cut could undo every
            // copy of its proof.
            if !membership.is_in_transition
                && let Err(error) = directory.promote_next_key(&membership.own)
            {
                tracing::warn!("cannot replace node.key with next.key: {error:#}");
            }
        }
        if memberships.changed().await.is_err() {
            return;
        }
    }
}

async fn poll_proofs(shared: &Shared, directory: &ClusterDirectory) {
    loop {
        let height = shared.replica.chain.get_head().height;
        tokio::time::sleep(POLL_INTERVAL).await;
        let membership = shared.replica.get_membership();
        if shared.replica.chain.get_head().height == height {
            let addresses = list_known_addresses(directory, &membership.epochs).into_iter();
            let addresses = addresses.choose_multiple(&mut rand::rng(), MAX_POLLED_ADDRESSES);
            for proofs in fetch_proofs(addresses, &membership.epochs, &membership.key).await {
                shared.send_event(Event::EpochProofs(proofs));
            }
        }
    }
}
