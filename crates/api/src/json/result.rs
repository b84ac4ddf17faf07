//! What is known about one id.

use std::collections::HashMap;

use attestlog_types::{BlockReceipt, ReceiptSplitter, ResultCode, TransferId};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Hex, LogEntry};

/// Every status but `pending` is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferStatus {
    Committed,
    Rejected,
    Expired,
    Pending,
    Conflict,
}

/// The state of one id.
#[derive(Debug, Serialize, ToSchema)]
pub struct TransferResult {
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    pub status: TransferStatus,
    /// Why the status is `rejected`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// A diagnosis of `pending`, for logs. It proves nothing.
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
            detail: None,
            position: None,
            height: None,
            entry: None,
            receipt: None,
        }
    }

    /// Describes the outcome `result` of `id`.
    pub fn from_outcome(id: TransferId, result: ResultCode, position: u64, height: u64) -> Self {
        assert!(result.is_outcome(), "{result:?} of id {id} is not an outcome");
        let is_committed = result == ResultCode::Committed;
        let status = if is_committed { TransferStatus::Committed } else { TransferStatus::Rejected };
        let (position, height) = (Some(position), Some(height));
        Self { reason: result.get_reason(), position, height, ..Self::without_outcome(id, status) }
    }
}

/// Builds the results of one reply, hashing each block receipt once however many results it proves.
#[derive(Default)]
pub struct ResultBuilder<'a> {
    /// By the address of the receipt.
    splitters: HashMap<*const BlockReceipt, Option<ReceiptSplitter<'a>>>,
}

impl<'a> ResultBuilder<'a> {
    /// Describes the outcome `receipt.entries[index]`. Panics unless that entry exists and is an outcome.
    pub fn describe_outcome(
        &mut self,
        receipt: &'a BlockReceipt,
        index: usize,
        with_receipt: bool,
    ) -> TransferResult {
        let (header, entry) = (&receipt.finality.header, receipt.entries[index]);
        let position = receipt.get_position(index);
        let mut result =
            TransferResult::from_outcome(entry.operation.id, entry.result, position, header.height);
        if with_receipt {
            let splitter = self.splitters.entry(receipt).or_insert_with(|| receipt.create_splitter());
            let single_receipt = splitter.as_ref().and_then(|splitter| splitter.extract_entry(index));
            result.receipt = single_receipt.as_ref().map(Hex::encode_value);
            result.entry = Some(Box::new(LogEntry::new(header, receipt.indexes[index] as usize, entry)));
        }
        result
    }
}
