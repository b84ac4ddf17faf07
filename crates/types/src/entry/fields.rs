//! An entry as JSON, exports and the sink show it. `docs/format-2.md` describes the columns.

use crate::{Action, Effect, Entry, FreezeDirection, KeyHash, Operation, Permissions, TransferId};

/// The columns that are not a plain copy of a field of the entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EntryFields {
    pub debit: u64,
    pub credit: u64,
    /// In a committed transfer or capture, what moved.
    pub amount: u64,
    pub requested_amount: Option<u64>,
    pub released_amount: Option<u64>,
    pub hold_id: Option<TransferId>,
    pub timeout_seconds: Option<u32>,
    pub min_balance: Option<i64>,
    pub max_balance: Option<u64>,
    /// `None` for both directions, as in the entries of release 0.1.0.
    pub direction: Option<FreezeDirection>,
    pub idempotency_key_hash: Option<KeyHash>,
    pub first_position: Option<u64>,
    pub origin: Option<u64>,
    pub mask: Option<Permissions>,
    pub batch_content: Option<[u8; 16]>,
    pub changed_direction: Option<FreezeDirection>,
    pub previous_permissions: Option<Permissions>,
    pub previous_min_balance: Option<i64>,
    pub previous_max_balance: Option<u64>,
}

impl From<&Entry> for EntryFields {
    #[inline]
    fn from(entry: &Entry) -> Self {
        let Operation { debit, credit, amount, idempotency_key, origin, mask, .. } = entry.operation;
        let mut fields = Self {
            debit,
            credit,
            amount,
            idempotency_key_hash: idempotency_key,
            origin: (origin != 0).then_some(origin),
            mask: (mask != Permissions::UNRESTRICTED).then_some(mask),
            ..Self::default()
        };
        fields.add_action(entry.operation.get_action());
        match entry.effect {
            None => {}
            Some(Effect::Moved { amount }) => fields.amount = amount,
            Some(Effect::HoldResolved { debit, credit, moved, released }) => {
                let amount = entry.get_movement().map_or(released, |_| moved);
                fields = Self { debit, credit, amount, released_amount: Some(released), ..fields };
            }
            Some(Effect::DuplicateKey { first_position }) => fields.first_position = Some(first_position),
            Some(Effect::FreezeChanged { direction }) => fields.changed_direction = Some(direction),
            Some(Effect::PermissionsReplaced { previous }) => fields.previous_permissions = Some(previous),
            Some(Effect::LimitsReplaced { previous_min, previous_max }) => {
                (fields.previous_min_balance, fields.previous_max_balance) = (previous_min, previous_max)
            }
        }
        fields
    }
}

impl EntryFields {
    #[inline]
    fn add_action(&mut self, action: Action) {
        match action {
            Action::Transfer { amount, up_to, .. } => self.requested_amount = up_to.then_some(amount),
            Action::Hold { timeout_seconds, .. } => self.timeout_seconds = Some(timeout_seconds),
            Action::Capture { hold_id, amount } => {
                (self.hold_id, self.requested_amount) = (Some(hold_id), amount)
            }
            Action::Void { hold_id } => self.hold_id = Some(hold_id),
            Action::ExpireHold { hold_id, amount, .. } => {
                (self.hold_id, self.released_amount) = (Some(hold_id), Some(amount))
            }
            Action::Freeze { direction, .. } | Action::Unfreeze { direction, .. } => {
                (self.amount, self.direction) = (0, (direction != FreezeDirection::Both).then_some(direction))
            }
            Action::SetLimits { min_balance, max_balance, .. } => {
                (self.amount, self.min_balance, self.max_balance) = (0, min_balance, max_balance)
            }
            Action::RecordBatch { content, .. } => self.batch_content = Some(content),
            Action::OpenAccount { .. }
            | Action::AddSigner { .. }
            | Action::RevokeSigner { .. }
            | Action::SetPermissions { .. }
            | Action::ScheduleEpoch { .. }
            | Action::ActivateEpoch { .. }
            | Action::CancelEpoch { .. } => {}
        }
    }
}
