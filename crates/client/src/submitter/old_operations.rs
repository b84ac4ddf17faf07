//! Answers the retry of operations that can no longer enter a block, which needs no submitter.

use std::time::Duration;

use attestlog_types::Operation;
use attestlog_types::wire::{MAX_LOOKUP_IDS, QueryError};
use tokio::time::Instant;

use super::check_operations;
use super::groups::GroupCollector;
use super::recovery::{Timing, classify_timing};
use crate::{NodeError, Outcome, PendingCause, ReadError, Reader, SubmitError};

/// A live log passes the end of an id's window within this time, and can then prove the id expired.
const MIN_AGE_PAST_WINDOW_US: u64 = 2_000_000;
/// No further lookup starts after this time.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

impl Reader {
    /// Returns whether [`read_old_outcomes`](Self::read_old_outcomes) can answer for `operations`.
    pub fn are_operations_old(&self, operations: &[Operation]) -> bool {
        let time_us = self.get_time_us().saturating_sub(MIN_AGE_PAST_WINDOW_US);
        classify_timing(self.get_genesis(), time_us, operations.iter()) == Timing::Past
            && operations.iter().all(|operation| operation.idempotency_key.is_none())
    }

    /// Returns what `Submitter::submit` would for old `operations`, and sends nothing to a sequencer.
    pub async fn read_old_outcomes(&self, operations: &[Operation]) -> Result<Vec<Outcome>, SubmitError> {
        check_operations(operations)?;
        let (reader, deadline) = (self.without_rounds(), Instant::now() + LOOKUP_TIMEOUT);
        let mut results = Vec::new();
        for chunk in operations.chunks(MAX_LOOKUP_IDS) {
            match reader.lookup_ids(&Vec::from_iter(chunk.iter().map(|operation| operation.id))).await {
                Ok(chunk_results) => results.extend(chunk_results),
                Err(error @ ReadError::LogChanged(_)) => return Err(error.into()),
                Err(error @ ReadError::Node { error: NodeError::Query(QueryError::Overloaded), .. })
                    if results.is_empty() =>
                {
                    return Err(error.into());
                }
                Err(_) => break,
            }
            if Instant::now() > deadline {
                break;
            }
        }
        let pending = Outcome::Pending(PendingCause::LookupInconclusive);
        let (mut outcomes, mut groups) = (Vec::new(), GroupCollector::default());
        let mut results = results.into_iter();
        for (index, operation) in operations.iter().enumerate() {
            let outcome = results.next().and_then(|result| Outcome::from_lookup(operation, result));
            let outcome = outcome.unwrap_or_else(|| pending.clone());
            groups.add_outcome(operations, index, outcome, |_, outcome| outcomes.push(outcome));
        }
        Ok(outcomes)
    }
}
