//! Writes an executed, signed and certified archive, for measuring `attestlog audit` at sizes that a
//! live cluster would take an hour to reach. The directory also gets its `genesis.json`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_storage::{RealFileSystem, StorageConfig, open_store};
use attestlog_types::record::Record;
use attestlog_types::state::generate_accounts;
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster};
use attestlog_types::{Operation, TransferId};
use clap::Parser;
use rand::Rng;
use rayon::prelude::*;

const TRANSFERS_PER_SECOND: u64 = 25_000;
const FEE_ACCOUNT: u64 = 1;
const MERCHANT_COUNT: f64 = 100_000.0;

#[derive(Parser)]
struct Arguments {
    directory: PathBuf,
    #[arg(long, default_value_t = 40_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = 30_000_000)]
    transfers: u64,
    #[arg(long, default_value_t = 5_000)]
    block_size: u64,
    #[arg(long, default_value_t = 100)]
    envelope_size: u64,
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

fn main() -> Result<()> {
    let Arguments { directory, accounts, transfers, block_size, envelope_size } = Arguments::parse();
    let cluster = TestCluster::new(&[1; 31], 4, accounts);
    let genesis = &cluster.genesis;
    let mut ledger =
        Ledger::from_accounts(genesis.clone(), LedgerConfig::default(), generate_accounts(accounts))?;
    let mut store =
        open_store(Arc::new(RealFileSystem), &directory, genesis.clone(), StorageConfig::default())?;
    std::fs::write(directory.join("genesis.json"), genesis.to_json())?;
    let block_count = transfers / block_size;
    for height in 1..=block_count {
        let timestamp_us = GENESIS_TIMESTAMP_US + height * block_size * 1_000_000 / TRANSFERS_PER_SECOND;
        let generate_envelope = |_| {
            let operations = (0..envelope_size).map(|_| generate_transfer(timestamp_us / 1000, accounts));
            cluster.sign_envelope(operations.collect())
        };
        let envelopes: Vec<_> =
            (0..block_size / envelope_size).into_par_iter().map(generate_envelope).collect();
        let block =
            ledger.build_block(ledger.get_tip_hash(), timestamp_us, &envelopes, ExecutionPath::Tuned)?;
        ledger.finalize(height);
        ledger.release_history(height);
        ledger.release_ids(u64::MAX);
        let header = *block.get_header();
        store.writer.append(&[Record::Block(Arc::new(block))])?;
        // Sealing keeps about one certificate a second, so more would be discarded.
        if header.get_end_position() % TRANSFERS_PER_SECOND < block_size || height == block_count {
            store.writer.append(&[Record::Finality(cluster.certify_header(&header))])?;
            store.writer.sync()?;
            (0..3).try_for_each(|_| store.maintenance.run_step().map(drop))?;
        }
    }
    Ok(store.maintenance.seal_all()?)
}
