//! Collects actions, and holds signatures back until the records behind them are durable.

use std::collections::VecDeque;

use attestlog_types::Phase;
use attestlog_types::record::Record;

use crate::handover::get_view_block;
use crate::rules::Rank;
use crate::{Action, Message, Recipients};

/// A stalled disk must not make retransmissions pile up. A dropped message is sent again later.
const MAX_HELD_MESSAGES: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    pub actions: Vec<Action>,
    held_messages: VecDeque<(u64, Recipients, Message)>,
    requested_sequence: u64,
    persisted_sequence: u64,
    /// The highest `Commit` that this process has sent.
    sent_commit: Rank,
}

impl Outbox {
    pub fn send(&mut self, to: Recipients, message: Message) {
        if let Message::Vote { vote, .. } = &message
            && vote.phase == Phase::Commit
        {
            self.sent_commit = self.sent_commit.max(get_view_block(vote).get_rank());
        }
        self.actions.push(Action::Send { to, message });
    }

    pub fn get_sent_commit(&self) -> Rank {
        self.sent_commit
    }

    pub fn append_records(&mut self, records: Vec<Record>) {
        self.actions.push(Action::Persist { records, sync_sequence: None });
    }

    /// Returns the sequence for `is_persisted`.
    pub fn sync_records(&mut self, records: Vec<Record>) -> u64 {
        self.requested_sequence += 1;
        self.actions.push(Action::Persist { records, sync_sequence: Some(self.requested_sequence) });
        self.requested_sequence
    }

    pub fn is_persisted(&self, sequence: u64) -> bool {
        self.persisted_sequence >= sequence
    }

    /// Sends `message` once every sync requested so far has completed.
    pub fn send_after_sync(&mut self, to: Recipients, message: Message) {
        if self.persisted_sequence >= self.requested_sequence {
            self.send(to, message);
        } else if self.held_messages.len() < MAX_HELD_MESSAGES {
            self.held_messages.push_back((self.requested_sequence, to, message));
        }
    }

    pub fn release_messages(&mut self, persisted_sequence: u64) {
        self.persisted_sequence = self.persisted_sequence.max(persisted_sequence);
        while let Some((_, to, message)) =
            self.held_messages.pop_front_if(|(sequence, ..)| *sequence <= persisted_sequence)
        {
            self.send(to, message);
        }
    }

    pub fn discard_held_messages(&mut self) {
        self.held_messages.clear();
    }
}
