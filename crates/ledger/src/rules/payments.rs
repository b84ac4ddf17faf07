//! Transfers, and the checks that they share with holds.

use attestlog_types::tables::Terms;
use attestlog_types::{Account, Effect, Operation, Permissions, ResultCode};

use super::{GroupUndo, Interpreter, Request, require};
use crate::store::StateStore;

/// One side of a payment.
#[derive(Clone, Copy)]
pub(super) struct Party {
    pub slot: u32,
    pub account: Account,
}

impl<S: StateStore> Interpreter<'_, S> {
    #[inline(always)]
    pub(super) fn apply_transfer(&mut self, request: Request) -> Result<(), ResultCode> {
        let amount = self.get_amount(request.operation);
        let [debit, credit] = self.check_parties(request, amount)?;
        if self.store.has_terms() || request.operation.up_to {
            return self.transfer_with_terms(request, [debit, credit], amount);
        }
        // With constant terms, the compiler reduces the checks to those of format 1.
        check_room([debit, credit], [Terms::default(); 2], amount)?;
        self.move_money(request, [debit, credit], amount);
        Ok(())
    }

    #[inline(always)]
    fn transfer_with_terms(
        &mut self,
        request: Request,
        parties: [Party; 2],
        mut amount: u64,
    ) -> Result<(), ResultCode> {
        let up_to = request.operation.up_to;
        let room = check_room(parties, self.read_both_terms(parties), if up_to { 1 } else { amount })?;
        if up_to {
            amount = room.min(amount.into()) as u64;
            self.add_effect(request, Effect::Moved { amount });
        }
        self.move_money(request, parties, amount);
        Ok(())
    }

    #[inline(always)]
    pub(super) fn read_both_terms(&self, [debit, credit]: [Party; 2]) -> [Terms; 2] {
        [self.store.read_terms(debit.slot), self.store.read_terms(credit.slot)]
    }

    /// Makes the payment checks that precede those of `check_room`, and returns the debit and the credit account.
    #[inline(always)]
    pub(super) fn check_parties(&self, request: Request, amount: u64) -> Result<[Party; 2], ResultCode> {
        let Operation { debit, credit, .. } = *request.operation;
        check_payment(
            request,
            amount,
            #[inline(always)]
            || self.find_parties(request, debit, credit),
        )
    }

    #[inline(always)]
    pub(super) fn find_parties(
        &self,
        request: Request,
        debit: u64,
        credit: u64,
    ) -> Result<[Party; 2], ResultCode> {
        Ok([self.find_party(debit, request.hints[0])?, self.find_party(credit, request.hints[1])?])
    }

    #[inline(always)]
    pub(super) fn find_party(&self, id: u64, hint: u32) -> Result<Party, ResultCode> {
        let (slot, account) = self.store.find_account(id, hint).ok_or(ResultCode::UnknownAccount)?;
        Ok(Party { slot, account })
    }

    #[inline(always)]
    pub(super) fn move_money(&mut self, request: Request, [debit, credit]: [Party; 2], amount: u64) {
        if request.operation.linked {
            self.group_undo.push(GroupUndo::Balance(debit.slot, debit.account.balance));
            self.group_undo.push(GroupUndo::Balance(credit.slot, credit.account.balance));
        }
        // Valid balances cannot overflow. A damaged one must give a wrong state root, not a panic.
        self.store.edit_account(debit.slot).balance = debit.account.balance.wrapping_sub(amount.into());
        self.store.edit_account(credit.slot).balance = credit.account.balance.wrapping_add(amount.into());
    }

    #[inline(always)]
    fn get_amount(&self, transfer: &Operation) -> u64 {
        #[cfg(feature = "fault-injection")]
        if let Some((fault, path)) = &self.fault {
            return fault.perturb_amount(transfer, *path);
        }
        transfer.amount
    }
}

#[inline(always)]
pub(super) fn check_payment(
    request: Request,
    amount: u64,
    find_parties: impl FnOnce() -> Result<[Party; 2], ResultCode>,
) -> Result<[Party; 2], ResultCode> {
    require(amount != 0, ResultCode::ZeroAmount)?;
    require(request.operation.debit != request.operation.credit, ResultCode::SameAccount)?;
    let parties @ [debit, credit] = find_parties()?;
    check_debit_permission(request, debit)?;
    require(debit.account.currency == credit.account.currency, ResultCode::CurrencyMismatch)?;
    check_not_frozen(parties)?;
    Ok(parties)
}

#[inline(always)]
pub(super) fn check_debit_permission(request: Request, debit: Party) -> Result<(), ResultCode> {
    let is_permitted = !debit.account.is_issuer() || request.permissions.contains(Permissions::DEBIT_ISSUER);
    require(is_permitted, ResultCode::Unauthorized)
}

#[inline(always)]
pub(super) fn check_not_frozen([debit, credit]: [Party; 2]) -> Result<(), ResultCode> {
    require(
        !debit.account.is_frozen_for_debits() && !credit.account.is_frozen_for_credits(),
        ResultCode::AccountFrozen,
    )
}

/// Checks that `needed` can move between the accounts, and returns the most that can.
#[inline(always)]
pub(super) fn check_room(
    [debit, credit]: [Party; 2],
    [debit_terms, credit_terms]: [Terms; 2],
    needed: u64,
) -> Result<i128, ResultCode> {
    let (minimum, maximum) = (debit_terms.get_min_balance(&debit.account), credit_terms.get_max_balance());
    let floor = minimum.map_or(-Account::MAX_BALANCE, i128::from) + i128::from(debit_terms.held);
    let ceiling = maximum.map_or(Account::MAX_BALANCE, i128::from) - i128::from(credit_terms.incoming);
    let (payer_room, payee_room) =
        (debit.account.balance.wrapping_sub(floor), ceiling.wrapping_sub(credit.account.balance));
    let needed = i128::from(needed);
    require(payer_room >= needed || minimum.is_none(), ResultCode::InsufficientFunds)?;
    require(payee_room >= needed || maximum.is_none(), ResultCode::BalanceLimitExceeded)?;
    require(payer_room >= needed && payee_room >= needed, ResultCode::Overflow)?;
    Ok(payer_room.min(payee_room))
}
