//! Rebuilds the state at any height on disk, in bounded memory, and checks it against the state root.
//!
//! It starts from a state that the source serves, or from the genesis, and applies or undoes the
//! committed entries in between. Nothing is executed: the certified state root proves the accounts.
//! Their holds and limits follow from a verified state and verified entries.

mod changes;
mod chunk_file;
mod terms;

use std::path::Path;

use anyhow::{Context, Result};
use attestlog_types::manifest_builder::ManifestBuilder;
use attestlog_types::state::{CHUNK_ACCOUNTS, StateManifest, compute_chunk_root};
use attestlog_types::tables::Terms;
use attestlog_types::{Account, AccountState, Hash, Header, Signer};
use rayon::prelude::*;

use changes::StateChanges;
pub use changes::Turnover;
pub use chunk_file::ChunkFile;
use chunk_file::get_first_slot;

use crate::chain::scan_chain;
use crate::output::Progress;
use crate::source::{OfferedState, Source};

/// Changes are applied to the file when they name this many accounts, which take about 200 MB.
const MAX_CHANGED_ACCOUNTS: usize = if cfg!(test) { 8 } else { 3_000_000 };

/// A state that matches the `state_root` of `header`.
pub struct StateFile {
    header: Header,
    accounts: ChunkFile<Account>,
    /// By account slot. The file is sparse, since most accounts have the default terms.
    terms: ChunkFile<Terms>,
    account_count: u64,
    signers: Vec<Signer>,
}

impl StateFile {
    /// Builds the state at `target`, which must be proven final, in a temporary file in `directory`.
    pub fn build(source: &Source, target: &Header, directory: &Path) -> Result<Self> {
        let mut state = Self {
            header: *source.genesis.get_header(),
            accounts: ChunkFile::create(directory)?,
            terms: ChunkFile::create(directory)?,
            account_count: 0,
            signers: source.genesis.signers.clone(),
        };
        match source.open_state_near(target)? {
            Some(offer) => state.download(source, offer, directory)?,
            None => state.load_genesis(source)?,
        }
        state.move_to(source, target, None)?;
        Ok(state)
    }

    fn download(&mut self, source: &Source, offer: OfferedState, directory: &Path) -> Result<()> {
        self.header = source.read_state(&offer, |chunk| self.append_accounts(chunk.get_accounts()))?;
        terms::download_terms(source, &offer, &self.terms, directory)?;
        self.signers = offer.manifest.signers;
        Ok(())
    }

    fn load_genesis(&mut self, source: &Source) -> Result<()> {
        let mut input = source.read_genesis_accounts()?.peekable();
        while input.peek().is_some() {
            let states = input
                .by_ref()
                .take(CHUNK_ACCOUNTS)
                .map(|state| state.map(|state| (state.account, state.terms)));
            let ((accounts, terms), first_slot): ((Vec<_>, Vec<_>), _) =
                (states.collect::<Result<_>>()?, self.account_count);
            self.append_accounts(&accounts)?;
            if terms.iter().any(|terms| *terms != Terms::default()) {
                self.terms.write_records(first_slot, &terms)?;
            }
        }
        Ok(())
    }

    pub fn get_chunk_count(&self) -> u32 {
        self.account_count.div_ceil(CHUNK_ACCOUNTS as u64) as u32
    }

    pub fn get_height(&self) -> u64 {
        self.header.height
    }

    pub fn get_account_count(&self) -> u64 {
        self.account_count
    }

    pub fn read_states(&self, index: u32) -> Result<Vec<AccountState>> {
        let states =
            self.read_chunk(index)?.into_iter().zip(self.terms.read_chunk(index, self.account_count)?);
        Ok(states.map(|(account, terms)| AccountState { account, terms }).collect())
    }

    pub fn find_account(&self, id: u64) -> Result<Option<Account>> {
        let search_chunk = |index| Ok(self.read_chunk(index)?.into_iter().find(|account| account.id == id));
        (0..self.get_chunk_count())
            .into_par_iter()
            .find_map_any(|index| Result::transpose(search_chunk(index)))
            .transpose()
    }

    fn read_chunk(&self, index: u32) -> Result<Vec<Account>> {
        self.accounts.read_chunk(index, self.account_count)
    }

    /// Changes the state to that of `target`, which must be proven final. When moving forward, it adds
    /// each account's debits and credits to the record of its slot in `turnovers`.
    pub fn move_to(
        &mut self,
        source: &Source,
        target: &Header,
        turnovers: Option<&ChunkFile<Turnover>>,
    ) -> Result<()> {
        let origin = std::mem::replace(&mut self.header, *target);
        if origin == *target {
            return turnovers.map_or(Ok(()), |turnovers| turnovers.resize(self.account_count));
        }
        let is_forward = origin.height < target.height;
        let (start, end) = if is_forward { (&origin, target) } else { (target, &origin) };
        let mut changes = StateChanges::default();
        let mut flush_changes = |changes: &mut StateChanges| {
            let changes = std::mem::take(changes);
            if is_forward { self.apply_changes(&changes, turnovers) } else { self.undo_changes(&changes) }
        };
        let progress = Progress::new("read", end.height - start.height, "blocks");
        scan_chain(source, start, end, |batch| {
            progress.advance(batch.blocks.len() as u64);
            batch.blocks.iter().try_for_each(|block| {
                changes.add_block(block);
                if changes.count_accounts() < MAX_CHANGED_ACCOUNTS {
                    Ok(())
                } else {
                    flush_changes(&mut changes)
                }
            })
        })?;
        flush_changes(&mut changes)?;
        self.verify_state_root()
    }

    fn apply_changes(
        &mut self,
        changes: &StateChanges,
        turnovers: Option<&ChunkFile<Turnover>>,
    ) -> Result<()> {
        self.append_accounts(&changes.opened_accounts)?;
        self.signers.extend(&changes.added_signers);
        self.update_signers(changes);
        self.update_accounts(changes, 1)?;
        turnovers.map_or(Ok(()), |turnovers| self.add_turnovers(changes, turnovers))
    }

    /// Runs of changes arrive oldest first, and can be undone in that order: sums and inversions commute,
    /// and the accounts and signers to remove are the last ones, whichever run added them.
    fn undo_changes(&mut self, changes: &StateChanges) -> Result<()> {
        self.account_count = self.account_count.saturating_sub(changes.opened_accounts.len() as u64);
        self.signers.truncate(self.signers.len().saturating_sub(changes.added_signers.len()));
        self.terms.resize(self.account_count)?;
        self.update_signers(changes);
        self.update_accounts(changes, -1)
    }

    fn append_accounts(&mut self, accounts: &[Account]) -> Result<()> {
        self.accounts.write_records(self.account_count, accounts)?;
        self.account_count += accounts.len() as u64;
        self.terms.resize(self.account_count)
    }

    fn update_signers(&mut self, changes: &StateChanges) {
        for (index, (inverted_permissions, is_revoked)) in &changes.changed_signers {
            if let Some(signer) = self.signers.get_mut(usize::from(*index)) {
                signer.permissions.0 ^= inverted_permissions;
                signer.revoked ^= is_revoked;
            }
        }
    }

    /// `sign` is 1 to apply the changes, and -1 to undo them.
    fn update_accounts(&self, changes: &StateChanges, sign: i128) -> Result<()> {
        (0..self.get_chunk_count()).into_par_iter().try_for_each(|index| {
            let mut accounts = self.read_chunk(index)?;
            for (account, slot) in accounts.iter_mut().zip(get_first_slot(index)..) {
                account.balance +=
                    sign * changes.turnovers.get(&account.id).map_or(0, Turnover::get_net_amount);
                if let Some((debits, credits)) = changes.inverted_freezes.get(&account.id) {
                    account.set_frozen(
                        account.is_frozen_for_debits() ^ debits,
                        account.is_frozen_for_credits() ^ credits,
                    );
                }
                if let Some(change) = changes.terms.get(&account.id) {
                    let mut terms = self.terms.read_record(slot)?;
                    change.update_terms(account, &mut terms, sign);
                    self.terms.write_records(slot, &[terms])?;
                }
            }
            self.accounts.write_records(get_first_slot(index), &accounts)
        })
    }

    fn add_turnovers(&self, changes: &StateChanges, turnovers: &ChunkFile<Turnover>) -> Result<()> {
        turnovers.resize(self.account_count)?;
        (0..self.get_chunk_count()).into_par_iter().try_for_each(|index| {
            let mut totals = turnovers.read_chunk(index, self.account_count)?;
            for (total, account) in totals.iter_mut().zip(self.read_chunk(index)?) {
                if let Some(turnover) = changes.turnovers.get(&account.id) {
                    total.debits += turnover.debits;
                    total.credits += turnover.credits;
                }
            }
            turnovers.write_records(get_first_slot(index), &totals)
        })
    }

    /// The header gives the hash of the other tables, so they need not be rebuilt.
    fn verify_state_root(&self) -> Result<()> {
        let chunk_roots = (0..self.get_chunk_count())
            .into_par_iter()
            .map(|index| Ok(compute_chunk_root(&self.read_chunk(index)?)))
            .collect::<Result<_>>()?;
        let manifest = StateManifest::new(self.account_count, chunk_roots, self.signers.clone());
        let matches_root =
            |tables_hash| manifest.compute_state_root_with(&tables_hash) == self.header.state_root;
        let is_match = matches_root(self.header.tables_hash.unwrap_or_default())
            || (self.header.height == 0 && matches_root(self.compute_genesis_tables_hash()?));
        is_match.then_some(()).with_context(|| {
            format!("the balances do not match the state root of height {}", self.header.height)
        })
    }

    /// The genesis header has format 1, and so no `tables_hash`, even if its accounts have limits.
    fn compute_genesis_tables_hash(&self) -> Result<Hash> {
        let mut builder = ManifestBuilder::default();
        for index in 0..self.get_chunk_count() {
            self.read_states(index)?.iter().for_each(|state| builder.add_account(state));
        }
        Ok(builder.finish(Vec::new()).compute_table_roots().compute_hash())
    }
}
