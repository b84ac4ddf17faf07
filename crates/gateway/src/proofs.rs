//! The proofs in binary replies, for a caller that does not trust this gateway.

use std::collections::HashMap;

use attestlog_client::{LookupResult, Reader, Receipt, UnknownReason};
use attestlog_types::wire::{MAX_LOOKUP_IDS, RelayedAnswer};
use attestlog_types::{AbsenceStatement, BlockReceipt, Operation, TransferId};

pub(crate) async fn prove_lookup(
    reader: &Reader,
    ids: &[TransferId],
    results: &[LookupResult],
) -> RelayedAnswer {
    let (mut relayed, mut receipts, mut absent_ids) = (RelayedAnswer::default(), Vec::new(), Vec::new());
    for (&id, result) in ids.iter().zip(results) {
        match result {
            LookupResult::Found(receipt) => receipts.push(receipt),
            LookupResult::Expired | LookupResult::Unknown(UnknownReason::BeforeGenesis) => {
                absent_ids.push(id)
            }
            LookupResult::Unknown(UnknownReason::HistoryPruned) => {
                relayed.answer.unavailable.push(id);
                relayed.answer.pruned.push(id);
            }
            LookupResult::Unconfirmed => relayed.answer.unavailable.push(id),
            LookupResult::Pending | LookupResult::Unknown(UnknownReason::IdTooOld) => {}
        }
    }
    relayed.answer.receipts = merge_receipts(receipts.into_iter(), |_| true);
    relayed.expiry_proof = prove_absence(reader, &absent_ids).await;
    relayed
}

/// Proves the entries of `receipts` and those of their neighbors in linked groups that it `can_disclose`. It discloses
/// no other entry, although the submitter's receipts also cover other callers' operations.
pub(crate) fn merge_receipts<'a>(
    receipts: impl Iterator<Item = &'a Receipt>,
    can_disclose: impl Fn(&Operation) -> bool,
) -> Vec<BlockReceipt> {
    let mut selections = HashMap::<*const BlockReceipt, (&BlockReceipt, Vec<usize>)>::new();
    for (receipt, index) in receipts.map(Receipt::get_block_receipt) {
        let (_, indexes) = selections.entry(&**receipt).or_insert((receipt, Vec::new()));
        indexes.extend(
            iter_proven_indexes(receipt, index)
                .filter(|it| *it == index || can_disclose(&receipt.entries[*it].operation)),
        );
    }
    let select_entries = |(receipt, mut indexes): (&BlockReceipt, Vec<usize>)| {
        indexes.sort_unstable();
        indexes.dedup();
        receipt.select_entries(&indexes).expect("the proof was verified")
    };
    selections.into_values().map(select_entries).collect()
}

/// Returns the operations that [`merge_receipts`] discloses for `receipt`.
pub(crate) fn iter_proven_operations(receipt: &Receipt) -> impl Iterator<Item = &Operation> {
    let (receipt, index) = receipt.get_block_receipt();
    iter_proven_indexes(receipt, index).map(|index| &receipt.entries[index].operation)
}

fn iter_proven_indexes(receipt: &BlockReceipt, index: usize) -> impl Iterator<Item = usize> + use<> {
    [receipt.find_linked_predecessor(index), Some(index), receipt.find_linked_successor(index)]
        .into_iter()
        .flatten()
}

/// Returns the verifiers' statements about `ids`. Without them the caller sees those ids as pending, and asks again.
pub(crate) async fn prove_absence(reader: &Reader, ids: &[TransferId]) -> Vec<AbsenceStatement> {
    let mut statements = Vec::new();
    for ids in ids.chunks(MAX_LOOKUP_IDS) {
        match reader.collect_absence_statements(ids).await {
            Ok(collected) => statements.extend(collected),
            Err(error) => tracing::debug!(%error, "cannot collect absence statements"),
        }
    }
    statements
}
