//! Keeps a node that lost data from being ready and from voting until the blocks that it lacks are safe.
//!
//! `attestlog_catchup` decides whether they are. This part decides when to ask, and persists the answer, so
//! that a later restart or state sync does not ask again.

use attestlog_types::record::{DiskCondition, Record, RecoveredState};
use bytes::Bytes;

use super::Core;
use crate::Action;

/// The key of the gate's `Record::Safety`. An intact disk without that record is a first disk, or one of release
/// 0.1.0, and its gate is open: an upgrade is a restart, which must not stop the log.
const GATE_KEY: u8 = 16;
const OPEN_VALUE: &[u8] = &[1];
const CLOSED_VALUE: &[u8] = &[0];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HistoryGate {
    /// The disk lost data, and no record says yet that the gate is closed.
    Revoking,
    /// Awaits the handshake and, on a verifier, the end of its amnesia. Operators empty the next disk once
    /// this node is ready, and a third of the stake in amnesia would stop the log.
    AwaitingHandshake,
    /// The log must reach `min_height`, or it would not show which blocks the node has lost.
    AwaitingBlocks {
        min_height: u64,
    },
    /// `Action::CheckHistory` has no answer yet.
    Checking,
    Persisting {
        sequence: u64,
    },
    Open,
}

fn create_record(value: &'static [u8]) -> Record {
    Record::Safety { key: GATE_KEY, value: Bytes::from_static(value) }
}

impl Core {
    pub(crate) fn create_closed_gate_record() -> Record {
        create_record(CLOSED_VALUE)
    }

    /// Returns whether the node of the disk `recovered` has lost data, and has not passed its gate since.
    pub fn is_stored_gate_closed(recovered: &RecoveredState) -> bool {
        recovered.safety.get(&GATE_KEY).is_some_and(|value| value != OPEN_VALUE)
    }

    pub(super) fn restore_history_gate(&mut self, recovered: &RecoveredState) {
        if !self.context.config.has_history_gate {
            return;
        }
        self.history_gate = match Self::is_stored_gate_closed(recovered) {
            true => HistoryGate::AwaitingHandshake,
            false if recovered.disk == DiskCondition::Intact => HistoryGate::Open,
            false => HistoryGate::Revoking,
        };
    }

    pub(super) fn is_history_gate_open(&self) -> bool {
        self.history_gate == HistoryGate::Open
    }

    pub(super) fn is_checking_history(&self) -> bool {
        self.history_gate == HistoryGate::Checking
    }

    /// Must follow `advance_verifier`. Any safety record resets the disk's condition, so a verifier's
    /// amnesia has to be in the journal before the gate's record.
    pub(super) fn advance_history_gate(&mut self) {
        let was_opened = matches!(self.history_gate, HistoryGate::Persisting { .. } | HistoryGate::Open);
        let has_lost_data =
            self.context.config.has_history_gate && self.protocol.rules.get_record().is_amnesiac;
        if self.history_gate == HistoryGate::Revoking || (was_opened && has_lost_data) {
            self.context.outbox.sync_records(vec![Self::create_closed_gate_record()]);
            self.history_gate = HistoryGate::AwaitingHandshake;
        }
        if self.history_gate == HistoryGate::AwaitingHandshake
            && self.protocol.is_handshake_complete()
            && !has_lost_data
        {
            // Not the height of the lock, whose finality may need this node's vote.
            self.history_gate =
                HistoryGate::AwaitingBlocks { min_height: self.protocol.get_certified_height() };
        }
        match self.history_gate {
            HistoryGate::AwaitingBlocks { min_height }
                if self.protocol.state_sync.is_none()
                    && self.protocol.tree.get_final_height() >= min_height =>
            {
                self.context.outbox.actions.push(Action::CheckHistory);
                self.history_gate = HistoryGate::Checking;
            }
            HistoryGate::Persisting { sequence } if self.context.outbox.is_persisted(sequence) => {
                self.history_gate = HistoryGate::Open;
            }
            _ => {}
        }
    }

    /// The sync also covers the replayed blocks, which the check counted as held.
    pub(super) fn handle_history_checked(&mut self) {
        if self.is_checking_history() {
            let sequence = self.context.outbox.sync_records(vec![create_record(OPEN_VALUE)]);
            self.history_gate = HistoryGate::Persisting { sequence };
        }
    }
}
