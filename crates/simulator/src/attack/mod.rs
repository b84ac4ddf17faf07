//! Runs production submitters against a coalition, and measures what it achieves.

mod search;

use attestlog_types::NodeIndex;

pub use self::search::{Goal, search_attacks};
use crate::{Behavior, CostModel, MILLISECOND, SECOND, Setup, Simulation, Strategy, Usage, Violation};

const VERIFIER_COUNT: NodeIndex = 7;
const FAULTY_VERIFIER_COUNT: NodeIndex = 2;
const SEQUENCER_COUNT: NodeIndex = 4;
/// The coalition is honest at first, so that the others learn the normal pace.
const START_US: u64 = 9 * SECOND;
/// The 99th percentile leaves out the payments of this long after the start.
const DETECTION_US: u64 = 10 * SECOND;
const DRAIN_TIMEOUT_US: u64 = 20 * SECOND;

#[derive(Clone, Copy, Debug)]
pub struct Attack {
    pub seed: u64,
    /// Of four. They lead one after the other.
    pub faulty_sequencer_count: NodeIndex,
    /// Whether two of the seven verifiers are faulty.
    pub has_faulty_verifiers: bool,
    /// Whether the nodes are in four sites with a round trip of 30 ms.
    pub has_sites: bool,
    /// Whether there are four times as many payments, and the executors work most of the time.
    pub is_busy: bool,
    /// Whether work costs processor time, as on nodes of four cores at the promised load.
    pub has_costs: bool,
    /// Whether the last faulty sequencer ends an epoch late in its term, so that the others lead again before the honest one.
    pub changes_epoch: bool,
    pub block_interval_ms: Option<u32>,
    /// How long the coalition lies. It must exceed `DETECTION_US`.
    pub duration_us: u64,
    pub strategy: Strategy,
}

#[derive(Clone, Copy, Debug)]
pub struct AttackOutcome {
    pub p50_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
    /// The share of the time in which an honest verifier skipped an honest sequencer.
    pub deposed_percent: u64,
    /// In the last epoch.
    pub view_count: u64,
    pub epoch: u64,
    pub usage: Usage,
}

impl Attack {
    pub fn create_setup(&self) -> Setup {
        let mut setup = Setup::new(self.seed, &[1; VERIFIER_COUNT as usize], SEQUENCER_COUNT.into());
        let verifiers = (1..=FAULTY_VERIFIER_COUNT).filter(|_| self.has_faulty_verifiers);
        // Every epoch starts at the second sequencer.
        let sequencers =
            (VERIFIER_COUNT + NodeIndex::from(self.changes_epoch)..).take(self.faulty_sequencer_count.into());
        setup.adversaries.extend(verifiers.chain(sequencers).map(|node| (node, Behavior::Coalition)));
        (setup.strategy, setup.strategy_start_us) = (self.strategy, START_US);
        (setup.submitter_count, setup.payment_interval_us) = (2, 25 * MILLISECOND);
        (setup.submission_interval_us, setup.snapshot_interval_entries) = (10 * SECOND, u64::MAX);
        // As at 25,000 transfers a second, a block holds the payments of 1.3 s.
        (setup.core.max_block_operations, setup.core.backlog_operations) = (104, 26);
        if self.is_busy {
            (setup.payment_interval_us, setup.max_execution_delay_us) = (12 * MILLISECOND, 10 * MILLISECOND);
            (setup.core.max_block_operations, setup.core.backlog_operations) = (200, 50);
        }
        if self.has_costs {
            // Each submitter and each transfer stands for 100.
            (setup.submitter_count, setup.payment_interval_us) = (4, 16 * MILLISECOND);
            (setup.core.max_block_operations, setup.core.backlog_operations) = (327, 82);
            setup.cost_model = Some(CostModel { core_count: 4, ..CostModel::new(100, 100) });
        }
        // A node's default limit doubles with a block interval.
        setup.core.max_block_operations *= if self.block_interval_ms.is_some() { 2 } else { 1 };
        setup.block_interval_ms = self.block_interval_ms;
        (setup.site_count, setup.site_delay_us) = (if self.has_sites { 4 } else { 1 }, 15 * MILLISECOND);
        setup
    }

    pub fn run(&self) -> Result<AttackOutcome, Violation> {
        self.run_with_setup(self.create_setup())
    }

    /// `setup` is a variant of the result of `create_setup`.
    pub fn run_with_setup(&self, setup: Setup) -> Result<AttackOutcome, Violation> {
        const SAMPLE_COUNT: u64 = 100;
        let mut simulation = Simulation::new(setup);
        simulation.client.is_submitting = false;
        simulation.run_for(START_US)?;
        if self.changes_epoch {
            simulation.start_epoch_change(simulation.create_next_config(), false);
            simulation.operators.boundary_sequencer = Some(VERIFIER_COUNT + self.faulty_sequencer_count);
        }
        let get_view = |simulation: &Simulation| simulation.get_status(0).map_or(0, |status| status.view);
        let (first_view, mut deposed_percent) = (get_view(&simulation), 0);
        for _ in 0..SAMPLE_COUNT {
            simulation.run_for(self.duration_us / SAMPLE_COUNT)?;
            let mut skipped = simulation.processes[0].machine.skipped_sequencers.keys();
            deposed_percent += u64::from(skipped.any(|node| !simulation.world.checker.is_byzantine(*node)));
        }
        let view_count = get_view(&simulation)
            .saturating_sub(first_view.max(simulation.world.checker.get_committee().get_base_view()));
        // Later payments keep the load up, and do not count.
        let payment_count = simulation.get_payments().len();
        let deadline_us = simulation.get_now_us() + DRAIN_TIMEOUT_US;
        while simulation.get_now_us() < deadline_us
            && simulation.get_payments()[..payment_count].iter().any(|payment| payment.receipt_us.is_none())
        {
            simulation.run_for(100 * MILLISECOND)?;
        }
        let settled_us = simulation.list_payment_latencies_us(START_US + DETECTION_US);
        Ok(AttackOutcome {
            p50_us: settled_us[settled_us.len() / 2],
            p99_us: settled_us[settled_us.len() * 99 / 100],
            max_us: simulation.list_payment_latencies_us(START_US).pop().unwrap_or(0),
            deposed_percent,
            view_count,
            epoch: simulation.get_epoch(),
            usage: simulation.get_peak_usage(),
        })
    }
}
