//! The faults that a scenario or a random run can inject.

use std::collections::HashSet;
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use attestlog_ledger::ExecutionFault;
use attestlog_storage::{
    Completeness, CrashMode, Fault, MemoryFileSystem, StorageConfig, copy_log, open_store,
};
use attestlog_types::epoch::EpochChain;
use attestlog_types::{Genesis, NodeIndex};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::process::DATA_DIRECTORY;
use crate::world::Event;
use crate::{LinkFaults, Simulation, Uplink};

/// What replaces a node's disk.
pub enum DiskLoss {
    Empty,
    /// An earlier result of `Simulation::copy_disk`.
    Old(MemoryFileSystem),
    /// A backup of the disk, as the product's own command makes it.
    Restored,
    /// The same disk, with one bit inverted in each of this many random files.
    FlippedBits(usize),
}

/// A bug that makes the amount of a transfer depend on more than the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nondeterminism {
    /// Differs on every execution.
    ClockRead,
    /// Differs between processes, and is stable within one.
    MapOrder,
}

impl Nondeterminism {
    /// Returns a fault of the tuned path for every transfer. `process_seed` stands for the process's clock or hash key.
    pub fn create_fault(self, process_seed: u32) -> ExecutionFault {
        match self {
            Self::ClockRead => {
                let clock = Arc::new(AtomicU64::new(process_seed.into()));
                ExecutionFault::new(move |transfer| {
                    transfer.amount + 1 + clock.fetch_add(7, Ordering::Relaxed) % 997
                })
            }
            Self::MapOrder => ExecutionFault::new(move |transfer| {
                let keys = (1..=7).map(|fee| (process_seed, transfer.id, fee));
                let fees: HashSet<_, BuildHasherDefault<DefaultHasher>> = keys.collect();
                transfer.amount + fees.iter().zip(1..).map(|((_, _, fee), weight)| fee * weight).sum::<u64>()
            }),
        }
    }
}

/// Returns an empty disk if `disk` is too damaged for a backup.
pub(crate) fn restore_backup(
    disk: &MemoryFileSystem,
    genesis: Arc<Genesis>,
    config: StorageConfig,
) -> MemoryFileSystem {
    let (data_directory, backup_directory) = (Path::new(DATA_DIRECTORY), Path::new("/backup"));
    let restored = MemoryFileSystem::new(config.seed[0]);
    let write_backup = || {
        // A backup seals the journal's blocks under a random key, so they are sealed beforehand.
        open_store(Arc::new(disk.clone()), data_directory, genesis.clone(), config)?
            .maintenance
            .seal_all()?;
        let epochs = EpochChain::new(genesis.clone());
        copy_log(Arc::new(disk.clone()), data_directory, backup_directory, &epochs, Completeness::Whole)
    };
    if write_backup().is_ok() {
        for (path, _) in disk.list_all_files() {
            if let Ok(name) = path.strip_prefix(backup_directory) {
                restored.replace_file(
                    &data_directory.join(name),
                    disk.read_file(&path).expect("the file is listed"),
                );
            }
        }
    }
    restored
}

impl Simulation {
    /// `node` stays down until `start_node`.
    pub fn crash_node(&mut self, node: NodeIndex, mode: CrashMode) {
        self.processes[usize::from(node)].crash_node(&mut self.world, mode);
    }

    /// Has no effect if `node` is running by then.
    pub fn start_node(&mut self, node: NodeIndex, delay_us: u64) {
        self.world.schedule_event(delay_us, Event::Start(node.into()));
    }

    /// Restarts a Byzantine `node` without its adversary, and removes its twin for good.
    pub fn replace_with_honest_node(&mut self, node: NodeIndex) {
        for index in self.world.network.list_processes(node) {
            let process = &mut self.processes[index];
            process.crash_node(&mut self.world, CrashMode::KeepUnsynced);
            process.machine.adversary = None;
            process.is_removed = index != usize::from(node);
        }
        self.start_node(node, 0);
    }

    pub fn pause_node(&mut self, node: NodeIndex, duration_us: u64) {
        let process = &mut self.processes[usize::from(node)];
        if process.runtime.is_some() {
            process.paused_tasks.get_or_insert_default();
            self.world.pause_processor(node.into(), duration_us);
            self.world.schedule_event(duration_us, Event::Resume(node.into()));
        }
    }

    /// Crashes `node` after it has performed `action_count` more actions. It then restarts by itself.
    pub fn plan_crash(&mut self, node: NodeIndex, action_count: u32) {
        self.processes[usize::from(node)].machine.remaining_actions = Some(action_count);
    }

    /// Lets `success_count` more disk operations of `node` succeed, and fails the rest until it crashes.
    pub fn fail_disk(&mut self, node: NodeIndex, success_count: u64) {
        let machine = &mut self.processes[usize::from(node)].machine;
        machine.has_disk_fault = true;
        machine.disk.plan_fault(success_count, Fault::FailUntilCrash);
    }

    pub fn copy_disk(&self, node: NodeIndex) -> MemoryFileSystem {
        self.processes[usize::from(node)].machine.disk.copy_disk()
    }

    /// Cuts the power of `node` and replaces its disk. A verifier counts as faulty stake until it rejoins.
    pub fn lose_disk(&mut self, node: NodeIndex, loss: DiskLoss) {
        self.crash_node(node, CrashMode::DropUnsynced);
        self.world.checker.record_lost_disk(node, matches!(loss, DiskLoss::Old(_)));
        let (disk, rng) = (&mut self.processes[usize::from(node)].machine.disk, &mut self.world.rng);
        match loss {
            DiskLoss::Empty => *disk = MemoryFileSystem::new(rng.random()),
            DiskLoss::Old(copy) => *disk = copy,
            DiskLoss::Restored => {
                let config = self.world.setup.create_storage_config(rng.random());
                *disk = restore_backup(disk, self.world.cluster.genesis.clone(), config)
            }
            DiskLoss::FlippedBits(file_count) => {
                let files = disk.list_all_files();
                for (path, length) in files.choose_multiple(rng, file_count).filter(|(_, length)| *length > 0)
                {
                    disk.flip_bit(path, rng.random_range(0..length * 8)).expect("the bit is within the file");
                }
            }
        }
        self.check_history();
    }

    /// Silently drops everything between `nodes` and the others, in both directions.
    pub fn isolate_nodes(&mut self, nodes: &[NodeIndex]) {
        let network = &mut self.world.network;
        for outside in network.get_processes().filter(|index| !nodes.contains(&(*index as NodeIndex))) {
            for &inside in nodes {
                network.block_link(inside.into(), outside);
                network.block_link(outside, inside.into());
            }
        }
    }

    /// Drops what `from` sends to `to`.
    pub fn block_link(&mut self, from: NodeIndex, to: NodeIndex) {
        self.world.network.block_link(from.into(), to.into());
    }

    pub fn set_link_faults(&mut self, faults: LinkFaults) {
        self.world.network.faults = faults;
    }

    pub fn set_max_sync_delay(&mut self, delay_us: u64) {
        self.world.setup.max_sync_delay_us = delay_us;
    }

    /// Adds `delay_us` to each sync of `node`.
    pub fn delay_syncs(&mut self, node: NodeIndex, delay_us: u64) {
        self.processes[usize::from(node)].machine.sync_delay_us = delay_us;
    }

    pub fn set_uplink(&mut self, node: NodeIndex, uplink: Uplink) {
        self.world.network.set_uplink(node.into(), uplink);
    }

    /// Limits what `node` receives from the other nodes. `downlink.loss_probability` does not apply.
    pub fn set_downlink(&mut self, node: NodeIndex, downlink: Uplink) {
        self.world.network.set_downlink(node.into(), downlink);
    }

    /// Silently drops everything between the sequencer `node` and the production submitters.
    pub fn cut_off_from_submitters(&mut self, node: NodeIndex) {
        self.submitters.unreachable_nodes.insert(node);
    }

    pub fn heal_partitions(&mut self) {
        self.submitters.unreachable_nodes.clear();
        self.world.network.unblock_links();
        self.world.connect_sequencers();
    }

    /// The fault survives restarts, as a bug in the binary would.
    pub fn set_execution_fault(&mut self, node: NodeIndex, fault: Option<ExecutionFault>) {
        self.world.checker.diverging_nodes.extend(fault.is_some().then_some(node));
        self.processes[usize::from(node)].machine.execution_fault = fault;
    }

    /// Changes a balance in the memory of `node`, and returns whether the node holds that account.
    pub fn corrupt_account(&mut self, node: NodeIndex, account_id: u64) -> bool {
        let Some(runtime) = &self.processes[usize::from(node)].runtime else { return false };
        self.world.checker.diverging_nodes.insert(node);
        let change = self.world.rng.random_range(1..1 << 30);
        let mut ledger = runtime.replica.ledger.write();
        ledger
            .as_mut()
            .is_some_and(|ledger| ledger.corrupt_account(account_id, |account| account.balance += change))
    }
}
