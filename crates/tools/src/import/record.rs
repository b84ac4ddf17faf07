//! An import's leases, as the ledger's batch records. Appending a record is a compare-and-set on their count.
//! `docs/import.md` has the layout, and `journal/import-batches.md` the alternatives.

use std::cell::RefCell;
use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use attestlog_client::{Outcome, Reader, Submitter};
use attestlog_types::{Action, BatchRecord, Domain, Hash, Operation, ResultCode, TransferId};

use super::batch::{Batch, BatchName, Lease};
use super::name::NameArgument;

const NAME_DOMAIN: Domain = Domain::new("attestlog/2/import-name");
/// The bytes of a record's `name` that identify the batch. The others identify its journal of release 0.1.0.
const NAME_BYTES: usize = 12;
/// The `code` of a record that closes a lease. Any other is a lease's attempt number.
const FINISHED_CODE: u16 = 0;
/// The `name` of a closing record if every row is committed. Retention removes the rows' own results.
const COMMITTED_NAME: [u8; 16] = [0xff; 16];
/// Only concurrent imports cause a conflict, and a lease that is not closed still expires.
const MAX_FINISH_ATTEMPTS: usize = 8;

/// The leases of all batches, each list in order, as one batch sees them.
#[derive(Default)]
pub struct BatchHistory {
    /// The batch's leases since it has had these rows. It is empty for a new batch, and for a new correction.
    pub leases: Vec<Lease>,
    /// The batch's leases before that, under the files that corrections replaced.
    pub superseded_leases: Vec<Lease>,
    pub other_leases: Vec<Lease>,
    /// The latest of `other_leases` with the same rows.
    pub same_content_lease: Option<Lease>,
    /// Those of `other_leases` that were open at any time since the batch's first lease.
    pub concurrent_leases: Vec<Lease>,
    /// Those of `other_leases` with the same rows that continue a journal of release 0.1.0.
    pub released_copy_leases: Vec<Lease>,
    /// All leases of the batch of `same_content_lease`, also those of its other files, unless it is finished.
    pub unfinished_copy_leases: Vec<Lease>,
    /// The number of records of all batches.
    pub record_count: u64,
}

pub struct BatchStore {
    pub reader: Reader,
    /// A prefix of the ledger's records.
    records: RefCell<Vec<BatchRecord>>,
}

impl BatchStore {
    pub fn new(reader: Reader) -> Self {
        Self { reader, records: Default::default() }
    }

    /// Returns the spelling of `name` that the ledger has, or else the normalized one.
    pub async fn resolve_name(&self, name: &NameArgument) -> Result<BatchName> {
        self.refresh_records().await?;
        let names: HashSet<_> = self.records.borrow().iter().map(|record| record.name).collect();
        let mut spellings = name.list_spellings().into_iter().map(BatchName::Named);
        let recorded = spellings.find(|spelling| names.contains(&encode_name(spelling, None)));
        Ok(recorded.unwrap_or_else(|| BatchName::Named(name.normalized.clone())))
    }

    pub async fn load_history(&self, batch: &Batch) -> Result<BatchHistory> {
        let record_count = self.refresh_records().await?;
        let (name, content) =
            (encode_name(&batch.name, batch.journal_hash), truncate_hash(batch.content_hash));
        let (mut history, records) =
            (BatchHistory { record_count, ..Default::default() }, self.records.borrow());
        for (lease, record) in iter_leases(&records) {
            match (record.name[..NAME_BYTES] == name[..NAME_BYTES], record.content == content, &batch.name) {
                (true, true, _) if record.name == name => history.leases.push(lease),
                (true, false, BatchName::Named(_)) => {
                    history.superseded_leases.extend(history.leases.drain(..).chain([lease]))
                }
                (true, _, BatchName::Journal(_)) => {
                    bail!(
                        "the import journal changed after the ledger recorded it, so some rows may have been paid"
                    )
                }
                (_, has_same_content, _) => {
                    history.other_leases.push(lease);
                    if has_same_content && record.name[NAME_BYTES..].iter().any(|byte| *byte != 0) {
                        history.released_copy_leases.push(lease);
                    }
                    history.same_content_lease =
                        has_same_content.then_some(lease).or(history.same_content_lease);
                }
            }
        }
        if let Some(copy_lease) = history.same_content_lease {
            let copy_name = records[copy_lease.index as usize].name;
            let is_named = copy_name != encode_name(&BatchName::Unnamed, None);
            let leases = iter_leases(&records)
                .filter(|(_, record)| record.name == copy_name && (is_named || record.content == content));
            let leases: Vec<_> = leases.map(|(lease, _)| lease).collect();
            if leases.last().is_some_and(|lease| !self.is_finished(*lease)) {
                history.unfinished_copy_leases = leases;
            }
        }
        if let Some(first) = history.superseded_leases.first().or(history.leases.first()) {
            let has_ended = |lease: &Lease| {
                let is_closing = |record: &BatchRecord| closes_lease(record.code, record.content, *lease);
                lease.index < first.index
                    && (*lease.get_window_us(self.reader.get_genesis()).end() < first.time_ms * 1000
                        || records[lease.index as usize..first.index as usize].iter().any(is_closing))
            };
            history.concurrent_leases =
                history.other_leases.iter().filter(|lease| !has_ended(lease)).copied().collect();
        }
        Ok(history)
    }

    pub fn has_name(&self, lease: Lease, name: &BatchName) -> bool {
        self.records.borrow()[lease.index as usize].name[..NAME_BYTES]
            == encode_name(name, None)[..NAME_BYTES]
    }

    /// Returns `None` if another import took `index` first, or the request expired.
    pub async fn acquire_lease(
        &self,
        submitter: &Submitter,
        batch: &Batch,
        index: u64,
        attempt: u32,
    ) -> Result<Option<Lease>> {
        let code =
            attempt.try_into().ok().with_context(|| format!("a batch has at most {} attempts", u16::MAX))?;
        let (name, content) =
            (encode_name(&batch.name, batch.journal_hash), truncate_hash(batch.content_hash));
        let time_ms = self.append_record(submitter, index, name, content, code).await?;
        Ok(time_ms.map(|time_ms| Lease { index, time_ms, attempt }))
    }

    /// Records that every row of the batch has an outcome, so that other imports need not wait for `lease` to expire.
    pub async fn finish_lease(
        &self,
        submitter: &Submitter,
        batch: &Batch,
        lease: Lease,
        is_committed: bool,
    ) -> Result<()> {
        let name = if is_committed { COMMITTED_NAME } else { encode_name(&batch.name, batch.journal_hash) };
        for _ in 0..MAX_FINISH_ATTEMPTS {
            self.refresh_records().await?;
            if self.is_finished(lease) {
                return Ok(());
            }
            let index = self.records.borrow().len() as u64;
            if self.append_record(submitter, index, name, encode_index(lease), FINISHED_CODE).await?.is_some()
            {
                return Ok(());
            }
        }
        bail!("{MAX_FINISH_ATTEMPTS} batch records in a row conflicted with those of other imports")
    }

    /// Answers from the records that have been read.
    pub fn is_finished(&self, lease: Lease) -> bool {
        self.find_closing_record(lease).is_some()
    }

    /// Returns whether the records that have been read show that `lease` left every row of its batch committed.
    pub fn is_committed(&self, lease: Lease) -> bool {
        self.find_closing_record(lease).is_some_and(|record| record.name == COMMITTED_NAME)
    }

    fn find_closing_record(&self, lease: Lease) -> Option<BatchRecord> {
        let records = self.records.borrow();
        let mut later_records = records.iter().skip(lease.index as usize);
        later_records.find(|record| closes_lease(record.code, record.content, lease)).copied()
    }

    /// Returns whether the last lease under `name` is finished.
    pub fn is_batch_finished(&self, name: &BatchName) -> bool {
        let (records, name) = (self.records.borrow(), encode_name(name, None));
        let leases =
            iter_leases(&records).filter(|(_, record)| record.name[..NAME_BYTES] == name[..NAME_BYTES]);
        leases.last().is_some_and(|(lease, _)| self.is_finished(lease))
    }

    /// Returns the record's time, or `None` if `index` is taken or the request expired.
    async fn append_record(
        &self,
        submitter: &Submitter,
        index: u64,
        name: [u8; 16],
        content: [u8; 16],
        code: u16,
    ) -> Result<Option<u64>> {
        // The ledger records the time of this id, so a wrong clock cannot record a lease.
        let id = TransferId::new(self.reader.get_time_us() / 1000, rand::random());
        let operation = Operation::new(id, Action::RecordBatch { index, name, content, code });
        match submitter.submit(vec![operation]).await?.swap_remove(0) {
            Outcome::Committed(_) => Ok(Some(id.get_time_ms())),
            Outcome::Rejected { reason: ResultCode::BatchConflict, .. } | Outcome::Expired => Ok(None),
            Outcome::Rejected { reason, .. } => {
                bail!("the ledger rejected the batch record: {}", reason.get_name())
            }
            Outcome::Pending(cause) => {
                bail!("the batch record is pending ({cause}); run the same command again")
            }
            other => {
                bail!("the batch record has the status {}; check this machine's clock", other.get_status())
            }
        }
    }

    /// Reads the records that are new, and returns the ledger's count.
    async fn refresh_records(&self) -> Result<u64> {
        let known_count = self.records.borrow().len();
        let new_records = self.reader.read_batch_records(known_count as u64).await;
        let new_records = new_records.context("cannot read the batch records")?;
        let mut records = self.records.borrow_mut();
        // A concurrent call may have added some of them.
        let added_count = records.len() - known_count;
        records.extend(new_records.into_iter().skip(added_count));
        Ok(records.len() as u64)
    }
}

/// `code` and `content` are those of a batch record.
pub fn closes_lease(code: u16, content: [u8; 16], lease: Lease) -> bool {
    (code, content) == (FINISHED_CODE, encode_index(lease))
}

fn iter_leases(records: &[BatchRecord]) -> impl Iterator<Item = (Lease, &BatchRecord)> {
    let leases = (0..).zip(records).filter(|(_, record)| record.code != FINISHED_CODE);
    leases.map(|(index, record)| {
        (Lease { index, time_ms: record.time_ms, attempt: record.code.into() }, record)
    })
}

fn encode_name(name: &BatchName, journal_hash: Option<Hash>) -> [u8; 16] {
    let mut bytes = truncate_hash(journal_hash.unwrap_or(Hash::ZERO));
    bytes[..NAME_BYTES].copy_from_slice(&NAME_DOMAIN.hash_value(name).0[..NAME_BYTES]);
    bytes
}

fn encode_index(lease: Lease) -> [u8; 16] {
    u128::from(lease.index).to_le_bytes()
}

fn truncate_hash(hash: Hash) -> [u8; 16] {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}
