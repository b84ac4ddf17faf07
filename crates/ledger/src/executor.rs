//! Runs one block body against the tip state, in place.

use attestlog_types::manifest::{TableRoot, TableRoots};
use attestlog_types::state::compute_state_root;
use attestlog_types::tables::TableId;
use attestlog_types::{Block, BlockBody, Hash, IndexedEffect, ResultCode};

use crate::concurrency::share_tasks;
use crate::delta::DeltaHasher;
use crate::history::Version;
use crate::keys::KeyVersion;
use crate::registry::Registry;
use crate::rules::{Authority, BlockContext, Interpreter, find_group_end};
use crate::store::{NO_HINT, SlotHints, StateStore};
use crate::table::Table;
use crate::undo::{BlockUndo, TableUndo};
use crate::{AdmittedTimes, ExecutionError, ExecutionPath, Ledger, ReadError, Stage};

/// Operations whose cache misses overlap. A batch is extended to the end of its last linked group.
const BATCH_SIZE: usize = 64;
/// With fewer changed cells in the side tables, hashing their trees takes less time than waking threads.
const MIN_PARALLEL_SIDE_CELL_COUNT: usize = 1024;

/// Buffers that are reused from block to block.
#[derive(Default)]
pub(crate) struct Scratch {
    /// The results of the latest `apply_body`.
    pub results: Vec<ResultCode>,
    authorities: Vec<Authority>,
    hints: Vec<SlotHints>,
    delta_bytes: Vec<u8>,
}

/// What `apply_body` produces beside its results and its writes in place.
pub(crate) struct AppliedBody {
    pub registry: Registry,
    pub effects: Vec<IndexedEffect>,
    pub skip_hash: Option<Hash>,
}

/// The hashes of an applied body, and the means to revert it.
pub(crate) struct Commitment {
    pub delta_hash: Hash,
    pub state_root: Hash,
    pub roots: TableRoots,
    pub keys: KeyVersion,
    pub undo: BlockUndo,
}

impl BlockContext {
    pub fn new(parent: &Version, format_version: u16, timestamp_us: u64) -> Self {
        let (first_position, capacity) = (parent.header.get_end_position(), parent.registry.get_capacity());
        let (epoch, opening_boundary_hash) =
            (parent.header.get_child_epoch(), parent.header.is_boundary().then_some(parent.hash));
        Self {
            format_version,
            protocol_version: parent.registry.get_epoch_state().current.protocol_version,
            time_ms: timestamp_us / 1000,
            timestamp_us,
            epoch,
            opening_boundary_hash,
            first_position,
            capacity,
        }
    }
}

impl Ledger {
    /// Applies `body` to the state and the id window. An error changes nothing. The caller has checked its expiries.
    pub(crate) fn apply_body(
        &mut self,
        body: &BlockBody,
        format_version: u16,
        timestamp_us: u64,
        path: ExecutionPath,
    ) -> Result<AppliedBody, ExecutionError> {
        self.config.report_stage(Stage::Prepare);
        let parent = self.history.get_tip();
        let Scratch { results, authorities, hints, .. } = &mut self.scratch;
        parent.registry.signers.list_authorities(body, authorities)?;
        results.clear();
        let (operations, is_tuned) = (body.get_operations(), path == ExecutionPath::Tuned);
        hints.clear();
        hints.resize(operations.len(), [NO_HINT; 2]);
        if is_tuned {
            self.state.find_hints(operations, hints, self.config.get_pool());
        }
        let context = BlockContext::new(parent, format_version, timestamp_us);
        let admitted_times = AdmittedTimes::new(&self.genesis, context.protocol_version, timestamp_us);
        let mut interpreter = Interpreter::begin_block(
            &mut self.state,
            parent.registry.clone(),
            context,
            (&self.genesis, body),
            &self.config,
            path,
        );
        while results.len() < operations.len() {
            let start = results.len();
            let end = find_group_end(operations, operations.len().min(start + BATCH_SIZE) - 1);
            let batch = &operations[start..end];
            if is_tuned {
                interpreter.store.prefetch_records(batch, &hints[start..end]);
            }
            self.ids.admit_groups(
                batch,
                context.first_position + start as u64,
                &admitted_times,
                path,
                results,
            );
            if is_tuned {
                interpreter.store.prefetch_keys_and_terms(batch, &hints[start..end]);
            }
            interpreter.apply_operations(operations, start..end, authorities, |index| hints[index], results);
        }
        let (skip_hash, ancestry) = parent.registry.ancestry.create_child(&parent.header, format_version);
        interpreter.registry.ancestry = ancestry.into();
        let applied = AppliedBody { registry: interpreter.registry, effects: interpreter.effects, skip_hash };
        for (id, table) in self.state.tables.iter_mut().skip(1) {
            table.trim_zero_cells(parent.get_cell_count(id));
        }
        self.config.report_stage(Stage::Apply);
        self.check_keys_intact().inspect_err(|_| self.revert_body())?;
        Ok(applied)
    }

    /// Fails once a run of keys has been unreadable.
    pub(crate) fn check_keys_intact(&self) -> Result<(), ReadError> {
        let damage = ReadError::DamagedState { height: self.get_tip().height, part: "keys", slot: 0 };
        if self.state.keys.is_damaged() { Err(damage) } else { Ok(()) }
    }

    /// Reverts `apply_body`.
    pub(crate) fn revert_body(&mut self) {
        let (parent, writes) = (self.history.get_tip(), self.state.take_writes());
        self.state.restore_cells(writes.each_ref(), parent);
        self.ids.truncate(parent.header.get_end_position());
    }

    /// Hashes the write set of `apply_body` and updates the trees.
    pub(crate) fn commit_body(&mut self, registry: &Registry, path: ExecutionPath) -> Commitment {
        let mut undo = self.history.allocate_undo();
        let mut delta_bytes = std::mem::take(&mut self.scratch.delta_bytes);
        let mut delta = DeltaHasher::new(&mut delta_bytes, path);
        for (id, table) in self.state.tables.iter_mut() {
            let old_cells = &mut undo.open_table(id).cells;
            old_cells.clear();
            table.drain_sorted_writes(path, |index, old, new| {
                old_cells.push(index, *old);
                if id == TableId::Accounts {
                    delta.add_account(index, new);
                }
            });
        }
        self.config.report_stage(Stage::WriteSet);

        self.update_trees(&mut undo, path);
        let (keys, roots) = self.commit_keys(registry);
        let delta_hash = delta.finish(self.history.get_tip(), &registry.signers, &roots);
        self.scratch.delta_bytes = delta_bytes;
        let state_root = self.compute_state_root(registry, &roots);
        self.config.report_stage(Stage::Tree);
        Commitment { delta_hash, state_root, roots, keys, undo }
    }

    /// `undo` has an entry for exactly the tables that exist.
    fn update_trees(&mut self, undo: &mut BlockUndo, path: ExecutionPath) {
        let side_cell_count: usize = undo.list_old_cells()[1..].iter().map(|cells| cells.indexes.len()).sum();
        let (config, parent) = (&self.config, self.history.get_tip());
        let tasks = self.state.tables.iter_mut().zip(undo.iter_tables_mut());
        let update_tree = |((id, table), undo): ((TableId, &mut Table), &mut TableUndo)| {
            table.update_tree(undo, parent.get_cell_count(id), config, path)
        };
        let is_large = path == ExecutionPath::Tuned && side_cell_count >= MIN_PARALLEL_SIDE_CELL_COUNT;
        match config.get_pool().filter(|_| is_large) {
            Some(pool) => share_tasks(pool, tasks.collect(), update_tree),
            None => tasks.for_each(update_tree),
        }
    }

    /// Ends the block in the key queue, and collects the roots that the trees have now.
    pub(crate) fn commit_keys(&mut self, registry: &Registry) -> (KeyVersion, TableRoots) {
        let (keys, keys_hash) = self.state.keys.commit_keys(self.state.key_range);
        let tables = &self.state.tables;
        let get_root =
            |id| TableRoot { cell_count: tables.get_cells(id).len() as u64, root: tables.get_root(id) };
        let membership_hash = registry.get_membership_hash();
        (keys, TableRoots { side_tables: TableId::SIDE.map(get_root), keys_hash, membership_hash })
    }

    /// Reverts the state and the trees to the tip of the history.
    pub(crate) fn apply_undo(&mut self, undo: BlockUndo) {
        let parent = self.history.get_tip();
        self.state.restore_cells(undo.list_old_cells(), parent);
        for (id, table) in self.state.tables.iter_mut() {
            if let Some(undo) = undo.get_table(id) {
                table.tree.restore_nodes(&undo.nodes, parent.get_cell_count(id));
            }
        }
        self.history.recycle_undo(undo);
    }

    pub(crate) fn compute_state_root(&self, registry: &Registry, roots: &TableRoots) -> Hash {
        let (account_count, accounts_root) =
            (self.state.get_account_count(), self.state.tables.get_root(TableId::Accounts));
        compute_state_root(
            account_count as u64,
            &accounts_root,
            &registry.signers.get_hash(),
            &roots.compute_hash(),
        )
    }

    pub(crate) fn create_version(
        &self,
        block: &Block,
        registry: Registry,
        keys: KeyVersion,
        roots: TableRoots,
    ) -> Version {
        let account_count = self.state.get_account_count();
        Version { header: *block.get_header(), hash: block.get_hash(), account_count, roots, keys, registry }
    }
}
