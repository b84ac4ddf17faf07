//! `attestlog audit`: verifies a log up to its head, from the genesis or from where an earlier audit ended.

mod periods;
mod replay;
mod resume_file;
mod start_state;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use attestlog_types::epoch::Checkpoint;
use attestlog_types::{Currency, Hash, Header};
use clap::Args;
use serde::Serialize;
use serde_json::json;

use crate::chain::{IncompleteLog, InvalidLog};
use crate::cutoff::{Cutoff, resolve_cutoff};
use crate::output::{ChainPoint, OutputArguments, Progress};
use crate::source::{Source, SourceArguments};
use periods::{Audit, KnownBlock, Period, choose_job_count, split_period};
use replay::Replayer;
use resume_file::{ResumeFile, save_state};
use start_state::start_at_state;

#[derive(Args, Debug)]
pub struct AuditArguments {
    #[command(flatten)]
    options: AuditOptions,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    source: SourceArguments,
}

#[derive(Args, Clone, Debug, Default)]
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
    /// Continue after the height that this file records, and update it. A replay keeps its state in FILE.state.
    #[arg(long, value_name = "FILE")]
    pub resume: Option<PathBuf>,
    /// Start after this height or time instead of the genesis, unless the file of --resume exists.
    #[arg(long, value_name = "CUTOFF")]
    pub from: Option<Cutoff>,
    /// How many of an archive's days to audit at once [default: what the cores and the memory allow].
    #[arg(long, value_name = "COUNT")]
    pub jobs: Option<NonZero<usize>>,
}

/// How much an audit checks. Each includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    Chain,
    Replay,
    EveryRoot,
}

impl AuditOptions {
    fn get_depth(&self) -> Depth {
        match (self.replay, self.every_root) {
            (false, _) => Depth::Chain,
            (true, false) => Depth::Replay,
            (true, true) => Depth::EveryRoot,
        }
    }
}

#[derive(Debug, Serialize)]
pub struct AuditReport {
    valid: bool,
    source: String,
    cluster_id: Hash,
    epoch: u64,
    /// Of `epoch`, to compare with the published one.
    checkpoint: Checkpoint,
    /// This run has checked the blocks above it, and the counts are theirs.
    pub from_height: u64,
    #[serde(flatten)]
    pub head: ChainPoint,
    pub certificate_count: u64,
    envelope_count: u64,
    replayed: bool,
    /// After a replay, the total of each currency, which equals its total at `from_height`.
    pub currency_totals: Option<BTreeMap<Currency, String>>,
    elapsed_ms: u64,
    entries_per_second: u64,
}

pub fn run_audit(arguments: &AuditArguments) -> Result<()> {
    let error = match arguments
        .source
        .open_audited_source()
        .and_then(|source| audit_log(&source, &arguments.options))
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

pub fn audit_log(source: &Source, options: &AuditOptions) -> Result<AuditReport> {
    let (start_time, depth) = (Instant::now(), options.get_depth());
    let resolve_start = || resolve_cutoff(source, Some(options.from.unwrap_or(Cutoff::Height(0))));
    let open_file = |path| ResumeFile::open(path, source.genesis.get_cluster_id(), resolve_start);
    let mut resume_file = options.resume.as_deref().map(open_file).transpose()?;
    let head = source.read_head()?;
    let start = resume_file.as_ref().map_or_else(resolve_start, |file| Ok(file.get_header(depth)))?;
    let mut period = Period { start, end: head, state_path: None };
    if depth > Depth::Chain && start.height > 0 {
        period = start_at_state(source, period, resume_file.as_ref())?;
    }
    let (start, known_blocks) = (period.start, list_known_blocks(source, options, resume_file.as_ref()));
    known_blocks.iter().try_for_each(|known| check_known_block(source, known, &period))?;

    let periods = split_period(source, period)?;
    let job_count = match options.jobs {
        None if periods.len() > 1 => choose_job_count(source, depth)?,
        jobs => jobs.map_or(1, NonZero::get),
    };
    let progress = Progress::new("audited", head.height.saturating_sub(start.height), "blocks");
    let record_end =
        |end: &Header| resume_file.iter_mut().try_for_each(|file| file.record_header(depth, end));
    let findings = Audit { source, depth, known_blocks: &known_blocks, progress }
        .check_periods(&periods, job_count, record_end)?;
    // After the file, since a later audit can only use a state at or below the recorded height.
    if let Some((file, replayer)) = resume_file.as_ref().zip(findings.replayer.as_ref()) {
        save_state(&file.get_state_path(), replayer.get_ledger())?;
    }
    let elapsed = start_time.elapsed();
    Ok(AuditReport {
        valid: true,
        source: source.name.clone(),
        cluster_id: head.cluster_id,
        epoch: head.epoch,
        checkpoint: source.get_epochs().find_checkpoint(head.epoch)?,
        from_height: start.height,
        head: (&head).into(),
        certificate_count: findings.certificate_count,
        envelope_count: findings.envelope_count,
        replayed: options.replay,
        currency_totals: findings.replayer.as_ref().map(Replayer::format_currency_totals),
        elapsed_ms: elapsed.as_millis() as u64,
        entries_per_second: ((head.get_end_position() - start.get_end_position()) as f64
            / elapsed.as_secs_f64()) as u64,
    })
}

fn list_known_blocks(
    source: &Source,
    options: &AuditOptions,
    resume_file: Option<&ResumeFile>,
) -> Vec<KnownBlock> {
    let given = options.chain_head.map(|hash| (source.min_height, hash, "--chain-head"));
    let recorded = resume_file.map(|file| file.get_header(Depth::Chain));
    let recorded =
        recorded.map(|header| (header.height, header.compute_hash(), "the chain_head of --resume,"));
    let blocks = given.into_iter().chain(recorded);
    blocks.map(|(height, hash, origin)| KnownBlock { height, hash, origin: origin.into() }).collect()
}

/// The scan checks a block within `period` again, and links the period's start to the head.
fn check_known_block(source: &Source, known: &KnownBlock, period: &Period) -> Result<()> {
    let (height, head_height) = (known.height, period.end.height);
    if height > head_height {
        let problem =
            format!("the log ends at height {head_height}, but an earlier audit has reached height {height}");
        ensure!(!source.is_archive, InvalidLog::new(head_height + 1, problem));
        bail!("{}: {problem}. It is behind, or its log was cut short", source.name);
    }
    // This precedes the scan, which would otherwise record the earlier periods of a replaced log.
    match source.read_header(height) {
        Ok(header) => known.check_block(height, header.compute_hash()),
        Err(_) if height > period.start.height => Ok(()),
        // The source need not hold the start's own block.
        Err(_) if height == period.start.height => known.check_block(height, period.start.compute_hash()),
        Err(error) => Err(error),
    }
}
