//! The batch records in the ledger.
//!
//! Format 1 has no such record, so each fact is the existence of a marker: an empty account whose id is the hash
//! of the fact. Accounts are permanent and survive pruning, and a linked group of `open_account` operations is a
//! compare-and-set. `docs/import.md` has the rules, and `journal/import-batches.md` the alternatives.

use anyhow::{Context, Result, bail, ensure};
use attestlog_client::{Outcome, Reader, Submitter, generate_id};
use attestlog_types::{Account, AccountKind, Currency, Domain, Hash, Operation, ResultCode, TransferId};
use borsh::BorshSerialize;

use super::batch::{Batch, BatchName, Lease};
use super::queries::read_currencies;

const MARKER_DOMAIN: Domain = Domain::new("attestlog/1/import-marker");
/// ISO 4217's code for "no currency".
const MARKER_CURRENCY: Currency = Currency(*b"XXX");
const MARKER_ID_PREFIX: u64 = 0xf << 60;
const LEASE_PROBE_COUNT: u32 = 256;

/// A fact about one lease. The encoding is permanent: add variants only at the end.
#[derive(BorshSerialize)]
enum Marker<'a> {
    Exists,
    /// The lease's time has this big-endian byte at this offset.
    TimeByte(u8, u8),
    Name(&'a BatchName),
    Content(Hash),
    Journal(Hash),
    Retry,
    /// Every row that the lease may send has an outcome.
    Finished,
}

pub fn is_import_marker(account: &Account) -> bool {
    account.currency == MARKER_CURRENCY && account.id >= MARKER_ID_PREFIX && account.balance == 0
}

pub struct BatchRecord {
    /// The batch's leases, in order. It is empty for a new batch.
    pub leases: Vec<Lease>,
    /// The index of the latest lease that has the same content under another name.
    pub same_content_index: Option<u32>,
    /// The number of leases of all batches.
    pub lease_count: u32,
}

pub struct BatchStore {
    pub reader: Reader,
}

impl BatchStore {
    /// Fails if the batch's name is bound to other content.
    pub async fn load_record(&self, batch: &Batch) -> Result<BatchRecord> {
        let lease_count = self.count_leases().await?;
        let all_indexes: Vec<_> = (0..lease_count).collect();
        let named_indexes = self.filter_by_name(&all_indexes, &batch.name).await?;
        let content_indexes = self.filter_leases(&all_indexes, Marker::Content(batch.content_hash)).await?;
        let (own_indexes, other_indexes): (Vec<_>, Vec<_>) =
            content_indexes.into_iter().partition(|index| named_indexes.binary_search(index).is_ok());
        if let BatchName::Named(name) = &batch.name {
            ensure!(
                own_indexes == named_indexes,
                "the rows changed after batch {name:?} was imported; restore that file to finish the batch, \
                 and give only new or corrected rows another --batch name"
            );
        }
        if let Some(hash) = batch.journal_hash {
            ensure!(
                self.filter_leases(&own_indexes, Marker::Journal(hash)).await? == named_indexes,
                "the import journal changed after the ledger recorded it, so some rows may have been paid"
            );
        }
        let mut leases = Vec::new();
        for index in own_indexes {
            leases.push(self.load_lease(index).await?);
        }
        Ok(BatchRecord { leases, same_content_index: other_indexes.last().copied(), lease_count })
    }

    pub async fn load_lease(&self, index: u32) -> Result<Lease> {
        let candidates =
            (0..4).flat_map(|offset| (0..=u8::MAX).map(move |byte| Marker::TimeByte(offset, byte)));
        let markers = candidates.chain([Marker::Retry]);
        let found = self.find_markers(markers.map(|marker| self.get_account_id(index, &marker))).await?;
        let mut bytes = [0; 4];
        for (byte, found) in bytes.iter_mut().zip(found.chunks(256)) {
            let values: Vec<_> = (0..=u8::MAX).filter(|value| found[usize::from(*value)]).collect();
            let [value] = values[..] else { bail!("the ledger's import lease {index} has no unique time") };
            *byte = value;
        }
        Ok(Lease { index, time_seconds: u32::from_be_bytes(bytes), is_retry: found[1024] })
    }

    /// Returns those of the lease `indexes` that belong to a batch with `name`.
    pub async fn filter_by_name(&self, indexes: &[u32], name: &BatchName) -> Result<Vec<u32>> {
        self.filter_leases(indexes, Marker::Name(name)).await
    }

    /// Returns `None` if another import took `index` first, or the request expired.
    pub async fn acquire_lease(
        &self,
        submitter: &Submitter,
        batch: &Batch,
        index: u32,
        is_retry: bool,
    ) -> Result<Option<Lease>> {
        // Rounding down would shorten the id window.
        let lease = Lease {
            index,
            time_seconds: self.reader.get_time_us().div_ceil(1_000_000).try_into()?,
            is_retry,
        };
        let time_bytes = (0..).zip(lease.time_seconds.to_be_bytes());
        let markers = [Marker::Exists, Marker::Name(&batch.name), Marker::Content(batch.content_hash)]
            .into_iter()
            .chain(time_bytes.map(|(offset, byte)| Marker::TimeByte(offset, byte)))
            .chain(batch.journal_hash.map(Marker::Journal))
            .chain(is_retry.then_some(Marker::Retry));
        // These ids have the lease's time, so a wrong clock cannot record a lease.
        let mut operations: Vec<_> = markers
            .map(|marker| {
                self.build_operation(TransferId::new(lease.get_time_ms(), rand::random()), index, &marker)
            })
            .collect();
        operations.iter_mut().rev().skip(1).for_each(|operation| operation.linked = true);
        match submitter.submit(operations).await?.swap_remove(0) {
            Outcome::Committed(receipt) => {
                self.reader.raise_floor_height(receipt.get_height());
                Ok(Some(lease))
            }
            Outcome::Rejected { reason: ResultCode::AccountExists, receipt } => {
                self.reader.raise_floor_height(receipt.get_height());
                Ok(None)
            }
            Outcome::Expired => Ok(None),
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

    /// Lets other imports proceed before `lease` expires. Any outcome is safe.
    pub async fn finish_lease(&self, submitter: &Submitter, lease: Lease) -> Result<()> {
        let window_us = self.reader.get_genesis().get_id_window_us(&TransferId::new(lease.get_time_ms(), 0));
        if self.reader.get_time_us() <= *window_us.end() && !self.is_finished(lease).await? {
            submitter
                .submit(vec![self.build_operation(generate_id(), lease.index, &Marker::Finished)])
                .await?;
        }
        Ok(())
    }

    pub async fn is_finished(&self, lease: Lease) -> Result<bool> {
        Ok(!self.filter_leases(&[lease.index], Marker::Finished).await?.is_empty())
    }

    async fn count_leases(&self) -> Result<u32> {
        let mut start = 0;
        loop {
            let ids =
                (start..start + LEASE_PROBE_COUNT).map(|index| self.get_account_id(index, &Marker::Exists));
            if let Some(offset) = self.find_markers(ids).await?.iter().position(|exists| !exists) {
                return Ok(start + offset as u32);
            }
            start += LEASE_PROBE_COUNT;
        }
    }

    async fn filter_leases(&self, indexes: &[u32], marker: Marker<'_>) -> Result<Vec<u32>> {
        let found =
            self.find_markers(indexes.iter().map(|index| self.get_account_id(*index, &marker))).await?;
        Ok(indexes.iter().zip(found).filter_map(|(index, exists)| exists.then_some(*index)).collect())
    }

    async fn find_markers(&self, account_ids: impl Iterator<Item = u64>) -> Result<Vec<bool>> {
        let currencies =
            read_currencies(&self.reader, account_ids).await.context("cannot read the batch records")?;
        Ok(currencies.iter().map(Option::is_some).collect())
    }

    fn build_operation(&self, id: TransferId, index: u32, marker: &Marker) -> Operation {
        Operation::new_open_account(
            id,
            self.get_account_id(index, marker),
            MARKER_CURRENCY,
            AccountKind::Wallet,
        )
    }

    fn get_account_id(&self, index: u32, marker: &Marker) -> u64 {
        let hash = MARKER_DOMAIN.hash_value(&(self.reader.get_genesis().get_cluster_id(), index, marker));
        u64::from_le_bytes(*hash.0.first_chunk().expect("32 bytes")) | MARKER_ID_PREFIX
    }
}
