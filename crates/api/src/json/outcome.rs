//! The JSON form of the verifying client's answers, for the gateway and the command line.

use attestlog_client::{LookupResult, Outcome, Receipt};
use attestlog_types::Operation;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Hex, LinkedEntry, ResultBuilder, TransferResult, TransferStatus};
use crate::IdState;

const GROUP_CONFLICT_DETAIL: &str = "an id of this linked group was logged in a group with other members, so \
    this request changed nothing; the logged group may have paid it, so check `entry` and `linked_entries` \
    before using a new id";
const GROUP_SUFFIX_DETAIL: &str = "it committed earlier, in a linked group that also had members before it";
pub const UNDISCLOSED_ENTRY_DETAIL: &str = "the id or the idempotency key belongs to a logged group with an \
    operation that the token's scopes do not cover, so this request changed nothing";

#[derive(Serialize, ToSchema)]
pub struct SubmitResults {
    /// In the request's order.
    pub results: Vec<TransferResult>,
    /// Entries that the log links to those of `results`, and whose ids the request does not name.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub linked_entries: Vec<LinkedEntry>,
    /// With `receipts=true`: the canonical list of `EpochProof`s from `known_epoch` on, in hex. Absent if it is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub epoch_proofs: Option<Hex>,
}

impl SubmitResults {
    /// `outcomes` are those of `operations`. A conflict has its receipt even without `with_receipts`.
    pub fn new(operations: &[Operation], outcomes: &[Outcome], with_receipts: bool) -> Self {
        Self::with_filter(operations, outcomes, with_receipts, |_| true)
    }

    /// Describes `outcomes`, which all have a receipt, without the request that they answer.
    pub fn from_logged(outcomes: &[Outcome], with_receipts: bool) -> Self {
        let receipts = outcomes.iter().filter_map(Outcome::get_receipt);
        Self::new(
            &Vec::from_iter(receipts.map(|receipt| receipt.get_entry().operation)),
            outcomes,
            with_receipts,
        )
    }

    /// Like [`Self::new`], but shows nothing of another request's entry unless `can_disclose` its operation.
    pub fn with_filter(
        operations: &[Operation],
        outcomes: &[Outcome],
        with_receipts: bool,
        can_disclose: impl Fn(&Operation) -> bool,
    ) -> Self {
        let mut builder = ResultBuilder::default();
        let results =
            Vec::from_iter(iter_results(&mut builder, operations, outcomes, with_receipts, &can_disclose));
        builder.retain_neighbors(can_disclose);
        let linked_entries = builder.describe_linked_entries(results.iter().map(|result| result.id));
        Self { results, linked_entries, epoch_proofs: None }
    }

    /// Returns about how many receipts [`Self::new`] encodes, which is most of its work.
    pub fn count_receipts(outcomes: &[Outcome], with_receipts: bool) -> usize {
        outcomes.iter().filter(|outcome| with_receipts || outcome.is_conflict()).count()
    }
}

/// Describes each outcome on demand, and leaves its group neighbors in `builder`.
pub(super) fn iter_results<'a>(
    builder: &mut ResultBuilder<'a>,
    operations: &[Operation],
    outcomes: &'a [Outcome],
    with_receipts: bool,
    can_disclose: impl Fn(&Operation) -> bool,
) -> impl Iterator<Item = TransferResult> {
    let (mut starts_group, mut is_suffix) = (true, false);
    operations.iter().zip(outcomes).map(move |(operation, outcome)| {
        if std::mem::replace(&mut starts_group, !operation.linked) {
            is_suffix = follows_linked_entry(outcome);
        }
        let conflicting = outcome.get_receipt().filter(|_| outcome.is_conflict());
        if conflicting.is_some_and(|receipt| !can_disclose(&receipt.get_entry().operation)) {
            let result = TransferResult::without_outcome(operation.id, TransferStatus::Conflict);
            return TransferResult { detail: Some(UNDISCLOSED_ENTRY_DETAIL.into()), ..result };
        }
        let with_receipt = with_receipts || outcome.is_conflict();
        let mut result = describe_outcome(builder, operation, outcome, with_receipt);
        if is_suffix && result.status == TransferStatus::Committed {
            (result.group_differs, result.detail) = (true, Some(GROUP_SUFFIX_DETAIL.into()));
        }
        result
    })
}

fn follows_linked_entry(outcome: &Outcome) -> bool {
    outcome.get_receipt().is_some_and(|receipt| receipt.get_linked_predecessor().is_some())
}

fn describe_outcome<'a>(
    builder: &mut ResultBuilder<'a>,
    operation: &Operation,
    outcome: &'a Outcome,
    with_receipt: bool,
) -> TransferResult {
    let mut describe_receipt = |receipt: &'a Receipt| {
        let (block_receipt, index) = receipt.get_block_receipt();
        builder.describe_outcome(block_receipt, index, with_receipt)
    };
    let describe_status = |status| TransferResult::without_outcome(operation.id, status);
    // The entry's own status and reason remain in `entry`.
    let mark_conflict =
        |result| TransferResult { status: TransferStatus::Conflict, reason: None, amount: None, ..result };
    match outcome {
        Outcome::Committed(receipt) | Outcome::Rejected { receipt, .. } => describe_receipt(receipt),
        Outcome::Conflict(receipt) => mark_conflict(describe_receipt(receipt)),
        Outcome::GroupConflict(receipt) => TransferResult {
            group_differs: true,
            detail: Some(GROUP_CONFLICT_DETAIL.into()),
            ..receipt
                .as_ref()
                .map(describe_receipt)
                .map_or(describe_status(TransferStatus::Conflict), mark_conflict)
        },
        Outcome::Expired => describe_status(TransferStatus::Expired),
        Outcome::Unknown(reason) => TransferResult::new_unknown(operation.id, *reason),
        Outcome::Pending(cause) => {
            TransferResult { detail: Some(cause.to_string()), ..describe_status(TransferStatus::Pending) }
        }
    }
}

impl From<LookupResult> for IdState {
    fn from(result: LookupResult) -> Self {
        match result {
            LookupResult::Found(receipt) => {
                let (block_receipt, index) = receipt.get_block_receipt();
                Self::Logged { receipt: block_receipt.clone(), index }
            }
            LookupResult::Expired => Self::Expired,
            LookupResult::Unknown(reason) => Self::Unknown(reason),
            LookupResult::Pending => Self::Pending,
            LookupResult::Unconfirmed => Self::Unavailable,
        }
    }
}
