//! `attestlog audit`: verifies a log from the genesis to its head.

mod replay;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use attestlog_types::epoch::Checkpoint;
use attestlog_types::{Block, Currency, Hash, Header};
use clap::Args;
use serde::Serialize;
use serde_json::json;

use crate::chain::{BlockBatch, IncompleteLog, InvalidLog, scan_chain};
use crate::output::{ChainPoint, OutputArguments, create_progress_bar};
use crate::source::{Source, SourceArguments};
use replay::{Replayer, StateMismatch};

#[derive(Args, Debug)]
pub struct AuditArguments {
    #[command(flatten)]
    options: AuditOptions,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    source: SourceArguments,
}

#[derive(Args, Clone, Copy, Debug, Default)]
pub struct AuditOptions {
    /// Also check every envelope signature, execute every block, and check each currency's total.
    #[arg(long)]
    pub replay: bool,
    // Off by default because it makes the replay several times slower, and finds more only if a quorum
    // signed a false root that later blocks do not inherit. Turn it on when a third of the stake is
    // under suspicion. See `journal/audit.md`.
    /// Check delta_hash and state_root at every block, instead of the state root periodically.
    #[arg(long, requires = "replay")]
    pub every_root: bool,
    /// The chain_head of an earlier audit, whose height is --min-height. The log must still contain that block.
    #[arg(long, value_name = "HASH", requires = "min_height")]
    pub chain_head: Option<Hash>,
}

#[derive(Debug, Serialize)]
pub struct AuditReport {
    valid: bool,
    source: String,
    cluster_id: Hash,
    epoch: u64,
    /// Of `epoch`, to compare with the published one.
    checkpoint: Checkpoint,
    #[serde(flatten)]
    pub head: ChainPoint,
    pub certificate_count: u64,
    envelope_count: u64,
    replayed: bool,
    /// After a replay, the total of each currency, which equals its total in the genesis.
    pub currency_totals: Option<BTreeMap<Currency, String>>,
    elapsed_ms: u64,
    entries_per_second: u64,
}

pub fn run_audit(arguments: &AuditArguments) -> Result<()> {
    let error =
        match arguments.source.open_audited_source().and_then(|source| audit_log(&source, arguments.options))
        {
            Ok(report) => return arguments.output.print_report(&report),
            Err(error) => error,
        };
    if let Some(invalid) = error.downcast_ref::<InvalidLog>().filter(|_| arguments.output.is_json()) {
        let report = json!({
            "valid": false,
            "failed_height": invalid.height,
            "last_failed_height": invalid.last_height,
            "problem": invalid.problem,
        });
        arguments.output.print_report(&report)?;
    } else if let Some(IncompleteLog { height, problem }) =
        error.downcast_ref().filter(|_| arguments.output.is_json())
    {
        let report =
            json!({"valid": null, "status": "incomplete", "failed_height": height, "problem": problem});
        arguments.output.print_report(&report)?;
    }
    Err(error)
}

/// Verifies the checksums, which wait for the disk, at the same time as the blocks. An error in the blocks
/// takes precedence, because it names the height more exactly.
pub fn audit_log(source: &Source, options: AuditOptions) -> Result<AuditReport> {
    let (start_time, is_cancelled) = (Instant::now(), AtomicBool::new(false));
    let (report, checksum_result) = std::thread::scope(|scope| {
        let checksums = scope.spawn(|| source.verify_checksums(&is_cancelled));
        let report = audit_blocks(source, options);
        is_cancelled.store(report.is_err(), Ordering::Relaxed);
        (report, checksums.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    });
    let report = report?;
    checksum_result?;
    let elapsed = start_time.elapsed();
    let entries_per_second = (report.head.end_position as f64 / elapsed.as_secs_f64()) as u64;
    Ok(AuditReport { elapsed_ms: elapsed.as_millis() as u64, entries_per_second, ..report })
}

/// Leaves the report's timing fields at 0.
fn audit_blocks(source: &Source, options: AuditOptions) -> Result<AuditReport> {
    let head = source.read_head()?;
    let every_root_height = if options.every_root { 0 } else { u64::MAX };
    let mut replayer = options.replay.then(|| Replayer::new(source, &head, every_root_height)).transpose()?;
    let (mut certificate_count, mut envelope_count) = (0, 0);
    let check_chain_head = |height, hash| {
        if let Some(expected) = options.chain_head.filter(|_| height == source.min_height) {
            let problem =
                format!("the block has the hash {hash}, not --chain-head {expected}: the log was replaced");
            ensure!(hash == expected, InvalidLog::new(height, problem));
        }
        Ok(())
    };
    check_chain_head(0, source.genesis.get_header().compute_hash())?;
    let result = scan_from_genesis(source, &head, |batch| {
        batch.blocks.iter().try_for_each(|block| check_chain_head(block.get_height(), block.get_hash()))?;
        certificate_count += batch.certificate_count;
        envelope_count += batch.blocks.iter().map(count_envelopes).sum::<u64>();
        replayer.as_mut().map_or(Ok(()), |replayer| replayer.replay_blocks(&batch.blocks))
    });
    let currency_totals = replayer.map(Replayer::into_currency_totals);
    result.map_err(|error| locate_state_mismatch(source, &head, error))?;
    Ok(AuditReport {
        valid: true,
        source: source.name.clone(),
        cluster_id: head.cluster_id,
        epoch: head.epoch,
        checkpoint: source.get_epochs().find_checkpoint(head.epoch)?,
        head: (&head).into(),
        certificate_count,
        envelope_count,
        replayed: options.replay,
        currency_totals,
        elapsed_ms: 0,
        entries_per_second: 0,
    })
}

fn count_envelopes(block: &Block) -> u64 {
    block.get_body().get_envelopes().len() as u64
}

fn scan_from_genesis(
    source: &Source,
    head: &Header,
    mut consume: impl FnMut(&BlockBatch) -> Result<()>,
) -> Result<()> {
    let progress = create_progress_bar(head.height, "blocks");
    scan_chain(source, source.genesis.get_header(), head, |batch| {
        consume(&batch).inspect(|()| progress.inc(batch.blocks.len() as u64))
    })
}

/// A periodic check finds only an interval. A second replay checks every block of it.
fn locate_state_mismatch(source: &Source, head: &Header, error: anyhow::Error) -> anyhow::Error {
    let Some(mismatch) = error.downcast_ref::<StateMismatch>() else { return error };
    tracing::warn!("{mismatch}; replaying again to find the first wrong block");
    let result = Replayer::new(source, head, mismatch.verified_height + 1).and_then(|mut replayer| {
        scan_from_genesis(source, head, |batch| replayer.replay_blocks(&batch.blocks))
    });
    result.err().unwrap_or(error)
}
