//! A node that lies to peers that are catching up.

use std::sync::Arc;

use attestlog_catchup::{HoldingStatement, SyncReply, SyncRequest};
use attestlog_consensus::Message;
use attestlog_types::holdings::Holdings;
use attestlog_types::state::StateChunk;
use attestlog_types::{Block, Certificate, FinalityProof, NodeIndex, Phase, Vote};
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

/// Returns `None` if `reply` has nothing to falsify.
fn falsify_reply(context: &mut Context, mut reply: SyncReply) -> Option<SyncReply> {
    let is_subtle: bool = context.world.rng.random();
    match &mut reply {
        // The highest certified head is true, but no node may have published it, so none serves its state.
        SyncReply::Head { header, certificate } if is_subtle => {
            let checker = &context.world.checker;
            let vote = checker.iter_certified_votes(Phase::Commit).next()?;
            **header = *checker.chain.find_block(vote.block_hash)?.get_header();
            *certificate = checker.assemble_certificate(vote);
        }
        SyncReply::Head { header, .. } => header.height = u64::MAX,
        SyncReply::Manifest(manifest) => manifest.signers[0].public_key = context.get_key().get_public_key(),
        SyncReply::Chunk(bytes) => {
            let mut chunk = StateChunk::decode(bytes).ok()?;
            chunk.cells[0].0[0] ^= 1;
            *bytes = chunk.encode();
        }
        SyncReply::Blocks { certificates, .. } if is_subtle => {
            *certificates = vec![Certificate::new(certificates.first()?.vote, [])];
        }
        SyncReply::Blocks { blocks, .. } => {
            let header = *Block::decode(blocks[0].clone()).ok()?.get_header();
            blocks[0] =
                context.build_block(header.parent_hash, header.timestamp_us + 1, &[])?.as_bytes().clone();
        }
        SyncReply::Holdings(_) | SyncReply::Unavailable => return None,
    }
    Some(reply)
}

/// Claims to hold nothing, or to hold, dispute or give up every height.
fn falsify_holdings(context: &mut Context, mut holdings: Holdings) -> Holdings {
    const MAX_HEIGHT: u64 = u64::MAX - 1;
    let all_heights = vec![0..=MAX_HEIGHT];
    match context.world.rng.random_range(0..6) {
        0 => return Holdings::default(),
        1 => holdings.unarchived_ranges = all_heights,
        2 => holdings.accepted_losses = all_heights,
        _ => (holdings.held_ranges, holdings.durable_height) = (all_heights, MAX_HEIGHT),
    }
    holdings
}

impl Adversary for LyingServer {
    fn send_sync_reply(
        &mut self,
        context: &mut Context,
        to: NodeIndex,
        request: SyncRequest,
        reply: SyncReply,
    ) {
        if let (SyncRequest::Holdings { nonce }, SyncReply::Holdings(statement)) = (request, &reply) {
            let holdings = falsify_holdings(context, statement.holdings.clone());
            let statement =
                HoldingStatement::sign(&context.membership.roster.nodes, context.get_key(), nonce, holdings);
            return context.send_sync_reply(0, to, request, SyncReply::Holdings(Box::new(statement)));
        }
        // One lie ends the exchange, so honest replies are needed to reach the later requests.
        let lie =
            if context.world.rng.random_ratio(1, 3) { falsify_reply(context, reply.clone()) } else { None };
        context.send_sync_reply(0, to, request, lie.unwrap_or(reply));
    }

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
            Message::Heartbeat { .. } => Some(Message::Heartbeat {
                view: u64::MAX,
                certified_height: u64::MAX,
                score: Default::default(),
            }),
            Message::Block(_) => None,
            Message::Chain(blocks) => Some(Message::Chain(blocks.into_iter().rev().collect())),
            message => Some(message),
        };
        replacement.into_iter().for_each(|message| context.send_message(to, message));
    }
}
