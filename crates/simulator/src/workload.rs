//! Turns some of the test client's transfers into holds, captures, voids, limits and keyed retries.
//!
//! Every choice comes from the random bits of an operation's id, so the workload draws nothing from the seed's generator.

use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Action, Effect, FreezeDirection, KeyHash, Operation, OperationKind, ResultCode};

use crate::world::World;

/// Few enough that most keys are sent again.
const KEY_COUNT: u8 = 64;
/// Captures and voids race for the latest holds, whose timeouts are about as long as their age.
const RECENT_HOLD_COUNT: usize = 24;

/// `earlier` has the client's earlier operations, latest first.
pub(crate) fn vary_operations<'a>(
    operations: &mut [Operation],
    earlier: impl Iterator<Item = &'a Operation> + Clone,
) {
    let holds = earlier.filter(|operation| operation.kind == OperationKind::Hold);
    for operation in operations.iter_mut() {
        let Action::Transfer { debit, credit, amount, .. } = operation.get_action() else { continue };
        let [.., kind, choice] = *operation.id.as_bytes();
        let hold = holds.clone().take(1 + usize::from(choice) % RECENT_HOLD_COUNT).last();
        let action = match (kind % 32, hold) {
            (0..5, _) => {
                Action::Hold { debit, credit, amount: amount / 8, timeout_seconds: 1 + u32::from(choice % 2) }
            }
            (5..7, Some(hold)) => {
                Action::Capture { hold_id: hold.id, amount: (kind % 2 == 0).then_some(amount / 8) }
            }
            (7, Some(hold)) => Action::Void { hold_id: hold.id },
            (8, _) => Action::Transfer { debit, credit, amount: amount * 3, up_to: true },
            (9, _) => Action::SetLimits {
                account: debit,
                min_balance: (choice % 2 == 0).then_some(-100_000),
                max_balance: (choice % 3 == 0).then_some(1_200_000),
            },
            (10, _) => Action::Unfreeze { account: debit, direction: FreezeDirection::Credit },
            _ => continue,
        };
        *operation = Operation { linked: operation.linked, ..Operation::new(operation.id, action) };
    }
    let [.., key_choice, _, _] = *operations[0].id.as_bytes();
    operations[0].idempotency_key = (key_choice < KEY_COUNT).then(|| KeyHash([key_choice + 1; 16]));
}

/// Counts the rules that the final blocks above `covered_height` exercise, and advances it.
pub(crate) fn record_rule_coverage(world: &mut World, covered_height: &mut u64) {
    let blocks = (*covered_height + 1..)
        .map_while(|height| world.checker.chain.find_final_block(height)?.block.clone());
    let blocks: Vec<_> = blocks.collect();
    *covered_height += blocks.len() as u64;
    for LoggedEntry { timestamp_us, entry, .. } in blocks.iter().flat_map(|block| block.iter_logged_entries())
    {
        world.record_coverage(match (entry.operation.kind, entry.result, entry.effect) {
            (OperationKind::ExpireHold, ..) => "final expiry of a hold",
            (OperationKind::Capture, ResultCode::Committed, _) => "final capture",
            (OperationKind::Void, ResultCode::Committed, _) => "final void",
            (_, ResultCode::UnknownHold, _) => "final rejection of a resolved hold",
            (_, ResultCode::BalanceLimitExceeded, _) => "final rejection by a maximum",
            (_, ResultCode::OutOfWindow, _) if entry.operation.id.get_time_ms() * 1000 > timestamp_us => {
                "final id ahead of its window"
            }
            (_, ResultCode::DuplicateKey, _) => "final retry of a key",
            (_, _, Some(Effect::Moved { amount })) if amount < entry.operation.amount => {
                "final partial up_to"
            }
            _ => continue,
        });
    }
}
