//! Rebuilds the ledger at start-up from a snapshot, or the genesis accounts, and the log.

use std::error::Error;
use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_ledger::{ExecutionError, Ledger, LedgerConfig, PreparedChunk, StateBuilder, StateError};
use attestlog_storage::{LogReader, Snapshot, SnapshotStore, StorageError};
use attestlog_types::{AccountState, Block, Genesis};
use rayon::ThreadPool;
use rayon::prelude::*;

use crate::convert_stored_run;

/// The node has no usable state, and must download one from its peers.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    State(#[from] StateError),
    #[error(transparent)]
    Execution(#[from] ExecutionError),
    #[error("cannot read the genesis accounts: {0}")]
    GenesisAccounts(Box<dyn Error + Send + Sync>),
    #[error("the log lacks blocks of the id window, which starts at {start_us} us")]
    IncompleteIdWindow { start_us: u64 },
}

/// Returns the ledger at the log's final height. It tries each snapshot, newest first, and then the genesis.
pub fn recover_ledger<I: IntoIterator<Item: Into<AccountState>>>(
    genesis: &Arc<Genesis>,
    config: &LedgerConfig,
    reader: &LogReader,
    snapshots: &SnapshotStore,
    read_genesis_accounts: impl FnOnce() -> Result<I, Box<dyn Error + Send + Sync>>,
) -> Result<Ledger, RecoveryError> {
    let pool = config.thread_pool.as_deref();
    let heights = snapshots.list_heights()?.into_iter().rev();
    for height in heights.filter(|height| *height <= reader.get_final_height()) {
        let recover_from_snapshot = || {
            let snapshot = snapshots.open_latest(height)?.filter(|it| it.get_header().height == height);
            snapshot.map(|it| replay_log(load_snapshot(genesis, config, &it)?, reader, pool)).transpose()
        };
        match recover_from_snapshot() {
            Ok(Some(ledger)) => return Ok(ledger),
            Ok(None) => {}
            Err(error) => tracing::warn!(height, %error, "cannot recover from the snapshot"),
        }
    }
    // A gap would fail the replay, but only after the accounts had been loaded.
    if let Some(gap) = reader.list_missing_ranges().first() {
        return Err(StorageError::NotHeld { height: *gap.start() }.into());
    }
    let accounts = read_genesis_accounts().map_err(RecoveryError::GenesisAccounts)?;
    replay_log(Ledger::from_accounts(genesis.clone(), config.clone(), accounts)?, reader, pool)
}

fn load_snapshot(
    genesis: &Arc<Genesis>,
    config: &LedgerConfig,
    snapshot: &Snapshot,
) -> Result<Ledger, RecoveryError> {
    let mut builder = StateBuilder::new(genesis.clone(), config.clone(), snapshot.get_manifest().clone())?;
    let indexes = snapshot.get_manifest().list_chunk_indexes().into_iter().map(u64::from);
    let read_chunk =
        |index| Ok((index as u32, PreparedChunk::new(snapshot.read_chunk(index as u32)?, config)));
    read_in_order(indexes, config.thread_pool.as_deref(), read_chunk, |(index, chunk)| {
        builder.add_prepared_chunk(chunk).inspect_err(|_| snapshot.report_damage(index))?;
        builder.attach_run(index, || convert_stored_run(snapshot.open_chunk(index)));
        Ok(())
    })?;
    Ok(builder.finish(*snapshot.get_header())?)
}

fn replay_log(
    mut ledger: Ledger,
    reader: &LogReader,
    pool: Option<&ThreadPool>,
) -> Result<Ledger, RecoveryError> {
    restore_id_window(&mut ledger, reader, pool)?;
    let release_before_ms =
        *ledger.get_genesis().get_admitted_id_times(reader.get_sealed_until().timestamp_us).start();
    let heights = ledger.get_tip().height + 1..=reader.get_final_height();
    read_in_order(
        heights,
        pool,
        |height| reader.read_block(height),
        |block| {
            ledger.replay_block(&block)?;
            ledger.release_ids(release_before_ms);
            Ok(())
        },
    )?;
    ledger.verify_state_root()?;
    Ok(ledger)
}

/// Refills the ids of a state that came from chunks: those that later blocks may repeat, and those that no
/// sealed segment indexes yet. The log must hold the whole window.
pub fn restore_id_window(
    ledger: &mut Ledger,
    reader: &LogReader,
    pool: Option<&ThreadPool>,
) -> Result<(), RecoveryError> {
    restore_id_window_except(ledger, reader, pool, &[])
}

/// Like `restore_id_window`, but skips `restored_ranges`, whose blocks went to `Ledger::restore_ids` already.
pub fn restore_id_window_except(
    ledger: &mut Ledger,
    reader: &LogReader,
    pool: Option<&ThreadPool>,
    restored_ranges: &[RangeInclusive<u64>],
) -> Result<(), RecoveryError> {
    let (start_us, tip_height) = (ledger.get_id_window_start_us(), ledger.get_tip().height);
    if tip_height == 0 {
        return Ok(());
    }
    // Timestamps strictly increase, so a range that begins at or before `start_us` holds the whole window.
    let range = (reader.get_ranges().into_iter())
        .find(|range| range.get_heights().contains(&tip_height))
        .filter(|range| range.first_height == 1 || range.first_timestamp_us <= start_us)
        .ok_or(RecoveryError::IncompleteIdWindow { start_us })?;
    let window_height = reader.find_height_by_time(start_us)?.unwrap_or(range.first_height);
    let first_height = window_height.min(reader.get_sealed_until().height + 1).max(range.first_height);
    read_in_order(
        (first_height..=tip_height)
            .filter(|height| !restored_ranges.iter().any(|range| range.contains(height))),
        pool,
        |height| reader.read_block(height),
        |block: Arc<Block>| {
            ledger.restore_ids(&block);
            Ok(())
        },
    )
}

/// Passes each item to `consume` in order, while `pool` reads the next batch.
fn read_in_order<T: Send>(
    indexes: impl Iterator<Item = u64> + Send,
    pool: Option<&ThreadPool>,
    read_item: impl Fn(u64) -> Result<T, StorageError> + Sync,
    mut consume: impl FnMut(T) -> Result<(), RecoveryError> + Send,
) -> Result<(), RecoveryError> {
    // Two batches of the largest blocks take about 500 MB.
    const BATCH_SIZE: usize = 32;
    let Some(pool) = pool else {
        return indexes.into_iter().try_for_each(|index| consume(read_item(index)?));
    };
    pool.install(|| {
        let mut indexes = indexes;
        let mut batch = Vec::new();
        loop {
            let next_indexes: Vec<u64> = indexes.by_ref().take(BATCH_SIZE).collect();
            let (consumed, next_batch) = rayon::join(
                || batch.into_iter().try_for_each(&mut consume),
                || next_indexes.par_iter().map(|index| read_item(*index)).collect::<Result<Vec<T>, _>>(),
            );
            consumed?;
            batch = next_batch?;
            if batch.is_empty() {
                return Ok(());
            }
        }
    })
}
