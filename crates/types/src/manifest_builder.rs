//! Computes the manifest of a genesis from a stream of accounts.

use zerocopy::{Immutable, IntoBytes};

use crate::state::{CHUNK_ACCOUNTS, StateManifest, compute_chunk_root};
use crate::tables::{AccountState, LINKS_PER_CELL, Links, TableId, Terms};
use crate::{Account, Hash, Signer};

/// Hashes the cells of one table, holding one chunk at a time.
#[derive(Default)]
struct ChunkHasher<T> {
    chunk_roots: Vec<Hash>,
    /// Never empty after the first cell.
    last_chunk: Vec<T>,
}

impl<T: IntoBytes + Immutable> ChunkHasher<T> {
    fn get_cell_count(&self) -> usize {
        self.chunk_roots.len() * CHUNK_ACCOUNTS + self.last_chunk.len()
    }

    fn push_cell(&mut self, cell: T) {
        if self.last_chunk.len() == CHUNK_ACCOUNTS {
            self.chunk_roots.push(compute_chunk_root(&self.last_chunk));
            self.last_chunk.clear();
        }
        self.last_chunk.push(cell);
    }

    fn finish(mut self, table: TableId, manifest: &mut StateManifest) {
        let cell_count = self.get_cell_count();
        self.chunk_roots.extend((cell_count > 0).then(|| compute_chunk_root(&self.last_chunk)));
        manifest.set_table(table, cell_count as u64, self.chunk_roots);
    }
}

/// Terms other than the default take their slots in the order of their accounts.
#[derive(Default)]
pub struct ManifestBuilder {
    accounts: ChunkHasher<Account>,
    links: ChunkHasher<Links>,
    terms: ChunkHasher<Terms>,
}

impl ManifestBuilder {
    pub fn get_account_count(&self) -> u64 {
        self.accounts.get_cell_count() as u64
    }

    pub fn add_account(&mut self, state: &AccountState) {
        if state.terms != Terms::default() {
            let slot = self.accounts.get_cell_count();
            self.terms.push_cell(state.terms);
            (self.links.get_cell_count()..=slot / LINKS_PER_CELL)
                .for_each(|_| self.links.push_cell(Links::default()));
            let links = self.links.last_chunk.last_mut().expect("the account's cell has been pushed");
            links[slot % LINKS_PER_CELL] = self.terms.get_cell_count() as u32;
        }
        self.accounts.push_cell(state.account);
    }

    pub fn finish(self, signers: Vec<Signer>) -> StateManifest {
        let mut manifest = StateManifest { signers, ..StateManifest::default() };
        self.accounts.finish(TableId::Accounts, &mut manifest);
        self.links.finish(TableId::Links, &mut manifest);
        self.terms.finish(TableId::Terms, &mut manifest);
        manifest
    }
}
