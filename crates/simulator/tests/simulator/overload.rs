//! A heavy load on nodes whose work costs processor time.

use attestlog_simulator::{
    CostModel, MAX_NORMAL_P99_US, OverloadOutcome, SECOND, create_overload_setup, run_overload,
};

fn measure_load(model: CostModel, transfers_per_second: u64) -> OverloadOutcome {
    run_overload(create_overload_setup(0, model, transfers_per_second), 3 * SECOND, false).unwrap()
}

#[test]
fn load_below_the_capacity_is_carried() {
    for (model, rate) in [(CostModel::new(100, 10), 4_000), (CostModel::new(50, 50), 800)] {
        let outcome = measure_load(model, rate);
        assert!(outcome.final_rate.abs_diff(rate) < rate / 10, "{outcome:?}");
        assert!(outcome.p99_us.max(outcome.small_submitter_p99_us) <= MAX_NORMAL_P99_US, "{outcome:?}");
        assert!(outcome.resend_ratio < 0.05, "{outcome:?}");
        assert_eq!((outcome.listed_sequencer_count, outcome.recovery_us), (0, Some(0)), "{outcome:?}");
    }
}

#[test]
fn each_cost_bounds_the_final_rate() {
    const RATE: u64 = 800;
    // Each change alone makes a transfer with its own signature occupy one thread for 2.5 ms.
    const COST_NS: u64 = 2 * 1_000_000_000 / RATE / 50;
    let changes: [fn(&mut CostModel); 6] = [
        |model| model.execution.operation_ns = COST_NS,
        |model| model.execution.envelope_ns = COST_NS,
        |model| model.receiving.operation_ns = COST_NS,
        |model| model.receiving.envelope_ns = COST_NS,
        |model| model.sending.operation_ns = COST_NS,
        |model| model.signature_ns = COST_NS,
    ];
    for change in changes {
        let mut model = CostModel::new(50, 50);
        change(&mut model);
        let outcome = measure_load(model, RATE);
        assert!(outcome.final_rate <= RATE / 2, "{model:?} gave {outcome:?}");
    }
}
