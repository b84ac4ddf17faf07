//! Answers the retry of operations that can no longer enter a block, which needs no submitter.

use attestlog_types::Operation;
use attestlog_types::wire::{MAX_LOOKUP_IDS, QueryError};
use tokio::time::Instant;

use super::check_operations;
use super::groups::GroupCollector;
use super::recovery::{Timing, classify_timing};
use crate::outcome::LookupLimits;
use crate::{LookupResult, NodeError, Outcome, PendingCause, ReadError, Reader, SubmitError};

/// A live log passes the end of an id's window within this time, and can then prove the id expired.
const MIN_AGE_PAST_WINDOW_US: u64 = 2_000_000;

impl Reader {
    /// Returns whether [`read_old_outcomes`](Self::read_old_outcomes) can answer for `operations`.
    pub fn are_operations_old(&self, operations: &[Operation]) -> bool {
        let time_us = self.get_time_us().saturating_sub(MIN_AGE_PAST_WINDOW_US);
        classify_timing(self.get_genesis(), time_us, operations.iter()) == Timing::Past
            && operations.iter().all(|operation| operation.idempotency_key.is_none())
    }

    /// Returns what `Submitter::submit` would for old `operations` by `deadline`, and sends nothing to a sequencer.
    pub async fn read_old_outcomes(
        &self,
        operations: &[Operation],
        deadline: Instant,
    ) -> Result<Vec<Outcome>, SubmitError> {
        check_operations(operations)?;
        let (reader, mut results) =
            (self.without_rounds(), vec![LookupResult::Unconfirmed; operations.len()]);
        let mut has_reply = false;
        // Only the second pass waits for silent nodes, so that pruned ids do not use up the time of the others.
        'passes: for ends_at_quorum in [true, false] {
            let is_open = |index: &usize| matches!(results[*index], LookupResult::Unconfirmed);
            for indexes in Vec::from_iter((0..operations.len()).filter(is_open)).chunks(MAX_LOOKUP_IDS) {
                if Instant::now() >= deadline {
                    break 'passes;
                }
                let ids = Vec::from_iter(indexes.iter().map(|index| operations[*index].id));
                match reader
                    .lookup_ids_within(&ids, LookupLimits { deadline: Some(deadline), ends_at_quorum })
                    .await
                {
                    Ok(found) => {
                        indexes.iter().zip(found).for_each(|(index, result)| results[*index] = result)
                    }
                    Err(error @ ReadError::LogChanged(_)) => return Err(error.into()),
                    Err(error @ ReadError::Node { error: NodeError::Query(QueryError::Overloaded), .. })
                        if !has_reply =>
                    {
                        return Err(error.into());
                    }
                    Err(_) => break 'passes,
                }
                has_reply = true;
            }
        }
        let pending = Outcome::Pending(PendingCause::LookupInconclusive);
        let (mut outcomes, mut groups) = (Vec::new(), GroupCollector::default());
        for (index, (operation, result)) in operations.iter().zip(results).enumerate() {
            let outcome = Outcome::from_lookup(operation, result).unwrap_or_else(|| pending.clone());
            groups.add_outcome(operations, index, outcome, |_, outcome| outcomes.push(outcome));
        }
        Ok(outcomes)
    }
}
