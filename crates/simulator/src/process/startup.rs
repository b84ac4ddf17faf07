//! Opens the store and recovers the state, in the order of `attestlog-node`.

use std::sync::Arc;

use attestlog_catchup::{CatchUp, Resources, ServingQueue, StateLoader, SyncMessage, SyncRequest};
use attestlog_consensus::Input;
use attestlog_driver::{
    CatchUpEvent, Driver, DriverEvent, IncarnationFollower, NodeSettings, PeerFrame, StateProbe,
};
use attestlog_ledger::LedgerConfig;
use attestlog_replica::{Executor, Replica, Snapshotter, recover_ledger};
use attestlog_storage::{SnapshotStore, open_store};
use attestlog_types::Role;
use attestlog_types::record::{DiskCondition, RecoveredState};
use attestlog_types::state::generate_accounts;
use rand::Rng;

use super::epochs::load_membership;
use super::intake::IntakeThread;
use super::relay::Relay;
use super::timer::Timer;
use super::workers::{ExecutionQueue, Journal, Workers};
use super::{DATA_DIRECTORY, Exit, Machine, NodeRuntime};
use crate::client::Connection;
use crate::world::{Task, World};

/// A node whose driver does not exist yet.
pub(super) struct Startup {
    pub queued_events: Vec<DriverEvent>,
    probe: Option<StateProbe>,
    settings: NodeSettings,
    recovered: RecoveredState,
    ledger_config: LedgerConfig,
    snapshots: SnapshotStore,
}

fn create_settings(machine: &Machine, world: &World, replica: &Replica) -> NodeSettings {
    let mut settings = world.setup.create_node_settings(&replica.get_membership().epochs);
    // Any faulty verifier can ask for this, which gives liars the most turns. Honest verifiers still allow long terms.
    if !world.setup.list_byzantine_nodes().is_empty() && replica.role == Role::Sequencer {
        settings.core.long_term_us = settings.core.term_us;
    }
    if machine.adversary.as_ref().is_some_and(|adversary| adversary.ignores_term_limit()) {
        (settings.core.term_us, settings.core.min_term_us) = (u64::MAX / 2, u64::MAX / 2);
        settings.core.short_term_us = u64::MAX >> 20;
    }
    machine.adversary.iter().for_each(|adversary| adversary.alter_config(&mut settings.core));
    settings
}

impl NodeRuntime {
    pub(super) fn start(machine: &mut Machine, world: &mut World) -> Result<Self, Exit> {
        let genesis = world.cluster.genesis.clone();
        let disk = Arc::new(machine.disk.clone());
        let config = world.setup.create_storage_config(world.rng.random());
        let store = open_store(disk, DATA_DIRECTORY.as_ref(), genesis.clone(), config)?;
        let recovered = store.recovered;
        world.print_trace(format_args!(
            "  recovered {:?}, height {}",
            recovered.disk, recovered.final_header.height
        ));
        let incarnation = store.reader.get_epochs().get_incarnation();
        world.select_checker(incarnation);
        world.checker.observe_head(machine.index, &recovered.final_header);
        if recovered.disk == DiskCondition::Damaged {
            world.record_coverage("start from a damaged disk");
        }

        let membership = load_membership(machine, world, &store.reader);
        machine.clock.start_node_clock(world, &membership);
        world.set_membership(machine.index, membership.clone());
        let replica = Arc::new(Replica::new(membership, store.reader, &recovered));
        let settings = create_settings(machine, world, &replica);
        replica.configure_intake(
            world.setup.intake_limits.unwrap_or(settings.get_intake_limits()),
            world.rng.random(),
        );
        let ledger_config = LedgerConfig { hash_seed: world.rng.random(), ..LedgerConfig::default() };
        let state_loader: StateLoader =
            Box::new(|Resources { replica, ledger_config, snapshots, .. }| {
                let read_accounts = || Ok(generate_accounts(replica.genesis.account_count));
                recover_ledger(
                    &replica.genesis,
                    ledger_config,
                    replica.chain.get_reader(),
                    snapshots,
                    read_accounts,
                )
            });
        let resources = Resources {
            state_loader: world.setup.has_state_loader.then_some(state_loader),
            replica: replica.clone(),
            snapshots: store.snapshots.clone(),
            maintenance: store.maintenance.clone(),
            ledger_config: ledger_config.clone(),
        };
        let snapshot_interval = world.setup.snapshot_interval_entries;
        let workers = Workers {
            journal: Journal::new(store.writer),
            execution: ExecutionQueue::new(Executor::new(replica.clone(), None)),
            maintenance: store.maintenance,
            snapshotter: Snapshotter::new(replica.clone(), store.snapshots.clone(), snapshot_interval),
            catch_up: CatchUp::new(resources, settings.catch_up),
            catch_up_timer: Timer::default(),
            server: ServingQueue::new(settings.serve_bytes_per_second),
            server_timer: Timer::default(),
            relay: Relay::new(machine, world, &replica),
        };
        let probe = StateProbe::new(&replica, &settings, machine.read_clocks(world).wall_us);
        let probe_request = probe.as_ref().map(|probe| (probe.list_peers(), settings.probe.timeout_us));
        let (queued_events, snapshots) = (Vec::new(), store.snapshots);
        let mut runtime = Self {
            intake: IntakeThread::start(&replica),
            connection: (replica.role == Role::Sequencer).then(|| Connection::open(&replica)),
            replica,
            incarnation_follower: IncarnationFollower::new(&recovered, incarnation),
            startup: Some(Startup { queued_events, probe, settings, recovered, ledger_config, snapshots }),
            driver: None,
            workers,
            driver_timer: Timer::default(),
            last_poll: (world.now_us, 0),
        };
        machine.schedule_task(world, 0, Task::Maintain);
        machine.schedule_task(world, 0, Task::Misbehave);
        match probe_request {
            Some((peers, timeout_us)) => {
                let frame = PeerFrame::Sync(SyncMessage::Request(SyncRequest::Head));
                peers.into_iter().for_each(|peer| machine.send_frame(world, peer, frame.clone()));
                machine.schedule_task(world, timeout_us, Task::EndProbe);
            }
            None => runtime.finish_startup(machine, world, true)?,
        }
        Ok(runtime)
    }

    pub(super) fn handle_probe_event(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        event: &CatchUpEvent,
    ) -> Result<(), Exit> {
        let CatchUpEvent::Reply { from, reply, .. } = event else { return Ok(()) };
        let probe = self.startup.as_mut().and_then(|startup| startup.probe.as_mut());
        match probe.and_then(|probe| probe.handle_reply(&self.replica, *from, reply)) {
            Some(should_load_state) => self.finish_startup(machine, world, should_load_state),
            None => Ok(()),
        }
    }

    /// Has no effect if the driver is running.
    pub(super) fn finish_startup(
        &mut self,
        machine: &mut Machine,
        world: &mut World,
        should_load_state: bool,
    ) -> Result<(), Exit> {
        let Some(mut startup) = self.startup.take() else { return Ok(()) };
        if should_load_state {
            self.load_state(world, &mut startup);
        } else {
            world.record_coverage("start without loading the state");
        }
        let (nonce, now) = (world.rng.random(), machine.read_clocks(world));
        self.driver =
            Some(Driver::new(self.replica.clone(), &startup.settings, startup.recovered, nonce, now));
        self.workers.catch_up_timer.schedule_at(machine, world, 0, Task::CatchUp);
        self.run_timers(machine, world)?;
        startup.queued_events.into_iter().try_for_each(|event| self.handle_event(machine, world, event))
    }

    fn load_state(&self, world: &World, startup: &mut Startup) {
        let (genesis, reader) = (&self.replica.genesis, self.replica.chain.get_reader());
        let read_accounts = || Ok(generate_accounts(genesis.account_count));
        match recover_ledger(genesis, &startup.ledger_config, reader, &startup.snapshots, read_accounts) {
            Ok(ledger) => *self.replica.ledger.write() = Some(ledger),
            Err(error) => {
                world.print_trace(format_args!("  cannot recover the state: {error}"));
                startup.queued_events.push(DriverEvent::Input(Input::StateDamaged));
            }
        }
    }
}
