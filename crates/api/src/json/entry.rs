//! A log entry with the columns of the export.

use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Currency, Entry, Header, TransferId};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Decimal, Hex, Time};

/// One entry of the log.
#[derive(Debug, Serialize, ToSchema)]
pub struct LogEntry {
    position: u64,
    height: u64,
    /// The block's timestamp.
    #[schema(value_type = String, format = DateTime)]
    timestamp: Time,
    #[schema(value_type = String, format = "uuid")]
    id: TransferId,
    /// `transfer`, `open_account`, `freeze`, `unfreeze`, `add_signer` or `revoke_signer`.
    kind: &'static str,
    debit: Decimal,
    credit: Decimal,
    amount: Decimal,
    code: u16,
    /// 16 bytes in hex.
    #[schema(value_type = String)]
    reference: Hex<[u8; 16]>,
    linked: bool,
    /// The index of the key that signed the entry's envelope.
    signer: u16,
    /// `committed` or `rejected` for an outcome; otherwise `duplicate` or `out_of_window`.
    status: &'static str,
    /// Null unless `status` is `rejected`.
    #[schema(required)]
    reason: Option<&'static str>,
    /// Only in `/v1/log`: the currency of the `debit` account. Null for operations on signers, and for an entry
    /// that moved nothing and whose account may not have existed yet.
    // The feed relies on it being the last field.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    currency: Option<Option<Currency>>,
}

impl LogEntry {
    /// An entry has no currency by default, because its receipt proves none.
    pub fn with_currency(self, currency: Option<Currency>) -> Self {
        Self { currency: Some(currency), ..self }
    }

    /// `index` is the index of `entry` in the block with `header`.
    pub(crate) fn new(header: &Header, index: usize, entry: Entry) -> Self {
        let position = header.first_position + index as u64;
        LoggedEntry { position, height: header.height, timestamp_us: header.timestamp_us, entry }.into()
    }
}

impl From<LoggedEntry> for LogEntry {
    fn from(LoggedEntry { position, height, timestamp_us, entry }: LoggedEntry) -> Self {
        let Entry { operation, signer, result, .. } = entry;
        Self {
            position,
            height,
            timestamp: Time(timestamp_us),
            id: operation.id,
            kind: operation.kind.get_name(),
            debit: Decimal(operation.debit),
            credit: Decimal(operation.credit),
            amount: Decimal(operation.amount),
            code: operation.code,
            reference: Hex(operation.reference),
            linked: operation.linked,
            signer,
            status: result.get_status(),
            reason: result.get_reason(),
            currency: None,
        }
    }
}
