//! Which verifiers a sequencer has heard from recently.
//!
//! Certificates cannot tell: they hold only the fastest quorum, and they stop when the quorum is lost.

use std::sync::atomic::{AtomicU64, Ordering};

use attestlog_consensus::{CoreConfig, Message};
use attestlog_types::{Genesis, NodeIndex};

const MIN_WINDOW_US: u64 = 5_000_000;

/// The monotonic times until which a verifier's last messages count.
#[derive(Default)]
struct Deadlines {
    vote_us: AtomicU64,
    timeout_us: AtomicU64,
}

pub struct VerifierLiveness {
    verifiers: Vec<Deadlines>,
    /// A sequencer receives votes only in its own term, so this spans a whole rotation.
    window_us: u64,
}

impl VerifierLiveness {
    pub fn new(genesis: &Genesis, config: &CoreConfig) -> Self {
        let rotation_us = genesis.get_sequencers().len() as u64 * (config.term_us + config.term_grace_us);
        let verifiers = genesis.get_verifiers().map(|_| Deadlines::default()).collect();
        Self { verifiers, window_us: rotation_us.max(MIN_WINDOW_US) }
    }

    pub fn record_message(&self, from: NodeIndex, message: &Message, now_us: u64) {
        let deadline = match (message, self.verifiers.get(usize::from(from))) {
            (Message::Vote { .. }, Some(verifier)) => &verifier.vote_us,
            (Message::Timeout(_), Some(verifier)) => &verifier.timeout_us,
            _ => return,
        };
        deadline.store(now_us + self.window_us, Ordering::Relaxed);
    }

    /// Timeouts count only while the log is stalled: nobody can vote then, whereas at other times a
    /// verifier that sends nothing but timeouts does not help a quorum.
    pub fn is_live(&self, verifier: NodeIndex, is_log_stalled: bool, now_us: u64) -> bool {
        let Deadlines { vote_us, timeout_us } = &self.verifiers[usize::from(verifier)];
        now_us < vote_us.load(Ordering::Relaxed)
            || (is_log_stalled && now_us < timeout_us.load(Ordering::Relaxed))
    }
}
