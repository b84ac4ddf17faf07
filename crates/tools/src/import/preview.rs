//! Predicts the rejections of a dry run, by applying the ledger's checks to the accounts as they are now.

use std::collections::HashSet;

use attestlog_ledger::{preview_opening, preview_transfer};
use attestlog_types::{Operation, OperationKind, Permissions, ResultCode};

use super::input::list_groups;
use super::progress::Progress;
use super::queries::AccountTable;

/// Returns the line and the reason of each row that a real run would leave rejected, in order.
pub fn predict_rejections(
    progress: &Progress,
    accounts: AccountTable,
    permissions: Permissions,
) -> Vec<(u64, ResultCode)> {
    let (mut preview, mut rejections) =
        (Preview { accounts, permissions, opened_ids: HashSet::new() }, Vec::new());
    for group in list_groups(&progress.rows) {
        let rows = &progress.rows[group.clone()];
        let outcomes = progress.states[group].iter().map(|state| state.outcome.map(|outcome| outcome.result));
        let results = (outcomes.collect::<Option<Vec<_>>>())
            .unwrap_or_else(|| preview.apply_group(&Vec::from_iter(rows.iter().map(|row| row.operation))));
        let lines = rows.iter().map(|row| row.line).zip(results);
        rejections.extend(lines.filter(|(_, result)| *result != ResultCode::Committed));
    }
    rejections
}

struct Preview {
    accounts: AccountTable,
    permissions: Permissions,
    opened_ids: HashSet<u64>,
}

impl Preview {
    fn apply_group(&mut self, operations: &[Operation]) -> Vec<ResultCode> {
        for (index, operation) in operations.iter().enumerate() {
            if let Err(reason) = self.apply_operation(operation) {
                operations[..index].iter().for_each(|applied| self.move_money(applied, -1));
                let mut results = vec![ResultCode::LinkedFailed; operations.len()];
                results[index] = reason;
                return results;
            }
        }
        vec![ResultCode::Committed; operations.len()]
    }

    fn apply_operation(&mut self, operation: &Operation) -> Result<(), ResultCode> {
        if operation.kind == OperationKind::OpenAccount {
            let id = operation.debit;
            let exists = self.accounts.find_state(id).is_some() || self.opened_ids.contains(&id);
            return preview_opening(operation, self.permissions, exists)
                .map(|()| _ = self.opened_ids.insert(id));
        }
        let states = [operation.debit, operation.credit].map(|id| self.accounts.find_state(id));
        preview_transfer(operation, self.permissions, states).map(|()| self.move_money(operation, 1))
    }

    /// `sign` is 1 to apply a transfer, and -1 to revert it.
    fn move_money(&mut self, transfer: &Operation, sign: i128) {
        self.accounts.add_to_balance(transfer.debit, -sign * i128::from(transfer.amount));
        self.accounts.add_to_balance(transfer.credit, sign * i128::from(transfer.amount));
    }
}
