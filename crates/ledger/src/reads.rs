//! Reads at a retained height. Every record is checked against the tree before it is returned.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_types::state::{
    AccountProof, CHUNK_ACCOUNTS, CHUNK_LEVELS, LEAF_ACCOUNTS, NODE_ARITY, StateChunk, StateManifest,
    compute_chunk_root, get_tree_depth,
};
use attestlog_types::{Account, Currency, Domain, Hash, Header};
use parking_lot::{MappedRwLockReadGuard, RwLockReadGuard};
use rayon::prelude::*;
use zerocopy::IntoBytes;

use crate::history::{PinnedState, Version};
use crate::{HeightPin, Ledger, ReadError, SignerTable};

const ACCOUNTS_PER_TOTAL_TASK: usize = 1 << 16;

pub(crate) type Leaf = [Account; LEAF_ACCOUNTS];

/// The state at one height: the tip's arrays with the later blocks undone.
pub(crate) struct StateView<'a> {
    ledger: &'a Ledger,
    source: ViewSource<'a>,
}

enum ViewSource<'a> {
    Retained(&'a Version),
    /// A height below every undo log.
    Pinned(MappedRwLockReadGuard<'a, PinnedState>),
}

impl StateView<'_> {
    pub fn get_version(&self) -> &Version {
        match &self.source {
            ViewSource::Retained(version) => version,
            ViewSource::Pinned(pin) => &pin.version,
        }
    }

    fn get_height(&self) -> u64 {
        self.get_version().header.height
    }

    /// Fails unless the tree levels below the chunk roots are available.
    pub fn check_provable(&self) -> Result<(), ReadError> {
        let height = self.get_height();
        if self.ledger.history.is_provable(height) {
            Ok(())
        } else {
            Err(ReadError::HeightNotRetained { height })
        }
    }

    /// Returns the slots that may hold account `id`.
    pub fn find_candidates(&self, id: u64) -> impl Iterator<Item = usize> {
        let (index, account_count) = (&self.ledger.accounts.index, self.get_version().account_count);
        let slots = index.find_candidates(index.compute_tag(id));
        slots.map(|slot| slot as usize).filter(move |slot| *slot < account_count)
    }

    /// Undoes the later blocks in `records`, a copy of the tip's slots from `first_slot` within one chunk.
    fn restore_records(&self, first_slot: usize, records: &mut [Account]) {
        for undo in self.ledger.history.iter_undos_to(self.get_height()) {
            undo.records.restore_range(first_slot, records);
        }
        if let ViewSource::Pinned(pin) = &self.source {
            pin.old_records[first_slot / CHUNK_ACCOUNTS].restore_all(first_slot, records);
        }
    }

    /// Returns a leaf without checking it. Unused slots are zero.
    pub fn read_leaf(&self, leaf_index: usize) -> Leaf {
        let first_slot = leaf_index * LEAF_ACCOUNTS;
        let used_records = &self.ledger.accounts.records[..self.get_version().account_count];
        let mut leaf = copy_padded(used_records, first_slot);
        self.restore_records(first_slot, &mut leaf);
        leaf
    }

    /// Returns `N` nodes of `level` from `first_index`. Requires `check_provable`.
    pub fn read_nodes<const N: usize>(&self, level: usize, first_index: usize) -> [Hash; N] {
        let mut nodes = copy_padded(self.ledger.tree.get_level(level), first_index);
        self.restore_nodes(level, first_index, &mut nodes);
        nodes
    }

    fn restore_nodes(&self, level: usize, first_index: usize, nodes: &mut [Hash]) {
        for undo in self.ledger.history.iter_undos_to(self.get_height()) {
            undo.nodes[level].restore_range(first_index, nodes);
        }
    }

    fn read_chunk_roots(&self, first_index: usize, count: usize) -> Vec<Hash> {
        let range = first_index..first_index + count;
        if let ViewSource::Pinned(pin) = &self.source {
            return pin.chunk_roots[range].to_vec();
        }
        let mut roots = self.ledger.tree.get_level(CHUNK_LEVELS)[range].to_vec();
        self.restore_nodes(CHUNK_LEVELS, first_index, &mut roots);
        roots
    }

    fn read_verified_manifest(&self) -> Result<StateManifest, ReadError> {
        let version = self.get_version();
        let manifest = StateManifest {
            account_count: version.account_count as u64,
            chunk_roots: self.read_chunk_roots(0, version.account_count.div_ceil(CHUNK_ACCOUNTS)),
            signers: version.signers.as_slice().to_vec(),
        };
        self.check_intact(manifest.matches_state_root(&version.header.state_root), 0)?;
        Ok(manifest)
    }

    fn read_verified_chunk(&self, chunk_index: u32) -> Result<Vec<Account>, ReadError> {
        let first_slot = chunk_index as usize * CHUNK_ACCOUNTS;
        let end_slot = self.get_version().account_count.min(first_slot + CHUNK_ACCOUNTS);
        if first_slot >= end_slot {
            return Err(ReadError::UnknownChunk { height: self.get_height(), chunk_index });
        }
        let mut records = self.ledger.accounts.records[first_slot..end_slot].to_vec();
        self.restore_records(first_slot, &mut records);
        self.check_intact(
            self.read_chunk_roots(chunk_index as usize, 1) == [compute_chunk_root(&records)],
            first_slot,
        )?;
        Ok(records)
    }

    fn read_verified_record(&self, slot: usize) -> Result<Account, ReadError> {
        if self.check_provable().is_err() {
            return Ok(self.read_verified_chunk((slot / CHUNK_ACCOUNTS) as u32)?[slot % CHUNK_ACCOUNTS]);
        }
        let leaf_index = slot / LEAF_ACCOUNTS;
        let leaf = self.read_leaf(leaf_index);
        let is_intact = self.read_nodes(0, leaf_index) == [Domain::STATE_LEAF.hash_bytes(leaf.as_bytes())];
        self.check_intact(is_intact, leaf_index * LEAF_ACCOUNTS)?;
        Ok(leaf[slot % LEAF_ACCOUNTS])
    }

    /// Every candidate is verified, so that a damaged id is not mistaken for an absent account.
    fn find_verified_account(&self, id: u64) -> Result<Option<(usize, Account)>, ReadError> {
        for slot in self.find_candidates(id) {
            let account = self.read_verified_record(slot)?;
            if account.id == id {
                return Ok(Some((slot, account)));
            }
        }
        Ok(None)
    }

    fn prove_slot(&self, slot: usize) -> Result<AccountProof, ReadError> {
        let version = self.get_version();
        let read_siblings = |level: usize| {
            let index = slot / LEAF_ACCOUNTS / NODE_ARITY.pow(level as u32);
            let offset = index % NODE_ARITY;
            let children: [Hash; NODE_ARITY] = self.read_nodes(level, index - offset);
            std::array::from_fn(|sibling| children[sibling + usize::from(sibling >= offset)])
        };
        let proof = AccountProof {
            slot: slot as u64,
            leaf: self.read_leaf(slot / LEAF_ACCOUNTS),
            siblings: (0..get_tree_depth(version.account_count as u64)).map(read_siblings).collect(),
            account_count: version.account_count as u64,
            signers_hash: version.signers.get_hash(),
        };
        self.check_intact(proof.matches_state_root(&version.header.state_root), slot)?;
        Ok(proof)
    }

    fn check_intact(&self, is_intact: bool, slot: usize) -> Result<(), ReadError> {
        if is_intact {
            Ok(())
        } else {
            Err(ReadError::DamagedState { height: self.get_height(), slot: slot as u64 })
        }
    }
}

/// Returns `N` elements of `values` from `first_index`, with zeros past its end.
fn copy_padded<T: Copy + Default, const N: usize>(values: &[T], first_index: usize) -> [T; N] {
    std::array::from_fn(|offset| values.get(first_index + offset).copied().unwrap_or_default())
}

impl Ledger {
    fn find_view(&self, height: u64) -> Option<StateView<'_>> {
        let source = match self.history.get_version(height) {
            Some(version) => ViewSource::Retained(version),
            None => {
                let pins = self.history.pins.read();
                let pin = RwLockReadGuard::try_map(pins, |pins| {
                    pins.iter().find(|pin| pin.version.header.height == height)
                });
                ViewSource::Pinned(pin.ok()?)
            }
        };
        Some(StateView { ledger: self, source })
    }

    pub(crate) fn open_view(&self, height: u64) -> Result<StateView<'_>, ReadError> {
        let view = self.find_view(height).ok_or(ReadError::HeightNotRetained { height })?;
        if self.is_tree_stale && matches!(view.source, ViewSource::Retained(_)) {
            return Err(ReadError::Unverified { height });
        }
        Ok(view)
    }

    /// Returns the header of a retained or pinned height.
    pub fn get_header(&self, height: u64) -> Option<Header> {
        self.find_view(height).map(|view| view.get_version().header)
    }

    /// Returns the signers at a retained or pinned height.
    pub fn read_signers(&self, height: u64) -> Result<Arc<SignerTable>, ReadError> {
        Ok(self.open_view(height)?.get_version().signers.clone())
    }

    /// Returns the record of account `id` at `height`, or `None` if it did not exist then.
    ///
    /// At a height too old for `prove_account`, this costs as much as `read_chunk`.
    pub fn read_account(&self, id: u64, height: u64) -> Result<Option<Account>, ReadError> {
        Ok(self.open_view(height)?.find_verified_account(id)?.map(|(_, account)| account))
    }

    /// Proves the record of account `id` at a recent `height`; see `PROVABLE_FINAL_HEIGHTS`.
    pub fn prove_account(&self, id: u64, height: u64) -> Result<Option<AccountProof>, ReadError> {
        let view = self.open_view(height)?;
        view.check_provable()?;
        view.find_verified_account(id)?.map(|(slot, _)| view.prove_slot(slot)).transpose()
    }

    pub fn read_manifest(&self, height: u64) -> Result<StateManifest, ReadError> {
        self.open_view(height)?.read_verified_manifest()
    }

    pub fn read_chunk(&self, height: u64, chunk_index: u32) -> Result<StateChunk, ReadError> {
        let accounts = self.open_view(height)?.read_verified_chunk(chunk_index)?;
        Ok(StateChunk { index: chunk_index, accounts })
    }

    /// Checks one chunk of the final state against the tree, to find damage in accounts that nobody reads.
    pub fn verify_chunk(&self, chunk_index: u32) -> Result<(), ReadError> {
        self.read_chunk(self.get_final_height(), chunk_index).map(drop)
    }

    /// Keeps the final, retained `height` readable, except for proofs, while the returned value lives.
    ///
    /// This is cheaper than holding `release_history` back: it costs one record for each distinct account changed.
    pub fn pin_height(&self, height: u64) -> Result<HeightPin, ReadError> {
        let final_height = self.get_final_height();
        if height > final_height {
            return Err(ReadError::NotFinal { height, final_height });
        }
        let view = self.open_view(height)?;
        let (version, manifest) = (view.get_version().clone(), view.read_verified_manifest()?);
        // The view may hold the read lock on the pins.
        drop(view);
        Ok(self.history.pin_version(version, manifest.chunk_roots))
    }

    /// Sums the balances at the tip by currency. No operation changes a total. Reads every record.
    pub fn compute_currency_totals(&self) -> BTreeMap<Currency, i128> {
        let records = &self.accounts.records[..];
        let Some(pool) = self.config.get_pool() else { return sum_by_currency(records) };
        let partial_totals: Vec<_> =
            pool.install(|| records.par_chunks(ACCOUNTS_PER_TOTAL_TASK).map(sum_by_currency).collect());
        merge_totals(partial_totals.into_iter().flatten())
    }
}

fn sum_by_currency(accounts: &[Account]) -> BTreeMap<Currency, i128> {
    let runs = accounts.chunk_by(|left, right| left.currency == right.currency);
    merge_totals(
        runs.map(|run| {
            (run[0].currency, run.iter().map(|account| account.balance).fold(0, i128::wrapping_add))
        }),
    )
}

/// Valid balances cannot overflow; a damaged one must give a wrong total, not a panic.
fn merge_totals(partial_totals: impl Iterator<Item = (Currency, i128)>) -> BTreeMap<Currency, i128> {
    let mut totals = BTreeMap::new();
    for (currency, partial_total) in partial_totals {
        let total: &mut i128 = totals.entry(currency).or_default();
        *total = total.wrapping_add(partial_total);
    }
    totals
}
