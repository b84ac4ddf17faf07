//! The bodies of submissions, and their conversion to operations and envelopes.

mod binary;
mod fields;
mod headers;
mod schema;

use attestlog_api::Problem;
use attestlog_api::extract::{JsonRequest, check_item_count};
use attestlog_api::json::Hex;
use attestlog_client::{Reader, generate_id};
use attestlog_config::{Scope, TokenGrant};
use attestlog_types::{
    AccountKind, Envelope, KeyHash, MAX_ENVELOPE_BYTES, MAX_ENVELOPE_OPERATIONS, Operation, OperationKind,
    Permissions, TransferId,
};
use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::ToSchema;

pub(crate) use binary::decode_operations;
use fields::{Kind, OperationFields};
pub(crate) use headers::{CompatiblePackage, KeyHeader, NamespaceHeader};
use headers::{KEY_HEADER, refuse_key_header};
use schema::{AnyOperation, Transfer};

/// A receipt is 4 kB or more of hex with 31 verifiers, so a reply holds a bounded number.
const MAX_REQUESTED_RECEIPTS: usize = 1024;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct TransferRequest {
    /// At most 1,024 with `receipts=true`.
    #[schema(value_type = Vec<Transfer>, min_items = 1, max_items = 8192)]
    transfers: Vec<OperationFields>,
}

impl JsonRequest for TransferRequest {
    const MAX_ITEMS: usize = MAX_ENVELOPE_OPERATIONS;
}

impl TransferRequest {
    pub fn into_operations(self, grant: &TokenGrant, header: KeyHeader) -> Result<ParsedOperations, Problem> {
        let converter = Converter::new("transfers", Some(Kind::Transfer), grant, header)?;
        converter.convert_items(&self.transfers)
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct OperationRequest {
    /// At most 1,024 with `receipts=true`.
    #[schema(value_type = Vec<AnyOperation>, min_items = 1, max_items = 8192)]
    operations: Vec<OperationFields>,
}

impl JsonRequest for OperationRequest {
    const MAX_ITEMS: usize = MAX_ENVELOPE_OPERATIONS;
}

impl OperationRequest {
    pub fn into_operations(self, grant: &TokenGrant, header: KeyHeader) -> Result<ParsedOperations, Problem> {
        Converter::new("operations", None, grant, header)?.convert_items(&self.operations)
    }
}

pub(crate) struct ParsedOperations {
    operations: Vec<Operation>,
    /// The members of keyed groups that came without an id.
    missing_id_indexes: Vec<usize>,
}

impl ParsedOperations {
    /// An id bounds the time in which its request can pay, so it must not come from this machine's wall clock.
    pub async fn generate_missing_ids(mut self, reader: &Reader) -> Result<Vec<Operation>, Problem> {
        if !self.missing_id_indexes.is_empty() {
            reader.read_time_us().await.ok_or_else(|| {
                Problem::unavailable(
                    "cannot generate ids, because no quorum has told the gateway the time yet",
                )
            })?;
            for index in self.missing_id_indexes {
                self.operations[index].id = generate_id();
            }
        }
        Ok(self.operations)
    }
}

/// Converts the items of one request, and marks each with the token's origin and mask.
struct Converter<'a> {
    array_name: &'static str,
    /// The route's only kind, if it has one.
    route_kind: Option<Kind>,
    grant: &'a TokenGrant,
    /// From the header. It makes the request one linked group.
    request_key: Option<KeyHash>,
}

impl<'a> Converter<'a> {
    fn new(
        array_name: &'static str,
        route_kind: Option<Kind>,
        grant: &'a TokenGrant,
        header: KeyHeader,
    ) -> Result<Self, Problem> {
        let request_key =
            header.key.map(|text| KeyHash::for_submission(&grant.key_namespace, &text)).transpose();
        let request_key = request_key.map_err(|error| refuse_key_header(&error.0))?;
        Ok(Self { array_name, route_kind, grant, request_key })
    }

    fn convert_items(&self, items: &[OperationFields]) -> Result<ParsedOperations, Problem> {
        check_item_count(self.array_name, items.len(), MAX_ENVELOPE_OPERATIONS)?;
        let mut operations: Vec<Operation> = Vec::with_capacity(items.len());
        let (mut is_group_keyed, mut missing_id_indexes) = (false, Vec::new());
        for (index, item) in items.iter().enumerate() {
            let locate = |field: &str, problem: Problem| {
                problem.with_field(format!("{}[{index}].{field}", self.array_name))
            };
            let refuse = |(field, cause): (&str, String)| locate(field, Problem::unprocessable(cause));
            let kind = self.resolve_kind(item).map_err(|cause| refuse(("kind", cause.into())))?;
            check_access(self.grant, kind, item.account_kind)
                .map_err(|(field, cause)| locate(field, Problem::new(StatusCode::FORBIDDEN, cause)))?;
            let is_first = operations.last().is_none_or(|previous| !previous.linked);
            let idempotency_key =
                self.resolve_key(item, is_first).map_err(|cause| refuse(("idempotency_key", cause)))?;
            is_group_keyed = if is_first { idempotency_key.is_some() } else { is_group_keyed };
            missing_id_indexes.extend(item.id.is_none().then_some(index));
            let id = item.id.or(is_group_keyed.then_some(TransferId::new(0, 0))).ok_or_else(|| {
                refuse(("id", "missing field, which a group without an idempotency key requires".into()))
            })?;
            let operation = item.build_operation(kind, id).map_err(refuse)?;
            let linked = self
                .resolve_link(item, index + 1 == items.len())
                .map_err(|cause| refuse(("linked", cause.into())))?;
            operations.push(mark_operation(self.grant, Operation { linked, idempotency_key, ..operation }));
        }
        Ok(ParsedOperations { operations, missing_id_indexes })
    }

    fn resolve_kind(&self, item: &OperationFields) -> Result<Kind, &'static str> {
        match (item.kind, self.route_kind) {
            (Some(kind), Some(route_kind)) if kind != route_kind => {
                Err("send other kinds than transfer to /v1/operations")
            }
            (kind, route_kind) => kind.or(route_kind).ok_or("missing field"),
        }
    }

    fn resolve_key(&self, item: &OperationFields, is_first: bool) -> Result<Option<KeyHash>, String> {
        let Some(text) = &item.idempotency_key else { return Ok(self.request_key.filter(|_| is_first)) };
        let key =
            KeyHash::for_submission(&self.grant.key_namespace, text).map_err(|error| error.to_string())?;
        if self.request_key.is_some_and(|request_key| request_key != key) {
            return Err(format!("it differs from the header {KEY_HEADER}, which names the whole request"));
        }
        is_first
            .then_some(Some(key))
            .ok_or_else(|| "only the first member of a linked group takes a key".into())
    }

    fn resolve_link(&self, item: &OperationFields, is_last: bool) -> Result<bool, &'static str> {
        let is_implied = self.request_key.is_some() && !is_last;
        match item.linked {
            Some(true) if is_last => Err("the last operation has no next one to be linked to"),
            Some(false) if is_implied => {
                Err("it is false, but the header Idempotency-Key makes the request one linked group; \
                 for separate groups, give each an idempotency_key instead")
            }
            linked => Ok(linked.unwrap_or(is_implied)),
        }
    }
}

/// The ledger checks the rest through the mask: whether the debit account is an issuer depends on its state.
fn check_access(
    grant: &TokenGrant,
    kind: Kind,
    account_kind: Option<AccountKind>,
) -> Result<(), (&'static str, String)> {
    let (scope, kind_name) = (kind.get_scope(), kind.get_fields().0);
    if !grant.has_scope(scope) {
        let cause =
            format!("{kind_name} needs the {} scope, which the token does not have", scope.get_name());
        return Err(("kind", cause));
    }
    if kind == Kind::OpenAccount && account_kind == Some(AccountKind::Issuer) {
        let cause = "no token scope opens an issuer; run `attestlog open-account --issuer` with an administrator's key";
        return Err(("account_kind", cause.into()));
    }
    Ok(())
}

fn find_kind(operation: &Operation) -> Option<Kind> {
    Kind::ALL.into_iter().find(|kind| kind.get_fields().0 == operation.kind.get_name())
}

/// Returns whether the reply to a submission under `grant` may show the logged `operation`.
pub(crate) fn can_disclose(grant: &TokenGrant, operation: &Operation) -> bool {
    let is_lookup_member = operation.kind == OperationKind::Void && operation.mask == Permissions(0);
    grant.has_scope(Scope::Read)
        || (is_lookup_member && operation.origin == grant.origin)
        || find_kind(operation).is_some_and(|kind| grant.has_scope(kind.get_scope()))
}

/// Sets the origin and the mask, which no request may choose.
fn mark_operation(grant: &TokenGrant, operation: Operation) -> Operation {
    Operation { origin: grant.origin, mask: grant.get_mask(), ..operation }
}

/// Returns an operation of a binary request as the gateway signs it for `grant`.
fn authorize_operation(grant: &TokenGrant, operation: Operation) -> Result<Operation, Problem> {
    let refuse = |cause| refuse_operation(&operation, cause);
    let name = operation.kind.get_name();
    let kind = find_kind(&operation)
        .ok_or_else(|| refuse(format!("no token scope allows {name}; sign it with a key of your own")))?;
    check_access(grant, kind, Some(operation.get_account_settings().1))
        .map_err(|(_, cause)| refuse(cause))?;
    Ok(mark_operation(grant, operation))
}

/// `key` is the text of the idempotency key of `operation`, without which a token could use another namespace's keys.
fn check_key_text(grant: &TokenGrant, operation: &Operation, key: Option<&str>) -> Result<(), Problem> {
    let key = key.map(|key| KeyHash::for_submission(&grant.key_namespace, key)).transpose();
    if operation.idempotency_key != key.map_err(|error| Problem::unprocessable(error.0))? {
        return Err(refuse_namespace(grant, operation));
    }
    Ok(())
}

fn refuse_namespace(grant: &TokenGrant, operation: &Operation) -> Problem {
    let namespace = &grant.key_namespace;
    refuse_operation(
        operation,
        format!(
            "its key is not in the token's namespace; create a token with the client's --key-namespace, or, only if \
             the client has paid no key that it may retry, set key_namespace to {namespace}"
        ),
    )
}

fn refuse_operation(operation: &Operation, cause: String) -> Problem {
    Problem::new(StatusCode::FORBIDDEN, format!("operation {}: {cause}", operation.id))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct EnvelopeRequest {
    /// The canonical signed envelope, in hex.
    #[schema(value_type = String, pattern = "^([0-9a-fA-F]{2})+$", min_length = 174, max_length = 1687688)]
    envelope: Hex,
}

impl JsonRequest for EnvelopeRequest {
    const MAX_ITEMS: usize = 0;
    const MAX_VALUE_BYTES: usize = "0x".len() + 2 * MAX_ENVELOPE_BYTES;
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
