//! Completes a scheduled epoch change once its members are ready, so that no operator's command has to keep running.

use std::time::Duration;

use anyhow::Result;
use attestlog_client::{EpochSubmitter, ReadinessSurvey};
use attestlog_types::wire::{Answer, Query};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn activate_scheduled_epochs(submitter: EpochSubmitter) {
    let mut was_ready = false;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // The first poll that finds the members ready leaves the activation to `attestlog epoch submit`.
        was_ready = poll_change(&submitter, was_ready).await.unwrap_or_else(|error| {
            tracing::debug!("cannot complete a scheduled epoch change: {error:#}");
            false
        });
    }
}

/// Returns whether a change is scheduled and could be activated.
async fn poll_change(submitter: &EpochSubmitter, may_activate: bool) -> Result<bool> {
    let reader = submitter.reader.with_min_height(0);
    // One node's claim is cheap. The proof that follows is not.
    if matches!(reader.query_any_node(Query::Readiness).await?.answer, Answer::Readiness(None)) {
        return Ok(false);
    }
    let state = reader.read_epoch_state().await?;
    let Some(scheduled) = &state.scheduled else { return Ok(false) };
    let Ok(statements) = ReadinessSurvey::collect(&reader, &state.current, scheduled).await.verdict else {
        return Ok(false);
    };
    if may_activate {
        submitter.activate_change(&statements).await?;
        tracing::info!(epoch = scheduled.epoch, "activated the scheduled epoch");
    }
    Ok(!may_activate)
}
