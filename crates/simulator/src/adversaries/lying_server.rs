//! A node that lies to peers that are catching up.

use std::sync::Arc;

use attestlog_consensus::Message;
use attestlog_types::{Block, FinalityProof, NodeIndex, Phase, Vote};
use rand::Rng;

use super::{Adversary, Context};

pub(super) struct LyingServer;

/// Returns a valid rival of `block`, with a certificate that only Byzantine verifiers signed.
fn create_false_blocks(context: &Context, block: &Block) -> Option<Message> {
    let header = block.get_header();
    let rival = context.build_block(header.parent_hash, header.timestamp_us + 1, &[])?;
    let vote =
        Vote { phase: Phase::Commit, view: u64::MAX, height: header.height, block_hash: rival.get_hash() };
    let certificate = Some(context.world.checker.assemble_certificate(vote));
    let proof = Box::new(FinalityProof { header: *rival.get_header(), descendants: Vec::new(), certificate });
    Some(Message::FinalBlocks { blocks: vec![Arc::new(rival)], proof })
}

impl Adversary for LyingServer {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let replacement = match message {
            Message::FinalBlocks { mut blocks, proof } => match context.world.rng.random_range(0..4) {
                0 => create_false_blocks(context, &blocks[0]),
                1 => Some(Message::BlocksUnavailable {
                    from_height: blocks[0].get_height(),
                    final_height: u64::MAX,
                }),
                2 => blocks.pop().map(|_| Message::FinalBlocks { blocks, proof }),
                _ => None,
            },
            Message::Heartbeat { .. } => {
                Some(Message::Heartbeat { view: u64::MAX, certified_height: u64::MAX })
            }
            Message::Block(_) => None,
            message => Some(message),
        };
        replacement.into_iter().for_each(|message| context.send_message(to, message));
    }
}
