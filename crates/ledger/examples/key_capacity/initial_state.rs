//! Gives a ledger a day's keys without executing that day.

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig, PreparedChunk, map_in_pool};
use attestlog_types::chunk::{ChunkId, StateChunk};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::manifest::KeyRange;
use attestlog_types::tables::{Resource, TableId, Usage};
use attestlog_types::testing::TestCluster;
use attestlog_types::{Header, TransferId};

use crate::generated_runs::GeneratedRuns;
use crate::{BLOCK_SIZE, DAY_MS, Result};

/// Runs that are generated and then added at once.
const BATCH_SIZE: usize = 64;

pub fn change_key_capacity(ledger: &mut Ledger, cluster: &TestCluster, max_keys: u64) -> Result {
    let state = ledger.get_epoch_state(0).ok_or("the ledger is past its genesis")?;
    let mut config = state.current.create_successor();
    config.limits.max_keys = max_keys;
    let ids = [1, 2].map(|number| TransferId::new(ledger.get_tip().timestamp_us / 1000, number));
    for envelopes in [&cluster.sign_epoch_change(&TestKeys::new(cluster), &state, &config, ids)[..], &[]] {
        let timestamp_us = ledger.get_tip().timestamp_us + 1;
        ledger.build_block(ledger.get_tip_hash(), timestamp_us, envelopes, ExecutionPath::Tuned)?;
    }
    let capacity = ledger.get_capacity_usage().capacity.get_total(Resource::Keys);
    if capacity == max_keys {
        Ok(())
    } else {
        Err(format!("the ledger refused --max-keys {max_keys}").into())
    }
}

/// Returns `ledger` with the keys of `block_count` blocks, which signer 0 bound up to its tip at `key_rate`.
pub fn add_initial_keys(
    ledger: Ledger,
    config: &LedgerConfig,
    runs: &Arc<GeneratedRuns>,
    (block_count, key_rate): (u64, u64),
) -> Result<Ledger> {
    let (tip, pool) = (ledger.get_tip(), config.thread_pool.as_deref());
    let get_deadline_ms =
        |block| tip.timestamp_us / 1000 + DAY_MS - (block_count - 1 - block) * BLOCK_SIZE * 1000 / key_rate;
    runs.blocks
        .write()
        .unwrap()
        .extend((0..block_count).map(|block| (block * BLOCK_SIZE, get_deadline_ms(block))));
    let (keys, mut usage) = (KeyRange { first: 0, end: block_count * BLOCK_SIZE }, Usage::default());
    usage.0[Resource::Keys as usize] = keys.end;
    // The total, and the share of signer 0.
    let usage = StateChunk {
        index: ChunkId::Table(TableId::Usage, 0).get_index(),
        cells: vec![zerocopy::transmute!(usage); 2],
    };

    let (mut manifest, numbers) = (ledger.read_manifest(tip.height)?, Vec::from_iter(keys.get_runs()));
    manifest.set_table(TableId::Usage, 2, vec![usage.compute_root()]);
    manifest.tables.keys = keys;
    manifest.tables.key_run_roots =
        map_in_pool(pool, numbers.clone(), |run| runs.generate_chunk(run, keys.end).compute_root());
    let tables_hash = manifest.compute_table_roots().compute_header_field();
    let header = Header { state_root: manifest.compute_state_root(), tables_hash, ..tip };

    let (mut builder, mut duration) = (ledger.into_state_builder(manifest)?, Duration::ZERO);
    builder.add_chunk(&usage)?;
    for numbers in numbers.chunks(BATCH_SIZE) {
        let encodings =
            map_in_pool(pool, numbers.to_vec(), |run| runs.generate_chunk(run, keys.end).encode());
        let start = Instant::now();
        let chunks = map_in_pool(pool, encodings, |bytes| {
            StateChunk::decode(&bytes).map(|it| PreparedChunk::new(it, config))
        });
        for (run, chunk) in numbers.iter().zip(chunks) {
            builder.add_prepared_chunk(chunk?)?;
            builder.attach_run(ChunkId::KeyRun(*run).get_index(), || Some(runs.open_run(*run)));
        }
        duration += start.elapsed();
    }
    println!("decoded, verified and indexed {} keys in {duration:.1?}, as a restart does", keys.end);
    Ok(builder.finish(header)?)
}
