//! A sequencer that is slow, or that lies to stall the log.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_consensus::{Action, CoreConfig, Message, Proposal, Recipients};
use attestlog_replica::Replica;
use attestlog_types::{
    BlockBody, BlockContents, Certificate, Envelope, HeaderOptions, NodeIndex, Phase, ResultCode, Signature,
    Vote,
};
use parking_lot::Mutex;
use serde::Deserialize;

use super::intake::create_accusation;

/// More than a verifier keeps in memory.
const RIVAL_COUNT: usize = 40;
/// Just under the progress timeout.
const RELEASE_INTERVAL: Duration = Duration::from_millis(400);
const REPLAYED_ENVELOPE_COUNT: usize = 4_000;
/// With these limits, one batch of all recorded envelopes fits into a recipient's window.
const MAX_LOGGED_ENVELOPES: usize = 1024;
const MAX_LOGGED_ENVELOPE_OPERATIONS: usize = 64;

static STATE: Mutex<Option<LiarState>> = Mutex::new(None);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SequencerFault {
    /// Delays every consensus message by at least this long.
    DelayMs(u64),
    /// Delays only certificates, so that its link looks healthy.
    DelayCertificatesMs(u64),
    /// Takes no envelope, and never ends its term.
    Censor,
    /// Censors, finalizes empty blocks with the verifiers alone, and then shows the standbys the last certificate.
    StarveStandbys,
    /// Starves the standbys too, and answers every request for blocks with a claim of pruning.
    ClaimPruning,
    /// Hides the lock of one block, has `RIVAL_COUNT` rivals attested, and then publishes that lock.
    HideLock,
    /// Censors, withholds its finality certificates, and releases them one at a time in its next view.
    HoardCertificates,
    /// Replaces each block with thousands of copies of an envelope that is in the log.
    ReplayEnvelopes,
    /// Announces the numbers of its batches, and sends none of them.
    WithholdBatches,
    /// Sends two batches under each number, in an order that depends on the recipient, and keeps changing its session.
    EquivocateBatches,
    /// Sends the other sequencers batches of logged and of forged envelopes, as fast as they read.
    FloodBatches,
    /// Grants unlimited credit, and answers no envelope.
    FalseCredit,
    /// Withholds its batches, and blames every other leader for their envelopes without a delay.
    AccuseLeaders,
}

#[derive(Default)]
struct LiarState {
    delayed_actions: VecDeque<(Instant, Action)>,
    /// The end of the term, which waits until the block at this height is final.
    held_end: Option<(u64, Message)>,
    hoarded_certificates: VecDeque<Certificate>,
    release_time: Option<Instant>,
    attestations: BTreeMap<Vote, BTreeMap<NodeIndex, Signature>>,
    hidden_locks: Vec<Certificate>,
    /// The first envelope of each recent final block, the latest last.
    logged_envelopes: VecDeque<Envelope>,
}

fn send_message(to: Recipients, message: Message) -> Action {
    Action::Send { to, message }
}

pub(super) fn list_logged_envelopes() -> VecDeque<Envelope> {
    STATE.lock().get_or_insert_default().logged_envelopes.clone()
}

impl SequencerFault {
    pub(super) fn censors(self) -> bool {
        matches!(self, Self::Censor | Self::StarveStandbys | Self::ClaimPruning | Self::HoardCertificates)
    }

    pub(super) fn alter_config(self, config: &mut CoreConfig) {
        match self {
            Self::Censor | Self::HoardCertificates => config.term_us = u64::MAX / 2,
            Self::StarveStandbys | Self::ClaimPruning => {
                config.max_block_spacing_us = config.min_block_spacing_us
            }
            _ => {}
        }
    }

    /// Returns whether the core gets `message`.
    pub(super) fn intercept_message(self, from: NodeIndex, message: &mut Message) -> bool {
        match (self, message) {
            (Self::HideLock, Message::Vote { vote, signature }) => {
                STATE
                    .lock()
                    .get_or_insert_default()
                    .attestations
                    .entry(*vote)
                    .or_default()
                    .insert(from, *signature);
                return false;
            }
            // Without reports, the core builds a rival instead of carrying the last block over.
            (Self::HideLock, Message::Timeout(timeout)) => timeout.report.tips.clear(),
            (Self::HideLock, Message::Tips { report, .. }) => report.tips.clear(),
            _ => {}
        }
        true
    }

    pub(super) fn alter_actions(self, replica: &Replica, view: u64, actions: &mut Vec<Action>) {
        let mut state = STATE.lock();
        let state = state.get_or_insert_default();
        let is_leading = replica.get_committee().get_view_sequencer(view) == replica.node;
        for action in std::mem::take(actions) {
            state.record_logged_envelopes(&action);
            match self {
                Self::DelayMs(_) | Self::DelayCertificatesMs(_) => state.delay_action(self, action, actions),
                Self::StarveStandbys | Self::ClaimPruning => {
                    state.starve_standbys(self, replica, action, actions)
                }
                Self::HoardCertificates => actions.extend(state.hoard_certificate(action)),
                Self::ReplayEnvelopes => actions.push(state.replace_block(replica, action)),
                _ => actions.push(action),
            }
        }
        if self == Self::AccuseLeaders && !is_leading {
            actions.extend(create_accusation(view));
        }
        let now = Instant::now();
        while let Some((_, action)) = state.delayed_actions.pop_front_if(|(time, _)| *time <= now) {
            actions.push(action);
        }
        if is_leading && state.release_time.is_none_or(|time| time <= now) {
            state.release_time = Some(now + RELEASE_INTERVAL);
            let certificate = state.hoarded_certificates.pop_front_if(|it| it.vote.view < view);
            actions
                .extend(certificate.map(|it| send_message(Recipients::Verifiers, Message::Certificate(it))));
        }
        state.hide_lock(replica, actions);
    }
}

impl LiarState {
    fn delay_action(&mut self, fault: SequencerFault, action: Action, actions: &mut Vec<Action>) {
        let delay_ms = match (fault, &action) {
            (SequencerFault::DelayMs(delay_ms), Action::Send { .. } | Action::Disseminate(_)) => delay_ms,
            (
                SequencerFault::DelayCertificatesMs(delay_ms),
                Action::Send { message: Message::Certificate(_), .. },
            ) => delay_ms,
            _ => return actions.push(action),
        };
        self.delayed_actions.push_back((Instant::now() + Duration::from_millis(delay_ms), action));
    }

    fn starve_standbys(
        &mut self,
        fault: SequencerFault,
        replica: &Replica,
        action: Action,
        actions: &mut Vec<Action>,
    ) {
        let (to, message) = match action {
            Action::Send { message: Message::Heartbeat { .. }, .. } => return actions.push(action),
            Action::Send { to, message } => (to, message),
            Action::Disseminate(message) => (Recipients::All, message),
            Action::ServeBlocks { to, from_height, .. } => {
                let claim = Message::BlocksUnavailable { from_height, final_height: u64::MAX };
                let claims_pruning = fault == SequencerFault::ClaimPruning;
                return actions.extend(claims_pruning.then(|| send_message(Recipients::Node(to), claim)));
            }
            Action::Finalize { ref certificate, .. } => {
                if let Some((_, end)) =
                    self.held_end.take_if(|(height, _)| *height <= certificate.vote.height)
                {
                    tracing::warn!("starved the standbys");
                    actions.push(send_message(
                        Recipients::Sequencers,
                        Message::Certificate(certificate.clone()),
                    ));
                    actions.push(send_message(Recipients::All, end));
                }
                return actions.push(action);
            }
            action => return actions.push(action),
        };
        match (to, message) {
            (_, Message::EndTerm { view, lock: Some(lock) }) if lock.vote.phase == Phase::Attest => {
                actions.push(send_message(Recipients::Verifiers, Message::Certificate(lock.clone())));
                self.held_end = Some((lock.vote.height, Message::EndTerm { view, lock: Some(lock) }));
            }
            (_, message @ Message::EndTerm { .. }) => {
                tracing::warn!("starved the standbys");
                actions.push(send_message(to, message))
            }
            (Recipients::All | Recipients::Verifiers, message) => {
                actions.push(send_message(Recipients::Verifiers, message))
            }
            (Recipients::Node(node), message) if replica.get_committee().is_verifier(node) => {
                actions.push(send_message(to, message))
            }
            _ => {}
        }
    }

    fn hoard_certificate(&mut self, action: Action) -> Option<Action> {
        match action {
            Action::Send { message: Message::Certificate(certificate), .. }
                if certificate.vote.phase == Phase::Commit =>
            {
                tracing::warn!("hoarded a certificate");
                self.hoarded_certificates.push_back(certificate);
                None
            }
            Action::Send { message: Message::Certificates(_), .. } | Action::ServeBlocks { .. } => None,
            action => Some(action),
        }
    }

    fn hide_lock(&mut self, replica: &Replica, actions: &mut Vec<Action>) {
        let has_quorum = |_: &Vote, signatures: &mut BTreeMap<NodeIndex, Signature>| {
            replica.get_committee().check_quorum(signatures.keys().copied()).is_ok()
        };
        for (vote, signatures) in self.attestations.extract_if(.., has_quorum) {
            if vote.phase == Phase::Commit
                || self.hidden_locks.last().is_some_and(|it| it.vote.view == vote.view)
            {
                continue;
            }
            self.hidden_locks.push(Certificate::new(vote, signatures));
            if self.hidden_locks.len() > RIVAL_COUNT {
                let lock = self.hidden_locks[0].clone();
                tracing::warn!(
                    "published the lock of block {} at height {}",
                    lock.vote.block_hash,
                    lock.vote.height
                );
                actions
                    .extend([send_message(Recipients::Verifiers, Message::Certificate(lock)), Action::Crash]);
            } else {
                actions.push(send_message(
                    Recipients::Verifiers,
                    Message::EndTerm { view: vote.view, lock: None },
                ));
            }
        }
    }

    fn record_logged_envelopes(&mut self, action: &Action) {
        if let Action::Finalize { blocks, .. } = action {
            for body in blocks.iter().map(|block| block.get_body()) {
                let bytes =
                    body.get_envelopes().first().map(|span| body.as_bytes().slice(span.bytes.clone()));
                let envelope = bytes.and_then(|bytes| Envelope::decode(bytes).ok());
                self.logged_envelopes.extend(
                    envelope.filter(|it| it.get_operations().len() <= MAX_LOGGED_ENVELOPE_OPERATIONS),
                );
            }
            self.logged_envelopes.drain(..self.logged_envelopes.len().saturating_sub(MAX_LOGGED_ENVELOPES));
        }
    }

    fn replace_block(&self, replica: &Replica, action: Action) -> Action {
        let Action::Disseminate(Message::Proposal { proposal, block: Some(block) }) = &action else {
            return action;
        };
        let parent = replica.ledger.read().as_ref().and_then(|ledger| ledger.get_header(proposal.height - 1));
        let envelope = self.logged_envelopes.iter().rfind(|it| it.get_operations().len() == 1);
        let Some((parent, envelope)) = parent.zip(envelope.cloned()) else { return action };
        let body = BlockBody::from_envelopes(&vec![envelope; REPLAYED_ENVELOPE_COUNT])
            .expect("the body is within the limits");
        let (results, header) = (vec![ResultCode::Duplicate; REPLAYED_ENVELOPE_COUNT], block.get_header());
        let options = HeaderOptions {
            skip_hash: header.skip_hash,
            tables_hash: parent.tables_hash,
            next_epoch_hash: None,
        };
        let block = BlockContents::new(body, results).into_block_with_options(
            &parent,
            header.timestamp_us,
            parent.delta_hash,
            parent.state_root,
            options,
        );
        let proposal = Proposal::sign(
            &replica.get_committee(),
            &replica.get_membership().key,
            proposal.view,
            proposal.height,
            block.get_hash(),
        );
        Action::Disseminate(Message::Proposal { proposal, block: Some(Arc::new(block)) })
    }
}
