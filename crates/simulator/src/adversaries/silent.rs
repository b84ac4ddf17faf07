//! A node that keeps its connections open and sends nothing.

use attestlog_catchup::{SyncReply, SyncRequest};
use attestlog_consensus::Message;
use attestlog_types::NodeIndex;

use super::{Adversary, Context};

pub(super) struct Silent;

impl Adversary for Silent {
    fn send_message(&mut self, _context: &mut Context, _to: NodeIndex, _message: Message) {}

    fn send_sync_reply(&mut self, _context: &mut Context, _to: NodeIndex, _: SyncRequest, _: SyncReply) {}
}
