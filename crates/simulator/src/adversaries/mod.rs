//! Byzantine nodes. Each wraps an honest node, whose messages it can drop, delay, alter and add to.
//!
//! An adversary sees everything that any node has sent, and holds the keys of all Byzantine nodes.

mod accomplice;
mod bad_signatures;
mod censor;
mod coalition;
mod crawl;
mod delay_catch_up;
mod double_vote;
mod equivocate;
mod extend_boundary;
mod extreme_values;
mod false_dissent;
mod false_slow_syncs;
mod false_time;
mod false_timeouts;
mod fork;
mod frame;
mod hide_slow_syncs;
mod invalid_blocks;
mod lying_server;
mod postdate;
mod replay_replaced_log;
mod score_lies;
mod silent;
mod stalling_server;
mod starve_standbys;
mod stretch;
mod withhold;

use std::rc::Rc;
use std::sync::Arc;

use attestlog_catchup::{SyncMessage, SyncReply, SyncRequest};
use attestlog_consensus::{CoreConfig, Message, Proposal, Recipients};
use attestlog_driver::PeerFrame;
use attestlog_replica::StreamMessage;
use attestlog_types::testing::TestCluster;
use attestlog_types::wire::{Refusal, ServerMessage};
use attestlog_types::{Block, Committee, Envelope, Hash, Membership, NodeIndex, SigningKey};

pub(crate) use self::coalition::Coalition;
pub use self::coalition::{Parameter, Strategy};
pub use self::delay_catch_up::{DataReply, DelayCatchUp};
use self::invalid_blocks::Defect;
pub use self::score_lies::ScoreLie;
use self::withhold::Withheld;
use crate::world::{ProcessIndex, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString)]
pub enum Behavior {
    /// Follows `Setup::strategy`.
    Coalition,
    Equivocate,
    Fork,
    WrongStateRoot,
    ForgeEnvelopes,
    ReplayEnvelopes,
    WithholdBodies,
    WithholdCertificates,
    ShowCertificatesToFew,
    Censor,
    CensorUntimed,
    Frame,
    StarveStandbys,
    Stretch,
    Crawl,
    FalseTime,
    Silent,
    LyingServer,
    StallingServer,
    ExtremeValues,
    DoubleVote,
    BadSignatures,
    FalseTimeouts,
    FalseDissent,
    Accomplice,
    /// Is not in `OF_SEQUENCERS`, because it is honest until an epoch ends.
    ExtendBoundary,
    /// Only a scenario uses it.
    Postdate,
    /// Only scenarios use it.
    FalseSlowSyncs,
    /// Only a scenario uses it.
    HideSlowSyncs,
    /// Only scenarios use it.
    DelayCatchUp(DelayCatchUp),
    /// It is honest until a recovery.
    ReplayReplacedLog,
}

impl Behavior {
    pub const OF_SEQUENCERS: &[Self] = &[
        Self::Equivocate,
        Self::Fork,
        Self::WrongStateRoot,
        Self::ForgeEnvelopes,
        Self::ReplayEnvelopes,
        Self::WithholdBodies,
        Self::WithholdCertificates,
        Self::ShowCertificatesToFew,
        Self::Censor,
        Self::CensorUntimed,
        Self::Frame,
        Self::StarveStandbys,
        Self::Stretch,
        Self::Crawl,
        Self::FalseTime,
        Self::Silent,
        Self::LyingServer,
        Self::StallingServer,
        Self::ExtremeValues,
    ];

    pub const OF_VERIFIERS: &[Self] = &[
        Self::DoubleVote,
        Self::BadSignatures,
        Self::FalseTimeouts,
        Self::FalseDissent,
        Self::Accomplice,
        Self::Silent,
        Self::LyingServer,
        Self::StallingServer,
        Self::ExtremeValues,
    ];

    pub(crate) fn create_adversary(self, world: &mut World, node: NodeIndex) -> Box<dyn Adversary> {
        match self {
            Self::Coalition => Box::new(coalition::Member::new(world, node)),
            Self::Equivocate => Box::new(equivocate::Equivocate),
            Self::Fork => Box::new(fork::Fork::default()),
            Self::WrongStateRoot => Box::new(Defect::WrongStateRoot),
            Self::ForgeEnvelopes => Box::new(Defect::ForgedEnvelope),
            Self::ReplayEnvelopes => Box::new(Defect::ReplayedEnvelope),
            Self::WithholdBodies => Box::new(Withheld::Bodies),
            Self::WithholdCertificates => Box::new(Withheld::Certificates),
            Self::ShowCertificatesToFew => Box::new(Withheld::CertificatesFromMost),
            Self::Censor => Box::new(censor::Censor { includes_overdue: false }),
            Self::CensorUntimed => Box::new(censor::Censor { includes_overdue: true }),
            Self::StarveStandbys => Box::new(starve_standbys::StarveStandbys::default()),
            Self::Frame => Box::new(frame::Frame::default()),
            Self::Stretch => Box::new(stretch::Stretch::default()),
            Self::Accomplice => Box::new(accomplice::Accomplice::default()),
            Self::Crawl => Box::new(crawl::Crawl::new(&mut world.rng)),
            Self::FalseTime => Box::new(false_time::FalseTime::new(world)),
            Self::FalseSlowSyncs => Box::new(false_slow_syncs::FalseSlowSyncs),
            Self::HideSlowSyncs => Box::new(hide_slow_syncs::HideSlowSyncs),
            Self::Postdate => Box::new(postdate::Postdate),
            Self::DelayCatchUp(liar) => Box::new(liar),
            Self::ExtendBoundary => Box::new(extend_boundary::ExtendBoundary),
            Self::ReplayReplacedLog => Box::new(replay_replaced_log::ReplayReplacedLog),
            Self::Silent => Box::new(silent::Silent),
            Self::LyingServer => Box::new(lying_server::LyingServer),
            Self::StallingServer => Box::new(stalling_server::StallingServer),
            Self::ExtremeValues => Box::new(extreme_values::ExtremeValues::default()),
            Self::DoubleVote => Box::new(double_vote::DoubleVote),
            Self::BadSignatures => Box::new(bad_signatures::BadSignatures),
            Self::FalseTimeouts => Box::new(false_timeouts::FalseTimeouts::default()),
            Self::FalseDissent => Box::new(false_dissent::FalseDissent),
        }
    }
}

/// What a sequencer does with an envelope from a submitter or in a stream.
pub(crate) enum Treatment {
    Admit,
    /// It arrives again after this many microseconds.
    Delay(u64),
    Refuse(Refusal),
    Drop,
}

struct Honest;

impl Adversary for Honest {}

/// Every default is honest.
pub(crate) trait Adversary {
    /// Replaces the sending of one message by the wrapped node.
    fn send_message(&mut self, context: &mut Context, to: NodeIndex, message: Message) {
        context.send_message(to, message);
    }

    fn send_sync_reply(
        &mut self,
        context: &mut Context,
        to: NodeIndex,
        request: SyncRequest,
        reply: SyncReply,
    ) {
        context.send_sync_reply(0, to, request, reply);
    }

    fn send_stream_message(&mut self, context: &mut Context, to: NodeIndex, message: StreamMessage) {
        context.world.send_frame(context.index, to, PeerFrame::Stream(message), 0);
    }

    /// Sees each message before the wrapped node does.
    fn observe_message(&mut self, _context: &mut Context, _from: NodeIndex, _message: &Message) {}

    /// Runs about every 10 ms.
    fn run_step(&mut self, _context: &mut Context) {}

    fn get_clock_offset_us(&self) -> i64 {
        0
    }

    fn drops_envelopes(&self) -> bool {
        false
    }

    fn treat_envelope(&self, _world: &mut World, _envelope: &Envelope) -> Treatment {
        if self.drops_envelopes() { Treatment::Drop } else { Treatment::Admit }
    }

    fn drops_overdue_envelopes(&self) -> bool {
        self.drops_envelopes()
    }

    /// Returns `None` to drop an overdue envelope.
    fn get_overdue_delay_us(&self, _world: &World) -> Option<u64> {
        (!self.drops_overdue_envelopes()).then_some(0)
    }

    /// Sees each write to a production submitter, and returns its delay.
    fn alter_client_messages(&self, _world: &World, _messages: &mut Vec<ServerMessage>) -> u64 {
        0
    }

    fn ignores_term_limit(&self) -> bool {
        false
    }

    fn alter_config(&self, _config: &mut CoreConfig) {}

    /// Runs after each input of the core.
    fn update_config(&self, _world: &World, _config: &mut CoreConfig) {}
}

pub(crate) struct Context<'a> {
    world: &'a mut World,
    cluster: Rc<TestCluster>,
    membership: Arc<Membership>,
    index: ProcessIndex,
    node: NodeIndex,
    /// Is added to the delay of each message.
    delay_us: u64,
}

impl<'a> Context<'a> {
    pub fn new(world: &'a mut World, index: ProcessIndex) -> Self {
        Self {
            cluster: world.cluster.clone(),
            membership: world.get_membership(index).clone(),
            node: world.network.get_node(index),
            world,
            index,
            delay_us: 0,
        }
    }

    /// Returns the committee that the wrapped node knows.
    fn get_committee(&self) -> &Committee {
        &self.membership.committee
    }

    fn get_key(&self) -> &SigningKey {
        &self.membership.key
    }

    fn send_message(&mut self, to: NodeIndex, message: Message) {
        self.send_message_after(0, to, message);
    }

    fn send_message_after(&mut self, delay_us: u64, to: NodeIndex, mut message: Message) {
        let (lie, now_us) = (self.world.setup.score_lie, self.world.now_us);
        let delay_us = delay_us + lie.map_or(0, |lie| lie.alter_message(now_us, to, &mut message));
        self.world.checker.observe_message(self.node, &message);
        self.world.send_message(self.index, to, message, self.delay_us + delay_us);
    }

    fn send_sync_reply(&mut self, delay_us: u64, to: NodeIndex, request: SyncRequest, reply: SyncReply) {
        self.world.send_sync_message(self.index, to, SyncMessage::Reply(request, reply), delay_us);
    }

    fn broadcast_message(&mut self, to: Recipients, message: &Message) {
        to.get_nodes(self.get_committee()).for_each(|node| self.send_message(node, message.clone()));
    }

    /// Returns a child of `parent_hash` with correct results, or `None` if the parent is invalid.
    fn build_block(&self, parent_hash: Hash, timestamp_us: u64, envelopes: &[Envelope]) -> Option<Block> {
        let chain = &self.world.checker.chain;
        let (parent, state) =
            (chain.find_block(parent_hash)?.get_header(), chain.compute_state(parent_hash).ok()?);
        Some(chain.assemble_block(parent, &state, timestamp_us.max(parent.timestamp_us + 1), envelopes).0)
    }

    fn sign_proposal(&self, view: u64, block: Block) -> Message {
        let proposal =
            Proposal::sign(self.get_committee(), self.get_key(), view, block.get_height(), block.get_hash());
        Message::Proposal { proposal, block: Some(Arc::new(block)) }
    }

    /// Sends `message`, with its proposed block replaced by the result of `replace_block`, if any.
    fn send_with_replaced_block(
        &mut self,
        to: NodeIndex,
        message: Message,
        replace_block: impl FnOnce(&Self, &Block) -> Option<Block>,
    ) {
        let replacement = match &message {
            Message::Proposal { proposal, block: Some(block) } => {
                replace_block(self, block).map(|block| self.sign_proposal(proposal.view, block))
            }
            _ => None,
        };
        self.send_message(to, replacement.unwrap_or(message));
    }
}
