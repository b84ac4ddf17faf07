//! The ledger from which a replay starts: the genesis, a snapshot of the source, or the state of an earlier audit.

use anyhow::{Context, Result, ensure};
use attestlog_ledger::{Ledger, LedgerConfig, PreparedChunk, StateBuilder};
use attestlog_types::Header;
use attestlog_types::state::{StateChunk, StateManifest};
use rayon::prelude::*;

use super::periods::Period;
use super::resume_file::{ResumeFile, SavedState};
use crate::chain::InvalidLog;
use crate::cutoff::{Cutoff, resolve_cutoff};
use crate::export::PeriodStart;
use crate::source::Source;

const CHUNK_BATCH_LENGTH: usize = 32;

/// Moves the start of `period` back to the latest state that is available.
pub fn start_at_state(source: &Source, period: Period, resume_file: Option<&ResumeFile>) -> Result<Period> {
    let saved = resume_file.map(ResumeFile::get_state_path).filter(|path| path.exists()).and_then(|path| {
        let state = SavedState::open(&path)
            .inspect_err(|error| tracing::warn!("ignoring {}: {error:#}", path.display()));
        Some((state.ok().filter(|state| state.header.height <= period.start.height)?.header, Some(path)))
    });
    let snapshot = source.open_snapshot(period.start.height)?.filter(|it| it.finality.header.height > 0);
    let snapshot = snapshot.map(|state| source.verify_finality(&state.finality)).transpose()?;
    let candidates = snapshot.map(|header| (header, None)).into_iter().chain(saved);
    let (start, state_path) =
        candidates.max_by_key(|(header, _)| header.height).unwrap_or((*source.genesis.get_header(), None));
    Ok(Period { start, state_path, ..period })
}

/// Returns the ledger at the start of `period`, with the ids that its blocks may repeat.
pub fn load_ledger(source: &Source, period: &Period, config: LedgerConfig) -> Result<Ledger> {
    let start = &period.start;
    let mut ledger = match &period.state_path {
        _ if start.height == 0 => return load_genesis(source, config),
        Some(path) => SavedState::open(path)
            .and_then(|mut state| {
                let manifest = state.manifest.clone();
                build_ledger(source, start, manifest, config, |indexes| state.read_chunks(indexes.len()))
            })
            .with_context(|| {
                format!("cannot load {}; without it the replay starts at an earlier state", path.display())
            })?,
        None => {
            let state = source.open_snapshot(start.height)?.filter(|state| state.finality.header == *start);
            let state =
                state.context(InvalidLog::new(start.height, "the snapshot is damaged, or of another log"))?;
            let read_chunks =
                |indexes: &[u32]| indexes.par_iter().map(|index| (state.read_chunk)(*index)).collect();
            build_ledger(source, start, state.manifest.clone(), config, read_chunks)?
        }
    };
    let start_us = ledger.get_id_window_start_us().max(source.genesis.timestamp_us);
    let window_start = match resolve_cutoff(source, Some(Cutoff::TimeUs(start_us)))? {
        genesis @ Header { height: 0, .. } => PeriodStart::After(genesis),
        first => PeriodStart::At(first),
    };
    window_start.scan_blocks(source, start, |batch| {
        batch.blocks.iter().for_each(|block| ledger.restore_ids(block));
        Ok(())
    })?;
    Ok(ledger)
}

fn load_genesis(source: &Source, config: LedgerConfig) -> Result<Ledger> {
    let mut read_result = Ok(());
    let accounts = source
        .read_genesis_accounts()?
        .map_while(|account| account.map_err(|error| read_result = Err(error)).ok());
    let ledger = Ledger::from_accounts(source.genesis.clone(), config, accounts);
    read_result?;
    Ok(ledger?)
}

fn build_ledger(
    source: &Source,
    header: &Header,
    manifest: StateManifest,
    config: LedgerConfig,
    mut read_chunks: impl FnMut(&[u32]) -> Result<Vec<StateChunk>>,
) -> Result<Ledger> {
    ensure!(
        manifest.matches_header(header),
        InvalidLog::new(header.height, "the snapshot does not match state_root")
    );
    let indexes = manifest.list_chunk_indexes();
    let mut builder = StateBuilder::new(source.genesis.clone(), config.clone(), manifest)?;
    for indexes in indexes.chunks(CHUNK_BATCH_LENGTH) {
        let chunks: Vec<_> =
            read_chunks(indexes)?.into_par_iter().map(|chunk| PreparedChunk::new(chunk, &config)).collect();
        chunks.into_iter().try_for_each(|chunk| builder.add_prepared_chunk(chunk))?;
    }
    Ok(builder.finish(*header)?)
}
