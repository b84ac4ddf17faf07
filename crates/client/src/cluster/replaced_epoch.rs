//! Detects a restore whose lost blocks include an epoch change.
//!
//! The restored log's certificates contradict the known epoch proofs, so each looks like one node's lie and is never
//! compared with a verified header. The verifiers' authenticated replies decide instead.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_network::ConnectError;
use attestlog_types::epoch::EpochChain;
use attestlog_types::token::is_version_1_token;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Committee, Header, NodeIndex, PublicKey};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use super::{Cluster, send_single_query};
use crate::LogChange;

const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// One lying node can start a check, so this limits their rate.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Cluster {
    /// Starts a check in the background, unless one has just run.
    pub(crate) fn start_epoch_check(self: &Arc<Self>) {
        if self.get_epoch() > 0
            && self.check_log_unchanged().is_ok()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
            && let Ok(guard) = self.epoch_check_lock.clone().try_lock_owned()
        {
            let cluster = self.clone();
            runtime.spawn(async move {
                cluster.check_latest_boundary().await;
                sleep(CHECK_INTERVAL).await;
                drop(guard);
            });
        }
    }

    /// A blocking set with current keys includes a correct verifier. A restore also brings back retired keys, which
    /// prove nothing, so they count only at the addresses of a quorum: the known log is then out of reach anyway.
    /// If the lost change replaced the verifiers, that is a quorum of an earlier epoch, while the known log has no
    /// blocking set.
    async fn check_latest_boundary(&self) {
        let epochs = &self.get_epochs();
        let committee = epochs.get_latest();
        let ask_verifier =
            |node| async move { (node, timeout(CHECK_TIMEOUT, self.compare_boundary(epochs, node)).await) };
        let verifiers = BTreeSet::from_iter(epochs.get_committees().iter().flat_map(|it| it.get_verifiers()));
        let mut replies: FuturesUnordered<_> = verifiers.into_iter().map(ask_verifier).collect();
        let (mut contradicting_nodes, mut current_key_stake, mut agreeing_stake) = (Vec::new(), 0, 0);
        let has_quorum = |committee: &Committee, nodes: &[NodeIndex]| {
            committee.is_quorum(nodes.iter().map(|node| committee.get_stake(*node)).sum())
        };
        let is_replaced = loop {
            let Some((node, reply)) = replies.next().await else {
                break !committee.is_blocking(agreeing_stake)
                    && epochs.get_committees().iter().any(|it| has_quorum(it, &contradicting_nodes));
            };
            let Ok(Some((key, is_contradicted))) = reply else { continue };
            if !is_contradicted {
                agreeing_stake += committee.get_stake(node);
                continue;
            }
            contradicting_nodes.push(node);
            if committee.find_member(node).is_some_and(|member| member.public_key == key) {
                current_key_stake += committee.get_stake(node);
            }
            if committee.is_blocking(current_key_stake) || has_quorum(committee, &contradicting_nodes) {
                break true;
            }
        };
        if is_replaced && self.get_epoch() == committee.epoch {
            self.record_log_change(LogChange::Replaced { height: committee.get_base_header().height });
        }
    }

    /// Returns the key that `node` has proven, and whether its log contradicts the latest boundary of `epochs`.
    async fn compare_boundary(&self, epochs: &EpochChain, node: NodeIndex) -> Option<(PublicKey, bool)> {
        let (address, mut key) = self.find_node_address(node).ok()?;
        let is_retired = |key| {
            epochs
                .get_committees()
                .iter()
                .filter_map(|it| it.find_member(node))
                .any(|it| it.public_key == key)
        };
        let connection = match self.connect_address(&address, key).await {
            // The handshake would disclose a token of version 1 to the holder of the key.
            Err(ConnectError::WrongKey { actual, .. })
                if is_retired(actual) && !is_version_1_token(&self.token) =>
            {
                key = actual;
                self.connect_address(&address, key).await
            }
            result => result,
        };
        let from_epoch = epochs.get_latest().get_base_header().epoch;
        let known = epochs.get_proof(from_epoch)?;
        let reply = send_single_query(connection.ok()?, Query::EpochProofs { from_epoch }).await.ok()?;
        let Answer::EpochProofs(proofs) = reply.answer else { return None };
        let is_contradicted = match proofs.first() {
            Some(proof) => proof.boundary != known.boundary,
            None => known.contradicts_header(&self.query_head(&address, key).await?),
        };
        Some((key, is_contradicted))
    }

    async fn query_head(&self, address: &str, key: PublicKey) -> Option<Header> {
        let connection = self.connect_address(address, key).await.ok()?;
        match send_single_query(connection, Query::Finality(BlockSelector::Latest)).await.ok()?.answer {
            Answer::Finality(proof) => Some(proof.header),
            _ => None,
        }
    }
}
