//! Sequencers, verifiers and a client that follow one `Strategy` and share what they see.

mod clients;
mod messages;
mod steps;
mod strategy;
mod streams;

use std::collections::BTreeMap;

use attestlog_catchup::{SyncReply, SyncRequest};
use attestlog_consensus::{CoreConfig, Message};
use attestlog_replica::{StreamMessage, StreamPosition};
use attestlog_types::wire::ServerMessage;
use attestlog_types::{Envelope, NodeIndex};

pub use self::strategy::{Parameter, Strategy};
use super::{Adversary, Behavior, Context, Honest, Treatment};
use crate::world::World;

/// What the members share.
#[derive(Default)]
pub(crate) struct Coalition {
    /// The highest view of a member's heartbeat or of a handover, and when it began.
    view: u64,
    view_start_us: u64,
    /// The last envelope that a client sent to a member.
    latest_envelope: Option<Envelope>,
    /// By origin, the last position that a member received.
    pub stream_positions: BTreeMap<NodeIndex, StreamPosition>,
    /// By sequencer, how many more terms it leads honestly.
    probation_terms: BTreeMap<NodeIndex, u64>,
}

impl World {
    fn get_coalition_leader(&self) -> NodeIndex {
        self.checker.get_committee().get_view_sequencer(self.coalition.view)
    }

    fn is_coalition_leading(&self) -> bool {
        self.checker.is_byzantine(self.get_coalition_leader())
    }

    /// Returns the strategy that applies now, which is the honest one while the coalition regains trust.
    fn get_current_strategy(&self) -> Strategy {
        let strategy = self.setup.strategy;
        let is_lie_period = self.now_us.checked_sub(self.setup.strategy_start_us).is_some_and(|elapsed_us| {
            let honest_us = strategy.get_duration_us(Parameter::HonestPeriod).unwrap_or(0);
            let lie_us = strategy.get_duration_us(Parameter::LiePeriod);
            lie_us.is_none_or(|lie_us| elapsed_us % (lie_us + honest_us) < lie_us)
        });
        let is_lie_view = match strategy.get_value(Parameter::Views) {
            "own" => self.is_coalition_leading(),
            "honest" => !self.is_coalition_leading(),
            _ => true,
        };
        let is_on_probation = self.coalition.probation_terms.contains_key(&self.get_coalition_leader());
        if is_lie_period && is_lie_view && !is_on_probation { strategy } else { Strategy::default() }
    }

    fn update_coalition(&mut self, message: &Message) {
        let view = match message {
            Message::Handover(handover) => handover.get_next_view(),
            Message::Certificate(certificate) => certificate.vote.view,
            Message::Skip(skip) => {
                let sequencer = self.checker.get_committee().get_view_sequencer(skip.view);
                let term_count = self.setup.strategy.get_number(Parameter::ProbationTerms).unwrap_or(0);
                if term_count > 0 && self.checker.is_byzantine(sequencer) {
                    // The skipped view takes one off.
                    self.coalition.probation_terms.insert(sequencer, term_count + 1);
                }
                return;
            }
            _ => return,
        };
        // Other adversaries invent views.
        if view > self.coalition.view && self.checker.has_view_begun(view) {
            let leader = self.get_coalition_leader();
            self.coalition.probation_terms.retain(|sequencer, count| {
                *count -= u64::from(*sequencer == leader);
                *count > 0
            });
            (self.coalition.view, self.coalition.view_start_us) = (view, self.now_us);
        }
    }
}

pub(super) struct Member {
    /// Gets the messages that the strategy lets pass.
    behavior: Box<dyn Adversary>,
    /// By recipient, the time of the last heartbeat.
    heartbeat_times_us: BTreeMap<NodeIndex, u64>,
    /// The last view in which it did what it does once in each.
    started_view: u64,
    /// Of the stream that it invents.
    batch_count: u64,
}

impl Member {
    pub fn new(world: &mut World, node: NodeIndex) -> Self {
        let is_sequencer = world.get_role(node) == attestlog_types::Role::Sequencer;
        let parameter = if is_sequencer { Parameter::SequencerBehavior } else { Parameter::VerifierBehavior };
        let behavior = world.setup.strategy.get_value(parameter).parse::<Behavior>();
        Self {
            behavior: behavior.map_or_else(|_| Box::new(Honest) as _, |it| it.create_adversary(world, node)),
            heartbeat_times_us: BTreeMap::new(),
            started_view: 0,
            batch_count: 0,
        }
    }

    fn run_behavior(&mut self, context: &mut Context, run: impl FnOnce(&mut dyn Adversary, &mut Context)) {
        match context.world.get_current_strategy() == Strategy::default() {
            true => run(&mut Honest, context),
            false => run(self.behavior.as_mut(), context),
        }
    }
}

impl Adversary for Member {
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, mut message: Message) {
        context.world.update_coalition(&message);
        if let Some(delay_us) = self.alter_message(context, to, &mut message) {
            context.delay_us = delay_us;
            self.run_behavior(context, |behavior, context| behavior.send_message(context, to, message));
        }
    }

    fn send_sync_reply(
        &mut self,
        context: &mut Context,
        to: NodeIndex,
        request: SyncRequest,
        reply: SyncReply,
    ) {
        self.run_behavior(context, |behavior, context| behavior.send_sync_reply(context, to, request, reply));
    }

    fn send_stream_message(&mut self, context: &mut Context, to: NodeIndex, message: StreamMessage) {
        self.alter_stream(context, to, message);
    }

    fn observe_message(&mut self, context: &mut Context, from: NodeIndex, message: &Message) {
        context.world.update_coalition(message);
        self.run_behavior(context, |behavior, context| behavior.observe_message(context, from, message));
    }

    fn run_step(&mut self, context: &mut Context) {
        self.send_lies(context);
        self.run_behavior(context, |behavior, context| behavior.run_step(context));
    }

    fn get_clock_offset_us(&self) -> i64 {
        self.behavior.get_clock_offset_us()
    }

    fn treat_envelope(&self, world: &mut World, envelope: &Envelope) -> Treatment {
        clients::treat_envelope(world, envelope)
    }

    fn get_overdue_delay_us(&self, world: &World) -> Option<u64> {
        world.get_current_strategy().get_duration_us(Parameter::OverdueDelay)
    }

    fn alter_client_messages(&self, world: &World, messages: &mut Vec<ServerMessage>) -> u64 {
        clients::alter_messages(world, messages)
    }

    fn update_config(&self, world: &World, config: &mut CoreConfig) {
        let (strategy, honest) = (world.get_current_strategy(), &world.setup.core);
        let choose = |parameter, honest_us| match strategy.is_set(parameter) {
            true => strategy.get_duration_us(parameter).unwrap_or(u64::from(u32::MAX)),
            false => honest_us,
        };
        config.term_us = choose(Parameter::Term, honest.term_us);
        config.long_term_us = config.term_us;
        config.min_term_us = choose(Parameter::Term, honest.min_term_us);
        config.short_term_us = choose(Parameter::ShortTerm, honest.short_term_us);
        config.max_block_spacing_us = choose(Parameter::IdleSpacing, honest.max_block_spacing_us);
    }
}
