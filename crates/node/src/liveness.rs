//! Which verifiers a sequencer has heard from recently.
//!
//! Certificates cannot tell: they hold only the fastest quorum, and they stop when the quorum is lost.

use std::sync::atomic::{AtomicU64, Ordering};

use attestlog_consensus::{CoreConfig, Message};
use attestlog_types::{Committee, NodeIndex, NodeTable};

const MIN_VOTE_WINDOW_US: u64 = 5_000_000;

/// The monotonic times until which a verifier's last messages count.
#[derive(Default)]
struct Deadlines {
    /// While the log advances.
    advancing_us: AtomicU64,
    /// While the log is stalled.
    stalled_us: AtomicU64,
}

pub struct VerifierLiveness {
    verifiers: NodeTable<Deadlines>,
    max_term_us: u64,
    /// A sequencer receives votes only in its own term, so this spans a whole rotation.
    advancing_window_us: AtomicU64,
    /// In a stalled log, each verifier keeps resending its timeout to every sequencer.
    stalled_window_us: u64,
}

impl VerifierLiveness {
    pub fn new(committee: &Committee, config: &CoreConfig) -> Self {
        let liveness = Self {
            verifiers: NodeTable::default(),
            max_term_us: config.term_us + config.term_grace_us,
            advancing_window_us: AtomicU64::new(0),
            stalled_window_us: (2 * config.progress_timeout_us).max(4 * config.resend_interval_us),
        };
        liveness.set_committee(committee);
        liveness
    }

    pub fn set_committee(&self, committee: &Committee) {
        let rotation_us = committee.get_sequencers().len() as u64 * self.max_term_us;
        self.advancing_window_us.store(rotation_us.max(MIN_VOTE_WINDOW_US), Ordering::Relaxed);
    }

    pub fn record_message(&self, from: NodeIndex, message: &Message, now_us: u64) {
        let deadlines = &self.verifiers[from];
        match message {
            Message::Vote { .. } => deadlines
                .advancing_us
                .store(now_us + self.advancing_window_us.load(Ordering::Relaxed), Ordering::Relaxed),
            // While the log advances, a verifier that sends nothing but timeouts does not help a quorum.
            Message::Timeout(_) => {}
            _ => return,
        }
        deadlines.stalled_us.store(now_us + self.stalled_window_us, Ordering::Relaxed);
    }

    pub fn is_live(&self, verifier: NodeIndex, is_log_stalled: bool, now_us: u64) -> bool {
        let Deadlines { advancing_us, stalled_us } = &self.verifiers[verifier];
        now_us < if is_log_stalled { stalled_us } else { advancing_us }.load(Ordering::Relaxed)
    }
}
