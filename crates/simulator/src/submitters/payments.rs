//! The record of the submitters' payments, and the check of their outcomes.

use std::sync::Arc;

use attestlog_client::Outcome;
use attestlog_types::{Operation, TransferId};
use parking_lot::Mutex;
use rand::Rng;

use crate::ViolationKind;
use crate::world::World;

#[derive(Clone, Copy, Debug)]
pub struct Payment {
    pub submitter: usize,
    pub operation: Operation,
    pub sent_us: u64,
    /// When the submitter had verified its receipt.
    pub receipt_us: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Payments {
    pub records: Vec<Payment>,
    /// By index in `records`. The engine's callbacks append to it.
    outcomes: Arc<Mutex<Vec<(usize, Outcome)>>>,
}

pub(super) fn has_expired(world: &World, id: &TransferId) -> bool {
    let head = world.checker.chain.get_head().get_header();
    head.timestamp_us > *world.cluster.genesis.get_id_window_us(id).end()
        && world
            .checker
            .chain
            .get_final_state(head.height)
            .is_some_and(|state| !state.outcomes.contains_key(id))
}

impl Payments {
    /// Returns a new transfer, and the callback for its outcome.
    pub(super) fn create_payment(
        &mut self,
        world: &mut World,
        submitter: usize,
    ) -> (Operation, impl FnMut(usize, Outcome) + Send + use<>) {
        let id = TransferId::new(world.get_wall_us() / 1000, world.rng.random());
        let [debit, credit] = [(); 2].map(|()| world.rng.random_range(1..=world.setup.account_count));
        let operation = Operation::new_transfer(id, debit, credit, 1);
        let (index, outcomes) = (self.records.len(), self.outcomes.clone());
        self.records.push(Payment { submitter, operation, sent_us: world.now_us, receipt_us: None });
        (operation, move |_, outcome| outcomes.lock().push((index, outcome)))
    }

    pub(super) fn check_outcomes(&mut self, world: &mut World) {
        for (index, outcome) in std::mem::take(&mut *self.outcomes.lock()) {
            let payment = &mut self.records[index];
            match &outcome {
                Outcome::Committed(receipt) | Outcome::Rejected { receipt, .. }
                    if receipt.get_entry().operation == payment.operation =>
                {
                    world.checker.observe_receipt(payment.submitter, receipt.get_block_receipt().0);
                    world.record_coverage("payment of the production submitter");
                    payment.receipt_us = Some(world.now_us);
                }
                Outcome::Expired if has_expired(world, &payment.operation.id) => {}
                Outcome::Pending(_) => {}
                _ => {
                    let detail = format!("the submitter reported {outcome:?} for {payment:?}");
                    world.checker.report_violation(ViolationKind::WrongAnswer, detail);
                }
            }
        }
    }
}
