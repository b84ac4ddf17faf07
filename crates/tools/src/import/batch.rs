//! What identifies a batch and its rows, independent of the file that holds them.

use std::collections::HashMap;
use std::fmt;
use std::ops::{Range, RangeInclusive};

use attestlog_types::{Domain, Genesis, Hash, Operation, TransferId};
use borsh::BorshSerialize;

use super::input::{InputRow, list_groups};
use crate::cutoff::format_time;

const CONTENT_DOMAIN: Domain = Domain::new("attestlog/1/import-content");
const ROW_ID_DOMAIN: Domain = Domain::new("attestlog/1/import-row");

#[derive(Clone, Debug, PartialEq, BorshSerialize)]
pub enum BatchName {
    /// Without `--batch`, the content alone identifies a batch.
    Unnamed,
    Named(String),
    /// Release 0.1.0 began the batch. This is the first id in its journal.
    Journal(TransferId),
}

pub struct Batch {
    pub name: BatchName,
    pub content_hash: Hash,
    /// With `BatchName::Journal`, the hash of the journal's ids.
    pub journal_hash: Option<Hash>,
}

/// Rows with the same debit, credit and amount are the same payment. The reference is left out, because a
/// spreadsheet may drop its leading zeros and a copy may lack the column.
pub type PaymentKey = (u64, u64, u64);

pub fn get_payment_key(operation: &Operation) -> PaymentKey {
    (operation.debit, operation.credit, operation.amount)
}

/// Numbers the rows that share a `PaymentKey`, and returns the content hash. Neither depends on the order of
/// the linked groups.
pub fn identify_rows(rows: &mut [InputRow]) -> Hash {
    let hash_group = |group: Range<usize>| {
        let operations: Vec<_> = rows[group.clone()].iter().map(|row| row.operation).collect();
        (CONTENT_DOMAIN.hash_value(&operations).0, group)
    };
    let mut groups: Vec<_> = list_groups(rows).into_iter().map(hash_group).collect();
    groups.sort_unstable_by_key(|(hash, group)| (*hash, group.start));
    let (mut hasher, mut counts) = (CONTENT_DOMAIN.create_hasher(), HashMap::<PaymentKey, u32>::new());
    for (hash, group) in groups {
        hasher.update(&hash);
        for row in &mut rows[group] {
            let count = counts.entry(get_payment_key(&row.operation)).or_default();
            row.occurrence = *count;
            *count += 1;
        }
    }
    Hash(hasher.finalize().into())
}

/// A batch's right to send rows for one id window. Its index and time determine the id of every row, so any
/// machine can find the outcomes, and concurrent imports send the same ids.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lease {
    /// The index of its record among those of all batches.
    pub index: u64,
    pub time_ms: u64,
    /// From 1. A lease with a higher number than the one before sends the rejected rows again.
    pub attempt: u32,
}

impl Lease {
    pub fn derive_id(self, row: &InputRow) -> TransferId {
        self.derive_key_id(get_payment_key(&row.operation), row.occurrence)
    }

    pub fn derive_key_id(self, key: PaymentKey, occurrence: u32) -> TransferId {
        let hash = ROW_ID_DOMAIN.hash_value(&(self.index, key, occurrence));
        TransferId::new(self.time_ms, u128::from_le_bytes(*hash.0.first_chunk().expect("32 bytes")))
    }

    /// Returns the timestamps of the blocks that can hold its record and its rows.
    pub fn get_window_us(self, genesis: &Genesis) -> RangeInclusive<u64> {
        genesis.get_id_window_us(&TransferId::new(self.time_ms, 0))
    }
}

impl fmt::Display for Lease {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&format_time(self.time_ms * 1000))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the content hash, and each row's code with its id, sorted.
    fn identify_codes(codes: &[u16]) -> (Hash, Vec<(u16, TransferId)>) {
        let payment = Operation::new_transfer(TransferId::new(0, 0), 1, 2, 5);
        let create_row =
            |code: &u16| InputRow::new(0, Operation { code: *code, linked: *code == 9, ..payment });
        let mut rows: Vec<_> = codes.iter().map(create_row).collect();
        let hash = identify_rows(&mut rows);
        let lease = Lease { index: 3, time_ms: 1_800_000_000_000, attempt: 1 };
        let mut ids: Vec<_> = rows.iter().map(|row| (row.operation.code, lease.derive_id(row))).collect();
        ids.sort();
        (hash, ids)
    }

    #[test]
    fn ids_and_content_hash_ignore_group_order_but_not_group_membership() {
        let (hash, mut ids) = identify_codes(&[1, 1, 9, 2, 3]);
        assert_eq!(identify_codes(&[3, 9, 2, 1, 1]), (hash, ids.clone()));
        assert_ne!(identify_codes(&[1, 1, 9, 3, 2]).0, hash);
        assert_ne!(identify_codes(&[1, 9, 2, 3]).0, hash);
        ids.sort_by_key(|(_, id)| *id);
        assert!(ids.is_sorted_by(|first, second| first.1 < second.1));
    }
}
