//! Decides what a client believes: its epochs, its incarnation and its verified head. It does no I/O, and reads no clock.
//!
//! `journal/incarnations.md` names the rules for a change of incarnation, and `docs/fresh-reads.md` explains them.

mod certificates;
mod fork_safe_lock;
mod known_blocks;
mod lookup;
mod replies;
mod stored;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use attestlog_network::EpochStore;
use attestlog_types::epoch::{Checkpoint, EpochChain};
use attestlog_types::membership::TRANSITION_US;
use attestlog_types::recovery::MAX_ROUND_US;
use attestlog_types::{Committee, FinalityProof, Genesis, Header, IncarnationId, VerifyError};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{LogChange, NodeError};
use certificates::CertificateCache;
use fork_safe_lock::ForkSafeLock;
pub(crate) use known_blocks::{KnownBlockCache, KnownBlocks};
pub use lookup::iter_outcomes;
pub(crate) use lookup::{Evidence, IdClaim, ProvenOutcome, ReplySource, Survey};
pub(crate) use replies::*;
pub use stored::decode_proof;

/// Keys that retired this recently are as trustworthy as current ones: nodes keep them for as long.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_micros(TRANSITION_US);

/// Verifies stored proofs, and the replies that a client receives. Reuse one: it caches certificates.
pub struct ProofVerifier {
    genesis: Arc<Genesis>,
    state: ForkSafeLock<State>,
    /// The floor height that the caller has restored. The head raises the floor height above it.
    restored_height: AtomicU64,
    epoch_changes: watch::Sender<EpochChain>,
    head_changes: watch::Sender<()>,
    listener: Option<EpochStore>,
}

#[derive(Clone)]
struct State {
    epochs: EpochChain,
    /// Of the incarnation of `epochs`.
    certificates: Arc<CertificateCache>,
    /// The highest certified header verified so far. It has no descendants.
    head: Option<Arc<FinalityProof>>,
    /// Whether a caller may have seen `head`. Until then it may be from a node that has missed a recovery.
    is_head_reported: bool,
    /// The start of the latest confirmed round.
    confirmation: Option<RoundStart>,
    left_incarnations: Vec<IncarnationId>,
    /// Never cleared.
    log_change: Option<LogChange>,
    /// The boundary that a running incarnation of retired keys has dropped, and whether a quorum was missing since.
    dispute: Option<(u64, bool)>,
}

/// What a client knew before it sent the first request of a freshness round.
#[derive(Clone)]
pub(crate) struct RoundStart {
    committee: Arc<Committee>,
    reported_height: u64,
    time: Instant,
}

/// The stakes and signatures of two committees must never be added.
pub(crate) fn is_same_committee(first: &Committee, second: &Committee) -> bool {
    first.epoch == second.epoch && first.get_incarnation() == second.get_incarnation()
}

impl State {
    fn get_height(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.header.height)
    }

    fn drop_head(&mut self) {
        if let Some(head) = self.head.take().filter(|_| self.is_head_reported) {
            let change = *self.log_change.get_or_insert(LogChange::Replaced { height: head.header.height });
            tracing::error!("{change}; reconcile this client's receipts, and restart it");
        }
    }
}

impl ProofVerifier {
    /// `epochs` must reach the epoch of each stored proof. One that rests on retired keys is
    /// [unconfirmed](crate::http::ClientError::Unconfirmed).
    pub fn new(epochs: EpochChain) -> Self {
        Self::with_listener(epochs, None)
    }

    /// Passes each changed chain to `listener`, which must not block.
    pub(crate) fn with_listener(epochs: EpochChain, listener: Option<EpochStore>) -> Self {
        Self {
            genesis: epochs.get_genesis().clone(),
            epoch_changes: watch::Sender::new(epochs.clone()),
            state: ForkSafeLock::new(State {
                epochs,
                certificates: Arc::default(),
                head: None,
                is_head_reported: false,
                confirmation: None,
                left_incarnations: Vec::new(),
                log_change: None,
                dispute: None,
            }),
            restored_height: AtomicU64::new(0),
            head_changes: watch::Sender::new(()),
            listener,
        }
    }

    /// Takes over everything that `parent` has verified. It takes no lock of `parent`, so a child of `fork` can call it.
    pub(crate) fn inherit_state(&self, parent: &Self) {
        let inherited = parent.state.read_value(State::clone);
        // The parent's keys build their tables on first use, under a lock.
        let mut epochs = self.get_epochs().create_candidate();
        if epochs.append_links(inherited.epochs.get_links(0)).is_ok() {
            self.update_state(|state| *state = State { epochs, certificates: Arc::default(), ..inherited });
        }
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_epochs(&self) -> EpochChain {
        self.state.read_value(|state| state.epochs.clone())
    }

    pub(crate) fn get_committee(&self) -> Arc<Committee> {
        self.state.read_value(|state| state.epochs.get_latest().clone())
    }

    pub(crate) fn get_incarnation(&self) -> IncarnationId {
        self.state.read_value(|state| state.epochs.get_incarnation())
    }

    pub(crate) fn is_current(&self, committee: &Committee) -> bool {
        self.state.read_value(|state| is_same_committee(state.epochs.get_latest(), committee))
    }

    #[doc(hidden)]
    pub fn get_head(&self) -> Option<Arc<FinalityProof>> {
        self.state.read_value(|state| state.head.clone())
    }

    /// Returns the height of the head. Unlike the floor height, callers cannot raise it.
    pub(crate) fn get_verified_height(&self) -> u64 {
        self.state.read_value(State::get_height)
    }

    pub(crate) fn get_floor_height(&self) -> u64 {
        self.restored_height.load(Ordering::SeqCst).max(self.get_verified_height())
    }

    pub(crate) fn raise_floor_height(&self, height: u64) {
        self.restored_height.fetch_max(height, Ordering::SeqCst);
    }

    pub(crate) fn subscribe_to_epochs(&self) -> watch::Receiver<EpochChain> {
        self.epoch_changes.subscribe()
    }

    pub(crate) fn subscribe_to_head(&self) -> watch::Receiver<()> {
        self.head_changes.subscribe()
    }

    /// Fails once the log has lost a reported head.
    #[doc(hidden)]
    pub fn check_head_survived(&self) -> Result<(), LogChange> {
        self.state.read_value(|state| state.log_change).map_or(Ok(()), Err)
    }

    /// Also fails while only retired keys answer rounds. They may have leaked, so that ends with the next confirmed round.
    pub(crate) fn check_log_unchanged(&self) -> Result<(), LogChange> {
        self.state.read_value(|state| match (state.log_change, state.dispute) {
            (Some(change), _) => Err(change),
            (None, Some((height, true))) => Err(LogChange::Replaced { height }),
            _ => Ok(()),
        })
    }

    fn update_state<R>(&self, update: impl FnOnce(&mut State) -> R) -> R {
        let result = self.state.update_value(update);
        let has_new_committee = self.epoch_changes.send_if_modified(|published| {
            let previous = std::mem::replace(published, self.get_epochs());
            !is_same_committee(previous.get_latest(), published.get_latest())
        });
        if let Some(listener) = self.listener.as_ref().filter(|_| has_new_committee) {
            listener(&self.get_epochs());
        }
        self.head_changes.send_replace(());
        result
    }

    pub(crate) fn require_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), VerifyError> {
        self.update_state(|state| {
            let incarnation = state.epochs.get_incarnation();
            state.epochs.require_checkpoint(checkpoint)?;
            if state.epochs.get_incarnation() != incarnation {
                state.drop_head();
            }
            state.certificates = Arc::default();
            Ok(())
        })
    }

    /// Verifies `proof` without raising the head. It trusts no retired key, unless current verifiers have confirmed the
    /// certified header. Afterwards `proof` holds a valid certificate, which may be another than it arrived with.
    pub(crate) fn check_finality(
        &self,
        proof: &mut FinalityProof,
        is_confirmed: bool,
    ) -> Result<(), VerifyError> {
        let (epochs, cache) =
            self.state.read_value(|state| (state.epochs.clone(), state.certificates.clone()));
        cache.verify_proof(&epochs, proof, is_confirmed)
    }

    /// Like `check_finality`, and raises the head to the certified header.
    #[doc(hidden)]
    pub fn verify_finality(&self, proof: &mut FinalityProof) -> Result<(), NodeError> {
        let (incarnation, head) =
            self.state.read_value(|state| (state.epochs.get_incarnation(), state.head.clone()));
        self.check_finality(proof, false)?;
        let header = *proof.get_certified_header();
        if let Some(known) = head.map(|head| head.header) {
            if header.timestamp_us.cmp(&known.timestamp_us) != header.height.cmp(&known.height) {
                return Err(self.report_fork(&known, &header));
            } else if header.height <= known.height {
                return Ok(());
            }
        }
        let head = FinalityProof { header, descendants: Vec::new(), certificate: proof.certificate.clone() };
        self.update_state(|state| {
            if state.epochs.get_incarnation() != incarnation {
                return Err(NodeError::Unreachable("the incarnation changed during the request".into()));
            } else if state.head.is_none() || header.height > state.get_height() {
                (state.head, state.dispute) = (Some(head.into()), None);
            }
            Ok(())
        })
    }

    /// No log holds both the head `known` and the final block `other`, as after a rollback of every disk. An older block
    /// is only refused, since a recovery of release 0.3.0 or earlier may have replaced it.
    fn report_fork(&self, known: &Header, other: &Header) -> NodeError {
        if other.timestamp_us > known.timestamp_us {
            self.update_state(|state| {
                if state.head.as_ref().is_some_and(|head| head.header == *known) {
                    state.drop_head();
                }
            });
        }
        NodeError::InvalidReply(format!(
            "no log holds both its block at height {} and the verified one at height {}",
            other.height, known.height
        ))
    }

    /// Adopts the later epochs of `candidate` if it is of the same incarnation. Proofs that end below a required
    /// checkpoint are ignored, since they may belong to a second history.
    #[doc(hidden)]
    pub fn extend_epochs(&self, candidate: &EpochChain) {
        self.update_state(|state| {
            let known = state.epochs.get_latest();
            let has_known = |it: &Arc<Committee>| it.get_base_header() == known.get_base_header();
            if candidate.get_incarnation() == known.get_incarnation()
                && candidate.get_committee(known.epoch).is_some_and(has_known)
                && candidate.get_required_checkpoint() == state.epochs.get_required_checkpoint()
                && candidate.check_checkpoint_reached().is_ok()
            {
                state.epochs = candidate.clone();
                // The keys of an ended epoch have certified it beyond their boundary.
                if state.head.as_ref().is_some_and(|head| candidate.select_committee(&head.header).is_err()) {
                    state.drop_head();
                }
            }
        });
    }

    /// Fails if this client must never enter `incarnation` (`NoReturn`).
    pub(crate) fn check_not_left(&self, incarnation: IncarnationId) -> Result<(), NodeError> {
        let has_left = self.state.read_value(|state| {
            let mut ancestors = state.epochs.get_lineage().iter_incarnations().skip(1);
            state.left_incarnations.contains(&incarnation) || ancestors.any(|id| id == incarnation)
        });
        let message = || format!("it has missed a recovery, which ended its incarnation {incarnation}");
        if has_left { Err(NodeError::Unreachable(message())) } else { Ok(()) }
    }

    /// Changes to the incarnation of `candidate`. `round_duration` is that of a verified round of its latest committee
    /// (`FreshQuorum`). Only the incarnation of the required checkpoint needs none.
    #[doc(hidden)]
    pub fn enter_incarnation(
        &self,
        candidate: &EpochChain,
        round_duration: Option<Duration>,
    ) -> Result<(), NodeError> {
        let incarnation = candidate.get_incarnation();
        self.update_state(|state| {
            if state.epochs.get_incarnation() == incarnation {
                return Ok(());
            }
            self.check_not_left(incarnation)?;
            let checkpoint = state.epochs.get_required_checkpoint();
            let is_required = state.epochs.check_checkpoint_reached().is_err()
                && checkpoint.is_some_and(|checkpoint| checkpoint.incarnation == incarnation);
            let is_fresh = round_duration.is_some_and(|it| it <= Duration::from_micros(MAX_ROUND_US));
            if !(is_required || is_fresh) || candidate.get_required_checkpoint() != checkpoint {
                return Err(NodeError::Unreachable(format!(
                    "no quorum of incarnation {incarnation} has answered a round in time"
                )));
            }
            let head = state.head.as_ref().map_or(self.genesis.get_header(), |head| &head.header);
            match state.epochs.check_switch(candidate, head) {
                Ok(()) => {}
                Err(VerifyError::ReplacedBlock { .. }) => state.drop_head(),
                Err(error @ VerifyError::RetiredKeys { .. }) => {
                    state.dispute.get_or_insert((state.epochs.get_latest().get_base_header().height, false));
                    return Err(NodeError::InvalidReply(format!(
                        "its recovery {incarnation} has dropped a change of keys ({error}); if the operator has \
                         published that recovery, start a new client with its checkpoint"
                    )));
                }
                Err(error) => return Err(error.into()),
            }
            tracing::info!(checkpoint = %candidate.get_checkpoint(), "the log continues in a new incarnation");
            state.left_incarnations.extend(Some(state.epochs.get_incarnation()));
            (state.epochs, state.certificates, state.dispute) = (candidate.clone(), Arc::default(), None);
            Ok(())
        })
    }

    pub(crate) fn start_round(&self, now: Instant) -> RoundStart {
        self.state.read_value(|state| RoundStart {
            committee: state.epochs.get_latest().clone(),
            reported_height: if state.is_head_reported { state.get_height() } else { 0 },
            time: now,
        })
    }

    /// Call it once a quorum has reported at most `height`, and the head has reached that. Returns false if the committee
    /// has changed since `start`, so that another round is needed.
    pub(crate) fn finish_round(&self, start: &RoundStart, height: u64) -> Result<bool, LogChange> {
        self.state.update_value(|state| {
            if !is_same_committee(state.epochs.get_latest(), &start.committee) {
                return Ok(false);
            }
            // In one incarnation, every quorum has a member that reports at least the height of each final block.
            if height < start.reported_height {
                return Err(LogChange::Shortened { height: start.reported_height, log_height: height });
            }
            state.confirmation.take_if(|previous| previous.time <= start.time);
            state.confirmation.get_or_insert_with(|| start.clone());
            (state.is_head_reported, state.dispute) = (true, None);
            Ok(true)
        })
    }

    /// Call it when a round has failed, or when no node of this incarnation is connected.
    pub(crate) fn record_missing_quorum(&self) {
        self.state.update_value(|state| state.dispute = state.dispute.map(|(height, _)| (height, true)));
    }

    /// Returns whether a read may report what it verifies. No signature shows a recovery that the client has not heard
    /// of, so by default it needs one confirmed round.
    pub(crate) fn is_started(&self, needs_round: bool) -> bool {
        self.state.read_value(|state| {
            state.epochs.check_checkpoint_reached().is_ok()
                && if needs_round { state.confirmation.is_some() } else { state.is_head_reported }
        })
    }

    /// Lets reads with a minimum height report what they verify.
    #[doc(hidden)]
    pub fn start_without_round(&self) {
        self.state.update_value(|state| state.is_head_reported = true);
    }

    /// Returns whether a blocking set of the latest committee counts at `now`. A third of the keys of an epoch or an
    /// incarnation that has ended could answer too, so a quorum must have answered recently.
    pub(crate) fn is_committee_confirmed(&self, now: Instant) -> bool {
        self.state.read_value(|state| {
            state.confirmation.as_ref().is_some_and(|start| {
                is_same_committee(&start.committee, state.epochs.get_latest())
                    && now < start.time + MAX_CONFIRMATION_AGE
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block};

    use super::*;

    #[test]
    fn child_inherits_the_head_while_its_parent_updates_it() {
        let cluster = TestCluster::new(&[1], 1, 1);
        let header =
            *build_unexecuted_block(cluster.genesis.get_header(), GENESIS_TIMESTAMP_US + 1, &[]).get_header();
        let certificate = Some(cluster.certify_header(&header));
        let [parent, child] = [(); 2].map(|()| ProofVerifier::new(EpochChain::new(cluster.genesis.clone())));
        parent.verify_finality(&mut FinalityProof { header, descendants: Vec::new(), certificate }).unwrap();
        parent.update_state(|_| child.inherit_state(&parent));
        assert_eq!(child.get_verified_height(), 1);
    }
}
