//! Keeps an edited copy of a file from paying what another batch paid.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use attestlog_types::ResultCode;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use super::NEW_BATCH_ADVICE;
use super::batch::{Batch, BatchName, Lease};
use super::input::InputRow;
use super::queries::{IdState, LOOKUP_ID_COUNT, look_up_ids};
use super::record::{BatchHistory, BatchStore};
use crate::cutoff::format_time;
use crate::output::create_progress_bar;

/// The most lookups that an import without a name spends on earlier imports.
const MAX_LOOKUP_COUNT: usize = 20_000_000;
const MAX_CONCURRENT_LEASES: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long after its id window a lease may stay open before the log counts as stalled.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(10);

/// Fails unless it is established that no other batch's lease from `start_index` on has paid any of `rows`, or
/// ever can. A named batch may repeat other batches, so a lease is compared only if the later batch has no name.
pub async fn check_other_batches(
    store: &BatchStore,
    batch: &Batch,
    history: &BatchHistory,
    start_index: u64,
    rows: &[&InputRow],
) -> Result<()> {
    let first_index = history.leases.first().map(|lease| lease.index);
    let mut leases = store.list_leases(history);
    leases.retain(|(lease, _)| {
        lease.index >= start_index.max(first_index.unwrap_or(0))
            && history.leases.iter().all(|own| own.index != lease.index)
    });
    match (&batch.name, first_index) {
        (BatchName::Named(name), None) => {
            if let Some(time) = history.same_content_lease.map(describe_time) {
                tracing::warn!(
                    "the same rows were imported at {time}; the new batch {name:?} pays them again"
                );
            }
            return Ok(());
        }
        (BatchName::Unnamed, None) => {
            if let Some(time) = history.same_content_lease.map(describe_time) {
                bail!(
                    "nothing was sent: the same rows were imported at {time}, with --batch or by release 0.1.0. \
                     To continue that import, pass its --batch name or its --journal. {NEW_BATCH_ADVICE}"
                );
            }
            ensure!(
                leases.len() * rows.len() <= MAX_LOOKUP_COUNT,
                "nothing was sent: comparing {} rows with {} earlier imports exceeds {MAX_LOOKUP_COUNT} lookups. \
                 {NEW_BATCH_ADVICE}",
                rows.len(),
                leases.len()
            );
        }
        _ => leases.retain(|(_, is_unnamed)| *is_unnamed),
    }
    if rows.is_empty() {
        return Ok(());
    }
    let progress_bar = create_progress_bar(leases.len() as u64, "earlier imports");
    let check_other =
        async |(lease, _)| check_lease(store, lease, rows).await.inspect(|()| progress_bar.inc(1));
    // The newest first, since a copy usually repeats a recent import.
    stream::iter(leases.into_iter().rev())
        .map(check_other)
        .buffered(MAX_CONCURRENT_LEASES)
        .try_collect()
        .await
}

pub fn describe_time(lease: Lease) -> String {
    format_time(lease.time_ms * 1000)
}

async fn check_lease(store: &BatchStore, lease: Lease, rows: &[&InputRow]) -> Result<()> {
    // Read first, so that the lookups include every outcome of a finished lease.
    let is_finished = store.is_finished(lease).await?;
    if check_unpaid(store, lease, rows).await? && !is_finished {
        wait_until_closed(store, lease, rows[0]).await?;
        check_unpaid(store, lease, rows).await?;
    }
    Ok(())
}

/// Returns whether any id of `rows` under `lease` is still open.
async fn check_unpaid(store: &BatchStore, lease: Lease, rows: &[&InputRow]) -> Result<bool> {
    let (mut has_open_id, mut paid_lines) = (false, Vec::new());
    for rows in rows.chunks(LOOKUP_ID_COUNT) {
        let ids: Vec<_> = rows.iter().map(|row| lease.derive_id(row)).collect();
        let states = look_up_ids(&store.reader, &ids).await.with_context(|| {
            format!("the rows may repeat the import of {}. {NEW_BATCH_ADVICE}", describe_time(lease))
        })?;
        for (row, state) in rows.iter().zip(states) {
            match state {
                IdState::Logged(receipt) if receipt.get_entry().result == ResultCode::Committed => {
                    paid_lines.push(row.line)
                }
                IdState::Open => has_open_id = true,
                IdState::Logged(_) | IdState::Expired => {}
            }
        }
    }
    if let Some(line) = paid_lines.first() {
        bail!(
            "nothing more was sent: another import at {} already paid {} of these {} rows (the same debit, credit \
             and amount), the first on line {line}. Remove the paid rows. {NEW_BATCH_ADVICE}",
            describe_time(lease),
            paid_lines.len(),
            rows.len()
        );
    }
    Ok(has_open_id)
}

/// Waits until the lease is finished or expired. Until then its import may send a row of this one.
async fn wait_until_closed(store: &BatchStore, lease: Lease, row: &InputRow) -> Result<()> {
    let genesis = store.reader.get_genesis();
    let window =
        Duration::from_millis(u64::from(genesis.id_window_after_ms) + u64::from(genesis.id_window_before_ms));
    let (time, deadline) = (describe_time(lease), Instant::now() + window + EXPIRY_TIMEOUT);
    tracing::info!(
        "waiting up to {window:?} for the unfinished import of {time}; an import with --batch does not wait"
    );
    // No import sends this id, so it is open until the lease expires.
    let probe_id = lease.derive_id(&InputRow { occurrence: u32::MAX, ..*row });
    while !store.is_finished(lease).await?
        && !matches!(look_up_ids(&store.reader, &[probe_id]).await?[..], [IdState::Expired])
    {
        ensure!(
            Instant::now() < deadline,
            "the import of {time} has neither finished nor expired, because the log has stalled; \
             run the same command again"
        );
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
