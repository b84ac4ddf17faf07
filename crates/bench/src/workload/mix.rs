//! Adds idempotency keys to another workload's payments, and turns some into holds and captures.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use attestlog_types::action::HOLD_TIMEOUT_SECONDS;
use attestlog_types::{Action, Domain, KeyHash, Operation, TransferId};
use clap::Args;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::traffic::OVERDRAFT_AMOUNT;
use super::{Batch, Due, IdSource, Workload};
use crate::arguments::{parse_number, parse_time};

const KEY_DOMAIN: Domain = Domain::new("attestlog/bench/key");
/// The busiest payers have a large share of the open holds, and would run dry with real amounts.
const HOLD_AMOUNT: u64 = 1;

#[derive(Clone, Copy, Debug, Args)]
#[command(next_help_heading = "Generated traffic")]
pub struct MixOptions {
    /// Give every linked group an idempotency key.
    #[arg(long, help_heading = "Sending")]
    pub keys: bool,
    /// The share of payments, from 0 to 1, that open a hold.
    #[arg(long, default_value = "0", value_parser = parse_number::<1>, conflicts_with_all = ["trace", "retry_share"])]
    pub hold_share: f64,
    /// While more holds of this run are open, the other payments capture the oldest.
    #[arg(long, default_value_t = 10_000, requires = "hold_share")]
    pub open_holds: usize,
    /// The timeout of each hold.
    #[arg(long, default_value = "1h", value_parser = parse_timeout, requires = "hold_share")]
    pub hold_timeout: u32,
    /// Make all holds expire in the second after this time, in Unix seconds or RFC 3339 UTC.
    #[arg(long, value_parser = parse_time, requires = "hold_share", conflicts_with = "hold_timeout")]
    pub holds_expire_at: Option<SystemTime>,
}

fn parse_timeout(text: &str) -> Result<u32> {
    let duration = humantime::parse_duration(text)?;
    let seconds = u32::try_from(duration.as_secs()).unwrap_or(0);
    ensure!(
        duration.subsec_nanos() == 0 && HOLD_TIMEOUT_SECONDS.contains(&seconds),
        "expected whole seconds, from 1s to 31days"
    );
    Ok(seconds)
}

pub(crate) struct Mix<W> {
    payments: W,
    options: MixOptions,
    random: SmallRng,
    /// Oldest first.
    hold_ids: VecDeque<TransferId>,
}

impl<W> Mix<W> {
    pub fn new(payments: W, options: MixOptions, seed: u64) -> Self {
        Self { payments, options, random: SmallRng::seed_from_u64(seed), hold_ids: VecDeque::new() }
    }

    fn compute_timeout_seconds(&self, time_ms: u64) -> u32 {
        let Some(expiry_time) = self.options.holds_expire_at else { return self.options.hold_timeout };
        let remaining =
            expiry_time.duration_since(UNIX_EPOCH + Duration::from_millis(time_ms)).unwrap_or_default();
        let (min, max) = HOLD_TIMEOUT_SECONDS.into_inner();
        remaining.as_millis().div_ceil(1000).clamp(min.into(), max.into()) as u32
    }

    /// Returns what takes the place of `transfer`, the first operation of a payment. An overdraft stays.
    fn draw_replacement(&mut self, transfer: &Operation) -> Option<Action> {
        let Operation { id, debit, credit, amount, .. } = *transfer;
        if amount == OVERDRAFT_AMOUNT {
            return None;
        }
        if self.random.random_bool(self.options.hold_share) {
            self.hold_ids.push_back(id);
            let timeout_seconds = self.compute_timeout_seconds(id.get_time_ms());
            return Some(Action::Hold { debit, credit, amount: HOLD_AMOUNT, timeout_seconds });
        }
        let hold_id =
            (self.hold_ids.len() > self.options.open_holds).then(|| self.hold_ids.pop_front())??;
        Some(Action::Capture { hold_id, amount: None })
    }
}

impl<W: Workload> Workload for Mix<W> {
    fn get_client_count(&self) -> usize {
        self.payments.get_client_count()
    }

    fn get_key_index(&self, client: usize) -> usize {
        self.payments.get_key_index(client)
    }

    fn get_duration_us(&self) -> u64 {
        self.payments.get_duration_us()
    }

    fn peek_payment(&self) -> Option<Due> {
        self.payments.peek_payment()
    }

    fn take_payment(&mut self, ids: &mut IdSource, batch: &mut Batch) {
        let first_index = batch.operations.len();
        self.payments.take_payment(ids, batch);
        let payment = &mut batch.operations[first_index..];
        if self.options.hold_share > 0.0
            && let Some(action) = self.draw_replacement(&payment[0])
        {
            let Operation { id, linked, code, reference, .. } = payment[0];
            payment[0] = Operation { linked, code, reference, ..Operation::new(id, action) };
        }
        if self.options.keys {
            for group in payment.split_inclusive_mut(|operation| !operation.linked) {
                // A retry has the same id, and so the same key.
                let hash = KEY_DOMAIN.hash_bytes(group[0].id.as_bytes());
                group[0].idempotency_key = hash.0.first_chunk().copied().map(KeyHash);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::OperationKind;

    use super::*;

    /// An endless series of transfers, each with a linked fee.
    struct Purchases;

    impl Workload for Purchases {
        fn get_client_count(&self) -> usize {
            1
        }

        fn get_duration_us(&self) -> u64 {
            u64::MAX
        }

        fn peek_payment(&self) -> Option<Due> {
            Some(Due { at_us: 0, client: 0 })
        }

        fn take_payment(&mut self, ids: &mut IdSource, batch: &mut Batch) {
            for linked in [true, false] {
                batch.push(
                    0,
                    0,
                    Operation { linked, ..Operation::new_transfer(ids.generate_id(), 1, 2, 50) },
                );
            }
        }
    }

    #[test]
    fn groups_have_keys_and_the_oldest_holds_are_captured_and_all_expire_in_one_second() {
        let holds_expire_at = Some(UNIX_EPOCH + Duration::from_secs(100));
        let options =
            MixOptions { keys: true, hold_share: 0.2, open_holds: 100, hold_timeout: 1, holds_expire_at };
        let (mut mix, mut batch) = (Mix::new(Purchases, options, 1), Batch::default());
        (0..10_000).for_each(|time_ms| mix.take_payment(&mut IdSource::new(time_ms), &mut batch));
        assert!(
            batch.operations.iter().all(|operation| operation.idempotency_key.is_some() == operation.linked)
        );
        let select_kind = |kind| batch.operations.iter().filter(move |operation| operation.kind == kind);
        let [hold_count, capture_count] =
            [OperationKind::Hold, OperationKind::Capture].map(|kind| select_kind(kind).count());
        assert!((1800..2200).contains(&hold_count) && (100..110).contains(&(hold_count - capture_count)));
        for (hold, capture) in select_kind(OperationKind::Hold).zip(select_kind(OperationKind::Capture)) {
            let Action::Hold { timeout_seconds, .. } = hold.get_action() else { unreachable!() };
            assert_eq!(hold.id.get_time_ms() / 1000 + u64::from(timeout_seconds), 100);
            assert_eq!(capture.get_action(), Action::Capture { hold_id: hold.id, amount: None });
        }
    }
}
