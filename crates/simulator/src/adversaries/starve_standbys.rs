//! A censor that finalizes empty blocks as fast as it can, with the verifiers alone. The other sequencers get only
//! the last finality certificate and the end of the term, which shows them how far behind they are.

use attestlog_consensus::{CoreConfig, Message, Recipients};
use attestlog_types::{Certificate, NodeIndex, Phase};

use super::{Adversary, Context};

#[derive(Default)]
pub(super) struct StarveStandbys {
    finality: Option<Certificate>,
    /// The end of the term waits until the block at this height is final, so that no standby holds a higher lock.
    held_end: Option<(u64, Message)>,
}

impl Adversary for StarveStandbys {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        match message {
            Message::Heartbeat { .. } => context.send_message(to, message),
            _ if !context.get_committee().is_verifier(to) => {}
            Message::EndTerm { lock: Some(ref lock), .. } => {
                context.send_message(to, Message::Certificate(lock.clone()));
                self.held_end = Some((lock.vote.height, message));
            }
            Message::Certificate(ref certificate) if certificate.vote.phase == Phase::Commit => {
                self.finality = Some(certificate.clone());
                context.send_message(to, message);
            }
            message => context.send_message(to, message),
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        if let Some(finality) = &self.finality
            && let Some((_, message)) = self.held_end.take_if(|(height, _)| *height <= finality.vote.height)
        {
            context.broadcast_message(Recipients::Sequencers, &Message::Certificate(finality.clone()));
            context.broadcast_message(Recipients::All, &message);
        }
    }

    fn drops_envelopes(&self) -> bool {
        true
    }

    fn alter_config(&self, config: &mut CoreConfig) {
        config.max_block_spacing_us = config.min_block_spacing_us;
    }
}
