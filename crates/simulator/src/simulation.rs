//! The event loop, and what a scenario can observe.

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_consensus::{CoreStatus, Report};
use attestlog_storage::LogReader;
use attestlog_types::{Genesis, Hash, NodeIndex, NodeList, Operation, TransferId, Vote, mock_signature};

use crate::client::Client;
use crate::operators::Operators;
use crate::process::Process;
use crate::readers::Reader;
use crate::submitters::Submitters;
use crate::world::{Event, World};
use crate::{MILLISECOND, Payment, Setup, Usage, Violation, ViolationKind};

/// A running cluster under client load. Every method that advances time checks safety after each event.
pub struct Simulation {
    pub(crate) world: World,
    pub(crate) processes: Vec<Process>,
    pub(crate) client: Client,
    pub(crate) submitters: Submitters,
    pub(crate) operators: Operators,
    pub(crate) readers: Vec<Reader>,
}

impl Simulation {
    pub fn new(setup: Setup) -> Self {
        let mut world = World::new(setup);
        let processes = world.network.get_processes().map(|index| Process::new(&mut world, index)).collect();
        world.network.get_processes().for_each(|index| world.schedule_event(0, Event::Start(index)));
        world.schedule_event(0, Event::RunClient);
        let submitters = Submitters::new(&mut world);
        Self {
            world,
            processes,
            client: Client { is_submitting: true, ..Client::default() },
            submitters,
            operators: Operators::default(),
            readers: Vec::new(),
        }
    }

    pub fn run_for(&mut self, duration_us: u64) -> Result<(), Violation> {
        let deadline_us = self.world.now_us + duration_us;
        while self.run_event(deadline_us)? {}
        Ok(())
    }

    /// Runs until `is_done`, and fails if that takes longer than `timeout_us`. `goal` names the condition.
    pub fn run_until(
        &mut self,
        timeout_us: u64,
        goal: &str,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline_us = self.world.now_us + timeout_us;
        while !is_done(self) {
            if !self.run_event(deadline_us)? {
                let statuses = self.processes.iter().enumerate();
                let statuses: String =
                    statuses.map(|(index, it)| format!("\n  {index}: {:?}", it.get_status())).collect();
                let detail = format!("waited {timeout_us} us for {goal}{statuses}");
                return Err(Violation { kind: ViolationKind::NoProgress, time_us: deadline_us, detail });
            }
        }
        Ok(())
    }

    /// Returns false if no event precedes `deadline_us`.
    fn run_event(&mut self, deadline_us: u64) -> Result<bool, Violation> {
        let Self { world, processes, client, submitters, .. } = self;
        let Some(event) = world.pop_event(deadline_us) else {
            return world.checker.violation.clone().map_or(Ok(false), Err);
        };
        let client_incarnation = world.checker.get_incarnation();
        match event {
            Event::Process { index, boot, task } => {
                if boot.is_none() || boot == world.network.get_boot(index) {
                    world.select_process_checker(index);
                    let previous_count = mock_signature::get_verification_count();
                    processes[index].run_task(world, task);
                    let count = mock_signature::get_verification_count() - previous_count;
                    world.record_usage(index, |usage| usage.verified_signatures += count);
                    client.receive_frames(world, &mut processes[index]);
                }
            }
            Event::Start(index) => {
                processes[index].start_node(world);
                if !world.other_checkers.is_empty() {
                    self.search_incarnations(index);
                }
            }
            Event::Resume(index) => {
                world.select_process_checker(index);
                for task in processes[index].paused_tasks.take().unwrap_or_default() {
                    processes[index].run_task(world, task);
                }
            }
            Event::Submitter(event) => submitters.handle_event(world, processes, event),
            Event::Processor(event) => world.handle_processor_event(event),
            Event::RunClient => client.run_step(world, processes),
            Event::RunOperators => self.run_operators(),
            Event::PollIncarnations => self.poll_incarnations(),
            Event::ResendEnvelopes => client.send_envelopes(world, processes),
        }
        self.world.select_checker(client_incarnation);
        self.submitters.deliver_frames(&mut self.world, &self.processes);
        self.world.checker.violation.clone().map_or(Ok(true), Err)
    }

    pub fn get_peak_usage(&self) -> Usage {
        self.world.usage.peak
    }

    pub fn get_genesis(&self) -> Arc<Genesis> {
        self.world.cluster.genesis.clone()
    }

    /// Returns the nodes of the genesis and the spare ones.
    pub fn list_nodes(&self) -> NodeList {
        self.world.first_members.iter().map(|member| member.id).collect()
    }

    pub fn get_now_us(&self) -> u64 {
        self.world.now_us
    }

    /// Returns `None` while `node` is down.
    pub fn get_status(&self, node: NodeIndex) -> Option<CoreStatus> {
        self.processes[usize::from(node)].get_status()
    }

    pub fn get_reports(&self, node: NodeIndex) -> &[Report] {
        &self.processes[usize::from(node)].machine.reports
    }

    /// Returns the highest height for which a finality certificate could be assembled.
    pub fn get_certifiable_height(&self) -> u64 {
        self.world.checker.chain.get_head().get_header().height
    }

    /// Returns the timestamp of the final block that holds `id`.
    pub fn find_entry_timestamp_us(&self, id: &TransferId) -> Option<u64> {
        let chain = &self.world.checker.chain;
        let has_id =
            |height: &u64| chain.get_final_state(*height).is_some_and(|it| it.outcomes.contains_key(id));
        let height = (1..=chain.get_head().get_header().height).find(has_id)?;
        Some(chain.find_final_block(height)?.get_header().timestamp_us)
    }

    pub fn find_final_hash(&self, height: u64) -> Option<Hash> {
        self.world.checker.chain.find_final_hash(height)
    }

    /// Iterates over the votes that honest verifiers sent, each with its signers.
    pub fn iter_votes(&self) -> impl Iterator<Item = (&Vote, &BTreeSet<NodeIndex>)> {
        self.world.checker.iter_votes()
    }

    /// Returns the highest height that a running honest node has published.
    pub fn get_published_height(&self) -> u64 {
        self.iter_honest_processes().filter_map(|it| Some(it.get_status()?.final_height)).max().unwrap_or(0)
    }

    pub(crate) fn iter_honest_processes(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(|process| !self.world.checker.is_byzantine(process.machine.node))
    }

    fn iter_honest_members(&self) -> impl Iterator<Item = &Process> {
        self.iter_honest_processes()
            .filter(|process| self.world.checker.get_committee().is_member(process.machine.node))
    }

    /// Starts or stops the client's random envelopes and the submitters' payments. Resending and reading continue.
    pub fn set_submitting(&mut self, is_submitting: bool) {
        (self.client.is_submitting, self.submitters.is_paying) = (is_submitting, is_submitting);
    }

    /// Returns the payments of the production submitters, in the order of sending.
    pub fn get_payments(&self) -> &[Payment] {
        &self.submitters.payments.records
    }

    /// Returns the sorted latencies of the payments sent from `from_us` on. One without a receipt counts until now.
    pub fn list_payment_latencies_us(&self, from_us: u64) -> Vec<u64> {
        let payments = self.get_payments().iter().filter(|payment| payment.sent_us >= from_us);
        let mut latencies: Vec<_> = payments
            .map(|payment| payment.receipt_us.unwrap_or(self.world.now_us) - payment.sent_us)
            .collect();
        latencies.sort_unstable();
        latencies
    }

    /// Runs until every production submitter has a receipt for a payment that it sent after this call.
    pub fn wait_for_new_payments(&mut self, timeout_us: u64) -> Result<(), Violation> {
        let first_index = self.get_payments().len();
        self.run_until(timeout_us, "a receipt for every production submitter", |simulation| {
            let paid = simulation.get_payments()[first_index..].iter().filter(|it| it.receipt_us.is_some());
            paid.map(|it| it.submitter).collect::<BTreeSet<_>>().len()
                == simulation.world.setup.submitter_count
        })
    }

    /// Runs until the payments from `index` on that are sent before `end_us` have their receipts. Fails as soon as
    /// one of them has waited for `timeout_us`.
    pub fn check_payment_delays(
        &mut self,
        mut index: usize,
        end_us: u64,
        timeout_us: u64,
    ) -> Result<(), Violation> {
        while self.get_now_us() < end_us
            || self.get_payments().get(index).is_some_and(|it| it.sent_us < end_us)
        {
            let Some(&payment) = self.get_payments().get(index) else {
                self.run_for(MILLISECOND)?;
                continue;
            };
            let remaining_us = (payment.sent_us + timeout_us).saturating_sub(self.get_now_us());
            let goal = format!("the receipt of {payment:?}");
            self.run_until(remaining_us, &goal, |it| it.get_payments()[index].receipt_us.is_some())?;
            index += 1;
        }
        Ok(())
    }

    /// Submits one envelope, and returns its index for `has_receipt`.
    pub fn submit_operations(&mut self, operations: Vec<Operation>) -> usize {
        self.world.schedule_event(0, Event::ResendEnvelopes);
        let index = self.client.add_submission(&self.world, operations);
        self.client.submissions[index].prefers_leader = true;
        index
    }

    pub fn has_receipt(&self, submission_index: usize) -> bool {
        self.client.submissions[submission_index].receipt_us.is_some()
    }

    /// Runs until the client has a receipt for an envelope that it created after this call.
    pub fn wait_for_new_receipt(&mut self, timeout_us: u64) -> Result<(), Violation> {
        let first_index = self.client.submissions.len();
        self.run_until(timeout_us, "the receipt of a new envelope", |simulation| {
            // An envelope of reused ids alone has its outcomes without any new block.
            simulation.client.submissions[first_index..]
                .iter()
                .any(|it| it.receipt_us.is_some() && it.has_new_id)
        })
    }

    /// Returns the longest time that any envelope has waited for its receipt so far.
    pub fn compute_max_latency_us(&self) -> u64 {
        let submissions = self.client.submissions.iter();
        submissions.map(|it| it.receipt_us.unwrap_or(self.world.now_us) - it.created_us).max().unwrap_or(0)
    }

    /// Runs until every honest member is ready above the current height, and every honest verifier votes.
    pub fn wait_for_honest_nodes(&mut self, timeout_us: u64) -> Result<(), Violation> {
        let (committee, height) = (self.world.checker.get_committee().clone(), self.get_certifiable_height());
        let mut waiting: Vec<_> = self.iter_honest_members().map(|process| process.machine.node).collect();
        self.run_until(timeout_us, "every honest node to be ready and to vote", |simulation| {
            waiting.retain(|node| {
                let has_voted = simulation.world.checker.has_committed_above(*node, height);
                let is_ready =
                    simulation.get_status(*node).is_some_and(|it| it.ready && it.final_height > height);
                !is_ready || (committee.is_verifier(*node) && !has_voted)
            });
            waiting.is_empty()
        })
    }

    /// Runs until no honest node has a gap in its log, provided that one of them holds every block.
    pub fn wait_for_backfill(&mut self, timeout_us: u64) -> Result<(), Violation> {
        let mut check_us = 0;
        self.run_until(timeout_us, "every honest node to backfill its log", |simulation| {
            // Listing the gaps after every event would double the cost of a seed.
            if simulation.get_now_us() < check_us {
                return false;
            }
            check_us = simulation.get_now_us() + 100 * MILLISECOND;
            let runtimes = simulation.iter_honest_members().filter_map(|process| process.runtime.as_ref());
            let readers: Vec<_> = runtimes.map(|runtime| runtime.replica.chain.get_reader()).collect();
            let has_whole_log = |reader: &&LogReader| {
                (1..=reader.get_final_height()).all(|height| reader.read_block_bytes(height).is_ok())
            };
            readers.iter().all(|reader| reader.list_missing_ranges().is_empty())
                || !readers.iter().any(has_whole_log)
        })
    }

    /// Stops the load, and runs until every id is resolved and honest sequencers have answered everything.
    pub fn wait_for_resolution(&mut self, timeout_us: u64) -> Result<(), Violation> {
        self.set_submitting(false);
        self.run_until(timeout_us, "every id to be final, expired or pruned", |it| {
            it.client.unresolved.is_empty()
        })?;
        self.run_until(timeout_us, "an answer to every submission", |simulation| {
            let runtimes = simulation.iter_honest_members().filter_map(|process| process.runtime.as_ref());
            runtimes.filter_map(|runtime| runtime.connection.as_ref()).all(|it| it.unanswered.is_empty())
        })
    }
}
