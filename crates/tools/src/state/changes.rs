//! The net change that a run of committed entries makes to the state. It can be applied or undone.
//!
//! No rule of the ledger is repeated here: an entry states what it changed, and what it replaced. Every change is a
//! sum or an XOR, so runs can be undone in any order.

use attestlog_types::tables::{Cell, Terms};
use attestlog_types::{
    Account, Action, Block, Effect, Entry, FreezeDirection, ResultCode, Signer, SignerIndex,
};
use foldhash::HashMap;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The money that left and entered one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Turnover {
    pub debits: i128,
    pub credits: i128,
}

impl Turnover {
    pub fn get_net_amount(&self) -> i128 {
        self.credits - self.debits
    }
}

/// A minimum and a maximum balance.
type Limits = (Option<i64>, Option<u64>);

/// The change of one account's terms.
#[derive(Default)]
pub struct TermsChange {
    /// The changes of `held` and `incoming`, modulo 2^64.
    held: u64,
    incoming: u64,
    /// Before the first change and after the last.
    limits: Option<[Limits; 2]>,
}

impl TermsChange {
    /// `sign` is 1 to apply the change, and -1 to undo it.
    pub fn update_terms(&self, account: &Account, terms: &mut Terms, sign: i128) {
        for (min_balance, max_balance) in self.limits.into_iter().flatten() {
            let mut limits = Terms::default();
            limits.set_limits(account, min_balance, max_balance);
            let (Cell(bits), Cell(limit_bits)) = (Cell::from(*terms), Cell::from(limits));
            *terms = Cell([bits[0] ^ limit_bits[0], bits[1] ^ limit_bits[1]]).into();
        }
        terms.held = terms.held.wrapping_add(self.held.wrapping_mul(sign as u64));
        terms.incoming = terms.incoming.wrapping_add(self.incoming.wrapping_mul(sign as u64));
    }
}

#[derive(Default)]
pub struct StateChanges {
    /// By account id, as are the next two.
    pub turnovers: HashMap<u64, Turnover>,
    /// Whether the freezes of debits and of credits changed an odd number of times.
    pub inverted_freezes: HashMap<u64, (bool, bool)>,
    pub terms: HashMap<u64, TermsChange>,
    pub opened_accounts: Vec<Account>,
    pub added_signers: Vec<Signer>,
    /// The permission bits that changed an odd number of times, and whether the signer was revoked.
    pub changed_signers: HashMap<SignerIndex, (u8, bool)>,
}

impl StateChanges {
    pub fn count_accounts(&self) -> usize {
        self.turnovers.len() + self.inverted_freezes.len() + self.terms.len() + self.opened_accounts.len()
    }

    pub fn add_block(&mut self, block: &Block) {
        block
            .iter_entries()
            .filter(|entry| entry.result == ResultCode::Committed)
            .for_each(|entry| self.add_entry(&entry));
    }

    fn add_entry(&mut self, entry: &Entry) {
        if let Some(movement) = entry.get_movement() {
            self.turnovers.entry(movement.debit).or_default().debits += i128::from(movement.amount);
            self.turnovers.entry(movement.credit).or_default().credits += i128::from(movement.amount);
        }
        match entry.operation.get_action() {
            Action::Hold { debit, credit, amount, .. } => self.add_held_amount(debit, credit, amount),
            Action::ExpireHold { debit, credit, amount, .. } => {
                self.add_held_amount(debit, credit, amount.wrapping_neg())
            }
            Action::Capture { .. } | Action::Void { .. } => {
                if let Some(Effect::HoldResolved { debit, credit, moved, released }) = entry.effect {
                    self.add_held_amount(debit, credit, moved.wrapping_add(released).wrapping_neg());
                }
            }
            Action::SetLimits { account, min_balance, max_balance } => {
                if let Some(Effect::LimitsReplaced { previous_min, previous_max }) = entry.effect {
                    let limits = &mut self.terms.entry(account).or_default().limits;
                    limits.get_or_insert([(previous_min, previous_max); 2])[1] = (min_balance, max_balance);
                }
            }
            Action::OpenAccount { account, currency, kind } => {
                self.opened_accounts.push(Account::new(account, currency, kind, 0));
            }
            Action::Freeze { account, direction } | Action::Unfreeze { account, direction } => {
                let changed = if let Some(Effect::FreezeChanged { direction }) = entry.effect {
                    direction
                } else {
                    direction
                };
                let (debits, credits) = self.inverted_freezes.entry(account).or_default();
                *debits ^= changed != FreezeDirection::Credit;
                *credits ^= changed != FreezeDirection::Debit;
            }
            Action::AddSigner { public_key, permissions } => {
                self.added_signers.push(Signer { public_key, permissions, revoked: false });
            }
            Action::RevokeSigner { signer } => self.changed_signers.entry(signer).or_default().1 = true,
            Action::SetPermissions { signer, permissions } => {
                if let Some(Effect::PermissionsReplaced { previous }) = entry.effect {
                    self.changed_signers.entry(signer).or_default().0 ^= previous.0 ^ permissions.0;
                }
            }
            // A transfer has only its movement. The others change tables that no export shows.
            Action::Transfer { .. }
            | Action::RecordBatch { .. }
            | Action::ScheduleEpoch { .. }
            | Action::ActivateEpoch { .. }
            | Action::CancelEpoch { .. } => {}
        }
    }

    fn add_held_amount(&mut self, debit: u64, credit: u64, amount: u64) {
        let held = &mut self.terms.entry(debit).or_default().held;
        *held = held.wrapping_add(amount);
        let incoming = &mut self.terms.entry(credit).or_default().incoming;
        *incoming = incoming.wrapping_add(amount);
    }
}
