//! Faults for tests. This module is absent from the normal build.

use crate::rules::Rule;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FaultConfig {
    pub disabled_rule: Option<Rule>,
    pub crash_point: Option<CrashPoint>,
}

/// Crashes the sequencer that first builds a block at `height`. Every sequencer can have the same crash
/// point: one that takes over at `height` after a failure does not crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CrashPoint {
    pub height: u64,
    pub stage: CrashStage,
    /// The last message goes to verifiers `0..recipient_count` only.
    pub recipient_count: u16,
}

/// The sequencer's last message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashStage {
    Proposal,
    LockCertificate,
    FinalityCertificate,
}
