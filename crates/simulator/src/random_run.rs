//! One seed: a random cluster, a period of random faults, and then the checks of progress.

mod epochs;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use attestlog_consensus::StateSyncThreshold;
use attestlog_consensus::rules::Rule;
use attestlog_ledger::ExecutionFault;
use attestlog_network::dissemination::DisseminationMethod;
use attestlog_storage::{CrashMode, Fault, MemoryFileSystem};
use attestlog_types::{NodeIndex, Role};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use self::epochs::add_spare_nodes;
use crate::process::CRASH_MODES;
use crate::world::Event;
use crate::{
    Behavior, DiskLoss, LinkFaults, MILLISECOND, Nondeterminism, SECOND, ScoreLie, Setup, Simulation,
    Strategy, Usage, Violation, ViolationKind,
};

/// The promised time from the end of the faults to a new final block, and from then on for each payment.
const RESUME_TIMEOUT_US: u64 = 5 * SECOND;
/// For how long after the faults each payment is timed, in the seeds with `TIMED_ID_WINDOW_MS`. With a shorter window,
/// a payment that is merely late expires.
const TIMED_PAYMENTS_US: u64 = 4 * SECOND;
const TIMED_ID_WINDOW_MS: u32 = 8_000;
/// The time from then on until every honest node has rejoined, and again until every id is resolved.
const RECOVERY_TIMEOUT_US: u64 = 30 * SECOND;
/// Successive wipes end if other faults keep a wiped node from being ready for this long.
const WIPE_TIMEOUT_US: u64 = 5 * SECOND;
/// A node replays for at most this long before a state sync is cheaper, as with the default threshold on real hardware.
const MAX_REPLAY_US: u64 = 3 * SECOND;
/// About three times the peaks of honest work, which include catching up.
const MAX_USAGE: Usage = Usage {
    retained_blocks: 160,
    queued_jobs: 100,
    // A valid flood can fill every block, and each verifier must execute those.
    executed_entries: u64::MAX,
    speculative_entries: 30_000,
    verified_signatures: 60_000,
    sent_bytes: 8_000_000,
};
const HOUR_US: i64 = 3_600_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    /// Removes a safety rule from every node, to show that a check then fails.
    pub disabled_rule: Option<Rule>,
    /// Lets a wiped node be ready whoever holds the blocks that it lacks, to show that blocks are then lost.
    pub disables_history_gate: bool,
    /// Adds, removes and rekeys nodes and changes stakes during the faults.
    pub changes_epochs: bool,
    /// Draws the cluster and the faults from this seed, so that the run's own seed varies the load and the delays.
    pub scenario_seed: Option<u64>,
    /// Starts at the initial protocol version, and not at that of a new cluster.
    pub uses_initial_protocol: bool,
    pub uses_real_signatures: bool,
    pub prints_trace: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunSummary {
    /// Covers the time and order of every event, and the final chain.
    pub digest: u64,
    pub event_count: u64,
    pub duration_us: u64,
    pub final_height: u64,
    /// The time from the end of the faults to a new final block.
    pub resume_us: u64,
    /// The longest delay of a payment after the faults, or 0 if the seed times none.
    pub slowest_payment_us: u64,
    /// The highest of any honest process.
    pub usage: Usage,
    /// How often each fault and each rare code path occurred.
    pub coverage: BTreeMap<&'static str, u64>,
}

/// The result depends only on the arguments and the code.
pub fn run_seed(seed: u64, options: RunOptions) -> Result<RunSummary, Violation> {
    let mut run = RandomRun::new(seed, options);
    catch_unwind(AssertUnwindSafe(|| run.run_phases())).unwrap_or_else(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        let detail = format!("panic: {}", message.unwrap_or("no message"));
        Err(Violation {
            kind: ViolationKind::UnexpectedFailure,
            time_us: run.simulation.get_now_us(),
            detail,
        })
    })
}

/// Whether `seed` has a lying sequencer, and times each payment. One seed in eight does, and most misses of a bound
/// are among those.
pub fn times_liars(seed: u64) -> bool {
    let setup = generate_setup(seed, &mut SmallRng::seed_from_u64(!seed));
    setup.id_window_after_ms == TIMED_ID_WINDOW_MS
        && setup.sequencer_count > 1
        && setup.adversaries.keys().any(|node| usize::from(*node) >= setup.stakes.len())
}

fn choose<T: Copy>(rng: &mut SmallRng, values: &[T]) -> T {
    *values.choose(rng).expect("the list is not empty")
}

fn generate_setup(seed: u64, rng: &mut SmallRng) -> Setup {
    let max_stake = choose(rng, &[1, 1, 3, 10]);
    let verifier_count = choose(rng, &[1, 3, 4, 4, 4, 4, 4, 4, 5, 5, 6, 7]);
    let stakes: Vec<u64> = (0..verifier_count).map(|_| rng.random_range(1..=max_stake)).collect();
    let mut setup = Setup::new(seed, &stakes, choose(rng, &[1, 2, 2, 2, 3, 3, 4]));
    setup.max_usage = MAX_USAGE;
    setup.observer_count = choose(rng, &[0, 0, 0, 1]);
    setup.id_window_after_ms = choose(rng, &[600, 1_000, 2_000, TIMED_ID_WINDOW_MS]);
    setup.block_interval_ms = choose(rng, &[None, None, None, Some(100)]);
    setup.snapshot_interval_entries = choose(rng, &[200, 1_000, u64::MAX]);
    setup.max_network_delay_us = choose(rng, &[200, 2_000, 10_000, 30_000]);
    setup.max_execution_delay_us = choose(rng, &[100, 2_000, 10_000]);
    setup.max_sync_delay_us = choose(rng, &[100, 2_000, 20_000]);
    setup.submission_interval_us = choose(rng, &[30, 100, 100, 200]) * MILLISECOND;
    setup.sends_early_ids = true;
    setup.core.term_us = choose(rng, &[200, 400, 800, 2_000]) * MILLISECOND;
    setup.core.max_unlocked_blocks = choose(rng, &[Some(1), None, None, Some(4)]);
    if setup.core.term_us < 2_000 * MILLISECOND {
        setup.core.long_term_us = setup.core.term_us;
    }
    // A quarter of the seeds take the path of a large committee.
    if setup.seed % 4 == 1 {
        setup.core.max_mesh_verifiers = 0;
    }
    setup.core.max_block_operations = choose(rng, &[4, 16, 1_000]);
    let eager = StateSyncThreshold { cost_per_block: 1, fixed_cost: 20 };
    let scaled =
        StateSyncThreshold { cost_per_block: setup.max_execution_delay_us, fixed_cost: MAX_REPLAY_US };
    setup.core.state_sync_threshold = Some(choose(rng, &[scaled, eager]));
    setup.retention_us =
        choose(rng, &[None, None, None, Some(2 * 1000 * u64::from(setup.id_window_after_ms))]);
    if rng.random_ratio(1, 4) {
        setup.tuning.dissemination.method = DisseminationMethod::Stripes;
        setup.tuning.dissemination.max_direct_egress_bytes = choose(rng, &[0, 3_000]);
    }
    if rng.random_bool(0.5) {
        (setup.probe.min_account_count, setup.probe.min_log_age_us) = (0, 300 * MILLISECOND);
    }
    setup.submitter_count = choose(rng, &[0, 1, 2]);
    setup.payment_interval_us = choose(rng, &[50, 200]) * MILLISECOND;
    // Beyond the capacity no delay is promised.
    if setup.id_window_after_ms == TIMED_ID_WINDOW_MS {
        (setup.submitter_count, setup.core.max_block_operations) = (setup.submitter_count.max(1), 200);
    }
    choose_adversaries(&mut setup, rng);
    // It draws nothing from `rng`, so that recorded scenario seeds keep their faults.
    setup.score_lie = ScoreLie::ALL.get((seed % 5) as usize).copied();
    setup
}

/// Byzantine verifiers hold less than a third of the stake. Any number of sequencers may be Byzantine.
fn choose_adversaries(setup: &mut Setup, rng: &mut SmallRng) {
    let (verifier_probability, sequencer_probability) =
        (choose(rng, &[0.0, 0.5]), choose(rng, &[0.0, 0.4, 1.0]));
    let (total_stake, mut byzantine_stake) = (setup.stakes.iter().sum::<u64>(), 0);
    let common_behavior = choose(rng, &[Some(Behavior::Fork), Some(Behavior::Coalition), None]);
    let change_count = choose(rng, &[4, 12, 40]);
    setup.strategy = Strategy::draw(rng, change_count);
    for index in 0..setup.stakes.len() + setup.sequencer_count {
        let behaviors = match setup.stakes.get(index) {
            Some(stake)
                if 3 * (byzantine_stake + stake) < total_stake && rng.random_bool(verifier_probability) =>
            {
                byzantine_stake += stake;
                match common_behavior {
                    Some(Behavior::Coalition) => &[Behavior::Coalition],
                    _ => Behavior::OF_VERIFIERS,
                }
            }
            None if rng.random_bool(sequencer_probability) => {
                common_behavior.as_ref().map_or(Behavior::OF_SEQUENCERS, std::slice::from_ref)
            }
            _ => continue,
        };
        if rng.random_ratio(1, 6) {
            setup.twins.insert(index as NodeIndex);
        } else {
            setup.adversaries.insert(index as NodeIndex, choose(rng, behaviors));
        }
    }
}

/// Each applies to the given node or to the whole cluster.
type InjectFault = fn(&mut RandomRun, NodeIndex);

const FAULTS: &[(&str, InjectFault)] = &[
    ("fault: crash", RandomRun::crash_node),
    ("fault: crash between actions", RandomRun::plan_crash),
    ("fault: failing disk", RandomRun::plan_disk_fault),
    ("fault: power cut of all nodes", RandomRun::cut_power),
    ("fault: lost disk", RandomRun::lose_disk),
    ("fault: successive wipes", RandomRun::wipe_nodes_in_turn),
    ("fault: nondeterministic execution", RandomRun::perturb_execution),
    ("fault: damaged memory", RandomRun::damage_memory),
    ("fault: shutdown", RandomRun::shut_down_node),
    ("fault: pause", RandomRun::pause_node),
    ("fault: slow disk and executor", RandomRun::slow_node),
    ("fault: clock jump", RandomRun::disturb_clocks),
    ("fault: partition", RandomRun::partition_network),
    ("fault: unreliable links", RandomRun::degrade_links),
    ("fault: sequencer cut off from the submitters", RandomRun::cut_off_from_submitters),
    ("fault: connection reset", RandomRun::reset_connections),
];

struct RandomRun {
    simulation: Simulation,
    rng: SmallRng,
    changes_epochs: bool,
    old_disks: BTreeMap<NodeIndex, MemoryFileSystem>,
}

impl RandomRun {
    fn new(seed: u64, options: RunOptions) -> Self {
        let mut rng = SmallRng::seed_from_u64(!options.scenario_seed.unwrap_or(seed));
        let mut setup = generate_setup(seed, &mut rng);
        if options.changes_epochs {
            add_spare_nodes(&mut setup, &mut rng);
        }
        setup.core.has_history_gate = !options.disables_history_gate;
        setup.core.faults.disabled_rule = options.disabled_rule;
        if options.uses_initial_protocol {
            setup.protocol_version = None;
        }
        (setup.uses_real_signatures, setup.prints_trace) =
            (options.uses_real_signatures, options.prints_trace);
        let simulation = Simulation::new(setup);
        simulation.world.print_trace(format_args!("{:?}", simulation.world.setup));
        Self { simulation, rng, changes_epochs: options.changes_epochs, old_disks: BTreeMap::new() }
    }

    fn run_phases(&mut self) -> Result<RunSummary, Violation> {
        self.inject_faults()?;
        self.remove_faults();
        let (resume_us, slowest_payment_us) = self.check_progress()?;
        let world = &self.simulation.world;
        Ok(RunSummary {
            digest: world.compute_digest(),
            event_count: world.scheduled_count,
            duration_us: world.now_us,
            final_height: self.simulation.get_certifiable_height(),
            resume_us,
            slowest_payment_us,
            usage: self.simulation.get_peak_usage(),
            coverage: world.coverage.clone(),
        })
    }

    /// Each seed enables only some kinds of fault, so that no kind always masks the effects of another.
    fn inject_faults(&mut self) -> Result<(), Violation> {
        let kind_count = self.rng.random_range(1..=FAULTS.len());
        let kinds: Vec<_> = FAULTS.choose_multiple(&mut self.rng, kind_count).copied().collect();
        let end_us = self.rng.random_range(SECOND..5 * SECOND) * if self.changes_epochs { 2 } else { 1 };
        let max_interval_us = choose(&mut self.rng, &[100, 400, 1_000]) * MILLISECOND;
        while self.simulation.get_now_us() < end_us {
            self.simulation.run_for(self.rng.random_range(0..max_interval_us))?;
            if self.changes_epochs {
                self.change_epoch()?;
            }
            let (name, inject_fault) = choose(&mut self.rng, &kinds);
            let node = self.simulation.list_nodes().choose_node(|indexes| self.rng.random_range(indexes));
            self.simulation.world.print_trace(format_args!("{name}, node {node}"));
            self.simulation.world.record_coverage(name);
            inject_fault(self, node);
        }
        self.simulation.run_for(self.rng.random_range(0..max_interval_us))
    }

    /// Adversaries stay active, except that one sequencer must be honest.
    fn remove_faults(&mut self) {
        let simulation = &mut self.simulation;
        simulation.world.print_trace(format_args!("the faults end"));
        simulation.world.setup.backfill_delay_us = 0;
        simulation.set_link_faults(LinkFaults::default());
        simulation.heal_partitions();
        for config in simulation.world.checker.iter_active_configs().cloned().collect::<Vec<_>>() {
            let sequencers: Vec<_> =
                config.nodes.iter().filter(|it| it.role == Role::Sequencer).map(|it| it.id).collect();
            if sequencers.iter().all(|node| simulation.world.checker.is_byzantine(*node)) {
                simulation.replace_with_honest_node(sequencers[0]);
            }
        }
        for (index, process) in simulation.processes.iter_mut().enumerate() {
            if process.machine.has_disk_fault {
                process.crash_node(&mut simulation.world, CrashMode::KeepUnsynced);
            }
            let machine = &mut process.machine;
            (machine.clock.wall_error_us, machine.slowdown, machine.remaining_actions) = (0, 1, None);
            machine.execution_fault = None;
            simulation.world.schedule_event(0, Event::Resume(index));
            simulation.world.schedule_event(0, Event::Start(index));
        }
    }

    /// Returns `RunSummary::resume_us` and `RunSummary::slowest_payment_us`.
    fn check_progress(&mut self) -> Result<(u64, u64), Violation> {
        let simulation = &mut self.simulation;
        let (start_us, height) = (simulation.get_now_us(), simulation.get_certifiable_height());
        let first_index = simulation.get_payments().len();
        simulation
            .run_until(RESUME_TIMEOUT_US, "a new final block", |it| it.get_published_height() > height)?;
        let resume_us = simulation.get_now_us() - start_us;
        let mut slowest_payment_us = 0;
        if simulation.world.setup.id_window_after_ms == TIMED_ID_WINDOW_MS {
            simulation.check_payment_delays(first_index, start_us + TIMED_PAYMENTS_US, RESUME_TIMEOUT_US)?;
            slowest_payment_us = simulation.list_payment_latencies_us(start_us).pop().unwrap_or(0);
        }
        simulation.wait_for_epoch_change(RECOVERY_TIMEOUT_US)?;
        simulation.wait_for_new_receipt(RECOVERY_TIMEOUT_US)?;
        simulation.wait_for_new_payments(RECOVERY_TIMEOUT_US)?;
        simulation.wait_for_honest_nodes(RECOVERY_TIMEOUT_US)?;
        simulation.wait_for_resolution(RECOVERY_TIMEOUT_US)?;
        simulation.wait_for_backfill(RECOVERY_TIMEOUT_US)?;
        simulation.check_history();
        simulation.run_for(0)?;
        Ok((resume_us, slowest_payment_us))
    }

    fn draw_duration(&mut self) -> u64 {
        let max_duration_us = choose(&mut self.rng, &[10, 300, 2_000]) * MILLISECOND;
        self.rng.random_range(0..max_duration_us)
    }

    fn crash_node(&mut self, node: NodeIndex) {
        self.simulation.crash_node(node, choose(&mut self.rng, &CRASH_MODES));
        let delay_us = self.draw_duration();
        self.simulation.start_node(node, delay_us);
    }

    fn shut_down_node(&mut self, node: NodeIndex) {
        self.simulation.processes[usize::from(node)].shut_down_node(&mut self.simulation.world);
    }

    fn plan_crash(&mut self, node: NodeIndex) {
        self.simulation.plan_crash(node, self.rng.random_range(0..20));
    }

    /// On a node that is down, the fault hits the recovery.
    fn plan_disk_fault(&mut self, node: NodeIndex) {
        let machine = &mut self.simulation.processes[usize::from(node)].machine;
        machine.has_disk_fault = true;
        match self.rng.random_range(0..5) {
            0 => machine.disk.fail_next_sync(),
            1 => machine.disk.set_capacity(Some(0)),
            2 => machine.disk.plan_fault(self.rng.random_range(0..30), Fault::FailOnce),
            _ => machine.disk.plan_fault(self.rng.random_range(0..30), Fault::FailUntilCrash),
        }
    }

    fn cut_power(&mut self, _node: NodeIndex) {
        for index in 0..self.simulation.processes.len() as NodeIndex {
            self.simulation.crash_node(index, choose(&mut self.rng, &CRASH_MODES[1..]));
            self.simulation.start_node(index, self.rng.random_range(0..200 * MILLISECOND));
        }
    }

    fn lose_disk(&mut self, node: NodeIndex) {
        if !self.simulation.world.checker.can_become_faulty(node) {
            return;
        }
        let copy = self.simulation.copy_disk(node);
        let loss = match (self.old_disks.insert(node, copy), self.rng.random_range(0..6)) {
            (Some(old_disk), 0 | 1) => DiskLoss::Old(old_disk),
            (None, 0) => return,
            (_, 4) => DiskLoss::Restored,
            (_, 2 | 3) => DiskLoss::FlippedBits(self.rng.random_range(1..4)),
            _ => DiskLoss::Empty,
        };
        self.simulation.lose_disk(node, loss);
        let delay_us = self.draw_duration();
        self.simulation.start_node(node, delay_us);
    }

    /// Wipes every honest node that the fault budget allows, singly or in groups, each as soon as the last is
    /// ready. A violation stays recorded, so the next event reports it.
    fn wipe_nodes_in_turn(&mut self, _node: NodeIndex) {
        let simulation = &mut self.simulation;
        if simulation.grow_log().is_err() {
            return;
        }
        simulation.world.setup.backfill_delay_us = choose(&mut self.rng, &[0, 8 * SECOND, 8 * SECOND]);
        let mut nodes: Vec<_> = simulation.world.checker.get_committee().get_nodes().collect();
        nodes.retain(|node| !simulation.world.checker.is_byzantine(*node));
        nodes.shuffle(&mut self.rng);
        let max_group_size = self.rng.random_range(1..=4);
        while !nodes.is_empty() {
            let has_rejoined = |node| simulation.has_rejoined(node);
            let is_allowed =
                |group: &[NodeIndex]| simulation.world.checker.can_all_become_faulty(group, has_rejoined);
            let size = (1..=max_group_size.min(nodes.len())).rfind(|size| is_allowed(&nodes[..*size]));
            let group: Vec<_> = nodes.drain(..size.unwrap_or(1)).collect();
            if size.is_some() && !simulation.wipe_and_wait(&group, WIPE_TIMEOUT_US).unwrap_or(false) {
                return;
            }
        }
        simulation.world.record_coverage("complete round of wipes");
    }

    fn perturb_execution(&mut self, node: NodeIndex) {
        if self.simulation.world.checker.can_become_faulty(node) {
            let kind = choose(&mut self.rng, &[Nondeterminism::ClockRead, Nondeterminism::MapOrder]);
            let fault = ExecutionFault {
                affects_plain_path: self.rng.random(),
                ..kind.create_fault(self.rng.random())
            };
            self.simulation.set_execution_fault(node, Some(fault));
        }
    }

    /// Repair needs a certified state and the genesis has none, so one correct sequencer must remain until
    /// the first block is final.
    fn damage_memory(&mut self, node: NodeIndex) {
        let checker = &self.simulation.world.checker;
        let committee = checker.get_committee();
        let is_correct = |other| !checker.is_byzantine(other) && !checker.diverging_nodes.contains(&other);
        let can_repair = self.simulation.get_published_height() > 0
            || !committee.is_sequencer(node)
            || committee.get_sequencers().any(|other| other != node && is_correct(other));
        if can_repair && checker.can_become_faulty(node) {
            let account_id = self.rng.random_range(1..=self.simulation.world.setup.account_count);
            self.simulation.corrupt_account(node, account_id);
        }
    }

    fn pause_node(&mut self, node: NodeIndex) {
        let duration_us = self.draw_duration();
        self.simulation.pause_node(node, duration_us);
    }

    fn slow_node(&mut self, node: NodeIndex) {
        self.simulation.processes[usize::from(node)].machine.slowdown = choose(&mut self.rng, &[1, 10, 50]);
    }

    /// Steps one wall clock or all, and may reboot machines or pause that of `node` without its boot clock.
    fn disturb_clocks(&mut self, node: NodeIndex) {
        let max_skew_us = self.simulation.world.checker.get_max_clock_skew_us() as i64;
        let max_error_us = choose(&mut self.rng, &[1, 2 * max_skew_us, 8 * max_skew_us, HOUR_US]);
        let error_us = self.rng.random_range(-max_error_us..=max_error_us);
        let nodes =
            if self.rng.random() { self.simulation.list_nodes() } else { [node].into_iter().collect() };
        nodes.for_each(|node| self.simulation.set_wall_clock_error(node, error_us));
        let duration_us = self.draw_duration();
        match self.rng.random_range(0..3) {
            0 => self.reboot_machines(node, error_us),
            1 if self.simulation.can_stop_boot_clock(node) => {
                self.simulation.pause_virtual_machine(node, duration_us)
            }
            _ => {}
        }
    }

    /// Reboots `first_node` and random others with wall clocks that are off by `error_us`, while others are down.
    fn reboot_machines(&mut self, first_node: NodeIndex, error_us: i64) {
        let [reboot_probability, outage_probability] = [(); 2].map(|()| choose(&mut self.rng, &[0.0, 0.5]));
        for node in self.simulation.list_nodes() {
            let is_chosen = node == first_node || self.rng.random_bool(reboot_probability);
            if is_chosen && self.simulation.can_reboot_machine(node) {
                self.simulation.world.record_coverage("reboot with a stepped clock");
                self.simulation.set_wall_clock_error(node, error_us);
                self.simulation.reboot_machine(node);
                let delay_us = self.draw_duration();
                self.simulation.start_node(node, delay_us);
            } else if self.rng.random_bool(outage_probability) {
                self.simulation.crash_node(node, CrashMode::KeepUnsynced);
                self.simulation.start_node(node, self.rng.random_range(0..5 * SECOND));
            }
        }
    }

    /// Replaces the current partition with none, a two-way or one-way split, or random one-way links.
    fn partition_network(&mut self, _node: NodeIndex) {
        self.simulation.heal_partitions();
        let network = &mut self.simulation.world.network;
        let mut processes: Vec<_> = network.get_processes().collect();
        processes.shuffle(&mut self.rng);
        let side = &processes[..self.rng.random_range(1..processes.len())];
        let shape = self.rng.random_range(0..4);
        for &from in &processes {
            for &to in &processes {
                let is_blocked = match shape {
                    0 => false,
                    1 => side.contains(&from) != side.contains(&to),
                    2 => side.contains(&from) && !side.contains(&to),
                    _ => self.rng.random_ratio(1, 4),
                };
                if is_blocked {
                    network.block_link(from, to);
                }
            }
        }
    }

    fn degrade_links(&mut self, _node: NodeIndex) {
        let [loss_probability, duplicate_probability, late_probability] =
            [(); 3].map(|()| choose(&mut self.rng, &[0.0, 0.02, 0.1, 0.3]));
        let max_lateness_us = self.draw_duration();
        let faults =
            LinkFaults { loss_probability, duplicate_probability, late_probability, max_lateness_us };
        self.simulation.set_link_faults(faults);
    }

    fn cut_off_from_submitters(&mut self, node: NodeIndex) {
        self.simulation.cut_off_from_submitters(node);
    }

    fn reset_connections(&mut self, node: NodeIndex) {
        self.simulation.world.disconnect_process(node.into(), true);
    }
}
