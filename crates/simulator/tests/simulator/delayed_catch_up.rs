//! The only honest sequencer catches up while 10 of 31 verifiers and the other three sequencers delay it.

use attestlog_consensus::StateSyncThreshold;
use attestlog_simulator::{Behavior, DataReply, DelayCatchUp, MILLISECOND, SECOND, Setup, Simulation};
use attestlog_storage::CrashMode;
use attestlog_types::NodeIndex;

use crate::RESUME_TIMEOUT_US;

const HONEST_SEQUENCER: NodeIndex = 34;
const STATE_SYNC: Option<StateSyncThreshold> = Some(StateSyncThreshold { cost_per_block: 1, fixed_cost: 50 });

/// A seed, the lying verifiers and the length of the outage in microseconds.
type Case = (u64, [NodeIndex; 10], u64);

/// The liars have the worst positions that a search found for a round robin in replay, and in state sync.
const CASES: [Case; 4] = [
    (25, [0, 1, 2, 5, 8, 9, 10, 11, 12, 14], 6 * SECOND),
    (28, [0, 1, 2, 3, 7, 8, 9, 10, 12, 13], 800 * MILLISECOND),
    (0, [3, 4, 5, 6, 7, 8, 9, 10, 11, 12], 800 * MILLISECOND),
    (6, [3, 4, 5, 6, 7, 8, 9, 10, 11, 12], 6 * SECOND),
];

/// Returns the latency of the slowest payment of the second after the sequencer's restart.
fn measure_slowest_payment_us(
    (seed, verifiers, outage_us): Case,
    liar: DelayCatchUp,
    threshold: Option<StateSyncThreshold>,
) -> u64 {
    let mut setup = Setup::new(seed, &[1; 31], 4);
    let liars = verifiers.into_iter().chain(31..HONEST_SEQUENCER);
    setup.adversaries.extend(liars.map(|node| (node, Behavior::DelayCatchUp(liar))));
    (setup.submitter_count, setup.submission_interval_us) = (1, 10 * SECOND);
    (setup.core.state_sync_threshold, setup.core.max_block_spacing_us) = (threshold, 10 * MILLISECOND);
    // The liars begin only at the end of the outage, so that the log and the state change before.
    setup.strategy_start_us = outage_us + 300 * MILLISECOND;
    let mut simulation = Simulation::new(setup);
    simulation.run_for(500 * MILLISECOND).unwrap();
    simulation.crash_node(HONEST_SEQUENCER, CrashMode::KeepUnsynced);
    simulation.run_for(outage_us).unwrap();
    simulation.start_node(HONEST_SEQUENCER, 0);
    let (start_us, first_index) = (simulation.get_now_us(), simulation.get_payments().len());
    simulation.check_payment_delays(first_index, start_us + SECOND, 20 * SECOND).unwrap();
    *simulation.list_payment_latencies_us(start_us).last().unwrap()
}

fn require_timely_payments(liar: DelayCatchUp, threshold: Option<StateSyncThreshold>) {
    let latencies_us = CASES.map(|case| measure_slowest_payment_us(case, liar, threshold));
    println!("{liar:?}: {latencies_us:?}");
    assert!(latencies_us.iter().all(|latency_us| *latency_us < RESUME_TIMEOUT_US));
}

fn create_liar(data_reply: DataReply) -> DelayCatchUp {
    DelayCatchUp { data_reply, offers_withheld_heads: false }
}

#[test]
fn replay_tolerates_silent_peers() {
    require_timely_payments(create_liar(DataReply::Missing), None);
}

#[test]
fn replay_tolerates_refusals_just_before_the_timeout() {
    require_timely_payments(create_liar(DataReply::Unavailable { delay_us: 950 * MILLISECOND }), None);
}

#[test]
fn replay_tolerates_refusals_just_before_the_hedge() {
    require_timely_payments(create_liar(DataReply::Unavailable { delay_us: 90 * MILLISECOND }), None);
}

#[test]
fn replay_tolerates_single_blocks_just_before_the_timeout() {
    require_timely_payments(create_liar(DataReply::OneBlock { delay_us: 950 * MILLISECOND }), None);
}

#[test]
fn replay_tolerates_single_blocks_just_before_the_hedge() {
    require_timely_payments(create_liar(DataReply::OneBlock { delay_us: 90 * MILLISECOND }), None);
}

#[test]
fn state_sync_tolerates_heads_with_withheld_certificates() {
    for data_reply in [DataReply::Unavailable { delay_us: 0 }, DataReply::Missing] {
        require_timely_payments(DelayCatchUp { data_reply, offers_withheld_heads: true }, STATE_SYNC);
    }
}

#[test]
fn state_sync_tolerates_silent_sources() {
    require_timely_payments(create_liar(DataReply::Missing), STATE_SYNC);
}

#[test]
fn state_sync_tolerates_refusals_just_before_the_hedge() {
    require_timely_payments(create_liar(DataReply::Unavailable { delay_us: 480 * MILLISECOND }), STATE_SYNC);
}

#[test]
fn state_sync_tolerates_single_blocks_just_before_the_hedge() {
    require_timely_payments(create_liar(DataReply::OneBlock { delay_us: 480 * MILLISECOND }), STATE_SYNC);
}
