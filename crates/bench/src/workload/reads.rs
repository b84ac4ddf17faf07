//! Schedules of balance reads and status lookups.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use attestlog_config::csv_input::{ColumnArguments, CsvReader};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::population::Population;
use super::trace::{Shard, parse_time_us};
use super::traffic::TrafficSettings;

/// Each kind has its own pacing thread, concurrency limit and figures, so a flood of one does not delay the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadKind {
    Balance,
    Lookup,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadSubject {
    Account(u64),
    /// A random number that selects one of the transfers with a recent receipt.
    RecentTransfer(usize),
}

impl ReadSubject {
    pub fn get_kind(self) -> ReadKind {
        match self {
            Self::Account(_) => ReadKind::Balance,
            Self::RecentTransfer(_) => ReadKind::Lookup,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ScheduledRead {
    pub at_us: u64,
    pub subject: ReadSubject,
}

/// Reads of one kind, in order of time.
pub(crate) type ReadSchedule = Box<dyn Iterator<Item = ScheduledRead> + Send>;

pub(crate) fn generate_reads(
    settings: &TrafficSettings,
    reads_per_payment: f64,
    population: Arc<Population>,
    seed: u64,
) -> ReadSchedule {
    let accounts = settings.create_distribution(0..population.get_count());
    generate_schedule(settings, reads_per_payment, seed, move |random| {
        ReadSubject::Account(population.get_account_id(accounts.draw_rank(random)))
    })
}

pub(crate) fn generate_lookups(
    settings: &TrafficSettings,
    lookups_per_payment: f64,
    seed: u64,
) -> ReadSchedule {
    generate_schedule(settings, lookups_per_payment, seed, |random| {
        ReadSubject::RecentTransfer(random.random::<u32>() as usize)
    })
}

/// Returns `reads_per_payment` reads for each payment of `settings`, at a steady rate with jitter.
fn generate_schedule(
    settings: &TrafficSettings,
    reads_per_payment: f64,
    seed: u64,
    draw_subject: impl Fn(&mut SmallRng) -> ReadSubject + Send + 'static,
) -> ReadSchedule {
    let mut random = SmallRng::seed_from_u64(seed);
    let reads_per_us = reads_per_payment * settings.rate as f64 / settings.get_mean_payment_length() / 1e6;
    Box::new((0..(reads_per_us * settings.duration_us as f64) as u64).map(move |index| ScheduledRead {
        at_us: ((index as f64 + random.random::<f64>()) / reads_per_us) as u64,
        subject: draw_subject(&mut random),
    }))
}

/// All reads share one verifying reader, so the `client` column only selects the rows of `shard`.
pub(crate) fn load_reads(
    path: &Path,
    shard: Option<Shard>,
    columns: &ColumnArguments,
) -> Result<Vec<ScheduledRead>> {
    let mut reader = CsvReader::open(path, &["at_us", "account"])?;
    let [at_us, client, account] = reader.find_columns(["at_us", "client", "account"], columns)?;
    let mut reads = Vec::new();
    while let Some(row) = reader.read_row()? {
        let subject = ReadSubject::Account(row.parse_u64(account)?);
        let read = ScheduledRead { at_us: parse_time_us(&row, at_us)?, subject };
        match shard {
            Some(shard) if !shard.contains(row.parse_optional_u64(client)?.unwrap_or(0)) => {}
            _ => reads.push(read),
        }
    }
    reads.sort_by_key(|read| read.at_us);
    Ok(reads)
}
