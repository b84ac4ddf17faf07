//! What `attestlog-node` does about epochs outside the driver.

use std::sync::Arc;

use attestlog_driver::{DriverEvent, select_epoch_proofs};
use attestlog_storage::LogReader;
use attestlog_types::Membership;
use attestlog_types::membership::is_in_transition;
use rand::Rng;

use super::{Machine, NodeRuntime};
use crate::MILLISECOND;
use crate::world::{Task, World};

const POLL_INTERVAL_US: u64 = 500 * MILLISECOND;
const POLLED_PEER_COUNT: usize = 4;

/// Unlike a real node, a simulated one keeps its retired keys, so it never has to fetch proofs before it starts.
pub(super) fn load_membership(machine: &Machine, world: &World, reader: &LogReader) -> Arc<Membership> {
    let epochs = reader.get_epochs();
    let known =
        epochs.get_committees().iter().rev().find_map(|committee| committee.find_member(machine.node));
    let own = known.unwrap_or(&world.first_members[usize::from(machine.node)]).clone();
    let key = world.checker.keys.get_key(&own.public_key).clone();
    let is_in_transition =
        is_in_transition(&epochs, &reader.get_final_header(), machine.read_clocks(world).wall_us);
    Arc::new(Membership::new(epochs, None, is_in_transition, own, key))
}

impl NodeRuntime {
    pub(crate) fn is_own_gap_safe(&self) -> bool {
        self.workers.catch_up.is_own_gap_safe()
    }

    /// Asks random processes for proofs if no block has become final since the last poll.
    pub(super) fn poll_epoch_proofs(&mut self, machine: &Machine, world: &mut World) {
        let (epoch, height) = (self.replica.get_committee().epoch, self.replica.chain.get_head().height);
        if world.now_us < self.last_poll.0 + POLL_INTERVAL_US {
            return;
        }
        let (_, previous_height) = std::mem::replace(&mut self.last_poll, (world.now_us, height));
        if height > previous_height || epoch == world.checker.get_committee().epoch {
            return;
        }
        for _ in 0..POLLED_PEER_COUNT {
            let peer = world.rng.random_range(world.network.get_processes());
            if world.network.can_reach(machine.index, peer)
                && !world.checker.is_byzantine(world.network.get_node(peer))
            {
                let proofs = select_epoch_proofs(&world.get_membership(peer).epochs, epoch);
                let delay_us = world.draw_delay(6 * world.setup.max_network_delay_us);
                machine.schedule_task(
                    world,
                    delay_us,
                    Task::Driver(Box::new(DriverEvent::EpochProofs(proofs))),
                );
            }
        }
    }
}
