//! What a member of a coalition does to the messages that its honest node sends.

use attestlog_consensus::Message;
use attestlog_types::{NodeIndex, Phase};

use super::{Context, Member, Parameter};
use crate::world::World;

/// `minority` is the most honest verifiers that a quorum can do without, and `blocking_set` has one more.
fn is_target(world: &World, targets: &str, node: NodeIndex) -> bool {
    let committee = world.checker.get_committee();
    let honest_verifiers =
        committee.get_verifiers().filter(|it| *it < node && !world.checker.is_byzantine(*it));
    let lower_stake: u64 = honest_verifiers.map(|verifier| committee.get_stake(verifier)).sum();
    match targets {
        "sequencers" => committee.is_sequencer(node),
        "verifiers" => committee.is_verifier(node),
        "minority" => {
            committee.is_sequencer(node) || !committee.is_blocking(lower_stake + committee.get_stake(node))
        }
        "blocking_set" => committee.is_verifier(node) && !committee.is_blocking(lower_stake),
        _ => true,
    }
}

impl Member {
    /// Returns the delay of `message`, or `None` to drop it.
    pub(super) fn alter_message(
        &mut self,
        context: &Context,
        to: NodeIndex,
        message: &mut Message,
    ) -> Option<u64> {
        let (world, strategy) = (&*context.world, context.world.get_current_strategy());
        if world.checker.is_byzantine(to) {
            return Some(0);
        }
        let is_proposal_target = is_target(world, strategy.get_value(Parameter::ProposalTargets), to);
        let is_certificate_target = is_target(world, strategy.get_value(Parameter::CertificateTargets), to);
        let is_own_view = |view| world.checker.is_byzantine(context.get_committee().get_view_sequencer(view));
        let parameter = match message {
            Message::Proposal { block, .. } if is_proposal_target => {
                block.take_if(|_| strategy.is_set(Parameter::OmitsBodies));
                let first_us =
                    world.coalition.view_start_us + strategy.get_duration_us(Parameter::FirstProposal)?;
                let delay_us = strategy.get_duration_us(Parameter::ProposalDelay)?;
                return Some(delay_us.max(first_us.saturating_sub(world.now_us)));
            }
            Message::Heartbeat { view, certified_height, .. } => {
                match strategy.get_value(Parameter::HeartbeatClaim) {
                    "behind" => (*view, *certified_height) = (0, 0),
                    "ahead" => (*view, *certified_height) = (*view + 1, *certified_height + 1_000),
                    _ => {}
                }
                let last_us = self.heartbeat_times_us.entry(to).or_default();
                let is_due =
                    world.now_us >= *last_us + strategy.get_duration_us(Parameter::HeartbeatInterval)?;
                *last_us = if is_due { world.now_us } else { *last_us };
                return is_due.then_some(0);
            }
            Message::Certificate(certificate) if is_certificate_target => match certificate.vote.phase {
                Phase::Attest => Parameter::LockDelay,
                Phase::Commit => Parameter::FinalityDelay,
            },
            Message::Handover(_) | Message::BlockingTimeouts(_) | Message::Skip(_)
                if is_certificate_target =>
            {
                Parameter::HandoverDelay
            }
            Message::TermEnding { .. } | Message::EndTerm { .. } if is_certificate_target => {
                Parameter::EndTermDelay
            }
            Message::Certificates(_)
            | Message::Block(_)
            | Message::Chain(_)
            | Message::FinalBlocks { .. }
            | Message::Tips { .. } => Parameter::ReplyDelay,
            Message::Pong { .. } | Message::OverdueAcknowledgement => Parameter::PongDelay,
            Message::Vote { .. } => Parameter::VoteDelay,
            Message::Timeout(timeout) if is_own_view(timeout.view) => Parameter::TimeoutDelay,
            Message::Complaint(complaint) if is_own_view(complaint.view) => Parameter::TimeoutDelay,
            Message::Overdue { view, .. }
                if is_own_view(*view) && strategy.is_set(Parameter::EnvelopeDelay) =>
            {
                return None;
            }
            _ => return Some(0),
        };
        strategy.get_duration_us(parameter)
    }
}
