//! A national payment system's load at a thirty-second of its size, while a third of the stake is down. See
//! `journal/faults-at-the-rate.md`.

use attestlog_replica::IntakeLimits;
use attestlog_storage::CrashMode;
use attestlog_types::NodeIndex;
use rand::Rng;

use crate::overload::compute_p99_us;
use crate::{CostModel, MILLISECOND, SECOND, Setup, Simulation, Traffic, UnitCosts, Violation};

const SCALE: u64 = 32;
const FAULT_START_SECOND: u64 = 10;
const VERIFIER_COUNT: NodeIndex = 4;
/// The quorum needs it once the last verifier is down.
const SLOW_VERIFIER: NodeIndex = 0;
const MAX_STALL_US: u64 = 30 * MILLISECOND;

#[derive(Clone, Debug)]
pub struct NationalOutcome {
    /// For each second from the fault on, of the payments that began in it.
    pub p99s_us: Vec<u64>,
    pub max_latency_us: u64,
    pub view_count: u64,
    /// Transfers that the submitters sent after the first time, for each one.
    pub resend_ratio: f64,
}

/// The costs are those of verifiers of 4 cores, which are full at 400,000 transfers/s of this load, and at 1,200,000/s in
/// large envelopes. One verifier's are `slow_cost_percent` of those.
pub fn create_national_setup(seed: u64, slow_cost_percent: u64) -> Setup {
    let mut setup = Setup::new(seed, &[1; VERIFIER_COUNT as usize], 4);
    setup.core.max_block_operations /= SCALE as usize;
    setup.core.backlog_operations /= SCALE as usize;
    let frame_costs = UnitCosts { fixed_ns: 2_000, byte_ns: 0, envelope_ns: 500, operation_ns: 50 };
    let cost_model = CostModel {
        core_count: 4,
        receiving: frame_costs,
        sending: UnitCosts { envelope_ns: 50, operation_ns: 10, ..frame_costs },
        execution: UnitCosts { fixed_ns: 300_000, byte_ns: 0, envelope_ns: 1_500, operation_ns: 800 },
        signature_ns: 4_000,
        ..CostModel::new(SCALE, SCALE)
    };
    let sequencer_costs = (VERIFIER_COUNT..VERIFIER_COUNT + 4).map(|node| (node, 50));
    let traffic = Traffic {
        transfers_per_second: 250_000 / SCALE,
        max_envelope_operations: 128,
        payments_per_event: 1,
    };
    Setup {
        intake_limits: Some(IntakeLimits { block_operations: setup.core.max_block_operations }),
        cost_model: Some(cost_model),
        cost_percents: sequencer_costs.chain([(SLOW_VERIFIER, slow_cost_percent)]).collect(),
        traffic: Some(traffic),
        submitter_count: 3_000 / SCALE as usize,
        site_count: 4,
        site_delay_us: 15 * MILLISECOND,
        snapshot_interval_entries: u64::MAX,
        ..setup
    }
}

/// Kills a verifier, so that every quorum needs the slow one. That one also stalls for `stall_percent` of the time.
pub fn run_national_load(
    setup: Setup,
    stall_percent: u64,
    seconds: u64,
) -> Result<NationalOutcome, Violation> {
    let mut simulation = Simulation::new(setup);
    simulation.client.is_submitting = false;
    simulation.run_for(FAULT_START_SECOND * SECOND)?;
    let read_counters = |simulation: &Simulation| {
        let view = simulation.get_status(SLOW_VERIFIER).map_or(0, |status| status.view);
        (view, simulation.submitters.payments.resent_count, simulation.get_payments().len())
    };
    let (first_view, first_resent_count, first_index) = read_counters(&simulation);
    simulation.crash_node(VERIFIER_COUNT - 1, CrashMode::KeepUnsynced);
    let mut next_print = 0;
    while simulation.get_now_us() < (FAULT_START_SECOND + seconds) * SECOND {
        let stall_us = simulation.world.rng.random_range(1..=MAX_STALL_US);
        if simulation.world.rng.random_range(0..100) < stall_percent {
            simulation.pause_node(SLOW_VERIFIER, stall_us);
        }
        simulation.run_for(stall_us + 1)?;
        if simulation.get_now_us() >= next_print && std::env::var("SHOW").is_ok() {
            next_print = simulation.get_now_us() + 100_000;
            let mut line = format!(
                "{:.1} v{} h{}",
                simulation.get_now_us() as f64 / 1e6,
                read_counters(&simulation).0,
                simulation.get_published_height()
            );
            for node in 4..8 {
                let it = simulation.processes[node]
                    .runtime
                    .as_ref()
                    .unwrap()
                    .replica
                    .intake
                    .lock()
                    .get_statistics();
                let status = simulation.get_status(node as NodeIndex).unwrap();
                line += &format!(
                    " | {}{:3}/{:3} {:?}",
                    if status.leading { '*' } else { ' ' },
                    it.stream_weight * 32 / 1000,
                    it.window_weight * 32 / 1000,
                    status.last_term_end
                );
            }
            println!("{line} resent {}", read_counters(&simulation).1);
        }
    }
    let (last_view, last_resent_count, last_index) = read_counters(&simulation);
    simulation.run_for(2 * SECOND)?;
    let (payments, now_us) = (&simulation.get_payments()[first_index..last_index], simulation.get_now_us());
    let by_second = payments.chunk_by(|first, next| first.sent_us / SECOND == next.sent_us / SECOND);
    Ok(NationalOutcome {
        p99s_us: by_second.take(seconds as usize).map(|it| compute_p99_us(it.iter(), now_us)).collect(),
        max_latency_us: payments
            .iter()
            .map(|it| it.receipt_us.unwrap_or(now_us) - it.sent_us)
            .max()
            .unwrap_or(0),
        view_count: last_view - first_view,
        resend_ratio: (last_resent_count - first_resent_count) as f64 / payments.len() as f64,
    })
}
