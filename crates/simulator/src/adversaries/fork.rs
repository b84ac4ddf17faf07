//! A sequencer that tries to finalize conflicting blocks, together with every other Byzantine node.
//!
//! It follows no protocol. Each step is a random move among all that the available signatures allow: open a
//! view on the lowest base, propose on any recent block, show or hide a certificate, or end the term.

use attestlog_consensus::{Message, Recipients};
use attestlog_types::{Hash, NodeIndex, Phase};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Adversary, Context};

const MAX_PROPOSALS_PER_VIEW: usize = 4;

#[derive(Default)]
pub(super) struct Fork {
    view: u64,
    /// The base of `view`, followed by the blocks proposed in it.
    hashes: Vec<Hash>,
}

/// Sends to everybody half of the time, and otherwise to a random subset.
fn send_to_audience(context: &mut Context, message: &Message) {
    let probability = context.world.rng.random_range(0.0..2.0f64).min(1.0);
    for node in context.get_committee().get_nodes() {
        if context.world.rng.random_bool(probability) {
            context.send_message(node, message.clone());
        }
    }
}

impl Fork {
    fn open_view(&mut self, context: &mut Context) {
        let committee = context.get_committee();
        if committee.epoch > 0 && self.view <= committee.get_base_view() {
            // No certificate opens an epoch's first view.
            *self = Self {
                view: committee.get_base_view() + 1,
                hashes: vec![committee.get_base_header().compute_hash()],
            };
        }
        let Some(handover) = context.world.checker.assemble_lowest_handover() else { return };
        let (view, committee) = (handover.get_next_view(), context.get_committee());
        if view > self.view && committee.get_view_sequencer(view) == context.node {
            let base = handover.lock.as_ref().map(|lock| lock.vote.block_hash);
            *self = Self { view, hashes: vec![base.unwrap_or(committee.get_base_header().compute_hash())] };
        }
        send_to_audience(context, &Message::Handover(handover));
    }

    fn propose_block(&mut self, context: &mut Context) -> Option<()> {
        let (chain, rng) = (&context.world.checker.chain, &mut context.world.rng);
        let last_hash = *self.hashes.last().filter(|_| self.hashes.len() <= MAX_PROPOSALS_PER_VIEW)?;
        let parent_hash = match rng.random_range(0..6) {
            0 => chain.iter_ancestors(last_hash).take(4).choose(rng)?.0,
            1 => chain.get_head().get_header().parent_hash,
            2 => *self.hashes.iter().choose(rng)?,
            _ => last_hash,
        };
        let block = context.build_block(parent_hash, context.world.get_wall_us(), &[])?;
        self.hashes.push(block.get_hash());
        send_to_audience(context, &context.sign_proposal(self.view, block));
        Some(())
    }

    fn show_certificate(context: &mut Context, phase: Phase) {
        let checker = &context.world.checker;
        if let Some(vote) = checker.iter_certified_votes(phase).take(2).choose(&mut context.world.rng) {
            let certificate = checker.assemble_certificate(vote);
            send_to_audience(context, &Message::Certificate(certificate));
        }
    }
}

impl Adversary for Fork {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        if matches!(message, Message::Heartbeat { .. } | Message::HandshakeRequest { .. }) {
            context.send_message(to, message);
        }
    }

    fn observe_message(&mut self, context: &mut Context, from: NodeIndex, message: &Message) {
        if let Message::BlockRequest { block_hash, .. } = message
            && let Some(block) =
                context.world.checker.chain.find_block(*block_hash).and_then(|it| it.block.clone())
        {
            context.send_message(from, Message::Block(block));
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        match context.world.rng.random_range(0..32) {
            0..5 => self.open_view(context),
            5..14 => drop(self.propose_block(context)),
            14..21 => Self::show_certificate(context, Phase::Attest),
            21 => Self::show_certificate(context, Phase::Commit),
            22..25 => context
                .broadcast_message(Recipients::Verifiers, &Message::EndTerm { view: self.view, lock: None }),
            _ => {}
        }
    }
}
