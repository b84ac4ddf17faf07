//! The state machine. An input updates the state, and `Core::advance` then does whatever the state permits.

mod block_time;
mod blocks;
mod carry_over;
mod certificates;
mod collectors;
mod complaints;
mod divergence;
mod ended_epochs;
mod epochs;
mod equivocation;
mod execution;
mod fetch;
mod heartbeats;
mod history_gate;
mod overdue;
mod replay;
mod restart;
mod sampler;
mod skips;
mod status;
mod term;
mod timeouts;
mod verifier;
mod view;
mod votes;

use std::sync::Arc;

use attestlog_types::record::RecoveredState;
use attestlog_types::{Committee, Domain, Genesis, Hash, Membership, NodeIndex, Role, SigningKey};

use crate::block_tree::{BlockId, BlockTree};
use crate::clock::Clock;
use crate::executor_queue::ExecutorQueue;
use crate::failed_blocks::FailedBlocks;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::proposal_store::ProposalStore;
use crate::rules::SigningRules;
use crate::{Action, CoreConfig, Input, Message, Recipients, Report, StateSyncReason, Time};

const SAMPLER_SEED_DOMAIN: Domain = Domain::new("attestlog/1/sampler-seed");

pub struct Core {
    config: CoreConfig,
    genesis: Arc<Genesis>,
    membership: Arc<Membership>,
    /// That of `membership`.
    committee: Arc<Committee>,
    node: NodeIndex,
    /// The role in the current epoch. A node that joins or leaves is an observer.
    role: Role,
    key: SigningKey,
    clock: Clock,
    outbox: Outbox,
    peers: Peers,
    heartbeats: heartbeats::Heartbeats,
    sampler: sampler::VerifierSampler,

    /// Tracks the view, its base and the restart fence for every role. Only verifiers sign through it.
    rules: SigningRules<Hash>,
    certificates: certificates::CertificateStore,
    view: view::ViewState,
    handshake: restart::Handshake,
    history_gate: history_gate::HistoryGate,

    tree: BlockTree,
    proposals: ProposalStore,
    failed_blocks: FailedBlocks,
    executor: ExecutorQueue,
    fetcher: fetch::Fetcher,
    replay: replay::Replay,
    state_sync: Option<StateSyncReason>,
    /// The size of `tree` at which to collect garbage next.
    collection_threshold: usize,
    last_finalized_us: u64,

    verifier: verifier::VerifierState,
    sequencer: term::SequencerState,
    votes: votes::VoteCollector,
    site_verifiers: collectors::SiteVerifiers,
    timeouts: timeouts::TimeoutCollector,
    monitor: complaints::LeaderMonitor,
    skips: skips::SkippedViews,
    overdue: overdue::OverdueState,
    divergence: divergence::DivergenceState,
    equivocation: equivocation::EquivocationDetector,

    #[cfg(feature = "fault-injection")]
    crash_injector: crate::faults::CrashInjector,
}

impl Core {
    /// The executor starts at `recovered.final_header`. `nonce` must be unpredictable and never reused.
    /// The epoch proofs of `membership` must be durable.
    pub fn new(
        mut config: CoreConfig,
        membership: Arc<Membership>,
        recovered: RecoveredState,
        nonce: [u8; 32],
        now: Time,
    ) -> Self {
        let (genesis, committee) = (membership.epochs.get_genesis().clone(), membership.committee.clone());
        let (node, key) = (membership.own.id, membership.key.clone());
        // An envelope that expired before it counted as starved could never give a listed sequencer its turn back.
        config.starvation_us = config.starvation_us.min(u64::from(genesis.id_window_after_ms) * 1000 / 3);
        // Peers see the nonce, but not its signature.
        let signature = committee.sign_value(&key, &SAMPLER_SEED_DOMAIN, &nonce);
        let sampler_secret = SAMPLER_SEED_DOMAIN.hash_bytes(&signature.0);
        let mut core = Self {
            node,
            role: committee.get_node(node).role,
            key,
            clock: Clock::new(now),
            outbox: Outbox::default(),
            peers: Peers::new(committee.get_id_limit(), config.silence_timeout_us),
            heartbeats: Default::default(),
            sampler: sampler::VerifierSampler::new(sampler_secret),
            monitor: complaints::LeaderMonitor::new(&config, committee.get_sequencers().len()),
            skips: Default::default(),
            overdue: Default::default(),
            rules: SigningRules::new(genesis.get_header().compute_hash(), Default::default()),
            certificates: Default::default(),
            view: view::ViewState::new(now.monotonic_us),
            handshake: restart::Handshake::new(nonce),
            history_gate: history_gate::HistoryGate::Open,
            tree: BlockTree::new(recovered.final_header),
            proposals: ProposalStore::default(),
            failed_blocks: FailedBlocks::default(),
            executor: ExecutorQueue::default(),
            fetcher: Default::default(),
            replay: replay::Replay::new(node),
            state_sync: None,
            collection_threshold: 0,
            last_finalized_us: now.monotonic_us,
            verifier: Default::default(),
            sequencer: term::SequencerState::new(&config),
            votes: votes::VoteCollector::new(&committee),
            site_verifiers: Default::default(),
            timeouts: Default::default(),
            divergence: Default::default(),
            equivocation: Default::default(),
            #[cfg(feature = "fault-injection")]
            crash_injector: crate::faults::CrashInjector::new(config.faults.crash_point),
            config,
            genesis,
            membership,
            committee,
        };
        core.restore_history_gate(&recovered);
        core.restore_state(recovered);
        core
    }

    /// Applies `input`, and appends to `actions` what the driver must do, in order.
    pub fn handle_input(&mut self, now: Time, input: Input, actions: &mut Vec<Action>) {
        self.clock.set_time(now);
        self.dispatch_input(input);
        self.advance();
        #[cfg(feature = "fault-injection")]
        self.crash_injector.filter_actions(&mut self.outbox.actions);
        actions.append(&mut self.outbox.actions);
    }

    #[cfg(feature = "fault-injection")]
    pub fn get_config_mut(&mut self) -> &mut CoreConfig {
        &mut self.config
    }

    /// Replaces `FaultConfig::crash_point`.
    #[cfg(feature = "fault-injection")]
    pub fn set_crash_point(&mut self, crash_point: Option<crate::faults::CrashPoint>) {
        self.crash_injector.set_crash_point(crash_point);
    }

    /// Returns the monotonic time of the next `Input::Tick`. It is in the past only before the first input.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.clock.get_next_deadline_us()
    }

    fn dispatch_input(&mut self, input: Input) {
        match input {
            Input::Message { from, message } if self.is_peer(from) && message.check_limits().is_ok() => {
                self.peers.record_message(from, self.clock.get_now_us());
                let ((_, lock_rank, certified_height), announced) =
                    (self.get_progress(), collectors::find_announced_vote(&message));
                self.dispatch_message(from, message);
                if self.role == Role::Verifier && from == self.get_view_sequencer() {
                    announced.into_iter().for_each(|vote| self.record_leader_lock(vote));
                } else if self.role == Role::Verifier {
                    self.return_certificates(lock_rank, certified_height);
                }
            }
            Input::PeerConnected(peer) if self.is_peer(peer) => self.handle_connection(peer),
            Input::PeerDisconnected(peer) if self.is_peer(peer) => {
                self.peers.record_disconnection(peer);
                self.replay.cancel_request(peer);
            }
            Input::Message { .. } | Input::PeerConnected(_) | Input::PeerDisconnected(_) | Input::Tick => {}
            Input::Persisted { sequence } => {
                self.outbox.release_messages(sequence);
                self.verifier.record_sync(sequence, self.clock.get_now_us());
                self.monitor.latency.record_sync(sequence, self.clock.get_now_us());
            }
            Input::Executed(result) => self.handle_execution_result(result),
            Input::PendingOperations(count) => self.sequencer.pending_operations = count,
            Input::StateInstalled { header, certificate } => self.handle_state_installed(header, certificate),
            Input::StateDamaged => {
                self.start_state_sync(StateSyncReason::Diverged, self.tree.get_final_height())
            }
            Input::MembershipChanged(membership) => self.handle_membership(membership),
            Input::HistoryChecked => self.handle_history_checked(),
            Input::EndTerm => self.sequencer.is_shutting_down = true,
        }
    }

    fn dispatch_message(&mut self, from: NodeIndex, message: Message) {
        let is_to_sequencer = self.role == Role::Sequencer && self.committee.is_verifier(from);
        match message {
            Message::Proposal { proposal, block } => self.handle_proposal(proposal, block),
            Message::Certificate(certificate) => self.handle_certificate(from, certificate),
            Message::TermEnding { view } => self.handle_term_ending(from, view),
            Message::EndTerm { view, lock } => self.handle_end_term(from, view, lock),
            Message::BlockingTimeouts(timeouts) => self.handle_blocking_timeouts(&timeouts),
            Message::Handover(handover) => self.accept_handover(from, handover),
            Message::TipsRequest { view } => self.handle_tips_request(from, view),
            Message::Heartbeat { view, certified_height } => {
                self.handle_heartbeat(from, view, certified_height)
            }
            Message::CertificatesRequest => self.send_certificates(Recipients::Node(from)),
            Message::Certificates(certificates) => self.accept_certificates(from, *certificates),
            Message::HandshakeRequest { nonce } => self.handle_handshake_request(from, nonce),
            Message::HandshakeReply(reply) => self.handle_handshake_reply(from, *reply),
            Message::BlockRequest { height, block_hash } => {
                self.handle_block_request(from, BlockId { height, hash: block_hash });
            }
            Message::Block(block) => self.handle_fetched_block(Some(from), block),
            Message::ChainRequest { height, block_hash, max_blocks } => {
                self.handle_chain_request(from, BlockId { height, hash: block_hash }, max_blocks);
            }
            Message::Chain(blocks) => {
                blocks.into_iter().for_each(|block| self.handle_fetched_block(Some(from), block))
            }
            Message::FinalBlocksRequest { from_height, max_blocks } => {
                self.handle_final_blocks_request(from, from_height, max_blocks);
            }
            Message::FinalBlocks { blocks, proof } => self.handle_final_blocks(from, blocks, &proof),
            Message::BlocksUnavailable { from_height, final_height } => {
                self.replay.record_unavailable(from, from_height, final_height, self.clock.get_now_us());
            }
            // The driver answers these.
            Message::EpochProofsRequest { .. } | Message::EpochProofs(_) => {}
            Message::Evidence(evidence) => self.handle_evidence(*evidence),
            Message::Ping { sent_us, is_nearest } => self.handle_ping(from, sent_us, is_nearest),
            Message::Pong { sent_us } => {
                self.monitor.links.record_pong(from, sent_us, self.clock.get_now_us())
            }
            Message::Skip(certificate) => self.handle_skip_certificate(certificate),
            Message::Overdue { view, envelope } => self.handle_overdue_envelope(from, view, envelope),
            Message::Complaint(complaint) if is_to_sequencer => self.handle_complaint(from, complaint),
            Message::Vote { vote, signature } if is_to_sequencer => self.handle_vote(from, vote, signature),
            Message::Timeout(timeout) if is_to_sequencer => self.handle_timeout(from, *timeout),
            Message::Tips { view, report } if is_to_sequencer => self.record_report(from, view, report),
            Message::Dissent(dissent) if is_to_sequencer => self.handle_dissent(from, *dissent),
            Message::Vote { .. }
            | Message::Timeout(_)
            | Message::Tips { .. }
            | Message::Dissent(_)
            | Message::Complaint(_) => {}
        }
    }

    fn advance(&mut self) {
        self.accept_deferred_finality();
        // Following either side of a fork would hide it, and state sync would overwrite the evidence.
        if self.tree.get_fork_height().is_some() {
            self.clock.poll_deadline(self.clock.get_now_us() + self.config.max_progress_timeout_us);
            return;
        }
        self.advance_handshake();
        if self.role == Role::Sequencer {
            self.admit_unproven_timeouts();
            self.advance_investigation();
            self.advance_term();
        }
        // Verifiers would time out of the first view of a joining sequencer that they had not heard.
        if self.membership.own.role == Role::Sequencer {
            self.send_heartbeat();
            self.search_overdue_envelope();
        }
        self.finalize_blocks();
        self.schedule_execution();
        if self.role == Role::Verifier {
            self.recheck_relayed_envelopes();
            self.advance_monitor();
            self.advance_verifier();
        } else if self.membership.own.role == Role::Verifier {
            self.advance_guest_verifier();
        }
        self.advance_history_gate();
        self.advance_fetcher();
        self.advance_replay();
        self.request_missed_certificates();
        self.resend_when_stalled();
        self.collect_garbage();
    }

    fn is_peer(&self, node: NodeIndex) -> bool {
        node != self.node && self.committee.is_member(node)
    }

    fn get_view_sequencer(&self) -> NodeIndex {
        self.committee.get_view_sequencer(self.rules.get_view())
    }

    /// Returns the number of views in which every sequencer has one.
    fn get_cycle_length(&self) -> u64 {
        self.committee.get_sequencers().len() as u64
    }

    fn sum_stake(&self, verifiers: impl IntoIterator<Item = NodeIndex>) -> u64 {
        verifiers.into_iter().map(|verifier| self.committee.get_stake(verifier)).sum()
    }

    fn emit_report(&mut self, report: Report) {
        self.outbox.actions.push(Action::Report(report));
    }
}
