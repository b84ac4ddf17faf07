//! Finds the outcomes of ids, and signs the absence of those that can no longer have one.

use std::collections::BTreeSet;

use attestlog_storage::StorageError;
use attestlog_types::wire::{LookupAnswer, MAX_LOOKUP_IDS, QueryError};
use attestlog_types::{AbsenceStatement, BlockReceipt, Header, TransferId};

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

    /// Adds one receipt for each block. `found` is sorted by position.
    fn add_receipts(&self, mut found: &[(u64, TransferId)], answer: &mut LookupAnswer) {
        while let Some(&(_, id)) = found.first() {
            let answered_count = match self.read_receipt(found) {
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

    /// Returns the receipt of the first position of `found` and of the others in its block.
    fn read_receipt(&self, found: &[(u64, TransferId)]) -> Result<Option<BlockReceipt>, StorageError> {
        let Some(height) = self.chain.find_height_by_position(found[0].0)? else { return Ok(None) };
        let receipt_index = self.chain.read_receipt_index(height)?;
        let header = receipt_index.get_header();
        let positions = found.iter().map(|(position, _)| *position);
        let indexes = positions
            .take_while(|position| *position < header.get_end_position())
            .map(|position| (position - header.first_position) as u32);
        Ok(Some(receipt_index.create_receipt(indexes.collect(), self.chain.read_finality_proof(height)?)))
    }
}
