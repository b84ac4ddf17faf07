//! One machine: its disk and its clock, which survive a crash, and the node that runs on it.

mod catch_up;
mod clock;
mod epochs;
mod host;
mod incarnations;
mod intake;
mod interception;
mod relay;
mod runtime;
mod startup;
mod timer;
mod workers;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use attestlog_catchup::SyncMessage;
use attestlog_clock::NodeClock;
use attestlog_consensus::{ComplaintReason, CoreStatus, Report, Time};
use attestlog_driver::{DriverEvent, PeerFrame};
use attestlog_ledger::ExecutionFault;
use attestlog_storage::{CrashMode, MemoryFileSystem, StorageError, initialize_store};
use attestlog_types::{Envelope, NodeIndex};
use rand::Rng;
use rand::seq::IndexedRandom;

use self::clock::MachineClock;
pub(crate) use self::incarnations::{collect_replies, list_offered_chains};
pub(crate) use self::relay::RelayTask;
pub(crate) use self::runtime::NodeRuntime;
use crate::adversaries::{Adversary, Context, Treatment};
use crate::world::{Event, ProcessIndex, Task, World};
use crate::{MILLISECOND, ViolationKind};

pub(crate) const DATA_DIRECTORY: &str = "/data";
pub(crate) const CRASH_MODES: [CrashMode; 3] =
    [CrashMode::KeepUnsynced, CrashMode::DropUnsynced, CrashMode::TearUnsynced];
const MAX_RESTART_DELAY_US: u64 = 300 * MILLISECOND;

/// Why a running node ends by itself.
pub(crate) enum Exit {
    /// The countdown of `Machine::remaining_actions` ended, or a shutdown was cut short.
    PlannedCrash,
    Shutdown,
    /// The core reached its `CrashPoint`. The machine stays down.
    CrashPoint,
    Storage(StorageError),
}

impl From<StorageError> for Exit {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

pub(crate) struct Machine {
    pub index: ProcessIndex,
    pub node: NodeIndex,
    pub disk: MemoryFileSystem,
    pub has_disk_fault: bool,
    pub clock: MachineClock,
    /// Multiplies the delays of execution and syncs.
    pub slowdown: u64,
    /// Is added to each sync.
    pub sync_delay_us: u64,
    /// The node crashes after performing this many more actions of the core or of catch-up.
    pub remaining_actions: Option<u32>,
    pub execution_fault: Option<ExecutionFault>,
    pub adversary: Option<Box<dyn Adversary>>,
    pub reports: Vec<Report>,
    pub skipped_sequencers: BTreeMap<NodeIndex, ComplaintReason>,
    /// The final height at the last poll for incarnations.
    polled_height: u64,
    boot_count: u64,
    boot_us: u64,
}

impl Machine {
    fn read_clocks(&self, world: &World) -> Time {
        let offset_us = self.adversary.as_ref().map_or(0, |it| it.get_clock_offset_us());
        Time {
            monotonic_us: world.now_us - self.boot_us,
            wall_us: self.clock.get_time_us(world).saturating_add_signed(offset_us),
            is_unconfirmed: self
                .clock
                .node_clock
                .as_ref()
                .and_then(NodeClock::find_cluster_offset_us)
                .is_none(),
        }
    }

    fn schedule_task(&self, world: &mut World, delay_us: u64, task: Task) {
        world.schedule_event(
            delay_us,
            Event::Process { index: self.index, boot: Some(self.boot_count), task },
        );
    }

    pub fn drops_envelopes(&self) -> bool {
        self.adversary.as_ref().is_some_and(|adversary| adversary.drops_envelopes())
    }

    pub fn treat_envelope(&self, world: &mut World, envelope: &Envelope) -> Treatment {
        self.adversary
            .as_ref()
            .map_or(Treatment::Admit, |adversary| adversary.treat_envelope(world, envelope))
    }

    fn send_frame(&mut self, world: &mut World, to: NodeIndex, frame: PeerFrame) {
        match frame {
            PeerFrame::Consensus(message) if self.adversary.is_some() => {
                self.run_adversary(world, |adversary, context| adversary.send_message(context, to, message));
            }
            PeerFrame::Sync(SyncMessage::Reply(request, reply)) if self.adversary.is_some() => {
                self.run_adversary(world, |it, context| it.send_sync_reply(context, to, request, reply));
            }
            PeerFrame::Stream(message) if self.adversary.is_some() => {
                self.run_adversary(world, |it, context| it.send_stream_message(context, to, message));
            }
            frame => world.send_frame(self.index, to, frame, 0),
        }
    }

    fn run_adversary(&mut self, world: &mut World, run: impl FnOnce(&mut dyn Adversary, &mut Context)) {
        if let Some(adversary) = &mut self.adversary {
            run(adversary.as_mut(), &mut Context::new(world, self.index));
        }
    }

    /// Counts down to a planned crash.
    fn begin_action(&mut self, world: &World, action: &dyn Debug) -> Result<(), Exit> {
        if let Some(count) = &mut self.remaining_actions {
            *count = count.checked_sub(1).ok_or(Exit::PlannedCrash)?;
        }
        world.print_trace(format_args!("process {} -> {action:?}", self.index));
        Ok(())
    }

    /// Storage may fail only when a fault was injected.
    fn check_storage_error(&self, world: &mut World, error: &StorageError) {
        world.print_trace(format_args!("process {} has a storage error: {error}", self.index));
        if !self.has_disk_fault {
            let detail = format!("storage failed on process {}: {error}", self.index);
            world.checker.report_violation(ViolationKind::UnexpectedFailure, detail);
        }
    }
}

pub(crate) struct Process {
    pub machine: Machine,
    /// `None` while the process is down.
    pub runtime: Option<NodeRuntime>,
    /// While the process is paused, the tasks that wait for it.
    pub paused_tasks: Option<Vec<Task>>,
    /// The process does not start: it is a former twin, or no change has added its node yet.
    pub is_removed: bool,
}

impl Process {
    pub fn new(world: &mut World, index: ProcessIndex) -> Self {
        let node = world.network.get_node(index);
        let disk = MemoryFileSystem::new(world.rng.random());
        let is_spare = !world.checker.get_committee().is_member(node);
        if !(is_spare && world.setup.has_empty_spare_disks) {
            initialize_store(Arc::new(disk.clone()), DATA_DIRECTORY.as_ref(), &world.cluster.genesis)
                .expect("a new disk is empty");
        }
        let behavior = world.setup.adversaries.get(&node).copied();
        let machine = Machine {
            index,
            node,
            disk,
            has_disk_fault: false,
            clock: MachineClock::new(),
            slowdown: 1,
            sync_delay_us: 0,
            remaining_actions: None,
            execution_fault: None,
            adversary: behavior.map(|behavior| behavior.create_adversary(world, node)),
            reports: Vec::new(),
            skipped_sequencers: BTreeMap::new(),
            polled_height: 0,
            boot_count: 0,
            boot_us: 0,
        };
        Self { machine, runtime: None, paused_tasks: None, is_removed: is_spare }
    }

    pub fn get_status(&self) -> Option<CoreStatus> {
        self.runtime.as_ref()?.get_status()
    }

    pub fn is_answering(&self) -> bool {
        self.runtime.is_some() && self.paused_tasks.is_none()
    }

    pub fn start_node(&mut self, world: &mut World) {
        if self.runtime.is_some() || self.is_removed {
            return;
        }
        let machine = &mut self.machine;
        machine.boot_count += 1;
        machine.boot_us = world.now_us;
        world.print_trace(format_args!("process {} starts", machine.index));
        match NodeRuntime::start(machine, world) {
            Ok(runtime) => {
                self.runtime = Some(runtime);
                world.network.set_boot(machine.index, Some(machine.boot_count));
                world.connect_sequencers();
            }
            Err(exit) => self.handle_exit(world, exit),
        }
    }

    pub fn crash_node(&mut self, world: &mut World, mode: CrashMode) {
        let machine = &mut self.machine;
        world.print_trace(format_args!("process {} crashes: {mode:?}", machine.index));
        // The disk goes first, so that no destructor can write to it.
        machine.disk.crash(mode);
        machine.disk.set_capacity(None);
        (machine.has_disk_fault, machine.remaining_actions) = (false, None);
        (self.runtime, self.paused_tasks) = (None, None);
        world.network.set_boot(machine.index, None);
        world.disconnect_process(machine.index, mode == CrashMode::KeepUnsynced);
    }

    /// The node ends its term and exits, or is killed a little later, and starts again.
    pub fn shut_down_node(&mut self, world: &mut World) {
        self.run_task(world, Task::Driver(Box::new(DriverEvent::Shutdown)));
        let delay_us = world.draw_delay(MAX_RESTART_DELAY_US);
        self.machine.schedule_task(world, delay_us, Task::Exit);
    }

    pub fn run_task(&mut self, world: &mut World, task: Task) {
        if let Some(tasks) = &mut self.paused_tasks {
            tasks.push(task);
        } else if let Some(Err(exit)) =
            self.runtime.as_mut().map(|it| it.run_task(&mut self.machine, world, task))
        {
            self.handle_exit(world, exit);
        }
    }

    fn handle_exit(&mut self, world: &mut World, exit: Exit) {
        match exit {
            Exit::CrashPoint => return self.crash_node(world, CrashMode::DropUnsynced),
            Exit::PlannedCrash => world.record_coverage("crash between two actions"),
            Exit::Shutdown => world.record_coverage("clean shutdown"),
            Exit::Storage(error) => {
                world.record_coverage("crash at a failed write or sync");
                self.machine.check_storage_error(world, &error);
            }
        }
        let mode = *CRASH_MODES.choose(&mut world.rng).expect("the list is not empty");
        self.crash_node(world, mode);
        let delay_us = world.draw_delay(MAX_RESTART_DELAY_US);
        world.schedule_event(delay_us, Event::Start(self.machine.index));
    }
}
