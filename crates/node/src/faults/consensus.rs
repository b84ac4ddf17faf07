//! A sequencer that crashes at a chosen message, and a verifier that lies or stays silent.

use std::sync::OnceLock;
use std::time::Duration;

use attestlog_consensus::{Action, Core, CoreConfig, Message};
use attestlog_driver::PeerFrame;
use attestlog_replica::{Replica, StreamMessage};
use attestlog_types::NodeIndex;
use serde::Deserialize;

use super::{get_settings, is_censored};

/// Lets the last messages reach the sockets. The core does nothing more after `Action::Crash`.
const CRASH_DELAY: Duration = Duration::from_millis(100);
/// What a shell reports for SIGKILL.
const CRASH_EXIT_STATUS: i32 = 137;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VoteFault {
    /// Sends no consensus message, and keeps its connections open.
    Silent,
    /// Corrupts the signature of every vote and timeout.
    InvalidSignature,
    /// Signs every vote for a block that does not exist.
    OtherBlock,
}

/// Alters or drops a frame that has arrived.
pub fn intercept_frame(from: NodeIndex, mut frame: PeerFrame) -> Option<PeerFrame> {
    let is_kept = match &mut frame {
        PeerFrame::Stream(StreamMessage::Update { batch: Some(batch), .. }) => {
            std::sync::Arc::make_mut(batch).retain(|hashed| !is_censored(&hashed.envelope));
            !batch.is_empty()
        }
        PeerFrame::Consensus(Message::Overdue { envelope, .. }) => !is_censored(envelope),
        PeerFrame::Consensus(message) => {
            get_settings().sequencer.is_none_or(|fault| fault.intercept_message(from, message))
        }
        _ => true,
    };
    is_kept.then_some(frame)
}

pub fn alter_actions(replica: &Replica, core: &mut Core, actions: &mut Vec<Action>) {
    static HONEST_CONFIG: OnceLock<CoreConfig> = OnceLock::new();
    let (settings, config) = (get_settings(), core.get_config_mut());
    *config = HONEST_CONFIG.get_or_init(|| config.clone()).clone();
    config.faults.hides_stalls = settings.hides_stalls;
    if let Some(fault) = settings.sequencer {
        fault.alter_config(config);
        fault.alter_actions(replica, core.get_status().view, actions);
    }
    core.set_crash_point(settings.crash_point);
    actions.retain_mut(|action| match action {
        Action::Crash => {
            tracing::error!("injected a crash");
            std::thread::spawn(|| {
                std::thread::sleep(CRASH_DELAY);
                std::process::exit(CRASH_EXIT_STATUS)
            });
            false
        }
        Action::Send { message, .. } | Action::Disseminate(message) => {
            if let Some(point) = settings.crash_point {
                log_signature(message, point.height);
            }
            settings.votes.inspect(|fault| falsify_message(replica, *fault, message))
                != Some(VoteFault::Silent)
        }
        _ => true,
    });
}

/// Tells the test which block was at stake, and which verifiers signed it.
fn log_signature(message: &Message, crash_height: u64) {
    let (kind, view, height, block_hash) = match message {
        Message::Proposal { proposal, .. } => {
            ("Proposal".into(), proposal.view, proposal.height, proposal.block_hash)
        }
        Message::Vote { vote, .. } => (format!("{:?}", vote.phase), vote.view, vote.height, vote.block_hash),
        _ => return,
    };
    if height == crash_height {
        tracing::warn!("signed {kind} in view {view} for block {block_hash} at height {height}");
    }
}

fn falsify_message(replica: &Replica, fault: VoteFault, message: &mut Message) {
    match (fault, message) {
        (VoteFault::InvalidSignature, Message::Vote { signature, .. }) => signature.0[32] ^= 1,
        (VoteFault::InvalidSignature, Message::Timeout(timeout)) => timeout.signature.signature.0[32] ^= 1,
        (VoteFault::OtherBlock, Message::Vote { vote, signature }) => {
            vote.block_hash.0[0] ^= 1;
            *signature = vote.sign(&replica.get_committee(), &replica.get_membership().key);
        }
        _ => {}
    }
}
