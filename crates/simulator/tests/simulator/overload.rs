//! A heavy load on nodes whose work costs processor time.

use attestlog_simulator::{
    CostModel, MAX_NORMAL_P99_US, OverloadOutcome, SECOND, Setup, create_overload_setup, run_overload,
};

fn measure_load(model: CostModel, transfers_per_second: u64) -> OverloadOutcome {
    run_overload(create_overload_setup(0, model, transfers_per_second), 3 * SECOND, false).unwrap()
}

#[test]
fn load_below_the_capacity_is_carried() {
    for (model, rate) in [(CostModel::new(100, 10), 4_000), (CostModel::new(50, 50), 800)] {
        let outcome = measure_load(model, rate);
        // The offered rate is random, and includes the small submitter's.
        assert!(outcome.offered_rate > rate * 19 / 20, "{outcome:?}");
        assert!(outcome.final_rate.abs_diff(outcome.offered_rate) < rate / 20, "{outcome:?}");
        assert!(outcome.p99_us.max(outcome.small_submitter_p99_us) <= MAX_NORMAL_P99_US, "{outcome:?}");
        assert!(outcome.max_send_count <= 2 && outcome.resend_ratio <= 0.04, "{outcome:?}");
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

/// Returns the highest multiple of `step` that is carried, searching upwards from ten times `step`.
fn find_highest_rate(model: CostModel, step: u64) -> u64 {
    let is_carried = |rate: &u64| measure_load(model, *rate).p99_us <= MAX_NORMAL_P99_US;
    (10..).map(|factor| factor * step).take_while(is_carried).last().expect("the first rate is carried")
}

fn check_overload(model: CostModel, step: u64) {
    let highest_rate = find_highest_rate(model, step);
    // At four times the rate, the backlog outgrows the submitters' timeout within this time.
    for (factor, duration_us) in [(2, 6 * SECOND), (4, 20 * SECOND)] {
        let outcome =
            run_overload(create_overload_setup(0, model, factor * highest_rate), duration_us, false).unwrap();
        println!("highest rate {highest_rate}: {outcome:?}");
        assert!(outcome.final_rate * 10 >= highest_rate * 9 && outcome.resend_ratio <= 0.05, "{outcome:?}");
        assert_eq!(outcome.listed_sequencer_count, 0, "{outcome:?}");
    }
    let outcome =
        run_overload(create_overload_setup(0, model, highest_rate * 4 / 5), 13 * SECOND, true).unwrap();
    assert!(outcome.recovery_us.is_some_and(|time_us| time_us <= 10 * SECOND), "{outcome:?}");
    assert_eq!(outcome.listed_sequencer_count, 0, "{outcome:?}");
}

#[test]
fn overload_of_batched_transfers_keeps_the_rate_and_lists_nobody() {
    check_overload(CostModel::new(100, 10), 500);
}

#[test]
fn overload_of_single_signatures_keeps_the_rate_and_lists_nobody() {
    check_overload(CostModel::new(50, 50), 75);
}

/// Returns the final rate with the default limits, on nodes that have the costs of `model`.
fn measure_slow_rate(seed: u64, model: CostModel, pauses_verifiers: bool) -> u64 {
    let setup =
        Setup { cost_model: Some(model), ..create_overload_setup(seed, CostModel::new(100, 10), 1_600) };
    run_overload(setup, 24 * SECOND, pauses_verifiers).unwrap().final_rate
}

fn measure_rate(seed: u64, slowdown: u64, pauses_verifiers: bool) -> u64 {
    measure_slow_rate(seed, CostModel::new(100 * slowdown, 10 * slowdown), pauses_verifiers)
}

/// Nodes five times slower keep 700 transfers a second after a pause, so slower ones must keep as much in proportion.
fn check_proportional_rate(slowdown: u64) {
    for seed in 0..12 {
        let rate = measure_rate(seed, slowdown, true);
        assert!(rate * slowdown >= 700 * 5, "seed {seed}: the rate falls to {rate}");
    }
}

/// Known issue: they keep 290 to 420 of 500.
#[test]
#[should_panic(expected = "the rate falls")]
fn overload_of_nodes_seven_times_slower_keeps_the_rate() {
    check_proportional_rate(7);
}

/// Known issue: they keep about 150 of 350.
#[test]
#[should_panic(expected = "the rate falls")]
fn overload_of_nodes_ten_times_slower_keeps_the_rate() {
    check_proportional_rate(10);
}

/// Known issue: the cluster carries 600 transfers a second, and keeps 40 to 250 of them in an overload.
#[test]
#[should_panic(expected = "the rate falls")]
fn overload_of_nodes_that_receive_slowly_keeps_the_rate() {
    let mut model = CostModel::new(100, 10);
    model.receiving.operation_ns *= 30;
    model.receiving.envelope_ns *= 30;
    for seed in 0..12 {
        let rate = measure_slow_rate(seed, model, false);
        assert!(rate * 10 >= 600 * 9, "seed {seed}: the rate falls to {rate}");
    }
}

/// The nodes need over 1 s for the largest window.
#[test]
fn pause_during_an_overload_of_slow_nodes_keeps_the_rate() {
    // A rate varies by 6% between seeds, so the ratio of two single runs would fail for one seed in five.
    let [steady_rates, rates] =
        [false, true].map(|pauses| Vec::from_iter((0..8).map(|seed| measure_rate(seed, 5, pauses))));
    let [steady_sum, sum] = [&steady_rates, &rates].map(|rates| rates.iter().sum::<u64>());
    // The pause itself takes 5% of the time.
    assert!(
        rates.iter().all(|rate| *rate >= 700) && sum * 100 >= steady_sum * 85,
        "{rates:?} after {steady_rates:?}"
    );
    // A cluster that keeps opening that window falls below 300. Single seeds range from 290 to 420.
    let rates = Vec::from_iter((0..8).map(|seed| measure_rate(seed, 7, true)));
    assert!(rates.iter().sum::<u64>() >= 8 * 330, "{rates:?}");
}
