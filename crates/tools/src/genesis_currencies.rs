//! Currencies from the genesis accounts. No node can prove that an account is absent, but these do.

use anyhow::Result;
use attestlog_config::GenesisAccounts;
use attestlog_types::CurrencySource;
use foldhash::HashMap;

/// Returns `sources`, with `Known` in place of each that `accounts` decide.
pub fn apply_genesis_accounts(
    accounts: GenesisAccounts,
    sources: &[CurrencySource],
) -> Result<Vec<CurrencySource>> {
    let mut currencies: HashMap<_, _> =
        sources.iter().filter_map(|source| Some((source.get_account()?, None))).collect();
    for state in accounts {
        let account = state?.account;
        currencies.entry(account.id).and_modify(|currency| *currency = Some(account.currency));
    }
    let apply_currency = |source: &CurrencySource| match *source {
        CurrencySource::GenesisAccount(id) => CurrencySource::Known(currencies[&id]),
        CurrencySource::Account(id) if currencies[&id].is_some() => CurrencySource::Known(currencies[&id]),
        other => other,
    };
    Ok(sources.iter().map(apply_currency).collect())
}
