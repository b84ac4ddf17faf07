//! The operations that schedule, activate and cancel a change of the epoch. `EpochState` has their rules.

use std::sync::Arc;

use attestlog_types::epoch::EpochState;
use attestlog_types::{Action, ResultCode};

use super::{BlockContext, GroupUndo, Interpreter, Request};
use crate::store::StateStore;

impl<S: StateStore> Interpreter<'_, S> {
    /// A boundary's own state cannot hold its hash, so its child records it.
    pub(super) fn record_opening_boundary(&mut self) {
        if let Some(previous_boundary_hash) = self.context.opening_boundary_hash {
            let state =
                EpochState { previous_boundary_hash, ..EpochState::clone(self.registry.get_epoch_state()) };
            self.registry.replace_epoch_state(Arc::new(state));
        }
    }

    #[cold]
    pub(super) fn change_epoch(&mut self, request: Request, action: &Action) -> Result<(), ResultCode> {
        let BlockContext { epoch, timestamp_us, .. } = self.context;
        let attachment = self.body.get_attachment(request.index).unwrap_or_default();
        let mut state = EpochState::clone(self.registry.get_epoch_state());
        let result = state.apply_action(self.genesis, (epoch, timestamp_us), action, attachment);
        result.map_err(|error| error.get_result_code())?;
        self.group_undo.push(GroupUndo::EpochState(self.registry.replace_epoch_state(Arc::new(state))));
        Ok(())
    }
}
