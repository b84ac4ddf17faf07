//! Builds a ledger from the genesis accounts or from verified chunks, and repairs one.

use std::sync::Arc;

use attestlog_types::chunk::ChunkId;
use attestlog_types::manifest_builder::ManifestBuilder;
use attestlog_types::state::{CHUNK_ACCOUNTS, CHUNK_LEVELS, StateChunk, StateManifest};
use attestlog_types::tables::{AccountState, LINKS_PER_CELL, Links, TableId, Terms};
use attestlog_types::{Account, Genesis, Header, Signer, VerifyError};

use crate::history::{History, Version};
use crate::id_window::IdWindow;
use crate::keyed_hash::KeyedHasher;
use crate::keys::{KeyHasher, KeyQueueBuilder, PreparedRun, reserve_filter};
use crate::registry::Registry;
use crate::state::State;
use crate::table::{Table, Tables};
use crate::tree::{StateTree, Trees};
use crate::{Ledger, LedgerConfig, MAX_ACCOUNTS, RunBytes, StateError};

/// Returns the manifest of a new state.
///
/// Each record is checked, but only `Ledger::from_accounts` detects a repeated id.
pub fn compute_manifest(
    accounts: impl IntoIterator<Item: Into<AccountState>>,
    signers: &[Signer],
) -> Result<StateManifest, StateError> {
    let mut builder = ManifestBuilder::default();
    for state in accounts.into_iter().map(Into::into) {
        check_account(&state)?;
        builder.add_account(&state);
    }
    let manifest = builder.finish(signers.to_vec());
    check_manifest(&manifest).map(|()| manifest)
}

fn check_account(state: &AccountState) -> Result<(), StateError> {
    let AccountState { account, terms } = state;
    let reason = if !account.currency.is_valid() {
        "its currency is not three upper-case letters"
    } else if !account.has_valid_flags() {
        "a reserved bit is set"
    } else if !(-Account::MAX_BALANCE..=Account::MAX_BALANCE).contains(&account.balance) {
        "the magnitude of its balance exceeds 2^64 - 1"
    } else if terms.held != 0 || terms.incoming != 0 {
        "it has holds"
    } else {
        return Ok(());
    };
    Err(StateError::InvalidAccount { id: account.id, reason })
}

fn check_account_count(account_count: u64) -> Result<usize, StateError> {
    let count = usize::try_from(account_count).ok().filter(|count| *count <= MAX_ACCOUNTS);
    count.ok_or(StateError::TooManyAccounts(account_count))
}

fn check_manifest(manifest: &StateManifest) -> Result<(), StateError> {
    let account_count = manifest.account_count;
    check_account_count(account_count)?;
    let (chunk_count, signer_count) = (manifest.chunk_roots.len(), manifest.signers.len());
    manifest.is_well_formed().then_some(()).ok_or(StateError::InvalidManifest {
        account_count,
        chunk_count,
        signer_count,
    })
}

/// A chunk after the work that needs no `StateBuilder`, and that threads can therefore share.
pub struct PreparedChunk {
    chunk: StateChunk,
    key_run: Option<PreparedRun>,
}

impl PreparedChunk {
    pub fn new(chunk: StateChunk, config: &LedgerConfig) -> Self {
        Self { key_run: chunk.is_key_run().then(|| PreparedRun::new(&chunk.cells, config)), chunk }
    }
}

/// Assembles the state of a manifest from its chunks, in the memory that the ledger will use.
pub struct StateBuilder {
    genesis: Arc<Genesis>,
    config: LedgerConfig,
    manifest: StateManifest,
    tables: Tables,
    trees: Trees,
    /// By table and chunk, whether its cells and subtree match `manifest`.
    is_present: [Vec<bool>; TableId::COUNT],
    keys: KeyQueueBuilder,
}

/// Fails if the process cannot reserve the address space of a ledger.
pub fn check_address_space() -> Result<(), StateError> {
    let reserve_table = |id| Ok((Table::new(id)?, StateTree::new(id.get_max_cell_count())?));
    let _reservations = TableId::ALL.into_iter().map(reserve_table).collect::<std::io::Result<Vec<_>>>()?;
    reserve_filter()?;
    Ok(())
}

impl StateBuilder {
    /// Allocates the whole state, so check `manifest` against a certified `state_root` first.
    pub fn new(
        genesis: Arc<Genesis>,
        config: LedgerConfig,
        manifest: StateManifest,
    ) -> Result<Self, StateError> {
        let keys = KeyQueueBuilder::new(&config);
        let mut builder = Self::from_tables(genesis, config, (Tables::new()?, Trees::default()), keys);
        builder.retarget(manifest)?;
        Ok(builder)
    }

    /// Hashes every cell, and returns a complete builder for whatever `tables` contain, without signers and keys.
    fn from_tables(
        genesis: Arc<Genesis>,
        config: LedgerConfig,
        (tables, mut trees): (Tables, Trees),
        keys: KeyQueueBuilder,
    ) -> Self {
        let mut manifest = StateManifest::default();
        trees.rebuild(&tables, &config);
        for (id, table) in tables.iter() {
            manifest.set_table(id, table.cells.len() as u64, trees.get_level(id, CHUNK_LEVELS).to_vec());
        }
        let is_present = TableId::ALL.map(|id| vec![true; manifest.get_table(id).1.len()]);
        Self { genesis, config, manifest, tables, trees, is_present, keys }
    }

    /// Switches to another manifest, keeping the chunks that it shares with the current one.
    pub fn retarget(&mut self, manifest: StateManifest) -> Result<(), StateError> {
        check_manifest(&manifest)?;
        for (id, is_present) in TableId::ALL.into_iter().zip(&mut self.is_present) {
            let (cell_count, chunk_roots) = manifest.get_table(id);
            let is_reusable = |number: usize| {
                let index = ChunkId::Table(id, number).get_index();
                is_present.get(number) == Some(&true)
                    && self.manifest.get_chunk(index) == manifest.get_chunk(index)
            };
            *is_present = (0..chunk_roots.len()).map(is_reusable).collect();
            if cell_count > 0 || self.tables.get_table(id).is_some() {
                self.tables.open_table(id).resize(cell_count as usize, self.config.get_pool());
                self.trees.open_tree(id).resize(cell_count as usize, self.config.get_pool());
            }
        }
        self.keys.retarget(&manifest.tables);
        self.manifest = manifest;
        Ok(())
    }

    pub fn get_manifest(&self) -> &StateManifest {
        &self.manifest
    }

    fn has_chunk(&self, index: u32) -> bool {
        match ChunkId::from_index(index, &self.manifest.tables.keys) {
            Some(ChunkId::Table(id, number)) => self.is_present[id as usize].get(number) == Some(&true),
            Some(ChunkId::KeyRun(run)) => self.keys.has_run(run),
            None => false,
        }
    }

    /// Returns the indexes of the chunks that `add_chunk` has yet to receive, in the manifest's order.
    pub fn get_missing_chunks(&self) -> Vec<u32> {
        self.manifest.list_chunk_indexes().into_iter().filter(|index| !self.has_chunk(*index)).collect()
    }

    /// Checks `chunk` against the manifest and stores it. Chunks may arrive in any order and more than once.
    pub fn add_chunk(&mut self, chunk: &StateChunk) -> Result<(), StateError> {
        self.add_prepared_chunk(PreparedChunk::new(chunk.clone(), &self.config))
    }

    /// Like `add_chunk`.
    pub fn add_prepared_chunk(
        &mut self,
        PreparedChunk { chunk, key_run }: PreparedChunk,
    ) -> Result<(), StateError> {
        let StateChunk { index, ref cells } = chunk;
        let declared = self.manifest.get_chunk(index).filter(|(_, cell_count)| *cell_count == cells.len());
        let is_valid = match declared.zip(ChunkId::from_index(index, &self.manifest.tables.keys)) {
            None => false,
            Some(((root, _), _)) if self.has_chunk(index) => chunk.compute_root() == root,
            Some(((root, _), ChunkId::Table(id, number))) => {
                let table = self.tables.open_table(id);
                table.cells[number * CHUNK_ACCOUNTS..][..cells.len()].copy_from_slice(cells);
                let is_valid =
                    self.trees.open_tree(id).rebuild_chunk(&table.cells, number, &self.config) == root;
                self.is_present[id as usize][number] = is_valid;
                is_valid
            }
            Some(((root, _), ChunkId::KeyRun(run))) => {
                let key_run = key_run.filter(|key_run| key_run.root == root);
                key_run.map(|key_run| self.keys.add_run(run, key_run)).is_some()
            }
        };
        if is_valid { Ok(()) } else { Err(StateError::InvalidChunk { index }) }
    }

    /// If the chunk `index` has been added and is a full run of keys, frees its memory, and reads it from what
    /// `open_chunk` returns instead. See `Ledger::attach_runs`.
    pub fn attach_run(&mut self, index: u32, open_chunk: impl FnOnce() -> Option<Box<dyn RunBytes>>) {
        if let Some(ChunkId::KeyRun(run)) = ChunkId::from_index(index, &self.manifest.tables.keys) {
            self.keys.attach_run(run, open_chunk);
        }
    }

    /// Returns the ledger at the final block `header`. Its id window is empty; see `Ledger::restore_ids`.
    pub fn finish(self, header: Header) -> Result<Ledger, StateError> {
        if let missing_chunks @ [first_index, ..] = &self.get_missing_chunks()[..] {
            return Err(StateError::MissingChunks { count: missing_chunks.len(), first_index: *first_index });
        }
        let Self { genesis, config, manifest, tables, mut trees, keys, .. } = self;
        let expected = genesis.get_cluster_id();
        if header.cluster_id != expected {
            return Err(VerifyError::WrongCluster { expected, actual: header.cluster_id }.into());
        }
        let computed = manifest.compute_state_root();
        if computed != header.state_root {
            return Err(StateError::RootMismatch {
                height: header.height,
                declared: header.state_root,
                computed,
            });
        }
        if !manifest.tables.ancestry.matches_header(&header) {
            return Err(VerifyError::BrokenChain { height: header.height, field: "ancestry" }.into());
        }
        tables.iter().for_each(|(id, table)| trees.open_tree(id).rebuild_upper_levels(&table.cells, &config));
        let state = State::new(tables, keys.finish(), manifest.tables.keys, &config)?;
        let mut key_hasher = KeyHasher::new(&state.keys);
        let version = Version {
            header,
            hash: header.compute_hash(),
            account_count: manifest.account_count as usize,
            roots: manifest.compute_table_roots(),
            keys: key_hasher.commit_keys(&[], state.key_range).0,
            registry: Registry::from_manifest(&manifest, &genesis)?,
        };
        Ok(Ledger {
            prepared_tip: Default::default(),
            ids: IdWindow::new(KeyedHasher::new(config.hash_seed)).into(),
            account_index: state.account_index.clone(),
            key_runs: state.keys.get_full_runs().clone(),
            state: state.into(),
            key_hasher: key_hasher.into(),
            trees: trees.into(),
            history: History::new(version).into(),
            branch: Default::default(),
            is_tree_stale: false,
            genesis,
            config,
        })
    }
}

impl Ledger {
    /// Returns the ledger at height 0, after checking `accounts` against the genesis `state_root`.
    pub fn from_accounts(
        genesis: Arc<Genesis>,
        config: LedgerConfig,
        accounts: impl IntoIterator<Item: Into<AccountState>>,
    ) -> Result<Self, StateError> {
        let (mut tables, account_count) = (Tables::new()?, check_account_count(genesis.account_count)?);
        tables.accounts.resize(account_count, config.get_pool());
        let create_count_error = || StateError::WrongAccountCount { expected: genesis.account_count };
        let mut accounts = accounts.into_iter().map(Into::into);
        for slot in 0..account_count {
            let state = accounts.next().ok_or_else(create_count_error)?;
            check_account(&state)?;
            tables.accounts.cells[slot] = zerocopy::transmute!(state.account);
            if state.terms != Terms::default() {
                append_terms(&mut tables, slot, state.terms);
            }
        }
        if accounts.next().is_some() {
            return Err(create_count_error());
        }
        let keys = KeyQueueBuilder::new(&config);
        let mut builder =
            StateBuilder::from_tables(genesis.clone(), config, (tables, Trees::default()), keys);
        builder.manifest.signers = genesis.signers.clone();
        builder.finish(*genesis.get_header())
    }

    /// Starts a state sync or a repair in this ledger's memory.
    ///
    /// Every record is hashed again, so the builder's missing chunks are those whose records really differ from
    /// `manifest`, whether they are outdated or damaged.
    pub fn into_state_builder(mut self, manifest: StateManifest) -> Result<StateBuilder, StateError> {
        check_manifest(&manifest)?;
        self.discard_unsealed_blocks();
        let (state, trees) = (self.state.into_inner(), self.trees.into_inner());
        let keys = KeyQueueBuilder::from_queue(state.keys, &manifest.tables, &self.config);
        let mut builder = StateBuilder::from_tables(self.genesis, self.config, (state.tables, trees), keys);
        builder.retarget(manifest)?;
        Ok(builder)
    }
}

/// Gives `terms` to the last account so far, which is at `account_slot`.
fn append_terms(tables: &mut Tables, account_slot: usize, terms: Terms) {
    let table = tables.open_table(TableId::Terms);
    let terms_slot = table.cells.len();
    table.resize(terms_slot + 1, None);
    table.cells[terms_slot] = zerocopy::transmute!(terms);
    let table = tables.open_table(TableId::Links);
    table.resize(account_slot / LINKS_PER_CELL + 1, None);
    let links: &mut Links = zerocopy::transmute_mut!(&mut table.cells[account_slot / LINKS_PER_CELL]);
    links[account_slot % LINKS_PER_CELL] = terms_slot as u32 + 1;
}
