//! Continues a batch with a file in which rejected rows were corrected. The log says which rows it has paid.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use anyhow::{Context, Result, bail, ensure};
use attestlog_client::Reader;
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Operation, ResultCode};

use super::batch::{Lease, PaymentKey, get_payment_key};
use super::input::list_groups;
use super::lease_scan::scan_lease;
use super::progress::{Group, Progress, RowOutcome, RowState};

struct PaidRow {
    logged: LoggedEntry,
    attempt: u32,
}

/// Gives the rows that `leases` paid their outcomes, and leaves the others to the next attempt. `leases` are those
/// of the batch's earlier files, and the last is finished. Fails if the file changes anything but rejected rows.
pub async fn apply_correction(reader: &Reader, leases: &[Lease], progress: &mut Progress) -> Result<()> {
    let last_attempt = leases.last().map_or(0, |lease| lease.attempt);
    let (mut paid_rows, mut rejected_count) = (Vec::new(), 0);
    for (lease, entries) in leases.iter().zip(read_outcomes(reader, leases).await?) {
        for logged in entries {
            if logged.entry.result == ResultCode::Committed {
                paid_rows.push(PaidRow { logged, attempt: lease.attempt });
            } else {
                rejected_count += usize::from(lease.attempt == last_attempt);
            }
        }
    }
    let mut paid_groups: Vec<_> =
        paid_rows.split_inclusive(|row| !row.logged.entry.operation.linked).collect();
    let mut groups = list_groups(&progress.rows);
    // Equal rows are interchangeable, so the choice among them must not depend on the file's order.
    groups.sort_by_key(|group| progress.rows[group.start].occurrence);
    let get_content =
        |operation: &Operation| (get_payment_key(operation), operation.code, operation.reference);
    assign_outcomes(progress, &mut groups, &mut paid_groups, get_content);
    // A spreadsheet may have changed the references when it saved the correction.
    assign_outcomes(progress, &mut groups, &mut paid_groups, get_payment_key);

    if let Some(group) = paid_groups.first() {
        let LoggedEntry { position, entry, .. } = group[0].logged;
        let (debit, credit, amount) = get_payment_key(&entry.operation);
        bail!(
            "nothing was sent: the rows changed, and the file lacks {} that the batch has paid, the first with debit \
             {debit}, credit {credit} and amount {amount} at position {position}. Only rejected rows can be corrected: \
             restore the paid rows, and pay any difference as a new batch",
            paid_groups.iter().map(|group| group.len()).sum::<usize>()
        );
    }
    let unpaid_count = progress.rows.len() - paid_rows.len();
    ensure!(
        unpaid_count <= rejected_count,
        "nothing was sent: the rows changed, and the file has {unpaid_count} unpaid rows, but the batch has \
         {rejected_count} rejected rows. Put additional rows in a file of their own, with a new --batch NAME"
    );
    progress.attempt = last_attempt + 1;
    progress.resumed_count = paid_rows.len();
    groups.into_iter().flatten().for_each(|index| progress.states[index].attempt = last_attempt + 1);
    Ok(())
}

/// Returns the outcomes of each lease's rows, in log order.
async fn read_outcomes(reader: &Reader, leases: &[Lease]) -> Result<Vec<Vec<LoggedEntry>>> {
    let get_key = |logged: &LoggedEntry| get_payment_key(&logged.entry.operation);
    let (mut outcomes, mut counts) = (Vec::new(), HashMap::<PaymentKey, u32>::new());
    for lease in leases {
        let mut entries = Vec::new();
        (scan_lease(reader, *lease, |logged| entries.push(logged)).await)
            .with_context(|| format!("cannot establish which rows the import of {lease} paid"))?;
        entries.iter().for_each(|logged| *counts.entry(get_key(logged)).or_default() += 1);
        outcomes.push(entries);
    }
    // Every row of a finished batch has an outcome, so a key's count bounds its `occurrence`.
    for (lease, entries) in leases.iter().zip(&mut outcomes) {
        let keys: HashSet<_> = entries.iter().map(get_key).collect();
        let derive_ids = |key| (0..counts[&key]).map(move |occurrence| lease.derive_key_id(key, occurrence));
        let ids: HashSet<_> = keys.into_iter().flat_map(derive_ids).collect();
        entries.retain(|logged| ids.contains(&logged.entry.operation.id));
    }
    Ok(outcomes)
}

/// Pairs `groups` with the `paid_groups` that are equal by `get_key`, and removes the pairs from both.
fn assign_outcomes<K: Eq + Hash>(
    progress: &mut Progress,
    groups: &mut Vec<Group>,
    paid_groups: &mut Vec<&[PaidRow]>,
    get_key: impl Fn(&Operation) -> K,
) {
    let mut candidates = HashMap::<Vec<K>, Vec<_>>::new();
    for paid_group in paid_groups.drain(..).rev() {
        let keys = paid_group.iter().map(|row| get_key(&row.logged.entry.operation)).collect();
        candidates.entry(keys).or_default().push(paid_group);
    }
    groups.retain(|group| {
        let keys: Vec<_> = progress.rows[group.clone()].iter().map(|row| get_key(&row.operation)).collect();
        let Some(paid_group) = candidates.get_mut(&keys).and_then(Vec::pop) else { return true };
        for (state, PaidRow { logged, attempt }) in progress.states[group.clone()].iter_mut().zip(paid_group)
        {
            let LoggedEntry { position, height, entry, .. } = *logged;
            let outcome = RowOutcome { result: entry.result, position, height };
            *state = RowState { id: Some(entry.operation.id), outcome: Some(outcome), attempt: *attempt };
        }
        false
    });
    paid_groups.extend(candidates.into_values().flatten());
    paid_groups.sort_unstable_by_key(|group| group[0].logged.position);
}
