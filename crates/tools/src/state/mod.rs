//! Rebuilds the state at any height on disk, in bounded memory, and checks it against the state root.
//!
//! It starts from a state that the source serves, or from the genesis, and applies or undoes the
//! committed entries in between. Nothing is executed: the certified state root proves the result.

mod changes;
mod chunk_file;

use std::path::Path;

use anyhow::{Context, Result};
use attestlog_types::manifest_builder::ManifestBuilder;
use attestlog_types::state::{CHUNK_ACCOUNTS, StateManifest, compute_chunk_root};
use attestlog_types::{Account, Hash, Header, Signer};
use rayon::prelude::*;

pub use changes::Movement;
use changes::StateChanges;
pub use chunk_file::ChunkFile;
use chunk_file::get_first_slot;

use crate::chain::scan_chain;
use crate::source::{OfferedState, Source};

/// Changes are applied to the file when they name this many accounts, which take about 200 MB.
const MAX_CHANGED_ACCOUNTS: usize = if cfg!(test) { 8 } else { 3_000_000 };

/// A state that matches the `state_root` of `header`.
pub struct StateFile {
    header: Header,
    accounts: ChunkFile<Account>,
    account_count: u64,
    signers: Vec<Signer>,
}

impl StateFile {
    /// Builds the state at `target`, which must be proven final, in a temporary file in `directory`.
    pub fn build(source: &Source, target: &Header, directory: &Path) -> Result<Self> {
        let accounts = ChunkFile::create(directory)?;
        let mut state = match source.open_state()? {
            Some(offer) => Self::download(source, offer, accounts)?,
            None => Self::load_genesis(source, accounts)?,
        };
        state.move_to(source, target, None)?;
        Ok(state)
    }

    fn download(source: &Source, offer: OfferedState, accounts: ChunkFile<Account>) -> Result<Self> {
        let header = source.read_state(&offer, |chunk| {
            accounts.write_records(get_first_slot(chunk.index), chunk.get_accounts())
        })?;
        let manifest = offer.manifest;
        Ok(Self { header, accounts, account_count: manifest.account_count, signers: manifest.signers })
    }

    fn load_genesis(source: &Source, accounts: ChunkFile<Account>) -> Result<Self> {
        let (header, signers) = (*source.genesis.get_header(), source.genesis.signers.clone());
        let mut state = Self { header, accounts, account_count: 0, signers };
        let mut input = source.read_genesis_accounts()?.map(|state| Ok(state?.account)).peekable();
        while input.peek().is_some() {
            state.append_accounts(&input.by_ref().take(CHUNK_ACCOUNTS).collect::<Result<Vec<_>>>()?)?;
        }
        Ok(state)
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

    pub fn read_chunk(&self, index: u32) -> Result<Vec<Account>> {
        self.accounts.read_chunk(index, self.account_count)
    }

    /// Changes the state to that of `target`, which must be proven final. When moving forward, it adds
    /// each account's debits and credits to the record of its slot in `movements`.
    pub fn move_to(
        &mut self,
        source: &Source,
        target: &Header,
        movements: Option<&ChunkFile<Movement>>,
    ) -> Result<()> {
        let origin = std::mem::replace(&mut self.header, *target);
        if origin == *target {
            return movements.map_or(Ok(()), |movements| movements.resize(self.account_count));
        }
        let is_forward = origin.height < target.height;
        let (start, end) = if is_forward { (&origin, target) } else { (target, &origin) };
        let mut changes = StateChanges::default();
        let mut flush_changes = |changes: &mut StateChanges| {
            let changes = std::mem::take(changes);
            if is_forward { self.apply_changes(&changes, movements) } else { self.undo_changes(&changes) }
        };
        scan_chain(source, start, end, |batch| {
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
        self.verify_state_root(source)
    }

    fn apply_changes(
        &mut self,
        changes: &StateChanges,
        movements: Option<&ChunkFile<Movement>>,
    ) -> Result<()> {
        self.append_accounts(&changes.opened_accounts)?;
        self.signers.extend(&changes.added_signers);
        self.set_revoked(&changes.revoked_signers, true);
        self.update_accounts(changes, 1)?;
        movements.map_or(Ok(()), |movements| self.add_movements(changes, movements))
    }

    /// Runs of changes arrive oldest first, and can be undone in that order: sums and inversions commute,
    /// and the accounts and signers to remove are the last ones, whichever run added them.
    fn undo_changes(&mut self, changes: &StateChanges) -> Result<()> {
        self.account_count = self.account_count.saturating_sub(changes.opened_accounts.len() as u64);
        self.signers.truncate(self.signers.len().saturating_sub(changes.added_signers.len()));
        self.set_revoked(&changes.revoked_signers, false);
        self.update_accounts(changes, -1)
    }

    fn append_accounts(&mut self, accounts: &[Account]) -> Result<()> {
        self.accounts.write_records(self.account_count, accounts)?;
        self.account_count += accounts.len() as u64;
        Ok(())
    }

    fn set_revoked(&mut self, indexes: &[usize], revoked: bool) {
        for index in indexes {
            if let Some(signer) = self.signers.get_mut(*index) {
                signer.revoked = revoked;
            }
        }
    }

    /// Adds `sign` times each account's net movement to its balance.
    fn update_accounts(&self, changes: &StateChanges, sign: i128) -> Result<()> {
        (0..self.get_chunk_count()).into_par_iter().try_for_each(|index| {
            let mut accounts = self.read_chunk(index)?;
            for account in &mut accounts {
                account.balance +=
                    sign * changes.movements.get(&account.id).map_or(0, Movement::get_net_amount);
                account.flags ^= changes.inverted_flags.get(&account.id).unwrap_or(&0);
            }
            self.accounts.write_records(get_first_slot(index), &accounts)
        })
    }

    fn add_movements(&self, changes: &StateChanges, movements: &ChunkFile<Movement>) -> Result<()> {
        movements.resize(self.account_count)?;
        (0..self.get_chunk_count()).into_par_iter().try_for_each(|index| {
            let mut totals = movements.read_chunk(index, self.account_count)?;
            for (total, account) in totals.iter_mut().zip(self.read_chunk(index)?) {
                if let Some(movement) = changes.movements.get(&account.id) {
                    total.debits += movement.debits;
                    total.credits += movement.credits;
                }
            }
            movements.write_records(get_first_slot(index), &totals)
        })
    }

    /// The header gives the hash of the other tables, so they need not be rebuilt.
    fn verify_state_root(&self, source: &Source) -> Result<()> {
        let chunk_roots = (0..self.get_chunk_count())
            .into_par_iter()
            .map(|index| Ok(compute_chunk_root(&self.read_chunk(index)?)))
            .collect::<Result<_>>()?;
        let manifest = StateManifest::new(self.account_count, chunk_roots, self.signers.clone());
        let matches_root =
            |tables_hash| manifest.compute_state_root_with(&tables_hash) == self.header.state_root;
        let is_match = matches_root(self.header.tables_hash.unwrap_or_default())
            || (self.header.height == 0 && matches_root(compute_genesis_tables_hash(source)?));
        is_match.then_some(()).with_context(|| {
            format!("the balances do not match the state root of height {}", self.header.height)
        })
    }
}

/// The genesis header has format 1, and so no `tables_hash`, even if its accounts have limits.
fn compute_genesis_tables_hash(source: &Source) -> Result<Hash> {
    let mut builder = ManifestBuilder::default();
    source.read_genesis_accounts()?.try_for_each(|state| state.map(|state| builder.add_account(&state)))?;
    Ok(builder.finish(Vec::new()).compute_table_roots().compute_hash())
}
