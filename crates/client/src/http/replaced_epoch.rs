//! Detects a restore whose lost blocks include an epoch change.
//!
//! The restored log's proofs contradict the known epochs, so each looks like one server's lie and is never compared with
//! a verified header. A certificate from the last epoch that both logs share decides instead. The other servers are
//! also asked for one before an old boundary is adopted, since a server that missed the restore still has its valid proof.

use std::future::ready;
use std::sync::Arc;

use attestlog_types::epoch::EpochChain;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{FinalityProof, Header};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::error::ServerError;
use super::replaced_log::{CHECK_INTERVAL, CHECK_TIMEOUT};
use super::server::Server;
use crate::block_checks::is_recent;
use crate::cluster::{describe_replaced_log, has_current_signers};
use crate::get_cluster_time_us;

/// The boundary that was last checked before its adoption, when that check ended, and whether it is replaced.
pub(super) type BoundaryCheck = Mutex<Option<(Header, Instant, bool)>>;

/// Returns whether one of `servers` proves that a restore has dropped an epoch of `candidate` after `known_epoch`.
async fn is_epoch_dropped(servers: &[Arc<Server>], candidate: &EpochChain, known_epoch: u64) -> bool {
    let is_evidence = |proof: FinalityProof| {
        find_contradicted_boundary(candidate, &proof).is_some() && has_current_signers(candidate, &proof)
    };
    let proofs = servers.iter().map(|server| server.fetch_last_shared_epoch_proof(candidate, known_epoch));
    FuturesUnordered::from_iter(proofs).any(|proof| ready(proof.is_some_and(is_evidence))).await
}

impl Server {
    /// Call it before adopting `candidate`, whose proofs this server sent.
    pub(super) async fn check_new_boundary(&self, candidate: &EpochChain) -> Result<(), ServerError> {
        let boundary = *candidate.get_latest().get_base_header();
        let (own, mut others): (Vec<_>, Vec<_>) =
            self.trust.epoch_confirmer.list_servers().into_iter().partition(|server| server.url == self.url);
        others.retain(|server| !server.is_silent());
        // A gateway checks its nodes itself, and a restore takes longer than a header is recent.
        let needs_check =
            !self.is_gateway && !others.is_empty() && !is_recent(&boundary, get_cluster_time_us());
        let Some(server) = own.into_iter().next().filter(|_| needs_check) else { return Ok(()) };
        let (known_epoch, candidate) = (self.trust.verifier.get_committee().epoch, candidate.clone());
        // A task, so that calls with a shorter timeout do not cancel it every time.
        let check = tokio::spawn(async move {
            let mut last_check = server.trust.boundary_check.lock().await;
            if last_check
                .is_none_or(|(header, time, _)| header != boundary || time.elapsed() >= CHECK_INTERVAL)
            {
                let is_dropped = tokio::select! {
                    true = server.has_recent_head(&candidate) => false,
                    result = timeout(CHECK_TIMEOUT, is_epoch_dropped(&others, &candidate, known_epoch)) => result == Ok(true),
                };
                *last_check = Some((boundary, Instant::now(), is_dropped));
            }
            last_check.is_some_and(|(.., is_dropped)| is_dropped)
        });
        match check.await.map_err(|error| ServerError::new_unavailable(error.to_string()))? {
            true => Err(describe_replaced_log(boundary.height).into()),
            false => Ok(()),
        }
    }

    /// Returns whether this server proves that the log of `epochs` is live, so that a silent server delays no call.
    async fn has_recent_head(&self, epochs: &EpochChain) -> bool {
        let Ok(Answer::Finality(proof)) =
            self.send_query(0, false, Query::Finality(BlockSelector::Latest)).await
        else {
            return false;
        };
        proof.header.epoch == epochs.get_latest().epoch
            && is_recent(&proof.header, get_cluster_time_us())
            && epochs.verify_finality(&proof).is_ok()
    }

    /// Returns `error`, which is about a signed reply of this server, unless a restore explains it.
    pub(super) async fn diagnose_signature_error(&self, error: ServerError) -> ServerError {
        let epochs = self.trust.verifier.get_epochs();
        if epochs.get_latest().epoch > 0
            && matches!(error, ServerError::InvalidReply(_) | ServerError::Inconclusive(_))
            && let Some(proof) = Box::pin(self.fetch_last_shared_epoch_proof(&epochs, 0)).await
            && let Some(height) = self.find_replaced_boundary(&epochs, &proof)
        {
            return ServerError::ReplacedEpoch { height };
        }
        error
    }

    /// Returns this server's first boundary that differs from the known one, or its head if it has fewer epochs.
    async fn fetch_last_shared_epoch_proof(
        &self,
        epochs: &EpochChain,
        mut from_epoch: u64,
    ) -> Option<FinalityProof> {
        while from_epoch < epochs.get_latest().epoch {
            let Answer::EpochProofs(proofs) =
                self.send_query(0, false, Query::EpochProofs { from_epoch }).await.ok()?
            else {
                return None;
            };
            if proofs.is_empty() {
                let head = self.send_query(0, false, Query::Finality(BlockSelector::Latest)).await.ok()?;
                return if let Answer::Finality(proof) = head { Some(*proof) } else { None };
            }
            let mut pairs = proofs.iter().zip(epochs.get_proofs(from_epoch));
            if let Some((proof, _)) = pairs.find(|(proof, known)| proof.boundary != known.boundary) {
                let certificate = Some(proof.certificate.clone());
                return Some(FinalityProof { header: proof.boundary, descendants: Vec::new(), certificate });
            }
            from_epoch += proofs.len() as u64;
        }
        None
    }

    /// Returns the height of the known boundary that `proof` contradicts. If its signers include a correct verifier
    /// with a current key, the client forgets the lost epochs. Retired keys prove nothing, so they change no state.
    fn find_replaced_boundary(&self, epochs: &EpochChain, proof: &FinalityProof) -> Option<u64> {
        let boundary = find_contradicted_boundary(epochs, proof)?;
        if has_current_signers(epochs, proof) {
            self.trust.continuity.record_replacement(boundary.height);
            self.trust.verifier.remove_epochs_from(boundary);
        }
        Some(boundary.height)
    }
}

/// Returns the boundary of `epochs` that `proof` contradicts, if `proof` is valid and of a later time.
fn find_contradicted_boundary<'a>(epochs: &'a EpochChain, proof: &FinalityProof) -> Option<&'a Header> {
    let header = proof.get_certified_header();
    let known = epochs.get_proof(header.epoch).filter(|known| known.contradicts_header(header))?;
    let mut shared_epochs = epochs.clone();
    shared_epochs.truncate_epochs(header.epoch);
    // It also fails if the caller's checkpoint is a later one.
    shared_epochs.verify_finality(proof).ok()?;
    // A replaced log has only earlier timestamps, so a server that still holds one cannot stop the client.
    (header.timestamp_us > known.boundary.timestamp_us).then_some(&known.boundary)
}
