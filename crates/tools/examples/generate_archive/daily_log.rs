//! The generator, which the tests of the commands share.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use anyhow::Result;
use attestlog_archive::{Archive, Location, ObjectLimits, Store, write_backup};
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_storage::{Completeness, RealFileSystem, StorageConfig, open_store};
use attestlog_types::epoch::EpochChain;
use attestlog_types::record::Record;
use attestlog_types::state::generate_accounts;
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster};
use attestlog_types::{Operation, TransferId};
use clap::Parser;
use rand::Rng;
use rayon::prelude::*;

const DAY_US: u64 = 86_400_000_000;
const TRANSFERS_PER_SECOND: u64 = 25_000;
const FEE_ACCOUNT: u64 = 1;
const MERCHANT_COUNT: f64 = 100_000.0;

#[derive(Parser)]
pub struct Arguments {
    directory: PathBuf,
    #[arg(long, default_value_t = 40_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = 30_000_000)]
    transfers: u64,
    #[arg(long, default_value_t = 5_000)]
    block_size: u64,
    #[arg(long, default_value_t = 100)]
    envelope_size: u64,
    /// They arrive at 25,000/s from noon UTC on, and a snapshot follows the last [default: all].
    #[arg(long)]
    transfers_per_day: Option<u64>,
    /// Also back up each day to this empty directory or bucket.
    #[arg(long, value_name = "LOCATION")]
    archive: Option<Location>,
    /// Leave the last day out of --archive, so that a later backup has a day to add.
    #[arg(long, requires = "archive")]
    skip_last_backup: bool,
}

/// A third of the transfers pay the fee account, a third pay skewed merchants, and a tenth are rejected.
fn generate_transfer(time_ms: u64, account_count: u64) -> Operation {
    let mut random = rand::rng();
    let credit = match random.random_range(0..3) {
        0 => FEE_ACCOUNT,
        1 => MERCHANT_COUNT.min(account_count as f64).powf(random.random()) as u64,
        _ => random.random_range(1..=account_count),
    };
    let amount = if random.random_bool(0.1) { 5_000_000 } else { random.random_range(1..20_000) };
    let id = TransferId::new(time_ms, random.random());
    Operation::new_transfer(id, random.random_range(1..=account_count), credit, amount)
}

pub fn generate_log(arguments: &Arguments) -> Result<()> {
    let Arguments { ref directory, accounts, transfers, block_size, envelope_size, .. } = *arguments;
    let cluster = &TestCluster::new(&[1; 31], 4, accounts);
    let (genesis, file_system) = (&cluster.genesis, Arc::new(RealFileSystem));
    let thread_pool = Some(Arc::new(rayon::ThreadPoolBuilder::new().build()?));
    let config = LedgerConfig { thread_pool, ..LedgerConfig::default() };
    let mut ledger = Ledger::from_accounts(genesis.clone(), config, generate_accounts(accounts))?;
    let mut store = open_store(file_system.clone(), directory, genesis.clone(), StorageConfig::default())?;
    std::fs::write(directory.join("genesis.json"), genesis.to_json())?;
    let open_archive = |location| {
        Archive::open_or_create(Store::connect(location, std::env::vars())?, genesis.get_cluster_id())
    };
    let archive = arguments.archive.as_ref().map(open_archive).transpose()?;
    let block_count = transfers / block_size;
    let blocks_per_day = arguments.transfers_per_day.map_or(block_count, |count| count / block_size);
    let generate_block = move |height: u64| {
        let (day, index) = (
            GENESIS_TIMESTAMP_US / DAY_US + 1 + (height - 1) / blocks_per_day,
            (height - 1) % blocks_per_day,
        );
        let timestamp_us = day * DAY_US + DAY_US / 2 + index * block_size * 1_000_000 / TRANSFERS_PER_SECOND;
        let generate_envelope = |_| {
            let operations = (0..envelope_size).map(|_| generate_transfer(timestamp_us / 1000, accounts));
            cluster.sign_envelope(operations.collect())
        };
        (
            height,
            timestamp_us,
            (0..block_size / envelope_size).into_par_iter().map(generate_envelope).collect::<Vec<_>>(),
        )
    };
    std::thread::scope(|scope| {
        let (sender, receiver) = sync_channel(64);
        scope
            .spawn(move || (1..=block_count).try_for_each(|height| sender.send(generate_block(height))).ok());
        for (height, timestamp_us, envelopes) in receiver {
            let block =
                ledger.build_block(ledger.get_tip_hash(), timestamp_us, &envelopes, ExecutionPath::Tuned)?;
            ledger.finalize(height);
            ledger.release_history(height);
            ledger.release_ids(u64::MAX);
            let (header, ends_day) =
                (*block.get_header(), height % blocks_per_day == 0 || height == block_count);
            store.writer.append(&[Record::Block(Arc::new(block))])?;
            // Sealing keeps about one certificate a second, so more would be discarded.
            if header.get_end_position() % TRANSFERS_PER_SECOND < block_size || ends_day {
                store.writer.append(&[Record::Finality(cluster.certify_header(&header))])?;
                store.writer.sync()?;
                (0..3).try_for_each(|_| store.maintenance.run_step().map(drop))?;
            }
            if !ends_day {
                continue;
            }
            store.maintenance.seal_all()?;
            let manifest = ledger.read_manifest(height)?;
            let mut snapshot = store.snapshots.begin(header, manifest.clone())?;
            for index in manifest.list_chunk_indexes() {
                snapshot.add_chunk(&ledger.read_chunk(height, index)?)?;
            }
            snapshot.commit()?;
            if let Some(archive) =
                archive.as_ref().filter(|_| height < block_count || !arguments.skip_last_backup)
            {
                let (source, epochs) =
                    ((file_system.clone() as _, &**directory), EpochChain::new(genesis.clone()));
                write_backup(
                    archive,
                    source,
                    &epochs,
                    Completeness::Whole,
                    ObjectLimits::default(),
                    &|_, _| {},
                )?;
            }
        }
        Ok(())
    })
}
