//! Executes a block on a private overlay of its parent's state, to locate a divergence.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::state::{LEAF_ACCOUNTS, NODE_ARITY, compute_state_root, get_tree_depth};
use attestlog_types::{Account, Block, Domain, Hash, Operation, ResultCode};
use zerocopy::IntoBytes;

use crate::delta::DeltaHasher;
use crate::reads::StateView;
use crate::rules::{AccountStore, Interpreter, NO_HINT, find_group_end};
use crate::{ExecutionError, ExecutionPath, Ledger, ReadError};

const TRACE_DOMAIN: Domain = Domain::new("attestlog/1/trace");

/// What this ledger computes for a block, whatever its header says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutionTrace {
    pub results: Vec<ResultCode>,
    /// For each entry, a digest of its result and of its accounts' records at the end of its linked group.
    pub entry_digests: Vec<u64>,
    pub delta_hash: Hash,
    pub state_root: Hash,
}

impl ExecutionTrace {
    /// Returns whether the results and both hashes equal those of `block`.
    pub fn matches_block(&self, block: &Block) -> bool {
        let header = block.get_header();
        self.results == block.get_results()
            && self.delta_hash == header.delta_hash
            && self.state_root == header.state_root
    }

    /// Returns one hash of the results, `delta_hash` and `state_root`.
    pub fn compute_digest(&self) -> Hash {
        TRACE_DOMAIN.hash_value(&(self.delta_hash, self.state_root, self.results.as_bytes()))
    }
}

impl Ledger {
    /// Executes `block` without changing the ledger. Its parent may be below the tip or the final
    /// height; see `PROVABLE_FINAL_HEIGHTS`.
    ///
    /// A trace uses no prefetch, threads or vector hashing. `path` only selects which injected faults apply.
    pub fn trace_block(&self, block: &Block, path: ExecutionPath) -> Result<ExecutionTrace, ExecutionError> {
        let view = self.open_parent_view(block)?;
        let parent_signers = &view.get_version().signers;
        let mut permissions = Vec::new();
        parent_signers.list_permissions(block.get_body(), &mut permissions)?;
        let operations = block.get_body().get_operations();
        let mut results = self.classify_ids(block);
        let mut overlay = Overlay::new(&view);
        let mut interpreter = Interpreter::new(&mut overlay, parent_signers.clone(), &self.config, path);
        let mut entry_digests = Vec::with_capacity(operations.len());
        while entry_digests.len() < operations.len() {
            let range = entry_digests.len()..find_group_end(operations, entry_digests.len());
            let (group, results) = (&operations[range.clone()], &mut results[range.clone()]);
            interpreter.apply_operations(group, &permissions[range], |_| [NO_HINT; 2], results);
            let entries = group.iter().zip(results);
            entry_digests.extend(
                entries.map(|(operation, result)| interpreter.accounts.digest_entry(operation, *result)),
            );
        }
        let signers = interpreter.signers;

        overlay.records.retain(|&slot, account| *account != read_record(&view, slot));
        let mut buffer = Vec::new();
        let mut delta = DeltaHasher::new(&mut buffer, ExecutionPath::Plain);
        overlay.records.iter().for_each(|(&slot, account)| delta.add_account(slot, account));
        let delta_hash = delta.finish(parent_signers, &signers);
        let state_root =
            compute_state_root(overlay.account_count as u64, &overlay.compute_root(), &signers.get_hash());
        Ok(ExecutionTrace { results, entry_digests, delta_hash, state_root })
    }

    fn open_parent_view(&self, block: &Block) -> Result<StateView<'_>, ExecutionError> {
        let header = block.get_header();
        let view =
            self.open_view(header.height.checked_sub(1).ok_or(ReadError::HeightNotRetained { height: 0 })?)?;
        view.check_provable()?;
        let parent = view.get_version();
        if parent.hash != header.parent_hash {
            return Err(ExecutionError::UnknownParent {
                hash: header.parent_hash,
                final_height: self.get_final_height(),
            });
        }
        header.check_parent(&parent.header, &parent.hash)?;
        Ok(view)
    }

    /// Returns what `IdWindow::admit_ids` would, if the block's parent were the tip.
    fn classify_ids(&self, block: &Block) -> Vec<ResultCode> {
        let header = block.get_header();
        let admitted_times = self.genesis.get_admitted_id_times(header.timestamp_us);
        let mut block_ids = BTreeSet::new();
        let classify = |&Operation { id, .. }: &Operation| {
            if !admitted_times.contains(&id.get_time_ms()) {
                ResultCode::OutOfWindow
            } else if self.find_id(id).is_some_and(|position| position < header.first_position)
                || !block_ids.insert(id)
            {
                ResultCode::Duplicate
            } else {
                ResultCode::Committed
            }
        };
        block.get_body().get_operations().iter().map(classify).collect()
    }
}

fn read_record(view: &StateView, slot: u32) -> Account {
    view.read_leaf(slot as usize / LEAF_ACCOUNTS)[slot as usize % LEAF_ACCOUNTS]
}

/// The writes of one block over a read-only state.
struct Overlay<'a> {
    view: &'a StateView<'a>,
    records: BTreeMap<u32, Account>,
    opened_slots: BTreeMap<u64, u32>,
    account_count: usize,
}

impl<'a> Overlay<'a> {
    fn new(view: &'a StateView<'a>) -> Self {
        let account_count = view.get_version().account_count;
        Self { view, records: BTreeMap::new(), opened_slots: BTreeMap::new(), account_count }
    }

    fn digest_entry(&self, operation: &Operation, result: ResultCode) -> u64 {
        let accounts: Vec<_> = operation.iter_accounts().map(|id| self.find_account(id, NO_HINT)).collect();
        let digest = TRACE_DOMAIN.hash_value(&(result, accounts));
        u64::from_le_bytes(*digest.0.first_chunk().expect("a hash has 32 bytes"))
    }

    /// Returns the root of the tree with the overlay applied.
    fn compute_root(&self) -> Hash {
        let records = self.records.iter().map(|(&slot, account)| (slot as usize, *account));
        let mut nodes = hash_parents(&Domain::STATE_LEAF, records, |index| self.view.read_leaf(index));
        let depth = get_tree_depth(self.account_count as u64);
        for level in 0..depth {
            let read_children = |index| self.view.read_nodes::<NODE_ARITY>(level, index * NODE_ARITY);
            nodes = hash_parents(&Domain::STATE_NODE, nodes.into_iter(), read_children);
        }
        nodes.first().map_or_else(|| self.view.read_nodes::<1>(depth, 0)[0], |(_, root)| *root)
    }
}

/// Returns the index and hash of every parent of the `changed_children`.
fn hash_parents<T: IntoBytes + zerocopy::Immutable, const ARITY: usize>(
    domain: &Domain,
    changed_children: impl Iterator<Item = (usize, T)>,
    read_children: impl Fn(usize) -> [T; ARITY],
) -> Vec<(usize, Hash)> {
    let mut parents = BTreeMap::new();
    for (index, child) in changed_children {
        parents.entry(index / ARITY).or_insert_with(|| read_children(index / ARITY))[index % ARITY] = child;
    }
    parents.into_iter().map(|(index, children)| (index, domain.hash_bytes(children.as_bytes()))).collect()
}

impl AccountStore for Overlay<'_> {
    fn find_slot(&self, id: u64) -> Option<u32> {
        let mut slots = self.view.find_candidates(id).map(|slot| slot as u32);
        slots.find(|&slot| self.get_account(slot).id == id).or_else(|| self.opened_slots.get(&id).copied())
    }

    fn get_account_count(&self) -> usize {
        self.account_count
    }

    fn get_account(&self, slot: u32) -> Account {
        self.records.get(&slot).copied().unwrap_or_else(|| read_record(self.view, slot))
    }

    fn edit_account(&mut self, slot: u32) -> &mut Account {
        self.records.entry(slot).or_insert_with(|| read_record(self.view, slot))
    }

    fn push_account(&mut self, account: Account) {
        self.opened_slots.insert(account.id, self.account_count as u32);
        self.records.insert(self.account_count as u32, account);
        self.account_count += 1;
    }

    fn pop_account(&mut self) {
        self.account_count -= 1;
        if let Some(account) = self.records.remove(&(self.account_count as u32)) {
            self.opened_slots.remove(&account.id);
        }
    }
}
