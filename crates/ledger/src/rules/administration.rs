//! The operations that move no money: accounts, freezes, limits, batch records and signers.

use attestlog_types::tables::{BatchRecord, Resource};
use attestlog_types::{
    Account, Effect, FORMAT_2, FreezeDirection, MAX_SIGNERS, Permissions, PublicKey, ResultCode, Signer,
    SignerIndex,
};

use super::payments::Party;
use super::usage::get_total_usage;
use super::{GroupUndo, Interpreter, Request, require};
use crate::MAX_ACCOUNTS;
use crate::signer_table::is_active_administrator;
use crate::store::StateStore;

impl<S: StateStore> Interpreter<'_, S> {
    pub(super) fn open_account(&mut self, request: Request, account: Account) -> Result<(), ResultCode> {
        require(self.store.find_slot(account.id).is_none(), ResultCode::AccountExists)?;
        require(self.store.get_account_count() < MAX_ACCOUNTS, ResultCode::CapacityExceeded)?;
        if self.context.format_version >= FORMAT_2 {
            self.reserve_capacity(Resource::Accounts, request.signer)?;
        }
        self.store.push_account(account);
        self.group_undo.push(GroupUndo::AddedAccount);
        Ok(())
    }

    pub(super) fn set_frozen(
        &mut self,
        request: Request,
        id: u64,
        direction: FreezeDirection,
        is_frozen: bool,
    ) -> Result<(), ResultCode> {
        let Party { slot, account } = self.find_party(id, request.hints[0])?;
        let (for_debits, for_credits) = (account.is_frozen_for_debits(), account.is_frozen_for_credits());
        let changes_debits = direction != FreezeDirection::Credit && for_debits != is_frozen;
        let changes_credits = direction != FreezeDirection::Debit && for_credits != is_frozen;
        let changed_direction = match (changes_debits, changes_credits) {
            (true, true) => FreezeDirection::Both,
            (true, false) => FreezeDirection::Debit,
            (false, true) => FreezeDirection::Credit,
            (false, false) => {
                return Err(if is_frozen { ResultCode::AccountFrozen } else { ResultCode::NotFrozen });
            }
        };
        self.store
            .edit_account(slot)
            .set_frozen(for_debits != changes_debits, for_credits != changes_credits);
        self.group_undo.push(GroupUndo::Flags(slot, account.flags));
        if changed_direction != direction {
            self.add_effect(request, Effect::FreezeChanged { direction: changed_direction });
        }
        Ok(())
    }

    pub(super) fn set_limits(
        &mut self,
        request: Request,
        id: u64,
        min_balance: Option<i64>,
        max_balance: Option<u64>,
    ) -> Result<(), ResultCode> {
        let Party { slot, account } = self.find_party(id, request.hints[0])?;
        let (mut previous_min, mut previous_max) = (None, None);
        self.update_terms(slot, |terms| {
            (previous_min, previous_max) = (terms.get_min_balance(&account), terms.get_max_balance());
            terms.set_limits(&account, min_balance, max_balance);
        });
        self.add_effect(request, Effect::LimitsReplaced { previous_min, previous_max });
        Ok(())
    }

    pub(super) fn record_batch(
        &mut self,
        request: Request,
        index: u64,
        name: [u8; 16],
        content: [u8; 16],
        code: u16,
    ) -> Result<(), ResultCode> {
        require(index == get_total_usage(self.store, Resource::BatchRecords), ResultCode::BatchConflict)?;
        self.reserve_capacity(Resource::BatchRecords, request.signer)?;
        let (time_ms, position) =
            (request.operation.id.get_time_ms(), self.context.first_position + request.index as u64);
        let record =
            BatchRecord { name, content, time_ms, position, code, signer: request.signer, reserved: [0; 12] };
        self.write_record(index as u32, record);
        Ok(())
    }

    pub(super) fn add_signer(
        &mut self,
        public_key: PublicKey,
        permissions: Permissions,
    ) -> Result<(), ResultCode> {
        let signers = &self.registry.signers;
        require(signers.find_signer(&public_key).is_none(), ResultCode::SignerExists)?;
        require(signers.as_slice().len() < MAX_SIGNERS, ResultCode::CapacityExceeded)?;
        let signer = Signer { public_key, permissions, revoked: false };
        self.registry.edit_signers().push_signer(signer);
        self.group_undo.push(GroupUndo::AddedSigner);
        Ok(())
    }

    pub(super) fn revoke_signer(&mut self, index: SignerIndex) -> Result<(), ResultCode> {
        self.update_signer(index, |signer| Signer { revoked: true, ..signer }).map(drop)
    }

    pub(super) fn set_permissions(
        &mut self,
        request: Request,
        index: SignerIndex,
        permissions: Permissions,
    ) -> Result<(), ResultCode> {
        let previous = self.update_signer(index, |signer| Signer { permissions, ..signer })?.permissions;
        self.add_effect(request, Effect::PermissionsReplaced { previous });
        Ok(())
    }

    /// Returns the signer as it was.
    fn update_signer(
        &mut self,
        index: SignerIndex,
        update: impl FnOnce(Signer) -> Signer,
    ) -> Result<Signer, ResultCode> {
        let signers = &self.registry.signers;
        let old = *signers.get_active_signer(index).ok_or(ResultCode::UnknownSigner)?;
        let new = update(old);
        let is_last_administrator = is_active_administrator(&old) && signers.get_administrator_count() == 1;
        require(!is_last_administrator || is_active_administrator(&new), ResultCode::LastAdministrator)?;
        self.registry.edit_signers().replace_signer(index, new);
        self.group_undo.push(GroupUndo::Signer(index, old));
        Ok(old)
    }
}
