//! The state machine. An input updates the state, and `Core::advance` then does whatever the state permits.
//!
//! `Core` is made of parts. A method of a part changes only that part and those that it borrows mutably. The methods of
//! `Core` itself dispatch inputs, and take the steps that change several parts. See `journal/core-parts.md`.

mod block_time;
mod blocks;
mod carry_over;
mod certificates;
mod collectors;
mod complaints;
mod context;
mod divergence;
mod ended_epochs;
mod epochs;
mod equivocation;
mod execution;
mod fetch;
mod heartbeats;
mod history_gate;
mod overdue;
mod protocol;
mod replay;
mod replay_server;
mod restart;
mod sampler;
mod served_blocks;
mod skips;
mod slow_syncs;
mod status;
mod term;
mod timeouts;
mod verifier;
mod view;
mod votes;
mod yielding;

use std::sync::Arc;

use attestlog_types::record::RecoveredState;
use attestlog_types::{Membership, NodeIndex, Role};

use crate::block_tree::BlockId;
use crate::safety_store::SafetyWriter;
use crate::{Action, CoreConfig, Input, Message, Recipients, RotationCause, StateSyncReason, Time};
use collectors::SiteVerifiers;
use complaints::LeaderMonitor;
use context::Context;
use divergence::DivergenceState;
use equivocation::EquivocationDetector;
use fetch::{Fetcher, Urgency};
use heartbeats::Heartbeats;
use history_gate::HistoryGate;
use overdue::OverdueState;
use protocol::ProtocolState;
use replay::{Replay, StateSyncNeeded};
use replay_server::ReplayServer;
use restart::Handshake;
use served_blocks::ServedBlocks;
use slow_syncs::SlowSyncs;
use term::SequencerState;
use timeouts::TimeoutCollector;
use verifier::VerifierState;
use votes::VoteCollector;
use yielding::YieldState;

pub struct Core {
    context: Context,
    protocol: ProtocolState,

    handshake: Handshake,
    history_gate: HistoryGate,
    heartbeats: Heartbeats,
    slow_syncs: SlowSyncs,
    fetcher: Fetcher,
    served_blocks: ServedBlocks,
    replay: Replay,
    replay_server: ReplayServer,

    verifier: VerifierState,
    monitor: LeaderMonitor,

    sequencer: SequencerState,
    yielding: YieldState,
    votes: VoteCollector,
    site_verifiers: SiteVerifiers,
    timeouts: TimeoutCollector,

    overdue: OverdueState,
    divergence: DivergenceState,
    equivocation: EquivocationDetector,

    #[cfg(feature = "fault-injection")]
    crash_injector: crate::faults::CrashInjector,
}

impl Core {
    /// The executor starts at `recovered.final_header`. `nonce` must be unpredictable and never reused.
    /// The epoch proofs of `membership` must be durable.
    pub fn new(
        config: CoreConfig,
        membership: Arc<Membership>,
        recovered: RecoveredState,
        nonce: [u8; 32],
        now: Time,
    ) -> Self {
        let context = Context::new(config, membership, nonce, now);
        let mut core = Self {
            protocol: ProtocolState::new(&context, recovered.final_header),
            handshake: Handshake::new(nonce),
            history_gate: HistoryGate::new(&context.config, &recovered),
            heartbeats: Heartbeats::default(),
            slow_syncs: SlowSyncs::default(),
            fetcher: Fetcher::default(),
            served_blocks: ServedBlocks::default(),
            replay: Replay::new(context.node),
            replay_server: ReplayServer::default(),
            verifier: VerifierState::new(SafetyWriter::new(None), Vec::new()),
            monitor: LeaderMonitor::new(&context.config, context.committee.get_sequencers().len()),
            sequencer: SequencerState::new(&context.config),
            yielding: YieldState::new(&context.committee, context.node),
            votes: VoteCollector::new(&context.committee),
            site_verifiers: SiteVerifiers::default(),
            timeouts: TimeoutCollector::default(),
            overdue: OverdueState::default(),
            divergence: DivergenceState::default(),
            equivocation: EquivocationDetector::default(),
            #[cfg(feature = "fault-injection")]
            crash_injector: crate::faults::CrashInjector::new(context.config.faults.crash_point),
            context,
        };
        core.restore_state(recovered, &nonce);
        core
    }

    /// For an executor that starts without a state. A state sync then begins when the handshake completes, or earlier.
    pub fn record_missing_state(&mut self) {
        self.protocol.is_state_missing = true;
    }

    /// Applies `input`, and appends to `actions` what the driver must do, in order.
    pub fn handle_input(&mut self, now: Time, input: Input, actions: &mut Vec<Action>) {
        self.context.clock.set_time(now);
        self.dispatch_input(input);
        self.advance();
        self.served_blocks.record_proposals(&self.context, &self.protocol);
        #[cfg(feature = "fault-injection")]
        self.crash_injector.filter_actions(&mut self.context.outbox.actions);
        actions.append(&mut self.context.outbox.actions);
    }

    #[cfg(feature = "fault-injection")]
    pub fn get_config_mut(&mut self) -> &mut CoreConfig {
        &mut self.context.config
    }

    /// Replaces `FaultConfig::crash_point`.
    #[cfg(feature = "fault-injection")]
    pub fn set_crash_point(&mut self, crash_point: Option<crate::faults::CrashPoint>) {
        self.crash_injector.set_crash_point(crash_point);
    }

    /// Returns the monotonic time of the next `Input::Tick`. It is in the past only before the first input.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.context.clock.get_next_deadline_us()
    }

    fn dispatch_input(&mut self, input: Input) {
        match input {
            Input::Message { .. } | Input::PeerConnected(_) if self.protocol.is_stopped() => {}
            Input::Message { from, message }
                if self.context.is_peer(from) && message.check_limits().is_ok() =>
            {
                self.context.peers.record_message(from, self.context.clock.get_now_us());
                let ((_, lock_rank, certified_height), announced) =
                    (self.get_progress(), collectors::find_announced_vote(&message));
                // A proposal can complete a lock of the mesh, whose votes overtook it.
                let is_proposal = matches!(message, Message::Proposal { .. });
                self.dispatch_message(from, message);
                if self.context.role == Role::Verifier
                    && from == self.protocol.get_view_sequencer(&self.context)
                    && !is_proposal
                {
                    announced.into_iter().for_each(|vote| {
                        self.monitor.record_leader_lock(&self.context, &self.protocol, vote)
                    });
                } else if self.context.role == Role::Verifier {
                    self.return_certificates(lock_rank, certified_height);
                }
            }
            Input::PeerConnected(peer) if self.context.is_peer(peer) => self.handle_connection(peer),
            Input::PeerDisconnected(peer) if self.context.is_peer(peer) => {
                self.context.peers.record_disconnection(peer);
                self.context.transfers.forget_all_peers();
                self.replay.cancel_request(peer);
                self.site_verifiers.set_site(&mut self.context, peer, None);
            }
            Input::Message { .. } | Input::PeerConnected(_) | Input::PeerDisconnected(_) | Input::Tick => {}
            Input::Persisted { sequence } => {
                self.context.outbox.release_messages(sequence);
                self.verifier.record_sync(sequence, self.context.clock.get_now_us());
                self.monitor.latency.record_sync(sequence, self.context.clock.get_now_us());
                self.count_own_attestations();
            }
            Input::Executed(result) => self.handle_execution_result(result),
            Input::PendingOperations(count) => self.sequencer.set_pending_operations(count),
            Input::StateInstalled { header, certificate } => self.handle_state_installed(header, certificate),
            Input::GenesisLoaded => self.handle_genesis_loaded(),
            Input::StateDamaged => {
                self.start_state_sync(StateSyncReason::Diverged, self.protocol.tree.get_final_height())
            }
            Input::MembershipChanged(membership) => self.handle_membership(membership),
            Input::HistoryChecked => self.history_gate.handle_history_checked(&mut self.context),
            Input::ForkDetected { height } => self.protocol.tree.record_fork(height),
            Input::EndTerm => self.sequencer.start_shutdown(),
        }
    }

    fn dispatch_message(&mut self, from: NodeIndex, message: Message) {
        let Self { context, protocol, .. } = self;
        let is_to_sequencer = context.role == Role::Sequencer && context.committee.is_verifier(from);
        if let Some(reply) = message.create_announcement() {
            let transit_us = context.transfers.record_reply(from, reply, context.clock.get_now_us());
            self.replay.adapt_range_bytes(context.is_link_slow(), reply.byte_count as usize, transit_us);
        }
        match message {
            Message::Proposal { proposal, block } => self.handle_proposal(proposal, block),
            Message::Certificate(certificate) => self.handle_certificate(from, certificate),
            Message::TermEnding { view } => protocol.handle_term_ending(context, from, view),
            Message::EndTerm { view, lock } => self.handle_end_term(from, view, lock),
            Message::BlockingTimeouts(timeouts) => {
                self.verifier.handle_blocking_timeouts(context, protocol, &timeouts)
            }
            Message::Handover(handover) => self.accept_handover(from, handover),
            Message::TipsRequest { view } => self.verifier.handle_tips_request(context, protocol, from, view),
            Message::Heartbeat { view, certified_height, score } => {
                self.yielding.record_score(context, protocol, from, score);
                self.handle_heartbeat(from, view, certified_height)
            }
            Message::Score(score) => self.yielding.record_score(context, protocol, from, score),
            Message::Probe { sent_us } => {
                context.outbox.send(Recipients::Node(from), Message::ProbeReply { sent_us })
            }
            Message::ProbeReply { sent_us } => {
                self.yielding.probe.record_reply(from, sent_us, context.clock.get_now_us())
            }
            Message::Idle { view, height } => {
                self.monitor.record_idle_leader(context, protocol, from, view, height)
            }
            Message::CertificatesRequest => protocol.send_certificates(context, Recipients::Node(from)),
            Message::Certificates(certificates) => self.accept_certificates(from, *certificates),
            Message::HandshakeRequest { nonce } => {
                restart::handle_handshake_request(context, protocol, from, nonce)
            }
            Message::HandshakeReply(reply) => self.handle_handshake_reply(from, *reply),
            Message::BlockRequest { height, block_hash } => {
                self.served_blocks.handle_block_request(
                    context,
                    protocol,
                    from,
                    BlockId { height, hash: block_hash },
                );
            }
            Message::Block(block) => self.fetcher.handle_block(protocol, Some(from), block),
            Message::ChainRequest { height, block_hash, max_blocks } => {
                self.served_blocks.handle_chain_request(
                    context,
                    protocol,
                    from,
                    BlockId { height, hash: block_hash },
                    max_blocks,
                );
            }
            Message::Chain(blocks) => {
                blocks.into_iter().for_each(|block| self.fetcher.handle_block(protocol, Some(from), block))
            }
            Message::FinalBlocksRequest { from_height, max_blocks } => {
                let local_us = self.monitor.latency.get_last_local_us();
                self.replay_server.handle_request(
                    context,
                    protocol,
                    from,
                    (from_height, max_blocks),
                    local_us,
                );
            }
            Message::FinalBlocks { blocks, proof } => self.handle_final_blocks(from, blocks, &proof),
            Message::BlocksUnavailable { from_height, final_height } => {
                self.replay.record_unavailable(from, from_height, final_height, context.clock.get_now_us());
            }
            Message::Announcement(announcement) => context.transfers.record_announcement(
                from,
                announcement,
                announcement.byte_count,
                context.clock.get_now_us(),
            ),
            // The driver answers these.
            Message::EpochProofsRequest { .. } | Message::EpochProofs(_) => {}
            Message::Evidence(evidence) => self.handle_evidence(*evidence),
            Message::Ping { sent_us, nearest_sequencer, round_trip_us } => {
                self.sequencer.round.record_round_trip(&context.committee, from, round_trip_us);
                self.site_verifiers.handle_ping(context, from, sent_us, nearest_sequencer)
            }
            Message::Pong { sent_us } => {
                self.monitor.links.record_pong(from, sent_us, context.clock.get_now_us())
            }
            Message::SlowSyncs { duration_us } => {
                self.slow_syncs.record_statement(context, from, duration_us)
            }
            Message::Skip(certificate) => protocol.handle_skip_certificate(context, certificate),
            Message::Overdue { view, envelope } => {
                self.overdue.handle_overdue_envelope(context, protocol, from, view, envelope)
            }
            Message::OverdueAcknowledgement if is_to_sequencer => {
                self.overdue.acknowledge_report(context, from)
            }
            Message::Complaint(complaint) if is_to_sequencer => {
                protocol.handle_complaint(context, from, complaint)
            }
            Message::Vote { vote, signature }
                if context.committee.is_verifier(from) && context.role != Role::Observer =>
            {
                self.handle_vote(from, vote, signature)
            }
            Message::RotationRequest { view, cause } if is_to_sequencer => {
                if cause == RotationCause::Slow {
                    self.yielding.record_slow_statement(context, from, view);
                }
                self.sequencer.record_rotation_request(context, protocol, from, view, cause);
            }
            Message::Timeout(timeout) if is_to_sequencer => self.handle_timeout(from, *timeout),
            Message::Tips { view, report } if is_to_sequencer => self.record_report(from, view, report),
            Message::Dissent(dissent) if is_to_sequencer => {
                self.divergence.handle_dissent(context, protocol, from, *dissent)
            }
            Message::Vote { .. }
            | Message::Timeout(_)
            | Message::Tips { .. }
            | Message::RotationRequest { .. }
            | Message::Dissent(_)
            | Message::OverdueAcknowledgement
            | Message::Complaint(_) => {}
        }
    }

    fn advance(&mut self) {
        self.accept_deferred_finality();
        if self.protocol.is_stopped() {
            self.context
                .clock
                .poll_deadline(self.context.clock.get_now_us() + self.context.config.max_progress_timeout_us);
            return;
        }
        self.handshake.advance(&mut self.context, &mut self.protocol);
        if self.context.role == Role::Sequencer {
            self.admit_unproven_timeouts();
            self.divergence.advance_investigation(&mut self.context, &mut self.protocol, &self.equivocation);
            self.advance_yielding();
            self.advance_term();
        }
        // Verifiers would time out of the first view of a joining sequencer that they had not heard.
        if self.context.membership.own.role == Role::Sequencer {
            let score = self.yielding.get_own_score();
            self.heartbeats.send_heartbeat(&mut self.context, &self.protocol, &self.overdue, score);
            self.overdue.search_overdue_envelope(&mut self.context, &mut self.protocol, &mut self.divergence);
        }
        self.finalize_blocks();
        self.schedule_execution();
        if self.context.role == Role::Verifier {
            self.overdue.recheck_relayed_envelopes(&mut self.context, &mut self.protocol);
            self.monitor.advance(&mut self.context, &self.protocol, &self.overdue);
            self.advance_verifier();
        } else if self.context.membership.own.role == Role::Verifier {
            self.verifier.advance_as_guest(&mut self.context, &mut self.protocol, &mut self.monitor);
        }
        let urgency = self.get_urgency();
        let Self { context, protocol, .. } = self;
        self.history_gate.advance(context, protocol);
        self.fetcher.advance(context, protocol, &self.sequencer, &urgency);
        if let Err(StateSyncNeeded { min_height }) = self.replay.advance(context, protocol, &urgency) {
            self.start_state_sync(StateSyncReason::Behind, min_height);
        }
        self.heartbeats.request_missed_certificates(&mut self.context, &self.protocol);
        let sync_duration_us = self.verifier.get_stated_sync_duration_us(&self.context);
        self.slow_syncs.send_statement(&mut self.context, sync_duration_us);
        self.resend_when_stalled();
        self.collect_garbage();
    }
}
