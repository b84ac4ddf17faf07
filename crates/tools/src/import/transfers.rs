//! Pays a batch. A row is sent under a lease only when its ids under all earlier leases are proven expired, or
//! were rejected before a retry.

use anyhow::{Result, ensure};
use attestlog_client::Submitter;

use super::batch::{Batch, BatchName, Lease};
use super::local_evidence::LocalEvidence;
use super::overlap::check_other_batches;
use super::progress::{Progress, RowState};
use super::record::BatchStore;

/// Fresh ids expire again only if this machine's clock is far behind, or the cluster stalls repeatedly.
pub const MAX_EXPIRY_COUNT: usize = 3;

pub struct Payment<'a> {
    pub store: BatchStore,
    /// `None` in a dry run.
    pub submitter: Option<&'a Submitter>,
    pub batch: Batch,
    pub evidence: LocalEvidence,
    pub progress: &'a mut Progress,
}

impl Payment<'_> {
    /// Returns the lease that began the batch, if an earlier process began it.
    pub async fn pay_batch(&mut self, retries_rejected: bool) -> Result<Option<Lease>> {
        let mut history = self.store.load_history(&self.batch).await?;
        let first_lease = history.leases.first().copied();
        if let Some(ids) = &self.evidence.released_ids {
            self.progress.resume_ids(&self.store.reader, self.submitter, ids).await?;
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
            let due_rows: Vec<_> = due_indexes.iter().map(|index| &self.progress.rows[*index]).collect();
            check_other_batches(&self.store, &self.batch, &history, checked_count, &due_rows).await?;
            checked_count = history.record_count;
            if history.leases.is_empty() {
                self.evidence.check_unpaid(&self.store.reader, &due_rows).await?;
            }
            let Some(submitter) = self.submitter else {
                if is_retry {
                    self.progress.start_attempt();
                }
                return Ok(first_lease);
            };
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
                history = self.store.load_history(&self.batch).await?;
                self.resume_leases(&history.leases[known_count..]).await?;
                history.record_count > checked_count
            };
            expiry_count = if has_advanced { 0 } else { expiry_count + 1 };
        }
        if let (Some(submitter), Some(lease)) = (self.submitter, history.leases.last())
            && let Err(error) = self.store.finish_lease(submitter, &self.batch, *lease).await
        {
            tracing::warn!("imports without --batch must wait for this one's id window to end: {error:#}");
        }
        Ok(first_lease)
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
