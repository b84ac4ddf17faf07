//! Accounts with sparse ids, and skewed payments between them.

use std::collections::VecDeque;
use std::sync::Arc;

use attestlog_ledger::compute_manifest;
use attestlog_types::protocol_version::get_latest_version;
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{
    Account, AccountKind, Action, Currency, Envelope, KeyHash, Operation, Permissions, Signer, SigningKey,
    TransferId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const FEE_SLOT: u64 = 0;
const TAX_SLOT: u64 = 1;

pub fn get_account_id(slot: u64) -> u64 {
    254_700_000_000 + slot * 13
}

pub fn generate_accounts(count: u64) -> impl Iterator<Item = Account> {
    (0..count).map(|slot| Account::new(get_account_id(slot), Currency::TEST, AccountKind::Wallet, 1 << 40))
}

pub fn create_key(number: u64) -> KeyHash {
    KeyHash(SmallRng::seed_from_u64(number).random())
}

/// What the traffic has beside plain transfers.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Mix {
    /// Uses all accounts equally often.
    #[arg(long)]
    pub uniform: bool,
    /// Makes every payment a group of one with an idempotency key.
    #[arg(long)]
    pub keys: bool,
    /// Makes the payments of `--keys`, without the keys.
    #[arg(long, conflicts_with = "keys")]
    pub unlinked: bool,
    /// With `--keys`, the share of payments that repeat a random earlier key.
    #[arg(long, default_value_t = 0)]
    retry_percent: u32,
    /// With `--keys`, the share of payments that are holds.
    #[arg(long, default_value_t = 0)]
    hold_percent: u32,
    /// The oldest hold is captured whenever more than this many are open.
    #[arg(long, default_value_t = 5_000_000)]
    open_holds: usize,
    #[arg(long, default_value_t = 86_400)]
    hold_timeout_seconds: u32,
}

pub struct Traffic {
    pub mix: Mix,
    /// The number of the next new key.
    pub key_count: u64,
    hold_ids: VecDeque<TransferId>,
    pub cluster: Arc<TestCluster>,
    keys: Vec<SigningKey>,
    random: SmallRng,
}

impl Traffic {
    pub fn new(account_count: u64, signer_count: usize, mix: Mix) -> Self {
        let keys: Vec<_> =
            (0..signer_count).map(|index| derive_test_key(&format!("signer-{index}"))).collect();
        let create_signer = |key: &SigningKey| Signer {
            public_key: key.get_public_key(),
            permissions: Permissions::TRANSFER,
            revoked: false,
        };
        let cluster = TestCluster::with_changes(&[1], 1, 0, |document| {
            document.signers.extend(keys[1..].iter().map(create_signer));
            document.protocol_version = Some(get_latest_version());
            document.account_count = account_count;
            let manifest = compute_manifest(generate_accounts(account_count), &document.signers);
            document.state_root = manifest.expect("valid accounts").compute_state_root();
        });
        let random = SmallRng::seed_from_u64(1);
        Self { mix, key_count: 0, hold_ids: VecDeque::new(), cluster: Arc::new(cluster), keys, random }
    }

    /// Returns `transfer_count` transfers with id times spread over the `interval_us` before `timestamp_us`.
    pub fn generate_envelopes(
        &mut self,
        transfer_count: usize,
        envelope_size: usize,
        timestamp_us: u64,
        interval_us: u64,
    ) -> Vec<Envelope> {
        let generate_envelope = |first: usize| {
            let time_us = timestamp_us - interval_us + interval_us * first as u64 / transfer_count as u64;
            let (count, time_ms) = (envelope_size.min(transfer_count - first), time_us / 1000);
            let operations = match self.mix.keys || self.mix.unlinked {
                true => (0..count).map(|_| self.generate_unlinked_operation(time_ms)).collect(),
                false => self.generate_transfers(count, time_ms),
            };
            let signer = self.random.random_range(0..self.keys.len());
            Envelope::sign(&self.cluster.genesis, signer as u16, &self.keys[signer], operations)
                .expect("valid transfers")
        };
        (0..transfer_count).step_by(envelope_size).map(generate_envelope).collect()
    }

    /// Groups are a payment, a payment and a fee, or a payment, a fee and a tax. One group in ten is rejected.
    fn generate_transfers(&mut self, count: usize, time_ms: u64) -> Vec<Operation> {
        let mut transfers = Vec::with_capacity(count);
        while transfers.len() < count {
            let group_size = self.random.random_range(1..=3).min(count - transfers.len());
            let (payer, payee) = (self.sample_slot(), self.sample_slot());
            let is_rejected = self.random.random_ratio(1, 10);
            for (member, credit) in [payee, FEE_SLOT, TAX_SLOT].into_iter().take(group_size).enumerate() {
                let linked = member + 1 < group_size;
                let amount = if is_rejected && !linked { 1 << 60 } else { self.random.random_range(1..5000) };
                let id = TransferId::new(time_ms, self.random.random());
                let transfer =
                    Operation::new_transfer(id, get_account_id(payer), get_account_id(credit), amount);
                transfers.push(Operation { linked, ..transfer });
            }
        }
        transfers
    }

    fn generate_unlinked_operation(&mut self, time_ms: u64) -> Operation {
        let Mix { retry_percent, hold_percent, open_holds, hold_timeout_seconds: timeout_seconds, .. } =
            self.mix;
        let id = TransferId::new(time_ms, self.random.random());
        let [debit, credit] = [(); 2].map(|()| get_account_id(self.sample_slot()));
        let amount = self.random.random_range(1..5000);
        let is_retry = self.key_count > 0 && self.random.random_ratio(retry_percent, 100);
        let action = if !is_retry && self.hold_ids.len() > open_holds {
            Action::Capture { hold_id: self.hold_ids.pop_front().expect("a hold is open"), amount: None }
        } else if !is_retry && debit != credit && self.random.random_ratio(hold_percent, 100) {
            self.hold_ids.push_back(id);
            Action::Hold { debit, credit, amount, timeout_seconds }
        } else {
            Action::Transfer { debit, credit, amount, up_to: false }
        };
        let key_number = if is_retry { self.random.random_range(0..self.key_count) } else { self.key_count };
        self.key_count += u64::from(!is_retry);
        let key = create_key(key_number);
        Operation { idempotency_key: self.mix.keys.then_some(key), ..Operation::new(id, action) }
    }

    /// Unless `uniform` is set, Zipf with exponent 1, with the ranks scattered over the slots.
    pub fn sample_slot(&mut self) -> u64 {
        let account_count = self.cluster.genesis.account_count;
        if self.mix.uniform {
            return self.random.random_range(0..account_count);
        }
        let rank = (account_count as f64).powf(self.random.random()) as u64;
        rank * 2_654_435_761 % account_count
    }
}
