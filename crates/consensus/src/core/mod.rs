//! The state machine's public methods. Their bodies follow in the next commit.

use std::sync::Arc;

use attestlog_types::record::RecoveredState;
use attestlog_types::{Certificate, Genesis, NodeIndex, SigningKey};

use crate::{Action, CoreConfig, CoreStatus, Input, Time};

pub struct Core;

impl Core {
    pub fn new(
        _config: CoreConfig,
        _genesis: Arc<Genesis>,
        _node: NodeIndex,
        _key: SigningKey,
        _recovered: RecoveredState,
        _nonce: [u8; 32],
        _now: Time,
    ) -> Self {
        Self
    }

    pub fn handle_input(&mut self, _now: Time, _input: Input, _actions: &mut Vec<Action>) {
        unimplemented!()
    }

    /// Returns the monotonic time of the next `Input::Tick`. It may be in the past.
    pub fn get_next_deadline_us(&self) -> u64 {
        unimplemented!()
    }

    pub fn get_status(&self) -> CoreStatus {
        unimplemented!()
    }

    /// Returns the highest finality certificate seen, which may be above the final height.
    pub fn get_highest_finality(&self) -> Option<&Certificate> {
        unimplemented!()
    }

    /// On a sequencer, returns the height of each verifier's last vote in this sequencer's terms.
    pub fn get_last_vote_heights(&self) -> &[u64] {
        unimplemented!()
    }
}
