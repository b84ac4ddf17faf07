//! Transfers and reads from CSV files.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use attestlog_config::csv_input::{Column, ColumnArguments, CsvReader, Row};
use attestlog_types::{MAX_ENVELOPE_OPERATIONS, Operation, TransferId};

use super::{Batch, Due, IdSource, MAX_CLIENTS, ScheduledRead, Workload};
use crate::arguments::MAX_DURATION;

struct TraceRow {
    at_us: u64,
    client: usize,
    debit: u64,
    credit: u64,
    amount: u64,
    linked: bool,
    /// The row that first used this row's id.
    original_row: usize,
}

pub(crate) struct Trace {
    rows: Vec<TraceRow>,
    /// The unsent linked groups with their rows, latest first.
    groups: Vec<(Due, Range<usize>)>,
    /// The id of each row that is retried, once it has been sent.
    retried_ids: HashMap<usize, Option<TransferId>>,
    client_count: usize,
    duration_us: u64,
}

impl Trace {
    /// With a `client_count`, row clients are taken modulo it.
    pub fn load(path: &Path, client_count: Option<u32>, columns: &ColumnArguments) -> Result<Self> {
        let rows = read_rows(path, client_count, columns)?;
        let Some(last_row) = rows.last() else { bail!("{} holds no transfers", path.display()) };
        ensure!(!last_row.linked, "{}: the last row is linked, but no row follows it", path.display());
        let (mut groups, mut end) = (Vec::new(), 0);
        for group in rows.split_inclusive(|row| !row.linked) {
            ensure!(
                group.len() <= MAX_ENVELOPE_OPERATIONS,
                "{}: the linked group at row index {end} has {} rows, over {MAX_ENVELOPE_OPERATIONS}",
                path.display(),
                group.len()
            );
            let at_us = group.iter().map(|row| row.at_us).max().unwrap_or(0);
            groups.push((Due { at_us, client: group[0].client }, end..end + group.len()));
            end += group.len();
        }
        groups.sort_by_key(|(due, _)| due.at_us);
        groups.reverse();
        let retries = rows.iter().enumerate().filter(|(index, row)| row.original_row != *index);
        Ok(Self {
            retried_ids: retries.map(|(_, row)| (row.original_row, None)).collect(),
            client_count: rows.iter().map(|row| row.client + 1).max().unwrap_or(1),
            duration_us: groups[0].0.at_us + 1,
            rows,
            groups,
        })
    }
}

fn read_rows(path: &Path, client_count: Option<u32>, columns: &ColumnArguments) -> Result<Vec<TraceRow>> {
    let mut reader = CsvReader::open(path, &["at_us", "debit", "credit", "amount"])?;
    let [at_us, client, debit, credit, amount, linked, retry_of] = reader
        .find_columns(["at_us", "client", "debit", "credit", "amount", "linked", "retry_of"], columns)?;
    let mut rows: Vec<TraceRow> = Vec::new();
    while let Some(row) = reader.read_row()? {
        row.check_terminated(&[debit, credit, amount])?;
        let original_row = match row.parse_optional_u64(retry_of)? {
            None => rows.len(),
            Some(index) => match rows.get(index as usize) {
                Some(earlier) => earlier.original_row,
                None => return Err(row.make_error(retry_of, "is not the 0-based index of an earlier row")),
            },
        };
        let client_index = row.parse_optional_u64(client)?.unwrap_or(0);
        let client_index = client_count.map_or(client_index, |count| client_index % u64::from(count));
        if client_index >= MAX_CLIENTS.into() {
            return Err(row.make_error(client, format_args!("is not below {MAX_CLIENTS}; pass --clients")));
        }
        rows.push(TraceRow {
            at_us: parse_time_us(&row, at_us)?,
            client: client_index as usize,
            debit: row.parse_u64(debit)?,
            credit: row.parse_u64(credit)?,
            amount: row.parse_u64(amount)?,
            linked: row.parse_bool(linked)?,
            original_row,
        });
    }
    Ok(rows)
}

fn parse_time_us(row: &Row, column: Column) -> Result<u64> {
    let time_us = row.parse_u64(column)?;
    if u128::from(time_us) > MAX_DURATION.as_micros() {
        let limit = humantime::format_duration(MAX_DURATION);
        return Err(row.make_error(column, format_args!("is more than {limit} after the start of the run")));
    }
    Ok(time_us)
}

impl Workload for Trace {
    fn get_client_count(&self) -> usize {
        self.client_count
    }

    fn get_duration_us(&self) -> u64 {
        self.duration_us
    }

    fn peek_payment(&self) -> Option<Due> {
        self.groups.last().map(|(due, _)| *due)
    }

    fn take_payment(&mut self, ids: &mut IdSource, batch: &mut Batch) {
        for index in self.groups.pop().into_iter().flat_map(|(_, rows)| rows) {
            let TraceRow { at_us, debit, credit, amount, linked, original_row, .. } = self.rows[index];
            let id = match self.retried_ids.get_mut(&original_row) {
                Some(id) => *id.get_or_insert_with(|| ids.generate_id()),
                None => ids.generate_id(),
            };
            batch.push(
                index as u64,
                at_us,
                Operation { linked, ..Operation::new_transfer(id, debit, credit, amount) },
            );
        }
    }
}

/// All reads share one verifying reader, so the `client` column has no effect.
pub(crate) fn load_reads(path: &Path, columns: &ColumnArguments) -> Result<Vec<ScheduledRead>> {
    let mut reader = CsvReader::open(path, &["at_us", "account"])?;
    let [at_us, _, account] = reader.find_columns(["at_us", "client", "account"], columns)?;
    let mut reads = Vec::new();
    while let Some(row) = reader.read_row()? {
        reads.push(ScheduledRead { at_us: parse_time_us(&row, at_us)?, account: row.parse_u64(account)? });
    }
    reads.sort_by_key(|read| read.at_us);
    Ok(reads)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_trace(rows: &str, client_count: Option<u32>) -> Result<Trace> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format!("at_us,client,debit,credit,amount,linked,retry_of\n{rows}"))?;
        Trace::load(file.path(), client_count, &ColumnArguments::default())
    }

    #[test]
    fn groups_are_sent_whole_in_order_of_time_and_retries_reuse_the_id() {
        let rows = "30,0,1,2,5,0,\n10,4,1,2,6,1,\n20,4,1,3,7,0,\n40,1,1,2,5,0,0\n50,1,1,2,9,0,3\n";
        let mut trace = load_trace(rows, Some(3)).unwrap();
        assert_eq!(trace.peek_payment(), Some(Due { at_us: 20, client: 1 }));
        let (mut ids, mut batch) = (IdSource::new(0), Batch::default());
        while trace.peek_payment().is_some() {
            trace.take_payment(&mut ids, &mut batch);
        }
        let sent: Vec<_> = batch.tickets.iter().map(|ticket| (ticket.row, ticket.scheduled_us)).collect();
        assert_eq!(sent, [(1, 10), (2, 20), (0, 30), (3, 40), (4, 50)]);
        let [first, second, original, retry, changed_retry] = batch.operations[..] else { panic!() };
        assert!(first.linked && !second.linked && first.id != second.id);
        assert_eq!(retry, original);
        assert_eq!(changed_retry, Operation { amount: 9, ..original });
    }

    #[test]
    fn invalid_traces_are_refused_with_the_cause() {
        for (rows, expected) in [
            ("", "no transfers"),
            ("0,0,1,2,5,1,\n", "last row is linked"),
            ("0,0,1,2,5,0,0\n", "earlier row"),
            ("0,0,1,2,2.5,0,\n", "amount"),
            ("0,0,1,2,2,750,0,\n", "has 8 fields"),
            ("0,9999,1,2,5,0,\n", "--clients"),
            ("1798761600000000,0,1,2,5,0,\n", "after the start"),
        ] {
            let message = format!("{:#}", load_trace(rows, None).err().unwrap());
            assert!(message.contains(expected), "{message}");
        }
    }
}
