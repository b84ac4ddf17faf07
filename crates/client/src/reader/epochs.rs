//! What a reader knows about epochs, and reads of the scheduled change.

use std::sync::Arc;

use attestlog_types::epoch::{Checkpoint, EpochChain, EpochState, Member, Readiness};
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Committee, NodeIndex, VerifyError};
use tokio::time::timeout;

use super::{Reader, make_mismatch_error};
use crate::block_checks::is_recent;
use crate::cluster::send_single_query;
use crate::{NodeError, ReadError};

impl Reader {
    /// Returns the epochs that this reader has verified so far. Every fresh read brings them up to date.
    pub fn get_epochs(&self) -> EpochChain {
        self.get_cluster().get_epochs()
    }

    /// Returns the members of the latest known epoch.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.get_cluster().get_committee()
    }

    /// Returns the name of a member of any known epoch.
    pub fn get_node_name(&self, node: NodeIndex) -> String {
        let name = self.get_cluster().read_member(node, |member| member.name.clone());
        name.unwrap_or_else(|| format!("node {node}"))
    }

    /// Makes this reader, its clones and their submitters believe nothing until the epoch proofs lead to
    /// `checkpoint`. Fails if the known ones contradict it.
    pub fn require_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), VerifyError> {
        self.get_cluster().require_checkpoint(checkpoint)
    }

    /// Asks every configured address for later epochs, for a caller that cannot wait for a quorum.
    pub async fn search_epochs(&self) -> EpochChain {
        let cluster = self.get_cluster();
        cluster.search_epochs(cluster.list_configured_addresses(false)).await;
        self.get_epochs()
    }

    /// Call it before believing a blocking set of `committee` without a freshness round: a third of an ended epoch's keys
    /// could answer too. Unless a recent certificate rules that out, it asks every address for a later epoch.
    pub(super) async fn is_epoch_current(
        &self,
        committee: &Committee,
        min_height: u64,
    ) -> Result<bool, ReadError> {
        let has_recent_head = || {
            let latest = self.get_cluster().get_latest_finality();
            latest
                .is_some_and(|it| it.header.height >= min_height && is_recent(&it.header, self.get_time_us()))
        };
        if !self.is_fresh() && !self.is_pinned() && !has_recent_head() {
            // Boxed, since it is rare and would enlarge the future of every read.
            Box::pin(async {
                self.query_finality(BlockSelector::Latest).await?;
                if !has_recent_head() {
                    self.search_epochs().await;
                }
                Ok::<_, ReadError>(())
            })
            .await?;
        }
        Ok(self.get_committee().epoch == committee.epoch)
    }

    pub(super) async fn reach_checkpoint(&self) -> Result<(), ReadError> {
        self.search_epochs().await.check_checkpoint_reached().map_err(ReadError::CheckpointNotReached)
    }

    /// Returns the current and the scheduled configuration, as a certified state root proves them.
    pub async fn read_epoch_state(&self) -> Result<EpochState, ReadError> {
        let state = self.read_manifest(None).await?;
        let result = EpochState::decode(self.get_genesis(), &state.manifest.tables.membership);
        result.map_err(|error| self.make_node_error(state.node, error.into()))
    }

    /// Returns the **unverified** statement of the scheduled `member`, or why it has none.
    pub async fn read_readiness(&self, member: &Member) -> Result<Readiness, String> {
        let read_answer = async {
            // Until the boundary, a current member proves its current key.
            if self.get_committee().is_member(member.id) {
                return Ok(self.get_connections().send_query(member.id, 0, Query::Readiness).await?.answer);
            }
            let (address, key) = self.get_cluster().find_member_address(member)?;
            let connection = self.get_cluster().connect_address(&address, key).await;
            let connection = connection.map_err(|error| NodeError::from_connect_error(&address, &error))?;
            Ok::<_, NodeError>(send_single_query(connection, Query::Readiness).await?.answer)
        };
        match timeout(self.timeout, read_answer).await {
            Ok(Ok(Answer::Readiness(Some(result)))) => result,
            Ok(Ok(Answer::Readiness(None))) => Err("it has not seen the scheduled change yet".into()),
            Ok(Ok(_)) => Err(make_mismatch_error().to_string()),
            Ok(Err(error)) => Err(error.to_string()),
            Err(_) => Err(format!("it did not answer within {:?}", self.timeout)),
        }
    }
}
