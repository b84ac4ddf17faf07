//! The third stage: hashes an applied block and makes it the tip.
//!
//! New nodes are hashed beside the trees, which readers can use meanwhile. A block that matches its header then swaps
//! them with the old ones, and those become its undo log.

use std::mem;

use attestlog_types::manifest::{TableRoot, TableRoots};
use attestlog_types::state::compute_state_root;
use attestlog_types::tables::TableId;
use attestlog_types::{
    Block, BlockBody, BlockContents, Hash, Header, HeaderOptions, IndexedEffect, ResultCode, VerifyError,
};

use super::AppliedBlock;
use crate::concurrency::{Task, run_tasks};
use crate::delta::DeltaHasher;
use crate::history::Version;
use crate::keys::KeyVersion;
use crate::registry::Registry;
use crate::state::Extent;
use crate::tree_update::TreeUpdate;
use crate::undo::{BlockUndo, ByTable, NodeValues};
use crate::{ExecutionError, ExecutionPath, Ledger, Stage};

/// With fewer entries and changed leaves in sum, waking threads costs more than it saves. See
/// `journal/state-commitment.md`.
const MIN_PARALLEL_INPUT_COUNT: usize = 4096;

/// The hashes of an applied block.
struct Commitment {
    delta_hash: Hash,
    state_root: Hash,
    roots: TableRoots,
    keys: KeyVersion,
    nodes: ByTable<Option<Box<NodeValues>>>,
}

impl Ledger {
    /// Completes the block of `body`, which is that of `applied`, and makes it the tip.
    pub fn seal_body(&self, mut applied: AppliedBlock, body: BlockBody) -> Result<Block, ExecutionError> {
        let (parent, options) = self.link_to_parent(&mut applied)?;
        let (results, effects) = (mem::take(&mut applied.results), mem::take(&mut applied.effects));
        let (entry_count, mut contents) = (results.len(), None);
        let hash_contents = Box::new(|| contents = Some(BlockContents::with_effects(body, results, effects)));
        let commitment = self.hash_writes(&applied, &parent, entry_count, vec![hash_contents]);
        let block = contents.expect("every task has run").into_block_with_options(
            &parent.header,
            applied.context.timestamp_us,
            commitment.delta_hash,
            commitment.state_root,
            HeaderOptions { tables_hash: commitment.roots.compute_header_field(), ..options },
        );
        self.push_tip(&block, applied, commitment);
        Ok(block)
    }

    /// Makes `block`, which is that of `applied`, the tip if everything matches its header.
    pub fn seal_block(&self, mut applied: AppliedBlock, block: &Block) -> Result<(), ExecutionError> {
        let (parent, header) = (self.check_entries_and_links(&mut applied, block)?, block.get_header());
        let commitment = self.hash_writes(&applied, &parent, 0, Vec::new());
        check_hash(header, "delta_hash", header.delta_hash, commitment.delta_hash)?;
        check_roots(header, commitment.state_root, &commitment.roots)?;
        self.push_tip(block, applied, commitment);
        Ok(())
    }

    /// Like `seal_block`, but leaves the trees as they are, and replaces the whole history with `block`.
    pub(crate) fn seal_replayed_block(
        &mut self,
        mut applied: AppliedBlock,
        block: &Block,
    ) -> Result<(), ExecutionError> {
        let parent = self.check_entries_and_links(&mut applied, block)?;
        self.finalize(parent.header.height);
        self.release_history(parent.header.height);
        let AppliedBlock { registry, extent, old_cells, added_keys, .. } = applied;
        let (keys, keys_hash) = self.key_hasher.get_mut().commit_keys(&added_keys, extent.keys);
        let roots = collect_roots(&extent, |_| Hash::ZERO, keys_hash, &registry);
        self.history.get_mut().replace_tip(Version::new(block, &extent, roots, keys, registry), &old_cells);
        self.is_tree_stale = true;
        Ok(())
    }

    /// After `replay_block`, rebuilds the trees from every record and compares their roots with the tip's header.
    pub fn verify_state_root(&mut self) -> Result<(), ExecutionError> {
        if self.is_tree_stale {
            let (trees, history) = (self.trees.get_mut(), self.history.get_mut());
            trees.rebuild(&self.state.get_mut().tables, &self.config);
            let (tip, get_root) = (history.get_tip(), |id| trees.get_root(id));
            let extent = tip.get_extent();
            let roots = collect_roots(&extent, get_root, tip.roots.keys_hash, &tip.registry);
            check_roots(&tip.header, hash_state(&extent, get_root, &tip.registry, &roots), &roots)?;
            history.set_tip_roots(roots);
            self.is_tree_stale = false;
        }
        Ok(())
    }

    /// Gives `applied` its ancestry. Returns its parent, and its header's options without `tables_hash`.
    fn link_to_parent(&self, applied: &mut AppliedBlock) -> Result<(Version, HeaderOptions), ExecutionError> {
        let (parent, height) = (self.history.read().get_tip().clone(), applied.ticket.height);
        if applied.ticket.branch != self.branch || height != parent.header.height + 1 {
            return Err(ExecutionError::Discarded { height });
        }
        let (skip_hash, ancestry) =
            parent.registry.ancestry.create_child(&parent.header, applied.context.format_version);
        applied.registry.ancestry = ancestry.into();
        let next_epoch_hash =
            applied.registry.get_epoch_state().compute_next_epoch_hash(applied.context.epoch);
        Ok((parent, HeaderOptions { next_epoch_hash, skip_hash, tables_hash: None }))
    }

    /// Returns the parent.
    fn check_entries_and_links(
        &self,
        applied: &mut AppliedBlock,
        block: &Block,
    ) -> Result<Version, ExecutionError> {
        let (parent, options) = self.link_to_parent(applied)?;
        check_entries(block, &applied.results, &applied.effects)?;
        check_links(block.get_header(), &options).map(|()| parent)
    }

    /// Also runs `tasks`, which hash `entry_count` entries.
    fn hash_writes(
        &self,
        applied: &AppliedBlock,
        parent: &Version,
        entry_count: usize,
        tasks: Vec<Task>,
    ) -> Commitment {
        let AppliedBlock { path, registry, extent, old_cells, leaves, added_keys, .. } = applied;
        assert!(!self.is_tree_stale, "`verify_state_root` must follow `replay_block`");
        let trees = self.trees.read();
        let mut updates = TableId::ALL.map(|id| {
            let cell_counts = parent.get_cell_count(id)..extent.cell_counts[id as usize];
            TreeUpdate::new(trees.get_tree(id), &leaves[id as usize], cell_counts, &self.config, *path)
        });
        let (mut delta, mut committed_keys) = (DeltaHasher::new(*path), Default::default());
        let mut tasks: Vec<Task> = tasks;
        tasks.push(Box::new(|| committed_keys = self.key_hasher.lock().commit_keys(added_keys, extent.keys)));
        tasks.push(Box::new(|| {
            let (slots, leaves) =
                (&old_cells[TableId::Accounts as usize].indexes, &leaves[TableId::Accounts as usize]);
            leaves.iter_cells(slots).for_each(|(slot, account)| delta.add_account(slot, account));
        }));
        updates.iter_mut().flatten().for_each(|update| update.add_chunk_tasks(&mut tasks));
        let input_count = entry_count + leaves.iter().map(|leaves| leaves.indexes.len()).sum::<usize>();
        let is_large = *path == ExecutionPath::Tuned && input_count >= MIN_PARALLEL_INPUT_COUNT;
        run_tasks(self.config.get_pool().filter(|_| is_large), tasks);
        updates.iter_mut().flatten().for_each(TreeUpdate::hash_upper_levels);

        let (keys, keys_hash) = committed_keys;
        let get_root =
            |id| updates[id as usize].as_ref().map_or_else(|| trees.get_root(id), TreeUpdate::get_root);
        let roots = collect_roots(extent, get_root, keys_hash, registry);
        Commitment {
            delta_hash: delta.finish(parent, &registry.signers, &roots),
            state_root: hash_state(extent, get_root, registry, &roots),
            roots,
            keys,
            nodes: updates.map(|update| update.map(TreeUpdate::into_nodes)),
        }
    }

    fn push_tip(&self, block: &Block, applied: AppliedBlock, commitment: Commitment) {
        let (AppliedBlock { registry, extent, old_cells, .. }, Commitment { roots, keys, mut nodes, .. }) =
            (applied, commitment);
        let mut trees = self.trees.write();
        trees.swap_nodes(&mut nodes, &extent);
        let version = Version::new(block, &extent, roots, keys, registry);
        self.history.write().push_version(version, BlockUndo { cells: old_cells, nodes });
        drop(trees);
        self.config.report_stage(Stage::Seal);
    }
}

fn collect_roots(
    extent: &Extent,
    get_root: impl Fn(TableId) -> Hash,
    keys_hash: Hash,
    registry: &Registry,
) -> TableRoots {
    let get_table = |id| TableRoot { cell_count: extent.cell_counts[id as usize] as u64, root: get_root(id) };
    let membership_hash = registry.get_membership_hash();
    TableRoots { side_tables: TableId::SIDE.map(get_table), keys_hash, membership_hash }
}

fn hash_state(
    extent: &Extent,
    get_root: impl Fn(TableId) -> Hash,
    registry: &Registry,
    roots: &TableRoots,
) -> Hash {
    compute_state_root(
        extent.cell_counts[TableId::Accounts as usize] as u64,
        &get_root(TableId::Accounts),
        &registry.signers.get_hash(),
        &roots.compute_hash(),
    )
}

fn check_entries(
    block: &Block,
    results: &[ResultCode],
    effects: &[IndexedEffect],
) -> Result<(), ExecutionError> {
    let height = block.get_height();
    if let Some(entry_index) = block.get_results().iter().zip(results).position(|(left, right)| left != right)
    {
        let (declared, computed) = (block.get_results()[entry_index], results[entry_index]);
        return Err(ExecutionError::ResultMismatch { height, entry_index, declared, computed });
    }
    let equal_count =
        block.get_effects().iter().zip(effects).take_while(|(left, right)| left == right).count();
    let first_differences =
        [block.get_effects(), effects].into_iter().filter_map(|effects| effects.get(equal_count));
    let entry_index = first_differences.map(|(index, _)| *index).min();
    entry_index.map_or(Ok(()), |entry_index| Err(ExecutionError::EffectMismatch { height, entry_index }))
}

/// The entries have been reproduced, so a mismatch is a malformed block and no divergence.
fn check_links(header: &Header, computed: &HeaderOptions) -> Result<(), ExecutionError> {
    let checks = [
        ("next_epoch_hash", header.next_epoch_hash == computed.next_epoch_hash),
        ("skip_hash", header.skip_hash == computed.skip_hash),
    ];
    match checks.into_iter().find(|(_, holds)| !holds) {
        Some((field, _)) => Err(VerifyError::BrokenChain { height: header.height, field }.into()),
        None => Ok(()),
    }
}

fn check_roots(header: &Header, state_root: Hash, roots: &TableRoots) -> Result<(), ExecutionError> {
    check_hash(header, "state_root", header.state_root, state_root)?;
    // Execution agrees with the header's state, so the block is malformed, and this is no divergence.
    if header.tables_hash != roots.compute_header_field() {
        return Err(VerifyError::BrokenChain { height: header.height, field: "tables_hash" }.into());
    }
    Ok(())
}

fn check_hash(
    header: &Header,
    field: &'static str,
    declared: Hash,
    computed: Hash,
) -> Result<(), ExecutionError> {
    if declared == computed {
        return Ok(());
    }
    Err(ExecutionError::HashMismatch { height: header.height, field, declared, computed })
}
