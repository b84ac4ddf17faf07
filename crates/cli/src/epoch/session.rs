//! Takes one change through the running cluster: checks it, schedules it and activates it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use attestlog_client::{EpochSubmitter, Reader, ReadinessSurvey, Submitter, SubmitterConfig};
use attestlog_config::{ClusterDirectory, files};
use attestlog_types::epoch::{EpochConfig, EpochProposal, EpochState, SignedProposal};
use attestlog_types::wire::BlockSelector;
use tokio::time::{Instant, sleep};

use super::proposal::check_proposal;
use super::{Changes, SigningArguments};
use crate::setup::list_member_warnings;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

pub struct EpochSession {
    pub directory: ClusterDirectory,
    pub reader: Reader,
    /// As of the last `refresh_state`.
    pub state: EpochState,
}

/// Reads the cluster's current state, and runs `command` on this thread.
pub fn run_session<T>(path: &Path, command: impl AsyncFnOnce(&mut EpochSession) -> Result<T>) -> Result<T> {
    let directory = ClusterDirectory::open(path)?;
    attestlog_tools::create_runtime()?.block_on(async {
        let reader = Reader::from_directory(&directory)?;
        let state = reader.read_epoch_state().await.context("cannot read the current epoch")?;
        command(&mut EpochSession { directory, reader, state }).await
    })
}

impl EpochSession {
    pub async fn refresh_state(&mut self) -> Result<()> {
        self.state = self.reader.read_epoch_state().await.context("cannot read the current epoch")?;
        Ok(())
    }

    pub fn create_proposal(&self, changes: &Changes) -> Result<EpochProposal> {
        let config = changes.apply_to(&self.state.current)?;
        ensure!(config != self.state.current.create_successor(), "the proposal changes nothing");
        let proposal = self.state.create_proposal(self.reader.get_genesis(), config);
        self.check_proposal(&proposal)?;
        Ok(proposal)
    }

    fn check_proposal(&self, proposal: &EpochProposal) -> Result<()> {
        check_proposal(&self.directory, &self.reader.get_epochs(), &self.state, proposal)
    }

    pub async fn start_submitter(&self, signing: &SigningArguments) -> Result<EpochSubmitter> {
        let key =
            signing.key.as_deref().map_or_else(|| self.directory.load_operator_key(), files::read_key)?;
        let config = SubmitterConfig { timeout: Duration::from_secs(30), ..SubmitterConfig::default() };
        let submitter = Submitter::start(&self.reader, key.clone(), config).await?;
        Ok(EpochSubmitter { reader: self.reader.clone(), submitter, key })
    }

    /// Does nothing if the change is scheduled or complete already.
    pub async fn schedule_change(
        &mut self,
        signed: &SignedProposal,
        signing: &SigningArguments,
    ) -> Result<()> {
        let config = &signed.proposal.config;
        if *self.state.current == *config {
            return Ok(());
        }
        if self.state.scheduled.as_deref() != Some(config) {
            self.check_proposal(&signed.proposal)?;
            signed.check_signatures(&self.state.current)?;
            list_member_warnings(config).iter().for_each(|warning| tracing::warn!("{warning}"));
            self.start_submitter(signing).await?.schedule_change(signed).await?;
        }
        self.directory.save_scheduled_config(Some(config))?;
        self.refresh_state().await
    }

    /// Activates the scheduled `config` when its members are ready, and returns once its epoch has a final block.
    pub async fn complete_change(&mut self, config: &EpochConfig, signing: &SigningArguments) -> Result<()> {
        let submitter = self.start_submitter(signing).await?;
        let (deadline, mut progress_time) =
            (Instant::now() + signing.timeout, Instant::now() + PROGRESS_INTERVAL);
        loop {
            let cause = match self.advance_change(&submitter, config).await {
                Ok(()) => break,
                Err(error) => error,
            };
            let epoch = config.epoch;
            ensure!(self.is_alive(config), "the change to epoch {epoch} was cancelled");
            if Instant::now() >= deadline {
                bail!(
                    "the change to epoch {epoch} still waits after {}: {cause:#}. It stays scheduled: a gateway \
                     completes it when the members are ready, and `attestlog epoch cancel` withdraws it",
                    humantime::format_duration(signing.timeout)
                );
            }
            if Instant::now() >= progress_time {
                tracing::info!("waiting for epoch {epoch}: {cause:#}");
                progress_time += PROGRESS_INTERVAL;
            }
            sleep(POLL_INTERVAL).await;
        }
        self.directory.save_epoch_chain(&self.reader.get_epochs())?;
        self.directory.save_scheduled_config(None)?;
        config.nodes.iter().try_for_each(|node| self.directory.promote_next_key(node))
    }

    /// Returns whether `config` is scheduled, or is that of its epoch.
    fn is_alive(&self, config: &EpochConfig) -> bool {
        match self.reader.get_epochs().get_committee(config.epoch) {
            Some(committee) => **committee.get_config() == *config,
            None => self.state.scheduled.as_deref() == Some(config),
        }
    }

    /// An error says what the change waits for.
    async fn advance_change(&mut self, submitter: &EpochSubmitter, config: &EpochConfig) -> Result<()> {
        self.refresh_state().await?;
        if self.state.scheduled.as_deref() == Some(config) {
            let survey = ReadinessSurvey::collect(&self.reader, &self.state.current, config).await;
            submitter.activate_change(&survey.verdict.map_err(anyhow::Error::msg)?).await?;
            self.refresh_state().await?;
        }
        ensure!(self.is_alive(config), "it is not scheduled");
        let head = self.reader.read_finality(BlockSelector::Latest).await?.header;
        ensure!(head.epoch >= config.epoch, "it has no final block yet");
        Ok(())
    }
}
