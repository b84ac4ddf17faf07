//! What each submitter sends, and when. The load is open loop: it does not depend on any answer.

use attestlog_client::SubmitterConfig;
use attestlog_types::{Operation, TransferId};
use rand::Rng;

use crate::world::World;
use crate::{SECOND, Setup};

const MAX_PAYMENT_TRANSFERS: u64 = 5;
/// Divides the number of events.
const PAYMENTS_PER_EVENT: u64 = 2;

/// A heavy load, which all submitters but the first divide equally. The first keeps sending single transfers at
/// `Setup::payment_interval_us`.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    pub transfers_per_second: u64,
    /// With 1, every transfer has its own signature. Otherwise a payment is 1 to 5 linked transfers.
    pub max_envelope_operations: usize,
}

impl Traffic {
    fn find(setup: &Setup, submitter: usize) -> Option<Self> {
        setup.traffic.filter(|_| submitter > 0)
    }

    fn get_max_payment_transfers(self) -> u64 {
        MAX_PAYMENT_TRANSFERS.min(self.max_envelope_operations as u64)
    }
}

pub(super) fn create_config(setup: &Setup, submitter: usize) -> SubmitterConfig {
    let mut config = SubmitterConfig::default();
    if let Some(traffic) = Traffic::find(setup, submitter) {
        config.max_envelope_operations = traffic.max_envelope_operations;
    }
    config
}

/// Returns the time until the next `SubmitterEvent::Pay` of `submitter`.
pub(super) fn draw_interval_us(world: &mut World, submitter: usize) -> u64 {
    let max_interval_us = match Traffic::find(&world.setup, submitter) {
        Some(traffic) => {
            let doubled_mean_transfers = PAYMENTS_PER_EVENT * (1 + traffic.get_max_payment_transfers());
            let submitter_count = world.setup.submitter_count as u64 - 1;
            doubled_mean_transfers * submitter_count * SECOND / traffic.transfers_per_second
        }
        None => 2 * world.setup.payment_interval_us,
    };
    world.rng.random_range(1..=max_interval_us)
}

/// Returns the transfers of one `SubmitterEvent::Pay`.
pub(super) fn draw_transfers(world: &mut World, submitter: usize) -> Vec<Operation> {
    let Some(traffic) = Traffic::find(&world.setup, submitter) else { return vec![draw_transfer(world)] };
    let mut transfers = Vec::new();
    for _ in 0..PAYMENTS_PER_EVENT {
        for remaining_count in (0..world.rng.random_range(1..=traffic.get_max_payment_transfers())).rev() {
            transfers.push(Operation { linked: remaining_count > 0, ..draw_transfer(world) });
        }
    }
    transfers
}

fn draw_transfer(world: &mut World) -> Operation {
    let id = TransferId::new(world.get_wall_us() / 1000, world.rng.random());
    let [debit, credit] = [(); 2].map(|()| world.rng.random_range(1..=world.setup.account_count));
    Operation::new_transfer(id, debit, credit, 1)
}
