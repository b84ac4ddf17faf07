//! Offers an open-loop load to an honest cluster whose work costs processor time.

use std::collections::BTreeSet;

use attestlog_consensus::MAX_BLOCK_ENVELOPES;
use attestlog_replica::IntakeLimits;
use attestlog_types::NodeIndex;

use crate::{CostModel, MILLISECOND, Payment, SECOND, Setup, Simulation, Traffic, Violation};

/// A cluster carries a rate if its p99 is at most this.
pub const MAX_NORMAL_P99_US: u64 = 250 * MILLISECOND;
const PAUSE_US: u64 = 1_200 * MILLISECOND;
/// The load runs for this long before the measurement.
const WARM_UP_US: u64 = 3 * SECOND;
/// The load continues for this long after it, so that a late payment exceeds `MAX_NORMAL_P99_US`.
const COOL_DOWN_US: u64 = 2 * MAX_NORMAL_P99_US;
const SAMPLE_INTERVAL_US: u64 = 50 * MILLISECOND;
const RECOVERY_WINDOW_US: u64 = 500 * MILLISECOND;

#[derive(Clone, Copy, Debug)]
pub struct OverloadOutcome {
    /// In transfers a second, as is `final_rate`.
    pub offered_rate: u64,
    /// Counts the receipts that the submitters verified.
    pub final_rate: u64,
    /// Transfers that the submitters sent after the first time, for each final one.
    pub resend_ratio: f64,
    /// The most times that one transfer was sent. A hedge makes it 2, and a retry timeout 4.
    pub max_send_count: u32,
    /// Of all submitters. A transfer without a receipt counts until the end of the run.
    pub p99_us: u64,
    pub small_submitter_p99_us: u64,
    /// The sequencers that some node skipped at some time. All are honest.
    pub listed_sequencer_count: usize,
    pub view_count: u64,
    /// From the end of the pause, or from the start without one, until the p99 of each half second stays at most
    /// `MAX_NORMAL_P99_US`. It is `None` if that of the last one is higher.
    pub recovery_us: Option<u64>,
}

/// Returns 4 verifiers, 4 sequencers, one small submitter, and 40 that together offer `transfers_per_second`. If
/// `model` scales operations and envelopes alike, every transfer has its own signature.
pub fn create_overload_setup(seed: u64, model: CostModel, transfers_per_second: u64) -> Setup {
    let mut setup = Setup::new(seed, &[1; 4], 4);
    let (scale, core) = (model.operation_scale as usize, &mut setup.core);
    let has_single_signatures = model.operation_scale == model.envelope_scale;
    // `ENVELOPE_WEIGHT` is not scaled, which about doubles the weight of a batched envelope.
    let block_operations = core.max_block_operations / scale * if has_single_signatures { 1 } else { 2 };
    // A block takes as long as a real one.
    core.max_block_operations =
        if has_single_signatures { MAX_BLOCK_ENVELOPES } else { core.max_block_operations } / scale;
    core.backlog_operations /= scale;
    let max_envelope_operations = if has_single_signatures { 1 } else { core.max_block_operations / 4 };
    Setup {
        intake_limits: Some(IntakeLimits { block_operations }),
        cost_model: Some(model),
        traffic: Some(Traffic { transfers_per_second, max_envelope_operations }),
        submitter_count: 41,
        payment_interval_us: 20 * MILLISECOND,
        snapshot_interval_entries: u64::MAX,
        ..setup
    }
}

/// Measures for `duration_us`. With `pauses_verifiers`, that time begins with a pause of all verifiers for 1.2 s.
pub fn run_overload(
    setup: Setup,
    duration_us: u64,
    pauses_verifiers: bool,
) -> Result<OverloadOutcome, Violation> {
    let verifier_count = setup.stakes.len() as NodeIndex;
    let mut simulation = Simulation::new(setup);
    simulation.client.is_submitting = false;
    let mut listed_sequencers = BTreeSet::new();
    let mut run_until = |simulation: &mut Simulation, end_us: u64| {
        while simulation.get_now_us() < end_us {
            simulation.run_for(SAMPLE_INTERVAL_US.min(end_us - simulation.get_now_us()))?;
            let machines = simulation.processes.iter().map(|process| &process.machine);
            listed_sequencers.extend(machines.flat_map(|machine| machine.skipped_sequencers.keys().copied()));
        }
        let view = simulation.get_status(0).map_or(0, |status| status.view);
        Ok((view, simulation.submitters.payments.resent_count))
    };
    let period = WARM_UP_US..WARM_UP_US + duration_us;
    let (first_view, first_resent_count) = run_until(&mut simulation, period.start)?;
    simulation.submitters.payments.max_send_count = 0;
    if pauses_verifiers {
        (0..verifier_count).for_each(|node| simulation.pause_node(node, PAUSE_US));
    }
    let (last_view, last_resent_count) = run_until(&mut simulation, period.end)?;
    let max_send_count = simulation.submitters.payments.max_send_count;
    run_until(&mut simulation, period.end + COOL_DOWN_US)?;

    let (payments, now_us) = (simulation.get_payments(), simulation.get_now_us());
    let select_payments = |start_us: u64, end_us: u64| {
        let [start, end] =
            [start_us, end_us].map(|time_us| payments.partition_point(|it| it.sent_us < time_us));
        payments[start..end].iter()
    };
    let measured = select_payments(period.start, period.end);
    let final_count =
        payments.iter().filter(|it| it.receipt_us.is_some_and(|us| period.contains(&us))).count();
    let resume_us = period.start + if pauses_verifiers { PAUSE_US } else { 0 };
    let window_ends_us =
        (resume_us + RECOVERY_WINDOW_US..=period.end).rev().step_by(RECOVERY_WINDOW_US as usize);
    let normal_windows =
        window_ends_us.map(|end_us| (end_us - RECOVERY_WINDOW_US, end_us)).take_while(|(start, end)| {
            compute_p99_us(select_payments(*start, *end), now_us) <= MAX_NORMAL_P99_US
        });
    Ok(OverloadOutcome {
        offered_rate: measured.len() as u64 * SECOND / duration_us,
        final_rate: final_count as u64 * SECOND / duration_us,
        resend_ratio: (last_resent_count - first_resent_count) as f64 / final_count.max(1) as f64,
        max_send_count,
        p99_us: compute_p99_us(measured.clone(), now_us),
        small_submitter_p99_us: compute_p99_us(measured.filter(|it| it.submitter == 0), now_us),
        listed_sequencer_count: listed_sequencers.len(),
        view_count: last_view - first_view,
        recovery_us: normal_windows.last().map(|(start_us, _)| start_us - resume_us),
    })
}

fn compute_p99_us<'a>(payments: impl Iterator<Item = &'a Payment>, now_us: u64) -> u64 {
    let mut latencies_us: Vec<_> = payments.map(|it| it.receipt_us.unwrap_or(now_us) - it.sent_us).collect();
    latencies_us.sort_unstable();
    latencies_us.get(latencies_us.len() * 99 / 100).copied().unwrap_or(0)
}
