//! Random changes of the members, within the fault budget of every committee.

use attestlog_types::epoch::EpochConfig;
use attestlog_types::{NodeIndex, Role};
use rand::Rng;
use rand::rngs::SmallRng;

use super::{RandomRun, choose};
use crate::checks::is_blocking;
use crate::{Behavior, MILLISECOND, Setup, Violation};

pub(super) fn add_spare_nodes(setup: &mut Setup, rng: &mut SmallRng) {
    let roles = [Role::Verifier, Role::Verifier, Role::Verifier, Role::Sequencer, Role::Observer];
    setup.spare_roles = (0..rng.random_range(0..=5)).map(|_| choose(rng, &roles)).collect();
    setup.has_empty_spare_disks = setup.seed.is_multiple_of(4);
    if rng.random_ratio(1, 4) {
        let sequencer = (setup.stakes.len() + rng.random_range(0..setup.sequencer_count)) as NodeIndex;
        setup.adversaries.insert(sequencer, Behavior::ExtendBoundary);
    }
    // A larger committee has more certificates to check, and a joining node replays the whole log.
    setup.max_usage.verified_signatures *= 2;
    setup.max_usage.sent_bytes *= 2;
}

impl RandomRun {
    /// Starts a change, or else often runs up to its boundary, so that the next fault hits that.
    pub(super) fn change_epoch(&mut self) -> Result<(), Violation> {
        if !self.simulation.is_changing_epoch() {
            let config = self.draw_config();
            if self.is_within_budget(&config) {
                self.simulation.world.print_trace(format_args!("the operators plan {config:?}"));
                self.simulation.start_epoch_change(config, self.rng.random_ratio(1, 10));
            }
        }
        if self.rng.random() {
            let end_us = self.simulation.get_now_us() + 500 * MILLISECOND;
            let is_due = |it: &crate::Simulation| it.has_boundary_block() || it.get_now_us() >= end_us;
            self.simulation.run_until(u64::MAX / 2, "a boundary", is_due)?;
            self.simulation
                .run_for(self.rng.random_range(0..6 * self.simulation.world.setup.max_network_delay_us))?;
        }
        Ok(())
    }

    fn draw_config(&mut self) -> EpochConfig {
        let mut config = self.simulation.create_next_config();
        for _ in 0..choose(&mut self.rng, &[1, 1, 2, 8]) {
            let index = self.rng.random_range(0..config.nodes.len());
            let (role, next_id) = (config.nodes[index].role, config.next_node_id);
            let has_replacement = config.nodes.iter().filter(|it| it.role == role).count() > 1;
            match self.rng.random_range(0..4) {
                0 if usize::from(next_id) < self.simulation.list_nodes().len() => {
                    self.simulation.add_spare_node(&mut config, next_id)
                }
                1 if has_replacement || role == Role::Observer => drop(config.nodes.remove(index)),
                2 if role == Role::Verifier => config.nodes[index].stake = self.rng.random_range(1..=4),
                _ if self.simulation.world.checker.get_committee().is_member(config.nodes[index].id) => {
                    config.nodes[index].public_key =
                        self.simulation.create_key(&self.rng.random::<u64>().to_string())
                }
                _ => {}
            }
        }
        config
    }

    fn is_within_budget(&mut self, config: &EpochConfig) -> bool {
        let simulation = &mut self.simulation;
        simulation.world.checker.planned_config = Some(config.clone().into());
        let has_capacity = simulation.world.checker.can_all_become_faulty(&[], |_| false);
        simulation.world.checker.planned_config = None;
        let has_wrong_time =
            |node: NodeIndex| simulation.world.checker.is_byzantine(node) || simulation.is_time_suspect(node);
        has_capacity && !is_blocking(config, has_wrong_time)
    }
}
