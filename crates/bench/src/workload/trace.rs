//! Transfers and reads from CSV files.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use attestlog_config::csv_input::{Column, ColumnArguments, CsvReader, Row};
use attestlog_types::{Domain, MAX_ENVELOPE_OPERATIONS, Operation, TransferId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Batch, Due, IdSource, MAX_CLIENTS, Workload};
use crate::arguments::MAX_DURATION;

const SHARED_ID_DOMAIN: Domain = Domain::new("attestlog/bench/shared-id");

/// The clients with `client mod count = index`.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    index: u64,
    count: u64,
}

impl Shard {
    pub(super) fn contains(self, client: u64) -> bool {
        client % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let shard = text.split_once('/').and_then(parse_parts).filter(|shard| shard.index < shard.count);
        shard.ok_or("expected I/N with integers 0 <= I < N, such as 0/4")
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct TraceSettings {
    /// Row clients are taken modulo it.
    pub client_count: Option<u32>,
    pub shard: Option<Shard>,
    /// The start that all shards have in common.
    pub start_at: Option<SystemTime>,
}

struct TraceRow {
    at_us: u64,
    client: usize,
    is_in_shard: bool,
    debit: u64,
    credit: u64,
    amount: u64,
    linked: bool,
    /// The row that first used this row's id.
    original_row: usize,
}

pub(crate) struct Trace {
    rows: Vec<TraceRow>,
    /// The shard's unsent linked groups with their rows, latest first. Their clients are indexes into `key_indexes`.
    groups: Vec<(Due, Range<usize>)>,
    /// The id of each row that is retried, once it is known.
    retried_ids: HashMap<usize, Option<TransferId>>,
    /// The row clients that this process runs, in ascending order.
    key_indexes: Vec<usize>,
    /// Of the whole trace, so that the shards' rates add up.
    duration_us: u64,
}

impl Trace {
    pub fn load(path: &Path, settings: TraceSettings, columns: &ColumnArguments) -> Result<Self> {
        let mut rows = read_rows(path, settings, columns)?;
        let Some(last_row) = rows.last() else { bail!("{} holds no transfers", path.display()) };
        ensure!(!last_row.linked, "{}: the last row is linked, but no row follows it", path.display());
        let (mut groups, mut end, mut duration_us) = (Vec::new(), 0, 0);
        for group in rows.split_inclusive_mut(|row| !row.linked) {
            ensure!(
                group.len() <= MAX_ENVELOPE_OPERATIONS,
                "{}: the linked group at row index {end} has {} rows, over {MAX_ENVELOPE_OPERATIONS}",
                path.display(),
                group.len()
            );
            let at_us = group.iter().map(|row| row.at_us).max().unwrap_or(0);
            let TraceRow { client, is_in_shard, .. } = group[0];
            group.iter_mut().for_each(|row| row.is_in_shard = is_in_shard);
            groups.extend(is_in_shard.then_some((Due { at_us, client }, end..end + group.len())));
            end += group.len();
            duration_us = duration_us.max(at_us + 1);
        }
        groups.sort_by_key(|(due, _)| due.at_us);
        groups.reverse();
        let key_indexes = match settings.shard {
            Some(_) => Vec::from_iter(BTreeSet::from_iter(groups.iter().map(|(due, _)| due.client))),
            None => Vec::from_iter(0..=rows.iter().map(|row| row.client).max().unwrap_or(0)),
        };
        for (due, _) in &mut groups {
            due.client = key_indexes.partition_point(|client| *client < due.client);
        }
        let retried_ids =
            list_retried_ids(&rows, settings.start_at).with_context(|| path.display().to_string())?;
        Ok(Self { rows, groups, retried_ids, key_indexes, duration_us })
    }
}

/// An id that several shards send cannot be drawn when it is sent. Each derives it from `start_at` and the original row.
fn list_retried_ids(
    rows: &[TraceRow],
    start_at: Option<SystemTime>,
) -> Result<HashMap<usize, Option<TransferId>>> {
    let mut ids = HashMap::new();
    for (index, row) in rows.iter().enumerate().filter(|(index, row)| row.original_row != *index) {
        let (id, original) = (ids.entry(row.original_row).or_default(), &rows[row.original_row]);
        if row.is_in_shard != original.is_in_shard {
            let start_at = start_at.with_context(|| {
                format!(
                    "row index {index} retries row index {} of another shard; give every shard the same --start-at",
                    row.original_row
                )
            })?;
            let time_us = start_at.duration_since(UNIX_EPOCH)?.as_micros() as u64 + original.at_us;
            let fields = [time_us, row.original_row as u64, original.debit, original.credit, original.amount];
            let hash = SHARED_ID_DOMAIN.hash_bytes(fields.map(u64::to_le_bytes).as_flattened());
            *id = Some(TransferId::new(time_us / 1000, SmallRng::from_seed(hash.0).random()));
        }
    }
    Ok(ids)
}

fn read_rows(path: &Path, settings: TraceSettings, columns: &ColumnArguments) -> Result<Vec<TraceRow>> {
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
        let is_in_shard = settings.shard.is_none_or(|shard| shard.contains(client_index));
        let client_index =
            settings.client_count.map_or(client_index, |count| client_index % u64::from(count));
        if client_index >= MAX_CLIENTS.into() {
            return Err(row.make_error(client, format_args!("is not below {MAX_CLIENTS}; pass --clients")));
        }
        rows.push(TraceRow {
            at_us: parse_time_us(&row, at_us)?,
            client: client_index as usize,
            is_in_shard,
            debit: row.parse_u64(debit)?,
            credit: row.parse_u64(credit)?,
            amount: row.parse_u64(amount)?,
            linked: row.parse_bool(linked)?,
            original_row,
        });
    }
    Ok(rows)
}

pub(super) fn parse_time_us(row: &Row, column: Column) -> Result<u64> {
    let time_us = row.parse_u64(column)?;
    if u128::from(time_us) > MAX_DURATION.as_micros() {
        let limit = humantime::format_duration(MAX_DURATION);
        return Err(row.make_error(column, format_args!("is more than {limit} after the start of the run")));
    }
    Ok(time_us)
}

impl Workload for Trace {
    fn get_client_count(&self) -> usize {
        self.key_indexes.len()
    }

    fn get_key_index(&self, client: usize) -> usize {
        self.key_indexes[client]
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

#[cfg(test)]
mod tests {
    use super::*;

    fn load_trace(rows: &str, settings: TraceSettings) -> Result<Trace> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format!("at_us,client,debit,credit,amount,linked,retry_of\n{rows}"))?;
        Trace::load(file.path(), settings, &ColumnArguments::default())
    }

    fn take_all_payments(trace: &mut Trace) -> Batch {
        let (mut ids, mut batch) = (IdSource::new(0), Batch::default());
        while trace.peek_payment().is_some() {
            trace.take_payment(&mut ids, &mut batch);
        }
        batch
    }

    #[test]
    fn shards_partition_the_groups_and_agree_on_an_id_that_two_of_them_send() {
        // Rows 1 and 2 are a group of client 4. Row 3 retries row 0 from another shard, and row 5 retries row 4.
        let rows =
            "0,0,1,2,5,0,\n10,4,1,2,6,1,\n20,3,1,3,7,0,\n30,1,1,2,5,0,0\n40,3,1,2,8,0,\n50,3,1,2,8,0,4\n";
        let load_shard = |shard: &str, start_at| {
            load_trace(rows, TraceSettings { shard: shard.parse().ok(), start_at, client_count: None })
        };
        let start_at = Some(UNIX_EPOCH + std::time::Duration::from_secs(100));
        let [mut first, mut second, empty] =
            ["0/3", "1/3", "2/3"].map(|it| load_shard(it, start_at).unwrap());
        assert_eq!(
            [&first.key_indexes[..], &second.key_indexes, &empty.key_indexes],
            [&[0, 3][..], &[1, 4], &[]]
        );
        assert_eq!((second.peek_payment(), second.duration_us), (Some(Due { at_us: 20, client: 1 }), 51));
        let [first, second] = [&mut first, &mut second].map(|trace| take_all_payments(trace).tickets);
        assert_eq!(
            [&first, &second].map(|it| Vec::from_iter(it.iter().map(|it| it.row))),
            [[0, 4, 5], [1, 2, 3]]
        );
        assert_eq!(
            (first[0].id, first[0].id.get_time_ms(), first[1].id),
            (second[2].id, 100_000, first[2].id)
        );

        let message = format!("{:#}", load_shard("1/3", None).err().unwrap());
        assert!(
            message.contains("row index 3 retries row index 0") && message.contains("--start-at"),
            "{message}"
        );
        assert!(["3/3", "0/0", "1", "-1/2"].iter().all(|text| text.parse::<Shard>().is_err()));
    }

    #[test]
    fn groups_are_sent_whole_in_order_of_time_and_retries_reuse_the_id() {
        let rows = "30,0,1,2,5,0,\n10,4,1,2,6,1,\n20,4,1,3,7,0,\n40,1,1,2,5,0,0\n50,1,1,2,9,0,3\n";
        let mut trace =
            load_trace(rows, TraceSettings { client_count: Some(3), ..TraceSettings::default() }).unwrap();
        assert_eq!(trace.peek_payment(), Some(Due { at_us: 20, client: 1 }));
        let batch = take_all_payments(&mut trace);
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
            let message = format!("{:#}", load_trace(rows, TraceSettings::default()).err().unwrap());
            assert!(message.contains(expected), "{message}");
        }
    }
}
