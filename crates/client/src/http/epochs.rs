//! Follows epochs through the server whose reply needs them, and trusts no retired key.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use attestlog_types::epoch::SignedClaim;
use attestlog_types::header_confirmation::HeaderConfirmation;
use attestlog_types::wire::{Answer, Query};
use attestlog_types::{Committee, FinalityProof, Header, NodeIndex, VerifyError};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::Instant;

use super::error::ServerError;
use super::read_random_bytes;
use super::server::Server;
use super::verifier::is_blocking_set;

/// Keys that retired this recently are as trustworthy as current ones: nodes keep them for as long.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_micros(attestlog_types::membership::TRANSITION_US);

/// Remembers that a quorum has confirmed an epoch as the latest.
#[derive(Default)]
pub(super) struct EpochConfirmer {
    servers: OnceLock<Vec<Weak<Server>>>,
    /// The epoch, and when its nonce was drawn.
    last_confirmation: Mutex<Option<(u64, Instant)>>,
}

impl EpochConfirmer {
    pub fn set_servers(&self, servers: &[Arc<Server>]) {
        self.servers.get_or_init(|| servers.iter().map(Arc::downgrade).collect());
    }

    /// Returns the client's servers for reads.
    pub fn list_servers(&self) -> Vec<Arc<Server>> {
        self.servers.get().into_iter().flatten().filter_map(Weak::upgrade).collect()
    }

    fn is_confirmed(&self, epoch: u64) -> bool {
        let confirmation = *self.last_confirmation.lock().expect("no holder panics");
        confirmation
            .is_some_and(|(confirmed, time)| confirmed == epoch && time.elapsed() < MAX_CONFIRMATION_AGE)
    }
}

impl Server {
    /// Verifies `proof`, which this server sent, and raises the verified height to its header. For a block of an
    /// earlier epoch, `proof` gains the link to that epoch's boundary.
    pub(super) async fn verify_finality(&self, proof: &mut FinalityProof) -> Result<(), ServerError> {
        self.check_not_replaced(proof.get_certified_header()).await?;
        match self.verify_in_known_epochs(proof).await {
            Err(error) => Err(self.diagnose_signature_error(error).await),
            result => result,
        }
    }

    pub(super) async fn verify_in_known_epochs(&self, proof: &mut FinalityProof) -> Result<(), ServerError> {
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
        self.record_header(&proof.header);
        self.trust.raise_verified_height(proof.header.height);
        Ok(())
    }

    /// Returns the latest committee, once `verify` accepts the statements that this server sent and a quorum has
    /// recently confirmed that committee's epoch. Fails with `Inconclusive` if only the confirmation is missing.
    pub(super) async fn verify_statements(
        &self,
        verify: impl Fn(&Committee) -> Result<(), VerifyError>,
    ) -> Result<Arc<Committee>, ServerError> {
        let committee = self.verify_signatures(verify).await?;
        if self.trust.epoch_confirmer.is_confirmed(committee.epoch)
            || Box::pin(self.confirm_epoch(&committee)).await
        {
            return Ok(committee);
        }
        Err(ServerError::Inconclusive(format!(
            "no quorum has confirmed that epoch {} is the latest",
            committee.epoch
        )))
    }

    /// Asks this server, and then all others at once, because a node answers only for itself.
    async fn confirm_epoch(&self, committee: &Committee) -> bool {
        let (confirmer, nonce, start_time) =
            (&self.trust.epoch_confirmer, read_random_bytes(), Instant::now());
        let servers = confirmer.list_servers();
        let other_servers = servers.iter().filter(|server| server.url != self.url);
        let mut replies =
            FuturesUnordered::from_iter(other_servers.map(|it| it.fetch_confirmations(committee, nonce)));
        let mut verifiers =
            BTreeSet::from_iter(self.fetch_confirmations(committee, nonce).await.unwrap_or_default());
        while !committee.is_quorum(verifiers.iter().map(|verifier| committee.get_stake(*verifier)).sum()) {
            let Some(reply) = replies.next().await else { return false };
            verifiers.extend(reply.unwrap_or_default());
        }
        *confirmer.last_confirmation.lock().expect("no holder panics") = Some((committee.epoch, start_time));
        true
    }

    /// Returns the verifiers of `committee` whose confirmations of `nonce` this server supplies.
    async fn fetch_confirmations(
        &self,
        committee: &Committee,
        nonce: [u8; 16],
    ) -> Result<Vec<NodeIndex>, ServerError> {
        let Answer::EpochConfirmations(confirmations) =
            self.send_query(0, false, Query::EpochConfirmations { nonce }).await?
        else {
            return Err(ServerError::new_mismatch());
        };
        check_statement_count(confirmations.len(), 1)?;
        let verify_all =
            |latest: &Committee| confirmations.iter().try_for_each(|it| it.verify(latest, &nonce));
        let is_same_epoch = self.verify_signatures(verify_all).await?.epoch == committee.epoch;
        Ok(confirmations.iter().filter(|_| is_same_epoch).map(|confirmation| confirmation.verifier).collect())
    }

    /// A statement does not name its epoch, so a failure of `verify` may mean that there is a later one.
    async fn verify_signatures(
        &self,
        verify: impl Fn(&Committee) -> Result<(), VerifyError>,
    ) -> Result<Arc<Committee>, ServerError> {
        let verify_latest = || {
            let epochs = self.trust.verifier.get_epochs();
            let committee = epochs.select_committee(SignedClaim::Undated)?;
            verify(committee).map(|()| committee.clone())
        };
        if let Ok(committee) = verify_latest() {
            return Ok(committee);
        }
        Box::pin(self.fetch_epochs()).await?;
        match verify_latest() {
            Ok(committee) => Ok(committee),
            Err(error) => Err(self.diagnose_signature_error(error.into()).await),
        }
    }

    /// Proofs that end below a required checkpoint are dropped, since they may belong to a second history.
    pub(super) async fn fetch_epochs(&self) -> Result<(), ServerError> {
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
                self.check_new_boundary(&epochs).await?;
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
    pub(super) async fn confirm_header(&self, header: &Header) -> Result<(), ServerError> {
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
