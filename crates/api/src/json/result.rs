//! What is known about one id.

use std::collections::{BTreeMap, HashMap, HashSet};

use attestlog_types::receipt::UnknownReason;
use attestlog_types::{BlockReceipt, Effect, Entry, Operation, ReceiptSplitter, ResultCode, TransferId};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Decimal, Hex, LogEntry};
use crate::IdState;

/// Every status but `pending` is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferStatus {
    Committed,
    Rejected,
    Expired,
    Pending,
    Conflict,
    Unknown,
    /// Only in a lookup: the id was a retry under an idempotency key, whose outcome is at `first_position`.
    DuplicateKey,
}

/// The state of one id.
#[derive(Debug, Serialize, ToSchema)]
pub struct TransferResult {
    /// Under an idempotency key, the id of the attempt that has the outcome.
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    pub status: TransferStatus,
    /// Why the status is `rejected`; for `unknown`, `history_pruned`, `before_genesis` or `id_too_old`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// What a committed `up_to` transfer or capture moved.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Decimal, required = false)]
    pub amount: Option<Decimal>,
    /// With `duplicate_key`: the log position of the group that has the key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_position: Option<u64>,
    /// Present and true if the request's linked group is not the one in the log.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub group_differs: bool,
    /// An explanation for logs and people. It proves nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// The log position of the id's outcome.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<u64>,
    /// The height of the block that holds `position`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<u64>,
    /// The entry that `receipt` proves.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entry: Option<Box<LogEntry>>,
    /// The canonical encoding, in hex, of a `RangeReceipt` for this entry alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub receipt: Option<Hex>,
}

impl TransferResult {
    pub fn without_outcome(id: TransferId, status: TransferStatus) -> Self {
        Self {
            id,
            status,
            reason: None,
            amount: None,
            first_position: None,
            group_differs: false,
            detail: None,
            position: None,
            height: None,
            entry: None,
            receipt: None,
        }
    }

    pub fn new_unknown(id: TransferId, reason: UnknownReason) -> Self {
        let result = Self::without_outcome(id, TransferStatus::Unknown);
        Self { reason: Some(reason.get_name()), detail: Some(reason.to_string()), ..result }
    }

    /// Describes `entry`, which is an outcome.
    pub fn from_outcome(entry: &Entry, position: u64, height: u64) -> Self {
        let (id, result) = (entry.operation.id, entry.result);
        assert!(result.is_outcome(), "{result:?} of id {id} is not an outcome");
        let status = match result {
            ResultCode::Committed => TransferStatus::Committed,
            ResultCode::DuplicateKey => TransferStatus::DuplicateKey,
            _ => TransferStatus::Rejected,
        };
        let (amount, first_position) = match entry.effect {
            Some(Effect::DuplicateKey { first_position }) => (None, Some(first_position)),
            Some(_) => (entry.get_movement().map(|movement| Decimal(movement.amount)), None),
            None => (None, None),
        };
        let (reason, position, height) = (result.get_reason(), Some(position), Some(height));
        Self { reason, amount, first_position, position, height, ..Self::without_outcome(id, status) }
    }
}

/// A log entry that is adjacent to a requested one, in the same linked group.
#[derive(Debug, Serialize, ToSchema)]
pub struct LinkedEntry {
    entry: LogEntry,
    /// The canonical encoding, in hex, of a `RangeReceipt` for this entry alone.
    #[schema(value_type = String)]
    receipt: Hex,
}

/// Builds the results of one reply, hashing each block receipt once however many results it proves.
#[derive(Default)]
pub struct ResultBuilder<'a> {
    /// By the address of the receipt.
    splitters: HashMap<usize, Option<ReceiptSplitter<'a>>>,
    /// By position: the group neighbors of the outcomes that were described with receipts.
    neighbors: BTreeMap<u64, (&'a BlockReceipt, usize)>,
}

impl<'a> ResultBuilder<'a> {
    /// `IdState::Unavailable` is `pending`, which the caller must qualify.
    pub fn describe_state(
        &mut self,
        id: TransferId,
        state: &'a IdState,
        with_receipt: bool,
    ) -> TransferResult {
        match state {
            IdState::Logged { receipt, index } => self.describe_outcome(receipt, *index, with_receipt),
            IdState::Expired => TransferResult::without_outcome(id, TransferStatus::Expired),
            IdState::Unknown(reason) => TransferResult::new_unknown(id, *reason),
            IdState::Pending | IdState::Unavailable => {
                TransferResult::without_outcome(id, TransferStatus::Pending)
            }
        }
    }

    /// Describes the outcome `receipt.entries[index]`. Panics unless that entry exists and is an outcome.
    pub fn describe_outcome(
        &mut self,
        receipt: &'a BlockReceipt,
        index: usize,
        with_receipt: bool,
    ) -> TransferResult {
        let (header, entry) = (&receipt.finality.header, receipt.entries[index]);
        let position = receipt.get_position(index);
        let mut result = TransferResult::from_outcome(&entry, position, header.height);
        if with_receipt {
            let proven = self.prove_entry(receipt, index);
            (result.entry, result.receipt) =
                proven.map(|proven| (Box::new(proven.entry), proven.receipt)).unzip();
            let neighbors = [receipt.find_linked_predecessor(index), receipt.find_linked_successor(index)];
            let neighbors = neighbors.into_iter().flatten();
            self.neighbors.extend(neighbors.map(|index| (receipt.get_position(index), (receipt, index))));
        }
        result
    }

    pub(super) fn retain_neighbors(&mut self, predicate: impl Fn(&Operation) -> bool) {
        self.neighbors.retain(|_, (receipt, index)| predicate(&receipt.entries[*index].operation));
    }

    /// Returns the group neighbors of the outcomes described with receipts, except those with `requested_ids`.
    pub fn describe_linked_entries(
        self,
        requested_ids: impl Iterator<Item = TransferId>,
    ) -> Vec<LinkedEntry> {
        self.iter_linked_entries(requested_ids).collect()
    }

    /// Like [`Self::describe_linked_entries`], but encodes each receipt on demand.
    pub(super) fn iter_linked_entries(
        mut self,
        requested_ids: impl Iterator<Item = TransferId>,
    ) -> impl Iterator<Item = LinkedEntry> {
        let neighbors = std::mem::take(&mut self.neighbors);
        let requested_ids = if neighbors.is_empty() { HashSet::new() } else { requested_ids.collect() };
        neighbors
            .into_values()
            .filter(move |(receipt, index)| !requested_ids.contains(&receipt.entries[*index].operation.id))
            .filter_map(move |(receipt, index)| self.prove_entry(receipt, index))
    }

    fn prove_entry(&mut self, receipt: &'a BlockReceipt, index: usize) -> Option<LinkedEntry> {
        let address = std::ptr::from_ref(receipt).addr();
        let splitter = self.splitters.entry(address).or_insert_with(|| receipt.create_splitter()).as_ref()?;
        Some(LinkedEntry {
            receipt: Hex::encode_value(&splitter.extract_entry(index)?),
            entry: LogEntry::new(
                &receipt.finality.header,
                receipt.indexes[index] as usize,
                receipt.entries[index],
            ),
        })
    }
}
