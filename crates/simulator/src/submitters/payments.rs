//! The record of the submitters' payments, and the check of their outcomes.

use std::collections::HashMap;
use std::sync::Arc;

use attestlog_client::Outcome;
use attestlog_types::{Envelope, Operation, TransferId};
use parking_lot::Mutex;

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
    /// Counts each send of a transfer after its first.
    pub resent_count: u64,
    pub max_send_count: u32,
    send_counts: HashMap<TransferId, u32>,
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
    /// Returns the callback for the outcomes of `operations`.
    pub(super) fn add_payments(
        &mut self,
        submitter: usize,
        operations: &[Operation],
        sent_us: u64,
    ) -> impl FnMut(usize, Outcome) + Send + use<> {
        let (first_index, outcomes) = (self.records.len(), self.outcomes.clone());
        let create_payment = |&operation| Payment { submitter, operation, sent_us, receipt_us: None };
        self.records.extend(operations.iter().map(create_payment));
        move |index, outcome| outcomes.lock().push((first_index + index, outcome))
    }

    pub(super) fn record_sent_envelopes(&mut self, envelopes: &[Envelope]) {
        let operations = envelopes.iter().flat_map(Envelope::get_operations);
        for operation in operations {
            let send_count = self.send_counts.entry(operation.id).or_default();
            *send_count += 1;
            self.resent_count += u64::from(*send_count > 1);
            self.max_send_count = self.max_send_count.max(*send_count);
        }
    }

    pub(super) fn check_outcomes(&mut self, world: &mut World) {
        let (outcomes, mut checked_receipt) = (std::mem::take(&mut *self.outcomes.lock()), None);
        for (index, outcome) in &outcomes {
            let payment = &mut self.records[*index];
            match outcome {
                Outcome::Committed(receipt) | Outcome::Rejected { receipt, .. }
                    if receipt.get_entry().operation == payment.operation =>
                {
                    // Consecutive outcomes share one receipt, whose check covers all of its entries.
                    let receipt = receipt.get_block_receipt().0;
                    if !checked_receipt.replace(receipt).is_some_and(|it| std::ptr::eq(it, receipt)) {
                        world.checker.observe_receipt(payment.submitter, receipt);
                    }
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
