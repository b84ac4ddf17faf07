//! The currency of a log entry: that of its debit account.
//!
//! An entry does not store it, but accounts never change their currency and are never deleted, so any later
//! state gives it. The rule depends only on the log up to the entry, so that every reader gets the same value
//! at any time: an account that may have been opened after the entry gives no currency.

use crate::{Block, Currency, Effect, Operation, OperationKind, ResultCode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CurrencySource {
    /// The entry's block gives the currency, or there is none.
    Known(Option<Currency>),
    /// The currency of this account, which the entry's result shows to have existed.
    Account(u64),
    /// The currency of this account if the genesis has it, and otherwise none.
    GenesisAccount(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the log shows that account {0} exists, but the state that was read lacks it")]
pub struct MissingAccount(pub u64);

impl CurrencySource {
    /// Describes the entry `index`. The slices must hold its linked group from the first member on. A committed
    /// capture or void has the currency of its effect's debit account instead.
    pub fn new(operations: &[Operation], results: &[ResultCode], index: usize) -> Self {
        use ResultCode::*;
        let (operation, account) = (&operations[index], operations[index].debit);
        match (operation.kind, results[index]) {
            (kind, _) if kind.count_account_fields() == 0 => Self::Known(None),
            (OperationKind::OpenAccount, _) => Self::Known(Some(operation.get_account_settings().0)),
            (_, Committed) => Self::Account(account),
            // The account may have existed only within this group, whose failure removed it again.
            (
                _,
                CurrencyMismatch | AccountFrozen | InsufficientFunds | Overflow | NotFrozen
                | BalanceLimitExceeded,
            ) => {
                let mut earlier_members = operations[..index].iter().rev().take_while(|member| member.linked);
                match earlier_members
                    .find(|member| member.kind == OperationKind::OpenAccount && member.debit == account)
                {
                    Some(opening) => Self::Known(Some(opening.get_account_settings().0)),
                    None => Self::Account(account),
                }
            }
            _ => Self::GenesisAccount(account),
        }
    }

    /// Returns the account that [`Self::resolve`] needs.
    pub fn get_account(self) -> Option<u64> {
        match self {
            Self::Known(_) => None,
            Self::Account(id) | Self::GenesisAccount(id) => Some(id),
        }
    }

    /// `currency` is that of the account in a state at or after the entry's block, if it exists there.
    pub fn resolve(
        self,
        currency: Option<Currency>,
        is_in_genesis: impl FnOnce() -> bool,
    ) -> Result<Option<Currency>, MissingAccount> {
        match self {
            Self::Known(currency) => Ok(currency),
            Self::Account(id) => currency.map(Some).ok_or(MissingAccount(id)),
            Self::GenesisAccount(_) => Ok(currency.filter(|_| is_in_genesis())),
        }
    }
}

impl Block {
    /// `index` is an entry's index in this block.
    pub fn get_currency_source(&self, index: usize) -> CurrencySource {
        match self.get_effect_range(index..index + 1) {
            [(_, Effect::HoldResolved { debit, .. })] => CurrencySource::Account(*debit),
            _ => CurrencySource::new(self.get_body().get_operations(), self.get_results(), index),
        }
    }

    pub fn iter_currency_sources(&self) -> impl Iterator<Item = CurrencySource> + '_ {
        (0..self.get_results().len()).map(|index| self.get_currency_source(index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountKind, TransferId};

    #[test]
    fn account_that_a_failed_group_opened_has_the_currency_of_that_group() {
        let id = TransferId::new(1, 1);
        let opening = Operation::new_open_account(id, 7, Currency::TEST, AccountKind::Wallet);
        let results = [ResultCode::LinkedFailed, ResultCode::InsufficientFunds];
        for (linked, expected) in
            [(true, CurrencySource::Known(Some(Currency::TEST))), (false, CurrencySource::Account(7))]
        {
            let operations = [Operation { linked, ..opening }, Operation::new_transfer(id, 7, 8, 1)];
            assert_eq!(CurrencySource::new(&operations, &results, 1), expected);
        }
    }
}
