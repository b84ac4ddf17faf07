use attestlog_simulator::{RunOptions, run_seed};

#[test]
fn same_seed_gives_same_run() {
    for seed in 0..8 {
        let [first, second] = [(); 2].map(|()| run_seed(seed, RunOptions::default()).unwrap());
        assert_eq!(first, second, "seed {seed}");
    }
}
