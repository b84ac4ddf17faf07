//! A sequencer that sends heartbeats on time, and everything else nearly too late for the progress timeout.

use attestlog_consensus::Message;
use attestlog_types::NodeIndex;
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Adversary, Context};
use crate::MILLISECOND;

pub(super) struct Crawl {
    delay_us: u64,
}

impl Crawl {
    pub fn new(rng: &mut SmallRng) -> Self {
        Self { delay_us: rng.random_range(100 * MILLISECOND..490 * MILLISECOND) }
    }
}

impl Adversary for Crawl {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        let delay_us = if matches!(message, Message::Heartbeat { .. }) { 0 } else { self.delay_us };
        context.send_message_after(delay_us, to, message);
    }

    fn ignores_term_limit(&self) -> bool {
        true
    }
}
