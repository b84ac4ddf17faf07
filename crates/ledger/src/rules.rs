//! The ledger rules of `docs/ledger.md`. The tuned path, the plain path and tracing all run this code.

use std::sync::Arc;

use attestlog_types::{
    Account, AccountKind, MAX_SIGNERS, Operation, OperationKind, Permissions, ResultCode, Signer, SignerIndex,
};

use crate::signer_table::is_active_administrator;
use crate::{ExecutionPath, LedgerConfig, MAX_ACCOUNTS, SignerTable};

/// The probable slots of an operation's debit and credit accounts. A wrong hint costs time only.
pub(crate) type SlotHints = [u32; 2];
pub(crate) const NO_HINT: u32 = u32::MAX;

/// The account records that the rules read and write.
pub(crate) trait AccountStore {
    fn find_slot(&self, id: u64) -> Option<u32>;
    fn get_account_count(&self) -> usize;
    fn get_account(&self, slot: u32) -> Account;
    /// Returns the record for writing, after saving what the block needs to undo the write.
    fn edit_account(&mut self, slot: u32) -> &mut Account;
    fn push_account(&mut self, account: Account);
    fn pop_account(&mut self);

    /// Returns the slot and record of account `id`, trying the slot `hint` first.
    #[inline(always)]
    fn find_account(&self, id: u64, hint: u32) -> Option<(u32, Account)> {
        let is_hint_correct = (hint as usize) < self.get_account_count() && self.get_account(hint).id == id;
        let slot = if is_hint_correct { hint } else { self.find_slot(id)? };
        Some((slot, self.get_account(slot)))
    }
}

/// Reverts one write of a linked group.
enum GroupUndo {
    SetBalance(u32, i128),
    ToggleFrozen(u32),
    PopAccount,
    PopSigner,
    ReinstateSigner(SignerIndex),
}

/// Applies operations to `accounts` and `signers`.
pub(crate) struct Interpreter<'a, S> {
    pub accounts: &'a mut S,
    pub signers: Arc<SignerTable>,
    /// The writes of the current group's earlier members.
    group_undo: Vec<GroupUndo>,
    #[cfg(feature = "fault-injection")]
    fault: Option<(crate::ExecutionFault, ExecutionPath)>,
}

impl<'a, S: AccountStore> Interpreter<'a, S> {
    #[cfg_attr(not(feature = "fault-injection"), allow(unused_variables))]
    pub fn new(
        accounts: &'a mut S,
        signers: Arc<SignerTable>,
        config: &LedgerConfig,
        path: ExecutionPath,
    ) -> Self {
        Self {
            accounts,
            signers,
            group_undo: Vec::new(),
            #[cfg(feature = "fault-injection")]
            fault: config.fault.clone().map(|fault| (fault, path)),
        }
    }

    /// Applies whole groups of `operations`. Each group succeeds or fails as one.
    ///
    /// On entry, each of `results` is `Duplicate`, `OutOfWindow` or, for a new id, `Committed`.
    pub fn apply_operations(
        &mut self,
        operations: &[Operation],
        permissions: &[Permissions],
        get_hints: impl Fn(usize) -> SlotHints,
        results: &mut [ResultCode],
    ) {
        let (mut group_start, mut index) = (0, 0);
        while let Some(operation) = operations.get(index) {
            let result = match results[index] {
                ResultCode::Committed => {
                    self.apply_operation(operation, permissions[index], get_hints(index))
                }
                id_result => Err(id_result),
            };
            if let Err(reason) = result {
                let group_end = find_group_end(operations, index);
                self.revert_group(&mut results[group_start..group_end]);
                results[index] = reason;
                (group_start, index) = (group_end, group_end);
                continue;
            }
            index += 1;
            if !operation.linked {
                self.group_undo.clear();
                group_start = index;
            }
        }
    }

    fn revert_group(&mut self, results: &mut [ResultCode]) {
        while let Some(undo) = self.group_undo.pop() {
            match undo {
                GroupUndo::SetBalance(slot, balance) => self.accounts.edit_account(slot).balance = balance,
                GroupUndo::ToggleFrozen(slot) => self.accounts.edit_account(slot).flags ^= Account::FROZEN,
                GroupUndo::PopAccount => self.accounts.pop_account(),
                GroupUndo::PopSigner => Arc::make_mut(&mut self.signers).pop_signer(),
                GroupUndo::ReinstateSigner(index) => {
                    Arc::make_mut(&mut self.signers).set_revoked(index, false)
                }
            }
        }
        for result in results.iter_mut().filter(|result| result.is_outcome()) {
            *result = ResultCode::LinkedFailed;
        }
    }

    /// An operation that fails has written nothing.
    #[inline(always)]
    fn apply_operation(
        &mut self,
        operation: &Operation,
        permissions: Permissions,
        hints: SlotHints,
    ) -> Result<(), ResultCode> {
        require(permissions.contains(get_required_permissions(operation)), ResultCode::Unauthorized)?;
        match operation.kind {
            OperationKind::Transfer => self.apply_transfer(operation, permissions, hints),
            OperationKind::OpenAccount => self.open_account(operation),
            OperationKind::Freeze => self.set_frozen(operation.debit, true),
            OperationKind::Unfreeze => self.set_frozen(operation.debit, false),
            OperationKind::AddSigner => self.add_signer(operation),
            OperationKind::RevokeSigner => self.revoke_signer(operation.debit),
            _ => Err(ResultCode::Unauthorized),
        }
    }

    #[inline(always)]
    fn apply_transfer(
        &mut self,
        transfer: &Operation,
        permissions: Permissions,
        [debit_hint, credit_hint]: SlotHints,
    ) -> Result<(), ResultCode> {
        let amount = i128::from(self.get_amount(transfer));
        require(amount != 0, ResultCode::ZeroAmount)?;
        require(transfer.debit != transfer.credit, ResultCode::SameAccount)?;
        let find_account = |id, hint| self.accounts.find_account(id, hint).ok_or(ResultCode::UnknownAccount);
        let (debit_slot, debit) = find_account(transfer.debit, debit_hint)?;
        let (credit_slot, credit) = find_account(transfer.credit, credit_hint)?;
        require(
            !debit.is_issuer() || permissions.contains(Permissions::DEBIT_ISSUER),
            ResultCode::Unauthorized,
        )?;
        require(debit.currency == credit.currency, ResultCode::CurrencyMismatch)?;
        require(!debit.is_frozen() && !credit.is_frozen(), ResultCode::AccountFrozen)?;
        require(debit.is_issuer() || debit.balance >= amount, ResultCode::InsufficientFunds)?;
        require(debit.balance >= amount - Account::MAX_BALANCE, ResultCode::Overflow)?;
        require(credit.balance <= Account::MAX_BALANCE - amount, ResultCode::Overflow)?;
        if transfer.linked {
            self.group_undo.push(GroupUndo::SetBalance(debit_slot, debit.balance));
            self.group_undo.push(GroupUndo::SetBalance(credit_slot, credit.balance));
        }
        self.accounts.edit_account(debit_slot).balance = debit.balance - amount;
        self.accounts.edit_account(credit_slot).balance = credit.balance + amount;
        Ok(())
    }

    #[inline(always)]
    fn get_amount(&self, transfer: &Operation) -> u64 {
        #[cfg(feature = "fault-injection")]
        if let Some((fault, path)) = &self.fault {
            return fault.perturb_amount(transfer, *path);
        }
        transfer.amount
    }

    #[cold]
    fn open_account(&mut self, operation: &Operation) -> Result<(), ResultCode> {
        require(self.accounts.find_slot(operation.debit).is_none(), ResultCode::AccountExists)?;
        require(self.accounts.get_account_count() < MAX_ACCOUNTS, ResultCode::CapacityExceeded)?;
        let (currency, kind) = operation.get_account_settings();
        self.accounts.push_account(Account::new(operation.debit, currency, kind, 0));
        self.group_undo.push(GroupUndo::PopAccount);
        Ok(())
    }

    #[cold]
    fn set_frozen(&mut self, id: u64, is_frozen: bool) -> Result<(), ResultCode> {
        let (slot, account) = self.accounts.find_account(id, NO_HINT).ok_or(ResultCode::UnknownAccount)?;
        let reason = if is_frozen { ResultCode::AccountFrozen } else { ResultCode::NotFrozen };
        require(account.is_frozen() != is_frozen, reason)?;
        self.accounts.edit_account(slot).flags ^= Account::FROZEN;
        self.group_undo.push(GroupUndo::ToggleFrozen(slot));
        Ok(())
    }

    #[cold]
    fn add_signer(&mut self, operation: &Operation) -> Result<(), ResultCode> {
        let (public_key, permissions) = operation.get_signer_settings();
        require(self.signers.find_signer(&public_key).is_none(), ResultCode::SignerExists)?;
        require(self.signers.as_slice().len() < MAX_SIGNERS, ResultCode::CapacityExceeded)?;
        Arc::make_mut(&mut self.signers).push_signer(Signer { public_key, permissions, revoked: false });
        self.group_undo.push(GroupUndo::PopSigner);
        Ok(())
    }

    #[cold]
    fn revoke_signer(&mut self, target: u64) -> Result<(), ResultCode> {
        let index = SignerIndex::try_from(target).map_err(|_| ResultCode::UnknownSigner)?;
        let signer = self.signers.get_active_signer(index).ok_or(ResultCode::UnknownSigner)?;
        let is_last_administrator =
            is_active_administrator(signer) && self.signers.get_administrator_count() == 1;
        require(!is_last_administrator, ResultCode::LastAdministrator)?;
        Arc::make_mut(&mut self.signers).set_revoked(index, true);
        self.group_undo.push(GroupUndo::ReinstateSigner(index));
        Ok(())
    }
}

/// Returns the index after the last member of the group that contains `operations[index]`.
pub(crate) fn find_group_end(operations: &[Operation], index: usize) -> usize {
    let last_offset = operations[index..].iter().position(|operation| !operation.linked);
    index + last_offset.expect("an envelope ends with an unlinked operation") + 1
}

#[inline(always)]
fn get_required_permissions(operation: &Operation) -> Permissions {
    match operation.kind {
        OperationKind::Transfer => Permissions::TRANSFER,
        OperationKind::OpenAccount => match operation.get_account_settings() {
            (_, AccountKind::Wallet) => Permissions::TRANSFER,
            (_, AccountKind::Issuer) => Permissions::ADMINISTER,
        },
        OperationKind::Freeze | OperationKind::Unfreeze => Permissions::FREEZE,
        OperationKind::AddSigner | OperationKind::RevokeSigner => Permissions::ADMINISTER,
        _ => Permissions::ADMINISTER,
    }
}

#[inline(always)]
fn require(condition: bool, reason: ResultCode) -> Result<(), ResultCode> {
    if condition { Ok(()) } else { Err(reason) }
}
