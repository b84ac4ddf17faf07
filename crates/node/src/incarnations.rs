//! Asks other nodes for their epoch and incarnation while this node's log stands still. It fetches later epochs, and
//! enters a recovered log or stops.
//!
//! The mesh connects only nodes of one incarnation, so every request here has a connection of its own.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use attestlog_config::ClusterDirectory;
use attestlog_consensus::Input;
use attestlog_driver::{IncarnationFollower, IncarnationReply, IncarnationRound, IncarnationVerdict};
use attestlog_network::{PeerQuery, query_peer};
use attestlog_storage::{LogReader, Maintenance, Store};
use attestlog_types::recovery::MAX_ROUND_US;
use attestlog_types::{Hash, IncarnationId, Membership, SigningKey};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tokio::runtime::Builder;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::epochs::{POLL_INTERVAL, fetch_chain, fetch_later_proofs, list_known_addresses, restart_process};
use crate::shared::{Event, Shared};

const MAX_POLLED_ADDRESSES: usize = 8;
/// How long peers that do not answer delay a start.
const FIRST_SEARCH_TIMEOUT: Duration = Duration::from_millis(200);

pub struct IncarnationSearch {
    directory: ClusterDirectory,
    reader: LogReader,
    maintenance: Maintenance,
    follower: IncarnationFollower,
    start: Instant,
    /// Takes epoch proofs, once the node runs.
    shared: Option<Arc<Shared>>,
    /// The incarnation and the epoch of each running round.
    open_rounds: RefCell<BTreeSet<(IncarnationId, u64)>>,
    reported_incarnations: RefCell<BTreeSet<IncarnationId>>,
}

async fn send_challenge(
    address: String,
    cluster_id: Hash,
    key: &SigningKey,
    challenge: Hash,
) -> Option<IncarnationReply> {
    let query = query_peer(&address, cluster_id, key, PeerQuery::Incarnation { challenge });
    borsh::from_slice(&timeout(Duration::from_micros(MAX_ROUND_US), query).await.ok()?.ok()?).ok()
}

impl IncarnationSearch {
    pub fn new(directory: &ClusterDirectory, store: &Store, membership: &Membership) -> Self {
        Self {
            directory: directory.clone(),
            reader: store.reader.clone(),
            maintenance: store.maintenance.clone(),
            follower: IncarnationFollower::new(&store.recovered, membership.epochs.get_incarnation()),
            start: Instant::now(),
            shared: None,
            open_rounds: RefCell::default(),
            reported_incarnations: RefCell::default(),
        }
    }

    /// Runs before the node takes or archives any block, since another old disk could supply replaced ones.
    pub fn search_once(&self, membership: &Arc<Membership>) -> Result<()> {
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            let mut searches = FuturesUnordered::from_iter(self.examine_peers(membership));
            let deadline = tokio::time::sleep(FIRST_SEARCH_TIMEOUT);
            tokio::pin!(deadline);
            loop {
                tokio::select! {
                    result = searches.next() => match result {
                        Some(Ok(None)) => {}
                        _ => return result.transpose().map(drop),
                    },
                    () = &mut deadline => return Ok(()),
                }
            }
        })
    }

    pub fn start_thread(mut self, shared: &Arc<Shared>) -> std::io::Result<()> {
        self.shared = Some(shared.clone());
        shared.spawn_thread("incarnations", move |shared| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let height = runtime.block_on(self.wait_for_replacement(shared))?;
            shared.send_event(Event::Input(Input::ForkDetected { height }));
            Ok(())
        })
    }

    /// Returns the height of this node's final block, once a running log lacks it.
    async fn wait_for_replacement(&self, shared: &Shared) -> Result<u64> {
        if let Some(height) = self.reader.get_fork_height() {
            return Ok(height);
        }
        let (mut ticks, mut searches, mut height) = (interval(POLL_INTERVAL), FuturesUnordered::new(), None);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    let previous_height = height.replace(shared.replica.chain.get_head().height);
                    // A node that is not ready may be catching up from an old disk.
                    let is_unready = previous_height.is_some() && shared.readable_height.borrow().is_none();
                    if previous_height == height || is_unready {
                        searches.extend(self.examine_peers(&shared.replica.get_membership()));
                    }
                }
                Some(result) = searches.next() => if let Some(height) = result? {
                    return Ok(height);
                },
            }
        }
    }

    fn examine_peers(
        &self,
        membership: &Arc<Membership>,
    ) -> Vec<impl Future<Output = Result<Option<u64>>> + use<'_>> {
        let addresses = list_known_addresses(&self.directory, &membership.epochs).into_iter();
        let addresses = addresses.choose_multiple(&mut rand::rng(), MAX_POLLED_ADDRESSES).into_iter();
        addresses.map(|address| self.examine_peer(address, membership.clone())).collect()
    }

    /// Restarts the process if the node at `address` leads it into another incarnation. Returns the height of this
    /// node's final block if that incarnation has replaced it.
    async fn examine_peer(&self, address: String, membership: Arc<Membership>) -> Result<Option<u64>> {
        let (own, cluster_id) = (&membership.epochs, membership.committee.get_cluster_id());
        let reply = send_challenge(address.clone(), cluster_id, &membership.key, Hash::ZERO).await;
        let Some(IncarnationReply { incarnation, epoch, .. }) = reply else { return Ok(None) };
        if !self.follower.is_candidate(incarnation) {
            if let Some(shared) = self.shared.as_ref().filter(|_| epoch > membership.committee.epoch) {
                shared.send_event(Event::EpochProofs(
                    fetch_later_proofs(&self.directory, address, &membership).await,
                ));
            }
            return Ok(None);
        }
        // The peer serves its links only to a key of its epochs, and the recovery may have dropped this node's last.
        let mut candidate = None;
        for key in
            [membership.key.clone()].into_iter().chain(self.directory.list_retired_keys(&membership.own.name))
        {
            if candidate.is_none() {
                candidate = fetch_chain(&address, own, &key).await;
            }
        }
        let Some(candidate) = candidate else { return Ok(None) };
        let (id, epoch) = (candidate.get_incarnation(), candidate.get_latest().epoch);
        if !self.follower.is_candidate(id) || !self.open_rounds.borrow_mut().insert((id, epoch)) {
            return Ok(None);
        }
        let mut round = IncarnationRound::new(candidate, rand::random(), self.get_monotonic_us());
        let verdict = self.run_round(&mut round, &membership).await;
        self.open_rounds.borrow_mut().remove(&(id, epoch));
        match verdict {
            IncarnationVerdict::Enter => {
                tracing::info!(incarnation = %id, "restarting in the incarnation of a recovery");
                self.maintenance
                    .replace_epochs(round.get_candidate())
                    .context("cannot store the recovery proof")?;
                Err(anyhow!("cannot restart in the incarnation {id}: {}", restart_process()))
            }
            IncarnationVerdict::Replaced { height } => {
                tracing::error!(incarnation = %id, height, "a recovery has replaced this node's final block");
                self.reader.record_fork(height);
                if let Err(error) = self.maintenance.store_fork(height) {
                    tracing::warn!(%error, "cannot record on disk that the final block is replaced");
                }
                Ok(Some(height))
            }
            IncarnationVerdict::Unprovable(error) if self.reported_incarnations.borrow_mut().insert(id) => {
                tracing::error!(
                    incarnation = %id,
                    address,
                    %error,
                    "ignoring a peer's recovery; if it is genuine, move this node's data directory aside"
                );
                Ok(None)
            }
            IncarnationVerdict::Unprovable(_) | IncarnationVerdict::Undecided => Ok(None),
        }
    }

    async fn run_round(&self, round: &mut IncarnationRound, membership: &Membership) -> IncarnationVerdict {
        let (cluster_id, challenge) = (membership.committee.get_cluster_id(), round.get_challenge());
        let addresses = list_known_addresses(&self.directory, round.get_candidate()).into_iter();
        let mut replies: FuturesUnordered<_> = addresses
            .map(|address| send_challenge(address, cluster_id, &membership.key, challenge))
            .collect();
        loop {
            let verdict =
                self.follower.judge_round(&membership.epochs, &self.reader.get_final_header(), round);
            if verdict != IncarnationVerdict::Undecided {
                return verdict;
            }
            let Some(reply) = replies.next().await else { return verdict };
            reply.iter().for_each(|reply| round.record_reply(reply, self.get_monotonic_us()));
        }
    }

    fn get_monotonic_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }
}
