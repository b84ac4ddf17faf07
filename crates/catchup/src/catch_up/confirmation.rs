//! Asks the verifiers whether a block of this node is in their logs, where no hash link shows it.
//!
//! A blocking set includes a correct verifier, so the hash that it states for a height is the certified one. Where the
//! verifiers no longer hold the height, they still know the times whose blocks a recovery has replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use attestlog_storage::StorageError;
use attestlog_types::holdings::has_overlap;
use attestlog_types::protocol_version::RECORDED_RECOVERIES_VERSION;
use attestlog_types::{Committee, Hash, Header, NodeIndex};

use super::Resources;
use crate::history_guard::HistoryGuard;
use crate::requests::{HEDGE_DELAY_US, Requests};
use crate::{Output, SyncReply, SyncRequest};

/// The interval between two rounds of requests doubles from `HEDGE_DELAY_US` up to this.
const MAX_ROUND_INTERVAL_US: u64 = 8_000_000;
const MAINTENANCE_INTERVAL_US: u64 = 1_000_000;
/// A recovery records two instants.
const MAX_CHECKED_TIMES: usize = 2;
const TASK: &str = "confirming older blocks";

/// The verifiers' blocks at the height of one of this node's.
struct BlockPoll {
    height: u64,
    hash: Hash,
    /// `None` for a verifier that lacks the height.
    answers: BTreeMap<NodeIndex, Option<Hash>>,
    round_count: u32,
    next_round_us: u64,
}

impl BlockPoll {
    fn request_hashes(&mut self, requests: &Requests, outputs: &mut Vec<Output>) {
        let now_us = requests.get_now_us();
        if now_us < self.next_round_us {
            return;
        }
        self.next_round_us = now_us + MAX_ROUND_INTERVAL_US.min(HEDGE_DELAY_US << self.round_count.min(16));
        self.round_count += 1;
        for to in requests.list_peers_by_role(true) {
            if requests.is_suspended(to) {
                self.answers.insert(to, None);
            } else {
                outputs.push(Output::Request { to, request: SyncRequest::BlockHash { height: self.height } });
            }
        }
    }

    /// Returns the hash that the most stake has stated, and that stake. A tie counts against this node's block.
    fn find_leading_hash(&self, committee: &Committee) -> Option<(Hash, u64)> {
        let mut stakes: BTreeMap<Hash, u64> = BTreeMap::new();
        for (peer, hash) in self.answers.iter().filter_map(|(peer, hash)| Some((*peer, (*hash)?))) {
            *stakes.entry(hash).or_default() += committee.get_stake(peer);
        }
        stakes.into_iter().max_by_key(|(hash, stake)| (*stake, *hash != self.hash))
    }

    fn find_certified_hash(&self, committee: &Committee) -> Option<Hash> {
        self.find_leading_hash(committee).filter(|(_, stake)| committee.is_blocking(*stake)).map(|it| it.0)
    }

    /// Whether the first round is still open, and its missing answers could decide the poll.
    fn is_pending(&self, committee: &Committee, node: NodeIndex) -> bool {
        let silent =
            committee.get_verifiers().filter(|peer| *peer != node && !self.answers.contains_key(peer));
        let silent_stake: u64 = silent.map(|peer| committee.get_stake(peer)).sum();
        let stake = self.find_leading_hash(committee).map_or(0, |(_, stake)| stake);
        self.round_count <= 1 && !committee.is_blocking(stake) && committee.is_blocking(stake + silent_stake)
    }
}

/// Polls for the final block during a state sync, for an unconfirmed block after one, and for the block at a fork.
#[derive(Default)]
pub(crate) struct BlockConfirmer {
    poll: Option<BlockPoll>,
    next_maintenance_us: u64,
}

impl BlockConfirmer {
    pub fn handle_reply(&mut self, peer: NodeIndex, height: u64, reply: SyncReply) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| poll.height == height) {
            poll.answers.insert(peer, if let SyncReply::BlockHash(hash) = reply { Some(hash) } else { None });
        }
    }

    /// Whether a checkpoint should wait, so that a node with a replaced log stops before it changes that log.
    pub fn is_pending(&self, resources: &Resources) -> bool {
        let (membership, node) = (resources.replica.get_membership(), resources.replica.node);
        self.poll.as_ref().is_some_and(|poll| poll.is_pending(membership.epochs.get_latest(), node))
    }

    /// Returns the hash of the polled block, once the verifiers have confirmed it.
    pub fn get_confirmed_hash(&self, resources: &Resources) -> Option<Hash> {
        let (poll, membership) = (self.poll.as_ref()?, resources.replica.get_membership());
        poll.find_certified_hash(membership.epochs.get_latest()).filter(|hash| *hash == poll.hash)
    }

    pub fn run_step(
        &mut self,
        resources: &Resources,
        is_syncing: bool,
        guard: &HistoryGuard,
        requests: &Requests,
        outputs: &mut Vec<Output>,
    ) {
        let now_us = requests.get_now_us();
        let reader = resources.replica.chain.get_reader();
        let identify_block = |header: Header| (header.height, header.compute_hash());
        let block = match reader.get_fork_height() {
            Some(_) if reader.is_fork_stored() => None,
            Some(height) => {
                reader.read_header(height.min(reader.get_final_height())).ok().map(identify_block)
            }
            None if is_syncing => Some(identify_block(reader.get_final_header())),
            None => reader.get_unconfirmed_block(),
        };
        self.poll.take_if(|poll| Some((poll.height, poll.hash)) != block);
        if let Some((height, hash)) = block.filter(|(height, _)| *height > 0) {
            let poll = BlockPoll { height, hash, answers: BTreeMap::new(), round_count: 0, next_round_us: 0 };
            self.poll.get_or_insert(poll).request_hashes(requests, outputs);
        }
        let mut result = self.apply_answers(resources, is_syncing);
        if !is_syncing && reader.get_fork_height().is_none() && now_us >= self.next_maintenance_us {
            self.next_maintenance_us = now_us + MAINTENANCE_INTERVAL_US;
            result = (result.and(resources.maintenance.maintain_unconfirmed_blocks()))
                .and(adopt_replaced_times(resources, guard, now_us))
                .and(self.confirm_unreplaced_block(resources, guard));
            reader.set_maintenance_problem(TASK, result.err().map(|error| error.to_string()));
        } else if let Err(error) = result {
            reader.set_maintenance_problem(TASK, Some(error.to_string()));
        }
    }

    fn apply_answers(&self, resources: &Resources, is_syncing: bool) -> Result<(), StorageError> {
        let Some(poll) = &self.poll else { return Ok(()) };
        let (reader, membership) = (resources.replica.chain.get_reader(), resources.replica.get_membership());
        let committee = membership.epochs.get_latest();
        let Some((hash, stake)) = poll.find_leading_hash(committee) else { return Ok(()) };
        if reader.get_fork_height().is_some() {
            // One peer with a replaced log makes every other node report a fork, which must not stop them for good.
            let is_proven = hash != poll.hash && committee.is_quorum(stake);
            if is_proven { resources.maintenance.store_fork(poll.height) } else { Ok(()) }
        } else if committee.is_blocking(stake) && !(is_syncing && hash == poll.hash) {
            resources.maintenance.apply_certified_hash(poll.height, hash)
        } else {
            Ok(())
        }
    }

    /// No link can cross a lost range, and too few verifiers may hold the blocks below it. Only a recovery or retired
    /// keys can have put those into another log, so they are confirmed once both are ruled out. The operator's
    /// acceptance of the loss stands in for what retired keys and unrecorded recoveries leave open.
    fn confirm_unreplaced_block(
        &self,
        resources: &Resources,
        guard: &HistoryGuard,
    ) -> Result<(), StorageError> {
        let Some(poll) = self.poll.as_ref().filter(|poll| poll.round_count > 1) else { return Ok(()) };
        let (reader, membership) = (resources.replica.chain.get_reader(), resources.replica.get_membership());
        let Some(header) = reader.read_unconfirmed_header()?.filter(|it| it.compute_hash() == poll.hash)
        else {
            return Ok(());
        };
        let (own, committee) = (reader.read_holdings(), membership.epochs.get_latest());
        let is_accepted = |height| has_overlap(&own.accepted_losses, &(height..=height));
        // Any one member suffices, since only an observer may have kept its disk since an earlier recovery.
        let stated = guard.iter_holdings().map(|(peer, it)| (Some(peer), &it.replaced_times_us));
        for (peer, times_us) in [(None, &own.replaced_times_us)].into_iter().chain(stated) {
            let mut results = times_us.iter().map(|it| reader.has_unconfirmed_block_in(it));
            if !results.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))? {
                continue;
            }
            let claim = format!("a recovery has replaced the stored block at height {}", poll.height);
            let message = match peer.map(|peer| membership.roster.format_name(peer)) {
                Some(name) => format!(
                    "{name} states that {claim}, so the blocks up to it stay hidden while {name} runs; too few \
                     verifiers state the same"
                ),
                None => format!(
                    "{claim}, so the blocks up to it stay hidden; move the data directory aside, and start the node \
                     with an empty one"
                ),
            };
            return if is_accepted(poll.height) {
                Ok(())
            } else {
                Err(StorageError::InvalidArgument(message))
            };
        }
        let stating_nodes = guard.iter_holdings().map(|(peer, _)| peer).chain([resources.replica.node]);
        let has_quorum = committee.is_quorum(stating_nodes.map(|node| committee.get_stake(node)).sum());
        let child_height = poll.height + 1;
        let are_recoveries_recorded = (membership.epochs.find_committee(header.epoch))
            .is_ok_and(|it| it.get_config().protocol_version >= RECORDED_RECOVERIES_VERSION);
        // A holder of the child gives the backfill a proof.
        let is_ruled_out = guard.list_holders(&(child_height..=child_height)).is_empty()
            && membership.epochs.check_certifying_keys(&header).is_ok()
            && are_recoveries_recorded;
        let is_confirmed = has_quorum
            && (is_ruled_out || is_accepted(child_height))
            && poll.answers.values().flatten().all(|hash| *hash == poll.hash);
        if !is_confirmed {
            return Ok(());
        }
        // A quorum forgets a recovery only by losing its disks, which takes a later one.
        let has_later_recovery = (guard.iter_holdings().map(|(_, stated)| stated).chain([&own]))
            .any(|it| has_overlap(&it.replaced_times_us, &(header.timestamp_us..=u64::MAX)));
        let is_silent = |node: &NodeIndex| {
            *node != resources.replica.node && guard.iter_holdings().all(|(peer, _)| peer != *node)
        };
        if (has_later_recovery || !are_recoveries_recorded)
            && let Some(node) = committee.get_nodes().find(is_silent)
        {
            return Err(StorageError::InvalidArgument(format!(
                "{} does not answer, and may know of a recovery that has replaced the stored block at height {}, so \
                 the blocks up to it stay hidden; start that node, or remove it from the cluster",
                membership.roster.format_name(node),
                poll.height
            )));
        }
        resources.maintenance.apply_certified_hash(poll.height, poll.hash)
    }
}

/// Makes the knowledge of a recovery outlast wipes and changes of the members. It stores only what no minority can
/// make up: a pause that the own log shows, or one that a blocking set states.
fn adopt_replaced_times(
    resources: &Resources,
    guard: &HistoryGuard,
    now_us: u64,
) -> Result<(), StorageError> {
    let (reader, membership) = (resources.replica.chain.get_reader(), resources.replica.get_membership());
    let (own, committee) = (reader.list_replaced_times(), membership.epochs.get_latest());
    let (mut stakes, mut checked_times_us) = (BTreeMap::<_, u64>::new(), BTreeSet::new());
    for (peer, stated) in guard.iter_holdings() {
        let is_known = |times_us: &RangeInclusive<u64>| {
            let index = own.partition_point(|it| it.end() < times_us.end());
            own.get(index).is_some_and(|it| it.start() <= times_us.start())
        };
        let new_times_us = Vec::from_iter(stated.replaced_times_us.iter().filter(|it| !is_known(it)));
        for times_us in &new_times_us {
            *stakes.entry((*times_us.start(), *times_us.end())).or_default() += committee.get_stake(peer);
        }
        // A check reads headers, so a peer gets only a few in each step.
        let first_index =
            (now_us / MAINTENANCE_INTERVAL_US) as usize * MAX_CHECKED_TIMES % new_times_us.len().max(1);
        let checked = new_times_us.iter().cycle().skip(first_index).take(MAX_CHECKED_TIMES);
        checked_times_us.extend(checked.map(|it| *it.start()));
    }
    reader.set_stated_times(stakes.keys().map(|(start_us, end_us)| *start_us..=*end_us).collect());
    let agreed = stakes.into_iter().filter(|(_, stake)| committee.is_blocking(*stake));
    let pauses = (agreed.map(|((start_us, end_us), _)| start_us..=end_us))
        .chain(checked_times_us.into_iter().filter_map(|time_us| reader.find_pause(time_us)));
    resources.maintenance.add_replaced_times(pauses.filter(|it| it.start() < it.end()).collect::<Vec<_>>())
}
