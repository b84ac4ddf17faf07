//! The bodies of submissions, and their conversion to operations and envelopes.

use attestlog_api::Problem;
use attestlog_api::extract::check_item_count;
use attestlog_api::json::{Decimal, Hex};
use attestlog_types::{Envelope, MAX_ENVELOPE_OPERATIONS, Operation, TransferId};
use serde::Deserialize;
use utoipa::ToSchema;

/// A receipt is 4 kB or more of hex with 31 verifiers, so a reply holds a bounded number.
const MAX_REQUESTED_RECEIPTS: usize = 1024;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct TransferRequest {
    /// At most 1,024 with `receipts=true`.
    #[schema(min_items = 1, max_items = 8192)]
    transfers: Vec<Transfer>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Transfer {
    /// A UUIDv7 with the current time. Reuse it for every retry.
    #[schema(value_type = String, format = "uuid")]
    id: TransferId,
    debit: Decimal,
    credit: Decimal,
    /// Minor units.
    amount: Decimal,
    /// Ties this transfer to the next: the group succeeds or fails as one. False on the last.
    #[serde(default)]
    linked: bool,
    /// The caller's type code.
    #[serde(default)]
    #[schema(maximum = 65535)]
    code: u16,
    /// 16 bytes of the caller's, in hex.
    #[schema(value_type = Option<String>, pattern = "^[0-9a-fA-F]{32}$")]
    reference: Option<Hex<[u8; 16]>>,
}

impl From<Transfer> for Operation {
    fn from(Transfer { id, debit, credit, amount, linked, code, reference }: Transfer) -> Self {
        let reference = reference.map_or([0; 16], |reference| reference.0);
        Self { linked, code, reference, ..Self::new_transfer(id, debit.0, credit.0, amount.0) }
    }
}

impl TransferRequest {
    /// A zero amount or equal accounts are valid input: the ledger rejects them and logs the rejection.
    pub fn into_operations(self) -> Result<Vec<Operation>, Problem> {
        let transfer_count = self.transfers.len();
        check_item_count("transfers", transfer_count, MAX_ENVELOPE_OPERATIONS)?;
        if self.transfers[transfer_count - 1].linked {
            let problem = Problem::unprocessable("the last transfer has no next one to be linked to");
            return Err(problem.with_field(format!("transfers[{}].linked", transfer_count - 1)));
        }
        Ok(self.transfers.into_iter().map(Operation::from).collect())
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct EnvelopeRequest {
    /// The canonical signed envelope, in hex.
    #[schema(value_type = String, pattern = "^([0-9a-fA-F]{2})+$", min_length = 174, max_length = 999560)]
    envelope: Hex,
}

impl EnvelopeRequest {
    pub fn into_envelope(self) -> Result<Envelope, Problem> {
        Envelope::decode_without_key_checks(self.envelope.0.into())
            .map_err(|error| Problem::unprocessable(error.to_string()).with_field("envelope"))
    }
}

pub(crate) fn check_receipt_count(with_receipts: bool, operation_count: usize) -> Result<(), Problem> {
    if with_receipts && operation_count > MAX_REQUESTED_RECEIPTS {
        return Err(Problem::too_large(format!(
            "a reply holds at most {MAX_REQUESTED_RECEIPTS} receipts, not {operation_count}: \
             send fewer operations or set receipts=false"
        )));
    }
    Ok(())
}
