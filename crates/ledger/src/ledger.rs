//! The ledger's writing interface: execution, rollback, finality and release.

use std::sync::Arc;

use attestlog_types::manifest::TableRoots;
use attestlog_types::{
    Block, BlockBody, BlockContents, Envelope, FORMAT_2, Genesis, Hash, Header, HeaderOptions, IndexedEffect,
    MAX_BLOCK_ENTRIES, ResultCode, TransferId, VerifyError,
};

use crate::executor::{AppliedBody, Commitment, Scratch};
use crate::history::{History, Version};
use crate::id_window::IdWindow;
use crate::registry::Registry;
use crate::rules::{list_expiries, list_expiring_slots};
use crate::state::State;
use crate::store::StateStore;
use crate::{AdmittedTimes, ExecutionError, ExecutionPath, LedgerConfig, SignerTable, run_concurrently};

/// Hashing the contents of a smaller block takes less time than waking a thread.
const MIN_CONCURRENT_ENTRY_COUNT: usize = 2048;

/// The state after one chain of blocks. Blocks above the final height are speculative and can be rolled back.
///
/// Blocks are applied in place. Their undo logs let readers see any retained height.
pub struct Ledger {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) config: LedgerConfig,
    pub(crate) state: State,
    pub(crate) ids: IdWindow,
    pub(crate) history: History,
    pub(crate) scratch: Scratch,
    /// Whether `replay_block` has changed records since the trees were last verified.
    pub(crate) is_tree_stale: bool,
}

impl Ledger {
    /// Rolls back to `parent_hash`, executes `envelopes` and makes the resulting block the tip.
    ///
    /// The caller has verified the signatures.
    pub fn build_block(
        &mut self,
        parent_hash: Hash,
        timestamp_us: u64,
        envelopes: &[Envelope],
        path: ExecutionPath,
    ) -> Result<Block, ExecutionError> {
        let parent = self.find_parent(parent_hash)?.header;
        if timestamp_us <= parent.timestamp_us {
            return Err(VerifyError::BrokenChain { height: parent.height + 1, field: "timestamp" }.into());
        }
        let body = BlockBody::from_envelopes(envelopes)?;
        self.verify_state_root()?;
        self.rollback_to(parent_hash)?;
        let body = body.with_expiries(list_expiries(&self.state, self.history.get_tip(), timestamp_us))?;
        let AppliedBody { registry, effects, skip_hash } =
            self.apply_body(&body, FORMAT_2, timestamp_us, path)?;
        let results = self.scratch.results.clone();
        let pool = self.config.thread_pool.clone().filter(|_| results.len() >= MIN_CONCURRENT_ENTRY_COUNT);
        let (Commitment { delta_hash, state_root, roots, keys, undo }, contents) = run_concurrently(
            pool.as_deref(),
            results.len(),
            || self.commit_body(&registry, path),
            || BlockContents::with_effects(body, results, effects),
        );
        let options = HeaderOptions {
            next_epoch_hash: registry.get_epoch_state().compute_next_epoch_hash(parent.get_child_epoch()),
            tables_hash: roots.compute_header_field(),
            skip_hash,
        };
        let block = contents.into_block_with_options(&parent, timestamp_us, delta_hash, state_root, options);
        self.history.push_version(self.create_version(&block, registry, keys, roots), undo);
        Ok(block)
    }

    /// Returns how many entries of a child of the tip with `timestamp_us` are left for envelopes, after its expiries.
    pub fn count_free_entries(&self, timestamp_us: u64) -> usize {
        MAX_BLOCK_ENTRIES - list_expiring_slots(&self.state, self.history.get_tip(), timestamp_us).len()
    }

    /// Rolls back to the parent of `block`, executes it and, if everything matches its header, makes it the tip.
    ///
    /// Signatures are checked separately, by `verify_block_signatures`.
    pub fn execute_block(&mut self, block: &Block, path: ExecutionPath) -> Result<(), ExecutionError> {
        self.verify_state_root()?;
        let registry = self.apply_block(block, path)?;
        let Commitment { delta_hash, state_root, roots, keys, undo } = self.commit_body(&registry, path);
        let header = block.get_header();
        let verdict = check_hash(header, "delta_hash", header.delta_hash, delta_hash)
            .and_then(|()| check_roots(header, state_root, &roots));
        if verdict.is_ok() {
            self.history.push_version(self.create_version(block, registry, keys, roots), undo);
        } else {
            self.apply_undo(undo);
            self.ids.truncate(header.first_position);
        }
        verdict
    }

    /// Applies and finalizes a final block, checking only its header fields and results. Releases all history.
    ///
    /// The trees are not updated, so reads fail until `verify_state_root` succeeds.
    pub fn replay_block(&mut self, block: &Block) -> Result<(), ExecutionError> {
        let registry = self.apply_block(block, ExecutionPath::Tuned)?;
        let parent_height = self.get_tip().height;
        self.history.finalize(parent_height);
        self.release_history(parent_height);
        let (keys, roots) = self.commit_keys(&registry);
        let version = self.create_version(block, registry, keys, roots);
        self.history.replace_tip(version, self.state.take_writes().each_ref());
        self.is_tree_stale = true;
        Ok(())
    }

    /// After `replay_block`, rebuilds the trees from every record and compares their roots with the tip's header.
    pub fn verify_state_root(&mut self) -> Result<(), ExecutionError> {
        if self.is_tree_stale {
            self.state
                .tables
                .iter_mut()
                .for_each(|(_, table)| table.tree.rebuild(&table.cells, &self.config));
            let registry = self.history.get_tip().registry.clone();
            let (_, roots) = self.commit_keys(&registry);
            check_roots(self.get_tip(), self.compute_state_root(&registry, &roots), &roots)?;
            self.history.set_tip_roots(roots);
            self.is_tree_stale = false;
        }
        Ok(())
    }

    /// Discards the blocks above `hash`, which must be at or above the final height.
    pub fn rollback_to(&mut self, hash: Hash) -> Result<(), ExecutionError> {
        let target = self.find_parent(hash)?.header;
        if target.height < self.get_tip().height {
            while target.height < self.get_tip().height {
                let undo = self.history.pop_version();
                self.apply_undo(undo);
            }
            self.ids.truncate(target.get_end_position());
        }
        Ok(())
    }

    /// Makes the current chain up to `height` irreversible. A `height` below the final height has no effect.
    ///
    /// # Panics
    /// If `height` is above the tip.
    pub fn finalize(&mut self, height: u64) {
        let tip_height = self.get_tip().height;
        assert!(height <= tip_height, "cannot finalize height {height} above the tip at height {tip_height}");
        self.history.finalize(height);
    }

    /// Frees the states below `below_height`, except the final one and pinned ones.
    pub fn release_history(&mut self, below_height: u64) {
        self.history.release_below(below_height);
        self.state.keys.release_below(self.history.get_first_needed_key());
    }

    /// Frees ids whose own time is below `before_id_time_ms`, except those that a child of a retained block admits.
    pub fn release_ids(&mut self, before_id_time_ms: u64) {
        self.ids.release_before(before_id_time_ms.min(self.get_min_admitted_id_time_ms()));
    }

    /// Refills the id window from a final block, in any order. Blocks above the final height are ignored.
    ///
    /// Before executing on a state from `StateBuilder`, pass every block from `get_id_window_start_us` on.
    pub fn restore_ids(&mut self, block: &Block) {
        if block.get_height() <= self.get_final_height() {
            self.ids.restore_ids(block);
        }
    }

    /// Returns the earliest timestamp of a block that can hold an id that a later block still admits.
    pub fn get_id_window_start_us(&self) -> u64 {
        self.get_min_admitted_id_time_ms().saturating_sub(self.genesis.id_window_before_ms.into()) * 1000
    }

    /// Returns the position of the outcome of `id`, also in a speculative block, unless the id was released.
    pub fn find_id(&self, id: TransferId) -> Option<u64> {
        self.ids.find_position(&id)
    }

    /// Returns the times that a child of the tip with `timestamp_us` admits.
    pub fn get_admitted_times(&self, timestamp_us: u64) -> AdmittedTimes {
        AdmittedTimes::new(&self.genesis, self.get_protocol_version(), timestamp_us)
    }

    /// Returns the version whose rules apply to a child of the tip.
    pub fn get_protocol_version(&self) -> u16 {
        self.history.get_tip().registry.get_epoch_state().current.protocol_version
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_tip(&self) -> &Header {
        &self.history.get_tip().header
    }

    pub fn get_tip_hash(&self) -> Hash {
        self.history.get_tip().hash
    }

    pub fn get_final_height(&self) -> u64 {
        self.history.get_final_height()
    }

    /// Returns the lowest height from which every state up to the tip is retained.
    pub fn get_oldest_height(&self) -> u64 {
        self.history.get_oldest().header.height
    }

    /// Returns the number of accounts at the tip.
    pub fn get_account_count(&self) -> u64 {
        self.state.get_account_count() as u64
    }

    /// Returns the signers at the tip.
    pub fn get_signers(&self) -> Arc<SignerTable> {
        self.history.get_tip().registry.signers.clone()
    }

    /// Returns the signers that a child of the block `parent_hash` is checked against.
    pub fn get_parent_signers(&self, parent_hash: Hash) -> Result<Arc<SignerTable>, ExecutionError> {
        Ok(self.find_parent(parent_hash)?.registry.signers.clone())
    }

    /// Returns the memory that undo logs and pinned heights hold.
    pub fn get_retained_bytes(&self) -> usize {
        self.history.get_allocated_bytes()
    }

    /// Returns the memory that remembered ids hold.
    pub fn get_id_window_bytes(&self) -> usize {
        self.ids.get_allocated_bytes()
    }

    /// Returns the memory that the filter of the idempotency keys holds.
    pub fn get_key_filter_bytes(&self) -> usize {
        self.state.keys.get_filter_bytes()
    }

    fn get_min_admitted_id_time_ms(&self) -> u64 {
        *self.genesis.get_admitted_id_times(self.history.get_oldest().header.timestamp_us).start()
    }

    fn find_parent(&self, hash: Hash) -> Result<&Version, ExecutionError> {
        let final_height = self.get_final_height();
        self.history.find_open_version(&hash).ok_or(ExecutionError::UnknownParent { hash, final_height })
    }

    /// Checks the header of `block`, rolls back to its parent, applies its body and checks its entries.
    fn apply_block(&mut self, block: &Block, path: ExecutionPath) -> Result<Registry, ExecutionError> {
        let (header, body) = (block.get_header(), block.get_body());
        let parent = self.find_parent(header.parent_hash)?;
        header.check_parent(&parent.header, &parent.hash)?;
        self.rollback_to(header.parent_hash)?;
        let (height, expiries) =
            (header.height, list_expiries(&self.state, self.history.get_tip(), header.timestamp_us));
        if expiries != body.get_expiries() {
            let (declared_count, computed_count) = (body.get_expiries().len(), expiries.len());
            return Err(ExecutionError::ExpiryMismatch { height, declared_count, computed_count });
        }
        let AppliedBody { registry, effects, skip_hash } =
            self.apply_body(body, header.version, header.timestamp_us, path)?;
        check_entries(block, &self.scratch.results, &effects)
            .and_then(|()| check_links(header, &registry, skip_hash))
            .inspect_err(|_| self.revert_body())?;
        Ok(registry)
    }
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
fn check_links(header: &Header, registry: &Registry, skip_hash: Option<Hash>) -> Result<(), ExecutionError> {
    let next_epoch_hash = registry.get_epoch_state().compute_next_epoch_hash(header.epoch);
    let checks = [
        ("next_epoch_hash", header.next_epoch_hash == next_epoch_hash),
        ("skip_hash", header.skip_hash == skip_hash),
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
