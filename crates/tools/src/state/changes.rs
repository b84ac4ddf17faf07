//! The net effect of a run of committed entries on the state. It can be applied or undone.

use attestlog_types::{Account, Block, Operation, OperationKind, ResultCode, Signer};
use foldhash::HashMap;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The money that left and entered one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Movement {
    pub debits: i128,
    pub credits: i128,
}

impl Movement {
    pub fn get_net_amount(&self) -> i128 {
        self.credits - self.debits
    }
}

#[derive(Default)]
pub struct StateChanges {
    /// By account id.
    pub movements: HashMap<u64, Movement>,
    /// By account id, the flags that changed an odd number of times. A freeze commits only on an
    /// unfrozen account and the reverse, so each inverts the flag.
    pub inverted_flags: HashMap<u64, u8>,
    pub opened_accounts: Vec<Account>,
    pub added_signers: Vec<Signer>,
    pub revoked_signers: Vec<usize>,
}

impl StateChanges {
    pub fn count_accounts(&self) -> usize {
        self.movements.len() + self.inverted_flags.len() + self.opened_accounts.len()
    }

    pub fn add_block(&mut self, block: &Block) {
        for (operation, result) in block.get_body().get_operations().iter().zip(block.get_results()) {
            if *result == ResultCode::Committed {
                self.add_operation(operation);
            }
        }
    }

    fn add_operation(&mut self, operation: &Operation) {
        match operation.kind {
            OperationKind::Transfer => {
                self.movements.entry(operation.debit).or_default().debits += i128::from(operation.amount);
                self.movements.entry(operation.credit).or_default().credits += i128::from(operation.amount);
            }
            OperationKind::OpenAccount => {
                let (currency, kind) = operation.get_account_settings();
                self.opened_accounts.push(Account::new(operation.debit, currency, kind, 0));
            }
            OperationKind::Freeze | OperationKind::Unfreeze => {
                *self.inverted_flags.entry(operation.debit).or_default() ^= Account::FROZEN;
            }
            OperationKind::AddSigner => {
                let (public_key, permissions) = operation.get_signer_settings();
                self.added_signers.push(Signer { public_key, permissions, revoked: false });
            }
            OperationKind::RevokeSigner => self.revoked_signers.push(operation.debit as usize),
            _ => {}
        }
    }
}
