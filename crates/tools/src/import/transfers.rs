//! Pays a batch. A row is sent under a lease only when its ids under all earlier leases are proven expired, or
//! were rejected before a retry.

use anyhow::{Result, bail, ensure};
use attestlog_client::Submitter;

use super::NEW_BATCH_ADVICE;
use super::batch::{Batch, BatchName, Lease};
use super::correction::apply_correction;
use super::local_evidence::LocalEvidence;
use super::overlap::{Overlap, RepeatedRows, compute_min_time_ms, select_leases};
use super::progress::{Progress, RowState};
use super::record::{BatchHistory, BatchStore};

/// Fresh ids expire again only if this machine's clock is far behind, or the cluster stalls repeatedly.
pub const MAX_EXPIRY_COUNT: usize = 3;

/// A refusal to repeat payments. The states of the batch's own rows are known.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(String);

pub struct Payment<'a> {
    pub store: BatchStore,
    /// `None` in a dry run.
    pub submitter: Option<&'a Submitter>,
    pub batch: Batch,
    /// `--pay-again`.
    pub allows_repeats: bool,
    pub evidence: LocalEvidence,
    pub progress: &'a mut Progress,
}

impl Payment<'_> {
    /// Returns the lease that began the batch, if an earlier process began it.
    pub async fn pay_batch(&mut self, retries_rejected: bool) -> Result<Option<Lease>> {
        let mut history = self.store.load_history(&self.batch).await?;
        let first_lease = history.superseded_leases.first().or(history.leases.first()).copied();
        if let Some(ids) = &self.evidence.released_ids {
            self.progress.resume_ids(&self.store.reader, self.submitter, ids).await?;
        } else if !history.superseded_leases.is_empty() {
            self.check_correction(&history, retries_rejected)?;
            apply_correction(&self.store.reader, &history.superseded_leases, self.progress).await?;
        } else {
            ensure!(
                first_lease.is_some() || !retries_rejected,
                "--retry-rejected needs the file and the --batch name of an earlier import, and there is none"
            );
        }
        self.resume_leases(&history.leases).await?;
        // Repeating an interrupted command finishes its attempt, and does not start another.
        let is_retry_due = retries_rejected
            && self.progress.sent_count == 0
            && self.progress.list_unresolved_groups().is_empty()
            && self.progress.states.iter().any(RowState::is_rejected);
        let last_attempt = self.progress.attempt + u32::from(is_retry_due);
        let (mut checked_count, mut expiry_count) = (0, 0);
        loop {
            let is_retry = self.progress.attempt < last_attempt;
            let is_due = |state: &RowState| state.outcome.is_none() || is_retry && state.is_rejected();
            let due_indexes: Vec<_> =
                (0..self.progress.rows.len()).filter(|index| is_due(&self.progress.states[*index])).collect();
            // A batch that release 0.1.0 finished also gets a lease, so that the ledger knows its content.
            if due_indexes.is_empty() && !history.leases.is_empty() {
                break;
            }
            ensure!(
                expiry_count < MAX_EXPIRY_COUNT,
                "{MAX_EXPIRY_COUNT} ids in a row expired; check this machine's clock, and run the same command again"
            );
            if is_retry && self.submitter.is_none() {
                self.progress.start_attempt();
            }
            self.check_repeats(&history, checked_count, &due_indexes).await?;
            checked_count = history.record_count;
            let Some(submitter) = self.submitter else { return Ok(first_lease) };
            let (sent_count, known_count) = (self.progress.sent_count, history.leases.len());
            let attempt = self.progress.attempt + u32::from(is_retry);
            let lease =
                self.store.acquire_lease(submitter, &self.batch, history.record_count, attempt).await?;
            let has_advanced = if let Some(lease) = lease {
                self.send_lease(submitter, lease).await?;
                history.leases.push(lease);
                history.record_count += 1;
                self.progress.sent_count > sent_count
            } else {
                let superseded_count = history.superseded_leases.len();
                history = self.store.load_history(&self.batch).await?;
                ensure!(
                    history.superseded_leases.len() == superseded_count,
                    "nothing more was sent: the rows changed, because a concurrent import gave this batch other rows"
                );
                self.resume_leases(&history.leases[known_count..]).await?;
                history.record_count > checked_count
            };
            expiry_count = if has_advanced { 0 } else { expiry_count + 1 };
        }
        if let (Some(submitter), Some(lease)) = (self.submitter, history.leases.last())
            && let Err(error) = self.store.finish_lease(submitter, &self.batch, *lease).await
        {
            tracing::warn!("the ledger lacks the end of this batch; run the same command again: {error:#}");
        }
        Ok(first_lease)
    }

    /// Fails unless the batch may continue with rows that differ from those of its earlier leases.
    fn check_correction(&self, history: &BatchHistory, retries_rejected: bool) -> Result<()> {
        let Some(lease) = history.superseded_leases.last().filter(|_| history.leases.is_empty()) else {
            return Ok(());
        };
        ensure!(
            self.store.is_finished(*lease),
            "nothing was sent: the rows changed after the import of this batch at {lease}, which is unfinished. \
             Restore that file, and run its command again"
        );
        ensure!(
            retries_rejected,
            "nothing was sent: the rows changed after the import of this batch at {lease}. If you corrected rejected \
             rows, keep the name and pass --retry-rejected, which pays only those"
        );
        Ok(())
    }

    /// Fails unless no other import has paid the rows at `due_indexes` or ever can, or the user allows it. The leases
    /// below `checked_count` have been compared.
    async fn check_repeats(
        &mut self,
        history: &BatchHistory,
        checked_count: u64,
        due_indexes: &[usize],
    ) -> Result<()> {
        let is_first_check = history.leases.is_empty() && checked_count == 0;
        if history.leases.is_empty() {
            if let (BatchName::Unnamed, Some(lease)) = (&self.batch.name, history.same_content_lease) {
                bail!(
                    "nothing was sent: the same rows were imported at {lease}, with --batch or by release 0.1.0. \
                     To continue that import, pass its --batch name or its --journal. {NEW_BATCH_ADVICE}"
                );
            }
            self.evidence.check_journal()?;
        }
        if due_indexes.is_empty() {
            return Ok(());
        }
        if self.allows_repeats && self.submitter.is_some() {
            self.progress.repeated_lines = None;
            return Ok(());
        }
        let reader = &self.store.reader;
        let now_ms = reader.read_latest_finality().await?.header.timestamp_us / 1000;
        let min_time_ms = compute_min_time_ms(&self.batch, now_ms);
        let due_rows: Vec<_> = due_indexes.iter().map(|index| &self.progress.rows[*index]).collect();
        let (mut overlap, mut leases) = (Overlap::new(&due_rows), select_leases(history, min_time_ms));
        leases.retain(|lease| lease.index >= checked_count);
        overlap.add_leases(reader, &leases).await;
        if is_first_check {
            self.evidence.add_payments(&self.store, min_time_ms, &mut overlap).await?;
        }
        overlap.check_unpaid().or_else(|repeats| self.report_repeats(repeats))
    }

    fn report_repeats(&mut self, repeats: RepeatedRows) -> Result<()> {
        self.progress.repeated_lines =
            (repeats.is_complete() || !repeats.lines.is_empty()).then(|| repeats.lines.clone());
        if self.allows_repeats {
            tracing::warn!("{repeats}; --pay-again pays them again");
            return Ok(());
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

    async fn send_lease(&mut self, submitter: &Submitter, lease: Lease) -> Result<()> {
        if lease.attempt > self.progress.attempt {
            self.progress.start_attempt();
        }
        self.open_journal()?;
        let groups = self.progress.list_unresolved_groups();
        self.progress.submit_groups(submitter, &groups, |_, row| lease.derive_id(row)).await
    }

    /// Finds the outcomes under leases of other processes, and sends the ids that are still open.
    async fn resume_leases(&mut self, leases: &[Lease]) -> Result<()> {
        for lease in leases {
            if lease.attempt > self.progress.attempt {
                self.progress.start_attempt();
            }
            let groups = self.progress.list_unresolved_groups();
            let open_groups = self
                .progress
                .look_up_groups(&self.store.reader, &groups, |_, row| Some(lease.derive_id(row)))
                .await?;
            if let Some(submitter) = self.submitter.filter(|_| !open_groups.is_empty()) {
                self.open_journal()?;
                self.progress.submit_groups(submitter, &open_groups, |_, row| lease.derive_id(row)).await?;
            }
        }
        Ok(())
    }

    /// The journal is created only once the ledger has the batch, so a damaged journal without a batch record
    /// is one of release 0.1.0.
    fn open_journal(&mut self) -> Result<()> {
        if self.batch.name == BatchName::Unnamed && self.progress.journal.is_none() {
            self.progress.journal = self.evidence.open_journal()?;
        }
        Ok(())
    }
}
