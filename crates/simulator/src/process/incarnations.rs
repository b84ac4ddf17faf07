//! What `attestlog-node` does to find a recovered log. A round takes no time here.

use attestlog_consensus::Input;
use attestlog_driver::{DriverEvent, IncarnationReply, IncarnationRound, IncarnationVerdict};
use attestlog_storage::CrashMode;
use attestlog_types::epoch::EpochChain;
use attestlog_types::freshness_proof::{CommitStatement, FreshBound};
use attestlog_types::{Committee, Hash};
use rand::Rng;
use rand::seq::SliceRandom;

use super::Process;
use crate::world::{Event, ProcessIndex, Task, World};
use crate::{MILLISECOND, Simulation};

const POLL_INTERVAL_US: u64 = 500 * MILLISECOND;
const RESTART_DELAY_US: u64 = 20 * MILLISECOND;

/// Returns the chains that `peers` offer. A Byzantine one offers that of every proof.
pub(crate) fn list_offered_chains(world: &mut World, peers: &[&Process]) -> Vec<EpochChain> {
    let runtimes = peers.iter().filter_map(|peer| peer.runtime.as_ref());
    let mut chains: Vec<_> = runtimes.map(|it| it.replica.get_membership().epochs.clone()).collect();
    if peers.iter().any(|peer| world.checker.is_byzantine(peer.machine.node)) {
        chains.extend(world.iter_checkers().map(|checker| checker.epochs.clone()));
    }
    chains.shuffle(&mut world.rng);
    chains
}

/// Challenges `peers`. A Byzantine verifier answers in every incarnation.
pub(crate) fn collect_replies(
    world: &World,
    peers: &[&Process],
    committee: &Committee,
    challenge: &Hash,
) -> Vec<IncarnationReply> {
    let create_reply = |peer: &&Process| {
        let (node, mut reply) =
            (peer.machine.node, IncarnationReply::new(&peer.runtime.as_ref()?.replica, challenge));
        if world.checker.is_byzantine(node) && committee.is_verifier(node) {
            let (key, bound) =
                (world.checker.get_key(committee, node), FreshBound::new(0, committee.get_base_header()));
            reply.statement = Some(CommitStatement::sign(committee, node, key, challenge, bound));
        }
        Some(reply)
    };
    peers.iter().filter_map(create_reply).collect()
}

impl Simulation {
    /// Lets each node that is not ready, or has finalized no block since the last poll, search.
    pub(crate) fn poll_incarnations(&mut self) {
        for index in self.world.network.get_processes() {
            let process = &mut self.processes[index];
            let Some(status) = process.get_status().filter(|_| process.paused_tasks.is_none()) else {
                continue;
            };
            let previous_height = std::mem::replace(&mut process.machine.polled_height, status.final_height);
            if !status.ready || previous_height == status.final_height {
                self.search_incarnations(index);
            }
        }
        self.poll_readers();
        self.world.schedule_event(POLL_INTERVAL_US, Event::PollIncarnations);
    }

    pub(crate) fn search_incarnations(&mut self, index: ProcessIndex) {
        let Self { world, processes, .. } = self;
        let Some(runtime) = &processes[index].runtime else { return };
        let answers = |peer: &&Process| {
            peer.machine.index != index
                && peer.is_answering()
                && world.network.can_reach(index, peer.machine.index)
        };
        let peers: Vec<_> = processes.iter().filter(answers).collect();
        let (membership, follower) = (runtime.replica.get_membership(), &runtime.incarnation_follower);
        let head = runtime.replica.chain.get_reader().get_final_header();
        let mut chains = list_offered_chains(world, &peers);
        chains.retain(|chain| follower.is_candidate(chain.get_incarnation()));
        for chain in chains {
            let mut round = IncarnationRound::new(chain, world.rng.random(), world.now_us);
            for reply in
                collect_replies(world, &peers, round.get_candidate().get_latest(), &round.get_challenge())
            {
                round.record_reply(&reply, world.now_us);
            }
            match follower.judge_round(&membership.epochs, &head, &round) {
                IncarnationVerdict::Undecided => world.record_coverage("proof without a fresh quorum"),
                IncarnationVerdict::Unprovable(_) => world.record_coverage("recovery under retired keys"),
                IncarnationVerdict::Enter => {
                    world.record_coverage("entry into an incarnation");
                    if let Err(error) = runtime.workers.maintenance.replace_epochs(round.get_candidate()) {
                        processes[index].machine.check_storage_error(world, &error);
                    }
                    processes[index].crash_node(world, CrashMode::KeepUnsynced);
                    return world.schedule_event(RESTART_DELAY_US, Event::Start(index));
                }
                IncarnationVerdict::Replaced { height } => {
                    world.record_coverage("node with a replaced head");
                    let event = DriverEvent::Input(Input::ForkDetected { height });
                    return processes[index].machine.schedule_task(world, 0, Task::Driver(event.into()));
                }
            }
        }
    }
}
