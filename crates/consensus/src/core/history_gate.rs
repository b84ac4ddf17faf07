//! Keeps a node that lost data from being ready and from voting until the blocks that it lacks are safe.
//!
//! `attestlog_catchup` decides whether they are. This part decides when to ask, and persists the answer, so
//! that a later restart or state sync does not ask again.

use attestlog_types::record::{DiskCondition, Record, RecoveredState};
use bytes::Bytes;

use super::{Context, Core, ProtocolState};
use crate::{Action, CoreConfig};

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

impl HistoryGate {
    pub fn new(config: &CoreConfig, recovered: &RecoveredState) -> Self {
        match Core::is_stored_gate_closed(recovered) {
            _ if !config.has_history_gate => Self::Open,
            true => Self::AwaitingHandshake,
            false if recovered.disk == DiskCondition::Intact => Self::Open,
            false => Self::Revoking,
        }
    }

    pub fn is_open(&self) -> bool {
        *self == Self::Open
    }

    pub fn is_checking(&self) -> bool {
        *self == Self::Checking
    }

    /// Must follow `advance_verifier`. Any safety record resets the disk's condition, so a verifier's
    /// amnesia has to be in the journal before the gate's record.
    pub fn advance(&mut self, context: &mut Context, protocol: &ProtocolState) {
        let was_opened = matches!(*self, Self::Persisting { .. } | Self::Open);
        let has_lost_data = context.config.has_history_gate && protocol.rules.get_record().is_amnesiac;
        if *self == Self::Revoking || (was_opened && has_lost_data) {
            context.outbox.sync_records(vec![create_record(CLOSED_VALUE)]);
            *self = Self::AwaitingHandshake;
        }
        if *self == Self::AwaitingHandshake && protocol.is_handshake_complete() && !has_lost_data {
            // Not the height of the lock, whose finality may need this node's vote.
            *self = Self::AwaitingBlocks { min_height: protocol.get_certified_height() };
        }
        match *self {
            Self::AwaitingBlocks { min_height }
                if protocol.state_sync.is_none() && protocol.tree.get_final_height() >= min_height =>
            {
                context.outbox.actions.push(Action::CheckHistory);
                *self = Self::Checking;
            }
            Self::Persisting { sequence } if context.outbox.is_persisted(sequence) => {
                *self = Self::Open;
            }
            _ => {}
        }
    }

    /// The sync also covers the replayed blocks, which the check counted as held.
    pub fn handle_history_checked(&mut self, context: &mut Context) {
        if self.is_checking() {
            let sequence = context.outbox.sync_records(vec![create_record(OPEN_VALUE)]);
            *self = Self::Persisting { sequence };
        }
    }
}

impl Core {
    pub(crate) fn create_closed_gate_record() -> Record {
        create_record(CLOSED_VALUE)
    }

    /// Returns whether the node of the disk `recovered` has lost data, and has not passed its gate since.
    pub fn is_stored_gate_closed(recovered: &RecoveredState) -> bool {
        recovered.safety.get(&GATE_KEY).is_some_and(|value| value != OPEN_VALUE)
    }
}
