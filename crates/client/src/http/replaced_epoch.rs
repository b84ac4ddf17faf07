//! Detects a restore whose lost blocks include an epoch change.
//!
//! The restored log's proofs contradict the known epochs, so each looks like one server's lie and is never compared with
//! a verified header. A certificate from the last epoch that both logs share decides instead.

use attestlog_types::FinalityProof;
use attestlog_types::epoch::EpochChain;
use attestlog_types::wire::{Answer, BlockSelector, Query};

use super::error::ServerError;
use super::server::Server;
use crate::cluster::has_current_signers;

impl Server {
    /// Returns `error`, which is about a signed reply of this server, unless a restore explains it.
    pub(super) async fn diagnose_signature_error(&self, error: ServerError) -> ServerError {
        let epochs = self.trust.verifier.get_epochs();
        if epochs.get_latest().epoch > 0
            && matches!(error, ServerError::InvalidReply(_) | ServerError::Inconclusive(_))
            && let Some(proof) = Box::pin(self.fetch_last_shared_epoch_proof(&epochs)).await
            && let Some(height) = self.find_replaced_boundary(&epochs, &proof)
        {
            return ServerError::ReplacedEpoch { height };
        }
        error
    }

    /// Returns this server's first boundary that differs from the known one, or its head if it has fewer epochs.
    async fn fetch_last_shared_epoch_proof(&self, epochs: &EpochChain) -> Option<FinalityProof> {
        let mut from_epoch = 0;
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
        let header = proof.get_certified_header();
        let known = epochs.get_proof(header.epoch).filter(|known| known.contradicts_header(header))?;
        let mut shared_epochs = epochs.clone();
        shared_epochs.truncate_epochs(header.epoch);
        // It also fails if the caller's checkpoint is a later one.
        shared_epochs.verify_finality(proof).ok()?;
        // A replaced log has only earlier timestamps, so a server that still holds one cannot stop the client.
        if header.timestamp_us <= known.boundary.timestamp_us {
            return None;
        }
        if has_current_signers(epochs, proof) {
            self.trust.continuity.record_replacement(known.boundary.height);
            self.trust.verifier.remove_epochs_from(&known.boundary);
        }
        Some(known.boundary.height)
    }
}
