//! Faults for tests. This module is absent from the normal build.

use attestlog_types::Phase;
use serde::Deserialize;

use crate::rules::Rule;
use crate::{Action, Message, Recipients};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FaultConfig {
    pub disabled_rule: Option<Rule>,
    pub crash_point: Option<CrashPoint>,
    /// The sequencer states that it never stalls, and so never yields.
    pub hides_stalls: bool,
}

/// Crashes the sequencer that first builds a block at `height`. Every sequencer can have the same crash
/// point: one that takes over at `height` after a failure does not crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CrashPoint {
    pub height: u64,
    pub stage: CrashStage,
    /// The last message goes to verifiers `0..recipient_count` only.
    pub recipient_count: u16,
}

/// The sequencer's last message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrashStage {
    Proposal,
    LockCertificate,
    FinalityCertificate,
}

/// Rewrites the core's actions, so that the protocol code needs no branch for a crash.
#[derive(Debug)]
pub(crate) struct CrashInjector {
    crash_point: Option<CrashPoint>,
    last_built_view: u64,
    is_armed: bool,
    has_crashed: bool,
}

impl CrashInjector {
    pub fn new(crash_point: Option<CrashPoint>) -> Self {
        Self { crash_point, last_built_view: 0, is_armed: false, has_crashed: false }
    }

    pub fn set_crash_point(&mut self, crash_point: Option<CrashPoint>) {
        self.is_armed &= std::mem::replace(&mut self.crash_point, crash_point) == crash_point;
    }

    pub fn record_built_block(&mut self, view: u64, height: u64, follows_scheduled_handover: bool) {
        let is_first_of_term = std::mem::replace(&mut self.last_built_view, view) != view;
        self.is_armed |= (follows_scheduled_handover || !is_first_of_term)
            && self.crash_point.is_some_and(|point| point.height == height);
    }

    pub fn filter_actions(&mut self, actions: &mut Vec<Action>) {
        if self.has_crashed {
            return actions.clear();
        }
        let Some(point) = self.crash_point.filter(|_| self.is_armed) else { return };
        let last_message = actions.iter().enumerate().find_map(|(index, action)| match action {
            Action::Send { message, .. } | Action::Disseminate(message) if point.matches_message(message) => {
                Some((index, message.clone()))
            }
            _ => None,
        });
        let Some((index, message)) = last_message else { return };
        actions.truncate(index);
        let send_message =
            |verifier| Action::Send { to: Recipients::Node(verifier), message: message.clone() };
        actions.extend((0..point.recipient_count).map(send_message));
        actions.push(Action::Crash);
        self.has_crashed = true;
    }
}

impl CrashPoint {
    fn matches_message(&self, message: &Message) -> bool {
        let (stage, height) = match message {
            Message::Proposal { proposal, .. } => (CrashStage::Proposal, proposal.height),
            Message::Certificate(certificate) | Message::EndTerm { lock: Some(certificate), .. } => {
                match certificate.vote.phase {
                    Phase::Attest => (CrashStage::LockCertificate, certificate.vote.height),
                    Phase::Commit => (CrashStage::FinalityCertificate, certificate.vote.height),
                }
            }
            _ => return false,
        };
        stage == self.stage && height >= self.height
    }
}
