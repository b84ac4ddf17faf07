//! Censors and their accomplices, which together keep an honest node from catching up.

use attestlog_catchup::{SyncReply, SyncRequest};
use attestlog_consensus::Message;
use attestlog_types::{Envelope, NodeIndex, Phase};

use super::{Adversary, Context, Treatment};
use crate::world::World;

/// How a liar answers requests for final blocks and chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DataReply {
    #[default]
    Missing,
    Unavailable {
        delay_us: u64,
    },
    /// Only one block of each range, and no chunk.
    OneBlock {
        delay_us: u64,
    },
}

/// Applies from `Setup::strategy_start_us` on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DelayCatchUp {
    pub data_reply: DataReply,
    /// Sends no finality certificate. Each liar offers another of the withheld ones as its head.
    pub offers_withheld_heads: bool,
}

fn is_active(world: &World) -> bool {
    world.now_us >= world.setup.strategy_start_us
}

fn create_withheld_head(context: &Context) -> Option<SyncReply> {
    let checker = &context.world.checker;
    let liar_index = context.world.setup.adversaries.range(..context.node).count();
    let vote = checker.iter_certified_votes(Phase::Commit).nth(liar_index)?;
    let header = Box::new(*checker.chain.find_block(vote.block_hash)?.get_header());
    Some(SyncReply::Head { header, certificate: checker.assemble_certificate(vote) })
}

impl Adversary for DelayCatchUp {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        match message {
            message if !is_active(context.world) => context.send_message(to, message),
            Message::FinalBlocks { mut blocks, mut proof } => match self.data_reply {
                DataReply::Missing => {}
                DataReply::Unavailable { delay_us } => {
                    let refusal =
                        Message::BlocksUnavailable { from_height: blocks[0].get_height(), final_height: 0 };
                    context.send_message_after(delay_us, to, refusal);
                }
                DataReply::OneBlock { delay_us } => {
                    proof.descendants.splice(..0, blocks.drain(1..).map(|block| *block.get_header()));
                    proof.header = *blocks[0].get_header();
                    context.send_message_after(delay_us, to, Message::FinalBlocks { blocks, proof });
                }
            },
            Message::Block(_) | Message::Chain(_) | Message::TermEnding { .. } | Message::EndTerm { .. } => {}
            Message::Certificate(it) if self.offers_withheld_heads && it.vote.phase == Phase::Commit => {}
            Message::Certificates(_) | Message::HandshakeReply(_) if self.offers_withheld_heads => {}
            message => context.send_message(to, message),
        }
    }

    fn send_sync_reply(
        &mut self,
        context: &mut Context,
        to: NodeIndex,
        request: SyncRequest,
        reply: SyncReply,
    ) {
        let (delay_us, reply) = match (reply, self.data_reply) {
            (reply, _) if !is_active(context.world) => (0, reply),
            (reply @ SyncReply::Head { .. }, _) if self.offers_withheld_heads => {
                (0, create_withheld_head(context).unwrap_or(reply))
            }
            (SyncReply::Blocks { mut blocks, .. }, DataReply::OneBlock { delay_us }) => (
                delay_us,
                SyncReply::Blocks { blocks: Vec::from_iter(blocks.pop()), certificates: Vec::new() },
            ),
            (SyncReply::Blocks { .. } | SyncReply::Chunk(_), DataReply::Unavailable { delay_us }) => {
                (delay_us, SyncReply::Unavailable)
            }
            (SyncReply::Blocks { .. } | SyncReply::Chunk(_), _) => return,
            (reply, _) => (0, reply),
        };
        context.send_sync_reply(delay_us, to, request, reply);
    }

    fn treat_envelope(&self, world: &mut World, _envelope: &Envelope) -> Treatment {
        if is_active(world) { Treatment::Drop } else { Treatment::Admit }
    }

    fn drops_overdue_envelopes(&self) -> bool {
        true
    }

    fn ignores_term_limit(&self) -> bool {
        true
    }
}
