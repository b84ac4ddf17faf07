//! Starts a node and performs its core's actions, as `attestlog-node` does with threads and sockets.

use std::sync::Arc;
use std::time::Duration;

use attestlog_catchup::{CatchUp, CatchUpConfig, Resources};
use attestlog_consensus::{Action, Core, CoreStatus, ExecutionResult, Input, Message, Recipients, Report};
use attestlog_ledger::LedgerConfig;
use attestlog_replica::{Executor, Replica, Snapshotter, recover_ledger};
use attestlog_storage::{Maintenance, RetentionConfig, StorageConfig, open_store};
use attestlog_types::record::DiskCondition;
use attestlog_types::state::generate_accounts;
use rand::Rng;

use super::workers::{Completion, ExecutionQueue, Journal};
use super::{DATA_DIRECTORY, Exit, Machine};
use crate::MILLISECOND;
use crate::client::Connection;
use crate::world::{Task, World};

const MAX_ADVERSARY_INTERVAL_US: u64 = 20 * MILLISECOND;

pub(crate) struct Driver {
    pub replica: Arc<Replica>,
    pub status: CoreStatus,
    /// The client's connection, on a sequencer.
    pub connection: Option<Connection>,
    core: Core,
    /// The virtual time of the earliest scheduled `Task::Tick`.
    tick_us: u64,
    pub(super) journal: Journal,
    pub(super) execution: ExecutionQueue,
    pub(super) maintenance: Maintenance,
    pub(super) snapshotter: Snapshotter,
    pub(super) catch_up: CatchUp,
    /// The virtual time of the earliest scheduled `Task::CatchUp`.
    pub(super) catch_up_us: u64,
}

fn create_storage_config(world: &mut World) -> StorageConfig {
    let create_retention =
        |age_us| RetentionConfig { max_age: Duration::from_micros(age_us), archive_directory: None };
    StorageConfig {
        retention: world.setup.retention_us.map(create_retention),
        ..StorageConfig::new_small(world.rng.random())
    }
}

impl Driver {
    pub(super) fn start(machine: &mut Machine, world: &mut World) -> Result<Self, Exit> {
        let (genesis, node) = (world.cluster.genesis.clone(), machine.node);
        let key = world.cluster.node_keys[usize::from(node)].clone();
        let disk = Arc::new(machine.disk.clone());
        let store = open_store(disk, DATA_DIRECTORY.as_ref(), genesis.clone(), create_storage_config(world))?;
        let recovered = store.recovered;
        world.print_trace(format_args!(
            "  recovered {:?}, height {}",
            recovered.disk, recovered.final_header.height
        ));
        world.checker.observe_head(machine.index, &recovered.final_header);
        if recovered.disk == DiskCondition::Damaged {
            world.record_coverage("start from a damaged disk");
        }

        let replica = Arc::new(Replica::new(genesis.clone(), node, key.clone(), store.reader, &recovered));
        let ledger_config = LedgerConfig { hash_seed: world.rng.random(), ..LedgerConfig::default() };
        let read_accounts = || Ok(generate_accounts(genesis.account_count));
        match recover_ledger(
            &genesis,
            &ledger_config,
            replica.chain.get_reader(),
            &store.snapshots,
            read_accounts,
        ) {
            Ok(ledger) => *replica.ledger.write() = Some(ledger),
            Err(error) => world.print_trace(format_args!("  cannot recover the state: {error}")),
        }

        let (mut config, nonce, now) =
            (world.setup.core.clone(), world.rng.random(), machine.read_clocks(world));
        if machine.adversary.as_ref().is_some_and(|adversary| adversary.ignores_term_limit()) {
            (config.term_us, config.min_term_us) = (u64::MAX / 2, u64::MAX / 2);
        }
        let core = Core::new(config, genesis.clone(), node, key, recovered, nonce, now);
        let resources = Resources {
            replica: replica.clone(),
            snapshots: store.snapshots.clone(),
            maintenance: store.maintenance.clone(),
            ledger_config,
        };
        let mut driver = Self {
            catch_up: CatchUp::new(resources, CatchUpConfig::default()),
            catch_up_us: u64::MAX,
            status: core.get_status(),
            connection: genesis.is_sequencer(node).then(|| Connection::open(&replica)),
            core,
            tick_us: u64::MAX,
            journal: Journal::new(store.writer),
            execution: ExecutionQueue::new(Executor::new(replica.clone(), None)),
            maintenance: store.maintenance,
            snapshotter: Snapshotter::new(
                replica.clone(),
                store.snapshots,
                world.setup.snapshot_interval_entries,
            ),
            replica,
        };
        let has_state = driver.replica.ledger.read().is_some();
        driver.handle_input(machine, world, if has_state { Input::Tick } else { Input::StateDamaged })?;
        machine.schedule_task(world, 0, Task::Maintain);
        machine.schedule_task(world, 0, Task::Misbehave);
        driver.schedule_catch_up(machine, world, 0);
        Ok(driver)
    }

    pub(super) fn run_task(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        task: Task,
    ) -> Result<(), Exit> {
        match task {
            Task::Input(input) => {
                if let Input::Message { from, message } = &*input {
                    machine.run_adversary(world, |adversary, context| {
                        adversary.observe_message(context, *from, message)
                    });
                }
                if let Input::PeerDisconnected(peer) = *input {
                    self.catch_up.handle_disconnection(peer, machine.read_clocks(world).monotonic_us);
                }
                self.handle_input(machine, world, *input)
            }
            Task::Tick if world.now_us < self.tick_us => Ok(()),
            Task::Tick => {
                self.tick_us = u64::MAX;
                if self.core.get_next_deadline_us() <= machine.read_clocks(world).monotonic_us {
                    return self.handle_input(machine, world, Input::Tick);
                }
                self.schedule_tick(machine, world);
                Ok(())
            }
            Task::Execute => self.run_executor(machine, world),
            Task::Sync => self.complete_sync(machine, world),
            Task::Maintain => self.run_background_work(machine, world),
            Task::StartStateSync { min_height } => {
                self.catch_up.start_state_sync(min_height, machine.read_clocks(world).monotonic_us);
                self.run_catch_up(machine, world)
            }
            Task::SyncMessage { from, message } => self.handle_sync_message(machine, world, from, *message),
            Task::CatchUp if world.now_us < self.catch_up_us => Ok(()),
            Task::CatchUp => {
                self.catch_up_us = u64::MAX;
                self.run_catch_up(machine, world)
            }
            Task::Exit => Err(Exit::PlannedCrash),
            Task::Misbehave => {
                if machine.adversary.is_some() {
                    machine.run_adversary(world, |adversary, context| adversary.run_step(context));
                    let delay_us = world.draw_delay(MAX_ADVERSARY_INTERVAL_US);
                    machine.schedule_task(world, delay_us, Task::Misbehave);
                }
                Ok(())
            }
        }
    }

    pub(super) fn handle_input(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        input: Input,
    ) -> Result<(), Exit> {
        world.print_trace(format_args!("process {} <- {input:?}", machine.index));
        let is_build_result = matches!(input, Input::Executed(ExecutionResult::Built(_)));
        let mut actions = Vec::new();
        self.core.handle_input(machine.read_clocks(world), input, &mut actions);
        for action in actions {
            machine.begin_action(world, &action)?;
            self.perform_action(machine, world, action)?;
        }
        self.publish_status(machine, world);
        self.schedule_tick(machine, world);
        if is_build_result {
            let operation_count = self.replica.submissions.lock().get_pending_operation_count();
            self.handle_input(machine, world, Input::PendingOperations(operation_count))?;
        }
        Ok(())
    }

    fn perform_action(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        action: Action,
    ) -> Result<(), Exit> {
        match action {
            Action::Send { to, message } => send_message(machine, world, to, &message),
            Action::Disseminate(message) => send_message(machine, world, Recipients::All, &message),
            Action::Persist { records, sync_sequence } => {
                let completion = Completion { sequence: sync_sequence, has_checkpoint: false };
                self.journal.push_records(machine, world, records, completion)?;
            }
            Action::Execute(request) => self.execution.push_request(machine, world, request),
            Action::Finalize { blocks, certificate } => {
                blocks.iter().for_each(|block| world.checker.observe_head(machine.index, block.get_header()));
                self.replica.publish_blocks(&blocks, &certificate);
                self.execution.final_height = Some(certificate.vote.height);
            }
            Action::ServeBlocks { to, from_height, max_blocks } => {
                machine.send_message(world, to, self.replica.serve_blocks(from_height, max_blocks));
            }
            Action::StartStateSync { min_height, .. } => {
                let delay_us = world.draw_delay(world.setup.max_execution_delay_us);
                machine.schedule_task(world, delay_us, Task::StartStateSync { min_height });
            }
            Action::Report(report) => {
                world.record_coverage(match report {
                    Report::Equivocation { .. } => "equivocation report",
                    Report::Divergence(_) => "divergence report",
                    Report::InvalidBlock { .. } => "invalid block report",
                    Report::Amnesia { .. } => "amnesia report",
                });
                if let Report::Amnesia { reason } = &report {
                    world.checker.observe_amnesia(machine.node, reason);
                }
                machine.reports.push(report);
            }
            Action::Crash => return Err(Exit::CrashPoint),
            action => unreachable!("the simulator does not know {action:?}"),
        }
        Ok(())
    }

    fn publish_status(&mut self, machine: &Machine, world: &mut World) {
        let status = self.core.get_status();
        if std::mem::replace(&mut self.status, status) == status {
            return;
        }
        world.print_trace(format_args!("process {} is {status:?}", machine.index));
        self.replica.submissions.lock().set_accepting(status.accepting);
        if status.ready {
            world.checker.observe_readable_height(machine.index, status.final_height);
        }
    }

    fn schedule_tick(&mut self, machine: &Machine, world: &mut World) {
        let deadline_us = self.core.get_next_deadline_us().saturating_add(machine.boot_us).max(world.now_us);
        if deadline_us < self.tick_us {
            self.tick_us = deadline_us;
            machine.schedule_task(world, deadline_us - world.now_us, Task::Tick);
        }
    }
}

fn send_message(machine: &mut Machine, world: &mut World, to: Recipients, message: &Message) {
    let sender = machine.node;
    world.checker.observe_message(sender, message);
    for peer in to.get_nodes(&world.cluster.genesis).filter(|peer| *peer != sender) {
        machine.send_message(world, peer, message.clone());
    }
}
