//! Derives the events of blocks from the inputs and actions of the consensus core.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use attestlog_consensus::{Action, ExecutionRequest, ExecutionResult, Input, Message};
use attestlog_types::trace::{BlockEvent, BlockKey};
use attestlog_types::{Certificate, NodeIndex, Phase, Vote};

use super::{Tracer, get_block_key};

/// The input that the core is handling.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trigger {
    Built,
    Vote(NodeIndex, Vote),
    /// A vote that has completed a certificate, and so made room in the pipeline.
    Quorum,
    Other,
}

#[derive(Clone, Copy)]
struct Cut {
    time_us: u64,
    trigger: Trigger,
}

/// The last block that this node built and proposed.
#[derive(Clone, Copy)]
struct OwnBlock {
    view: u64,
    term_start_us: u64,
    cut_us: u64,
    proposal_us: u64,
}

pub struct ConsensusTracer {
    tracer: Arc<Tracer>,
    min_block_spacing_us: u64,
    trigger: Trigger,
    input_us: u64,
    running_cuts: VecDeque<Cut>,
    /// Of the last answered build.
    cut: Option<Cut>,
    parent: Option<OwnBlock>,
}

fn get_voted_key(vote: &Vote) -> BlockKey {
    (vote.height, vote.block_hash)
}

fn iter_certificates(message: &Message) -> impl Iterator<Item = &Certificate> {
    let certificates = match message {
        Message::Certificate(certificate) => [Some(certificate), None],
        Message::Certificates(certificates) => [certificates.lock.as_ref(), certificates.finality.as_ref()],
        Message::EndTerm { lock, .. } => [lock.as_ref(), None],
        _ => [None, None],
    };
    certificates.into_iter().flatten()
}

impl ConsensusTracer {
    pub fn new(tracer: Arc<Tracer>, min_block_spacing_us: u64) -> Self {
        Self {
            tracer,
            min_block_spacing_us,
            trigger: Trigger::Other,
            input_us: 0,
            running_cuts: VecDeque::new(),
            cut: None,
            parent: None,
        }
    }

    pub fn record_input(&mut self, input: &Input) {
        self.input_us = self.tracer.get_time_us();
        self.trigger = match input {
            Input::Executed(ExecutionResult::Built(_)) => {
                self.cut = self.running_cuts.pop_front();
                Trigger::Built
            }
            Input::Message { from, message: Message::Vote { vote, .. } } => {
                if vote.phase == Phase::Attest
                    && let Some(trace) = self.tracer.blocks.lock().get_mut(&get_voted_key(vote))
                {
                    trace.attest_arrivals.record_time(*from, self.input_us);
                }
                Trigger::Vote(*from, *vote)
            }
            _ => Trigger::Other,
        };
        if let Input::Message { message, .. } = input {
            iter_certificates(message).for_each(|it| self.record_certificate(&it.vote, self.input_us));
        }
    }

    /// Call it before `action` is performed.
    pub fn record_action(&mut self, action: &Action) {
        match action {
            Action::Execute(ExecutionRequest::Build { .. }) => {
                self.running_cuts
                    .push_back(Cut { time_us: self.tracer.get_time_us(), trigger: self.trigger });
            }
            Action::Disseminate(Message::Proposal { proposal, .. }) if self.trigger == Trigger::Built => {
                self.record_own_block(proposal.view, (proposal.height, proposal.block_hash));
            }
            Action::Send { message: Message::Vote { vote, .. }, .. } => self.record_own_vote(vote),
            Action::Send { message, .. } => iter_certificates(message)
                .for_each(|it| self.record_certificate(&it.vote, self.tracer.get_time_us())),
            // A verifier of a mesh sends its lock to nobody, but syncs it in order to commit.
            Action::Persist { sync_sequence: Some(_), .. } => {
                if let Trigger::Vote(_, vote) = self.trigger {
                    self.record_certificate(&vote, self.tracer.get_time_us());
                }
            }
            Action::Finalize { blocks, certificate } => {
                // A collector that does not lead sends its finality certificate to nobody.
                self.record_certificate(&certificate.vote, self.tracer.get_time_us());
                for block in blocks {
                    self.tracer.record_block_event(get_block_key(block), BlockEvent::Published);
                }
            }
            _ => {}
        }
    }

    fn record_own_block(&mut self, view: u64, key: BlockKey) {
        let Some(Cut { time_us: cut_us, trigger }) = self.cut.take() else { return };
        let (parent, proposal_us) =
            (self.parent.filter(|parent| parent.view == view), self.tracer.get_time_us());
        let term_start_us = parent.map_or(cut_us, |parent| parent.term_start_us);
        self.parent = Some(OwnBlock { view, term_start_us, cut_us, proposal_us });
        let times_us = [
            (BlockEvent::TermStarted, Some(term_start_us)),
            (BlockEvent::ParentCut, parent.map(|parent| parent.cut_us)),
            (BlockEvent::SpacingElapsed, parent.map(|it| cut_us.min(it.cut_us + self.min_block_spacing_us))),
            (BlockEvent::ParentProposed, parent.map(|parent| parent.proposal_us)),
            (BlockEvent::PipelineOpened, (trigger == Trigger::Quorum).then_some(cut_us)),
            (BlockEvent::Cut, Some(cut_us)),
            (BlockEvent::Proposed, Some(proposal_us)),
        ];
        let mut blocks = self.tracer.blocks.lock();
        let trace = blocks.get_or_insert(key);
        for (event, time_us) in times_us {
            time_us.into_iter().for_each(|time_us| self.tracer.set_block_time(trace, event, time_us));
        }
    }

    fn record_own_vote(&self, vote: &Vote) {
        let (synced, sent) = match vote.phase {
            Phase::Attest => (BlockEvent::AttestSynced, BlockEvent::AttestSent),
            Phase::Commit => (BlockEvent::CommitSynced, BlockEvent::CommitSent),
        };
        let tracer = &self.tracer;
        let (sync_us, now_us) = (tracer.last_sync_us.load(Relaxed), tracer.get_time_us());
        tracer.update_covered_blocks(get_voted_key(vote), sent, |trace| {
            tracer.set_block_time(trace, synced, sync_us);
            tracer.set_block_time(trace, sent, now_us);
        });
    }

    fn record_certificate(&mut self, vote: &Vote, time_us: u64) {
        let (quorum, certified) = match vote.phase {
            Phase::Attest => (BlockEvent::AttestQuorum, BlockEvent::Locked),
            Phase::Commit => (BlockEvent::CommitQuorum, BlockEvent::Certified),
        };
        let (tracer, trigger) = (&self.tracer, self.trigger);
        tracer.update_covered_blocks(get_voted_key(vote), certified, |trace| {
            if let Trigger::Vote(voter, Vote { phase, .. }) = trigger
                && phase == vote.phase
            {
                match phase {
                    Phase::Attest => trace.last_attester = Some(voter),
                    Phase::Commit => trace.last_committer = Some(voter),
                }
                tracer.set_block_time(trace, quorum, self.input_us);
                self.trigger = Trigger::Quorum;
            }
            tracer.set_block_time(trace, certified, time_us);
        });
    }
}
