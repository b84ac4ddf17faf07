//! Gives the production driver a simulated network, disk and clock, and shows the checker what it does.

use std::sync::Arc;

use attestlog_consensus::{Action, Core, CoreStatus, Input, Report, Time};
use attestlog_driver::{CatchUpEvent, ExecutionJob, Host, MembershipError, PeerFrame, ServerJob};
use attestlog_network::Route;
use attestlog_network::dissemination::Sites;
use attestlog_types::record::Record;
use attestlog_types::{Block, Certificate, Membership, NodeIndex, PublicKey, SigningKey};

use super::workers::{Completion, Workers};
use super::{Exit, Machine};
use crate::costs::count_signatures;
use crate::world::{Task, World};

pub(super) struct SimulatedHost<'a> {
    pub machine: &'a mut Machine,
    pub world: &'a mut World,
    pub workers: &'a mut Workers,
}

impl Host for SimulatedHost<'_> {
    type Error = Exit;

    fn read_clocks(&self) -> Time {
        self.machine.read_clocks(self.world)
    }

    fn send_frame(&mut self, recipients: impl Iterator<Item = NodeIndex>, frame: &PeerFrame) {
        recipients.for_each(|peer| self.machine.send_frame(self.world, peer, frame.clone()));
    }

    fn disseminate_frame(&mut self, frame: &PeerFrame) {
        match self.select_route(frame.compute_length()) {
            Route::Relayed => self.workers.relay.send_stripes(self.machine, self.world, frame),
            Route::Direct(_) => {
                let (nodes, sender) = (self.workers.relay.roster.nodes.get_nodes(), self.machine.node);
                self.send_frame(nodes.filter(|peer| *peer != sender), frame);
            }
        }
    }

    fn select_route(&self, frame_bytes: usize) -> Route {
        self.workers.relay.route_policy.select_route(frame_bytes)
    }

    fn set_sites(&mut self, sites: Sites) {
        self.workers.relay.sites = sites;
    }

    fn persist_records(&mut self, records: Vec<Record>, sync_sequence: Option<u64>) -> Result<(), Exit> {
        let completion = Completion { sequence: sync_sequence, has_checkpoint: false };
        self.workers.journal.push_records(self.machine, self.world, records, completion)
    }

    fn push_execution_job(&mut self, job: ExecutionJob) {
        self.workers.execution.push_job(self.machine, self.world, job);
    }

    fn push_server_job(&mut self, peer: NodeIndex, job: ServerJob) {
        self.workers.push_server_job(self.machine, self.world, peer, job);
    }

    fn push_catch_up_event(&mut self, event: CatchUpEvent) {
        let delay_us = self.world.draw_delay(self.world.setup.max_execution_delay_us);
        self.machine.schedule_task(self.world, delay_us, Task::CatchUpEvent(Box::new(event)));
    }

    fn load_key(&mut self, public_key: &PublicKey) -> Option<SigningKey> {
        Some(self.world.checker.keys.get_key(public_key).clone())
    }

    fn apply_membership(&mut self, membership: &Arc<Membership>) -> Result<(), Exit> {
        self.world.set_membership(self.machine.index, membership.clone());
        self.workers.relay.set_membership(self.world, membership);
        self.machine
            .clock
            .node_clock
            .iter_mut()
            .for_each(|clock| clock.set_committee(membership.committee.clone()));
        Ok(())
    }

    fn convert_membership_error(&mut self, error: MembershipError) -> Exit {
        panic!("node {} cannot continue: {error}", self.machine.node)
    }

    fn store_report(&mut self, report: Report) {
        self.world.record_coverage(match report {
            Report::Equivocation { .. } => "equivocation report",
            Report::Divergence(_) => "divergence report",
            Report::InvalidBlock { .. } => "invalid block report",
            Report::Amnesia { .. } => "amnesia report",
        });
        if let Report::Amnesia { reason } = &report {
            self.world.checker.observe_amnesia(self.machine.node, reason);
        }
        self.machine.reports.push(report);
    }

    fn publish_status(&mut self, status: &CoreStatus) {
        self.world.print_trace(format_args!("process {} is {status:?}", self.machine.index));
        self.world.record_status(self.machine.node, status);
        if status.ready {
            self.world.checker.observe_readable_height(self.machine.index, status.final_height);
        }
    }

    fn observe_input(&mut self, input: &Input) {
        self.world.print_trace(format_args!("process {} <- {input:?}", self.machine.index));
    }

    fn observe_final_blocks(&mut self, blocks: &[Arc<Block>], _certificate: &Certificate) {
        blocks
            .iter()
            .for_each(|block| self.world.checker.observe_head(self.machine.index, block.get_header()));
    }

    fn observe_core(&mut self, core: &Core) {
        self.machine.skipped_sequencers = core.list_skipped_sequencers();
    }

    fn alter_actions(&mut self, core: &mut Core, _actions: &mut Vec<Action>) {
        self.machine
            .adversary
            .iter()
            .for_each(|adversary| adversary.update_config(self.world, core.get_config_mut()));
        let block_count = core.count_uncertified_blocks() as u64;
        self.world.record_usage(self.machine.index, |usage| usage.retained_blocks = block_count);
    }

    fn begin_action(&mut self, action: &Action) -> Result<(), Exit> {
        self.machine.begin_action(self.world, action)?;
        match action {
            Action::Send { message, .. } | Action::Disseminate(message) => {
                let observe = || self.world.checker.observe_message(self.machine.node, message);
                self.world.checker_signature_count += count_signatures(observe).1;
                Ok(())
            }
            Action::Crash => Err(Exit::CrashPoint),
            _ => Ok(()),
        }
    }
}
