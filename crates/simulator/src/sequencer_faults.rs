//! Runs production submitters while sequencers are slow or lie.

use attestlog_consensus::ComplaintReason;
use attestlog_storage::CrashMode;
use attestlog_types::NodeIndex;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::{Behavior, MILLISECOND, SECOND, Setup, Simulation, Uplink, Violation};

/// Verifiers learn the normal pace first. Liars lie from the start.
const WARM_UP_US: u64 = 5 * SECOND;
/// The 99th percentile leaves out the payments of this long after the fault begins.
const DETECTION_US: u64 = 10 * SECOND;
const DRAIN_US: u64 = 6 * SECOND;

#[derive(Clone, Copy, Debug)]
pub enum SequencerFault {
    None,
    /// Of the leader.
    Kill,
    /// Of the leader, for 3 s.
    Pause,
    /// Every node pauses for up to this long about once a second, as on a busy machine.
    Hiccups {
        max_pause_ms: u64,
    },
    /// Two sequencers pause for 2 to 30 ms after every 2 to 20 ms, like virtual machines on busy hosts. Every 4 s they are
    /// drawn again.
    Stalls,
    /// Of the next leader.
    Link(Uplink),
    OneLiar(Behavior),
    /// With `Behavior::Accomplice` on just under a third of the verifiers.
    ThreeLiars(Behavior),
}

#[derive(Clone, Copy, Debug)]
pub struct FaultOutcome {
    pub p50_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
    /// The longest time without a receipt.
    pub gap_us: u64,
    /// Why the faulty sequencer, or the first of them, is skipped at the end.
    pub skip_reason: Option<ComplaintReason>,
    pub skips_honest_sequencer: bool,
    pub view_count: u64,
}

/// Pauses each of `nodes` for 2 to 30 ms after every 2 to 20 ms.
pub fn stall_nodes(
    simulation: &mut Simulation,
    nodes: &[NodeIndex],
    duration_us: u64,
) -> Result<(), Violation> {
    let end_us = simulation.get_now_us() + duration_us;
    let mut next_pauses_us = vec![0; nodes.len()];
    while simulation.get_now_us() < end_us {
        let now_us = simulation.get_now_us();
        for (node, next_us) in
            nodes.iter().zip(&mut next_pauses_us).filter(|(_, next_us)| **next_us <= now_us)
        {
            let pause_us = simulation.world.rng.random_range(2 * MILLISECOND..30 * MILLISECOND);
            *next_us =
                now_us + pause_us + simulation.world.rng.random_range(2 * MILLISECOND..20 * MILLISECOND);
            simulation.pause_node(*node, pause_us);
        }
        simulation.run_for(MILLISECOND)?;
    }
    Ok(())
}

/// `setup` has equal stakes, four sequencers and at least one submitter. `duration_us` exceeds `DETECTION_US`.
pub fn run_sequencer_fault(
    mut setup: Setup,
    fault: SequencerFault,
    duration_us: u64,
) -> Result<FaultOutcome, Violation> {
    let first_sequencer = setup.stakes.len() as NodeIndex;
    match fault {
        SequencerFault::OneLiar(behavior) => setup.adversaries.extend([(first_sequencer, behavior)]),
        SequencerFault::ThreeLiars(behavior) => {
            setup.adversaries.extend((first_sequencer..).take(3).map(|node| (node, behavior)));
            let accomplices = (1..).take((setup.stakes.len() - 1) / 3);
            setup.adversaries.extend(accomplices.map(|node| (node, Behavior::Accomplice)));
        }
        _ => {}
    }
    let liars = setup.list_byzantine_nodes();
    let mut simulation = Simulation::new(setup);
    simulation.client.is_submitting = false;
    if liars.is_empty() {
        simulation.run_for(WARM_UP_US)?;
    }
    let (genesis, view) =
        (simulation.get_genesis(), simulation.get_status(0).map_or(0, |status| status.view));
    let faulty_sequencer = match fault {
        SequencerFault::Kill | SequencerFault::Pause => {
            genesis.get_first_committee().get_view_sequencer(view)
        }
        SequencerFault::Link(_) => genesis.get_first_committee().get_view_sequencer(view + 1),
        _ => first_sequencer,
    };
    match fault {
        SequencerFault::Kill => simulation.crash_node(faulty_sequencer, CrashMode::KeepUnsynced),
        SequencerFault::Pause => simulation.pause_node(faulty_sequencer, 3 * SECOND),
        SequencerFault::Link(uplink) => simulation.set_uplink(faulty_sequencer, uplink),
        _ => {}
    }
    let start_us = simulation.get_now_us();
    while simulation.get_now_us() < start_us + duration_us {
        if let SequencerFault::Hiccups { max_pause_ms } = fault {
            let rng = &mut simulation.world.rng;
            let (node, pause_ms) = (
                genesis.get_first_committee().get_nodes().choose_node(|indexes| rng.random_range(indexes)),
                rng.random_range(1..=max_pause_ms),
            );
            simulation.pause_node(node, pause_ms * MILLISECOND);
        }
        if let SequencerFault::Stalls = fault {
            let victims =
                genesis.get_first_committee().get_sequencers().choose_multiple(&mut simulation.world.rng, 2);
            stall_nodes(&mut simulation, &victims, 4 * SECOND)?;
            continue;
        }
        simulation.run_for(SECOND / genesis.nodes.len() as u64)?;
    }
    let mut skipped = simulation.processes[0].machine.skipped_sequencers.clone();
    let view_count = simulation.get_status(0).map_or(0, |status| status.view - view);
    simulation.set_submitting(false);
    simulation.run_for(DRAIN_US)?;

    let latencies_us = simulation.list_payment_latencies_us(start_us + DETECTION_US);
    let receipt_times = simulation.get_payments().iter().filter_map(|payment| payment.receipt_us);
    let mut times_us: Vec<_> =
        receipt_times.filter(|time_us| *time_us > start_us).chain([start_us]).collect();
    times_us.sort_unstable();
    Ok(FaultOutcome {
        p50_us: latencies_us[latencies_us.len() / 2],
        p99_us: latencies_us[latencies_us.len() * 99 / 100],
        max_us: simulation.list_payment_latencies_us(start_us).pop().unwrap_or(0),
        gap_us: times_us.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(duration_us),
        view_count,
        skip_reason: skipped.remove(&faulty_sequencer),
        skips_honest_sequencer: skipped.keys().any(|sequencer| !liars.contains(sequencer)),
    })
}
