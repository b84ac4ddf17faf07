//! A node that sends every kind of message, correctly signed, with views, heights and times at their limits.

use std::sync::Arc;

use attestlog_catchup::{SyncMessage, SyncRequest};
use attestlog_consensus::{Dissent, ExecutionTrace, Message, Proposal, Recipients, TipReport};
use attestlog_types::{Block, Certificate, Hash, Header, NodeIndex, Phase, Vote};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Adversary, Context};

#[derive(Default)]
pub(super) struct ExtremeValues {
    view: u64,
    /// Signed by any sequencer, for use in reports.
    proposals: Vec<Proposal>,
}

fn draw_value(context: &mut Context, current: u64) -> u64 {
    let nearby =
        [current.saturating_sub(1), current, current, current + 1, current + 1, current + 2, current + 70];
    let values = nearby.into_iter().chain([0, 1, u64::MAX / 2, u64::MAX - 1, u64::MAX]);
    values.choose(&mut context.world.rng).expect("the list is not empty")
}

/// Returns a child of the final block with one field of its header replaced.
fn draw_block(context: &mut Context) -> Arc<Block> {
    let parent_hash = context.world.checker.chain.get_head().get_header().compute_hash();
    let child =
        context.build_block(parent_hash, context.world.get_wall_us(), &[]).expect("a final block is valid");
    let mut header: Header = *child.get_header();
    let field = match context.world.rng.random_range(0..4) {
        0 => &mut header.timestamp_us,
        1 => &mut header.first_position,
        2 => &mut header.epoch,
        _ => &mut header.height,
    };
    *field = draw_value(context, *field);
    let bytes = [&header.encode()[..], &child.as_bytes()[header.get_encoded_length()..]].concat();
    Arc::new(Block::decode(bytes.into()).expect("the contents match the header"))
}

impl ExtremeValues {
    fn draw_message(&self, context: &mut Context, height: u64) -> Message {
        let (view, block) = (draw_value(context, self.view), draw_block(context));
        let hashes =
            self.proposals.iter().map(|proposal| proposal.block_hash).chain([Hash::ZERO, block.get_hash()]);
        let block_hash = hashes.choose(&mut context.world.rng).expect("the list is not empty");
        let choice = context.world.rng.random_range(0..14);
        let (committee, key) = (context.get_committee(), context.get_key());
        let vote = Vote { phase: Phase::Attest, view, height, block_hash };
        let trace = ExecutionTrace { roots: block.get_header().into(), entry_digests: vec![0; choice] };
        match choice {
            0 => Message::Proposal {
                proposal: Proposal::sign(committee, key, view, height, block_hash),
                block: None,
            },
            1 => Message::Vote { vote, signature: vote.sign(committee, key) },
            2 => Message::Certificate(Certificate::new(vote, [(context.node, vote.sign(committee, key)); 8])),
            3 => Message::TermEnding { view },
            4 => Message::EndTerm { view, lock: None },
            5 => Message::TipsRequest { view },
            6 => Message::Tips {
                view,
                report: TipReport { tips: self.proposals.clone(), failed_hashes: Vec::new(), time_us: view },
            },
            7 => Message::BlockRequest { height, block_hash },
            8 => Message::Block(block),
            9 => Message::FinalBlocksRequest { from_height: height, max_blocks: view as u32 },
            10 => Message::BlocksUnavailable { from_height: height, final_height: view },
            11 => Message::Dissent(Box::new(Dissent::sign(committee, key, height, block_hash, trace))),
            _ => context.sign_proposal(view, Arc::unwrap_or_clone(block)),
        }
    }
}

impl Adversary for ExtremeValues {
    fn observe_message(&mut self, _context: &mut Context, _from: NodeIndex, message: &Message) {
        match message {
            Message::Handover(handover) => self.view = handover.get_next_view(),
            Message::Proposal { proposal, .. } => {
                self.proposals.truncate(7);
                self.proposals.insert(0, *proposal);
            }
            _ => {}
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        if context.world.rng.random_ratio(2, 3) {
            return;
        }
        let final_height = context.world.checker.chain.get_head().get_header().height;
        let [height, last_height] = [(); 2].map(|()| draw_value(context, final_height));
        let message = self.draw_message(context, height);
        context.broadcast_message(Recipients::All, &message);

        let requests = [
            SyncRequest::Manifest { height },
            SyncRequest::Chunk { height, index: last_height as u32 },
            SyncRequest::Blocks { first_height: height, last_height, is_backfill: false },
        ];
        let request = *requests.choose(&mut context.world.rng).expect("the list is not empty");
        let peer = context
            .membership
            .committee
            .get_nodes()
            .choose_node(|indexes| context.world.rng.random_range(indexes));
        context.world.send_sync_message(context.index, peer, SyncMessage::Request(request), 0);
    }
}
