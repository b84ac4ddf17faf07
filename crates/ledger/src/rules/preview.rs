//! The checks of single operations, for a client that holds only the accounts that they name.

use attestlog_types::{AccountState, Operation, Permissions, ResultCode};

use super::payments::{Party, check_payment, check_room};
use super::{Request, require};

/// Returns why the ledger would reject `transfer`, which has no `up_to`. The states are those of its debit and
/// credit account, and `None` for one that does not exist.
pub fn preview_transfer(
    transfer: &Operation,
    permissions: Permissions,
    [debit, credit]: [Option<AccountState>; 2],
) -> Result<(), ResultCode> {
    check_permissions(transfer, permissions)?;
    let request = Request { operation: transfer, index: 0, signer: 0, permissions, hints: [0; 2] };
    let states = debit.zip(credit).map(<[_; 2]>::from).ok_or(ResultCode::UnknownAccount);
    let find_parties = || Ok(states?.map(|state| Party { slot: 0, account: state.account }));
    let parties = check_payment(request, transfer.amount, find_parties)?;
    check_room(parties, states?.map(|state| state.terms), transfer.amount).map(drop)
}

/// Returns why the ledger would reject an `open_account`, apart from a full capacity.
pub fn preview_opening(
    operation: &Operation,
    permissions: Permissions,
    exists: bool,
) -> Result<(), ResultCode> {
    check_permissions(operation, permissions)?;
    require(!exists, ResultCode::AccountExists)
}

fn check_permissions(operation: &Operation, permissions: Permissions) -> Result<(), ResultCode> {
    require(permissions.contains(operation.get_action().get_required_permissions()), ResultCode::Unauthorized)
}
