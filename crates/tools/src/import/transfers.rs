//! Pays a batch. A row is sent under a lease only when its ids under all earlier leases are proven expired, or
//! were rejected before a retry.

use anyhow::{Result, bail, ensure};
use attestlog_client::Submitter;

use super::NEW_BATCH_ADVICE;
use super::batch::{Batch, BatchName, Lease};
use super::correction::apply_correction;
use super::local_evidence::LocalEvidence;
use super::progress::{Group, Progress, RowState};
use super::queries::is_pruned;
use super::record::{BatchHistory, BatchStore};
use super::repeats::RepeatCheck;

/// Fresh ids expire again only if this machine's clock is far behind, or the cluster stalls repeatedly.
pub const MAX_EXPIRY_COUNT: usize = 3;

pub struct Payment<'a> {
    pub store: &'a BatchStore,
    /// `None` in a dry run.
    pub submitter: Option<&'a Submitter>,
    pub batch: &'a Batch,
    pub evidence: &'a LocalEvidence,
    pub repeats: RepeatCheck<'a>,
    pub progress: &'a mut Progress,
}

impl Payment<'_> {
    /// Returns the lease that began the batch, if an earlier process began it.
    pub async fn pay_batch(&mut self, retries_rejected: bool) -> Result<Option<Lease>> {
        let mut history = self.store.load_history(self.batch).await?;
        let first_lease = history.superseded_leases.first().or(history.leases.first()).copied();
        if let Err(error) = self.resume_batch(&history, retries_rejected).await {
            let is_committed = history.leases.last().is_some_and(|lease| self.store.is_committed(*lease));
            if !is_committed || !is_pruned(&error) {
                return Err(error);
            }
            *self.progress = Progress::new(std::mem::take(&mut self.progress.rows));
            self.progress.are_results_pruned = true;
            return Ok(first_lease);
        }
        // Repeating an interrupted command finishes its attempt, and does not start another.
        let is_retry_due = retries_rejected
            && self.progress.sent_count == 0
            && self.progress.list_unresolved_groups().is_empty()
            && self.progress.states.iter().any(RowState::is_rejected);
        let last_attempt = self.progress.attempt + u32::from(is_retry_due);
        let mut expiry_count = 0;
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
            if history.leases.is_empty() {
                self.check_new_batch(&history)?;
            }
            self.repeats.check_rows(&history, self.progress, &due_indexes).await?;
            let checked_count = history.record_count;
            let Some(submitter) = self.submitter else { return Ok(first_lease) };
            let (sent_count, known_count) = (self.progress.sent_count, history.leases.len());
            let attempt = self.progress.attempt + u32::from(is_retry);
            let lease =
                self.store.acquire_lease(submitter, self.batch, history.record_count, attempt).await?;
            let has_advanced = if let Some(lease) = lease {
                self.send_lease(submitter, lease).await?;
                history.leases.push(lease);
                history.record_count += 1;
                self.progress.sent_count > sent_count
            } else {
                let superseded_count = history.superseded_leases.len();
                history = self.store.load_history(self.batch).await?;
                ensure!(
                    history.superseded_leases.len() == superseded_count,
                    "nothing more was sent: the rows changed, because a concurrent import gave this batch other rows"
                );
                self.resume_leases(&history.leases[known_count..]).await?;
                history.record_count > checked_count
            };
            expiry_count = if has_advanced { 0 } else { expiry_count + 1 };
        }
        let is_committed = !self.progress.states.iter().any(RowState::is_rejected);
        if let (Some(submitter), Some(lease)) = (self.submitter, history.leases.last())
            && let Err(error) = self.store.finish_lease(submitter, self.batch, *lease, is_committed).await
        {
            tracing::warn!("the ledger lacks the end of this batch; run the same command again: {error:#}");
        }
        Ok(first_lease)
    }

    /// Finds the outcomes that earlier processes caused.
    async fn resume_batch(&mut self, history: &BatchHistory, retries_rejected: bool) -> Result<()> {
        if let Some(ids) = &self.evidence.released_ids {
            let check = async |progress: &mut Progress| self.repeats.check_unresolved_rows(progress).await;
            self.progress.resume_ids(&self.store.reader, self.submitter, ids, check).await?;
        } else if !history.superseded_leases.is_empty() {
            self.check_correction(history, retries_rejected)?;
            apply_correction(&self.store.reader, &history.superseded_leases, self.progress).await?;
        } else {
            ensure!(
                !history.leases.is_empty() || !retries_rejected,
                "--retry-rejected needs the file and the --batch name of an earlier import, and there is none"
            );
        }
        self.resume_leases(&history.leases).await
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

    fn check_new_batch(&self, history: &BatchHistory) -> Result<()> {
        if let (BatchName::Unnamed, Some(lease)) = (&self.batch.name, history.same_content_lease) {
            bail!(
                "nothing was sent: the same rows were imported at {lease}, with --batch or by release 0.1.0. \
                 To continue that import, pass its --batch name or its --journal. {NEW_BATCH_ADVICE}"
            );
        }
        self.evidence.check_journal()
    }

    async fn send_lease(&mut self, submitter: &Submitter, lease: Lease) -> Result<()> {
        if lease.attempt > self.progress.attempt {
            self.progress.start_attempt();
        }
        self.send_groups(submitter, lease, &self.progress.list_unresolved_groups()).await
    }

    async fn send_groups(&mut self, submitter: &Submitter, lease: Lease, groups: &[Group]) -> Result<()> {
        self.open_journal()?;
        let check = async |progress: &mut Progress| self.repeats.check_unresolved_rows(progress).await;
        self.progress.submit_groups(submitter, groups, |_, row| lease.derive_id(row), check).await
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
                self.send_groups(submitter, *lease, &open_groups).await?;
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
