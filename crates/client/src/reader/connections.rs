//! The query connections to all nodes, and the further queries that a proof of another epoch needs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};
use attestlog_types::{FinalityProof, Header, NodeIndex, VerifyError};
use futures_util::future::{try_join, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::RwLock;
use tokio::time::timeout;

use super::connection::NodeConnection;
use super::make_mismatch_error;
use crate::block_checks::is_recent;
use crate::cluster::{Cluster, create_header_query};
use crate::stated_pauses::StatedPauses;
use crate::{NodeError, get_cluster_time_us};

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Connections {
    pub cluster: Arc<Cluster>,
    /// With the epoch that they were last checked against.
    table: RwLock<(u64, HashMap<NodeIndex, Arc<NodeConnection>>)>,
    pub(super) stated_pauses: StatedPauses<NodeIndex>,
}

impl Connections {
    pub fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self { cluster, table: RwLock::default(), stated_pauses: StatedPauses::default() })
    }

    /// A new epoch drops the connections that a retired key has authenticated.
    pub(super) fn get_connection(&self, node: NodeIndex) -> Arc<NodeConnection> {
        let committee = self.cluster.get_committee();
        let table = self.table.read();
        if let Some(connection) = table.1.get(&node).filter(|_| table.0 >= committee.epoch) {
            return connection.clone();
        }
        drop(table);
        let (epoch, connections) = &mut *self.table.write();
        if *epoch < committee.epoch {
            *epoch = committee.epoch;
            connections.retain(|node, connection| {
                committee.find_member(*node).is_some_and(|member| connection.key == Some(member.public_key))
            });
        }
        let create_connection = || Arc::new(NodeConnection::new(self.cluster.clone(), node));
        connections.entry(node).or_insert_with(create_connection).clone()
    }

    /// Returns the node's reply, which is unverified but for proofs of other epochs. It has no timeout.
    pub async fn send_query(
        self: &Arc<Self>,
        node: NodeIndex,
        min_height: u64,
        query: Query,
    ) -> Result<QueryReply, NodeError> {
        let has_proofs = !matches!(
            query,
            Query::Status
                | Query::Reports
                | Query::CommitHeight
                | Query::Holdings
                | Query::Delays
                | Query::Traces { .. }
                | Query::EpochProofs { .. }
        );
        let known = has_proofs.then(|| self.cluster.get_latest_finality()).flatten();
        let connection = self.get_connection(node);
        let mut reply = connection.send_request(min_height, query).await?;
        let newest_header = reply
            .answer
            .iter_finality_proofs()
            .map(|it| *it.get_certified_header())
            .max_by_key(|it| it.height);
        let unchecked_head =
            newest_header.filter(|_| !connection.head_check.has_passed(connection.get_session()));
        let headers = reply.answer.iter_finality_proofs().map(|it| *it.get_certified_header());
        // A restore takes longer than a header is recent.
        let old_headers = Vec::from_iter(headers.filter(|it| !is_recent(it, get_cluster_time_us())));
        if unchecked_head.is_some() || !old_headers.is_empty() {
            let check_head = async {
                let Some(header) = unchecked_head else { return Ok(()) };
                self.clone().check_node_head(connection.clone(), header).await
            };
            // Boxed, since it is rare and would enlarge the future of every read.
            Box::pin(try_join(check_head, self.check_stated_pauses(&old_headers))).await?;
        }
        let is_behind = known.as_ref().is_some_and(|known| reply.height < known.header.height);
        if let Some(session) = connection.find_unchecked_session().filter(|_| has_proofs && !is_behind) {
            if let Some(header) = known.map(|proof| proof.header) {
                let header_reply = connection.send_request(header.height, create_header_query(&header)).await;
                self.cluster.check_header_reply(&header, header_reply)?;
            }
            connection.mark_session_checked(session);
        }
        let epoch = self.cluster.get_epoch();
        let is_foreign = |proof: &&mut FinalityProof| {
            let header = proof.get_certified_header();
            header.epoch != epoch || header.is_boundary()
        };
        let foreign_proofs: Vec<_> = reply.answer.iter_finality_proofs().filter(is_foreign).collect();
        if !foreign_proofs.is_empty() {
            // Boxed, since it is rare and would make the future of every read several times as large.
            Box::pin(try_join_all(foreign_proofs.into_iter().map(|it| self.anchor_finality(node, it))))
                .await?;
        }
        Ok(reply)
    }

    /// Fetches from `node` what `Cluster::verify_finality` needs for `proof`: the proofs of a later epoch, or the
    /// headers that link an earlier epoch's block to its boundary. Those are added to `proof`.
    pub async fn anchor_finality(&self, node: NodeIndex, proof: &mut FinalityProof) -> Result<(), NodeError> {
        loop {
            match self.cluster.check_finality(proof) {
                Err(error @ VerifyError::UnknownEpoch { latest_epoch, .. }) => {
                    let query = Query::EpochProofs { from_epoch: latest_epoch };
                    let Answer::EpochProofs(proofs) =
                        self.get_connection(node).send_request(0, query).await?.answer
                    else {
                        return Err(make_mismatch_error());
                    };
                    self.cluster.add_epoch_proofs(proofs).await?;
                    if self.cluster.get_epoch() == latest_epoch {
                        return Err(NodeError::Unreachable(error.to_string()));
                    }
                }
                Err(VerifyError::RetiredEpoch { .. }) => return self.link_to_boundary(node, proof).await,
                Err(error) => return Err(error.into()),
                Ok(()) => break,
            }
        }
        // This process verified the certificate before its keys retired, but whoever gets the proof next has not.
        if self.cluster.get_epochs().check_certifying_keys(proof.get_certified_header()).is_err() {
            // Without a link the proof is still good for this process.
            self.append_boundary_link(node, proof).await?.ok();
        }
        Ok(())
    }

    /// The inner error says why `node` has no link.
    async fn append_boundary_link(
        &self,
        node: NodeIndex,
        proof: &mut FinalityProof,
    ) -> Result<Result<(), NodeError>, NodeError> {
        let header = *proof.get_certified_header();
        let query = Query::BoundaryLink { height: header.height };
        match self.get_connection(node).send_request(0, query).await.map(|reply| reply.answer) {
            Ok(Answer::Finality(link))
                if link.header == header && link.get_certified_header().is_boundary() =>
            {
                proof.descendants.extend(link.descendants);
                proof.certificate = link.certificate;
                Ok(Ok(self.cluster.check_finality(proof)?))
            }
            Ok(_) => Err(NodeError::InvalidReply(format!("expected a link from height {}", header.height))),
            Err(error) => Ok(Err(error)),
        }
    }

    async fn link_to_boundary(&self, node: NodeIndex, proof: &mut FinalityProof) -> Result<(), NodeError> {
        let header = *proof.get_certified_header();
        match self.append_boundary_link(node, proof).await? {
            Ok(()) => Ok(()),
            // Headers of format 1 have no skip links, and the node may not have seen the boundary yet.
            Err(_) if timeout(CONFIRMATION_TIMEOUT, self.confirm_header(&header)).await == Ok(true) => {
                Ok(self.cluster.accept_confirmed_finality(proof)?)
            }
            Err(error) => Err(QueryError::Unavailable(format!(
                "height {} is of the retired epoch {}, too few current verifiers confirm it, and the node \
                 has no link to its boundary: {error}",
                header.height, header.epoch
            ))
            .into()),
        }
    }

    /// Returns whether a blocking set of the latest committee holds `header` as final.
    async fn confirm_header(&self, header: &Header) -> bool {
        let committee = self.cluster.get_committee();
        let query_verifier = async |verifier| {
            let query = Query::Finality(BlockSelector::Height(header.height));
            let reply = self.get_connection(verifier).send_request(header.height, query).await;
            let is_match =
                matches!(reply.map(|it| it.answer), Ok(Answer::Finality(it)) if it.header == *header);
            committee.get_stake(verifier) * u64::from(is_match)
        };
        let mut stakes: FuturesUnordered<_> = committee.get_verifiers().map(query_verifier).collect();
        let mut total_stake = 0;
        while let Some(stake) = stakes.next().await {
            total_stake += stake;
            if committee.is_blocking(total_stake) {
                return true;
            }
        }
        false
    }
}
