//! The operators' steps of a disaster recovery, on the disks of stopped nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_consensus::recovery::ApprovalError;
use attestlog_recovery::{KeptLog, NodeReport, RecoveryRequest, Survey, store_disk_nonce};
use attestlog_storage::{CrashMode, MemoryFileSystem, Store, open_store};
use attestlog_types::epoch::EpochChain;
use attestlog_types::recovery::{DiskNonce, RecoveryApproval};
use attestlog_types::{IncarnationId, NodeIndex, Role, TransferId};
use rand::Rng;

use crate::Simulation;
use crate::faults::restore_backup;
use crate::process::DATA_DIRECTORY;
use crate::world::Event;

pub struct RecoveryPlan {
    pub request: RecoveryRequest,
    approvals: Vec<RecoveryApproval>,
}

impl Simulation {
    /// Returns the disk that restoring a backup of `node` gives.
    pub fn create_backup(&mut self, node: NodeIndex) -> MemoryFileSystem {
        let config = self.world.setup.create_storage_config(self.world.rng.random());
        restore_backup(&self.copy_disk(node), self.get_genesis(), config)
    }

    /// Cuts the power of `node` and gives it a copy of `disk`. Unlike `lose_disk`, this may lose final blocks.
    pub fn replace_disk(&mut self, node: NodeIndex, disk: &MemoryFileSystem) {
        self.crash_node(node, CrashMode::DropUnsynced);
        self.world.iter_checkers_mut().for_each(|checker| checker.record_lost_disk(node, false));
        self.processes[usize::from(node)].machine.disk = disk.copy_disk();
    }

    fn open_stopped_store(&mut self, node: NodeIndex) -> Store {
        self.crash_node(node, CrashMode::KeepUnsynced);
        let config = self.world.setup.create_storage_config(self.world.rng.random());
        let disk = Arc::new(self.processes[usize::from(node)].machine.disk.clone());
        open_store(disk, DATA_DIRECTORY.as_ref(), self.get_genesis(), config).expect("the disk has no fault")
    }

    /// Stops `nodes`, and proposes to keep every block on their disks.
    pub fn propose_recovery(&mut self, nodes: &[NodeIndex]) -> RecoveryPlan {
        let mut reports = Vec::new();
        for &node in nodes {
            let mut store = self.open_stopped_store(node);
            if self.world.get_role(node) == Role::Verifier {
                store_disk_nonce(&mut store, DiskNonce(self.world.rng.random()))
                    .expect("the disk has no fault");
            }
            let name = self.world.first_members[usize::from(node)].name.clone();
            reports.push((name, NodeReport::read(&store.reader).map_err(Into::into)));
        }
        let survey = Survey::new(&EpochChain::new(self.get_genesis()), reports, BTreeSet::new());
        let kept = KeptLog::select(&survey).expect("the disks hold one log");
        let request = kept.create_request(survey.list_disk_nonces(&kept), self.world.get_wall_us());
        let request =
            RecoveryRequest::decode(&request.encode(), self.get_genesis()).expect("the request is valid");
        RecoveryPlan { request, approvals: Vec::new() }
    }

    /// Stops the verifier `node`, and adds its approval to `plan`. Byzantine nodes offer the proof once it exists.
    pub fn approve_recovery(
        &mut self,
        plan: &mut RecoveryPlan,
        node: NodeIndex,
    ) -> Result<(), ApprovalError> {
        let mut store = self.open_stopped_store(node);
        let result = plan
            .request
            .approve(&mut store, self.world.checker.get_key(plan.request.epochs.get_latest(), node));
        plan.approvals
            .push(result.map_err(|error| error.downcast::<ApprovalError>().expect("the disk has no fault"))?);
        if let Ok(epochs) = plan.request.complete_chain(plan.approvals.clone()) {
            if self.world.other_checkers.is_empty() {
                self.world.schedule_event(0, Event::PollIncarnations);
            }
            self.world.add_incarnation(epochs.get_recoveries().last().expect("it has this recovery"));
        }
        Ok(())
    }

    /// Stops `nodes` and stores the proof of `plan` on their disks. The test client moves to its incarnation, and sends
    /// every earlier envelope again.
    pub fn submit_recovery(&mut self, plan: &RecoveryPlan, nodes: &[NodeIndex]) {
        let epochs = plan.request.complete_chain(plan.approvals.clone()).expect("a quorum has approved");
        for &node in nodes {
            self.open_stopped_store(node).maintenance.replace_epochs(&epochs).expect("the head survives");
        }
        self.world.select_checker(epochs.get_incarnation());
        self.client.reopen_submissions();
        self.world.record_coverage("recovery");
    }

    /// Returns the incarnation in which `node` last ran.
    pub fn get_node_incarnation(&self, node: NodeIndex) -> IncarnationId {
        self.world.get_membership(node.into()).epochs.get_incarnation()
    }

    /// Returns the ids that the log of `incarnation` has committed up to `last_height`.
    pub fn list_committed_ids(&self, incarnation: IncarnationId, last_height: u64) -> BTreeSet<TransferId> {
        self.world.get_checker(incarnation).list_committed_ids(last_height)
    }

    /// Returns how often the rare path `name` has run.
    pub fn get_coverage(&self, name: &str) -> u64 {
        self.world.coverage.get(name).copied().unwrap_or(0)
    }
}
