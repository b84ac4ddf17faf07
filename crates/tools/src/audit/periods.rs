//! Divides an audit at the source's snapshots, and audits the periods in parallel. A replay of one period ends with the
//! state root from which the next has started, so together they check what a single replay would.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use anyhow::{Result, ensure};
use attestlog_types::{Block, Hash, Header};
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::Depth;
use super::replay::{ACCOUNTS_PER_ENTRY_BETWEEN_CHECKS, Replayer, StateMismatch};
use crate::chain::{InvalidLog, scan_chain};
use crate::output::Progress;
use crate::source::Source;

/// One period keeps about this many cores busy.
const CORES_PER_JOB: usize = 2;
/// The batches in a period's pipeline, and the ids of a replay.
const JOB_BYTES: u64 = 1 << 30;
/// A ledger's memory for each 32-byte cell of its state, with its trees and indexes.
const LEDGER_BYTES_PER_CELL: u64 = 80;

/// The blocks after `start`, up to and including `end`.
pub struct Period {
    pub start: Header,
    pub end: Header,
    /// The state of `start`, if it is neither the genesis nor a snapshot of the source.
    pub state_path: Option<PathBuf>,
}

/// A block that an earlier audit has seen.
pub struct KnownBlock {
    pub height: u64,
    pub hash: Hash,
    /// Where the hash is from, for the error.
    pub origin: String,
}

impl KnownBlock {
    pub fn check_block(&self, height: u64, hash: Hash) -> Result<()> {
        let describe_problem = || {
            format!("the block has the hash {hash}, not {} {}: the log was replaced", self.origin, self.hash)
        };
        ensure!(height != self.height || hash == self.hash, InvalidLog::new(height, describe_problem()));
        Ok(())
    }
}

#[derive(Default)]
pub struct Findings {
    pub certificate_count: u64,
    pub envelope_count: u64,
    /// At the end of the last period.
    pub replayer: Option<Replayer>,
}

pub struct Audit<'a> {
    pub source: &'a Source,
    pub depth: Depth,
    pub known_blocks: &'a [KnownBlock],
    pub progress: Progress,
}

/// A period has enough entries to pay for loading its state.
pub fn split_period(source: &Source, whole: Period) -> Result<Vec<Period>> {
    let (mut periods, mut last) = (Vec::new(), whole);
    for height in source.list_snapshot_heights(last.start.height + 1..last.end.height)? {
        // The scan of that period names the first height that is wrong.
        let Ok(boundary) = source.read_header(height) else { continue };
        let entry_count = boundary.get_end_position().saturating_sub(last.start.get_end_position());
        if height > last.start.height
            && entry_count >= source.genesis.account_count / ACCOUNTS_PER_ENTRY_BETWEEN_CHECKS
        {
            let next = Period { start: boundary, end: last.end, state_path: None };
            periods.push(Period { end: boundary, ..std::mem::replace(&mut last, next) });
        }
    }
    periods.push(last);
    Ok(periods)
}

/// Returns how many periods the cores allow at once, and half of the available memory.
pub fn choose_job_count(source: &Source, depth: Depth) -> Result<usize> {
    let snapshot = if depth > Depth::Chain { source.open_snapshot(u64::MAX)? } else { None };
    let cell_count: u64 = snapshot.map_or(0, |state| {
        let chunks = state
            .manifest
            .list_chunk_indexes()
            .into_iter()
            .filter_map(|index| state.manifest.get_chunk(index));
        chunks.map(|(_, cell_count)| cell_count as u64).sum()
    });
    let max_count =
        read_available_bytes().unwrap_or(0) / 2 / (JOB_BYTES + cell_count * LEDGER_BYTES_PER_CELL);
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    Ok((core_count / CORES_PER_JOB).min(max_count as usize).max(1))
}

fn read_available_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kibibytes = text.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.strip_suffix("kB"))?;
    let group_limit =
        std::fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|it| it.trim().parse().ok());
    Some((1024 * kibibytes.trim().parse::<u64>().ok()?).min(group_limit.unwrap_or(u64::MAX)))
}

impl Audit<'_> {
    /// Calls `record_end` for each period once it and all earlier ones have passed. An error is that of the earliest period.
    pub fn check_periods(
        &self,
        periods: &[Period],
        job_count: usize,
        mut record_end: impl FnMut(&Header) -> Result<()>,
    ) -> Result<Findings> {
        let ledger_pool = &Arc::new(ThreadPoolBuilder::new().build()?);
        let (next_index, (sender, receiver)) = (&AtomicUsize::new(0), mpsc::channel());
        let has_ended = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            for sender in std::iter::repeat_n(sender, job_count.min(periods.len())) {
                scope.spawn(move || {
                    while let index = next_index.fetch_add(1, Ordering::Relaxed)
                        && let Some(period) = periods.get(index)
                    {
                        let result =
                            self.check_period(period, ledger_pool, has_ended).map(|findings| Findings {
                                replayer: findings.replayer.filter(|_| index + 1 == periods.len()),
                                ..findings
                            });
                        if result.is_err() {
                            next_index.store(periods.len(), Ordering::Relaxed);
                        }
                        _ = sender.send((index, result));
                    }
                });
            }
            let (mut results, mut total) = (BTreeMap::new(), Findings::default());
            let result = periods.iter().enumerate().try_for_each(|(index, period)| {
                while !results.contains_key(&index) {
                    results.extend([receiver.recv()?]);
                }
                let findings: Findings = results.remove(&index).expect("the result has arrived")?;
                total.certificate_count += findings.certificate_count;
                total.envelope_count += findings.envelope_count;
                total.replayer = findings.replayer;
                record_end(&period.end)
            });
            has_ended.store(true, Ordering::Relaxed);
            result.map(|()| total)
        })
    }

    /// Verifies the checksums, which wait for the disk, at the same time as the blocks. An error in the blocks
    /// takes precedence, because it names the height more exactly.
    fn check_period(
        &self,
        period: &Period,
        ledger_pool: &Arc<ThreadPool>,
        has_ended: &AtomicBool,
    ) -> Result<Findings> {
        let (heights, is_cancelled) = (period.start.height + 1..=period.end.height, AtomicBool::new(false));
        std::thread::scope(|scope| {
            let checksums = scope.spawn(|| self.source.verify_checksums(heights, &is_cancelled));
            let every_root_height = if self.depth == Depth::EveryRoot { 0 } else { u64::MAX };
            let scan_blocks =
                |every_root_height| self.scan_blocks(period, ledger_pool, every_root_height, has_ended);
            let result = scan_blocks(every_root_height).map_err(|error| {
                // A periodic check finds only an interval. A second replay checks every block of it.
                let Some(mismatch) = error.downcast_ref::<StateMismatch>() else { return error };
                tracing::warn!("{mismatch}; replaying again to find the first wrong block");
                scan_blocks(mismatch.verified_height + 1).err().unwrap_or(error)
            });
            is_cancelled.store(result.is_err(), Ordering::Relaxed);
            let checksum_result = checksums.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            result.and_then(|findings| checksum_result.map(|()| findings))
        })
    }

    fn scan_blocks(
        &self,
        period: &Period,
        ledger_pool: &Arc<ThreadPool>,
        every_root_height: u64,
        has_ended: &AtomicBool,
    ) -> Result<Findings> {
        let create_replayer = || Replayer::new(self.source, period, ledger_pool.clone(), every_root_height);
        let mut findings = Findings {
            replayer: (self.depth > Depth::Chain).then(create_replayer).transpose()?,
            ..Findings::default()
        };
        scan_chain(self.source, &period.start, &period.end, |batch| {
            ensure!(!has_ended.load(Ordering::Relaxed), "an earlier period has failed");
            for block in &batch.blocks {
                self.known_blocks
                    .iter()
                    .try_for_each(|it| it.check_block(block.get_height(), block.get_hash()))?;
            }
            findings.certificate_count += batch.certificate_count;
            findings.envelope_count += batch.blocks.iter().map(count_envelopes).sum::<u64>();
            findings.replayer.iter_mut().try_for_each(|replayer| replayer.replay_blocks(&batch.blocks))?;
            self.progress.advance(batch.blocks.len() as u64);
            Ok(())
        })?;
        Ok(findings)
    }
}

fn count_envelopes(block: &Block) -> u64 {
    block.get_body().get_envelopes().len() as u64
}
