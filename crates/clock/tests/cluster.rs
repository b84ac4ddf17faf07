//! Clusters of `NodeClock`s on virtual machines, for up to hours.

use attestlog_clock::{ClockMessage, DurableClockState, MachineTime, NodeClock, STEP_INTERVAL_US};
use attestlog_types::NodeIndex;
use attestlog_types::testing::TestCluster;

const MS: i64 = 1_000;
const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;
const START_US: i64 = 1_800_000_000 * SECOND;
const ONE_WAY_DELAY_US: u64 = 10_000;

struct Machine {
    clock: NodeClock,
    boot_us: i64,
    /// How much faster than true time the boot clock runs.
    drift_ppm: i64,
    wall_error_us: i64,
    /// A liar adds this to each asker's own time, and reports the sum as both of its clocks.
    lie_us: Option<i64>,
    is_up: bool,
    /// It has no block yet.
    is_lagging: bool,
}

/// The last machine is a sequencer.
struct Cluster {
    keys: TestCluster,
    machines: Vec<Machine>,
    true_us: i64,
    final_timestamp_us: u64,
}

impl Cluster {
    /// Every machine has just booted.
    fn new(stakes: &[u64]) -> Self {
        let keys = TestCluster::new(stakes, 1, 1);
        let create_machine = |node| Machine {
            clock: NodeClock::new(
                &keys.genesis,
                keys.committee.clone(),
                node,
                DurableClockState::default(),
                MachineTime { boot_us: 0, wall_us: 0 },
            ),
            boot_us: 0,
            drift_ppm: 0,
            wall_error_us: 0,
            lie_us: None,
            is_up: true,
            is_lagging: false,
        };
        let machines = keys.committee.get_nodes().map(create_machine).collect();
        Self { keys, machines, true_us: START_US, final_timestamp_us: 0 }
    }

    fn start(stakes: &[u64]) -> Self {
        let mut cluster = Self::new(stakes);
        cluster.run_for(SECOND);
        cluster
    }

    fn read_clocks(&self, node: usize) -> MachineTime {
        let machine = &self.machines[node];
        MachineTime {
            boot_us: machine.boot_us as u64,
            wall_us: (self.true_us + machine.wall_error_us) as u64,
        }
    }

    fn restart_node(&mut self, node: usize, is_reboot: bool) {
        let mut state = self.machines[node].clock.get_durable_state();
        state.anchor_us.take_if(|_| is_reboot);
        self.machines[node].boot_us *= i64::from(!is_reboot);
        self.machines[node].clock = NodeClock::new(
            &self.keys.genesis,
            self.keys.committee.clone(),
            node as NodeIndex,
            state,
            self.read_clocks(node),
        );
    }

    /// Neither clock of the machines of `nodes` counts `duration_us`, and no node runs during it.
    fn pause_machines(&mut self, nodes: &[usize], duration_us: i64) {
        self.true_us += duration_us;
        for (node, machine) in self.machines.iter_mut().enumerate() {
            match nodes.contains(&node) {
                true => machine.wall_error_us -= duration_us,
                false => machine.boot_us += duration_us,
            }
        }
    }

    fn set_wall_errors(&mut self, nodes: impl IntoIterator<Item = usize>, error_us: i64) {
        nodes.into_iter().for_each(|node| self.machines[node].wall_error_us = error_us);
    }

    fn get_error_us(&self, node: usize) -> i64 {
        self.machines[node].boot_us + self.machines[node].clock.get_offset_us() - self.true_us
    }

    fn find_message(&self, node: usize) -> Option<String> {
        self.machines[node].clock.find_problem(self.read_clocks(node)).map(|problem| problem.message)
    }

    /// Returns the largest error of an honest node during the run.
    fn run_for(&mut self, duration_us: i64) -> i64 {
        let (step_us, mut max_error_us) = (STEP_INTERVAL_US as i64, 0);
        for _ in 0..duration_us / step_us {
            self.true_us += step_us;
            self.machines.iter_mut().for_each(|it| it.boot_us += step_us + step_us * it.drift_ppm / SECOND);
            for node in 0..self.machines.len() {
                if self.machines[node].is_up && self.machines[node].lie_us.is_none() {
                    self.run_step(node);
                    max_error_us = max_error_us.max(self.get_error_us(node).abs());
                }
            }
        }
        max_error_us
    }

    fn run_step(&mut self, node: usize) {
        let now = self.read_clocks(node);
        let final_timestamp_us = if self.machines[node].is_lagging { 0 } else { self.final_timestamp_us };
        let Some(request) = self.machines[node].clock.run_step(now, final_timestamp_us) else { return };
        let add_delay = |time: MachineTime, delay_us| MachineTime {
            boot_us: time.boot_us + delay_us,
            wall_us: time.wall_us + delay_us,
        };
        for peer in 0..self.machines.len() - 1 {
            let peer_now = add_delay(self.read_clocks(peer), ONE_WAY_DELAY_US);
            let reply = match self.machines[peer].lie_us {
                _ if peer == node || !self.machines[peer].is_up => continue,
                Some(lie_us) => {
                    let time_us =
                        (self.true_us + self.get_error_us(node)).saturating_add(lie_us).max(0) as u64;
                    ClockMessage::Reply {
                        sent_us: now.boot_us,
                        time_us: Some(time_us),
                        wall_us: time_us,
                        exceeds_budget: false,
                        spent_step_budget_us: if lie_us < 0 { u64::MAX } else { 0 },
                    }
                }
                None => {
                    self.machines[peer].clock.handle_message(node as NodeIndex, request, peer_now).unwrap()
                }
            };
            let arrival = add_delay(now, 2 * ONE_WAY_DELAY_US);
            self.machines[node].clock.handle_message(peer as NodeIndex, reply, arrival);
        }
    }

    #[track_caller]
    fn expect_errors_below(&mut self, duration_us: i64, limit_us: i64) {
        let error_us = self.run_for(duration_us);
        assert!(error_us < limit_us, "the largest error is {error_us} us");
    }
}

#[test]
fn step_of_any_wall_clocks_moves_no_time_and_is_named() {
    for (step_us, text) in [(HOUR, "3600.0 s ahead of"), (-HOUR, "3600.0 s behind")] {
        for count in 1..=8 {
            let mut cluster = Cluster::start(&[1; 7]);
            cluster.set_wall_errors(0..count, step_us);
            cluster.expect_errors_below(20 * SECOND, 20 * MS);
            (0..8).for_each(|node| cluster.restart_node(node, false));
            cluster.expect_errors_below(20 * SECOND, 20 * MS);
            // The three others have a blocking stake.
            (0..4).for_each(|node| cluster.restart_node(node, true));
            cluster.run_for(SECOND);
            cluster.expect_errors_below(20 * SECOND, 20 * MS);
            let message = cluster.find_message(0).unwrap();
            assert!(message.contains(&format!("the clock of verifier-0 is {text}")), "{message}");
            assert_eq!(message.contains("accept-clock"), step_us > 0 && count >= 4);
            cluster.set_wall_errors(0..count, 0);
            assert_eq!(cluster.find_message(0), None);
        }
    }
}

#[test]
fn cold_start_takes_the_stake_weighted_median() {
    for error_us in [HOUR, -HOUR, 3 * SECOND] {
        let mut cluster = Cluster::new(&[1, 1, 1, 1, 3, 2]);
        cluster.set_wall_errors([0, 1, 2, 3, 6], error_us);
        cluster.run_for(3 * SECOND);
        assert!(cluster.machines.iter().all(|machine| machine.clock.get_anchor_us().is_some()));
        cluster.expect_errors_below(60 * SECOND, 20 * MS);
    }
}

#[test]
fn rebooted_majority_waits_for_anchors_that_answer_late() {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.set_wall_errors(0..8, HOUR);
    (0..4).for_each(|node| cluster.restart_node(node, true));
    (5..7).for_each(|node| cluster.machines[node].is_up = false);
    cluster.run_for(SECOND);
    (5..7).for_each(|node| cluster.machines[node].is_up = true);
    cluster.run_for(SECOND);
    // A node may take its anchor from one that has just taken its own, which adds two one-way delays.
    cluster.expect_errors_below(10 * SECOND, 30 * MS);
}

#[test]
fn cold_start_before_the_last_block_follows_the_correction() {
    let mut cluster = Cluster::new(&[1; 4]);
    cluster.final_timestamp_us = START_US as u64;
    cluster.set_wall_errors(0..5, -HOUR);
    cluster.run_for(60 * SECOND);
    assert!(cluster.find_message(0).unwrap().contains("3540.0 s behind the last block"));
    cluster.set_wall_errors(0..5, 0);
    cluster.run_for(SECOND);
    cluster.expect_errors_below(SECOND, 20 * MS);
}

#[test]
fn drift_and_small_steps_are_followed() {
    let mut cluster = Cluster::start(&[1; 4]);
    // The drift adds up to 18 s and more, beyond what a single step may be.
    for (machine, drift_ppm) in cluster.machines.iter_mut().zip([500, 1000, 2000, 500, -2000]) {
        machine.drift_ppm = drift_ppm;
    }
    cluster.expect_errors_below(10 * HOUR, 30 * MS);
    cluster.pause_machines(&[0, 1, 2, 3, 4], 5 * SECOND);
    cluster.set_wall_errors(0..5, 0);
    cluster.run_for(700 * SECOND);
    cluster.expect_errors_below(SECOND, 30 * MS);
}

#[test]
fn paused_machines_heal_without_their_wall_clocks() {
    let mut cluster = Cluster::start(&[1; 4]);
    cluster.pause_machines(&[0, 1, 4], 600 * SECOND);
    cluster.run_for(SECOND);
    cluster.expect_errors_below(SECOND, 50 * MS);
}

#[test]
fn liars_cannot_move_the_time_at_once_or_little_by_little() {
    for lie_us in [i64::MAX, HOUR, 9 * SECOND, 300 * MS, 30 * MS].into_iter().flat_map(|it| [it, -it]) {
        for is_cold_start in [false, true] {
            let stakes = [33, 17, 17, 17, 16];
            let mut cluster = if is_cold_start { Cluster::new(&stakes) } else { Cluster::start(&stakes) };
            cluster.machines[0].lie_us = Some(lie_us);
            for (node, error_us) in [(1, 100 * MS), (2, -100 * MS)] {
                cluster.set_wall_errors([node], error_us);
            }
            cluster.expect_errors_below(HOUR, 120 * MS);
            // The honest nodes that answer are a minority of all stake.
            cluster.machines[3].is_up = false;
            cluster.machines[4].is_up = false;
            cluster.expect_errors_below(HOUR, 120 * MS);
        }
    }
}

#[test]
fn liars_and_a_paused_machine_cannot_take_the_time_below_the_last_block() {
    let mut cluster = Cluster::start(&[33, 20, 24, 23]);
    cluster.pause_machines(&[1], 60 * SECOND);
    cluster.final_timestamp_us = cluster.true_us as u64;
    cluster.machines[0].lie_us = Some(-HOUR);
    cluster.run_for(2 * SECOND);
    cluster.expect_errors_below(60 * SECOND, 3 * SECOND);
}

#[test]
fn large_step_is_followed_once_half_of_the_stake_has_accepted_it() {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.set_wall_errors(0..8, HOUR);
    for node in 0..4 {
        cluster.expect_errors_below(10 * SECOND, 20 * MS);
        let offset_us = cluster.read_clocks(node).get_wall_offset_us();
        cluster.machines[node].clock.set_accepted_offset(Some(offset_us));
    }
    cluster.run_for(SECOND);
    cluster.machines.iter_mut().for_each(|machine| machine.clock.set_accepted_offset(None));
    cluster.run_for(10 * SECOND);
    assert!((0..8).all(|node| (cluster.get_error_us(node) - HOUR).abs() < 20 * MS));
    assert_eq!(cluster.find_message(7), None);
}

/// Seven verifiers, of which up to two lie by the error of the rebooted clocks, and any number are down.
#[test]
fn reboots_with_wrong_clocks_set_no_wrong_anchor_without_a_cold_start() {
    for error_us in [HOUR, -HOUR, 50 * SECOND, -50 * SECOND] {
        for (liar_count, reboot_end) in (0..=2).flat_map(|count| (count + 1..=4).map(move |end| (count, end)))
        {
            for up_count in reboot_end..=7 {
                let mut cluster = Cluster::start(&[1; 7]);
                cluster.machines[..liar_count].iter_mut().for_each(|machine| machine.lie_us = Some(error_us));
                cluster.set_wall_errors(liar_count..reboot_end, error_us);
                (liar_count..reboot_end).for_each(|node| cluster.restart_node(node, true));
                cluster.machines[up_count..7].iter_mut().for_each(|machine| machine.is_up = false);
                cluster.run_for(10 * SECOND);
                if error_us > 0 && up_count >= 5 {
                    cluster.expect_errors_below(SECOND, 30 * MS);
                }
                cluster.machines.iter_mut().for_each(|machine| machine.is_up = true);
                cluster.run_for(SECOND);
                cluster.expect_errors_below(SECOND, 30 * MS);
            }
        }
    }
}

#[test]
fn few_anchors_and_one_right_clock_outvote_a_fast_majority() {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.set_wall_errors(0..4, HOUR);
    (0..5).for_each(|node| cluster.restart_node(node, true));
    cluster.run_for(SECOND);
    cluster.expect_errors_below(60 * SECOND, 30 * MS);
}

#[test]
fn rebooted_half_follows_two_anchors_that_disagree() {
    let mut cluster = Cluster::start(&[1; 4]);
    for (node, error_us) in [(0, 4 * SECOND), (1, 4 * SECOND + 400 * MS)] {
        let (now, anchor_us) =
            (cluster.read_clocks(node), cluster.machines[node].clock.get_offset_us() + error_us);
        let state = DurableClockState { anchor_us: Some(anchor_us), spent_step_budget_us: 0 };
        let (genesis, committee) = (&cluster.keys.genesis, cluster.keys.committee.clone());
        cluster.machines[node].clock = NodeClock::new(genesis, committee, node as NodeIndex, state, now);
    }
    (2..4).for_each(|node| cluster.restart_node(node, true));
    cluster.run_for(SECOND);
    for node in 0..5 {
        assert!((cluster.get_error_us(node) - 4 * SECOND).abs() < 500 * MS, "node {node}");
    }
}

#[test]
fn cold_start_counts_missing_verifiers_against_a_wrong_minority() {
    for error_us in [HOUR, -HOUR] {
        let mut cluster = Cluster::new(&[1; 7]);
        cluster.set_wall_errors(0..3, error_us);
        cluster.machines[5..7].iter_mut().for_each(|machine| machine.is_up = false);
        cluster.run_for(10 * SECOND);
        assert!((0..5).all(|node| cluster.get_error_us(node) < 30 * MS));
        cluster.machines.iter_mut().for_each(|machine| machine.is_up = true);
        cluster.run_for(3 * SECOND);
        cluster.expect_errors_below(SECOND, 30 * MS);
    }
}

#[test]
fn one_slow_clock_in_a_bare_quorum_does_not_delay_the_others() {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.set_wall_errors([0], -HOUR);
    (0..3).for_each(|node| cluster.restart_node(node, true));
    cluster.machines[5..7].iter_mut().for_each(|machine| machine.is_up = false);
    cluster.run_for(SECOND);
    cluster.expect_errors_below(60 * SECOND, 30 * MS);
}

#[test]
fn forward_step_of_a_quorum_is_followed_at_once_and_undone_by_slewing() {
    for step_us in [2 * SECOND, 9_500 * MS, 20 * SECOND, 30 * SECOND] {
        for (count, expected_step_us) in [(4, 0), (5, step_us), (8, step_us)] {
            let mut cluster = Cluster::start(&[1; 7]);
            cluster.set_wall_errors(0..count, step_us);
            cluster.run_for(if count == 8 { 500 * MS } else { 1_500 * MS });
            for node in 0..8 {
                let error_us = cluster.get_error_us(node) - expected_step_us;
                assert!(
                    error_us.abs() < 50 * MS,
                    "{count} clocks stepped {step_us} us: node {node} is off by {error_us} us"
                );
            }
            cluster.set_wall_errors(0..count, 0);
            cluster.run_for(101 * step_us);
            cluster.expect_errors_below(SECOND, 30 * MS);
        }
    }
}

#[test]
fn successive_steps_do_not_add_up_to_more_than_half_of_the_id_window() {
    let mut cluster = Cluster::start(&[1; 7]);
    for step_count in 1..=10 {
        cluster.set_wall_errors(0..8, step_count * 10 * SECOND);
        cluster.expect_errors_below(5 * SECOND, 31 * SECOND);
    }
    assert!(cluster.get_error_us(0) > 29 * SECOND);
    assert!(cluster.find_message(0).unwrap().contains("accept-clock"));
}

#[test]
fn node_that_follows_a_step_after_the_wall_clocks_were_corrected_spends_its_budget() {
    let mut cluster = Cluster::start(&[1; 4]);
    cluster.machines[3].is_up = false;
    for error_us in [20 * SECOND, 0] {
        cluster.set_wall_errors(0..5, error_us);
        cluster.run_for(3 * SECOND);
    }
    cluster.machines[3].is_up = true;
    cluster.run_for(SECOND);
    assert!(cluster.get_error_us(3) > 19 * SECOND);
    assert!(cluster.machines[3].clock.get_durable_state().spent_step_budget_us > 19 * SECOND);
}

#[test]
fn verifiers_that_rebooted_during_a_step_cannot_add_another() {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.machines[..2].iter_mut().for_each(|machine| machine.is_up = false);
    cluster.set_wall_errors(0..8, 20 * SECOND);
    cluster.run_for(3 * SECOND);
    for node in 0..2 {
        cluster.machines[node].is_up = true;
        cluster.restart_node(node, true);
    }
    cluster.run_for(SECOND);
    cluster.machines[2..4].iter_mut().for_each(|machine| machine.lie_us = Some(20 * SECOND));
    cluster.set_wall_errors(0..8, 40 * SECOND);
    cluster.expect_errors_below(5 * SECOND, 21 * SECOND);
}

#[test]
fn restarts_and_reboots_do_not_refill_the_step_budget() {
    for is_reboot in [false, true] {
        let mut cluster = Cluster::start(&[1; 7]);
        for step_count in 1..=4 {
            cluster.set_wall_errors(0..8, step_count * 20 * SECOND);
            cluster.expect_errors_below(5 * SECOND, 21 * SECOND);
            for node in 0..8 {
                cluster.restart_node(node, is_reboot);
                cluster.run_for(SECOND);
            }
        }
        assert!((19 * SECOND..21 * SECOND).contains(&cluster.get_error_us(0)));
    }
}

#[test]
fn lagging_verifiers_spread_no_anchor_that_the_last_block_disproves() {
    for lagging_count in 1..=2 {
        let mut cluster = Cluster::new(&[1; 4]);
        cluster.final_timestamp_us = (START_US - 600 * SECOND) as u64;
        cluster.set_wall_errors(0..5, -3 * HOUR);
        for is_lagging in [true, false] {
            cluster.machines[4 - lagging_count..4].iter_mut().for_each(|it| it.is_lagging = is_lagging);
            cluster.run_for(3 * SECOND);
        }
        for node in 0..5 {
            cluster.set_wall_errors([node], 0);
            cluster.run_for(3 * SECOND);
        }
        cluster.expect_errors_below(10 * SECOND, 30 * MS);
    }
}

#[test]
fn paused_verifier_rejoins_the_later_anchor_while_half_of_the_stake_has_rebooted_with_slow_clocks() {
    for error_us in [-HOUR, -17 * SECOND] {
        let mut cluster = Cluster::start(&[1; 4]);
        cluster.pause_machines(&[1], 15 * SECOND);
        cluster.set_wall_errors([1], 0);
        cluster.set_wall_errors([2, 3], error_us);
        (2..4).for_each(|node| cluster.restart_node(node, true));
        cluster.run_for(2 * SECOND);
        // The time slews by 1% towards slow clocks that are near enough.
        cluster.expect_errors_below(10 * SECOND, 150 * MS);
    }
}

#[test]
fn node_without_an_anchor_offers_clients_only_an_estimate_that_a_quorum_gave() {
    let mut cluster = Cluster::new(&[1; 4]);
    let has_time = |cluster: &Cluster| cluster.machines[0].clock.find_cluster_offset_us().is_some();
    cluster.final_timestamp_us = START_US as u64;
    cluster.machines[2..4].iter_mut().for_each(|machine| machine.is_up = false);
    cluster.run_for(5 * SECOND);
    assert!(!has_time(&cluster), "without a quorum");
    cluster.set_wall_errors(0..5, -HOUR);
    cluster.run_for(SECOND);
    cluster.machines[2].is_up = true;
    cluster.run_for(5 * SECOND);
    assert!(!has_time(&cluster), "before the last block");
    cluster.set_wall_errors([0, 1, 2], HOUR);
    cluster.set_wall_errors([1], 0);
    cluster.run_for(SECOND);
    assert!(has_time(&cluster) && cluster.get_error_us(0).abs() < 20 * MS);
}

#[test]
fn quorum_of_liars_and_verifiers_that_rebooted_during_a_step_cannot_add_another() {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.machines[..2].iter_mut().for_each(|machine| machine.is_up = false);
    cluster.set_wall_errors(0..8, 20 * SECOND);
    cluster.run_for(3 * SECOND);
    // The third is new, and has no stored budget.
    let (genesis, committee) = (cluster.keys.genesis.clone(), cluster.keys.committee.clone());
    cluster.machines[2].clock =
        NodeClock::new(&genesis, committee, 2, Default::default(), cluster.read_clocks(2));
    for node in 0..2 {
        cluster.machines[node].is_up = true;
        cluster.restart_node(node, true);
    }
    cluster.run_for(SECOND);
    cluster.machines[3..5].iter_mut().for_each(|machine| machine.lie_us = Some(20 * SECOND));
    cluster.set_wall_errors(0..8, 40 * SECOND);
    assert!(cluster.run_for(5 * SECOND) < 21 * SECOND, "the second step was followed");
}

/// The liars confirm the stepped time, and state that it has cost no budget.
#[test]
fn liars_cannot_hide_a_step_from_verifiers_that_missed_it() {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.machines[..2].iter_mut().for_each(|machine| machine.is_up = false);
    cluster.set_wall_errors(0..8, 20 * SECOND);
    cluster.run_for(3 * SECOND);
    cluster.machines[3..5].iter_mut().for_each(|machine| machine.lie_us = Some(0));
    for node in 0..2 {
        cluster.machines[node].is_up = true;
        cluster.restart_node(node, true);
        cluster.run_for(SECOND);
        assert!(cluster.machines[node].clock.get_durable_state().spent_step_budget_us > 19 * SECOND);
    }
}

#[test]
fn liars_cannot_spend_the_step_budget_of_a_rebooted_verifier() {
    for mut cluster in [Cluster::new(&[3, 3, 2, 2]), Cluster::start(&[3, 3, 2, 2])] {
        cluster.machines[0].lie_us = Some(-MS);
        cluster.restart_node(1, true);
        cluster.run_for(SECOND);
        cluster.set_wall_errors(0..5, 20 * SECOND);
        cluster.run_for(2 * SECOND);
        assert!((1..5).all(|node| (cluster.get_error_us(node) - 20 * SECOND).abs() < 100 * MS));
    }
}

#[test]
fn liar_cannot_spend_the_step_budget_of_a_verifier_that_reboots_while_another_is_late() {
    let mut cluster = Cluster::start(&[3, 3, 2, 2]);
    cluster.machines[0].lie_us = Some(-MS);
    cluster.restart_node(1, true);
    for is_up in [false, true] {
        cluster.machines[3].is_up = is_up;
        cluster.run_for(SECOND);
    }
    let spent_us = cluster.machines[1].clock.get_durable_state().spent_step_budget_us;
    assert!(spent_us < SECOND, "the liar has spent the budget");
    cluster.set_wall_errors(0..5, 20 * SECOND);
    cluster.run_for(2 * SECOND);
    assert!((1..5).all(|node| (cluster.get_error_us(node) - 20 * SECOND).abs() < 100 * MS));
}

/// Known issue: `clock.toml` does not say which part of the spent budget was adopted.
#[test]
#[should_panic(expected = "the liar has spent the budget")]
fn liar_cannot_spend_the_step_budget_of_a_verifier_that_restarts_again_while_another_is_late() {
    let mut cluster = Cluster::start(&[3, 3, 2, 2]);
    cluster.machines[0].lie_us = Some(-MS);
    for is_reboot in [true, false] {
        cluster.machines[3].is_up = !is_reboot;
        cluster.restart_node(1, is_reboot);
        cluster.run_for(SECOND);
    }
    let spent_us = cluster.machines[1].clock.get_durable_state().spent_step_budget_us;
    assert!(spent_us < SECOND, "the liar has spent the budget");
}

/// Verifier 3 is not charged for the step, as after a long pause. With the liar, a blocking set states no spent budget.
#[test]
fn correction_of_an_adopted_budget_keeps_the_steps_that_the_verifier_has_followed() {
    let mut cluster = Cluster::start(&[3, 3, 2, 2]);
    cluster.set_wall_errors(0..5, 20 * SECOND);
    cluster.run_for(3 * SECOND);
    cluster.machines[0].lie_us = Some(-MS);
    cluster.machines[3].is_up = false;
    cluster.restart_node(1, true);
    cluster.run_for(SECOND);
    let state =
        DurableClockState { spent_step_budget_us: 0, ..cluster.machines[3].clock.get_durable_state() };
    let (genesis, committee) = (cluster.keys.genesis.clone(), cluster.keys.committee.clone());
    cluster.machines[3].clock = NodeClock::new(&genesis, committee, 3, state, cluster.read_clocks(3));
    (cluster.machines[0].lie_us, cluster.machines[3].is_up) = (Some(0), true);
    cluster.run_for(3 * SECOND);
    let spent_us = cluster.machines[1].clock.get_durable_state().spent_step_budget_us;
    assert!((19 * SECOND..21 * SECOND).contains(&spent_us), "the spent budget is {spent_us} us");
}

#[test]
fn long_pause_of_one_verifier_and_two_slow_reboots_heal_once_the_clocks_are_corrected() {
    let mut cluster = Cluster::start(&[1; 4]);
    cluster.pause_machines(&[1], 600 * SECOND);
    cluster.set_wall_errors([2, 3], -HOUR);
    (2..4).for_each(|node| cluster.restart_node(node, true));
    cluster.run_for(2 * SECOND);
    // The sequencer keeps the true time, so no block is dated early.
    assert!([0, 4].into_iter().all(|node| cluster.get_error_us(node).abs() < 50 * MS));
    assert!((1..4).all(|node| (cluster.get_error_us(node) + 600 * SECOND).abs() < 50 * MS));
    cluster.set_wall_errors(0..5, 0);
    cluster.run_for(3 * SECOND);
    cluster.expect_errors_below(SECOND, 50 * MS);
}

/// Known limit: the rebooted verifiers read the same clocks as when theirs are right and the one anchor lies.
#[test]
#[should_panic(expected = "the verifiers refuse blocks of the true time")]
fn verifiers_that_reboot_with_slow_clocks_while_others_are_down_vote_with_the_true_time() {
    let mut cluster = Cluster::start(&[30, 30, 20, 20]);
    cluster.machines[1].is_up = false;
    cluster.set_wall_errors(2..4, -20 * SECOND);
    (2..4).for_each(|node| cluster.restart_node(node, true));
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_error_us(2).abs() < SECOND, "the verifiers refuse blocks of the true time");
}

/// Known limit: every node reads the same clocks as after a wrong forward step, which must not be followed.
#[test]
#[should_panic(expected = "the time stays behind")]
fn long_pause_of_every_machine_needs_no_operator() {
    let mut cluster = Cluster::start(&[1; 4]);
    cluster.pause_machines(&[0, 1, 2, 3, 4], 600 * SECOND);
    cluster.set_wall_errors(0..5, 0);
    cluster.run_for(60 * SECOND);
    assert!(cluster.get_error_us(0).abs() < SECOND, "the time stays behind");
}

#[test]
fn sequencer_takes_the_time_with_which_a_quorum_votes_while_two_anchors_differ() {
    let mut cluster = Cluster::start(&[1; 4]);
    // These nodes have followed wrong forward steps.
    for (node, lead_us) in [(0, 20 * SECOND), (1, 5 * SECOND), (4, 20 * SECOND)] {
        cluster.machines[node].boot_us += lead_us;
        cluster.restart_node(node, false);
    }
    (2..4).for_each(|node| cluster.restart_node(node, true));
    cluster.run_for(2 * SECOND);
    assert!((1..5).all(|node| (cluster.get_error_us(node) - 5 * SECOND).abs() < 100 * MS));
}

#[test]
fn sequencer_keeps_its_time_although_verifiers_vote_with_slow_clocks() {
    for has_liar in [false, true] {
        let mut cluster = Cluster::start(&[30, 30, 20, 10, 10]);
        cluster.machines[1].is_up = false;
        cluster.machines[4].lie_us = has_liar.then_some(-20 * SECOND);
        cluster.set_wall_errors(2..5, -20 * SECOND);
        (2..5).for_each(|node| cluster.restart_node(node, true));
        cluster.run_for(5 * SECOND);
        assert!(cluster.get_error_us(5).abs() < 100 * MS, "{} us", cluster.get_error_us(5));
    }
}
