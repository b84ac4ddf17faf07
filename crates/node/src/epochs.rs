//! Keeps the node's files and its peers' addresses in step with its membership.

pub mod loading;

use std::collections::BTreeSet;
use std::ffi::{CString, OsString};
use std::os::unix::ffi::OsStringExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use attestlog_config::ClusterDirectory;
use attestlog_network::{EpochStore, PeerNetwork, PeerQuery, query_peer};
use attestlog_types::epoch::{ChainLink, EpochChain, EpochProof};
use attestlog_types::{Hash, Membership, SigningKey};
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::shared::{Event, Shared};

pub const POLL_INTERVAL: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Any former member can supply the proofs that lead to the current ones.
pub fn list_known_addresses(directory: &ClusterDirectory, epochs: &EpochChain) -> BTreeSet<String> {
    let listed = directory.load_addresses().into_iter().flat_map(|addresses| addresses.nodes);
    let members = epochs.get_latest().iter_members();
    let members = members.filter_map(|(_, member)| Some((member.name.clone(), member.addresses.clone()?)));
    listed.chain(members).map(|(_, it)| it.peer).collect()
}

/// Returns the unverified links of the node at `address` from `from_epoch` on, or `None` without a reply.
async fn fetch_peer_links(
    address: String,
    cluster_id: Hash,
    key: SigningKey,
    from_epoch: u64,
) -> Option<Vec<ChainLink>> {
    let reply =
        timeout(FETCH_TIMEOUT, query_peer(&address, cluster_id, &key, PeerQuery::EpochProofs { from_epoch }))
            .await;
    borsh::from_slice(&reply.ok()?.ok()?).ok()
}

/// Returns the valid links of the node at `address` as a candidate to replace `own`, or `None` without a reply.
pub async fn fetch_chain(address: &str, own: &EpochChain, key: &SigningKey) -> Option<EpochChain> {
    let (mut chain, cluster_id) = (own.create_candidate(), own.get_genesis().get_cluster_id());
    loop {
        let epoch = chain.get_latest().epoch;
        let links = fetch_peer_links(address.to_owned(), cluster_id, key.clone(), epoch).await?;
        if chain.append_links(links).is_err() || chain.get_latest().epoch == epoch {
            return Some(chain);
        }
    }
}

/// Returns the keys with which the node `name` asks for proofs. Peers answer only a key of one of their epochs, and a
/// restore can drop the epoch of `key`. Unless `epochs` has the node, it cannot tell which key they know.
fn list_request_keys(
    directory: &ClusterDirectory,
    epochs: &EpochChain,
    name: &str,
    key: &SigningKey,
) -> Vec<SigningKey> {
    let mut keys = vec![key.clone()];
    if epochs.find_member_by_name(name).is_none() {
        keys.extend(directory.list_retired_keys(name));
    }
    keys
}

/// Returns the replies that hold a link. They are not verified.
async fn fetch_links(
    addresses: impl IntoIterator<Item = String>,
    epochs: &EpochChain,
    keys: &[SigningKey],
) -> Vec<Vec<ChainLink>> {
    let (cluster_id, from_epoch) = (epochs.get_genesis().get_cluster_id(), epochs.get_latest().epoch);
    let mut fetches = JoinSet::new();
    for address in addresses {
        for key in keys {
            fetches.spawn(fetch_peer_links(address.clone(), cluster_id, key.clone(), from_epoch));
        }
    }
    fetches.join_all().await.into_iter().flatten().filter(|links| !links.is_empty()).collect()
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
                watch_own_id(shared, &directory)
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
        if membership.committee.epoch > 0 || !membership.epochs.get_incarnation().is_initial() {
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

/// Returns the unverified epoch proofs that the node at `address` has beyond those of `membership`.
pub async fn fetch_later_proofs(
    directory: &ClusterDirectory,
    address: String,
    membership: &Membership,
) -> Vec<Arc<EpochProof>> {
    let keys = list_request_keys(directory, &membership.epochs, &membership.own.name, &membership.key);
    let links = fetch_links([address], &membership.epochs, &keys).await.into_iter().flatten();
    let proofs = links.filter_map(|link| match link {
        ChainLink::Epoch(proof) => Some(proof),
        ChainLink::Recovery(_) => None,
    });
    proofs.collect()
}

async fn watch_own_id(shared: &Shared, directory: &ClusterDirectory) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        restart_if_id_changed(shared, directory, &shared.replica.get_membership());
    }
}

/// Executes this program again, which is as safe as a crash. Returns only if that fails.
///
/// `Command::exec` first resets the handling of SIGPIPE, so another thread's write to a closed socket would end the process.
#[expect(unsafe_code, reason = "the standard library has no plain execv")]
pub fn restart_process() -> std::io::Error {
    let path = match std::env::current_exe() {
        Ok(path) => path.into_os_string(),
        Err(error) => return error,
    };
    let convert = |argument: OsString| CString::new(argument.into_vec()).expect("the kernel passes no NUL");
    let arguments: Vec<_> = [path].into_iter().chain(std::env::args_os().skip(1)).map(convert).collect();
    let pointers: Vec<_> = arguments.iter().map(|it| it.as_ptr()).chain([std::ptr::null()]).collect();
    // SAFETY: `pointers` ends with a null pointer, and the others point to the strings of `arguments`.
    unsafe { libc::execv(pointers[0], pointers.as_ptr()) };
    std::io::Error::last_os_error()
}

/// A proposal that follows a cancelled one can give a joining node another id. Every part of the process holds the id,
/// so the process starts again.
pub fn restart_if_id_changed(shared: &Shared, directory: &ClusterDirectory, membership: &Membership) {
    let Membership { epochs, own, .. } = membership;
    if epochs.find_member_by_name(&own.name).is_none()
        && let Ok((member, _)) = loading::find_own_member(directory, epochs, &own.name)
        && member.id != own.id
    {
        tracing::info!(
            id = member.id,
            "restarting, because the approved proposal gives this node another id"
        );
        let error = restart_process();
        shared.send_event(Event::Failure(anyhow!("cannot restart with the id {}: {error}", member.id)));
    }
}
