//! A naive model of `docs/ledger.md` that shares no code with the ledger but `EpochState`. It copies the state for
//! every group, and recomputes every sum.

#[path = "model_hashes.rs"]
mod hashes;

use std::collections::BTreeMap;

use attestlog_types::ResultCode::{self, *};
use attestlog_types::epoch::EpochState;
use attestlog_types::{
    Account, AccountKind, AccountState, Action, BatchRecord, Domain, Effect, Envelope, FreezeDirection,
    Genesis, Header, Hold, Operation, Signer, SignerIndex, TransferId,
};
use rpds::{RedBlackTreeMap, Vector};

const MAX: i128 = u64::MAX as i128;

type Outcome = Result<Option<Effect>, ResultCode>;
pub type ModelEntry = (Operation, ResultCode, Option<Effect>);

#[derive(Clone, Copy)]
pub struct Key {
    pub prefix: [u8; 12],
    pub signer: SignerIndex,
    pub position: u64,
    pub deadline_ms: u64,
}

#[derive(Clone, Copy)]
struct Context<'a> {
    genesis: &'a Genesis,
    /// The epoch and the timestamp.
    block: (u64, u64),
    attachment: &'a [u8],
    time_ms: u64,
    signer: SignerIndex,
    permissions: u8,
}

#[derive(Clone, Default)]
pub struct Model {
    pub accounts: Vec<Account>,
    pub signers: Vec<Signer>,
    /// By account id, as `set_limits` gave them.
    limits: BTreeMap<u64, (Option<i64>, Option<u64>)>,
    /// By slot.
    pub holds: Vec<Option<Hold>>,
    /// By slot of the terms table, the account's id.
    pub terms_owners: Vec<Option<u64>>,
    /// The highest slot of an account that has had terms after some block.
    pub max_linked_slot: Option<usize>,
    /// Every key that was ever bound. The queue begins at `first_key`.
    pub keys: Vector<Key>,
    pub first_key: usize,
    pub batch_records: Vec<BatchRecord>,
    /// The signer of each opened account.
    pub account_openers: Vec<SignerIndex>,
    /// The length of the tables of usage, terms and holds after the latest block.
    pub table_lengths: [usize; 3],
    /// The position of every outcome. Nothing is ever released, so the copies share their structure.
    pub outcomes: RedBlackTreeMap<TransferId, u64>,
    /// The encoded `EpochState`.
    pub membership: Vec<u8>,
    next_position: u64,
}

fn get_required_permissions(action: Action) -> u8 {
    match action {
        Action::OpenAccount { kind: AccountKind::Issuer, .. } => 8,
        Action::AddSigner { .. } | Action::RevokeSigner { .. } | Action::SetPermissions { .. } => 8,
        Action::Freeze { .. } | Action::Unfreeze { .. } => 4,
        Action::SetLimits { .. } => 16,
        Action::ScheduleEpoch { .. } | Action::CancelEpoch { .. } => 8,
        Action::ActivateEpoch { .. } => 0,
        _ => 1,
    }
}

fn reject_first(failures: &[(bool, ResultCode)]) -> Result<(), ResultCode> {
    failures.iter().find(|(has_failed, _)| *has_failed).map_or(Ok(()), |(_, reason)| Err(*reason))
}

fn put_in_lowest_free_slot<T>(slots: &mut Vec<Option<T>>, value: T) {
    match slots.iter().position(Option::is_none) {
        Some(slot) => slots[slot] = Some(value),
        None => slots.push(Some(value)),
    }
}

impl Model {
    pub fn new(genesis: &Genesis, states: &[AccountState]) -> Self {
        let accounts = states.iter().map(|state| state.account).collect();
        let mut model = Self { accounts, signers: genesis.signers.clone(), ..Self::default() };
        for state in states {
            model.limits.insert(state.account.id, (state.get_min_balance(), state.get_max_balance()));
            model.assign_terms_slot(state.account.id);
        }
        model.update_table_lengths();
        model
    }

    pub fn execute_block(
        &mut self,
        genesis: &Genesis,
        parent: &Header,
        timestamp_us: u64,
        envelopes: &[Envelope],
    ) -> Vec<ModelEntry> {
        let (time_ms, parent_signers) = (timestamp_us / 1000, self.signers.clone());
        self.first_key +=
            self.keys.iter().skip(self.first_key).take_while(|key| key.deadline_ms <= time_ms).count();
        if parent.is_boundary() {
            let previous_boundary_hash = parent.compute_hash();
            self.membership = EpochState { previous_boundary_hash, ..self.get_epoch_state(genesis) }.encode();
        }
        let mut entries = self.expire_holds(genesis, parent, timestamp_us);
        for envelope in envelopes {
            let signer = envelope.get_signer();
            let permissions = parent_signers[usize::from(signer)].permissions.0;
            let permissions = if permissions & 8 != 0 { permissions | 16 } else { permissions };
            for group in envelope.get_operations().split_inclusive(|operation| !operation.linked) {
                let (block, attachment) =
                    ((parent.get_child_epoch(), timestamp_us), envelope.get_attachment().unwrap_or_default());
                let outcomes = self.execute_group(
                    genesis,
                    group,
                    Context { genesis, block, attachment, time_ms, signer, permissions },
                );
                entries.extend(
                    group
                        .iter()
                        .zip(outcomes)
                        .map(|(operation, (result, effect))| (*operation, result, effect)),
                );
            }
        }
        self.update_table_lengths();
        entries
    }

    pub fn get_epoch_state(&self, genesis: &Genesis) -> EpochState {
        EpochState::decode(genesis, &self.membership).unwrap()
    }

    fn expire_holds(&mut self, genesis: &Genesis, parent: &Header, timestamp_us: u64) -> Vec<ModelEntry> {
        let time_ms = timestamp_us / 1000;
        let mut due_holds: Vec<Hold> =
            self.iter_holds().filter(|hold| hold.deadline_ms <= time_ms).copied().collect();
        due_holds.sort_by_key(|hold| (hold.deadline_ms, hold.position));
        due_holds.truncate((timestamp_us - parent.timestamp_us).div_ceil(9).min(32_768) as usize);
        let expire_hold = |hold: Hold| {
            let hash = Domain::new("attestlog/2/expiry").hash_value(&(parent.compute_hash(), hold.id));
            let id = TransferId::new(time_ms, u128::from_be_bytes(hash.0[..16].try_into().unwrap()));
            assert_eq!(self.check_id(genesis, time_ms, id), None);
            self.release_hold(hold.get_id());
            let Hold { debit, credit, amount, .. } = hold;
            (
                Operation::new(id, Action::ExpireHold { hold_id: hold.get_id(), debit, credit, amount }),
                Committed,
                None,
            )
        };
        due_holds.into_iter().map(expire_hold).collect()
    }

    fn check_id(&mut self, genesis: &Genesis, time_ms: u64, id: TransferId) -> Option<ResultCode> {
        self.next_position += 1;
        let age_ms = time_ms as i64 - id.get_time_ms() as i64;
        if age_ms > genesis.id_window_after_ms.into() || -age_ms > genesis.id_window_before_ms.into() {
            return Some(OutOfWindow);
        }
        if self.outcomes.contains_key(&id) {
            return Some(Duplicate);
        }
        self.outcomes.insert_mut(id, self.next_position - 1);
        None
    }

    fn execute_group(
        &mut self,
        genesis: &Genesis,
        group: &[Operation],
        context: Context,
    ) -> Vec<(ResultCode, Option<Effect>)> {
        let (Context { time_ms, signer, .. }, position) = (context, self.next_position);
        let (protocol_version, previous_keys) =
            (self.get_epoch_state(genesis).current.protocol_version, self.keys.clone());
        if protocol_version >= 3
            && group[0].idempotency_key.is_some()
            && group[0].id.get_time_ms() > 0
            && group.iter().any(|it| it.id.get_time_ms() + u64::from(genesis.id_window_after_ms) < time_ms)
        {
            self.next_position += group.len() as u64;
            return vec![(OutOfWindow, None); group.len()];
        }
        let id_results: Vec<_> =
            group.iter().map(|operation| self.check_id(genesis, time_ms, operation.id)).collect();
        let fail_group = |outcome| {
            id_results
                .iter()
                .map(|result| result.map_or(outcome, |result| (result, None)))
                .collect::<Vec<_>>()
        };
        if let Some(key) = group[0].idempotency_key {
            let prefix = key.0[..12].try_into().unwrap();
            let queue = self.keys.iter().skip(self.first_key);
            let copies = queue.filter(|key| key.prefix == prefix && key.deadline_ms > time_ms);
            if let Some(key) = copies.max_by_key(|key| key.deadline_ms).cloned() {
                if let Action::Void { hold_id } = group[0].get_action()
                    && protocol_version >= 3
                    && group[0].id.get_time_ms() == 0
                    && key.deadline_ms <= hold_id.get_time_ms().min(time_ms + 86_400_000)
                {
                    self.keys.push_back_mut(Key { signer, deadline_ms: time_ms + 86_460_000, ..key });
                }
                return fail_group((
                    DuplicateKey,
                    Some(Effect::DuplicateKey { first_position: key.position }),
                ));
            }
            if id_results.iter().all(Option::is_none) {
                self.keys.push_back_mut(Key { prefix, signer, position, deadline_ms: time_ms + 86_400_000 });
            }
        }
        let (saved_state, mut outcomes) = (self.clone(), Vec::new());
        for (index, operation) in group.iter().enumerate() {
            let context = Context { permissions: context.permissions & operation.mask.0, ..context };
            match id_results[index]
                .map_or_else(|| self.execute_operation(operation, position + index as u64, context), Err)
            {
                Ok(effect) => outcomes.push((Committed, effect)),
                Err(result) => {
                    // The signer's fault, if the mask allows the permission that the operation failed on.
                    let required = get_required_permissions(operation.get_action());
                    let denied = if context.permissions & required == required { 2 } else { required };
                    *self = saved_state;
                    if protocol_version >= 3 && result == Unauthorized && operation.mask.0 & denied != 0 {
                        self.keys = previous_keys;
                    }
                    outcomes = fail_group((LinkedFailed, None));
                    outcomes[index].0 = result;
                    break;
                }
            }
        }
        outcomes
    }

    fn execute_operation(&mut self, operation: &Operation, position: u64, context: Context) -> Outcome {
        let (action, Context { time_ms, signer, permissions, .. }) = (operation.get_action(), context);
        let required = get_required_permissions(action);
        reject_first(&[(permissions & required != required, Unauthorized)])?;
        match action {
            Action::ScheduleEpoch { .. } | Action::ActivateEpoch { .. } | Action::CancelEpoch { .. } => {
                let mut state = self.get_epoch_state(context.genesis);
                let result = state.apply_action(context.genesis, context.block, &action, context.attachment);
                result.map_err(|error| error.get_result_code())?;
                self.membership = state.encode();
            }
            Action::Transfer { debit, credit, amount, up_to } => {
                let room =
                    self.check_payment(debit, credit, amount, if up_to { 1 } else { amount }, permissions)?;
                let amount = room.min(amount.into()) as u64;
                self.move_money(debit, credit, amount);
                return Ok(up_to.then_some(Effect::Moved { amount }));
            }
            Action::Hold { debit, credit, amount, timeout_seconds } => {
                self.check_payment(debit, credit, amount, amount, permissions)?;
                let (id, deadline_ms) =
                    (*operation.id.as_bytes(), time_ms + 1000 * u64::from(timeout_seconds));
                let hold =
                    Hold { id, debit, credit, amount, deadline_ms, position, signer, reserved: [0; 6] };
                put_in_lowest_free_slot(&mut self.holds, hold);
                reject_first(&[(self.sum_holds(debit).0.max(self.sum_holds(credit).1) > MAX, Overflow)])?;
                [debit, credit].into_iter().for_each(|id| self.assign_terms_slot(id));
            }
            Action::Capture { hold_id, amount } => return self.resolve_hold(hold_id, Some(amount), context),
            Action::Void { hold_id } => return self.resolve_hold(hold_id, None, context),
            Action::SetLimits { account, min_balance, max_balance } => {
                let (previous_min, previous_max) = self.get_limits(&self.accounts[self.find_slot(account)?]);
                self.limits.insert(account, (min_balance, max_balance));
                self.assign_terms_slot(account);
                return Ok(Some(Effect::LimitsReplaced { previous_min, previous_max }));
            }
            Action::OpenAccount { account, currency, kind } => {
                reject_first(&[(self.find_slot(account).is_ok(), AccountExists)])?;
                self.accounts.push(Account::new(account, currency, kind, 0));
                self.account_openers.push(signer);
            }
            Action::Freeze { account, direction } => return self.set_frozen(account, direction, true),
            Action::Unfreeze { account, direction } => return self.set_frozen(account, direction, false),
            Action::RecordBatch { index, name, content, code } => {
                reject_first(&[(index != self.batch_records.len() as u64, BatchConflict)])?;
                let time_ms = operation.id.get_time_ms();
                self.batch_records.push(BatchRecord {
                    name,
                    content,
                    time_ms,
                    position,
                    code,
                    signer,
                    reserved: [0; 12],
                });
            }
            Action::AddSigner { public_key, permissions } => {
                reject_first(&[(
                    self.signers.iter().any(|signer| signer.public_key == public_key),
                    SignerExists,
                )])?;
                self.signers.push(Signer { public_key, permissions, revoked: false });
            }
            Action::RevokeSigner { signer } => {
                _ = self.change_signer(signer, |signer| signer.revoked = true)?
            }
            Action::SetPermissions { signer, permissions } => {
                let previous =
                    self.change_signer(signer, |signer| signer.permissions = permissions)?.permissions;
                return Ok(Some(Effect::PermissionsReplaced { previous }));
            }
            _ => unreachable!("the workload has no {action:?}"),
        }
        Ok(None)
    }

    fn change_signer(
        &mut self,
        index: SignerIndex,
        change: impl FnOnce(&mut Signer),
    ) -> Result<Signer, ResultCode> {
        let signer =
            self.signers.get_mut(usize::from(index)).filter(|signer| !signer.revoked).ok_or(UnknownSigner)?;
        let previous = *signer;
        change(signer);
        let has_administrator =
            self.signers.iter().any(|signer| !signer.revoked && signer.permissions.0 & 8 != 0);
        if has_administrator { Ok(previous) } else { Err(LastAdministrator) }
    }

    fn set_frozen(&mut self, id: u64, direction: FreezeDirection, is_frozen: bool) -> Outcome {
        const DIRECTIONS: [(FreezeDirection, u8); 3] =
            [(FreezeDirection::Debit, 1), (FreezeDirection::Credit, 2), (FreezeDirection::Both, 3)];
        let (slot, named) =
            (self.find_slot(id)?, DIRECTIONS.iter().find(|(name, _)| *name == direction).unwrap().1);
        let old = self.get_frozen_directions(slot);
        let new = if is_frozen { old | named } else { old & !named };
        let changed = DIRECTIONS.iter().find(|(_, bits)| *bits == old ^ new);
        let changed = changed.ok_or(if is_frozen { AccountFrozen } else { NotFrozen })?.0;
        self.accounts[slot].flags = self.accounts[slot].flags & 1 | [0, 4, 8, 2][usize::from(new)];
        Ok((changed != direction).then_some(Effect::FreezeChanged { direction: changed }))
    }

    /// Returns 1 for debits plus 2 for credits.
    fn get_frozen_directions(&self, slot: usize) -> u8 {
        [0, 4, 8, 2].iter().position(|flags| *flags == self.accounts[slot].flags & !1).unwrap() as u8
    }

    fn is_blocked_by_freeze(&self, debit_slot: usize, credit_slot: usize) -> bool {
        self.get_frozen_directions(debit_slot) & 1 != 0 || self.get_frozen_directions(credit_slot) & 2 != 0
    }

    /// Returns the lesser of the two rooms.
    fn check_payment(
        &self,
        debit: u64,
        credit: u64,
        amount: u64,
        needed: u64,
        permissions: u8,
    ) -> Result<i128, ResultCode> {
        reject_first(&[(amount == 0, ZeroAmount), (debit == credit, SameAccount)])?;
        let (debit_slot, credit_slot) = (self.find_slot(debit)?, self.find_slot(credit)?);
        let (payer, payee, needed) =
            (self.accounts[debit_slot], self.accounts[credit_slot], i128::from(needed));
        let (minimum, maximum) = (self.get_limits(&payer).0, self.get_limits(&payee).1);
        let payer_room = payer.balance - self.sum_holds(debit).0 - minimum.map_or(-MAX, i128::from);
        let payee_room = maximum.map_or(MAX, i128::from) - payee.balance - self.sum_holds(credit).1;
        reject_first(&[
            (payer.is_issuer() && permissions & 2 == 0, Unauthorized),
            (payer.currency != payee.currency, CurrencyMismatch),
            (self.is_blocked_by_freeze(debit_slot, credit_slot), AccountFrozen),
            (payer_room < needed && minimum.is_some(), InsufficientFunds),
            (payee_room < needed && maximum.is_some(), BalanceLimitExceeded),
            (payer_room.min(payee_room) < needed, Overflow),
        ])?;
        Ok(payer_room.min(payee_room))
    }

    /// `capture` is `None` for a void, and otherwise the capture's optional amount.
    fn resolve_hold(&mut self, id: TransferId, capture: Option<Option<u64>>, context: Context) -> Outcome {
        let (_, Hold { debit, credit, amount, deadline_ms, .. }) = self.find_hold(id).ok_or(UnknownHold)?;
        let (debit_slot, credit_slot) = (self.find_slot(debit)?, self.find_slot(credit)?);
        reject_first(&[(
            self.accounts[debit_slot].is_issuer() && context.permissions & 2 == 0,
            Unauthorized,
        )])?;
        let moved = capture.map_or(0, |captured| captured.unwrap_or(amount));
        if capture.is_some() {
            reject_first(&[
                (deadline_ms <= context.time_ms, HoldExpired),
                (moved == 0, ZeroAmount),
                (moved > amount, ExceedsHold),
                (self.is_blocked_by_freeze(debit_slot, credit_slot), AccountFrozen),
            ])?;
        }
        self.release_hold(id);
        self.move_money(debit, credit, moved);
        Ok(Some(Effect::HoldResolved { debit, credit, moved, released: amount - moved }))
    }

    fn release_hold(&mut self, id: TransferId) {
        let (slot, hold) = self.find_hold(id).unwrap();
        self.holds[slot] = None;
        [hold.debit, hold.credit].into_iter().for_each(|id| self.assign_terms_slot(id));
    }

    fn move_money(&mut self, debit: u64, credit: u64, amount: u64) {
        for (id, change) in [(debit, -i128::from(amount)), (credit, amount.into())] {
            let slot = self.find_slot(id).unwrap();
            self.accounts[slot].balance += change;
            assert!(self.accounts[slot].balance.abs() <= MAX);
        }
    }

    /// Gives account `id` a slot in the terms table, or frees it, as its terms require.
    fn assign_terms_slot(&mut self, id: u64) {
        let is_default = self.encode_terms(id) == [0; 32];
        match self.terms_owners.iter().position(|owner| *owner == Some(id)) {
            Some(slot) if is_default => self.terms_owners[slot] = None,
            None if !is_default => put_in_lowest_free_slot(&mut self.terms_owners, id),
            _ => {}
        }
    }

    pub fn find_slot(&self, id: u64) -> Result<usize, ResultCode> {
        self.accounts.iter().position(|account| account.id == id).ok_or(UnknownAccount)
    }

    pub fn iter_holds(&self) -> impl Iterator<Item = &Hold> {
        self.holds.iter().flatten()
    }

    pub fn find_hold(&self, id: TransferId) -> Option<(usize, Hold)> {
        self.holds
            .iter()
            .enumerate()
            .find_map(|(slot, hold)| Some((slot, hold.filter(|hold| hold.id == *id.as_bytes())?)))
    }

    /// Returns `held` and `incoming`.
    pub fn sum_holds(&self, id: u64) -> (i128, i128) {
        let sum_amounts = |get_account: fn(&Hold) -> u64| {
            self.iter_holds().filter(|hold| get_account(hold) == id).map(|hold| i128::from(hold.amount)).sum()
        };
        (sum_amounts(|hold| hold.debit), sum_amounts(|hold| hold.credit))
    }

    pub fn get_limits(&self, account: &Account) -> (Option<i64>, Option<u64>) {
        let (minimum, maximum) = self.limits.get(&account.id).copied().unwrap_or_default();
        (minimum.or((!account.is_issuer()).then_some(0)), maximum.filter(|maximum| *maximum != u64::MAX))
    }

    pub fn get_account_state(&self, id: u64) -> Option<AccountState> {
        let account = self.accounts[self.find_slot(id).ok()?];
        Some(AccountState { account, terms: borsh::from_slice(&self.encode_terms(id)).unwrap() })
    }
}
