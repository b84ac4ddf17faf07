//! The verified currencies of the entries that an export reads.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use attestlog_client::ReadError;
use attestlog_types::{Currency, CurrencySource, Header, OperationKind, ResultCode};
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::chain::scan_chain;
use crate::genesis_currencies::apply_genesis_accounts;
use crate::source::Source;

/// Past this many accounts, one download of the state costs the nodes less than a proof for each.
const MAX_PROVEN_ACCOUNTS: usize = if cfg!(test) { 8 } else { 1 << 18 };

/// Reads accounts one by one, until a table of all accounts is cheaper or is all that the source offers.
pub struct CurrencyResolver<'a> {
    source: &'a Source,
    /// The last block whose entries it resolves.
    end: &'a Header,
    proven: HashMap<CurrencySource, Option<Currency>>,
    table: Option<AccountTable>,
    has_tried_table: bool,
}

impl<'a> CurrencyResolver<'a> {
    pub fn new(source: &'a Source, end: &'a Header) -> Self {
        Self { source, end, proven: HashMap::default(), table: None, has_tried_table: false }
    }

    /// Returns the currency of each of `sources`, in order.
    pub fn resolve_sources(&mut self, sources: &[CurrencySource]) -> Result<Vec<Option<Currency>>> {
        if self.table.is_none() {
            self.read_missing_accounts(sources).context("cannot read the currencies of the accounts")?;
        }
        let resolve_source = |source: &CurrencySource| match (source.get_account(), &self.table) {
            (None, _) => source.resolve(None, || false),
            (Some(id), Some(table)) => {
                let group = table.find_group(id);
                source.resolve(group.map(|group| group.currency), || {
                    group.is_some_and(|group| group.is_in_genesis)
                })
            }
            (Some(_), None) => Ok(self.proven[source]),
        };
        Ok(sources.par_iter().map(resolve_source).collect::<Result<_, _>>()?)
    }

    fn read_missing_accounts(&mut self, sources: &[CurrencySource]) -> Result<()> {
        if self.has_tried_table && self.proven.len() > MAX_PROVEN_ACCOUNTS {
            self.proven.clear();
        }
        let is_missing =
            |source: &&CurrencySource| source.get_account().is_some() && !self.proven.contains_key(source);
        let missing = Vec::from_iter(sources.iter().filter(is_missing).copied().collect::<HashSet<_>>());
        if missing.is_empty() {
            return Ok(());
        }
        if self.proven.len() + missing.len() > MAX_PROVEN_ACCOUNTS
            && !std::mem::replace(&mut self.has_tried_table, true)
        {
            // A gateway serves no state.
            let table = AccountTable::build(self.source, self.end);
            self.table =
                table.inspect_err(|error| tracing::debug!("reading accounts one by one: {error:#}")).ok();
        }
        if self.table.is_none() {
            match self.source.access.read_currencies(&missing) {
                Ok(Some(currencies)) => self.proven.extend(missing.into_iter().zip(currencies)),
                // An archive may lack the blocks before the period.
                Ok(None) => {
                    self.build_table().or_else(|error| self.read_from_genesis(&missing).or(Err(error)))?
                }
                Err(error) if error.downcast_ref() == Some(&ReadError::Unconfirmed) => {
                    let result =
                        self.read_from_genesis(&missing).or_else(|cause| self.build_table().or(Err(cause)));
                    result.context(error)?
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn build_table(&mut self) -> Result<()> {
        AccountTable::build(self.source, self.end).map(|table| self.table = Some(table))
    }

    /// Asks the source only for the accounts that were opened after the genesis, which it can prove.
    fn read_from_genesis(&mut self, sources: &[CurrencySource]) -> Result<()> {
        let mut opened = Vec::new();
        for (source, applied) in
            sources.iter().zip(apply_genesis_accounts(self.source.read_genesis_accounts()?, sources)?)
        {
            match applied {
                CurrencySource::Known(currency) => _ = self.proven.insert(*source, currency),
                _ => opened.push(*source),
            }
        }
        if !opened.is_empty() {
            let currencies = self.source.access.read_currencies(&opened)?;
            self.proven.extend(opened.into_iter().zip(currencies.context("the source proves no accounts")?));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct AccountGroup {
    currency: Currency,
    is_in_genesis: bool,
}

/// The sorted ids of each group, largest group first. It takes 8 bytes an account.
struct AccountTable(Vec<(AccountGroup, Vec<u64>)>);

impl AccountTable {
    /// Lists at least the accounts that exist at `end`.
    fn build(source: &Source, end: &Header) -> Result<Self> {
        let (mut groups, mut slot) = (BTreeMap::<_, Vec<u64>>::new(), 0);
        let mut add_account = |id, currency| {
            groups
                .entry(AccountGroup { currency, is_in_genesis: slot < source.genesis.account_count })
                .or_default()
                .push(id);
            slot += 1;
        };
        let offer = match source.open_snapshot(u64::MAX)? {
            Some(snapshot) => Some(snapshot),
            None => source.open_state()?,
        };
        let start = match offer {
            Some(offer) => source.read_state(&offer, |chunk| {
                chunk.get_accounts().iter().for_each(|account| add_account(account.id, account.currency));
                Ok(())
            })?,
            None => {
                for account in source.read_genesis_accounts()? {
                    account.map(|state| add_account(state.account.id, state.account.currency))?;
                }
                *source.genesis.get_header()
            }
        };
        if start.height < end.height {
            scan_chain(source, &start, end, |batch| {
                for entry in batch.blocks.iter().flat_map(|block| block.iter_entries()) {
                    if entry.operation.kind == OperationKind::OpenAccount
                        && entry.result == ResultCode::Committed
                    {
                        add_account(entry.operation.debit, entry.operation.get_account_settings().0);
                    }
                }
                Ok(())
            })?;
        }
        let mut groups = Vec::from_iter(groups);
        groups.iter_mut().for_each(|(_, ids)| ids.par_sort_unstable());
        groups.sort_by_key(|(_, ids)| std::cmp::Reverse(ids.len()));
        Ok(Self(groups))
    }

    fn find_group(&self, id: u64) -> Option<AccountGroup> {
        self.0.iter().find(|(_, ids)| ids.binary_search(&id).is_ok()).map(|(group, _)| *group)
    }
}
