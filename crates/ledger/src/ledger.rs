//! The ledger's writing interface: execution, rollback, finality and release.

use std::sync::Arc;

use attestlog_types::{
    Block, BlockBody, BlockContents, Envelope, Genesis, Hash, Header, TransferId, VerifyError,
};

use crate::accounts::Accounts;
use crate::executor::Scratch;
use crate::history::{History, Version};
use crate::id_window::IdWindow;
use crate::tree::StateTree;
use crate::{ExecutionError, ExecutionPath, LedgerConfig, SignerTable, run_concurrently};

/// Hashing the contents of a smaller block takes less time than waking a thread.
const MIN_CONCURRENT_ENTRY_COUNT: usize = 2048;

/// The state after one chain of blocks. Blocks above the final height are speculative and can be rolled back.
///
/// Blocks are applied in place. Their undo logs let readers see any retained height.
pub struct Ledger {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) config: LedgerConfig,
    pub(crate) accounts: Accounts,
    pub(crate) tree: StateTree,
    pub(crate) ids: IdWindow,
    pub(crate) history: History,
    pub(crate) scratch: Scratch,
    /// Whether `replay_block` has changed records since the tree was last verified.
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
        let signers = self.apply_body(&body, timestamp_us, path)?;
        let results = self.scratch.results.clone();
        let pool = self.config.thread_pool.clone().filter(|_| results.len() >= MIN_CONCURRENT_ENTRY_COUNT);
        let (commitment, contents) = run_concurrently(
            pool.as_deref(),
            results.len(),
            || self.commit_body(&signers, path),
            || BlockContents::new(body, results),
        );
        let block = contents.into_block(&parent, timestamp_us, commitment.delta_hash, commitment.state_root);
        self.history.push_version(self.create_version(&block, signers), commitment.undo);
        Ok(block)
    }

    /// Rolls back to the parent of `block`, executes it and, if everything matches its header, makes it the tip.
    ///
    /// Signatures are checked separately, by `verify_block_signatures`.
    pub fn execute_block(&mut self, block: &Block, path: ExecutionPath) -> Result<(), ExecutionError> {
        self.verify_state_root()?;
        let signers = self.apply_block(block, path)?;
        let commitment = self.commit_body(&signers, path);
        let header = block.get_header();
        let verdict = check_hash(header, "delta_hash", header.delta_hash, commitment.delta_hash)
            .and_then(|()| check_hash(header, "state_root", header.state_root, commitment.state_root));
        if verdict.is_ok() {
            self.history.push_version(self.create_version(block, signers), commitment.undo);
        } else {
            self.apply_undo(commitment.undo);
            self.ids.truncate(header.first_position);
        }
        verdict
    }

    /// Applies and finalizes a final block, checking only its header fields and results. Releases all history.
    ///
    /// The tree is not updated, so reads fail until `verify_state_root` succeeds.
    pub fn replay_block(&mut self, block: &Block) -> Result<(), ExecutionError> {
        let signers = self.apply_block(block, ExecutionPath::Tuned)?;
        let parent_height = self.get_tip().height;
        self.history.finalize(parent_height);
        self.history.release_below(parent_height);
        let version = self.create_version(block, signers);
        self.accounts.drain_writes(|old_records| self.history.replace_tip(version, old_records));
        self.is_tree_stale = true;
        Ok(())
    }

    /// After `replay_block`, rebuilds the tree from every record and compares its root with the tip's header.
    pub fn verify_state_root(&mut self) -> Result<(), ExecutionError> {
        if self.is_tree_stale {
            self.tree.rebuild(&self.accounts.records, &self.config);
            let tip = self.history.get_tip();
            check_hash(
                &tip.header,
                "state_root",
                tip.header.state_root,
                self.compute_state_root(&tip.signers),
            )?;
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
        self.accounts.records.len() as u64
    }

    /// Returns the signers at the tip.
    pub fn get_signers(&self) -> Arc<SignerTable> {
        self.history.get_tip().signers.clone()
    }

    /// Returns the signers that a child of the block `parent_hash` is checked against.
    pub fn get_parent_signers(&self, parent_hash: Hash) -> Result<Arc<SignerTable>, ExecutionError> {
        Ok(self.find_parent(parent_hash)?.signers.clone())
    }

    /// Returns the memory that undo logs and pinned heights hold.
    pub fn get_retained_bytes(&self) -> usize {
        self.history.get_allocated_bytes()
    }

    /// Returns the memory that remembered ids hold.
    pub fn get_id_window_bytes(&self) -> usize {
        self.ids.get_allocated_bytes()
    }

    fn get_min_admitted_id_time_ms(&self) -> u64 {
        *self.genesis.get_admitted_id_times(self.history.get_oldest().header.timestamp_us).start()
    }

    fn find_parent(&self, hash: Hash) -> Result<&Version, ExecutionError> {
        let final_height = self.get_final_height();
        self.history.find_open_version(&hash).ok_or(ExecutionError::UnknownParent { hash, final_height })
    }

    /// Checks the header of `block`, rolls back to its parent, applies its body and checks its results.
    fn apply_block(
        &mut self,
        block: &Block,
        path: ExecutionPath,
    ) -> Result<Arc<SignerTable>, ExecutionError> {
        let header = block.get_header();
        let parent = self.find_parent(header.parent_hash)?;
        header.check_parent(&parent.header, &parent.hash)?;
        self.rollback_to(header.parent_hash)?;
        let signers = self.apply_body(block.get_body(), header.timestamp_us, path)?;
        let (declared, computed) = (block.get_results(), &self.scratch.results);
        let Some(entry_index) = declared.iter().zip(computed).position(|(left, right)| left != right) else {
            return Ok(signers);
        };
        let (declared, computed) = (declared[entry_index], computed[entry_index]);
        self.revert_body();
        Err(ExecutionError::ResultMismatch { height: header.height, entry_index, declared, computed })
    }

    fn create_version(&self, block: &Block, signers: Arc<SignerTable>) -> Version {
        let account_count = self.accounts.records.len();
        Version { header: *block.get_header(), hash: block.get_hash(), account_count, signers }
    }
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
