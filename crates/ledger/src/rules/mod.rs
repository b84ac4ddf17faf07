//! The ledger rules of `docs/ledger.md`. The tuned path, the plain path and tracing all run this code.

mod administration;
mod epochs;
mod holds;
mod keys;
mod payments;
mod preview;
mod usage;

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use attestlog_types::epoch::EpochState;
use attestlog_types::tables::{
    Cell, KeyFingerprint, LINKS_PER_CELL, Links, Resource, TableId, TableRecord, Terms,
};
use attestlog_types::{
    Account, Action, BlockBody, Effect, Genesis, Hash, IndexedEffect, Operation, OperationKind, Permissions,
    ResultCode, Signer, SignerIndex,
};

pub(crate) use holds::{ExpiryClock, list_expiries, list_expiring_slots};
pub use preview::{preview_opening, preview_transfer};
pub(crate) use usage::{TOTAL_USAGE_SLOT, count_free_capacity};

use crate::history::Version;
use crate::registry::Registry;
use crate::store::{SlotHints, StateStore};
use crate::{Capacity, ExecutionPath, LedgerConfig};

/// As many as a block can bind.
const MAX_REMOVED_KEYS: usize = attestlog_types::MAX_BLOCK_ENTRIES;

/// What the rules know of the block.
#[derive(Clone, Copy)]
pub(crate) struct BlockContext {
    pub format_version: u16,
    /// That of the block's epoch.
    pub protocol_version: u16,
    pub time_ms: u64,
    pub timestamp_us: u64,
    pub epoch: u64,
    /// The hash of the parent, if that is a boundary.
    pub opening_boundary_hash: Option<Hash>,
    pub first_position: u64,
    pub capacity: Capacity,
}

impl BlockContext {
    pub fn new(parent: &Version, format_version: u16, timestamp_us: u64) -> Self {
        Self {
            format_version,
            protocol_version: parent.registry.get_epoch_state().current.protocol_version,
            time_ms: timestamp_us / 1000,
            timestamp_us,
            epoch: parent.header.get_child_epoch(),
            opening_boundary_hash: parent.header.is_boundary().then_some(parent.hash),
            first_position: parent.header.get_end_position(),
            capacity: parent.registry.get_capacity(),
        }
    }
}

/// An operation's signer, and that signer's permissions in the parent state.
#[derive(Clone, Copy)]
pub(crate) struct Authority {
    pub signer: SignerIndex,
    pub permissions: Permissions,
}

/// An operation with what the rules need beside its fields.
#[derive(Clone, Copy)]
struct Request<'a> {
    operation: &'a Operation,
    /// In the block.
    index: usize,
    signer: SignerIndex,
    /// After the mask.
    permissions: Permissions,
    hints: SlotHints,
}

/// Reverts one write of a linked group.
enum GroupUndo {
    Balance(u32, i128),
    Flags(u32, u8),
    AddedAccount,
    Cell(TableId, u32, Cell),
    Usage(Resource, SignerIndex, i64),
    AddedEffect,
    AddedSigner,
    Signer(SignerIndex, Signer),
    EpochState(Arc<EpochState>),
}

/// Applies the operations of one block to `store` and `registry`.
pub(crate) struct Interpreter<'a, S> {
    pub store: &'a mut S,
    pub registry: Registry,
    /// By ascending index in the block.
    pub effects: Vec<IndexedEffect>,
    context: BlockContext,
    genesis: &'a Genesis,
    body: &'a BlockBody,
    /// The writes of the current group's earlier members.
    group_undo: Vec<GroupUndo>,
    key_reservation: Option<keys::KeyReservation>,
    #[cfg(feature = "fault-injection")]
    fault: Option<(crate::ExecutionFault, ExecutionPath)>,
}

impl<'a, S: StateStore> Interpreter<'a, S> {
    /// Begins a block, and removes the keys that are due.
    #[cfg_attr(not(feature = "fault-injection"), allow(unused_variables))]
    pub fn begin_block(
        store: &'a mut S,
        registry: Registry,
        context: BlockContext,
        (genesis, body): (&'a Genesis, &'a BlockBody),
        config: &LedgerConfig,
        path: ExecutionPath,
    ) -> Self {
        let due_keys = store.take_due_keys(context.time_ms, MAX_REMOVED_KEYS);
        let mut interpreter = Self {
            store,
            registry,
            effects: Vec::new(),
            context,
            genesis,
            body,
            group_undo: Vec::new(),
            key_reservation: None,
            #[cfg(feature = "fault-injection")]
            fault: config.fault.clone().map(|fault| (fault, path)),
        };
        for keys in due_keys.chunk_by(|left, right| left.signer == right.signer) {
            interpreter.apply_usage(Resource::Keys, keys[0].signer, -(keys.len() as i64));
        }
        interpreter.record_opening_boundary();
        interpreter
    }

    /// Applies the whole groups in `range` of the block's `operations`. Each group succeeds or fails as one.
    ///
    /// On entry, each of `results[range]` is `Duplicate`, `OutOfWindow` or, for a new id, `Committed`.
    pub fn apply_operations(
        &mut self,
        operations: &[Operation],
        range: Range<usize>,
        authorities: &[Authority],
        get_hints: impl Fn(usize) -> SlotHints,
        results: &mut [ResultCode],
    ) {
        let (mut group_start, mut index) = (range.start, range.start);
        // The current group's key, which joins the queue once the group has its results.
        let mut new_key = None;
        while index < range.end {
            let (operation, Authority { signer, permissions }) = (&operations[index], authorities[index]);
            if let Some(fingerprint) = get_key_fingerprint(operation) {
                let group_end = find_group_end(operations, index);
                match self.check_key(fingerprint, operation, signer, index, &mut results[index..group_end]) {
                    ControlFlow::Continue(key) => new_key = key,
                    ControlFlow::Break(()) => {
                        (group_start, index) = (group_end, group_end);
                        continue;
                    }
                }
            }
            let permissions = Permissions(permissions.0 & operation.mask.0);
            let result = match results[index] {
                ResultCode::Committed => self.apply_operation(Request {
                    operation,
                    index,
                    signer,
                    permissions,
                    hints: get_hints(index),
                }),
                id_result => Err(id_result),
            };
            if let Err(reason) = result {
                let group_end = find_group_end(operations, index);
                self.revert_group(&mut results[group_start..group_end]);
                results[index] = reason;
                if let Some(key) = new_key.take() {
                    self.bind_rejected_key(key, operation, permissions, reason);
                }
                (group_start, index) = (group_end, group_end);
                continue;
            }
            index += 1;
            if !operation.linked {
                self.group_undo.clear();
                group_start = index;
                if let Some(key) = new_key.take() {
                    self.store.push_key(key);
                }
            }
        }
        self.write_key_usage();
    }

    fn revert_group(&mut self, results: &mut [ResultCode]) {
        while let Some(undo) = self.group_undo.pop() {
            match undo {
                GroupUndo::Balance(slot, balance) => self.store.edit_account(slot).balance = balance,
                GroupUndo::Flags(slot, flags) => self.store.edit_account(slot).flags = flags,
                GroupUndo::AddedAccount => self.store.pop_account(),
                GroupUndo::Cell(table, index, cell) => _ = self.store.replace_cell(table, index, cell),
                GroupUndo::Usage(resource, signer, count) => self.apply_usage(resource, signer, -count),
                GroupUndo::AddedEffect => _ = self.effects.pop(),
                GroupUndo::EpochState(epochs) => _ = self.registry.replace_epoch_state(epochs),
                GroupUndo::AddedSigner => self.registry.edit_signers().pop_signer(),
                GroupUndo::Signer(index, signer) => {
                    self.registry.edit_signers().replace_signer(index, signer)
                }
            }
        }
        for result in results.iter_mut().filter(|result| result.is_outcome()) {
            *result = ResultCode::LinkedFailed;
        }
    }

    /// An operation that fails has written nothing.
    #[inline(always)]
    fn apply_operation(&mut self, request: Request) -> Result<(), ResultCode> {
        if request.operation.kind != OperationKind::Transfer {
            return self.apply_action(request);
        }
        require(request.permissions.contains(Permissions::TRANSFER), ResultCode::Unauthorized)?;
        self.apply_transfer(request)
    }

    #[inline(never)]
    fn apply_action(&mut self, request: Request) -> Result<(), ResultCode> {
        let action = request.operation.get_action();
        require(request.permissions.contains(action.get_required_permissions()), ResultCode::Unauthorized)?;
        match action {
            Action::Transfer { .. } => self.apply_transfer(request),
            Action::Hold { timeout_seconds, .. } => self.open_hold(request, timeout_seconds),
            Action::Capture { hold_id, amount } => self.capture_hold(request, hold_id, amount),
            Action::Void { hold_id } => self.void_hold(request, hold_id),
            Action::ExpireHold { hold_id, .. } => self.expire_hold(request, hold_id),
            Action::OpenAccount { account, currency, kind } => {
                self.open_account(request, Account::new(account, currency, kind, 0))
            }
            Action::Freeze { account, direction } => self.set_frozen(request, account, direction, true),
            Action::Unfreeze { account, direction } => self.set_frozen(request, account, direction, false),
            Action::SetLimits { account, min_balance, max_balance } => {
                self.set_limits(request, account, min_balance, max_balance)
            }
            Action::RecordBatch { index, name, content, code } => {
                self.record_batch(request, index, name, content, code)
            }
            Action::AddSigner { public_key, permissions } => self.add_signer(public_key, permissions),
            Action::RevokeSigner { signer } => self.revoke_signer(signer),
            Action::SetPermissions { signer, permissions } => {
                self.set_permissions(request, signer, permissions)
            }
            Action::ScheduleEpoch { .. } | Action::ActivateEpoch { .. } | Action::CancelEpoch { .. } => {
                self.change_epoch(request, &action)
            }
        }
    }

    fn add_effect(&mut self, request: Request, effect: Effect) {
        self.effects.push((request.index as u32, effect));
        self.group_undo.push(GroupUndo::AddedEffect);
    }

    #[inline(always)]
    fn write_record<T: TableRecord>(&mut self, slot: u32, record: T) {
        for (index, cell) in record.iter_cells(slot) {
            let old = self.store.replace_cell(T::TABLE, index, cell);
            self.group_undo.push(GroupUndo::Cell(T::TABLE, index, old));
        }
    }

    /// Changes the terms of the account at `account_slot`. Only terms other than the default occupy a slot.
    fn update_terms(&mut self, account_slot: u32, update: impl FnOnce(&mut Terms)) {
        // A damaged link must give a wrong state root, and not extend the table to the slot that it names.
        let old_slot = self
            .store
            .find_terms_slot(account_slot)
            .filter(|slot| self.store.read_record::<Terms>(*slot) != Terms::default());
        let mut terms = old_slot.map_or_else(Terms::default, |slot| self.store.read_record(slot));
        update(&mut terms);
        let is_default = terms == Terms::default();
        if is_default && old_slot.is_none() {
            return;
        }
        let slot = old_slot.unwrap_or_else(|| self.store.find_free_slot(TableId::Terms));
        self.write_record(slot, terms);
        if is_default || old_slot.is_none() {
            let links_slot = account_slot / LINKS_PER_CELL as u32;
            let mut links: Links = self.store.read_record(links_slot);
            links[account_slot as usize % LINKS_PER_CELL] = if is_default { 0 } else { slot + 1 };
            self.write_record(links_slot, links);
        }
    }
}

/// Returns the index after the last member of the group that contains `operations[index]`.
pub(crate) fn find_group_end(operations: &[Operation], index: usize) -> usize {
    let last_offset = operations[index..].iter().position(|operation| !operation.linked);
    index + last_offset.expect("an envelope ends with an unlinked operation") + 1
}

/// Splits the whole groups in `range` into batches of `size` operations, each extended to the end of its last group.
pub(crate) fn iter_batches(
    operations: &[Operation],
    mut range: Range<usize>,
    size: usize,
) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let end =
            (!range.is_empty()).then(|| find_group_end(operations, range.end.min(range.start + size) - 1))?;
        Some(std::mem::replace(&mut range.start, end)..end)
    })
}

/// Decoding allows a key on the first member of a group only.
#[inline(always)]
pub(crate) fn get_key_fingerprint(operation: &Operation) -> Option<KeyFingerprint> {
    operation.idempotency_key.as_ref().map(attestlog_types::KeyHash::get_fingerprint)
}

#[inline(always)]
fn require(condition: bool, reason: ResultCode) -> Result<(), ResultCode> {
    if condition { Ok(()) } else { Err(reason) }
}
