//! Holds: opening, capture, void and expiry.

use attestlog_types::tables::{Hold, Resource, TableId};
use attestlog_types::{Action, Domain, Effect, Hash, MAX_BLOCK_EXPIRIES, Operation, ResultCode, TransferId};

use super::payments::{Party, check_debit_permission, check_not_frozen, check_room};
use super::{Interpreter, Request, require};
use crate::store::StateStore;

const EXPIRY_DOMAIN: Domain = Domain::new("attestlog/2/expiry");
/// A block releases at most one hold for each such interval since its parent. That is a million in 9 s, whether
/// blocks are frequent or not, and the work of a block stays a small part of its interval.
const EXPIRY_INTERVAL_US: u64 = 9;

/// With the parent's state, it determines the expiries of a block.
#[derive(Clone, Copy)]
pub(crate) struct ExpiryClock {
    pub parent_hash: Hash,
    pub parent_timestamp_us: u64,
    pub timestamp_us: u64,
}

pub(crate) fn list_expiring_slots(store: &impl StateStore, clock: &ExpiryClock) -> Vec<u32> {
    let max_count = clock.timestamp_us.saturating_sub(clock.parent_timestamp_us).div_ceil(EXPIRY_INTERVAL_US);
    store.list_due_holds(clock.timestamp_us / 1000, max_count.min(MAX_BLOCK_EXPIRIES as u64) as usize)
}

/// Returns the entries with which a block must begin. `store` has the state of its parent.
pub(crate) fn list_expiries(store: &impl StateStore, clock: &ExpiryClock) -> Vec<Operation> {
    let (time_ms, slots) = (clock.timestamp_us / 1000, list_expiring_slots(store, clock));
    // Reading all records before hashing any lets their cache misses overlap.
    let holds: Vec<Hold> = slots.into_iter().map(|slot| store.read_record(slot)).collect();
    let create_expiry = |hold: Hold| {
        // The parent's hash keeps a client from taking the id first.
        let hash = EXPIRY_DOMAIN.hash_bytes(&[&clock.parent_hash.0[..], &hold.id].concat());
        let [random_bits, _]: [[u8; 16]; 2] = zerocopy::transmute!(hash);
        let Hold { debit, credit, amount, .. } = hold;
        let action = Action::ExpireHold { hold_id: hold.get_id(), debit, credit, amount };
        Operation::new(TransferId::new(time_ms, u128::from_be_bytes(random_bits)), action)
    };
    holds.into_iter().map(create_expiry).collect()
}

#[derive(Clone, Copy)]
struct OpenHold {
    slot: u32,
    record: Hold,
    parties: [Party; 2],
}

impl<S: StateStore> Interpreter<'_, S> {
    pub(super) fn open_hold(&mut self, request: Request, timeout_seconds: u32) -> Result<(), ResultCode> {
        let Operation { id, debit, credit, amount, .. } = *request.operation;
        let parties = self.check_parties(request, amount)?;
        let terms = self.read_both_terms(parties);
        check_room(parties, terms, amount)?;
        let held = terms[0].held.checked_add(amount).ok_or(ResultCode::Overflow)?;
        let incoming = terms[1].incoming.checked_add(amount).ok_or(ResultCode::Overflow)?;
        self.reserve_capacity(Resource::Holds, request.signer)?;
        self.update_terms(parties[0].slot, |terms| terms.held = held);
        self.update_terms(parties[1].slot, |terms| terms.incoming = incoming);
        let hold = Hold {
            id: *id.as_bytes(),
            debit,
            credit,
            amount,
            deadline_ms: self.context.time_ms + 1000 * u64::from(timeout_seconds),
            position: self.context.first_position + request.index as u64,
            signer: request.signer,
            reserved: [0; 6],
        };
        let slot = self.store.find_free_slot(TableId::Holds);
        self.write_record(slot, hold);
        Ok(())
    }

    pub(super) fn capture_hold(
        &mut self,
        request: Request,
        id: TransferId,
        amount: Option<u64>,
    ) -> Result<(), ResultCode> {
        let hold = self.find_open_hold(request, id)?;
        let amount = amount.unwrap_or(hold.record.amount);
        check_debit_permission(request, hold.parties[0])?;
        require(hold.record.deadline_ms > self.context.time_ms, ResultCode::HoldExpired)?;
        require(amount != 0, ResultCode::ZeroAmount)?;
        require(amount <= hold.record.amount, ResultCode::ExceedsHold)?;
        check_not_frozen(hold.parties)?;
        self.move_money(request, hold.parties, amount);
        self.resolve_hold(request, hold, amount);
        Ok(())
    }

    pub(super) fn void_hold(&mut self, request: Request, id: TransferId) -> Result<(), ResultCode> {
        let hold = self.find_open_hold(request, id)?;
        check_debit_permission(request, hold.parties[0])?;
        self.resolve_hold(request, hold, 0);
        Ok(())
    }

    pub(super) fn expire_hold(&mut self, request: Request, id: TransferId) -> Result<(), ResultCode> {
        self.find_open_hold(request, id).map(|hold| self.release_hold(hold))
    }

    fn find_open_hold(&self, request: Request, id: TransferId) -> Result<OpenHold, ResultCode> {
        let (slot, record) = self.store.find_hold(id.as_bytes()).ok_or(ResultCode::UnknownHold)?;
        Ok(OpenHold { slot, record, parties: self.find_parties(request, record.debit, record.credit)? })
    }

    fn resolve_hold(&mut self, request: Request, hold: OpenHold, moved: u64) {
        let Hold { debit, credit, amount, .. } = hold.record;
        self.release_hold(hold);
        self.add_effect(request, Effect::HoldResolved { debit, credit, moved, released: amount - moved });
    }

    /// The sums wrap only if the state is damaged, which must give a wrong state root and not a panic.
    fn release_hold(&mut self, OpenHold { slot, record, parties: [debit, credit] }: OpenHold) {
        self.update_terms(debit.slot, |terms| terms.held = terms.held.wrapping_sub(record.amount));
        self.update_terms(credit.slot, |terms| terms.incoming = terms.incoming.wrapping_sub(record.amount));
        self.add_usage(Resource::Holds, record.signer, -1);
        self.write_record(slot, Hold::default());
    }
}
