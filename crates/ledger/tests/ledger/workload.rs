//! Seeded operations of every kind, biased towards the boundaries of the rules.

use attestlog_types::key_lookup::KeyLookup;
use attestlog_types::{
    Account, AccountKind, Action, Currency, Envelope, FreezeDirection, Genesis, Operation, Permissions,
    Signer, TransferId,
};

use crate::fixture::{KEYS, create_key};

const CURRENCIES: [Currency; 4] = [Currency::TEST, Currency::TEST, Currency::TEST, Currency(*b"KES")];

#[derive(Default)]
struct Format2History {
    hold_ids: Vec<TransferId>,
    key_count: u64,
}

pub struct Workload {
    pub has_key_lookups: bool,
    /// A SplitMix64 state. Pinned roots must not depend on a library's choice of generator.
    state: u64,
    account_count: u64,
    used_ids: Vec<TransferId>,
    /// `None` for a workload that format 1 can hold.
    format_2: Option<Format2History>,
}

/// Includes the ids 0 and `u64::MAX`.
fn get_account_id(number: u64) -> u64 {
    if number == 1 { u64::MAX } else { number.wrapping_mul(0x9e37_79b9_7f4a_7c15) }
}

impl Workload {
    pub fn new(seed: u64, account_count: u64) -> Self {
        Self { state: seed, account_count, used_ids: Vec::new(), has_key_lookups: false, format_2: None }
    }

    /// Adds the kinds and fields of format 2.
    pub fn with_format_2(self) -> Self {
        Self { format_2: Some(Format2History::default()), ..self }
    }

    pub fn sample_below(&mut self, bound: u64) -> u64 {
        self.state = self.state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.state ^ self.state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ mixed >> 31) % bound
    }

    pub fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.sample_below(values.len() as u64) as usize]
    }

    pub fn generate_accounts(&mut self) -> Vec<Account> {
        let account_count = self.account_count;
        let generate_account = |number| {
            let (kind, balance) = match self.sample_below(10) {
                0 => (AccountKind::Issuer, 0),
                1 => (AccountKind::Issuer, 50 - Account::MAX_BALANCE),
                2 => (AccountKind::Wallet, Account::MAX_BALANCE - 50),
                _ => (AccountKind::Wallet, self.sample_below(300).into()),
            };
            Account::new(get_account_id(number), self.choose_value(&CURRENCIES), kind, balance)
        };
        (0..account_count).map(generate_account).collect()
    }

    /// Some of these accounts do not exist until an operation opens them.
    pub fn sample_account_id(&mut self) -> u64 {
        let bound = self.choose_value(&[
            4,
            self.account_count + 1,
            self.account_count + 1,
            self.account_count * 2 + 40,
        ]);
        get_account_id(self.sample_below(bound))
    }

    /// Returns `envelope_count` envelopes of up to `max_size` operations from the active `signers`.
    pub fn generate_envelopes(
        &mut self,
        genesis: &Genesis,
        signers: &[Signer],
        time_ms: u64,
        envelope_count: u64,
        max_size: u64,
    ) -> Vec<Envelope> {
        let active_signers: Vec<_> = (0..).zip(signers).filter(|(_, signer)| !signer.revoked).collect();
        let generate_envelope = |_| {
            let (index, signer) = self.choose_value(&active_signers);
            let key = KEYS.iter().find(|key| key.get_public_key() == signer.public_key).unwrap();
            let mut operations: Vec<_> =
                (0..=self.sample_below(max_size)).map(|_| self.generate_operation(time_ms)).collect();
            operations.last_mut().unwrap().linked = false;
            if self.format_2.is_some() {
                operations
                    .split_inclusive_mut(|operation| !operation.linked)
                    .for_each(|group| self.decorate_group(group));
            }
            Envelope::sign(genesis, index, key, operations).unwrap()
        };
        (0..envelope_count).map(generate_envelope).collect()
    }

    /// Gives some groups a key, new or used, and a mask.
    fn decorate_group(&mut self, group: &mut [Operation]) {
        let key_count = self.format_2.as_ref().unwrap().key_count;
        if self.has_key_lookups && group.len() > 1 && self.sample_below(4) == 0 {
            let retain_until_ms = group[1].id.get_time_ms() + self.choose_value(&[0, 43_200_000, 90_000_000]);
            let lookup =
                KeyLookup { key: create_key(self.sample_below(key_count + 1)), retain_until_ms, origin: 7 };
            group[0].id = TransferId::new(0, 0);
            return group.copy_from_slice(
                &lookup.create_group(&Vec::from_iter(group.iter().map(|member| member.id))),
            );
        }
        let key_number = match self.sample_below(8) {
            0 => Some(self.sample_below(key_count + 1)),
            1 | 2 => Some(key_count),
            _ => None,
        };
        group[0].idempotency_key = key_number.map(create_key);
        self.format_2.as_mut().unwrap().key_count += u64::from(key_number == Some(key_count));
        if self.sample_below(6) == 0 {
            let mask = Permissions(self.choose_value(&[1, 3, 15, 16, 29]));
            group.iter_mut().for_each(|operation| (operation.mask, operation.origin) = (mask, 7));
        }
    }

    /// Prefers the latest holds, which are likely to be open.
    pub fn sample_hold_id(&mut self) -> TransferId {
        let hold_count = self.format_2.as_ref().map_or(0, |history| history.hold_ids.len()) as u64;
        let max_age = self.choose_value(&[3, 30, hold_count + 1]);
        let index = hold_count.checked_sub(1 + self.sample_below(max_age));
        index.map_or(TransferId::new(1, 1), |index| self.format_2.as_ref().unwrap().hold_ids[index as usize])
    }

    fn generate_format_2_action(&mut self, id: TransferId, account: u64) -> Action {
        let amount = self.choose_value(&[0, 1, 1, 1, 2, 2, 10, 10, 50, 51, 200, u64::MAX / 2 + 1, u64::MAX]);
        let direction = self.choose_value(&[FreezeDirection::Debit, FreezeDirection::Credit]);
        match self.sample_below(100) {
            0..40 => {
                self.format_2.as_mut().unwrap().hold_ids.push(id);
                let timeout_seconds = self.choose_value(&[1, 1, 5, 25, 3600, 31 * 86_400]);
                Action::Hold { debit: account, credit: self.sample_account_id(), amount, timeout_seconds }
            }
            40..60 => Action::Capture {
                hold_id: self.sample_hold_id(),
                amount: self.choose_value(&[None, Some(amount)]),
            },
            60..66 => Action::Void { hold_id: self.sample_hold_id() },
            66..80 => {
                Action::Transfer { debit: account, credit: self.sample_account_id(), amount, up_to: true }
            }
            80..90 => Action::SetLimits {
                account,
                min_balance: self.choose_value(&[None, None, Some(0), Some(-60), Some(20), Some(-i64::MAX)]),
                max_balance: self.choose_value(&[
                    None,
                    None,
                    Some(20),
                    Some(250),
                    Some(u64::MAX - 1),
                    Some(u64::MAX),
                ]),
            },
            90..92 => Action::Freeze { account, direction },
            92..95 => Action::Unfreeze { account, direction },
            95..98 => Action::RecordBatch {
                index: self.sample_below(6),
                name: [1; 16],
                content: [amount as u8; 16],
                code: 3,
            },
            _ => Action::SetPermissions {
                signer: self.sample_below(4) as u16,
                permissions: Permissions(self.choose_value(&[3, 15, 15, 17, 31, 31])),
            },
        }
    }

    fn generate_id(&mut self, time_ms: u64) -> TransferId {
        if !self.used_ids.is_empty() && self.sample_below(12) == 0 {
            let index = self.sample_below(self.used_ids.len() as u64);
            return self.used_ids[index as usize];
        }
        let id_time_ms = match self.sample_below(20) {
            0 => self.choose_value(&[time_ms - 60_001, time_ms - 60_000, time_ms + 5000, time_ms + 5001]),
            _ => time_ms - self.sample_below(150),
        };
        let id =
            TransferId::new(id_time_ms, u128::from(self.sample_below(u64::MAX)) << self.sample_below(16));
        self.used_ids.push(id);
        id
    }

    fn generate_operation(&mut self, time_ms: u64) -> Operation {
        let (id, account) = (self.generate_id(time_ms), self.sample_account_id());
        let operation = match self.sample_below(100) {
            50.. if self.format_2.is_some() => Operation::new(id, self.generate_format_2_action(id, account)),
            0..12 => {
                let kind =
                    self.choose_value(&[AccountKind::Wallet, AccountKind::Wallet, AccountKind::Issuer]);
                Operation::new_open_account(id, account, self.choose_value(&CURRENCIES), kind)
            }
            12..14 => Operation::new_freeze(id, account),
            14..20 => Operation::new_unfreeze(id, account),
            20 => {
                let key = KEYS[self.sample_below(KEYS.len() as u64) as usize].get_public_key();
                Operation::new_add_signer(
                    id,
                    key,
                    Permissions(self.choose_value(&[0, 1, 3, 7, 11, 14, 15, 15])),
                )
            }
            21 => Operation::new_revoke_signer(id, self.sample_below(KEYS.len() as u64) as u16),
            _ => {
                let amount = self.choose_value(&[0, 1, 1, 1, 2, 2, 10, 10, 50, 51, 200, u64::MAX]);
                Operation::new_transfer(id, account, self.sample_account_id(), amount)
            }
        };
        Operation { linked: self.sample_below(3) == 0, ..operation }
    }
}
