//! Indexes the segments of a data directory, such as `generate_archive` of `attestlog-tools` writes, and reads pages on
//! one thread. Every current balance is taken as 0.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_history::{FinalLog, HistoryConfig, HistoryError, HistoryIndex, LostRange, Result};
use attestlog_storage::{LogReader, StorageError, open_archive};
use attestlog_types::history::{HistoryOrder, HistoryQuery};
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Account, Entry, Genesis, Header};
use clap::Parser;
use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const QUERY_COUNT: usize = 2_000;

#[derive(Parser)]
struct Arguments {
    /// With `genesis.json`. The index goes to a temporary directory inside it.
    directory: PathBuf,
}

type SelectAccount<'a> = &'a dyn Fn(&LoggedEntry) -> u64;

struct StoredLog(LogReader);

fn convert_error(error: StorageError) -> HistoryError {
    HistoryError::Log(error.to_string())
}

impl FinalLog for StoredLog {
    fn get_head(&self) -> Header {
        self.0.get_final_header()
    }

    fn read_account(&self, _: u64) -> Result<(Header, Option<Account>)> {
        Ok((self.get_head(), None))
    }

    fn list_held_ranges(&self) -> Vec<Range<u64>> {
        self.0.get_ranges().iter().map(|range| range.first_position..range.end_position).collect()
    }

    fn list_lost_ranges(&self) -> Result<Vec<LostRange>> {
        Ok(Vec::new())
    }

    fn get_pruned_position(&self) -> u64 {
        0
    }

    fn visit_entries(&self, positions: Range<u64>, visit: &mut dyn FnMut(u64, &Entry)) -> Result<()> {
        self.0.visit_entries(positions, visit).map_err(convert_error)
    }

    fn read_entries(&self, positions: &[u64]) -> Result<Vec<LoggedEntry>> {
        let mut entries = Vec::new();
        self.0.read_entries(positions, &mut entries).map(|()| entries).map_err(convert_error)
    }

    fn read_header_at(&self, position: u64) -> Result<Header> {
        self.0.read_header(self.read_entries(&[position])?[0].height).map_err(convert_error)
    }

    fn find_header_by_time(&self, time_us: u64) -> Result<Option<Header>> {
        let later_height = self.0.find_height_by_time(time_us + 1).map_err(convert_error)?;
        later_height.map(|height| self.0.read_header(height - 1)).transpose().map_err(convert_error)
    }
}

/// `read` returns a count of entries.
fn measure_reads<T>(label: &str, inputs: &[T], read: impl Fn(&T) -> Result<usize>) -> Result<()> {
    let (mut durations, mut entry_count) = (Vec::<Duration>::new(), 0);
    for input in inputs {
        let start = Instant::now();
        entry_count += read(input)?;
        durations.push(start.elapsed());
    }
    durations.sort();
    let [median, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!(
        "{label}: p50 {median:.1?}, p99 {p99:.1?}, {:.1} entries",
        entry_count as f64 / inputs.len() as f64
    );
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let Arguments { directory } = Arguments::parse();
    let genesis = Genesis::from_json(&std::fs::read_to_string(directory.join("genesis.json"))?)?;
    let first_us = genesis.timestamp_us;
    let log = StoredLog(open_archive(&directory, Arc::new(genesis))?);
    log.0.set_max_open_segments(512);
    let (directory, head) = (tempfile::tempdir_in(directory)?, log.get_head());
    let index = HistoryIndex::open(&log, directory.path(), HistoryConfig::default())?;

    let (start, mut merge_time, entry_count) = (Instant::now(), Duration::ZERO, head.get_end_position());
    while index.index_entries(&log)? {
        let start = Instant::now();
        while index.maintain_runs(&log)? {}
        merge_time += start.elapsed();
    }
    let [index_ns, merge_ns] =
        [start.elapsed() - merge_time, merge_time].map(|it| it.as_nanos() as u64 / entry_count);
    let sizes: Vec<u64> =
        std::fs::read_dir(&directory)?.map(|entry| Ok(entry?.metadata()?.len())).collect::<Result<_>>()?;
    let byte_count = sizes.iter().sum::<u64>() as f64 / entry_count as f64;
    println!(
        "an entry: {index_ns} ns indexing, {merge_ns} ns merging, {byte_count:.1} bytes in {} runs",
        sizes.len()
    );

    let mut random = SmallRng::seed_from_u64(1);
    let draw_entry = |_| Ok(log.read_entries(&[random.random_range(0..entry_count)])?[0]);
    let samples: Vec<LoggedEntry> = (0..QUERY_COUNT).map(draw_entry).collect::<Result<_>>()?;
    let counts = samples.iter().map(|logged| logged.entry.operation.credit).counts();
    let fee_account = counts.into_iter().max_by_key(|(_, count)| *count).map_or(0, |(account, _)| account);
    let select_accounts: [(&str, SelectAccount); 2] =
        [("the busiest payee", &|_| fee_account), ("payers", &|logged| logged.entry.operation.debit)];
    for (label, select_account) in select_accounts {
        let create_query =
            |logged: &LoggedEntry| HistoryQuery::new(select_account(logged), HistoryOrder::Descending, 20);
        let read_page = |query| Ok(index.read_page(&log, &query)?.entries.len());
        measure_reads(&format!("{label}, newest 20"), &samples, |logged| read_page(create_query(logged)))?;
        measure_reads(&format!("{label}, 20 from a past position, ascending"), &samples, |logged| {
            read_page(HistoryQuery {
                order: HistoryOrder::Ascending,
                from_position: logged.position,
                ..create_query(logged)
            })
        })?;
        measure_reads(&format!("{label}, past balance"), &samples, |logged| {
            index
                .read_balance(&log, select_account(logged), (logged.timestamp_us - 1).max(first_us))
                .map(|_| 0)
        })?;
        measure_reads(&format!("{label}, one page of a search by reference"), &samples[..100], |logged| {
            read_page(HistoryQuery { reference: Some(*b"an unused text.."), ..create_query(logged) })
        })?;
    }
    Ok(())
}
