//! When a read needs a freshness round.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::Committee;
use tokio::time::Instant;

use super::{Reader, Transport};
use crate::ReadError;
use crate::verifier::RoundStart;

/// A first read with a minimum height needs no quorum, so it goes on without one after this time.
const START_TIMEOUT: Duration = Duration::from_secs(1);

/// A round that a read has joined.
pub(super) struct JoinedRound<T: Transport> {
    pub number: u64,
    round: T::Round,
    start: RoundStart,
}

impl<T: Transport> Reader<T> {
    /// Runs a freshness round, whatever this reader's `min_height`. Returns a height that covers every receipt
    /// that any client had before the call, and raises the floor height to at least that.
    pub async fn confirm_fresh_height(&self) -> Result<u64, ReadError> {
        self.wait_for_round(self.join_round()).await
    }

    /// Runs a freshness round unless the caller has set `min_height`.
    pub(crate) async fn ensure_fresh(&self) -> Result<(), ReadError> {
        if self.is_fresh() {
            self.confirm_fresh_height().await?;
        }
        Ok(())
    }

    /// Finds the current incarnation before the first read, and reaches the required checkpoint.
    pub(crate) async fn ensure_started(&self) -> Result<(), ReadError> {
        let verifier = self.get_verifier();
        if verifier.is_started(self.needs_first_round) {
            return Ok(());
        }
        // Boxed, since it is rare and would enlarge the future of every read.
        Box::pin(async {
            if verifier.get_epochs().check_checkpoint_reached().is_err() {
                T::search_links(self).await;
                verifier.get_epochs().check_checkpoint_reached().map_err(ReadError::CheckpointNotReached)?;
            }
            if self.needs_first_round {
                return self.confirm_fresh_height().await.map(drop);
            } else if !self.is_pinned() {
                self.with_timeout(START_TIMEOUT.min(self.timeout / 4)).confirm_fresh_height().await.ok();
            }
            verifier.start_without_round();
            Ok(())
        })
        .await
    }

    /// Returns the latest committee once a blocking set of it can be believed, which needs a recent round even with
    /// `min_height`. A pinned reader believes its node.
    pub(crate) async fn confirm_committee(&self) -> Result<Arc<Committee>, ReadError> {
        loop {
            let committee = self.get_committee();
            let is_confirmed = self.is_pinned() || self.get_verifier().is_committee_confirmed(Instant::now());
            if !is_confirmed {
                Box::pin(self.confirm_fresh_height()).await?;
            }
            if self.get_verifier().is_current(&committee) {
                return Ok(committee);
            }
        }
    }

    /// For data that never changes once it is final: only the answer that it is missing can be stale.
    pub(super) async fn read_immutable<V, F: Future<Output = Result<V, ReadError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<V, ReadError> {
        match read().await {
            Err(ReadError::NotFound(_) | ReadError::Unconfirmed) if self.is_fresh() => {
                self.confirm_fresh_height().await?;
                read().await
            }
            result => result,
        }
    }

    pub(super) fn join_round(&self) -> JoinedRound<T> {
        let start = self.get_verifier().start_round(Instant::now());
        let (number, round) = self.get_transport().join_round();
        JoinedRound { number, round, start }
    }

    pub(super) async fn wait_for_round(&self, mut joined: JoinedRound<T>) -> Result<u64, ReadError> {
        let verifier = self.get_verifier();
        loop {
            self.check_head_survived()?;
            let result = T::wait_for_round(self, &joined.round).await;
            let Ok(height) = result else {
                verifier.record_missing_quorum();
                return self.check_log_unchanged().map_err(ReadError::from).and(result);
            };
            if verifier.finish_round(&joined.start, height)? {
                return Ok(self.check_log_unchanged().map(|()| height)?);
            }
            joined = self.join_round();
        }
    }
}
