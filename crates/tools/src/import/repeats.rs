//! The check for repeated rows that precedes every lease and every envelope of a batch.

use anyhow::Result;

use super::NEW_BATCH_ADVICE;
use super::batch::{Batch, BatchName};
use super::local_evidence::LocalEvidence;
use super::overlap::{Overlap, RepeatedRows, compute_min_time_ms, select_leases};
use super::progress::Progress;
use super::record::{BatchHistory, BatchStore};

/// A refusal to repeat payments. The states of the batch's own rows are known.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(String);

pub struct RepeatCheck<'a> {
    store: &'a BatchStore,
    batch: &'a Batch,
    evidence: &'a LocalEvidence,
    /// `--pay-again`.
    allows_repeats: bool,
    is_dry_run: bool,
    /// The rows of the last comparison, sorted. They have passed it for the leases below `checked_count`.
    checked_indexes: Vec<usize>,
    checked_count: u64,
    /// `Progress::attempt` at the last call of `check_unresolved_rows`.
    checked_attempt: u32,
}

impl<'a> RepeatCheck<'a> {
    pub fn new(
        store: &'a BatchStore,
        batch: &'a Batch,
        evidence: &'a LocalEvidence,
        allows_repeats: bool,
        is_dry_run: bool,
    ) -> Self {
        let checked_indexes = Vec::new();
        Self {
            store,
            batch,
            evidence,
            allows_repeats,
            is_dry_run,
            checked_indexes,
            checked_count: 0,
            checked_attempt: 0,
        }
    }

    /// Checks the rows without an outcome against the ledger's current records. An open lease does not exclude other
    /// imports, because one with `--pay-again` does not wait for it.
    pub async fn check_unresolved_rows(&mut self, progress: &mut Progress) -> Result<()> {
        if self.allows_repeats {
            progress.repeated_lines = None;
            return Ok(());
        }
        // A comparison may wait for an open lease, and more imports may begin meanwhile.
        loop {
            let history = self.store.load_history(self.batch).await?;
            // Within an attempt, no row loses its outcome.
            if (history.record_count, progress.attempt) == (self.checked_count, self.checked_attempt) {
                return Ok(());
            }
            let indexes = (0..progress.rows.len()).filter(|index| progress.states[*index].outcome.is_none());
            let indexes = Vec::from_iter(indexes);
            self.check_rows(&history, progress, &indexes).await?;
            self.checked_attempt = progress.attempt;
            self.checked_count = history.record_count;
        }
    }

    /// Fails unless no other import in `history` has paid the rows at the sorted `due_indexes` or ever can, or the user
    /// allows it.
    pub async fn check_rows(
        &mut self,
        history: &BatchHistory,
        progress: &mut Progress,
        due_indexes: &[usize],
    ) -> Result<()> {
        if due_indexes.is_empty() {
            return Ok(());
        }
        if self.allows_repeats && !self.is_dry_run {
            progress.repeated_lines = None;
            return Ok(());
        }
        let has_new_rows = due_indexes.iter().any(|index| self.checked_indexes.binary_search(index).is_err());
        if has_new_rows {
            self.checked_count = 0;
        }
        let reader = &self.store.reader;
        let now_ms = reader.read_latest_finality().await?.header.timestamp_us / 1000;
        let min_time_ms = compute_min_time_ms(self.batch, now_ms);
        let mut leases = select_leases(history, min_time_ms);
        leases.retain(|lease| lease.index >= self.checked_count);
        let is_first_check = has_new_rows && history.leases.is_empty();
        if is_first_check || !leases.is_empty() {
            let due_rows: Vec<_> = due_indexes.iter().map(|index| &progress.rows[*index]).collect();
            let mut overlap = Overlap::new(&due_rows);
            overlap.add_leases(reader, &leases).await;
            if is_first_check {
                leases.retain(|lease| history.released_copy_leases.contains(lease));
                self.evidence.add_payments(self.store, min_time_ms, leases, &mut overlap).await?;
            }
            if let Err(repeats) = overlap.check_unpaid() {
                self.report_repeats(progress, repeats)?;
            }
        }
        self.checked_indexes = due_indexes.to_vec();
        self.checked_count = self.checked_count.max(history.record_count);
        Ok(())
    }

    fn report_repeats(&self, progress: &mut Progress, repeats: RepeatedRows) -> Result<()> {
        progress.repeated_lines =
            (repeats.is_complete() || !repeats.lines.is_empty()).then(|| repeats.lines.clone());
        if self.allows_repeats {
            tracing::warn!("{repeats}; --pay-again pays them again");
            return Ok(());
        }
        // The advice below would skip a comparison that is still possible.
        if repeats.is_due_to_outage() {
            let message = format!(
                "nothing more was sent: {repeats}. A node that did not answer may hold those blocks; \
                 run the same command again when every node answers"
            );
            return Err(Refusal(message).into());
        }
        let advice = match self.batch.name {
            BatchName::Named(_) => {
                "To correct rejected rows, use their batch's name and --retry-rejected. To pay every row all the \
                 same, pass --pay-again"
            }
            _ => NEW_BATCH_ADVICE,
        };
        let message = format!(
            "nothing more was sent: {repeats}. Remove the paid rows, which --dry-run lists. {advice}"
        );
        Err(Refusal(message).into())
    }
}
