//! Rebuilds the ledger at start-up from a snapshot, or the genesis accounts, and the log.

mod ids;

use std::error::Error;
use std::sync::Arc;

use attestlog_ledger::{
    ExecutionError, Ledger, LedgerConfig, PreparedChunk, RestoredIds, StateBuilder, StateError,
    run_concurrently,
};
use attestlog_storage::{LogReader, Snapshot, SnapshotStore, StorageError};
use attestlog_types::{AccountState, Genesis};
pub use ids::restore_id_window;
use ids::{find_positions, find_window_heights, read_outcomes};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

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

/// Returns the ledger at the log's final height. The records and the ids of its window are restored at the same time.
pub fn recover_ledger<I: IntoIterator<Item: Into<AccountState>>>(
    genesis: &Arc<Genesis>,
    config: &LedgerConfig,
    reader: &LogReader,
    snapshots: &SnapshotStore,
    read_genesis_accounts: impl FnOnce() -> Result<I, Box<dyn Error + Send + Sync>>,
) -> Result<Ledger, RecoveryError> {
    // In one pool, a thread that waits within one of the two loops could take up the other, and so run them in series.
    let create_pool =
        |pool: &ThreadPool| ThreadPoolBuilder::new().num_threads(pool.current_num_threads()).build().ok();
    let id_pool = config.thread_pool.as_deref().and_then(create_pool);
    let (pool, mut ids) = (id_pool.as_ref(), RestoredIds::new(config));
    let positions =
        find_positions(reader, find_window_heights(genesis, reader, &reader.get_final_header())?)?;
    let entry_count = positions.clone().count();
    let (ledger, restored) = run_concurrently(
        pool,
        entry_count,
        || recover_records(genesis, config, reader, snapshots, read_genesis_accounts),
        || {
            read_outcomes(reader, vec![positions], pool, |outcomes| ids.add_outcomes(outcomes))
                .inspect(|()| tracing::info!(entry_count, "loaded the ids"))
        },
    );
    let mut ledger = restored.and(ledger)?;
    ledger.replace_ids(ids);
    Ok(ledger)
}

/// Returns the ledger without its ids. It tries each snapshot, newest first, and then the genesis.
fn recover_records<I: IntoIterator<Item: Into<AccountState>>>(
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
    let (base, head) = (ledger.get_tip(), reader.get_final_header());
    let entry_count = head.get_end_position().saturating_sub(base.get_end_position());
    tracing::info!(height = base.height, entry_count, "loaded the records; replaying the log");
    let heights = base.height + 1..=head.height;
    read_in_order(
        heights,
        pool,
        |height| reader.read_block(height),
        |block| Ok(ledger.replay_without_ids(&block)?),
    )?;
    ledger.verify_state_root()?;
    Ok(ledger)
}

/// Passes each item to `consume` in order, while `pool` reads the next batch.
fn read_in_order<I: Send, T: Send>(
    indexes: impl Iterator<Item = I> + Send,
    pool: Option<&ThreadPool>,
    read_item: impl Fn(I) -> Result<T, StorageError> + Sync,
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
            let next_indexes: Vec<I> = indexes.by_ref().take(BATCH_SIZE).collect();
            let (consumed, next_batch) = rayon::join(
                || batch.into_iter().try_for_each(&mut consume),
                || next_indexes.into_par_iter().map(&read_item).collect::<Result<Vec<T>, _>>(),
            );
            consumed?;
            batch = next_batch?;
            if batch.is_empty() {
                return Ok(());
            }
        }
    })
}
