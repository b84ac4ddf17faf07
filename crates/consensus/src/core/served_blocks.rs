//! Answers requests for blocks by hash. A peer repeats its request until the block arrives, so on a slow link most
//! requests are for a block that is still in transit.

use std::collections::BTreeMap;

use attestlog_types::budget::{ResendBackoff, get_max_transit_us};
use attestlog_types::{Block, NodeIndex};

use super::{Context, ProtocolState};
use crate::block_tree::{BlockId, RETAINED_DEPTH, get_block_id};
use crate::{Action, MAX_FINAL_BLOCKS_BYTES, Message, Recipients};

#[derive(Debug, Default)]
pub(super) struct ServedBlocks {
    /// By block, then by peer.
    backoffs: BTreeMap<BlockId, BTreeMap<NodeIndex, ResendBackoff>>,
}

fn send_reply(context: &mut Context, to: NodeIndex, reply: Message) {
    let announcement = reply.create_announcement().map(Message::Announcement);
    announcement.into_iter().chain([reply]).for_each(|it| context.outbox.send(Recipients::Node(to), it));
}

impl ServedBlocks {
    /// What was in transit to `peer` is lost with its connection.
    pub fn forget_peer(&mut self, peer: NodeIndex) {
        self.backoffs.values_mut().for_each(|backoffs| _ = backoffs.remove(&peer));
    }

    /// Returns whether `block` may be sent to `peer` now, and records it if so.
    fn try_start_copy(&mut self, context: &Context, peer: NodeIndex, block: &Block) -> bool {
        let now_us = context.clock.get_now_us();
        let backoff = self.backoffs.entry(get_block_id(block)).or_default().entry(peer).or_default();
        let is_due = backoff.is_due(now_us);
        if is_due {
            backoff.record_copy(block.as_bytes().len(), now_us);
        }
        is_due
    }

    /// Counts the blocks that the pending actions disseminate as the first copy for every node.
    pub fn record_proposals(&mut self, context: &Context, protocol: &ProtocolState) {
        for action in &context.outbox.actions {
            if let Action::Disseminate(Message::Proposal { block: Some(block), .. }) = action
                && get_max_transit_us(block.as_bytes().len()) > context.config.fetch_delay_us / 8
            {
                self.remove_discarded_blocks(protocol);
                context.committee.get_nodes().for_each(|peer| _ = self.try_start_copy(context, peer, block));
            }
        }
    }

    fn remove_discarded_blocks(&mut self, protocol: &ProtocolState) {
        self.backoffs.retain(|id, _| protocol.tree.find_block(*id).is_some());
    }

    pub fn handle_block_request(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        from: NodeIndex,
        id: BlockId,
    ) {
        self.remove_discarded_blocks(protocol);
        if let Some(block) = protocol.tree.find_block(id) {
            if self.try_start_copy(context, from, block) {
                send_reply(context, from, Message::Block(block.clone()));
            }
        } else if id.height <= protocol.tree.get_final_height() {
            // The finality certificate makes the peer switch to replay.
            protocol.send_certificates(context, Recipients::Node(from));
        }
    }

    pub fn handle_chain_request(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        from: NodeIndex,
        id: BlockId,
        max_blocks: u32,
    ) {
        self.remove_discarded_blocks(protocol);
        let mut byte_count = 0;
        let ancestors =
            protocol.tree.iter_ancestors(id).take(u64::from(max_blocks).min(RETAINED_DEPTH) as usize);
        let blocks: Vec<_> = (ancestors.map(|node| node.block.clone()))
            .take_while(|block| {
                let has_capacity = byte_count < MAX_FINAL_BLOCKS_BYTES;
                byte_count += block.as_bytes().len();
                has_capacity && self.try_start_copy(context, from, block)
            })
            .collect();
        match blocks.is_empty() {
            true => self.handle_block_request(context, protocol, from, id),
            false => send_reply(context, from, Message::Chain(blocks)),
        }
    }
}
