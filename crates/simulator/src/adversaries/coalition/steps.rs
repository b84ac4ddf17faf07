//! The messages that a member of a coalition invents.

use attestlog_consensus::{Message, Proposal, Recipients};
use attestlog_types::{Envelope, Hash, NodeIndex, Operation, TransferId};
use rand::Rng;

use super::streams::MAX_PADDING_OPERATIONS;
use super::{Context, Member, Parameter, Strategy};
use crate::world::{Event, Task};

/// Marks the transfers of the coalition's client.
pub(super) const OWN_AMOUNT: u64 = 0;

pub(super) fn create_transfers(context: &mut Context, count: usize, time_ms: u64) -> Vec<Operation> {
    let create_transfer =
        |_| Operation::new_transfer(TransferId::new(time_ms, context.world.rng.random()), 1, 2, OWN_AMOUNT);
    (0..count).map(create_transfer).collect()
}

pub(super) fn create_envelope(context: &mut Context, operation_count: usize, is_forged: bool) -> Envelope {
    let operations = create_transfers(context, operation_count, context.world.get_wall_us() / 1000);
    sign_envelope(context, operations, is_forged)
}

pub(super) fn sign_envelope(context: &Context, operations: Vec<Operation>, is_forged: bool) -> Envelope {
    let key = if is_forged { context.get_key() } else { &context.cluster.signer_key };
    Envelope::sign(&context.cluster.genesis, 0, key, operations).expect("the operations are valid")
}

fn send_false_reports(context: &mut Context, kind: &str) {
    let mut envelope = match kind {
        "latest" => context.world.coalition.latest_envelope.clone(),
        _ => Some(create_envelope(context, 1, kind == "forged")),
    };
    for verifier in context.get_committee().get_verifiers() {
        if kind == "distinct" {
            envelope = Some(create_envelope(context, 1, false));
        }
        let Some(envelope) = envelope.clone() else { return };
        context.send_message(verifier, Message::Overdue { view: context.world.coalition.view, envelope });
    }
}

/// Reports an envelope with an old id, and blames nobody. Its sender is not skipped, and gets longer terms.
fn claim_starvation(context: &mut Context) {
    let time_ms = (context.world.get_wall_us() - context.world.setup.core.starvation_us) / 1000 - 1;
    let operations = create_transfers(context, 1, time_ms);
    let envelope = sign_envelope(context, operations, false);
    context.broadcast_message(Recipients::Verifiers, &Message::Overdue { view: 0, envelope });
}

/// `claim` is a value of `Parameter::ClientFlood`.
fn submit_flood_envelope(context: &mut Context, sequencer: NodeIndex, claim: &str) {
    let operation_count =
        (context.world.setup.core.max_block_operations / 10).clamp(1, MAX_PADDING_OPERATIONS / 5);
    let task = Task::FloodEnvelope {
        envelope: create_envelope(context, operation_count, false),
        backlog_weight: if claim == "no_backlog" { 0 } else { u32::MAX },
    };
    context.world.schedule_event(0, Event::Process { index: sequencer.into(), boot: None, task });
}

impl Member {
    pub(super) fn send_lies(&mut self, context: &mut Context) {
        let (strategy, view) = (context.world.get_current_strategy(), context.world.coalition.view);
        let (leader, is_own_view) =
            (context.world.get_coalition_leader(), context.world.is_coalition_leading());
        if !context.get_committee().is_sequencer(context.node) {
            if strategy.is_set(Parameter::FalseRelays) && !is_own_view {
                let envelope = create_envelope(context, 1, false);
                context.send_message(leader, Message::Overdue { view, envelope });
            }
            return;
        }
        if strategy != Strategy::default() && std::mem::replace(&mut self.started_view, view) < view {
            self.start_view(context, &strategy);
        }
        if leader == context.node && strategy.get_value(Parameter::Padding) == "continuous" {
            self.send_padding(context);
        }
        if leader == context.node && strategy.is_set(Parameter::FalseProposals) {
            let height = u64::MAX / 2 + context.world.now_us;
            let proposal =
                Proposal::sign(context.get_committee(), context.get_key(), view, height, Hash::ZERO);
            context.broadcast_message(Recipients::Verifiers, &Message::Proposal { proposal, block: None });
        }
        if !is_own_view && strategy.is_set(Parameter::FalseReports) {
            send_false_reports(context, strategy.get_value(Parameter::FalseReports));
        }
        if strategy.get_value(Parameter::FalseReports) == "distinct" {
            claim_starvation(context);
        }
        for sequencer in context.get_committee().get_sequencers() {
            let is_honest = !context.world.checker.is_byzantine(sequencer);
            if is_honest && strategy.is_set(Parameter::StreamFlood) {
                self.flood_sequencer(context, sequencer, strategy.get_value(Parameter::StreamFlood));
            }
            if is_honest && strategy.is_set(Parameter::ClientFlood) {
                submit_flood_envelope(context, sequencer, strategy.get_value(Parameter::ClientFlood));
            }
        }
    }

    fn start_view(&mut self, context: &mut Context, strategy: &Strategy) {
        let is_leader = context.world.get_coalition_leader() == context.node;
        if is_leader && strategy.is_set(Parameter::FalseTermEnding) {
            let view = context.world.coalition.view;
            context.broadcast_message(Recipients::Sequencers, &Message::TermEnding { view });
        }
        let is_padded = match strategy.get_value(Parameter::Padding) {
            "own" => is_leader,
            "honest" => !context.world.is_coalition_leading(),
            _ => false,
        };
        if is_padded {
            self.send_padding(context);
        }
    }
}
