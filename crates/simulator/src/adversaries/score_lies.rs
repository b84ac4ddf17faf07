//! Lies about stalls and declines, which Byzantine nodes add to any behavior.

use attestlog_consensus::{Message, RotationCause, Score};
use attestlog_types::NodeIndex;

use crate::MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScoreLie {
    /// Sequencers state that they never stall. Verifiers delay their replies to probes and call every leader slow.
    AttractTurns,
    /// Sequencers tell every other node that they yield, and the rest that they do not.
    SplitDeclines,
    /// Sequencers state the largest cost, and yield and return every 30 ms.
    Alternate,
}

impl ScoreLie {
    pub const ALL: [Self; 3] = [Self::AttractTurns, Self::SplitDeclines, Self::Alternate];

    /// Returns an extra delay for `message`.
    pub(super) fn alter_message(self, now_us: u64, to: NodeIndex, message: &mut Message) -> u64 {
        match (self, message) {
            (_, Message::Heartbeat { score, .. } | Message::Score(score)) => {
                let (stall_cost, is_yielding) = match self {
                    Self::AttractTurns => (0, false),
                    Self::SplitDeclines => (0, to % 2 == 1),
                    Self::Alternate => (u64::MAX, (now_us / (30 * MILLISECOND)).is_multiple_of(2)),
                };
                *score = Score { stall_cost, delay_us: stall_cost, can_lead: true, is_yielding };
            }
            (Self::AttractTurns, Message::RotationRequest { cause, .. }) => *cause = RotationCause::Slow,
            // Prompt replies between the late ones keep the verifier's shortest round trip low.
            (Self::AttractTurns, Message::ProbeReply { .. }) if now_us / (200 * MILLISECOND) % 2 == 1 => {
                return 40 * MILLISECOND;
            }
            _ => {}
        }
        0
    }
}
