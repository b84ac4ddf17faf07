//! A node that takes part in a recovered log, and shows it what the other incarnations have signed.

use std::sync::Arc;

use attestlog_consensus::{Message, Recipients};
use attestlog_types::{Block, Certificate, FinalityProof, NodeIndex, Phase};
use rand::Rng;

use super::{Adversary, Context};
use crate::checks::Checker;

pub(super) struct ReplayReplacedLog;

/// Returns the final blocks of `other` that the final chain of `own` lacks, in ascending order.
fn list_replaced_blocks(own: &Checker, other: &Checker) -> Vec<Arc<Block>> {
    let blocks = (1..).map_while(|height| other.chain.find_final_block(height)?.block.clone());
    blocks.filter(|block| !own.chain.is_final(block.get_header())).collect()
}

/// `relabel` gives a certificate the incarnation that it claims.
fn list_messages(
    own: &Checker,
    other: &Checker,
    relabel: impl Fn(Certificate) -> Certificate,
) -> Vec<Message> {
    let find_certificate = |phase| {
        other.iter_certified_votes(phase).next().map(|vote| relabel(other.assemble_certificate(vote)))
    };
    let [lock, finality] = [Phase::Attest, Phase::Commit].map(find_certificate);
    let proof = FinalityProof {
        header: *other.chain.get_head().get_header(),
        descendants: Vec::new(),
        certificate: finality.clone(),
    };
    let epoch_proofs = other.epochs.get_proofs(0).iter().map(|proof| {
        let mut proof = proof.as_ref().clone();
        proof.certificate = relabel(proof.certificate);
        Arc::new(proof)
    });
    let mut messages = vec![
        Message::FinalBlocks { blocks: list_replaced_blocks(own, other), proof: Box::new(proof) },
        Message::EpochProofs(epoch_proofs.collect()),
    ];
    messages.extend(lock.into_iter().chain(finality).map(Message::Certificate));
    messages.extend(other.assemble_lowest_handover().map(Message::Handover));
    messages
}

impl Adversary for ReplayReplacedLog {
    /// Replaces a proposed block with one that is dated like the first replaced payments, and holds them.
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let mut is_replaced = false;
        context.send_with_replaced_block(to, message, |context, block| {
            let (world, parent_hash) = (&context.world, block.get_header().parent_hash);
            let parent_us = world.checker.chain.find_block(parent_hash)?.get_header().timestamp_us;
            world.other_checkers.iter().find_map(|other| {
                let blocks = list_replaced_blocks(&world.checker, other);
                let replaced = blocks.iter().find(|it| it.get_header().entry_count > 0)?;
                let envelopes = other.chain.find_block(replaced.get_hash())?.list_envelopes();
                let timestamp_us = Some(replaced.get_header().timestamp_us).filter(|it| *it > parent_us)?;
                is_replaced = true;
                context.build_block(parent_hash, timestamp_us, &envelopes)
            })
        });
        if is_replaced {
            context.world.record_coverage("backdated block of replaced envelopes");
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        let world = &mut *context.world;
        if world.other_checkers.is_empty() || !world.rng.random_ratio(1, 4) {
            return;
        }
        let other = &world.other_checkers[world.rng.random_range(0..world.other_checkers.len())];
        let own_id = Some(world.checker.get_incarnation()).filter(|_| world.rng.random());
        let relabel = |mut it: Certificate| {
            it.incarnation = own_id.unwrap_or(it.incarnation);
            it
        };
        for message in list_messages(&world.checker, other, relabel) {
            context.world.record_coverage("message of another incarnation");
            context.broadcast_message(Recipients::All, &message);
        }
    }
}
