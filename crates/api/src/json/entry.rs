//! A log entry with the columns of the export.

use attestlog_types::entry::EntryFields;
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Currency, Entry, FreezeDirection, Header, KeyHash, TransferId};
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
    /// `transfer`, `hold`, `capture`, `void`, `expire_hold`, `open_account`, `set_limits`, `freeze`, `unfreeze`,
    /// `add_signer`, `revoke_signer`, `set_permissions`, `record_batch`, `schedule_epoch`, `activate_epoch` or
    /// `cancel_epoch`. Only a committed `transfer` or `capture` moves money.
    kind: &'static str,
    /// For a committed capture or void, the hold's account. So is `credit`.
    debit: Decimal,
    credit: Decimal,
    /// For a committed transfer or capture, what moved.
    amount: Decimal,
    code: u16,
    /// 16 bytes in hex.
    #[schema(value_type = String)]
    reference: Hex<[u8; 16]>,
    linked: bool,
    /// The index of the key that signed the entry's envelope. 65535 in an `expire_hold`, which nobody signs.
    signer: u16,
    /// `committed` or `rejected` for an outcome; otherwise `duplicate_key`, `duplicate` or `out_of_window`.
    status: &'static str,
    /// Null unless `status` is `rejected`.
    #[schema(required)]
    reason: Option<&'static str>,
    /// The `amount` of the request, in an `up_to` transfer and in a capture that names one.
    #[serde(skip_serializing_if = "Option::is_none")]
    requested_amount: Option<Decimal>,
    /// What a committed capture, void or expiry gave back to the payer's available balance.
    #[serde(skip_serializing_if = "Option::is_none")]
    released_amount: Option<Decimal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, format = "uuid", required = false)]
    hold_id: Option<TransferId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    timeout_seconds: Option<u32>,
    /// A signed integer in decimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    min_balance: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_balance: Option<Decimal>,
    /// `debit` or `credit`, for a freeze or unfreeze that names one direction.
    #[serde(skip_serializing_if = "Option::is_none")]
    direction: Option<&'static str>,
    /// 16 bytes in hex, on the first member of a group.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    idempotency_key_hash: Option<KeyHash>,
    /// With the status `duplicate_key`: where the group that first used the key begins.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_position: Option<u64>,
    /// The id of the API token that asked for the entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    origin: Option<Hex<[u8; 8]>>,
    /// The permissions that the request was limited to.
    #[serde(skip_serializing_if = "Option::is_none")]
    mask: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    batch_content: Option<Hex<[u8; 16]>>,
    /// For a freeze or unfreeze that named both directions and changed only this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    changed_direction: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    previous_permissions: Option<u8>,
    /// The limits that a committed `set_limits` replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    previous_min_balance: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    previous_max_balance: Option<Decimal>,
    /// Only in `/v1/log`: the currency of the `debit` account. Null for operations that name no account, and for an
    /// entry that moved nothing and whose account may not have existed yet.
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
        let fields = EntryFields::from(&entry);
        Self {
            position,
            height,
            timestamp: Time(timestamp_us),
            id: operation.id,
            kind: operation.kind.get_name(),
            debit: Decimal(fields.debit),
            credit: Decimal(fields.credit),
            amount: Decimal(fields.amount),
            code: operation.code,
            reference: Hex(operation.reference),
            linked: operation.linked,
            signer,
            status: result.get_status(),
            reason: result.get_reason(),
            requested_amount: fields.requested_amount.map(Decimal),
            released_amount: fields.released_amount.map(Decimal),
            hold_id: fields.hold_id,
            timeout_seconds: fields.timeout_seconds,
            min_balance: fields.min_balance.map(|value| value.to_string()),
            max_balance: fields.max_balance.map(Decimal),
            direction: fields.direction.map(FreezeDirection::get_name),
            idempotency_key_hash: fields.idempotency_key_hash,
            first_position: fields.first_position,
            origin: fields.origin.map(|origin| Hex(origin.to_be_bytes())),
            mask: fields.mask.map(|mask| mask.0),
            batch_content: fields.batch_content.map(Hex),
            changed_direction: fields.changed_direction.map(FreezeDirection::get_name),
            previous_permissions: fields.previous_permissions.map(|permissions| permissions.0),
            previous_min_balance: fields.previous_min_balance.map(|value| value.to_string()),
            previous_max_balance: fields.previous_max_balance.map(Decimal),
            currency: None,
        }
    }
}
