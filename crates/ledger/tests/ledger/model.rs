//! A naive model of `docs/ledger.md` that shares no code with the ledger. It copies the state for every group.

use attestlog_types::ResultCode::{self, *};
use attestlog_types::state::{CHUNK_ACCOUNTS, StateManifest, compute_chunk_root};
use attestlog_types::{
    Account, Domain, Envelope, Genesis, Hash, Operation, OperationKind, Signer, TransferId,
};
use rpds::RedBlackTreeMap;

#[derive(Clone)]
pub struct Model {
    pub accounts: Vec<Account>,
    pub signers: Vec<Signer>,
    /// The position of every outcome. Nothing is ever released, so the copies share their structure.
    pub outcomes: RedBlackTreeMap<TransferId, u64>,
    next_position: u64,
}

impl Model {
    pub fn new(accounts: Vec<Account>, signers: Vec<Signer>) -> Self {
        Self { accounts, signers, outcomes: RedBlackTreeMap::new(), next_position: 0 }
    }

    pub fn execute_block(
        &mut self,
        genesis: &Genesis,
        timestamp_us: u64,
        envelopes: &[Envelope],
    ) -> Vec<ResultCode> {
        let mut results = Vec::new();
        for envelope in envelopes {
            let permissions = self.signers[usize::from(envelope.get_signer())].permissions.0;
            for group in envelope.get_operations().split_inclusive(|operation| !operation.linked) {
                let id_results = group
                    .iter()
                    .map(|operation| self.check_id(genesis, timestamp_us, operation.id))
                    .collect();
                results.extend(self.execute_group(group, id_results, permissions));
            }
        }
        results
    }

    fn check_id(&mut self, genesis: &Genesis, timestamp_us: u64, id: TransferId) -> Option<ResultCode> {
        self.next_position += 1;
        let age_ms = (timestamp_us / 1000) as i64 - id.get_time_ms() as i64;
        if age_ms > genesis.id_window_after_ms.into() || -age_ms > genesis.id_window_before_ms.into() {
            return Some(OutOfWindow);
        }
        if self.outcomes.contains_key(&id) {
            return Some(Duplicate);
        }
        self.outcomes.insert_mut(id, self.next_position - 1);
        None
    }

    fn execute_group(
        &mut self,
        group: &[Operation],
        id_results: Vec<Option<ResultCode>>,
        permissions: u8,
    ) -> Vec<ResultCode> {
        let saved_state = (self.accounts.clone(), self.signers.clone());
        for (index, operation) in group.iter().enumerate() {
            let result = id_results[index].unwrap_or_else(|| self.execute_operation(operation, permissions));
            if result != Committed {
                (self.accounts, self.signers) = saved_state;
                let mut results: Vec<_> =
                    id_results.iter().map(|result| result.unwrap_or(LinkedFailed)).collect();
                results[index] = result;
                return results;
            }
        }
        vec![Committed; group.len()]
    }

    fn find_slot(&self, id: u64) -> Option<usize> {
        self.accounts.iter().position(|account| account.id == id)
    }

    fn execute_operation(&mut self, operation: &Operation, permissions: u8) -> ResultCode {
        let required = match (operation.kind, operation.code) {
            (OperationKind::Transfer, _) | (OperationKind::OpenAccount, 0) => 1,
            (OperationKind::Freeze | OperationKind::Unfreeze, _) => 4,
            _ => 8,
        };
        if permissions & required == 0 {
            return Unauthorized;
        }
        match (operation.kind, self.find_slot(operation.debit)) {
            (OperationKind::Transfer, _) => return self.execute_transfer(operation, permissions),
            (OperationKind::OpenAccount, Some(_)) => return AccountExists,
            (OperationKind::OpenAccount, None) => {
                let (currency, kind) = operation.get_account_settings();
                self.accounts.push(Account::new(operation.debit, currency, kind, 0));
            }
            (OperationKind::Freeze | OperationKind::Unfreeze, None) => return UnknownAccount,
            (OperationKind::Freeze, Some(slot)) if self.accounts[slot].is_frozen() => return AccountFrozen,
            (OperationKind::Freeze, Some(slot)) => self.accounts[slot].flags += 2,
            (OperationKind::Unfreeze, Some(slot)) if !self.accounts[slot].is_frozen() => return NotFrozen,
            (OperationKind::Unfreeze, Some(slot)) => self.accounts[slot].flags -= 2,
            (OperationKind::AddSigner, _) => {
                let (public_key, permissions) = operation.get_signer_settings();
                if self.signers.iter().any(|signer| signer.public_key == public_key) {
                    return SignerExists;
                }
                self.signers.push(Signer { public_key, permissions, revoked: false });
            }
            (OperationKind::RevokeSigner, _) => return self.revoke_signer(operation.debit as usize),
            _ => return Unauthorized,
        }
        Committed
    }

    fn revoke_signer(&mut self, index: usize) -> ResultCode {
        let Some(signer) = self.signers.get_mut(index).filter(|signer| !signer.revoked) else {
            return UnknownSigner;
        };
        signer.revoked = true;
        let has_administrator =
            self.signers.iter().any(|signer| !signer.revoked && signer.permissions.0 & 8 != 0);
        if has_administrator { Committed } else { LastAdministrator }
    }

    fn execute_transfer(&mut self, transfer: &Operation, permissions: u8) -> ResultCode {
        if transfer.amount == 0 {
            return ZeroAmount;
        }
        if transfer.debit == transfer.credit {
            return SameAccount;
        }
        let (Some(debit), Some(credit)) = (self.find_slot(transfer.debit), self.find_slot(transfer.credit))
        else {
            return UnknownAccount;
        };
        self.accounts[debit].balance -= i128::from(transfer.amount);
        self.accounts[credit].balance += i128::from(transfer.amount);
        let (debit, credit) = (self.accounts[debit], self.accounts[credit]);
        let failures = [
            (debit.is_issuer() && permissions & 2 == 0, Unauthorized),
            (debit.currency != credit.currency, CurrencyMismatch),
            (debit.is_frozen() || credit.is_frozen(), AccountFrozen),
            (!debit.is_issuer() && debit.balance < 0, InsufficientFunds),
            (debit.balance.abs().max(credit.balance.abs()) >= 1 << 64, Overflow),
        ];
        failures.into_iter().find(|(has_failed, _)| *has_failed).map_or(Committed, |(_, reason)| reason)
    }

    pub fn compute_manifest(&self) -> StateManifest {
        StateManifest {
            account_count: self.accounts.len() as u64,
            chunk_roots: self.accounts.chunks(CHUNK_ACCOUNTS).map(compute_chunk_root).collect(),
            signers: self.signers.clone(),
        }
    }

    pub fn compute_delta_hash(&self, parent: &Model) -> Hash {
        let accounts =
            self.accounts.iter().enumerate().filter(|(slot, new)| parent.accounts.get(*slot) != Some(new));
        let signers =
            self.signers.iter().enumerate().filter(|(index, new)| parent.signers.get(*index) != Some(new));
        let mut bytes = Vec::new();
        for (slot, account) in accounts.clone() {
            bytes.extend((slot as u32).to_le_bytes());
            bytes.extend(account.balance.to_le_bytes());
            bytes.extend(account.id.to_le_bytes());
            bytes.extend(account.currency.0);
            bytes.extend([account.flags, 0, 0, 0, 0]);
        }
        for (index, signer) in signers.clone() {
            bytes.extend((index as u16).to_le_bytes());
            bytes.extend(signer.public_key.0);
            bytes.extend([signer.permissions.0, signer.revoked.into()]);
        }
        bytes.extend((accounts.count() as u32).to_le_bytes());
        bytes.extend((signers.count() as u32).to_le_bytes());
        Domain::DELTA.hash_bytes(&bytes)
    }
}
