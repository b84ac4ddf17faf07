//! Injected nondeterminism and memory damage. Compiled only with the feature `fault-injection`.

use std::sync::Arc;

use attestlog_types::tables::{Cell, TableId};
use attestlog_types::{Account, KeyHash, Operation, TransferId};

use crate::store::StateStore;
use crate::{ExecutionPath, Ledger};

/// Replaces the amount that selected transfers move.
#[derive(Clone)]
pub struct ExecutionFault {
    /// Returns the amount to move. It may read a clock or iterate over an unordered map.
    pub compute_amount: Arc<dyn Fn(&Operation) -> u64 + Send + Sync>,
    /// When false, only the tuned path is affected.
    pub affects_plain_path: bool,
    /// When set, only transfers with this reference are affected.
    pub reference: Option<[u8; 16]>,
    /// When set, only transfers with this code are affected.
    pub code: Option<u16>,
}

impl ExecutionFault {
    /// Creates a fault that affects every transfer on the tuned path.
    pub fn new(compute_amount: impl Fn(&Operation) -> u64 + Send + Sync + 'static) -> Self {
        Self {
            compute_amount: Arc::new(compute_amount),
            affects_plain_path: false,
            reference: None,
            code: None,
        }
    }

    pub(crate) fn perturb_amount(&self, transfer: &Operation, path: ExecutionPath) -> u64 {
        let is_affected = (self.affects_plain_path || path == ExecutionPath::Tuned)
            && self.reference.is_none_or(|reference| reference == transfer.reference)
            && self.code.is_none_or(|code| code == transfer.code);
        if is_affected { (self.compute_amount)(transfer) } else { transfer.amount }
    }
}

impl Ledger {
    /// Replaces `LedgerConfig::fault`.
    pub fn set_fault(&mut self, fault: Option<ExecutionFault>) {
        self.config.fault = fault;
    }

    /// Edits the record of account `id` without updating the tree, as a memory error would. Returns whether it exists.
    pub fn corrupt_account(&mut self, id: u64, corrupt: impl FnOnce(&mut Account)) -> bool {
        let slot = self.state.get_mut().find_slot(id);
        slot.map(|slot| {
            corrupt(zerocopy::transmute_mut!(&mut self.state.get_mut().tables.accounts.cells[slot as usize]))
        })
        .is_some()
    }

    /// Like `corrupt_account`, for the account's cell in the index.
    pub fn corrupt_account_index(&mut self, id: u64, corrupt: impl FnOnce(&mut u64)) -> bool {
        self.account_index.write().corrupt_entry(id, corrupt)
    }

    /// Like `corrupt_account_index`, for an open hold.
    pub fn corrupt_hold_index(&mut self, id: TransferId, corrupt: impl FnOnce(&mut u64)) -> bool {
        self.state.get_mut().side_index.corrupt_hold_entry(id.as_bytes(), corrupt)
    }

    /// Flips `bit`, which is below 128, of the first remembered id of the 64 ms that hold the time of `id`.
    pub fn corrupt_remembered_id(&mut self, id: TransferId, bit: u32) -> bool {
        self.ids.get_mut().corrupt_first_entry(&id, bit)
    }

    /// Flips `bit`, which is below 1,536, of the first bucket of the key filter that may hold `key`.
    pub fn corrupt_key_filter(&mut self, key: KeyHash, bit: usize) {
        self.state.get_mut().keys.corrupt_filter(key.0.first_chunk().expect("a key has a fingerprint"), bit);
    }

    /// Like `corrupt_account`, for the cell `index` of any table.
    pub fn corrupt_cell(&mut self, table: TableId, index: usize, corrupt: impl FnOnce(&mut Cell)) -> bool {
        self.state.get_mut().tables.open_table(table).cells.get_mut(index).map(corrupt).is_some()
    }
}
