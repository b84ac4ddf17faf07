//! Checks that a server's answer reflects every earlier receipt, by the signatures of a quorum.

use attestlog_types::epoch::SignedClaim;
use attestlog_types::freshness_proof::FreshBound;
use attestlog_types::wire::{Answer, Query};
use attestlog_types::{FinalityProof, Header};

use super::error::{ServerError, check_min_height};
use super::read_random_bytes;
use super::server::Server;

/// An answer further ahead of the verifiers' head follows a stall, or is of a replaced log that was dated ahead.
const MAX_UNCONFIRMED_LEAD_US: u64 = 10_000_000;

/// What the proof in an answer must reach.
#[derive(Clone, Copy)]
pub(super) struct HeightBound {
    pub min_height: u64,
    min_timestamp_us: u64,
    /// The epoch whose quorum has signed `min_height`, for a fresh read.
    fresh_epoch: Option<u64>,
}

impl Server {
    /// With `is_fresh`, the bound also covers every receipt that existed before this call.
    pub(super) async fn fetch_height_bound(
        &self,
        min_height: u64,
        is_fresh: bool,
    ) -> Result<HeightBound, ServerError> {
        if !is_fresh {
            return Ok(HeightBound { min_height, min_timestamp_us: 0, fresh_epoch: None });
        }
        match self.fetch_signed_bound(min_height).await {
            // The query is valid, so another server or a later attempt may answer it.
            Err(error @ ServerError::Refused { status: 400, .. }) => Err(ServerError::Inconclusive(format!(
                "the server refuses a signed freshness round: {error}"
            ))),
            Err(error) => Err(self.diagnose_signature_error(error).await),
            result => result,
        }
    }

    async fn fetch_signed_bound(&self, min_height: u64) -> Result<HeightBound, ServerError> {
        let (nonce, verifier) = (read_random_bytes(), &self.trust.verifier);
        let verified_header = self.trust.continuity.get_latest_header();
        let Answer::FreshnessProof(proof) =
            self.send_query(0, false, Query::FreshnessProof { nonce }).await?
        else {
            return Err(ServerError::new_mismatch());
        };
        if proof.epoch > verifier.get_committee().epoch
            || verifier.get_epochs().check_checkpoint_reached().is_err()
        {
            Box::pin(self.fetch_epochs()).await?;
        }
        self.check_latest_epoch(proof.epoch)?;
        let FreshBound { height, timestamp_us } =
            proof.verify(verifier.get_epochs().select_committee(SignedClaim::Epoch(proof.epoch))?, &nonce)?;
        // In one log, every quorum has a member that reports at least the height of each final block.
        if let Some(lost_header) = verified_header.filter(|header| header.height > height) {
            self.trust.continuity.record_replacement(lost_header.height);
            // The caller then reports the restore at once, instead of waiting for `min_height`.
            return Ok(HeightBound { min_height: height, min_timestamp_us: 0, fresh_epoch: None });
        }
        Ok(HeightBound {
            min_height: min_height.max(height),
            min_timestamp_us: timestamp_us,
            fresh_epoch: Some(proof.epoch),
        })
    }

    /// Like `verify_finality`, for a proof that must reach `bound`.
    pub(super) async fn verify_bounded_finality(
        &self,
        proof: &mut FinalityProof,
        bound: HeightBound,
    ) -> Result<(), ServerError> {
        let Header { height, timestamp_us, .. } = proof.header;
        // First, so that a replaced log cannot raise the verified height.
        if timestamp_us < bound.min_timestamp_us {
            return Err(ServerError::InvalidReply(format!(
                "the block at height {height} is older than the verifiers' head"
            )));
        }
        if bound.fresh_epoch.is_some()
            && timestamp_us - bound.min_timestamp_us > MAX_UNCONFIRMED_LEAD_US
            && Box::pin(self.confirm_header(&proof.header)).await.is_err()
        {
            return Err(ServerError::Inconclusive(format!(
                "the block at height {height} is far ahead of the verifiers' head, and they do not confirm it"
            )));
        }
        self.verify_finality(proof).await?;
        check_min_height(height, bound.min_height)?;
        // Verifying a boundary has revealed the next epoch.
        bound.fresh_epoch.map_or(Ok(()), |epoch| self.check_latest_epoch(epoch))
    }

    fn check_latest_epoch(&self, epoch: u64) -> Result<(), ServerError> {
        let latest_epoch = self.trust.verifier.get_committee().epoch;
        if epoch == latest_epoch {
            return Ok(());
        }
        Err(ServerError::Inconclusive(format!(
            "the freshness round is of epoch {epoch}, and the latest proven one is {latest_epoch}"
        )))
    }
}
