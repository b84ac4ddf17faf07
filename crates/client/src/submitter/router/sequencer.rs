//! What the router knows about one sequencer.

use tokio::time::Instant;

use super::channel::Channel;
use super::escalation::Round;
use super::{Path, RequestId};

#[derive(Default)]
pub(super) struct Sequencer {
    pub is_connected: bool,
    pub is_accepting: bool,
    /// Claims to accept, although a successor has done so for a while or a hedge overtook it.
    pub is_suspect: bool,
    pub superseded_at: Option<Instant>,
    /// The time of its last receipt, or the start of its term.
    pub last_progress_time: Option<Instant>,
    /// By `Path`. At most one of them holds or queues an envelope, because a refusal names no path.
    pub channels: [Channel; 2],
    pub round: Option<Round>,
}

impl Sequencer {
    pub fn is_standby(&self) -> bool {
        self.is_connected && !self.is_accepting
    }

    pub fn find_holding_path(&self, request_id: RequestId) -> Option<Path> {
        [Path::Direct, Path::Forwarded]
            .into_iter()
            .find(|path| self.channels[*path as usize].is_holding(request_id))
    }

    /// Returns false if that path holds the envelope already.
    pub fn queue_envelope(&mut self, path: Path, request_id: RequestId) -> bool {
        if self.channels[path as usize].is_holding(request_id) {
            return false;
        }
        self.channels[1 - path as usize].release_envelope(request_id);
        self.channels[path as usize].queued.insert(request_id);
        true
    }
}
