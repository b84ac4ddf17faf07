//! The ledger's writing interface: execution, rollback, finality and release.

use std::sync::Arc;

use attestlog_types::{Block, Envelope, Genesis, Hash, Header, ResultCode, TransferId};
use parking_lot::{Mutex, RwLock};

use crate::account_index::AccountIndex;
use crate::history::History;
use crate::id_window::IdWindow;
use crate::keys::{FullRuns, KeyHasher};
use crate::restored_ids::{LoggedOutcome, RestoredIds, iter_outcomes};
use crate::stages::{Branch, PreparedTip, check_timestamp};
use crate::state::State;
use crate::tree::Trees;
use crate::{AdmittedTimes, ExecutionError, ExecutionPath, LedgerConfig, ReadError, SignerTable};

/// The state after one chain of blocks. Blocks above the final height are speculative and can be rolled back.
///
/// Blocks are applied in place. Their undo logs let readers see any retained height. The tip is the last sealed block.
/// The methods here that execute a block run the three stages of the module `stages` in series.
///
/// Lock order: `state`, `account_index`, `trees`, `history`, then any one of the others.
pub struct Ledger {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) config: LedgerConfig,
    pub(crate) branch: Branch,
    /// `None` if no block has been prepared on `branch`.
    pub(crate) prepared_tip: Mutex<Option<PreparedTip>>,
    pub(crate) ids: RwLock<IdWindow>,
    pub(crate) state: RwLock<State>,
    /// Shared with `state`.
    pub(crate) account_index: Arc<RwLock<AccountIndex>>,
    /// Shared with `state` and `key_hasher`.
    pub(crate) key_runs: Arc<RwLock<FullRuns>>,
    pub(crate) key_hasher: Mutex<KeyHasher>,
    pub(crate) trees: RwLock<Trees>,
    pub(crate) history: RwLock<History>,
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
        let parent = self.history.get_mut().find_open_version(&parent_hash)?.header;
        check_timestamp(parent.height + 1, parent.timestamp_us, timestamp_us)?;
        self.verify_state_root()?;
        self.rollback_to(parent_hash)?;
        let body = self.create_body(envelopes, timestamp_us)?;
        let applied = self.apply_block(self.prepare_body(&body, timestamp_us, path)?, &body);
        applied
            .and_then(|applied| self.seal_body(applied, body))
            .inspect_err(|_| self.discard_unsealed_blocks())
    }

    /// Rolls back to the parent of `block`, executes it and, if everything matches its header, makes it the tip.
    ///
    /// Signatures are checked separately, by `verify_block_signatures`.
    pub fn execute_block(&mut self, block: &Block, path: ExecutionPath) -> Result<(), ExecutionError> {
        self.verify_state_root()?;
        self.rollback_to_parent(block.get_header())?;
        let applied = self.apply_block(self.prepare_block(block, path)?, block.get_body());
        applied
            .and_then(|applied| self.seal_block(applied, block))
            .inspect_err(|_| self.discard_unsealed_blocks())
    }

    /// Applies and finalizes a final block, checking only its header fields and results. Releases all history.
    ///
    /// The trees are not updated, so reads fail until `verify_state_root` succeeds.
    pub fn replay_block(&mut self, block: &Block) -> Result<(), ExecutionError> {
        self.replay_logged_block(block, None)
    }

    /// Like `replay_block`, but believes the block's `Duplicate` and `OutOfWindow` results, and remembers no id. So the ids
    /// can be restored meanwhile, and only those that the last block needs. Call `replace_ids` afterwards.
    pub fn replay_without_ids(&mut self, block: &Block) -> Result<(), ExecutionError> {
        self.replay_logged_block(block, Some(block.get_results()))
    }

    fn replay_logged_block(
        &mut self,
        block: &Block,
        results: Option<&[ResultCode]>,
    ) -> Result<(), ExecutionError> {
        self.rollback_to_parent(block.get_header())?;
        let prepared = self.prepare_logged_block(block, results, ExecutionPath::Tuned)?;
        self.apply_body(prepared, block.get_body(), |state| (state.take_writes(), Default::default()))
            .and_then(|applied| self.seal_replayed_block(applied, block))
            .inspect_err(|_| self.discard_unsealed_blocks())
    }

    /// Discards the blocks above `hash`, which must be sealed, and at or above the final height.
    pub fn rollback_to(&mut self, hash: Hash) -> Result<(), ExecutionError> {
        let height = self.history.get_mut().find_open_version(&hash)?.header.height;
        if !self.is_idle_at(hash) {
            self.rollback_to_height(height);
        }
        Ok(())
    }

    /// Changes nothing unless `header` follows from its parent.
    fn rollback_to_parent(&mut self, header: &Header) -> Result<(), ExecutionError> {
        let parent = self.history.get_mut().find_open_version(&header.parent_hash)?;
        header.check_parent(&parent.header, &parent.hash)?;
        self.rollback_to(header.parent_hash)
    }

    /// Rolls back to the tip.
    pub fn discard_unsealed_blocks(&mut self) {
        if self.find_unsealed_tip().is_some() {
            self.rollback_to_height(self.get_tip().height);
        }
    }

    fn rollback_to_height(&mut self, height: u64) {
        let (state, history) = (self.state.get_mut(), self.history.get_mut());
        let (unsealed_blocks, tip_height) =
            (std::mem::take(&mut state.unsealed_blocks), history.get_tip().header.height);
        for block in unsealed_blocks.iter().rev().take_while(|block| block.height > tip_height) {
            state.restore_cells(&block.old_cells, &block.parent_extent);
        }
        while height < history.get_tip().header.height {
            let (mut undo, parent_extent) = (history.pop_version(), history.get_tip().get_extent());
            state.restore_cells(&undo.cells, &parent_extent);
            self.trees.get_mut().swap_nodes(&mut undo.nodes, &parent_extent);
        }
        self.ids.get_mut().truncate(history.get_tip().header.get_end_position());
        *self.key_hasher.get_mut() = KeyHasher::new(&state.keys);
        (self.branch, *self.prepared_tip.get_mut()) = Default::default();
    }

    /// Makes the current chain up to `height` irreversible. A `height` below the final height has no effect.
    ///
    /// # Panics
    /// If `height` is above the tip.
    pub fn finalize(&self, height: u64) {
        let tip_height = self.get_tip().height;
        assert!(height <= tip_height, "cannot finalize height {height} above the tip at height {tip_height}");
        self.history.write().finalize(height);
    }

    /// Frees the states below `below_height`, except the final one and pinned ones.
    pub fn release_history(&self, below_height: u64) {
        let mut history = self.history.write();
        history.release_below(below_height);
        self.key_runs.write().release_below(history.get_first_needed_key());
    }

    /// Frees ids whose own time is below `before_id_time_ms`, except those that a child of a retained block admits.
    pub fn release_ids(&self, before_id_time_ms: u64) {
        let time_ms = before_id_time_ms.min(self.get_min_admitted_id_time_ms());
        self.ids.write().release_before(time_ms);
    }

    /// Refills the id window from a final block, in any order. Blocks above the final height are ignored.
    ///
    /// Before executing on a state from `StateBuilder`, pass every block from `get_id_window_start_us` on.
    pub fn restore_ids(&mut self, block: &Block) {
        if block.get_height() <= self.get_final_height() {
            self.restore_outcomes(&Vec::from_iter(iter_outcomes(block)));
        }
    }

    /// Like `restore_ids`, for `outcomes` up to the final height.
    pub fn restore_outcomes(&mut self, outcomes: &[LoggedOutcome]) {
        self.ids.get_mut().restore_outcomes(outcomes);
    }

    /// `ids` has every outcome from `get_id_window_start_us` up to the tip, which is final.
    pub fn replace_ids(&mut self, ids: RestoredIds) {
        *self.ids.get_mut() = ids.0;
    }

    /// Returns the earliest timestamp of a block that can hold an id that a later block still admits.
    pub fn get_id_window_start_us(&self) -> u64 {
        self.get_min_admitted_id_time_ms().saturating_sub(self.genesis.id_window_before_ms.into()) * 1000
    }

    /// Returns the position of the outcome of `id`, also in a block that is only prepared, unless the id was released.
    ///
    /// An id whose memory is damaged counts as absent, and no block is applied from then on.
    pub fn find_id(&self, id: TransferId) -> Option<u64> {
        self.ids.read().find_position(&id)
    }

    /// Returns `find_id` of each of `ids`. Unlike that, it fails instead of missing an id whose memory is damaged.
    pub fn find_ids(&self, ids: &[TransferId]) -> Result<Vec<Option<u64>>, ReadError> {
        let positions = ids.iter().map(|id| self.find_id(*id)).collect();
        self.check_ids_intact().map(|()| positions)
    }

    /// Fails once a remembered id has not matched its checksum.
    pub(crate) fn check_ids_intact(&self) -> Result<(), ReadError> {
        if self.ids.read().is_damaged() {
            return Err(ReadError::DamagedState {
                height: self.get_tip().height,
                part: "remembered ids",
                slot: 0,
            });
        }
        Ok(())
    }

    /// Lets the cache misses of later calls of `find_id` with `ids` overlap.
    pub fn prefetch_ids(&self, ids: impl Iterator<Item = TransferId>) {
        let window = self.ids.read();
        ids.for_each(|id| window.prefetch_id(&id));
    }

    /// Returns the times that a child of the tip with `timestamp_us` admits.
    pub fn get_admitted_times(&self, timestamp_us: u64) -> AdmittedTimes {
        AdmittedTimes::new(&self.genesis, self.get_protocol_version(), timestamp_us)
    }

    /// Returns the version whose rules apply to a child of the tip.
    pub fn get_protocol_version(&self) -> u16 {
        self.history.read().get_tip().registry.get_epoch_state().current.protocol_version
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_tip(&self) -> Header {
        self.history.read().get_tip().header
    }

    pub fn get_tip_hash(&self) -> Hash {
        self.history.read().get_tip().hash
    }

    pub fn get_final_height(&self) -> u64 {
        self.history.read().get_final_height()
    }

    /// Returns the lowest height from which every state up to the tip is retained.
    pub fn get_oldest_height(&self) -> u64 {
        self.history.read().get_oldest().header.height
    }

    /// Returns the number of accounts at the tip.
    pub fn get_account_count(&self) -> u64 {
        self.history.read().get_tip().account_count as u64
    }

    /// Returns the signers at the tip.
    pub fn get_signers(&self) -> Arc<SignerTable> {
        self.history.read().get_tip().registry.signers.clone()
    }

    /// Returns the signers that a child of the block `parent_hash` is checked against.
    pub fn get_parent_signers(&self, parent_hash: Hash) -> Result<Arc<SignerTable>, ExecutionError> {
        Ok(self.history.read().find_open_version(&parent_hash)?.registry.signers.clone())
    }

    /// Returns whether a read would now wait for a block to be applied, or for its nodes to be swapped.
    pub fn is_write_locked(&self) -> bool {
        self.state.is_locked_exclusive() || self.trees.is_locked_exclusive()
    }

    /// Returns the memory that undo logs and pinned heights hold.
    pub fn get_retained_bytes(&self) -> usize {
        self.history.read().get_allocated_bytes()
    }

    /// Returns the memory that remembered ids hold.
    pub fn get_id_window_bytes(&self) -> usize {
        self.ids.read().get_allocated_bytes()
    }

    /// Returns the memory that the idempotency keys hold.
    pub fn get_key_bytes(&self) -> usize {
        self.state.read().keys.get_allocated_bytes()
    }

    fn get_min_admitted_id_time_ms(&self) -> u64 {
        *self.genesis.get_admitted_id_times(self.history.read().get_oldest().header.timestamp_us).start()
    }
}
