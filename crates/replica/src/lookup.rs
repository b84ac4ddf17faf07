//! Finds the outcomes of ids, and signs the absence of those that can no longer have one.

use std::collections::BTreeSet;

use attestlog_storage::StorageError;
use attestlog_types::wire::{LookupAnswer, MAX_LOOKUP_IDS, QueryError};
use attestlog_types::{AbsenceStatement, Header, RangeReceipt, TransferId};

use crate::Replica;

impl Replica {
    /// Returns the answer and the head at which it holds.
    pub(crate) fn look_up_ids(&self, ids: &[TransferId]) -> Result<(Header, LookupAnswer), QueryError> {
        if ids.len() > MAX_LOOKUP_IDS {
            return Err(QueryError::Invalid(format!(
                "{} ids exceed the limit of {MAX_LOOKUP_IDS}",
                ids.len()
            )));
        }
        // Memory comes before disk: the ledger releases an id only after its segment is sealed.
        let (head, recent_positions) =
            self.read_ledger(|ledger, _| Ok(ids.iter().map(|id| ledger.find_id(*id)).collect::<Vec<_>>()))?;
        let (mut answer, mut absent_ids, mut found) = (LookupAnswer::default(), Vec::new(), BTreeSet::new());
        for (id, recent_position) in ids.iter().zip(recent_positions) {
            match recent_position
                .map_or_else(|| self.chain.get_reader().find_id(id), |position| Ok(Some(position)))
            {
                Ok(Some(position)) if position < head.get_end_position() => {
                    found.insert((position, *id));
                }
                Ok(None) if head.timestamp_us > *self.genesis.get_id_window_us(id).end() => {
                    absent_ids.push(*id)
                }
                Ok(_) => {}
                // The log has a gap or damage where the id could be.
                Err(_) => answer.unavailable.push(*id),
            }
        }
        self.add_receipts(&Vec::from_iter(found), &mut answer);
        let verifier_statement = self.genesis.is_verifier(self.node) && !absent_ids.is_empty();
        answer.absence = verifier_statement
            .then(|| AbsenceStatement::sign(&self.genesis, self.node, &self.key, absent_ids));
        Ok((head, answer))
    }

    /// Adds one receipt for each run of consecutive positions in one block. `found` is sorted.
    fn add_receipts(&self, mut found: &[(u64, TransferId)], answer: &mut LookupAnswer) {
        while let Some(&(position, id)) = found.first() {
            let run_length =
                (position..).zip(found).take_while(|(expected, (actual, _))| expected == actual).count();
            let answered_count = match self.read_receipt(position, run_length) {
                Ok(Some(receipt)) => {
                    let entry_count = receipt.entries.len();
                    answer.receipts.push(receipt);
                    entry_count
                }
                Ok(None) | Err(_) => {
                    answer.unavailable.push(id);
                    1
                }
            };
            found = &found[answered_count..];
        }
    }

    /// Returns the receipt of up to `max_count` entries from `position`, ending with their block at the latest.
    fn read_receipt(&self, position: u64, max_count: usize) -> Result<Option<RangeReceipt>, StorageError> {
        let Some(height) = self.chain.find_height_by_position(position)? else { return Ok(None) };
        let block = self.chain.read_block(height)?;
        let start = (position - block.get_header().first_position) as usize;
        let end = block.get_results().len().min(start + max_count);
        Ok(Some(RangeReceipt::new(&block, start..end, self.chain.read_finality_proof(height)?)))
    }
}
