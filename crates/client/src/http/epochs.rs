//! Follows epochs through the server whose reply needs them, and trusts no retired key.

use std::sync::Arc;

use attestlog_types::header_confirmation::HeaderConfirmation;
use attestlog_types::wire::{Answer, Query};
use attestlog_types::{Committee, FinalityProof, Header, VerifyError};

use super::error::ServerError;
use super::server::Server;
use super::verifier::is_blocking_set;

impl Server {
    /// Verifies `proof`, which this server sent, and raises the verified height to its header. For a block of an
    /// earlier epoch, `proof` gains the link to that epoch's boundary.
    pub(super) async fn verify_finality(&self, proof: &mut FinalityProof) -> Result<(), ServerError> {
        let verifier = &self.trust.verifier;
        let mut result = verifier.verify_finality(proof, false);
        if matches!(result, Err(VerifyError::UnknownEpoch { .. })) {
            Box::pin(self.fetch_epochs()).await?;
            result = verifier.verify_finality(proof, false);
        }
        match result {
            Err(VerifyError::RetiredEpoch { .. }) => Box::pin(self.anchor_finality(proof)).await?,
            Err(error @ VerifyError::UnknownEpoch { .. }) => {
                return Err(ServerError::new_unavailable(error.to_string()));
            }
            result => result?,
        }
        self.trust.raise_verified_height(proof.header.height);
        Ok(())
    }

    /// Returns the latest committee, once `verify` accepts the statements that this server sent. A statement does not
    /// name its epoch, so a failure may mean that there is a later one.
    pub(super) async fn verify_statements(
        &self,
        verify: impl Fn(&Committee) -> Result<(), VerifyError>,
    ) -> Result<Arc<Committee>, ServerError> {
        let verify_latest = || {
            let epochs = self.trust.verifier.get_epochs();
            epochs.check_checkpoint_reached()?;
            verify(epochs.get_latest()).map(|()| epochs.get_latest().clone())
        };
        if let Ok(committee) = verify_latest() {
            return Ok(committee);
        }
        Box::pin(self.fetch_epochs()).await?;
        Ok(verify_latest()?)
    }

    /// Proofs that end below a required checkpoint are dropped, since they may belong to a second history.
    async fn fetch_epochs(&self) -> Result<(), ServerError> {
        let mut epochs = self.trust.verifier.get_epochs();
        loop {
            let from_epoch = epochs.get_latest().epoch;
            let Answer::EpochProofs(proofs) =
                self.send_query(0, false, Query::EpochProofs { from_epoch }).await?
            else {
                return Err(ServerError::new_mismatch());
            };
            epochs.append_proofs(proofs)?;
            if epochs.get_latest().epoch == from_epoch {
                return Ok(());
            }
            if epochs.check_checkpoint_reached().is_ok() {
                self.trust.verifier.adopt_epochs(epochs.clone());
            }
        }
    }

    async fn anchor_finality(&self, proof: &mut FinalityProof) -> Result<(), ServerError> {
        let header = *proof.get_certified_header();
        let is_confirmed =
            match self.send_query(0, false, Query::BoundaryLink { height: header.height }).await {
                Ok(Answer::Finality(link)) if link.header == header => {
                    proof.descendants.extend(link.descendants);
                    proof.certificate = link.certificate;
                    false
                }
                Ok(_) => {
                    let message = format!(
                        "height {} of the retired epoch {} is not in the log",
                        header.height, header.epoch
                    );
                    return Err(ServerError::InvalidReply(message));
                }
                // Headers of format 1 have no skip links.
                Err(_) => self.confirm_header(&header).await.map(|()| true)?,
            };
        Ok(self.trust.verifier.verify_finality(proof, is_confirmed)?)
    }

    /// Fails unless a blocking set of the latest committee has signed that `header` is final.
    async fn confirm_header(&self, header: &Header) -> Result<(), ServerError> {
        let query = Query::HeaderConfirmations { height: header.height };
        let Answer::HeaderConfirmations(confirmations) = self.send_query(0, false, query).await? else {
            return Err(ServerError::new_mismatch());
        };
        check_statement_count(confirmations.len(), 1)?;
        let verify_all = |committee: &Committee| {
            confirmations.iter().try_for_each(|it: &HeaderConfirmation| it.verify(committee, header))
        };
        let committee = self.verify_statements(verify_all).await?;
        if is_blocking_set(&committee, confirmations.iter().map(|confirmation| confirmation.verifier)) {
            return Ok(());
        }
        Err(ServerError::Inconclusive(format!(
            "height {} is of the retired epoch {}, and less than a third of the current stake confirms it",
            header.height, header.epoch
        )))
    }
}

/// Bounds the signature checks that one reply can cause, which no deadline interrupts.
pub(super) fn check_statement_count(count: usize, set_count: usize) -> Result<(), ServerError> {
    /// More than any committee has.
    const MAX_SET_STATEMENTS: usize = 1024;
    if count <= set_count * MAX_SET_STATEMENTS {
        return Ok(());
    }
    Err(ServerError::InvalidReply(format!("{count} statements are more than the verifiers can have signed")))
}
