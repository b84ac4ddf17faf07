//! An id window that is refilled from the log, apart from the ledger that will take it.

use attestlog_types::{Block, TransferId};

use crate::LedgerConfig;
use crate::id_window::IdWindow;
use crate::keyed_hash::KeyedHasher;

/// An id, and the position of its outcome.
pub type LoggedOutcome = (TransferId, u64);

pub fn iter_outcomes(block: &Block) -> impl Iterator<Item = LoggedOutcome> {
    let entries = block.get_body().get_operations().iter().zip(block.get_results());
    let entries = entries.zip(block.get_header().first_position..);
    entries.filter(|((_, result), _)| result.is_outcome()).map(|((it, _), position)| (it.id, position))
}

/// The input of `Ledger::replace_ids`.
pub struct RestoredIds(pub(crate) IdWindow);

impl RestoredIds {
    pub fn new(config: &LedgerConfig) -> Self {
        Self(IdWindow::new(KeyedHasher::new(config.hash_seed)))
    }

    /// Outcomes may come in any order.
    pub fn add_outcomes(&mut self, outcomes: &[LoggedOutcome]) {
        self.0.restore_outcomes(outcomes);
    }
}
