//! A sequencer that replaces two thirds of its blocks with ones that have exactly one defect.

use attestlog_consensus::Message;
use attestlog_types::{Block, Envelope, Header, NodeIndex, Operation, TransferId};

use super::{Adversary, Context};

#[derive(Clone, Copy)]
pub(super) enum Defect {
    WrongStateRoot,
    /// A transfer in a client's name, signed with the sequencer's key.
    ForgedEnvelope,
    /// An earlier envelope, executed as if its ids were new.
    ReplayedEnvelope,
}

impl Defect {
    fn build_block(self, context: &Context, block: &Block) -> Option<Block> {
        let Header { parent_hash, timestamp_us, delta_hash, .. } = *block.get_header();
        let chain = &context.world.checker.chain;
        let parent = chain.find_block(parent_hash)?.get_header();
        match self {
            Self::WrongStateRoot => {
                let (body, results) = (block.get_body().clone(), block.get_results().to_vec());
                Some(Block::assemble(parent, timestamp_us, body, results, delta_hash, parent_hash))
            }
            Self::ForgedEnvelope => {
                let transfer = Operation::new_transfer(TransferId::new(timestamp_us / 1000, 0), 1, 2, 1);
                let envelope =
                    Envelope::sign(&context.cluster.genesis, 0, context.get_key(), vec![transfer]).ok()?;
                context.build_block(parent_hash, timestamp_us, &[envelope])
            }
            Self::ReplayedEnvelope => {
                let envelope =
                    chain.iter_ancestors(parent_hash).find_map(|(_, it)| it.list_envelopes().pop())?;
                let mut state = chain.compute_state(parent_hash).ok()?.as_ref().clone();
                state.outcomes = Default::default();
                Some(chain.assemble_block(parent, &state, timestamp_us, &[envelope]).0)
            }
        }
    }
}

impl Adversary for Defect {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        context.send_with_replaced_block(to, message, |context, block| {
            self.build_block(context, block).filter(|_| !block.get_hash().0[0].is_multiple_of(3))
        });
    }
}
