//! Builds a ledger from the genesis accounts or from verified chunks, and repairs one.

use std::sync::Arc;

use attestlog_types::state::{CHUNK_ACCOUNTS, CHUNK_LEVELS, StateChunk, StateManifest, compute_chunk_root};
use attestlog_types::{Account, Genesis, Header, MAX_SIGNERS, Signer, VerifyError};

use crate::accounts::Accounts;
use crate::history::{History, Version};
use crate::id_window::IdWindow;
use crate::keyed_hash::KeyedHasher;
use crate::memory::MappedArray;
use crate::tree::StateTree;
use crate::{Ledger, LedgerConfig, MAX_ACCOUNTS, SignerTable, StateError};

/// Returns the manifest of a new state, holding one chunk in memory at a time.
///
/// Each record is checked, but only `Ledger::from_accounts` detects a repeated id.
pub fn compute_manifest(
    accounts: impl IntoIterator<Item = Account>,
    signers: &[Signer],
) -> Result<StateManifest, StateError> {
    let mut manifest = StateManifest { account_count: 0, chunk_roots: Vec::new(), signers: signers.to_vec() };
    let (mut accounts, mut chunk) = (accounts.into_iter().fuse(), Vec::new());
    loop {
        chunk.clear();
        chunk.extend(accounts.by_ref().take(CHUNK_ACCOUNTS));
        if chunk.is_empty() {
            return check_manifest(&manifest).map(|()| manifest);
        }
        chunk.iter().try_for_each(check_account)?;
        manifest.account_count += chunk.len() as u64;
        manifest.chunk_roots.push(compute_chunk_root(&chunk));
    }
}

fn check_account(account: &Account) -> Result<(), StateError> {
    let reason = if !account.currency.is_valid() {
        "its currency is not three upper-case letters"
    } else if account.flags & !(Account::ISSUER | Account::FROZEN) != 0 || account.reserved != [0; 4] {
        "a reserved bit is set"
    } else if account.balance < 0 && !account.is_issuer() {
        "a wallet's balance is negative"
    } else if !(-Account::MAX_BALANCE..=Account::MAX_BALANCE).contains(&account.balance) {
        "the magnitude of its balance exceeds 2^64 - 1"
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
    let (chunk_count, signer_count) = (manifest.chunk_roots.len(), manifest.signers.len());
    if chunk_count != check_account_count(account_count)?.div_ceil(CHUNK_ACCOUNTS)
        || signer_count > MAX_SIGNERS
    {
        return Err(StateError::InvalidManifest { account_count, chunk_count, signer_count });
    }
    Ok(())
}

/// Assembles the state of a manifest from its chunks, in the memory that the ledger will use.
pub struct StateBuilder {
    genesis: Arc<Genesis>,
    config: LedgerConfig,
    manifest: StateManifest,
    records: MappedArray<Account>,
    tree: StateTree,
    /// By chunk, whether its records and subtree match `manifest`.
    is_present: Vec<bool>,
}

/// Fails if the process cannot reserve the address space of a ledger.
pub fn check_address_space() -> Result<(), StateError> {
    let _reservations = (MappedArray::<Account>::with_capacity(MAX_ACCOUNTS)?, StateTree::new()?);
    Ok(())
}

impl StateBuilder {
    /// Allocates the whole state, so check `manifest` against a certified `state_root` first.
    pub fn new(
        genesis: Arc<Genesis>,
        config: LedgerConfig,
        manifest: StateManifest,
    ) -> Result<Self, StateError> {
        let records = MappedArray::with_capacity(MAX_ACCOUNTS)?;
        let mut builder = Self::from_records(genesis, config, records, StateTree::new()?);
        builder.retarget(manifest)?;
        Ok(builder)
    }

    /// Hashes every record, and returns a complete builder for whatever they contain, without signers.
    fn from_records(
        genesis: Arc<Genesis>,
        config: LedgerConfig,
        records: MappedArray<Account>,
        mut tree: StateTree,
    ) -> Self {
        tree.rebuild(&records, &config);
        let chunk_roots = tree.get_level(CHUNK_LEVELS).to_vec();
        let is_present = vec![true; chunk_roots.len()];
        let manifest =
            StateManifest { account_count: records.len() as u64, chunk_roots, signers: Vec::new() };
        Self { genesis, config, manifest, records, tree, is_present }
    }

    /// Switches to another manifest, keeping the chunks that it shares with the current one.
    pub fn retarget(&mut self, manifest: StateManifest) -> Result<(), StateError> {
        check_manifest(&manifest)?;
        let is_reusable = |index: usize| {
            self.is_present.get(index) == Some(&true)
                && self.manifest.chunk_roots[index] == manifest.chunk_roots[index]
                && self.manifest.get_chunk_length(index as u32) == manifest.get_chunk_length(index as u32)
        };
        self.is_present = (0..manifest.chunk_roots.len()).map(is_reusable).collect();
        self.records.resize_and_prefault(manifest.account_count as usize, self.config.get_pool());
        self.tree.resize(self.records.len(), self.config.get_pool());
        self.manifest = manifest;
        Ok(())
    }

    pub fn get_manifest(&self) -> &StateManifest {
        &self.manifest
    }

    /// Returns the indexes of the chunks that `add_chunk` has yet to receive, in ascending order.
    pub fn get_missing_chunks(&self) -> Vec<u32> {
        (0..).zip(&self.is_present).filter(|(_, is_present)| !**is_present).map(|(index, _)| index).collect()
    }

    /// Checks `chunk` against the manifest and stores it. Chunks may arrive in any order and more than once.
    pub fn add_chunk(&mut self, chunk: StateChunk) -> Result<(), StateError> {
        let error = StateError::InvalidChunk { index: chunk.index };
        if chunk.accounts.is_empty() || chunk.accounts.len() != self.manifest.get_chunk_length(chunk.index) {
            return Err(error);
        }
        let index = chunk.index as usize;
        let records = &mut self.records[index * CHUNK_ACCOUNTS..][..chunk.accounts.len()];
        if self.is_present[index] {
            return if *records == chunk.accounts[..] { Ok(()) } else { Err(error) };
        }
        records.copy_from_slice(&chunk.accounts);
        let root = self.tree.rebuild_chunk(&self.records, index, &self.config);
        self.is_present[index] = root == self.manifest.chunk_roots[index];
        if self.is_present[index] { Ok(()) } else { Err(error) }
    }

    /// Returns the ledger at the final block `header`. Its id window is empty; see `Ledger::restore_ids`.
    pub fn finish(self, header: Header) -> Result<Ledger, StateError> {
        if let missing_chunks @ [first_index, ..] = &self.get_missing_chunks()[..] {
            return Err(StateError::MissingChunks { count: missing_chunks.len(), first_index: *first_index });
        }
        let Self { genesis, config, manifest, records, mut tree, .. } = self;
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
        tree.rebuild_upper_levels(&records, &config);
        let signers = Arc::new(SignerTable::new(&manifest.signers));
        let version = Version { header, hash: header.compute_hash(), account_count: records.len(), signers };
        let hasher = KeyedHasher::new(config.hash_seed);
        Ok(Ledger {
            accounts: Accounts::new(records, hasher, config.get_pool())?,
            ids: IdWindow::new(hasher),
            history: History::new(version),
            scratch: Default::default(),
            is_tree_stale: false,
            genesis,
            config,
            tree,
        })
    }
}

impl Ledger {
    /// Returns the ledger at height 0, after checking `accounts` against the genesis `state_root`.
    pub fn from_accounts(
        genesis: Arc<Genesis>,
        config: LedgerConfig,
        accounts: impl IntoIterator<Item = Account>,
    ) -> Result<Self, StateError> {
        let mut records = MappedArray::with_capacity(MAX_ACCOUNTS)?;
        records.resize_and_prefault(check_account_count(genesis.account_count)?, config.get_pool());
        let create_count_error = || StateError::WrongAccountCount { expected: genesis.account_count };
        let mut accounts = accounts.into_iter();
        for record in records.iter_mut() {
            *record = accounts.next().ok_or_else(create_count_error)?;
            check_account(record)?;
        }
        if accounts.next().is_some() {
            return Err(create_count_error());
        }
        let mut builder = StateBuilder::from_records(genesis.clone(), config, records, StateTree::new()?);
        builder.manifest.signers = genesis.signers.clone();
        builder.finish(*genesis.get_header())
    }

    /// Starts a state sync or a repair in this ledger's memory.
    ///
    /// Every record is hashed again, so the builder's missing chunks are those whose records really differ from
    /// `manifest`, whether they are outdated or damaged.
    pub fn into_state_builder(self, manifest: StateManifest) -> Result<StateBuilder, StateError> {
        let mut builder =
            StateBuilder::from_records(self.genesis, self.config, self.accounts.records, self.tree);
        builder.retarget(manifest)?;
        Ok(builder)
    }
}
